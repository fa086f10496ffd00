//! Passing one transaction's changes to the link, from its backend or from its spool.

use std::sync::Arc;
use std::time::Duration;

use snapdex_link::{Index, Link, Transaction};
use snapdex_mvcc::{Command, Commit, Generation, OwnChanges, RolledBackCommands};
use snapdex_schema::{ErrorKind, Result};
use tokio::task::block_in_place;

use super::Relay;
use super::frame_reader::{BlockingSource, FrameReader};
use crate::spool::{self, SpoolReader};
use crate::wal_record::WalRecord;
use crate::wire::{Change, Request};
use crate::xid::Xid;

/// An open writer. Dropping it tells the shards that it aborted.
pub struct Writer {
    link: Link,
    transaction: Transaction,
    xid: Xid,
    /// The generation of its last change.
    recent: Option<Index>,
}

impl Writer {
    pub fn new(link: &Link, xid: Xid) -> Writer {
        Writer { link: link.clone(), transaction: link.transaction(xid.0), xid, recent: None }
    }

    /// Sends a change, unless its generation has been dropped.
    pub async fn send(
        &mut self,
        generation: Generation,
        command: Command,
        change: Change,
    ) -> Result<()> {
        if self.recent.as_ref().is_none_or(|index| index.generation() != generation) {
            self.recent = self.link.index(generation);
        }
        match (&self.recent, change) {
            (None, _) => Ok(()),
            (Some(index), Change::Version(routing, row)) => {
                self.transaction.version(index, command, &routing, row).await
            }
            (Some(index), Change::SideRecord(routing, key)) => {
                self.transaction.side_record(index, command, &routing, key).await
            }
        }
    }

    /// See [`Transaction::is_over_budget`].
    pub fn is_over_budget(&self) -> bool {
        self.transaction.is_over_budget()
    }

    /// The writer's own changes that a snapshot at `command` sees.
    pub fn own(
        &self,
        command: Command,
        hidden: RolledBackCommands,
        rewinds: Vec<Command>,
    ) -> Option<OwnChanges> {
        self.transaction.own(command).map(|own| OwnChanges { rolled_back: hidden, rewinds, ..own })
    }

    /// Says how long its backend will wait for [`prepare`](Self::prepare).
    pub fn commit_within(&mut self, timeout: Duration) {
        self.transaction.commit_within(timeout);
    }

    /// Waits until the writer's changes are durable, and returns its record for the feed. The main
    /// thread then owns the writer, until the WAL or a snapshot shows that it has ended.
    pub async fn prepare(
        self,
        relay: &Relay,
        rolled_back: RolledBackCommands,
    ) -> Result<Option<Commit>> {
        let Some(commit) = self.link.prepare(&self.transaction).await? else { return Ok(None) };
        relay.committing.lock().insert(self.xid, self.transaction);
        Ok(Some(Commit { rolled_back, ..commit }))
    }
}

/// Sends a prepared transaction's changes again, if they were sent in an earlier incarnation. That
/// runs to its end even if nobody waits for it, or they could be sent twice.
pub async fn resume(relay: &Arc<Relay>, xid: Xid) -> Result<()> {
    relay.confirm_epoch(false).await?;
    let resumed = tokio::spawn(send_again(relay.clone(), xid)).await;
    resumed.map_err(|error| ErrorKind::Unavailable.because(error.to_string()))?
}

async fn send_again(relay: Arc<Relay>, xid: Xid) -> Result<()> {
    let pending_commit =
        || relay.ask(move |main_thread| main_thread.log.wal_state.pending_commits(xid).cloned());
    let is_forgotten = |commit: &Commit| commit.writer.incarnation < relay.incarnation();
    if !pending_commit().await.as_ref().is_some_and(is_forgotten) {
        return Ok(());
    }
    let _alone = relay.resuming.lock().await;
    let (Some(earlier), Some(link)) =
        (pending_commit().await.filter(is_forgotten), relay.link.get())
    else {
        return Ok(());
    };
    let path = spool::path(xid);
    let unreadable = |error| {
        ErrorKind::Unavailable.because(format!(
            "cannot read {}: {error}; without that file the transaction can commit, and then every \
             index must be rebuilt",
            path.display()
        ))
    };
    let Some(spool) = block_in_place(|| SpoolReader::open(&path, xid)).map_err(unreadable)? else {
        // PREPARE promised that the transaction could commit. When it does, `WalReplayState` sees that
        // its changes were not sent, and every index becomes stale.
        tracing::warn!("{} is damaged", path.display());
        return Ok(());
    };
    let mut frames = FrameReader::new(BlockingSource(spool));
    let mut writer = Writer::new(link, xid);
    writer.transaction.exempt_from_budget();
    while let Some(Request::Change(generation, command, change)) =
        frames.next().await.map_err(unreadable)?
    {
        // A change that was rolled back may be one that the link refuses.
        if !earlier.rolled_back.contains(command) {
            writer.send(generation, command, change).await?;
        }
    }
    let commit = writer.prepare(&relay, earlier.rolled_back).await?;
    relay
        .ask(move |main_thread| main_thread.write_record(&WalRecord::IfCommitted(xid, commit)))
        .await;
    Ok(())
}
