//! A replica, as the node drives it.
//!
//! ```text
//!   apply(log entry) ─┐                     ┌─► state() ─► searches
//!                     ├─►    Replica    ────┤
//!   feed(batch) ──────┘         ▲           └─► start_checkpoint(), start_merge()
//!                               └── finish(done) ◄── job.run(), on another thread
//! ```

mod disk_needs;
mod jobs;
mod memory;
mod slices;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use snapdex_mvcc::{ChangeBatch, FeedBatch, FeedCursor, Incarnation, Position, Serial, ShardId};
use snapdex_schema::Mapping;
use snapdex_segment::{Part, SegmentWriter, Tail, View};

use self::memory::ReplicaCharges;
pub use self::memory::ReplicaMemory;
use crate::apply::LongStepRunner;
use crate::assembly::Assembler;
use crate::catch_up_forecast::CatchUpForecast;
use crate::checkpoint::{Checkpoint, Manifest};
use crate::entry_steps::EntrySteps;
use crate::error::{FeedGap, IndexError, Result};
use crate::folder::{FileId, ReplicaFolder, discard};
use crate::merge_policy::{CleanupMode, MergePolicy, MergeRoom, ReplicaSizeThresholds};
use crate::part_state::{PartSet, PartWithVisibility};
use crate::pending_feed_events::PendingFeedEventQueue;
use crate::state::{RESTORED, ReplicaState};
use crate::term_tables::make_tables;
use crate::undo_log::UndoLog;
use crate::unresolved_changes::UnresolvedChanges;

/// One copy of one shard.
pub struct Replica {
    mapping: Arc<Mapping>,
    /// One for each [`PartSet`].
    segment_writers: Vec<Arc<SegmentWriter>>,
    assembler: Option<Assembler>,
    steps: EntrySteps,
    charges: ReplicaCharges,
    policy: MergePolicy,
    state: ReplicaState,
    log_index: u64,
    outcomes: PendingFeedEventQueue,

    folder: Arc<ReplicaFolder>,
    /// The last checkpoint.
    durable: Arc<Manifest>,
    /// The last id given to a part or a manifest.
    last_id: FileId,
    checkpointing: bool,
    /// The inputs and outputs of the merge that is running, if one is.
    merging: Vec<FileId>,
    /// The sets take turns to be merged.
    last_merged_set: PartSet,
    /// Whether the checkpoint that is running, and the merge, began with commits that have been undone.
    is_checkpoint_outdated: bool,
    is_merge_outdated: bool,
    /// Segments that were merged away, and that no checkpoint needs any more.
    obsolete_segments: Vec<PathBuf>,
    room: MergeRoom,
    max_merge_terms: u64,
    run_long: LongStepRunner,
}

impl Replica {
    /// Opens the replica in `dir` at its last checkpoint. If there is none, it makes an empty one
    /// that wants the feed from after `start`.
    pub fn open(
        dir: &Path,
        shard: ShardId,
        mapping: Arc<Mapping>,
        start: FeedCursor,
    ) -> Result<Self> {
        let folder = match ReplicaFolder::current(dir)? {
            Some(folder) => folder,
            None => {
                let staged = ReplicaFolder::stage(dir)?;
                let manifest = Manifest::empty(shard, start);
                staged.publish(manifest.id, &manifest)?;
                staged.promote(dir)?
            }
        };
        // A crash may have come just after the manifest's rename, and before that was synced.
        folder.sync()?;
        let manifest = Manifest::read(&folder, shard)?;
        let state = manifest.load(&folder, &mapping)?;
        Ok(Replica::resume(folder, manifest, state, mapping))
    }

    /// Replaces whatever is in `dir` with a peer's checkpoint, whose files are in `fetched`. If
    /// they are damaged or from a failed replica, or there is a crash, `dir` is as it was. After
    /// success the replica that was open there must be dropped, and a search of its states may find
    /// that they are no longer intact.
    pub fn install(
        dir: &Path,
        fetched: &Path,
        shard: ShardId,
        mapping: Arc<Mapping>,
    ) -> Result<Self> {
        let staged = ReplicaFolder::stage(dir)?;
        staged.import(fetched)?;
        let manifest = Manifest::read(&staged, shard)?;
        let state = manifest.load(&staged, &mapping)?;
        // Opening a segment reads little of it, and our own files are about to be deleted.
        state.segments().try_for_each(|segment| segment.verify())?;
        if let Some(reason) = state.failure() {
            return Err(IndexError::damaged(fetched, format!("its replica had failed: {reason}")));
        }
        let folder = staged.promote(dir)?;
        state.segments().for_each(|segment| segment.note_moved_to(folder.dir()));
        ReplicaFolder::remove_set_aside(dir)?;
        Ok(Replica::resume(folder, manifest, state, mapping))
    }

    /// Moves a damaged replica out of the way, so that an empty one can be opened in `dir`. The
    /// damaged files stay until a peer's checkpoint has been installed.
    pub fn set_aside(dir: &Path) -> Result<()> {
        ReplicaFolder::set_aside(dir)
    }

