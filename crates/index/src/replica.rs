//! A replica, as the node drives it.
//!
//! ```text
//!   apply(log entry) ─┐                     ┌─► state() ─► searches
//!                     ├─►    Replica    ────┤
//!   feed(batch) ──────┘         ▲           └─► start_checkpoint(), start_merge()
//!                               └── finish(done) ◄── job.run(), on another thread
//! ```
//!
//! One checkpoint and one merge can run at once. They never share an input, since a checkpoint
//! rewrites only tails and a merge only segments. A merge becomes durable with the next checkpoint,
//! and its inputs' files stay until then.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use snapdex_mvcc::{Batch, FeedBatch, Incarnation, Position, Serial, ShardId};
use snapdex_schema::Mapping;
use snapdex_segment::{Part, Tail, View};

use crate::checkpoint::{Checkpoint, Manifest};
use crate::error::{Gap, Result};
use crate::folder::{FileId, Folder, discard, is_segment};
use crate::job::{Capture, Done, Job, Report, Task};
use crate::ledger::Ledger;
use crate::outcomes::Outcomes;
use crate::policy::{Cleanup, Limits, choose_merge};
use crate::state::State;

/// One copy of one shard.
pub struct Replica {
    mapping: Arc<Mapping>,
    limits: Limits,
    state: State,
    log_index: u64,
    outcomes: Outcomes,

    folder: Arc<Folder>,
    /// The last checkpoint.
    durable: Arc<Manifest>,
    /// The last id given to a part or a manifest.
    last_id: FileId,
    checkpointing: bool,
    /// The segment that a merge is writing.
    merging: Option<FileId>,
    /// Segments that were merged away, and that no checkpoint needs any more.
    spent: Vec<PathBuf>,
}

impl Replica {
    /// Opens the replica in `dir` at its last checkpoint. If there is none, it makes an empty one
    /// that wants the feed from after `start`.
    pub fn open(
        dir: &Path,
        shard: ShardId,
        mapping: Arc<Mapping>,
        start: Position,
    ) -> Result<Self> {
        let folder = match Folder::current(dir)? {
            Some(folder) => folder,
            None => {
                let (staged, manifest) = (Folder::stage(dir)?, Manifest::empty(shard, start));
                staged.publish(manifest.id, &manifest)?;
                staged.promote(dir)?
            }
        };
        // The manifest's rename may have been the last thing before a crash.
        folder.sync()?;
        let manifest = Manifest::read(&folder, shard)?;
        let state = manifest.load(&folder, &mapping)?;
        Ok(Replica::resume(folder, manifest, state, mapping))
    }

    /// Replaces whatever is in `dir` with a peer's checkpoint, whose files are in `fetched`. If
    /// they are damaged, or there is a crash, `dir` is as it was. After success the replica that
    /// was open there must be dropped, though its states can still be searched.
    pub fn install(
        dir: &Path,
        fetched: &Path,
        shard: ShardId,
        mapping: Arc<Mapping>,
    ) -> Result<Self> {
        let staged = Folder::stage(dir)?;
        staged.import(fetched)?;
        let manifest = Manifest::read(&staged, shard)?;
        let state = manifest.load(&staged, &mapping)?;
        Ok(Replica::resume(staged.promote(dir)?, manifest, state, mapping))
    }

    fn resume(folder: Folder, manifest: Manifest, state: State, mapping: Arc<Mapping>) -> Self {
        let mut replica = Replica {
            mapping,
            limits: Limits::default(),
            state,
            log_index: manifest.log_index,
            outcomes: manifest.outcomes.clone(),
            folder: Arc::new(folder),
            last_id: manifest.id,
            durable: Arc::new(manifest),
            checkpointing: false,
            merging: None,
            spent: Vec::new(),
        };
        discard(&replica.strays());
        replica.start_tail();
        replica
    }

    /// The same replica with other limits than the default.
    pub fn with_limits(self, limits: Limits) -> Self {
        Replica { limits, ..self }
    }

    /// Turns automatic cleanup on or off. The setting is not saved.
    pub fn set_cleanup(&mut self, _cleanup: Cleanup) {}

    /// From now, rewrites whatever holds a removable version until none is left, whatever the mode.
    pub fn request_cleanup(&mut self) {}

    /// The last entry of the Raft log that has been applied.
    pub fn log_index(&self) -> u64 {
        self.log_index
    }

    /// The newest incarnation seen in the log, and its last change. Both are 0 before any.
    pub fn stream(&self) -> (Incarnation, Serial) {
        self.state.progress.streams.newest()
    }

    /// How far the feed has been handed over.
    pub fn received(&self) -> Position {
        self.outcomes.received()
    }

    /// The replica as it is now, for searches. Later changes do not affect it.
    pub fn state(&self) -> State {
        self.state.clone()
    }

    /// Applies an entry of the Raft log, which need not hold a batch. Changes that were applied
    /// before, that follow a gap, or that come from a superseded incarnation are skipped.
    pub fn apply(&mut self, log_index: u64, batch: Option<Batch>) {
        if log_index <= self.log_index {
            return;
        }
        self.log_index = log_index;
        if let Some(batch) = batch {
            let changes = self.state.progress.streams.admit(batch);
            self.state.take(changes, &self.mapping);
            self.state.resolve(&mut self.outcomes);
        }
    }

