//! Whether the names of a restored table's columns still mean the columns that they did.
//!
//! A dump has only the columns' names and their order. If it is from before a mapped column took
//! another's name, that name means the other column, which may never have been meant for the index.
//! PostgreSQL never reorders columns, so their places show this. A name is trusted only if the columns
//! on either side fit better around its place than around any other.
//!
//! A restored table has forgotten its dropped columns, so the next dump can seem to fit when it does not.
//! A name is therefore also doubted if the dump has another that its column has had, unless all the
//! columns are just as they last were.

use std::collections::BTreeSet;

/// How PostgreSQL's name for a dropped column begins.
pub const DROPPED: &str = "........pg.dropped.";

/// The former and the new name of a column that an index read.
pub type Rename = [String; 2];

/// The cost of a column that has another name in the dump.
const RENAMED: usize = 1;
/// The cost of a column that only one side has, where no earlier state of the table explains that.
const UNEXPLAINED: usize = 2;

/// The `recorded` columns whose names may mean others among the `restored` ones. Both lists are in
/// the tables' order, and the first includes the dropped columns.
pub fn doubtful_columns<'a>(
    recorded: &'a [String],
    renames: &[Rename],
    restored: &[&str],
) -> Vec<&'a str> {
    let before = edit_distances(recorded.iter(), restored.iter().copied(), UNEXPLAINED);
    // The last columns may have been added since the dump.
    let after = edit_distances(recorded.iter().rev(), restored.iter().copied().rev(), 0);
    let is_unchanged = recorded.iter().filter(|it| !it.starts_with(DROPPED)).eq(restored);
    let is_doubtful = |&(at, name): &(usize, &String)| {
        let Some(named) = restored.iter().position(|it| it == name) else { return false };
        let is_rival = |other: &str| other != name && restored.contains(&other);
        if !is_unchanged && all_names(name, renames).into_iter().any(is_rival) {
            return true;
        }
        let cost = |place: usize| {
            before[at][place] + after[recorded.len() - 1 - at][restored.len() - 1 - place]
        };
        // Only columns that have been dropped since can have moved it.
        let first_place = recorded[..at].iter().filter(|it| !it.starts_with(DROPPED)).count();
        (first_place..=at).any(|place| match place < restored.len() {
            true => place != named && cost(place) <= cost(named),
            // It may be newer than the dump.
            false => before[..=at].iter().any(|it| it[restored.len()] < cost(named)),
        })
    };
    recorded.iter().enumerate().filter(is_doubtful).map(|(_, name)| name.as_str()).collect()
}

/// All the names that a column may have had. A restore can undo a rename, so each counts both ways.
fn all_names<'a>(name: &'a str, renames: &'a [Rename]) -> BTreeSet<&'a str> {
    let mut names = BTreeSet::from([name]);
    while let Some(pair) =
        renames.iter().find(|[a, b]| names.contains(&**a) != names.contains(&**b))
    {
        names.extend(pair.iter().map(String::as_str));
    }
    names
}

/// The edit distance between each beginning of one list and each of the other. Each of the first
/// recorded columns can be left out at `leading_cost`, and a dropped one fits any name or none.
fn edit_distances<'a>(
    recorded: impl Iterator<Item = &'a String>,
    restored: impl ExactSizeIterator<Item = &'a str> + Clone,
    leading_cost: usize,
) -> Vec<Vec<usize>> {
    let mut rows = vec![Vec::from_iter((0..=restored.len()).map(|it| it * UNEXPLAINED))];
    for (at, column) in recorded.enumerate() {
        let weight = usize::from(!column.starts_with(DROPPED));
        let above = &rows[at];
        let mut row = vec![above[0] + weight * leading_cost];
        for (place, name) in restored.clone().enumerate() {
            let paired = above[place] + weight * RENAMED * usize::from(column != name);
            row.push(
                paired.min(above[place + 1] + weight * UNEXPLAINED).min(row[place] + UNEXPLAINED),
            );
        }
        rows.push(row);
    }
    rows
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_doubted_if_another_of_its_columns_names_is_in_a_table_that_differs() {
        let renames = [["public", "next"], ["next", "note"]].map(|it| it.map(String::from));
        for (recorded, restored, expected) in [
            ("id note", "id note public", &["note"][..]),
            ("id public", "id note public", &["public"]),
            ("id public note next", "id public note", &["public", "note"]),
            ("id note", "id note later", &[]),
            ("id note public", "id note public", &[]),
        ] {
            let columns = Vec::from_iter(recorded.split(' ').map(String::from));
            let names = Vec::from_iter(restored.split(' '));
            assert_eq!(
                doubtful_columns(&columns, &renames, &names),
                expected,
                "{recorded}: {restored}"
            );
        }
    }

    #[test]
    fn a_name_is_doubted_only_where_another_column_may_have_had_it() {
        for (recorded, restored, is_doubtful) in [
            ("id note private", "id note private", false),
            ("id - note -", "id note", false),
            ("id note later", "id note", false),
            ("id note", "id note later", false),
            ("id - note", "id gone note", false),
            ("id renamed note", "id former note", false),
            ("id - note price", "id price note", false),
            ("id private note", "id note private", true),
            ("id note -", "id public note", true),
            ("id - note -", "id public note", true),
            ("id - price note", "id note price public", true),
            ("id private note", "id note", true),
        ] {
            let columns = Vec::from_iter(recorded.split(' ').map(|it| it.replace('-', DROPPED)));
            let doubtful = doubtful_columns(&columns, &[], &Vec::from_iter(restored.split(' ')));
            assert_eq!(doubtful.contains(&"note"), is_doubtful, "{recorded}: {restored}");
            assert!(!doubtful.contains(&"id"), "{recorded}: {restored}");
        }
    }
}
