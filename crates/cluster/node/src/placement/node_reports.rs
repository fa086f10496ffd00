//! What the nodes have just reported, as far as placement needs it.

use std::collections::{HashMap, HashSet};

use snapdex_mvcc::Position;
use snapdex_protocol::map::{ReplicaGroup, ReplicaMove};
use snapdex_protocol::status::{DiskReport, DiskState, GroupReport, NodeReport};
use snapdex_protocol::{MemberId, Membership};

use super::room::DiskRoom;

/// One round of reports.
#[derive(Default)]
pub struct NodeReports {
    /// The version of the map that each node has, of those that answered.
    pub(super) versions: HashMap<MemberId, u64>,
    /// The nodes that answered, but whose disks are not healthy.
    pub(super) bad_disks: HashMap<MemberId, DiskState>,
    /// The nodes that have so little space that their replicas abstain, unless most have.
    pub(super) exhausted: HashSet<MemberId>,
    /// The space of the nodes that reported on their disks.
    pub(super) rooms: HashMap<MemberId, DiskRoom>,
    /// Nodes that have been silent for a while but are not being replaced yet, or to which a copy
    /// has recently stalled.
    pub avoided: HashSet<MemberId>,
    /// The move of the map's own voters, as the epoch's holder has saved it.
    pub witnessed_move: Option<ReplicaMove>,
    pub(super) groups: HashMap<ReplicaGroup, ReplicaReportsSummary>,
}

/// A summary of the reports of one group's replicas.
#[derive(Default)]
pub(super) struct ReplicaReportsSummary {
    /// The latest membership that any replica knows to be committed.
    pub membership: Membership,
    pub leader: Option<MemberId>,
    /// The highest term of any replica, and whether that term's leader has no membership change
    /// pending.
    pub settled: (u64, bool),
    /// The replicas that vote and can answer searches, each with its position in the feed.
    pub in_sync: Vec<(MemberId, Position)>,
    /// The highest position of the previous round. Reports are not simultaneous, so under writes no
    /// replica would appear to have caught up with this round's highest.
    pub previous_position: Option<Position>,
    /// The size of the largest replica's files.
    pub disk_bytes: u64,
}

impl NodeReports {
    /// Summarises `reports` and `disks`. `last` is the previous round.
    pub fn new(
        reports: &HashMap<MemberId, NodeReport>,
        disks: &HashMap<MemberId, DiskReport>,
        last: &NodeReports,
    ) -> NodeReports {
        let mut node_reports = NodeReports::default();
        for (&node, report) in reports {
            node_reports.versions.insert(node, report.map_version);
            node_reports
                .bad_disks
                .extend((report.disk != DiskState::Healthy).then_some((node, report.disk)));
            if report.disk == DiskState::Low
                && !report.replicas.is_empty()
                && report.replicas.iter().all(|replica| !replica.group.voting)
            {
                node_reports.exhausted.insert(node);
            }
            if let Some(disk) = disks.get(&node) {
                let spare_bytes = disk.free_bytes.saturating_sub(disk.reserve_bytes);
                let held_bytes = report.replicas.iter().map(|replica| replica.disk_bytes).sum();
                node_reports.rooms.insert(node, DiskRoom { spare_bytes, held_bytes });
            }
            if let Some(group) = &report.map {
                node_reports.note(ReplicaGroup::Map, node, group, Some(Position(0)));
            }
            for replica in &report.replicas {
                let position = (replica.ready && !replica.failed).then_some(replica.position);
                let replica_group = ReplicaGroup::Shard(replica.shard);
                node_reports.note(replica_group, node, &replica.group, position);
                let group = node_reports.groups.entry(replica_group).or_default();
                group.disk_bytes = group.disk_bytes.max(replica.disk_bytes);
            }
        }
        // There would be nowhere to move their replicas to, and the map needs its voters to drop an index.
        if 2 * node_reports.exhausted.len() >= reports.len() {
            node_reports.exhausted.clear();
        }
        for (replica_group, group) in &mut node_reports.groups {
            let earlier =
                last.groups.get(replica_group).into_iter().flat_map(|group| &group.in_sync);
            group.previous_position = earlier.map(|&(_, position)| position).max();
        }
        node_reports
    }

    /// Whether the node answered, and its disk has neither failed nor run out of space.
    pub fn is_up(&self, node: MemberId) -> bool {
        self.versions.contains_key(&node)
            && !self.exhausted.contains(&node)
            && self.bad_disks.get(&node) != Some(&DiskState::Failed)
    }

    /// Whether the node is known to be unable to take more replicas at present.
    pub(super) fn is_unfit_target(&self, node: MemberId) -> bool {
        self.bad_disks.contains_key(&node) || self.avoided.contains(&node)
    }

