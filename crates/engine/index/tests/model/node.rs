//! A node with one real replica, which it drives in every order that the contract allows.

use std::fs;

use rand::RngExt;
use rand::rngs::StdRng;
use snapdex_index::{BackgroundJob, CleanupMode, FinishedJob, Replica, ReplicaSizeThresholds};
use snapdex_mvcc::Position;
use tempfile::TempDir;

use crate::EventCounts;
use crate::common::{SHARD, batch, limits, settle};
use crate::database::Database;
use crate::relation::{Relation, finish_assembly};

pub struct Node {
    pub replica: Replica,
    relation: Relation,
    dir: TempDir,
    started: Vec<(RunningJob, BackgroundJob)>,
    done: Vec<(RunningJob, FinishedJob)>,
    /// Whether a merge has removed versions since the last checkpoint began.
    has_unsaved_cleanup: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum RunningJob {
    Checkpoint,
    Merge,
}

impl Node {
    pub fn new(relation: Relation, start: Position) -> Self {
        let dir = TempDir::new().unwrap();
        // Until its first crash a few rows fill a tail, so a checkpoint seals several side by side.
        let limits = ReplicaSizeThresholds { tail_bytes: 1000, ..limits() };
        Node {
            replica: relation.open(dir.path(), start).with_limits(limits),
            relation,
            dir,
            started: Vec::new(),
            done: Vec::new(),
            has_unsaved_cleanup: false,
        }
    }

    /// Does one thing at random.
    pub fn step(
        &mut self,
        database: &Database,
        peer: &Node,
        rng: &mut StdRng,
        tally: &mut EventCounts,
    ) {
        while self.replica.is_assembling() && rng.random_bool(0.7) {
            self.replica.continue_assembly();
        }
        let is_assembling = self.replica.is_assembling();
        match rng.random_range(0..315) {
            0..2 => {
                self.count_crash(tally);
                self.crash();
            }
            2 => {
                tally.count("installs");
                self.install(peer);
            }
            3..25 => {
                tally.count_if("checkpoints during assembly", is_assembling);
                self.start_checkpoint();
            }
            25..40 | 300..312 => {
                let job =
                    self.replica.start_merge().inspect(|_| tally.count("merges and discards"));
                tally.count_if("merges during assembly", is_assembling && job.is_some());
                self.started.extend(job.map(|job| (RunningJob::Merge, job)));
            }
            40..75 => self.done.extend(take_any(&mut self.started, rng).map(run)),
            75..110 => {
                if let Some((work, done)) = take_any(&mut self.done, rng) {
                    self.finish(work, done, tally);
                }
            }
            312 => self.replica.set_cleanup(CleanupMode::Off),
            313 => self.replica.set_cleanup(CleanupMode::Automatic),
            314 => self.replica.request_cleanup(),
            110..190 => self.apply(database, rng.random_range(1..8)),
            190..280 => {
                let after = (self.replica.received().0 + rng.random_range(0..6)).saturating_sub(4);
                self.feed(database, Position(after), Position(after + rng.random_range(0..14)));
            }
            _ => self.catch_up(database),
        }
    }

    pub fn catch_up(&mut self, database: &Database) {
        self.apply(database, usize::MAX);
        finish_assembly(&mut self.replica);
        self.feed(database, self.replica.received(), database.position);
        finish_assembly(&mut self.replica);
    }

    pub fn is_caught_up(&self, database: &Database) -> bool {
        self.replica.log_index() == database.log.entries.len() as u64
            && self.replica.received() == database.position
            && !self.replica.is_assembling()
    }

    /// Finishes all work, and checks that no file is left but the checkpoint's.
    pub fn come_to_rest(&mut self) {
        self.done.extend(self.started.drain(..).map(run));
        self.done.drain(..).for_each(|(_, done)| self.replica.finish(done).unwrap());
        settle(&mut self.replica);
        let files = self.replica.checkpoint().files;
        assert_eq!(fs::read_dir(self.dir.path()).unwrap().count(), 1);
        assert_eq!(fs::read_dir(files[0].parent().unwrap()).unwrap().count(), files.len());
    }

    pub fn crash(&mut self) {
        let promised = self.replica.checkpoint();
        self.started.clear();
        self.done.clear();
        self.has_unsaved_cleanup = false;
        self.replica = self.relation.open(self.dir.path(), Position(0));
        assert!(self.replica.log_index() >= promised.log_index);
        assert!(self.replica.received() >= promised.position);
    }

    /// Records which steps of a cleanup a crash now would cut short.
    fn count_crash(&self, tally: &mut EventCounts) {
        let is_started = |work| self.started.iter().any(|(started, _)| *started == work);
        let is_done = |work| self.done.iter().any(|(done, _)| *done == work);
        tally.count("crashes");
        tally.count_if("crashes before a merge is written", is_started(RunningJob::Merge));
        tally.count_if("crashes before a merge is taken in", is_done(RunningJob::Merge));
        tally.count_if("crashes before a cleanup is saved", self.has_unsaved_cleanup);
        tally.count_if("crashes before a checkpoint is taken in", is_done(RunningJob::Checkpoint));
    }

    fn start_checkpoint(&mut self) {
        if let Some(job) = self.replica.start_checkpoint() {
            self.started.push((RunningJob::Checkpoint, job));
            self.has_unsaved_cleanup = false;
        }
    }

    fn finish(&mut self, work: RunningJob, done: FinishedJob, tally: &mut EventCounts) {
        let before = self.replica.state().stats();
        self.replica.finish(done).unwrap();
        let after = self.replica.state().stats();
        let has_cleaned = work == RunningJob::Merge && after.dead_versions < before.dead_versions;
        self.has_unsaved_cleanup |= has_cleaned;
        tally.count_if("cleanups", has_cleaned);
        tally.count_if("new history segments", after.history_segments > before.history_segments);
    }

    fn install(&mut self, peer: &Node) {
        let fetched = TempDir::new().unwrap();
        for file in peer.replica.checkpoint().files {
            fs::copy(&file, fetched.path().join(file.file_name().unwrap())).unwrap();
        }
        // Jobs of the old replica are left to run, and to be handed to the new one.
        let replica =
            Replica::install(self.dir.path(), fetched.path(), SHARD, self.relation.mapping());
        self.replica = replica.unwrap().with_limits(limits());
    }

    fn apply(&mut self, database: &Database, entries: usize) {
        let unapplied = (1..).zip(&database.log.entries).skip(self.replica.log_index() as usize);
        unapplied.take(entries).for_each(|(index, batch)| self.replica.apply(index, batch.clone()));
    }

    fn feed(&mut self, database: &Database, after: Position, through: Position) {
        let after = after.min(database.position);
        let through = through.min(database.position);
        let within = |position| after < position && position <= through;
        let records =
            database.feed.iter().filter(|record| within(record.position)).cloned().collect();
        let before = self.replica.received();
        let taken = self.replica.feed(&batch(after, through, records)).is_ok();
        assert_eq!(self.replica.received(), if taken { before.max(through) } else { before });
    }
}

fn run((work, job): (RunningJob, BackgroundJob)) -> (RunningJob, FinishedJob) {
    (work, job.run())
}

fn take_any<T>(items: &mut Vec<T>, rng: &mut StdRng) -> Option<T> {
    (!items.is_empty()).then(|| items.swap_remove(rng.random_range(0..items.len())))
}
