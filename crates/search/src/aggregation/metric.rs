//! The counts, exact sums and extremes of a field, in each of many buckets.
//!
//! Counts and sums can have rows taken out of them. An extreme cannot, so it is kept with the number
//! of rows that have it. If the last of those is taken out, the extreme is no longer known, and the
//! aggregation is collected afresh.

use std::hash::Hash;

use serde::{Deserialize, Serialize};
use snapdex_query::{Metric, MetricKind};
use snapdex_schema::{FieldId, FieldType, Result};
use snapdex_segment::{number_to_double, vectorised};

use super::block::{
    Block, BucketOrdinal, FEW_BUCKETS, RUN_ROWS, count_rows, count_where, is_one_bucket, only_value,
};
use super::collector::{Collector, Planner, Replies, ReplySlot};
use super::columns::{NumberReader, NumberValues};
use super::scan::{Context, Scan};
use super::state::{StateReader, StateWriter};
use crate::cache::CacheKey;
use crate::figures::{Figure, Figures, units_in_one};
use crate::label::{number_of, number_of_double};
use crate::round::{Ask, Reply};
use crate::sum::{Sums, digits_of, limbs_of};

/// One metric in each of some buckets. Only what its kind needs is kept.
pub(super) struct Metrics {
    field: FieldId,
    field_type: FieldType,
    missing: Option<i128>,
    counts: Option<Vec<i64>>,
    sums: Option<Sums>,
    /// Of the numbers with their bits inverted, so that the least is the greatest.
    least: Option<Vec<Extreme>>,
    greatest: Option<Vec<Extreme>>,
    numbers: NumberReader,
    lengths: Vec<u32>,
    digits: Vec<i64>,
}

/// The greatest of some numbers.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extreme {
    number: i128,
    rows: i64,
}

impl Metrics {
    pub fn new(metric: &Metric, context: Context) -> Self {
        use MetricKind::{Avg, Max, Min, Stats, Sum, ValueCount};
        Metrics {
            field: metric.values.field,
            field_type: context.mapping.field(metric.values.field).kind,
            missing: metric.values.missing.as_ref().map(number_of),
            counts: matches!(metric.kind, ValueCount | Avg | Stats).then(Vec::new),
            sums: matches!(metric.kind, Sum | Avg | Stats).then(Sums::default),
            least: matches!(metric.kind, Min | Stats).then(Vec::new),
            greatest: matches!(metric.kind, Max | Stats).then(Vec::new),
            numbers: NumberReader::default(),
            lengths: Vec::new(),
            digits: Vec::new(),
        }
    }

    /// Adds a block's rows, which are in the first `len` buckets.
    pub fn collect(&mut self, block: Block, len: usize, scan: &Scan) -> Result<()> {
        scan.context.deadline.spend(block.docs.len())?;
        if let FieldType::Keyword { .. } = self.field_type {
            self.count_keywords(block, len, scan);
            return Ok(());
        }
        let (block, values) = self.numbers.read(self.field, self.missing, block, scan);
        if let Some(counts) = &mut self.counts {
            counts.resize(len, 0);
            count_rows(counts, block, scan.sign);
        }
        if let Some(sums) = &mut self.sums {
            if self.field_type == FieldType::Double {
                add_doubles(sums, len, block, &values.narrow, &mut self.digits, scan.sign);
            } else if values.wide.is_empty() {
                add_integers(sums.limb(0, len), block, &values.narrow, scan.sign);
            } else {
                for (row, number) in values.iter().enumerate() {
                    sums.add_wide_integer(block.bucket(row) as usize, number, scan.sign);
                }
            }
        }
        for (extremes, flip) in [(&mut self.least, !0), (&mut self.greatest, 0)] {
            if let Some(extremes) = extremes {
                extremes.resize(len, Extreme::NONE);
                add_extremes(extremes, block, values, flip, scan.sign);
            }
        }
        Ok(())
    }

    /// A keyword's length is its number of values, so an array's elements need not be read.
    fn count_keywords(&mut self, block: Block, len: usize, scan: &Scan) {
        let Some(counts) = &mut self.counts else { return };
        counts.resize(len, 0);
        scan.reader.lengths(self.field).gather(block.docs, &mut self.lengths);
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
    }

    /// A bucket's figures, unless an extreme is no longer known.
    pub fn figures(&self, bucket: BucketOrdinal) -> Option<Figures> {
        let bucket = bucket as usize;
        let extreme = |extremes: &Option<Vec<Extreme>>| {
            extremes.as_ref().and_then(|it| it.get(bucket)).unwrap_or(&Extreme::NONE).get()
        };
        let least = extreme(&self.least)?.map(|flipped| !flipped);
        let greatest = extreme(&self.greatest)?;
        let count = self.counts.as_ref().and_then(|it| it.get(bucket)).copied().unwrap_or(0);
        Some(Figures {
            count: u64::try_from(count).expect("only rows that were added are removed"),
            extremes: (least.or(greatest).zip(greatest.or(least)))
                .or_else(|| self.sums.as_ref()?.non_finite_extremes(bucket)),
            sum: self.sums.as_ref().map(|sums| sums.total(bucket)).unwrap_or_default(),
        })
    }

