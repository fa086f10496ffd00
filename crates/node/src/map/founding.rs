//! Making a cluster's first map.
//!
//! A node with no map is either in a new cluster, or has been emptied in an old one whose nodes may
//! by now be quite others than its command names. To make a second map there would be to make a second
//! cluster under the same name. So it asks everybody that it has heard of, and everybody that they
//! have, the stores among them, which never change and remember the roster. Only if all answer, and no
//! node has a map, is the cluster new. Then the first of them by name makes one, and the rest copy it.
//!
//! Commands may still name a node that was removed. If the stores remember that, it is not waited for,
//! nor does it make the map, since the others may go ahead without seeing it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use snapdex_protocol::directory::{Directory, Introduce, Introduction};
use snapdex_protocol::map::{ClusterMap, Enrolment, Site, Subject};
use snapdex_protocol::{MemberId, Membership, Network};
use tokio::time::{Instant, sleep};

use crate::placement;

const PATIENCE: Duration = Duration::from_secs(1);
/// Every node asks every other, so in a large cluster they ask less often.
const PAUSE_PER_NODE: Duration = Duration::from_millis(10);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// The nodes of a cluster in which none has a map.
struct Roll {
    /// By name.
    nodes: Vec<Site>,
    removed: BTreeSet<MemberId>,
}

/// Returns once this node has a map, whoever made it.
pub async fn found_if_new(directory: &Directory, me: MemberId) {
    let mut next_complaint = Instant::now() + COMPLAINT_INTERVAL;
    while directory.map.get().is_blank() {
        match roll_call(&directory.network).await {
            Ok(roll) if roll.nodes.first().is_some_and(|first| first.member.id() == me) => {
                tracing::info!("no node has a map, so the cluster is new");
                directory.map.offer(Arc::new(first_map(roll)));
            }
            Err(awaited) if Instant::now() >= next_complaint => {
                tracing::warn!("this node has no map, and waits for {}", awaited.join(", "));
                next_complaint += COMPLAINT_INTERVAL;
            }
            _ => sleep(PAUSE_PER_NODE * directory.network.nodes().len() as u32).await,
        }
    }
}

/// Every node, if all are new; or else the members that have not shown that.
async fn roll_call(network: &Network) -> Result<Roll, Vec<String>> {
    let stores = &network.cluster().stores;
    let asked = [&network.nodes()[..], stores].concat();
    let mut replies = network.survey(&asked, &Introduce, PATIENCE).await;
    let named = replies.values().flat_map(|reply| &reply.cluster.nodes);
    named.for_each(|node| network.learn_unless_told(node));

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
    if awaited.is_empty() { Ok(Roll { nodes, removed }) } else { Err(awaited) }
}

/// The nodes that some store's map has as removed, and none has on its roster.
fn removed<'a>(stores: impl Iterator<Item = &'a Introduction> + Clone) -> BTreeSet<MemberId> {
    let with_maps = stores.filter(|store| store.removed.is_some());
    let mut removed: BTreeSet<_> =
        with_maps.clone().flat_map(|store| store.removed.iter().flatten().copied()).collect();
    with_maps
        .flat_map(|store| &store.cluster.nodes)
        .for_each(|node| _ = removed.remove(&node.id()));
    removed
}

fn first_map(Roll { nodes, removed }: Roll) -> ClusterMap {
    let enrolled = nodes.into_iter().map(|site| (site.member.id(), Enrolment::new(site)));
    let mut map = ClusterMap { version: 1, roster: enrolled.collect(), ..ClusterMap::default() };
    (map.founding, map.moved) = (rand::random(), removed);
    map.keepers = placement::place_keepers(&map);
    map.memberships.insert(Subject::Map, Membership::founding(&map.keepers));
    map
}
