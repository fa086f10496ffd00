//! The Raft group that replicates the cluster map.
//!
//! The map is small and changes rarely, so each log entry is a whole new map, and applying one
//! needs no logic. The leader makes one change at a time, to the latest map. It also decides which
//! database the cluster follows (`grants.rs`, `adoption.rs`).
//!
//! The leader is also the authority on which map is live (see `protocol/cached_map.rs`). It takes
//! that map from the group's log, and never from this process's cached copy.
//!
//! The map lists its own voters. A node joins and leaves the group according to its copy of the
//! map, as it does for shards (but see `voter_moves.rs`). The very first map is made outside the group
//! (`bootstrap.rs`), and so is the first of a group that replaces one which is stuck (`refounding.rs`).

mod admission;
mod adoption;
mod allocator;
mod applier;
mod bootstrap;
mod changes;
mod epoch_check;
mod forgotten_failover;
pub mod forwarding;
mod grants;
mod joining;
mod pending_proposal;
mod refounding;
mod stalled_copies;
mod standbys;
mod voter_moves;
mod witnesses;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use parking_lot::RwLock;
use snapdex_consensus::{Birthmark, Consensus, Entry, Group, GroupId};
use snapdex_disk::DiskMonitor;
use snapdex_protocol::discovery::{GetMapCopy, NodeDiscovery};
use snapdex_protocol::map::{ClusterMap, ReplicaGroup};
use snapdex_protocol::record::RaiseFloors;
use snapdex_protocol::status::GroupReport;
use snapdex_protocol::to_node::{MapAuthority, MapOffer, NotLeader, WatchMap};
use snapdex_protocol::voter_poll::EpochStamp;
use snapdex_protocol::{CachedMap, ClusterId, MemberId, Network};
use tokio::sync::{Mutex, watch};
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

pub use self::admission::admit;
use self::applier::{AppliedMap, MapApplier, MapEntry};
pub use self::bootstrap::bootstrap_if_new;
pub use self::changes::ChangeRoster;
pub use self::epoch_check::{EpochCheck, PendingEpoch};
pub use self::forgotten_failover::note_if_copied;
pub use self::joining::{GetLiveMapId, ask_leader, call_leader, discover_cluster, stay_registered};
use self::pending_proposal::PendingProposal;
pub use self::witnesses::Witnesses;
use crate::raft_group_helpers;

/// A leader that no majority has confirmed in this time offers its copy as any other node would.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);
/// How long an only voter waits before it discards its files, so that it cannot do so in a loop.
const DISCARD_PAUSE: Duration = Duration::from_secs(1);
const ATTESTATION_PAUSE: Duration = Duration::from_millis(100);
const VOTER_TIMEOUT: Duration = Duration::from_millis(500);

/// Each bootstrap and each refounding has its own Raft group. Otherwise an old disk could bring back
/// a log with the same terms and indexes but different entries.
fn group_id(group_nonce: u32) -> GroupId {
    // This id is above every shard's, and is urgent: a copy of the map does not wait for copies of
    // shards.
    GroupId(GroupId::FIRST_URGENT.0 + u64::from(group_nonce))
}

/// Runs this node's member of the map's Raft group, whenever the map makes the node a voter.
pub struct MapVoter {
    pub me: MemberId,
    dir: PathBuf,
    /// The id of its [`Birthmark`], unless that cannot be read.
    folder_id: Option<u64>,
    disk: DiskMonitor,
    consensus: Consensus,
    pub discovery: NodeDiscovery,
    pub witnesses: Witnesses,
    member: RwLock<Option<Arc<MapGroupMember>>>,
}

