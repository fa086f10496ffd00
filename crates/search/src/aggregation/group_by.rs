//! Finding each row's group, for `terms`, histograms, `composite` and `cardinality`.
//!
//! There is a level for each source of the label. The groups of one level are the parent buckets of
//! the next, so a key of any number of values still ends as one dense ordinal:
//!
//! ```text
//!   (bucket, origin) ──► 0 1 2 …      (that, brand) ──► 0 1 2 3 4 …
//! ```

use foldhash::HashMap;
use smallvec::SmallVec;
use snapdex_query::Aggregation;
use snapdex_schema::{FieldType, Result};
use snapdex_segment::{Doc, Ordinal, look_up};

use super::block::{Block, BucketOrdinal, Selection, count_buckets, count_rows, expand_runs};
use super::columns::KeywordReader;
use super::dense::DenseCounts;
use super::metric::Metrics;
use super::scan::{Context, Scan};
use super::source::{FIRST_PLAIN_KEY, Keys, NumberKeyReader, Source};
use super::state::{StateReader, StateWriter};
use super::table::GroupTable;
use super::terms::TermSlots;
use super::window::{Prefix, Window, WindowFilter, Windows};
use crate::cache::CacheKey;
use crate::deadline::Deadline;
use crate::docs::BLOCK_DOCS;
use crate::label::Label;
use crate::round::{Group, GroupList, inline_metrics, malformed};

/// The groups of one aggregation, in all its parent buckets.
pub(super) struct GroupBy<'a> {
    levels: Vec<Level<'a>>,
    /// With several arrays, one row may have very many combinations of values.
    has_several_arrays: bool,
    /// How many parent buckets there are.
    pub parents: usize,
}

struct Level<'a> {
    source: Source<'a>,
    reader: KeyReader,
    table: GroupTable,
    /// The group of each row of a block.
    groups: Vec<BucketOrdinal>,
    /// What each group stands for, if there is a later level and labels will be wanted.
    prefixes: Vec<Prefix>,
    /// For each of those, 1 if a label that begins with it may be inside its window, and 0 if not.
    is_in_window: Vec<u32>,
    flags: Vec<u32>,
    next_rows: Selection,
}

/// Reads the keys of one source.
#[derive(Default)]
struct KeyReader {
    keywords: KeywordReader,
    numbers: NumberKeyReader,
    filter: WindowFilter,
    keys: Vec<i64>,
    slots: TermSlots,
}

/// Rows, and a key for each of them or else for each run of them.
struct KeyedRows<'a> {
    rows: Block<'a>,
    keys: &'a mut Vec<i64>,
    /// There are runs only if the rows have no `buckets`.
    run_lengths: Option<Vec<u32>>,
}

impl<'a> GroupBy<'a> {
    pub fn new(of: &'a Aggregation, context: Context) -> Result<Self> {
        let sources = Source::all(&of.kind, context)?;
        let is_array = |source: &&Source| {
            context.mapping.field(source.values.field).kind == FieldType::Keyword { array: true }
        };
        let has_several_arrays = sources.iter().filter(is_array).count() > 1;
        let level = |source| Level {
            source,
            table: GroupTable::default(),
            reader: KeyReader::default(),
            groups: Vec::new(),
            prefixes: Vec::new(),
            is_in_window: Vec::new(),
            flags: Vec::new(),
            next_rows: Selection::default(),
        };
        Ok(GroupBy {
            levels: sources.into_iter().map(level).collect(),
            has_several_arrays,
            parents: 0,
        })
    }

    /// Says that the tables will be cleared after about so many rows.
    pub fn expect_rows(&mut self, rows: u64) {
        self.levels.iter_mut().for_each(|level| level.table.max_rows = Some(rows));
    }

