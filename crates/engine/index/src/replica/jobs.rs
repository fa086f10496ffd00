//! Starts a replica's checkpoints and merges, and takes in their results.
//!
//! One checkpoint and one merge can run at once. They never share an input, since a checkpoint
//! rewrites only tails and a merge only segments. A merge becomes durable with the next checkpoint,
//! and its inputs' files stay until then. Cleanup is not a separate job: a seal or a merge simply
//! omits the removable versions, and a merge may have a single input.

use std::sync::Arc;

use super::disk_needs::needed_bytes;
use super::{Replica, size_bytes};
use crate::checkpoint::Manifest;
use crate::error::Result;
use crate::folder::{discard, is_segment};
use crate::job::{BackgroundJob, CheckpointInput, FinishedJob, JobKind, JobResult};
use crate::merge_policy::{
    OutputVersionKinds, PartVersionCounts, VersionCounts, VersionKind, is_crowded,
};
use crate::part_state::{PartSet, PartWithVisibility};
use crate::rewrite::{RewritePlan, SegmentRewrite};

impl Replica {
    /// Whether a checkpoint should start before its regular time. That is so if:
    ///
    /// - the tail is full;
    /// - the tail holds removable versions that a requested cleanup covers;
    /// - the tail is empty, and merged segments are waiting to be deleted; or
    /// - the build has just ended.
    pub fn seal_is_due(&self) -> bool {
        let is_wanted = match self.tails().all(PartWithVisibility::is_empty) {
            true => !self.has_durable_parts(),
            false => self.tails().any(|tail| {
                self.policy.is_requested(tail.id) && tail.version_counts().removable > 0
            }),
        };
        let is_just_built = self.durable.progress.is_building() && self.state.is_ready();
        let is_full = || self.unsealed_bytes() >= self.state.limits.tail_bytes;
        !self.checkpointing && (is_wanted || is_just_built || is_full())
    }

    /// How far the feed has moved since the last checkpoint, if there is nothing else to save and
    /// nothing to clean up.
    pub fn idle_positions(&self) -> Option<u64> {
        let is_clean = |part_state: &Arc<PartWithVisibility>| {
            let VersionCounts { pinned, removable, awaits_outcomes, .. } =
                part_state.version_counts();
            pinned + removable == 0 && !awaits_outcomes
        };
        let is_idle = self.log_index == self.durable.log_index
            && self.has_durable_parts()
            && self.state.all_parts().all(is_clean);
        is_idle.then(|| self.received().0.saturating_sub(self.durable.outcomes.received().0))
    }

    /// Starts to make everything so far durable, unless it is already or a checkpoint is running.
    /// The one job is the whole checkpoint. It seals the tail if there is anything in it, and
    /// otherwise usually writes one small file.
    ///
    /// Call it at a regular interval, as well as when a seal is due. The number of changes between
    /// two calls tells the replica whether it is idle.
    pub fn start_checkpoint(&mut self) -> Option<BackgroundJob> {
        if !self.seal_is_due() {
            self.policy.tick();
            self.state.document_overlays.iter().for_each(|overlays| overlays.forget_idle());
        }
        if self.checkpointing || self.is_durable() {
            return None;
        }
        self.checkpointing = true;
        let segments = self.state.all_parts().filter(|it| !it.is_tail()).cloned().collect();
        let mut seals = Vec::new();
        for set in self.sets() {
            if !self.tail(set).is_empty() {
                self.start_tail(set);
            }
            let tails =
                Vec::from_iter(self.before_tail(set).iter().filter(|it| it.is_tail()).cloned());
            // A tail's pinned versions are seldom pinned for long, so they get no segment of their own.
            let tail_bytes = self.state.limits.tail_bytes;
            let runs = tails.split_inclusive(|tail| size_bytes(tail) >= tail_bytes);
            seals.extend(runs.map(|tails| self.plan(tails.to_vec(), VersionCounts::together)));
        }
        let manifest = Manifest {
            id: self.next_id(),
            shard: self.state.shard,
            log_index: self.log_index,
            progress: self.state.progress.clone(),
            outcomes: self.outcomes.clone(),
            part_states: Vec::new(),
            aborted_early: self.state.aborted_early.iter().copied().collect(),
        };
        let input = CheckpointInput {
            manifest,
            segments,
            seals,
            previous: self.durable.clone(),
            manifest_docs: self.state.limits.manifest_docs,
        };
        Some(self.job(JobKind::Checkpoint(Box::new(input))))
    }

