//! Writes the rows of large commits and of new secondary indexes a few at a time, and waits for that.

use std::ops::RangeBounds;

use anyhow::Result;
use snapdex_mvcc::Position;
use snapdex_rows::{self as rows, PendingCommit};

use super::ReplicatedState;
use crate::replica::log_operation::LogOperation;

impl ReplicatedState {
    /// Whether some large commit or new secondary index has rows left to write.
    pub fn has_rows_to_write(&self) -> bool {
        self.pending.lock().iter().any(|commit| !commit.is_written())
            || self.database.read().has_index_to_fill()
    }

    /// Writes up to `limit` rows of each. Only the thread that applies entries may call it.
    pub fn write_rows(&self, limit: usize) -> Result<()> {
        // A commit waits for the older ones that precede it. One that went ahead is written side by
        // side with those that it passed, so that neither starves the other.
        let mut earliest = rows::Position(u64::MAX);
        for commit in self.pending.lock().iter_mut().filter(|commit| !commit.is_written()) {
            if commit.position() < earliest {
                earliest = commit.position();
                commit.write(limit)?;
                if commit.is_written() {
                    self.rows_written.send_replace(());
                }
            }
        }
        if self.database.read().fill_index(limit as u32) {
            self.rows_written.send_replace(());
        }
        Ok(())
    }

    /// Waits until this store has filled the secondary indexes of the table with this name.
    pub async fn has_filled_indexes(&self, table: &str) {
        let mut changes = self.rows_written.subscribe();
        while self.database().table(table).is_some_and(|table| table.has_unfilled_index()) {
            let _ = changes.changed().await;
        }
    }

    /// Makes the large commit of `writer` take effect, whose entry has been applied. It waits until
    /// its rows have been written, and those of the commits before it, because an earlier `Publish`
    /// would stop all other commits until then. `log` logs an operation, and waits until that has
    /// been applied.
    pub async fn publish<E, F: Future<Output = Result<(), E>>>(
        &self,
        writer: u64,
        log: impl Fn(LogOperation) -> F,
    ) -> Result<(), E> {
        let position = self.has_written(writer).await;
        // Otherwise another commit could go ahead just before the `Publish`, with no row written.
        if self.reservations.lock().has_spare_through(position) {
            log(LogOperation::WithdrawSpare(position)).await?;
        }
        self.has_written_within(..=position).await;
        // Even if it was published meanwhile, this waits until that has been applied.
        log(LogOperation::Publish(position)).await
    }

    /// Like [`publish`](Self::publish), for all large commits that have been queued for the log.
    pub async fn publish_queued<E, F: Future<Output = Result<(), E>>>(
        &self,
        log: impl Fn(LogOperation) -> F,
    ) -> Result<(), E> {
        // This publishes nothing. Once it is applied, each of those commits has its reservation.
        log(LogOperation::Publish(Position(0))).await?;
        match self.last_large_commit() {
            Some(writer) => self.publish(writer, log).await,
            None => Ok(()),
        }
    }

    /// The writer with the highest reserved position. Publishing its commit publishes all the others.
    pub(super) fn last_large_commit(&self) -> Option<u64> {
        self.reservations.lock().iter().last().map(|reserved| reserved.writer)
    }

    /// Waits until this store has written the rows of `writer`'s large commit, whose entry it has
    /// applied, and returns the position to publish.
    pub(super) async fn has_written(&self, writer: u64) -> Position {
        let reserved = self.reservations.lock().iter().find(|it| it.writer == writer).cloned();
        // If the reservation is gone, an entry that publishes the commit is being applied or has
        // been.
        let position = reserved.map_or(Position(0), |reserved| reserved.position);
        self.has_written_within(position..=position).await;
        position
    }

    /// Waits until this store has written the rows of the large commits that reserved `positions`.
    async fn has_written_within(&self, positions: impl RangeBounds<Position>) {
        let mut changes = self.rows_written.subscribe();
        let is_unwritten = |commit: &PendingCommit| {
            positions.contains(&Position(commit.position().0)) && !commit.is_written()
        };
        while self.pending.lock().iter().any(is_unwritten) {
            let _ = changes.changed().await;
        }
    }
}
