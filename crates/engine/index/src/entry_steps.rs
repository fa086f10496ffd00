//! Entries of the log that wait for room in the tails, divided into steps.
//!
//! A small entry can fill gigabytes of tails: its rows may have thousands of n-grams each, or be the
//! roots of large documents. So it is applied a few rows at a time, and the tails can be sealed in
//! between. A checkpoint that is taken then covers only the entries before it. When it is replayed,
//! the stream's serials show how much to skip. So where the steps end changes nothing but the timing.

use std::collections::VecDeque;

use snapdex_mvcc::{Change, ChangeBatch, Serial};
use snapdex_schema::Mapping;
use snapdex_schema::joins::{Joins, TableId};

use crate::apply::row_of;

/// What a tail grows by for each byte of a row whose words are all new to it.
const TAIL_BYTES_PER_ROW_BYTE: usize = 16;

/// The steps that are left of the entries, in the log's order.
pub struct EntrySteps {
    steps: VecDeque<EntryStep>,
    size_bytes: usize,
    is_view: bool,
    tail_bytes_per_row_byte: usize,
}

/// A part of an entry. In a view's backfill, it makes at most one document.
pub struct EntryStep {
    pub batch: Option<ChangeBatch>,
    /// The entry's index, if this is its last part.
    pub completes: Option<u64>,
    row_bytes: usize,
}

impl EntrySteps {
    pub fn new(mapping: &Mapping) -> EntrySteps {
        let is_view = mapping.joins.is_some();
        let growth = if is_view { 1 } else { mapping.text_growth() };
        let tail_bytes_per_row_byte = TAIL_BYTES_PER_ROW_BYTE * growth;
        EntrySteps { steps: VecDeque::new(), size_bytes: 0, is_view, tail_bytes_per_row_byte }
    }

    /// Adds an entry. A step ends with the row that is expected to bring it to `step_bytes` of tail.
    pub fn push(&mut self, log_index: u64, batch: Option<ChangeBatch>, step_bytes: usize) {
        let Some(ChangeBatch { incarnation, mut first, changes }) = batch else {
            return self.add(EntryStep { batch: None, completes: Some(log_index), row_bytes: 0 });
        };
        let mut rest = changes.into_iter();
        loop {
            let mut row_bytes = 0;
            let ends_step = |change: &Change| {
                row_bytes += row_of(change).map_or(0, |row| row.size_bytes());
                row_bytes * self.tail_bytes_per_row_byte >= step_bytes
                    || self.is_view && is_backfilled_root(change)
            };
            let len = rest.as_slice().iter().position(ends_step).map_or(rest.len(), |at| at + 1);
            let changes = rest.by_ref().take(len).collect();
            let completes = rest.as_slice().is_empty().then_some(log_index);
            let batch = Some(ChangeBatch { incarnation, first, changes });
            self.add(EntryStep { batch, completes, row_bytes });
            if completes.is_some() {
                return;
            }
            first = Serial(first.0 + len as u64);
        }
    }

    fn add(&mut self, step: EntryStep) {
        self.size_bytes += step.size_bytes();
        self.steps.push_back(step);
    }

    /// By how much the next step is expected to grow the tails.
    pub fn next_tail_bytes(&self) -> Option<usize> {
        Some(self.steps.front()?.row_bytes * self.tail_bytes_per_row_byte)
    }

    pub fn pop(&mut self) -> Option<EntryStep> {
        let step = self.steps.pop_front()?;
        self.size_bytes -= step.size_bytes();
        if self.steps.is_empty() {
            self.steps.shrink_to(4);
        }
        Some(step)
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// About how much memory the steps take while they wait.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The index of the last entry that waits.
    pub fn last_index(&self) -> Option<u64> {
        self.steps.back()?.completes
    }
}

impl EntryStep {
    fn size_bytes(&self) -> usize {
        let changes = self.batch.as_ref().map_or(0, |batch| batch.changes.len());
        size_of::<EntryStep>() + changes * size_of::<Change>() + self.row_bytes
    }
}

fn is_backfilled_root(change: &Change) -> bool {
    matches!(change, Change::Backfill(row) if Joins::table_of(&row.key) == Some(TableId::ROOT))
}
