//! Sending the changes of many commits together.
//!
//! With many shards, each stream alone sees too few commits to fill a batch. So commits gather in
//! one place, and then all their streams are hurried at once. A node gets the batches for all its
//! shards in one read, and replicates them with one message to each peer and one fsync.
//!
//! Only the departure is shared. Each shard answers for itself, so a slow one holds up no other.

use std::sync::Arc;
use std::time::Duration;

use snapdex_mvcc::Serial;
use snapdex_protocol::latency::CommitStage;

use crate::batcher::{BatchGuard, Batcher};
use crate::stream::ChangeStream;

const MAX_WAIT: Duration = Duration::from_millis(3);

/// The commits that wait for their changes to be sent.
pub struct GroupCommit(Batcher<Vec<(Arc<ChangeStream>, Serial)>>);

impl GroupCommit {
    pub fn new() -> GroupCommit {
        GroupCommit(Batcher::new(MAX_WAIT, CommitStage::ShardsQueue))
    }

    /// Has each stream sent up to its serial with the next convoy.
    pub fn join(&self, marks: Vec<(Arc<ChangeStream>, Serial)>) -> BatchGuard {
        self.0.push(marks)
    }

    /// Sends convoys off, for ever.
    pub async fn run(&self) {
        loop {
            for (stream, serial) in self.0.next(|_| false).await.into_iter().flatten() {
                stream.flush(serial);
            }
        }
    }

    /// Lets go of those that wait or come later. Their streams are closed too, and tell them so.
    pub fn close(&self) {
        self.0.close();
    }
}
