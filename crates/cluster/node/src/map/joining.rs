//! How a node finds its cluster, and is added to the roster.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use snapdex_protocol::discovery::{ClusterDescription, NodeDiscovery, describe_at};
use snapdex_protocol::map::{ClusterMap, NodeInfo, ReplicaGroup};
use snapdex_protocol::{Cluster, Member, MemberId, Network, state_file};
use snapdex_schema::Result;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};

use super::ChangeRoster;
use super::seeds::is_related;

/// This file holds the stores' addresses, which are not in the map.
const FILE: &str = "known-stores";
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const REFUSAL_PAUSE: Duration = Duration::from_secs(10);
const ATTEMPT: Duration = Duration::from_secs(3);

/// Why a node does not know its cluster yet.
pub(super) struct NoDescription {
    problems: Vec<String>,
    /// Whether a member of another cluster has answered.
    has_met_stranger: bool,
}

/// Waits until `seeds`, or the members saved in `dir`, describe the cluster. There must be at least
/// one seed.
pub async fn discover_cluster(
    dir: &Path,
    cluster: &Cluster,
    me: &Member,
    seeds: &[String],
) -> Cluster {
    let mut addresses: BTreeSet<_> = seeds.iter().cloned().collect();
    // A folder without an id may be a copy, and the saved addresses those of its original.
    let (saved_nodes, saved_stores): (_, Vec<Member>) = match cluster.identity.id() {
        Some(_) => (
            NodeDiscovery::known_map(dir).nodes(),
            state_file::read(&dir.join(FILE)).ok().flatten().unwrap_or_default(),
        ),
        None => Default::default(),
    };
    let saved = saved_nodes.iter().chain(&saved_stores).map(|member| member.address.clone());
    addresses.extend(saved.filter(|address| *address != me.address));
    let mut next_warning = Instant::now();
    let (mut nodes, stores) = loop {
        match ask_for_description(cluster, &addresses).await {
            // Whether to leave its database for a copy of it is for `seeds.rs` to decide.
            Ok(other)
                if other.id != cluster.identity.id()
                    && is_related(cluster, me, &other)
                    && !saved_stores.is_empty() =>
            {
                break (saved_nodes, saved_stores);
            }
            Ok(description) => break (description.nodes, description.stores),
            // That stranger may be this node's own cluster, whose database has moved. It can tell
            // only once it runs, so that the database can call it.
            Err(NoDescription { has_met_stranger: true, .. }) if !saved_stores.is_empty() => {
                break (saved_nodes, saved_stores);
            }
            Err(NoDescription { problems, .. }) if Instant::now() >= next_warning => {
                problems.iter().for_each(|problem| tracing::warn!("{problem}"));
                next_warning += REFUSAL_PAUSE;
            }
            Err(_) => {}
        }
        sleep(RETRY_PAUSE).await;
    };
    if let Err(error) = state_file::write(&dir.join(FILE), &stores) {
        tracing::warn!("{error}");
    }
    nodes.retain(|node| node.name != me.name && node.address != me.address);
    nodes.push(me.clone());
    Cluster { nodes, stores, ..cluster.clone() }
}

/// Returns a description from this node's own cluster if there is one, and otherwise one from the
/// cluster that most of the answers come from. A node that has a cluster does not go by a lone
/// stranger.
pub(super) async fn ask_for_description(
    cluster: &Cluster,
    addresses: &BTreeSet<String>,
) -> Result<ClusterDescription, NoDescription> {
    let own = cluster.identity.id();
    let ask = |address| async move { (address, describe_at(cluster, address).await) };
    let mut calls: FuturesUnordered<_> = addresses.iter().map(String::as_str).map(ask).collect();
    let mut others: Vec<ClusterDescription> = Vec::new();
    let mut problems = Vec::new();
    let votes = |others: &[ClusterDescription], id| others.iter().filter(|it| it.id == id).count();
    while let Some((address, reply)) = calls.next().await {
        match reply {
            Ok(reply) if own.is_some() && reply.id == own => return Ok(reply),
            Ok(reply) if 2 * (votes(&others, reply.id) + 1) > addresses.len() && own.is_none() => {
                return Ok(reply);
            }
            Ok(reply) => {
                problems.push(format!("{address} belongs to another cluster of the same name"));
                others.push(reply);
            }
            Err(error) => problems.push(format!("cannot ask {address} about the cluster: {error}")),
        }
    }
    let needed = if own.is_some() { addresses.len().min(2) } else { 1 };
    let best = (0..others.len()).max_by_key(|&at| votes(&others, others[at].id));
    let best = best.filter(|&at| votes(&others, others[at].id) >= needed);
    let has_met_stranger = others.iter().any(|other| other.id.is_some());
    best.map(|at| others.swap_remove(at)).ok_or(NoDescription { problems, has_met_stranger })
}

/// Has a node that has joined forget where its stores were, once it has followed them to a new id. A
/// backup that was started there would otherwise claim it, although its seeds say otherwise. It
/// returns only if there are none.
pub async fn forget_former_stores(dir: &Path, network: &Network) {
    let cluster = network.cluster();
    let mut settled_id = cluster.identity.id();
    while !cluster.identity.seeds().is_empty() {
        sleep(RETRY_PAUSE).await;
        let id = cluster.identity.id();
        if id == settled_id {
            continue;
        }
        let mut stores = cluster.stores.clone();
        let found = stores.iter().filter(|store| network.forget_other_addresses(store.id()));
        if 2 * found.count() <= stores.len() {
            continue;
        }
        stores.iter_mut().for_each(|store| network.update_address(store));
        match block_in_place(|| state_file::write(&dir.join(FILE), &stores)) {
            Ok(()) => settled_id = id,
            Err(error) => {
                tracing::warn!("{error}");
                sleep(REFUSAL_PAUSE).await;
            }
        }
    }
}

/// Keeps this node's entry in the roster up to date. It never returns.
pub async fn stay_registered(discovery: &NodeDiscovery, info: &NodeInfo) {
    let mut maps = discovery.map.subscribe();
    let me = info.member.id();
    let is_amiss = |map: &Arc<ClusterMap>| {
        !map.is_placeholder() && map.roster.get(&me).is_none_or(|known| known.info != *info)
    };
    while maps.wait_for(is_amiss).await.is_ok() {
        if let Err(error) = ask_leader(discovery, &ChangeRoster::Register(info.clone())).await {
            tracing::error!("this node cannot join the cluster: {error}");
            sleep(REFUSAL_PAUSE).await;
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Asks the map's leader to make a change. It retries until there is a leader.
pub async fn ask_leader(
    discovery: &NodeDiscovery,
    change: &ChangeRoster,
) -> Result<Arc<ClusterMap>> {
    let ask = |map_voter: MemberId| async move {
        discovery.network.call(map_voter, change).await.ok().and_then(Result::ok).ok_or(())
    };
    loop {
        let held = discovery.map.get();
        let map_voters = held.member_nodes(ReplicaGroup::Map);
        if !map_voters.is_empty()
            && let asking =
                select_ok(map_voters.into_iter().map(|map_voter| Box::pin(ask(map_voter))))
            && let Ok(Ok((outcome, _))) = timeout(ATTEMPT, asking).await
        {
            return outcome
                .inspect(|map| discovery.map.offer_confirmed(map, held.id(), &discovery.network));
        }
        sleep(RETRY_PAUSE).await;
    }
}
