//! The changes of writers whose outcome is not known yet.
//!
//! A version's row goes into the tail at once, where no view shows it. Only a few bytes per change
//! are stored here, so a transaction of millions of rows is sealed and merged like any other data
//! while it runs. An abort only has to remove the writer from here. Nothing refers to its versions
//! after that, and the next seal or merge omits them.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Command, Stamp, Writer};
use snapdex_schema::Key;
use snapdex_segment::Doc;

use crate::shared_list::SharedAppendOnlyList;

/// The unresolved changes that one part holds, by writer. Clones share their contents.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UnresolvedChanges(OrdMap<Writer, Arc<WriterChanges>>);

/// One writer's changes, in the order of the stream.
#[derive(Clone, Default, Serialize, Deserialize)]
struct WriterChanges {
    list: SharedAppendOnlyList<(Command, PendingChange)>,
    versions: u64,
}

/// A change that waits for its writer's outcome.
#[derive(Clone, Serialize, Deserialize)]
pub enum PendingChange {
    /// A version, in the part that holds this change.
    Version(Doc),
    /// A side record.
    SideRecord(Key),
}

impl UnresolvedChanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, writer: Writer) -> bool {
        self.0.contains_key(&writer)
    }

    pub fn writers(&self) -> impl Iterator<Item = Writer> {
        self.0.keys().copied()
    }

    /// The changes of `writer`, newest first.
    pub fn of(&self, writer: Writer) -> impl Iterator<Item = &(Command, PendingChange)> {
        self.0.get(&writer).into_iter().flat_map(|changes| changes.list.iter_back())
    }

    /// Like the previous function, oldest first.
    pub fn oldest_first(&self, writer: Writer) -> impl Iterator<Item = &(Command, PendingChange)> {
        self.0.get(&writer).into_iter().flat_map(|changes| changes.list.iter())
    }

    /// How many changes `writer` has.
    pub fn count_of(&self, writer: Writer) -> usize {
        self.0.get(&writer).map_or(0, |changes| changes.list.len())
    }

    /// Every change, each writer's oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (Stamp, &PendingChange)> {
        self.0.iter().flat_map(|(&writer, changes)| {
            let list = changes.list.iter();
            list.map(move |&(command, ref change)| (Stamp { writer, command }, change))
        })
    }

    /// Every version.
    pub fn docs(&self) -> impl Iterator<Item = Doc> {
        self.iter().filter_map(|(_, change)| match change {
            PendingChange::Version(doc) => Some(*doc),
            PendingChange::SideRecord(_) => None,
        })
    }

    pub fn versions(&self) -> u64 {
        self.0.values().map(|changes| changes.versions).sum()
    }

    pub fn side_records(&self) -> u64 {
        let changes: u64 = self.0.values().map(|changes| changes.list.len() as u64).sum();
        changes.saturating_sub(self.versions())
    }

    pub fn push(&mut self, stamp: Stamp, change: PendingChange) {
        let changes = Arc::make_mut(self.0.entry(stamp.writer).or_default());
        changes.versions += u64::from(matches!(change, PendingChange::Version(_)));
        changes.list.push_back((stamp.command, change));
    }

    pub fn forget(&mut self, writer: Writer) {
        self.0.remove(&writer);
    }

    /// Forgets every writer that `keep` rejects.
    pub fn retain(&mut self, keep: impl Fn(Writer) -> bool) {
        let gone: Vec<Writer> = self.writers().filter(|&writer| !keep(writer)).collect();
        gone.into_iter().for_each(|writer| self.forget(writer));
    }
}
