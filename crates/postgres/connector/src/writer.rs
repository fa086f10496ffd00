//! One decoded transaction's changes, on their way to the shards.
//!
//! All open writers share the nodes' memory for changes, and a decoded change can neither be refused nor
//! wait for a commit that is later in the stream. So when memory runs out, room is made in the cheapest
//! way. The last resort is to give up the largest writer, which costs its indexes only if it commits.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use snapdex_link::{Index, Link, RefusalCost, Transaction};
use snapdex_mvcc::{Command, Generation};
use snapdex_relay::projection::Projection;
use snapdex_relay::xid::Xid;
use snapdex_schema::ErrorKind;
use tokio::sync::{mpsc, oneshot};

use crate::login::Session;
use crate::pgoutput::Change;
use crate::replication::Lsn;
use crate::tenure::{DecodedCommit, Retirement, Step, Tenure};
use crate::text_row::TextRow;

pub const RETRY_PAUSE: Duration = Duration::from_millis(20);

const TOO_LARGE: &str =
    "a transaction was too large for --change-memory, beside the others that were open";

/// The slot keeps the server from forgetting these outcomes.
const ABORTED: &str = "
    SELECT id, status FROM unnest($1::bigint[]) id, pg_xact_status(id::text::xid8) status
    WHERE status IS NULL OR status = 'aborted'";

pub struct Writer {
    transaction: Transaction,
    /// It is raised whenever another subtransaction makes a change, or one is rolled back.
    command: Command,
    /// The commands from each one's first change to its last. All were made by it or within it.
    subtransactions: HashMap<u32, Range<Command>>,
    rolled_back: Vec<Range<Command>>,
    pub streamed_tables: Vec<u32>,
    /// How many of its changes the shards hold, and the generations that have them.
    changes: u64,
    indexes: Vec<Index>,
    is_given_up: bool,
    spoiled: Vec<Spoilage>,
}

struct Spoilage {
    command: Command,
    generation: Generation,
    retirement: Retirement,
    reason: String,
}

/// All else that holds memory for changes.
pub struct Others<'a> {
    pub tenure: &'a Tenure,
    /// The way to the committer, on which the earlier commits are.
    pub steps: &'a mpsc::Sender<Step>,
    pub writers: &'a mut HashMap<Xid, Writer>,
}

impl Others<'_> {
    /// Frees memory for a writer with this many `changes`, whose next has been refused so many times.
    /// Returns whether it is worth trying again.
    async fn make_room(&mut self, changes: u64, refusals: u32) -> bool {
        match refusals {
            1 => {
                let (notify, logged) = oneshot::channel();
                _ = self.steps.send(Step::Notify(notify)).await;
                _ = logged.await;
            }
            2 => {
                let edits = self.tenure.state.lock().tokens.all_edits();
                for edits in edits {
                    edits.withdraw().await;
                }
            }
            _ => {
                let larger = self.writers.iter_mut().filter(|(_, it)| it.changes > changes);
                let Some((&xid, largest)) = larger.max_by_key(|(_, it)| it.changes) else {
                    return false;
                };
                largest.give_up(xid, &self.tenure.link);
            }
        }
        true
    }
}

impl Writer {
    pub fn new(xid: Xid, link: &Link, is_streamed: bool) -> Writer {
        let cost = if is_streamed { RefusalCost::IndexIfCommitted } else { RefusalCost::Index };
        Writer {
            transaction: link.transaction(xid.0).with_refusal_cost(cost),
            command: Command(0),
            subtransactions: HashMap::new(),
            rolled_back: Vec::new(),
            streamed_tables: Vec::new(),
            changes: 0,
            indexes: Vec::new(),
            is_given_up: false,
            spoiled: Vec::new(),
        }
    }

    /// Aborts it in the shards. Whatever it rolls back, its commit then spoils all that it has changed.
    fn give_up(&mut self, xid: Xid, link: &Link) {
        let streamed_tables = std::mem::take(&mut self.streamed_tables);
        let indexes = std::mem::take(&mut self.indexes);
        let spoiled = std::mem::take(&mut self.spoiled);
        *self =
            Writer { streamed_tables, spoiled, is_given_up: true, ..Writer::new(xid, link, true) };
        self.spoiled.iter_mut().for_each(|it| it.command = Command(0));
        indexes.iter().for_each(|index| self.spoil(index, Retirement::Failed, TOO_LARGE));
    }