    /// A number that orders as one of a bucket's figures does, or `Some(None)` for `null`. It is
    /// `None` if the figure is not known, or is a sum beyond 128 bits.
    #[inline]
    pub fn rank(&self, bucket: BucketOrdinal, figure: MetricKind) -> Option<Option<i128>> {
        let at = bucket as usize;
        let is_double = self.field_type == FieldType::Double;
        let sum = || self.sums.as_ref().filter(|_| !is_double)?.narrow_total(at);
        // The usual figures are read without making a big integer.
        let quick = match figure {
            MetricKind::Sum => sum().map(Some),
            MetricKind::Avg => sum().zip(self.counts.as_ref()).map(|(sum, counts)| {
                let sum = i64::try_from(sum).map_or_else(|_| sum as f64, |sum| sum as f64);
                let mean = sum / units_in_one(self.field_type) / counts[at] as f64;
                (counts[at] > 0).then(|| number_of_double(mean))
            }),
            MetricKind::Min => Some(self.least.as_ref()?[at].get()?.map(|flipped| !flipped)),
            MetricKind::Max => Some(self.greatest.as_ref()?[at].get()?),
            MetricKind::ValueCount | MetricKind::Cardinality | MetricKind::Stats => None,
        };
        quick.or_else(|| match self.figures(bucket)?.get(figure, self.field_type) {
            None => Some(None),
            Some(Figure::Count(count)) => Some(Some(count.into())),
            Some(Figure::Exact(units)) => i128::try_from(units).ok().map(Some),
            Some(Figure::Double(number)) => Some(Some(number)),
        })
    }

    pub fn clear(&mut self) {
        self.counts = self.counts.take().map(|_| Vec::new());
        self.sums = self.sums.take().map(|_| Sums::default());
        self.least = self.least.take().map(|_| Vec::new());
        self.greatest = self.greatest.take().map(|_| Vec::new());
    }

    pub fn size_bytes(&self) -> usize {
        let extremes = self.least.iter().chain(&self.greatest).map(|it| size_of_val(&it[..]));
        let counts = self.counts.iter().map(|it| size_of_val(&it[..]));
        extremes.chain(counts).chain(self.sums.iter().map(Sums::size_bytes)).sum()
    }

    pub fn describe(&self, key: &mut CacheKey) {
        (self.field, self.missing, self.counts.is_some(), self.sums.is_some()).hash(key);
        (self.least.is_some(), self.greatest.is_some()).hash(key);
    }

    /// Saves some buckets, in ascending order, which will be numbered from 0 when they are loaded.
    pub fn save(&self, buckets: &[BucketOrdinal], state: &mut StateWriter) {
        self.counts.iter().for_each(|counts| state.put_selected(counts, buckets));
        self.sums.iter().for_each(|sums| state.put(&sums.selected(buckets)));
        self.least.iter().chain(&self.greatest).for_each(|it| state.put_selected(it, buckets));
    }

    pub fn load(&mut self, state: &mut StateReader) -> Result<()> {
        self.counts.iter_mut().try_for_each(|it| state.take_into(it))?;
        self.sums.iter_mut().try_for_each(|it| state.take_into(it))?;
        self.least.iter_mut().chain(&mut self.greatest).try_for_each(|it| state.take_into(it))
    }
}

/// Doubles of like size are cut into a few digits each, which are then added as integers.
fn add_doubles(
    sums: &mut Sums,
    len: usize,
    block: Block,
    numbers: &[i64],
    digits: &mut Vec<i64>,
    sign: i64,
) {
    let Some(limbs) = limbs_of(numbers) else {
        for (row, &number) in numbers.iter().enumerate() {
            sums.add_double(block.bucket(row) as usize, number_to_double(number), sign);
        }
        return;
    };
    for limb in limbs.clone() {
        digits_of(numbers, limb, limb + 1 == limbs.end, digits);
        add_integers(sums.limb(limb, len), block, digits, sign);
    }
}

/// No sum can overflow: it would take 2^64 rows.
fn add_integers(sums: &mut [i128], block: Block, numbers: &[i64], sign: i64) {
    let sign = i128::from(sign);
    let Some(buckets) = block.buckets else {
        return sums[0] += sign * sum_of(numbers.iter().copied());
    };
    if let Some(only) = only_value(buckets) {
        return sums[only as usize] += sign * sum_of(numbers.iter().copied());
    }
    if sums.len() <= FEW_BUCKETS && numbers.len() >= 4 * RUN_ROWS {
        for (sum, bucket) in sums.iter_mut().zip(0..) {
            let rows = numbers.iter().zip(buckets);
            *sum += sign * sum_of(rows.map(|(&number, &it)| if it == bucket { number } else { 0 }));
        }
        return;
    }
    for (buckets, numbers) in buckets.chunks(RUN_ROWS).zip(numbers.chunks(RUN_ROWS)) {
        if buckets.first_chunk().is_some_and(is_one_bucket) {
            sums[buckets[0] as usize] +=
                sign * numbers.iter().map(|&it| i128::from(it)).sum::<i128>();
        } else {
            for (&bucket, &number) in buckets.iter().zip(numbers) {
                sums[bucket as usize] += sign * i128::from(number);
            }
        }
    }
}

