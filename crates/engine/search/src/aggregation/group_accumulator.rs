//! The groups of one aggregation as they appear, with their counts and metrics.
//!
//! When only counts are wanted, rows need not find their groups one by one. They are added up in
//! stages, and each stage passes on what it cannot take:
//!
//! | stage | is indexed by | is emptied |
//! |---|---|---|
//! | [`TermOrdinalTable`] | a part's own ordinals | after each part |
//! | a list of the keys of small blocks | nothing | when it has a block's worth |
//! | [`DenseCounts`] | keys | after the last part |
//! | the [`GroupTable`] | any key | never |

use std::hash::Hash;

use snapdex_query::{Aggregation, AggregationKind};
use snapdex_schema::Result;

use super::dense_counts::DenseCounts;
use super::group_by::{GroupBy, GroupByLevel, KeyedRows};
use super::group_filter::GroupFilter;
use super::group_table::GroupTable;
use super::metric::MetricAccumulator;
use super::page_key_range::PageKeyRanges;
use super::part_scan::{AggregationContext, PartScanInfo};
use super::row_block::{BLOCK_ROWS, BucketOrdinal, RowBlock, count_buckets, count_rows};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use super::term_ordinal_table::TermOrdinalTable;
use crate::cache::CacheKey;
use crate::deadline::Deadline;
use crate::messages::{GroupColumns, GroupResult, inline_metrics};
use crate::ordered_key::OrderedKey;

/// Counting a block has a fixed cost of about this many rows, so smaller ones are put together.
const MIN_COUNTED_ROWS: usize = 512;

/// Groups as they appear, with their counts and the metrics that are sent with them.
pub(super) struct GroupAccumulator<'a> {
    pub by: GroupBy<'a>,
    /// A count can be zero, or for a while negative, once rows have been removed.
    pub counts: Vec<i64>,
    pub metrics: Vec<MetricAccumulator>,
    /// Rows that have not reached their groups yet, if there is one source and there are no
    /// metrics.
    dense: Option<DenseCounts>,
    /// The keys of rows that wait for more, if there is one parent bucket. Most parts have only a
    /// few matches.
    waiting_keys: Vec<i64>,
    /// Rows of the current part that have not reached their groups yet, counted by the part's own
    /// term ordinals.
    term_counts: TermOrdinalTable,
    /// The [`PartScanInfo::id`] of the last block.
    last_scan: Option<usize>,
    filter: Option<GroupFilter<'a>>,
    /// Whether a row that is outside its page's window may be dropped before it is grouped. If not,
    /// what it adds to the total depends on its groups.
    may_drop_rows: bool,
}

impl<'a> GroupAccumulator<'a> {
    pub fn new(of: &'a Aggregation, context: AggregationContext) -> Result<Self> {
        let by = GroupBy::new(of, context)?;
        let metrics: Vec<_> =
            inline_metrics(of).map(|(_, it)| MetricAccumulator::new(it, context)).collect();
        let dense = (by.levels.len() == 1 && metrics.is_empty()).then(DenseCounts::default);
        let term_counts = TermOrdinalTable::default();
        let filter = GroupFilter::of(of, context.mapping);
        Ok(GroupAccumulator {
            by,
            may_drop_rows: filter.is_none() && !matches!(of.kind, AggregationKind::MultiTerms(_)),
            filter,
            counts: Vec::new(),
            metrics,
            dense,
            waiting_keys: Vec::new(),
            term_counts,
            last_scan: None,
        })
    }

    pub fn collect(
        &mut self,
        block: RowBlock,
        windows: &mut PageKeyRanges,
        scan: &PartScanInfo,
    ) -> Result<()> {
        let windows = if self.may_drop_rows { windows } else { &mut PageKeyRanges::default() };
        // The way of counting may change in the middle of a scan, after a flush or when metrics are
        // dropped.
        let is_first_block = self.last_scan.replace(scan.id) != Some(scan.id);
        // A table that is soon to be cleared has to see its groups as they come.
        let is_expected_to_grow = self.by.levels[0].table.max_rows.is_none();
        if self.dense.is_none() || !is_expected_to_grow {
            let (block, len) = self.by.assign(block, windows, scan)?;
            self.counts.resize(len, 0);
            count_rows(&mut self.counts, block, scan.sign);
            return self.metrics.iter_mut().try_for_each(|it| it.collect(block, len, scan));
        }
        let GroupByLevel { source, reader, table, groups, .. } = &mut self.by.levels[0];
        let field = source.values.field;
        if source.is_of_terms() && self.term_counts.prepare_counts(field, self.by.parents, scan) {
            self.term_counts.count(
                (field, source.keeps_nulls()),
                &mut reader.keywords,
                block,
                scan.is_top && is_first_block,
                scan,
            )?;
            return scan.context.deadline.spend(block.docs.len());
        }
        let KeyedRows { rows, keys, run_lengths } =
            reader.read(source, None, block, windows, scan)?;
        scan.context.deadline.spend(rows.docs.len())?;
        if let Some(lengths) = run_lengths {
            add_counts(table, &mut self.counts, None, keys, &lengths, scan);
            return Ok(());
        }
        if self.by.parents == 1 && keys.len() < MIN_COUNTED_ROWS {
            self.waiting_keys.extend_from_slice(keys);
            if self.waiting_keys.len() < BLOCK_ROWS {
                return Ok(());
            }
            self.count_waiting(scan);
        } else {
            let dense = self.dense.as_mut().expect("only counts are wanted");
            let rest = dense.count(keys, rows.buckets, self.by.parents, scan);
            table.look_up(keys, rest, groups, scan);
            self.counts.resize(table.len(), 0);
            count_buckets(&mut self.counts, groups, scan.sign);
        }
        if self.dense.as_ref().is_some_and(DenseCounts::is_disabled) {
            self.flush_counts(scan)?;
        }
        Ok(())
    }

