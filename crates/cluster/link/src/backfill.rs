//! Sends the backfill: the rows that a table already holds when its index is built.
//!
//! A large table is scanned on all of the database's cores. Each scanner encodes its rows into one
//! buffer per shard, and queues a whole buffer at a time. Scanners therefore seldom contend for a
//! lock, and each row is allocated and freed on the same thread.

use snapdex_schema::{Result, Row, Value};

use crate::Index;
use crate::stream::{EncodedChanges, encode};

const BUFFER_BYTES: usize = 32 << 10;
const FLUSH_BYTES: usize = 512 << 10;

/// Sends one scanner's part of a backfill. An index may have many senders at once.
pub struct BackfillSender {
    index: Index,
    /// The buffer that is being filled for each shard.
    buffers: Vec<EncodedChanges>,
    /// The full buffers, with the numbers of their shards.
    full: Vec<(usize, EncodedChanges)>,
}

impl BackfillSender {
    /// A sender of rows to `index`, for one task.
    pub fn new(index: Index) -> BackfillSender {
        let buffers = index.streams().iter().map(|_| EncodedChanges::default()).collect();
        BackfillSender { index, buffers, full: Vec::new() }
    }

    /// Takes one row, whose routing column holds `routing`. It waits if that shard is behind.
    pub async fn send(&mut self, routing: &Value, row: Row) -> Result<()> {
        self.add(routing, row)?;
        self.flush().await
    }

    /// The part of [`send`](Self::send) that takes CPU time and never waits.
    pub fn add(&mut self, routing: &Value, row: Row) -> Result<()> {
        self.index.admit(&row)?;
        if self.index.definition().is_in_every_shard(&row.key) {
            (0..self.buffers.len()).for_each(|shard| self.add_to(shard, |out| encode(&row, out)));
        } else {
            self.add_encoded(routing, |out| encode(&row, out));
        }
        Ok(())
    }

    /// Like [`add`](Self::add), for a caller that appends the postcard encoding of a [`Row`]
    /// itself. The row must fit the mapping and [`MAX_ROW_BYTES`](crate::MAX_ROW_BYTES), or else
    /// its shard will fail. It must not be one that belongs in every shard.
    pub fn add_encoded(&mut self, routing: &Value, append_row: impl FnOnce(&mut Vec<u8>)) {
        self.add_to(usize::from(self.index.route(routing).shard().number), append_row);
    }

    fn add_to(&mut self, shard: usize, append_row: impl FnOnce(&mut Vec<u8>)) {
        let encoded = &mut self.buffers[shard];
        encoded.push_backfill(append_row);
        if encoded.size_bytes() >= BUFFER_BYTES {
            let next = EncodedChanges::with_capacity(BUFFER_BYTES + BUFFER_BYTES / 8);
            self.full.push((shard, std::mem::replace(encoded, next)));
        }
    }

    /// Whether enough has been added that the caller should [`flush`](Self::flush).
    pub fn is_full(&self) -> bool {
        self.full.iter().map(|(_, encoded)| encoded.size_bytes()).sum::<usize>() >= FLUSH_BYTES
    }

    /// Queues the full buffers. It waits for any shard that is behind.
    pub async fn flush(&mut self) -> Result<()> {
        while let Some((shard, encoded)) = self.full.last_mut() {
            self.index.streams()[*shard].send_encoded(encoded).await?;
            self.full.pop();
        }
        Ok(())
    }

    /// Queues the remaining rows. This must be called before [`Index::complete_backfill`].
    pub async fn finish(mut self) -> Result<()> {
        self.flush().await?;
        for (stream, encoded) in self.index.streams().iter().zip(&mut self.buffers) {
            stream.send_encoded(encoded).await?;
        }
        Ok(())
    }
}
