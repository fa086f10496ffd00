//! Tells a Raft group that is electing a leader from one that cannot.
//!
//! When a node is lost, the groups that it led have no leader for a second or two. Requests wait for
//! the election and then succeed, so the status waits for it too, and does not raise an alarm. It
//! never assumes the outcome: a group that still has no leader after [`ELECTION_WAIT`] is red.

use std::time::Duration;

use snapdex_protocol::status::{ClusterStatus, GroupReport, MemberStatus};
use tokio::time::{Instant, sleep};

const ELECTION_WAIT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, PartialEq, Eq)]
enum Leadership {
    Led,
    /// Most of the voters answer and vote.
    Electing,
    /// Most of the voters answer, but too few vote, as after a restart.
    Rejoining,
    /// Too few answer for any majority.
    Outnumbered,
}

impl Leadership {
    /// Judges a group by the reports of those of its members that answered.
    fn of(reports: &[&GroupReport]) -> Leadership {
        let voters = reports.iter().map(|report| report.membership.voters.len()).max();
        let majority = voters.unwrap_or(0) / 2 + 1;
        if reports.iter().any(|report| report.leading) {
            Leadership::Led
        } else if reports.iter().filter(|report| report.voting).count() >= majority {
            Leadership::Electing
        } else if reports.len() >= majority {
            Leadership::Rejoining
        } else {
            Leadership::Outnumbered
        }
    }
}

/// Polls until `is_electing` is false or [`ELECTION_WAIT`] has passed, and returns the last result.
pub async fn after_elections<T, F: Future<Output = T>>(
    poll: impl Fn() -> F,
    is_electing: impl Fn(&T) -> bool,
) -> T {
    let deadline = Instant::now() + ELECTION_WAIT;
    loop {
        let result = poll().await;
        if !is_electing(&result) || Instant::now() >= deadline {
            return result;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Whether a node is silent, and every group of the nodes either has a leader or is electing one.
pub fn are_replacing_a_leader(status: &ClusterStatus) -> bool {
    let leaderless: Vec<_> = of_nodes(status).filter(|it| *it != Leadership::Led).collect();
    status.nodes.iter().any(|node| !node.up)
        && !leaderless.is_empty()
        && leaderless.iter().all(|it| *it == Leadership::Electing)
}

/// Whether some group has enough members up, but they may be waiting for one that is not. Only then
/// can `snapdex vouch` help.
pub fn await_a_silent_member(status: &ClusterStatus) -> bool {
    let stores = reports_of(&status.stores);
    let stores_wait = match Leadership::of(&stores) {
        // A store keeps its promise to a silent partner. The nodes have a witness, and need not.
        Leadership::Electing => stores.iter().any(|store| store.paired),
        Leadership::Rejoining => true,
        Leadership::Led | Leadership::Outnumbered => false,
    };
    stores_wait || of_nodes(status).any(|it| it == Leadership::Rejoining)
}

/// The map's group, and each shard's.
fn of_nodes(status: &ClusterStatus) -> impl Iterator<Item = Leadership> {
    let shards = status.indexes.iter().flat_map(|index| &index.shards).map(|shard| {
        let reports = shard.replicas.iter().filter_map(|replica| replica.report.as_ref());
        Leadership::of(&Vec::from_iter(reports.map(|report| &report.group)))
    });
    shards.chain([Leadership::of(&reports_of(&status.nodes))])
}

fn reports_of(members: &[MemberStatus]) -> Vec<&GroupReport> {
    members.iter().filter_map(|member| member.group.as_ref()).collect()
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use snapdex_protocol::{MemberId, Membership};

    use super::*;

    #[test]
    fn a_group_of_three_is_judged_by_the_members_that_answer() {
        let membership = Membership::initial(&["a", "b", "c"].map(MemberId::of));
        let restarted = GroupReport { membership, ..GroupReport::default() };
        let follower = GroupReport { voting: true, ..restarted.clone() };
        let leader = GroupReport { leading: true, ..follower.clone() };
        assert_eq!(Leadership::of(&[&follower, &leader]), Leadership::Led);
        assert_eq!(Leadership::of(&[&follower, &follower]), Leadership::Electing);
        assert_eq!(Leadership::of(&[&follower, &restarted]), Leadership::Rejoining);
        assert_eq!(Leadership::of(&[&follower]), Leadership::Outnumbered);
        assert_eq!(Leadership::of(&[]), Leadership::Outnumbered);
    }

    #[tokio::test(start_paused = true)]
    async fn an_election_is_waited_for_but_not_for_ever() {
        for (election_seconds, wait_seconds) in [(0, 0), (2, 2), (60, 3)] {
            let start = Instant::now();
            let poll = || ready(start.elapsed().as_secs());
            let waited = after_elections(poll, |&seconds| seconds < election_seconds).await;
            assert_eq!(waited, wait_seconds);
        }
    }
}
