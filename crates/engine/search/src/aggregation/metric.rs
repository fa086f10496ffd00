//! The counts, exact sums and extremes of a field, in each of many buckets.

use std::hash::Hash;

use snapdex_query::{Metric, MetricKind};
use snapdex_schema::{FieldId, FieldType, Result};
use snapdex_segment::{bounds_of, number_to_double, vectorised};

use super::collector::{AggregationCollector, CollectorPlanner, ReplyBuilder, ReplyIndex};
use super::column_readers::{BlockNumericValues, NumberColumnReader, ZoneMapBounds, pieces};
use super::min_max::MinMaxByBucket;
use super::part_scan::{AggregationContext, PartScanInfo};
use super::row_block::{BucketOrdinal, RowBlock, RowSelection, count_rows};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::cache::CacheKey;
use crate::exact_sum::{DIGIT_BITS, ExactSums, SplitSumDigits, limbs_of};
use crate::messages::{AggregationReply, AggregationRequest};
use crate::metric_state::{MetricState, MetricValue, units_in_one};
use crate::ordered_key::{number_of, number_of_double};

/// Up to this many vector passes, one for each bucket and digit, are quicker than an addition for
/// each row.
const MAX_SUM_PASSES: usize = 10;

/// Accumulates one metric in each of many buckets. It keeps only what the kind of metric needs.
pub(super) struct MetricAccumulator {
    field: FieldId,
    field_type: FieldType,
    missing: Option<i128>,
    counts: Option<Vec<i64>>,
    sums: Option<ExactSums>,
    squares: Option<ExactSums>,
    least: Option<MinMaxByBucket>,
    greatest: Option<MinMaxByBucket>,
    numbers: NumberColumnReader,
    lengths: Vec<u32>,
    digits: SplitSumDigits,
    zones: ZoneMapBounds,
    selection: RowSelection,
}

impl MetricAccumulator {
    pub fn new(metric: &Metric, context: AggregationContext) -> Self {
        let (has_counts, has_sums, has_least, has_greatest) = match metric.kind {
            MetricKind::ValueCount => (true, false, false, false),
            MetricKind::Sum => (false, true, false, false),
            MetricKind::Avg => (true, true, false, false),
            MetricKind::Min => (false, false, true, false),
            MetricKind::Max => (false, false, false, true),
            MetricKind::Stats | MetricKind::ExtendedStats { .. } | MetricKind::Spread(_) => {
                (true, true, true, true)
            }
            // Distinct values are counted as groups, and percentiles have a collector of their own.
            MetricKind::Cardinality | MetricKind::Percentile(_) => (false, false, false, false),
        };
        MetricAccumulator {
            field: metric.values.field,
            field_type: context.mapping.field(metric.values.field).kind,
            missing: metric.values.missing.as_ref().map(number_of),
            counts: has_counts.then(Vec::new),
            sums: has_sums.then(ExactSums::default),
            squares: matches!(metric.kind, MetricKind::ExtendedStats { .. })
                .then(ExactSums::default),
            least: has_least.then(MinMaxByBucket::least),
            greatest: has_greatest.then(MinMaxByBucket::greatest),
            numbers: NumberColumnReader::default(),
            lengths: Vec::new(),
            digits: SplitSumDigits::default(),
            zones: ZoneMapBounds::default(),
            selection: RowSelection::default(),
        }
    }

    /// Adds a block's rows, which are in the first `len` buckets.
    pub fn collect(&mut self, block: RowBlock, len: usize, scan: &PartScanInfo) -> Result<()> {
        scan.context.deadline.spend(block.docs.len())?;
        if let FieldType::Keyword = self.field_type {
            return self.count_keywords(block, len, scan);
        }
        let mut block = block;
        self.least.iter_mut().chain(&mut self.greatest).for_each(|extremes| extremes.resize(len));
        if scan.reader.has_lists(self.field) {
            return pieces(self.field, block, scan)?.into_iter().try_for_each(
                |(piece, numbers)| {
                    scan.context.deadline.spend(numbers)?;
                    self.add_numbers(piece, len, scan)
                },
            );
        }
        let mut selection = std::mem::take(&mut self.selection);
        if let (Some(only), None) | (None, Some(only)) = (&mut self.least, &mut self.greatest)
            && self.missing.is_none()
            && let Some(threshold) = only.threshold(block.bucket_bounds(), scan)
            && self.zones.read(self.field, block.docs, scan)?
        {
            block = only.competitive_rows(block, threshold, &self.zones, &mut selection);
        }
        let added = if block.docs.is_empty() { Ok(()) } else { self.add_numbers(block, len, scan) };
        self.selection = selection;
        added
    }