    /// Whether the node cannot go on receiving a replica of the group.
    pub(super) fn cannot_receive(&self, node: MemberId, replica_group: ReplicaGroup) -> bool {
        let is_running_out = self.rooms.get(&node).is_some_and(|room| room.is_running_out());
        self.is_unfit_target(node) || (is_running_out && self.disk_bytes(replica_group) > 0)
    }

    /// What a new replica of the group would take. The map's is negligible.
    pub(super) fn disk_bytes(&self, replica_group: ReplicaGroup) -> u64 {
        self.groups.get(&replica_group).map_or(0, |group| group.disk_bytes)
    }

    /// Whether every node that answered has this version of the map, or a later one.
    pub(super) fn all_know(&self, version: u64) -> bool {
        self.versions.values().all(|&known| known >= version)
    }

    /// Whether the group has a leader whose replica can be copied.
    pub(super) fn is_movable(&self, replica_group: ReplicaGroup) -> bool {
        let is_led = |group: &ReplicaReportsSummary| {
            group.in_sync.iter().any(|&(node, _)| group.leader == Some(node))
        };
        self.groups.get(&replica_group).is_some_and(is_led)
    }

    /// Whether the group's committed membership is also the one in force.
    pub(super) fn is_settled(&self, replica_group: ReplicaGroup) -> bool {
        self.groups.get(&replica_group).is_some_and(|group| group.settled.1)
    }

    /// Whether the node's replica votes and has caught up with the feed.
    pub(super) fn has_caught_up(&self, replica_group: ReplicaGroup, node: MemberId) -> bool {
        self.groups.get(&replica_group).is_some_and(
            |ReplicaReportsSummary { membership, in_sync, previous_position, .. }| {
                let is_level = |position| {
                    previous_position.is_some_and(|previous_position| position >= previous_position)
                };
                membership.voters.contains(&node)
                    && in_sync.iter().any(|&(each, position)| each == node && is_level(position))
            },
        )
    }

    fn note(
        &mut self,
        replica_group: ReplicaGroup,
        node: MemberId,
        part: &GroupReport,
        at: Option<Position>,
    ) {
        let has_failed = self.bad_disks.get(&node) == Some(&DiskState::Failed);
        let is_catching_up = !part.voting && !part.leading && !self.bad_disks.contains_key(&node);
        let group = self.groups.entry(replica_group).or_default();
        // A replica that has not recovered may be of an abandoned history. No log could reach the
        // entry of its membership, and every replica would wait for that after its next start.
        if (part.voting || part.leading) && part.membership.index > group.membership.index {
            group.membership = part.membership.clone();
        }
        // A node whose disk failed as it stood for election keeps a term that nobody else has heard of.
        // So may a member that was removed while it recovered, since a witness gives it a new term.
        if !has_failed && !is_catching_up {
            group.settled = group.settled.max((part.term, part.settled));
        }
        if part.leading {
            group.leader = Some(node);
        }
        group.in_sync.extend(at.filter(|_| part.voting).map(|position| (node, position)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_term_of_a_node_whose_disk_has_failed_unsettles_no_group() {
        let is_settled = |disk| {
            let mut reports = NodeReports::default();
            let leader =
                GroupReport { term: 1, leading: true, settled: true, ..Default::default() };
            let candidate = GroupReport { term: 2, ..Default::default() };
            reports.bad_disks.insert(MemberId::of("candidate"), disk);
            reports.note(ReplicaGroup::Map, MemberId::of("leader"), &leader, None);
            reports.note(ReplicaGroup::Map, MemberId::of("candidate"), &candidate, None);
            reports.is_settled(ReplicaGroup::Map)
        };
        assert!(is_settled(DiskState::Failed));
        assert!(!is_settled(DiskState::Low));
    }

    #[test]
    fn nor_does_the_term_of_a_member_that_is_recovering() {
        let mut reports = NodeReports::default();
        let leader = GroupReport {
            term: 1,
            leading: true,
            voting: true,
            settled: true,
            ..Default::default()
        };
        let removed = GroupReport { term: 2, ..Default::default() };
        reports.note(ReplicaGroup::Map, MemberId::of("leader"), &leader, None);
        reports.note(ReplicaGroup::Map, MemberId::of("removed"), &removed, None);
        assert!(reports.is_settled(ReplicaGroup::Map));
    }

    #[test]
    fn the_membership_of_a_replica_that_has_not_recovered_is_not_believed() {
        let report = |voting, index| GroupReport {
            voting,
            membership: Membership { index, ..Default::default() },
            ..Default::default()
        };
        let mut reports = NodeReports::default();
        reports.note(ReplicaGroup::Map, MemberId::of("live"), &report(true, 5), None);
        reports.note(ReplicaGroup::Map, MemberId::of("abandoned"), &report(false, 90), None);
        assert_eq!(reports.groups[&ReplicaGroup::Map].membership.index, 5);
    }
}
