//! The count, minimum, maximum and exact sum of some values. Every metric except `cardinality` is
//! computed from these.
//!
//! The states of different leaves are added without loss. Anything that rounds is computed last.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};
use snapdex_query::{Estimate, MetricKind, Spread};
use snapdex_schema::{FieldType, Value};
use snapdex_segment::number_to_double;

use crate::exact_sum::{DOUBLE_SHIFT, nearest_double};
use crate::ordered_key::number_of_double;

/// The partial result of a metric over some rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MetricState {
    pub count: u64,
    /// The minimum and the maximum, as a column's numbers. Only the fields that the metric needs
    /// are valid. A sum of doubles needs the extremes that are not finite.
    pub extremes: Option<(i128, i128)>,
    /// In the field's own units, or for doubles those of
    /// [`ExactSums`](crate::exact_sum::ExactSums).
    pub sum: BigInt,
    /// The sum of the squares, in the square of those units, if the metric needs it.
    pub squares: Option<Box<BigInt>>,
}

/// One result of a metric. All the results of one metric compare as their values do. They
/// have the same variant, except that a result of decimals is a double if it is NaN.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MetricValue {
    Count(u64),
    /// In units of the field's last digit.
    Exact(BigInt),
    /// The number that stands for a double.
    Double(i128),
}

impl MetricValue {
    /// One of a column's numbers.
    pub fn of_number(number: i128, field: FieldType) -> Self {
        match number {
            Value::DECIMAL_NAN => MetricValue::Double(number_of_double(f64::NAN)),
            _ if field.is_double() => MetricValue::Double(number),
            _ => MetricValue::Exact(number.into()),
        }
    }
}

impl MetricState {
    /// About how much memory a state takes. A sum of doubles has a digit for each power of two down to
    /// the least double, and a sum of their squares twice as many.
    pub fn usual_bytes(kind: MetricKind, field: FieldType) -> usize {
        const DOUBLE_SUM_BYTES: usize = (DOUBLE_SHIFT as usize + 256) / 8;
        let sums = match kind {
            _ if !field.is_double() => 0,
            MetricKind::Sum | MetricKind::Avg | MetricKind::Stats => 1,
            MetricKind::ExtendedStats { .. } | MetricKind::Spread(_) => 3,
            MetricKind::Min | MetricKind::Max | MetricKind::Percentile(_) => 0,
            MetricKind::ValueCount | MetricKind::Cardinality => 0,
        };
        size_of::<MetricState>() + sums * DOUBLE_SUM_BYTES
    }

    pub fn add(&mut self, other: MetricState) {
        self.count = self.count.saturating_add(other.count);
        let extremes = self.extremes.into_iter().chain(other.extremes);
        self.extremes = extremes.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        self.sum += other.sum;
        if let Some(squares) = other.squares {
            **self.squares.get_or_insert_default() += *squares;
        }
    }

    /// Computes one metric for a field of this type. `None` is `null`.
    pub fn get(&self, metric_value: MetricKind, field: FieldType) -> Option<MetricValue> {
        let is_double = field.is_double();
        let double = |double| MetricValue::Double(number_of_double(double));
        let value = |number| MetricValue::of_number(number, field);
        let has_nan = self.extremes.is_some_and(|(_, most)| most == Value::DECIMAL_NAN);
        match metric_value {
            MetricKind::Sum | MetricKind::Avg if has_nan => Some(double(f64::NAN)),
            MetricKind::Min => self.extremes.map(|(least, _)| value(least)),
            MetricKind::Max => self.extremes.map(|(_, most)| value(most)),
            MetricKind::Sum if is_double => Some(double(self.sum_of_doubles())),
            MetricKind::Sum => Some(MetricValue::Exact(self.sum.clone())),
            MetricKind::Avg => self.mean(field).map(double),
            MetricKind::Spread(figure) => self.spread(figure, field).map(double),
            MetricKind::ValueCount | MetricKind::Cardinality | MetricKind::Stats => {
                Some(MetricValue::Count(self.count))
            }
            MetricKind::ExtendedStats { .. } | MetricKind::Percentile(_) => None,
        }
    }

    fn mean(&self, field: FieldType) -> Option<f64> {
        let sum =
            if field.is_double() { self.sum_of_doubles() } else { nearest_double(&self.sum, 0) };
        // One division, so that the mean of 0.1, 0.1 and 0.1 is 0.1.
        (self.count > 0).then(|| sum / (units_in_one(field) * self.count as f64))
    }

    fn spread(&self, figure: Spread, field: FieldType) -> Option<f64> {
        let squares = self.squares.as_deref()?;
        let (least, most) = self.extremes?;
        let is_finite = |number| number_to_double(number as i64).is_finite();
        let unscaled = |units: &BigInt| match field.is_double() {
            true if is_finite(least) && is_finite(most) => {
                nearest_double(&(units >> DOUBLE_SHIFT), DOUBLE_SHIFT)
            }
            false if most != Value::DECIMAL_NAN => {
                nearest_double(units, 0) / (units_in_one(field) * units_in_one(field))
            }
            _ => f64::NAN,
        };
        let variance = |estimate| {
            let freedom = self.count.saturating_sub((estimate == Estimate::Sample).into());
            // The subtraction is exact, so close values far from zero lose no digits.
            let numerator = unscaled(&(squares * self.count - &self.sum * &self.sum));
            (freedom > 0).then(|| numerator / (self.count as f64 * freedom as f64))
        };
        match figure {
            Spread::SumOfSquares => Some(unscaled(squares)),
            Spread::Variance(estimate) => variance(estimate),
            Spread::Deviation(estimate) => variance(estimate).map(f64::sqrt),
            Spread::Bound(estimate, sigma) => {
                Some(self.mean(field)? + variance(estimate)?.sqrt() * sigma)
            }
        }
    }

    fn sum_of_doubles(&self) -> f64 {
        // If there is an infinity or a NaN, it is an extreme, and the two decide the sum.
        let (least, most) = self.extremes.unwrap_or_default();
        let least = number_to_double(least as i64);
        let most = number_to_double(most as i64);
        if least.is_finite() && most.is_finite() {
            nearest_double(&self.sum, DOUBLE_SHIFT)
        } else {
            least + most
        }
    }
}

/// What an exact number is divided by to give a double.
pub(crate) fn units_in_one(field: FieldType) -> f64 {
    10u128.saturating_pow(field.printed_scale().into()) as f64
}
