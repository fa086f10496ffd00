//! The Raft group that holds the cluster's map.
//!
//! The map is small and changes rarely, so each entry of the log is a whole new map, and applying one
//! decides nothing. The leader makes one change at a time, to the latest map that it knows.
//!
//! The map names its own keepers. A node joins the group and leaves it as its copy says, just as it
//! does with shards, and the first copy of all is made outside the group (`bootstrap_id.rs`).

mod allocator;
mod applier;
mod bootstrap;
mod edits;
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
pub use self::edits::ChangeRoster;
pub use self::joining::{ask_leader, discover_cluster, stay_registered};
use crate::group;

/// Each founding has a group of its own. Otherwise a disk from before every copy of the map was lost
/// would bring back a log with the same terms and indexes, and other entries.
fn group_id(bootstrap_id: u32) -> GroupId {
    // This is above every shard's, and a copy of the map does not wait for theirs.
    GroupId(GroupId::FIRST_URGENT.0 + u64::from(bootstrap_id))
}

/// This node's part in keeping the map, whenever it has one.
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
        // If the node's other copy of the map is damaged, it must not think that it never had one.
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

    /// Runs a member of the group, until the map says that this node has none, or is of another founding.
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
        let origin = group::origin(map, ReplicaGroup::Map);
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
            () = group::follow_target_members(&group, ReplicaGroup::Map, self.me, maps) => Ok(()),
        };
        *self.member.write() = None;
        outcome
    }
}

impl MapGroupMember {
    /// Has `change` make the next map, if this node leads. Returns what that said, and the map as it
    /// then is.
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
        group::not_leader(&self.group)
    }
}
