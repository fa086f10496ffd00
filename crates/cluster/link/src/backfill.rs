//! Sends the backfill: the rows that a table already holds when its index is built.
//!
//! A large table is scanned on several of the database's cores. Each scanner encodes its rows into one
//! buffer per shard, and queues a whole buffer at a time. Scanners therefore seldom contend for a
//! lock, and each row is allocated and freed on the same thread. A scanner in the link's process uses a
//! [`BackfillSender`]. Any other uses a [`BackfillEncoder`], and passes its chunks to that process.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdex_mvcc::Change;
use snapdex_protocol::shard_of;
use snapdex_schema::{IndexDefinition, Result, Row, Value};

use crate::index::{Index, admit};
use crate::stream::{EncodedChanges, encode};

const BUFFER_BYTES: usize = 32 << 10;
const FLUSH_BYTES: usize = 512 << 10;

/// Rows of a backfill for one shard, which have been checked and encoded.
#[derive(Serialize, Deserialize)]
pub struct BackfillChunk {
    shard: usize,
    rows: u64,
    encoded: Bytes,
}

/// Turns one scanner's rows into chunks.
pub struct BackfillEncoder {
    definition: Arc<IndexDefinition>,
    /// The buffer that is being filled for each shard.
    buffers: Vec<EncodedChanges>,
    full: Vec<BackfillChunk>,
}

/// Sends one scanner's part of a backfill. An index may have many senders at once.
pub struct BackfillSender {
    index: Index,
    encoder: BackfillEncoder,
}

impl BackfillChunk {
    fn new(shard: usize, buffer: EncodedChanges) -> BackfillChunk {
        BackfillChunk { shard, rows: buffer.changes(), encoded: buffer.into_bytes().into() }
    }

    /// Queues it for the index whose definition it was encoded with. It waits if its shard is behind.
    pub async fn send(self, index: &Index) -> Result<()> {
        let mut bytes = self.encoded.len();
        if !index.row_limit.admits_any_of(bytes) {
            let mut rest = &self.encoded[..];
            while let Ok((Change::Backfill(row), after)) = postcard::take_from_bytes(rest) {
                bytes += index.row_limit.admit(&row).await?;
                rest = after;
            }
        }
        index.pace_backfill(bytes).await?;
        let mut changes = EncodedChanges::from_bytes(self.encoded.into(), self.rows);
        index.streams()[self.shard].send_encoded(&mut changes).await
    }
}

impl BackfillEncoder {
    /// An encoder of rows for an index with this definition.
    pub fn new(definition: Arc<IndexDefinition>) -> BackfillEncoder {
        let buffers = (0..definition.shards).map(|_| EncodedChanges::default()).collect();
        BackfillEncoder { definition, buffers, full: Vec::new() }
    }

    /// Takes one row, whose routing column holds `routing`. It fails if the index cannot hold it.
    pub fn add(&mut self, routing: &Value, row: &Row) -> Result<()> {
        admit(&self.definition, row)?;
        if self.definition.is_in_every_shard(&row.key) {
            (0..self.buffers.len()).for_each(|shard| self.add_to(shard, |out| encode(row, out)));
        } else {
            self.add_encoded(routing, |out| encode(row, out));
        }
        Ok(())
    }

    /// Takes the chunks that are full.
    pub fn take_full(&mut self) -> impl Iterator<Item = BackfillChunk> {
        self.full.drain(..)
    }

    /// Returns all the remaining rows.
    pub fn finish(self) -> impl Iterator<Item = BackfillChunk> {
        let rest = self.buffers.into_iter().enumerate().filter(|(_, it)| it.changes() > 0);
        let mut chunks = self.full;
        chunks.extend(rest.map(|(shard, buffer)| BackfillChunk::new(shard, buffer)));
        chunks.into_iter()
    }

    fn add_encoded(&mut self, routing: &Value, append_row: impl FnOnce(&mut Vec<u8>)) {
        self.add_to(shard_of(routing, self.definition.shards).into(), append_row);
    }

    fn add_to(&mut self, shard: usize, append_row: impl FnOnce(&mut Vec<u8>)) {
        let buffer = &mut self.buffers[shard];
        buffer.push_backfill(append_row);
        if buffer.size_bytes() >= BUFFER_BYTES {
            let next = EncodedChanges::with_capacity(BUFFER_BYTES + BUFFER_BYTES / 8);
            self.full.push(BackfillChunk::new(shard, std::mem::replace(buffer, next)));
        }
    }
}

impl BackfillSender {
    /// A sender of rows to `index`, for one task.
    pub fn new(index: Index) -> BackfillSender {
        BackfillSender { encoder: BackfillEncoder::new(index.definition().clone()), index }
    }

    /// As [`BackfillEncoder::add`].
    pub fn add(&mut self, routing: &Value, row: Row) -> Result<()> {
        self.encoder.add(routing, &row)
    }

    /// Like [`add`](Self::add), for a caller that appends the postcard encoding of a [`Row`]
    /// itself. The row must fit the mapping and [`MAX_ROW_BYTES`](crate::MAX_ROW_BYTES), or else
    /// its shard will fail. It must not be one that belongs in every shard.
    pub fn add_encoded(&mut self, routing: &Value, append_row: impl FnOnce(&mut Vec<u8>)) {
        self.encoder.add_encoded(routing, append_row);
    }

    /// Whether enough has been added that the caller should [`flush`](Self::flush).
    pub fn is_full(&self) -> bool {
        self.encoder.full.iter().map(|chunk| chunk.encoded.len()).sum::<usize>() >= FLUSH_BYTES
    }

    /// Queues the full buffers. It waits for any shard that is behind, and loses rows if it is
    /// cancelled.
    pub async fn flush(&mut self) -> Result<()> {
        for chunk in self.encoder.take_full() {
            chunk.send(&self.index).await?;
        }
        Ok(())
    }

    /// Queues the remaining rows. This must be called before [`Index::complete_backfill`].
    pub async fn finish(self) -> Result<()> {
        for chunk in self.encoder.finish() {
            chunk.send(&self.index).await?;
        }
        Ok(())
    }
}
