//! The feed as one shard sees it: outcomes that wait for their changes.
//!
//! The feed and the stream travel by different roads, so a follower may hear of a commit before it
//! has the writer's changes. The commit then waits here, and so does everything behind it: a later
//! commit may end a version that this one begins, and a later incarnation would discard its
//! changes.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{
    Event, FeedBatch, Horizon, Position, RolledBack, Serial, ShardId, Succession, Writer,
};
use snapdex_planted_bugs::Bug;

use crate::error::Gap;
use crate::streams::Streams;

/// The records that concern a shard, received and not yet applied.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outcomes {
    received: Position,
    queue: VecDeque<(Position, Outcome)>,
}

/// A record of the feed, cut down to one shard.
#[derive(Clone, Serialize, Deserialize)]
pub enum Outcome {
    /// A writer committed, and its changes here end at `mark`.
    Commit { writer: Writer, rolled_back: RolledBack, mark: Serial },
    /// Writers of earlier incarnations that have not committed never will.
    Incarnation(Succession),
    /// No other snapshots than these will be asked about.
    Horizon(Arc<Horizon>),
}

impl Outcomes {
    /// Nothing at or before `start` concerns the shard.
    pub fn new(start: Position) -> Self {
        Outcomes { received: start, queue: VecDeque::new() }
    }

    /// Queues what is new in `batch` and concerns `shard`, unless `limit` outcomes wait already.
    pub fn receive(&mut self, shard: ShardId, batch: &FeedBatch, limit: usize) -> Result<(), Gap> {
        let leaves_gap = batch.after > self.received && !Bug::LostBatchTakenAsApplied.is_planted();
        if leaves_gap || self.queue.len() >= limit {
            return Err(Gap { received: self.received });
        }
        for record in &batch.records {
            if record.position > self.received {
                self.received = record.position;
                let outcome = Outcome::of(shard, &record.event);
                self.queue.extend(outcome.map(|outcome| (record.position, outcome)));
            }
        }
        self.received = self.received.max(batch.through);
        Ok(())
    }

    /// Takes the next outcome, if the changes that it speaks of have arrived.
    pub fn pop_ready(&mut self, streams: &Streams) -> Option<(Position, Outcome)> {
        self.queue.pop_front_if(|(_, outcome)| match outcome {
            Outcome::Commit { writer, mark, .. } => streams.reached(writer.incarnation, *mark),
            Outcome::Incarnation(_) | Outcome::Horizon(_) => true,
        })
    }

    /// How far the feed has been handed over.
    pub fn received(&self) -> Position {
        self.received
    }

    /// The position up to which nothing is missing and nothing waits.
    pub fn applied(&self) -> Position {
        self.queue.front().map_or(self.received, |(first, _)| Position(first.0.saturating_sub(1)))
    }
}

impl Outcome {
    fn of(shard: ShardId, event: &Event) -> Option<Outcome> {
        Some(match event {
            Event::Commit(commit) => Outcome::Commit {
                mark: commit.marks.get(shard)?,
                writer: commit.writer,
                rolled_back: commit.rolled_back.clone(),
            },
            Event::Incarnation(succession) => Outcome::Incarnation(*succession),
            Event::Horizon(horizon) => Outcome::Horizon(Arc::new(horizon.clone())),
        })
    }
}
