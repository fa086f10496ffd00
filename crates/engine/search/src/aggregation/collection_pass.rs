//! Feeding rows to collectors, part by part and block by block.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::Range;

use snapdex_query::Query;
use snapdex_schema::Result;
use snapdex_segment::{Doc, DocBitmap};

use super::collector::AggregationCollector;
use super::part_scan::{AggregationContext, PartScanInfo, ScanPurpose, ScannedRows};
use super::row_block::{BLOCK_ROWS, RowBlock};
use crate::doc_set::DocSet;
use crate::lazy_doc_set::LeafDocs;

/// The most slots of one table that is indexed by key, and of all such tables together.
const MAX_DIRECT_SLOTS: u64 = 1 << 22;
const MAX_DIRECT_SLOTS_IN_ALL: u64 = 1 << 25;

/// The memory that the matches of all filters may always take, however small the budget is.
const MIN_FILTER_BYTES: usize = 256;

/// Feeds rows to collectors, any number of times.
pub(super) struct CollectionPass<'a> {
    pub context: AggregationContext<'a>,
    filters: &'a [&'a Query],
    max_direct_slots: u64,
    scans: usize,
    group_bytes: usize,
}

impl<'a> CollectionPass<'a> {
    pub fn new(
        context: AggregationContext<'a>,
        filters: &'a [&'a Query],
        collectors: usize,
    ) -> Self {
        let max_direct_slots =
            MAX_DIRECT_SLOTS.min(MAX_DIRECT_SLOTS_IN_ALL / collectors.max(1) as u64);
        CollectionPass { context, filters, max_direct_slots, scans: 0, group_bytes: 0 }
    }

    pub fn collect(
        &mut self,
        rows: &LeafDocs,
        to: &mut [&mut dyn AggregationCollector],
    ) -> Result<()> {
        self.run(rows, 1, ScanPurpose::Reply, to)
    }

    /// Like [`collect`](Self::collect), for states that will be saved and corrected.
    pub fn collect_baseline(
        &mut self,
        rows: &LeafDocs,
        to: &mut [&mut dyn AggregationCollector],
    ) -> Result<()> {
        self.run(rows, 1, ScanPurpose::Baseline, to)
    }

    /// Adds some rows, and then takes others out.
    pub fn correct(
        &mut self,
        added: &LeafDocs,
        removed: &LeafDocs,
        to: &mut [&mut dyn AggregationCollector],
    ) -> Result<()> {
        self.run(added, 1, ScanPurpose::Correction, to)?;
        self.run(removed, -1, ScanPurpose::Correction, to)
    }

    fn run(
        &mut self,
        rows: &LeafDocs,
        sign: i64,
        purpose: ScanPurpose,
        collectors: &mut [&mut dyn AggregationCollector],
    ) -> Result<()> {
        if collectors.is_empty() {
            return Ok(());
        }
        // A filter's matches take about as much memory as the rows do, at most.
        let max_filter_bytes = (self.context.cache.limits().group_bytes / 4).max(MIN_FILTER_BYTES);
        let pass_rows = rows.len();
        let mut rows_to_come = pass_rows;
        let records = &RefCell::default();
        for (view, docs) in rows.parts() {
            let docs = docs.listed()?;
            let reader = view.part().reader();
            let pieces = (docs.size_bytes() * self.filters.len()).div_ceil(max_filter_bytes).max(1);
            for piece in 0..pieces {
                let docs = piece_of(docs, piece, pieces);
                let part_rows = docs.len();
                self.scans += 1;
                rows_to_come -= part_rows;
                let mut scan = PartScanInfo {
                    context: self.context,
                    view,
                    reader: &reader,
                    rows: ScannedRows { view, reader: &reader, docs: &docs, len: part_rows },
                    id: self.scans,
                    sign,
                    purpose,
                    is_last_part: rows_to_come == 0,
                    part_rows,
                    pass_rows,
                    max_direct_slots: self.max_direct_slots,
                    group_bytes: &mut self.group_bytes,
                    docs: &docs,
                    root: [].as_ptr_range(),
                    records,
                    is_top: true,
                    queries: self.filters,
                    filters: vec![None; self.filters.len()],
                    buffers: Default::default(),
                };
                docs.each_block_of(BLOCK_ROWS, self.context.deadline, |docs| {
                    scan.root = docs.as_ptr_range();
                    records.borrow_mut().begin(docs);
                    let block = RowBlock { docs, buckets: None };
                    collectors.iter_mut().try_for_each(|it| {
                        scan.is_top = true;
                        it.collect(block, &mut scan)
                    })
                })?;
                collectors.iter_mut().try_for_each(|it| it.end_part(&mut scan))?;
            }
        }
        assert_eq!(rows_to_come, 0, "collectors finish their counts in the last part");
        Ok(())
    }
}

/// Splits a set into `pieces` pieces of about equal memory, and returns the one with index `piece`.
fn piece_of(docs: &DocSet, piece: usize, pieces: usize) -> Cow<'_, DocSet> {
    let range = |len: usize| len * piece / pieces..len * (piece + 1) / pieces;
    match docs {
        _ if pieces == 1 => Cow::Borrowed(docs),
        DocSet::List { docs, max_len } => {
            Cow::Owned(DocSet::List { docs: docs[range(docs.len())].to_vec(), max_len: *max_len })
        }
        DocSet::Bits(bits) => {
            let Range { start, end } = range(bits.span().len());
            let [start, end] = [start, end].map(|word| 64 * (bits.span().start + word) as u64);
            let [start, end] = [start, end].map(|doc| Doc(doc.min(u32::MAX.into()) as u32));
            let mut piece = DocBitmap::all(start..end);
            piece.pieces_mut(1).for_each(|(first, word)| word[0] &= bits.word(first.index() / 64));
            Cow::Owned(DocSet::Bits(piece))
        }
    }
}
