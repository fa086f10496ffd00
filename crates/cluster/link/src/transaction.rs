//! Sends one writer's changes to the shards, and waits for them at commit.
//!
//! A transaction stores only its high-water mark in each shard and its rolled-back commands, so its
//! size does not depend on how many rows it changes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use snapdex_mvcc::{
    Change, Command, Commit, HighWaterMarks, OwnChanges, RolledBackCommands, Serial, ShardId,
    Stamp, Writer,
};
use snapdex_planted_bugs::Bug;
use snapdex_protocol::latency::CommitStage;
use snapdex_protocol::to_node::Backlog;
use snapdex_schema::{Error, ErrorKind, Key, Result, Row, Value};
use tokio::time::timeout_at;

use crate::Index;
use crate::change_budget::ChangeReservation;
use crate::group_commit::GroupCommit;
use crate::latch::CountdownLatch;
use crate::stream::{ChangeStream, Work};

/// A writer that has sent more than this is doing bulk work, which gives way to short commits.
const MAX_SHORT_BYTES: usize = 64 << 10;
/// A bulk writer commits after this long even if its changes have not been indexed.
const MAX_INDEXING_WAIT: Duration = Duration::from_secs(4);

/// An open writer. Dropping it tells the shards that it aborted, so close its tokens first, and
/// call [`Transaction::disarm_abort`] if its commit may have been logged.
///
/// Its methods are cancel-safe: a change is queued whole, or not at all. But a change for every shard
/// may have reached only some, so its command must be rolled back if it is cancelled or fails.
pub struct Transaction {
    writer: Writer,
    rolled_back: RolledBackCommands,
    /// The command that rewinds backfills. The writer's own searches see it, and its commit does not.
    rewind: Option<Command>,
    touched: BTreeMap<ShardId, (Arc<ChangeStream>, Serial)>,
    group_commit: Arc<GroupCommit>,
    replica_memory: ChangeReservation,
    sent_bytes: usize,
    /// Its marks when it was last [paced](Self::pace).
    paced_marks: Vec<(Arc<ChangeStream>, Serial)>,
    /// What it has sent since. A costly row counts as more.
    in_flight_bytes: usize,
    refusal_cost: RefusalCost,
    max_indexing_wait: Duration,
}

/// What is lost if one of a writer's rows is refused.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RefusalCost {
    /// The database passes the error on.
    Statement,
    /// The database gives the index up, unless the writer is rolled back.
    IndexIfCommitted,
    /// The writer has committed already.
    Index,
}

/// A commit that is waiting for its changes to become durable on the shards.
pub struct PendingCommit {
    commit: Option<Commit>,
    marks: Vec<(Arc<ChangeStream>, Serial)>,
    group_commit: Arc<GroupCommit>,
}

/// It lasts until the commit's changes are durable on its shards.
fn commit_span(commit: &Commit) -> tracing::Span {
    tracing::debug_span!(target: "commit", "commit", writer = ?commit.writer, marks = ?commit.marks)
}

impl PendingCommit {
    /// Calls `then` with the record to log, once the changes are durable. The call may happen at
    /// once or on the link's thread, so `then` must not block.
    ///
    /// If a shard fails or its index is dropped meanwhile, `then` is never called.
    /// [`Transaction::durable`] then says whether it is worth trying again.
    pub fn start(self, then: impl FnOnce(Option<Commit>) + Send + 'static) {
        let PendingCommit { commit, marks, group_commit } = self;
        if marks.is_empty() {
            return then(commit);
        }
        let began = Instant::now();
        let span = commit.as_ref().map(commit_span);
        let guard = group_commit.join(marks.clone());
        if Bug::AcknowledgedEarly.is_planted() {
            return then(commit);
        }
        let latch = CountdownLatch::new(marks.len(), move || {
            drop((guard, span));
            CommitStage::Shards.record(began.elapsed());
            then(commit);
        });
        for (stream, serial) in &marks {
            stream.count_down_when_durable(*serial, &latch);
        }
    }
}

impl Transaction {
    pub(crate) fn new(
        writer: Writer,
        group_commit: Arc<GroupCommit>,
        replica_memory: ChangeReservation,
    ) -> Self {
        Transaction {
            writer,
            rolled_back: RolledBackCommands::default(),
            rewind: None,
            touched: BTreeMap::new(),
            group_commit,
            replica_memory,
            sent_bytes: 0,
            paced_marks: Vec::new(),
            in_flight_bytes: 0,
            refusal_cost: RefusalCost::Statement,
            max_indexing_wait: MAX_INDEXING_WAIT,
        }
    }

    /// Lets its changes pass the nodes' budgets, because the database has promised already that it
    /// can commit.
    pub fn exempt_from_budget(&mut self) {
        self.replica_memory.may_be_refused = false;
    }

    /// Whether the nodes' memory for changes had no room for the last change that asked for some.
    pub fn is_over_budget(&self) -> bool {
        self.replica_memory.was_refused
    }

