//! The value that a row is sorted by, when it comes from the row's children.

use std::cell::RefCell;

use snapdex_query::{NestedSort, SortMode};
use snapdex_schema::{FieldType, Result};
use snapdex_segment::Doc;

use super::sort_mode::reduce;
use crate::doc_numbers::DocNumbers;
use crate::matching::{NestedFilter, QueryCompiler};

/// One sort key in one part.
pub(super) struct ChildValues<'a> {
    sort: &'a NestedSort,
    part: QueryCompiler<'a>,
    /// The filter, and the last row that it was asked about. It can only move forwards.
    filter: RefCell<Option<(NestedFilter<'a>, Doc)>>,
}

impl<'a> ChildValues<'a> {
    pub fn new(sort: &'a NestedSort, part: QueryCompiler<'a>) -> Self {
        ChildValues { sort, part, filter: RefCell::default() }
    }

    pub fn are_texts(&self) -> bool {
        self.kind() == FieldType::Keyword
    }

    /// The number of each row, if the field is not a keyword.
    pub fn numbers(&self, rows: &[Doc]) -> Result<Vec<Option<i128>>> {
        let column = DocNumbers::open(self.part.reader, self.sort.values.field, self.part.deadline);
        let mode = self.sort.mode;
        let mut reduced = vec![None; rows.len()];
        // The numbers so far of the row at one place.
        let mut pending = Vec::new();
        let mut pending_place = 0;
        let finish = |pending: &mut Vec<i128>| {
            pending.sort_unstable();
            reduce(pending.drain(..).as_slice(), mode, self.kind().is_double())
        };
        self.each_match(rows, |children, places, first| {
            let mut places = places.iter().map(|&place| first + place as usize);
            column.for_each(children, |numbers| {
                let place = places.next().expect("each child has a place");
                match (mode, numbers) {
                    (_, []) => {}
                    (SortMode::Min, &[least, ..]) => {
                        reduced[place] = Some(reduced[place].map_or(least, |it| least.min(it)))
                    }
                    (SortMode::Max, &[.., greatest]) => {
                        reduced[place] = reduced[place].max(Some(greatest))
                    }
                    (SortMode::Sum | SortMode::Avg | SortMode::Median, _) => {
                        if place != pending_place {
                            reduced[std::mem::replace(&mut pending_place, place)] =
                                finish(&mut pending);
                        }
                        pending.extend_from_slice(numbers);
                    }
                }
            })
        })?;
        if !pending.is_empty() {
            reduced[pending_place] = finish(&mut pending);
        }
        Ok(reduced)
    }

    /// The keyword of each row.
    pub fn texts(&self, rows: &[Doc]) -> Result<Vec<Option<&'a [u8]>>> {
        let keywords = self.part.reader.keywords(self.sort.values.field);
        let terms = self.part.reader.terms(self.sort.values.field);
        let by_largest = self.sort.mode == SortMode::Max;
        let mut chosen = vec![None; rows.len()];
        self.each_match(rows, |children, places, first| {
            for (&child, &place) in children.iter().zip(places) {
                let chosen = &mut chosen[first + place as usize];
                let mut count = 0;
                keywords.each(child, |ordinal| {
                    let text = terms.bytes(ordinal)?;
                    *chosen = chosen.filter(|&it| (it > text) == by_largest).or(Some(text));
                    count += 1;
                    Ok(())
                })?;
                self.part.deadline.spend(count)?;
            }
            Ok(())
        })?;
        Ok(chosen)
    }

    /// Visits blocks of the children that count. The rows may be in any order, so each child comes with
    /// the place of its row in an ascending run, and each block with the place where that run begins.
    fn each_match(
        &self,
        rows: &[Doc],
        mut each: impl FnMut(&[Doc], &[u32], usize) -> Result<()>,
    ) -> Result<()> {
        let mut first = 0;
        for run in rows.chunk_by(|a, b| a < b) {
            let mut filter = match self.filter.take() {
                Some((filter, last)) if last < run[0] => filter,
                _ => self.part.nested(self.sort.path, &self.sort.filter)?,
            };
            filter.each_match(run, self.part.deadline, |children, places| {
                each(children, places, first)
            })?;
            self.filter.replace(Some((filter, run[run.len() - 1])));
            first += run.len();
        }
        Ok(())
    }

    fn kind(&self) -> FieldType {
        self.part.mapping.field(self.sort.values.field).kind
    }
}
