//! Finding each row's group, for `terms`, histograms, `composite` and `cardinality`.
//!
//! There is one level for each value of the group's key. The groups of one level are the parent
//! buckets of the next, so a key with any number of values still becomes one dense ordinal:
//!
//! ```text
//!   (bucket, origin) ──► 0 1 2 …      (that, brand) ──► 0 1 2 3 4 …
//! ```

use foldhash::HashMap;
use smallvec::SmallVec;
use snapdex_query::Aggregation;
use snapdex_query::limits::{MAX_BUCKETS, too_many_combinations};
use snapdex_schema::Result;
use snapdex_segment::{Doc, Ordinal, look_up};

use super::column_readers::KeywordColumnReader;
use super::group_table::GroupTable;
use super::key_source::{FIRST_PLAIN_KEY, GroupKeySource, KeyEncoder, NumberKeyBuffers};
use super::page_key_range::{KeyPrefix, PageKeyRange, PageKeyRangeFilter, PageKeyRanges};
use super::part_scan::{AggregationContext, PartScanInfo, ScanPurpose};
use super::row_block::{BucketOrdinal, RowBlock, RowSelection, expand_runs};
use super::saved_state::CollectorStateReader;
use super::term_ordinal_table::TermOrdinalTable;
use crate::cache::CacheKey;
use crate::deadline::Deadline;
use crate::doc_set::BLOCK_DOCS;
use crate::messages::malformed;
use crate::ordered_key::OrderedKey;

/// The groups of one aggregation, in all its parent buckets.
pub(super) struct GroupBy<'a> {
    pub levels: Vec<GroupByLevel<'a>>,
    /// With several arrays, one row may have very many combinations of values.
    has_several_arrays: bool,
    /// How many parent buckets there are.
    pub parents: usize,
}

pub(super) struct GroupByLevel<'a> {
    pub source: GroupKeySource<'a>,
    pub reader: GroupKeyReader,
    pub table: GroupTable,
    /// The group of each row of a block.
    pub groups: Vec<BucketOrdinal>,
    /// The key prefix of each group. It is filled only if there is a later level and keys will be
    /// needed.
    prefixes: Vec<KeyPrefix>,
    /// About how much memory the prefixes of new groups have taken.
    pub prefix_bytes: usize,
    /// For each prefix, 1 if a key that begins with it may be inside its window, and otherwise 0.
    is_in_window: Vec<u32>,
    flags: Vec<u32>,
    next_rows: RowSelection,
}

/// Reads the keys of one source.
#[derive(Default)]
pub(super) struct GroupKeyReader {
    pub keywords: KeywordColumnReader,
    numbers: NumberKeyBuffers,
    filter: PageKeyRangeFilter,
    pub keys: Vec<i64>,
    slots: TermOrdinalTable,
}

/// Rows, and a key for each of them or else for each run of them.
pub(super) struct KeyedRows<'a> {
    pub rows: RowBlock<'a>,
    pub keys: &'a mut Vec<i64>,
    /// There are runs only if the rows have no `buckets`.
    pub run_lengths: Option<Vec<u32>>,
}

impl<'a> GroupBy<'a> {
    pub fn new(of: &'a Aggregation, context: AggregationContext) -> Result<Self> {
        let sources = GroupKeySource::all(&of.kind, context)?;
        let is_array =
            |source: &&GroupKeySource| context.mapping.field(source.values.field).is_multi_valued;
        let has_several_arrays = sources.iter().filter(is_array).count() > 1;
        let level = |source| GroupByLevel {
            source,
            table: GroupTable::default(),
            reader: GroupKeyReader::default(),
            groups: Vec::new(),
            prefixes: Vec::new(),
            prefix_bytes: 0,
            is_in_window: Vec::new(),
            flags: Vec::new(),
            next_rows: RowSelection::default(),
        };
        Ok(GroupBy {
            levels: sources.into_iter().map(level).collect(),
            has_several_arrays,
            parents: 0,
        })
    }

    /// Tells the tables that they will be cleared after about `rows` rows.
    pub fn expect_rows(&mut self, rows: u64) {
        self.levels.iter_mut().for_each(|level| level.table.max_rows = Some(rows));
    }

