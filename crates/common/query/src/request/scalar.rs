//! Values as a request names them: in their field's own type, so that comparing never rounds.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

/// One value of a field. Those of one field are all of the same variant.
#[derive(Clone, Debug)]
pub enum Scalar {
    /// A `long` or `integer`; a `scaled_float` in units of its last digit; a `date` in
    /// microseconds; a `boolean` as 0 or 1. It may lie beyond what the field can hold.
    Int(i128),
    /// A `double`, made by [`Scalar::double`]. NaN equals itself and is above infinity.
    Double(f64),
    /// A `keyword`, or one word of a `text`. These order bytewise.
    Text(String),
}

/// A half-open range of values. Every kind of bound is converted to this form.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Range {
    /// The least value inside, if there is a lower bound.
    pub from: Option<Scalar>,
    /// The least value above, if there is an upper bound. It may be at or below `from`.
    pub to: Option<Scalar>,
}

impl Range {
    /// Whether a value is inside.
    pub fn contains(&self, value: &Scalar) -> bool {
        self.from.as_ref().is_none_or(|from| from <= value)
            && self.to.as_ref().is_none_or(|to| value < to)
    }
}

impl Scalar {
    /// A double with only one zero and one NaN, both positive, as PostgreSQL compares them.
    pub fn double(value: f64) -> Scalar {
        Scalar::Double(if value.is_nan() { f64::NAN.abs() } else { value + 0.0 })
    }

    fn variant(&self) -> u8 {
        match self {
            Scalar::Int(_) => 0,
            Scalar::Double(_) => 1,
            Scalar::Text(_) => 2,
        }
    }
}

impl Ord for Scalar {
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Scalar::Int(a), Scalar::Int(b)) => a.cmp(b),
            (Scalar::Double(a), Scalar::Double(b)) => a.total_cmp(b),
            (Scalar::Text(a), Scalar::Text(b)) => a.cmp(b),
            _ => self.variant().cmp(&other.variant()),
        }
    }
}

impl PartialOrd for Scalar {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Scalar {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Scalar {}

impl Hash for Scalar {
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Scalar::Int(value) => value.hash(state),
            Scalar::Double(value) => value.to_bits().hash(state),
            Scalar::Text(value) => value.hash(state),
        }
    }
}

/// The least text above all that start with `prefix`. UTF-8 sorts as its characters do.
pub fn past_prefix(prefix: &str) -> Option<String> {
    let mut text = prefix.trim_end_matches(char::MAX).to_owned();
    let last = text.pop()?;
    text.push((last..=char::MAX).nth(1)?);
    Some(text)
}