    fn resume(
        folder: ReplicaFolder,
        manifest: Manifest,
        mut state: ReplicaState,
        mapping: Arc<Mapping>,
    ) -> Self {
        let mut replica = Replica {
            segment_writers: segment_writers(&mapping),
            assembler: Assembler::of(&mapping, &mut state),
            steps: EntrySteps::new(&mapping),
            charges: ReplicaCharges::unlimited(),
            mapping,
            policy: MergePolicy::default(),
            state,
            log_index: manifest.log_index,
            outcomes: manifest.outcomes.clone(),
            folder: Arc::new(folder),
            last_id: manifest.id,
            durable: Arc::new(manifest),
            checkpointing: false,
            merging: Vec::new(),
            last_merged_set: PartSet::Streamed,
            is_checkpoint_outdated: false,
            is_merge_outdated: false,
            obsolete_segments: Vec::new(),
            room: MergeRoom::UNLIMITED,
            max_merge_terms: u64::MAX,
            run_long: Arc::new(|step| step()),
        };
        replica.outcomes.recount();
        if replica.state.is_ready() {
            make_tables(replica.state.all_parts().map(Arc::as_ref));
        }
        discard(&replica.obsolete_files());
        replica.sets().for_each(|set| replica.start_tail(set));
        replica
    }

    /// The same replica with other limits than the default.
    pub fn with_limits(mut self, limits: ReplicaSizeThresholds) -> Self {
        self.state.limits = limits;
        self
    }

    /// Sets the size at which a tail is due to be sealed, and in proportion how much may be
    /// unsealed.
    pub fn set_tail_bytes(&mut self, tail_bytes: usize) {
        self.state.limits = self.state.limits.with_tail_bytes(tail_bytes);
    }

    /// From now on, leaves out the documents of a view that would take more memory than this to index.
    pub fn limit_indexing_bytes(&mut self, bytes: usize) {
        self.state.limits.indexing_bytes = bytes;
    }

    /// From now on, has `run_long` run the replay of each large commit.
    pub fn set_long_step_runner(&mut self, run_long: LongStepRunner) {
        self.run_long = run_long;
    }

    /// Turns automatic cleanup on or off. The setting is not saved.
    pub fn set_cleanup(&mut self, cleanup: CleanupMode) {
        self.policy.cleanup = cleanup;
    }

    /// From now on, starts no merge that is estimated to write more than this.
    pub fn set_room(&mut self, room: MergeRoom) {
        self.room = room;
    }

    /// From now on, makes no segment with more than `docs` versions. A term takes about as much of a
    /// merge's memory as a version, so it also merges no segments with more terms than that.
    pub fn limit_segment_docs(&mut self, docs: u32) {
        self.max_merge_terms = docs.into();
        self.state.limits.segment_docs = self.state.limits.segment_docs.min(docs);
    }

    /// Requests that every part with a removable version be rewritten, even if cleanup is off.
    /// While writes continue, each part is rewritten once, and the rest is done when they pause.
    pub fn request_cleanup(&mut self) {
        self.policy.request(self.last_id);
    }

    /// Whether a part that the last request covers still holds a removable version.
    pub fn is_cleaning(&self) -> bool {
        let mut requested = self.state.all_parts().filter(|l| self.policy.is_requested(l.id));
        requested.any(|part_state| part_state.version_counts().removable > 0)
    }

    /// The last entry of the Raft log that has been applied.
    pub fn log_index(&self) -> u64 {
        self.log_index
    }

    /// The last entry that it has been given, which may still wait to be applied.
    pub fn last_taken_index(&self) -> u64 {
        self.steps.last_index().unwrap_or(self.log_index)
    }

    /// The newest incarnation seen in the log, and its last change. Both are 0 before any.
    pub fn stream(&self) -> (Incarnation, Serial) {
        self.state.progress.streams.newest()
    }

    /// How far the feed has been received.
    pub fn received(&self) -> Position {
        self.outcomes.received()
    }

    /// How far the feed has been received, and in which history.
    pub fn cursor(&self) -> FeedCursor {
        FeedCursor { position: self.received(), nonce: self.state.progress.incarnations.latest() }
    }

    /// A copy of how far it has got, to which more of the log and of the feed can be added.
    pub fn forecast(&self) -> CatchUpForecast {
        CatchUpForecast {
            shard: self.state.shard,
            streams: self.state.progress.streams.clone(),
            outcomes: self.outcomes.clone(),
            nonce: self.cursor().nonce,
            has_backfill: self.state.is_ready(),
        }
    }

    /// Stops answering, because the database says that its feed lacks [`cursor`](Self::cursor).
    pub fn fail_as_diverged(&mut self) {
        self.state.fail_on(Err(RESTORED.into()));
    }

    /// The replica as it is now, for searches. Later changes do not affect it.
    pub fn state(&self) -> ReplicaState {
        self.state.clone()
    }

    /// See [`ReplicaState::is_intact`].
    pub fn is_intact(&self) -> bool {
        self.state.is_intact()
    }

    /// See [`ReplicaState::failure`].
    pub fn failure(&self) -> Option<&str> {
        self.state.failure()
    }

