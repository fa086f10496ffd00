//! [`Consensus`], which owns what all of a process's Raft groups share: the folder, the threads and
//! the list of groups.
//!
//! ```text
//! dir/log        the shared log
//! dir/birthmark  an empty file, whose age tells this folder from a copy of it
//! dir/transfer   checkpoints on their way in or out; emptied at every start
//! ```

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_protocol::failure_detector::{HealthObservation, MonitoredProcess};
use snapdex_protocol::{MemberId, Network, Router, Shutdown};
use snapdex_runtime::disk_budget::DiskBudget;
use snapdex_runtime::memory::MemoryShare;
use snapdex_runtime::priority::Priority;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

use crate::checkpoint_transfer::{self, CheckpointExporter, CheckpointFetcher, TransferTimeouts};
use crate::driver::{
    self, DriverInbox, DriverInput, GroupJoinId, RaftDriverResources, RunningMember,
};
use crate::events;
use crate::folder_id::{self, Birthmark};
use crate::format6::LogWithoutNonces;
use crate::group::{Events, Group};
use crate::log_store::{LogFailure, LogStore, Redundancy};
use crate::member::{Lineage, Member, MemberConfig, StoredLog, TICK_MS};
use crate::types::{Completeness, Error, GroupId, Options, StartMode};

/// Long enough for a heartbeat to report what every member has, and for the resulting log
/// compactions to be written.
const TRUNCATION_DELAY: Duration = Duration::from_millis(6 * TICK_MS);

/// A process that is stopping waits this long for others to lead its groups.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs this process's members of Raft groups. It stops when all its clones and all the handles on
/// its groups have been dropped.
#[derive(Clone)]
pub struct Consensus(Arc<SharedRaftResources>);

struct SharedRaftResources {
    me: MemberId,
    options: Options,
    dir: PathBuf,
    /// Only a folder whose data cannot be recomputed has one.
    birthmark: Arc<OnceLock<Birthmark>>,
    disk: LogStore,
    budget: DiskBudget,
    groups: Mutex<BTreeMap<GroupId, GroupState>>,
    inbox: DriverInbox,
    deliveries: MemoryShare,
    unsynced: MemoryShare,
    fetcher: Arc<CheckpointFetcher>,
    exporter: Arc<CheckpointExporter>,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Clone, Copy)]
enum GroupState {
    /// An earlier run left the group in the log, and it has not been joined yet.
    Stored,
    Joined,
}

impl Consensus {
    /// Opens or makes the log in `dir`, with the usual options. Call it within a Tokio runtime.
    /// Checkpoints should be on the same file system, so that they can be linked and moved.
    pub fn open(dir: &Path, me: MemberId, network: Network) -> Result<Consensus, Error> {
        Consensus::open_with(dir, me, network, Options::default(), &DiskBudget::new(dir))
    }

