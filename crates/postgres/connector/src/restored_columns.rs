//! Finds a definition's columns in a table that has been restored from a dump, or upgraded.
//!
//! A table that is made anew *takes an index over*. The columns that it had then must have the recorded
//! names, [marks](snapdex_relay::column_marks) and order.
//!
//! A definition that has come in the same dump as its table was that very table's. The dump has only
//! renumbered the columns, and their recorded names may be from before a renaming that we had yet to see.
//! So they go by their order, which their marks must confirm.
//!
//! The definitions in an earlier release's dump have only names, which were recorded shortly before it
//! unless the connector was down. Columns may have been renamed, dropped or added in between. A column that
//! was renamed looks just like one that was dropped while another was added, and to guess could expose
//! that other.

use snapdex_relay::column_marks::{Difference, MarkedColumn, have_same_order, match_columns};

use crate::definition::Definition;

/// How PostgreSQL's name for a dropped column begins.
const DROPPED: &str = "........pg.dropped.";
/// How `snapdex.column_marks` begins what it records of any other.
const MARK: &str = "........snapdex.mark.";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restored {
    /// Its place among the table's columns.
    At(usize),
    Dropped,
    Doubtful(Difference),
}

/// A row of `snapdex.takeovers`.
#[derive(Clone)]
pub struct Takeover {
    pub origin: String,
    pub columns: Vec<String>,
}

/// A column as `snapdex.column_marks` has recorded it, in any release.
#[derive(Default)]
struct RecordedColumn<'a> {
    mark: Option<u64>,
    is_in_key: bool,
    name: Option<&'a str>,
}

impl RecordedColumn<'_> {
    fn parse(text: &str) -> RecordedColumn<'_> {
        let Some(rest) = text.strip_prefix(MARK) else { return RecordedColumn::default() };
        let mut parts = rest.splitn(3, ' ');
        RecordedColumn {
            mark: parts.next().and_then(|it| it.parse().ok()),
            is_in_key: parts.next() == Some("key"),
            name: parts.next(),
        }
    }
}

fn marked_column(text: &str) -> MarkedColumn {
    let RecordedColumn { mark, name, .. } = RecordedColumn::parse(text);
    (name.unwrap_or_default().into(), mark)
}

/// What has become of each `recorded` column in its own table, which now has these `snapdex.column_marks`
/// and may have been through a dump. The places leave dropped columns out.
pub fn find_by_order(recorded: &[String], present: &[String]) -> Vec<Restored> {
    let present = present.iter().filter(|it| !it.starts_with(DROPPED));
    let found = Vec::from_iter(present.map(|it| marked_column(it)));
    let marked = Vec::from_iter(recorded.iter().map(|it| marked_column(it)));
    let is_in_order = have_same_order(&marked, &found);
    // A missing column may be any that the record does not know.
    let knows_all = found.iter().all(|it| it.1.is_some() && marked.iter().any(|own| own.1 == it.1));
    let find = |(text, (_, mark)): (&String, &MarkedColumn)| match found
        .iter()
        .position(|it| mark.is_some() && it.1 == *mark)
    {
        Some(place) if is_in_order => Restored::At(place),
        Some(_) => Restored::Doubtful(Difference::OtherPlace),
        None if knows_all || text.starts_with(DROPPED) => Restored::Dropped,
        None if mark.is_none() => Restored::Doubtful(Difference::Unrecorded),
        None => Restored::Doubtful(Difference::OtherMark),
    };
    recorded.iter().zip(&marked).map(find).collect()
}

impl Definition {
    pub fn has_marks(&self) -> bool {
        self.present_columns.iter().any(|it| it.starts_with(MARK))
    }

    /// Whether the column with this index was in the key, as far as that was recorded.
    pub fn had_in_key(&self, index: usize) -> bool {
        self.present_columns.get(index).is_some_and(|it| RecordedColumn::parse(it).is_in_key)
    }

    /// The name that the column with this index last had. An earlier release recorded none beside a mark,
    /// so it is then the body's.
    pub fn last_name(&self, index: usize) -> Option<&str> {
        let recorded = RecordedColumn::parse(self.present_columns.get(index)?).name;
        recorded.or_else(|| self.columns.get(index)?.as_deref())
    }

    /// What has become of each of its columns in a table that has taken it over. `since` says the same of
    /// the columns that this table had then.
    pub fn find_after(&self, takeover: &Takeover, since: &[Restored]) -> Vec<Restored> {
        let found = Vec::from_iter(takeover.columns.iter().map(|it| marked_column(it)));
        let recorded = self.present_columns.iter().enumerate().map(|(index, text)| {
            (self.last_name(index).unwrap_or(DROPPED).to_owned(), RecordedColumn::parse(text).mark)
        });
        let places = match_columns(&Vec::from_iter(recorded), &found);
        let find = |(text, place): (&String, Result<usize, _>)| match place {
            _ if text.starts_with(DROPPED) => Restored::Dropped,
            Ok(place) => since[place],
            Err(difference) => Restored::Doubtful(difference),
        };
        self.present_columns.iter().zip(places).map(find).collect()
    }

    /// The same for one that has no marks, and has come in one dump with a table whose columns have these
    /// `names`.
    pub fn find_by_names(
        &self,
        names: &[&str],
        may_be_swapped: impl Fn(&str, &str) -> bool,
    ) -> Vec<Restored> {
        let mut recorded = Vec::from_iter(self.present_columns.iter().map(String::as_str));
        if !self.is_accepted {
            drop_replaced(&mut recorded, names, may_be_swapped);
        }
        let is_replaced = self.present_columns.iter().zip(&recorded).map(|(was, is)| was != is);
        let found = find(&recorded, names).into_iter().zip(is_replaced);
        found.map(|(it, is_replaced)| if is_replaced { UNRECORDED } else { it }).collect()
    }
}

const UNRECORDED: Restored = Restored::Doubtful(Difference::Unrecorded);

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
            false => UNRECORDED,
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
            (&["id", "renamed", "b"], [UNRECORDED, At(2)]),
            (&["id", "a", "renamed", "b"], [At(1), UNRECORDED]),
            (&["id", "b", "a"], [UNRECORDED; 2]),
        ] {
            let found = find(&["id", "........pg.dropped.2........", "a", "b"], names);
            assert_eq!(found, [[At(0), Dropped], expected].concat(), "{names:?}");
        }
    }
}
