//! A process's cached copy of the cluster map, which is only ever replaced by a later version.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::map::{ClusterMap, MapVersion};
use crate::to_node::{LONG_POLL, WatchMap};
use crate::{Member, MemberId, Network};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A process with no map asks this many nodes, since each will send the whole map. The first node
/// by name, which makes the map, is always among them.
const FIRST_SOURCES: usize = 5;

/// The latest map that this process has seen. Clones share it.
#[derive(Clone, Default)]
pub struct CachedMap(watch::Sender<Arc<ClusterMap>>);

impl CachedMap {
    /// The map as it is now.
    pub fn get(&self) -> Arc<ClusterMap> {
        self.0.borrow().clone()
    }

    /// A way to wait for changes.
    pub fn subscribe(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.0.subscribe()
    }

    /// Replaces the copy with `map`, if that is later.
    pub fn offer(&self, map: Arc<ClusterMap>) {
        self.0.send_if_modified(|held| {
            let is_later = map.full_version() > held.full_version();
            if is_later {
                *held = map;
            }
            is_later
        });
    }

    /// Follows the newest map that any map voter has. It never returns.
    ///
    /// All the voters in an old copy may be gone, so the other nodes are also asked, in turn.
    pub async fn follow(&self, network: &Network) {
        for turn in 0_usize.. {
            let held = self.get();
            let nodes = network.nodes();
            let mut sources: Vec<_> = match held.is_placeholder() {
                true => {
                    let mut ids = nodes.iter().map(Member::id);
                    let first = ids.next();
                    let up = ids.filter(|&node| !network.is_down(node));
                    first.into_iter().chain(up).take(FIRST_SOURCES).collect()
                }
                false => held.map_voters.clone(),
            };
            let other = turn.checked_rem(nodes.len()).map(|at| nodes[at].id());
            sources.extend(other.filter(|other| !sources.contains(other)));

            let ask = |node| later_map(network, node, held.full_version());
            let asking = async {
                let mut calls: FuturesUnordered<_> = sources.into_iter().map(ask).collect();
                let Some(map) = calls.next().await else { return pending().await };
                self.offer(map);
            };
            let _ = timeout(LONG_POLL, asking).await;
        }
    }
}

/// Asks `node` until it has a map that is later than `after`.
async fn later_map(network: &Network, node: MemberId, after: MapVersion) -> Arc<ClusterMap> {
    loop {
        match network.call(node, &WatchMap { after }).await {
            Ok(Some(map)) => return map,
            Ok(None) | Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
