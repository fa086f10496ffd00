//! Checkpoints and merges as self-contained jobs that any thread can run.
//!
//! A job owns clones of everything that it reads, and modifies no file that the replica needs. So
//! the replica keeps working meanwhile, and a job that fails or is interrupted by a crash damages
//! nothing.

use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use snapdex_mvcc::Position;

use crate::checkpoint::Manifest;
use crate::error::Result;
use crate::folder::{FileName, ReplicaFolder, discard};
use crate::merge_policy::MergeNeeds;
use crate::part_state::PartWithVisibility;
use crate::rewrite::{RewritePlan, SegmentRewrite};
use crate::saved_part_state::{PartSaveParameters, SavedPartState};
use crate::term_tables::make_tables;

/// A checkpoint or a merge. [`run`](BackgroundJob::run) it, and hand the result to
/// [`Replica::finish`](crate::Replica::finish): until then no other of its kind can start.
#[must_use]
pub struct BackgroundJob {
    pub(crate) folder: Arc<ReplicaFolder>,
    pub(crate) task: JobKind,
}

pub(crate) enum JobKind {
    Checkpoint(Box<CheckpointInput>),
    Merge { plan: RewritePlan, is_ready: bool, disk_bytes: u64 },
    Discard(Vec<PathBuf>),
}

/// The state of a replica at the start of a checkpoint.
pub(crate) struct CheckpointInput {
    /// The new manifest, still without its parts.
    pub manifest: Manifest,
    pub segments: Vec<Arc<PartWithVisibility>>,
    /// What to do with the tails. There are several if they fill faster than one thread seals them.
    pub seals: Vec<RewritePlan>,
    /// What is on disk already.
    pub previous: Arc<Manifest>,
    pub manifest_docs: usize,
}

/// The result of a [`BackgroundJob`], whether or not it succeeded.
#[must_use]
pub struct FinishedJob {
    pub(crate) folder: Arc<ReplicaFolder>,
    pub(crate) report: JobResult,
}

pub(crate) enum JobResult {
    Checkpoint(Result<(Arc<Manifest>, Vec<SegmentRewrite>)>),
    Merge(Result<SegmentRewrite>),
    MergeAbandoned,
    Discarded,
}

impl BackgroundJob {
    /// What it needs, if it is a merge or a cleanup.
    pub fn merge_needs(&self) -> Option<MergeNeeds> {
        let JobKind::Merge { plan, disk_bytes, .. } = &self.task else { return None };
        let outputs = plan.outputs.iter().map(|&(id, _)| self.folder.path(&FileName::Segment(id)));
        Some(MergeNeeds {
            docs: plan
                .inputs
                .iter()
                .map(|input| input.max_field_terms().max(input.docs.into()))
                .sum(),
            disk_bytes: *disk_bytes,
            inputs: plan.inputs.len(),
            outputs: outputs.collect(),
        })
    }

    /// Gives up a merge that has not begun, so that another can be chosen.
    pub fn abandon(self) -> FinishedJob {
        assert!(matches!(self.task, JobKind::Merge { .. }), "only a merge can be abandoned");
        FinishedJob { folder: self.folder, report: JobResult::MergeAbandoned }
    }

    /// Does the work. This blocks, for minutes if it is a large merge.
    pub fn run(self) -> FinishedJob {
        let BackgroundJob { folder, task } = self;
        let report = match task {
            JobKind::Checkpoint(input) => JobResult::Checkpoint(input.save(&folder)),
            JobKind::Merge { plan, is_ready, .. } => {
                let merged = SegmentRewrite::run(&folder, &plan);
                make_tables(merged.iter().filter(|_| is_ready).flat_map(|it| &it.outputs));
                JobResult::Merge(merged)
            }
            JobKind::Discard(obsolete_files) => {
                discard(&obsolete_files);
                JobResult::Discarded
            }
        };
        FinishedJob { folder, report }
    }
}

impl CheckpointInput {
    fn save(self, folder: &ReplicaFolder) -> Result<(Arc<Manifest>, Vec<SegmentRewrite>)> {
        let CheckpointInput { mut manifest, segments, seals, previous, manifest_docs } = self;
        let sealed = seal(folder, &seals)?;

        let horizon = &manifest.progress.horizon;
        let context = PartSaveParameters { folder, manifest: manifest.id, horizon, manifest_docs };
        let new = sealed.iter().flat_map(|sealed| &sealed.outputs);
        let part_states = segments.iter().map(Arc::as_ref).chain(new);
        if !manifest.progress.is_building() {
            make_tables(part_states.clone());
        }
        for part_state in part_states {
            let (saved, through) = match previous.part_state(part_state.id) {
                Some(saved) => (saved.clone(), previous.outcomes.applied()),
                None => (SavedPartState::new(part_state.id, part_state.set()), Position(0)),
            };
            manifest.part_states.push(saved.update(&context, part_state, through)?);
        }
        folder.publish(manifest.id, &manifest)?;
        Ok((Arc::new(manifest), sealed))
    }
}

/// Runs the plans in parallel. There are few, because the replica limits how much is unsealed.
fn seal(folder: &ReplicaFolder, plans: &[RewritePlan]) -> Result<Vec<SegmentRewrite>> {
    let run = |plan| SegmentRewrite::run(folder, plan);
    let Some((first, others)) = plans.split_first() else { return Ok(Vec::new()) };
    thread::scope(|scope| {
        let others: Vec<_> = others.iter().map(|plan| scope.spawn(move || run(plan))).collect();
        let first = run(first);
        let others = others.into_iter().map(|it| it.join().unwrap_or_else(|it| resume_unwind(it)));
        [first].into_iter().chain(others).collect()
    })
}
