//! Whether the searches and the queries at one snapshot mean the same tables, with the same policies.
//!
//! Neither a schema's renaming nor a role's grant locks a table, so either can commit between two of them.

use std::collections::BTreeSet;

use pgrx::pg_sys;

use super::TableId;
use super::plan_notes::PlanNote;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    /// The checksum of a qualified name, which means a table.
    Name(u32),
    /// A role and a table, which mean the checksum of some policies.
    Policies(u32, TableId),
}

#[derive(Default)]
pub(super) struct Meanings {
    read: BTreeSet<(Subject, u32)>,
    searched: BTreeSet<(Subject, u32)>,
}

impl Meanings {
    /// Takes in the notes of a query that the current role starts.
    pub fn add_query(&mut self, notes: &BTreeSet<PlanNote>) {
        self.read.extend(notes.iter().copied().filter_map(meaning));
    }

    /// Takes in the notes of the tables that the current role searches.
    pub fn add_search(&mut self, notes: Vec<PlanNote>) {
        self.searched.extend(notes.into_iter().filter_map(meaning));
    }

    pub fn differ(&self) -> bool {
        self.searched.iter().any(|&(subject, value)| {
            self.read.range((subject, 0)..=(subject, u32::MAX)).any(|it| it.1 != value)
        })
    }
}

fn meaning(note: PlanNote) -> Option<(Subject, u32)> {
    // SAFETY: it is this process's own variable.
    let role = || unsafe { pg_sys::GetUserId() }.to_u32();
    match note {
        PlanNote::Called(table, name) => Some((Subject::Name(name), table.0)),
        PlanNote::Policies(table, checksum) => Some((Subject::Policies(role(), table), checksum)),
        _ => None,
    }
}