    /// Restricts the groups to those with the given keys, numbered in that order.
    pub fn restrict_to<'l>(
        &mut self,
        ordered_keys: impl Iterator<Item = (BucketOrdinal, &'l OrderedKey)>,
    ) -> Result<()> {
        let mut known = HashMap::default();
        for (number, (mut group, ordered_key)) in ordered_keys.enumerate() {
            let mut values = ordered_key.values();
            for (depth, level) in self.levels.iter_mut().enumerate() {
                let key = level.source.key_of(&values.next().ok_or_else(malformed)?)?;
                let entry = known.entry((depth, group, key));
                group = *entry.or_insert_with(|| level.table.push(group, key));
            }
            if group as usize != number {
                return Err(malformed());
            }
        }
        for level in &mut self.levels {
            level.table.is_closed = true;
            level.source.close();
        }
        Ok(())
    }

    /// Returns the rows with their groups as buckets, and the number of groups so far. If there are
    /// `windows`, one for each parent bucket, rows outside them may be left out.
    pub fn assign<'b>(
        &'b mut self,
        mut block: RowBlock<'b>,
        windows: &mut PageKeyRanges,
        scan: &PartScanInfo,
    ) -> Result<(RowBlock<'b>, usize)> {
        assert!(
            !self.has_several_arrays || scan.purpose == ScanPurpose::Reply,
            "a row that may be counted only in part must never reach a cached state"
        );
        let last_depth = self.levels.len() - 1;
        let mut outer: Option<&[KeyPrefix]> = None;
        let mut value_counts = SmallVec::<[usize; 4]>::new();
        // A single doc with several arrays has a group for every combination of their values.
        // Counting those values lets each level drop the prefixes that cannot reach the page.
        if let (true, &[doc]) = (self.has_several_arrays, block.docs) {
            let counts = self.levels.iter().map(|it| it.source.value_count(doc, scan));
            value_counts = counts.collect::<Result<_>>()?;
            let combinations = value_counts.iter().copied().fold(1, usize::saturating_mul);
            let is_unbounded = windows.list.is_empty() && !self.levels[0].table.is_closed;
            if is_unbounded && combinations > MAX_BUCKETS {
                return Err(too_many_combinations());
            }
            if combinations == 0 {
                block = RowBlock { docs: &[], buckets: block.buckets.map(|_| &[][..]) };
            }
        }
        for (depth, level) in self.levels.iter_mut().enumerate() {
            let GroupByLevel {
                source,
                reader,
                table,
                groups,
                prefixes,
                prefix_bytes,
                is_in_window,
                flags,
                next_rows,
            } = level;
            // Only the first level knows how many parent buckets there will be.
            let uses_slots = depth == 0
                && source.is_of_terms()
                && reader.slots.prepare_groups(source.values.field, self.parents, scan);
            let docs = if uses_slots {
                reader.group_by_slots(source, table, block, windows, groups, scan)?
            } else {
                let KeyedRows { rows, keys, run_lengths } =
                    reader.read(source, outer, block, windows, scan)?;
                table.look_up(keys, rows.buckets, groups, scan);
                run_lengths.inspect(|lengths| expand_runs(groups, lengths));
                rows.docs
            };
            block = RowBlock { docs, buckets: Some(groups) };
            scan.context.deadline.spend(block.docs.len())?;
            if table.is_closed {
                block = next_rows.rows_in_buckets(block);
            } else if depth < last_depth {
                add_prefixes(prefixes, source, table, outer, scan.context.deadline)?;
                let new = prefixes[is_in_window.len()..].iter();
                *prefix_bytes +=
                    new.map(|it| size_of_val(it) + it.ordered_key.bytes().len()).sum::<usize>();
                let is_in = |it: &KeyPrefix| {
                    windows
                        .list
                        .get(it.parent as usize)
                        .is_none_or(|window| !window.excludes(&it.ordered_key))
                };
                is_in_window
                    .extend(prefixes[is_in_window.len()..].iter().map(|it| u32::from(is_in(it))));
                look_up(is_in_window, groups, flags);
                if let Some(later) = value_counts.get(depth + 1..) {
                    let endings = later.iter().copied().fold(1, usize::saturating_mul);
                    drop_prefixes_beyond_page(flags, groups, endings, prefixes, &windows.list);
                }
                next_rows.select(flags, |flag| flag != 0);
                block = next_rows.rows(block);
                outer = Some(prefixes);
            }
            if depth == last_depth {
                return Ok((block, table.len()));
            }
        }
        unreachable!("there is at least one level")
    }

    /// The source and the table of the ordered key's last value.
    pub fn last(&self) -> (&GroupKeySource<'a>, &GroupTable) {
        let last = self.levels.last().expect("at least one level");
        (&last.source, &last.table)
    }

    pub fn first_source_mut(&mut self) -> &mut GroupKeySource<'a> {
        &mut self.levels[0].source
    }

    pub fn last_prefixes(&self) -> Option<&[KeyPrefix]> {
        self.levels.iter().rev().nth(1).map(|level| &level.prefixes[..])
    }

    /// How many groups there are at all levels.
    pub fn total_len(&self) -> usize {
        self.levels.iter().map(|level| level.table.len()).sum()
    }

    pub fn ordered_keys(
        &self,
        groups: &[BucketOrdinal],
        deadline: &Deadline,
    ) -> Result<Vec<OrderedKey>> {
        let (source, table) = self.last();
        ordered_keys_of(groups, source, table, self.last_prefixes(), deadline)
    }

    /// Keeps the `wanted` groups whose ordered keys come first, and puts the greatest of those last.
    pub fn keep_first(&self, groups: &mut Vec<BucketOrdinal>, wanted: usize) {
        let (source, table) = self.last();
        let (Some(prefixes), Some(last)) =
            (self.last_prefixes(), wanted.min(groups.len()).checked_sub(1))
        else {
            return source.keep_first(groups, &table.keys, wanted);
        };
        // The last value decides only among the groups that share the prefix of the last one kept.
        let prefix =
            |group: &BucketOrdinal| &prefixes[table.parent(*group as usize) as usize].ordered_key;
        let last_prefix = prefix(groups.select_nth_unstable_by_key(last, prefix).1);
        let mut tied: Vec<_> =
            groups.iter().copied().filter(|it| prefix(it) == last_prefix).collect();
        groups.retain(|it| prefix(it) < last_prefix);
        source.keep_first(&mut tied, &table.keys, wanted - groups.len());
        groups.extend(tied);
    }

    /// Forgets all groups, and returns their memory back.
    pub fn clear_groups(&mut self) {
        for level in &mut self.levels {
            level.table = GroupTable::default();
            level.prefixes = Vec::new();
            level.prefix_bytes = 0;
            level.is_in_window = Vec::new();
            level.reader.filter = PageKeyRangeFilter::default();
            level.reader.slots.clear();
        }
    }

    pub fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        let last_depth = self.levels.len() - 1;
        let mut outer: Option<&[KeyPrefix]> = None;
        for (depth, GroupByLevel { source, table, prefixes, .. }) in
            self.levels.iter_mut().enumerate()
        {
            source.load(state)?;
            table.load(state)?;
            if depth < last_depth {
                add_prefixes(prefixes, source, table, outer, state.deadline)?;
                outer = Some(prefixes);
            }
        }
        Ok(())
    }

    pub fn write_cache_key(&self, key: &mut CacheKey) {
        key.add_len(self.levels.len());
        self.levels.iter().for_each(|level| level.source.write_cache_key(key));
    }
}

