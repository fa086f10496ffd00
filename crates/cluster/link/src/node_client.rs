//! The link's client for the search nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use snapdex_mvcc::Generation;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::map::{ClusterMap, IndexRouting, ReplicaGroup};
use snapdex_protocol::record::Forward;
use snapdex_protocol::to_node::{ChangeMap, NotLeader, Ping, ReachesMostNodes, SearchAtSnapshot};
use snapdex_protocol::{CachedMap, Channel, LeaderLookup, Member, MemberId, Network, Request};
use snapdex_schema::{ErrorKind, Result};
use tokio::time::{Instant, sleep, timeout};

/// A caller that waits for the cluster fails once it has made no progress for this long.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a node may be silent before another is asked as well.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(150);
const FORWARD_AFTER: Duration = Duration::from_millis(300);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const PING_TIMEOUT: Duration = Duration::from_secs(1);

/// The connections to the nodes, and a copy of the cluster map.
pub struct NodeClient {
    pub network: Network,
    /// The same peers, on the channel for searches.
    searches: Network,
    pub map: CachedMap,
    /// Whether the node that last acknowledged a batch was busy with searches.
    pub is_busy: AtomicBool,
    map_leader: LeaderClient,
    next_coordinator: AtomicUsize,
}

/// Sends requests to the leader of a Raft group, whose members may change. It caches the leader.
struct LeaderClient {
    subject: ReplicaGroup,
    guess: Mutex<Option<MemberId>>,
}

/// What a caller knows of a group's leader.
#[derive(Clone, Copy)]
pub enum LeaderClue {
    /// This member, if any, is to be asked first.
    Guess(Option<MemberId>),
    /// This member is late with another request, so only the others are to be asked.
    Late(MemberId),
}

/// Why the node that coordinates a search may never answer it.
#[derive(PartialEq)]
enum CoordinatorTrouble {
    Silent,
    InMinority,
}

impl NodeClient {
    pub fn new(NodeDiscovery { network, map, .. }: &NodeDiscovery) -> Self {
        NodeClient {
            searches: network.on(Channel::Search),
            network: network.clone(),
            map: map.clone(),
            is_busy: AtomicBool::new(false),
            map_leader: LeaderClient::of(ReplicaGroup::Map),
            next_coordinator: AtomicUsize::new(0),
        }
    }

    /// Waits until the map says where `generation` lives.
    pub async fn layout(&self, generation: Generation) -> Arc<IndexRouting> {
        let mut map = self.map.subscribe();
        loop {
            if let Some(layout) = map.borrow_and_update().routings.get(&generation) {
                return layout.clone();
            }
            let _ = map.changed().await;
        }
    }

    /// Repeats `request` until a leader of `group` answers it, however long that takes. Returns that
    /// member and its answer.
    pub async fn find_leader<R, T>(
        &self,
        group: ReplicaGroup,
        clue: LeaderClue,
        request: &R,
    ) -> (MemberId, T)
    where
        R: Request<Reply = Result<T, NotLeader>>,
    {
        let mut maps = self.map.subscribe();
        loop {
            let members = maps.borrow().member_nodes(group);
            let lookup =
                |guess| LeaderLookup { members: &members, guess, hedge_after: SILENCE_TIMEOUT };
            let asking = members.first().map(async |&first| match clue {
                LeaderClue::Guess(guess) => {
                    let guess = guess.filter(|guess| members.contains(guess)).unwrap_or(first);
                    lookup(guess).call(&self.network, request, |reply| reply).await
                }
                LeaderClue::Late(late) => {
                    lookup(late).call_others(&self.network, request, |reply| reply).await
                }
            });
            let moved =
                async { maps.wait_for(|map| map.member_nodes(group) != members).await.is_ok() };
            tokio::select! {
                Some(found) = OptionFuture::from(asking) => return found,
                _ = moved => {}
            }
        }
    }

    /// Repeats `request` until the leader of the cluster map answers it, however long that takes.
    pub async fn call_map<R, T>(&self, request: &R) -> T
    where
        R: Request<Reply = Result<T, NotLeader>>,
    {
        self.map_leader.call(self, request).await
    }

    /// The same, but if the leader is silent, the other voters are asked to forward the request too.
    pub async fn call_map_by_any_route<R, T>(&self, request: &R) -> T
    where
        R: Request<Reply = Result<T, NotLeader>> + Clone,
        Forward<R>: Request<Reply = Result<T, NotLeader>>,
    {
        let forwarded = async {
            sleep(FORWARD_AFTER).await;
            LeaderClient::of(ReplicaGroup::Map).call(self, &Forward(request.clone())).await
        };
        tokio::select! {
            reply = self.call_map(request) => reply,
            reply = forwarded => reply,
        }
    }

