//! Sending the rows of a build.
//!
//! A large table is scanned on every core that the database has. Each scanner encodes its rows into
//! a run for each shard, and queues a run at a time, so that scanners seldom meet, and a row is made
//! and freed on one thread.

use snapdex_mvcc::Change;
use snapdex_schema::{Result, Row, Value};

use crate::Index;
use crate::stream::Run;

const RUN_BYTES: usize = 32 << 10;

/// One scanner's part of a base. An index may have many at once.
pub struct BaseSender {
    index: Index,
    runs: Vec<Run>,
}

impl BaseSender {
    pub(crate) fn new(index: Index) -> BaseSender {
        BaseSender { runs: index.streams().iter().map(|_| Run::default()).collect(), index }
    }

    /// Takes one row, whose routing column holds `routing`. It waits if that shard is behind.
    pub async fn send(&mut self, routing: &Value, row: Row) -> Result<()> {
        self.index.admit(&row)?;
        let stream = self.index.route(routing);
        let run = &mut self.runs[usize::from(stream.shard().number)];
        run.push(&Change::Base(row));
        if run.size_bytes() >= RUN_BYTES {
            stream.send_run(run).await?;
        }
        Ok(())
    }

    /// Queues the rows that are left, as must be done before [`Index::complete_base`].
    pub async fn finish(mut self) -> Result<()> {
        for (stream, run) in self.index.streams().iter().zip(&mut self.runs) {
            stream.send_run(run).await?;
        }
        Ok(())
    }
}
