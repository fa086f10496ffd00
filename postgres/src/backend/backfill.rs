//! Scanning a build's heaps, with the help of parallel workers.
//!
//! ```text
//!   workers ── encoded rows ──► builder ──► relay ──► the shards' streams
//! ```
//!
//! The process that reads a row also checks it, routes it and encodes it as its shard will get it. The
//! others only copy bytes. All of them pass through the builder's connection, so they precede its call
//! to complete the backfill, and a shard that is behind slows every worker.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use snapdex_link::{BackfillChunk, BackfillEncoder};
use snapdex_protocol::status::BackfillProgress;
use snapdex_schema::{IndexDefinition, Result};

use super::connection::Connection;
use super::heap::{Heap, HeapLayout};
use super::page_ranges::PageRanges;
use crate::pg::parallel::{self, ParallelTask};
use crate::pg::{BuildProgress, KeyHasher, ScannedKeys, Snapshot};
use crate::wire::{Call, Request};

const NOTICE_INTERVAL: Duration = Duration::from_secs(1);

/// The scan of some heaps whose rows may reach the shards in any order.
#[derive(Serialize, Deserialize)]
pub struct BackfillScan {
    definition: Arc<IndexDefinition>,
    ranges: PageRanges,
    layouts: Vec<HeapLayout>,
    hasher: KeyHasher,
}

#[derive(Serialize, Deserialize)]
pub enum ScanOutput {
    Rows(BackfillChunk),
    /// A range of pages has been read, in the heap at this place of the scan.
    Range(usize, ScannedKeys),
}

/// Tells PostgreSQL, the client and the relay how far the scans have got.
struct ProgressReporter<'a> {
    view: &'a BuildProgress,
    all_pages: u64,
    pages: u64,
    rows: u64,
    next_notice: Instant,
}

/// Sends every row that `snapshot` sees. It fails if a heap's primary key has not kept them unique.
pub fn send(
    connection: &mut Connection,
    heaps: &[Heap],
    snapshot: &Snapshot,
    definition: &IndexDefinition,
    view: &BuildProgress,
) -> Result<()> {
    let definition = Arc::new(definition.clone());
    // A view's tables must arrive one after the other.
    let groups = Vec::from_iter(heaps.chunk_by(|_, _| definition.mapping.joins.is_none()));
    let scans = Vec::from_iter(groups.iter().map(|heaps| BackfillScan {
        definition: definition.clone(),
        ranges: PageRanges::of(heaps.iter().map(|heap| &heap.table)),
        layouts: heaps.iter().map(Heap::layout).collect(),
        hasher: KeyHasher::random(),
    }));
    let mut progress = ProgressReporter {
        view,
        all_pages: scans.iter().map(|scan| scan.ranges.pages()).sum(),
        pages: 0,
        rows: 0,
        next_notice: Instant::now() + NOTICE_INTERVAL,
    };
    for (scan, heaps) in scans.iter().zip(groups) {
        scan.lead(connection, heaps, snapshot, &mut progress)?;
    }
    assert_eq!(progress.pages, progress.all_pages, "a backfill must have every page once");
    Ok(())
}

impl BackfillScan {
    fn lead(
        &self,
        connection: &mut Connection,
        heaps: &[Heap],
        snapshot: &Snapshot,
        progress: &mut ProgressReporter,
    ) -> Result<()> {
        let is_safe = heaps.iter().all(Heap::is_parallel_safe);
        let workers = if is_safe { parallel::workers_for(self.ranges.pages()) } else { 0 };
        // The heaps that are partly read, each with its pages and their keys so far.
        let mut unchecked = BTreeMap::<usize, (u32, Vec<ScannedKeys>)>::new();
        parallel::run(self, snapshot, workers, |output| {
            match output {
                ScanOutput::Rows(chunk) => _ = connection.queue(&Request::Backfill(chunk)),
                ScanOutput::Range(heap, keys) => {
                    progress.add(&keys, connection)?;
                    let (pages, ranges) = unchecked.entry(heap).or_default();
                    *pages += keys.pages();
                    ranges.push(keys);
                    if *pages == self.ranges.pages_of(heap) {
                        heaps[heap].expect_unique_keys(self.hasher, std::mem::take(ranges));
                    }
                }
            }
            connection.flush_if_full()
        })
    }
}

impl ParallelTask for BackfillScan {
    const ENTRY_POINT: &CStr = c"snapdex_backfill_scan";

    type Message = ScanOutput;

    fn work(
        &self,
        snapshot: &Snapshot,
        claims: impl Iterator<Item = u64>,
        mut send: impl FnMut(ScanOutput) -> Result<()>,
    ) -> Result<()> {
        let mut encoder = BackfillEncoder::new(self.definition.clone());
        self.ranges.for_each_heap(claims, |at, table, ranges| {
            let heap = Heap::with_layout(table, self.layouts[at].clone());
            let mut scan = heap.table.scan(snapshot);
            for pages in ranges {
                let keys = heap.read_pages(&mut scan, pages, self.hasher, |routing, row| {
                    encoder.add(&routing, &row)?;
                    encoder.take_full().map(ScanOutput::Rows).try_for_each(&mut send)
                })?;
                send(ScanOutput::Range(at, keys))?;
            }
            Ok(())
        })?;
        encoder.finish().map(ScanOutput::Rows).try_for_each(send)
    }
}

impl ProgressReporter<'_> {
    fn add(&mut self, range: &ScannedKeys, connection: &mut Connection) -> Result<()> {
        self.pages += u64::from(range.pages());
        self.rows += range.rows();
        let scanned = self.pages as f64 / self.all_pages as f64;
        let expected_rows = (self.rows as f64 / scanned) as u64;
        self.view.scanned(self.rows, expected_rows);
        self.view.scanned_pages(self.pages, self.all_pages);
        connection.queue(&Request::BackfillProgress(BackfillProgress { rows: self.rows, scanned }));
        if Instant::now() >= self.next_notice {
            self.view.notify(self.rows, expected_rows);
            self.next_notice = Instant::now() + NOTICE_INTERVAL;
            // A view that leaves out most rows would seldom fill the connection's buffer.
            connection.call::<()>(Call::Check)?;
        }
        Ok(())
    }
}
