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
use snapdex_schema::{FieldId, FieldType, Result};
use snapdex_segment::Ordinal;

use super::block::{Block, BucketOrdinal, NO_BUCKET, Selection, count_rows, count_where, gather};
use super::columns::{KeywordReader, NumberReader};
use super::metric::Metrics;
use super::scan::{Context, Scan};
use super::source::{FIRST_PLAIN_KEY, Keys, NO_KEY, Source, TermKeys};
use super::state::{StateReader, StateWriter};
use super::table::GroupTable;
use super::term_counts::{MIN_PART_ROWS, TermCounts};
use super::window::Window;
use crate::cache::CacheKey;
use crate::deadline::Deadline;
use crate::docs::BLOCK_DOCS;
use crate::label::Label;
use crate::round::{Group, GroupList, inline_metrics, malformed};

/// Marks a term of the part whose group has not been looked up yet.
const UNSEEN: BucketOrdinal = NO_BUCKET - 1;
/// A table from a part's terms to their groups pays if the part has this many rows for each term.
const ROWS_PER_TERM: u64 = 4;

/// The groups of one aggregation, in all its parent buckets.
pub(super) struct GroupBy<'a> {
    levels: Vec<Level<'a>>,
    /// With several arrays a row has very many combinations of values, so rows go one at a time.
    has_several_arrays: bool,
    /// Whether any window rules out some first numbers.
    pub has_bounded_windows: bool,
}

struct Level<'a> {
    source: Source<'a>,
    table: GroupTable,
    buffers: Buffers,
    /// What each group stands for, if there is a later level and labels will be wanted.
    prefixes: Vec<Prefix>,
    next_rows: Selection,
}

/// The first values of some labels.
struct Prefix {
    label: Label,
    /// The bucket that the whole aggregation is in.
    parent: BucketOrdinal,
    is_in_window: bool,
}

#[derive(Default)]
struct Buffers {
    keywords: KeywordReader,
    numbers: NumberReader,
    selection: Selection,
    in_window: Vec<bool>,
    keys: Vec<i64>,
    groups: Vec<BucketOrdinal>,
    term_groups: TermGroups,
}

/// The group of each of one part's terms, which saves translating and looking up every row.
#[derive(Default)]
struct TermGroups {
    /// The [`Scan::id`] that it is for.
    scan: Option<usize>,
    /// For each ordinal and then for NULL. It is empty if it would not pay.
    groups: Vec<BucketOrdinal>,
    unseen: Selection,
    found: Vec<BucketOrdinal>,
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
            buffers: Buffers::default(),
            prefixes: Vec::new(),
            next_rows: Selection::default(),
        };
        Ok(GroupBy {
            levels: sources.into_iter().map(level).collect(),
            has_several_arrays,
            has_bounded_windows: false,
        })
    }

    /// The most rows that [`assign`](Self::assign) should be given at once.
    pub fn max_block_rows(&self) -> usize {
        if self.has_several_arrays { 1 } else { usize::MAX }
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
        windows: &mut [Window],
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
            let Level { source, table, buffers, prefixes, next_rows } = level;
            let own_windows =
                if depth == 0 && self.has_bounded_windows { &mut *windows } else { &mut [] };
            block = buffers.assign(source, table, block, own_windows, scan)?;
            scan.context.deadline.spend(block.docs.len())?;
            if table.is_closed {
                block = next_rows.rows_in_buckets(block);
            } else if depth < last_depth {
                add_prefixes(prefixes, source, table, outer, windows, scan.context.deadline)?;
                let groups = block.buckets.unwrap_or_default();
                let last = value_counts.get(depth + 1..).and_then(|later| {
                    let endings = later.iter().copied().fold(1, usize::saturating_mul);
                    last_useful(groups, endings, prefixes, windows)
                });
                next_rows.select(groups, |group| {
                    let prefix = &prefixes[group as usize];
                    prefix.is_in_window && last.is_none_or(|last| prefix.label <= *last)
                });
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

    pub fn first_source(&self) -> &Source<'a> {
        &self.levels[0].source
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
        gather(&table.keys, groups, &mut keys);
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
    windows: &[Window],
    deadline: &Deadline,
) -> Result<()> {
    let new = Vec::from_iter(prefixes.len() as BucketOrdinal..table.len() as BucketOrdinal);
    for (label, group) in labels_of(&new, source, table, outer, deadline)?.into_iter().zip(new) {
        let parent = table.parent(group as usize);
        let parent = outer.map_or(parent, |outer| outer[parent as usize].parent);
        let is_in_window = windows.get(parent as usize).is_none_or(|it| !it.excludes(&label));
        prefixes.push(Prefix { label, parent, is_in_window });
    }
    Ok(())
}

/// The last of one row's prefixes that could have a group on the page, if any come after it.
///
/// Each of a row's prefixes has the same number of `endings`. Only the first can lose some of those
/// to the start of the window, and one group more than the page holds shows that it is not the last.
fn last_useful<'p>(
    groups: &[BucketOrdinal],
    endings: usize,
    prefixes: &'p [Prefix],
    windows: &[Window],
) -> Option<&'p Label> {
    let prefixes = groups.iter().map(|&group| &prefixes[group as usize]);
    let window = windows.get(prefixes.clone().next()?.parent as usize)?;
    let place = window.limit.saturating_add(1).div_ceil(endings);
    let mut labels: Vec<_> = prefixes.filter(|it| it.is_in_window).map(|it| &it.label).collect();
    (place < labels.len()).then(|| *labels.select_nth_unstable(place).1)
}

