//! A part, and all that is known of its versions.
//!
//! Each version in a part is in one of four states, and the ledger says which:
//!
//! ```text
//!   unresolved ── commit ──► live ── commit of a side record ──► ended
//!       │               (in the newest view)               (only in the history)
//!       └── abort, rollback, or ended by its own writer ──► nameless
//! ```
//!
//! A ledger speaks of no docs but its own part's, so a seal or a merge renumbers the ledgers of its
//! inputs and touches no other. A side record, which names a key and not a doc, is kept with
//! whichever part was the tail when it arrived. Parts stay in the order of their age, and only
//! neighbours merge, so reading a writer's changes part by part gives the order of the stream.

use std::sync::Arc;

use snapdex_mvcc::Snapshot;
use snapdex_segment::{Part, View};

use crate::folder::FileId;
use crate::history::{Effect, History};
use crate::unresolved::Unresolved;

/// A part and its bookkeeping. A clone costs a few reference counts, whatever the part's size.
#[derive(Clone)]
pub struct Ledger {
    /// Names the part's files. A seal or a merge makes a part with a new id.
    pub id: FileId,
    /// How many versions the part holds. A tail outgrows a clone of its ledger.
    pub docs: u32,
    /// What is visible after every commit applied so far.
    pub newest: View,
    /// How it came to be so. Base rows have no entry until they end.
    pub history: History,
    /// What may yet change it.
    pub unresolved: Unresolved,
}

impl Ledger {
    /// A ledger with no history and no unresolved changes.
    pub fn new(id: FileId, newest: View) -> Self {
        let docs = newest.part().len();
        Ledger { id, docs, newest, history: History::default(), unresolved: Unresolved::default() }
    }

    pub fn part(&self) -> &Part {
        self.newest.part()
    }

    pub fn is_tail(&self) -> bool {
        matches!(self.part(), Part::Tail(_))
    }

    /// Whether it holds neither a version nor a side record.
    pub fn is_empty(&self) -> bool {
        self.docs == 0 && self.unresolved.is_empty()
    }

    /// Applies a commit that is later than all before it.
    pub fn record(&mut self, effect: Effect) {
        effect.delta.apply(&mut self.newest);
        self.history.push(Arc::new(effect));
    }

    /// The committed versions that `snapshot` sees.
    pub fn view_at(&self, snapshot: &Snapshot) -> View {
        let mut view = self.newest.clone();
        self.history.rewind(&mut view, snapshot);
        view
    }
}
