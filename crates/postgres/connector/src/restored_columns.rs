//! Finds a definition's columns in a table that has been restored from a dump, or upgraded.
//!
//! A dump keeps the columns' names and their order, but not their numbers. The names were recorded
//! shortly before it, unless the connector was down, so columns may have been renamed, dropped or added
//! in between. A column that was renamed looks just like one that was dropped while another was added,
//! and to guess could expose that other.

use crate::definition::Definition;

/// How PostgreSQL's name for a dropped column begins.
const DROPPED: &str = "........pg.dropped.";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restored {
    /// Its place among the table's columns.
    At(usize),
    Dropped,
    Doubtful,
}

impl Definition {
    /// What has become of each of its columns, in a table whose columns have these `names`.
    pub fn find_restored(&self, names: &[&str]) -> Vec<Restored> {
        find(&Vec::from_iter(self.present_columns.iter().map(String::as_str)), names)
    }
}

fn find(recorded: &[&str], names: &[&str]) -> Vec<Restored> {
    let mut next = 0;
    let mut found = Vec::new();
    for (at, name) in recorded.iter().enumerate() {
        let is_passed = names.get(next).is_none_or(|other| recorded[at + 1..].contains(other));
        if name.starts_with(DROPPED) || (is_passed && !names.contains(name)) {
            found.push(Restored::Dropped);
            continue;
        }
        found.push(match names.get(next) == Some(name) {
            true => Restored::At(next),
            false => Restored::Doubtful,
        });
        next += 1;
    }
    found
}

#[cfg(test)]
mod tests {
    use super::Restored::*;
    use super::*;

    #[test]
    fn a_column_is_known_only_by_both_its_name_and_its_place() {
        for (names, expected) in [
            (&["id", "a", "b", "later"][..], [At(1), At(2)]),
            (&["id", "b", "later"], [Dropped, At(1)]),
            (&["id", "a"], [At(1), Dropped]),
            (&["id", "renamed", "b"], [Doubtful, At(2)]),
            (&["id", "a", "renamed", "b"], [At(1), Doubtful]),
            (&["id", "b", "a"], [Doubtful, Doubtful]),
        ] {
            let found = find(&["id", "........pg.dropped.2........", "a", "b"], names);
            assert_eq!(found, [[At(0), Dropped], expected].concat(), "{names:?}");
        }
    }
}
