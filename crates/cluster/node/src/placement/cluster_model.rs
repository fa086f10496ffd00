//! The planner's model of the cluster. Nodes are numbered by their index in `hosts`, replicas are
//! counted per node, and moves in progress count as finished.

use std::collections::HashMap;

use snapdex_protocol::MemberId;
use snapdex_protocol::map::{ClusterMap, DesiredNodeState, MoveStage, ReplicaGroup, RosterEntry};

use super::NodeReports;
use super::room::DiskRoom;

/// The map is replicated on this many nodes, if the cluster has that many.
pub const MAP_VOTERS: usize = 5;

pub struct ClusterModel {
    /// The roster, by name.
    pub hosts: Vec<NodeModel>,
    /// The map's own group, and then each generation.
    pub indexes: Vec<IndexPlacement>,
    /// How many shard replicas each node has, over all generations.
    pub loads: Vec<i32>,
}

/// A node.
pub struct NodeModel {
    pub node: MemberId,
    /// Nodes with no zone are each in one of their own.
    pub zone: usize,
    pub condition: NodeCondition,
    pub room: DiskRoom,
}

/// A node's ability to hold replicas, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeCondition {
    /// It may be given more replicas.
    Open,
    /// It is down but may be back soon, or it is short of disk space. It keeps its replicas.
    Closed,
    Away,
    Draining,
    Removing,
}

/// The placement of one generation's shards, or of the map.
pub struct IndexPlacement {
    pub copies: usize,
    pub shards: Vec<ShardPlacement>,
    /// How many replicas of these shards each node has.
    pub loads: Vec<i32>,
}

/// The nodes of one shard's replicas, or of the map's.
pub struct ShardPlacement {
    pub replica_group: ReplicaGroup,
    pub replica_nodes: Vec<usize>,
    /// Whether a move could begin.
    pub is_free: bool,
    /// What a new replica would take.
    pub disk_bytes: u64,
}

/// Adds, removes or moves one replica.
#[derive(Clone, Copy, Debug)]
pub struct PlannedMove {
    pub index: usize,
    pub placement: usize,
    pub from: Option<usize>,
    pub to: Option<usize>,
}

impl ClusterModel {
    pub fn new(map: &ClusterMap, node_reports: &NodeReports) -> ClusterModel {
        let hosts = hosts(map, node_reports);
        let numbers: HashMap<_, _> = hosts.iter().map(|host| host.node).zip(0..).collect();
        let placement = |replica_group| {
            let mut replica_nodes = map.replica_nodes(replica_group).to_vec();
            if let Some(MoveStage::Copying { to, from }) = map.stage(replica_group) {
                replica_nodes.retain(|&replica_node| Some(replica_node) != from);
                replica_nodes.push(to);
            }
            let replica_nodes =
                replica_nodes.iter().filter_map(|node| numbers.get(node).copied()).collect();
            let is_free =
                map.stage(replica_group).is_none() && node_reports.is_movable(replica_group);
            let disk_bytes = node_reports.disk_bytes(replica_group);
            ShardPlacement { replica_group, replica_nodes, is_free, disk_bytes }
        };
        let mut model = ClusterModel { loads: vec![0; hosts.len()], hosts, indexes: Vec::new() };
        model.add_index(MAP_VOTERS, vec![placement(ReplicaGroup::Map)]);
        for routing in map.routings.values() {
            let shards =
                routing.iter().map(|(shard, _)| placement(ReplicaGroup::Shard(shard))).collect();
            model.add_index(routing.definition.copies(), shards);
        }
        model
    }

    pub fn add_index(&mut self, copies: usize, shards: Vec<ShardPlacement>) {
        let index = self.indexes.len();
        let held = shards.iter().flat_map(|placement| placement.replica_nodes.clone());
        let held: Vec<_> = held.collect();
        self.indexes.push(IndexPlacement { copies, shards, loads: vec![0; self.hosts.len()] });
        held.into_iter().for_each(|host| self.count(index, host, 1));
    }

    pub fn take(&mut self, PlannedMove { index, placement, from, to }: PlannedMove) {
        let replica_nodes = &mut self.indexes[index].shards[placement].replica_nodes;
        replica_nodes.retain(|&replica_node| Some(replica_node) != from);
        replica_nodes.extend(to);
        from.inspect(|&host| self.count(index, host, -1));
        if let Some(host) = to {
            self.count(index, host, 1);
            let room = &mut self.hosts[host].room;
            *room = room.after(self.indexes[index].shards[placement].disk_bytes);
        }
    }

    /// Writes the model's placements to the map, for the groups that are free to move.
    pub fn write_replica_nodes(&self, map: &mut ClusterMap) {
        for placement in self
            .indexes
            .iter()
            .flat_map(|index| &index.shards)
            .filter(|placement| placement.is_free)
        {
            let nodes = self.nodes(placement);
            if nodes != map.replica_nodes(placement.replica_group)
                && let Some(replica_nodes) = map.replica_nodes_mut(placement.replica_group)
            {
                *replica_nodes = nodes;
            }
        }
    }

    pub fn nodes(&self, placement: &ShardPlacement) -> Vec<MemberId> {
        placement.replica_nodes.iter().map(|&host| self.hosts[host].node).collect()
    }

    pub fn is_open(&self, host: usize) -> bool {
        self.hosts[host].condition == NodeCondition::Open
    }

    /// Updates the loads. A replica of the map does not count.
    fn count(&mut self, index: usize, host: usize, change: i32) {
        if index > 0 {
            self.indexes[index].loads[host] += change;
            self.loads[host] += change;
        }
    }
}

/// How many copies a group should have, given nodes enough.
pub fn copies(map: &ClusterMap, replica_group: ReplicaGroup) -> usize {
    let ReplicaGroup::Shard(shard) = replica_group else { return MAP_VOTERS };
    map.routings.get(&shard.generation).map_or(0, |routing| routing.definition.copies())
}

fn hosts(map: &ClusterMap, node_reports: &NodeReports) -> Vec<NodeModel> {
    let mut roster: Vec<_> = map.roster.iter().collect();
    roster.sort_by_key(|(_, node)| &node.info.member.name);
    let mut zones = HashMap::new();
    let host = |(at, (&node, entry)): (usize, (_, &RosterEntry))| {
        let zone = entry.info.zone.clone().map_or(at, |zone| *zones.entry(zone).or_insert(at));
        let condition = match entry.desired_state {
            DesiredNodeState::Removing => NodeCondition::Removing,
            DesiredNodeState::Draining => NodeCondition::Draining,
            DesiredNodeState::Serving
                if node_reports.is_up(node) && !node_reports.is_unfit_target(node) =>
            {
                NodeCondition::Open
            }
            DesiredNodeState::Serving if entry.is_away => NodeCondition::Away,
            DesiredNodeState::Serving => NodeCondition::Closed,
        };
        // What a copy has written already counts twice, which can only delay the next one.
        let arriving = map.moves.iter().filter_map(|(&replica_group, each)| match each.stage {
            MoveStage::Copying { to, .. } if to == node => {
                Some(node_reports.disk_bytes(replica_group))
            }
            _ => None,
        });
        let room = node_reports.rooms.get(&node).copied().unwrap_or_default();
        NodeModel { node, zone, condition, room: room.after(arriving.sum()) }
    };
    roster.into_iter().enumerate().map(host).collect()
}
