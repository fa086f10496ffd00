//! `range` and `date_range`.
//!
//! Ranges may overlap, so the numbers are cut into slices at all their edges. Rows are counted by
//! slice, and a range's count is the sum over the slices that it covers.

use std::hash::Hash;
use std::ops::Range;

use snapdex_query::{Aggregation, Ranges};
use snapdex_schema::Result;
use snapdex_segment::{count_where, look_up};

use super::collector::{
    AggregationCollector, CollectorPlanner, PredefinedBuckets, ReplyBuilder, ReplyIndex,
};
use super::column_readers::{BlockNumericValues, NumberColumnReader};
use super::part_scan::PartScanInfo;
use super::row_block::{BucketOrdinal, NO_BUCKET, RowBlock, RowSelection, count_buckets, update};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::cache::CacheKey;
use crate::column_encoding::numbers_in;
use crate::messages::{AggregationReply, AggregationRequest};
use crate::ordered_key::number_of;

/// Up to this many edges, a vector pass for each is quicker than a binary search for each row.
const MAX_EDGES_FOR_PASSES: usize = 32;

/// Answers [`AggregationRequest::FixedBuckets`] for ranges.
pub(super) struct RangeBucketsCollector<'a> {
    ranges: &'a Ranges,
    edges: RangeBoundaries,
    /// The slices that each range covers.
    covered: Vec<Range<u32>>,
    /// Each slice's range. It is `None` if ranges overlap.
    range_of_slice: Option<Vec<BucketOrdinal>>,
    /// Whether the ranges are just the slices, as they are if each begins where the last ends.
    are_slices_ranges: bool,
    /// For each slice of each parent bucket.
    counts: Vec<i64>,
    /// For each range of each parent bucket.
    slots: Vec<ReplyIndex>,
    /// It is `None` if there are no sub-aggregations.
    buckets: Option<PredefinedBuckets<'a>>,
    numbers: NumberColumnReader,
    row_slices: Vec<u32>,
    row_buckets: Vec<BucketOrdinal>,
    selection: RowSelection,
}

/// A number's slice is the number of edges at or below it.
struct RangeBoundaries {
    /// Ascending.
    all: Vec<i128>,
    /// The edges that fit 64 bits, and how many edges come before them.
    narrow: Vec<i64>,
    before_narrow: u32,
}

impl<'a> RangeBucketsCollector<'a> {
    pub fn new(of: &'a Aggregation, ranges: &'a Ranges) -> Self {
        let numbers: Vec<_> = ranges.buckets.iter().map(|it| numbers_in(&it.range)).collect();
        let ends = numbers.iter().flat_map(|it| [Some(*it.start()), it.end().checked_add(1)]);
        let edges = RangeBoundaries::new(ends.flatten().filter(|&edge| edge > i128::MIN).collect());
        let covered: Vec<_> = (numbers.iter())
            .map(|it| match it.is_empty() {
                true => 0..0,
                false => edges.slice_of(*it.start())..edges.slice_of(*it.end()) + 1,
            })
            .collect();
        let has_subs = !of.subs.is_empty();
        RangeBucketsCollector {
            ranges,
            range_of_slice: has_subs.then(|| range_of_slice(&covered, edges.slices())).flatten(),
            are_slices_ranges: covered
                .iter()
                .cloned()
                .eq((0..edges.slices() as u32).map(|it| it..it + 1)),
            edges,
            covered,
            counts: Vec::new(),
            slots: Vec::new(),
            buckets: has_subs.then(|| PredefinedBuckets::new(of)),
            numbers: NumberColumnReader::default(),
            row_slices: Vec::new(),
            row_buckets: Vec::new(),
            selection: RowSelection::default(),
        }
    }
}

fn range_of_slice(covered: &[Range<u32>], slices: usize) -> Option<Vec<BucketOrdinal>> {
    let mut ranges = vec![NO_BUCKET; slices];
    for (covered, range) in covered.iter().zip(0..) {
        for slice in covered.clone() {
            if std::mem::replace(&mut ranges[slice as usize], range) != NO_BUCKET {
                return None;
            }
        }
    }
    Some(ranges)
}

