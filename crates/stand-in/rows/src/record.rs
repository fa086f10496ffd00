//! A commit, as it is logged.
//!
//! It holds a transaction's net effect: what was rolled back, or made and ended again, is left out.
//! Definitions come first, then each table's removals, then its new versions. It is cut into pieces
//! that fit a log entry, and means something only as a whole.

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use snapdex_schema::Key;

use crate::Schema;
use crate::catalogue::Definition;
use crate::overlay::Overlay;
use crate::row::{append, whole};

/// A piece ends with the step that takes it past this size.
const PIECE_BYTES: usize = 512 << 10;
const USUAL_STEP_BYTES: usize = 256;

/// What [`Database::apply`](crate::Database::apply) needs to commit a transaction.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// The pieces, in order, of about half a megabyte at most. None if nothing changed.
    pub pieces: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Step<'a> {
    Define(&'a str, Box<Definition>),
    /// The steps that follow concern this table.
    Table(&'a str),
    Remove {
        key: Key,
        moved_to: Option<Key>,
    },
    Put(#[serde(serialize_with = "whole")] &'a [u8]),
}

#[derive(Default)]
pub(crate) struct Recorder {
    record: Record,
    piece: Vec<u8>,
}

impl Recorder {
    pub fn push(&mut self, step: &Step) {
        self.piece.reserve(USUAL_STEP_BYTES);
        append(step, &mut self.piece);
        if self.piece.len() >= PIECE_BYTES {
            self.cut();
        }
    }

    pub fn push_writes(&mut self, schema: &Schema, overlay: &Overlay) {
        self.push(&Step::Table(&schema.name));
        let successors: HashMap<_, _> =
            overlay.survivors().filter_map(|(row, origin)| Some((origin?, row))).collect();
        for (row, slot) in overlay.casualties() {
            let key = row.key(schema.key);
            let moved_to = successors.get(&slot).map(|row| row.key(schema.key));
            if moved_to.as_ref() != Some(&key) {
                self.push(&Step::Remove { key, moved_to });
            }
        }
        for (row, _) in overlay.survivors() {
            self.push(&Step::Put(row.bytes()));
        }
    }

    pub fn finish(mut self) -> Record {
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
