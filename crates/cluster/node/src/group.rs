//! What the map and the shards both ask of their Raft groups.

use std::sync::Arc;

use bytes::Bytes;
use snapdex_consensus::{Group, Origin};
use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, Subject};
use snapdex_protocol::to_node::{Logged, NotLeader};
use tokio::sync::watch;

/// Commits an entry and returns its place. Entries here are safe to repeat, so an unknown outcome
/// is just another reason to try the next leader. The entry takes its place in the log at once.
pub fn propose(
    group: &Group,
    entry: Bytes,
) -> impl Future<Output = Result<Logged, NotLeader>> + use<> {
    let term = group.status().borrow().term;
    let proposed = group.propose(entry, Some(term));
    let group = group.clone();
    async move { proposed.await.map(|index| Logged { index, term }).map_err(|_| not_leader(&group)) }
}

pub fn not_leader(group: &Group) -> NotLeader {
    NotLeader { hint: group.status().borrow().leader }
}

/// What a member that starts can be told of its group's past.
pub fn origin(map: &ClusterMap, subject: Subject) -> Origin {
    map.memberships.get(&subject).cloned().map_or(Origin::Unknown, Origin::Joining)
}

/// Tells the group which members the map wants it to have, until the map says that `me` has no
/// replica. That it says only once the group has committed a membership without this one.
pub async fn aim_while_hosted(
    group: &Group,
    subject: Subject,
    me: MemberId,
    mut maps: watch::Receiver<Arc<ClusterMap>>,
) {
    let mut told = Vec::new();
    loop {
        let map = maps.borrow_and_update().clone();
        if !map.hosts(subject).contains(&me) {
            return;
        }
        let aim = map.aim(subject);
        if aim != told {
            group.aim_for(&aim);
            told = aim;
        }
        if maps.changed().await.is_err() {
            return;
        }
    }
}
