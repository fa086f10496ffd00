//! Deleting a replica that is in the way of its own recovery.
//!
//! A replica keeps its files until a peer's copy is complete, and its dead versions until it has room to
//! rewrite them. On a full disk it may wait for ever, although a peer's copy would fit in its place. It is
//! then deleted, and rejoins its shard as if its disk had been emptied. That is done only while a majority
//! of the shard is sound without it. Those nodes are not low, so none of them does the same.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use snapdex_mvcc::ShardId;
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::status::{DiskState, NodeReport, ReplicaReport};
use snapdex_protocol::to_node::GetNodeReport;
use snapdex_protocol::{CachedMap, MemberId};
use snapdex_runtime::disk_budget::{DiskSpace, DiskUse};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::{LocalReplicas, folder_name};

const INTERVAL: Duration = Duration::from_secs(1);
/// A replica is deleted only after so many rounds in a row have called for it, since the log and cleanup
/// may yet free enough.
const PATIENT_ROUNDS: u32 = 5;

/// A replica that its shard can do without.
struct Dispensable {
    shard: ShardId,
    needs_copy: bool,
    lacks_room: bool,
    own_bytes: u64,
    /// The size of the leader's replica.
    copy_bytes: u64,
}

impl LocalReplicas {
    /// Has replicas start over when that is the way out of a shortage. It never returns.
    pub async fn start_over_when_stuck(&self, maps: &CachedMap) {
        let mut rounds = 0;
        loop {
            sleep(INTERVAL).await;
            let stuck = self.find_stuck(&maps.get()).await.and_then(|shard| self.get(shard));
            rounds = if stuck.is_some() { rounds + 1 } else { 0 };
            if let Some(handle) = stuck.filter(|_| rounds >= PATIENT_ROUNDS) {
                handle.start_over.notify_one();
            }
        }
    }

    async fn find_stuck(&self, map: &ClusterMap) -> Option<ShardId> {
        let is_low = match self.disk.state() {
            DiskState::Low => true,
            DiskState::Healthy if self.all().iter().any(|handle| handle.is_held_up()) => false,
            _ => return None,
        };
        let reports =
            self.network.call_all(&map.nodes(), &GetNodeReport::default(), INTERVAL).await;
        let dispensable = |own: &ReplicaReport| {
            Some(Dispensable {
                shard: own.shard,
                needs_copy: own.needs_copy,
                lacks_room: own.lacks_room.is_some(),
                copy_bytes: leader_of_sound_majority(map, &reports, self.me, own)?.disk_bytes,
                own_bytes: segment_bytes(&self.dir.join(folder_name(own.shard))),
            })
        };
        let own = &reports.get(&self.me)?.replicas;
        let replicas = block_in_place(|| Vec::from_iter(own.iter().filter_map(dispensable)));
        choose(&replicas, self.disk.budget().space(), is_low)
    }
}

/// The replica whose deletion helps most, if that lets the node recover.
fn choose(replicas: &[Dispensable], mut space: DiskSpace, is_low: bool) -> Option<ShardId> {
    // A running job frees at least as much as it has reserved.
    let has_jobs = std::mem::take(&mut space.reserved_bytes) > 0;
    let room_bytes = space.room_for(DiskUse::Rows);
    let is_in_the_way = |it: &&Dispensable| match it.needs_copy {
        true => it.copy_bytes > room_bytes || is_low,
        false => !has_jobs && (it.lacks_room || (is_low && it.own_bytes > it.copy_bytes / 8 * 9)),
    };
    let stuck = replicas.iter().filter(is_in_the_way);
    let fits = |own_bytes: u64, copy_bytes: u64| {
        space.free_bytes.saturating_add(own_bytes)
            >= space.kept_from(DiskUse::Assembly) + copy_bytes
    };
    let own_bytes = stuck.clone().map(|it| it.own_bytes).sum();
    let all_fit = fits(own_bytes, stuck.clone().map(|it| it.copy_bytes).sum());
    let helpful =
        stuck.filter(|it| it.own_bytes > 0 && (all_fit || fits(it.own_bytes, it.copy_bytes)));
    helpful.max_by_key(|it| it.own_bytes as i64 - it.copy_bytes as i64).map(|it| it.shard)
}

/// The leader's report, if it is one of a majority of the shard that is sound, and not behind `own`.
fn leader_of_sound_majority<'a>(
    map: &ClusterMap,
    reports: &'a HashMap<MemberId, NodeReport>,
    me: MemberId,
    own: &ReplicaReport,
) -> Option<&'a ReplicaReport> {
    let group = ReplicaGroup::Shard(own.shard);
    // Until the map has a committed membership, the replica would start again as one that has lost nothing.
    map.memberships.get(&group).filter(|known| known.index > 0)?;
    let nodes = map.replica_nodes(group);
    let others = nodes.iter().filter(|&&node| node != me).filter_map(|node| reports.get(node));
    let healthy = others.filter(|report| report.disk == DiskState::Healthy);
    let mut sound = healthy.flat_map(|report| &report.replicas).filter(|it| {
        it.shard == own.shard
            && it.ready
            && it.group.voting
            && !it.needs_copy
            && it.lacks_room.is_none()
            && it.position >= own.position
    });
    let is_majority = sound.clone().count() > nodes.len() / 2;
    sound.find(|it| is_majority && it.group.leading)
}

/// The size of the segments under `path`, including those that were set aside as damaged.
fn segment_bytes(path: &Path) -> u64 {
    if snapdex_index::is_segment(path) {
        return path.metadata().map_or(0, |it| it.len());
    }
    fs::read_dir(path).into_iter().flatten().flatten().map(|it| segment_bytes(&it.path())).sum()
}
