//! The relay's durable state: a checkpoint, and the WAL since, which its slot keeps.
//!
//! If either is missing, or they are from different histories, there may be commits that the
//! cluster has and this server has not, or the reverse. The relay then begins a new feed, in which
//! every index is stale until it has been rebuilt.
//!
//! Timelines and positions in the WAL can repeat, as after `pg_resetwal`. So each checkpoint has a
//! nonce, which is flushed to the WAL before the file is written, and recovery must find it there.

use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant, UNIX_EPOCH};

use snapdex_link::CommitFeed;
use snapdex_mvcc::{FeedEvent, FeedRecord, Incarnation};
use snapdex_protocol::record::{Epoch, Floor};
use snapdex_relay::wal_history::WalHistory;
use tokio::runtime::Handle;

use super::checkpoint_file::{self, SavedFeed};
use super::feed_replay::{FeedReplay, replay_spool};
use super::promotion::Promotion;
use super::wal_state::{ClusterOwnership, STARTED_OVER, WalReplayState};
use crate::catalogue::FeedId;
use crate::folder::{Attachment, Folder, random};
use crate::pg::shared_memory::RelaySharedCounters;
use crate::pg::unfinished_writers::UnfinishedWriters;
use crate::pg::wal::{self, DecodedRecord, Lsn};
use crate::pg::{ReplicationSlot, replication};
use crate::single_user_recovery::SingleUserRecovery;
use crate::wal_record::WalRecord;
use crate::xid::Xid;
use crate::{run_marker, spool};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const TOUCH_INTERVAL: Duration = Duration::from_millis(50);
const MIN_BURST_BYTES: u64 = 1 << 20;

pub struct DurableFeedLog {
    replay: FeedReplay,
    pub slot: ReplicationSlot,
    /// Where the last checkpoint's own record ends, and when it was begun.
    checkpointed: (Lsn, Instant),
    /// Receives that checkpoint's position once it has been written.
    writing: Option<Receiver<io::Result<Lsn>>>,
    /// Where the last heartbeat or checkpoint that it wrote ends, and when that heartbeat was.
    beaten: (Lsn, Instant),
    /// How far the WAL had been read when the run marker was last touched, and when that was.
    touched: (Lsn, Instant),
}

struct LostFeed {
    reason: String,
    slot: Option<ReplicationSlot>,
    /// The floors that the WAL is still known to contain. There are some only if the feed was given up.
    history: WalHistory,
}

impl LostFeed {
    fn new(reason: &str, slot: Option<ReplicationSlot>) -> LostFeed {
        LostFeed { reason: reason.into(), slot, history: WalHistory::default() }
    }
}

impl DurableFeedLog {
    /// Recovers the state of earlier incarnations, or begins a new feed.
    pub fn open(folder: &mut Folder, shared: &RelaySharedCounters) -> io::Result<DurableFeedLog> {
        let slot = ReplicationSlot::acquire();
        let is_new = slot.is_none() && !checkpoint_file::exists();
        let is_successor = folder.was_standby && folder.attachment != Attachment::Detached;
        let recovered = match (folder.was_standby, is_successor) {
            (false, _) => DurableFeedLog::recover(slot)?,
            (true, false) => {
                Err(LostFeed::new("this server was a standby that was not enrolled", slot))
            }
            (true, true) => DurableFeedLog::take_over(slot)?,
        };
        if folder.was_standby || (recovered.is_err() && Promotion::pending().is_some()) {
            Promotion::begin(recovered.as_ref().err().map(|lost| lost.reason.as_str()))?;
        }
        let LostFeed { reason, slot, history } = match recovered {
            Ok(mut log) if is_successor => {
                // The old primary may have built an index after the end of this WAL.
                wal::write(&WalRecord::Adopted);
                log.flush_and_read();
                checkpoint_file::write(&log.begin_checkpoint()?)?;
                folder.update(|it| it.was_standby = false)?;
                return Ok(log);
            }
            Ok(log) => return Ok(log),
            Err(lost) => lost,
        };
        // Standbys must not go on with the old feed.
        wal::flush(wal::write(&WalRecord::StartOver));
        if !is_new {
            pgrx::warning!("every Snapdex index must be rebuilt, because {reason}");
        }
        let used = shared.last_incarnation();
        let saved = checkpoint_file::read().ok().flatten();
        let used = saved
            .map_or(used, |it| it.checkpoint.wal_state.incarnation_start.incarnation.max(used));
        // The old checkpoint must not be found beside the new slot.
        checkpoint_file::invalidate()?;
        let ownership = match is_new && !folder.was_standby {
            _ if is_successor => ClusterOwnership::Adopted,
            true => ClusterOwnership::New,
            false => ClusterOwnership::PossibleCopy,
        };
        let feed = Arc::new(CommitFeed::default());
        let wal_state = WalReplayState::begin(FeedId(random()?), ownership, used, &feed);
        let slot = ReplicationSlot::create(slot);
        let mut log = DurableFeedLog::new(FeedReplay::new(wal_state, feed, wal::end()), slot);
        log.history = history;
        if is_successor {
            log.history = folder.history.clone();
            log.history.truncate(wal::recovery_end().unwrap_or_else(wal::end).0);
        }
        if let Some(nonce) = Some(shared.last_nonce.load(SeqCst)).filter(|&nonce| nonce != 0) {
            log.history.record_nonce(nonce, wal::end().0);
        }
        checkpoint_file::write(&log.begin_checkpoint()?)?;
        folder.update(|it| {
            // Its primary may live on, so it must ask the map even if it has never been enrolled.
            if std::mem::take(&mut it.was_standby) && it.attachment == Attachment::Detached {
                it.attachment = Attachment::Applied;
            }
        })?;
        Ok(log)
    }

