//! The search nodes, as a link sees them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use snapdex_mvcc::Generation;
use snapdex_protocol::map::{ClusterMap, Layout};
use snapdex_protocol::to_node::{ChangeMap, NotLeader, Search};
use snapdex_protocol::{MapCopy, MemberId, Network, Request};
use snapdex_schema::{ErrorKind, Result};
use tokio::time::{Instant, sleep, timeout};

/// How long the cluster may make no progress before whoever waits for it is failed.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// How long one node may think before the next is tried.
const ATTEMPT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// The connections to the nodes, and a copy of their map.
pub struct Nodes {
    pub network: Network,
    pub map: MapCopy,
    next_coordinator: AtomicUsize,
}

/// Finds, and then remembers, the leader of a Raft group.
pub struct Leader {
    members: Vec<MemberId>,
    guess: usize,
}

impl Nodes {
    pub fn new(network: Network) -> Self {
        Nodes { network, map: MapCopy::default(), next_coordinator: AtomicUsize::new(0) }
    }

    /// Waits until the map says where `generation` lives.
    pub async fn layout(&self, generation: Generation) -> Arc<Layout> {
        let mut map = self.map.subscribe();
        loop {
            if let Some(layout) = map.borrow_and_update().layouts.get(&generation) {
                return layout.clone();
            }
            let _ = map.changed().await;
        }
    }

    /// Has the map's leader make a change, and returns a map from after it.
    pub async fn change_map(&self, change: &ChangeMap) -> Result<Arc<ClusterMap>> {
        let mut leader = Leader::among(self.network.cluster().map_members());
        let map = timeout(PATIENCE, leader.call(&self.network, change)).await.map_err(|_| {
            ErrorKind::Unavailable.because(
                "the search cluster's map has no leader; run `snapdex status` to see which nodes \
                 are down",
            )
        })?;
        self.map.offer(map.clone());
        Ok(map)
    }

    /// Has the next node that is up coordinate a search.
    pub async fn search(&self, search: &Search) -> Result<String> {
        let nodes = &self.network.cluster().nodes;
        let give_up = Instant::now() + PATIENCE;
        loop {
            let first = self.next_coordinator.fetch_add(1, Relaxed);
            let in_turn = |n: usize| nodes[(first + n) % nodes.len()].id();
            let up = (0..nodes.len()).map(in_turn).find(|&id| !self.network.is_down(id));
            match self.network.call(up.unwrap_or(in_turn(0)), search).await {
                Ok(answer) => return answer,
                Err(error) if Instant::now() >= give_up => {
                    return Err(ErrorKind::Unavailable
                        .because(format!("no search node can be reached: {error}")));
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }
}

impl Leader {
    pub fn among(members: Vec<MemberId>) -> Self {
        Leader { members, guess: 0 }
    }

    /// Repeats `request` until a leader answers it, however long that takes.
    pub async fn call<R, T>(&mut self, network: &Network, request: &R) -> T
    where
        R: Request<Reply = Result<T, NotLeader>>,
    {
        let mut failures = 0;
        loop {
            let hint = match timeout(ATTEMPT, network.call(self.members[self.guess], request)).await
            {
                Ok(Ok(Ok(reply))) => return reply,
                Ok(Ok(Err(NotLeader { hint }))) => hint,
                Ok(Err(_)) | Err(_) => None,
            };
            self.guess_again(network, hint);
            failures += 1;
            if failures > 1 {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Follows the hint, or else moves on to the next member, passing over those that are down.
    fn guess_again(&mut self, network: &Network, hint: Option<MemberId>) {
        let count = self.members.len();
        let hinted = self.members.iter().position(|&member| Some(member) == hint);
        let following = (1..=count).map(|step| (self.guess + step) % count);
        let up = hinted.into_iter().chain(following).find(|&at| !network.is_down(self.members[at]));
        self.guess = up.unwrap_or((self.guess + 1) % count);
    }
}
