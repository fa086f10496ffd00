//! Where the feed of a promoted standby leaves that of its old primary.
//!
//! Replicas may have applied commits that the standby never received. So the record of its first
//! incarnation skips more positions than any deposed primary can have used. A replica that finds itself
//! among those undoes what it has applied since the fork, and then takes that record. Its position has
//! then still only grown.
//!
//! ```text
//!   old primary    a a a a a a a
//!   new primary    a a a a ─────── skipped ─────── b b b
//!                        ▲ the fork
//! ```

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    FeedBatch, FeedCursor, FeedEvent, FeedRecord, Incarnation, IncarnationStart, Position, Snapshot,
};

/// A replica that has gone further than this beyond a fork is of another history, and fails.
const POSITIONS_SKIPPED_PER_EPOCH: u64 = 1 << 32;

/// The end of the feed that a promoted standby had received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// The last place that both histories have.
    pub at: FeedCursor,
    /// The position of the promoted server's first record.
    pub resumes: Position,
    /// The incarnation which that record begins.
    pub incarnation: Incarnation,
}

/// What a failover cost one replica. Writers are given by their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostCommits {
    /// The promoted server's first incarnation.
    pub incarnation: Incarnation,
    /// The writers whose commits it had heard of, and the promoted server lacks.
    pub undone: BTreeSet<u64>,
    /// The writers of whose outcome it had not heard. The old primary may have committed them.
    pub in_doubt: BTreeSet<u64>,
    /// Why it could not undo them, if so. `undone` may then be incomplete.
    pub failure: Option<String>,
}

impl Fork {
    /// Whether a record at `position` can only be a deposed primary's.
    pub fn skips(&self, position: Position) -> bool {
        self.at.position < position && position < self.resumes
    }
}

impl IncarnationStart {
    /// The position of this record, if it is a promoted standby's first. Each epoch since `previous`,
    /// the last incarnation in its log, may have begun with a promotion of its own.
    pub fn promotion_position(&self, previous: Incarnation) -> Position {
        let epochs = self.incarnation.epoch().saturating_sub(previous.epoch()).max(1);
        Position(self.nonce.since.0 + epochs * POSITIONS_SKIPPED_PER_EPOCH)
    }

    /// Its fork, if this record at `position` is a promoted standby's first.
    pub fn fork(&self, position: Position) -> Option<Fork> {
        let skipped = position.0.saturating_sub(self.nonce.since.0);
        let at = FeedCursor {
            position: Position(self.nonce.since.0.checked_sub(1)?),
            nonce: self.follows,
        };
        let fork = Fork { at, resumes: position, incarnation: self.incarnation };
        (skipped >= POSITIONS_SKIPPED_PER_EPOCH).then_some(fork)
    }
}

impl FeedRecord {
    /// The fork that it follows, if it is a promoted standby's first.
    pub fn fork(&self) -> Option<Fork> {
        match &self.event {
            FeedEvent::Incarnation(start) => start.fork(self.position),
            FeedEvent::Commit(_) | FeedEvent::Horizon(_) => None,
        }
    }
}

impl FeedBatch {
    /// The fork that one of its records follows, if any does.
    pub fn fork(&self) -> Option<Fork> {
        let has_takeover = self.after.nonce != self.through.nonce;
        has_takeover.then(|| self.records.iter().find_map(|record| record.fork()))?
    }
}

impl Snapshot {
    /// Whether its incarnation may have begun with a promotion that skipped `position`.
    pub fn may_follow_fork_from(&self, position: Position) -> bool {
        let passed = self.position.0.saturating_sub(self.nonce.since.0);
        position < self.position && passed >= POSITIONS_SKIPPED_PER_EPOCH
    }
}
