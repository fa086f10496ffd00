//! Bootstrapping: making a cluster's first map.
//!
//! A node with no map is either in a new cluster, or has had its folder emptied in an old one. The
//! old cluster's nodes may by now differ from those on its command line, and a second map would
//! create a second cluster with the same name. So the node asks every member that it knows of, and
//! every member that those know of. That includes the stores, which remember the
//! roster. The cluster is new only if all answer and no node has a map. The first node by name then
//! makes the map, with the record, keys and settings that its witnesses have, and the others copy it.
//!
//! A minority of the stores may be silent if the others have maps, since most stores have saved every
//! move of the map's voters (`voter_moves.rs`). A store that has moved is found only through a map.
//!
//! In a new cluster every node would ask every other, and each answer lists them all. To avoid that
//! cost, a node that finds the first node up, and without a map, leaves the asking to it.
//!
//! Command lines may still name a node that was removed. If the stores remember the removal, that
//! node is not waited for. It does not make the map either, because the others may go ahead without
//! seeing it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use snapdex_protocol::discovery::{ClusterDescription, DescribeCluster, NodeDiscovery};
use snapdex_protocol::map::{ClusterMap, NodeInfo, ReplicaGroup, RosterEntry};
use snapdex_protocol::record::DatabaseRecord;
use snapdex_protocol::{MemberId, Membership, Network};
use tokio::time::{Instant, sleep};

use super::Witnesses;
use super::witnesses::maps_of;
use crate::placement;

const TIMEOUT: Duration = Duration::from_secs(1);
/// Every node may be asking every other, so in a large cluster they ask less often.
const PAUSE_PER_NODE: Duration = Duration::from_millis(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The nodes of a cluster in which none has a map.
struct BootstrapNodes {
    /// By name.
    nodes: Vec<NodeInfo>,
    removed: BTreeSet<MemberId>,
}

/// Returns once this node has a map, whether it made the map or copied it.
pub async fn bootstrap_if_new(discovery: &NodeDiscovery, witnesses: &Witnesses, me: MemberId) {
    let mut next_warning = Instant::now() + WARNING_INTERVAL;
    while discovery.map.get().is_placeholder() {
        if another_node_bootstraps(&discovery.network, me).await {
            sleep(TIMEOUT / 4).await;
            continue;
        }
        match poll_members(&discovery.network).await {
            Ok(roll) if roll.nodes.first().is_some_and(|first| first.member.id() == me) => {
                let hearing = witnesses.question(&DatabaseRecord::default(), &[]).await;
                let earlier_maps =
                    maps_of(&discovery.network, hearing.testimonies().collect()).await;
                let Some(earlier_maps) = earlier_maps.filter(|_| hearing.awaited().is_empty())
                else {
                    sleep(TIMEOUT / 4).await;
                    continue;
                };
                // Each first map is followed by a new epoch, so this orders maps of several histories too.
                let earlier_maps = earlier_maps.iter().map(|(_, map)| &**map);
                let latest =
                    earlier_maps.clone().max_by_key(|map| (map.record.epoch.number, map.version));
                tracing::info!("no node has a map, so the cluster is new");
                let record = hearing.latest_record().cloned().unwrap_or_default();
                let record = DatabaseRecord { adoption: None, ..record };
                let mut map = ClusterMap { record, ..first_map(roll) };
                map.inherit(latest.unwrap_or(&ClusterMap::default()));
                earlier_maps.for_each(|earlier| note_moved_nodes(&mut map, earlier));
                discovery.map.offer_hint(Arc::new(map));
            }
            Err(awaited) if Instant::now() >= next_warning => {
                tracing::warn!("this node has no map, and waits for {}", awaited.join(", "));
                next_warning += WARNING_INTERVAL;
            }
            _ => sleep(PAUSE_PER_NODE * discovery.network.nodes().len() as u32).await,
        }
    }
}

/// Whether the first node by name is another node, which has no map either and may make one.
async fn another_node_bootstraps(network: &Network, me: MemberId) -> bool {
    let first = network.nodes().into_iter().next().filter(|first| first.id() != me);
    let Some(first) = first else { return false };
    let stores = &network.cluster().seed_stores();
    let asked = [std::slice::from_ref(&first), stores].concat();
    let mut replies = network.call_all(&asked, &DescribeCluster, TIMEOUT).await;
    // A store that has a map may know of nodes that the first has yet to hear of, or has removed it.
    replies.remove(&first.id()).is_some_and(|reply| reply.newcomer.is_some())
        && replies.values().all(|store| store.removed.is_none())
}

/// Returns all the nodes if none has a map. Otherwise it returns the names of the members that are
/// silent or have one.
async fn poll_members(network: &Network) -> Result<BootstrapNodes, Vec<String>> {
    let stores = &network.cluster().seed_stores();
    let asked = [&network.nodes()[..], stores].concat();
    let mut replies = network.call_all(&asked, &DescribeCluster, TIMEOUT).await;
    let named = replies.values().flat_map(|reply| &reply.nodes);
    let named: BTreeMap<_, _> = named.map(|node| ((&node.name, &node.address), node)).collect();
    named.into_values().for_each(|node| network.learn_unless_told(node));

    let described = stores.iter().filter_map(|store| replies.get(&store.id()));
    let are_enough = 2 * described.clone().filter(|it| it.removed.is_some()).count() > stores.len();
    let removed = removed(described);
    let silent = stores.iter().filter(|store| !are_enough && !replies.contains_key(&store.id()));
    let (mut nodes, mut awaited): (_, Vec<_>) = (vec![], silent.map(|s| s.name.clone()).collect());
    for node in network.nodes() {
        match replies.remove(&node.id()).map(|reply| reply.newcomer) {
            Some(Some(_)) | None if removed.contains(&node.id()) => {}
            Some(Some(newcomer)) => nodes.push(newcomer),
            Some(None) | None => awaited.push(node.name),
        }
    }
    if awaited.is_empty() { Ok(BootstrapNodes { nodes, removed }) } else { Err(awaited) }
}

/// The nodes that some store's map has as removed, and none has on its roster.
fn removed<'a>(stores: impl Iterator<Item = &'a ClusterDescription> + Clone) -> BTreeSet<MemberId> {
    let with_maps = stores.filter(|store| store.removed.is_some());
    let mut removed: BTreeSet<_> =
        with_maps.clone().flat_map(|store| store.removed.iter().flatten().copied()).collect();
    with_maps.flat_map(|store| &store.nodes).for_each(|node| _ = removed.remove(&node.id()));
    removed
}

/// A process prefers the address that it was configured with, unless the map says that the node has moved.
fn note_moved_nodes(map: &mut ClusterMap, earlier: &ClusterMap) {
    let moved = map.roster.iter().filter(|&(node, now)| {
        let then = earlier.roster.get(node);
        earlier.moved.contains(node) || then.is_some_and(|then| then.info.member != now.info.member)
    });
    map.moved.extend(moved.map(|(&node, _)| node));
}

fn first_map(BootstrapNodes { nodes, removed }: BootstrapNodes) -> ClusterMap {
    let entries = nodes.into_iter().map(|info| (info.member.id(), RosterEntry::new(info)));
    let mut map = ClusterMap { version: 1, roster: entries.collect(), ..ClusterMap::default() };
    (map.bootstrap_id, map.moved) = (rand::random(), removed);
    map.group_nonce = rand::random();
    map.begin_term(rand::random());
    map.map_voters = placement::place_map_voters(&map);
    map.memberships.insert(ReplicaGroup::Map, Membership::initial(&map.map_voters));
    map
}
