//! The relay's durable state: a checkpoint, and the WAL since, which its slot keeps.
//!
//! If either is missing, or they are from different histories, there may be commits that the
//! cluster has and this server has not, or the reverse. The relay then begins a new feed, in which
//! every index is stale until it has been rebuilt.
//!
//! Timelines and positions in the WAL can repeat, as after `pg_resetwal`. So each checkpoint has a
//! nonce, which is flushed to the WAL before the file is written, and recovery must find it there.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant};

use snapdex_link::CommitFeed;
use snapdex_mvcc::{FeedEvent, FeedRecord, Incarnation};
use snapdex_protocol::state_file;
use tokio::runtime::Handle;

use super::incarnation_floor;
use super::wal_state::{Checkpoint, ClusterOwnership, WalReplayState};
use crate::catalogue::FeedId;
use crate::pg::ReplicationSlot;
use crate::pg::wal::{self, DecodedRecord, Lsn, WalReader};
use crate::run_marker;
use crate::wal_record::WalRecord;
use crate::xid::Xid;

/// It has the number of its format.
const FILE: &str = "snapdex/feed-3";
/// A checkpoint in the format before has no nonce, so nothing ties it to this WAL.
const OLD_FILE: &str = "snapdex/feed-2";
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
const TOUCH_INTERVAL: Duration = Duration::from_millis(50);
const MIN_BURST_BYTES: u64 = 1 << 20;

pub struct DurableFeedLog {
    pub wal_state: WalReplayState,
    pub feed: Arc<CommitFeed>,
    pub slot: ReplicationSlot,
    reader: WalReader,
    /// Where the last checkpoint's own record ends, and when it was begun.
    checkpointed: (Lsn, Instant),
    /// Receives that checkpoint's position once it has been written.
    writing: Option<Receiver<io::Result<Lsn>>>,
    /// How far the WAL had been read when the run marker was last touched, and when that was.
    touched: (Lsn, Instant),
}

impl DurableFeedLog {
    /// Recovers the state of earlier incarnations, and begins the next one. `may_be_used` is
    /// false if the catalogue shows no sign of an earlier one.
    pub fn open(may_be_used: bool) -> io::Result<DurableFeedLog> {
        let feed = Arc::new(CommitFeed::default());
        let slot = ReplicationSlot::acquire();
        let is_new = slot.is_none() && !Path::new(FILE).exists() && !may_be_used;
        let recovered = recover(slot.as_ref(), &feed)?;
        let (wal_state, reader, slot) = match (recovered, slot) {
            (Ok((wal_state, reader)), Some(slot)) => (wal_state, reader, slot),
            (recovered, slot) => {
                let used = if is_new { Incarnation(0) } else { last_incarnation() };
                // The old checkpoint must not be found beside the new slot.
                state_file::write(Path::new(FILE), &())?;
                let loss = recovered.err().filter(|_| !is_new);
                if let Some(reason) = &loss {
                    pgrx::warning!("every Snapdex index must be rebuilt, because {reason}");
                }
                let ownership =
                    if is_new { ClusterOwnership::New } else { ClusterOwnership::PossibleCopy };
                let wal_state = WalReplayState::begin(FeedId(random()?), ownership, used, &feed);
                let slot = ReplicationSlot::create(slot);
                (wal_state, WalReader::new(wal::end()), slot)
            }
        };
        let mut log = DurableFeedLog::new(wal_state, feed, slot, reader);
        let nonce = random()?;
        let above = incarnation_floor::read();
        wal::flush(wal::write(&WalRecord::Incarnation { random: nonce, above }));
        log.read(|_, _| {});
        assert_eq!(log.wal_state.incarnation_start.nonce.random, nonce, "the WAL was not read");
        state_file::write(Path::new(FILE), &log.begin_checkpoint()?)?;
        _ = std::fs::remove_file(OLD_FILE);
        Ok(log)
    }