    /// Asks the leader of the cluster map to make a change. Returns a map that includes the change.
    pub async fn change_map(&self, change: &ChangeMap) -> Result<Arc<ClusterMap>> {
        let held = self.map.get().id();
        let map = timeout(PROGRESS_TIMEOUT, self.call_map(change)).await.map_err(|_| {
            ErrorKind::Unavailable.because(
                "the search cluster's map has no leader; run `snapdex status` to see which nodes \
                 are down",
            )
        })?;
        self.map.offer_confirmed(&map, held, &self.network);
        Ok(map)
    }

    /// Returns true as soon as most of a group's nodes have answered, or false after a while.
    pub async fn reaches_majority(&self, group: ReplicaGroup) -> bool {
        let members = self.map.get().member_nodes(group);
        let reach = |node| async move {
            while self.network.call(node, &Ping).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
        };
        let pings: FuturesUnordered<_> = members.iter().copied().map(reach).collect();
        timeout(PING_TIMEOUT, pings.take(members.len() / 2 + 1).count()).await.is_ok()
    }

    /// Asks the next node that is up to coordinate a search. If that node stops responding, or is
    /// cut off from most of the others, another node is asked as well.
    pub async fn search(&self, search: &SearchAtSnapshot) -> Result<String> {
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        let ask = |node| async move { (node, self.searches.call(node, search).await) };
        let mut asked = Vec::new();
        let mut calls = FuturesUnordered::new();
        // A silent node may only be overloaded, so asking more than one other would make that worse.
        let mut max_calls = 2;
        loop {
            if asked.len() < max_calls
                && let Some(node) = self.next_coordinator(&asked)
            {
                asked.push(node);
                calls.push(ask(node));
            }
            let Some(&latest) = asked.last() else {
                return Err(ErrorKind::Unavailable.because("the cluster has no search nodes"));
            };
            let (node, reply) = tokio::select! {
                Some(ended) = calls.next() => ended,
                trouble = self.watch_coordinator(latest) => {
                    max_calls += usize::from(trouble == CoordinatorTrouble::InMinority);
                    continue;
                }
            };
            asked.retain(|&other| other != node);
            match reply {
                Ok(answer) => return answer,
                Err(error) if let Some(overload) = error.overload() => return Err(overload),
                Err(error) if asked.is_empty() && Instant::now() >= deadline => {
                    return Err(ErrorKind::Unavailable
                        .because(format!("no search node can be reached: {error}")));
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// The next node in round-robin order, preferring nodes that are up.
    fn next_coordinator(&self, asked: &[MemberId]) -> Option<MemberId> {
        let mut nodes: Vec<_> = self.map.get().roster.keys().copied().collect();
        if nodes.is_empty() {
            nodes.extend(self.network.nodes().iter().map(Member::id));
        }
        let first = self.next_coordinator.fetch_add(1, Relaxed);
        let in_turn = (0..nodes.len()).map(|n| nodes[(first + n) % nodes.len()]);
        let free = in_turn.filter(|node| !asked.contains(node));
        free.min_by_key(|&node| self.searches.is_down(node))
    }

    async fn watch_coordinator(&self, node: MemberId) -> CoordinatorTrouble {
        loop {
            sleep(SILENCE_TIMEOUT).await;
            match timeout(SILENCE_TIMEOUT, self.network.call(node, &ReachesMostNodes)).await {
                Err(_) => return CoordinatorTrouble::Silent,
                Ok(Ok(false)) => return CoordinatorTrouble::InMinority,
                Ok(_) => {}
            }
        }
    }
}

impl LeaderClient {
    fn of(subject: ReplicaGroup) -> Self {
        LeaderClient { subject, guess: Mutex::default() }
    }

    /// Repeats `request` until a leader answers it, however long that takes.
    async fn call<R, T>(&self, nodes: &NodeClient, request: &R) -> T
    where
        R: Request<Reply = Result<T, NotLeader>>,
    {
        let guess = *self.guess.lock();
        let (leader, reply) =
            nodes.find_leader(self.subject, LeaderClue::Guess(guess), request).await;
        *self.guess.lock() = Some(leader);
        reply
    }
}
