//! What a doc is sorted by, whatever the type of the sort key.

use std::borrow::Cow;

use snapdex_query::Scalar;

use crate::ordered_key::{DecodedValue, number_of, number_of_double};

/// The value that a doc is sorted by. A number is what a column holds, so it may stand for a
/// double.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) enum SortValue<'a> {
    Null,
    Number(i128),
    Text(Cow<'a, [u8]>),
}

impl<'a> SortValue<'a> {
    /// A value of a request, where `None` is NULL.
    pub fn of_scalar(scalar: Option<&'a Scalar>) -> Self {
        match scalar {
            None => SortValue::Null,
            Some(Scalar::Text(text)) => SortValue::Text(text.as_bytes().into()),
            Some(number) => SortValue::Number(number_of(number)),
        }
    }

    pub fn of_score(score: f32) -> Self {
        SortValue::Number(number_of_double(score.into()))
    }

    pub fn of_decoded(value: DecodedValue) -> Self {
        match value {
            DecodedValue::Null => SortValue::Null,
            DecodedValue::Number(number) => SortValue::Number(number),
            DecodedValue::Text(text) => SortValue::Text(text.into_bytes().into()),
        }
    }

    pub fn borrowed(&self) -> SortValue<'_> {
        match self {
            SortValue::Text(text) => SortValue::Text(Cow::Borrowed(text)),
            SortValue::Null | SortValue::Number(_) => self.clone(),
        }
    }
}
