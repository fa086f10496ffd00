//! Works out the primary's feed from the WAL that a standby has replayed, so that the relay can go on with
//! it after a promotion.
//!
//! It begins from its own last checkpoint, or else from one that the holder of the epoch gives it. Either
//! counts only once its nonce has been replayed. A standby cannot log a nonce, so its own checkpoints wait
//! for the primary's next, and take that one's.
//!
//! It needs no slot. A standby keeps the WAL since its last restartpoint, so it also saves a checkpoint at
//! each of PostgreSQL's. If that is ever too late, the holder gives it another checkpoint.

use std::io;
use std::time::{Duration, Instant};

use snapdex_link::Claimant;
use snapdex_mvcc::FeedRecord;
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, block_in_place};

use crate::pg::wal::{self, DecodedRecord, Timeline};
use crate::relay::checkpoint_file::{self, GetSavedFeed, SavedFeed};
use crate::relay::feed_replay::{FeedReplay, replay_spool};
use crate::wal_record::WalRecord;
use crate::xid::Xid;
use crate::{run_marker, spool};

const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
const FETCH_PAUSE: Duration = Duration::from_millis(100);
/// A checkpoint whose nonce has not been replayed after this long is replaced. The time doubles, so that it
/// comes to exceed any lag.
const FIRST_NONCE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct FeedFollower {
    runtime: Handle,
    claimant: Claimant,
    replay: Option<FeedReplay>,
    /// The nonce of the checkpoint that `replay` began from, until it has been read.
    awaited_nonce: Option<u64>,
    nonce_timeout: Duration,
    next_fetch: Instant,
    fetching: Option<JoinHandle<Option<SavedFeed>>>,
    /// Its next checkpoint, which has no nonce yet.
    draft: Option<SavedFeed>,
    writing: Option<JoinHandle<()>>,
}

impl FeedFollower {
    pub fn open(runtime: Handle, claimant: Claimant) -> io::Result<FeedFollower> {
        // The tables of a copy may be newer than its checkpoint. Its WAL has caught up with them by the
        // time that it has a nonce which was logged after it started.
        let saved = if run_marker::is_copied()? { None } else { checkpoint_file::read()? };
        let delay = if saved.is_some() { FIRST_NONCE_TIMEOUT } else { Duration::ZERO };
        Ok(FeedFollower {
            runtime,
            claimant,
            awaited_nonce: saved.as_ref().map(|saved| saved.checkpoint.nonce),
            replay: saved.map(FeedReplay::resume),
            nonce_timeout: FIRST_NONCE_TIMEOUT,
            next_fetch: Instant::now() + delay,
            fetching: None,
            draft: None,
            writing: None,
        })
    }

    /// The feed, if it is known to be of this WAL.
    pub fn feed(&mut self) -> Option<&mut FeedReplay> {
        self.replay.as_mut().filter(|_| self.awaited_nonce.is_none())
    }

    /// Reads all the WAL that has been replayed, and calls `appended` for each of the feed's records. It
    /// also writes the spools of prepared transactions. Returns the transactions and the
    /// subtransactions that have committed.
    pub fn read(&mut self, mut appended: impl FnMut(&FeedRecord)) -> io::Result<Vec<Xid>> {
        let mut commits = Vec::new();
        loop {
            self.read_through_checkpoint(&mut appended, &mut commits)?;
            if self.replay.as_ref().is_none_or(|it| it.reader.stopped_at.is_none()) {
                return Ok(commits);
            }
        }
    }

    fn read_through_checkpoint(
        &mut self,
        appended: impl FnMut(&FeedRecord),
        commits: &mut Vec<Xid>,
    ) -> io::Result<()> {
        let Some(replay) = &mut self.replay else { return Ok(()) };
        replay.reader.stops_at_checkpoints = true;
        let mut nonces = Vec::new();
        let logged = |record: &DecodedRecord| match record {
            DecodedRecord::Snapdex(WalRecord::Checkpoint { nonce }) => nonces.push(*nonce),
            DecodedRecord::Committed(xid, children) => commits.extend(children.iter().chain([xid])),
            other => replay_spool(other),
        };
        if let Err(reason) = replay.try_read(appended, logged) {
            pgrx::log!("this standby needs a new checkpoint of Snapdex's feed, because {reason}");
            (self.replay, self.draft) = (None, None);
            return Ok(());
        }
        replay.trim(&self.runtime);
        // A standby keeps no copy of the catalogues.
        replay.announcements = Default::default();
        if self.awaited_nonce.take_if(|nonce| nonces.contains(nonce)).is_some() {
            pgrx::log!("this standby follows Snapdex's feed");
            self.nonce_timeout = FIRST_NONCE_TIMEOUT;
            run_marker::write()?;
        }
        let Some(&nonce) = nonces.last().filter(|_| self.awaited_nonce.is_none()) else {
            return Ok(());
        };
        if let Some(lsn) = replay.reader.stopped_at {
            // It begins at the record that has its nonce, and reading that again changes nothing.
            self.draft.insert(replay.save(Timeline::default(), 0)).checkpoint.lsn = lsn;
            self.writing.take().map(|writing| self.runtime.block_on(writing));
        }
        if self.writing.as_ref().is_none_or(JoinHandle::is_finished)
            && let Some(mut saved) = self.draft.replace(replay.save(Timeline::default(), 0))
        {
            saved.checkpoint.nonce = nonce;
            self.writing = Some(self.runtime.spawn(async move {
                let written = block_in_place(|| save(&saved));
                written.unwrap_or_else(|error| tracing::warn!("{error}"));
            }));
        }
        // The restartpoint may follow at once, as at a shutdown.
        if replay.reader.stopped_at.is_some() {
            self.writing.take().map(|writing| self.runtime.block_on(writing));
        }
        Ok(())
    }

    /// Gets a checkpoint from the holder, if one is needed. It does not wait.
    pub fn fetch_if_due(&mut self) {
        let is_needed = self.feed().is_none();
        if let Some(fetched) = self.fetching.take_if(|it| it.is_finished()) {
            self.next_fetch = Instant::now() + FETCH_PAUSE;
            if is_needed && let Ok(Some(saved)) = self.runtime.block_on(fetched) {
                self.awaited_nonce = Some(saved.checkpoint.nonce);
                let replay = self.replay.insert(FeedReplay::resume(saved));
                self.draft = Some(replay.save(Timeline::default(), 0));
                self.next_fetch += self.nonce_timeout;
                self.nonce_timeout *= 2;
            }
        } else if is_needed && self.fetching.is_none() && Instant::now() >= self.next_fetch {
            let claimant = self.claimant.clone();
            let fetch = async move { claimant.call_holder(&GetSavedFeed, FETCH_TIMEOUT).await? };
            self.fetching = Some(self.runtime.spawn(fetch));
        }
    }

    /// Leaves a checkpoint at the end of the WAL, so that the relay need not read any of that again. The
    /// server must have been promoted.
    pub fn hand_over(mut self) -> io::Result<()> {
        self.read(|_| {})?;
        self.writing.take().map(|writing| self.runtime.block_on(writing));
        let Some(replay) = self.feed() else { return Ok(()) };
        save(&replay.save(wal::timeline(), checkpoint_file::log_nonce()?.0))
    }
}

/// The WAL before a checkpoint is not read again, so the spools from there must be on disk first.
fn save(checkpoint: &SavedFeed) -> io::Result<()> {
    spool::sync_all().and_then(|()| checkpoint_file::write(checkpoint))
}
