//! What every store does, leader or not: apply the log, keep a checkpoint, and clean its rows.
//!
//! A dedicated thread applies the log, because writing a large commit can take seconds. The
//! same thread replaces the checkpoint file, so a peer is never offered a file that is being
//! replaced.

pub mod abandoned;
mod ancestry;
mod checkpoints;
mod cleaner;
mod format6;
mod large_commits;
mod log_operation;
mod state;
mod throttled_file;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail};
use snapdex_consensus::{
    CheckpointImport, Completeness, Consensus, Entry, Event, Events, Group, GroupId,
};
use snapdex_disk::{DamagedFile, DiskMonitor};
use snapdex_protocol::{Cluster, Member, Network};
use snapdex_runtime::priority::Priority;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinSet, block_in_place, yield_now};
use tokio::time::sleep;

use self::checkpoints::{CheckpointManager, CheckpointOutcome, UninstalledCheckpointFile};
pub use self::cleaner::RowVersionCleaner;
pub use self::large_commits::Spacing;
pub use self::log_operation::LogOperation;
pub use self::state::{CleanupState, PinnedSnapshot, ReplicatedState};

const GROUP: GroupId = GroupId(0);

/// What an entry costs in the log, beyond its data.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// The number of a large commit's changes that are written at a time, or fewer if they are costly.
/// They take a fraction of a millisecond.
const ROWS_BETWEEN_ENTRIES: usize = 64;

/// A store is idle if it has logged less than this during one [`IDLE_PERIOD`].
const MAX_IDLE_BYTES: usize = 16 << 10;
const IDLE_PERIOD: Duration = Duration::from_secs(5);

/// This store's member of the database's Raft group.
#[derive(Clone)]
pub struct StoreReplica {
    pub group: Group,
    pub state: Arc<ReplicatedState>,
    /// Whether the stores are so low on disk space that no row may be added.
    pub is_low_on_disk: Arc<AtomicBool>,
    consensus: Consensus,
    /// Asks the applier to write a checkpoint, if that would free space. The applier drops the
    /// inner sender when it is done.
    shrinking: mpsc::Sender<oneshot::Sender<()>>,
}

struct LogApplier {
    replica: StoreReplica,
    disk: DiskMonitor,
    checkpoints: CheckpointManager,
    writing: JoinSet<Result<CheckpointOutcome>>,
    /// Dropped to notify the caller that requested the checkpoint being written.
    requester: Option<oneshot::Sender<()>>,
    logged_lately_bytes: usize,
    /// The commit index at the start. Until that is applied, a loss may have been noted further on.
    replay_end: u64,
    /// What the Raft group was last told.
    completeness: Option<Completeness>,
}

impl StoreReplica {
    /// Whether it votes and has the tables. A store whose log is intact votes even while it copies a
    /// checkpoint in place of a damaged one.
    pub fn has_caught_up(&self) -> bool {
        let status = *self.group.status().borrow();
        status.voting && !status.needs_checkpoint
    }

    /// What is known of its files, which have turned out to be of another history.
    pub async fn note_for_abandoning(&self) -> abandoned::Note {
        if self.group.status().borrow().is_superseded {
            return abandoned::Note::Superseded;
        }
        // A foreign member applies nothing more.
        match self.state.log_index() >= self.group.progress().await.commit {
            true => abandoned::Note::Outvoted { accepted_losses: self.state.accepted_losses() },
            false => abandoned::Note::Unknown,
        }
    }

    /// Loads the checkpoint and joins the Raft group. The log is applied until the returned future
    /// is dropped. That future resolves only if applying fails.
    pub async fn join(
        dir: &Path,
        disk: &DiskMonitor,
        network: &Network,
        consensus: &Consensus,
        cluster: &Cluster,
    ) -> Result<(StoreReplica, impl Future<Output = Error> + use<>)> {
        let state = Arc::new(ReplicatedState::default());
        let (mut checkpoints, loaded) =
            CheckpointManager::open(dir, disk, network, state.checkpoint_input()).await?;
        state.restore(loaded);
        if let Some(log) = consensus.log_without_nonces(GROUP)? {
            block_in_place(|| format6::migrate(log, &state, &mut checkpoints))?;
        }
        checkpoints.count_items(state.items());
        let members: Vec<_> = cluster.stores.iter().map(Member::id).collect();
        let without_replay = block_in_place(|| {
            let may_change = LogOperation::may_concern_a_loss;
            consensus.completeness_without_replay(GROUP, state.log_index(), may_change)
        });
        let (group, events) =
            consensus.join_irreplaceable(GROUP, &members, state.log_index(), state.lineage())?;
        group.checkpointed(state.log_index());
        without_replay.inspect(|&completeness| group.set_completeness(completeness));
        let replay_end = group.progress().await.commit;

        let (shrinking, requests) = mpsc::channel(1);
        let consensus = consensus.clone();
        let is_low_on_disk = Arc::default();
        let replica = StoreReplica { group, state, is_low_on_disk, consensus, shrinking };
        let applier = LogApplier {
            replica: replica.clone(),
            disk: disk.clone(),
            checkpoints,
            writing: JoinSet::new(),
            requester: None,
            logged_lately_bytes: 0,
            replay_end,
            completeness: None,
        };
        let runtime = Handle::current();
        let (mut report, failure) = oneshot::channel();
        std::thread::Builder::new().name("apply".into()).spawn(move || {
            Priority::Urgent.adopt();
            let result = runtime.block_on(async {
                tokio::select! {
                    result = applier.run(events, requests) => result,
                    () = report.closed() => Ok(()),
                }
            });
            result.or_else(|error| report.send(error))
        })?;
        let panicked = |_| anyhow!("the thread that applies the log has stopped");
        Ok((replica, async move { failure.await.unwrap_or_else(panicked) }))
    }

