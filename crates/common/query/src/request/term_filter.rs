//! `include` and `exclude`: which values of a `terms` aggregation may become buckets.

use std::hash::{Hash, Hasher};

use snapdex_schema::FieldType;

use super::Scalar;
use crate::TermPattern;
use crate::hashing::{hash_text, mix};

/// A test of a bucket's key.
#[derive(Clone, Debug, Hash)]
pub struct TermFilter {
    pub(crate) include: Option<ValueSet>,
    pub(crate) exclude: Option<ValueSet>,
}

#[derive(Clone, Debug)]
pub(crate) enum ValueSet {
    /// Ascending values.
    List(Vec<Scalar>),
    Pattern(TermPattern),
    /// The values whose hash leaves the remainder `number`.
    Partition {
        number: i64,
        count: i64,
        field: FieldType,
    },
}

impl TermFilter {
    /// Whether a value may have a bucket.
    pub fn accepts(&self, value: &Scalar) -> bool {
        self.include.as_ref().is_none_or(|set| set.contains(value))
            && !self.exclude.as_ref().is_some_and(|set| set.contains(value))
    }
}

impl ValueSet {
    fn contains(&self, value: &Scalar) -> bool {
        match *self {
            ValueSet::List(ref values) => values.binary_search(value).is_ok(),
            ValueSet::Pattern(ref regexp) => {
                matches!(value, Scalar::Text(it) if regexp.matches(it))
            }
            ValueSet::Partition { number, count, field } => {
                partition_hash(value, field).rem_euclid(count) == number
            }
        }
    }
}

impl Hash for ValueSet {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::mem::discriminant(self).hash(state);
        match self {
            ValueSet::List(values) => values.hash(state),
            ValueSet::Pattern(regexp) => regexp.hash(state),
            ValueSet::Partition { number, count, .. } => (number, count).hash(state),
        }
    }
}

/// The hash that OpenSearch takes of the value as it stores it, so that the partitions are the same.
fn partition_hash(value: &Scalar, field: FieldType) -> i64 {
    let sortable = |double: f64| {
        let bits = double.to_bits() as i64;
        bits ^ (bits >> 63 & i64::MAX)
    };
    let stored = match (value, field) {
        (Scalar::Text(text), _) => return hash_text(text.as_bytes()).into(),
        (&Scalar::Double(double), _) => sortable(double),
        (&Scalar::Int(units), FieldType::ScaledFloat { scale, .. }) => {
            sortable(units as f64 / 10u128.pow(scale.into()) as f64)
        }
        (&Scalar::Int(micros), FieldType::Date) => micros.div_euclid(1000) as i64,
        (&Scalar::Int(integer), _) => integer as i64,
    };
    mix(stored as u64) as i64
}
