//! Detecting a replica copy that makes no progress, although its node answers.
//!
//! A node may reach the map's leader but not a shard's leader, and then a move to it would never
//! end. A move has no timeout, because shards are large and copying may be throttled. Instead, its
//! node must keep receiving files, or its replica must keep changing. A node that does neither is
//! *excluded* for a while, which cancels the moves to it and sends the next ones elsewhere.

use std::collections::HashMap;
use std::time::Duration;

use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, MoveStage, ReplicaGroup};
use snapdex_protocol::status::{GroupReport, NodeReport, ReplicaReport};

/// Long enough for one chunk of a file to pass the tightest throttle.
const STALL_TIMEOUT: Duration = Duration::from_secs(300);
/// A node that has not even opened the new replica in this time probably has a disk that hangs.
const OPENING_TIMEOUT: Duration = Duration::from_secs(15);
const EXCLUSION_TIME: Duration = Duration::from_secs(60);

/// What the map's leader remembers of the copies that are being made.
#[derive(Default)]
pub struct StalledCopies {
    /// The progress of each copy, and how long it has been unchanged.
    copies: HashMap<(ReplicaGroup, MemberId), (ReplicaCopyProgress, Duration)>,
    /// The excluded nodes, each with the time that it has left.
    excluded: HashMap<MemberId, Duration>,
}

/// Counters that change while a copy makes progress.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ReplicaCopyProgress {
    copied_bytes: u64,
    versions: Option<(u64, u64)>,
    is_open: bool,
}

impl ReplicaCopyProgress {
    fn timeout(self) -> Duration {
        if self.is_open { STALL_TIMEOUT } else { OPENING_TIMEOUT }
    }
}

impl StalledCopies {
    /// Takes a round of reports, which came `passed` after the previous round. Returns the newly
    /// excluded nodes.
    pub fn update(
        &mut self,
        map: &ClusterMap,
        reports: &HashMap<MemberId, NodeReport>,
        passed: Duration,
    ) -> Vec<MemberId> {
        self.excluded.retain(|_, left| left.checked_sub(passed).map(|less| *left = less).is_some());
        let copies = map.moves.iter().filter_map(|(&replica_group, each)| {
            let MoveStage::Copying { to, .. } = each.stage else { return None };
            // Without a leader there is nothing to copy, which is not this node's fault.
            reports.values().find(|report| leads(report, replica_group))?;
            let now = copy_progress(reports.get(&to)?, replica_group);
            let before = self.copies.get(&(replica_group, to)).filter(|(before, _)| *before == now);
            Some((
                (replica_group, to),
                (now, before.map_or(Duration::ZERO, |(_, still)| *still + passed)),
            ))
        });
        self.copies = copies.collect();
        let stalled = self.copies.extract_if(|_, (progress, still)| *still >= progress.timeout());
        let nodes = stalled.map(|((_, node), _)| node);
        nodes.filter(|&node| self.excluded.insert(node, EXCLUSION_TIME).is_none()).collect()
    }

    /// The nodes that must not be given replicas at present.
    pub fn excluded(&self) -> impl Iterator<Item = MemberId> {
        self.excluded.keys().copied()
    }
}

fn replica(report: &NodeReport, replica_group: ReplicaGroup) -> Option<&ReplicaReport> {
    report.replicas.iter().find(|replica| ReplicaGroup::Shard(replica.shard) == replica_group)
}

fn leads(report: &NodeReport, replica_group: ReplicaGroup) -> bool {
    group(report, replica_group).is_some_and(|group| group.leading)
}

fn group(report: &NodeReport, replica_group: ReplicaGroup) -> Option<&GroupReport> {
    match replica_group {
        ReplicaGroup::Map => report.map.as_ref(),
        ReplicaGroup::Shard(_) => replica(report, replica_group).map(|replica| &replica.group),
    }
}

fn copy_progress(report: &NodeReport, replica_group: ReplicaGroup) -> ReplicaCopyProgress {
    let versions = replica(report, replica_group).map(|it| (it.live_versions, it.dead_versions));
    let is_open = group(report, replica_group).is_some();
    ReplicaCopyProgress { copied_bytes: report.copied_bytes, versions, is_open }
}

#[cfg(test)]
mod tests {
    use snapdex_protocol::map::{BootId, ReplicaMove};

    use super::*;

    const LEADER: MemberId = MemberId(1);
    const NEWCOMER: MemberId = MemberId(2);

    /// Runs one round per second, and returns the rounds after which the new node is excluded.
    fn excluded_rounds(seconds: u64, is_led: bool, copied_bytes: impl Fn(u64) -> u64) -> Vec<u64> {
        let stage = MoveStage::Copying { to: NEWCOMER, from: None };
        let moves = [(ReplicaGroup::Map, ReplicaMove { stage, since: 1 })].into();
        let mut map = ClusterMap { moves, ..Default::default() };
        let mut stalls = StalledCopies::default();
        let report = |leading, copied_bytes| NodeReport {
            change_memory_bytes: 0,
            memory_bytes: 0,
            boot: BootId(0),
            map: Some(GroupReport { leading, ..Default::default() }),
            map_version: 1,
            disk: Default::default(),
            copied_bytes,
            unusable_shards: Vec::new(),
            map_group_nonce: None,
            awaited_witnesses: Vec::new(),
            http: String::new(),
            replicas: Vec::new(),
        };
        let is_resting = |&at: &u64| {
            let reports =
                [(LEADER, report(is_led, 0)), (NEWCOMER, report(false, copied_bytes(at)))];
            if stalls.update(&map, &reports.into(), Duration::from_secs(1)) == [NEWCOMER] {
                map.moves.clear();
            }
            stalls.excluded().eq([NEWCOMER])
        };
        (0..seconds).filter(is_resting).collect()
    }

    #[test]
    fn a_node_whose_copy_stands_still_rests_and_is_then_tried_again() {
        let began = 10 + STALL_TIMEOUT.as_secs();
        assert_eq!(
            excluded_rounds(1000, true, |at| at.min(10)),
            Vec::from_iter(began..=began + EXCLUSION_TIME.as_secs())
        );
    }

    #[test]
    fn a_copy_may_be_as_slow_as_it_likes_or_wait_for_a_leader() {
        assert!(excluded_rounds(5000, true, |at| at / (STALL_TIMEOUT.as_secs() - 1)).is_empty());
        assert!(excluded_rounds(5000, false, |_| 0).is_empty());
    }
}
