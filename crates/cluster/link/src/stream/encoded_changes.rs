//! Changes that have been encoded, but have no serials yet.
//!
//! A batch is a short header followed by its changes. So each change can be encoded on the thread
//! that makes it, and the stream's single task only has to concatenate bytes.

use bytes::Bytes;
use serde::Serialize;
use snapdex_mvcc::{Change, Incarnation, Serial};

/// The maximum size of a batch's header.
const HEAD_BYTES: usize = 40;
const USUAL_CHANGE_BYTES: usize = 256;
/// The tag that postcard gives [`Change::Backfill`].
const BACKFILL_TAG: u8 = 3;

/// Consecutive changes of one stream, in postcard encoding.
#[derive(Default)]
pub struct EncodedChanges {
    encoded: Vec<u8>,
    changes: u64,
}

impl EncodedChanges {
    /// An empty buffer with the given capacity.
    pub fn with_capacity(bytes: usize) -> EncodedChanges {
        EncodedChanges { encoded: Vec::with_capacity(bytes), changes: 0 }
    }

    /// This many changes, whose bytes [`into_bytes`](Self::into_bytes) has given.
    pub(crate) fn from_bytes(encoded: Vec<u8>, changes: u64) -> EncodedChanges {
        EncodedChanges { encoded, changes }
    }

    pub(crate) fn into_bytes(self) -> Vec<u8> {
        self.encoded
    }

    /// Adds a change at the end.
    pub fn push(&mut self, change: &Change) {
        self.encoded.reserve(USUAL_CHANGE_BYTES);
        encode(change, &mut self.encoded);
        self.changes += 1;
    }

    /// Adds a [`Change::Backfill`], whose row `append_row` encodes.
    pub fn push_backfill(&mut self, append_row: impl FnOnce(&mut Vec<u8>)) {
        self.encoded.push(BACKFILL_TAG);
        append_row(&mut self.encoded);
        self.changes += 1;
    }

    /// Moves all of `later` to the end.
    pub fn append(&mut self, later: &mut EncodedChanges) {
        self.encoded.append(&mut later.encoded);
        self.changes += std::mem::take(&mut later.changes);
    }

    /// How many changes it has.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// Their encoded size.
    pub fn size_bytes(&self) -> usize {
        self.encoded.len()
    }

    /// The encoding of a [`snapdex_mvcc::ChangeBatch`] of these changes.
    pub(super) fn to_batch(&self, incarnation: Incarnation, first: Serial) -> Bytes {
        let room = Vec::with_capacity(HEAD_BYTES + self.encoded.len());
        let mut batch = postcard::to_extend(&(incarnation, first, self.changes), room)
            .expect("plain data always encodes");
        batch.extend_from_slice(&self.encoded);
        batch.into()
    }
}

/// Appends the encoding of `value` to `out`.
pub fn encode(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(value, out).expect("plain data always encodes");
}

impl<const N: usize> From<[Change; N]> for EncodedChanges {
    fn from(changes: [Change; N]) -> EncodedChanges {
        let mut run = EncodedChanges::default();
        changes.iter().for_each(|change| run.push(change));
        run
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use snapdex_mvcc::ChangeBatch;
    use snapdex_schema::{Key, Row, Value};

    use super::*;

    proptest! {
        #[test]
        fn joined_runs_are_the_batch_of_their_changes(
            runs in prop::collection::vec(prop::collection::vec(any::<(i64, String)>(), 0..100), 0..4),
            incarnation in any::<u128>().prop_map(Incarnation),
            first in any::<u64>().prop_map(Serial),
        ) {
            let mut joined = EncodedChanges::default();
            let mut changes = Vec::new();
            for rows in runs {
                let mut run = EncodedChanges::default();
                for (key, text) in rows {
                    let row = Row { key: Key::Int(key), values: vec![Value::Text(text)] };
                    if key % 2 == 0 { run.push_backfill(|out| encode(&row, out)) } else { run.push(&Change::Backfill(row.clone())) }
                    changes.push(Change::Backfill(row));
                }
                joined.append(&mut run);
            }
            let plain = postcard::to_stdvec(&ChangeBatch { incarnation, first, changes }).unwrap();
            prop_assert_eq!(joined.to_batch(incarnation, first), plain);
        }
    }
}
