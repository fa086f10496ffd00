//! The undo log of one part: what each commit changed, so that it can be undone for a snapshot that
//! does not include the commit.
//!
//! Nearly every search is at or just behind the newest position, so a part stores the newest view
//! and works backwards from it. The log keeps only as much detail as the kept snapshots can
//! distinguish:
//!
//! ```text
//!   kept         ────────●──────────────●─────────────┃━━━━━━━━━━━
//!                      a pin          a pin        the horizon
//!   commits       ▪ ▪ ▪ ▪  ▪ ▪ ▪ ▪ ▪ ▪ ▪  ▪ ▪ ▪ ▪ ▪ ▪ ▪  ▪  ▪  ▪
//!   undo log     discarded ├─── one ───┤  ├─── one ───┤  ▪  ▪  ▪
//! ```
//!
//! Commits that every kept snapshot includes are discarded. Commits with no kept position between
//! them are combined into one record.
//!
//! A committed side record is an entry in an undo record's set of ended versions, and it is the
//! only reference to its version. So dropping the side record is the same step as making the
//! version removable, and neither can outlive the other.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Horizon, Position, Writer};
use snapdex_segment::Doc;

use crate::shared_list::SharedAppendOnlyList;
use crate::visibility_delta::VisibilityDelta;

/// What one commit changed in one part. It may also combine consecutive commits of which every kept
/// snapshot includes all or none. It then has the position and the writer of the last.
#[derive(Clone, Serialize, Deserialize)]
pub struct UndoRecord {
    pub position: Position,
    pub writer: Writer,
    pub delta: VisibilityDelta,
}

/// The undo records on one part, in the order of the feed. Clones share their contents.
#[derive(Clone, Default)]
pub struct UndoLog {
    records: SharedAppendOnlyList<Arc<UndoRecord>>,
    /// How many versions they end.
    ended: u64,
}

impl UndoLog {
    pub fn push(&mut self, record: Arc<UndoRecord>) {
        self.ended += record.delta.ended.len();
        self.records.push_back(record);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<UndoRecord>> {
        self.records.iter()
    }

    /// The undo records after `position`, newest first.
    pub fn after(&self, position: Position) -> impl Iterator<Item = &Arc<UndoRecord>> {
        self.records.iter_back().take_while(move |record| record.position > position)
    }

    /// The undo records after one position and through another, newest first.
    pub fn between(
        &self,
        after: Position,
        through: Position,
    ) -> impl Iterator<Item = &Arc<UndoRecord>> {
        let records = self.records.iter_back_from(move |record| record.position <= through);
        records.take_while(move |record| record.position > after)
    }

    /// The versions that have ended, and that a kept snapshot may see.
    pub fn pinned(&self) -> impl Iterator<Item = Doc> {
        self.iter().flat_map(|record| record.delta.ended.iter())
    }

    /// How many are [`pinned`](Self::pinned).
    pub fn pinned_versions(&self) -> u64 {
        self.ended
    }

    /// Discards and combines records as far as no snapshot that `horizon` keeps could notice. This
    /// costs one step for each record that the horizon has newly passed, and one for each open
    /// snapshot.
    pub fn trim(&mut self, horizon: &Horizon) {
        let mut kept: Vec<Arc<UndoRecord>> = Vec::new();
        while let Some(record) = self.pop_through(horizon.position()) {
            // Combine the record with the previous one if no kept position lies between them, and
            // discard it if no kept position lies before it.
            match kept.last_mut() {
                Some(run) if !horizon.needs(run.position, record.position) => {
                    let run = Arc::make_mut(run);
                    run.delta.add(&record.delta);
                    (run.position, run.writer) = (record.position, record.writer);
                }
                None if !horizon.needs(Position(0), record.position) => {}
                _ => kept.push(record),
            }
        }
        for record in kept.into_iter().rev().filter(|record| !record.delta.is_empty()) {
            self.ended += record.delta.ended.len();
            self.records.push_front(record);
        }
    }

    /// Takes the oldest undo record, unless it is after `position`.
    fn pop_through(&mut self, position: Position) -> Option<Arc<UndoRecord>> {
        let oldest = self.records.pop_front_if(|record| record.position <= position);
        oldest.inspect(|record| self.ended -= record.delta.ended.len())
    }
}

impl FromIterator<Arc<UndoRecord>> for UndoLog {
    fn from_iter<I: IntoIterator<Item = Arc<UndoRecord>>>(records: I) -> Self {
        let mut undo_log = UndoLog::default();
        records.into_iter().for_each(|record| undo_log.push(record));
        undo_log
    }
}