impl<'a> AggregationCollector<'a> for RangeBucketsCollector<'a> {
    fn add_bucket(
        &mut self,
        _: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        self.counts.resize(self.counts.len() + self.edges.slices(), 0);
        for _ in &self.covered {
            self.slots.push(planner.next_reply());
            self.buckets.iter_mut().try_for_each(|buckets| buckets.add_subs(planner))?;
        }
        Ok(())
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        let RangeBucketsCollector { edges, counts, row_slices, row_buckets, selection, .. } = self;
        let missing = self.ranges.values.missing.as_ref().map(number_of);
        let (block, values) = self.numbers.read(self.ranges.values.field, missing, block, scan)?;
        let counts_by_edge = block.buckets.is_none()
            && values.wide.is_empty()
            && edges.narrow.len() <= MAX_EDGES_FOR_PASSES;
        if !counts_by_edge || self.buckets.is_some() {
            edges.slices_of(values, row_slices);
        }
        if counts_by_edge {
            edges.count(&values.narrow, counts, scan.sign);
        } else {
            let slices = edges.slices() as u32;
            row_buckets.clone_from(row_slices);
            update(row_buckets, block.buckets.unwrap_or_default(), move |it, parent| {
                parent * slices + it
            });
            count_buckets(counts, row_buckets, scan.sign);
        }

        let Some(buckets) = &mut self.buckets else { return Ok(()) };
        let per_parent = self.covered.len() as BucketOrdinal;
        if let Some(range_of_slice) = &self.range_of_slice {
            if self.are_slices_ranges {
                std::mem::swap(row_buckets, row_slices);
            } else {
                look_up(range_of_slice, row_slices, row_buckets);
            }
            // Saturating keeps `NO_BUCKET` as it is.
            let parents = block.buckets.unwrap_or_default();
            update(row_buckets, parents, move |it, parent| it.saturating_add(parent * per_parent));
            let rows = RowBlock { docs: block.docs, buckets: Some(row_buckets) };
            return buckets.collect(selection.rows_in_buckets(rows), scan);
        }
        for (covered, range) in self.covered.iter().zip(0..) {
            scan.context.deadline.spend(block.docs.len())?;
            selection.select(row_slices, |slice| (covered.start <= slice) & (slice < covered.end));
            let rows = selection.rows(block);
            row_buckets.clear();
            row_buckets
                .extend((0..rows.docs.len()).map(|row| rows.bucket(row) * per_parent + range));
            buckets.collect(RowBlock { docs: rows.docs, buckets: Some(row_buckets) }, scan)?;
        }
        Ok(())
    }

    fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()> {
        self.buckets.iter_mut().try_for_each(|buckets| buckets.end_part(scan))
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        let mut slots = self.slots.iter();
        for counts in self.counts.chunks(self.edges.slices()) {
            let mut before = vec![0; counts.len() + 1];
            (0..counts.len()).for_each(|slice| before[slice + 1] = before[slice] + counts[slice]);
            for (covered, &slot) in self.covered.iter().zip(&mut slots) {
                let count = before[covered.end as usize] - before[covered.start as usize];
                replies.set_if_known(slot, Some(AggregationReply::Count(count as u64)))?;
            }
        }
        self.buckets.iter_mut().try_for_each(|buckets| buckets.reply(replies))
    }

    fn write_cache_key(&self, key: &mut CacheKey) {
        let values = &self.ranges.values;
        (values.field, &values.missing, &self.edges.all, &self.covered).hash(key);
        self.buckets.iter().for_each(|buckets| buckets.write_cache_key(key));
    }

    fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        state.put(&self.counts);
        self.buckets.iter().try_for_each(|buckets| buckets.save(state))
    }

    fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.counts = state.take()?;
        self.buckets.iter_mut().try_for_each(|buckets| buckets.load(state))
    }
}

impl RangeBoundaries {
    fn new(mut all: Vec<i128>) -> Self {
        all.sort_unstable();
        all.dedup();
        let before_narrow = all.partition_point(|&edge| edge < i64::MIN.into()) as u32;
        let narrow = all.iter().filter_map(|&edge| i64::try_from(edge).ok()).collect();
        RangeBoundaries { all, narrow, before_narrow }
    }

    fn slices(&self) -> usize {
        self.all.len() + 1
    }

    fn slice_of(&self, number: i128) -> u32 {
        self.all.partition_point(|&edge| edge <= number) as u32
    }

    /// Replaces `slices` with that of each row.
    fn slices_of(&self, values: &BlockNumericValues, slices: &mut Vec<u32>) {
        slices.clear();
        slices.resize(values.narrow.len(), self.before_narrow);
        if self.narrow.len() <= MAX_EDGES_FOR_PASSES {
            for &edge in &self.narrow {
                update(slices, &values.narrow, move |slice, number| {
                    slice + u32::from(edge <= number)
                });
            }
        } else {
            for (slice, &number) in slices.iter_mut().zip(&values.narrow) {
                *slice += self.narrow.partition_point(|&edge| edge <= number) as u32;
            }
        }
        values.wide.iter().for_each(|&(row, number)| slices[row] = self.slice_of(number));
    }

    /// Adds `sign` to the count of each number's slice, with a pass for each edge.
    fn count(&self, numbers: &[i64], counts: &mut [i64], sign: i64) {
        let below =
            self.narrow.iter().map(|&edge| count_where(numbers, move |number| number < edge));
        let below = below.chain([numbers.len() as u32]);
        let mut counted = 0;
        for (count, below) in counts[self.before_narrow as usize..].iter_mut().zip(below) {
            *count += sign * i64::from(below - counted);
            counted = below;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn number() -> impl Strategy<Value = i64> {
        prop_oneof![4 => -300..300i64, 1 => Just(i64::MIN), 1 => Just(i64::MAX), 1 => any::<i64>()]
    }

    proptest! {
        /// Edges may lie just outside 64 bits, and there may be too many for a pass each.
        #[test]
        fn the_passes_and_the_binary_search_agree_with_a_plain_count(
            edges in vec((number(), -1..=1i128), 0..3 * MAX_EDGES_FOR_PASSES),
            numbers in vec(number(), 0..200),
        ) {
            let edges = edges.into_iter().map(|(edge, offset)| i128::from(edge) + offset);
            let edges = RangeBoundaries::new(edges.collect());
            let slice_of = |&number: &i64| edges.all.iter().filter(|&&edge| edge <= number.into()).count();
            let mut expected = vec![0; edges.slices()];
            numbers.iter().for_each(|number| expected[slice_of(number)] += 1);
            let mut counts = vec![0; edges.slices()];
            edges.count(&numbers, &mut counts, 1);
            prop_assert_eq!(counts, expected);

            let expected: Vec<_> = numbers.iter().map(|number| slice_of(number) as u32).collect();
            let mut slices = Vec::new();
            edges.slices_of(&BlockNumericValues { narrow: numbers, ..Default::default() }, &mut slices);
            prop_assert_eq!(slices, expected);
        }
    }
}
