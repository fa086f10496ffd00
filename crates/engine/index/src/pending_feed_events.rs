//! The feed events for one shard that are waiting for their changes to arrive.
//!
//! The feed and the stream use separate channels, so a follower may hear of a commit before it has
//! the writer's changes. The commit then waits here, and so does every later event. A later commit
//! may end a version that this one begins, and a later incarnation would discard its changes.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{
    Command, FeedBatch, FeedCursor, FeedEvent, Horizon, Incarnation, IncarnationNonce, Position,
    RolledBackCommands, Serial, ShardId, Writer,
};
use snapdex_planted_bugs::Bug;

use crate::error::FeedGap;
use crate::stream_progress::StreamProgress;

/// The records that concern a shard, received and not yet applied.
#[derive(Clone, Serialize, Deserialize)]
pub struct PendingFeedEventQueue {
    received: Position,
    /// Checkpoints copy it, so a copy must share its memory.
    queue: imbl::Vector<(Position, ShardFeedEvent)>,
    /// The last that was queued, if that is known.
    #[serde(skip)]
    latest_horizon: Option<Arc<Horizon>>,
    #[serde(skip)]
    size_bytes: usize,
}

/// A record of the feed, reduced to what concerns one shard.
#[derive(Clone, Serialize, Deserialize)]
pub enum ShardFeedEvent {
    /// A writer committed, and its changes here end at `mark`.
    Commit { writer: Writer, rolled_back: RolledBackCommands, mark: Serial },
    /// Writers of earlier incarnations that have not committed never will.
    Incarnation(Incarnation),
    /// No other snapshots than these will be asked about.
    Horizon(Arc<Horizon>),
}

impl PendingFeedEventQueue {
    /// Nothing at or before `start` concerns the shard.
    pub fn new(start: Position) -> Self {
        PendingFeedEventQueue {
            received: start,
            queue: imbl::Vector::new(),
            latest_horizon: None,
            size_bytes: 0,
        }
    }

    /// Queues what is new in `batch` and concerns `shard`.
    /// The batch must continue what has been received so far, which ends under `nonce`.
    pub fn receive(
        &mut self,
        shard: ShardId,
        nonce: IncarnationNonce,
        batch: &FeedBatch,
    ) -> Result<(), FeedGap> {
        let is_old = batch.through.position <= self.received;
        let continues = batch.passes_through(FeedCursor { position: self.received, nonce })
            || (batch.after.position > self.received && Bug::LostBatchTakenAsApplied.is_planted());
        if !(is_old || continues) {
            return Err(FeedGap { received: self.received });
        }
        for record in &batch.records {
            if record.position > self.received {
                self.received = record.position;
                let Some(outcome) = ShardFeedEvent::of(shard, &record.event) else { continue };
                if let ShardFeedEvent::Horizon(horizon) = &outcome {
                    self.latest_horizon = Some(horizon.clone());
                }
                self.size_bytes += outcome.size_bytes();
                self.queue.push_back((record.position, outcome));
            }
        }
        self.received = self.received.max(batch.through.position);
        Ok(())
    }

    /// Forgets what was received after `position`, and returns the writers of the commits among that.
    pub fn truncate(&mut self, position: Position) -> impl Iterator<Item = Writer> + use<> {
        self.received = self.received.min(position);
        let later =
            self.queue.split_off(self.queue.iter().take_while(|it| it.0 <= position).count());
        self.recount();
        later.into_iter().filter_map(|(_, outcome)| match outcome {
            ShardFeedEvent::Commit { writer, .. } => Some(writer),
            ShardFeedEvent::Incarnation(_) | ShardFeedEvent::Horizon(_) => None,
        })
    }

    /// Finds the queue's size and its last horizon, which a checkpoint does not record.
    pub fn recount(&mut self) {
        self.size_bytes = self.queue.iter().map(|(_, event)| event.size_bytes()).sum();
        self.latest_horizon = self.queue.iter().rev().find_map(|(_, event)| match event {
            ShardFeedEvent::Horizon(horizon) => Some(horizon.clone()),
            ShardFeedEvent::Commit { .. } | ShardFeedEvent::Incarnation(_) => None,
        });
    }

    /// Takes the first of the [`ready`](Self::ready) events.
    pub fn pop_ready(&mut self, streams: &StreamProgress) -> Option<(Position, ShardFeedEvent)> {
        self.ready(streams).next()?;
        let (position, event) = self.queue.pop_front()?;
        self.size_bytes -= event.size_bytes();
        if self.queue.is_empty() {
            // An emptied vector keeps its chunks, of several KiB each.
            self.queue = imbl::Vector::new();
        }
        Some((position, event))
    }

    /// About how much memory the events take.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The next events, as far as the changes that they refer to have arrived.
    pub fn ready(
        &self,
        streams: &StreamProgress,
    ) -> impl Iterator<Item = &(Position, ShardFeedEvent)> {
        self.queue.iter().take_while(|(_, outcome)| match outcome {
            ShardFeedEvent::Commit { writer, mark, .. } => {
                streams.reached(writer.incarnation, *mark)
            }
            ShardFeedEvent::Incarnation(_) | ShardFeedEvent::Horizon(_) => true,
        })
    }

    /// The writer of the next commit, if its changes are missing and can never arrive, because the
    /// stream has moved on to a later incarnation.
    pub fn stranded_writer(&self, streams: &StreamProgress) -> Option<Writer> {
        let (_, ShardFeedEvent::Commit { writer, mark, .. }) = self.queue.front()? else {
            return None;
        };
        let has_ended = writer.incarnation < streams.newest().0;
        (has_ended && !streams.reached(writer.incarnation, *mark)).then_some(*writer)
    }

    /// A horizon that has been received, and that may still be queued.
    pub fn latest_horizon(&self) -> Option<&Horizon> {
        self.latest_horizon.as_deref()
    }

    /// How far the feed has been received.
    pub fn received(&self) -> Position {
        self.received
    }

    /// The position up to which nothing is missing and nothing waits.
    pub fn applied(&self) -> Position {
        self.queue.front().map_or(self.received, |(first, _)| Position(first.0.saturating_sub(1)))
    }
}

impl ShardFeedEvent {
    fn size_bytes(&self) -> usize {
        let heap_bytes = match self {
            ShardFeedEvent::Commit { rolled_back, .. } => {
                rolled_back.range_count() * size_of::<Range<Command>>()
            }
            ShardFeedEvent::Incarnation(_) => 0,
            ShardFeedEvent::Horizon(horizon) => horizon.size_bytes(),
        };
        size_of::<(Position, ShardFeedEvent)>() + heap_bytes
    }

    fn of(shard: ShardId, event: &FeedEvent) -> Option<ShardFeedEvent> {
        Some(match event {
            FeedEvent::Commit(commit) => ShardFeedEvent::Commit {
                mark: commit.marks.get(shard)?,
                writer: commit.writer,
                rolled_back: commit.rolled_back.clone(),
            },
            FeedEvent::Incarnation(incarnation_start) => {
                ShardFeedEvent::Incarnation(incarnation_start.incarnation)
            }
            FeedEvent::Horizon(horizon) => ShardFeedEvent::Horizon(Arc::new(horizon.clone())),
        })
    }
}
