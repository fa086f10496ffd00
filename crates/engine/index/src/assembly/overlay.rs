//! The documents that a snapshot sees.
//!
//! Most snapshots see the same rows as some position does, and get that position's documents. A
//! writer's own changes, or a commit that is still running while a later one is not, give a set of
//! rows that no position has. The search then starts from the nearest position, hides the documents
//! that the differing rows affect, and assembles them anew in a tail of its own: an *overlay*.
//!
//! The same step takes an overlay from one set of rows to the next, so a writer's later searches pay
//! only for what has changed since. It starts again from a position when its parts have been sealed or
//! merged, and when those steps have cost as much as the first, which bounds its size.
//!
//! A step can take seconds, so it is done in batches, by whichever of the owner's searches are running.
//! They hold no lock between two batches, and can give way or stop there. A later search goes on with it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard};
use snapdex_mvcc::{Position, RunningWriters, Snapshot, Writer};
use snapdex_runtime::memory::{MemoryBudget, Reservation};
use snapdex_schema::{Document, Key, Mapping, Row};
use snapdex_segment::{Doc, Part, Tail, View};

use super::affected_roots::AffectedRoots;
use super::document_batch::DocumentBatch;
use super::stored_rows::StoredRows;
use super::{AssemblyError, visible_docs};
use crate::error::CatchUpError;
use crate::part_state::PartSet;
use crate::searcher::{Outlines, Searcher, SnapshotViews};
use crate::state::ReplicaState;

/// Outlines are made for each search, so they may take only this much.
const MAX_OUTLINE_BYTES: usize = 256 << 10;
/// Indexing them may take this fraction of what one document may, and less than a node has for a core.
const OUTLINE_INDEXING_DIVISOR: usize = 8;
const MAX_OUTLINE_INDEXING_BYTES: usize = 64 << 20;

/// The overlays of a replica's recent searches. All its states share them.
pub struct DocumentOverlays {
    mapping: Arc<Mapping>,
    /// Oldest first.
    cached: Mutex<Vec<CachedOverlay>>,
}

struct CachedOverlay {
    owner: OverlayOwner,
    size_bytes: usize,
    was_used: bool,
    slot: OverlaySlot,
}

type OverlaySlot = Arc<Mutex<Option<Overlay>>>;

#[derive(PartialEq)]
enum OverlayOwner {
    Writer(Writer),
    Readers(Position, Option<RunningWriters>),
}

/// Some rows, and the documents that are their join.
struct Overlay {
    rows: Vec<View>,
    /// The replica's documents that are still right.
    stored: Vec<View>,
    /// The others.
    assembled: View,
    /// The keys of those that are too large, and so are in neither.
    oversized: Vec<Key>,
    memory: Reservation,
    /// How many more rows may be read to move it to other rows.
    allowance_rows: usize,
    max_indexing_bytes: usize,
    /// While there is one, the documents are not yet the join of the rows.
    step: Option<OverlayStep>,
}

/// What is left of moving an overlay to the rows that one search sees.
struct OverlayStep {
    roots: AffectedRoots,
    /// The overlay's first allowance, if this is its first step.
    first_allowance_rows: Option<usize>,
    /// That search has a clone. The overlay may have moved on by the time that it looks.
    outcome: StepOutcome,
}

/// It is `None` if the step cost more than starting again from a position would.
type StepOutcome = Arc<OnceLock<Option<Result<Documents, CatchUpError>>>>;

/// Some documents, and the keys of those that are missing because they are too large.
type Documents = (Vec<View>, Vec<Key>);

impl DocumentOverlays {
    pub fn new(mapping: Arc<Mapping>) -> Self {
        DocumentOverlays { mapping, cached: Mutex::default() }
    }

