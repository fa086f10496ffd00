//! A pass over some rows, and the filters that its collectors share.

use std::borrow::Cow;
use std::ops::Range;

use snapdex_query::Query;
use snapdex_schema::Result;
use snapdex_segment::{Doc, Reader, View};

use super::block::{Block, Selection};
use super::plan::{Collector, Context};
use crate::bitmap::Bitmap;
use crate::docs::{DocSet, Rows};
use crate::matching::{Compiler, find_among};

/// The most slots of one table that is indexed by key, and of all such tables together.
const MAX_DIRECT_SLOTS: u64 = 1 << 22;
const MAX_DIRECT_SLOTS_IN_ALL: u64 = 1 << 25;

/// The matches of all filters may always take this much.
const MIN_FILTER_BYTES: usize = 256;

/// A query's place among the distinct ones of a round.
pub(super) type FilterId = usize;

/// Feeds rows to collectors, any number of times.
pub(super) struct Pass<'a> {
    pub context: Context<'a>,
    filters: &'a [&'a Query],
    max_direct_slots: u64,
    scans: usize,
    group_bytes: usize,
}

/// What a collector is told about the part that a block is from.
pub(super) struct Scan<'a> {
    pub context: Context<'a>,
    pub view: &'a View,
    pub reader: &'a Reader<'a>,
    /// No other scan that the collector has seen had this.
    pub id: usize,
    /// It is 1 if the rows are to be added, and −1 if they are to be taken out.
    pub sign: i64,
    /// Whether the rows correct a state that has been saved or loaded.
    pub is_correction: bool,
    /// Whether no more rows come after this part's, except perhaps as corrections.
    pub is_last_part: bool,
    /// How many rows come from this part, and from all.
    pub part_rows: u64,
    pub pass_rows: u64,
    pub max_direct_slots: u64,
    /// The memory that collectors have taken for groups whose number has no other limit.
    pub group_bytes: &'a mut usize,
    /// The rows of this scan: the part's, or some of those if the filters would take too much room.
    docs: &'a DocSet,
    /// Where the block that is flowing down the tree lies in memory, as it was at the top.
    root: Range<*const Doc>,
    queries: &'a [&'a Query],
    /// Those of `docs` that each query matches, once some collector has asked.
    filters: Vec<Option<DocSet>>,
    members: Vec<Doc>,
    flags: Vec<bool>,
}

impl<'a> Pass<'a> {
    pub fn new(context: Context<'a>, filters: &'a [&'a Query], collectors: usize) -> Self {
        let max_direct_slots =
            MAX_DIRECT_SLOTS.min(MAX_DIRECT_SLOTS_IN_ALL / collectors.max(1) as u64);
        Pass { context, filters, max_direct_slots, scans: 0, group_bytes: 0 }
    }

    pub fn collect(&mut self, rows: &Rows, to: &mut [&mut dyn Collector]) -> Result<()> {
        self.run(rows, 1, false, to)
    }

    /// Adds some rows, and then takes others out.
    pub fn correct(
        &mut self,
        added: &Rows,
        removed: &Rows,
        to: &mut [&mut dyn Collector],
    ) -> Result<()> {
        self.run(added, 1, true, to)?;
        self.run(removed, -1, true, to)
    }

    fn run(
        &mut self,
        rows: &Rows,
        sign: i64,
        is_correction: bool,
        collectors: &mut [&mut dyn Collector],
    ) -> Result<()> {
        if collectors.is_empty() {
            return Ok(());
        }
        // A filter's matches take about as much memory as the rows do, at most.
        let max_filter_bytes = (self.context.cache.limits().group_bytes / 4).max(MIN_FILTER_BYTES);
        let pass_rows = rows.len();
        let mut rows_to_come = pass_rows;
        for (view, docs) in rows.parts() {
            let reader = view.part().reader();
            let pieces = (docs.size_bytes() * self.filters.len()).div_ceil(max_filter_bytes).max(1);
            for piece in 0..pieces {
                let docs = piece_of(docs, piece, pieces);
                let part_rows = docs.len();
                self.scans += 1;
                rows_to_come -= part_rows;
                let mut scan = Scan {
                    context: self.context,
                    view,
                    reader: &reader,
                    id: self.scans,
                    sign,
                    is_correction,
                    is_last_part: rows_to_come == 0,
                    part_rows,
                    pass_rows,
                    max_direct_slots: self.max_direct_slots,
                    group_bytes: &mut self.group_bytes,
                    docs: &docs,
                    root: [].as_ptr_range(),
                    queries: self.filters,
                    filters: vec![None; self.filters.len()],
                    members: Vec::new(),
                    flags: Vec::new(),
                };
                docs.each_block(self.context.deadline, |docs| {
                    scan.root = docs.as_ptr_range();
                    let block = Block { docs, buckets: None };
                    collectors.iter_mut().try_for_each(|it| it.collect(block, &mut scan))
                })?;
                collectors.iter_mut().try_for_each(|it| it.end_part(&mut scan))?;
            }
        }
        Ok(())
    }
}

/// One of some pieces of a set, which take about the same memory.
fn piece_of(docs: &DocSet, piece: usize, pieces: usize) -> Cow<'_, DocSet> {
    let range = |len: usize| len * piece / pieces..len * (piece + 1) / pieces;
    match docs {
        _ if pieces == 1 => Cow::Borrowed(docs),
        DocSet::Listed { docs, most } => {
            Cow::Owned(DocSet::Listed { docs: docs[range(docs.len())].to_vec(), most: *most })
        }
        DocSet::Bits(bits) => {
            let Range { start, end } = range(bits.span().len());
            let [start, end] = [start, end].map(|word| 64 * (bits.span().start + word) as u64);
            let [start, end] = [start, end].map(|doc| Doc(doc.min(u32::MAX.into()) as u32));
            let mut piece = Bitmap::all(start..end);
            piece.pieces_mut(1).for_each(|(first, word)| word[0] &= bits.word(first.index() / 64));
            Cow::Owned(DocSet::Bits(piece))
        }
    }
}

