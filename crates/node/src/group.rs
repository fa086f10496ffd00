//! What the map and the shards both ask of their Raft groups.

use bytes::Bytes;
use snapdex_consensus::Group;
use snapdex_protocol::to_node::NotLeader;

/// Commits an entry and returns its index. Entries here are safe to repeat, so an unknown outcome
/// is just another reason to try the next leader. The entry takes its place in the log at once.
pub fn propose(
    group: &Group,
    entry: Bytes,
) -> impl Future<Output = Result<u64, NotLeader>> + use<> {
    let (proposed, group) = (group.propose(entry, None), group.clone());
    async move { proposed.await.map_err(|_| not_leader(&group)) }
}

pub fn not_leader(group: &Group) -> NotLeader {
    NotLeader { hint: group.status().borrow().leader }
}
