//! What bounds the work and the memory of assembling a view's documents.

use std::sync::Arc;

use snapdex_index::{CatchUpError, Replica, ReplicaSizeThresholds, Searcher};
use snapdex_mvcc::{
    Change, ChangeBatch, Command, Commit, FeedEvent, FeedRecord, Horizon, Incarnation, OwnChanges,
    Position, Serial, Snapshot, Stamp, Writer,
};
use snapdex_runtime::memory::MemoryBudget;
use snapdex_schema::joins::{TableId, TableRow};
use snapdex_schema::{Key, Row, Value};
use tempfile::TempDir;

use crate::common::{batch, limits, marks};
use crate::relation::{LISTINGS, Relation, SELLERS, VARIANTS, finish_assembly};

const LISTING_COUNT: u64 = 300;

/// One seller, who has all the listings.
struct Shop {
    replica: Replica,
    dir: TempDir,
}

fn row(table: TableId, id: u64, label: &str) -> Row {
    let label =
        if table == VARIANTS { Value::Json(label.into()) } else { Value::Text(label.into()) };
    let join_keys = vec![Some(Key::Int(0))];
    let row = TableRow { key: Key::Int(id as i64), join_keys, values: vec![label], passes: true };
    let mapping = Relation::View.mapping();
    mapping.joins.as_ref().unwrap().encode(&mapping, table, &row).unwrap().unwrap().1
}

impl Shop {
    fn new() -> Shop {
        let listings = (0..LISTING_COUNT).map(|id| row(LISTINGS, id, "listing"));
        Shop::built_from([row(SELLERS, 0, "old")].into_iter().chain(listings))
    }

    fn built_from(rows: impl IntoIterator<Item = Row>) -> Shop {
        let dir = TempDir::new().unwrap();
        let mut shop = Shop { replica: Relation::View.open(dir.path(), Position(0)), dir };
        shop.send(rows.into_iter().map(Change::Backfill).collect());
        finish_assembly(&mut shop.replica);
        shop.send(vec![Change::BackfillComplete(Snapshot::at(Position(0)))]);
        shop
    }

    fn send(&mut self, changes: Vec<Change>) {
        let first = Serial(self.replica.stream().1.0 + 1);
        let batch = ChangeBatch { incarnation: Incarnation(1), first, changes };
        self.replica.apply(self.replica.log_index() + 1, Some(batch));
    }

    fn write(&mut self, row: Row, is_update: bool) -> Commit {
        let writer = Writer { incarnation: Incarnation(1), id: self.replica.log_index() };
        let stamp = Stamp { writer, command: Command(0) };
        let ending = is_update.then(|| Change::SideRecord(stamp, row.key.clone()));
        self.send(ending.into_iter().chain([Change::Version(stamp, row)]).collect());
        Commit {
            writer,
            rolled_back: Default::default(),
            marks: marks(Some(self.replica.stream().1)),
        }
    }

    fn feed(&mut self, events: impl IntoIterator<Item = FeedEvent>) {
        let after = self.replica.received();
        let record = |(at, event)| Arc::new(FeedRecord { position: Position(at), event });
        let records = Vec::from_iter((after.0 + 1..).zip(events).map(record));
        self.replica
            .feed(&batch(after, Position(after.0 + records.len() as u64), records))
            .unwrap();
    }

    /// How many documents name the seller so.
    fn count(&self, snapshot: &Snapshot, seller: &str) -> Result<u64, CatchUpError> {
        let documents = Relation::View.read(&self.replica.state(), snapshot)?;
        Ok(documents.iter().filter(|(_, text)| text.contains(&format!("{seller:?}"))).count()
            as u64)
    }
}

fn within(Commit { writer, rolled_back, marks }: Commit, position: u64) -> Snapshot {
    let own = OwnChanges { writer, command: Command(1), rolled_back, rewinds: Vec::new(), marks };
    Snapshot { own: Some(own), ..Snapshot::at(Position(position)) }
}