    /// The documents that `snapshot` sees, which `state` must have proved.
    pub fn views(
        &self,
        state: &ReplicaState,
        snapshot: &Snapshot,
        searcher: &dyn Searcher,
    ) -> Result<SnapshotViews, CatchUpError> {
        let (views, oversized) = self.documents(state, snapshot, searcher)?;
        let Some(first) = oversized.first() else {
            return Ok(SnapshotViews { views, oversized: None });
        };
        let first_id = self.mapping.key.print(first);
        let indexing_bytes =
            MAX_OUTLINE_INDEXING_BYTES.min(state.limits.indexing_bytes / OUTLINE_INDEXING_DIVISOR);
        match self.outlines(&state.streamed_views(snapshot, searcher)?, &oversized, indexing_bytes)
        {
            Err(AssemblyError::Oversized) => Err(CatchUpError::OversizedDocument(first_id)),
            view => {
                Ok(SnapshotViews { views, oversized: Some(Outlines { first_id, view: view? }) })
            }
        }
    }

    fn outlines(
        &self,
        rows: &[View],
        keys: &[Key],
        mut indexing_bytes: usize,
    ) -> Result<View, AssemblyError> {
        let mut rows = StoredRows::new(&self.mapping, rows);
        let mut view = self.empty_tail();
        let mut bytes = 0;
        for key in keys {
            let outlines = rows.outlines(key)?;
            bytes += outlines.iter().map(Row::size_bytes).sum::<usize>();
            if bytes > MAX_OUTLINE_BYTES {
                return Err(AssemblyError::Oversized);
            }
            for outline in &outlines {
                let cost = Document::new(&self.mapping, outline).indexing_bytes(indexing_bytes);
                indexing_bytes =
                    indexing_bytes.checked_sub(cost).ok_or(AssemblyError::Oversized)?;
            }
            let docs = view.append(&outlines);
            view.set(docs.map(Doc), true);
        }
        Ok(view)
    }

    fn documents(
        &self,
        state: &ReplicaState,
        snapshot: &Snapshot,
        searcher: &dyn Searcher,
    ) -> Result<Documents, CatchUpError> {
        let (nearest, distance) = nearest_position(state, snapshot);
        let nearest = Snapshot::at(nearest);
        let owner = match state.own(snapshot) {
            Some((own, _)) => OverlayOwner::Writer(own.writer),
            None if distance > 0 => {
                OverlayOwner::Readers(snapshot.position, snapshot.running.clone())
            }
            None => {
                let oversized = state.progress.oversized.at(nearest.position).cloned().collect();
                return Ok((state.committed_views(PartSet::Assembled, &nearest), oversized));
            }
        };
        let rows = state.streamed_views(snapshot, searcher)?;
        let slot = self.slot(owner);
        let mut outcome = StepOutcome::default();
        let mut must_start_again = false;
        loop {
            let mut cached = slot.lock();
            match outcome.get() {
                Some(Some(documents)) => return documents.clone(),
                Some(None) => {
                    must_start_again = true;
                    outcome = StepOutcome::default();
                }
                None => {}
            }
            // The overlay is taken out while it changes, so that an error cannot leave half of a change.
            let is_usable = |it: &Overlay| it.is_awaited() || !must_start_again && it.is_of(state);
            let moving = cached.take().filter(is_usable).and_then(|overlay| match overlay.step {
                Some(_) => Some(overlay),
                None => overlay.begin_step(&rows, &outcome, false),
            });
            let start = || self.start(state, &nearest, searcher.memory());
            let overlay = moving.or_else(|| start().begin_step(&rows, &outcome, true));
            *cached = overlay.ok_or(CatchUpError::TooManyDocuments)?.advance();
            self.account(&slot, cached.as_ref().map_or(0, Overlay::size_bytes), state);
            MutexGuard::unlock_fair(cached);
            if outcome.get().is_none() && !searcher.may_go_on() {
                return Err(CatchUpError::Interrupted);
            }
        }
    }

