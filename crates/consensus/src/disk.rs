//! The log that all groups share, and the thread that writes it.
//!
//! The writer takes whatever has gathered while it was busy, from any groups, and ends with one
//! fsync. So batches grow with the load and with the disk's slowness, and a lone write waits for
//! nothing. Beside its entries each group has two small records: its hard state and its outline.
//!
//! After a failed write or fsync nobody knows what the disk holds, so the process stops.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use raft::eraftpb::Entry;
use raft_engine::{Command, Engine, LogBatch, MessageExt, ReadableSize};
use serde::de::DeserializeOwned;

use crate::member::{Archive, Hard, Outline, Stored, Write};
use crate::types::GroupId;

const HARD_KEY: &[u8] = b"hard";
const OUTLINE_KEY: &[u8] = b"outline";
/// To read one entry the engine reads the whole batch that it was written in.
const BATCH_BYTES: usize = 256 << 10;
const FILE_BYTES: u64 = 16 << 20;
const FILES_BEFORE_PURGE: u64 = 4;
/// A purge copies the entries that are still needed, and each group keeps some slack. So the log is
/// left to grow by this much for each group, up to a limit, before it is purged.
const UNPURGED_BYTES_A_GROUP: usize = 32 << 20;
const MOST_UNPURGED_BYTES: usize = 512 << 20;
const PURGE_PERIOD: Duration = Duration::from_secs(2);
const READ_ATTEMPTS: usize = 3;

#[derive(Clone)]
pub struct Disk(Arc<Engine>);

pub enum Change {
    Write(Write),
    Remove,
}

struct Indexed;

impl MessageExt for Indexed {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

impl Disk {
    pub fn open(dir: &Path) -> Result<Disk, String> {
        Disk::open_sized(dir, FILE_BYTES)
    }

    fn open_sized(dir: &Path, file_bytes: u64) -> Result<Disk, String> {
        let config = raft_engine::Config {
            dir: dir.to_str().ok_or("its path is not UTF-8")?.into(),
            target_file_size: ReadableSize(file_bytes),
            purge_threshold: ReadableSize(file_bytes * FILES_BEFORE_PURGE),
            ..Default::default()
        };
        // The engine asserts what it expects of its files, and a damaged folder may defy that.
        let opened = std::panic::catch_unwind(|| Engine::open(config));
        let engine = opened.map_err(|_| "its files contradict one another")?;
        Ok(Disk(Arc::new(engine.map_err(|error| error.to_string())?)))
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        let has_state = |id: &u64| self.0.get(*id, HARD_KEY).is_some();
        self.0.raft_groups().into_iter().filter(has_state).map(GroupId)
    }

    /// What an earlier run left of `group`, which must not have been written to since.
    pub fn load(&self, group: GroupId) -> Result<Stored, String> {
        let hard: Hard = self.record(group, HARD_KEY)?;
        let outline: Outline = self.record(group, OUTLINE_KEY)?;
        let base = outline.base.index;
        // Entries that were cut can come back, if the engine had moved them to another file.
        self.0.compact_to(group.0, base + 1);
        let stored =
            Stored { hard, outline, last: self.0.last_index(group.0).unwrap_or(0).max(base) };
        let starts_at_base = self.0.first_index(group.0).is_none_or(|first| first == base + 1);
        if starts_at_base && stored.is_consistent() { Ok(stored) } else { Err(damaged(group)) }
    }

    pub fn archive(&self, group: GroupId) -> Box<dyn Archive> {
        Box::new((self.clone(), group))
    }

    /// Makes the changes that `queue` brings, and hands their tags to `synced`, until it closes.
    pub fn keep_writing<T>(
        &self,
        queue: &Receiver<Vec<(GroupId, Change, T)>>,
        synced: impl Fn(Vec<T>),
    ) {
        while let Ok(first) = queue.recv() {
            let changes: Vec<_> = [first].into_iter().chain(queue.try_iter()).flatten().collect();
            match self.write(changes) {
                Ok(tags) => synced(tags),
                Err(error) => self.halt("write", error),
            }
        }
    }

    /// Frees the files that no group needs any more, until `stop` closes.
    pub fn keep_purging(&self, stop: &Receiver<()>) {
        while stop.recv_timeout(PURGE_PERIOD) == Err(RecvTimeoutError::Timeout) {
            let allowed = MOST_UNPURGED_BYTES.min(self.groups().count() * UNPURGED_BYTES_A_GROUP);
            if self.0.get_used_size() > allowed
                && let Err(error) = self.0.purge_expired_files()
            {
                self.halt("tidy", error);
            }
        }
    }

    fn write<T>(&self, changes: Vec<(GroupId, Change, T)>) -> raft_engine::Result<Vec<T>> {
        let mut batch = LogBatch::default();
        let mut tags = Vec::with_capacity(changes.len());
        for (group, change, tag) in changes {
            // The last batch is never empty: the engine would skip its fsync.
            if batch.approximate_size() >= BATCH_BYTES {
                self.0.write(&mut batch, false)?;
            }
            add(&mut batch, group, change)?;
            tags.push(tag);
        }
        self.0.write(&mut batch, true)?;
        Ok(tags)
    }

    fn record<T: DeserializeOwned + Default>(
        &self,
        group: GroupId,
        key: &[u8],
    ) -> Result<T, String> {
        let Some(bytes) = self.0.get(group.0, key) else { return Ok(T::default()) };
        postcard::from_bytes(&bytes).map_err(|_| damaged(group))
    }

