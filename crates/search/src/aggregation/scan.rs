//! A pass over some rows, and the filters that its collectors share.

use snapdex_query::Query;
use snapdex_schema::Result;
use snapdex_segment::{Doc, Reader, View, push_bits};

use super::block::{Block, Selection};
use super::plan::{Collector, Context};
use crate::docs::{BLOCK_WORDS, DocSet, Rows};
use crate::matching::{Compiler, Filter};

/// The most slots of one table that is indexed by key, and of all such tables together.
const MAX_DIRECT_SLOTS: u64 = 1 << 22;
const MAX_DIRECT_SLOTS_IN_ALL: u64 = 1 << 25;

/// A query's place among the distinct ones of a round.
pub(super) type FilterId = usize;

/// Feeds rows to collectors, any number of times.
pub(super) struct Pass<'a> {
    context: Context<'a>,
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
    docs: &'a DocSet,
    /// The block that is flowing down the tree, as it was at the top.
    root: Vec<Doc>,
    queries: &'a [&'a Query],
    filters: Vec<Option<SharedFilter<'a>>>,
    flags: Vec<bool>,
}

/// A query that is compiled once for a part and run once for a block, however many buckets use it.
struct SharedFilter<'a> {
    filter: Filter<'a>,
    /// The first doc of the block that it was last run for.
    block: Option<Doc>,
    matches: Vec<Doc>,
    /// The same from the word of the block's first doc on, if the rows came as a bitmap.
    words: Vec<u64>,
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
        let lengths: Vec<_> = rows.parts().map(|(_, docs)| docs.len()).collect();
        let pass_rows = lengths.iter().sum();
        let mut rows_to_come: u64 = pass_rows;
        for ((view, docs), part_rows) in rows.parts().zip(lengths) {
            self.scans += 1;
            rows_to_come -= part_rows;
            let reader = view.part().reader();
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
                docs,
                root: Vec::new(),
                queries: self.filters,
                filters: self.filters.iter().map(|_| None).collect(),
                flags: Vec::new(),
            };
            docs.each_block(self.context.deadline, |docs| {
                if docs.is_empty() {
                    return Ok(());
                }
                if !scan.queries.is_empty() {
                    docs.clone_into(&mut scan.root);
                }
                let block = Block { docs, buckets: None };
                collectors.iter_mut().try_for_each(|it| it.collect(block, &mut scan))
            })?;
            collectors.iter_mut().try_for_each(|it| it.end_part(&mut scan))?;
        }
        Ok(())
    }
}

impl<'a> Scan<'a> {
    /// The rows of a block that a filter matches.
    pub fn matching<'b>(
        &mut self,
        id: FilterId,
        block: Block<'b>,
        selection: &'b mut Selection,
    ) -> Result<Block<'b>> {
        self.context.deadline.spend(block.docs.len())?;
        let filter = match &mut self.filters[id] {
            Some(filter) => filter,
            none => {
                let compiler =
                    Compiler::new(self.context.mapping, self.reader, self.context.deadline);
                let filter = compiler.filter(self.queries[id])?;
                none.insert(SharedFilter {
                    filter,
                    block: None,
                    matches: Vec::new(),
                    words: Vec::new(),
                })
            }
        };
        if filter.block.replace(self.root[0]) != Some(self.root[0]) {
            filter.run(&self.root, self.docs, self.context)?;
        }
        if block.buckets.is_none() && block.docs == &self.root[..] {
            return Ok(selection.copy_of(&filter.matches));
        }
        if filter.words.is_empty() {
            mark_members(block.docs, &filter.matches, &mut self.flags);
            selection.select(&self.flags, |it| it);
        } else {
            let first_word = self.root[0].index() / 64;
            let words = &filter.words[..];
            let last = words.len() - 1;
            let word = |doc: Doc| words[(doc.index() / 64 - first_word).min(last)];
            selection.select(block.docs, |doc| word(doc) >> (doc.0 % 64) & 1 == 1);
        }
        Ok(selection.rows(block))
    }
}

impl SharedFilter<'_> {
    /// Finds the matches among `root`, which is a block of `docs`.
    fn run(&mut self, root: &[Doc], docs: &DocSet, context: Context) -> Result<()> {
        let DocSet::Bits(bits) = docs else {
            root.clone_into(&mut self.matches);
            return self.filter.retain(&mut self.matches, context.deadline);
        };
        // A bitmap's blocks are made of whole words.
        let places = root[0].index() / 64..=root[root.len() - 1].index() / 64;
        self.words.clear();
        self.words.extend(places.clone().map(|place| bits.word(place)));
        for (words, place) in
            self.words.chunks_mut(BLOCK_WORDS).zip(places.clone().step_by(BLOCK_WORDS))
        {
            if words.iter().any(|&word| word != 0) {
                self.filter.mask(
                    Doc(64 * place as u32),
                    words,
                    &mut self.matches,
                    context.deadline,
                )?;
            }
        }
        self.matches.clear();
        push_bits(&mut self.matches, Doc(64 * *places.start() as u32), &self.words);
        Ok(())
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