    pub async fn apply(
        &mut self,
        index: &Index,
        projection: &Projection,
        change: &Change<'_>,
        others: &mut Others<'_>,
    ) {
        if self.spoiled.iter().any(|it| it.generation == index.generation()) {
            return;
        }
        if change.is_incomplete {
            let reason = "its table was changed without REPLICA IDENTITY FULL";
            self.spoil(index, Retirement::TableChanged, reason);
        } else if self.is_given_up {
            self.spoil(index, Retirement::Failed, TOO_LARGE);
        } else if let Err(error) = self.send(index, projection, change, others).await {
            self.spoil(index, Retirement::Failed, &error.reason);
        }
    }

    async fn send(
        &mut self,
        index: &Index,
        projection: &Projection,
        Change { old, new, .. }: &Change<'_>,
        others: &mut Others<'_>,
    ) -> snapdex_schema::Result<()> {
        if let (Some(old), Some(new)) = (old, new) {
            let mut read = projection.all_columns().map(|it| usize::from(it.column_index));
            if read.all(|at| old.get(at).is_some_and(|value| new.get(at) == Some(value))) {
                return Ok(());
            }
        }
        if self.indexes.iter().all(|it| it.generation() != index.generation()) {
            self.indexes.push(index.clone());
        }
        let Writer { transaction, command, changes, .. } = self;
        for (row, is_new) in [(old, false), (new, true)] {
            let Some(row) = row.as_deref().map(TextRow) else { continue };
            let routing = &projection.routing(&row)?;
            let mut refusals = 0;
            loop {
                let sent = match is_new {
                    true => {
                        transaction.version(index, *command, routing, projection.row(&row)?).await
                    }
                    false => {
                        transaction
                            .side_record(index, *command, routing, projection.key(&row)?)
                            .await
                    }
                };
                match sent {
                    Err(error) if error.kind == ErrorKind::Unavailable => {
                        tokio::time::sleep(RETRY_PAUSE).await
                    }
                    Err(error) if error.kind == ErrorKind::Overloaded => {
                        refusals += 1;
                        if !others.make_room(*changes, refusals).await {
                            return Err(error);
                        }
                    }
                    outcome => break outcome?,
                }
            }
            *changes += 1;
        }
        Ok(())
    }

    pub fn spoil(&mut self, index: &Index, retirement: Retirement, reason: &str) {
        let generation = index.generation();
        if self.spoiled.iter().any(|it| it.generation == generation && it.retirement == retirement)
        {
            return;
        }
        let reason = format!("index [{}] is stale: {reason}", index.definition().name);
        self.spoiled.push(Spoilage { command: self.command, generation, retirement, reason });
    }

    pub fn enter(&mut self, subtransaction: u32) {
        let next = Command(self.command.0 + 1);
        let commands = self.subtransactions.entry(subtransaction).or_insert(next..next);
        if !commands.contains(&self.command) {
            self.command = next;
            commands.end = Command(next.0 + 1);
        }
    }

    /// Whatever followed a subtransaction's first change was made by it or within it.
    pub fn roll_back(&mut self, subtransaction: u32) {
        if let Some(Range { start: first, .. }) = self.subtransactions.remove(&subtransaction) {
            self.command.0 += 1;
            self.rolled_back.push(first..self.command);
            self.spoiled.retain(|it| it.command < first);
        }
    }

    /// The server does not report the rollback of a subtransaction that it spilled to disk and then
    /// streamed, so it is asked. What such a one spoiled stays spoiled, since later changes were skipped.
    pub async fn roll_back_unreported(&mut self, xid: Xid, session: &Session) -> Result<()> {
        let ids = self.subtransactions.keys().map(|&id| xid.nearest(id));
        let ids = Vec::from_iter(ids.filter(|&id| id != xid).map(|id| id.0 as i64));
        if !ids.is_empty() {
            for row in session.query(ABORTED, &[&ids]).await? {
                row.try_get::<_, &str>(1).context("the server has forgotten a subtransaction")?;
                let id = row.get::<_, i64>(0) as u32;
                self.rolled_back.push(self.subtransactions[&id].clone());
            }
        }
        Ok(())
    }

    pub fn commit(mut self, xid: Xid, end: Lsn) -> DecodedCommit {
        self.rolled_back.sort_unstable_by_key(|commands| commands.end);
        self.rolled_back.into_iter().for_each(|commands| self.transaction.roll_back(commands));
        self.spoiled.iter().for_each(|it| tracing::warn!("{}", it.reason));
        let spoiled = self.spoiled.iter().map(|it| (it.generation, it.retirement)).collect();
        DecodedCommit { xid, end, writer: self.transaction, record: None, spoiled }
    }
}