    /// Brings the checkpoint and the slot up to the end of the WAL, without beginning an
    /// incarnation. It needs no database. If the feed is lost, the slot is dropped.
    pub fn release_wal() -> io::Result<()> {
        let Some(slot) = ReplicationSlot::acquire() else { return Ok(()) };
        let feed = Arc::new(CommitFeed::default());
        match recover(Some(&slot), &feed)? {
            Ok((wal_state, reader)) => {
                let mut log = DurableFeedLog::new(wal_state, feed, slot, reader);
                let checkpoint = log.begin_checkpoint()?;
                state_file::write(Path::new(FILE), &checkpoint)?;
                log.slot.advance(checkpoint.lsn);
                log.slot.release();
            }
            Err(reason) => {
                pgrx::warning!("the replication slot \"snapdex\" is dropped, because {reason}");
                slot.remove();
            }
        }
        Ok(())
    }

    fn new(
        wal_state: WalReplayState,
        feed: Arc<CommitFeed>,
        slot: ReplicationSlot,
        reader: WalReader,
    ) -> DurableFeedLog {
        let never = (Lsn::default(), Instant::now());
        DurableFeedLog {
            wal_state,
            feed,
            slot,
            reader,
            checkpointed: never,
            writing: None,
            touched: never,
        }
    }

    /// Extends the feed with all flushed WAL, and calls `committed` for each commit. Returns
    /// whether there was any new WAL. If the WAL is inconsistent the relay exits, and the next one
    /// begins a new feed.
    pub fn read(&mut self, committed: impl FnMut(&FeedRecord, Xid)) -> bool {
        let before = self.reader.position();
        if let Err(problem) =
            read(&mut self.reader, &mut self.wal_state, &self.feed, committed, |_| {})
        {
            pgrx::error!("the Snapdex relay cannot go on: {problem}");
        }
        self.reader.position() > before
    }

    /// Touches the run marker if the WAL has grown, since a table may now be newer than a copy of it.
    pub fn touch_marker_if_due(&mut self) {
        let (position, at) = self.touched;
        if self.reader.position() > position && at.elapsed() >= TOUCH_INTERVAL {
            run_marker::touch();
            self.touched = (self.reader.position(), Instant::now());
        }
    }

    /// Writes a checkpoint and a new run marker periodically, on another thread, and then releases the
    /// WAL before that checkpoint, unless the caller `keeps_wal`.
    pub fn checkpoint_if_due(&mut self, runtime: &Handle, keeps_wal: bool) {
        match self.writing.as_ref().map(Receiver::try_recv) {
            Some(Err(TryRecvError::Empty)) => return,
            Some(Ok(Ok(_))) if keeps_wal => {}
            Some(Ok(Ok(lsn))) => self.slot.advance(lsn),
            Some(Ok(Err(error))) => pgrx::warning!("{error}"),
            Some(Err(TryRecvError::Disconnected)) | None => {}
        }
        self.writing = None;
        let (end, began) = self.checkpointed;
        let new_bytes = self.reader.position().0.saturating_sub(end.0);
        if is_checkpoint_due(began.elapsed(), new_bytes, ReplicationSlot::max_kept_bytes()) {
            let checkpoint = self.begin_checkpoint();
            let (done, writing) = mpsc::channel();
            self.writing = Some(writing);
            let write = |it: Checkpoint| state_file::write(Path::new(FILE), &it).map(|()| it.lsn);
            let write = move || {
                let written = checkpoint.and_then(write);
                // If this fails, the old marker is still an original.
                _ = run_marker::write();
                done.send(written)
            };
            // A thread that this one started would take PostgreSQL's signals.
            runtime.spawn(async { tokio::task::spawn_blocking(write).await });
        }
    }

    /// Returns a checkpoint to write, whose nonce is on disk in the WAL.
    fn begin_checkpoint(&mut self) -> io::Result<Checkpoint> {
        let nonce = random()?;
        let end = wal::write(&WalRecord::Checkpoint { nonce });
        wal::flush(end);
        self.checkpointed = (end, Instant::now());
        Ok(Checkpoint {
            timeline: wal::timeline(),
            lsn: self.reader.position(),
            nonce,
            wal_state: self.wal_state.clone(),
            feed: self.feed.image(),
        })
    }
}

