//! Keeps index builds that follow each other from starving a writer.
//!
//! A writer must send all its changes to each new generation before it searches or commits. If builds
//! follow each other faster than that, it never finishes. So a writer that a build has *overtaken*
//! while it was sending registers here, and the table's next build waits for it.
//!
//! This wait is unknown to the lock table, and cannot be part of a deadlock. A writer is registered
//! only while it sends changes that it has already made, or waits for the shards to save them. It
//! needs no lock and no client for that.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use snapdex_rows::TableId;
use tokio::sync::watch;
use tokio::time::timeout;

/// A build stops waiting for a writer that has sent nothing for this long. The writer may be stuck on
/// shards that this very build is meant to replace.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// The writers that builds wait for. Each reports its progress on a channel, and closes it when it
/// has finished or failed.
#[derive(Default)]
pub struct OvertakenWriters(Mutex<Vec<(TableId, watch::Receiver<()>)>>);

impl OvertakenWriters {
    /// Has builds on `table` wait until the sender of `progress` is dropped.
    pub fn register(&self, table: TableId, progress: watch::Receiver<()>) {
        let mut writers = self.0.lock();
        writers.retain(|(_, progress)| progress.has_changed().is_ok());
        writers.push((table, progress));
    }

    /// Waits for the writers of `table` that are registered now. Later ones are not waited for, so
    /// writers cannot starve a build either.
    pub async fn wait_for(&self, table: TableId) {
        let mut writers = self.0.lock().clone();
        writers.retain(|(written, _)| *written == table);
        let waits = writers.into_iter().map(|(_, mut progress)| async move {
            while let Ok(Ok(())) = timeout(STALL_TIMEOUT, progress.changed()).await {}
        });
        join_all(waits).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_build_waits_for_its_tables_writers_until_they_end_or_stall() {
        let writers = OvertakenWriters::default();
        let time_wait = async |table| {
            let began = Instant::now();
            writers.wait_for(TableId(table)).await;
            began.elapsed()
        };
        let (progress, receiver) = watch::channel(());
        writers.register(TableId(1), receiver);
        assert_eq!(time_wait(2).await, Duration::ZERO);
        assert_eq!(time_wait(1).await, STALL_TIMEOUT);

        let send = async move {
            for _ in 0..10 {
                sleep(STALL_TIMEOUT / 2).await;
                progress.send_replace(());
            }
        };
        assert_eq!(tokio::join!(time_wait(1), send).0, 5 * STALL_TIMEOUT);
        assert_eq!(time_wait(1).await, Duration::ZERO);
    }
}
