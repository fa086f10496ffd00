//! Making a cluster's first map.
//!
//! A node with no map is either in a new cluster, or has been emptied in an old one whose nodes may
//! by now be quite others than its command names. To make a second map there would be to make a second
//! cluster under the same name. So it asks everybody that it has heard of, and everybody that they
//! have, the stores among them, which never change and remember the roster. Only if all answer, and no
//! node has a map, is the cluster new. Then the first of them by name makes one, and the rest copy it.
//!
//! In a new cluster all would ask all, and each answer names them all. So a node that finds the first
//! one up, and without a map, leaves the asking to it.
//!
//! Commands may still name a node that was removed. If the stores remember that, it is not waited for,
//! nor does it make the map, since the others may go ahead without seeing it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use snapdex_protocol::discovery::{ClusterDescription, DescribeCluster, NodeDiscovery};
use snapdex_protocol::map::{ClusterMap, NodeInfo, ReplicaGroup, RosterEntry};
use snapdex_protocol::{MemberId, Membership, Network};
use tokio::time::{Instant, sleep};

use crate::placement;

const TIMEOUT: Duration = Duration::from_secs(1);
/// Every node may be asking every other, so in a large cluster they ask less often.
const PAUSE_PER_NODE: Duration = Duration::from_millis(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The nodes of a cluster in which none has a map.
struct InitialNodes {
    /// By name.
    nodes: Vec<NodeInfo>,
    removed: BTreeSet<MemberId>,
}

/// Returns once this node has a map, whoever made it.
pub async fn bootstrap_if_new(discovery: &NodeDiscovery, me: MemberId) {
    let mut next_warning = Instant::now() + WARNING_INTERVAL;
    while discovery.map.get().is_placeholder() {
        if another_node_bootstraps(&discovery.network, me).await {
            sleep(TIMEOUT / 4).await;
            continue;
        }
        match poll_members(&discovery.network).await {
            Ok(roll) if roll.nodes.first().is_some_and(|first| first.member.id() == me) => {
                tracing::info!("no node has a map, so the cluster is new");
                discovery.map.offer(Arc::new(first_map(roll)));
            }
            Err(awaited) if Instant::now() >= next_warning => {
                tracing::warn!("this node has no map, and waits for {}", awaited.join(", "));
                next_warning += WARNING_INTERVAL;
            }
            _ => sleep(PAUSE_PER_NODE * discovery.network.nodes().len() as u32).await,
        }
    }
}

/// Whether the first node by name is another, which has no map either and is entitled to make one.
async fn another_node_bootstraps(network: &Network, me: MemberId) -> bool {
    let first = network.nodes().into_iter().next().filter(|first| first.id() != me);
    let Some(first) = first else { return false };
    let stores = &network.cluster().stores;
    let asked = [std::slice::from_ref(&first), stores].concat();
    let mut replies = network.call_all(&asked, &DescribeCluster, TIMEOUT).await;
    // A store that has a map may know of nodes that the first has yet to hear of, or has removed it.
    replies.remove(&first.id()).is_some_and(|reply| reply.newcomer.is_some())
        && replies.values().all(|store| store.removed.is_none())
}

/// Every node, if all are new; or else the members that have not shown that.
async fn poll_members(network: &Network) -> Result<InitialNodes, Vec<String>> {
    let stores = &network.cluster().stores;
    let asked = [&network.nodes()[..], stores].concat();
    let mut replies = network.call_all(&asked, &DescribeCluster, TIMEOUT).await;
    let named = replies.values().flat_map(|reply| &reply.cluster.nodes);
    let named: BTreeMap<_, _> = named.map(|node| ((&node.name, &node.address), node)).collect();
    named.into_values().for_each(|node| network.learn_unless_told(node));

    let removed = removed(stores.iter().filter_map(|store| replies.get(&store.id())));
    let silent = stores.iter().filter(|store| !replies.contains_key(&store.id()));
    let (mut nodes, mut awaited): (_, Vec<_>) = (vec![], silent.map(|s| s.name.clone()).collect());
    for node in network.nodes() {
        match replies.remove(&node.id()).map(|reply| reply.newcomer) {
            Some(Some(_)) | None if removed.contains(&node.id()) => {}
            Some(Some(newcomer)) => nodes.push(newcomer),
            Some(None) | None => awaited.push(node.name),
        }
    }
    if awaited.is_empty() { Ok(InitialNodes { nodes, removed }) } else { Err(awaited) }
}

/// The nodes that some store's map has as removed, and none has on its roster.
fn removed<'a>(stores: impl Iterator<Item = &'a ClusterDescription> + Clone) -> BTreeSet<MemberId> {
    let with_maps = stores.filter(|store| store.removed.is_some());
    let mut removed: BTreeSet<_> =
        with_maps.clone().flat_map(|store| store.removed.iter().flatten().copied()).collect();
    with_maps
        .flat_map(|store| &store.cluster.nodes)
        .for_each(|node| _ = removed.remove(&node.id()));
    removed
}

fn first_map(InitialNodes { nodes, removed }: InitialNodes) -> ClusterMap {
    let entries = nodes.into_iter().map(|info| (info.member.id(), RosterEntry::new(info)));
    let mut map = ClusterMap { version: 1, roster: entries.collect(), ..ClusterMap::default() };
    (map.bootstrap_id, map.moved) = (rand::random(), removed);
    map.map_voters = placement::place_map_voters(&map);
    map.memberships.insert(ReplicaGroup::Map, Membership::initial(&map.map_voters));
    map
}