impl Scan<'_> {
    /// The rows of a block that a filter matches. Each filter is compiled and run once for the part,
    /// however many aggregations and buckets use it.
    pub fn matching<'b>(
        &mut self,
        id: FilterId,
        block: Block<'b>,
        selection: &'b mut Selection,
    ) -> Result<Block<'b>> {
        let Context { mapping, deadline, .. } = self.context;
        deadline.spend(block.docs.len())?;
        let (Some(&first), Some(&last)) = (block.docs.first(), block.docs.last()) else {
            return Ok(block);
        };
        let matches = match &mut self.filters[id] {
            Some(matches) => matches,
            none => {
                let filter =
                    Compiler::new(mapping, self.reader, deadline).filter(self.queries[id])?;
                none.insert(find_among(filter, self.docs, self.reader.len(), deadline)?)
            }
        };
        // If no collector has left rows out, all the matches from `first` to `last` are in the block.
        let is_whole = block.buckets.is_none() && self.root.contains(&block.docs.as_ptr());
        let members = match matches {
            DocSet::Listed { docs, .. } => docs,
            DocSet::Bits(bits) if is_whole => {
                self.members.clear();
                bits.push_docs(&mut self.members, first.index() / 64..last.index() / 64 + 1);
                &self.members
            }
            DocSet::Bits(bits) => {
                selection.select(block.docs, |doc| bits.contains(doc));
                return Ok(selection.rows(block));
            }
        };
        let members = &members[members.partition_point(|&doc| doc < first)..];
        let members = &members[..members.partition_point(|&doc| doc <= last)];
        if is_whole {
            return Ok(selection.copy_of(members));
        }
        mark_members(block.docs, members, &mut self.flags);
        selection.select(&self.flags, |it| it);
        Ok(selection.rows(block))
    }
}

/// Replaces `flags` with whether each of `docs` is among `members`. Both are in ascending order.
fn mark_members(docs: &[Doc], members: &[Doc], flags: &mut Vec<bool>) {
    flags.clear();
    flags.resize(docs.len(), false);
    let mut row = 0;
    let mut member = 0;
    while row < docs.len() && member < members.len() {
        // Which list moves on is not predictable, so there is no branch on it.
        let is_behind = members[member] < docs[row];
        flags[row] = members[member] == docs[row];
        member += usize::from(is_behind);
        row += usize::from(!is_behind);
    }
}
