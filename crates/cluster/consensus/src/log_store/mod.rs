//! The Raft log that all groups share, and the thread that writes it.
//!
//! The writer does group commit: it writes everything that was queued while it was busy, from any
//! groups, as one batch with one fsync. So batches grow with the load and with the disk's latency,
//! and a single write is not delayed. Besides its entries, each group has two small records: its
//! hard state and its [`RaftLogMetadata`].
//!
//! A batch is synced before the next is written, because a power cut can lose any unsynced page,
//! not only the last ones, and on opening the engine verifies only the entries of its last batch.
//!
//! After a failed write or fsync the contents of the disk are unknown, and a second fsync would not
//! reveal them. So the log *fails*: it writes and acknowledges nothing more until the process
//! restarts.

mod acknowledged;
mod engine;
mod failure;
mod open;
mod purge;
mod reach;
mod record_file;
mod rewrite_reach;
mod zero_fill;

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raft::eraftpb::Entry;
use raft_engine::{Command, LogBatch, MessageExt};
use serde::de::DeserializeOwned;
use snapdex_planted_bugs::Bug;
use snapdex_protocol::latency::CommitStage;
use tokio::sync::watch;

use self::acknowledged::AcknowledgedBatch;
pub use self::acknowledged::Redundancy;
use self::engine::Engine;
pub use self::failure::LogFailure;
use self::reach::Reach;
pub use self::reach::{birth_time, is_copied};
use crate::member::{LogReader, LogWrite, RaftLogMetadata, StoredHardState, StoredLog};
use crate::types::GroupId;

const HARD_KEY: &[u8] = b"hard";
const META_KEY: &[u8] = b"outline";
/// To read one entry the engine reads the whole batch that it was written in.
const BATCH_BYTES: usize = 1 << 20;
const READ_ATTEMPTS: usize = 3;

#[derive(Clone)]
pub struct LogStore {
    engine: Arc<Engine>,
    /// The number of writes so far. Its lock is held for the whole of each write.
    writes: Arc<Mutex<u64>>,
    /// Held while files are being freed.
    purging: Arc<Mutex<()>>,
    /// The number of the last batch that was synced, in any run.
    batches: Arc<AtomicU64>,
    reach: Reach,
    acknowledged: Arc<OnceLock<AcknowledgedBatch>>,
    failure: Arc<watch::Sender<Option<String>>>,
    timing: Arc<Mutex<WriteTiming>>,
    has_read: Arc<AtomicBool>,
}

#[derive(Default)]
struct WriteTiming {
    /// When the batch that is being written was begun.
    running_since: Option<Instant>,
    /// How long the last batch took, until that is read.
    latest: Option<Duration>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every change is a write")]
pub enum LogChange {
    Write(LogWrite),
    Remove,
}

struct EntryIndexAccessor;

impl MessageExt for EntryIndexAccessor {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

impl LogStore {
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        let has_state = |id: &u64| self.engine.get(*id, HARD_KEY).is_some();
        self.engine.raft_groups().into_iter().filter(has_state).map(GroupId)
    }

    /// Loads what an earlier run stored for `group`. The group must not have been written to since.
    pub fn load(&self, group: GroupId) -> Result<StoredLog, String> {
        let hard: StoredHardState = self.record(group, HARD_KEY)?;
        let meta: RaftLogMetadata = self.record(group, META_KEY)?;
        let base = meta.base.index;
        // Compacted entries can reappear, if the engine had moved them to another file.
        let mut writes = self.writes.lock();
        *writes += 1;
        self.engine.compact_to(group.0, base + 1);
        let last = self.engine.last_index(group.0).unwrap_or(0).max(base);
        let stored = StoredLog { hard, meta, last };
        let starts_at_base = self.engine.first_index(group.0).is_none_or(|first| first == base + 1);
        if starts_at_base && stored.is_consistent() { Ok(stored) } else { Err(damaged(group)) }
    }

    /// From now on, records each batch outside the log before it is acknowledged.
    pub fn record_acknowledgements(&self, redundancy: Redundancy) -> io::Result<()> {
        let _writes = self.writes.lock();
        if self.acknowledged.get().is_none() {
            let dir = Path::new(self.engine.path());
            let record = AcknowledgedBatch::create(dir, self.batches.load(SeqCst), redundancy)?;
            self.acknowledged.get_or_init(|| record);
        }
        Ok(())
    }

    pub fn log_reader(&self, group: GroupId) -> Box<dyn LogReader> {
        Box::new((self.clone(), group))
    }

    /// Whether any entry has been read since the last call.
    pub fn take_has_read(&self) -> bool {
        self.has_read.swap(false, SeqCst)
    }

