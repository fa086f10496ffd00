//! The replicas that this node holds.
//!
//! They follow the map: a replica is opened when the map gives it to this node, and deleted when
//! a confirmed map says that it has been moved or its generation dropped. Each runs as a task of its
//! own, on threads apart from the network's, so that applying a huge commit delays only the searches
//! that need it.

mod acknowledgement;
mod driver;
mod feed;
mod feed_silence;
mod idle_checkpoints;
mod input_batching;
mod jobs;
mod published_state;
mod replica_handle;
mod starting_over;
mod tail_budget;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use foldhash::{HashMap, HashSet};
use parking_lot::RwLock;
use snapdex_consensus::{Consensus, GroupId, StartMode};
use snapdex_disk::DiskMonitor;
use snapdex_mvcc::{Generation, Serial, ShardId, Writer};
use snapdex_protocol::map::{BootId, ClusterMap, ReplicaGroup};
use snapdex_protocol::status::CleanupStatus;
use snapdex_protocol::{CachedMap, MemberId, Network};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use tokio_util::sync::CancellationToken;

use self::driver::disk_room::ReplicaRoom;
use self::driver::{ReplicaConfig, ReplicaDependencies, ReplicaDriver, repair};
pub use self::feed::FeedDispatcher;
use self::feed::OwnFeedReads;
use self::idle_checkpoints::IdleCheckpoints;
use self::input_batching::LatestSearchedPosition;
use self::jobs::JobPools;
pub use self::replica_handle::ReplicaHandle;
use self::tail_budget::TailMemoryBudget;
use crate::database::DatabaseClient;
use crate::memory::MemoryShares;
use crate::raft_group_helpers;
use crate::witness::Witness;

/// A shard's group id is its generation's nonce, followed by this many bits of its number.
const SHARD_BITS: u32 = 12;

/// The node's replicas.
pub struct LocalReplicas {
    dir: PathBuf,
    me: MemberId,
    boot: BootId,
    pub disk: DiskMonitor,
    room: ReplicaRoom,
    consensus: Consensus,
    network: Network,
    database: DatabaseClient,
    pub job_pools: JobPools,
    tails: TailMemoryBudget,
    idle_checkpoints: IdleCheckpoints,
    pub feed: FeedDispatcher,
    feed_reads: OwnFeedReads,
    searched: Arc<LatestSearchedPosition>,
    /// What the database last said of cleanup.
    pub cleanup: watch::Sender<CleanupStatus>,
    open: RwLock<HashMap<ShardId, Arc<ReplicaHandle>>>,
    /// The shards whose only replica is here, and could not be opened.
    unusable: RwLock<HashSet<ShardId>>,
    /// Changes whenever a replica has been opened.
    opened: watch::Sender<()>,
}

/// The cores, memory and disk space that a node's replicas share.
pub struct ReplicaResources {
    job_pools: JobPools,
    tails: TailMemoryBudget,
}

impl ReplicaResources {
    pub fn new(cores: usize, memory: &MemoryShares, disk: &DiskMonitor) -> Self {
        let job_pools = JobPools::new(cores, memory.merge_bytes, disk.clone());
        ReplicaResources { job_pools, tails: TailMemoryBudget::new(memory) }
    }
}

impl LocalReplicas {
    pub fn new(
        dir: PathBuf,
        me: MemberId,
        disk: DiskMonitor,
        consensus: Consensus,
        network: Network,
        database: DatabaseClient,
        ReplicaResources { job_pools, tails }: ReplicaResources,
    ) -> Self {
        let cleanup = watch::Sender::default();
        let boot = BootId(rand::random());
        let feed = FeedDispatcher::default();
        let open = RwLock::default();
        let opened = watch::Sender::new(());
        let searched = Arc::default();
        LocalReplicas {
            dir,
            me,
            boot,
            disk,
            room: ReplicaRoom::default(),
            consensus,
            network,
            database,
            job_pools,
            tails,
            idle_checkpoints: IdleCheckpoints::default(),
            feed,
            feed_reads: OwnFeedReads::default(),
            searched,
            cleanup,
            open,
            unusable: RwLock::default(),
            opened,
        }
    }

    /// This run of the process.
    pub fn boot(&self) -> BootId {
        self.boot
    }

    /// This node's replica of `shard`, if it is open.
    pub fn get(&self, shard: ShardId) -> Option<Arc<ReplicaHandle>> {
        self.open.read().get(&shard).cloned()
    }

    /// This node's replica of `shard`, whenever it comes to be open.
    pub async fn wait_for(&self, shard: ShardId) -> Arc<ReplicaHandle> {
        let mut opened = self.opened.subscribe();
        loop {
            if let Some(handle) = self.get(shard) {
                return handle;
            }
            let _ = opened.changed().await;
        }
    }