impl Buffers {
    /// One level's part of [`GroupBy::assign`]. A closed table may give [`NO_BUCKET`].
    fn assign<'b>(
        &'b mut self,
        source: &mut Source,
        table: &mut GroupTable,
        block: Block<'b>,
        windows: &mut [Window],
        scan: &Scan,
    ) -> Result<Block<'b>> {
        let Buffers { keywords, numbers, selection, in_window, keys, groups, term_groups } = self;
        let values = source.values;
        let keeps_nulls = source.keeps_nulls();
        let missing = source.missing_number();
        let docs = match &mut source.keys {
            Keys::Terms(terms) => {
                let (block, ordinals) = keywords.read(values.field, keeps_nulls, block, scan);
                let mut look_up = |terms: &mut TermKeys, ordinals: &[Ordinal], groups: &mut _| {
                    terms.encode(values, ordinals, keys, scan)?;
                    table.look_up(keys, block.buckets, groups, scan);
                    Ok(())
                };
                if block.buckets.is_none() && term_groups.prepare(values.field, scan) {
                    term_groups.look_up(ordinals, groups, |it, found| look_up(terms, it, found))?;
                } else {
                    look_up(terms, ordinals, groups)?;
                }
                block.docs
            }
            Keys::Numbers(encoder) => {
                let (mut block, numbers) = numbers.read(values.field, missing, block, scan);
                encoder.encode(numbers, values.missing.is_none(), scan);
                let keys = &mut numbers.narrow;
                if !windows.is_empty() && encoder.has_keys_of_labels() {
                    // Rows outside the window take no room in the table. They are only counted.
                    let is_outside =
                        |it: &Window, key| (key >= FIRST_PLAIN_KEY) & !it.may_hold(key);
                    if let [window] = windows {
                        let outside = count_where(keys, |key| is_outside(window, key));
                        window.total += scan.sign * i64::from(outside);
                        selection.select(keys, |key| !is_outside(window, key) & (key != NO_KEY));
                    } else {
                        in_window.clear();
                        in_window.extend(keys.iter().enumerate().map(|(row, &key)| {
                            let window = &mut windows[block.bucket(row) as usize];
                            window.total += scan.sign * i64::from(is_outside(window, key));
                            !is_outside(window, key) & (key != NO_KEY)
                        }));
                        selection.select(in_window, |it| it);
                    }
                    selection.compact(keys);
                    block = selection.rows(block);
                } else if count_where(keys, |key| key == NO_KEY) > 0 {
                    selection.select(keys, |key| key != NO_KEY);
                    selection.compact(keys);
                    block = selection.rows(block);
                }
                table.look_up(keys, block.buckets, groups, scan);
                block.docs
            }
        };
        Ok(Block { docs, buckets: Some(groups) })
    }
}

impl TermGroups {
    /// Gets ready for the part that is being scanned, and says whether to use the table there.
    fn prepare(&mut self, field: FieldId, scan: &Scan) -> bool {
        if self.scan.replace(scan.id) != Some(scan.id) {
            self.groups.clear();
            if scan.part_rows >= MIN_PART_ROWS {
                let terms = scan.reader.terms(field).len();
                if u64::from(terms) * ROWS_PER_TERM <= scan.part_rows {
                    self.groups.resize(terms as usize + 1, UNSEEN);
                }
            }
        }
        !self.groups.is_empty()
    }

    /// Replaces `groups` with those of `ordinals`, using `find` for the terms that are new.
    fn look_up(
        &mut self,
        ordinals: &mut Vec<Ordinal>,
        groups: &mut Vec<BucketOrdinal>,
        find: impl FnOnce(&[Ordinal], &mut Vec<BucketOrdinal>) -> Result<()>,
    ) -> Result<()> {
        gather(&self.groups, bytemuck::cast_slice(ordinals), groups);
        if count_where(groups, |group| group == UNSEEN) == 0 {
            return Ok(());
        }
        self.unseen.select(groups, |group| group == UNSEEN);
        self.unseen.compact(ordinals);
        find(ordinals, &mut self.found)?;
        let null_place = self.groups.len() - 1;
        for ((&row, ordinal), &group) in
            self.unseen.positions().iter().zip(&*ordinals).zip(&self.found)
        {
            groups[row as usize] = group;
            self.groups[ordinal.index().min(null_place)] = group;
        }
        Ok(())
    }
}

