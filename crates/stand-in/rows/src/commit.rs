//! Writing a commit's versions to the tables.
//!
//! The versions are stamped with a position that no snapshot has yet, and that position is
//! published last. So a commit can be written in small steps, between readers, and still become
//! visible atomically.
//!
//! A large commit can also be written between other *commits*, if its position is far enough ahead
//! to leave positions for them. They cannot change its rows, because its transaction still holds
//! the locks.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use snapdex_schema::Key;

use crate::catalogue::{Catalogue, CatalogueChange, FormerAttachment};
use crate::commit_record::CommitRecordOperation;
use crate::{CommitRecord, Database, Position, Result, Row, SqlState, Table};

/// This many changes are decoded before any is written. In the worst case, readers sleep while all
/// of them are written.
const CHANGES_PER_FLUSH: usize = 64;
/// This many changes are written so quickly that readers only spin on the latch.
const CHANGES_PER_HOLD: usize = 4;
/// Writing to this many secondary indexes, or this many bytes, costs about as much as a plain change.
const INDEXES_PER_CHANGE: usize = 4;
const BYTES_PER_CHANGE: usize = 4096;

/// Estimates the work of writing `changes` of `bytes` in all to `table`. The unit is a change of a
/// short row in a table with few indexes.
pub(crate) fn write_cost(table: Option<&Table>, changes: usize, bytes: usize) -> usize {
    // Several indexes on one column share their entries.
    let indexes = table.map_or(0, |it| it.indexes().len().min(it.schema().columns.len()));
    changes * (1 + indexes / INDEXES_PER_CHANGE) + bytes / BYTES_PER_CHANGE
}

/// A commit that is not visible yet. It must be published, or the database must not be used again.
pub struct PendingCommit {
    database: Database,
    position: Position,
    /// The unread part of the current piece of the record. `later_pieces` follow it.
    piece: Bytes,
    later_pieces: std::vec::IntoIter<Bytes>,
    /// The catalogue when it began, with this commit's DDL applied. It has the tables to write to.
    catalogue: Arc<Catalogue>,
    /// Other commits may change the catalogue meanwhile, so the DDL is applied again at the end.
    definitions: Vec<(String, PendingDefinition)>,
    table: Option<Table>,
    /// Changes to `table` that have been read and not yet written.
    changes: Vec<(Key, HeapChange, Position)>,
}

enum PendingDefinition {
    /// A new table, which has the rows that have been written to it.
    Created(Table, Position),
    Other(CatalogueChange, Position),
}

enum HeapChange {
    Put(Row),
    Remove { moved_to: Option<Key> },
}

impl PendingCommit {
    /// Begins to commit `record` at a future `position`. Other commits may be published in the
    /// meantime, as long as its transaction's locks are held.
    pub fn begin(database: &Database, record: CommitRecord, position: Position) -> PendingCommit {
        PendingCommit {
            database: database.clone(),
            position,
            piece: Bytes::new(),
            later_pieces: record.pieces.into_iter(),
            catalogue: database.catalogue(),
            definitions: Vec::new(),
            table: None,
            changes: Vec::new(),
        }
    }

    /// The position that it will have.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether all of its versions are in the tables, so that publishing it takes no time.
    pub fn is_written(&self) -> bool {
        self.piece.is_empty() && self.later_pieces.len() == 0
    }

    /// Adds a commit at the next position. The two commits are written in the same batches, and are
    /// published together.
    pub fn append(&mut self, record: CommitRecord) -> Result<()> {
        self.read(usize::MAX)?;
        self.position.0 += 1;
        self.later_pieces = record.pieces.into_iter();
        Ok(())
    }

    /// Writes more changes, until their [cost](crate::Transaction::write_cost) reaches `limit`. It
    /// fails only if the record is corrupt.
    pub fn write(&mut self, limit: usize) -> Result<()> {
        self.read(limit)?;
        self.flush();
        Ok(())
    }

    fn read(&mut self, limit: usize) -> Result<()> {
        let mut cost = 0;
        while cost < limit {
            let unread_bytes = self.piece.len();
            if unread_bytes > 0 {
                self.read_step()?;
                cost += write_cost(self.table.as_ref(), 1, unread_bytes - self.piece.len());
            } else if let Some(piece) = self.later_pieces.next() {
                self.piece = piece;
                cost += 1;
            } else {
                break;
            }
            if self.changes.len() == CHANGES_PER_FLUSH {
                self.flush();
            }
        }
        Ok(())
    }

