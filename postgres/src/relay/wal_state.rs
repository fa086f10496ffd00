//! The feed, as a function of the WAL.
//!
//! A writer's Snapdex record waits until its transaction's own record follows. If that is a commit,
//! the Snapdex record takes the next position; nothing else ever makes a change visible. Only WAL
//! that is on disk is read, so reading it again after a crash gives the same records the same
//! positions.
//!
//! A checkpoint, in the file `snapdex/feed`, says where to begin.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use snapdex_link::{CommitFeed, CommitFeedImage, FeedTrim};
use snapdex_mvcc::{
    Commit, FeedEvent, FeedRecord, Generation, Horizon, Incarnation, IncarnationNonce,
    IncarnationStart, Position, Writer,
};

use crate::catalogue::FeedId;
use crate::pg::DatabaseId;
use crate::pg::wal::{DecodedRecord, Lsn, Timeline};
use crate::wal_record::{Capture, WalRecord};
use crate::xid::{PgSnapshot, Xid};

pub const STARTED_OVER: &str = "this server was detached, or snapdex.start_over was called";

/// The state that the WAL has produced so far, apart from the feed's records.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct WalReplayState {
    pub feed_id: FeedId,
    pub ownership: ClusterOwnership,
    pub incarnation_start: IncarnationStart,
    pub horizon: Horizon,
    pub is_cleanup_off: bool,
    /// The last commit that changed an index.
    pub last_change: Position,
    /// The highest id of any such commit that is known to be visible.
    pub highest_visible: Xid,
    /// The other commits. One can wait for a standby for longer than its incarnation lasts.
    pub unseen_commits: BTreeMap<Xid, (Writer, Position)>,
    /// The generations that have received every change since they were created. No other may serve,
    /// whatever the catalogue says, because its rows can come back from a copy of the database.
    pub capturing: BTreeMap<Generation, Capture>,
    /// The generations that the cluster has lost. They are kept while the catalogue names them.
    pub lost: BTreeMap<Generation, Capture>,
    /// The capturing generations whose builders have not logged a commit.
    uncommitted_builds: BTreeMap<Generation, Xid>,
    head: Position,
    pending_commits: BTreeMap<Xid, PendingCommit>,
}

/// Whether a feed can be served without the cluster's epoch. One that has never had an index can,
/// since no commit concerns the cluster.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClusterOwnership {
    /// It is the server's first.
    #[default]
    New,
    /// It follows one that was lost, and all the indexes are stale.
    PossibleCopy,
    /// It has had an index, or began with the promotion of an enrolled standby.
    Adopted,
}

#[derive(Clone, Serialize, Deserialize)]
struct PendingCommit {
    commit: Commit,
    /// Whether it can outlive its incarnation.
    is_prepared: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub timeline: Timeline,
    /// Everything before this is in it.
    pub lsn: Lsn,
    /// The WAL that it was made from has a [`WalRecord::Checkpoint`] with this nonce after `lsn`.
    pub nonce: u64,
    pub wal_state: WalReplayState,
    pub feed: CommitFeedImage,
}

impl WalReplayState {
    /// The beginning of a feed, in which no earlier index can be used.
    ///
    /// `used` is the last incarnation that is known, since the epoch may be the same as before.
    pub fn begin(
        feed_id: FeedId,
        ownership: ClusterOwnership,
        used: Incarnation,
        feed: &CommitFeed,
    ) -> WalReplayState {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let head = Position(now.as_micros() as u64);
        feed.restore(CommitFeedImage::default(), IncarnationNonce::default());
        feed.append([], head);
        feed.trim(FeedTrim { through: head, ..FeedTrim::default() });
        let incarnation_start =
            IncarnationStart { incarnation: used, ..IncarnationStart::default() };
        WalReplayState {
            feed_id,
            ownership,
            incarnation_start,
            head,
            last_change: head,
            ..WalReplayState::default()
        }
    }

    /// Whether any incarnation of this feed has begun.
    pub fn has_begun(&self) -> bool {
        self.incarnation_start.nonce != IncarnationNonce::default()
    }

    /// The database of each generation that is capturing or lost.
    pub fn indexed_databases(&self) -> impl Iterator<Item = DatabaseId> {
        self.capturing.values().chain(self.lost.values()).map(|capture| capture.database)
    }

