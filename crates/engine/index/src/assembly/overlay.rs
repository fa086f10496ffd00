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

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use snapdex_mvcc::{Position, RunningWriters, Snapshot, Writer};
use snapdex_runtime::memory::{MemoryBudget, Reservation};
use snapdex_schema::{Key, Mapping};
use snapdex_segment::{Doc, Part, Tail, View};

use super::affected_roots::AffectedRoots;
use super::document_batch::DocumentBatch;
use super::{AssemblyError, visible_docs};
use crate::error::CatchUpError;
use crate::own_changes::lock;
use crate::part_state::PartSet;
use crate::state::ReplicaState;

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
    /// It is locked while it is built, so that searches which arrive together share the work.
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
}

impl DocumentOverlays {
    pub fn new(mapping: Arc<Mapping>) -> Self {
        DocumentOverlays { mapping, cached: Mutex::default() }
    }

    /// The documents that `snapshot` sees, which `state` must have proved.
    pub fn views(
        &self,
        state: &ReplicaState,
        snapshot: &Snapshot,
        budget: &MemoryBudget,
    ) -> Result<Vec<View>, CatchUpError> {
        let (nearest, distance) = nearest_position(state, snapshot);
        let nearest = Snapshot::at(nearest);
        let owner = match state.own(snapshot) {
            Some((own, _)) => OverlayOwner::Writer(own.writer),
            None if distance > 0 => {
                OverlayOwner::Readers(snapshot.position, snapshot.running.clone())
            }
            None => {
                self.expect_none_oversized(state.progress.oversized.at(nearest.position).next())?;
                return Ok(state.committed_views(PartSet::Assembled, &nearest));
            }
        };
        let rows = state.streamed_views(snapshot)?;
        let slot = self.slot(owner);
        let mut cached = lock(&slot);
        // The overlay is taken out while it changes, so that an error cannot leave half of a change.
        let moved = match cached.take().filter(|overlay| overlay.is_of(state)) {
            Some(overlay) => overlay.moved_to(&rows).unwrap_or(None),
            None => None,
        };
        let overlay = moved.map_or_else(|| self.build(state, &nearest, &rows, budget), Ok)?;
        let views = overlay.stored.iter().chain([&overlay.assembled]).cloned().collect();
        self.account(&slot, overlay.size_bytes(), state);
        self.expect_none_oversized(cached.insert(overlay).oversized.first())?;
        Ok(views)
    }

    fn expect_none_oversized(&self, first: Option<&Key>) -> Result<(), CatchUpError> {
        first
            .map_or(Ok(()), |key| Err(CatchUpError::OversizedDocument(self.mapping.key.print(key))))
    }

    /// Forgets the overlays that no search of `state`, which is the replica's newest, could use.
    pub fn trim(&self, state: &ReplicaState) {
        lock(&self.cached).retain(|cached| {
            let is_open = match cached.owner {
                OverlayOwner::Writer(writer) => state.is_unresolved(writer),
                OverlayOwner::Readers(at, _) => state.progress.horizon.keeps(&Snapshot::at(at)),
            };
            // An overlay that is in use is left for the next time.
            let slot = cached.slot.try_lock().ok();
            is_open && slot.is_none_or(|it| it.as_ref().is_some_and(|overlay| overlay.is_of(state)))
        });
    }

    /// Forgets those that no search has used since the last call, so that an idle writer holds no memory.
    pub fn forget_idle(&self) {
        lock(&self.cached).retain_mut(|cached| std::mem::take(&mut cached.was_used));
    }

    fn build(
        &self,
        state: &ReplicaState,
        from: &Snapshot,
        rows: &[View],
        budget: &MemoryBudget,
    ) -> Result<Overlay, CatchUpError> {
        let start = Overlay {
            rows: state.committed_views(PartSet::Streamed, from),
            stored: state.committed_views(PartSet::Assembled, from),
            assembled: View::none(Part::Tail(Arc::new(Tail::new(self.mapping.clone())))),
            oversized: state.progress.oversized.at(from.position).cloned().collect(),
            memory: budget.empty_reservation(),
            allowance_rows: state.limits.overlay_rows,
        };
        let overlay = start.moved_to(rows)?.ok_or(CatchUpError::TooManyDocuments)?;
        Ok(Overlay {
            allowance_rows: state.limits.overlay_rows - overlay.allowance_rows,
            ..overlay
        })
    }

    fn slot(&self, owner: OverlayOwner) -> OverlaySlot {
        let mut all = lock(&self.cached);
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
        let mut all = lock(&self.cached);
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

    /// The overlay for other rows, unless making it would take more than the allowance.
    fn moved_to(mut self, rows: &[View]) -> Result<Option<Overlay>, CatchUpError> {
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
            let Some(docs) = docs else { return Ok(None) };
            changed.push(docs);
        }
        self.rows = rows.clone();
        let mut roots = AffectedRoots::new(rows, changed);
        while !roots.is_done() {
            let batch =
                roots.next_batch(self.assembled.part().mapping(), self.allowance_rows.max(1))?;
            let Some(left) = self.allowance_rows.checked_sub(batch.rows_read) else {
                return Ok(None);
            };
            self.allowance_rows = left;
            self.replace(&batch)?;
            self.memory.resize(self.size_bytes()).or(Err(CatchUpError::TooManyDocuments))?;
        }
        Ok(Some(self))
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