    fn halt(&self, verb: &str, error: impl Display) -> ! {
        halt(&format!(
            "cannot {verb} the Raft log in {}: {error}; check that the disk is sound and has room",
            self.0.path()
        ))
    }
}

fn add(batch: &mut LogBatch, GroupId(id): GroupId, change: Change) -> raft_engine::Result<()> {
    let Change::Write(write) = change else {
        batch.add_command(id, Command::Clean);
        return Ok(());
    };
    let unencodable = |error: postcard::Error| raft_engine::Error::Other(error.into());
    if write.reset {
        batch.add_command(id, Command::Clean);
    }
    batch.add_entries::<Indexed>(id, &write.entries)?;
    batch.put(id, HARD_KEY.into(), postcard::to_stdvec(&write.hard).map_err(unencodable)?)?;
    if let Some(outline) = write.outline {
        batch.put(id, OUTLINE_KEY.into(), postcard::to_stdvec(&outline).map_err(unencodable)?)?;
        batch.add_command(id, Command::Compact { index: outline.base.index + 1 });
    }
    Ok(())
}

fn damaged(group: GroupId) -> String {
    format!("the records of group {group} contradict its entries")
}

impl Archive for (Disk, GroupId) {
    fn read(&self, low: u64, high: u64, max_bytes: u64) -> Vec<Entry> {
        let (disk, GroupId(id)) = self;
        let max_bytes = usize::try_from(max_bytes).ok();
        let mut problem = String::new();
        // A purge can move an entry between the engine's finding it and reading it.
        for _ in 0..READ_ATTEMPTS {
            let mut entries = Vec::new();
            match disk.0.fetch_entries_to::<Indexed>(*id, low, high, max_bytes, &mut entries) {
                Ok(1..) => return entries,
                Ok(0) => problem = format!("entry {low} is missing"),
                Err(error) => problem = error.to_string(),
            }
        }
        disk.halt("read", problem)
    }
}

/// Stops the process. A member that limps on would look alive to its peers, and be of no use.
pub fn halt(reason: &str) -> ! {
    eprintln!("error: stopping: {reason}");
    std::process::exit(1)
}

#[cfg(test)]
mod tests {
    use raft::Storage;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::member::{Log, Point};

    /// A group's log, and a plain list of what it should hold.
    struct Model {
        log: Log,
        entries: Vec<Entry>,
    }

    impl Model {
        fn load(disk: &Disk, group: GroupId, entries: Vec<Entry>) -> Model {
            let log = Log::new(Default::default(), disk.load(group).unwrap(), disk.archive(group));
            let (mut read, end) = (Vec::new(), log.last_index().unwrap() + 1);
            while log.first_index().unwrap() + (read.len() as u64) < end {
                read.extend(log.read(log.first_index().unwrap() + read.len() as u64, end, 1000));
            }
            assert_eq!(read, entries);
            assert!(entries.iter().all(|entry| log.term(entry.index) == Ok(entry.term)));
            Model { log, entries }
        }

        /// Appends, overwrites, cuts or resets.
        fn change(&mut self, random: &mut SmallRng) -> Write {
            let (base, last) = (self.log.base().index, self.log.last_index().unwrap());
            let (anywhere, choice) = (random.random_range(base..=last), random.random_range(0..40));
            self.log.hard.term += u64::from(choice < 4 || last == 0);
            let (term, mut entries) = (self.log.hard.term, Vec::new());
            match choice {
                0 => {
                    self.log.reset(Point { term, index: anywhere + 3 });
                    self.entries.clear();
                }
                4..8 => {
                    self.log.cut(anywhere);
                    self.entries.retain(|entry| entry.index > anywhere);
                }
                _ => {
                    let after = if choice < 4 { anywhere } else { last };
                    let data = bytes::Bytes::from_iter((0..200).map(|_| random.random::<u8>()));
                    let entry =
                        |index| Entry { index, term, data: data.clone(), ..Entry::default() };
                    entries = (after + 1..after + 4).map(entry).collect();
                    self.log.append(&entries);
                    self.entries.retain(|entry| entry.index <= after);
                    self.entries.extend(entries.clone());
                }
            }
            self.log.hard.commit = self.log.base().index;
            let outline = self.log.take_outline();
            self.log.write(choice == 0, entries, outline)
        }
    }

    /// Groups with high numbers change rarely, so purges move their entries to other files.
    #[test]
    fn logs_read_back_the_same_after_purges_and_restarts() {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(0));
        let mut expected = vec![Vec::new(); 8];
        for _ in 0..30 {
            // The engine caches a block for each thread, whichever engine it came from.
            let run = || {
                let disk = Disk::open_sized(dir.path(), 4 << 10).unwrap();
                let load = |(entries, id)| Model::load(&disk, GroupId(id), entries);
                let mut models: Vec<_> = expected.drain(..).zip(0..).map(load).collect();
                for _ in 0..10 {
                    let change = |_| {
                        let at = (random.random::<u8>() | 0x80).trailing_zeros() as usize;
                        let group = GroupId(at as u64);
                        if random.random_bool(0.02) {
                            let log = Log::new(
                                Default::default(),
                                Stored::default(),
                                disk.archive(group),
                            );
                            models[at] = Model { log, entries: Vec::new() };
                            return (group, Change::Remove, ());
                        }
                        (group, Change::Write(models[at].change(&mut random)), ())
                    };
                    disk.write((0..20).map(change).collect()).unwrap();
                    disk.0.purge_expired_files().unwrap();
                }
                expected.extend(models.into_iter().map(|model| model.entries));
            };
            std::thread::scope(|scope| drop(scope.spawn(run)));
        }
        let files = std::fs::read_dir(dir.path())
            .unwrap()
            .map(|file| file.unwrap().metadata().unwrap().len());
        assert!(files.sum::<u64>() < 2 << 20, "old files were never freed");
    }
}