    /// Applies an entry of the Raft log, which need not hold a batch. Changes that were applied
    /// before, that follow a gap, or that come from a superseded incarnation are skipped.
    ///
    /// If the tails fill up, the rest is left for [`continue_assembly`](Self::continue_assembly).
    pub fn apply(&mut self, log_index: u64, batch: Option<ChangeBatch>) {
        if log_index <= self.last_taken_index() {
            return;
        }
        let begins_now = self.steps.is_empty();
        self.steps.push(log_index, batch, self.step_bytes());
        if begins_now {
            self.take_steps();
        } else {
            self.settle_charges();
        }
    }

    fn take_changes(&mut self, batch: ChangeBatch) {
        self.replace_full_tails();
        self.policy.note_changes(batch.changes.len(), self.state.progress.is_building());
        let changes = self.state.progress.streams.admit(batch);
        self.state.take(changes, self.assembler.as_mut());
    }

    /// Applies a batch of the feed, which may overlap earlier batches, and may include or omit the
    /// commits of other shards. The whole batch is rejected if it leaves a gap, or is of another
    /// history.
    ///
    /// If the batch has a promotion that skips the replica's position, the replica first goes back to
    /// the fork, or fails.
    pub fn feed(&mut self, batch: &FeedBatch) -> Result<(), FeedGap> {
        let position = self.received();
        let mut nonce = self.cursor().nonce;
        if let Some(fork) = batch.fork().filter(|fork| position < fork.resumes) {
            if self.state.follow_fork(fork, &mut self.outcomes) {
                self.is_checkpoint_outdated = self.checkpointing;
                self.is_merge_outdated = !self.merging.is_empty();
            }
            if fork.skips(position) {
                self.assembler.iter_mut().for_each(|it| it.abandon(&mut self.state));
                nonce = fork.at.nonce;
            }
        }
        self.outcomes.receive(self.state.shard, nonce, batch)?;
        if self.received() > position {
            self.state.progress.incarnations.follow(batch.through.nonce);
        }
        self.resolve();
        Ok(())
    }

    /// Frees the tables that compress its text, which take 2 KiB for each field. The next
    /// segment trains new ones, as it would after a restart.
    pub fn forget_symbol_tables(&mut self) {
        self.segment_writers = segment_writers(&self.mapping);
    }

    /// The last durable checkpoint. Its files exist until the next [`finish`](Self::finish).
    pub fn checkpoint(&self) -> Checkpoint {
        self.durable.checkpoint(&self.folder)
    }

    /// The files that neither the last checkpoint nor a later one needs. None may be running.
    fn obsolete_files(&self) -> Vec<PathBuf> {
        let in_use = |id| self.state.all_parts().any(|part_state| part_state.id == id);
        let unsaved = |id| {
            self.merging.contains(&id) || (in_use(id) && self.durable.part_state(id).is_none())
        };
        self.folder.obsolete_files(&self.checkpoint().files, unsaved)
    }

    fn sets(&self) -> impl Iterator<Item = PartSet> + use<> {
        PartSet::all_of(&self.mapping).iter().copied()
    }

    fn replace_full_tails(&mut self) {
        for set in self.sets() {
            if size_bytes(self.tail(set)) >= self.state.limits.tail_bytes {
                self.start_tail(set);
            }
        }
    }

    fn start_tail(&mut self, set: PartSet) {
        let tail = Part::Tail(Arc::new(Tail::new(set.mapping(&self.mapping))));
        let undo_log = UndoLog::default();
        let unresolved = UnresolvedChanges::default();
        let part_state =
            PartWithVisibility::new(self.next_id(), View::none(tail), undo_log, unresolved);
        self.state.parts_mut(set).push(Arc::new(part_state));
    }

    fn tails(&self) -> impl Iterator<Item = &PartWithVisibility> {
        self.sets().map(|set| self.tail(set))
    }

    fn tail(&self, set: PartSet) -> &PartWithVisibility {
        self.state.parts(set).last().expect("there is always a tail")
    }

    fn before_tail(&self, set: PartSet) -> &[Arc<PartWithVisibility>] {
        self.state.parts(set).split_last().map_or(&[], |(_, before)| before)
    }

    /// The memory that its tails take.
    pub fn unsealed_bytes(&self) -> usize {
        self.state.all_parts().map(|part_state| size_bytes(part_state)).sum()
    }

    fn next_id(&mut self) -> FileId {
        self.last_id.0 += 1;
        self.last_id
    }
}

fn segment_writers(mapping: &Arc<Mapping>) -> Vec<Arc<SegmentWriter>> {
    let sets = PartSet::all_of(mapping).iter();
    sets.map(|set| Arc::new(SegmentWriter::new(set.mapping(mapping)))).collect()
}

/// The memory that a part takes until it is sealed.
fn size_bytes(part_state: &PartWithVisibility) -> usize {
    match part_state.part() {
        Part::Tail(tail) => tail.size_bytes(),
        Part::Segment(_) | Part::Children(..) => 0,
    }
}