    /// The same writer, for a database that gives up the index if a row is refused. Its rows may use
    /// part of the disks' reserves. It is `Overloaded` only by what other writers' changes hold.
    pub fn with_refusal_cost(mut self, cost: RefusalCost) -> Self {
        self.refusal_cost = cost;
        self
    }

    /// Adds a version, whose routing column holds `routing`. It waits while the shard's queue is
    /// full.
    pub async fn version(
        &mut self,
        index: &Index,
        command: Command,
        routing: &Value,
        row: Row,
    ) -> Result<()> {
        index.admit(&row)?;
        if self.replica_memory.may_be_refused {
            let extra_bytes = index.row_limit.admit(&row).await.map_err(|it| self.refusal(it))?;
            if self.in_flight_bytes >= index.row_limit.memory.in_flight_bytes() / 2 {
                Box::pin(self.pace()).await?;
            }
            self.in_flight_bytes += extra_bytes;
        }
        let stamp = Stamp { writer: self.writer, command };
        self.send(index.routes(routing, &row.key), Change::Version(stamp, row)).await
    }

    /// Ends the version that `key` has, whose routing column holds `routing`. In an update this
    /// comes before the new version.
    pub async fn side_record(
        &mut self,
        index: &Index,
        command: Command,
        routing: &Value,
        key: Key,
    ) -> Result<()> {
        let stamp = Stamp { writer: self.writer, command };
        self.send(index.routes(routing, &key), Change::SideRecord(stamp, key)).await
    }

    /// The same without the routing value, so it may go to every shard. A commit with a side record
    /// that ends nothing would fail its replica, so this is only for a writer that never commits.
    pub async fn side_record_by_key(
        &mut self,
        index: &Index,
        command: Command,
        key: Key,
    ) -> Result<()> {
        let definition = index.definition();
        let streams = match definition.routing_column {
            Some(_) => index.streams(),
            None => std::slice::from_ref(index.route(&definition.mapping.key.routing_value(&key))),
        };
        let stamp = Stamp { writer: self.writer, command };
        self.send(streams, Change::SideRecord(stamp, key)).await
    }

    /// Waits for what it had sent at the last call, so that the shards always have more to go on with.
    async fn pace(&mut self) -> Result<()> {
        self.touched.values().for_each(|(stream, serial)| stream.flush(*serial));
        for (stream, serial) in &self.paced_marks {
            stream.as_writer(stream.durable(*serial)).await?;
        }
        self.paced_marks = self.touched.values().cloned().collect();
        self.in_flight_bytes = 0;
        Ok(())
    }

    async fn send(&mut self, streams: &[Arc<ChangeStream>], change: Change) -> Result<()> {
        let (last, others) = streams.split_last().expect("an index has a shard");
        for stream in others {
            self.send_to(stream, change.clone()).await?;
        }
        self.send_to(last, change).await
    }

    async fn send_to(&mut self, stream: &Arc<ChangeStream>, change: Change) -> Result<()> {
        // Each range that is added later needs a change, so this bounds the list.
        self.rolled_back.expect_short()?;
        if matches!(change, Change::Version(..)) && self.replica_memory.may_be_refused {
            self.wait_for_disks(stream).await.map_err(|it| self.refusal(it))?;
        }
        self.replica_memory.add(&change)?;
        let (serial, bytes) = stream.send(change, self.is_bulk(), self.work()).await?;
        if self.refusal_cost != RefusalCost::Statement {
            stream.disk_gate.spend_costly(bytes);
        }
        self.sent_bytes += bytes;
        self.in_flight_bytes += bytes;
        let (_, mark) =
            self.touched.entry(stream.shard()).or_insert_with(|| (stream.clone(), serial));
        assert!(serial >= *mark, "a writer's mark must cover all its earlier changes");
        *mark = serial;
        Ok(())
    }

    async fn wait_for_disks(&self, stream: &ChangeStream) -> Result<()> {
        let may_use_reserve = match self.refusal_cost {
            RefusalCost::Statement => false,
            // It must leave room for the commits that come before its rollback.
            RefusalCost::IndexIfCommitted => {
                !self.is_bulk() || (self.sent_bytes as u64) / 2 < stream.disk_gate.last_bytes()
            }
            RefusalCost::Index => true,
        };
        match may_use_reserve {
            true => stream.admit_costly_row(self.is_bulk()).await,
            false => stream.admit_row(self.is_bulk()).await,
        }
    }

    /// Keeps the database from giving up other writers for a row that would be refused all the same.
    fn refusal(&self, mut error: Error) -> Error {
        if self.refusal_cost != RefusalCost::Statement && error.kind == ErrorKind::Overloaded {
            error.kind = ErrorKind::Invalid;
        }
        error
    }

    /// Records a rollback to a savepoint.
    pub fn roll_back(&mut self, commands: Range<Command>) {
        self.rolled_back.add(commands);
    }