    /// Writes the remaining changes, and makes the commit visible to new snapshots.
    pub fn publish(mut self) -> Result<Position> {
        self.write(usize::MAX)?;
        let present = self.database.position();
        assert!(present < self.position, "a commit's position has been taken by another");
        if self.definitions.is_empty() {
            self.database.publish(self.position);
            return Ok(self.position);
        }
        let mut catalogue = Catalogue::clone(&self.database.catalogue());
        for (name, definition) in self.definitions {
            let current = catalogue.remove(&name);
            let former = current.as_ref().and_then(Table::attachment).cloned();
            let (table, until) = match definition {
                PendingDefinition::Created(table, position) => (Some(table), position),
                PendingDefinition::Other(change, at) => (change.apply(current, at), at),
            };
            if let Some(attachment) =
                former.filter(|it| Some(it) != table.as_ref().and_then(Table::attachment))
            {
                let ended = FormerAttachment { table: name.clone(), attachment, until };
                self.database.former_attachments().push(ended);
            }
            catalogue.extend(table.map(|table| (name, table)));
        }
        self.database.install(Arc::new(catalogue), self.position);
        self.database.forget_unseen_attachments();
        Ok(self.position)
    }

    fn read_step(&mut self) -> Result<()> {
        let mut piece = std::mem::take(&mut self.piece);
        let (step, rest) = postcard::take_from_bytes(&piece).map_err(|error| {
            SqlState::DATA_CORRUPTED.because(format!("a commit is unreadable: {error}"))
        })?;
        match (step, &self.table) {
            (CommitRecordOperation::Define(name, definition), _) => self.define(name, *definition),
            (CommitRecordOperation::Table(name), current) => {
                let next = self.catalogue.get(name);
                if !next.zip(current.as_ref()).is_some_and(|(a, b)| Arc::ptr_eq(&a.heap, &b.heap)) {
                    let next = next.cloned();
                    self.flush();
                    self.table = next;
                }
            }
            (CommitRecordOperation::Remove { key, moved_to }, Some(_)) => {
                self.changes.push((key, HeapChange::Remove { moved_to }, self.position));
            }
            (CommitRecordOperation::Put(bytes), Some(table)) => {
                let row = Row::from_bytes(bytes);
                self.changes.push((
                    row.key(table.schema().key),
                    HeapChange::Put(row),
                    self.position,
                ));
            }
            (_, None) => {
                return Err(SqlState::DATA_CORRUPTED.because("a commit names an unknown table"));
            }
        }
        let read = piece.len() - rest.len();
        piece.advance(read);
        self.piece = piece;
        Ok(())
    }

    fn define(&mut self, name: &str, change: CatalogueChange) {
        let catalogue = Arc::make_mut(&mut self.catalogue);
        let table = change.apply(catalogue.remove(name), self.position);
        let definition = match (change, &table) {
            (CatalogueChange::Create(..), Some(table)) => {
                PendingDefinition::Created(table.clone(), self.position)
            }
            (change, _) => PendingDefinition::Other(change, self.position),
        };
        self.definitions.push((name.into(), definition));
        catalogue.extend(table.map(|table| (name.into(), table)));
    }

    fn flush(&mut self) {
        let Some(table) = self.table.as_ref().filter(|_| !self.changes.is_empty()) else { return };
        // Nearly all of a change's time goes on cache misses. So the memory is first read under the
        // shared latch, which keeps the exclusive latch short.
        let prefetch = |changes: &[(Key, HeapChange, Position)]| {
            for some in changes.chunks(CHANGES_PER_HOLD) {
                let heap = table.heap.read();
                some.iter().for_each(|(key, ..)| heap.prefetch(key));
            }
        };
        let mut changes = self.changes.drain(..);
        while changes.len() > 0 {
            let (first, rest) = changes.as_slice().split_at(changes.len().min(CHANGES_PER_HOLD));
            prefetch(first);
            // Scans hold the latch for a long time. If we have to sleep, we write all the changes
            // at once, so that we sleep only once.
            let (mut heap, count) = match table.heap.write_without_sleeping() {
                Some(heap) => (heap, first.len()),
                None => {
                    prefetch(rest);
                    (table.heap.write(), changes.len())
                }
            };
            for (key, change, position) in changes.by_ref().take(count) {
                match change {
                    HeapChange::Put(row) => heap.put(key, row, position),
                    HeapChange::Remove { moved_to } => heap.remove(key, moved_to, position),
                }
            }
        }
    }
}
