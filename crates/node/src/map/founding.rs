//! Making a cluster's first map.
//!
//! A node with no map is either in a new cluster, or has been emptied in an old one whose nodes may
//! by now be quite others than its command names. To make a second map there would be to make a second
//! cluster under the same name. So it asks everybody that it has heard of, and everybody that they
//! have, the stores among them, which never change and remember the roster. Only if all answer, and no
//! node has a map, is the cluster new. Then the first of them by name makes one, and the rest copy it.

use std::sync::Arc;
use std::time::Duration;

use snapdex_protocol::directory::{Directory, Introduce};
use snapdex_protocol::map::{ClusterMap, Enrolment, Site, Subject};
use snapdex_protocol::{MemberId, Membership, Network};
use tokio::time::{Instant, sleep};

use crate::placement;

const PATIENCE: Duration = Duration::from_secs(1);
/// Every node asks every other, so in a large cluster they ask less often.
const PAUSE_PER_NODE: Duration = Duration::from_millis(10);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// Returns once this node has a map, whoever made it.
pub async fn found_if_new(directory: &Directory, me: MemberId) {
    let mut next_complaint = Instant::now() + COMPLAINT_INTERVAL;
    while directory.map.get().is_blank() {
        match roll_call(&directory.network).await {
            Ok(nodes) if nodes.first().is_some_and(|first| first.member.id() == me) => {
                tracing::info!("no node has a map, so the cluster is new");
                directory.map.offer(Arc::new(first_map(nodes)));
            }
            Err(awaited) if Instant::now() >= next_complaint => {
                tracing::warn!("this node has no map, and waits for {}", awaited.join(", "));
                next_complaint += COMPLAINT_INTERVAL;
            }
            _ => sleep(PAUSE_PER_NODE * directory.network.nodes().len() as u32).await,
        }
    }
}

/// Every node, by name, if all are new; or else the members that have not shown that.
async fn roll_call(network: &Network) -> Result<Vec<Site>, Vec<String>> {
    let stores = &network.cluster().stores;
    let asked = [&network.nodes()[..], stores].concat();
    let mut replies = network.survey(&asked, &Introduce, PATIENCE).await;
    let named = replies.values().flat_map(|reply| &reply.cluster.nodes);
    named.for_each(|node| network.learn_unless_told(node));

    let silent = stores.iter().filter(|store| !replies.contains_key(&store.id()));
    let (mut nodes, mut awaited): (_, Vec<_>) = (vec![], silent.map(|s| s.name.clone()).collect());
    for node in network.nodes() {
        match replies.remove(&node.id()).and_then(|reply| reply.newcomer) {
            Some(newcomer) => nodes.push(newcomer),
            None => awaited.push(node.name),
        }
    }
    if awaited.is_empty() { Ok(nodes) } else { Err(awaited) }
}

fn first_map(nodes: Vec<Site>) -> ClusterMap {
    let enrolled = nodes.into_iter().map(|site| (site.member.id(), Enrolment::new(site)));
    let mut map = ClusterMap { version: 1, roster: enrolled.collect(), ..ClusterMap::default() };
    map.keepers = placement::place_keepers(&map);
    map.memberships.insert(Subject::Map, Membership::founding(&map.keepers));
    map
}
