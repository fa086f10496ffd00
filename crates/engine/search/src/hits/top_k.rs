//! The k best docs of one part, by any list of sort columns.
//!
//! Docs arrive in blocks. Those that lie between `search_after` and the *threshold* go into a
//! buffer. When the buffer is full, a quickselect keeps the best k, and the last of those becomes
//! the new threshold.
//!
//! Both steps work a column at a time, as a most-significant-digit radix sort does: the first
//! column decides for most docs, and each later one is read only for the docs that still tie. The
//! same two steps also filter and rank zones, with the lower bounds of a zone's keys in place of a
//! doc's keys.

use std::cmp::Ordering;
use std::ops::{Range, RangeInclusive};

use bytemuck::cast_slice;
use smallvec::SmallVec;
use snapdex_schema::Result;
use snapdex_segment::{Doc, vectorised};

use super::sort_column::{SortColumn, TopKGranularity};
use super::sort_value::SortValue;
use crate::matching::{Filter, QueryCompiler};

/// This many docs may tie with the threshold before the next column is read to tell them apart.
/// Most ties never need that, because better docs push them out.
const MAX_UNRESOLVED_TIES: usize = 512;

/// A doc or a zone, with its key in the first column.
#[derive(Clone, Copy)]
pub(super) struct TopKEntry {
    pub key: i64,
    /// For a zone, this is the zone's number.
    pub doc: Doc,
}

/// A place in the sort order, beyond which no doc can be a hit.
pub(super) struct SortBoundary<'a> {
    /// A key for each of the first few columns. The value is used only if the key is inexact.
    pub keys: SmallVec<[(i64, SortValue<'a>); 2]>,
    /// Whether a doc that ties on all of these is within the boundary.
    pub is_inclusive: bool,
}

pub(super) struct TopK<'a> {
    k: usize,
    columns: SortColumns<'a>,
    after: Option<SortBoundary<'a>>,
    /// At least k docs, of this part or of others, are at or before the threshold.
    threshold: Option<SortBoundary<'a>>,
    best: Vec<TopKEntry>,
    /// How long `best` may grow before it is cut back.
    capacity: usize,
    /// The lowest key in the first column of all the docs offered, hits or not.
    least_key: Option<i64>,
    block: Vec<TopKEntry>,
}

/// The sort columns, of which the last is the primary key, and buffers for reading them.
struct SortColumns<'a> {
    list: Vec<SortColumn<'a>>,
    docs: Vec<Doc>,
    keys: Vec<i64>,
}

impl<'a> TopK<'a> {
    pub fn new(
        k: usize,
        columns: Vec<SortColumn<'a>>,
        after: Option<SortBoundary<'a>>,
        threshold: Option<SortBoundary<'a>>,
    ) -> Self {
        assert!(k > 0 && !columns.is_empty());
        TopK {
            k,
            columns: SortColumns { list: columns, docs: Vec::new(), keys: Vec::new() },
            after,
            threshold,
            best: Vec::new(),
            capacity: 2 * k,
            least_key: None,
            block: Vec::new(),
        }
    }

    pub fn k(&self) -> usize {
        self.k
    }

    pub fn columns(&self) -> &[SortColumn<'a>] {
        &self.columns.list
    }

    pub fn least_key(&self) -> Option<i64> {
        self.least_key
    }

    /// The keys in the first column that a hit can have.
    pub fn first_keys(&self) -> RangeInclusive<i64> {
        first_key(&self.after).unwrap_or(i64::MIN)..=first_key(&self.threshold).unwrap_or(i64::MAX)
    }

    /// How many of some docs have a first key that is beyond `search_after`, and at most `last`.
    pub fn count_up_to(&mut self, docs: &[Doc], last: i64) -> Result<usize> {
        let after = first_key(&self.after);
        let SortColumns { list, keys, .. } = &mut self.columns;
        list[0].keys(docs, keys)?;
        Ok(keys.iter().filter(|&&key| after < Some(key) && key <= last).count())
    }

    /// Considers a block of ascending docs.
    pub fn offer(&mut self, docs: &[Doc]) -> Result<()> {
        if docs.is_empty() {
            return Ok(());
        }
        let mut keys = std::mem::take(&mut self.columns.keys);
        self.columns.list[0].keys_up_to(docs, first_key(&self.threshold), &mut keys)?;
        self.take_block(docs, &keys);
        self.columns.keys = keys;
        self.admit_block()
    }