#[test]
fn commits_that_no_snapshot_can_tell_apart_are_assembled_once() {
    let mut shop = Shop::new();
    let rename = |at| FeedEvent::Commit(shop.write(row(SELLERS, 0, &format!("name{at}")), true));
    let commits = Vec::from_iter((1..=50).map(rename));
    let horizon = Horizon::new(Position(50), [Position(20)..=Position(20)]);
    shop.feed(commits.into_iter().chain([FeedEvent::Horizon(horizon)]));
    let at = |position| Snapshot::at(Position(position));
    assert_eq!(shop.count(&at(20), "name20"), Err(CatchUpError::Behind));
    while shop.replica.is_assembling() {
        assert_eq!(shop.count(&at(10), "name10"), Err(CatchUpError::Closed));
        shop.replica.continue_assembly();
    }
    assert_eq!(shop.count(&at(20), "name20"), Ok(LISTING_COUNT));
    assert_eq!(shop.count(&at(50), "name50"), Ok(LISTING_COUNT));
    assert_eq!(shop.replica.state().stats().dead_versions, 50 + 2 * LISTING_COUNT);
}

#[test]
fn so_are_those_that_a_checkpoint_has_queued() {
    let mut shop = Shop::new();
    let rename = |at| FeedEvent::Commit(shop.write(row(SELLERS, 0, &format!("name{at}")), true));
    let commits = Vec::from_iter((1..=50).map(rename));
    shop.feed(commits.into_iter().chain([FeedEvent::Horizon(Horizon::new(Position(50), []))]));
    let checkpoint = shop.replica.start_checkpoint().unwrap();
    shop.replica.finish(checkpoint.run()).unwrap();
    shop.replica = Relation::View.open(shop.dir.path(), Position(0));
    shop.replica.continue_assembly();
    finish_assembly(&mut shop.replica);
    assert_eq!(shop.count(&Snapshot::at(Position(50)), "name50"), Ok(LISTING_COUNT));
    assert!(shop.replica.state().stats().dead_versions < 50 + 2 * LISTING_COUNT);
}

#[test]
fn a_writer_that_affects_too_many_documents_cannot_search_until_it_commits() {
    let mut shop = Shop::new();
    let commit = shop.write(row(SELLERS, 0, "new"), true);
    let large = shop.write(row(LISTINGS, 0, &"x".repeat(1 << 20)), true);
    let views = shop.replica.state().views_within(&within(large, 0), &MemoryBudget::new(1 << 20));
    assert_eq!(views.err(), Some(CatchUpError::TooManyDocuments));
    for (overlay_rows, expected) in
        [(100, Err(CatchUpError::TooManyDocuments)), (1000, Ok(LISTING_COUNT))]
    {
        shop.replica = shop.replica.with_limits(ReplicaSizeThresholds { overlay_rows, ..limits() });
        assert_eq!(shop.count(&within(commit.clone(), 0), "new"), expected);
    }
    shop.feed([FeedEvent::Commit(commit)]);
    assert_eq!(shop.count(&Snapshot::at(Position(0)), "old"), Ok(LISTING_COUNT));
    finish_assembly(&mut shop.replica);
    assert_eq!(shop.count(&Snapshot::at(Position(1)), "new"), Ok(LISTING_COUNT));
}

#[test]
fn a_writers_next_search_assembles_only_what_has_changed() {
    let mut shop = Shop::new();
    let own = shop.write(row(SELLERS, 0, "new"), true);
    assert_eq!(shop.count(&within(own.clone(), 0), "new"), Ok(LISTING_COUNT));
    let other = shop.write(row(LISTINGS, 5, "retitled"), true);
    shop.feed([FeedEvent::Commit(other)]);
    let views = shop.replica.state().views(&within(own.clone(), 1)).unwrap();
    assert_eq!(
        Vec::from_iter(views.iter().map(|it| u64::from(it.part().len()))),
        [LISTING_COUNT + 1]
    );
    assert_eq!(shop.count(&within(own, 1), "retitled"), Ok(1));
}

/// A search whose time is always up.
struct Impatient(MemoryBudget);

impl Searcher for Impatient {
    fn memory(&self) -> &MemoryBudget {
        &self.0
    }