    pub fn has_generations(&self, database: DatabaseId) -> bool {
        self.indexed_databases().any(|it| it == database)
    }

    /// The last position.
    pub fn head(&self) -> Position {
        self.head
    }

    /// What the feed will say if `xid` commits.
    pub fn pending_commits(&self, xid: Xid) -> Option<&Commit> {
        self.pending_commits.get(&xid).map(|pending_commits| &pending_commits.commit)
    }

    /// The generations that `xid` has written to or built, unless it has logged its commit.
    pub fn generations_changed_by(&self, xid: Xid) -> BTreeSet<Generation> {
        let marks = self.pending_commits(xid).into_iter().flat_map(|commit| commit.marks.iter());
        let built = self.uncommitted_builds.iter().filter(|&(_, &builder)| builder == xid);
        marks.map(|mark| mark.shard.generation).chain(built.map(|(&it, _)| it)).collect()
    }

    /// The transactions that will be in the feed if they commit.
    pub fn pending_writers(&self) -> impl Iterator<Item = Xid> {
        self.pending_commits.keys().copied()
    }

    /// Records that the commits which `latest` includes are visible.
    pub fn record_visible(&mut self, latest: &PgSnapshot) {
        let visible = self.unseen_commits.extract_if(.., |&xid, _| latest.includes(xid));
        self.highest_visible = visible.map(|(xid, _)| xid).fold(self.highest_visible, Xid::max);
    }

    /// Applies the next record. An error means that this feed is over.
    pub fn apply(&mut self, record: DecodedRecord) -> Result<Option<FeedRecord>, String> {
        let event = match record {
            DecodedRecord::Snapdex(own_record) => self.own_record(own_record)?,
            DecodedRecord::Prepared(xid) => {
                self.pending_commits.entry(xid).and_modify(|it| it.is_prepared = true);
                None
            }
            DecodedRecord::Committed(xid, _) => self.commit(xid)?,
            DecodedRecord::Aborted(xid) => self.pending_commits.remove(&xid).and(None),
            // Another database can take its name, and even its OID.
            DecodedRecord::DatabaseDropped(dropped) => {
                self.capturing.retain(|_, capture| capture.database != dropped);
                self.lost.retain(|_, capture| capture.database != dropped);
                None
            }
            DecodedRecord::Started(_) => None,
        };
        Ok(event.map(|event| {
            self.head = self.next();
            FeedRecord { position: self.head, event }
        }))
    }

    fn own_record(&mut self, own_record: WalRecord) -> Result<Option<FeedEvent>, String> {
        match own_record {
            WalRecord::IfCommitted(xid, commit) => {
                let is_prepared =
                    self.pending_commits.remove(&xid).is_some_and(|it| it.is_prepared);
                self.pending_commits
                    .extend(commit.map(|commit| (xid, PendingCommit { commit, is_prepared })));
            }
            WalRecord::Incarnation { random, above } => {
                return Ok(Some(self.begin_incarnation(random, above)));
            }
            WalRecord::Promotion { random, above } => {
                let previous = self.incarnation_start.incarnation;
                let event = self.begin_incarnation(random, above);
                self.head.0 = self.incarnation_start.promotion_position(previous).0 - 1;
                return Ok(Some(event));
            }
            WalRecord::Horizon(horizon) => {
                self.horizon = horizon.clone();
                return Ok(Some(FeedEvent::Horizon(horizon)));
            }
            WalRecord::SetCleanup { automatic } => self.is_cleanup_off = !automatic,
            WalRecord::Adopted => self.ownership = ClusterOwnership::Adopted,
            WalRecord::CaptureStarted(generation, capture) => {
                self.uncommitted_builds.insert(generation, capture.builder);
                self.capturing.insert(generation, capture);
            }
            WalRecord::CaptureStopped(stopped) => {
                for generation in &stopped {
                    self.capturing.remove(generation);
                    self.uncommitted_builds.remove(generation);
                }
            }
            WalRecord::Checkpoint { .. }
            | WalRecord::Heartbeat { .. }
            | WalRecord::Trim(_)
            | WalRecord::Spooled { .. }
            | WalRecord::CatalogueChanged(..) => {}
            WalRecord::Lost(generation) => {
                self.lost.extend(self.capturing.remove_entry(&generation))
            }
            WalRecord::StartOver => return Err(STARTED_OVER.into()),
        }
        Ok(None)
    }