    /// Puts in `block` the docs whose first key is within both boundaries.
    fn take_block(&mut self, docs: &[Doc], keys: &[i64]) {
        const LANES: usize = 16;
        let first = first_key(&self.after).unwrap_or(i64::MIN);
        let last = first_key(&self.threshold).unwrap_or(i64::MAX);
        let is_within = |key: i64| (first <= key) & (key <= last);
        self.block.clear();
        vectorised(
            #[inline(always)]
            || {
                self.least_key = keys.iter().copied().min().into_iter().chain(self.least_key).min();
                // Once there is a threshold, few docs pass, so several docs are tested at a time.
                for (keys, docs) in keys.chunks(LANES).zip(docs.chunks(LANES)) {
                    let bits = keys.iter().enumerate();
                    let mut mask =
                        bits.fold(0u32, |mask, (at, &key)| mask | u32::from(is_within(key)) << at);
                    while mask != 0 {
                        let at = mask.trailing_zeros() as usize;
                        self.block.push(TopKEntry { key: keys[at], doc: docs[at] });
                        mask &= mask - 1;
                    }
                }
            },
        );
    }

    fn admit_block(&mut self) -> Result<()> {
        if self.block.is_empty() {
            return Ok(());
        }
        if let Some(threshold) = &self.threshold {
            self.columns.retain(
                &mut self.block,
                threshold,
                Ordering::Less,
                TopKGranularity::Docs,
            )?;
        }
        if let Some(after) = &self.after {
            self.columns.retain(
                &mut self.block,
                after,
                Ordering::Greater,
                TopKGranularity::Docs,
            )?;
        }
        self.best.extend_from_slice(&self.block);
        if self.best.len() >= self.capacity {
            self.shrink_to_k(MAX_UNRESOLVED_TIES)?;
        }
        Ok(())
    }

    /// Keeps the best k docs and up to `spare` ties, and tightens the threshold to match.
    fn shrink_to_k(&mut self, spare: usize) -> Result<()> {
        if self.best.len() < self.k {
            return Ok(());
        }
        let (kept, threshold) =
            self.columns.select(&mut self.best, self.k, spare, TopKGranularity::Docs)?;
        self.best.truncate(kept);
        self.capacity = 2 * kept;
        // The new threshold may be the old one with fewer columns, which would let more docs pass.
        let is_looser =
            self.threshold.as_ref().is_some_and(|old| old.keys.starts_with(&threshold.keys));
        if !is_looser {
            self.threshold = Some(threshold);
        }
        Ok(())
    }

    /// The zones among `zones` that may contain a hit, each with a lower bound on its keys in the
    /// first column.
    pub fn zones(
        &mut self,
        zones: Vec<u32>,
        granularity: TopKGranularity,
    ) -> Result<Vec<TopKEntry>> {
        let SortColumns { list, keys, .. } = &mut self.columns;
        let floor = first_key(&self.after).unwrap_or(i64::MIN);
        list[0].zone_keys(&zones, granularity, floor, keys)?;

        // When a page ends among many ties, the next column shows which zones have none left.
        if let Some([_, (second_floor, _), ..]) = self.after.as_ref().map(|after| &after.keys[..])
            && list[0].is_exact(floor)
            && !list[1].may_have_max_key()
        {
            let mut seconds = Vec::new();
            list[1].zone_keys(&zones, granularity, *second_floor, &mut seconds)?;
            for (key, second) in keys.iter_mut().zip(seconds) {
                *key = key.saturating_add(i64::from(*key == floor && second == i64::MAX));
            }
        }
        // A zone that is wholly before the page has the greatest key, which only a NULL can have
        // too.
        let greatest = if list[0].may_have_max_key() { i64::MAX } else { i64::MAX - 1 };
        let last = first_key(&self.threshold).unwrap_or(i64::MAX).min(greatest);
        // No branch depends on a key, since which zones pass cannot be predicted.
        let mut entries = vec![TopKEntry { key: 0, doc: Doc(0) }; zones.len()];
        let mut kept = 0;
        for (&key, zone) in keys.iter().zip(zones) {
            entries[kept] = TopKEntry { key, doc: Doc(zone) };
            kept += usize::from(key <= last);
        }
        entries.truncate(kept);
        Ok(entries)
    }