/// One long keyword may be copied into very many ordered keys, so time and memory are checked as
/// they are made.
fn ordered_keys_of(
    groups: &[BucketOrdinal],
    source: &GroupKeySource,
    table: &GroupTable,
    outer: Option<&[KeyPrefix]>,
    deadline: &Deadline,
) -> Result<Vec<OrderedKey>> {
    let mut ordered_keys = Vec::with_capacity(groups.len());
    let mut keys = Vec::new();
    for groups in groups.chunks(BLOCK_DOCS) {
        deadline.spend(groups.len())?;
        keys.clear();
        keys.extend(groups.iter().map(|&group| table.keys[group as usize]));
        let keep = |ordered_key: &mut OrderedKey| ordered_keys.push(std::mem::take(ordered_key));
        source.write_ordered_keys(&keys, &mut OrderedKey::default(), deadline, keep)?;
    }
    let Some(outer) = outer else { return Ok(ordered_keys) };
    for (ordered_key, &group) in ordered_keys.iter_mut().zip(groups) {
        let prefix = &outer[table.parent(group as usize) as usize];
        let last_value = std::mem::replace(ordered_key, prefix.ordered_key.clone());
        ordered_key.append(&last_value);
        deadline.spend_bytes(ordered_key.bytes().len())?;
    }
    Ok(ordered_keys)
}

