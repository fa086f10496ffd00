//! A real replica through failovers that lose commits, while it seals, merges and crashes.

#[allow(dead_code)]
mod common;
#[allow(dead_code)]
#[path = "common/relation.rs"]
mod relation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use snapdex_index::{CatchUpError, Replica};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedBatch, FeedCursor, FeedEvent, FeedRecord, Horizon,
    Incarnation, IncarnationNonce, IncarnationStart, Position, Serial, Snapshot, Stamp, Writer,
};
use tempfile::TempDir;

use crate::common::{marks, open, read, settle};
use crate::relation::{Relation, finish_assembly};

/// A record of the feed, and the table as it was then.
#[derive(Clone, Default)]
struct Moment {
    cursor: FeedCursor,
    record: Option<Arc<FeedRecord>>,
    table: BTreeMap<i64, String>,
}

struct Database {
    relation: Relation,
    history: Vec<Moment>,
    log: Vec<ChangeBatch>,
    incarnation: Incarnation,
    serial: u64,
}

impl Moment {
    fn snapshot(&self) -> Snapshot {
        Snapshot { nonce: self.cursor.nonce, ..Snapshot::at(self.cursor.position) }
    }

    fn rows(&self) -> Vec<(i64, String)> {
        self.table.clone().into_iter().collect()
    }
}

impl Database {
    fn new(relation: Relation) -> Database {
        let incarnation = Incarnation::new(1, 0);
        let changes = vec![Change::BackfillComplete(Snapshot::at(Position(0)))];
        let log = vec![ChangeBatch { incarnation, first: Serial(1), changes }];
        Database { relation, history: vec![Moment::default()], log, incarnation, serial: 1 }
    }

    fn now(&self) -> &Moment {
        self.history.last().unwrap()
    }

    fn append(&mut self, cursor: FeedCursor, event: FeedEvent) {
        let record = Some(Arc::new(FeedRecord { position: cursor.position, event }));
        self.history.push(Moment { cursor, record, table: self.now().table.clone() });
    }

    fn next(&self) -> FeedCursor {
        self.now().cursor.at(Position(self.now().cursor.position.0 + 1))
    }

    /// Sends a writer's changes to `key`. It deletes the row if it may, and there is one.
    fn write(&mut self, key: i64, may_delete: bool) -> (Commit, Option<String>) {
        let writer = Writer { incarnation: self.incarnation, id: self.log.len() as u64 };
        let stamp = Stamp { writer, command: Command(0) };
        let exists = self.now().table.contains_key(&key);
        let label = (!exists || !may_delete).then(|| writer.to_string());
        let [old, new] = [self.now().table.get(&key), label.as_ref()]
            .map(|label| self.relation.row(key, label?));
        let mut changes = Vec::from_iter(old.map(|row| Change::SideRecord(stamp, row.key)));
        changes.extend(new.map(|row| Change::Version(stamp, row)));
        let first = Serial(self.serial + 1);
        self.serial += changes.len() as u64;
        let marks = marks((!changes.is_empty()).then_some(Serial(self.serial)));
        self.log.push(ChangeBatch { incarnation: self.incarnation, first, changes });
        (Commit { writer, rolled_back: Default::default(), marks }, label)
    }

    fn commit(&mut self, key: i64, may_delete: bool) {
        let (commit, label) = self.write(key, may_delete);
        self.append(self.next(), FeedEvent::Commit(commit));
        let table = &mut self.history.last_mut().unwrap().table;
        table.remove(&key);
        table.extend(label.map(|label| (key, label)));
    }

    fn move_horizon(&mut self, moment: usize) {
        let horizon = Horizon::new(self.history[moment].cursor.position, []);
        self.append(self.next(), FeedEvent::Horizon(horizon));
    }

    /// Promotes a standby that had got to `moment`, and returns what is lost.
    fn fail_over(&mut self, moment: usize) -> Vec<Moment> {
        let lost = self.history.split_off(moment + 1);
        let incarnation = Incarnation::before_epoch(self.incarnation.epoch() + 1).next(0);
        let follows = self.now().cursor.nonce;
        let nonce = IncarnationNonce { since: self.next().position, random: incarnation.epoch() };
        let start = IncarnationStart { incarnation, nonce, follows };
        let position = start.promotion_position(Incarnation::before_epoch(follows.random));
        self.append(FeedCursor { position, nonce }, FeedEvent::Incarnation(start));
        self.log.push(ChangeBatch { incarnation, first: Serial(1), changes: Vec::new() });
        self.incarnation = incarnation;
        self.serial = 0;
        lost
    }

    /// Gives the replica the next entry of the log, if there is one.
    fn apply(&self, replica: &mut Replica) -> Option<()> {
        let batch = self.log.get(replica.log_index() as usize)?;
        replica.apply(replica.log_index() + 1, Some(batch.clone()));
        Some(())
    }