    /// Like [`Consensus::open`], with other options, and a budget that the caller shares.
    pub fn open_with(
        dir: &Path,
        me: MemberId,
        network: Network,
        options: Options,
        budget: &DiskBudget,
    ) -> Result<Consensus, Error> {
        let failed = |source| Error::Log { dir: dir.into(), source };
        let runtime = Handle::current();
        make_durably(&dir.join("log")).map_err(failed)?;
        folder_id::renew_if_restored(dir, &dir.join("log")).map_err(failed)?;
        let disk = LogStore::open_within(&dir.join("log"), budget.measure().map_err(failed)?)?;
        let (fetcher, exporter) = checkpoint_transfer::open(
            &dir.join("transfer"),
            network.clone(),
            TransferTimeouts::default(),
            budget.clone(),
        )
        .map_err(failed)?;
        fetcher.throttle.set(options.copy_bytes_per_second);
        exporter.throttle.set(options.copy_bytes_per_second);
        let inbox = DriverInbox::new(options.memory_bytes);
        let deliveries = MemoryShare::new(options.memory_bytes);
        let (writer, changes) = mpsc::channel();
        let (writing, writer_ended) = mpsc::channel::<()>();
        let context = RaftDriverResources {
            me,
            network,
            runtime,
            fetcher: fetcher.clone(),
            inbox: inbox.clone(),
            disk: disk.clone(),
            budget: budget.clone(),
            cache_bytes: options.memory_bytes,
            deliveries: deliveries.clone(),
            writer,
        };
        let written = disk.clone();
        let purged = disk.clone();
        let purging_budget = budget.clone();
        let synced = inbox.clone();
        let birthmark = Arc::new(OnceLock::<Birthmark>::new());
        let marked = birthmark.clone();
        // The threads end in order: the driver, then the writer, then the purger.
        let threads = [
            spawn("raft", &disk, move || driver::run(context)),
            spawn("raft-writer", &disk, move || {
                written.keep_writing(&changes, |join_ids| {
                    marked.get().inspect(|birthmark| birthmark.note_write());
                    synced.queue(DriverInput::Synced(join_ids), 0);
                    synced.run_turn();
                });
                drop(writing);
            }),
            spawn("raft-purger", &disk, move || {
                purged.keep_purging(&purging_budget, &writer_ended)
            }),
        ];
        let groups = Mutex::new(disk.groups().map(|group| (group, GroupState::Stored)).collect());
        let dir = dir.into();
        let threads = threads.into();
        Ok(Consensus(Arc::new(SharedRaftResources {
            me,
            options,
            dir,
            birthmark,
            disk,
            budget: budget.clone(),
            groups,
            inbox,
            deliveries,
            unsynced: MemoryShare::new(options.memory_bytes),
            fetcher,
            exporter,
            threads,
        })))
    }

    /// Adds the handlers for what peers send.
    pub fn routes(&self, router: Router) -> Router {
        let batches = self.0.inbox.clone();
        let exports = self.0.inbox.clone();
        let router = router.message(move |batch| batches.take_batch(batch));
        self.0
            .exporter
            .routes(router, move |group, export| exports.send(DriverInput::Export(group, export)))
    }

    /// Starts this process's member of `group`. The first of `members` is the preferred leader.
    /// Unless `origin` names a membership, `members` are also the group's initial members, and all
    /// of them must be given the same list. Entries are delivered from after `applied`, the index
    /// of the caller's own checkpoint, which may be beyond the end of the log. In that case it is
    /// replaced by a peer's.
    pub fn join(
        &self,
        group: GroupId,
        members: &[MemberId],
        applied: u64,
        origin: StartMode,
    ) -> Result<(Group, Events), Error> {
        self.join_with(group, members, applied, origin, None)
    }

    /// Like [`Consensus::join`], for a group whose data cannot be recomputed and whose members never
    /// change. The caller keeps `lineage` in its checkpoint, so a checkpoint that is beyond the end
    /// of the log is not lost. If a majority has lost its logs, the group waits for
    /// [`Group::accept_loss`].
    pub fn join_irreplaceable(
        &self,
        group: GroupId,
        members: &[MemberId],
        applied: u64,
        lineage: Lineage,
    ) -> Result<(Group, Events), Error> {
        let dir = &self.0.dir;
        let failed = |source| Error::Log { dir: dir.clone(), source };
        let redundancy =
            if members.len() == 1 { Redundancy::OnlyCopy } else { Redundancy::Replicated };
        self.0.disk.record_acknowledgements(redundancy).map_err(failed)?;
        let birthmark = Birthmark::open(dir).map_err(failed)?;
        let folder = self.note_writes_on(birthmark);
        // An empty folder may mean that the data was lost, so it never claims to be a new member.
        self.join_with(group, members, applied, StartMode::Unknown, Some((lineage, folder)))
    }

    /// Has each write to the log change `birthmark`, so that `rsync` replaces that when it puts a backup
    /// back. Only the first one counts. Returns its id.
    pub fn note_writes_on(&self, birthmark: Birthmark) -> u64 {
        self.0.birthmark.get_or_init(|| birthmark).id
    }

