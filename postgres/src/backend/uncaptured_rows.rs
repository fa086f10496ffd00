//! Detecting rows that have been stored but not yet captured.
//!
//! A user's code can run between the two. PostgreSQL first evaluates the expressions of the table's
//! SQL indexes. And `COPY` stores a batch of rows at once, and then evaluates the triggers'
//! conditions row by row. A search from there would miss rows, and a write would reach the shards
//! before the changes that it follows.
//!
//! So we count the rows that we capture, as PostgreSQL counts those that it stores. While the
//! counts differ, no statement may begin to write the table, it can be neither searched nor
//! indexed, and no token can be taken.

use std::collections::BTreeMap;

use crate::error::refuse;
use crate::pg::transaction::{self, Subtransaction};
use crate::pg::triggers::{self, TriggerState};
use crate::pg::{ChangedRowCounts, LockMode, Table, TableId};

/// For each table, a stack of running totals, with one entry for each subtransaction that wrote it.
#[derive(Default)]
pub struct CapturedRowTotals(BTreeMap<TableId, Vec<(Subtransaction, ChangedRowCounts)>>);

impl CapturedRowTotals {
    /// Records that a statement is about to write the table, which has our triggers.
    pub fn watch(&mut self, table: &Table) {
        ChangedRowCounts::keep_for(table);
        self.0.entry(table.id()).or_default();
    }

    /// Counts a change that ended a version, began one, or did both.
    pub fn count(&mut self, table: TableId, has_old: bool, has_new: bool) {
        let totals = self.totals(table);
        totals.inserted += i64::from(has_new && !has_old);
        totals.deleted += i64::from(has_old && !has_new);
        totals.updated += i64::from(has_old && has_new);
    }

    /// Takes all the table's rows so far as captured: it has been emptied, or scanned for a build.
    pub fn reset(&mut self, table: TableId) {
        *self.totals(table) = ChangedRowCounts::of(table);
    }

    pub fn roll_back(&mut self, subtransaction: Subtransaction) {
        for totals in self.0.values_mut() {
            while totals.pop_if(|(within, _)| *within >= subtransaction).is_some() {}
        }
    }

    /// Whether every change to an indexed table has been captured. No user's code runs between a
    /// delete and its capture there, so a pending delete cannot hide a pending insert.
    pub fn has_all(&self, table: TableId) -> bool {
        ChangedRowCounts::of(table).has_same_net_effect(self.so_far(table))
    }

    /// As [`CapturedRowTotals::expect_all`], for every table that the transaction has written.
    pub fn expect_all_tables(&self) {
        self.0
            .keys()
            .filter(|id| id.is_locked(LockMode::Write))
            .for_each(|&id| self.expect_all(id));
    }

    /// As [`CapturedRowTotals::expect_all`], for a table that may have no index yet. Its owner's
    /// code can then run before a delete is captured too, so each kind of change must agree. That
    /// is asked only while a statement has the table open, since no change is pending otherwise.
    pub fn expect_all_before_build(&self, table: &Table) {
        self.expect_all(table.id());
        if table.is_in_use() && ChangedRowCounts::of(table.id()) != self.so_far(table.id()) {
            refuse!(
                NOT_SUPPORTED,
                "cannot index \"{}\" from a statement that is writing it; do that afterwards",
                table.name()
            );
        }
    }

    /// The table itself or its partitions, if they have changes that have not been captured.
    pub fn lagging_heaps(&self, table: TableId) -> Vec<TableId> {
        if !table.is_partitioned() {
            return Vec::from_iter((!self.has_all(table)).then_some(table));
        }
        let mut written = ChangedRowCounts::written_tables();
        written.retain(|&heap| !self.has_all(heap) && heap.root() == table.root());
        written
    }

    /// Fails if the table or one of its partitions has our triggers, and a change that they have
    /// yet to capture.
    pub fn expect_all(&self, table: TableId) {
        let heaps = self.lagging_heaps(table).into_iter();
        for heap in heaps.filter_map(|id| Table::open(id, LockMode::Held)) {
            // With only some of its triggers, the index is stale.
            if triggers::are_in_catalogue(heap.id())
                && triggers::state(&heap) != TriggerState::Partial
            {
                refuse!(
                    NOT_SUPPORTED,
                    "cannot search or write \"{}\" from an expression of one of its SQL indexes, \
                     or from a trigger's WHEN condition during COPY; do that in the trigger's \
                     function",
                    heap.name()
                );
            }
        }
    }

    fn so_far(&self, table: TableId) -> ChangedRowCounts {
        let last = self.0.get(&table).and_then(|totals| totals.last());
        last.map(|(_, totals)| *totals).unwrap_or_default()
    }

    fn totals(&mut self, table: TableId) -> &mut ChangedRowCounts {
        let totals = self.0.entry(table).or_default();
        let current = transaction::subtransaction();
        // An entry of a later subtransaction can be reused, because that one has committed into
        // this one.
        if totals.last().is_none_or(|(within, _)| *within < current) {
            let so_far = totals.last().map(|(_, totals)| *totals).unwrap_or_default();
            totals.push((current, so_far));
        }
        &mut totals.last_mut().expect("there is one by now").1
    }
}