    /// Begins the next incarnation, under `epoch` if this server holds one.
    pub fn begin_incarnation(&mut self, epoch: Option<Epoch>) -> io::Result<()> {
        // A new feed can have the last one's epoch, but not its floor.
        if epoch.is_some() && self.history.floor().is_none() {
            self.mark()?;
        }
        let nonce = random()?;
        let above = epoch.map_or(Incarnation::default(), |it| Incarnation::before_epoch(it.number));
        let promotion = Promotion::pending();
        wal::flush(wal::write(&match promotion.is_some() && self.wal_state.has_begun() {
            true => WalRecord::Promotion { random: nonce, above },
            false => WalRecord::Incarnation { random: nonce, above },
        }));
        self.read(|_, _| {});
        assert_eq!(self.wal_state.incarnation_start.nonce.random, nonce, "the WAL was not read");
        if let Some(mut promotion) = promotion {
            promotion.incarnation = Some(self.wal_state.incarnation_start.incarnation);
            promotion.save()?;
        }
        // A checkpoint that is being written must not replace this one.
        self.writing.take().map(|writing| writing.recv());
        checkpoint_file::write(&self.begin_checkpoint()?)
    }

    /// Durably logs a new nonce. The next [`DurableFeedLog::read`] makes it the floor.
    pub fn mark(&mut self) -> io::Result<Floor> {
        let nonce = random()?;
        let end = self.write_heartbeat(Some(nonce));
        wal::flush(end);
        Ok(Floor { position: end.0, nonce })
    }

    /// Has every index rebuilt, as if the cluster had lost it. Each build checks its table.
    pub fn lose_every_index(&mut self) {
        let generations: Vec<_> = self.wal_state.capturing.keys().copied().collect();
        if let Some(end) = generations.into_iter().map(|it| wal::write(&WalRecord::Lost(it))).max()
        {
            pgrx::warning!(
                "every Snapdex index will be rebuilt, because this is a copy of a server that had \
                 not been shut down"
            );
            wal::flush(end);
            self.read(|_, _| {});
        }
    }

    /// Reads all that has been logged so far. No indexed table may be written meanwhile.
    pub fn flush_and_read(&mut self) {
        wal::flush(self.write_heartbeat(None));
        self.read(|_, _| {});
    }

    pub fn unfinished(&mut self) -> &mut UnfinishedWriters {
        &mut self.reader.unfinished
    }

    /// Whether the WAL contains `floor`. A standby's may be beyond what has been read.
    pub fn contains(&self, floor: Floor) -> bool {
        self.history.contains(floor, wal::end().0)
    }

