//! Sending the rows of a build.
//!
//! A large table is scanned on every core that the database has. Each scanner encodes its rows into
//! a run for each shard, and queues a run at a time, so that scanners seldom meet, and a row is made
//! and freed on one thread.

use snapdex_schema::{Result, Row, Value};

use crate::Index;
use crate::stream::{EncodedChanges, encode};

const RUN_BYTES: usize = 32 << 10;
const FLUSH_BYTES: usize = 512 << 10;

/// One scanner's part of a base. An index may have many at once.
pub struct BackfillSender {
    index: Index,
    /// The run that is being filled, for each shard.
    runs: Vec<EncodedChanges>,
    /// The runs that are full, with the numbers of their shards.
    full: Vec<(usize, EncodedChanges)>,
}

impl BackfillSender {
    pub(crate) fn new(index: Index) -> BackfillSender {
        let runs = index.streams().iter().map(|_| EncodedChanges::default()).collect();
        BackfillSender { index, runs, full: Vec::new() }
    }

    /// Takes one row, whose routing column holds `routing`. It waits if that shard is behind.
    pub async fn send(&mut self, routing: &Value, row: Row) -> Result<()> {
        self.add(routing, row)?;
        self.flush().await
    }

    /// The part of [`send`](Self::send) that takes CPU time and never waits.
    pub fn add(&mut self, routing: &Value, row: Row) -> Result<()> {
        self.index.admit(&row)?;
        self.add_encoded(routing, |out| encode(&row, out));
        Ok(())
    }

    /// As [`add`](Self::add), for a caller that appends the postcard encoding of a [`Row`] itself. The row
    /// must fit the mapping and [`MAX_ROW_BYTES`](crate::MAX_ROW_BYTES), or else its shard will fail.
    pub fn add_encoded(&mut self, routing: &Value, append_row: impl FnOnce(&mut Vec<u8>)) {
        let shard = usize::from(self.index.route(routing).shard().number);
        let run = &mut self.runs[shard];
        run.push_backfill(append_row);
        if run.size_bytes() >= RUN_BYTES {
            let next = EncodedChanges::with_capacity(RUN_BYTES + RUN_BYTES / 8);
            self.full.push((shard, std::mem::replace(run, next)));
        }
    }

    /// Whether so much has been added that it is time to [`flush`](Self::flush).
    pub fn is_full(&self) -> bool {
        self.full.iter().map(|(_, run)| run.size_bytes()).sum::<usize>() >= FLUSH_BYTES
    }

    /// Queues the runs that are full. It waits for any shard that is behind.
    pub async fn flush(&mut self) -> Result<()> {
        while let Some((shard, run)) = self.full.last_mut() {
            self.index.streams()[*shard].send_run(run).await?;
            self.full.pop();
        }
        Ok(())
    }

    /// Queues the rows that are left, as must be done before [`Index::complete_backfill`].
    pub async fn finish(mut self) -> Result<()> {
        self.flush().await?;
        for (stream, run) in self.index.streams().iter().zip(&mut self.runs) {
            stream.send_run(run).await?;
        }
        Ok(())
    }
}
