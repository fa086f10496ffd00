//! The state that a replica's driver publishes after each turn, for searches and reports to read.

use snapdex_index::{Replica, ReplicaState};
use snapdex_mvcc::{FeedCursor, Position};
use snapdex_protocol::status::LackOfRoom;
use snapdex_protocol::to_node::{AppliedSerial, Backlog};

/// A replica at one moment.
#[derive(Clone)]
pub struct PublishedReplicaState {
    pub state: ReplicaState,
    pub log_index: u64,
    pub stream: AppliedSerial,
    pub received: FeedCursor,
    pub durable_position: Position,
    pub is_cleaning: bool,
    /// Whether it needs feed that is no longer kept.
    pub lacks_feed: bool,
    /// Whether it applies no more of its log until it hears from the feed.
    pub waits_for_feed: bool,
    pub lacks_room: Option<LackOfRoom>,
    /// There is some while a checkpoint or a merge is running, or waiting for its turn.
    pub backlog: Backlog,
    pub cleanup_phase: CleanupPhase,
}

/// How far an operator's cleanup has got. Space comes back only with the checkpoint that follows it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CleanupPhase {
    None,
    Removing,
    Saving,
}

impl PublishedReplicaState {
    pub fn of(
        replica: &Replica,
        durable_position: Position,
        cleanup_phase: CleanupPhase,
        feed_trimmed: Position,
    ) -> Self {
        let (incarnation, serial) = replica.stream();
        let stream = AppliedSerial { incarnation, serial };
        PublishedReplicaState {
            state: replica.state(),
            log_index: replica.log_index(),
            stream,
            received: replica.cursor(),
            durable_position,
            is_cleaning: replica.is_cleaning(),
            lacks_feed: replica.received() < feed_trimmed,
            waits_for_feed: false,
            lacks_room: None,
            backlog: Backlog::None,
            cleanup_phase,
        }
    }
}
