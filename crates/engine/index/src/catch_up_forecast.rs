//! Whether a replica would be caught up, if it were given some more of its log.
//!
//! A replica applies only entries that are known to be committed, and while its group has no leader
//! the last few are not. The forecast follows the stream and the feed as the replica would, but
//! changes nothing and keeps no rows.

use snapdex_mvcc::{
    Change, ChangeBatch, FeedBatch, FeedCursor, Incarnation, IncarnationNonce, Serial, ShardId,
};

use crate::error::FeedGap;
use crate::pending_feed_events::PendingFeedEventQueue;
use crate::stream_progress::StreamProgress;

/// A copy of how far a replica has got.
pub struct CatchUpForecast {
    pub(crate) shard: ShardId,
    pub(crate) streams: StreamProgress,
    pub(crate) outcomes: PendingFeedEventQueue,
    pub(crate) nonce: IncarnationNonce,
    pub(crate) has_backfill: bool,
}

impl CatchUpForecast {
    /// How far it has received the feed.
    pub fn cursor(&self) -> FeedCursor {
        FeedCursor { position: self.outcomes.received(), nonce: self.nonce }
    }

    /// Takes the batch of the feed that follows [`cursor`](Self::cursor).
    pub fn feed(&mut self, batch: &FeedBatch) -> Result<(), FeedGap> {
        if let Some(fork) = batch.fork().filter(|fork| fork.skips(self.outcomes.received())) {
            _ = self.outcomes.truncate(fork.at.position);
            self.nonce = fork.at.nonce;
        }
        self.outcomes.receive(self.shard, self.nonce, batch)?;
        self.nonce = batch.through.nonce;
        Ok(())
    }

    /// Takes the next batch of the log.
    pub fn apply(&mut self, batch: ChangeBatch) {
        let mut changes = self.streams.admit(batch);
        self.has_backfill |= changes.any(|change| matches!(change, Change::BackfillComplete(_)));
    }

    /// Whether it has the changes of `incarnation` up to `mark`.
    pub fn has_reached(&self, incarnation: Incarnation, mark: Serial) -> bool {
        self.streams.reached(incarnation, mark)
    }

    /// Whether it has the backfill, and the changes of every commit that it has received.
    pub fn is_caught_up(&mut self) -> bool {
        while self.outcomes.pop_ready(&self.streams).is_some() {}
        self.has_backfill && self.outcomes.applied() == self.outcomes.received()
    }
}