    fn add_numbers(&mut self, block: RowBlock, len: usize, scan: &PartScanInfo) -> Result<()> {
        let (block, values) = self.numbers.read(self.field, self.missing, block, scan)?;
        if let Some(counts) = &mut self.counts {
            counts.resize(len, 0);
            count_rows(counts, block, scan.sign);
        }
        if let Some(sums) = &mut self.sums {
            match self.field_type.is_double() {
                true => add_doubles(sums, len, block, &values.narrow, &mut self.digits, scan.sign),
                false => add_integers(sums, len, block, values, &mut self.digits, scan.sign),
            }
        }
        if let Some(squares) = &mut self.squares {
            add_squares(squares, len, block, values, self.field_type, scan.sign);
        }
        self.least.iter_mut().chain(&mut self.greatest).for_each(|it| it.add(block, values, scan));
        Ok(())
    }

    /// A keyword's length is its number of values, so an array's elements need not be read.
    fn count_keywords(&mut self, block: RowBlock, len: usize, scan: &PartScanInfo) -> Result<()> {
        let Some(counts) = &mut self.counts else { return Ok(()) };
        counts.resize(len, 0);
        scan.reader.lengths(self.field).gather(block.docs, &mut self.lengths)?;
        let min_values = u32::from(self.missing.is_some());
        let values = self.lengths.iter().map(|&length| i64::from(length.max(min_values)));
        match block.buckets {
            None => counts[0] += scan.sign * values.sum::<i64>(),
            Some(buckets) => {
                for (&bucket, values) in buckets.iter().zip(values) {
                    counts[bucket as usize] += scan.sign * values;
                }
            }
        }
        Ok(())
    }

    /// A bucket's state, unless its minimum or maximum is no longer known.
    pub fn metric_state(&self, bucket: BucketOrdinal) -> Option<MetricState> {
        let bucket = bucket as usize;
        let extreme = |extremes: &Option<MinMaxByBucket>| {
            extremes.as_ref().map_or(Some(None), |it| it.get(bucket))
        };
        let least = extreme(&self.least)?;
        let greatest = extreme(&self.greatest)?;
        let count = self.counts.as_ref().and_then(|it| it.get(bucket)).copied().unwrap_or(0);
        Some(MetricState {
            count: u64::try_from(count).expect("only rows that were added are removed"),
            extremes: (least.or(greatest).zip(greatest.or(least)))
                .or_else(|| self.sums.as_ref()?.non_finite_extremes(bucket)),
            sum: self.sums.as_ref().map(|sums| sums.total(bucket)).unwrap_or_default(),
            squares: self.squares.as_ref().map(|squares| squares.total(bucket).into()),
        })
    }

    /// A number that orders buckets as the given metric does, or `Some(None)` for `null`. It is
    /// `None` if the value is unknown, or is an exact sum that is NaN or does not fit 128 bits.
    #[inline]
    pub fn rank(&self, bucket: BucketOrdinal, metric_value: MetricKind) -> Option<Option<i128>> {
        let at = bucket as usize;
        let is_double = self.field_type.is_double();
        let sum = || self.sums.as_ref().filter(|_| !is_double)?.narrow_total(at);
        // The common cases avoid building a big integer.
        let quick = match metric_value {
            MetricKind::Sum => sum().map(Some),
            MetricKind::Avg => {
                sum().zip(self.counts.as_ref().and_then(|it| it.get(at))).map(|(sum, &count)| {
                    let sum = i64::try_from(sum).map_or_else(|_| sum as f64, |sum| sum as f64);
                    let mean = sum / (units_in_one(self.field_type) * count as f64);
                    (count > 0).then(|| number_of_double(mean))
                })
            }
            MetricKind::Min => Some(self.least.as_ref()?.get(at)?),
            MetricKind::Max => Some(self.greatest.as_ref()?.get(at)?),
            MetricKind::ValueCount
            | MetricKind::Cardinality
            | MetricKind::Stats
            | MetricKind::ExtendedStats { .. }
            | MetricKind::Spread(_)
            | MetricKind::Percentile(_) => None,
        };
        quick.or_else(|| match self.metric_state(bucket)?.get(metric_value, self.field_type) {
            None => Some(None),
            Some(MetricValue::Count(count)) => Some(Some(count.into())),
            Some(MetricValue::Exact(units)) => i128::try_from(units).ok().map(Some),
            Some(MetricValue::Double(_)) if !is_double && metric_value == MetricKind::Sum => None,
            Some(MetricValue::Double(number)) => Some(Some(number)),
        })
    }