    fn count_waiting(&mut self, scan: &PartScanInfo) {
        let keys = &mut self.waiting_keys;
        let GroupByLevel { table, groups, .. } = &mut self.by.levels[0];
        if let Some(dense) = &mut self.dense
            && (keys.len() >= MIN_COUNTED_ROWS || !dense.is_empty())
        {
            dense.count(keys, None, 1, scan);
        }
        if !keys.is_empty() {
            table.look_up(keys, None, groups, scan);
            self.counts.resize(table.len(), 0);
            count_buckets(&mut self.counts, groups, scan.sign);
            keys.clear();
        }
    }

    /// Drops all but the first `len` metrics, in the middle of a scan.
    pub fn truncate_metrics(&mut self, len: usize) {
        self.metrics.truncate(len);
        self.dense = (len == 0 && self.by.levels.len() == 1).then(DenseCounts::default);
    }

    pub fn end_part(&mut self, scan: &PartScanInfo) -> Result<()> {
        if scan.is_last_part { self.flush_counts(scan) } else { self.translate_counts(scan) }?;
        self.apply_filter(scan.context.deadline)
    }

    /// Tests the new groups against `include` and `exclude`.
    pub fn apply_filter(&mut self, deadline: &Deadline) -> Result<()> {
        self.filter.as_mut().map_or(Ok(()), |filter| filter.test_new_groups(&self.by, deadline))
    }

    /// Moves the counts by the part's own ordinals on, to the dense counts or else to their groups.
    fn translate_counts(&mut self, scan: &PartScanInfo) -> Result<()> {
        let Some(dense) = &mut self.dense else { return Ok(()) };
        let GroupByLevel { source, table, reader, .. } = &mut self.by.levels[0];
        let keys = &mut reader.keys;
        self.term_counts.drain_counts(source.keeps_nulls(), |parent, ordinals, counts| {
            source.encode_terms(ordinals, keys, scan)?;
            if !dense.add(parent, keys, counts, self.by.parents, scan) {
                let parent = (self.by.parents > 1).then_some(parent);
                add_counts(table, &mut self.counts, parent, keys, counts, scan);
            }
            scan.context.deadline.spend(keys.len())
        })
    }

    /// Whether all the rows so far are in their groups, if those are of numbers.
    pub fn are_counts_flushed(&self) -> bool {
        self.waiting_keys.is_empty() && self.dense.as_ref().is_none_or(DenseCounts::is_empty)
    }

    /// Moves all pending counts to their groups.
    pub fn flush_counts(&mut self, scan: &PartScanInfo) -> Result<()> {
        self.translate_counts(scan)?;
        self.count_waiting(scan);
        let Some(dense) = self.dense.as_mut().filter(|it| !it.is_empty()) else { return Ok(()) };
        let table = &mut self.by.levels[0].table;
        let are_all_new = table.len() == 0;
        dense.drain(|parent, keys, counts| {
            if are_all_new {
                table.extend(parent, keys.iter().copied());
                self.counts.extend(counts.iter().map(|&count| scan.sign * i64::from(count)));
            } else {
                let parent = (self.by.parents > 1).then_some(parent);
                add_counts(table, &mut self.counts, parent, keys, counts, scan);
            }
            scan.context.deadline.spend(keys.len())
        })
    }

    /// Appends groups that were counted elsewhere, in the order of their parent buckets.
    pub fn extend(&mut self, parent: BucketOrdinal, counts: &[(i64, i64)]) {
        self.by.levels[0].table.extend(parent, counts.iter().map(|&(key, _)| key));
        self.counts.extend(counts.iter().map(|&(_, count)| count));
    }

    /// The groups of each parent bucket, apart from those that the [filter](Self::apply_filter) rejected.
    pub fn by_parent(&self) -> Vec<Vec<BucketOrdinal>> {
        let mut lists = self.all_by_parent();
        if let Some(filter) = &self.filter {
            lists.iter_mut().for_each(|list| list.retain(|&group| filter.accepts(group)));
        }
        lists
    }

    fn all_by_parent(&self) -> Vec<Vec<BucketOrdinal>> {
        if self.by.parents == 1 {
            return vec![(0..self.counts.len() as BucketOrdinal).collect()];
        }
        let mut lists = vec![Vec::new(); self.by.parents];
        let outer = self.by.last_prefixes();
        let table = self.by.last().1;
        for group in 0..table.len() as BucketOrdinal {
            let parent = table.parent(group as usize);
            let parent = outer.map_or(parent, |outer| outer[parent as usize].parent);
            lists[parent as usize].push(group);
        }
        lists
    }

