//! A transaction's write set: its uncommitted changes to one table.
//!
//! The changes are listed in the order in which they were made. Each one creates a version or ends
//! one, and an update does both. A rollback pops changes off the list. Readers use two maps into
//! it: `latest` has the last version created for each key, and `hidden` has the committed versions
//! that were ended.

use std::collections::BTreeMap;
use std::ops::Bound;

use foldhash::HashMap;
use snapdex_schema::Key;

use crate::row::{RowSlot, VersionLocation, text_bytes};
use crate::{Row, Version};

/// The approximate memory for one change, including its entries in the maps and the lock table.
const CHANGE_OVERHEAD_BYTES: usize = 192;

/// A statement's number within its transaction. Numbers are not reused after a rollback.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommandId(pub u32);

/// One of a transaction's changes.
#[derive(Clone, Debug)]
pub struct RowChange {
    /// The statement that made it.
    pub command: CommandId,
    /// Whether the version begins or ends.
    pub kind: RowChangeKind,
    /// The version's values.
    pub row: Row,
}

/// What a [`RowChange`] does to its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowChangeKind {
    /// An insertion, or the second half of an update.
    Created,
    /// A deletion, or the first half of an update.
    Ended,
}

struct WriteSetEntry {
    command: CommandId,
    row: Row,
    effect: WriteEffect,
}

enum WriteEffect {
    Created {
        /// The index of the change that created the previous version of the same key.
        previous: Option<usize>,
        /// The slot of the committed row that this version replaces, directly or through other
        /// updates.
        origin: Option<RowSlot>,
        ended: Option<CommandId>,
    },
    Ended(VersionLocation),
}

pub(crate) struct WriteSet {
    key_column: usize,
    entries: Vec<WriteSetEntry>,
    latest: BTreeMap<Key, usize>,
    hidden: HashMap<RowSlot, CommandId>,
    /// The size of the rows that the transaction created. Rows that it ended belong to the table.
    created_bytes: usize,
    /// The total length of the text keys in `latest`.
    key_bytes: usize,
}

impl WriteSet {
    pub fn new(key_column: usize) -> WriteSet {
        WriteSet {
            key_column,
            entries: Vec::new(),
            latest: BTreeMap::new(),
            hidden: HashMap::default(),
            created_bytes: 0,
            key_bytes: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The approximate memory that the write set uses, including the locks on its rows.
    pub fn size_bytes(&self) -> usize {
        self.created_bytes + self.key_bytes + self.entries.len() * CHANGE_OVERHEAD_BYTES
    }

    pub fn created_bytes(&self) -> usize {
        self.created_bytes
    }

    pub fn last_command(&self) -> Option<CommandId> {
        self.entries.last().map(|entry| entry.command)
    }

    pub fn changes(&self, from: usize) -> impl Iterator<Item = RowChange> {
        self.entries.iter().skip(from).map(|WriteSetEntry { command, row, effect }| {
            let made = matches!(effect, WriteEffect::Created { .. });
            let kind = if made { RowChangeKind::Created } else { RowChangeKind::Ended };
            RowChange { command: *command, kind, row: row.clone() }
        })
    }

    /// Adds a version, as an update of `replaces` or as a new row.
    pub fn make(
        &mut self,
        command: CommandId,
        key: Key,
        row: Row,
        replaces: Option<VersionLocation>,
    ) {
        let origin = replaces.and_then(|location| match location {
            VersionLocation::Committed(slot, _) => Some(slot),
            VersionLocation::Own(at) => match self.entries.get(at)?.effect {
                WriteEffect::Created { origin, .. } => origin,
                WriteEffect::Ended(_) => None,
            },
        });
        debug_assert!(self.last_command() <= Some(command), "commands are out of order");
        let key_bytes = text_bytes(&key);
        let previous = self.latest.insert(key, self.entries.len());
        if previous.is_none() {
            self.key_bytes += key_bytes;
        }
        let effect = WriteEffect::Created { previous, origin, ended: None };
        self.created_bytes += row.size_bytes();
        self.entries.push(WriteSetEntry { command, row, effect });
    }

    pub fn end(&mut self, command: CommandId, version: &Version) {
        self.set_ended(version.location, Some(command));
        let effect = WriteEffect::Ended(version.location);
        self.entries.push(WriteSetEntry { command, row: version.row.clone(), effect });
    }

    /// Undoes `command` and all later commands.
    pub fn roll_back(&mut self, command: CommandId) {
        while let Some(entry) = self.entries.pop_if(|entry| entry.command >= command) {
            match entry.effect {
                WriteEffect::Ended(location) => self.set_ended(location, None),
                WriteEffect::Created { previous, .. } => {
                    self.created_bytes -= entry.row.size_bytes();
                    let key = entry.row.key(self.key_column);
                    match previous {
                        Some(previous) => self.latest.insert(key, previous),
                        None => {
                            self.key_bytes -= text_bytes(&key);
                            self.latest.remove(&key)
                        }
                    };
                }
            }
        }
    }

    /// The command that ended a version.
    pub fn ended(&self, location: VersionLocation) -> Option<CommandId> {
        match location {
            VersionLocation::Committed(slot, _) => self.hidden.get(&slot).copied(),
            VersionLocation::Own(at) => match self.entries.get(at)?.effect {
                WriteEffect::Created { ended, .. } => ended,
                WriteEffect::Ended(_) => None,
            },
        }
    }

    /// The version created by change number `at`, if the command `reader` sees it. A command does
    /// not see its own changes.
    pub fn visible(&self, at: usize, reader: CommandId) -> Option<Version> {
        let entry = self.entries.get(at).filter(|entry| entry.command < reader)?;
        let WriteEffect::Created { ended, .. } = entry.effect else { return None };
        let version = || Version { row: entry.row.clone(), location: VersionLocation::Own(at) };
        ended.is_none_or(|ended| ended >= reader).then(version)
    }

    /// The transaction's own version of `key`, as `reader` sees it.
    pub fn get(&self, key: &Key, reader: CommandId) -> Option<Version> {
        let mut at = *self.latest.get(key)?;
        while self.entries[at].command >= reader {
            let WriteEffect::Created { previous, .. } = self.entries[at].effect else {
                return None;
            };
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

    /// The versions that were created and not ended, each with the slot of the row that it updates.
    pub fn surviving_versions(&self) -> impl Iterator<Item = (&Row, Option<RowSlot>)> {
        self.entries.iter().filter_map(|entry| match entry.effect {
            WriteEffect::Created { origin, ended: None, .. } => Some((&entry.row, origin)),
            _ => None,
        })
    }

    /// The committed versions that were ended.
    pub fn ended_committed_versions(&self) -> impl Iterator<Item = (&Row, RowSlot)> {
        self.entries.iter().filter_map(|entry| match entry.effect {
            WriteEffect::Ended(VersionLocation::Committed(slot, _)) => Some((&entry.row, slot)),
            _ => None,
        })
    }

    fn set_ended(&mut self, location: VersionLocation, command: Option<CommandId>) {
        match (location, command) {
            (VersionLocation::Committed(slot, _), Some(command)) => {
                _ = self.hidden.insert(slot, command)
            }
            (VersionLocation::Committed(slot, _), None) => _ = self.hidden.remove(&slot),
            (VersionLocation::Own(at), _) => {
                if let Some(WriteSetEntry { effect: WriteEffect::Created { ended, .. }, .. }) =
                    self.entries.get_mut(at)
                {
                    *ended = command;
                }
            }
        }
    }
}