    /// The same for the next record of the feed.
    fn feed(&self, replica: &mut Replica) -> Option<()> {
        let is_next = |pair: &&[Moment]| pair[1].cursor.position > replica.received();
        let [after, next] = self.history.windows(2).find(is_next)? else { unreachable!() };
        let records = Vec::from_iter(next.record.clone());
        replica.feed(&FeedBatch { after: after.cursor, through: next.cursor, records }).ok()
    }

    fn catch_up(&self, replica: &mut Replica) {
        finish_assembly(replica);
        while self.apply(replica).or_else(|| self.feed(replica)).is_some() {
            finish_assembly(replica);
        }
    }
}

fn run(seed: u64, relation: Relation) -> usize {
    let rng = &mut StdRng::seed_from_u64(seed);
    let dir = TempDir::new().unwrap();
    let mut replica = relation.open(dir.path(), Position(0));
    let mut database = Database::new(relation);
    let (mut started, mut done, mut lost) = (Vec::new(), Vec::new(), Vec::new());
    // Every standby has got at least this far.
    let mut replicated = 0;
    let mut rewinds = 0;
    let keys = if relation == Relation::View { 28 } else { 12 };
    for _ in 0..1500 {
        let kept = rng.random_range(replicated..database.history.len());
        let before = replica.state().position();
        match rng.random_range(0..100) {
            0..25 => database.commit(rng.random_range(0..keys), rng.random()),
            25..28 => {
                replicated = kept;
                database.move_horizon(kept);
            }
            28..30 => {
                lost = database.fail_over(kept);
                rewinds += usize::from(before > database.history[kept].cursor.position);
            }
            30..45 => _ = database.apply(&mut replica),
            45..60 => _ = database.feed(&mut replica),
            60..68 => database.catch_up(&mut replica),
            68..75 => started.extend(replica.start_checkpoint()),
            75..82 => started.extend(replica.start_merge()),
            82..90 => done.extend(started.pop().map(|job| job.run())),
            90..98 => done.pop().into_iter().for_each(|done| replica.finish(done).unwrap()),
            98 => replica.request_cleanup(),
            _ => {
                started.clear();
                done.clear();
                replica = relation.open(dir.path(), Position(0));
                continue;
            }
        }
        let state = replica.state();
        assert!(state.position() >= before, "seed {seed}");
        assert_eq!(state.stats().orphaned_side_records, 0);
        for moment in [database.now(), database.history.get(kept).unwrap()] {
            let answer = relation.read(&state, &moment.snapshot());
            let is_behind = answer == Err(CatchUpError::Behind);
            assert!(
                is_behind || answer == Ok(relation.select(moment.rows())),
                "seed {seed}: {answer:?}"
            );
        }
        // A deposed primary's searches are exact too, if they are answered.
        for moment in lost.iter().rev().take(2) {
            assert!(
                relation
                    .read(&state, &moment.snapshot())
                    .ok()
                    .is_none_or(|it| it == relation.select(moment.rows()))
            );
        }
    }
    done.extend(started.into_iter().map(|job| job.run()));
    done.into_iter().for_each(|done| replica.finish(done).unwrap());
    database.move_horizon(database.history.len() - 1);
    database.catch_up(&mut replica);
    settle(&mut replica);
    let state = relation.open(dir.path(), Position(0)).state();
    assert_eq!(
        relation.read(&state, &database.now().snapshot()),
        Ok(relation.select(database.now().rows())),
        "seed {seed}"
    );
    assert_eq!(state.stats().dead_versions, 0);
    rewinds
}

#[test]
fn every_answer_is_exact_through_many_failovers() {
    for relation in [Relation::Table, Relation::View] {
        let rewinds: usize = (0..24).map(|seed| run(seed, relation)).sum();
        assert!(rewinds > 100, "too few failovers lost anything");
    }
}

#[test]
fn lost_commits_are_counted_and_those_behind_the_horizon_fail_the_replica() {
    for horizon in [1, 2] {
        let dir = TempDir::new().unwrap();
        let mut replica = open(dir.path(), Position(0)).unwrap();
        let mut database = Database::new(Relation::Table);
        (0..3).for_each(|_| database.commit(7, false));
        database.write(8, false);
        database.move_horizon(horizon);
        database.catch_up(&mut replica);
        database.fail_over(1);
        database.catch_up(&mut replica);

        let lost = replica.state().lost_commits().unwrap();
        let answer = read(&replica.state(), &database.now().snapshot());
        if horizon == 1 {
            assert_eq!(answer, Ok(database.now().rows()));
            assert_eq!([&lost.undone, &lost.in_doubt], [&BTreeSet::from([2, 3]), &[4].into()]);
        } else {
            assert!(matches!(answer, Err(CatchUpError::Failed(_))) && lost.failure.is_some());
        }
    }
}
