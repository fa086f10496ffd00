//! Works the feed out from the WAL. The relay does that on a primary, and so does a standby's worker.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_link::{CommitFeed, FeedTrim};
use snapdex_mvcc::{FeedEvent, FeedRecord};
use snapdex_protocol::record::Floor;
use snapdex_relay::wal_history::WalHistory;
use tokio::runtime::Handle;

use super::catalogues::Announcements;
use super::checkpoint_file::SavedFeed;
use super::wal_state::{Checkpoint, WalReplayState};
use crate::pg::wal::{DecodedRecord, Lsn, Timeline, WalReader};
use crate::spool;
use crate::wal_record::WalRecord;
use crate::xid::Xid;

pub struct FeedReplay {
    pub wal_state: WalReplayState,
    pub feed: Arc<CommitFeed>,
    pub announcements: Announcements,
    pub history: WalHistory,
    /// The history's floor, for other threads.
    pub floor: Arc<Mutex<Option<Floor>>>,
    /// The transactions that have written an indexed table and may have no commit in the feed, as when its
    /// index is stale. Their commits raise the floor too.
    pub confirmed_writers: Arc<Mutex<BTreeSet<Xid>>>,
    /// Where the last heartbeat that was read ends, and its time.
    pub last_heartbeat: Option<(Lsn, Duration)>,
    pub reader: WalReader,
    /// The trims that have been read, and not applied.
    trims: Vec<FeedTrim>,
}

impl FeedReplay {
    pub fn new(wal_state: WalReplayState, feed: Arc<CommitFeed>, start: Lsn) -> FeedReplay {
        FeedReplay {
            wal_state,
            feed,
            announcements: Announcements::default(),
            history: WalHistory::default(),
            floor: Arc::default(),
            confirmed_writers: Arc::default(),
            last_heartbeat: None,
            reader: WalReader::new(start),
            trims: Vec::new(),
        }
    }

    /// Goes on from a checkpoint. It may be of another WAL, until its nonce has been read.
    pub fn resume(SavedFeed { checkpoint, history, unfinished }: SavedFeed) -> FeedReplay {
        let Checkpoint { lsn, wal_state, feed: image, .. } = checkpoint;
        let feed = Arc::new(CommitFeed::default());
        feed.restore(image, wal_state.incarnation_start.nonce);
        let mut replay = FeedReplay { history, ..FeedReplay::new(wal_state, feed, lsn) };
        replay.reader.unfinished = unfinished;
        replay
    }

    /// A checkpoint. The WAL must have `nonce` somewhere after what has been read.
    pub fn save(&self, timeline: Timeline, nonce: u64) -> SavedFeed {
        let checkpoint = Checkpoint {
            timeline,
            lsn: self.reader.position(),
            nonce,
            wal_state: self.wal_state.clone(),
            feed: self.feed.image(),
        };
        let unfinished = self.reader.unfinished.clone();
        SavedFeed { checkpoint, history: self.history.clone(), unfinished }
    }

    /// Extends the feed with all the WAL that can be read. It calls `appended` for each of the feed's
    /// records, and `logged` for each that it decodes. An error means that the feed is over.
    pub fn try_read(
        &mut self,
        appended: impl FnMut(&FeedRecord),
        mut logged: impl FnMut(&DecodedRecord),
    ) -> Result<(), String> {
        let mut records = Vec::new();
        self.reader.read(|record, end| {
            logged(&record);
            match record {
                DecodedRecord::Snapdex(WalRecord::Heartbeat { nonce, time }) => {
                    nonce.inspect(|&nonce| self.history.record_nonce(nonce, end.0));
                    self.last_heartbeat = Some((end, time));
                }
                DecodedRecord::Snapdex(WalRecord::Trim(ref trim)) => self.trims.push(trim.clone()),
                DecodedRecord::Started(at) => self.history.record_start(at.0),
                _ => {}
            }
            // A build, a truncation or a drop changes what searches find, but has no commit in the feed.
            let changes_catalogue = match record {
                DecodedRecord::Committed(xid, _) => self.announcements.has_announced(xid),
                DecodedRecord::DatabaseDropped(it) => self.wal_state.has_generations(it),
                _ => false,
            };
            let is_confirmed_commit = match record {
                DecodedRecord::Committed(xid, _) => self.confirmed_writers.lock().remove(&xid),
                DecodedRecord::Aborted(xid) => {
                    self.confirmed_writers.lock().remove(&xid);
                    false
                }
                _ => false,
            };
            self.announcements.observe(&record);
            let record = self.wal_state.apply(record)?;
            if changes_catalogue
                || is_confirmed_commit
                || matches!(record, Some(FeedRecord { event: FeedEvent::Commit(_), .. }))
            {
                self.history.record_change(end.0);
            }
            records.extend(record);
            Ok(())
        })?;
        records.iter().for_each(appended);
        if !records.is_empty() {
            self.feed.append(records, self.wal_state.head());
        }
        *self.floor.lock() = self.history.floor();
        Ok(())
    }

    /// Has `runtime` apply the trims that have been read. One may start a thread, which would otherwise
    /// take PostgreSQL's signals.
    pub fn trim(&mut self, runtime: &Handle) {
        for trim in self.trims.drain(..) {
            let feed = self.feed.clone();
            runtime.spawn(async move { feed.trim(trim) });
        }
    }
}

/// Writes `record` to its spool, if it is part of one. Without that, committing the prepared transaction
/// after a promotion costs a rebuild.
pub fn replay_spool(record: &DecodedRecord) {
    if let DecodedRecord::Snapdex(WalRecord::Spooled { xid, offset, bytes }) = record {
        spool::replay(*xid, *offset, bytes).unwrap_or_else(|error| pgrx::warning!("{error}"));
    }
}
