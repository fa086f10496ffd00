//! Turns the slot's stream into writers' changes, and into steps for the committer.
//!
//! A decoded commit cannot be refused. If a generation cannot take one of its changes, the commit
//! *spoils* that generation, which is given up in the same entry of the log. If a shard is down,
//! decoding waits, and the slot keeps the WAL.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result};
use snapdex_link::{Index, Transaction};
use snapdex_mvcc::{Command, Generation};
use snapdex_relay::projection::Projection;
use snapdex_relay::xid::Xid;
use snapdex_schema::ErrorKind;
use tokio::sync::{Semaphore, mpsc};

use crate::login::Session;
use crate::pgoutput::{self, Change, Event, RelationColumn};
use crate::replication::{Lsn, Receiver, Streamed};
use crate::tenure::{DecodedCommit, Ended, Retirement, Step, Tenure};
use crate::text_row::TextRow;
use crate::tokens::TokenMessage;

pub const RETRY_PAUSE: Duration = Duration::from_millis(20);
const MAX_QUEUED_TOKEN_BYTES: usize = 128 << 20;

/// The slot keeps the server from forgetting these outcomes.
const ABORTED: &str = "
    SELECT id, status FROM unnest($1::bigint[]) id, pg_xact_status(id::text::xid8) status
    WHERE status IS NULL OR status = 'aborted'";

pub struct Decoder<'a> {
    tenure: &'a Tenure,
    steps: mpsc::Sender<Step>,
    token_prefix: String,
    echo_prefix: String,
    token_memory: Arc<Semaphore>,
    relations: HashMap<u32, Vec<RelationColumn>>,
    /// The generations that read each table, as of `captures_version`.
    targets: HashMap<u32, Vec<(Index, Projection)>>,
    captures_version: u64,
    /// The transactions that have changed a published table, and have not ended.
    writers: HashMap<Xid, Writer>,
    /// The transaction whose changes are arriving, or else any recent one.
    current: Xid,
    is_streamed: bool,
}

struct Writer {
    transaction: Transaction,
    /// It is raised whenever another subtransaction makes a change, or one is rolled back.
    command: Command,
    /// The commands from each one's first change to its last. All were made by it or within it.
    subtransactions: HashMap<u32, Range<Command>>,
    rolled_back: Vec<Range<Command>>,
    streamed_tables: Vec<u32>,
    spoiled: Vec<Spoilage>,
}

struct Spoilage {
    command: Command,
    generation: Generation,
    retirement: Retirement,
    reason: String,
}

impl<'a> Decoder<'a> {
    pub fn new(
        tenure: &'a Tenure,
        steps: mpsc::Sender<Step>,
        token_prefix: String,
        echo_prefix: String,
    ) -> Decoder<'a> {
        Decoder {
            tenure,
            steps,
            token_prefix,
            echo_prefix,
            token_memory: Arc::new(Semaphore::new(MAX_QUEUED_TOKEN_BYTES)),
            relations: HashMap::new(),
            targets: HashMap::new(),
            captures_version: 0,
            writers: HashMap::new(),
            current: tenure.state.lock().latest.snapshot.xmax,
            is_streamed: false,
        }
    }

    pub async fn run(mut self, mut stream: Receiver) -> Result<()> {
        let session = self.tenure.server.connect().await?;
        loop {
            let step = match stream.next().await? {
                Streamed::Data(data) => self.decode(&data, &session).await?,
                Streamed::Reached(position) => Some(Step::Reached(position)),
            };
            let Some(step) = step else { continue };
            if let Step::Reached(end) | Step::Commit(DecodedCommit { end, .. }) = step {
                self.tenure.received.send_modify(|received| *received = end.max(*received));
            }
            self.steps.send(step).await.map_err(|_| Ended)?;
        }
    }

    async fn decode(&mut self, data: &[u8], session: &Session) -> Result<Option<Step>> {
        let (subtransaction, event) = pgoutput::parse(data, self.is_streamed)?;
        match event {
            Event::Begin { xid, is_streamed } => {
                self.current = self.current.nearest(xid);
                self.is_streamed = is_streamed;
            }
            Event::Pause => self.is_streamed = false,
            Event::Commit { xid, end } => {
                let xid = xid.map_or(self.current, |xid| self.current.nearest(xid));
                return Ok(Some(match self.end(xid) {
                    Some(mut writer) => {
                        writer.roll_back_unreported(xid, session).await?;
                        Step::Commit(writer.commit(xid, Lsn(end)))
                    }
                    None => Step::Reached(Lsn(end)),
                }));
            }
            Event::Abort { xid, subtransaction } if xid == subtransaction => {
                self.end(self.current.nearest(xid));
            }
            Event::Abort { xid, subtransaction } => {
                if let Some(writer) = self.writers.get_mut(&self.current.nearest(xid)) {
                    writer.roll_back(subtransaction);
                }
            }
            Event::Relation { table, columns } => {
                self.relations.insert(table, columns);
                self.targets.remove(&table);
            }
            Event::Change(change) => {
                let (writer, targets) = self.writer_and_targets(subtransaction, change.table)?;
                for (index, projection) in targets {
                    writer.apply(index, projection, &change).await;
                }
                // The stream's buffer can hold thousands of changes, none of which has to wait.
                tokio::task::coop::consume_budget().await;
            }
            Event::Truncate(tables) => {
                for table in tables {
                    let (writer, targets) = self.writer_and_targets(subtransaction, table)?;
                    for (index, _) in targets {
                        writer.spoil(index, Retirement::TableChanged, "its table was truncated");
                    }
                }
            }
            Event::Message { prefix, content } if prefix == self.token_prefix.as_bytes() => {
                let bytes = content.len().min(MAX_QUEUED_TOKEN_BYTES) as u32;
                let memory = self.token_memory.clone().acquire_many_owned(bytes).await?;
                // Ending the tenure would only decode the same message again.
                let message = TokenMessage::parse(content);
                let message =
                    message.inspect_err(|error| tracing::warn!("a token is unreadable: {error}"));
                return Ok(message.ok().map(|message| Step::Token(message.into(), memory)));
            }
            Event::Message { prefix, content } if prefix == self.echo_prefix.as_bytes() => {
                self.tenure.state.lock().echo = Some(postcard::from_bytes(content)?);
            }
            Event::Message { .. } | Event::Name => {}
        }
        Ok(None)
    }

    fn end(&mut self, xid: Xid) -> Option<Writer> {
        let writer = self.writers.remove(&xid)?;
        if !writer.streamed_tables.is_empty() {
            self.tenure.state.lock().streamed.retain(|(streamed, _)| *streamed != xid);
        }
        Some(writer)
    }

    fn writer_and_targets(
        &mut self,
        subtransaction: Option<u32>,
        table: u32,
    ) -> Result<(&mut Writer, &[(Index, Projection)])> {
        let Tenure { link, state, captures_version, .. } = self.tenure;
        let writer = self.writers.entry(self.current).or_insert_with(|| Writer {
            transaction: link.transaction(self.current.0),
            command: Command(0),
            subtransactions: HashMap::new(),
            rolled_back: Vec::new(),
            streamed_tables: Vec::new(),
            spoiled: Vec::new(),
        });
        if let Some(subtransaction) = subtransaction {
            // This comes first, so a build either learns of the writer or is sent this change.
            if !writer.streamed_tables.contains(&table) {
                writer.streamed_tables.push(table);
                state.lock().streamed.push((self.current, table));
            }
            writer.enter(subtransaction);
        }
        let version = captures_version.load(SeqCst);
        if std::mem::replace(&mut self.captures_version, version) != version {
            self.targets.clear();
        }
        let columns = self.relations.get(&table).context("pgoutput has not described a table")?;
        let targets = self.targets.entry(table).or_insert_with(|| {
            let state = state.lock();
            let captures = state.generations.captures().map(|(_, capture)| capture);
            let readers = captures.filter(|it| it.layout.leaves.contains(&table));
            let place = |wanted: &RelationColumn| columns.iter().position(|it| it == wanted);
            let target = readers.filter_map(|it| {
                Some((link.index(it.generation)?, it.layout.projection_by(place)))
            });
            target.collect()
        });
        Ok((writer, targets))
    }
}

