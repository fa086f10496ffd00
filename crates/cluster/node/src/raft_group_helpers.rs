//! Helpers for Raft groups, shared by the cluster map and the shards.

use bytes::Bytes;
use snapdex_consensus::{Group, StartMode};
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::to_node::{LogEntryId, NotLeader};
use snapdex_protocol::{CachedMap, MemberId};

/// Commits an entry, and returns its index and term. Entries here are idempotent, so an unknown
/// outcome is treated like `NotLeader`. The entry is queued by this call, before the future is
/// polled.
pub fn propose(
    group: &Group,
    entry: Bytes,
) -> impl Future<Output = Result<LogEntryId, NotLeader>> + use<> {
    let term = group.status().borrow().term;
    let proposed = group.propose(entry, Some(term));
    let group = group.clone();
    async move { proposed.await.map(|index| LogEntryId { index, term }).map_err(|_| not_leader(&group)) }
}

pub fn not_leader(group: &Group) -> NotLeader {
    NotLeader { hint: group.status().borrow().leader }
}

/// How a starting member should join its group, given what the map knows of the group's membership.
pub fn origin(map: &ClusterMap, replica_group: ReplicaGroup) -> StartMode {
    map.memberships.get(&replica_group).cloned().map_or(StartMode::Unknown, StartMode::Joining)
}

/// Keeps the group's target members equal to the map's, until a confirmed map says that `me` has no
/// replica. The map says that only after the group has committed a membership without `me`.
pub async fn follow_target_members(
    group: &Group,
    replica_group: ReplicaGroup,
    me: MemberId,
    maps: &CachedMap,
) {
    let mut changes = maps.subscribe();
    let mut told = Vec::new();
    loop {
        let (map, is_confirmed) = maps.get_with_confirmation();
        if map.member_nodes(replica_group).contains(&me) {
            let target = map.target_members(replica_group);
            if target != told {
                group.set_target_members(&target);
                told = target;
            }
        } else if is_confirmed {
            return;
        }
        let _ = changes.changed().await;
    }
}
