//! Helpers for Raft groups, shared by the cluster map and the shards.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdex_consensus::{Group, StartMode, Status};
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::status::RejoinObstacle;
use snapdex_protocol::to_node::{LogEntryId, NotLeader};
use snapdex_protocol::{CachedMap, MemberId, Network};
use tokio::time::sleep;

/// Members whose histories are tied give way one after another, this many checks apart.
const CHECKS_PER_TURN: usize = 10;
const TIE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CONSENT_PAUSE: Duration = Duration::from_millis(100);

/// What a member has learnt of its own history from the database. It decides when the member gives
/// way in a tie.
pub enum Standing {
    /// Its state does not match the database's, so it gives way at once.
    Failed,
    /// Nothing is known.
    Unproven,
    /// Its log has been found to hold all that the database relies on, so it is among the last.
    Attested,
}

/// Commits an entry, and returns its index and term. Entries here are idempotent, so an unknown
/// outcome is treated like `NotLeader`. The entry is queued by this call, before the future is
/// polled.
pub fn propose(
    group: &Group,
    entry: Bytes,
) -> impl Future<Output = Result<LogEntryId, NotLeader>> + use<> {
    let term = group.status().borrow().term;
    let proposed = group.propose_when_polled(entry, Some(term));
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

/// Tells the group the map's target members, and the membership that the map knows, until a confirmed
/// map says that `me` has no replica. The map says that only after the group has committed a
/// membership without `me`. A new target takes effect only once `consents` is true of a map that has it.
pub async fn follow_target_members<F: Future<Output = bool>>(
    group: &Group,
    replica_group: ReplicaGroup,
    me: MemberId,
    maps: &CachedMap,
    consents: impl Fn(Arc<ClusterMap>) -> F,
) {
    let mut changes = maps.subscribe();
    let mut told = Vec::new();
    loop {
        let (map, is_confirmed) = maps.get_with_confirmation();
        if map.member_nodes(replica_group).contains(&me) {
            if let Some(known) = map.memberships.get(&replica_group) {
                group.hear_of_membership(known.clone());
            }
            let target = map.target_members(replica_group);
            if target != told {
                // With the old target, this member would undo another leader's changes if it came to lead.
                told.clear();
                group.set_target_members(&told);
                if !consents(map).await {
                    sleep(CONSENT_PAUSE).await;
                    continue;
                }
                if maps.get().target_members(replica_group) == target {
                    group.set_target_members(&target);
                    told = target;
                }
            }
        } else if is_confirmed {
            return;
        }
        let _ = changes.changed().await;
    }
}

/// Waits until `me` must give up its log and its checkpoint, because they are of another history.
///
/// Usually a majority says so. But a group of two has none for either side, and a larger one may be
/// tied too. The map and the shards can be recomputed, so they do not wait for an operator as the
/// stores do: if all the members are up, they give way in turn until the rest agree. Those that
/// have just started go first, unless their `standing` says otherwise. That comes from the
/// database, so no turn passes while it cannot testify. If the wrong history is left,
/// its indexes are lost and rebuilt.
pub async fn wait_to_give_way<F: Future<Output = bool>>(
    group: &Group,
    replica_group: ReplicaGroup,
    me: MemberId,
    maps: &CachedMap,
    network: &Network,
    standing: impl Fn() -> Standing,
    is_witness_up: impl Fn() -> F,
) {
    let is_tied = |status: &Status| status.obstacle == Some(RejoinObstacle::RivalHistories);
    let loses_tie = async {
        let mut statuses = group.status();
        let mut checks = 0;
        while let Ok(status) = statuses.wait_for(is_tied).await.map(|status| *status) {
            let mut members = maps.get().target_members(replica_group);
            members.sort();
            let rank = members.partition_point(|&member| member < me);
            let turn = match standing() {
                Standing::Failed => 0,
                Standing::Unproven if !status.voting => 1 + rank,
                Standing::Unproven | Standing::Attested => 1 + rank + members.len(),
            };
            if checks > 0 && checks >= turn * CHECKS_PER_TURN {
                return;
            }
            sleep(TIE_CHECK_INTERVAL).await;
            let are_all_up = members.iter().all(|&member| member == me || !network.is_down(member));
            let is_due = are_all_up && is_witness_up().await;
            checks = if is_due && is_tied(&statuses.borrow()) { checks + 1 } else { 0 };
        }
        std::future::pending().await
    };
    tokio::select! {
        () = group.found_foreign() => {}
        () = loses_tie => {}
    }
}