    /// Frees the space that the checkpoint and the log waste, without waiting until the store is
    /// idle.
    pub async fn shrink(&self) {
        let (requester, answered) = oneshot::channel();
        let _ = self.shrinking.send(requester).await;
        let _ = answered.await;
        self.consensus.shrink_log().await;
    }
}

impl LogApplier {
    async fn run(
        mut self,
        mut events: Events,
        mut requests: mpsc::Receiver<oneshot::Sender<()>>,
    ) -> Result<()> {
        let mut period_end = std::pin::pin!(sleep(IDLE_PERIOD));
        let disk = self.disk.clone();
        let path = self.checkpoints.path();
        let mut scrubbing = std::pin::pin!(disk.scrub(vec![path.clone()]));
        loop {
            self.report_completeness();
            tokio::select! {
                found = &mut scrubbing => {
                    found.iter().for_each(|damage| self.repair(damage));
                    scrubbing.set(disk.scrub(vec![path.clone()]));
                }
                Some(written) = self.writing.join_next() => {
                    self.checkpoints.finish(written??).context("cannot replace the checkpoint")?;
                    self.replica.group.checkpointed(self.checkpoints.log_index());
                    self.requester = None;
                }
                Some(requester) = requests.recv(), if self.writing.is_empty() => {
                    if self.checkpoints.is_wasteful(self.replica.state.items()) {
                        self.start_checkpoint();
                        self.requester = (!self.writing.is_empty()).then_some(requester);
                    }
                }
                () = &mut period_end => {
                    period_end.set(sleep(IDLE_PERIOD));
                    snapdex_runtime::memory::flush_thread_cache();
                    let is_idle = std::mem::take(&mut self.logged_lately_bytes) < MAX_IDLE_BYTES;
                    if is_idle && self.checkpoints.is_wasteful(self.replica.state.items()) {
                        self.start_checkpoint();
                    }
                }
                // While a large commit or a new index has rows left to write, the loop does not wait.
                () = yield_now(), if self.replica.state.has_rows_to_write() => {}
                event = events.next() => match event {
                    Some(Event::Committed(entries)) => self.apply(&entries)?,
                    // The peer needs a newer checkpoint than ours: it has lost state that its log
                    // no longer covers. Start one if we can. The peer will ask again.
                    Some(Event::Export(export)) if export.at_least() > self.checkpoints.log_index() => {
                        if export.at_least() <= self.replica.state.log_index() {
                            self.start_checkpoint();
                        }
                    }
                    Some(Event::Export(export)) => {
                        export.provide(self.checkpoints.log_index(), &[self.checkpoints.path()]);
                    }
                    Some(Event::Import(import)) => self.install(import)?,
                    None => bail!("the store's Raft group has stopped"),
                },
            }
            self.replica.state.write_rows(ROWS_BETWEEN_ENTRIES).context("cannot apply a commit")?;
            if self.checkpoints.is_due() {
                self.start_checkpoint();
            }
        }
    }

    fn report_completeness(&mut self) {
        let StoreReplica { group, state, .. } = &self.replica;
        let now = state.completeness();
        if state.log_index() >= self.replay_end && self.completeness.replace(now) != Some(now) {
            group.set_completeness(now);
        }
    }

    /// Replaces a damaged checkpoint. The state in memory was read while the file was intact, so no
    /// peer is needed.
    fn repair(&mut self, damage: &DamagedFile) {
        self.disk.note_damage(&damage.description);
        // This fails if the file is already gone, which is harmless.
        let _ = self.disk.set_aside(&damage.path);
        self.start_checkpoint();
    }

    fn start_checkpoint(&mut self) {
        if self.writing.is_empty() && !self.checkpoints.is_postponed() {
            let state = &self.replica.state;
            self.writing
                .spawn_blocking(self.checkpoints.writer(state.checkpoint_input(), state.items()));
        }
    }

    fn apply(&mut self, entries: &[Entry]) -> Result<()> {
        for entry @ Entry { index, data, .. } in entries {
            self.replica.state.note_term(entry);
            let applied = self.replica.state.apply(*index, data);
            applied.with_context(|| format!("cannot apply entry {index} of the log"))?;
            self.checkpoints.count_logged(data.len() + ENTRY_OVERHEAD_BYTES);
            self.logged_lately_bytes += data.len();
        }
        Ok(())
    }

    fn install(&mut self, import: CheckpointImport) -> Result<()> {
        if import.index > self.replica.state.log_index() {
            let read = UninstalledCheckpointFile::read(&import.dir);
            let read = read.inspect_err(|error| tracing::warn!("a peer's checkpoint: {error:#}"));
            let Ok((draft, loaded)) = read else { return Ok(()) };
            self.checkpoints.adopt(draft).context("cannot replace the checkpoint")?;
            self.replica.group.checkpointed(self.checkpoints.log_index());
            self.replica.state.restore(loaded);
            self.checkpoints.count_items(self.replica.state.items());
            tracing::info!("installed a peer's checkpoint, up to entry {}", import.index);
        }
        import.done();
        Ok(())
    }
}
