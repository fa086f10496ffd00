//! Counts, extremes and exact sums.
//!
//! Every finite double is a whole number of 2^-1074, so doubles too are summed in a big integer.
//! To round that sum once and correctly, it is written out in decimal and handed to the standard
//! library's parser.

use std::collections::BTreeSet;

use num_bigint::BigInt;
use snapdex_query::{MetricKind, Scalar};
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
            MetricKind::Avg => {
                let units_in_one = 10_u128.pow(kind.printed_scale().into()) as f64;
                let divisor = units_in_one * self.count as f64;
                (self.count > 0).then(|| double(self.sum_as_double(kind) / divisor))
            }
            MetricKind::Stats => None,
        }
    }

    /// In the field's units.
    fn sum_as_double(&self, kind: FieldType) -> f64 {
        let nearest = |decimal: String| decimal.parse::<f64>().expect("digits are a number");
        match kind.is_double() {
            _ if !self.not_finite.is_finite() => self.not_finite,
            true => {
                let digits = &self.sum * BigInt::from(5).pow(DOUBLE_SCALE_BITS);
                nearest(format!("{digits}e-{DOUBLE_SCALE_BITS}"))
            }
            false => nearest(self.sum.to_string()),
        }
    }
}

impl MetricValue {
    pub fn print(&self, kind: FieldType) -> String {
        match self {
            MetricValue::Count(count) => count.to_string(),
            MetricValue::Value(value) | MetricValue::Double(value) => json::scalar(value, kind),
            MetricValue::Units(units) => json::exact(units, kind),
        }
    }
}

fn double_units(value: f64) -> BigInt {
    let exponent = (value.to_bits() >> 52) & 0x7ff;
    let fraction = value.to_bits() % (1 << 52);
    let size = match exponent {
        0 => BigInt::from(fraction),
        _ => BigInt::from((1 << 52) + fraction) << (exponent - 1),
    };
    if value < 0.0 { -size } else { size }
}
