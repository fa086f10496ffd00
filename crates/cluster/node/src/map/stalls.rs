//! Noticing a copy that stands still, although its node answers.
//!
//! A node may hear the map's leader and not a shard's, and then a move to it would never end. How
//! long a move should take nobody knows, since shards are large and copying may be throttled. So it is
//! not timed, only watched: its node must keep receiving files, or its replica keep changing. A node
//! that does neither *rests* for a while, which calls off the moves to it and sends the next elsewhere.

use std::collections::HashMap;
use std::time::Duration;

use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, Stage, Subject};
use snapdex_protocol::status::{NodeReport, ReplicaReport};

/// Long enough for a piece of a file to get its turn under the tightest throttle.
const STALL: Duration = Duration::from_secs(300);
const REST: Duration = Duration::from_secs(60);

/// What the map's leader remembers of the copies that are being made.
#[derive(Default)]
pub struct Stalls {
    /// How far each had got, and for how long it has been there.
    copies: HashMap<(Subject, MemberId), (Headway, Duration)>,
    /// With the time that each has left.
    resting: HashMap<MemberId, Duration>,
}

/// Figures that change when a copy is getting anywhere.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Headway {
    copied_bytes: u64,
    versions: Option<(u64, u64)>,
}

impl Stalls {
    /// Takes in a round of reports, which came `passed` after the last. Returns the nodes that now
    /// begin to rest.
    pub fn update(
        &mut self,
        map: &ClusterMap,
        reports: &HashMap<MemberId, NodeReport>,
        passed: Duration,
    ) -> Vec<MemberId> {
        self.resting.retain(|_, left| left.checked_sub(passed).map(|less| *left = less).is_some());
        let copies = map.moves.iter().filter_map(|(&subject, each)| {
            let Stage::Copying { to, .. } = each.stage else { return None };
            // Without a leader there is nothing to be had, which is no fault of this node's.
            reports.values().find(|report| leads(report, subject))?;
            let now = headway(reports.get(&to)?, subject);
            let before = self.copies.get(&(subject, to)).filter(|(before, _)| *before == now);
            Some((
                (subject, to),
                (now, before.map_or(Duration::ZERO, |(_, still)| *still + passed)),
            ))
        });
        self.copies = copies.collect();
        let stalled = self.copies.extract_if(|_, (_, still)| *still >= STALL);
        let nodes = stalled.map(|((_, node), _)| node);
        nodes.filter(|&node| self.resting.insert(node, REST).is_none()).collect()
    }

    /// The nodes that are to be given nothing just now.
    pub fn resting(&self) -> impl Iterator<Item = MemberId> {
        self.resting.keys().copied()
    }
}

fn replica(report: &NodeReport, subject: Subject) -> Option<&ReplicaReport> {
    report.replicas.iter().find(|replica| Subject::Shard(replica.shard) == subject)
}

fn leads(report: &NodeReport, subject: Subject) -> bool {
    let group = match subject {
        Subject::Map => report.map.as_ref(),
        Subject::Shard(_) => replica(report, subject).map(|replica| &replica.group),
    };
    group.is_some_and(|group| group.leading)
}

fn headway(report: &NodeReport, subject: Subject) -> Headway {
    let versions = replica(report, subject).map(|it| (it.live_versions, it.dead_versions));
    Headway { copied_bytes: report.copied_bytes, versions }
}

#[cfg(test)]
mod tests {
    use snapdex_protocol::map::{Boot, Move};
    use snapdex_protocol::status::GroupReport;

    use super::*;

    const LEADER: MemberId = MemberId(1);
    const NEWCOMER: MemberId = MemberId(2);

    /// Runs a round a second, and returns those after which the newcomer is resting.
    fn rests(seconds: u64, is_led: bool, copied_bytes: impl Fn(u64) -> u64) -> Vec<u64> {
        let stage = Stage::Copying { to: NEWCOMER, from: None };
        let moves = [(Subject::Map, Move { stage, since: 1 })].into();
        let mut map = ClusterMap { moves, ..Default::default() };
        let mut stalls = Stalls::default();
        let report = |leading, copied_bytes| NodeReport {
            boot: Boot(0),
            map: Some(GroupReport { leading, ..Default::default() }),
            map_version: 1,
            disk: Default::default(),
            copied_bytes,
            replicas: Vec::new(),
        };
        let is_resting = |&at: &u64| {
            let reports =
                [(LEADER, report(is_led, 0)), (NEWCOMER, report(false, copied_bytes(at)))];
            if stalls.update(&map, &reports.into(), Duration::from_secs(1)) == [NEWCOMER] {
                map.moves.clear();
            }
            stalls.resting().eq([NEWCOMER])
        };
        (0..seconds).filter(is_resting).collect()
    }

    #[test]
    fn a_node_whose_copy_stands_still_rests_and_is_then_tried_again() {
        let began = 10 + STALL.as_secs();
        assert_eq!(
            rests(1000, true, |at| at.min(10)),
            Vec::from_iter(began..=began + REST.as_secs())
        );
    }

    #[test]
    fn a_copy_may_be_as_slow_as_it_likes_or_wait_for_a_leader() {
        assert!(rests(5000, true, |at| at / (STALL.as_secs() - 1)).is_empty());
        assert!(rests(5000, false, |_| 0).is_empty());
    }
}
