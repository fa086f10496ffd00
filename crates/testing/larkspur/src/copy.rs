//! Loading a table through several `COPY` sessions at once.
//!
//! Rows are generated from their numbers. Each session takes the next unused range of numbers,
//! generates its text on a blocking thread, and copies it in one transaction.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::Result;
use bytes::Bytes;
use futures::SinkExt;
use futures::future::try_join_all;
use tokio::task::spawn_blocking;
use tokio_postgres::Client;

use crate::Catalogue;

const ROWS_PER_BATCH: i64 = 5_000;

/// Generates rows from their numbers, in `COPY`'s text format.
#[derive(Clone)]
pub struct CopyRowSource {
    numbers: Range<i64>,
    text: Arc<dyn Fn(Range<i64>) -> String + Send + Sync>,
}

impl CopyRowSource {
    /// The rows with these numbers. `text` generates any range of them.
    pub fn new(
        numbers: Range<i64>,
        text: impl Fn(Range<i64>) -> String + Send + Sync + 'static,
    ) -> CopyRowSource {
        CopyRowSource { numbers, text: Arc::new(text) }
    }

    /// Every listing of a catalogue.
    pub fn of(catalogue: &Catalogue) -> CopyRowSource {
        let catalogue = catalogue.clone();
        CopyRowSource::new(catalogue.ids(), move |ids| catalogue.copy_text(ids))
    }

    /// The same rows, with each batch translated into another format.
    pub fn map(
        self,
        translate: impl Fn(String) -> String + Send + Sync + 'static,
    ) -> CopyRowSource {
        CopyRowSource::new(self.numbers, move |run| translate((self.text)(run)))
    }

    /// Distributes the rows among `workers` in batches. All workers run concurrently.
    pub async fn distribute<T, F: Future<Output = Result<()>>>(
        &self,
        workers: impl Iterator<Item = T>,
        take: impl Fn(T, String) -> F,
    ) -> Result<()>
    where
        T: Copy,
    {
        let next = &AtomicI64::new(self.numbers.start);
        let take = &take;
        let work = |worker| async move {
            loop {
                let first = next.fetch_add(ROWS_PER_BATCH, Ordering::Relaxed);
                let run = first..self.numbers.end.min(first + ROWS_PER_BATCH);
                if run.is_empty() {
                    return anyhow::Ok(());
                }
                let text = self.text.clone();
                take(worker, spawn_blocking(move || text(run)).await?).await?;
            }
        };
        try_join_all(workers.map(work)).await.map(drop)
    }

    /// Copies every row into `table`, and calls `copied` with the number of rows in each finished
    /// batch.
    pub async fn copy(
        &self,
        table: &str,
        sessions: &[Client],
        copied: impl Fn(u64) + Sync,
    ) -> Result<()> {
        let statement = &format!("COPY {table} FROM STDIN");
        let copied = &copied;
        let copy = |session: usize, text| async move {
            let mut sink = pin!(sessions[session].copy_in(statement).await?);
            sink.send(Bytes::from(text)).await?;
            copied(sink.finish().await?);
            Ok(())
        };
        self.distribute(0..sessions.len(), copy).await
    }
}
