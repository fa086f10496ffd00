//! The stores as one server of the cluster's map, which the leader speaks for.
//!
//! A floor is an entry of the Raft log and the nonce of its term. A copy that was made before that
//! entry lacks it, and whatever it logs there is in a term with another nonce.

use async_trait::async_trait;
use snapdex_link::Server;
use snapdex_mvcc::Incarnation;
use snapdex_protocol::record::{Floor, FolderId};

use crate::replica::{LogOperation, StoreReplica};

#[async_trait]
impl Server for StoreReplica {
    async fn folder(&self) -> Option<FolderId> {
        Some(self.state.birth())
    }

    async fn mark(&self) -> Option<Floor> {
        let index = self.group.propose(LogOperation::encode(&[]), None).await.ok()?;
        self.state.reaches(index).await;
        self.state.floor_at(index)
    }

    async fn floor(&self) -> Option<Floor> {
        self.state.floor()
    }

    async fn contains(&self, floor: Floor) -> Option<bool> {
        // A deposed leader lacks the later part of its own history.
        self.state.reaches(self.group.read_index().await.ok()?.index).await;
        let is_applied = floor.position <= self.state.log_index();
        Some(is_applied && self.state.floor_at(floor.position) == Some(floor))
    }

    fn last_incarnation(&self) -> Incarnation {
        self.state.incarnation_start().incarnation
    }
}