    /// Starts a merge or a cleanup, if one is worth doing and none is running, or deletes the
    /// inputs of an earlier one. Ask after every `finish`, and after every `start_checkpoint`.
    pub fn start_merge(&mut self) -> Option<BackgroundJob> {
        if !self.obsolete_segments.is_empty() {
            let obsolete_segments = std::mem::take(&mut self.obsolete_segments);
            return Some(self.job(JobKind::Discard(obsolete_segments)));
        }
        if !self.merging.is_empty() {
            return None;
        }
        self.policy.review_request(&version_counts(self.state.all_parts()), self.last_id);
        let mut sets = Vec::from_iter(self.sets());
        sets.sort_by_key(|&set| set == self.last_merged_set);
        sets.into_iter().find_map(|set| self.start_merge_of(set))
    }

    /// Whether it serves searches from far too many segments, and a merge has been started. Segments
    /// that cannot be merged, for want of disk space or memory, are no reason for anybody to wait.
    pub fn is_behind_with_merges(&self) -> bool {
        let has_too_many = |set| {
            let segments = self.state.parts(set).iter().filter(|it| !it.is_tail());
            is_crowded(&version_counts(segments), self.state.limits.segment_docs)
        };
        self.state.is_ready() && !self.merging.is_empty() && self.sets().any(has_too_many)
    }

    fn start_merge_of(&mut self, set: PartSet) -> Option<BackgroundJob> {
        let part_states = self.state.parts(set);
        let parts = version_counts(part_states.iter());
        let segments = &parts[..part_states.partition_point(|part_state| !part_state.is_tail())];
        let sizes: Vec<u64> = part_states.iter().map(|part| needed_bytes(part)).collect();
        let needed_bytes = |run: &[usize]| run.iter().map(|&place| sizes[place]).sum();
        let terms: Vec<u64> = part_states.iter().map(|part| part.max_field_terms()).collect();
        let fits_memory = |run: &[usize]| {
            run.len() == 1
                || run.iter().map(|&place| terms[place]).sum::<u64>() <= self.max_merge_terms
        };
        let places = self.policy.choose(
            segments,
            self.state.limits.segment_docs,
            self.state.progress.is_building(),
            |run| self.room.fits(run.len(), needed_bytes(run)) && fits_memory(run),
        )?;
        let disk_bytes = needed_bytes(&places);
        let inputs: Vec<_> = places.into_iter().map(|place| part_states[place].clone()).collect();
        let soon_removable = self.soon_removable(&inputs);
        let plan =
            self.plan(inputs, |version_counts, kept| version_counts.apart(kept, soon_removable));
        self.last_merged_set = set;
        self.merging.extend(plan.inputs.iter().map(|input| input.id));
        self.merging.extend(plan.outputs.iter().map(|&(id, _)| id));
        Some(self.job(JobKind::Merge { plan, is_ready: self.state.is_ready(), disk_bytes }))
    }