    /// Makes the groups of some labels the only ones, numbered in that order.
    pub fn restrict_to<'l>(
        &mut self,
        labels: impl Iterator<Item = (BucketOrdinal, &'l Label)>,
    ) -> Result<()> {
        let mut known = HashMap::default();
        for (number, (mut group, label)) in labels.enumerate() {
            let mut values = label.values();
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

    /// The rows with their groups as buckets, and how many groups there now are. If there are
    /// `windows`, one for each parent bucket, then rows that are outside may be left out.
    pub fn assign<'b>(
        &'b mut self,
        mut block: Block<'b>,
        windows: &mut Windows,
        scan: &Scan,
    ) -> Result<(Block<'b>, usize)> {
        let last_depth = self.levels.len() - 1;
        let mut outer: Option<&[Prefix]> = None;
        let mut value_counts = SmallVec::<[usize; 4]>::new();
        if let (true, &[doc]) = (self.has_several_arrays, block.docs) {
            value_counts.extend(self.levels.iter().map(|it| it.source.value_count(doc, scan)));
            if value_counts.contains(&0) {
                block = Block { docs: &[], buckets: block.buckets.map(|_| &[][..]) };
            }
        }
        for (depth, level) in self.levels.iter_mut().enumerate() {
            let Level { source, reader, table, groups, prefixes, is_in_window, flags, next_rows } =
                level;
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
            block = Block { docs, buckets: Some(groups) };
            scan.context.deadline.spend(block.docs.len())?;
            if table.is_closed {
                block = next_rows.rows_in_buckets(block);
            } else if depth < last_depth {
                add_prefixes(prefixes, source, table, outer, scan.context.deadline)?;
                let is_in = |it: &Prefix| {
                    windows
                        .list
                        .get(it.parent as usize)
                        .is_none_or(|window| !window.excludes(&it.label))
                };
                is_in_window
                    .extend(prefixes[is_in_window.len()..].iter().map(|it| u32::from(is_in(it))));
                look_up(is_in_window, groups, flags);
                if let Some(later) = value_counts.get(depth + 1..) {
                    let endings = later.iter().copied().fold(1, usize::saturating_mul);
                    drop_useless(flags, groups, endings, prefixes, &windows.list);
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

    /// The source and the table of the label's last value.
    pub fn last(&self) -> (&Source<'a>, &GroupTable) {
        let last = self.levels.last().expect("at least one level");
        (&last.source, &last.table)
    }

    pub fn first_source_mut(&mut self) -> &mut Source<'a> {
        &mut self.levels[0].source
    }

    fn last_prefixes(&self) -> Option<&[Prefix]> {
        self.levels.iter().rev().nth(1).map(|level| &level.prefixes[..])
    }

    /// How many groups there are at all levels.
    pub fn total_len(&self) -> usize {
        self.levels.iter().map(|level| level.table.len()).sum()
    }

    pub fn labels(&self, groups: &[BucketOrdinal], deadline: &Deadline) -> Result<Vec<Label>> {
        let (source, table) = self.last();
        labels_of(groups, source, table, self.last_prefixes(), deadline)
    }

    pub fn describe(&self, key: &mut CacheKey) {
        key.add_len(self.levels.len());
        self.levels.iter().for_each(|level| level.source.describe(key));
    }
}

/// One long keyword may be copied into very many labels, so time and memory are checked as they are made.
fn labels_of(
    groups: &[BucketOrdinal],
    source: &Source,
    table: &GroupTable,
    outer: Option<&[Prefix]>,
    deadline: &Deadline,
) -> Result<Vec<Label>> {
    let mut labels = Vec::with_capacity(groups.len());
    let mut keys = Vec::new();
    for groups in groups.chunks(BLOCK_DOCS) {
        deadline.spend(groups.len())?;
        keys.clear();
        keys.extend(groups.iter().map(|&group| table.keys[group as usize]));
        let keep = |label: &mut Label| labels.push(std::mem::take(label));
        source.write_labels(&keys, &mut Label::default(), deadline, keep)?;
    }
    let Some(outer) = outer else { return Ok(labels) };
    for (label, &group) in labels.iter_mut().zip(groups) {
        let prefix = &outer[table.parent(group as usize) as usize];
        let last_value = std::mem::replace(label, prefix.label.clone());
        label.append(&last_value);
        deadline.spend_bytes(label.bytes().len())?;
    }
    Ok(labels)
}

/// Gives a prefix to each group of a level that has none yet.
fn add_prefixes(
    prefixes: &mut Vec<Prefix>,
    source: &Source,
    table: &GroupTable,
    outer: Option<&[Prefix]>,
    deadline: &Deadline,
) -> Result<()> {
    if prefixes.len() == table.len() {
        return Ok(());
    }
    let new = Vec::from_iter(prefixes.len() as BucketOrdinal..table.len() as BucketOrdinal);
    for (label, group) in labels_of(&new, source, table, outer, deadline)?.into_iter().zip(new) {
        let parent = table.parent(group as usize);
        let parent = outer.map_or(parent, |outer| outer[parent as usize].parent);
        prefixes.push(Prefix { label, parent });
    }
    Ok(())
}

/// Clears the flags of those of one row's prefixes that come too late to have a group on the page.
///
/// Each of a row's prefixes has the same number of `endings`. Only the first can lose some of those
/// to the start of the window, and one group more than the page holds shows that it is not the last.
fn drop_useless(
    flags: &mut [u32],
    groups: &[BucketOrdinal],
    endings: usize,
    prefixes: &[Prefix],
    windows: &[Window],
) {
    let prefixes = groups.iter().map(|&group| &prefixes[group as usize]);
    let Some(window) = prefixes.clone().next().and_then(|it| windows.get(it.parent as usize))
    else {
        return;
    };
    let place = window.limit.saturating_add(1).div_ceil(endings);
    let inside = prefixes.clone().zip(&*flags).filter(|&(_, &flag)| flag != 0);
    let mut labels: Vec<_> = inside.map(|(prefix, _)| &prefix.label).collect();
    if place < labels.len() {
        let last = *labels.select_nth_unstable(place).1;
        flags.iter_mut().zip(prefixes).for_each(|(flag, it)| *flag &= u32::from(it.label <= *last));
    }
}

fn rank_of_term(ordinal: Ordinal) -> (i64, bool) {
    (ordinal.0.into(), ordinal != Ordinal::NULL)
}

impl KeyReader {
    /// Finds the groups of a keyword's rows through the part's slots, and gives the rows' docs.
    fn group_by_slots<'b>(
        &'b mut self,
        source: &mut Source,
        table: &mut GroupTable,
        block: Block<'b>,
        windows: &mut Windows,
        groups: &mut Vec<BucketOrdinal>,
        scan: &Scan,
    ) -> Result<&'b [Doc]> {
        let KeyReader { keywords, filter, keys, slots, .. } = self;
        filter.prepare(source, None, windows, scan);
        let (block, ordinals) =
            keywords.read(source.values.field, source.keeps_nulls(), block, scan);
        let block = filter.apply(block, ordinals, rank_of_term, Some(&mut windows.totals), scan);
        slots.find_groups(block, ordinals, groups, |ordinals, parents, groups| {
            source.encode_terms(ordinals, keys, scan)?;
            table.look_up(keys, parents, groups, scan);
            Ok(())
        })?;
        Ok(block.docs)
    }

    /// The rows that have keys, and those keys. Rows that are outside their windows may be left out.
    fn read<'b>(
        &'b mut self,
        source: &mut Source,
        outer: Option<&[Prefix]>,
        block: Block<'b>,
        windows: &mut Windows,
        scan: &Scan,
    ) -> Result<KeyedRows<'b>> {
        let KeyReader { keywords, numbers, filter, keys, .. } = self;
        let values = source.values;
        let keeps_nulls = source.keeps_nulls();
        let missing = source.missing_number();
        filter.prepare(source, outer, windows, scan);
        let totals = outer.is_none().then_some(&mut windows.totals[..]);
        match &mut source.keys {
            Keys::Terms(_) => {
                let (block, ordinals) = keywords.read(values.field, keeps_nulls, block, scan);
                let block = filter.apply(block, ordinals, rank_of_term, totals, scan);
                source.encode_terms(ordinals, keys, scan)?;
                Ok(KeyedRows { rows: block, keys, run_lengths: None })
            }
            Keys::Numbers(encoder) => {
                let (mut rows, run_lengths) =
                    encoder.read(values, missing, numbers, block, keys, scan);
                if run_lengths.is_none() {
                    rows =
                        filter.apply(rows, keys, |key| (key, key >= FIRST_PLAIN_KEY), totals, scan);
                }
                Ok(KeyedRows { rows, keys, run_lengths })
            }
        }
    }
}

