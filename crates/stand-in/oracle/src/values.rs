//! A row's values in the form that requests compare with, and their place in an order.

use std::cmp::Reverse;

use snapdex_query::{Nulls, Range, Scalar, ValuesSource};
use snapdex_schema::{Document, FieldId, Number};

/// The values of a field that is not `text`, ascending. Only numbers keep their repeats.
pub fn of_field(row: &Document, field: FieldId) -> Vec<Scalar> {
    let values = row.values(field);
    let numbers = values.numbers().iter().map(|number| match *number {
        Number::Exact(value) => Scalar::Int(value),
        Number::Double(value) => Scalar::double(value),
    });
    let mut all = distinct(values.texts().map(|text| Scalar::Text(text.to_owned())));
    all.extend(numbers);
    all.sort();
    all
}

/// As [`of_field`], with `missing` in place of none.
pub fn of(row: &Document, values: &ValuesSource) -> Vec<Scalar> {
    let mut found = of_field(row, values.field);
    if found.is_empty() {
        found.extend(values.missing.clone());
    }
    found
}

pub fn distinct(values: impl Iterator<Item = Scalar>) -> Vec<Scalar> {
    let mut values: Vec<Scalar> = values.collect();
    values.sort();
    values.dedup();
    values
}

pub fn is_within(value: &Scalar, range: &Range) -> bool {
    range.from.as_ref().is_none_or(|from| from <= value)
        && range.to.as_ref().is_none_or(|to| value < to)
}

/// A value, or the lack of one, wrapped so that the derived order is the one asked for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OrderedValue<T = Scalar> {
    NullFirst,
    Ascending(T),
    Descending(Reverse<T>),
    NullLast,
}

impl<T> OrderedValue<T> {
    pub fn new(value: Option<T>, descending: bool, nulls: Nulls) -> Self {
        match (value, descending, nulls) {
            (Some(value), false, _) => OrderedValue::Ascending(value),
            (Some(value), true, _) => OrderedValue::Descending(Reverse(value)),
            (None, _, Nulls::First) => OrderedValue::NullFirst,
            (None, _, Nulls::Last) => OrderedValue::NullLast,
        }
    }

    pub fn value(&self) -> Option<&T> {
        match self {
            OrderedValue::Ascending(value) | OrderedValue::Descending(Reverse(value)) => {
                Some(value)
            }
            OrderedValue::NullFirst | OrderedValue::NullLast => None,
        }
    }
}