    /// Every open replica.
    pub fn all(&self) -> Vec<Arc<ReplicaHandle>> {
        self.open.read().values().cloned().collect()
    }

    /// The shards whose only replica is here, and could not be opened.
    pub fn unusable(&self) -> Vec<ShardId> {
        self.unusable.read().iter().copied().collect()
    }

    /// How much this node has received of its peers' checkpoints.
    pub fn copied_bytes(&self) -> u64 {
        self.consensus.copied_bytes()
    }

    /// Passes on the aborts that the link has announced ahead of their streams, shard by shard.
    pub fn abort_early(&self, aborted: &[(ShardId, Serial, Writer)]) {
        for of_shard in aborted.chunk_by(|a, b| a.0 == b.0) {
            if let Some(handle) = self.get(of_shard[0].0) {
                handle.aborted.send_replace(
                    of_shard.iter().map(|&(_, serial, writer)| (serial, writer)).collect(),
                );
            }
        }
    }

    /// Frees the space in the node's log that the replicas' checkpoints have made unnecessary.
    pub async fn shrink_log(&self) {
        self.consensus.shrink_log().await;
    }

    /// Opens and deletes replicas as the map changes, and runs them on `runtime`. It returns only
    /// when a replica fails for a reason other than its disk, and that stops the node.
    pub async fn follow(
        self: &Arc<Self>,
        maps: &CachedMap,
        witness: &Witness,
        runtime: &Handle,
    ) -> Result<()> {
        let mut running = HashSet::default();
        let mut tasks = JoinSet::new();
        let mut stored = self.stored();
        let mut changes = maps.subscribe();
        loop {
            let (map, is_confirmed) = maps.get_with_confirmation();
            let is_mine = |shard| map.member_nodes(ReplicaGroup::Shard(shard)).contains(&self.me);
            self.consensus.limit_copying(map.settings.copy_bytes_per_second);
            for shard in stored.extract_if(.., |&mut shard| is_confirmed || is_mine(shard)) {
                if !is_mine(shard) {
                    block_in_place(|| self.delete(shard));
                }
            }
            let shards = map.routings.values().flat_map(|routing| routing.iter());
            for (shard, _) in shards.filter(|&(shard, _)| is_mine(shard) && running.insert(shard)) {
                let run_replica =
                    self.clone().run_replica(shard, map.clone(), maps.clone(), witness.clone());
                let run_replica = self.disk.clone().run_component(run_replica);
                let context = move || format!("the replica of shard {shard} failed");
                let task = async move { run_replica.await.with_context(context).map(|()| shard) };
                tasks.spawn_on(task, runtime);
            }
            tokio::select! {
                changed = changes.changed() => changed?,
                Some(ended) = tasks.join_next() => drop(running.take(&ended??)),
            }
        }
    }

    /// Opens a replica that `map` gives to this node, runs it until a later map does not or it
    /// turns out to be of another history, and deletes it.
    async fn run_replica(
        self: Arc<Self>,
        shard: ShardId,
        map: Arc<ClusterMap>,
        maps: CachedMap,
        witness: Witness,
    ) -> Result<()> {
        let routing = &map.routings[&shard.generation];
        if !routing.definition.mapping.is_current() {
            return self.leave_closed(shard, maps, "was built by another release").await;
        }
        let replica_group = ReplicaGroup::Shard(shard);
        let config = ReplicaConfig {
            shard,
            dir: self.dir.join(folder_name(shard)),
            mapping: Arc::new(routing.definition.mapping.clone()),
        };
        let members = map.target_members(replica_group);
        let has_peers = map.replica_nodes(replica_group) != [self.me];
        let open = || repair::open(&self.disk, &config, routing.start, has_peers);
        let Some(replica) = block_in_place(open)? else {
            return self.leave_closed(shard, maps, "has no other copy").await;
        };

        let origin = self.origin(&map, shard);
        let join = || self.consensus.join(group_id(shard), &members, replica.log_index(), origin);
        let (group, events) = match block_in_place(join) {
            Err(error @ snapdex_consensus::Error::Join { .. }) if !has_peers => {
                self.disk.note_damage(&format!("shard {shard} is lost: {error}"));
                return self.leave_closed(shard, maps, "has no other copy").await;
            }
            joined => joined?,
        };
        drop(map);

        let services = ReplicaDependencies {
            me: self.me,
            map: maps.subscribe(),
            database: self.database.clone(),
            disk: self.disk.clone(),
            room: self.room.clone(),
            job_pools: self.job_pools.clone(),
            tails: self.tails.clone(),
            idle_checkpoints: self.idle_checkpoints.clone(),
            feed_time: self.feed.time.clone(),
            feed_reads: self.feed_reads.clone(),
            cleanup: self.cleanup.subscribe(),
            searched: self.searched.clone(),
        };
        let inbox = self.feed.subscribe(shard);
        let (driver, handle) =
            ReplicaDriver::new(services, config, replica, group.clone(), inbox.empty_range.clone());
        let handle = Arc::new(handle);
        self.open.write().insert(shard, handle.clone());
        self.opened.send_replace(());

        let stop = CancellationToken::new();
        let attest =
            |challenge, testimony| handle.attest(challenge, testimony, &self.database, maps.get());
        let following = async {
            tokio::select! {
                () = witness.serve(&group, attest) => {}
                () = handle.start_over.notified() => {
                    tracing::warn!("shard {shard} has no room to recover here, so it starts anew");
                }
                () = raft_group_helpers::follow_target_members(&group, replica_group, self.me, &maps, async |_| true) => {}
                () = raft_group_helpers::wait_to_give_way(&group, replica_group, self.me, &maps, &self.network, || handle.standing(), || witness.is_up()) => {
                    tracing::warn!("shard {shard} is of another history here, so it starts anew");
                }
            }
            stop.cancel();
            anyhow::Ok(())
        };
        tokio::try_join!(driver.run(events, inbox, stop.clone()), following)?;
        self.open.write().remove(&shard);
        block_in_place(|| self.delete(shard));
        Ok(())
    }