/// A member of the map's group.
pub struct MapGroupMember {
    /// The cluster's id when this member began.
    cluster: Option<ClusterId>,
    group: Group,
    network: Network,
    copy: CachedMap,
    applied: watch::Receiver<AppliedMap>,
    /// The map by which this member joined. A group's first map is in no log, and is known only so.
    first: Arc<ClusterMap>,
    /// The last term in which this member began a term of the map, or 0.
    begun_term: AtomicU64,
    /// The last term in which it led, and found that no witness had a later map than its log, or 0.
    heard_term: AtomicU64,
    /// Held from reading the map until the next has been applied.
    editing: Mutex<PendingProposal>,
    adopting: Mutex<()>,
    /// What the log ended with, and the value of [`Group::log_changes`] at which it was read.
    logged_stamp: parking_lot::Mutex<Option<(u64, Option<EpochStamp>)>>,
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
        discovery.map.offer_hint(MapApplier::peek(dir).unwrap_or_default());
        let witnesses = Witnesses::new(dir, discovery.network.clone());
        let folder_id = Birthmark::open(dir).ok().map(|it| consensus.note_writes_on(it));
        MapVoter {
            me,
            dir: dir.into(),
            folder_id,
            disk,
            consensus,
            discovery,
            witnesses,
            member: RwLock::default(),
        }
    }

    /// This node's member of the group, if it has one now.
    pub fn member(&self) -> Result<Arc<MapGroupMember>, NotLeader> {
        self.member.read().clone().ok_or_else(NotLeader::default)
    }

    /// The nonce of this node's group, and its part in that.
    pub async fn report(&self) -> Option<(u32, GroupReport)> {
        let member = self.member().ok()?;
        let mut report = member.group.report().await;
        // A member without a replica has not caught up, and can neither confirm the map nor change it.
        if member.needs_checkpoint() {
            (report.leading, report.voting) = (false, false);
        }
        report.leading &=
            !member.awaits_hearing(&member.map_of(&member.applied.borrow()), report.term);
        Some((member.first.group_nonce, report))
    }

    /// Waits until this node has a map that answers `watch`.
    pub async fn offer(&self, watch: &WatchMap) -> MapOffer {
        let copy = &self.discovery.map;
        let mut changes = copy.subscribe();
        loop {
            let (map, is_confirmed) = copy.get_with_confirmation();
            let leader = self.member().ok().filter(|member| member.leader() == Some(self.me));
            if let Some(leader) = leader
                && watch.is_answered_by(&map, MapAuthority::Leader)
                && let Ok(Ok(map)) = timeout(CONFIRMATION_TIMEOUT, leader.confirm()).await
            {
                return MapOffer { map, authority: MapAuthority::Leader };
            }
            let authority =
                if is_confirmed { MapAuthority::ConfirmedCopy } else { MapAuthority::Hint };
            if watch.is_answered_by(&map, authority) {
                return MapOffer { map, authority };
            }
            let _ = changes.changed().await;
        }
    }

    /// Joins and leaves the group as the map says. It ends only on an error.
    pub async fn follow(&self) -> Result<()> {
        let maps = &self.discovery.saved;
        let is_mine = |map: &ClusterMap| map.member_nodes(ReplicaGroup::Map).contains(&self.me);
        let identity = &self.discovery.network.cluster().identity;
        identity.changed_from(None).await;
        let mut cluster = identity.id();
        self.check_map_if_alone(|group| group == ReplicaGroup::Map).await;
        if is_mine(&maps.get()) {
            self.look_for_forgotten_failover().await;
        }
        let (mut map, _) = maps.wait_for(|map, is_confirmed| is_confirmed || is_mine(map)).await;
        loop {
            if let Some(old) =
                MapApplier::group_nonce(&self.dir).filter(|&it| it != map.group_nonce)
            {
                self.consensus.remove(group_id(old));
            }
            if is_mine(&map) {
                self.keep(&map, cluster).await?;
            }
            self.consensus.remove(group_id(map.group_nonce));
            block_in_place(|| MapApplier::delete(&self.dir))?;
            // The witnesses of the cluster that this node is in now have not been asked.
            if std::mem::replace(&mut cluster, identity.id()) != cluster {
                self.check_map_if_alone(|group| group == ReplicaGroup::Map).await;
            }
            (map, _) = maps.wait_for(|map, _| is_mine(map)).await;
        }
    }

    /// Runs a member of the group, until the map removes this node, or its replica turns out to be
    /// of an abandoned history, or the node leaves `cluster`.
    async fn keep(&self, map: &ClusterMap, cluster: Option<ClusterId>) -> Result<()> {
        let applier = block_in_place(|| {
            MapApplier::open(&self.dir, map.group_nonce, &self.disk, self.discovery.map.clone())
        })?;
        let applied = applier.subscribe();
        let origin = raft_group_helpers::origin(map, ReplicaGroup::Map);
        let joined = block_in_place(|| {
            self.consensus.join(
                group_id(map.group_nonce),
                &map.target_members(ReplicaGroup::Map),
                applied.borrow().index,
                origin,
            )
        });
        let (group, events) = match joined {
            // This is the only voter, and its log and its replica do not meet. It goes on from the
            // cached copy, as a voter with an empty folder does.
            Err(error @ snapdex_consensus::Error::Join { .. }) => {
                self.disk.note_damage(&format!("the log of the map is lost: {error}"));
                sleep(DISCARD_PAUSE).await;
                return Ok(());
            }
            joined => joined?,
        };
        let member = Arc::new(MapGroupMember {
            cluster,
            group: group.clone(),
            network: self.discovery.network.clone(),
            copy: self.discovery.map.clone(),
            applied,
            first: Arc::new(map.clone()),
            begun_term: AtomicU64::new(0),
            heard_term: AtomicU64::new(0),
            editing: Mutex::default(),
            adopting: Mutex::default(),
            logged_stamp: Default::default(),
        });
        // An only voter is a majority however old its log is, so it would undo what `map` has gained from
        // the witnesses. It goes on from that map instead.
        if map.memberships.get(&ReplicaGroup::Map).is_some_and(|it| it.voters == [self.me])
            && let Some(last) = member.logged_maps().await.and_then(|mut maps| maps.pop())
            && !last.descends_from(map.id())
        {
            tracing::warn!("this node's log of the map is out of date, so it starts anew");
            // An empty log would not reach the group's membership, and so could never be elected.
            let refounded = Arc::new(map.refounded(rand::random(), rand::random()));
            if self.discovery.map.offer_hint(refounded.clone()) {
                self.discovery.save(refounded).await;
            }
            return Ok(());
        }
        *self.member.write() = Some(member.clone());
        let maps = &self.discovery.saved;
        let abandoned = maps.wait_for(|live, is_confirmed| {
            let own = member.map_of(&member.applied.borrow());
            // An only voter makes every change itself. If the map has gone on without it, its disk is
            // old, and it may have elected itself since.
            let is_left_behind =
                own.member_nodes(ReplicaGroup::Map) == [self.me] && !own.descends_from(live.id());
            live.group_nonce != map.group_nonce
                || (is_confirmed && live.conflicts_with(&own))
                || (is_left_behind && live.map_voters != [self.me])
        });
        let following_target = raft_group_helpers::follow_target_members(
            &group,
            ReplicaGroup::Map,
            self.me,
            maps,
            |map| member.is_move_witnessed(map),
        );
        let outcome = tokio::select! {
            biased;
            _ = abandoned => Ok(()),
            () = self.discovery.network.cluster().identity.changed_from(cluster) => Ok(()),
            () = self.wait_to_give_up_log(&group) => {
                tracing::warn!("this node's log of the map is of another history, so it starts anew");
                Ok(())
            }
            outcome = applier.run(&group, events) => outcome,
            () = member.keep_attesting(&self.witnesses) => Ok(()),
            () = self.witnesses.end_vouches(|| call_leader(&self.discovery, &GetLiveMapId)) => Ok(()),
            () = allocator::run(&member, self.me) => Ok(()),
            () = self.hear_for_new_leader(&member) => Ok(()),
            () = following_target => Ok(()),
        };
        // After a failed write the member acknowledges nothing more, so it can still say which epoch it has.
        outcome?;
        *self.member.write() = None;
        Ok(())
    }
}

