//! Group commit: the changes of many commits are sent to the shards together.
//!
//! With many shards, a single stream sees too few commits to fill a batch. So commits are collected
//! in one place, and all their streams are flushed at once. A node then receives the batches for
//! all its shards in one read, and replicates them with one message to each peer and one fsync.
//!
//! Only the sending is shared. Each shard acknowledges separately, so a slow shard delays no other.
//!
//! A group costs the nodes about the same whatever its size: messages, wake-ups, an fsync on each copy, a
//! poll of the feed, and two confirmations of the epoch. While they have idle cores, that is worth paying
//! for each commit. But when they say that searches want their cores, each group is followed by a pause,
//! so that the next is larger. There is none after a commit that is alone.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use snapdex_mvcc::Serial;
use snapdex_protocol::latency::CommitStage;

use crate::batcher::{BatchInFlightGuard, Batcher};
use crate::epoch_confirmation::EpochConfirmation;
use crate::stream::ChangeStream;

const MAX_WAIT: Duration = Duration::from_millis(3);
const BUSY_PAUSE: Duration = Duration::from_millis(2);

/// The commits that wait for their changes to be sent.
pub struct GroupCommit(Batcher<Vec<(Arc<ChangeStream>, Serial)>>);

impl GroupCommit {
    pub fn new() -> GroupCommit {
        GroupCommit(Batcher::new(MAX_WAIT, CommitStage::ShardsQueue).overlapping())
    }

    /// Adds a commit to the next group, which flushes each stream up to the given serial.
    pub fn join(&self, marks: Vec<(Arc<ChangeStream>, Serial)>) -> BatchInFlightGuard {
        self.0.push(marks)
    }

    /// Flushes one group after another. It never returns.
    pub async fn run(&self, are_nodes_busy: &AtomicBool, confirmation: &EpochConfirmation) {
        loop {
            for (stream, serial) in self.0.next(|_| false).await.into_iter().flatten() {
                stream.flush(serial);
            }
            if are_nodes_busy.load(Relaxed) && self.0.callers() > 1 {
                confirmation.hold_during(tokio::time::sleep(BUSY_PAUSE)).await;
            }
        }
    }

    /// Drops the waiting commits and all later ones. Their streams are closed too, and report the
    /// error.
    pub fn close(&self) {
        self.0.close();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, timeout};

    use super::*;

    /// How long after a group of `commits` the next commit's confirmation is asked for.
    async fn pause_after(commits: usize, are_nodes_busy: bool) -> Duration {
        let group_commit = GroupCommit::new();
        let (confirmation, rounds) = EpochConfirmation::new();
        let _guards: Vec<_> = (0..commits).map(|_| group_commit.join(Vec::new())).collect();
        let are_nodes_busy = AtomicBool::new(are_nodes_busy);
        let began = Instant::now();
        let next_commit = timeout(MAX_WAIT, confirmation.confirm_beside_shards());
        tokio::select! {
            biased;
            () = group_commit.run(&are_nodes_busy, &confirmation) => unreachable!(),
            is_confirmed = next_commit => assert_eq!(is_confirmed, Ok(true)),
            () = rounds.run_with(async || true) => unreachable!(),
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn groups_are_spaced_only_for_busy_nodes_and_never_for_a_lone_commit() {
        assert_eq!(pause_after(2, true).await, BUSY_PAUSE);
        assert_eq!(pause_after(2, false).await, Duration::ZERO);
        assert_eq!(pause_after(1, true).await, Duration::ZERO);
    }
}
