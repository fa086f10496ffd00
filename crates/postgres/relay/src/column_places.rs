//! Whether the names of a restored table's columns still mean the columns that they did.
//!
//! This is only for definitions that have no [marks](crate::column_marks): those of views, and those in
//! the dumps of earlier releases.
//!
//! Such a dump has only the columns' names and their order. If it is from before a mapped column took
//! another's name, that name means the other column, which may never have been meant for the index.
//! PostgreSQL never reorders columns, so their places show this. A name is trusted only if the columns
//! on either side fit better around its place than around any other.
//!
//! A restored table has forgotten its dropped columns, so the next dump can seem to fit when it does not.
//! A name is therefore also doubted if the dump has another that its column has had, unless all the
//! columns are just as they last were.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// How PostgreSQL's name for a dropped column begins.
pub const DROPPED: &str = "........pg.dropped.";

/// A renaming of a column that an index read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rename {
    /// The former and the new name.
    pub names: [String; 2],
    /// The column's index from 0, counting dropped columns, unless a restore has moved or renamed it since.
    pub place: Option<u16>,
}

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
        // A retired column's names say nothing about the one that has succeeded it.
        let may_be_own = |it: &&Rename| {
            it.place.map(usize::from) == Some(at)
                || !is_in_place(it, renames, |place| recorded.get(usize::from(place)).cloned())
        };
        let own = Vec::from_iter(renames.iter().filter(may_be_own).cloned());
        if !is_unchanged && all_names(name, &own).into_iter().any(is_rival) {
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

/// What is kept of `renames` once the index has been built. `name_at` gives the name of the column at a
/// place, unless that has been dropped.
pub fn renames_after_build(
    renames: &[Rename],
    is_restored: bool,
    name_at: impl Fn(u16) -> Option<String>,
) -> Vec<Rename> {
    let keep = |it: &Rename| {
        if is_restored {
            let place = it.place.filter(|_| is_in_place(it, renames, &name_at));
            return Some(Rename { place, ..it.clone() });
        }
        // A column that is not mapped now may be mapped again.
        it.place.is_none_or(|place| name_at(place).is_some()).then(|| it.clone())
    };
    renames.iter().filter_map(keep).collect()
}

/// Whether the column is still where it was renamed, with the last name that it was given.
fn is_in_place(
    rename: &Rename,
    renames: &[Rename],
    name_at: impl Fn(u16) -> Option<String>,
) -> bool {
    let last = renames.iter().rfind(|it| it.place == rename.place);
    last.zip(rename.place.and_then(name_at)).is_some_and(|(last, name)| last.names[1] == name)
}

/// All the names that a column may have had. A restore can undo a rename, so each counts both ways.
fn all_names<'a>(name: &'a str, renames: &'a [Rename]) -> BTreeSet<&'a str> {
    let mut names = BTreeSet::from([name]);
    let pairs = renames.iter().map(|it| &it.names);
    while let Some(pair) = pairs.clone().find(|[a, b]| names.contains(&**a) != names.contains(&**b))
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

    fn rename(from: &str, to: &str, place: impl Into<Option<u16>>) -> Rename {
        Rename { names: [from, to].map(String::from), place: place.into() }
    }

    #[test]
    fn a_dump_with_the_same_names_is_doubted_if_they_may_have_moved_along() {
        let recorded = ["id", DROPPED, "note", "public"].map(String::from);
        let doubtful = |renames| doubtful_columns(&recorded, renames, &["id", "note", "public"]);
        assert_eq!(doubtful(&[]), ["note"]);
        assert_eq!(doubtful(&[rename("public", "note", 2)]), ["note"]);
    }

    #[test]
    fn a_build_forgets_dropped_columns_and_marks_moved_ones() {
        let renames = [rename("a", "b", 1), rename("b", "c", 1), rename("x", "y", 2)];
        let read = |place| (place == 1).then(|| "c".to_owned());
        assert_eq!(renames_after_build(&renames, false, read), renames[..2]);
        let restored = renames_after_build(&renames, true, read);
        assert_eq!(restored, [&renames[..2], &[rename("x", "y", None)]].concat());
        assert_eq!(renames_after_build(&restored, false, read), restored);
    }

    #[test]
    fn a_name_is_doubted_if_another_of_its_columns_names_is_in_a_table_that_differs() {
        let renames = [rename("public", "next", 1), rename("next", "note", 1)];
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