/// Gives a prefix to each group of a level that has none yet.
fn add_prefixes(
    prefixes: &mut Vec<KeyPrefix>,
    source: &GroupKeySource,
    table: &GroupTable,
    outer: Option<&[KeyPrefix]>,
    deadline: &Deadline,
) -> Result<()> {
    if prefixes.len() == table.len() {
        return Ok(());
    }
    let new = Vec::from_iter(prefixes.len() as BucketOrdinal..table.len() as BucketOrdinal);
    for (ordered_key, group) in
        ordered_keys_of(&new, source, table, outer, deadline)?.into_iter().zip(new)
    {
        let parent = table.parent(group as usize);
        let parent = outer.map_or(parent, |outer| outer[parent as usize].parent);
        prefixes.push(KeyPrefix { ordered_key, parent });
    }
    Ok(())
}

/// For the prefixes of a single row, clears the flags of those that sort too late to have a group
/// on the page.
///
/// Each of a row's prefixes has the same number of `endings`. Only the first can lose some of those
/// to the start of the window, and one group more than the page holds shows that it is not the
/// last.
fn drop_prefixes_beyond_page(
    flags: &mut [u32],
    groups: &[BucketOrdinal],
    endings: usize,
    prefixes: &[KeyPrefix],
    windows: &[PageKeyRange],
) {
    let prefixes = groups.iter().map(|&group| &prefixes[group as usize]);
    let Some(window) = prefixes.clone().next().and_then(|it| windows.get(it.parent as usize))
    else {
        return;
    };
    let place = window.limit.saturating_add(1).div_ceil(endings);
    let inside = prefixes.clone().zip(&*flags).filter(|&(_, &flag)| flag != 0);
    let mut ordered_keys: Vec<_> = inside.map(|(prefix, _)| &prefix.ordered_key).collect();
    if place < ordered_keys.len() {
        let last = *ordered_keys.select_nth_unstable(place).1;
        flags
            .iter_mut()
            .zip(prefixes)
            .for_each(|(flag, it)| *flag &= u32::from(it.ordered_key <= *last));
    }
}

fn rank_of_term(ordinal: Ordinal) -> (i64, bool) {
    (ordinal.0.into(), ordinal != Ordinal::NULL)
}

impl GroupKeyReader {
    /// Finds the groups of a keyword's rows through the part's slots, and returns the rows' docs.
    fn group_by_slots<'b>(
        &'b mut self,
        source: &mut GroupKeySource,
        table: &mut GroupTable,
        block: RowBlock<'b>,
        windows: &mut PageKeyRanges,
        groups: &mut Vec<BucketOrdinal>,
        scan: &PartScanInfo,
    ) -> Result<&'b [Doc]> {
        let GroupKeyReader { keywords, filter, keys, slots, .. } = self;
        filter.prepare(source, None, windows, scan)?;
        let (block, ordinals) =
            keywords.read(source.values.field, source.keeps_nulls(), block, scan)?;
        let block = filter.apply(block, ordinals, rank_of_term, Some(&mut windows.totals), scan);
        slots.find_groups(block, ordinals, groups, |ordinals, parents, groups| {
            source.encode_terms(ordinals, keys, scan)?;
            table.look_up(keys, parents, groups, scan);
            Ok(())
        })?;
        Ok(block.docs)
    }

    /// The rows that have keys, and those keys. Rows that are outside their windows may be left
    /// out.
    pub fn read<'b>(
        &'b mut self,
        source: &mut GroupKeySource,
        outer: Option<&[KeyPrefix]>,
        block: RowBlock<'b>,
        windows: &mut PageKeyRanges,
        scan: &PartScanInfo,
    ) -> Result<KeyedRows<'b>> {
        let GroupKeyReader { keywords, numbers, filter, keys, .. } = self;
        let values = source.values;
        let keeps_nulls = source.keeps_nulls();
        let missing = source.missing_number();
        filter.prepare(source, outer, windows, scan)?;
        let totals = outer.is_none().then_some(&mut windows.totals[..]);
        match &mut source.keys {
            KeyEncoder::Terms(_) => {
                let (block, ordinals) = keywords.read(values.field, keeps_nulls, block, scan)?;
                let block = filter.apply(block, ordinals, rank_of_term, totals, scan);
                source.encode_terms(ordinals, keys, scan)?;
                Ok(KeyedRows { rows: block, keys, run_lengths: None })
            }
            KeyEncoder::Numbers(encoder) => {
                let (mut rows, run_lengths) =
                    encoder.read(values, missing, numbers, block, keys, scan)?;
                if run_lengths.is_none() {
                    rows =
                        filter.apply(rows, keys, |key| (key, key >= FIRST_PLAIN_KEY), totals, scan);
                }
                Ok(KeyedRows { rows, keys, run_lengths })
            }
        }
    }
}
