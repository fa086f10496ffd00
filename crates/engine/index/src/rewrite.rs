//! Seals, merges and cleanups. All three are the same operation: some parts become new segments.
//!
//! ```text
//!                 ┌─► live and unresolved versions ──► a live segment
//!   the inputs ───┼─► pinned versions ───────────────► a history segment
//!                 └─► removable versions ────────────► nowhere, unless cleanup is off
//! ```
//!
//! Every doc in the inputs' states is renumbered. That takes time in proportion to the size of the
//! parts, and the replica must not stop for it. So there are two steps:
//!
//! 1. [`SegmentRewrite::run`] works on clones of the states, on another thread.
//! 2. [`SegmentRewrite::replace_inputs`] applies what has happened to the originals meanwhile.
//!
//! Only three things can happen to a part that is no longer the tail: commits add to its undo log,
//! writers leave its unresolved changes, and horizons trim it. The first two concern only the live
//! segment, and cost no more to repeat than they did originally. A later horizon can only keep
//! less, so the versions that step 1 omitted are still not needed.

use std::sync::Arc;

use snapdex_mvcc::{Horizon, Position};
use snapdex_segment::{Doc, DocBitmap, DocMap, Part, SegmentWriter};

use crate::error::Result;
use crate::folder::{FileId, FileName, ReplicaFolder};
use crate::merge_policy::{OutputVersionKinds, VersionCounts, VersionKind};
use crate::part_state::{PartSet, PartWithVisibility};
use crate::saved_part_state::write_initial_state;
use crate::undo_log::UndoRecord;
use crate::unresolved_changes::{PendingChange, UnresolvedChanges};

/// What a rewrite is to do.
pub struct RewritePlan {
    /// Parts of one kind, oldest first, with no other part of that kind between them.
    pub inputs: Vec<Arc<PartWithVisibility>>,
    /// They hold every commit up to here, and none after.
    pub position: Position,
    /// The segments to write. Versions of a kind that none of them takes are removed.
    pub outputs: Vec<(FileId, OutputVersionKinds)>,
    pub segment_writer: Arc<SegmentWriter>,
}

/// New segments, and how they relate to the parts that they were made from.
pub struct SegmentRewrite {
    /// The segments, with what was known of their versions when the work began.
    pub outputs: Vec<PartWithVisibility>,
    pub set: PartSet,
    inputs: Vec<FileId>,
    position: Position,
    /// The doc numbering of the first output, if that took the live versions.
    live: Option<DocRenumbering>,
}

/// Where the inputs' docs went in one output. Inputs are numbered from 0.
struct DocRenumbering(DocMap);

impl SegmentRewrite {
    /// Writes the segments and their origin files.
    pub fn run(folder: &ReplicaFolder, plan: &RewritePlan) -> Result<Self> {
        let RewritePlan { inputs, position, segment_writer, .. } = plan;
        let parts: Vec<Part> = inputs.iter().map(|input| input.part().clone()).collect();
        let mut outputs = Vec::new();
        let mut live = None;
        // The live output is written last, since its map is the one that must be kept.
        for (id, kinds) in plan.outputs.iter().rev() {
            let taken: Vec<DocBitmap> = inputs.iter().map(|input| docs_of(input, kinds)).collect();
            let path = folder.path(&FileName::Segment(*id));
            let keep = |input: usize, doc| taken[input].contains(doc);
            let (segment, map) = segment_writer.write(&path, &parts, keep)?;

            let segment = Part::Segment(Arc::new(segment));
            let renumbering = DocRenumbering(map);
            let takes_live = kinds.contains(&VersionKind::Live);
            let unresolved = takes_live.then(|| renumbering.unresolved(inputs));
            let output =
                renumbering.part_state(*id, segment, inputs, unresolved.unwrap_or_default());
            write_initial_state(folder, &output)?;
            outputs.insert(0, output);
            live = live.or(takes_live.then_some(renumbering));
        }
        // Promise 4 rests on this: only removable versions may be left out.
        let before: VersionCounts = inputs.iter().map(|input| input.version_counts()).sum();
        let after: VersionCounts = outputs.iter().map(PartWithVisibility::version_counts).sum();
        assert_eq!(after.current, before.current, "a rewrite must keep every current version");
        assert_eq!(after.pinned, before.pinned, "a rewrite must keep every pinned version");

        let set = inputs[0].set();
        let inputs = inputs.iter().map(|input| input.id).collect();
        Ok(SegmentRewrite { outputs, set, inputs, position: *position, live })
    }

