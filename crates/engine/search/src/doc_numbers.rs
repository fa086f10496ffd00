//! Reads all of each doc's numbers in a field, whether that has one in a row or several.

use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, NumberLists, NumericColumn, PartReader};

use crate::deadline::Deadline;

/// One field of one part.
#[derive(Clone, Copy)]
#[allow(clippy::large_enum_variant, reason = "a box would be allocated for each block")]
pub(crate) enum DocNumbers<'a> {
    Single(NumericColumn<'a>),
    Lists(NumberLists<'a>, &'a Deadline),
}

impl<'a> DocNumbers<'a> {
    pub fn open(reader: &'a PartReader<'a>, field: FieldId, deadline: &'a Deadline) -> Self {
        match reader.number_lists(field) {
            Some(lists) => DocNumbers::Lists(lists, deadline),
            None => DocNumbers::Single(reader.numbers(field)),
        }
    }

    /// Calls `each` with the ascending numbers of every doc in turn.
    #[inline]
    pub fn for_each(&self, docs: &[Doc], mut each: impl FnMut(&[i128])) -> Result<()> {
        match self {
            DocNumbers::Lists(lists, deadline) => {
                let mut numbers = Vec::new();
                for &doc in docs {
                    lists.read(doc, &mut numbers)?;
                    deadline.spend(numbers.len())?;
                    each(&numbers);
                }
            }
            DocNumbers::Single(column) if column.is_narrow() => {
                let mut numbers = Vec::new();
                let mut present = Vec::new();
                column.gather(docs, &mut numbers)?;
                if !column.is_full() {
                    column.gather_present(docs, &mut present)?;
                }
                for (row, number) in numbers.into_iter().enumerate() {
                    each((present.get(row) != Some(&0)).then_some(number.into()).as_slice());
                }
            }
            DocNumbers::Single(column) => {
                for &doc in docs {
                    each(column.get(doc)?.as_slice());
                }
            }
        }
        Ok(())
    }
}
