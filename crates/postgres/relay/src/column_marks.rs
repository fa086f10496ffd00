//! The identity of a column, which a dump carries with it.
//!
//! A dump renumbers a table's columns, and may be from before they swapped names or replaced each other.
//! So each column of an indexed table gets a *mark*: a random number, kept in an option that `ANALYZE`
//! never reads for that kind of table. It stays with the column through `RENAME` and `ALTER TYPE`.
//!
//! A mark may forbid, but never redirect. A table that is made anew takes an index over only if the
//! columns that the index reads have the recorded names, marks and order. Otherwise the index needs a body.
//!
//! - A mark is drawn at random, so no restore can take a counter back and have one used twice.
//! - It is written once. A dump sets marks by name, even on a table that it has failed to replace, so
//!   any change to one is undone.
//! - A missing mark matches nothing, and nor does one that two columns have.
//!
//! A mark does not say that its column is mapped, so none ever has to be taken away. The connector
//! draws and reads them in `column_marks.sql`.

use std::collections::BTreeMap;
use std::ops::Range;

use snapdex_schema::{Error, ErrorKind};

/// The numbers of 15 digits. Nobody sets one as an estimate, and a double holds each exactly.
const MARKS: Range<u64> = 100_000_000_000_000..1_000_000_000_000_000;

/// The marks of some columns, by their names.
pub type ColumnMarks = BTreeMap<String, u64>;

/// A column's name, and its mark if it has one.
pub type MarkedColumn = (String, Option<u64>);

/// Why a column of a restored table cannot pass for one that an index read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Difference {
    /// No column has its name.
    Missing,
    /// It had no mark when it was recorded.
    Unrecorded,
    /// The one with its name has no mark.
    Unmarked,
    /// That one has another mark.
    OtherMark,
    /// The columns are in another order.
    OtherPlace,
}

/// The option that holds the marks of a table's columns.
pub fn option_name(is_partitioned: bool) -> &'static str {
    if is_partitioned { "n_distinct" } else { "n_distinct_inherited" }
}

/// The mark for 64 random bits.
pub fn new_mark(random: u64) -> u64 {
    MARKS.start + random % (MARKS.end - MARKS.start)
}

/// The mark that a value of that option is, unless it is an estimate.
pub fn parse_mark(value: &str) -> Option<u64> {
    value.parse().ok().filter(|it| MARKS.contains(it))
}

/// Takes the marks from the columns that share one.
pub fn forget_shared_marks(columns: &mut [MarkedColumn]) {
    let mut holders = BTreeMap::<Option<u64>, usize>::new();
    columns.iter().for_each(|(_, mark)| *holders.entry(*mark).or_default() += 1);
    columns.iter_mut().filter(|(_, mark)| holders[mark] > 1).for_each(|(_, mark)| *mark = None);
}

/// Whether the marks that both lists have are in the same order. PostgreSQL never reorders columns, so
/// otherwise some have been moved.
pub fn have_same_order(recorded: &[MarkedColumn], found: &[MarkedColumn]) -> bool {
    let places = BTreeMap::from_iter(found.iter().map(|(_, mark)| mark).zip(0..));
    let marks = recorded.iter().map(|(_, mark)| mark).filter(|it| it.is_some());
    marks.filter_map(|mark| places.get(mark)).is_sorted()
}

/// The place of each `recorded` column among those `found` in a table that has been made anew. Both lists
/// are in their tables' order.
pub fn match_columns(
    recorded: &[MarkedColumn],
    found: &[MarkedColumn],
) -> Vec<Result<usize, Difference>> {
    let is_in_order = have_same_order(recorded, found);
    let find = |(name, mark): &MarkedColumn| {
        mark.ok_or(Difference::Unrecorded)?;
        let place = found.iter().position(|it| it.0 == *name).ok_or(Difference::Missing)?;
        match found[place].1 {
            None => Err(Difference::Unmarked),
            other if other != *mark => Err(Difference::OtherMark),
            _ if !is_in_order => Err(Difference::OtherPlace),
            _ => Ok(place),
        }
    };
    recorded.iter().map(find).collect()
}

impl Difference {
    /// The refusal to build an index that read this column.
    pub fn error(self, column: &str) -> Error {
        let difference = match self {
            Difference::Missing => "none has that name",
            Difference::Unrecorded => "the index has recorded no mark for it",
            Difference::Unmarked => "the one with that name has no mark of its own",
            Difference::OtherMark => "the one with that name has another mark",
            Difference::OtherPlace => "the columns are in another order",
        };
        restore_error(&format!("it is not certain which column was [{column}], since {difference}"))
    }
}

/// The refusal to build an index whose key would be a column that it has never shown.
pub fn other_key_error(column: &str) -> Error {
    restore_error(&format!("its key has the column [{column}], which the index never showed"))
}

/// The refusal to build a restored index from its stored body. It suggests no mapping, which could name
/// a private column.
pub fn restore_error(difference: &str) -> Error {
    ErrorKind::Invalid.because(format!(
        "the index's table or view has been restored, and {difference}; give snapdex.rebuild_index a \
         body with mappings"
    ))
}

#[cfg(test)]
mod tests {
    use super::Difference::*;
    use super::*;

    /// Each column is a letter, and a digit if it has a mark.
    fn columns(text: &str) -> Vec<MarkedColumn> {
        let column = |it: &str| (it[..1].to_owned(), it[1..].parse().ok());
        let mut columns = Vec::from_iter(text.split(' ').map(column));
        forget_shared_marks(&mut columns);
        columns
    }

    #[test]
    fn a_column_needs_its_name_its_mark_and_its_order() {
        for (recorded, found, expected) in [
            ("a1 b2", "a1 b2", Ok(0)),
            ("a1 b2", "x3 a1 y", Ok(1)),
            ("a1 b2", "x1 b2", Err(Missing)),
            ("a1 b2", "b1 a2", Err(OtherMark)),
            ("a1 b2", "b2 a1", Err(OtherPlace)),
            ("a1 b2", "a b2", Err(Unmarked)),
            ("a1 b2", "a1 b1", Err(Unmarked)),
            ("a b2", "a b2", Err(Unrecorded)),
        ] {
            let places = match_columns(&columns(recorded), &columns(found));
            assert_eq!(places[0], expected, "{recorded}: {found}");
        }
    }

    #[test]
    fn an_estimate_is_no_mark() {
        assert_eq!(["-1", "0.5", "5000000"].map(parse_mark), [None; 3]);
        for mark in [0, u64::MAX].map(new_mark) {
            assert_eq!(parse_mark(&mark.to_string()), Some(mark));
        }
    }
}