    /// Forgets the overlays that no search of `state`, which is the replica's newest, could use.
    pub fn trim(&self, state: &ReplicaState) {
        self.cached.lock().retain(|cached| {
            let is_open = match cached.owner {
                OverlayOwner::Writer(writer) => state.is_unresolved(writer),
                OverlayOwner::Readers(at, _) => state.progress.horizon.keeps(&Snapshot::at(at)),
            };
            // An overlay that is in use is left for the next time.
            let slot = cached.slot.try_lock().filter(|_| Arc::strong_count(&cached.slot) == 1);
            is_open && slot.is_none_or(|it| it.as_ref().is_some_and(|overlay| overlay.is_of(state)))
        });
    }

    /// Forgets those that no search has used since the last call, so that an idle writer holds no memory.
    pub fn forget_idle(&self) {
        self.cached.lock().retain_mut(|cached| std::mem::take(&mut cached.was_used));
    }

    /// The overlay that changes nothing of a position's documents.
    fn start(&self, state: &ReplicaState, from: &Snapshot, budget: &MemoryBudget) -> Overlay {
        Overlay {
            rows: state.committed_views(PartSet::Streamed, from),
            stored: state.committed_views(PartSet::Assembled, from),
            assembled: self.empty_tail(),
            oversized: state.progress.oversized.at(from.position).cloned().collect(),
            memory: budget.empty_reservation(),
            allowance_rows: state.limits.overlay_rows,
            max_indexing_bytes: state.limits.indexing_bytes,
            step: None,
        }
    }

    fn empty_tail(&self) -> View {
        View::none(Part::Tail(Arc::new(Tail::new(self.mapping.clone()))))
    }

    fn slot(&self, owner: OverlayOwner) -> OverlaySlot {
        let mut all = self.cached.lock();
        if let Some(cached) = all.iter_mut().find(|cached| cached.owner == owner) {
            cached.was_used = true;
            return cached.slot.clone();
        }
        let slot = OverlaySlot::default();
        all.push(CachedOverlay { owner, size_bytes: 0, was_used: true, slot: slot.clone() });
        slot
    }

    /// Records an overlay's size, and evicts those that are cheapest to rebuild if there are too many.
    fn account(&self, slot: &OverlaySlot, size_bytes: usize, state: &ReplicaState) {
        let mut all = self.cached.lock();
        if let Some(cached) = all.iter_mut().find(|cached| Arc::ptr_eq(&cached.slot, slot)) {
            cached.size_bytes = size_bytes;
        }
        while all.len() > state.limits.cached_writers {
            let is_in_use = |at: usize| Arc::strong_count(&all[at].slot) > 1;
            let cheapest = (0..all.len()).min_by_key(|&at| (is_in_use(at), all[at].size_bytes));
            all.remove(cheapest.expect("an empty cache is within its limits"));
        }
    }
}

impl Overlay {
    /// Whether `state` has all the parts that it shows.
    fn is_of(&self, state: &ReplicaState) -> bool {
        [(&self.rows, PartSet::Streamed), (&self.stored, PartSet::Assembled)].into_iter().all(
            |(views, set)| {
                let parts = state.parts(set).iter().take(views.len());
                views.iter().map(|it| it.part().address()).eq(parts.map(|it| it.part().address()))
            },
        )
    }

    /// Whether it is in a step for a search that is still running.
    fn is_awaited(&self) -> bool {
        self.step.as_ref().is_some_and(|step| Arc::strong_count(&step.outcome) > 1)
    }

    /// Starts to move it to other rows, unless more of them differ than the allowance.
    fn begin_step(
        mut self,
        rows: &[View],
        outcome: &StepOutcome,
        is_first: bool,
    ) -> Option<Overlay> {
        let mut rows = rows.to_vec();
        let mut changed = Vec::with_capacity(rows.len());
        for (place, view) in rows.iter_mut().enumerate() {
            let docs = match self.rows.get(place) {
                Some(before) => {
                    // An older state of a tail lacks some of the rows that it no longer shows.
                    view.catch_up(before.part());
                    view.difference(before, self.allowance_rows)
                }
                None => Some(view.docs().collect()),
            };
            changed.push(docs?);
        }
        self.rows = rows.clone();
        self.step = Some(OverlayStep {
            roots: AffectedRoots::new(rows, changed),
            first_allowance_rows: is_first.then_some(self.allowance_rows),
            outcome: outcome.clone(),
        });
        Some(self)
    }