    fn join_with(
        &self,
        group: GroupId,
        members: &[MemberId],
        applied: u64,
        origin: StartMode,
        irreplaceable: Option<(Lineage, u64)>,
    ) -> Result<(Group, Events), Error> {
        let (lineage, folder) = irreplaceable.unzip();
        let SharedRaftResources { me, options, dir, disk, inbox, fetcher, .. } = &*self.0;
        let refused = |reason: String| Error::Join { group, reason };
        let mut groups = self.0.groups.lock();
        let stored = match groups.get(&group) {
            None => StoredLog::default(),
            Some(GroupState::Stored) => {
                disk.load(group).map_err(|reason| Error::Damaged { dir: dir.clone(), reason })?
            }
            Some(GroupState::Joined) => return Err(refused("it has been joined already".into())),
        };
        let join_id = GroupJoinId { group, boot: rand::random() };
        let setup = MemberConfig {
            me: *me,
            members: members.into(),
            boot: join_id.boot,
            applied,
            lineage,
            folder,
            origin,
            options: *options,
        };
        let member = Member::new(setup, stored, disk.log_reader(group)).map_err(refused)?;
        let (publisher, status) = watch::channel(member.status());
        // An urgent group must not wait for the others, so it has shares of its own.
        let share = |common: &MemoryShare| match group.is_urgent() {
            true => MemoryShare::new(common.limit_bytes()),
            false => common.clone(),
        };
        let (event_sender, event_receiver) = events::queue(share(&self.0.deliveries));
        let unsynced = share(&self.0.unsynced).charge(0);
        groups.insert(group, GroupState::Joined);
        let running = RunningMember::new(join_id, member, event_sender, unsynced, publisher);
        let log_changes = running.log_changes.clone();
        inbox.send(DriverInput::Join(Box::new(running)));
        let group = Group {
            join_id,
            log_changes,
            inbox: inbox.clone(),
            status,
            fetcher: fetcher.clone(),
            _threads: self.0.clone(),
        };
        Ok((group.clone(), Events { group, event_receiver }))
    }

    /// The log of `group`, if it must be migrated before the group is joined.
    pub fn log_without_nonces(&self, group: GroupId) -> Result<Option<LogWithoutNonces>, Error> {
        let SharedRaftResources { dir, disk, groups, .. } = &*self.0;
        let Some(GroupState::Stored) = groups.lock().get(&group).copied() else { return Ok(None) };
        let damaged = |reason| Error::Damaged { dir: dir.clone(), reason };
        Ok(LogWithoutNonces::find(disk, group, disk.load(group).map_err(damaged)?))
    }

    /// What the log of a group that has not been joined shows, if it begins too late to be replayed
    /// from `applied`. `may_change` says whether an entry may change the caller's completeness.
    pub fn completeness_without_replay(
        &self,
        group: GroupId,
        applied: u64,
        may_change: impl Fn(&[u8]) -> bool,
    ) -> Option<Completeness> {
        let SharedRaftResources { disk, groups, .. } = &*self.0;
        let Some(GroupState::Stored) = groups.lock().get(&group).copied() else { return None };
        let stored = disk.load(group).ok().filter(|stored| applied < stored.meta.base.index)?;
        let mut since = stored.meta.base.index;
        let through = stored.hard.commit.max(since);
        let read = disk.read_all(group, |entry| {
            if entry.index <= through && may_change(&entry.data) {
                since = since.max(entry.index);
            }
        });
        read.is_ok().then_some(Completeness::Unchanged { since, through })
    }

    /// Stops this process's member of `group`, if it runs, and deletes its log.
    pub fn remove(&self, group: GroupId) {
        let mut groups = self.0.groups.lock();
        if groups.remove(&group).is_some() {
            self.0.inbox.send(DriverInput::Remove(group));
        }
    }