impl MapGroupMember {
    /// The live map, if this node leads.
    pub async fn confirm(&self) -> Result<Arc<ClusterMap>, NotLeader> {
        let held = self.copy.get();
        let (map, term) = self.read().await?;
        if self.begun_term.load(Relaxed) == term {
            if forgotten_failover::is_superseded(&held, &map) {
                self.copy.offer_confirmed(&map, held.id(), &self.network);
            }
            return self.expect_live(&map).map(|()| map);
        }
        Ok(self.edit(|_| ()).await?.1)
    }

    /// Applies `change` to the map and commits the result, if this node leads. Returns the result
    /// of `change` and the new map.
    pub async fn edit<T>(
        &self,
        change: impl FnOnce(&mut ClusterMap) -> T,
    ) -> Result<(T, Arc<ClusterMap>), NotLeader> {
        let mut pending = self.editing.lock().await;
        pending.settle().await;
        let held = self.copy.get().id();
        let (before, term) = self.read().await?;
        if self.awaits_hearing(&before, term) {
            return Err(NotLeader::default());
        }

        let unchanged = ClusterMap { version: before.version + 1, ..ClusterMap::clone(&before) };
        let mut map = unchanged.clone();
        if self.begun_term.load(Relaxed) != term {
            map.begin_term(rand::random());
        }
        if let Some(later) = self.forgotten_by(&before) {
            tracing::warn!("the voters' disks are from before epoch {}", later.record.epoch);
            map.record = later.record.clone();
        }
        // An adoption lasts only while an operator waits for it. One that an earlier leader left would
        // hand the cluster to whatever came to run at that address.
        if self.adopting.try_lock().is_ok() {
            map.record.adoption = None;
        }
        let outcome = block_in_place(|| change(&mut map));
        let voters = |it: &ClusterMap| {
            (it.member_nodes(ReplicaGroup::Map), it.moves.get(&ReplicaGroup::Map).copied())
        };
        if voters(&map) != voters(&before) {
            map.voters_since = map.version;
        }
        let mut after = before;
        if map != unchanged {
            after = self.commit(&mut pending, &MapEntry::Map(map.into()), term).await?;
            self.begun_term.store(term, Relaxed);
        }
        self.copy.offer_confirmed(&after, held, &self.network);
        self.expect_live(&after)?;
        Ok((outcome, after))
    }