    /// A filter that every hit passes, if no first key is below `floor`.
    pub fn filter<'p>(&self, mut floor: i64, part: QueryCompiler<'p>) -> Result<Filter<'p>> {
        let mut after = self.after.as_ref().map_or(&[][..], |after| &after.keys).iter();
        let threshold = self.threshold.iter().flat_map(|threshold| &threshold.keys);
        let mut clauses = Vec::new();
        for (column, &(last, _)) in self.columns.list.iter().zip(threshold) {
            let after_key = after.next().map(|&(key, _)| key);
            let first = floor.max(after_key.unwrap_or(i64::MIN));
            clauses.push(column.filter(first..=last, part)?);
            // The next column is bounded only if all hits tie on this one.
            if first != last || !column.is_exact(last) {
                break;
            }
            if after_key != Some(last) {
                after = [].iter();
            }
            floor = i64::MIN;
        }
        Ok(Filter::and(clauses))
    }

    /// Drops the zones that lie beyond the threshold.
    pub fn prune_zones(
        &mut self,
        zones: &mut Vec<TopKEntry>,
        granularity: TopKGranularity,
    ) -> Result<()> {
        self.shrink_to_k(0)?;
        if let Some(threshold) = &self.threshold {
            self.columns.retain(zones, threshold, Ordering::Less, granularity)?;
        }
        Ok(())
    }

    /// Removes and returns the best `count` zones.
    pub fn take_best_zones(
        &mut self,
        zones: &mut Vec<TopKEntry>,
        count: usize,
        granularity: TopKGranularity,
    ) -> Result<Vec<u32>> {
        if zones.len() > count {
            self.columns.select(zones, count, 0, granularity)?;
        }
        Ok(zones.drain(..count.min(zones.len())).map(|zone| zone.doc.0).collect())
    }

    /// The best k docs, in ascending order of doc. There are more only if a key is visible twice.
    pub fn finish(&mut self) -> Result<Vec<TopKEntry>> {
        if self.best.len() > self.k {
            self.shrink_to_k(0)?;
        }
        self.best.sort_unstable_by_key(|entry| entry.doc);
        Ok(std::mem::take(&mut self.best))
    }
}

/// Keeps the docs of one part that score best.
pub(super) trait ScoreCollector {
    /// How many docs it wants.
    fn k(&self) -> usize;

    /// The score that a doc needs, if that is known yet.
    fn min_score(&mut self) -> Result<Option<f32>>;

    /// Sets the first `min_score` from the scores of some docs that will be offered later.
    fn expect_scores(&mut self, scores: &[f32]);

    fn offer_scored(&mut self, docs: &[Doc], scores: &[f32]) -> Result<()>;
}

/// The first column must be the score, descending.
impl ScoreCollector for TopK<'_> {
    fn k(&self) -> usize {
        self.k
    }

    fn min_score(&mut self) -> Result<Option<f32>> {
        // Waiting for a few more docs keeps the cost of cutting back constant for each doc.
        if self.best.len() + self.capacity / 3 >= self.capacity {
            self.shrink_to_k(MAX_UNRESOLVED_TIES)?;
        }
        Ok(first_key(&self.threshold).map(|key| self.columns.list[0].score_of_key(key)))
    }

    fn expect_scores(&mut self, scores: &[f32]) {
        assert!(self.threshold.is_none() && self.after.is_none());
        let mut keys: Vec<_> =
            scores.iter().map(|&it| self.columns.list[0].key_of_score(it)).collect();
        if keys.len() >= self.k {
            let key = *keys.select_nth_unstable(self.k - 1).1;
            let keys = SmallVec::from_iter([(key, SortValue::Null)]);
            self.threshold = Some(SortBoundary { keys, is_inclusive: true });
        }
    }

    fn offer_scored(&mut self, docs: &[Doc], scores: &[f32]) -> Result<()> {
        let mut keys = std::mem::take(&mut self.columns.keys);
        keys.clear();
        keys.extend(scores.iter().map(|&score| self.columns.list[0].key_of_score(score)));
        self.take_block(docs, &keys);
        self.columns.keys = keys;
        self.admit_block()
    }
}

fn first_key(boundary: &Option<SortBoundary>) -> Option<i64> {
    Some(boundary.as_ref()?.keys.first()?.0)
}

impl<'a> SortColumns<'a> {
    /// Keeps the entries that are on one `side` of a boundary, in any order.
    fn retain(
        &mut self,
        entries: &mut Vec<TopKEntry>,
        boundary: &SortBoundary,
        side: Ordering,
        granularity: TopKGranularity,
    ) -> Result<()> {
        // The entries before `decided` are kept. The others have tied on every column so far.
        let mut decided = 0;
        let mut decided_by_first = entries.len();
        let mut keeps_ties = boundary.is_inclusive;
        for (level, (key, value)) in boundary.keys.iter().enumerate() {
            if level > 0 {
                self.load_keys(level, &mut entries[decided..], granularity)?;
            }
            decided = split(entries, decided, side, |entry| Ok(entry.key.cmp(key)))?;
            decided_by_first = decided_by_first.min(decided);
            let column = &self.list[level];
            if decided == entries.len() {
                break;
            } else if column.is_exact(*key) {
                continue;
            } else if granularity != TopKGranularity::Docs {
                keeps_ties = true;
                break;
            }
            decided = split(entries, decided, side, |it| {
                Ok(column.compare(&column.value(it.doc)?, value))
            })?;
        }
        if !keeps_ties {
            entries.truncate(decided);
        }
        if let Some(&(first_key, _)) = boundary.keys.first() {
            entries[decided_by_first..].iter_mut().for_each(|entry| entry.key = first_key);
        }
        Ok(())
    }

