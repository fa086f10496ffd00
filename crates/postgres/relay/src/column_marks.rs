//! The identity of a column, which a dump carries with it.
//!
//! A dump renumbers a table's columns, and may be from before they swapped names or replaced each other.
//! So each column of an indexed table gets a *mark*: a random number, kept in an option that `ANALYZE`
//! never reads for that kind of table. It stays with the column through `RENAME` and `ALTER TYPE`.
//!
//! A definition lists the marks of the columns that it reads, and finds them in a restored table by those
//! alone. Three rules keep it from showing any other column:
//!
//! - A mark is drawn at random, so no restore can take a counter back and have one used twice.
//! - It is never copied to another column. One that two columns have counts for neither.
//! - A definition that has marks never falls back on names. If one is missing, the index needs a body.
//!
//! A view's own columns cannot be marked. Its definition lists the marks of its tables' columns from
//! which the mapped ones are computed, and a restored view may compute them from no other.
//!
//! A mark does not say that its column is mapped, so none ever has to be taken away. The connector
//! draws and reads them in `column_marks.sql`.

use std::collections::BTreeMap;
use std::ops::Range;

use snapdex_schema::Result;

use crate::definition::{StoredDefinition, doubtful_column_error};

/// The numbers of 15 digits. Nobody sets one as an estimate, and a double holds each exactly.
const MARKS: Range<u64> = 100_000_000_000_000..1_000_000_000_000_000;

/// The marks of some columns, by their names.
pub type ColumnMarks = BTreeMap<String, u64>;

/// The option that holds the marks of a table's columns.
pub fn option_name(is_partitioned: bool) -> &'static str {
    if is_partitioned { "n_distinct" } else { "n_distinct_inherited" }
}

/// The mark for 64 random bits.
pub fn new_mark(random: u64) -> u64 {
    MARKS.start + random % (MARKS.end - MARKS.start)
}

/// A table's marks, given the columns that have the option, with its values.
pub fn parse_marks(options: impl Iterator<Item = (String, String)>) -> ColumnMarks {
    let mut columns = BTreeMap::<u64, Vec<String>>::new();
    for (name, value) in options {
        if let Some(mark) = value.parse().ok().filter(|it| MARKS.contains(it)) {
            columns.entry(mark).or_default().push(name);
        }
    }
    let unique = columns.into_iter().filter(|(_, names)| names.len() == 1);
    unique.map(|(mark, mut names)| (names.remove(0), mark)).collect()
}

impl StoredDefinition {
    /// Gives its columns, which had the `recorded` marks, the names that they have in a `restored` table.
    /// It returns the body that has those, and changes nothing if it fails.
    pub fn follow_marks(
        &mut self,
        body: &str,
        recorded: &ColumnMarks,
        restored: &ColumnMarks,
    ) -> Result<String> {
        let names = BTreeMap::from_iter(restored.iter().map(|(name, mark)| (mark, name.as_str())));
        let columns = self.columns.clone();
        let mut renamed = Vec::new();
        for column in &columns {
            let name = recorded.get(column).and_then(|mark| names.get(mark));
            renamed.push((column.as_str(), *name.ok_or_else(|| doubtful_column_error(column))?));
        }
        self.rename_columns(body, &renamed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::definition::{IndexName, Naming};

    const BODY: &str = r#"{"mappings":{"properties":{"note":{"type":"keyword"}}}}"#;

    fn marks(options: &[(&str, &str)]) -> ColumnMarks {
        parse_marks(options.iter().map(|&(name, value)| (name.into(), value.into())))
    }

    #[test]
    fn a_column_is_found_by_its_mark_and_never_by_its_name() {
        let [own, other] = &[0, u64::MAX].map(|it| new_mark(it).to_string());
        let follow = |restored: &[(&str, &str)]| {
            let mut definition = StoredDefinition {
                name: IndexName { text: "t".into(), naming: Naming::Table },
                aliases: Vec::new(),
                columns: vec!["note".into()],
                has_row_security: false,
            };
            let body = definition.follow_marks(BODY, &marks(&[("note", own)]), &marks(restored));
            body.ok().map(|_| definition.columns.concat())
        };
        assert_eq!(follow(&[("note", own)]).unwrap(), "note");
        assert_eq!(follow(&[("note", other), ("public", own)]).unwrap(), "public");
        assert_eq!(follow(&[("note", other)]), None);
        assert_eq!(follow(&[]), None);
        assert_eq!(follow(&[("note", own), ("copy", own)]), None);
    }

    #[test]
    fn an_estimate_is_no_mark() {
        assert!(marks(&[("a", "-1"), ("b", "0.5"), ("c", "5000000")]).is_empty());
    }
}