impl Writer {
    async fn apply(&mut self, index: &Index, projection: &Projection, change: &Change<'_>) {
        if self.spoiled.iter().any(|it| it.generation == index.generation()) {
            return;
        }
        if change.is_incomplete {
            let reason = "its table was changed without REPLICA IDENTITY FULL";
            self.spoil(index, Retirement::TableChanged, reason);
        } else if let Err(error) = self.send(index, projection, change).await {
            self.spoil(index, Retirement::Failed, &error.reason);
        }
    }

    async fn send(
        &mut self,
        index: &Index,
        projection: &Projection,
        Change { old, new, .. }: &Change<'_>,
    ) -> snapdex_schema::Result<()> {
        if let (Some(old), Some(new)) = (old, new) {
            let mut read = projection.all_columns().map(|it| usize::from(it.column_index));
            if read.all(|at| old.get(at).is_some_and(|value| new.get(at) == Some(value))) {
                return Ok(());
            }
        }
        let Writer { transaction, command, .. } = self;
        for (row, is_new) in [(old, false), (new, true)] {
            let Some(row) = row.as_deref().map(TextRow) else { continue };
            let routing = &projection.routing(&row)?;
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
                    outcome => break outcome?,
                }
            }
        }
        Ok(())
    }

    fn spoil(&mut self, index: &Index, retirement: Retirement, reason: &str) {
        let reason = format!("index [{}] is stale: {reason}", index.definition().name);
        let generation = index.generation();
        self.spoiled.push(Spoilage { command: self.command, generation, retirement, reason });
    }

    fn enter(&mut self, subtransaction: u32) {
        let next = Command(self.command.0 + 1);
        let commands = self.subtransactions.entry(subtransaction).or_insert(next..next);
        if !commands.contains(&self.command) {
            self.command = next;
            commands.end = Command(next.0 + 1);
        }
    }

    /// Whatever followed a subtransaction's first change was made by it or within it.
    fn roll_back(&mut self, subtransaction: u32) {
        if let Some(Range { start: first, .. }) = self.subtransactions.remove(&subtransaction) {
            self.command.0 += 1;
            self.rolled_back.push(first..self.command);
            self.spoiled.retain(|it| it.command < first);
        }
    }

    /// The server does not report the rollback of a subtransaction that it spilled to disk and then
    /// streamed, so it is asked. What such a one spoiled stays spoiled, since later changes were skipped.
    async fn roll_back_unreported(&mut self, xid: Xid, session: &Session) -> Result<()> {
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

    fn commit(mut self, xid: Xid, end: Lsn) -> DecodedCommit {
        self.rolled_back.sort_unstable_by_key(|commands| commands.end);
        self.rolled_back.into_iter().for_each(|commands| self.transaction.roll_back(commands));
        self.spoiled.iter().for_each(|it| tracing::warn!("{}", it.reason));
        let spoiled = self.spoiled.iter().map(|it| (it.generation, it.retirement)).collect();
        DecodedCommit { xid, end, writer: self.transaction, record: None, spoiled }
    }
}