    /// Brings the checkpoint and the slot up to the end of the WAL, without beginning an
    /// incarnation. It needs no database. If the feed is lost, the slot is dropped.
    pub fn release_wal() -> io::Result<()> {
        match DurableFeedLog::recover(ReplicationSlot::acquire())? {
            Ok(mut log) => {
                let checkpoint = log.begin_checkpoint()?;
                checkpoint_file::write(&checkpoint)?;
                log.slot.advance(checkpoint.checkpoint.lsn);
                log.slot.release();
            }
            Err(LostFeed { reason, slot: Some(slot), .. }) => {
                pgrx::warning!("the replication slot \"snapdex\" is dropped, because {reason}");
                slot.remove();
            }
            Err(_) => {}
        }
        Ok(())
    }

    fn new(replay: FeedReplay, slot: ReplicationSlot) -> DurableFeedLog {
        let never = (Lsn::default(), Instant::now());
        DurableFeedLog {
            replay,
            slot,
            checkpointed: never,
            writing: None,
            beaten: never,
            touched: never,
        }
    }

    /// The log at the end of the WAL, unless it is lost for good. The outer error may be temporary.
    fn recover(slot: Option<ReplicationSlot>) -> io::Result<Result<DurableFeedLog, LostFeed>> {
        let (saved, slot) = match (checkpoint_file::read()?, slot) {
            (None, slot) => {
                return Ok(Err(LostFeed::new("its checkpoint is missing or damaged", slot)));
            }
            (Some(it), slot) if it.checkpoint.timeline != wal::timeline() => {
                return Ok(Err(LostFeed::new("this server was promoted or restored", slot)));
            }
            (Some(it), Some(slot)) if slot.keeps(it.checkpoint.lsn) => (it, slot),
            (Some(_), slot) => {
                let reason = "the replication slot \"snapdex\" was lost, or this server is a copy";
                return Ok(Err(LostFeed::new(reason, slot)));
            }
        };
        Ok(DurableFeedLog::resume(saved, slot, |_| {}))
    }

    /// The same for a promoted standby, which has no slot and is on a new timeline.
    fn take_over(slot: Option<ReplicationSlot>) -> io::Result<Result<DurableFeedLog, LostFeed>> {
        let Some(saved) = checkpoint_file::read()? else {
            return Ok(Err(LostFeed::new("its checkpoint is missing or damaged", slot)));
        };
        let slot = ReplicationSlot::create(slot);
        // The check after a recovery needs the WAL from there.
        let earlier = SingleUserRecovery::read().map(|it| it.end);
        earlier.or_else(wal::recovery_end).into_iter().for_each(|end| slot.advance(end));
        // The standby's worker may not have lived to read the last of the WAL.
        let mut log = DurableFeedLog::resume(saved, slot, replay_spool);
        spool::sync_all()?;
        if let Ok(log) = &mut log {
            log.flush_and_read();
        }
        Ok(log)
    }

    fn resume(
        saved: SavedFeed,
        slot: ReplicationSlot,
        visit: impl Fn(&DecodedRecord),
    ) -> Result<DurableFeedLog, LostFeed> {
        let nonce = saved.checkpoint.nonce;
        let mut log = DurableFeedLog::new(FeedReplay::resume(saved), slot);
        let mut is_same_wal = false;
        let logged = |record: &DecodedRecord| {
            visit(record);
            if let DecodedRecord::Snapdex(WalRecord::Checkpoint { nonce: logged }) = record {
                is_same_wal |= *logged == nonce;
            }
        };
        let reason = match log.try_read(|_| {}, logged) {
            Ok(()) if is_same_wal => return Ok(log),
            Ok(()) => "the WAL was reset or cut short, or this server is a copy".into(),
            Err(problem) => problem,
        };
        let mut history = WalHistory::default();
        if is_same_wal && reason == STARTED_OVER {
            history = log.history.clone();
            history.truncate(log.reader.position().0);
        }
        Err(LostFeed { reason, slot: Some(log.slot), history })
    }

    /// Extends the feed with all flushed WAL, and calls `committed` for each commit. Returns
    /// whether there was any new WAL. If the WAL is inconsistent the relay exits, and the next one
    /// begins a new feed.
    pub fn read(&mut self, mut committed: impl FnMut(&FeedRecord, Xid)) -> bool {
        let before = self.reader.position();
        let appended = |record: &FeedRecord| {
            if let FeedEvent::Commit(commit) = &record.event {
                committed(record, Xid(commit.writer.id));
            }
        };
        if let Err(problem) = self.try_read(appended, |_| {}) {
            pgrx::error!("the Snapdex relay cannot go on: {problem}");
        }
        self.reader.position() > before
    }