    fn begin_incarnation(&mut self, random: u64, above: Incarnation) -> FeedEvent {
        self.pending_commits.retain(|_, pending_commits| pending_commits.is_prepared);
        // A builder cannot be prepared, so these can never commit.
        for generation in std::mem::take(&mut self.uncommitted_builds).keys() {
            self.capturing.remove(generation);
        }
        self.incarnation_start = IncarnationStart {
            incarnation: self.incarnation_start.incarnation.max(above).next(random),
            nonce: IncarnationNonce { since: self.next(), random },
            follows: self.incarnation_start.nonce,
        };
        FeedEvent::Incarnation(self.incarnation_start)
    }

    fn commit(&mut self, xid: Xid) -> Result<Option<FeedEvent>, String> {
        self.uncommitted_builds.retain(|_, builder| *builder != xid);
        let Some(PendingCommit { commit, .. }) = self.pending_commits.remove(&xid) else {
            return Ok(None);
        };
        if commit.writer.incarnation != self.incarnation_start.incarnation {
            return Err(format!(
                "transaction {} committed without its changes being sent again",
                xid.0
            ));
        }
        self.last_change = self.next();
        self.unseen_commits.insert(xid, (commit.writer, self.last_change));
        Ok(Some(FeedEvent::Commit(commit)))
    }

    fn next(&self) -> Position {
        Position(self.head.0 + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn if_committed(incarnation: u64, id: u64) -> DecodedRecord {
        let writer = Writer { incarnation: Incarnation::new(incarnation, 0), id };
        let commit = Commit { writer, rolled_back: Default::default(), marks: Default::default() };
        DecodedRecord::Snapdex(WalRecord::IfCommitted(Xid(id), Some(commit)))
    }

    /// The writers in the feed.
    fn commits(records: impl IntoIterator<Item = DecodedRecord>) -> Result<Vec<String>, String> {
        let mut wal_state = WalReplayState::default();
        let mut writers = Vec::new();
        for record in [restart()].into_iter().chain(records) {
            if let Some(FeedRecord { event: FeedEvent::Commit(commit), .. }) =
                wal_state.apply(record)?
            {
                writers.push(commit.writer.to_string());
            }
        }
        Ok(writers)
    }

    fn restart() -> DecodedRecord {
        DecodedRecord::Snapdex(WalRecord::Incarnation { random: 0, above: Incarnation::default() })
    }

    #[test]
    fn a_feed_that_is_begun_at_once_repeats_no_incarnation_of_the_last() {
        let begin = |used| {
            WalReplayState::begin(FeedId(1), ClusterOwnership::New, used, &CommitFeed::default())
        };
        let mut old = begin(Incarnation(0));
        (0..1000).for_each(|_| drop(old.apply(restart()).unwrap()));
        let mut new = begin(old.incarnation_start.incarnation);
        new.apply(restart()).unwrap();
        assert!(new.incarnation_start.incarnation > old.incarnation_start.incarnation);
    }

    #[test]
    fn a_record_counts_only_if_its_own_transaction_commits() {
        let [a, b, c, d] = [7, 8, 9, 10].map(|id| DecodedRecord::Committed(Xid(id), Vec::new()));
        let records = [
            if_committed(1, 7),
            if_committed(1, 8),
            if_committed(1, 9),
            if_committed(1, 10),
            b,
            a,
            DecodedRecord::Aborted(Xid(9)),
            c,
            restart(),
            d,
        ];
        assert_eq!(commits(records).unwrap(), ["1.8", "1.7"]);
    }

    #[test]
    fn a_prepared_transaction_must_be_sent_again_after_a_restart() {
        let prepared =
            || [if_committed(1, 7), DecodedRecord::Prepared(Xid(7)), restart()].into_iter();
        let committed = || DecodedRecord::Committed(Xid(7), Vec::new());
        assert_eq!(commits(prepared().chain([if_committed(2, 7), committed()])).unwrap(), ["2.7"]);
        assert!(commits(prepared().chain([committed()])).is_err());
        assert!(commits(prepared().chain([if_committed(2, 7), restart(), committed()])).is_err());
    }
}