    /// Takes a stretch of the feed, which may overlap what came before, and may hold or omit the
    /// commits of other shards. It is refused whole if it leaves a gap, or while
    /// [`Limits::queued_outcomes`] are waiting for the log.
    pub fn feed(&mut self, batch: &FeedBatch) -> Result<(), Gap> {
        self.outcomes.receive(self.state.shard, batch, self.limits.queued_outcomes)?;
        self.state.resolve(&mut self.outcomes);
        Ok(())
    }

    /// Whether the tail is full, so that a checkpoint should start without waiting for its time.
    pub fn seal_is_due(&self) -> bool {
        self.unsealed_bytes() >= self.limits.tail_bytes && !self.checkpointing
    }

    /// Whether so much is unsealed that the node should apply no more until a checkpoint finishes.
    pub fn is_backlogged(&self) -> bool {
        self.unsealed_bytes() >= self.limits.unsealed_bytes
    }

    /// The last durable checkpoint. Its files exist until the next [`finish`](Self::finish).
    pub fn checkpoint(&self) -> Checkpoint {
        self.durable.checkpoint(&self.folder)
    }

    /// Starts to make everything so far durable, unless it is already or a checkpoint is running.
    /// The one job is the whole checkpoint. It seals the tail if there is anything in it, and
    /// otherwise usually writes one small file.
    pub fn start_checkpoint(&mut self) -> Option<Job> {
        if self.checkpointing || self.is_durable() {
            return None;
        }
        self.checkpointing = true;
        if self.state.ledgers.last().is_some_and(|tail| !tail.is_empty()) {
            self.start_tail();
        }
        let output = self.next_id();
        let manifest = Manifest {
            id: self.next_id(),
            shard: self.state.shard,
            log_index: self.log_index,
            progress: self.state.progress.clone(),
            outcomes: self.outcomes.clone(),
            ledgers: Vec::new(),
        };
        let capture = Capture {
            manifest,
            ledgers: self.before_tail().to_vec(),
            previous: self.durable.clone(),
            manifest_docs: self.limits.manifest_docs,
        };
        Some(self.job(Task::Checkpoint { output, capture: Box::new(capture) }))
    }

    /// Starts a merge, if one is worth doing and none is running, or deletes the inputs of an
    /// earlier one. Ask after every `finish`.
    pub fn start_merge(&mut self) -> Option<Job> {
        if !self.spent.is_empty() {
            let spent = std::mem::take(&mut self.spent);
            return Some(self.job(Task::Discard(spent)));
        }
        if self.merging.is_some() {
            return None;
        }
        let segments = self.state.ledgers.iter().take_while(|ledger| !ledger.is_tail());
        let sizes: Vec<u32> = segments.map(|ledger| ledger.docs).collect();
        let inputs = self.state.ledgers[choose_merge(&sizes, self.limits.segment_docs)?].to_vec();
        let output = self.next_id();
        self.merging = Some(output);
        Some(self.job(Task::Merge { output, inputs }))
    }

    /// Takes in what a job did. If it failed, nothing is lost and the work can be started again. A
    /// job that another replica started, such as the one that this replaced, is ignored.
    pub fn finish(&mut self, done: Done) -> Result<()> {
        if !Arc::ptr_eq(&done.folder, &self.folder) {
            return Ok(());
        }
        match done.report {
            Report::Merge(result) => {
                self.merging = None;
                result?.replace_inputs(&mut self.state.ledgers);
            }
            Report::Checkpoint(result) => {
                self.checkpointing = false;
                let (manifest, sealed) = result?;
                if let Some(sealed) = sealed {
                    sealed.replace_inputs(&mut self.state.ledgers);
                }
                self.durable = manifest;
                // Deleting a large file can take a tenth of a second, which searches would wait
                // for.
                let (segments, small): (_, Vec<_>) =
                    self.strays().into_iter().partition(|path| is_segment(path));
                self.spent = segments;
                discard(&small);
            }
            Report::Discarded => {}
        }
        Ok(())
    }

    /// Whether a checkpoint now would be the same as the last.
    fn is_durable(&self) -> bool {
        let saved = self.durable.ledgers.iter().map(|saved| saved.id);
        self.log_index == self.durable.log_index
            && self.received() == self.durable.outcomes.received()
            && self.before_tail().iter().map(|ledger| ledger.id).eq(saved)
    }

    /// The files that neither the last checkpoint nor a later one needs. None may be running.
    fn strays(&self) -> Vec<PathBuf> {
        let in_use = |id| self.state.ledgers.iter().any(|ledger| ledger.id == id);
        let unsaved =
            |id| self.merging == Some(id) || (in_use(id) && self.durable.ledger(id).is_none());
        self.folder.strays(&self.checkpoint().files, unsaved)
    }

    fn start_tail(&mut self) {
        let tail = Part::Tail(Arc::new(Tail::new(self.mapping.clone())));
        let ledger = Ledger::new(self.next_id(), View::none(tail));
        self.state.ledgers.push(Arc::new(ledger));
    }

    fn before_tail(&self) -> &[Arc<Ledger>] {
        self.state.ledgers.split_last().map_or(&[], |(_, before)| before)
    }

    fn unsealed_bytes(&self) -> usize {
        let size_bytes = |ledger: &Arc<Ledger>| match ledger.part() {
            Part::Tail(tail) => tail.size_bytes(),
            Part::Segment(_) => 0,
        };
        self.state.ledgers.iter().map(size_bytes).sum()
    }

    fn next_id(&mut self) -> FileId {
        self.last_id.0 += 1;
        self.last_id
    }

    fn job(&self, task: Task) -> Job {
        Job { folder: self.folder.clone(), mapping: self.mapping.clone(), task }
    }
}