    /// Puts the segments in the place of their inputs, as those now stand in `part_states`.
    pub fn replace_inputs(self, part_states: &mut Vec<Arc<PartWithVisibility>>, horizon: &Horizon) {
        let SegmentRewrite { mut outputs, inputs, position, live, .. } = self;
        let is_input = |part_state: &Arc<PartWithVisibility>| inputs.contains(&part_state.id);
        let first =
            part_states.iter().position(is_input).expect("no other job takes the same inputs");
        let current: Vec<_> =
            part_states.extract_if(.., |part_state| is_input(part_state)).collect();
        assert_eq!(current.len(), inputs.len(), "no other job takes the same inputs");
        // Their files will be deleted, perhaps before the searches that are reading them have ended.
        current.iter().filter_map(|it| it.part().segment()).for_each(|it| it.keep_open());

        // Repeat on the live output what happened to the inputs while the job ran.
        if let (Some(renumbering), Some(output)) = (live, outputs.first_mut()) {
            let missed = renumbering.records(current.iter().map(|now| now.unsaved_after(position)));
            missed.for_each(|record| output.record(record));
            output
                .unresolved
                .retain(|writer| current.iter().any(|now| now.unresolved.contains(writer)));
        }
        assert_eq!(
            outputs.iter().map(|output| output.newest.count()).sum::<u64>(),
            current.iter().map(|input| input.newest.count()).sum::<u64>(),
            "replacing parts must not change how many versions are visible"
        );
        outputs.retain(|output| !output.is_empty());
        outputs.iter_mut().for_each(|output| output.trim(horizon));
        part_states.splice(first..first, outputs.into_iter().map(Arc::new));
    }
}

/// The versions of a part that belong in segments of these kinds.
fn docs_of(part_state: &PartWithVisibility, kinds: &[VersionKind]) -> DocBitmap {
    let live = || part_state.newest.docs().chain(part_state.unresolved.docs());
    let mut docs = DocBitmap::with_room(part_state.docs);
    if kinds.contains(&VersionKind::Removable) {
        docs = DocBitmap::all(Doc(0)..Doc(part_state.docs));
        live().chain(part_state.undo_log.pinned()).for_each(|doc| docs.remove(doc));
    }
    if kinds.contains(&VersionKind::Pinned) {
        part_state.undo_log.pinned().for_each(|doc| docs.insert(doc));
    }
    if kinds.contains(&VersionKind::Live) {
        live().for_each(|doc| docs.insert(doc));
    }
    docs
}

impl DocRenumbering {
    /// Builds the state of `segment` from the states of the inputs.
    fn part_state(
        &self,
        id: FileId,
        segment: Part,
        inputs: &[Arc<PartWithVisibility>],
        unresolved: UnresolvedChanges,
    ) -> PartWithVisibility {
        let mut live = DocBitmap::with_room(segment.len());
        for (input, part_state) in inputs.iter().enumerate() {
            part_state
                .newest
                .docs()
                .filter_map(|doc| self.0.get(input, doc))
                .for_each(|doc| live.insert(doc));
        }
        let undo_log =
            self.records(inputs.iter().map(|part_state| part_state.undo_log.iter())).collect();
        PartWithVisibility::new(id, live.to_view(segment), undo_log, unresolved)
    }

    fn unresolved(&self, inputs: &[Arc<PartWithVisibility>]) -> UnresolvedChanges {
        let mut unresolved = UnresolvedChanges::default();
        for (input, part_state) in inputs.iter().enumerate() {
            let place = |doc| self.0.get(input, doc).expect("an unresolved version was kept");
            for (stamp, change) in part_state.unresolved.iter() {
                let change = match *change {
                    PendingChange::Version(doc) => PendingChange::Version(place(doc)),
                    PendingChange::SideRecord(_) => change.clone(),
                };
                unresolved.push(stamp, change);
            }
        }
        unresolved
    }

    /// Some undo records from each input, in the order of the feed, and one for each position.
    fn records<'a>(
        &self,
        inputs: impl Iterator<Item = impl Iterator<Item = &'a Arc<UndoRecord>>>,
    ) -> impl Iterator<Item = Arc<UndoRecord>> {
        let mut records = Vec::new();
        for (input, of_input) in inputs.enumerate() {
            let renumbered = of_input.map(|record| {
                let delta = record.delta.renumbered(|doc| self.0.get(input, doc));
                UndoRecord { delta, ..**record }
            });
            records.extend(renumbered.filter(|record| !record.delta.is_empty()));
        }
        records.sort_by_key(|record| record.position);
        records.dedup_by(|later, earlier| {
            let same_commit = later.position == earlier.position;
            if same_commit {
                earlier.delta.add(&later.delta);
            }
            same_commit
        });
        records.into_iter().map(Arc::new)
    }
}