/// The halves of the numbers are added up apart, so that fewer than 2^31 never outgrow 64 bits.
#[inline(always)]
fn sum_of(numbers: impl Iterator<Item = i64>) -> i128 {
    let (highs, lows) = vectorised(
        #[inline(always)]
        || {
            numbers.fold((0i64, 0i64), |(highs, lows), number| {
                (highs + (number >> 32), lows + i64::from(number as u32))
            })
        },
    );
    (i128::from(highs) << 32) + i128::from(lows)
}

/// Offers each row's number, with the bits of `flip` inverted, to its bucket.
fn add_extremes(
    extremes: &mut [Extreme],
    block: Block,
    values: &NumberValues,
    flip: i64,
    sign: i64,
) {
    let numbers = &values.narrow[..];
    if !values.wide.is_empty() {
        for (row, number) in values.iter().enumerate() {
            extremes[block.bucket(row) as usize].offer(number ^ i128::from(flip), sign);
        }
    } else if let Some(buckets) = block.buckets {
        // Once a few blocks have been seen, a row seldom reaches its bucket's extreme. With few
        // buckets, passes show that more quickly than offering each row does.
        let reaches = |(extreme, bucket): (&Extreme, BucketOrdinal)| {
            let least = extreme.number.clamp(i64::MIN.into(), i64::MAX.into()) as i64;
            let rows = numbers.iter().zip(buckets);
            vectorised(
                #[inline(always)]
                || {
                    rows.fold(false, |any, (number, &it)| {
                        any | (it == bucket) & (number ^ flip >= least)
                    })
                },
            )
        };
        if extremes.len() <= FEW_BUCKETS && !extremes.iter().zip(0..).any(reaches) {
            return;
        }
        for (&bucket, &number) in buckets.iter().zip(numbers) {
            extremes[bucket as usize].offer((number ^ flip).into(), sign);
        }
    } else if !numbers.is_empty() {
        let greatest = vectorised(
            #[inline(always)]
            || numbers.iter().fold(i64::MIN, |greatest, number| greatest.max(number ^ flip)),
        );
        let rows = count_where(numbers, |number| number ^ flip == greatest);
        extremes[0].offer(greatest.into(), sign * i64::from(rows));
    }
}

impl Extreme {
    const NONE: Extreme = Extreme { number: i128::MIN, rows: 0 };

    /// Adds rows with a number, or takes them out if `rows` is negative. All adding comes first.
    #[inline]
    fn offer(&mut self, number: i128, rows: i64) {
        if number >= self.number {
            self.rows = if number == self.number { self.rows + rows } else { rows };
            self.number = number;
        }
    }

    /// It is `None` if the extreme is not known, and `Some(None)` if there are no numbers.
    fn get(&self) -> Option<Option<i128>> {
        match self.rows {
            1.. => Some(Some(self.number)),
            _ => (self.number == Extreme::NONE.number).then_some(None),
        }
    }
}

/// Answers [`Ask::Figures`].
pub(super) struct MetricCollector {
    metrics: Metrics,
    slots: Vec<ReplySlot>,
}

impl MetricCollector {
    pub fn new(metric: &Metric, context: Context) -> Self {
        MetricCollector { metrics: Metrics::new(metric, context), slots: Vec::new() }
    }
}

impl<'a> Collector<'a> for MetricCollector {
    fn add_bucket(&mut self, _: &'a Ask, planner: &mut Planner<'a, '_>) -> Result<()> {
        self.slots.push(planner.next_reply());
        Ok(())
    }

    fn collect(&mut self, block: Block, scan: &mut Scan) -> Result<()> {
        self.metrics.collect(block, self.slots.len(), scan)
    }

    fn end_part(&mut self, _: &mut Scan) -> Result<()> {
        Ok(())
    }

    fn reply(&mut self, replies: &mut Replies) -> Result<()> {
        for (&slot, bucket) in self.slots.iter().zip(0..) {
            replies.set_if_known(
                slot,
                self.metrics.figures(bucket).map(|it| Reply::Figures(it.into())),
            )?;
        }
        Ok(())
    }

    fn describe(&self, key: &mut CacheKey) {
        self.metrics.describe(key);
    }

    fn save(&self, state: &mut StateWriter) -> Option<()> {
        self.metrics.save(&Vec::from_iter(0..self.slots.len() as BucketOrdinal), state);
        Some(())
    }

    fn load(&mut self, state: &mut StateReader) -> Result<()> {
        self.metrics.load(state)
    }
}