    /// A group as it is sent, unless one of its metrics is no longer known.
    pub fn group(&self, group: BucketOrdinal, ordered_key: OrderedKey) -> Option<GroupResult> {
        let metrics =
            self.metrics.iter().map(|it| it.metric_state(group)).collect::<Option<_>>()?;
        let count = u64::try_from(self.counts[group as usize]);
        Some(GroupResult {
            ordered_key,
            count: count.expect("only rows that were added are removed"),
            metrics,
        })
    }

    /// Like [`group`](Self::group), for several groups.
    pub fn list(
        &self,
        groups: &[BucketOrdinal],
        deadline: &Deadline,
    ) -> Result<Option<GroupColumns>> {
        let (source, table) = self.by.last();
        let mut list = GroupColumns::default();
        list.ordered_keys.reserve(16 * groups.len());
        list.key_lengths.reserve(groups.len());
        if self.by.levels.len() == 1 {
            let keys: Vec<_> = groups.iter().map(|&group| table.keys[group as usize]).collect();
            let mut end = 0;
            source.write_ordered_keys(&keys, &mut list.ordered_keys, deadline, |ordered_keys| {
                let start = std::mem::replace(&mut end, ordered_keys.bytes().len());
                list.key_lengths.push((end - start) as u32);
            })?;
        } else {
            for ordered_key in self.by.ordered_keys(groups, deadline)? {
                list.ordered_keys.append(&ordered_key);
                list.key_lengths.push(ordered_key.bytes().len() as u32);
            }
        }
        list.counts.extend(groups.iter().map(|&group| self.counts[group as usize] as u64));
        for &group in groups.iter().filter(|_| !self.metrics.is_empty()) {
            for metrics in &self.metrics {
                let Some(metric_state) = metrics.metric_state(group) else { return Ok(None) };
                list.metrics.push(metric_state);
            }
        }
        Ok(Some(list))
    }

    /// Forgets all groups and the meaning of their keys, and returns their memory back.
    pub fn clear(&mut self) {
        self.by.levels.iter_mut().for_each(|level| level.source.clear());
        self.clear_groups();
    }

    /// Like [`clear`](Self::clear), except that keys keep their meaning.
    pub fn clear_groups(&mut self) {
        self.by.clear_groups();
        self.filter.iter_mut().for_each(GroupFilter::clear);
        self.term_counts.clear();
        self.waiting_keys.clear();
        self.dense.iter_mut().for_each(DenseCounts::clear);
        self.counts = Vec::new();
        self.metrics.iter_mut().for_each(MetricAccumulator::clear);
    }

    pub fn size_bytes(&self) -> usize {
        let levels = self
            .by
            .levels
            .iter()
            .map(|it| it.table.size_bytes() + it.source.size_bytes() + it.prefix_bytes);
        let metrics = self.metrics.iter().map(MetricAccumulator::size_bytes);
        size_of_val(&self.counts[..]) + levels.chain(metrics).sum::<usize>()
    }

    pub fn write_cache_key(&self, key: &mut CacheKey) {
        self.by.write_cache_key(key);
        self.filter.as_ref().map(|it| it.filter).hash(key);
        key.add_len(self.metrics.len());
        self.metrics.iter().for_each(|metrics| metrics.write_cache_key(key));
    }

    /// Saves some of the groups, unless they are too many to be worth keeping.
    pub fn save(&self, groups: &[BucketOrdinal], state: &mut CollectorStateWriter) -> Option<()> {
        const MAX_SAVED_GROUPS: usize = 1 << 19;
        let (last, earlier) = self.by.levels.split_last()?;
        if groups.len() > MAX_SAVED_GROUPS {
            return None;
        }
        for level in earlier {
            level.source.save(state)?;
            level.table.save(&Vec::from_iter(0..level.table.len() as BucketOrdinal), state);
        }
        last.source.save(state)?;
        last.table.save(groups, state);
        state.put_selected(&self.counts, groups);
        self.metrics.iter().for_each(|metrics| metrics.save(groups, state));
        Some(())
    }

    pub fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.by.load(state)?;
        self.counts = state.take()?;
        self.apply_filter(state.deadline)?;
        self.metrics.iter_mut().try_for_each(|metrics| metrics.load(state))
    }
}

/// Adds the counts of some keys to those of their groups. `parent` is `None` if there is only one.
fn add_counts(
    table: &mut GroupTable,
    to: &mut Vec<i64>,
    parent: Option<BucketOrdinal>,
    keys: &[i64],
    counts: &[u32],
    scan: &PartScanInfo,
) {
    let parents = parent.map(|parent| vec![parent; keys.len()]);
    let mut groups = Vec::new();
    table.look_up(keys, parents.as_deref(), &mut groups, scan);
    to.resize(table.len(), 0);
    for (group, &count) in groups.into_iter().zip(counts) {
        to[group as usize] += scan.sign * i64::from(count);
    }
}
