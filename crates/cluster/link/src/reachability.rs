//! Making sure that a new generation's shards can be reached, before any writer depends on them.
//!
//! The map places replicas on the nodes that its leader reaches. The database may reach fewer.

use futures::future::try_join_all;
use snapdex_mvcc::{Generation, ShardId};
use snapdex_protocol::map::ReplicaGroup;
use snapdex_schema::{ErrorKind, Result};
use tokio::time::timeout;

use crate::node_client::{NodeClient, PROGRESS_TIMEOUT};
use crate::{Index, Link};

/// Drops a generation that the database has not been told of.
struct UnannouncedGeneration<'a>(&'a Link, Generation);

/// Returns `index` once most nodes of each shard have answered. If this fails or is cancelled, the
/// generation is dropped.
pub async fn await_shards(link: &Link, nodes: &NodeClient, index: Index) -> Result<Index> {
    let unannounced = UnannouncedGeneration(link, index.generation());
    let name = &index.definition().name;
    try_join_all(index.streams().iter().map(|it| await_shard(nodes, it.shard(), name))).await?;
    std::mem::forget(unannounced);
    Ok(index)
}

async fn await_shard(nodes: &NodeClient, shard: ShardId, index: &str) -> Result<()> {
    let reached = async { while !nodes.reaches_majority(ReplicaGroup::Shard(shard)).await {} };
    timeout(PROGRESS_TIMEOUT, reached).await.map_err(|_| {
        ErrorKind::Unavailable.because(format!(
            "cannot build index [{index}], because the database cannot reach the nodes of shard {}; \
             run `snapdex status` to see which nodes are down",
            shard.number
        ))
    })
}

impl Drop for UnannouncedGeneration<'_> {
    fn drop(&mut self) {
        self.0.drop_generation(self.1);
    }
}
