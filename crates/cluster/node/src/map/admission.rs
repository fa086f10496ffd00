//! Sparing the operator `snapdex admit` where nodes get new addresses at each start, as containers do.
//!
//! A node admits itself if its folder is the very one that last ran in the cluster, and no standby is
//! enrolled. A snapshot of its disk passes for that folder too. But with one server to follow, a second
//! map can cause only an outage.

use std::path::Path;

use snapdex_consensus::Birthmark;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::state_file;
use tokio::task::block_in_place;

/// It has the id of the folder's [`Birthmark`], as of when the node was last in its cluster.
const FILE: &str = "admitted";

/// Returns once the node is in its cluster, and has noted that.
pub async fn admit_if_original(dir: &Path, discovery: &NodeDiscovery) {
    let identity = &discovery.network.cluster().identity;
    let path = dir.join(FILE);
    let Ok(Birthmark { id, .. }) = block_in_place(|| Birthmark::open(dir)) else { return };
    if state_file::read(&path).is_ok_and(|admitted| admitted == Some(id)) {
        if !discovery.saved.get().record.has_standbys() {
            identity.admit();
        }
        return;
    }
    identity.changed_from(None).await;
    block_in_place(|| state_file::write(&path, &id)).unwrap_or_else(|it| tracing::warn!("{it}"));
}
