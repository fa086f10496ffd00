//! Finds a definition's columns in a table that has been restored from a dump, or upgraded.
//!
//! A dump keeps the columns' [marks](snapdex_relay::column_marks), but not their numbers.
//!
//! The definitions in an earlier release's dump have only names, which were recorded shortly before it
//! unless the connector was down. Columns may have been renamed, dropped or added in between. A column that
//! was renamed looks just like one that was dropped while another was added, and to guess could expose
//! that other.

use snapdex_relay::column_places::{DROPPED, doubtful_columns};

use crate::definition::Definition;

/// How `snapdex.column_marks` begins each mark. It is all that an unmarked column has.
const MARK: &str = "........snapdex.mark.";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restored {
    /// Its place among the table's columns.
    At(usize),
    Dropped,
    Doubtful,
}

impl Definition {
    pub fn has_marks(&self) -> bool {
        self.present_columns.iter().any(|it| it.starts_with(MARK))
    }

    /// What has become of each of its columns, in a table that has these `snapdex.column_marks`.
    pub fn find_by_marks(&self, marks: &[String]) -> Vec<Restored> {
        let marks = Vec::from_iter(marks.iter().filter(|it| !it.starts_with(DROPPED)));
        // A missing column may be any that the definition does not know.
        let knows_all = marks.iter().all(|&it| it != MARK && self.present_columns.contains(it));
        let find = |recorded: &String| match marks.iter().position(|&it| it == recorded) {
            Some(place) if recorded != MARK => Restored::At(place),
            _ if knows_all || recorded.starts_with(DROPPED) => Restored::Dropped,
            _ => Restored::Doubtful,
        };
        self.present_columns.iter().map(find).collect()
    }

    /// The same for one that has no marks, in a table whose columns have these `names`.
    pub fn find_by_names(
        &self,
        names: &[&str],
        may_be_swapped: impl Fn(&str, &str) -> bool,
    ) -> Vec<Restored> {
        let mut recorded = Vec::from_iter(self.present_columns.iter().map(String::as_str));
        let doubtful = if self.is_accepted {
            // Its table alone may have been restored, from before the record.
            doubtful_columns(&self.present_columns, &self.renames, names)
        } else {
            drop_replaced(&mut recorded, names, may_be_swapped);
            let replaced = self.present_columns.iter().zip(&recorded).filter(|(was, is)| was != is);
            replaced.map(|(name, _)| name.as_str()).collect()
        };
        let found = find(&recorded, names).into_iter().zip(&self.present_columns);
        found
            .map(
                |(it, name)| {
                    if doubtful.contains(&name.as_str()) { Restored::Doubtful } else { it }
                },
            )
            .collect()
    }
}

/// Marks as dropped the columns whose names have moved to the end, as they do when a column is replaced.
/// A request of the first release may be far older than its dump, so that is common. But if two
/// names have changed places, those columns may have swapped them instead.
fn drop_replaced(
    recorded: &mut [&str],
    names: &[&str],
    may_be_swapped: impl Fn(&str, &str) -> bool,
) {
    let before = Vec::from_iter(recorded.iter().copied().filter(|it| names.contains(it)));
    let after = Vec::from_iter(names.iter().copied().filter(|it| before.contains(it)));
    let moved = Vec::from_iter(before.iter().zip(&after).filter(|(was, is)| was != is));
    if moved.iter().any(|&(was, is)| moved.contains(&(is, was)) && may_be_swapped(was, is)) {
        return;
    }
    let mut kept = after.iter().peekable();
    for name in recorded.iter_mut().filter(|it| names.contains(it)) {
        if kept.next_if(|it| *it == name).is_none() {
            *name = DROPPED;
        }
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