    /// Commits an entry that raises floors, and returns the map as of that entry.
    async fn log_floors(&self, raise: RaiseFloors) -> Result<Arc<ClusterMap>, NotLeader> {
        // A group's first map is in no log until a leader has begun a term with it.
        let term = self.group.status().borrow().term;
        if self.begun_term.load(Relaxed) != term {
            self.confirm().await?;
        }
        // A map that was read before this entry and logged after it would lower the floors again.
        let mut pending = self.editing.lock().await;
        pending.settle().await;
        let term = self.begun_term.load(Relaxed);
        let map = self.commit(&mut pending, &MapEntry::Floors(raise), term).await?;
        self.expect_live(&map).map(|()| map)
    }

    async fn commit(
        &self,
        pending: &mut PendingProposal,
        entry: &MapEntry,
        term: u64,
    ) -> Result<Arc<ClusterMap>, NotLeader> {
        let entry = postcard::to_stdvec(entry).expect("plain data always encodes");
        let proposed = pending.wait_for(self.group.propose(entry.into(), Some(term))).await;
        self.map_at(proposed.map_err(|_| self.not_leader())?).await
    }

    /// The map with every change that was committed before the call, and this leader's term.
    async fn read(&self) -> Result<(Arc<ClusterMap>, u64), NotLeader> {
        let confirmed = self.group.read_index().await.map_err(|_| self.not_leader())?;
        Ok((self.map_at(confirmed.index).await?, confirmed.term))
    }

