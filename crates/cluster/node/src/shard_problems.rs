//! Why a shard cannot take commits or answer searches, although its nodes are up or it has a leader.

use std::collections::{BTreeMap, HashMap};

use snapdex_protocol::disk_shortage::{DiskShortage, RefusedRows};
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::status::{
    ClusterProblem, DiskReport, Health, IndexStatus, ProblemKind, ReplicaReport, ShardStatus,
};
use snapdex_protocol::{MemberId, Network};

const ADVICE: &str = "Make room, add a node, delete rows, release pins or drop an index.";

/// One shard, and what its nodes have reported.
struct ShardReports<'a> {
    index: &'a IndexStatus,
    status: &'a ShardStatus,
    nodes: &'a [MemberId],
    disks: &'a HashMap<MemberId, DiskReport>,
    network: &'a Network,
}

/// The problems of the shards of `indexes`, which are those in `map`. None is listed twice.
pub fn list(
    indexes: &[IndexStatus],
    map: &ClusterMap,
    disks: &HashMap<MemberId, DiskReport>,
    network: &Network,
) -> impl Iterator<Item = ClusterProblem> + use<> {
    let mut problems = BTreeMap::new();
    for index in indexes {
        for (status, nodes) in index.shards.iter().zip(&map.routings[&index.generation].shards) {
            let shard = ShardReports { index, status, nodes, disks, network };
            let found = [
                shard.refuses_rows(),
                shard.cannot_apply(),
                shard.cannot_copy(),
                shard.cannot_commit(),
            ];
            problems.extend(found.into_iter().flatten().map(|it| (it.message.clone(), it)));
        }
    }
    problems.into_values()
}

impl ShardReports<'_> {
    fn refuses_rows(&self) -> Option<ClusterProblem> {
        let needs_copy = |node| self.report(node).is_some_and(|it| it.needs_copy);
        let DiskShortage { refused, nodes } = DiskShortage::of(self.nodes, self.disks, needs_copy)?;
        let (health, rows) = match refused {
            RefusedRows::All => (Health::Red, "new rows"),
            RefusedRows::Bulk => (Health::Yellow, "builds and large transactions"),
        };
        self.problem(ProblemKind::Disk, health, &nodes, |nodes| {
            format!("refuses {rows}, for want of disk space on {nodes}. {ADVICE}")
        })
    }

    fn cannot_apply(&self) -> Option<ClusterProblem> {
        let answering = self.nodes_where(|it| it.lacks_room.is_none() && !it.needs_copy);
        let (health, effect) = match answering.is_empty() && self.index.build.is_none() {
            true => (Health::Red, "cannot be searched"),
            false => (Health::Yellow, "is behind"),
        };
        let nodes = self.nodes_where(|it| it.lacks_room.is_some());
        self.problem(ProblemKind::Disk, health, &nodes, |nodes| {
            format!("{effect}, for want of disk space for its latest changes on {nodes}. {ADVICE}")
        })
    }

    fn cannot_copy(&self) -> Option<ClusterProblem> {
        let copy_bytes = self.leader()?.disk_bytes;
        let mut nodes = self.nodes_where(|it| it.needs_copy);
        // The space of a copy that is under way is part of the reserve.
        nodes.retain(|node| {
            self.disks.get(node).is_some_and(|disk| {
                disk.reserved_bytes == 0 && disk.free_bytes < disk.reserve_bytes + copy_bytes
            })
        });
        self.problem(ProblemKind::Disk, Health::Yellow, &nodes, |nodes| {
            format!("must be copied to {nodes}, but there is no disk space for that. {ADVICE}")
        })
    }

    /// A replica that waits for a copy answers its leader's heartbeats, but takes no entries.
    fn cannot_commit(&self) -> Option<ClusterProblem> {
        let voters = &self.leader()?.group.membership.voters;
        let reports = voters.iter().filter_map(|&node| Some((node, self.report(node)?)));
        let (copying, others): (Vec<_>, Vec<_>) = reports.partition(|(_, it)| it.needs_copy);
        if others.len() > voters.len() / 2 {
            return None;
        }
        let nodes = Vec::from_iter(copying.into_iter().map(|(node, _)| node));
        self.problem(ProblemKind::Down, Health::Red, &nodes, |nodes| {
            format!(
                "takes no commits until a shard has been copied to {nodes}, since too few of its \
                 other replicas are up. Start the nodes that are down, or raise --copy-rate."
            )
        })
    }

    fn report(&self, node: MemberId) -> Option<&ReplicaReport> {
        self.status.replicas.iter().find(|it| MemberId::of(&it.node) == node)?.report.as_ref()
    }

    fn leader(&self) -> Option<&ReplicaReport> {
        self.report(MemberId::of(self.status.leader.as_ref()?))
    }

    fn nodes_where(&self, holds: impl Fn(&ReplicaReport) -> bool) -> Vec<MemberId> {
        self.nodes.iter().copied().filter(|&node| self.report(node).is_some_and(&holds)).collect()
    }

    /// The problem of `nodes`, if there are any. `describe` is given their names.
    fn problem(
        &self,
        kind: ProblemKind,
        health: Health,
        nodes: &[MemberId],
        describe: impl FnOnce(&str) -> String,
    ) -> Option<ClusterProblem> {
        nodes.first()?;
        let mut members = Vec::from_iter(nodes.iter().map(|&node| self.network.name_of(node)));
        members.sort();
        let message = format!("Index {} {}", self.index.name, describe(&members.join(", ")));
        Some(ClusterProblem { kind, members, health, message })
    }
}
