//! Group commit: the changes of many commits are sent to the shards together.
//!
//! With many shards, a single stream sees too few commits to fill a batch. So commits are collected
//! in one place, and all their streams are flushed at once. A node then receives the batches for
//! all its shards in one read, and replicates them with one message to each peer and one fsync.
//!
//! Only the sending is shared. Each shard acknowledges separately, so a slow shard delays no other.

use std::sync::Arc;
use std::time::Duration;

use snapdex_mvcc::Serial;
use snapdex_protocol::latency::CommitStage;

use crate::batcher::{BatchInFlightGuard, Batcher};
use crate::stream::ChangeStream;

const MAX_WAIT: Duration = Duration::from_millis(3);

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
    pub async fn run(&self) {
        loop {
            for (stream, serial) in self.0.next(|_| false).await.into_iter().flatten() {
                stream.flush(serial);
            }
        }
    }

    /// Drops the waiting commits and all later ones. Their streams are closed too, and report the
    /// error.
    pub fn close(&self) {
        self.0.close();
    }
}
