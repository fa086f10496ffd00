//! A process's copy of the cluster's map, which only ever moves forward.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Network;
use crate::map::ClusterMap;
use crate::to_node::{LONG_POLL, WatchMap};

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// The latest map that this process has seen. Clones share it.
#[derive(Clone, Default)]
pub struct MapCopy(watch::Sender<Arc<ClusterMap>>);

impl MapCopy {
    /// The map as it is now.
    pub fn get(&self) -> Arc<ClusterMap> {
        self.0.borrow().clone()
    }

    /// A way to wait for changes.
    pub fn subscribe(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.0.subscribe()
    }

    /// Takes `map`, unless the copy is later already.
    pub fn offer(&self, map: Arc<ClusterMap>) {
        self.0.send_if_modified(|held| {
            let is_later = map.rank() > held.rank();
            if is_later {
                *held = map;
            }
            is_later
        });
    }

    /// Keeps up with whichever of the map's members knows most. It never ends.
    pub async fn follow(&self, network: &Network) {
        let follow_one = |member| async move {
            loop {
                let request = WatchMap { after: self.get().rank() };
                match timeout(2 * LONG_POLL, network.call(member, &request)).await {
                    Ok(Ok(Some(map))) => self.offer(map),
                    Ok(Ok(None)) => {}
                    _ => sleep(RETRY_PAUSE).await,
                }
            }
        };
        let members = network.cluster().map_members();
        futures::future::join_all(members.into_iter().map(follow_one)).await;
    }
}
