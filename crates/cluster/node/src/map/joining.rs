//! How a node finds its cluster, and is added to the roster.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use snapdex_protocol::discovery::{ClusterDescription, NodeDiscovery, describe_at};
use snapdex_protocol::map::{ClusterMap, MapId, NodeInfo, ReplicaGroup};
use snapdex_protocol::to_node::NotLeader;
use snapdex_protocol::{Cluster, Member, MemberId, Request, requests, state_file};
use snapdex_schema::Result;
use tokio::time::{Instant, sleep, timeout};

use super::ChangeRoster;

/// This file holds the stores as the seeds described them, for as long as the map names none.
const FILE: &str = "known-stores";
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const REFUSAL_PAUSE: Duration = Duration::from_secs(10);
const ATTEMPT: Duration = Duration::from_secs(3);

/// Asks the map's leader for the live map's id, which it confirms with a majority.
#[derive(Serialize, Deserialize)]
pub struct GetLiveMapId;

requests! {
    GetLiveMapId = 45 => Result<MapId, NotLeader>;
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
            Ok(description) => break (description.nodes, description.stores),
            Err(_) if !saved_stores.is_empty() => break (saved_nodes, saved_stores),
            Err(problems) if Instant::now() >= next_warning => {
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

/// Returns a description from this node's own cluster. If it has none yet, that is the cluster that most
/// of the answers come from.
async fn ask_for_description(
    cluster: &Cluster,
    addresses: &BTreeSet<String>,
) -> Result<ClusterDescription, Vec<String>> {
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
    let best = (0..others.len()).max_by_key(|&at| votes(&others, others[at].id));
    best.filter(|_| own.is_none()).map(|at| others.swap_remove(at)).ok_or(problems)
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
    loop {
        let held = discovery.map.get().id();
        if let Ok(outcome) = timeout(ATTEMPT, call_leader(discovery, change)).await {
            return outcome
                .inspect(|map| discovery.map.offer_confirmed(map, held, &discovery.network));
        }
    }
}

/// Sends `request` to all the map's voters, until the leader answers it.
pub async fn call_leader<R, T>(discovery: &NodeDiscovery, request: &R) -> T
where
    R: Request<Reply = Result<T, NotLeader>>,
{
    let ask = |voter: MemberId| async move {
        loop {
            if let Ok(Ok(reply)) = discovery.network.call(voter, request).await {
                return reply;
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    loop {
        let voters = discovery.map.get().member_nodes(ReplicaGroup::Map);
        let mut calls: FuturesUnordered<_> = voters.iter().copied().map(ask).collect();
        let have_changed = |map: &ClusterMap, _| map.member_nodes(ReplicaGroup::Map) != voters;
        tokio::select! {
            Some(reply) = calls.next() => return reply,
            _ = discovery.map.wait_for(have_changed) => {}
        }
    }
}
