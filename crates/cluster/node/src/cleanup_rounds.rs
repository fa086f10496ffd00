//! The rounds in which a node asks every member to clean up, on behalf of operators.

use std::collections::BTreeSet;
use std::time::Duration;

use snapdex_mvcc::Position;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::maintenance::{CLEANUP_ROUND, CleanUp};
use snapdex_protocol::{Cluster, Network};

use crate::coalesced_poll::CoalescedPoll;

/// How long a process that is up may take to answer, beyond the length of a round.
const REPLY_SLACK: Duration = Duration::from_secs(3);
/// The least time between the starts of two rounds of cleanup.
const CLEANUP_INTERVAL: Duration = Duration::from_millis(500);

/// How far the members have got with a cleanup.
pub struct CleanupRound {
    pub is_done: bool,
    pub removable_versions: u64,
    pub absent: Vec<String>,
    /// The members that cannot do all of the work now.
    pub stuck: BTreeSet<String>,
}

/// Starts the rounds in which every member is asked to clean up. All waiting operators share one
/// round, which uses the latest horizon that any of them wants.
pub fn start_cleanup_rounds(
    discovery: NodeDiscovery,
    network: Network,
) -> CoalescedPoll<CleanupRound, Option<Position>> {
    CoalescedPoll::start_with(CLEANUP_INTERVAL, move |through| {
        let Cluster { stores, nodes, .. } = discovery.cluster();
        let mut members = [stores, nodes].concat();
        let network = network.clone();
        async move {
            let replies =
                network.call_all(&members, &CleanUp { through }, CLEANUP_ROUND + REPLY_SLACK).await;
            let stuck = replies.iter().filter(|(_, reply)| reply.is_stuck);
            let stuck = stuck.map(|(&member, _)| network.name_of(member)).collect();
            members.retain(|member| !replies.contains_key(&member.id()));
            let busy = || replies.values().filter(|reply| !reply.done);
            CleanupRound {
                is_done: busy().next().is_none(),
                removable_versions: busy().map(|reply| reply.removable_versions).sum(),
                absent: members.into_iter().map(|member| member.name).collect(),
                stuck,
            }
        }
    })
}