    /// Keeps the files of a replica that no peer can repair until its generation is dropped.
    async fn leave_closed(&self, shard: ShardId, maps: CachedMap, reason: &str) -> Result<()> {
        tracing::error!("shard {shard} {reason}, so its index must be rebuilt");
        self.unusable.write().insert(shard);
        maps.wait_for(|map, is_confirmed| {
            is_confirmed && !map.routings.contains_key(&shard.generation)
        })
        .await;
        self.unusable.write().remove(&shard);
        block_in_place(|| self.delete(shard));
        Ok(())
    }

    /// A process that was running before the generation existed has lost none of its data, unless
    /// it was removed from the group since and deleted its replica. So it starts as new only if the
    /// membership has never changed.
    fn origin(&self, map: &ClusterMap, shard: ShardId) -> StartMode {
        let replica_group = ReplicaGroup::Shard(shard);
        let routing = &map.routings[&shard.generation];
        let is_unchanged = map.memberships.get(&replica_group).is_some_and(|known| {
            known.index == 0
                && known.includes(self.me)
                && known.voters == map.target_members(replica_group)
        });
        match is_unchanged && routing.initial_boots.contains(&self.boot) {
            true => StartMode::New,
            false => raft_group_helpers::origin(map, replica_group),
        }
    }

    /// The shards that have a folder. Some may have been moved or dropped while the node was away.
    fn stored(&self) -> Vec<ShardId> {
        let entries = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        entries.filter_map(|entry| shard_of_folder(entry.file_name().to_str()?)).collect()
    }

    /// The folder is deleted last, so that a node which restarts midway finds it and finishes the
    /// deletion.
    fn delete(&self, shard: ShardId) {
        self.consensus.remove(group_id(shard));
        let dir = self.dir.join(folder_name(shard));
        if let Err(error) = fs::remove_dir_all(&dir) {
            tracing::warn!("cannot delete {} until the next start: {error}", dir.display());
        }
    }
}

fn folder_name(shard: ShardId) -> String {
    format!("{shard}.{:016x}", shard.generation.nonce())
}

fn shard_of_folder(name: &str) -> Option<ShardId> {
    let (shard, nonce) = name.split_once('.')?;
    let (counter, number) = shard.split_once('-')?;
    let generation = Generation::new(counter.parse().ok()?, u64::from_str_radix(nonce, 16).ok()?);
    Some(ShardId { generation, number: number.parse().ok()? })
}

/// The generation's counter is left out, because a restored database uses it again. As many of the
/// nonce's bits are taken as fit below the urgent groups.
pub fn group_id(shard: ShardId) -> GroupId {
    let id = shard.generation.nonce() << SHARD_BITS | u64::from(shard.number);
    GroupId(id % GroupId::FIRST_URGENT.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn builds_with_the_same_number_share_no_folder_and_no_group() {
        let [ours, theirs] =
            [u64::MAX, 7].map(|nonce| ShardId { generation: Generation::new(5, nonce), number: 3 });
        assert_ne!(folder_name(ours), folder_name(theirs));
        assert_ne!(group_id(ours), group_id(theirs));
        for shard in [ours, theirs] {
            assert_eq!(shard_of_folder(&folder_name(shard)), Some(shard));
            assert!(group_id(shard) < GroupId::FIRST_URGENT);
        }
    }
}