    /// The groups that have a log here, joined or not.
    pub fn stored_groups(&self) -> Vec<GroupId> {
        self.0.groups.lock().keys().copied().collect()
    }

    /// Frees the disk space of entries that are checkpointed and that every member has, unless the
    /// log is being written to. The log also does this by itself, a few seconds after its last
    /// write.
    pub async fn shrink_log(&self) {
        tokio::time::sleep(TRUNCATION_DELAY).await;
        let (disk, (done, ended)) = (self.0.disk.clone(), oneshot::channel::<()>());
        let budget = self.0.budget.clone();
        spawn("raft-shrinker", &self.0.disk, move || {
            disk.shrink(&budget);
            drop((disk, done));
        });
        let _ = ended.await;
    }

    /// Changes [`Options::copy_bytes_per_second`], also for the copies that are under way.
    pub fn limit_copying(&self, bytes_per_second: u64) {
        self.0.fetcher.throttle.set(bytes_per_second);
        self.0.exporter.throttle.set(bytes_per_second);
    }

    /// How many bytes of its peers' checkpoints this process has received.
    pub fn copied_bytes(&self) -> u64 {
        self.0.fetcher.copied_bytes()
    }

    /// A handle for waiting until the log fails, or for marking it as failed.
    pub fn failure(&self) -> LogFailure {
        self.0.disk.failure()
    }

    /// Records an operator's declaration that the reachable members have lost nothing, so that this
    /// process stops waiting for silent members before it votes. It lasts until the process ends.
    /// If the declaration is false, committed entries may be lost.
    pub fn vouch(&self) {
        self.0.inbox.send(DriverInput::Vouch);
    }

    /// Has `shutdown` wait until other members lead this process's groups, as far as any can. It never
    /// returns.
    pub async fn hand_over_at(self, shutdown: Shutdown) {
        let handover = async {
            shutdown.begun().await;
            let (waiter, done) = oneshot::channel();
            self.0.inbox.send(DriverInput::HandOver(waiter));
            if tokio::time::timeout(HANDOVER_TIMEOUT, done).await.is_err() {
                tracing::warn!("stopping although no other member has taken over some groups");
            }
        };
        shutdown.clone().delay_for(handover).await
    }
}

impl MonitoredProcess for Consensus {
    fn take_write_latency(&self) -> Option<Duration> {
        self.0.disk.take_write_latency()
    }

    fn observe(&self, observation: HealthObservation) {
        self.0.inbox.send(DriverInput::Observed(observation));
    }
}

impl Drop for SharedRaftResources {
    fn drop(&mut self) {
        self.inbox.send(DriverInput::Stop);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

/// Creates `dir`, and syncs its parent and grandparent, which may also be new.
fn make_durably(dir: &Path) -> std::io::Result<()> {
    std::fs::create_dir_all(dir)?;
    let dir = dir.canonicalize()?;
    dir.ancestors().skip(1).take(2).try_for_each(|above| std::fs::File::open(above)?.sync_all())
}

/// Starts an essential thread. If it panics for any reason but a failed disk, the process exits.
fn spawn(
    name: &'static str,
    disk: &LogStore,
    work: impl FnOnce() + Send + 'static,
) -> JoinHandle<()> {
    let disk = disk.clone();
    let guarded = move || {
        Priority::Urgent.adopt();
        if std::panic::catch_unwind(AssertUnwindSafe(work)).is_err() && !disk.failure().is_set() {
            halt(&format!("the thread {name} failed as shown above"));
        }
    };
    let thread = std::thread::Builder::new().name(name.into()).spawn(guarded);
    thread.unwrap_or_else(|error| halt(&format!("cannot start the thread {name}: {error}")))
}

/// Exits the process. A member that kept running would look alive to its peers, but do no work.
fn halt(reason: &str) -> ! {
    eprintln!("error: stopping: {reason}");
    std::process::exit(1)
}