    pub fn clear(&mut self) {
        self.counts = self.counts.take().map(|_| Vec::new());
        self.sums.iter_mut().chain(&mut self.squares).for_each(|it| *it = ExactSums::default());
        self.least = self.least.take().map(|_| MinMaxByBucket::least());
        self.greatest = self.greatest.take().map(|_| MinMaxByBucket::greatest());
    }

    pub fn size_bytes(&self) -> usize {
        let extremes = self.least.iter().chain(&self.greatest).map(MinMaxByBucket::size_bytes);
        let counts = self.counts.iter().map(|it| size_of_val(&it[..]));
        let sums = self.sums.iter().chain(&self.squares).map(ExactSums::size_bytes);
        extremes.chain(counts).chain(sums).sum()
    }

    pub fn write_cache_key(&self, key: &mut CacheKey) {
        (self.field, self.missing, self.counts.is_some(), self.sums.is_some()).hash(key);
        (self.least.is_some(), self.greatest.is_some(), self.squares.is_some()).hash(key);
    }

    /// Saves some buckets, in ascending order, which will be numbered from 0 when they are loaded.
    pub fn save(&self, buckets: &[BucketOrdinal], state: &mut CollectorStateWriter) {
        self.counts.iter().for_each(|counts| state.put_selected(counts, buckets));
        self.sums.iter().chain(&self.squares).for_each(|sums| state.put(&sums.selected(buckets)));
        self.least.iter().chain(&self.greatest).for_each(|it| it.save(buckets, state));
    }

    pub fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.counts.iter_mut().try_for_each(|it| state.take_into(it))?;
        self.sums.iter_mut().chain(&mut self.squares).try_for_each(|it| state.take_into(it))?;
        self.least.iter_mut().chain(&mut self.greatest).try_for_each(|it| it.load(state))
    }
}

/// Doubles of similar magnitude are split into digits, which are then added as integers.
fn add_doubles(
    sums: &mut ExactSums,
    len: usize,
    block: RowBlock,
    numbers: &[i64],
    digits: &mut SplitSumDigits,
    sign: i64,
) {
    let Some(limbs) = limbs_of(numbers) else {
        for (row, &number) in numbers.iter().enumerate() {
            sums.add_double(block.bucket(row) as usize, number_to_double(number), sign);
        }
        return;
    };
    for limb in limbs {
        digits.cut_doubles(numbers, limb, sign);
        add_digits(sums.limb(limb, len), block, &digits.low, Some(&digits.high));
    }
}

fn add_integers(
    sums: &mut ExactSums,
    len: usize,
    block: RowBlock,
    values: &BlockNumericValues,
    digits: &mut SplitSumDigits,
    sign: i64,
) {
    let Some((least, most)) = bounds_of(&values.narrow) else { return };
    if !values.wide.is_empty() {
        for (row, number) in values.iter().enumerate() {
            sums.add_wide_integer(block.bucket(row) as usize, number, sign);
        }
    } else if sign > 0 && least.unsigned_abs().max(most.unsigned_abs()) <= SplitSumDigits::MAX {
        add_digits(sums.limb(0, len), block, &values.narrow, None);
    } else {
        digits.cut_integers(&values.narrow, sign);
        add_digits(sums.limb(0, len), block, &digits.low, Some(&digits.high));
    }
}

