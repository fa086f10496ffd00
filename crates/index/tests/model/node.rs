//! A node with one real replica, which it drives in every order that the contract allows.

use std::fs;

use rand::RngExt;
use rand::rngs::StdRng;
use snapdex_index::{Done, Job, Replica};
use snapdex_mvcc::{FeedBatch, Position};
use tempfile::TempDir;

use crate::Tally;
use crate::common::{SHARD, limits, mapping, open};
use crate::database::Database;

pub struct Node {
    pub replica: Replica,
    dir: TempDir,
    started: Vec<Job>,
    done: Vec<Done>,
}

impl Node {
    pub fn new(start: Position) -> Self {
        let dir = TempDir::new().unwrap();
        Node {
            replica: open(dir.path(), start).unwrap(),
            dir,
            started: Vec::new(),
            done: Vec::new(),
        }
    }

    /// Does one thing at random.
    pub fn step(&mut self, database: &Database, peer: &Node, rng: &mut StdRng, tally: &mut Tally) {
        match rng.random_range(0..300) {
            0..2 => {
                tally.count("crashes");
                self.crash();
            }
            2 => {
                tally.count("installs");
                self.install(peer);
            }
            3..25 => self.started.extend(self.replica.start_checkpoint()),
            25..40 => {
                self.started.extend(
                    self.replica.start_merge().inspect(|_| tally.count("merges and discards")),
                );
            }
            40..75 => self.done.extend(take_any(&mut self.started, rng).map(Job::run)),
            75..110 => {
                if let Some(done) = take_any(&mut self.done, rng) {
                    self.replica.finish(done).unwrap();
                }
            }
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
        self.feed(database, self.replica.received(), database.position);
    }

    pub fn is_caught_up(&self, database: &Database) -> bool {
        self.replica.log_index() == database.log.entries.len() as u64
            && self.replica.received() == database.position
    }

    /// Finishes all work, and checks that no file is left but the checkpoint's.
    pub fn come_to_rest(&mut self) {
        self.done.extend(self.started.drain(..).map(Job::run));
        self.done.drain(..).for_each(|done| self.replica.finish(done).unwrap());
        while let Some(job) = self.replica.start_checkpoint().or_else(|| self.replica.start_merge())
        {
            self.replica.finish(job.run()).unwrap();
        }
        let files = self.replica.checkpoint().files;
        assert_eq!(fs::read_dir(self.dir.path()).unwrap().count(), 1);
        assert_eq!(fs::read_dir(files[0].parent().unwrap()).unwrap().count(), files.len());
    }

    pub fn crash(&mut self) {
        let promised = self.replica.checkpoint();
        self.started.clear();
        self.done.clear();
        self.replica = open(self.dir.path(), Position(0)).unwrap();
        assert!(self.replica.log_index() >= promised.log_index);
        assert!(self.replica.received() >= promised.position);
    }

    fn install(&mut self, peer: &Node) {
        let fetched = TempDir::new().unwrap();
        for file in peer.replica.checkpoint().files {
            fs::copy(&file, fetched.path().join(file.file_name().unwrap())).unwrap();
        }
        // Jobs of the old replica are left to run, and to be handed to the new one.
        let replica = Replica::install(self.dir.path(), fetched.path(), SHARD, mapping());
        self.replica = replica.unwrap().with_limits(limits());
    }

    fn apply(&mut self, database: &Database, entries: usize) {
        let unapplied = (1..).zip(&database.log.entries).skip(self.replica.log_index() as usize);
        unapplied.take(entries).for_each(|(index, batch)| self.replica.apply(index, batch.clone()));
    }

    fn feed(&mut self, database: &Database, after: Position, through: Position) {
        let (after, through) = (after.min(database.position), through.min(database.position));
        let within = |position| after < position && position <= through;
        let records =
            database.feed.iter().filter(|record| within(record.position)).cloned().collect();
        let before = self.replica.received();
        let taken = self.replica.feed(&FeedBatch { after, through, records }).is_ok();
        assert_eq!(self.replica.received(), if taken { before.max(through) } else { before });
    }
}

fn take_any<T>(items: &mut Vec<T>, rng: &mut StdRng) -> Option<T> {
    (!items.is_empty()).then(|| items.swap_remove(rng.random_range(0..items.len())))
}