    /// Does one batch of its step. If that fails, there is no overlay any more.
    fn advance(mut self) -> Option<Overlay> {
        let mut step = self.step.take().expect("a step has begun");
        if let Err(error) = self.assemble_batch(&mut step.roots) {
            let _ = step.outcome.set(step.first_allowance_rows.map(|_| Err(error)));
            return None;
        }
        if !step.roots.is_done() {
            return Some(Overlay { step: Some(step), ..self });
        }
        if let Some(first_allowance_rows) = step.first_allowance_rows {
            self.allowance_rows = first_allowance_rows - self.allowance_rows;
        }
        let views = self.stored.iter().chain([&self.assembled]).cloned().collect();
        let _ = step.outcome.set(Some(Ok((views, self.oversized.clone()))));
        Some(self)
    }

    fn assemble_batch(&mut self, roots: &mut AffectedRoots) -> Result<(), CatchUpError> {
        if roots.is_done() {
            return Ok(());
        }
        let batch = roots.next_batch(
            self.assembled.part().mapping(),
            self.allowance_rows.max(1),
            self.max_indexing_bytes,
        )?;
        let left = self.allowance_rows.checked_sub(batch.rows_read);
        self.allowance_rows = left.ok_or(CatchUpError::TooManyDocuments)?;
        self.replace(&batch)?;
        self.memory.resize(self.size_bytes()).or(Err(CatchUpError::TooManyDocuments))
    }

    fn replace(&mut self, batch: &DocumentBatch) -> Result<(), AssemblyError> {
        for view in self.stored.iter_mut().chain([&mut self.assembled]) {
            view.set(visible_docs(view, &batch.keys)?, false);
        }
        self.oversized.retain(|key| !batch.keys.contains(key));
        self.oversized.extend_from_slice(&batch.oversized);
        let docs = self.assembled.append(&batch.documents);
        self.assembled.set(docs.map(Doc), true);
        Ok(())
    }

    fn size_bytes(&self) -> usize {
        if let Part::Tail(tail) = self.assembled.part() { tail.size_bytes() } else { 0 }
    }
}

/// The position that differs least from the commits that `snapshot` includes, and by how many
/// versions. Cleanup keeps every position in the snapshot's span.
fn nearest_position(state: &ReplicaState, snapshot: &Snapshot) -> (Position, u64) {
    let records = || {
        state.all_parts().flat_map(|it| it.undo_log.between(snapshot.settled(), snapshot.position))
    };
    let left_out = records().filter(|record| !snapshot.includes(record.writer, record.position));
    let mut nearest = (snapshot.position, left_out.map(|record| record.delta.len()).sum::<u64>());
    if nearest.1 > 0 {
        // Stepping back over a commit adds its versions to the distance, or takes them away.
        let mut steps = BTreeMap::<Position, i64>::new();
        for record in records() {
            let sign = if snapshot.includes(record.writer, record.position) { 1 } else { -1 };
            *steps.entry(record.position).or_default() += sign * record.delta.len() as i64;
        }
        let mut distance = nearest.1;
        for (Position(position), step) in steps.into_iter().rev() {
            distance = distance.strict_add_signed(step);
            if distance < nearest.1 {
                nearest = (Position(position - 1), distance);
            }
        }
    }
    nearest
}

impl From<AssemblyError> for CatchUpError {
    fn from(error: AssemblyError) -> Self {
        match error {
            AssemblyError::Unreadable(error) => error.into(),
            AssemblyError::Ambiguous(error) => CatchUpError::AmbiguousJoin(error),
            AssemblyError::Malformed | AssemblyError::Oversized => {
                CatchUpError::InvalidDocument(error.to_string())
            }
        }
    }
}