/// Groups as they turn up, with their counts and the metrics that are sent with them.
pub(super) struct Groups<'a> {
    pub by: GroupBy<'a>,
    /// A count can be zero, or for a while negative, once rows have been taken out.
    pub counts: Vec<i64>,
    pub metrics: Vec<Metrics>,
    /// Rows that have not reached their groups yet, if there is one source and there are no metrics.
    dense: Option<DenseCounts>,
    /// The same for the part that is being scanned, by its own ordinals.
    term_counts: TermSlots,
}

impl<'a> Groups<'a> {
    pub fn new(of: &'a Aggregation, context: Context) -> Result<Self> {
        let by = GroupBy::new(of, context)?;
        let metrics: Vec<_> = inline_metrics(of).map(|(_, it)| Metrics::new(it, context)).collect();
        let dense = (by.levels.len() == 1 && metrics.is_empty()).then(DenseCounts::default);
        Ok(Groups { by, counts: Vec::new(), metrics, dense, term_counts: TermSlots::default() })
    }

    pub fn collect(&mut self, block: Block, windows: &mut Windows, scan: &Scan) -> Result<()> {
        // A table that is soon to be cleared has to see its groups as they come.
        let is_expected_to_grow = self.by.levels[0].table.max_rows.is_none();
        let Some(dense) = self.dense.as_mut().filter(|_| is_expected_to_grow) else {
            let (block, len) = self.by.assign(block, windows, scan)?;
            self.counts.resize(len, 0);
            count_rows(&mut self.counts, block, scan.sign);
            return self.metrics.iter_mut().try_for_each(|it| it.collect(block, len, scan));
        };
        let Level { source, reader, table, groups, .. } = &mut self.by.levels[0];
        let field = source.values.field;
        if source.is_of_terms() && self.term_counts.prepare_counts(field, self.by.parents, scan) {
            self.term_counts.count(
                (field, source.keeps_nulls()),
                &mut reader.keywords,
                block,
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
        let rest = dense.count(keys, rows, self.by.parents, scan);
        table.look_up(keys, rest.buckets, groups, scan);
        self.counts.resize(table.len(), 0);
        count_buckets(&mut self.counts, groups, scan.sign);
        if dense.is_off() { self.settle(scan) } else { Ok(()) }
    }

    /// Gives up all but the first `len` metrics, in the middle of a scan. There must be one source.
    pub fn truncate_metrics(&mut self, len: usize, scan: &Scan) {
        self.metrics.truncate(len);
        self.dense = (len == 0).then(DenseCounts::default);
        self.term_counts.begin_late(scan);
    }

    pub fn end_part(&mut self, scan: &Scan) -> Result<()> {
        if scan.is_last_part { self.settle(scan) } else { self.translate_counts(scan) }
    }

    /// Moves the counts by the part's own ordinals on, to the dense counts or else to their groups.
    fn translate_counts(&mut self, scan: &Scan) -> Result<()> {
        let Some(dense) = &mut self.dense else { return Ok(()) };
        let Level { source, table, reader, .. } = &mut self.by.levels[0];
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
    pub fn is_settled(&self) -> bool {
        self.dense.as_ref().is_none_or(DenseCounts::is_empty)
    }

    /// Puts all the rows so far in their groups.
    pub fn settle(&mut self, scan: &Scan) -> Result<()> {
        self.translate_counts(scan)?;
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

    /// The groups of each parent bucket.
    pub fn by_parent(&self) -> Vec<Vec<BucketOrdinal>> {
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
    pub fn group(&self, group: BucketOrdinal, label: Label) -> Option<Group> {
        let metrics = self.metrics.iter().map(|it| it.figures(group)).collect::<Option<_>>()?;
        let count = u64::try_from(self.counts[group as usize]);
        Some(Group { label, count: count.expect("only rows that were added are removed"), metrics })
    }

    /// The same for some groups of an aggregation with one source.
    pub fn list(&self, groups: &[BucketOrdinal], deadline: &Deadline) -> Result<Option<GroupList>> {
        let (source, table) = self.by.last();
        let mut list = GroupList::default();
        list.labels.reserve(16 * groups.len());
        list.label_lengths.reserve(groups.len());
        let keys: Vec<_> = groups.iter().map(|&group| table.keys[group as usize]).collect();
        let mut end = 0;
        source.write_labels(&keys, &mut list.labels, deadline, |labels| {
            let start = std::mem::replace(&mut end, labels.bytes().len());
            list.label_lengths.push((end - start) as u32);
        })?;
        list.counts.extend(groups.iter().map(|&group| self.counts[group as usize] as u64));
        for &group in groups.iter().filter(|_| !self.metrics.is_empty()) {
            for metrics in &self.metrics {
                let Some(figures) = metrics.figures(group) else { return Ok(None) };
                list.metrics.push(figures);
            }
        }
        Ok(Some(list))
    }

    /// Forgets all groups and the meaning of their keys, and gives their memory back.
    pub fn clear(&mut self) {
        self.by.levels.iter_mut().for_each(|level| level.source.clear());
        self.clear_groups();
    }

    /// The same, except that keys keep their meaning.
    pub fn clear_groups(&mut self) {
        for level in &mut self.by.levels {
            level.table = GroupTable::default();
            level.prefixes = Vec::new();
            level.is_in_window = Vec::new();
            level.reader.filter = WindowFilter::default();
            level.reader.slots.clear();
        }
        self.term_counts.clear();
        self.dense.iter_mut().for_each(DenseCounts::clear);
        self.counts = Vec::new();
        self.metrics.iter_mut().for_each(Metrics::clear);
    }

    pub fn size_bytes(&self) -> usize {
        let levels = self.by.levels.iter().map(|it| it.table.size_bytes() + it.source.size_bytes());
        let metrics = self.metrics.iter().map(Metrics::size_bytes);
        size_of_val(&self.counts[..]) + levels.chain(metrics).sum::<usize>()
    }

    pub fn describe(&self, key: &mut CacheKey) {
        self.by.describe(key);
        key.add_len(self.metrics.len());
        self.metrics.iter().for_each(|metrics| metrics.describe(key));
    }

    /// Saves some of the groups, unless they are too many to be worth keeping.
    pub fn save(&self, groups: &[BucketOrdinal], state: &mut StateWriter) -> Option<()> {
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

    pub fn load(&mut self, state: &mut StateReader) -> Result<()> {
        let last_depth = self.by.levels.len() - 1;
        let mut outer: Option<&[Prefix]> = None;
        for (depth, Level { source, table, prefixes, .. }) in self.by.levels.iter_mut().enumerate()
        {
            source.load(state)?;
            table.load(state)?;
            if depth < last_depth {
                add_prefixes(prefixes, source, table, outer, state.deadline)?;
                outer = Some(prefixes);
            }
        }
        self.counts = state.take()?;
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
    scan: &Scan,
) {
    let parents = parent.map(|parent| vec![parent; keys.len()]);
    let mut groups = Vec::new();
    table.look_up(keys, parents.as_deref(), &mut groups, scan);
    to.resize(table.len(), 0);
    for (group, &count) in groups.into_iter().zip(counts) {
        to[group as usize] += scan.sign * i64::from(count);
    }
}
