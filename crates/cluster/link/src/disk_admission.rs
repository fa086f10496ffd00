//! Admits no more rows than the nodes' disks have room for.
//!
//! A replica must take whatever is in its log, or it would diverge from its peers. So only the link can
//! refuse a row. It asks the nodes for their free space, and sets the gate of each stream: whether its
//! shard refuses rows, and how much bulk work it may be sent until the next round.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use snapdex_mvcc::ShardId;
use snapdex_protocol::MemberId;
use snapdex_protocol::disk_shortage::DiskShortage;
use snapdex_protocol::maintenance::CheckDisk;
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::status::{DiskReport, DiskState};
use snapdex_protocol::to_node::GetNodeReport;
use snapdex_runtime::disk_budget::{DiskSpace, DiskUse};
use tokio::time::Instant;

use crate::Index;
use crate::node_client::NodeClient;
use crate::stream::LastRoom;

/// The time between two rounds, and the longest that one waits for a node.
pub const INTERVAL: Duration = Duration::from_millis(500);
/// A round admits one part in this many of a node's room. A row is in the log and in a segment at once,
/// and as much again may be on its way.
const ROOM_DIVISOR: u64 = 8;

/// Runs one round for the streams of `indexes`.
pub async fn set_gates(nodes: &NodeClient, indexes: &[Index]) {
    if indexes.is_empty() {
        return;
    }
    let map = nodes.map.get();
    let polled_at = Instant::now();
    let disks = nodes.network.call_all(&map.nodes(), &CheckDisk, INTERVAL).await;
    let copying = match disks.values().any(|disk| disk.is_short) {
        true => announce_aborts(nodes, indexes).await,
        false => HashSet::new(),
    };
    let is_loading = |index: &&Index| index.streams().iter().any(|it| it.disk_gate.is_in_use());
    let loading = Vec::from_iter(indexes.iter().filter(is_loading));
    for index in indexes {
        let others = loading.iter().copied().filter(|it| it.generation() != index.generation());
        let sharers = count_replicas(&map, others.chain([index]));
        let share = |node: &MemberId| {
            let disk = disks.get(node).filter(|disk| disk.state != DiskState::Failed)?;
            Some(share_of(disk, sharers[node]))
        };
        for stream in index.streams() {
            let shard = stream.shard();
            let hosts = map.replica_nodes(ReplicaGroup::Shard(shard));
            let (bulk, last) = hosts.iter().filter_map(share).unzip();
            // A shard most of whose nodes are silent holds its writers back by itself.
            let bulk_bytes = of_majority(bulk, hosts).unwrap_or(u64::MAX);
            let last_room = of_majority(last, hosts).unwrap_or(LastRoom::Bytes(u64::MAX));
            let shortage = DiskShortage::of(hosts, &disks, |node| copying.contains(&(shard, node)));
            let shortage = shortage.map(|shortage| {
                let names = shortage.nodes.iter().map(|&node| nodes.network.name_of(node));
                (shortage.refused, Vec::from_iter(names).join(", "))
            });
            stream.disk_gate.set(polled_at, bulk_bytes, last_room, shortage);
        }
    }
}

/// What one of so many replicas on `disk` may be sent in a round: of bulk work, and at the very most.
fn share_of(disk: &DiskReport, replicas: u64) -> (u64, LastRoom) {
    let space = DiskSpace::unreserved(disk.free_bytes, disk.reserve_bytes);
    let share = |purpose| space.room_for(purpose) / ROOM_DIVISOR / replicas;
    let last_room = if space.is_short_for(DiskUse::Log) {
        LastRoom::Nothing
    } else if space.is_short_for(DiskUse::CommittedRows) {
        LastRoom::OnlyDeletions
    } else {
        LastRoom::Bytes(share(DiskUse::CommittedRows))
    };
    (share(DiskUse::Rows), last_room)
}

/// The most that a majority of `hosts` has, if so many have reported their `shares`.
fn of_majority<T: Ord>(mut shares: Vec<T>, hosts: &[MemberId]) -> Option<T> {
    shares.sort_unstable();
    shares.into_iter().nth_back(hosts.len() / 2)
}

/// Tells the nodes of the aborts that some have yet to apply. Returns the replicas that need a copy.
async fn announce_aborts(nodes: &NodeClient, indexes: &[Index]) -> HashSet<(ShardId, MemberId)> {
    let streams = indexes.iter().flat_map(Index::streams);
    let aborted = streams.flat_map(|stream| stream.unapplied_aborts()).collect();
    let request = GetNodeReport { expected: None, aborted };
    let reports = nodes.network.call_all(&nodes.map.get().nodes(), &request, INTERVAL).await;
    let copying = reports.iter().flat_map(|(&node, report)| {
        report.replicas.iter().filter(|it| it.needs_copy).map(move |it| (it.shard, node))
    });
    copying.collect()
}

/// How many replicas of `indexes` each node has.
fn count_replicas<'a>(
    map: &ClusterMap,
    indexes: impl Iterator<Item = &'a Index>,
) -> HashMap<MemberId, u64> {
    let mut counts = HashMap::new();
    for stream in indexes.flat_map(Index::streams) {
        for &node in map.replica_nodes(ReplicaGroup::Shard(stream.shard())) {
            *counts.entry(node).or_default() += 1;
        }
    }
    counts
}