    fn may_go_on(&self) -> bool {
        false
    }
}

#[test]
fn a_writers_search_can_stop_between_batches_and_its_others_go_on_from_there() {
    let mut shop = Shop::new();
    let edited = within(shop.write(row(SELLERS, 0, "new"), true), 0);
    let mut unedited = edited.clone();
    unedited.own.as_mut().unwrap().command = Command(0);
    let impatient = Impatient(MemoryBudget::new(usize::MAX));
    let is_stopped = || {
        let seen = shop.replica.state().views_within(&edited, &impatient);
        seen.err() == Some(CatchUpError::Interrupted)
    };
    assert!(is_stopped());
    assert_eq!(shop.count(&unedited, "old"), Ok(LISTING_COUNT));
    let attempts = (0..100).take_while(|_| is_stopped()).count();
    assert!((1..100).contains(&attempts), "{attempts}");

    let state = shop.replica.state();
    std::thread::scope(|scope| {
        for (snapshot, seller) in [(&edited, "new"), (&unedited, "old")].repeat(3) {
            let state = &state;
            scope.spawn(move || {
                for _ in 0..10 {
                    let documents = Relation::View.read(state, snapshot).unwrap();
                    assert_eq!(documents.len() as u64, LISTING_COUNT);
                    assert!(documents.iter().all(|(_, text)| text.contains(seller)));
                }
            });
        }
    });
}

/// Three of these are too much for listing 0.
fn large_variant(id: u64) -> Row {
    row(VARIANTS, id, &"1".repeat(12 << 20))
}

#[test]
fn only_the_snapshots_that_see_an_oversized_document_are_refused() {
    let oversized = Err(CatchUpError::OversizedDocument("0".into()));
    let mut shop = Shop::new();
    let [first, second, third] = [1, 2, 3].map(|id| shop.write(large_variant(id), false));
    shop.feed([first, second].map(FeedEvent::Commit));
    finish_assembly(&mut shop.replica);
    assert_eq!(shop.count(&within(third.clone(), 2), "old"), oversized);
    shop.feed([FeedEvent::Commit(third)]);
    finish_assembly(&mut shop.replica);
    let unrelated = shop.write(row(LISTINGS, 5, "retitled"), true);
    assert_eq!(shop.count(&within(unrelated, 3), "old"), oversized);
    let remedy = shop.write(row(VARIANTS, 1, "1"), true);
    assert_eq!(shop.count(&within(remedy.clone(), 3), "old"), Ok(LISTING_COUNT));
    shop.feed([FeedEvent::Commit(remedy)]);
    finish_assembly(&mut shop.replica);

    let checkpoint = shop.replica.start_checkpoint().unwrap();
    shop.replica.finish(checkpoint.run()).unwrap();
    shop.replica = Relation::View.open(shop.dir.path(), Position(0));
    let counts = [2, 3, 4].map(|at| shop.count(&Snapshot::at(Position(at)), "old"));
    assert_eq!(counts, [Ok(LISTING_COUNT), oversized, Ok(LISTING_COUNT)]);
}

#[test]
fn a_document_that_the_backfill_finds_oversized_appears_once_it_is_smaller() {
    let rest = [row(SELLERS, 0, "old"), row(LISTINGS, 0, "listing")];
    let mut shop = Shop::built_from((1..=3).map(large_variant).chain(rest));
    let remedy = shop.write(row(VARIANTS, 1, "1"), true);
    shop.feed([FeedEvent::Commit(remedy)]);
    finish_assembly(&mut shop.replica);
    let counts = [0, 1].map(|at| shop.count(&Snapshot::at(Position(at)), "old"));
    assert_eq!(counts, [Err(CatchUpError::OversizedDocument("0".into())), Ok(1)]);
}

#[test]
fn a_backfill_that_does_not_end_with_the_root_table_fails() {
    let shop = Shop::built_from([row(LISTINGS, 1, "listing"), row(SELLERS, 0, "late")]);
    assert!(shop.replica.failure().unwrap().contains("after those of the root"));
}
