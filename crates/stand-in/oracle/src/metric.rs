//! Counts, extremes and exact sums.
//!
//! Every finite double is a whole number of 2^-1074, so doubles too are summed in a big integer.
//! To round that sum once and correctly, it is written out in decimal and handed to the standard
//! library's parser.

use std::collections::{BTreeMap, BTreeSet};

use num_bigint::BigInt;
use snapdex_query::{Estimate, MetricKind, Percentiles, Scalar, Spread};
use snapdex_schema::{FieldType, Value};

use crate::json;

/// The least double above zero is 2 to the minus this.
const DOUBLE_SCALE_BITS: u32 = 1074;

/// Everything that any metric needs to know about the values so far.
#[derive(Default)]
pub struct MetricState {
    count: u64,
    min: Option<Scalar>,
    max: Option<Scalar>,
    /// In the field's units; for doubles, of the finite ones.
    sum: BigInt,
    /// The sum of the infinities and NaNs, which does not depend on their order.
    not_finite: f64,
    /// Kept for `cardinality` only.
    distinct: BTreeSet<Scalar>,
    /// The sum of the squares of what is in `sum`. Kept for `extended_stats` only.
    squares: BigInt,
    /// How often each value occurs. Kept for `percentiles` only.
    pub occurrences: BTreeMap<Scalar, u64>,
}

/// One result of a metric. All the results for one kind of metric and one field compare as their
/// values do.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MetricValue {
    Count(u64),
    Value(Scalar),
    Units(BigInt),
    /// A sum of doubles, or a NaN that lies above all sums of decimals.
    Double(Scalar),
    /// The key of a `multi_terms`, where buckets are ordered by that.
    Tuple(Vec<Scalar>),
}

impl MetricState {
    pub fn add(&mut self, kind: MetricKind, value: Scalar) {
        self.count += 1;
        match value {
            Scalar::Int(Value::DECIMAL_NAN) => self.not_finite = f64::NAN,
            Scalar::Int(units) => self.sum += units,
            Scalar::Double(value) if value.is_finite() => self.sum += double_units(value),
            Scalar::Double(value) => self.not_finite += value,
            Scalar::Text(_) => {}
        }
        if let MetricKind::ExtendedStats { .. } = kind {
            match value {
                Scalar::Int(units) => self.squares += BigInt::from(units).pow(2),
                Scalar::Double(value) => self.squares += double_units(value).pow(2),
                Scalar::Text(_) => {}
            }
        }
        if kind == MetricKind::Cardinality {
            self.distinct.insert(value);
        } else {
            self.widen(value);
        }
    }

    pub fn merge(&mut self, other: MetricState) {
        self.count += other.count;
        self.sum += other.sum;
        self.not_finite += other.not_finite;
        self.distinct.extend(other.distinct);
        self.squares += other.squares;
        for (value, count) in other.occurrences {
            *self.occurrences.entry(value).or_default() += count;
        }
        other.min.into_iter().chain(other.max).for_each(|value| self.widen(value));
    }

    fn widen(&mut self, value: Scalar) {
        self.min = self.min.take().into_iter().chain([value.clone()]).min();
        self.max = self.max.take().max(Some(value));
    }

    /// Computes one metric for a field of this type, or `None` for `null`. `Stats` has five
    /// results, which must be requested separately.
    pub fn get(&self, metric: MetricKind, kind: FieldType) -> Option<MetricValue> {
        let double = |value| MetricValue::Value(Scalar::double(value));
        match metric {
            MetricKind::ValueCount => Some(MetricValue::Count(self.count)),
            MetricKind::Cardinality => Some(MetricValue::Count(self.distinct.len() as u64)),
            MetricKind::Min => self.min.clone().map(MetricValue::Value),
            MetricKind::Max => self.max.clone().map(MetricValue::Value),
            MetricKind::Sum if kind.is_double() || self.not_finite.is_nan() => {
                Some(MetricValue::Double(Scalar::double(self.sum_as_double(kind))))
            }
            MetricKind::Sum => Some(MetricValue::Units(self.sum.clone())),
            MetricKind::Avg => self.mean(kind).map(double),
            MetricKind::Spread(figure) => self.spread(figure, kind).map(double),
            MetricKind::Stats | MetricKind::ExtendedStats { .. } | MetricKind::Percentile(_) => {
                None
            }
        }
    }

    pub fn percentile(&self, percent: f64) -> Option<MetricValue> {
        let count: u64 = self.occurrences.values().sum();
        let rank = ((Percentiles::fraction(percent) * count as f64).ceil() as u64).max(1) - 1;
        let mut ascending = self
            .occurrences
            .iter()
            .flat_map(|(value, &count)| std::iter::repeat_n(value, count as usize));
        ascending.nth(rank as usize).cloned().map(MetricValue::Value)
    }

    fn mean(&self, kind: FieldType) -> Option<f64> {
        (self.count > 0)
            .then(|| self.sum_as_double(kind) / (units_in_one(kind) * self.count as f64))
    }

    fn spread(&self, figure: Spread, kind: FieldType) -> Option<f64> {
        let of_squared_units = |units: &BigInt| match kind.is_double() {
            _ if !self.not_finite.is_finite() => f64::NAN,
            true => nearest(&(units >> DOUBLE_SCALE_BITS), kind),
            false => nearest(units, kind) / (units_in_one(kind) * units_in_one(kind)),
        };
        match figure {
            _ if self.count == 0 => None,
            Spread::SumOfSquares => Some(of_squared_units(&self.squares)),
            Spread::Variance(estimate) => {
                let freedom = self.count - u64::from(estimate == Estimate::Sample);
                let scaled = of_squared_units(&(&self.squares * self.count - self.sum.pow(2)));
                (freedom > 0).then(|| scaled / (self.count as f64 * freedom as f64))
            }
            Spread::Deviation(estimate) => {
                self.spread(Spread::Variance(estimate), kind).map(f64::sqrt)
            }
            Spread::Bound(estimate, sigma) => {
                Some(self.mean(kind)? + self.spread(Spread::Deviation(estimate), kind)? * sigma)
            }
        }
    }

    /// In the field's units.
    fn sum_as_double(&self, kind: FieldType) -> f64 {
        if self.not_finite.is_finite() { nearest(&self.sum, kind) } else { self.not_finite }
    }
}

fn units_in_one(kind: FieldType) -> f64 {
    10_u128.pow(kind.printed_scale().into()) as f64
}

/// The double that is nearest to a sum.
fn nearest(sum: &BigInt, kind: FieldType) -> f64 {
    let decimal = match kind.is_double() {
        true => format!("{}e-{DOUBLE_SCALE_BITS}", sum * BigInt::from(5).pow(DOUBLE_SCALE_BITS)),
        false => sum.to_string(),
    };
    decimal.parse().expect("digits are a number")
}

impl MetricValue {
    pub fn print(&self, kind: FieldType) -> String {
        match self {
            MetricValue::Count(count) => count.to_string(),
            MetricValue::Value(value) | MetricValue::Double(value) => json::scalar(value, kind),
            MetricValue::Units(units) => json::exact(units, kind),
            MetricValue::Tuple(_) => unreachable!("a tuple is only compared"),
        }
    }
}

pub fn double_units(value: f64) -> BigInt {
    let exponent = (value.to_bits() >> 52) & 0x7ff;
    let fraction = value.to_bits() % (1 << 52);
    let size = match exponent {
        0 => BigInt::from(fraction),
        _ => BigInt::from((1 << 52) + fraction) << (exponent - 1),
    };
    if value < 0.0 { -size } else { size }
}
