//! How a node finds its cluster, and is added to the roster.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{select_all, select_ok};
use snapdex_protocol::discovery::{ClusterDescription, DescribeCluster, NodeDiscovery};
use snapdex_protocol::map::{ClusterMap, NodeInfo, ReplicaGroup};
use snapdex_protocol::{Cluster, Member, MemberId, Network, state_file};
use snapdex_schema::Result;
use tokio::time::{Instant, sleep, timeout};

use super::ChangeRoster;

/// This file holds the stores' addresses, which are not in the map.
const FILE: &str = "known-stores";
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const REFUSAL_PAUSE: Duration = Duration::from_secs(10);
const ATTEMPT: Duration = Duration::from_secs(3);

/// Waits until one of `seeds`, or one of the members saved in `dir`, describes the cluster. There
/// must be at least one seed.
pub async fn discover_cluster(
    dir: &Path,
    cluster: &Cluster,
    me: &Member,
    seeds: &[String],
) -> Cluster {
    let stores: Vec<Member> = state_file::read(&dir.join(FILE)).ok().flatten().unwrap_or_default();
    let known = stores.into_iter().chain(NodeDiscovery::known_map(dir).nodes());
    let seeds: BTreeSet<_> = known.map(|member| member.address).chain(seeds.to_vec()).collect();

    let ask = |seed: String| async move {
        let mut next_warning = Instant::now();
        loop {
            match Network::call_at(cluster, &seed, &DescribeCluster).await {
                Ok(ClusterDescription { nodes, stores, .. }) => {
                    return Cluster { nodes, stores, ..cluster.clone() };
                }
                Err(error) if Instant::now() >= next_warning => {
                    tracing::warn!("cannot ask {seed} about the cluster: {error}");
                    next_warning += REFUSAL_PAUSE;
                }
                Err(_) => {}
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    let (mut cluster, ..) = select_all(seeds.into_iter().map(|seed| Box::pin(ask(seed)))).await;
    if let Err(error) = state_file::write(&dir.join(FILE), &cluster.stores) {
        tracing::warn!("{error}");
    }
    cluster.nodes.retain(|node| node.name != me.name && node.address != me.address);
    cluster.nodes.push(me.clone());
    cluster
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