    /// Applies the result of a job. If the job failed, nothing is lost and the work can be started
    /// again. A job that another replica started, such as one that this replica replaced, is
    /// ignored.
    pub fn finish(&mut self, done: FinishedJob) -> Result<()> {
        if !Arc::ptr_eq(&done.folder, &self.folder) {
            return Ok(());
        }
        match done.report {
            JobResult::Merge(result) => {
                self.merging.clear();
                let is_outdated = std::mem::take(&mut self.is_merge_outdated);
                if let Some(merged) = Some(result?).filter(|_| !is_outdated) {
                    self.replace_inputs(merged);
                }
            }
            JobResult::Checkpoint(result) => {
                self.checkpointing = false;
                let is_outdated = std::mem::take(&mut self.is_checkpoint_outdated);
                let (manifest, sealed) = result?;
                // An outdated checkpoint is still sound on disk, but its tails must be sealed again.
                for sealed in sealed.into_iter().filter(|_| !is_outdated) {
                    self.replace_inputs(sealed);
                }
                // The Raft log and the feed may have been trimmed up to the previous checkpoint.
                assert!(
                    manifest.log_index >= self.durable.log_index
                        && manifest.outcomes.received() >= self.durable.outcomes.received(),
                    "a checkpoint cannot be older than the previous one"
                );
                self.durable = manifest;
                self.mark_parts_saved();
                // Deleting a large file can take a tenth of a second, so that is left to a job.
                let (segments, small): (_, Vec<_>) =
                    self.obsolete_files().into_iter().partition(|path| is_segment(path));
                self.obsolete_segments = segments;
                discard(&small);
            }
            JobResult::MergeAbandoned => self.merging.clear(),
            JobResult::Discarded => {}
        }
        self.state.trim_overlays();
        self.settle_charges();
        Ok(())
    }

    fn replace_inputs(&mut self, rewrite: SegmentRewrite) {
        let horizon = self.state.progress.horizon.clone();
        let part_states = self.state.parts_mut(rewrite.set);
        rewrite.replace_inputs(part_states, &horizon);
    }

    /// Plans a rewrite, whose outputs `divide` works out from the kinds of version that are kept.
    fn plan<I: IntoIterator<Item = OutputVersionKinds>>(
        &mut self,
        inputs: Vec<Arc<PartWithVisibility>>,
        divide: impl Fn(&VersionCounts, &[VersionKind]) -> I,
    ) -> RewritePlan {
        let oldest = inputs.iter().map(|input| input.id).min().unwrap_or(self.last_id);
        let version_counts = inputs.iter().map(|input| input.version_counts()).sum();
        let outputs = divide(&version_counts, self.policy.kept(oldest)).into_iter();
        let outputs = outputs.map(|kinds| (self.next_id(), kinds)).collect();
        let segment_writer = self.segment_writers[inputs[0].set() as usize].clone();
        RewritePlan { inputs, position: self.state.position, outputs, segment_writer }
    }

    /// How many versions ended so recently that they will be removable in a second or two. It is 0
    /// for a single input, which is rewritten only to remove its waste, so no waste may be left in
    /// it.
    fn soon_removable(&self, inputs: &[Arc<PartWithVisibility>]) -> u64 {
        let horizon = self.state.progress.horizon.position();
        let lately = inputs.iter().flat_map(|input| input.undo_log.after(horizon));
        if inputs.len() > 1 { lately.map(|record| record.delta.ended.len()).sum() } else { 0 }
    }

    fn mark_parts_saved(&mut self) {
        for part_state in &mut self.state.part_states {
            if self.durable.part_state(part_state.id).is_some()
                && !self.merging.contains(&part_state.id)
            {
                Arc::make_mut(part_state).mark_saved(self.durable.outcomes.applied());
            }
        }
    }

    /// Whether a checkpoint now would be the same as the last.
    fn is_durable(&self) -> bool {
        self.log_index == self.durable.log_index
            && self.received() == self.durable.outcomes.received()
            && self.outcomes.applied() == self.durable.outcomes.applied()
            && self.tails().all(PartWithVisibility::is_empty)
            && self.has_durable_parts()
    }

    /// Whether the last checkpoint has the same parts as there are now, apart from the tail.
    fn has_durable_parts(&self) -> bool {
        self.sets().all(|set| {
            let saved = self.durable.part_states.iter().filter(|saved| saved.set == set);
            self.before_tail(set).iter().map(|it| it.id).eq(saved.map(|it| it.id))
        })
    }

    fn job(&self, task: JobKind) -> BackgroundJob {
        BackgroundJob { folder: self.folder.clone(), task }
    }
}

fn version_counts<'a>(
    parts: impl Iterator<Item = &'a Arc<PartWithVisibility>>,
) -> Vec<PartVersionCounts> {
    parts.map(|part| (part.id, part.version_counts())).collect()
}
