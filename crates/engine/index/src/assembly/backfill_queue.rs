//! Entries of the log that wait while the documents of a backfill are assembled.
//!
//! An entry can hold thousands of small root rows, each of which makes a large document. So it is
//! applied a root at a time, and the tails can be sealed in between. A checkpoint that is taken then
//! covers only the entries before it. When it is replayed, the stream's serials show how much to skip.

use std::collections::VecDeque;

use snapdex_mvcc::{Change, ChangeBatch, Serial};
use snapdex_schema::joins::{Joins, TableId};

/// The steps that are left of the entries, in the log's order.
#[derive(Default)]
pub struct BackfillQueue(VecDeque<EntryStep>);

/// A part of an entry, which makes at most one document.
pub struct EntryStep {
    pub batch: Option<ChangeBatch>,
    /// The entry's index, if this is its last part.
    pub completes: Option<u64>,
}

impl BackfillQueue {
    /// Whether the next entry of a view's log must go through the queue.
    pub fn takes(&self, batch: Option<&ChangeBatch>) -> bool {
        !self.is_empty() || batch.is_some_and(|it| it.changes.iter().any(is_backfilled_root))
    }

    pub fn push(&mut self, log_index: u64, batch: Option<ChangeBatch>) {
        let rest = batch.map(|ChangeBatch { incarnation, mut first, changes: all }| {
            let mut changes = Vec::new();
            for change in all {
                let ends_step = is_backfilled_root(&change);
                changes.push(change);
                if ends_step {
                    let next = Serial(first.0 + changes.len() as u64);
                    let changes = std::mem::take(&mut changes);
                    let batch = Some(ChangeBatch { incarnation, first, changes });
                    self.0.push_back(EntryStep { batch, completes: None });
                    first = next;
                }
            }
            ChangeBatch { incarnation, first, changes }
        });
        self.0.push_back(EntryStep { batch: rest, completes: Some(log_index) });
    }

    pub fn pop(&mut self) -> Option<EntryStep> {
        self.0.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The index of the last entry that waits.
    pub fn last_index(&self) -> Option<u64> {
        self.0.back()?.completes
    }
}

fn is_backfilled_root(change: &Change) -> bool {
    matches!(change, Change::Backfill(row) if Joins::table_of(&row.key) == Some(TableId::ROOT))
}
