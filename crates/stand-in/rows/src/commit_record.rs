//! The record that is logged for a commit.
//!
//! It holds a transaction's net effect. Changes that were rolled back, and versions that were
//! created and ended again, are left out. DDL comes first, then each table's removals, then its new
//! versions. The record is split into pieces that fit in a log entry, and all pieces are applied
//! together.

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use snapdex_schema::Key;

use crate::Schema;
use crate::catalogue::CatalogueChange;
use crate::row::{append, as_byte_string};
use crate::write_set::WriteSet;

/// A piece ends after the first operation that makes it this large.
const PIECE_BYTES: usize = 512 << 10;
const USUAL_STEP_BYTES: usize = 256;

/// What [`Database::apply`](crate::Database::apply) needs to commit a transaction.
#[derive(Clone, Debug, Default)]
pub struct CommitRecord {
    /// The pieces, in order, of about half a megabyte at most. None if nothing changed.
    pub pieces: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum CommitRecordOperation<'a> {
    Define(&'a str, Box<CatalogueChange>),
    /// The operations that follow apply to this table.
    Table(&'a str),
    Remove {
        key: Key,
        moved_to: Option<Key>,
    },
    Put(#[serde(serialize_with = "as_byte_string")] &'a [u8]),
}

#[derive(Default)]
pub(crate) struct CommitRecordBuilder {
    record: CommitRecord,
    piece: Vec<u8>,
}

impl CommitRecordBuilder {
    pub fn push(&mut self, step: &CommitRecordOperation) {
        self.piece.reserve(USUAL_STEP_BYTES);
        append(step, &mut self.piece);
        if self.piece.len() >= PIECE_BYTES {
            self.cut();
        }
    }

    pub fn push_writes(&mut self, schema: &Schema, write_set: &WriteSet) {
        self.push(&CommitRecordOperation::Table(&schema.name));
        let successors: HashMap<_, _> = write_set
            .surviving_versions()
            .filter_map(|(row, origin)| Some((origin?, row)))
            .collect();
        for (row, slot) in write_set.ended_committed_versions() {
            let key = row.key(schema.key);
            let moved_to = successors.get(&slot).map(|row| row.key(schema.key));
            if moved_to.as_ref() != Some(&key) {
                self.push(&CommitRecordOperation::Remove { key, moved_to });
            }
        }
        for (row, _) in write_set.surviving_versions() {
            self.push(&CommitRecordOperation::Put(row.bytes()));
        }
    }

    pub fn finish(mut self) -> CommitRecord {
        self.cut();
        self.record
    }

    fn cut(&mut self) {
        if !self.piece.is_empty() {
            self.record.pieces.push(Bytes::copy_from_slice(&self.piece));
            self.piece.clear();
        }
    }
}