    /// The map once the entry at `index` has been applied.
    async fn map_at(&self, index: u64) -> Result<Arc<ClusterMap>, NotLeader> {
        let mut applied = self.applied.clone();
        let applied = applied.wait_for(|applied| applied.index >= index).await;
        Ok(self.map_of(&*applied.map_err(|_| self.not_leader())?))
    }

    /// The replica's map, and then each map in the rest of the log, committed or not.
    async fn logged_maps(&self) -> Option<Vec<Arc<ClusterMap>>> {
        let applied = self.applied.borrow().clone();
        let entries = self.group.entries_after(applied.index).await?;
        Some(
            [self.map_of(&applied)]
                .into_iter()
                .chain(entries.iter().filter_map(MapEntry::map_in))
                .collect(),
        )
    }

    /// Whenever the group needs it, attests that this voter's replica or its log has a map that is as
    /// current as its witnesses'. It never returns.
    async fn keep_attesting(&self, witnesses: &Witnesses) {
        loop {
            let challenge = self.group.challenge().await;
            let applied = self.applied.borrow().clone();
            if let Some(maps) = self.maps_that_name_witnesses().await {
                let records: Vec<_> = maps.iter().map(|map| map.record.clone()).collect();
                let copy = self.copy.get();
                // A member that was vouched for needs no attestation. One that does has started since,
                // perhaps with another disk.
                let hearing = witnesses.question(&copy.record, &records).await.unvouched();
                let judge = |entry: Option<&Entry>| {
                    let map = entry.map_or(Some(applied.map.clone()), MapEntry::map_in)?;
                    // A map that was logged during the hearing may name a server that was not asked.
                    let is_enough = maps.iter().any(|asked| asked.id() == map.id())
                        && hearing.vouches_for(&map, &copy);
                    is_enough.then(|| map.member_nodes(ReplicaGroup::Map))
                };
                self.group.attest(challenge, applied.index, judge).await;
            }
            sleep(ATTESTATION_PAUSE).await;
        }
    }

    /// This voter's own maps, and the copies of a majority of the voters. One of those has any adoption
    /// that this voter has forgotten.
    async fn maps_that_name_witnesses(&self) -> Option<Vec<Arc<ClusterMap>>> {
        let copy = self.copy.get();
        let members = copy.member_nodes(ReplicaGroup::Map);
        let voters =
            Vec::from_iter(copy.nodes().into_iter().filter(|it| members.contains(&it.id())));
        let copies = self.network.call_all(&voters, &GetMapCopy, VOTER_TIMEOUT).await;
        let is_enough = 2 * copies.len() > copy.map_voters.len();
        let related = copies.into_values().filter(|theirs| !theirs.conflicts_with(&copy));
        Some(self.logged_maps().await.filter(|_| is_enough)?.into_iter().chain(related).collect())
    }

    fn map_of(&self, applied: &AppliedMap) -> Arc<ClusterMap> {
        if applied.map.is_placeholder() { self.first.clone() } else { applied.map.clone() }
    }

    /// Fails if this node itself goes by a map of another history, as an only voter with an old
    /// disk does once it has heard of the live map, or by that of a refounded group.
    fn expect_live(&self, map: &ClusterMap) -> Result<(), NotLeader> {
        let held = self.copy.get();
        let is_live = !held.conflicts_with(map)
            && held.group_nonce == map.group_nonce
            && self.network.cluster().identity.id() == self.cluster;
        if is_live { Ok(()) } else { Err(NotLeader::default()) }
    }

    pub fn leader(&self) -> Option<MemberId> {
        self.group.status().borrow().leader
    }

    fn needs_checkpoint(&self) -> bool {
        self.group.status().borrow().needs_checkpoint
    }

    fn not_leader(&self) -> NotLeader {
        raft_group_helpers::not_leader(&self.group)
    }
}

#[cfg(test)]
mod tests;