    /// Makes `command` the one that rewinds backfills, whose changes count for the writer's own
    /// searches only. It must be the same command at every call.
    pub fn rewind_with(&mut self, command: Command) {
        let earlier = self.rewind.replace(command);
        assert!(earlier.is_none_or(|it| it == command), "the earlier command would be committed");
    }

    /// Describes the writer's own changes for a search by `command`, if there are any. The changes
    /// are flushed at once, and a replica answers only when it has them.
    pub fn own(&self, command: Command) -> Option<OwnChanges> {
        let Commit { writer, marks, .. } = self.commit()?;
        let rolled_back = self.rolled_back.clone();
        self.touched.values().for_each(|(stream, serial)| stream.flush_for_read(*serial));
        let rewinds = Vec::from_iter(self.rewind);
        Some(OwnChanges { writer, command, rolled_back, rewinds, marks })
    }

    /// Waits until a majority of each affected shard has this writer's changes on disk, and returns
    /// what to log with the commit, if it changed anything. On an error the database must abort.
    pub async fn prepare(&self) -> Result<Option<Commit>> {
        let Some(commit) = self.commit() else { return Ok(None) };
        self.await_indexing().await?;
        let began = Instant::now();
        let _span = commit_span(&commit);
        let _guard = self.group_commit.join(self.marks_to_commit());
        if Bug::AcknowledgedEarly.is_planted() {
            return Ok(Some(commit));
        }
        self.durable().await?;
        CommitStage::Shards.record(began.elapsed());
        Ok(Some(commit))
    }

    /// Says that its commit fails after this long. Waiting for indexing, which it can do without, then
    /// takes only a quarter of that.
    pub fn commit_within(&mut self, timeout: Duration) {
        self.max_indexing_wait = MAX_INDEXING_WAIT.min(timeout / 4);
    }

    /// Gives the replicas time to index a bulk writer's changes. Once it has committed, every fresh
    /// search would have to wait for that.
    pub async fn await_indexing(&self) -> Result<()> {
        if self.work() == Work::Urgent {
            return Ok(());
        }
        // It is boxed so that the futures of short commits stay small.
        Box::pin(async {
            let deadline = tokio::time::Instant::now() + self.max_indexing_wait;
            self.touched.values().for_each(|(stream, serial)| stream.flush(*serial));
            self.durable().await?;
            let marks = self.touched.values();
            let indexed = marks.map(|(it, mark)| it.indexed(*mark, Backlog::Excess, || deadline));
            let _ = timeout_at(deadline, join_all(indexed)).await;
            Ok(())
        })
        .await
    }

    /// Like [`prepare`](Self::prepare), but with a callback, for a caller that has [awaited
    /// indexing](Self::await_indexing). It saves the database from waking one of its own tasks between
    /// the shards' answers and its log write.
    pub fn preparation(&self) -> PendingCommit {
        let marks = self.marks_to_commit();
        PendingCommit { commit: self.commit(), marks, group_commit: self.group_commit.clone() }
    }

    /// Waits until the changes are durable, or returns why they cannot be. It does not flush them.
    pub async fn durable(&self) -> Result<()> {
        for (stream, serial) in self.touched.values() {
            stream.as_writer(stream.durable(*serial)).await?;
        }
        Ok(())
    }

    /// Ends the transaction without sending an abort, because its commit is being written to the
    /// database's log. The shards will learn the outcome from the feed. If the commit never reaches
    /// the log, the incarnation must end, which tells the shards that the writer aborted.
    pub fn disarm_abort(mut self) {
        self.touched.clear();
    }

    /// Whether it has sent so much that it gives way to short transactions.
    pub fn is_bulk(&self) -> bool {
        self.sent_bytes > MAX_SHORT_BYTES
    }

    /// Holding back changes that the database has made already would only keep searches waiting.
    fn work(&self) -> Work {
        let can_wait =
            self.refusal_cost == RefusalCost::Statement && self.replica_memory.may_be_refused;
        if self.is_bulk() && can_wait { Work::Bulk } else { Work::Urgent }
    }

    fn marks_to_commit(&self) -> Vec<(Arc<ChangeStream>, Serial)> {
        if !self.is_bulk() {
            self.touched.values().for_each(|(stream, _)| stream.record_short_commit());
        }
        self.touched.values().cloned().collect()
    }

    fn commit(&self) -> Option<Commit> {
        let mut marks = HighWaterMarks::default();
        for (shard, (_, serial)) in &self.touched {
            marks.advance(*shard, *serial);
        }
        let mut rolled_back = self.rolled_back.clone();
        self.rewind.into_iter().for_each(|command| rolled_back.insert(command));
        (!marks.is_empty()).then_some(Commit { writer: self.writer, rolled_back, marks })
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        for (stream, _) in self.touched.values() {
            let serial = stream.push(Change::Abort(self.writer));
            if self.is_bulk() {
                stream.remember_abort(serial, self.writer);
            }
        }
    }
}