/// Groups as they turn up, with their counts and the metrics that are sent with them.
pub(super) struct Groups<'a> {
    pub by: GroupBy<'a>,
    /// A count can be zero, or for a while negative, once rows have been taken out.
    pub counts: Vec<i64>,
    pub metrics: Vec<Metrics>,
    /// How many parent buckets there are.
    pub parents: usize,
    /// Rows that have not reached their groups yet, if the groups are of one keyword with no metrics.
    term_counts: Option<TermCounts>,
}

impl<'a> Groups<'a> {
    pub fn new(of: &'a Aggregation, context: Context) -> Result<Self> {
        let by = GroupBy::new(of, context)?;
        let metrics: Vec<_> = inline_metrics(of).map(|(_, it)| Metrics::new(it, context)).collect();
        let is_of_terms =
            matches!(by.levels[..], [Level { source: Source { keys: Keys::Terms(_), .. }, .. }]);
        let term_counts = (is_of_terms && metrics.is_empty()).then(TermCounts::default);
        Ok(Groups { by, counts: Vec::new(), metrics, parents: 0, term_counts })
    }

    pub fn collect(&mut self, block: Block, windows: &mut [Window], scan: &Scan) -> Result<()> {
        let source = self.by.first_source();
        let column = (source.values.field, source.keeps_nulls());
        if self
            .term_counts
            .as_mut()
            .is_some_and(|it| it.try_count(column, block, self.parents, scan))
        {
            return scan.context.deadline.spend(block.docs.len());
        }
        let (block, len) = self.by.assign(block, windows, scan)?;
        self.counts.resize(len, 0);
        count_rows(&mut self.counts, block, scan.sign);
        self.metrics.iter_mut().try_for_each(|metrics| metrics.collect(block, len, scan))
    }

    /// Adds the rows that were counted by the part's own ordinals to their groups.
    pub fn end_part(&mut self, scan: &Scan) -> Result<()> {
        let Level { source, table, buffers, .. } = &mut self.by.levels[0];
        let counted = self.term_counts.as_mut().and_then(|it| it.take(source.keeps_nulls()));
        let (Some(counted), Keys::Terms(terms)) = (counted, &mut source.keys) else {
            return Ok(());
        };
        for (block, counts) in counted.counts.chunks(BLOCK_DOCS).enumerate() {
            scan.context.deadline.spend(counts.len())?;
            let rows = block * BLOCK_DOCS..block * BLOCK_DOCS + counts.len();
            let parents = counted.parents.as_ref().map(|parents| &parents[rows.clone()]);
            terms.encode(source.values, &counted.ordinals[rows], &mut buffers.keys, scan)?;
            table.look_up(&buffers.keys, parents, &mut buffers.groups, scan);
            self.counts.resize(table.len(), 0);
            for (&group, &count) in buffers.groups.iter().zip(counts) {
                self.counts[group as usize] += scan.sign * i64::from(count);
            }
        }
        Ok(())
    }

    /// Appends groups that were counted elsewhere, in the order of their parent buckets.
    pub fn extend(&mut self, parent: BucketOrdinal, counts: &[(i64, i64)]) {
        self.by.levels[0].table.extend(parent, counts.iter().map(|&(key, _)| key));
        self.counts.extend(counts.iter().map(|&(_, count)| count));
    }

    /// The groups of each parent bucket.
    pub fn by_parent(&self) -> Vec<Vec<BucketOrdinal>> {
        if self.parents == 1 {
            return vec![(0..self.counts.len() as BucketOrdinal).collect()];
        }
        let mut lists = vec![Vec::new(); self.parents];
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
            level.buffers.term_groups.scan = None;
        }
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

    pub fn load(&mut self, windows: &[Window], state: &mut StateReader) -> Result<()> {
        let last_depth = self.by.levels.len() - 1;
        let mut outer: Option<&[Prefix]> = None;
        for (depth, Level { source, table, prefixes, .. }) in self.by.levels.iter_mut().enumerate()
        {
            source.load(state)?;
            table.load(state)?;
            if depth < last_depth {
                add_prefixes(prefixes, source, table, outer, windows, state.deadline)?;
                outer = Some(prefixes);
            }
        }
        self.counts = state.take()?;
        self.metrics.iter_mut().try_for_each(|metrics| metrics.load(state))
    }
}