fn add_squares(
    squares: &mut ExactSums,
    len: usize,
    block: RowBlock,
    values: &BlockNumericValues,
    field: FieldType,
    sign: i64,
) {
    let Some((least, most)) = bounds_of(&values.narrow) else { return };
    let are_small = least.unsigned_abs().max(most.unsigned_abs()) <= SplitSumDigits::MAX.isqrt();
    if field.is_double() {
        for (row, &number) in values.narrow.iter().enumerate() {
            squares.add_square_of_double(
                block.bucket(row) as usize,
                number_to_double(number),
                sign,
            );
        }
    } else if are_small && values.wide.is_empty() {
        let digits = Vec::from_iter(values.narrow.iter().map(|number| number * number * sign));
        add_digits(squares.limb(0, len), block, &digits, None);
    } else {
        for (row, number) in values.iter().enumerate() {
            squares.add_square_of_integer(block.bucket(row) as usize, number, sign);
        }
    }
}

/// Adds each row's [`SplitSumDigits`] to its bucket's sum.
fn add_digits(sums: &mut [i128], block: RowBlock, low: &[i64], high: Option<&[i64]>) {
    let join = |low: i128, high: i128| low + (high << DIGIT_BITS);
    let (first, last) = block.bucket_bounds();
    let passes = (last - first + 1) * (1 + usize::from(high.is_some()));
    match (block.buckets.filter(|_| first < last), high) {
        (Some(buckets), None) if passes > MAX_SUM_PASSES => {
            for (&bucket, &low) in buckets.iter().zip(low) {
                sums[bucket as usize] += i128::from(low);
            }
        }
        (Some(buckets), Some(high)) if passes > MAX_SUM_PASSES => {
            for ((&bucket, &low), &high) in buckets.iter().zip(low).zip(high) {
                sums[bucket as usize] += join(low.into(), high.into());
            }
        }
        (buckets, _) => {
            for (sum, bucket) in sums[first..=last].iter_mut().zip(first as BucketOrdinal..) {
                let sum_of = |digits| sum_in_bucket(digits, buckets, bucket);
                *sum += join(sum_of(low), high.map_or(0, sum_of));
            }
        }
    }
}

/// The sum of the digits in one bucket, or of all if there are no `buckets`.
fn sum_in_bucket(digits: &[i64], buckets: Option<&[BucketOrdinal]>, bucket: BucketOrdinal) -> i128 {
    vectorised(
        #[inline(always)]
        move || {
            let mut sum = 0;
            for (digits, first) in
                digits.chunks(SplitSumDigits::MAX_ROWS).zip((0..).step_by(SplitSumDigits::MAX_ROWS))
            {
                let own = |(&digit, &its): (&i64, &u32)| if its == bucket { digit } else { 0 };
                sum += i128::from(match buckets {
                    None => digits.iter().sum::<i64>(),
                    Some(buckets) => digits.iter().zip(&buckets[first..]).map(own).sum(),
                });
            }
            sum
        },
    )
}

/// Answers [`AggregationRequest::Metric`].
pub(super) struct MetricCollector {
    metrics: MetricAccumulator,
    slots: Vec<ReplyIndex>,
}

impl MetricCollector {
    pub fn new(metric: &Metric, context: AggregationContext) -> Self {
        MetricCollector { metrics: MetricAccumulator::new(metric, context), slots: Vec::new() }
    }
}

impl<'a> AggregationCollector<'a> for MetricCollector {
    fn add_bucket(
        &mut self,
        _: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        self.slots.push(planner.next_reply());
        Ok(())
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        self.metrics.collect(block, self.slots.len(), scan)
    }

    fn end_part(&mut self, _: &mut PartScanInfo) -> Result<()> {
        Ok(())
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        for (&slot, bucket) in self.slots.iter().zip(0..) {
            replies.set_if_known(
                slot,
                self.metrics.metric_state(bucket).map(|it| AggregationReply::Metric(it.into())),
            )?;
        }
        Ok(())
    }

    fn write_cache_key(&self, key: &mut CacheKey) {
        self.metrics.write_cache_key(key);
    }

    fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        self.metrics.save(&Vec::from_iter(0..self.slots.len() as BucketOrdinal), state);
        Some(())
    }

    fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.metrics.load(state)
    }
}
