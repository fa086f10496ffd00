//! The replicas that this node holds.
//!
//! They follow the map: a replica is opened when the map gives it to this node, and deleted when
//! its generation is dropped. Each runs as a task of its own, on threads apart from the network's,
//! so that applying a huge commit delays only the searches that need it.

mod driver;
mod feed;
mod hosted;
mod jobs;
mod mend;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use foldhash::HashMap;
use parking_lot::RwLock;
use snapdex_consensus::{Consensus, GroupId, Origin};
use snapdex_disk::Disk;
use snapdex_mvcc::{Generation, ShardId};
use snapdex_protocol::MemberId;
use snapdex_protocol::map::{Boot, ClusterMap, Layout};
use snapdex_protocol::status::CleanupStatus;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use tokio_util::sync::CancellationToken;

use self::driver::{Driver, Errand, Published};
pub use self::feed::Feed;
pub use self::hosted::Hosted;
use self::jobs::JobSlots;
use crate::database::Database;

/// A shard's group id is its generation, followed by this many bits of its number.
const SHARD_BITS: u32 = 12;

/// The node's replicas.
pub struct Shards {
    dir: PathBuf,
    me: MemberId,
    boot: Boot,
    pub disk: Disk,
    consensus: Consensus,
    database: Database,
    slots: JobSlots,
    pub feed: Feed,
    /// What the database last said of cleanup.
    pub cleanup: watch::Sender<CleanupStatus>,
    open: RwLock<HashMap<ShardId, Arc<Hosted>>>,
    /// Ticks when a replica has been opened.
    opened: watch::Sender<()>,
}

impl Shards {
    pub fn new(
        dir: PathBuf,
        me: MemberId,
        disk: Disk,
        consensus: Consensus,
        database: Database,
        cores: usize,
    ) -> Self {
        let (slots, cleanup) = (JobSlots::new(cores), watch::Sender::default());
        let (boot, feed, open, opened) =
            (Boot(rand::random()), Feed::default(), RwLock::default(), watch::Sender::new(()));
        Shards { dir, me, boot, disk, consensus, database, slots, feed, cleanup, open, opened }
    }

    /// This run of the process.
    pub fn boot(&self) -> Boot {
        self.boot
    }

    /// This node's replica of `shard`, if it is open.
    pub fn get(&self, shard: ShardId) -> Option<Arc<Hosted>> {
        self.open.read().get(&shard).cloned()
    }

    /// This node's replica of `shard`, whenever it comes to be open.
    pub async fn wait_for(&self, shard: ShardId) -> Arc<Hosted> {
        let mut opened = self.opened.subscribe();
        loop {
            if let Some(hosted) = self.get(shard) {
                return hosted;
            }
            let _ = opened.changed().await;
        }
    }

    /// Every open replica.
    pub fn all(&self) -> Vec<Arc<Hosted>> {
        self.open.read().values().cloned().collect()
    }

    /// Gives back the space in the node's log that the replicas' checkpoints have made needless.
    pub async fn shrink_log(&self) {
        self.consensus.shrink_log().await;
    }

    /// Keeps the replicas in step with the map, running them on `runtime`. It ends only when one
    /// fails for some other reason than its disk, which is the end of the node.
    pub async fn follow(
        self: &Arc<Self>,
        mut map: watch::Receiver<Arc<ClusterMap>>,
        runtime: &Handle,
    ) -> Result<()> {
        let mut running: HashMap<Generation, CancellationToken> = HashMap::default();
        let mut tasks = JoinSet::new();
        let mut stored = self.stored();
        loop {
            let current = map.borrow_and_update().clone();
            for shard in stored.extract_if(.., |shard| shard.generation <= current.latest) {
                if current.has_dropped(shard.generation) {
                    block_in_place(|| self.delete(shard));
                }
            }
            for (_, stop) in running.extract_if(|generation, _| current.has_dropped(*generation)) {
                stop.cancel();
            }
            for layout in current.layouts.values() {
                running.entry(layout.generation).or_insert_with(|| {
                    let stop = CancellationToken::new();
                    for (shard, _) in layout.iter().filter(|(_, nodes)| nodes.contains(&self.me)) {
                        let host = self.clone().host(layout.clone(), shard, stop.clone());
                        let host = self.disk.clone().outlive(host);
                        let context = move || format!("the replica of shard {shard} failed");
                        tasks.spawn_on(async move { host.await.with_context(context) }, runtime);
                    }
                    stop
                });
            }
            tokio::select! {
                changed = map.changed() => changed?,
                Some(ended) = tasks.join_next() => ended??,
            }
        }
    }

