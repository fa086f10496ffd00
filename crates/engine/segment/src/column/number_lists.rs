//! Fields in which a row has several numbers.
//!
//! They are stored as arrays of keywords, with each number packed into a term that orders as it does.
//! So a `term` or a `range` reads postings, and segments need no structure of their own for them. A
//! row's numbers are in ascending order, with their repeats.
//!
//! Any member of a JSON value might be an array, but few ever are. So a part in which no doc has two
//! numbers also keeps a plain [`NumericColumn`](super::NumericColumn), which is read in their place.

use snapdex_schema::Number;
use snapdex_schema::packing::{pack_integer, unpack_integer};

use super::keywords::KeywordColumn;
use super::numbers::number_of;
use crate::error::ReadError;
use crate::ids::Doc;
use crate::terms::TermDictionary;

/// One such field of one part. Its numbers are those of a [`NumericColumn`](super::NumericColumn),
/// except that −0 is stored as 0.
#[derive(Clone, Copy)]
pub struct NumberLists<'a> {
    pub(crate) keywords: KeywordColumn<'a>,
    pub(crate) terms: TermDictionary<'a>,
}

impl NumberLists<'_> {
    /// The term that stands for a number.
    pub fn term_of(number: i128) -> String {
        let mut term = String::new();
        pack_integer(number, &mut term);
        term
    }

    /// A number as it is stored.
    pub(crate) fn stored(number: &Number) -> i128 {
        match *number {
            Number::Double(double) => number_of(Number::Double(double + 0.0)),
            Number::Exact(exact) => exact,
        }
    }

    /// The array that stands for a row's numbers.
    pub(crate) fn terms_of(numbers: &[Number]) -> Vec<Option<String>> {
        let mut numbers: Vec<_> = numbers.iter().map(Self::stored).collect();
        numbers.sort_unstable();
        numbers.into_iter().map(|number| Some(Self::term_of(number))).collect()
    }

    /// Replaces `numbers` with the doc's.
    #[inline]
    pub fn read(&self, doc: Doc, numbers: &mut Vec<i128>) -> Result<(), ReadError> {
        numbers.clear();
        for element in self.keywords.elements(doc)? {
            numbers
                .extend(self.terms.with_bytes(element?.ordinal, |mut it| unpack_integer(&mut it))?);
        }
        Ok(())
    }
}
