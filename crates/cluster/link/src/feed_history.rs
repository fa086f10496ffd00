//! Which incarnation's nonce is in force at each position of the retained feed.

use std::sync::Arc;

use snapdex_mvcc::{FeedCursor, FeedEvent, FeedRecord, IncarnationNonce, Position};

/// The nonces, oldest first. It is never empty.
#[derive(Clone, Debug)]
pub struct FeedHistory(Vec<IncarnationNonce>);

impl Default for FeedHistory {
    fn default() -> Self {
        FeedHistory(vec![IncarnationNonce::default()])
    }
}

impl FeedHistory {
    /// The history of a feed that has these records left, and ends under `latest`.
    pub fn of<'a>(
        records: impl Iterator<Item = &'a Arc<FeedRecord>>,
        latest: IncarnationNonce,
    ) -> FeedHistory {
        let replaced = records.filter_map(|record| match &record.event {
            FeedEvent::Incarnation(incarnation_start) => Some(incarnation_start.follows),
            FeedEvent::Commit(_) | FeedEvent::Horizon(_) => None,
        });
        FeedHistory(replaced.chain([latest]).collect())
    }

    /// Adds a new incarnation.
    pub fn begin(&mut self, nonce: IncarnationNonce) {
        self.0.push(nonce);
    }

    /// Forgets the nonces that are in force only before `position`.
    pub fn forget_before(&mut self, position: Position) {
        self.0.drain(..self.index_at(position));
    }

    /// `position` with its nonce. It must not have been forgotten.
    pub fn cursor_at(&self, position: Position) -> FeedCursor {
        FeedCursor { position, nonce: self.0[self.index_at(position)] }
    }

    /// Whether another nonce is known to be in force at the cursor's position.
    pub fn contradicts(&self, cursor: FeedCursor) -> bool {
        let known = self.cursor_at(cursor.position);
        known.nonce.since <= cursor.position && known != cursor
    }

    /// How far a batch that begins after `position` may go, since only one incarnation may take
    /// over within it.
    pub fn batch_limit(&self, position: Position) -> Position {
        let second_successor = self.0.get(self.index_at(position) + 2);
        Position(second_successor.map_or(u64::MAX, |nonce| nonce.since.0 - 1))
    }

    fn index_at(&self, position: Position) -> usize {
        self.0.partition_point(|nonce| nonce.since <= position).saturating_sub(1)
    }
}