/// PostgreSQL takes the slot away once that keeps `max_kept_bytes` of WAL, so a burst of writes
/// cannot wait for the interval.
fn is_checkpoint_due(elapsed: Duration, new_bytes: u64, max_kept_bytes: Option<u64>) -> bool {
    let is_burst =
        max_kept_bytes.is_some_and(|limit| new_bytes >= (limit / 4).max(MIN_BURST_BYTES));
    is_burst || (elapsed >= CHECKPOINT_INTERVAL && new_bytes > 0)
}

/// The last incarnation of a feed that is lost: each writes a checkpoint before it serves. With no
/// checkpoint there is only the clock, which must first leave the second in which that feed began.
fn last_incarnation() -> Incarnation {
    if let Ok(Some(checkpoint)) = state_file::read::<Checkpoint>(Path::new(FILE)) {
        return checkpoint.wal_state.incarnation_start.incarnation;
    }
    std::thread::sleep(Duration::from_secs(1));
    Incarnation(0)
}

/// The state at the end of the WAL, or the reason why it is lost for good. The outer error may be
/// temporary.
fn recover(
    slot: Option<&ReplicationSlot>,
    feed: &CommitFeed,
) -> io::Result<Result<(WalReplayState, WalReader), String>> {
    let checkpoint = match state_file::read::<Checkpoint>(Path::new(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => None,
        read => read?,
    };
    Ok(match checkpoint {
        None if Path::new(OLD_FILE).exists() => {
            Err("it was built by an earlier version of Snapdex".into())
        }
        None => Err(format!("the file {FILE} is missing or damaged")),
        Some(it) if it.timeline != wal::timeline() => {
            Err("this server was promoted or restored".into())
        }
        Some(it) if !slot.is_some_and(|slot| slot.keeps(it.lsn)) => {
            Err("the replication slot \"snapdex\" was lost, or this server is a copy".into())
        }
        Some(Checkpoint { lsn, nonce, mut wal_state, feed: image, .. }) => {
            feed.restore(image, wal_state.incarnation_start.nonce);
            let mut reader = WalReader::new(lsn);
            let mut is_same_wal = false;
            let check = |found| is_same_wal |= found == nonce;
            match read(&mut reader, &mut wal_state, feed, |_, _| {}, check) {
                Ok(()) if is_same_wal => Ok((wal_state, reader)),
                Ok(()) => Err("the WAL was reset or cut short, or this server is a copy".into()),
                Err(problem) => Err(problem),
            }
        }
    })
}

/// Calls `committed` for each commit, and `checkpointed` with the nonce of each checkpoint.
fn read(
    reader: &mut WalReader,
    wal_state: &mut WalReplayState,
    feed: &CommitFeed,
    mut committed: impl FnMut(&FeedRecord, Xid),
    mut checkpointed: impl FnMut(u64),
) -> Result<(), String> {
    let mut records = Vec::new();
    reader.read(|record| {
        if let DecodedRecord::Snapdex(WalRecord::Checkpoint { nonce }) = record {
            checkpointed(nonce);
        }
        wal_state.apply(record).map(|record| records.extend(record))
    })?;
    for record in &records {
        if let FeedEvent::Commit(commit) = &record.event {
            committed(record, Xid(commit.writer.id));
        }
    }
    if !records.is_empty() {
        feed.append(records, wal_state.head());
    }
    Ok(())
}

fn random() -> io::Result<u64> {
    getrandom::u64().map_err(|error| io::Error::other(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_checkpointed_long_before_the_slot_would_be_lost() {
        const MIB: u64 = 1 << 20;
        let soon = Duration::from_secs(1);
        assert!(is_checkpoint_due(soon, 48 * MIB, Some(192 * MIB)));
        assert!(!is_checkpoint_due(soon, 16 * MIB, Some(192 * MIB)));
        assert!(!is_checkpoint_due(soon, 4096 * MIB, None));
        assert!(!is_checkpoint_due(soon, 1, Some(0)));
        assert!(is_checkpoint_due(CHECKPOINT_INTERVAL, 1, None));
        assert!(!is_checkpoint_due(CHECKPOINT_INTERVAL, 0, None));
    }
}
