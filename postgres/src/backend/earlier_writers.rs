//! Waiting for the transactions that have written some heaps so far.
//!
//! They are found by their locks, and by their ids in the pages, because a cursor that fails releases
//! its locks. That pass also checks for changes that this server has not made: see
//! [`RunningTransactions`].

use std::ffi::CStr;

use serde::{Deserialize, Serialize};
use snapdex_schema::Result;

use super::heap::Heap;
use super::page_ranges::PageRanges;
use crate::error::{OrRaise, refuse};
use crate::pg::parallel::{self, ParallelTask};
use crate::pg::{RunningTransactions, Snapshot};

/// The pass over the pages.
#[derive(Serialize, Deserialize)]
pub struct WriterScan {
    ranges: PageRanges,
    /// For each heap, whether the builder may have written it. Only its own process knows.
    may_have_written: Vec<bool>,
}

pub fn wait(heaps: &[Heap]) {
    let tables = || heaps.iter().map(|heap| &heap.table);
    let snapshot = Snapshot::latest();
    let scan = WriterScan {
        ranges: PageRanges::of(tables()),
        may_have_written: tables().map(|table| table.may_have_own_changes()).collect(),
    };
    let mut running = RunningTransactions::default();
    let collect = |found| {
        running.extend(found);
        Ok(())
    };
    parallel::run(&scan, &snapshot, parallel::workers_for(scan.ranges.pages()), collect).or_raise();
    drop(snapshot);
    tables().for_each(|table| table.id().wait_for_writers());
    running.wait();
}

impl ParallelTask for WriterScan {
    const ENTRY_POINT: &CStr = c"snapdex_writer_scan";

    type Message = RunningTransactions;

    fn work(
        &self,
        snapshot: &Snapshot,
        claims: impl Iterator<Item = u64>,
        mut send: impl FnMut(RunningTransactions) -> Result<()>,
    ) -> Result<()> {
        self.ranges.for_each_heap(claims, |heap, table, ranges| {
            let pages = ranges.flatten();
            match RunningTransactions::find(&table, pages, snapshot, self.may_have_written[heap]) {
                Ok(running) => send(running),
                Err(change) => {
                    refuse!(
                        DATA_CORRUPTED,
                        "cannot index \"{}\", because its {change}; the table is newer than the WAL, \
                         as it can be in a plain copy of a running server, so restore a proper \
                         backup, or check its rows and copy them into a new table",
                        table.name()
                    );
                }
            }
        })
    }
}