    /// Does whatever is due. If the caller `keeps_wal`, the slot stays where it is.
    pub fn maintain(&mut self, runtime: &Handle, keeps_wal: bool) {
        self.trim(runtime);
        self.touch_marker_if_due();
        self.beat_if_due();
        self.checkpoint_if_due(runtime, keeps_wal);
    }

    /// Touches the run marker if the WAL has grown, since a table may now be newer than a copy of it.
    fn touch_marker_if_due(&mut self) {
        let (position, at) = self.touched;
        if self.reader.position() > position && at.elapsed() >= TOUCH_INTERVAL {
            run_marker::touch();
            self.touched = (self.reader.position(), Instant::now());
        }
    }

    /// A standby needs the nonce to enrol, and the check after a crash needs the time.
    fn beat_if_due(&mut self) {
        let (end, at) = self.beaten;
        if at.elapsed() >= HEARTBEAT_INTERVAL {
            // A segment that has just been switched to stays empty for now.
            let has_grown =
                self.reader.position() > end && !self.reader.position().begins_segment();
            if has_grown || !replication::standby_senders().is_empty() {
                self.beaten.1 = Instant::now();
                wal::flush_soon(self.write_heartbeat(self.history.floor().map(|it| it.nonce)));
            }
        }
    }

    fn write_heartbeat(&mut self, nonce: Option<u64>) -> Lsn {
        let time = UNIX_EPOCH.elapsed().unwrap_or_default();
        self.beaten.0 = wal::write(&WalRecord::Heartbeat { nonce, time });
        self.beaten.0
    }

    /// Writes a checkpoint and a new run marker periodically, on another thread, and then releases the
    /// WAL before that checkpoint.
    fn checkpoint_if_due(&mut self, runtime: &Handle, keeps_wal: bool) {
        match self.writing.as_ref().map(Receiver::try_recv) {
            Some(Err(TryRecvError::Empty)) => return,
            Some(Ok(Ok(lsn))) if !keeps_wal => self.slot.advance(lsn),
            Some(Ok(Err(error))) => pgrx::warning!("{error}"),
            Some(Ok(Ok(_)) | Err(TryRecvError::Disconnected)) | None => {}
        }
        self.writing = None;
        let (end, began) = self.checkpointed;
        let new_bytes = self.reader.position().0.saturating_sub(end.0);
        if is_checkpoint_due(began.elapsed(), new_bytes, ReplicationSlot::max_kept_bytes()) {
            let checkpoint = self.begin_checkpoint();
            let (done, writing) = mpsc::channel();
            self.writing = Some(writing);
            let write = move || {
                let written = checkpoint
                    .and_then(|it| checkpoint_file::write(&it).map(|()| it.checkpoint.lsn));
                // If this fails, the old marker is still an original.
                _ = run_marker::write();
                done.send(written)
            };
            // A thread that this one started would take PostgreSQL's signals.
            runtime.spawn(async { tokio::task::spawn_blocking(write).await });
        }
    }

    /// Returns a checkpoint, whose nonce is on disk in the WAL.
    pub fn checkpoint(&mut self) -> io::Result<SavedFeed> {
        self.write_heartbeat(None);
        let (nonce, end) = checkpoint_file::log_nonce()?;
        self.beaten.0 = end;
        Ok(self.save(wal::timeline(), nonce))
    }

    /// The same, for the checkpoint that is to be written next.
    fn begin_checkpoint(&mut self) -> io::Result<SavedFeed> {
        self.checkpoint().inspect(|_| self.checkpointed = (self.beaten.0, Instant::now()))
    }
}

impl Deref for DurableFeedLog {
    type Target = FeedReplay;

    fn deref(&self) -> &FeedReplay {
        &self.replay
    }
}

impl DerefMut for DurableFeedLog {
    fn deref_mut(&mut self) -> &mut FeedReplay {
        &mut self.replay
    }
}

/// PostgreSQL takes the slot away once that keeps `max_kept_bytes` of WAL, so a burst of writes
/// cannot wait for the interval.
fn is_checkpoint_due(elapsed: Duration, new_bytes: u64, max_kept_bytes: Option<u64>) -> bool {
    let is_burst =
        max_kept_bytes.is_some_and(|limit| new_bytes >= (limit / 4).max(MIN_BURST_BYTES));
    is_burst || (elapsed >= CHECKPOINT_INTERVAL && new_bytes > 0)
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
