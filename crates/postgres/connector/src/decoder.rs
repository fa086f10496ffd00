//! Turns the slot's stream into writers' changes, and into steps for the committer.
//!
//! A decoded commit cannot be refused. If a generation cannot take one of its changes, the commit
//! *spoils* that generation, which is given up in the same entry of the log. If a shard is down,
//! decoding waits, and the slot keeps the WAL.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Context, Result};
use snapdex_link::Index;
use snapdex_relay::projection::Projection;
use snapdex_relay::xid::Xid;
use tokio::sync::{Semaphore, mpsc};

use crate::generations::Capture;
use crate::login::Session;
use crate::pgoutput::{self, Event, RelationColumn};
use crate::replication::{Lsn, Receiver, Streamed};
use crate::tenure::{DecodedCommit, Ended, Retirement, Step, Tenure};
use crate::tokens::TokenMessage;
use crate::writer::{Others, Writer};

const MAX_QUEUED_TOKEN_BYTES: usize = 128 << 20;

pub struct Decoder<'a> {
    tenure: &'a Tenure,
    steps: mpsc::Sender<Step>,
    token_prefix: String,
    echo_prefix: String,
    token_memory: Arc<Semaphore>,
    relations: HashMap<u32, Vec<RelationColumn>>,
    /// The generations that read each table, as of `captures_version`.
    targets: HashMap<u32, Vec<(Index, Projection, Arc<Capture>)>>,
    captures_version: u64,
    /// The transactions that have changed a published table, and have not ended.
    writers: HashMap<Xid, Writer>,
    /// The transaction whose changes are arriving, or else any recent one.
    current: Xid,
    is_streamed: bool,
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
                let mut writer = self.take_writer(subtransaction, change.table)?;
                let others = &mut Others {
                    tenure: self.tenure,
                    steps: &self.steps,
                    writers: &mut self.writers,
                };
                for (index, projection, capture) in &self.targets[&change.table] {
                    if capture.labels.may_be_outdated(self.current, projection, &change) {
                        let reason = "a label that was written to it may have been renamed";
                        writer.spoil(index, Retirement::TableChanged, reason);
                    }
                    writer.apply(index, projection, &change, others).await;
                }
                self.writers.insert(self.current, writer);
                // The stream's buffer can hold thousands of changes, none of which has to wait.
                tokio::task::coop::consume_budget().await;
            }
            Event::Truncate(tables) => {
                for table in tables {
                    let mut writer = self.take_writer(subtransaction, table)?;
                    for (index, ..) in &self.targets[&table] {
                        writer.spoil(index, Retirement::TableChanged, "its table was truncated");
                    }
                    self.writers.insert(self.current, writer);
                }
            }
            Event::Message { prefix, content } if prefix == self.token_prefix.as_bytes() => {
                let bytes = content.len().min(MAX_QUEUED_TOKEN_BYTES) as u32;
                let memory = self.token_memory.clone().acquire_many_owned(bytes).await?;
                // Ending the tenure would only decode the same message again.
                let message = self
                    .tenure
                    .token_key
                    .decrypt(content)
                    .and_then(|it| Ok(TokenMessage::parse(&it)?));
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

    /// Takes the current writer from among the others, and brings the table's `targets` up to date.
    fn take_writer(&mut self, subtransaction: Option<u32>, table: u32) -> Result<Writer> {
        let Tenure { link, state, captures_version, .. } = self.tenure;
        let mut writer = self
            .writers
            .remove(&self.current)
            .unwrap_or_else(|| Writer::new(self.current, link, self.is_streamed));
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
        self.targets.entry(table).or_insert_with(|| {
            let state = state.lock();
            let captures = state.generations.captures().map(|(_, capture)| capture);
            let readers = captures.filter(|it| it.layout.leaves.contains(&table));
            let place = |wanted: &RelationColumn| columns.iter().position(|it| it == wanted);
            let target = readers.filter_map(|it| {
                Some((link.index(it.generation)?, it.layout.projection_by(place), it.clone()))
            });
            target.collect()
        });
        Ok(writer)
    }
}
