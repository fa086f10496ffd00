//! A part, together with the state of each of its versions.
//!
//! Each version is in one of four states:
//!
//! ```text
//!   unresolved ── commit ──► live ── commit of a side record ──► pinned
//!       │            (in the newest view)                  (only in the undo log)
//!       │                                                          │ no kept snapshot sees it
//!       └── abort, rollback, or ended by its own writer ──► removable (referenced nowhere)
//! ```
//!
//! A [`PartWithVisibility`] refers only to docs of its own part, so a seal or a merge renumbers the states
//! of its inputs and touches no other. A side record names a key and not a doc, and is stored with
//! the part that was the tail when it arrived. Parts with unresolved changes stay ordered by age,
//! so reading a writer's changes part by part gives them in the order of the stream.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Horizon, Position, Snapshot};
use snapdex_planted_bugs::Bug;
use snapdex_schema::joins::Joins;
use snapdex_schema::{Mapping, Row};
use snapdex_segment::{Part, View};

use crate::folder::FileId;
use crate::merge_policy::{ReplicaSizeThresholds, VersionCounts};
use crate::past_views::{CurrentPartState, PastViews};
use crate::shared_list::SharedAppendOnlyList;
use crate::undo_log::{UndoLog, UndoRecord};
use crate::unresolved_changes::UnresolvedChanges;

/// A replica's lists of parts. Each has its own mapping and tail, and is merged by itself.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartSet {
    /// The versions that the stream brings.
    Streamed,
    /// In an index of a view, the documents that are [assembled](crate::assembly) from those.
    Assembled,
}

impl PartSet {
    /// The sets of an index with this mapping.
    pub fn all_of(index: &Mapping) -> &'static [PartSet] {
        match index.joins {
            Some(_) => &[PartSet::Streamed, PartSet::Assembled],
            None => &[PartSet::Streamed],
        }
    }

    /// The mapping of its parts, given the index's.
    pub fn mapping(self, index: &Arc<Mapping>) -> Arc<Mapping> {
        match (self, &index.joins) {
            (PartSet::Streamed, Some(_)) => Joins::stored_mapping().clone(),
            _ => index.clone(),
        }
    }
}

/// A part and its bookkeeping. A clone costs a few reference counts, whatever the part's size.
#[derive(Clone)]
pub struct PartWithVisibility {
    /// Names the part's files. A seal or a merge makes a part with a new id.
    pub id: FileId,
    /// How many versions the part holds.
    pub docs: u32,
    /// What is visible after every commit applied so far.
    pub newest: View,
    /// The commits that led to `newest`, as far as kept snapshots need them.
    pub undo_log: UndoLog,
    /// The changes of writers that have not committed or aborted yet.
    pub unresolved: UnresolvedChanges,
    /// The commits that are not yet in the part's files, or that a running rewrite of the part has
    /// missed. Horizons do not trim these.
    unsaved: SharedAppendOnlyList<Arc<UndoRecord>>,
    past: PastViews,
}

impl PartWithVisibility {
    /// A state with no unsaved commits.
    pub fn new(id: FileId, newest: View, undo_log: UndoLog, unresolved: UnresolvedChanges) -> Self {
        let docs = newest.part().len();
        let unsaved = SharedAppendOnlyList::default();
        let past = PastViews::default();
        PartWithVisibility { id, docs, newest, undo_log, unresolved, unsaved, past }
    }

    pub fn part(&self) -> &Part {
        self.newest.part()
    }

    pub fn set(&self) -> PartSet {
        if self.part().mapping().joins.is_some() { PartSet::Assembled } else { PartSet::Streamed }
    }

    /// Appends hidden versions to a tail, and returns their docs. They go in together because each
    /// append makes a new state of the tail.
    pub fn append<'a>(&mut self, rows: impl IntoIterator<Item = &'a Row>) -> Range<u32> {
        let mut rows = rows.into_iter().peekable();
        let docs = match rows.peek() {
            Some(_) => self.newest.append(rows),
            None => self.docs..self.docs,
        };
        assert_eq!(docs.start, self.docs, "something else has appended to the tail");
        self.docs = docs.end;
        docs
    }

    pub fn is_tail(&self) -> bool {
        matches!(self.part(), Part::Tail(_))
    }

    /// If it is a segment, the most terms that one of its fields has.
    pub fn max_field_terms(&self) -> u64 {
        self.part().segment().map_or(0, |segment| segment.max_field_terms().into())
    }

    /// Whether it holds neither a version nor a side record.
    pub fn is_empty(&self) -> bool {
        self.docs == 0 && self.unresolved.is_empty()
    }

    pub fn version_counts(&self) -> VersionCounts {
        let current = self.newest.count() + self.unresolved.versions();
        let pinned = self.undo_log.pinned_versions();
        let removable = u64::from(self.docs).saturating_sub(current + pinned);
        VersionCounts { current, pinned, removable, awaits_outcomes: !self.unresolved.is_empty() }
    }

    /// Applies a commit that is later than all before it.
    pub fn record(&mut self, record: Arc<UndoRecord>) {
        record.delta.apply(&mut self.newest);
        self.undo_log.push(record.clone());
        self.unsaved.push_back(record);
    }

    /// Undoes and forgets the commits after `position`, which the horizon must keep.
    pub fn undo_after(&mut self, position: Position) {
        self.undo_log.after(position).for_each(|record| record.delta.undo(&mut self.newest));
        let stays = |record: &&Arc<UndoRecord>| record.position <= position;
        self.undo_log = self.undo_log.iter().filter(stays).cloned().collect();
        self.unsaved = self.unsaved.iter().filter(stays).cloned().collect();
        self.past = PastViews::default();
    }

    /// The commits after `position`, oldest first.
    pub fn unsaved_after(&self, position: Position) -> impl Iterator<Item = &Arc<UndoRecord>> {
        self.unsaved.iter().skip_while(move |record| record.position <= position)
    }

    /// Discards the unsaved commits up to `position`, which no checkpoint or rewrite needs any
    /// more.
    pub fn mark_saved(&mut self, position: Position) {
        self.unsaved = self.unsaved_after(position).cloned().collect();
    }

    /// Makes removable every version that no snapshot which `horizon` keeps can see.
    pub fn trim(&mut self, horizon: &Horizon) {
        self.past.trim(horizon);
        self.undo_log.trim(horizon);
        if Bug::HorizonOffByOne.is_planted() {
            let later = Position(horizon.position().0 + 1);
            self.undo_log.trim(&Horizon::new(later, horizon.open().iter().cloned()));
        }
    }

    /// The committed versions that `snapshot` sees, which must be kept and must have been reached.
    pub fn view_at(
        &self,
        snapshot: &Snapshot,
        horizon: &Horizon,
        limits: &ReplicaSizeThresholds,
    ) -> View {
        debug_assert!(horizon.keeps(snapshot), "the undo log may lack what this snapshot needs");
        let current = CurrentPartState { newest: &self.newest, undo_log: &self.undo_log, horizon };
        let mut view = self.past.rewind(current, snapshot, limits);
        // A view that was cached may be of a tail that does not yet have the caller's own versions.
        view.catch_up(self.part());
        view
    }
}
