//! What a collector knows of the part that it is reading, and the filters that collectors share.

use std::cell::RefCell;
use std::ops::Range;

use snapdex_query::{Query, Request};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{Doc, PartReader, RecordCache, View, look_up};

use super::row_block::{RowBlock, RowSelection, map_into, update};
use crate::cache::IndexCacheHandle;
use crate::deadline::Deadline;
use crate::doc_set::DocSet;
use crate::matching::{QueryCompiler, find_among};
use crate::messages::TermStatistics;

/// A query's place among the distinct ones of a round.
pub(super) type FilterId = usize;

/// The views, mapping, cache and deadline that all collectors of a leaf use.
#[derive(Clone, Copy)]
pub(crate) struct AggregationContext<'a> {
    pub request: &'a Request,
    /// Those of the request's scored terms in the whole index, if any bucket needs scores.
    pub statistics: &'a [TermStatistics],
    pub mapping: &'a Mapping,
    pub views: &'a [View],
    pub cache: IndexCacheHandle<'a>,
    pub deadline: &'a Deadline,
}

/// Why some rows are collected.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ScanPurpose {
    /// Only for the reply. No row will be removed again, so less needs to be remembered.
    Reply,
    /// For a state that will be saved and corrected.
    Baseline,
    /// To correct a state that has been saved or loaded.
    Correction,
}

/// The rows of one scan.
#[derive(Clone, Copy)]
pub(super) struct ScannedRows<'a> {
    pub view: &'a View,
    pub reader: &'a PartReader<'a>,
    pub docs: &'a DocSet,
    pub len: u64,
}

/// What a collector is told about the part that a block is from.
pub(super) struct PartScanInfo<'a> {
    pub context: AggregationContext<'a>,
    pub view: &'a View,
    pub reader: &'a PartReader<'a>,
    /// Below a `nested`, the other members describe children, but this still describes their rows.
    pub rows: ScannedRows<'a>,
    /// Distinguishes this scan from all others that the collector has seen.
    pub id: usize,
    /// It is 1 if the rows are to be added, and −1 if they are to be removed.
    pub sign: i64,
    pub purpose: ScanPurpose,
    /// Whether no more rows come after this part's, except perhaps as corrections.
    pub is_last_part: bool,
    /// How many rows come from this part, and from all.
    pub part_rows: u64,
    pub pass_rows: u64,
    pub max_direct_slots: u64,
    /// The memory that collectors have taken for groups whose number has no other limit.
    pub group_bytes: &'a mut usize,
    /// The rows of this scan: the part's, or some of those if the filters would take too much room.
    pub docs: &'a DocSet,
    /// The address range of the current top-level block. A collector uses it to tell whether rows
    /// have been left out since.
    pub root: Range<*const Doc>,
    /// The records of that block.
    pub records: &'a RefCell<RecordCache>,
    /// Whether the collector is at the top of the tree, and so is given all of `docs`.
    pub is_top: bool,
    pub queries: &'a [&'a Query],
    /// For each query, the subset of `docs` that it matches. It is computed on first use.
    pub filters: Vec<Option<DocSet>>,
    pub buffers: FilterBuffers,
}

#[derive(Default)]
pub(super) struct FilterBuffers {
    members: Vec<Doc>,
    words: Vec<u64>,
    places: Vec<u32>,
    flags: Vec<u32>,
}

impl PartScanInfo<'_> {
    /// The rows of a block that a filter matches. Each filter is compiled and run once for the
    /// part, however many aggregations and buckets use it.
    pub fn matching<'b>(
        &mut self,
        id: FilterId,
        block: RowBlock<'b>,
        selection: &'b mut RowSelection,
    ) -> Result<RowBlock<'b>> {
        let AggregationContext { mapping, deadline, .. } = self.context;
        deadline.spend(block.docs.len())?;
        let matches = match &mut self.filters[id] {
            _ if block.docs.is_empty() => return Ok(block),
            Some(matches) => matches,
            none => {
                let filter =
                    QueryCompiler::new(mapping, self.reader, deadline).filter(self.queries[id])?;
                none.insert(find_among(filter, self.docs, self.reader.len(), deadline)?)
            }
        };
        Ok(self.buffers.rows_among(matches, &self.root, block, selection))
    }

    /// The rows of a block that are in a subset of `docs`.
    pub fn rows_among<'b>(
        &mut self,
        subset: &DocSet,
        block: RowBlock<'b>,
        selection: &'b mut RowSelection,
    ) -> RowBlock<'b> {
        self.buffers.rows_among(subset, &self.root, block, selection)
    }
}

impl FilterBuffers {
    fn rows_among<'b>(
        &mut self,
        matches: &DocSet,
        root: &Range<*const Doc>,
        block: RowBlock<'b>,
        selection: &'b mut RowSelection,
    ) -> RowBlock<'b> {
        let (Some(&first), Some(&last)) = (block.docs.first(), block.docs.last()) else {
            return block;
        };
        // If no collector has left rows out, all the matches from `first` to `last` are in the
        // block.
        let is_whole = block.buckets.is_none() && root.contains(&block.docs.as_ptr());
        let FilterBuffers { members, words, places, flags } = self;
        let first_bit = first.0 / 64 * 64;
        let span_words = (last.0 - first_bit) as usize / 64 + 1;
        if !is_whole && span_words <= block.docs.len() {
            // The docs lie close together, so each looks its bit up in a small bitmap.
            words.clear();
            words.resize(span_words, u64::MAX);
            matches.mask(Doc(first_bit), words);
            let halves = words.iter().flat_map(|&word| [word as u32, (word >> 32) as u32]);
            map_into(block.docs, places, move |doc| (doc.0 - first_bit) / 32);
            look_up(&Vec::from_iter(halves), places, flags);
            update(flags, block.docs, |half, doc| half >> (doc.0 % 32) & 1);
            selection.select(flags, |flag| flag != 0);
            return selection.rows(block);
        }
        let members = match matches {
            DocSet::List { docs, .. } => &docs[..],
            DocSet::Bits(bits) if is_whole => {
                members.clear();
                bits.push_docs(members, first.index() / 64..last.index() / 64 + 1);
                &members[..]
            }
            DocSet::Bits(bits) => {
                selection.select(block.docs, |doc| bits.contains(doc));
                return selection.rows(block);
            }
        };
        let members = &members[members.partition_point(|&doc| doc < first)..];
        let members = &members[..members.partition_point(|&doc| doc <= last)];
        if is_whole {
            return selection.copy_of(members);
        }
        mark_members(block.docs, members, flags);
        selection.select(flags, |flag| flag != 0);
        selection.rows(block)
    }
}

/// Replaces `flags` with whether each of `docs` is among `members`. Both are in ascending order.
fn mark_members(docs: &[Doc], members: &[Doc], flags: &mut Vec<u32>) {
    flags.clear();
    flags.resize(docs.len(), 0);
    let mut row = 0;
    let mut member = 0;
    while row < docs.len() && member < members.len() {
        // Which list moves on is not predictable, so there is no branch on it.
        let is_behind = members[member] < docs[row];
        flags[row] = u32::from(members[member] == docs[row]);
        member += usize::from(is_behind);
        row += usize::from(!is_behind);
    }
}