    /// Moves the best `count` entries to the front, followed by any that tie with the last of them.
    /// Returns how many that makes, and the boundary that they are within.
    ///
    /// It stops reading columns as soon as no more than `spare` entries are left over.
    fn select(
        &mut self,
        entries: &mut [TopKEntry],
        count: usize,
        spare: usize,
        granularity: TopKGranularity,
    ) -> Result<(usize, SortBoundary<'a>)> {
        let mut boundary = SortBoundary { keys: SmallVec::new(), is_inclusive: true };
        // The entries that tie with the last of the best on every column so far.
        let mut tied = 0..entries.len();
        let mut tied_on_first = 0..0;
        for level in 0..self.list.len() {
            if level > 0 {
                self.load_keys(level, &mut entries[tied.clone()], granularity)?;
            }
            tied = ties_of_nth(entries, tied, count - 1, |a, b| a.key.cmp(&b.key));
            if level == 0 {
                tied_on_first = tied.clone();
            }
            let column = &self.list[level];
            let key = entries[count - 1].key;
            if column.is_exact(key) {
                boundary.keys.push((key, SortValue::Null));
            } else if granularity == TopKGranularity::Docs {
                let (start, entries) = (tied.start, &mut entries[tied]);
                let values = entries.iter().map(|&entry| Ok((entry, column.value(entry.doc)?)));
                let mut values = values.collect::<Result<Vec<_>>>()?;
                let nth = count - 1 - start;
                let ties = ties_of_nth(&mut values, 0..entries.len(), nth, |a, b| {
                    column.compare(&a.1, &b.1)
                });
                entries.iter_mut().zip(&values).for_each(|(entry, value)| *entry = value.0);
                tied = start + ties.start..start + ties.end;
                boundary.keys.push((key, values.swap_remove(nth).1));
            } else {
                boundary.keys.push((key, SortValue::Null));
                break;
            }
            if tied.end <= count + spare {
                break;
            }
        }
        entries[tied_on_first].iter_mut().for_each(|entry| entry.key = boundary.keys[0].0);
        Ok((tied.end, boundary))
    }

    /// Replaces the entries' keys with those of a later column. The caller puts the first ones
    /// back.
    fn load_keys(
        &mut self,
        level: usize,
        entries: &mut [TopKEntry],
        granularity: TopKGranularity,
    ) -> Result<()> {
        let column = &mut self.list[level];
        if column.is_score() && granularity == TopKGranularity::Docs {
            entries.sort_unstable_by_key(|entry| entry.doc);
        }
        self.docs.clear();
        self.docs.extend(entries.iter().map(|entry| entry.doc));
        match granularity {
            TopKGranularity::Docs => column.keys(&self.docs, &mut self.keys)?,
            TopKGranularity::Zones | TopKGranularity::CoarseZones => {
                column.zone_keys(cast_slice(&self.docs), granularity, i64::MIN, &mut self.keys)?
            }
        }
        entries.iter_mut().zip(&self.keys).for_each(|(entry, &key)| entry.key = key);
        Ok(())
    }
}

/// Of the entries from `start` on, drops those on the wrong side and puts those on the right `side`
/// before those that tie. Returns where the ties begin.
#[inline]
fn split(
    entries: &mut Vec<TopKEntry>,
    start: usize,
    side: Ordering,
    compare: impl Fn(&TopKEntry) -> Result<Ordering>,
) -> Result<usize> {
    let mut ties_start = start;
    let mut end = start;
    for at in start..entries.len() {
        let entry = entries[at];
        let order = compare(&entry)?;
        entries[end] = entry;
        if order == side {
            entries.swap(ties_start, end);
            ties_start += 1;
        }
        end += usize::from(order != side.reverse());
    }
    entries.truncate(end);
    Ok(ties_start)
}

/// Partitions a `range` of the entries in three around the one that belongs at `nth`, and returns
/// the range of those that tie with it.
fn ties_of_nth<T: Clone>(
    entries: &mut [T],
    range: Range<usize>,
    nth: usize,
    compare: impl Fn(&T, &T) -> Ordering,
) -> Range<usize> {
    let pivot =
        entries[range.clone()].select_nth_unstable_by(nth - range.start, &compare).1.clone();
    let mut ties = nth..nth + 1;
    for at in (range.start..nth).rev() {
        if compare(&entries[at], &pivot).is_eq() {
            ties.start -= 1;
            entries.swap(at, ties.start);
        }
    }
    for at in nth + 1..range.end {
        if compare(&entries[at], &pivot).is_eq() {
            entries.swap(at, ties.end);
            ties.end += 1;
        }
    }
    ties
}