    /// Opens a replica, runs it until its generation is dropped, and deletes it.
    async fn host(
        self: Arc<Self>,
        layout: Arc<Layout>,
        shard: ShardId,
        stop: CancellationToken,
    ) -> Result<()> {
        let dir = self.dir.join(shard.to_string());
        let mapping = Arc::new(layout.definition.mapping.clone());
        let members = &layout.shards[usize::from(shard.number)];
        let has_peers = members.len() > 1;
        let open = || mend::open(&self.disk, &dir, shard, &mapping, layout.start, has_peers);
        let Some(replica) = block_in_place(open)? else {
            return self.leave_shut(shard, stop).await;
        };

        let origin =
            if layout.witnesses.contains(&self.boot) { Origin::New } else { Origin::Unknown };
        let join = || self.consensus.join(group_id(shard), members, replica.log_index(), origin);
        let (group, events) = match block_in_place(join) {
            Err(error @ snapdex_consensus::Error::Join { .. }) if !has_peers => {
                self.disk.note_damage(&format!("shard {shard} is lost: {error}"));
                return self.leave_shut(shard, stop).await;
            }
            joined => joined?,
        };

        let durable_position = replica.checkpoint().position;
        let published = watch::Sender::new(Published::of(&replica, durable_position, Errand::None));
        let inbox = self.feed.subscribe(shard);
        let hosted = Hosted::new(shard, group.clone(), published.subscribe(), inbox.lull.clone());
        let cleanup_wanted = hosted.cleanup_wanted.clone();
        self.open.write().insert(shard, Arc::new(hosted));
        self.opened.send_replace(());

        let driver = Driver {
            shard,
            dir,
            mapping,
            peers: members.iter().copied().filter(|&member| member != self.me).collect(),
            replica,
            group,
            database: self.database.clone(),
            disk: self.disk.clone(),
            damage: None,
            slots: self.slots.clone(),
            cleanup: self.cleanup.subscribe(),
            cleanup_wanted,
            errand: Errand::None,
            jobs: JoinSet::new(),
            published,
        };
        driver.run(events, inbox, stop).await?;
        self.open.write().remove(&shard);
        block_in_place(|| self.delete(shard));
        Ok(())
    }

    /// Keeps the files of a shard's only copy, which is of no use, until its generation is dropped.
    async fn leave_shut(&self, shard: ShardId, stop: CancellationToken) -> Result<()> {
        tracing::error!("shard {shard} has no other copy; run `snapdex rebuild` for its index");
        stop.cancelled().await;
        block_in_place(|| self.delete(shard));
        Ok(())
    }

    /// The shards that have a folder. Some may have been dropped while the node was away.
    fn stored(&self) -> Vec<ShardId> {
        let shard = |name: &str| {
            let (generation, number) = name.split_once('-')?;
            let generation = Generation(generation.parse().ok()?);
            Some(ShardId { generation, number: number.parse().ok()? })
        };
        let entries = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        entries.filter_map(|entry| shard(entry.file_name().to_str()?)).collect()
    }

    /// The folder goes last, since it is what reminds a restarted node to finish the job.
    fn delete(&self, shard: ShardId) {
        self.consensus.remove(group_id(shard));
        let dir = self.dir.join(shard.to_string());
        if let Err(error) = fs::remove_dir_all(&dir) {
            tracing::warn!("cannot delete {} until the next start: {error}", dir.display());
        }
    }
}

fn group_id(shard: ShardId) -> GroupId {
    GroupId(shard.generation.0 << SHARD_BITS | u64::from(shard.number))
}
