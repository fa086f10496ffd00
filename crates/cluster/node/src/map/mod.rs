//! The Raft group that replicates the cluster map.
//!
//! The map is small and changes rarely, so each log entry is a whole new map, and applying one
//! needs no logic. The leader makes one change at a time, to the latest map.
//!
//! The map lists its own voters. A node joins and leaves the group according to its copy of the
//! map, as it does for shards. The very first map is made outside the group (`bootstrap.rs`).

mod allocator;
mod applier;
mod bootstrap;
mod changes;
mod joining;
mod stalled_copies;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use parking_lot::RwLock;
use snapdex_consensus::{Consensus, Group, GroupId};
use snapdex_disk::DiskMonitor;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::status::GroupReport;
use snapdex_protocol::to_node::NotLeader;
use snapdex_protocol::{CachedMap, MemberId, Network};
use tokio::sync::{Mutex, watch};
use tokio::task::block_in_place;

use self::applier::MapApplier;
pub use self::bootstrap::bootstrap_if_new;
pub use self::changes::ChangeRoster;
pub use self::joining::{ask_leader, discover_cluster, stay_registered};
use crate::raft_group_helpers;

/// Each bootstrap has its own Raft group. Otherwise, after all copies of the map were lost, an old
/// disk could bring back a log with the same terms and indexes but different entries.
fn group_id(bootstrap_id: u32) -> GroupId {
    // This id is above every shard's, and is urgent: a copy of the map does not wait for copies of
    // shards.
    GroupId(GroupId::FIRST_URGENT.0 + u64::from(bootstrap_id))
}

/// Runs this node's member of the map's Raft group, whenever the map makes the node a voter.
pub struct MapVoter {
    me: MemberId,
    dir: PathBuf,
    disk: DiskMonitor,
    consensus: Consensus,
    discovery: NodeDiscovery,
    member: RwLock<Option<Arc<MapGroupMember>>>,
}

/// A member of the map's group.
pub struct MapGroupMember {
    group: Group,
    network: Network,
    copy: CachedMap,
    applied: watch::Receiver<u64>,
    /// Held from reading the map until the next has been applied.
    editing: Mutex<()>,
}

impl MapVoter {
    pub fn new(
        dir: &Path,
        me: MemberId,
        disk: DiskMonitor,
        consensus: Consensus,
        discovery: NodeDiscovery,
    ) -> Self {
        // Offer the replica's map, so that a node whose cached copy is damaged does not bootstrap a
        // new cluster.
        discovery.map.offer(Arc::new(MapApplier::peek(dir).unwrap_or_default()));
        MapVoter { me, dir: dir.into(), disk, consensus, discovery, member: RwLock::default() }
    }

    /// This node's member of the group, if it has one now.
    pub fn member(&self) -> Result<Arc<MapGroupMember>, NotLeader> {
        self.member.read().clone().ok_or_else(NotLeader::default)
    }

    pub async fn report(&self) -> Option<GroupReport> {
        Some(self.member().ok()?.group.report().await)
    }

    /// Joins and leaves the group as the map says. It ends only on an error.
    pub async fn follow(&self) -> Result<()> {
        let mut maps = self.discovery.saved.subscribe();
        let is_mine =
            |map: &Arc<ClusterMap>| map.member_nodes(ReplicaGroup::Map).contains(&self.me);
        let mut map = maps.wait_for(|map| !map.is_placeholder()).await?.clone();
        loop {
            if let Some(old) =
                MapApplier::bootstrap_id(&self.dir).filter(|&it| it != map.bootstrap_id)
            {
                self.consensus.remove(group_id(old));
            }
            if is_mine(&map) {
                self.keep(&map).await?;
            }
            self.consensus.remove(group_id(map.bootstrap_id));
            MapApplier::delete(&self.dir)?;
            map = maps.wait_for(is_mine).await?.clone();
        }
    }

    /// Runs a member of the group, until the map removes this node or a map of another bootstrap
    /// arrives.
    async fn keep(&self, map: &ClusterMap) -> Result<()> {
        let has_peers = map.map_voters != [self.me];
        let applier = MapApplier::open(
            &self.dir,
            map.bootstrap_id,
            &self.disk,
            self.discovery.map.clone(),
            has_peers,
        )?;
        let applied = applier.subscribe();
        let origin = raft_group_helpers::origin(map, ReplicaGroup::Map);
        let (group, events) = block_in_place(|| {
            self.consensus.join(
                group_id(map.bootstrap_id),
                &map.target_members(ReplicaGroup::Map),
                *applied.borrow(),
                origin,
            )
        })?;
        let member = Arc::new(MapGroupMember {
            group: group.clone(),
            network: self.discovery.network.clone(),
            copy: self.discovery.map.clone(),
            applied,
            editing: Mutex::default(),
        });
        *self.member.write() = Some(member.clone());
        let maps = self.discovery.saved.subscribe();
        let mut later = self.discovery.saved.subscribe();
        let refounded =
            async { drop(later.wait_for(|it| it.bootstrap_id != map.bootstrap_id).await) };
        let outcome = tokio::select! {
            () = refounded => Ok(()),
            outcome = applier.run(&group, events) => outcome,
            () = allocator::run(&member, self.me) => Ok(()),
            () = raft_group_helpers::follow_target_members(&group, ReplicaGroup::Map, self.me, maps) => Ok(()),
        };
        *self.member.write() = None;
        outcome
    }
}

impl MapGroupMember {
    /// Applies `change` to the map and commits the result, if this node leads. Returns the result
    /// of `change` and the new map.
    async fn edit<T>(
        &self,
        change: impl FnOnce(&mut ClusterMap) -> T,
    ) -> Result<(T, Arc<ClusterMap>), NotLeader> {
        let _editing = self.editing.lock().await;
        let confirmed = self.group.read_index().await.map_err(|_| self.not_leader())?;
        self.wait_until_applied(confirmed.index).await?;

        let before = self.copy.get();
        let unchanged = ClusterMap { version: before.version + 1, ..ClusterMap::clone(&before) };
        let mut map = unchanged.clone();
        let outcome = block_in_place(|| change(&mut map));
        assert!(
            map.full_version() > before.full_version(),
            "every cached copy must accept the new map"
        );
        if map != unchanged {
            let entry = postcard::to_stdvec(&map).expect("plain data always encodes");
            let proposed = self.group.propose(entry.into(), Some(confirmed.term)).await;
            self.wait_until_applied(proposed.map_err(|_| self.not_leader())?).await?;
        }
        Ok((outcome, self.copy.get()))
    }

    async fn wait_until_applied(&self, index: u64) -> Result<(), NotLeader> {
        let mut applied = self.applied.clone();
        applied.wait_for(|&applied| applied >= index).await.map(drop).map_err(|_| self.not_leader())
    }

    fn not_leader(&self) -> NotLeader {
        raft_group_helpers::not_leader(&self.group)
    }
}
