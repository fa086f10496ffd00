//! What one transaction has done to one table.
//!
//! It is a list of changes in the order they were made, each of which makes a version or ends one;
//! an update does both. Rolling back pops the list. Two maps lay it over the committed rows: the
//! latest version made for each key, and the committed versions that were ended.

use std::collections::BTreeMap;
use std::ops::Bound;

use foldhash::HashMap;
use snapdex_schema::Key;

use crate::row::{Slot, Source};
use crate::{Row, Version};

/// An entry, and its share of the maps here and of the table of locks.
const CHANGE_OVERHEAD_BYTES: usize = 192;

/// A statement's number within its transaction. Numbers are not reused after a rollback.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Command(pub u32);

/// One of a transaction's changes.
#[derive(Clone, Debug)]
pub struct Change {
    /// The statement that made it.
    pub command: Command,
    /// Whether the version begins or ends.
    pub kind: ChangeKind,
    /// The version's values.
    pub row: Row,
}

/// What a [`Change`] does to its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    /// An insertion, or the second half of an update.
    Made,
    /// A deletion, or the first half of an update.
    Ended,
}

struct Entry {
    command: Command,
    row: Row,
    effect: Effect,
}

enum Effect {
    Made {
        /// The change that made the version before, for the same key.
        previous: Option<usize>,
        /// The slot of the committed row that this is an update of, however many times over.
        origin: Option<Slot>,
        ended: Option<Command>,
    },
    Ended(Source),
}

pub(crate) struct Overlay {
    key_column: usize,
    entries: Vec<Entry>,
    latest: BTreeMap<Key, usize>,
    hidden: HashMap<Slot, Command>,
    /// Of the rows that it has made. Those that it has ended are the table's.
    made_bytes: usize,
}

impl Overlay {
    pub fn new(key_column: usize) -> Overlay {
        let (entries, latest, hidden) = Default::default();
        Overlay { key_column, entries, latest, hidden, made_bytes: 0 }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// About how much memory it takes, with the locks on its rows.
    pub fn size_bytes(&self) -> usize {
        self.made_bytes + self.entries.len() * CHANGE_OVERHEAD_BYTES
    }

    pub fn last_command(&self) -> Option<Command> {
        self.entries.last().map(|entry| entry.command)
    }

    pub fn changes(&self, from: usize) -> impl Iterator<Item = Change> {
        self.entries.iter().skip(from).map(|Entry { command, row, effect }| {
            let made = matches!(effect, Effect::Made { .. });
            let kind = if made { ChangeKind::Made } else { ChangeKind::Ended };
            Change { command: *command, kind, row: row.clone() }
        })
    }

    /// Adds a version, as an update of `replaces` or as a new row.
    pub fn make(&mut self, command: Command, key: Key, row: Row, replaces: Option<Source>) {
        let origin = replaces.and_then(|source| match source {
            Source::Committed(slot, _) => Some(slot),
            Source::Own(at) => match self.entries.get(at)?.effect {
                Effect::Made { origin, .. } => origin,
                Effect::Ended(_) => None,
            },
        });
        let previous = self.latest.insert(key, self.entries.len());
        let effect = Effect::Made { previous, origin, ended: None };
        self.made_bytes += row.size_bytes();
        self.entries.push(Entry { command, row, effect });
    }

    pub fn end(&mut self, command: Command, version: &Version) {
        self.set_ended(version.source, Some(command));
        let effect = Effect::Ended(version.source);
        self.entries.push(Entry { command, row: version.row.clone(), effect });
    }

    /// Undoes `command` and all after it.
    pub fn roll_back(&mut self, command: Command) {
        while let Some(entry) = self.entries.pop_if(|entry| entry.command >= command) {
            match entry.effect {
                Effect::Ended(source) => self.set_ended(source, None),
                Effect::Made { previous, .. } => {
                    self.made_bytes -= entry.row.size_bytes();
                    let key = entry.row.key(self.key_column);
                    match previous {
                        Some(previous) => self.latest.insert(key, previous),
                        None => self.latest.remove(&key),
                    };
                }
            }
        }
    }

    /// The command that ended a version.
    pub fn ended(&self, source: Source) -> Option<Command> {
        match source {
            Source::Committed(slot, _) => self.hidden.get(&slot).copied(),
            Source::Own(at) => match self.entries.get(at)?.effect {
                Effect::Made { ended, .. } => ended,
                Effect::Ended(_) => None,
            },
        }
    }

    /// The version made by change `at`, if `reader` sees it. A command does not see itself.
    pub fn visible(&self, at: usize, reader: Command) -> Option<Version> {
        let entry = self.entries.get(at).filter(|entry| entry.command < reader)?;
        let Effect::Made { ended, .. } = entry.effect else { return None };
        let version = || Version { row: entry.row.clone(), source: Source::Own(at) };
        ended.is_none_or(|ended| ended >= reader).then(version)
    }

    /// The transaction's own version of `key`, as `reader` sees it.
    pub fn get(&self, key: &Key, reader: Command) -> Option<Version> {
        let mut at = *self.latest.get(key)?;
        while self.entries[at].command >= reader {
            let Effect::Made { previous, .. } = self.entries[at].effect else { return None };
            at = previous?;
        }
        self.visible(at, reader)
    }

    pub fn keys(
        &self,
        low: Bound<&Key>,
        high: Bound<&Key>,
    ) -> impl DoubleEndedIterator<Item = &Key> {
        self.latest.range((low, high)).map(|(key, _)| key)
    }

    /// The versions that were made and not ended, each with the slot of the row that it updates.
    pub fn survivors(&self) -> impl Iterator<Item = (&Row, Option<Slot>)> {
        self.entries.iter().filter_map(|entry| match entry.effect {
            Effect::Made { origin, ended: None, .. } => Some((&entry.row, origin)),
            _ => None,
        })
    }

    /// The committed versions that were ended.
    pub fn casualties(&self) -> impl Iterator<Item = (&Row, Slot)> {
        self.entries.iter().filter_map(|entry| match entry.effect {
            Effect::Ended(Source::Committed(slot, _)) => Some((&entry.row, slot)),
            _ => None,
        })
    }

    fn set_ended(&mut self, source: Source, command: Option<Command>) {
        match (source, command) {
            (Source::Committed(slot, _), Some(command)) => _ = self.hidden.insert(slot, command),
            (Source::Committed(slot, _), None) => _ = self.hidden.remove(&slot),
            (Source::Own(at), _) => {
                if let Some(Entry { effect: Effect::Made { ended, .. }, .. }) =
                    self.entries.get_mut(at)
                {
                    *ended = command;
                }
            }
        }
    }
}
