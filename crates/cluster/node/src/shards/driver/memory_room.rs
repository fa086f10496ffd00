//! Waiting for the memory that a node's replicas share, and freeing it for the others.

use futures::future::OptionFuture;

use super::ReplicaDriver;

impl ReplicaDriver {
    /// Brings the replica's charges and the size of its tail up to date. Returns whether the node's
    /// tails were full, in which case that size is small enough to have them sealed.
    pub(super) fn follow_memory(&mut self) -> bool {
        // A repair or a peer's checkpoint may have replaced the replica.
        self.replica.share_memory(&self.node.tails.memory);
        self.replica.limit_indexing_bytes(self.node.tails.max_indexing_bytes);
        self.node.tails.set_unsealed(self.replica.unsealed_bytes());
        let is_full = self.node.tails.memory.tails.is_full();
        self.replica.set_tail_bytes(self.tail_bytes());
        is_full
    }

    /// Resolves when other replicas have made room for this one, if it `is_held_back`, or have filled
    /// the node's tails, unless it `knows_full` already.
    pub(super) fn memory_changed(
        &self,
        is_held_back: bool,
        knows_full: bool,
    ) -> impl Future<Output = ()> + use<> {
        let memory = self.node.tails.memory.clone();
        let awaits_room = is_held_back && !self.replica.has_own_backlog();
        // Its own steps are what frees the share of waiting entries, so they must not wait for that.
        let awaits_entries = !self.replica.is_assembling();
        let can_free = !knows_full && self.replica.unsealed_bytes() > 0;
        async move {
            let room = async {
                OptionFuture::from(awaits_entries.then(|| memory.waiting_entries.until_room()))
                    .await;
                memory.tails.until_room().await;
            };
            tokio::select! {
                () = room, if awaits_room => {}
                () = memory.tails.until_full(), if can_free => {}
                else => std::future::pending().await,
            }
        }
    }
}