    /// How long the latest batch took, if there has been one since the last call. A batch that is
    /// still being written counts if it has taken longer, so that a disk which hangs is noticed.
    pub fn take_write_latency(&self) -> Option<Duration> {
        let mut timing = self.timing.lock();
        timing.latest.take().max(timing.running_since.map(|start| start.elapsed()))
    }

    /// Writes the changes from `queue`, and passes their tags to `synced` once they are durable. It
    /// returns when the queue closes.
    pub fn keep_writing<T>(
        &self,
        queue: &Receiver<Vec<(GroupId, LogChange, T)>>,
        synced: impl Fn(Vec<T>),
    ) {
        loop {
            let first = match queue.recv_timeout(snapdex_runtime::memory::FLUSH_INTERVAL) {
                Ok(first) => first,
                Err(RecvTimeoutError::Timeout) => {
                    snapdex_runtime::memory::flush_thread_cache();
                    continue;
                }
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let changes: Vec<_> = [first].into_iter().chain(queue.try_iter()).flatten().collect();
            let began = Instant::now();
            self.attempt("write", || self.write(changes, &synced));
            CommitStage::Fsync.record(began.elapsed());
        }
    }

    /// Makes one write durable, or marks the log as failed.
    pub fn write_now(&self, group: GroupId, write: LogWrite) {
        self.attempt("write", || self.write(vec![(group, LogChange::Write(write), ())], drop));
    }

    fn write<T>(
        &self,
        changes: Vec<(GroupId, LogChange, T)>,
        synced: impl Fn(Vec<T>),
    ) -> raft_engine::Result<()> {
        let mut writes = self.writes.lock();
        *writes += 1;
        let mut batch = LogBatch::default();
        let mut tags = Vec::new();
        let mut changes = changes.into_iter().peekable();
        while let Some((group, change, tag)) = changes.next() {
            add(&mut batch, group, change)?;
            tags.push(tag);
            if batch.approximate_size() >= BATCH_BYTES || changes.peek().is_none() {
                let number = self.batches.load(SeqCst) + 1;
                reach::number_batch(&mut batch, number)?;
                let start = Instant::now();
                self.timing.lock().running_since = Some(start);
                let written = self.engine.write(&mut batch, !Bug::FsyncSkipped.is_planted());
                *self.timing.lock() =
                    WriteTiming { running_since: None, latest: Some(start.elapsed()) };
                written?;
                self.batches.store(number, SeqCst);
                self.acknowledged.get().map_or(Ok(()), |record| record.advance(number))?;
                synced(std::mem::take(&mut tags));
                self.reach.seal(&self.engine, number)?;
            }
        }
        Ok(())
    }

    fn record<T: DeserializeOwned + Default>(
        &self,
        group: GroupId,
        key: &[u8],
    ) -> Result<T, String> {
        let Some(mut bytes) = self.engine.get(group.0, key) else { return Ok(T::default()) };
        // Folders of format 6 lack up to three values at the end of a record, and a zero is their default.
        bytes.extend([0, 0, 0]);
        postcard::from_bytes(&bytes).map_err(|_| damaged(group))
    }
}

fn add(batch: &mut LogBatch, GroupId(id): GroupId, change: LogChange) -> raft_engine::Result<()> {
    let LogChange::Write(write) = change else {
        batch.add_command(id, Command::Clean);
        return Ok(());
    };
    let unencodable = |error: postcard::Error| raft_engine::Error::Other(error.into());
    if write.reset {
        batch.add_command(id, Command::Clean);
    }
    batch.add_entries::<EntryIndexAccessor>(id, &write.entries)?;
    batch.put(id, HARD_KEY.into(), postcard::to_stdvec(&write.hard).map_err(unencodable)?)?;
    if let Some(meta) = write.meta {
        batch.put(id, META_KEY.into(), postcard::to_stdvec(&meta).map_err(unencodable)?)?;
        batch.add_command(id, Command::Compact { index: meta.base.index + 1 });
    }
    Ok(())
}

fn damaged(group: GroupId) -> String {
    format!("the records of group {group} contradict its entries")
}

impl LogReader for (LogStore, GroupId) {
    fn read(&self, low: u64, high: u64, max_bytes: u64) -> Vec<Entry> {
        let (disk, GroupId(id)) = self;
        let max_bytes = usize::try_from(max_bytes).ok();
        disk.has_read.store(true, SeqCst);
        let mut problem = String::new();
        // A purge can move an entry after the engine has looked it up and before it reads it.
        for _ in 0..READ_ATTEMPTS {
            let mut entries = Vec::new();
            match disk.engine.fetch_entries_to::<EntryIndexAccessor>(
                *id,
                low,
                high,
                max_bytes,
                &mut entries,
            ) {
                Ok(1..) => return entries,
                Ok(0) => problem = format!("entry {low} is missing"),
                Err(error) => problem = error.to_string(),
            }
        }
        disk.fail_to_read(problem)
    }
}

#[cfg(test)]
mod tests;
