//! A backend's connection to the relay, and the state of its current transaction.
//!
//! A writer is bound to the connection on which it began. If that connection is lost, its changes
//! are lost too, and it can only abort. Between writers, a lost connection is simply reopened.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use snapdex_link::Token;
use snapdex_mvcc::{Command, Commit, Generation, Incarnation};
use snapdex_protocol::to_database::NO_GENERATION;
use snapdex_schema::{Result, joins};

use super::command_numbering::CommandNumbering;
use super::concurrent_overwrites::ConcurrentOverwrites;
use super::connection::{
    Connection, StreamOffset, commit_timeout, is_over, lost, shared, short_timeout,
};
use super::epoch_confirmation::{WrittenTables, confirm_after_commit};
use super::index_changes::IndexChanges;
use super::stale_views::{self, StaleViews};
use super::uncaptured_rows::CapturedRowTotals;
use super::view_rows::ViewRows;
use crate::catalogue;
use crate::error::refuse;
use crate::index_projection::IndexProjection;
use crate::pg::shared_memory::IncarnationCommitFence;
use crate::pg::transaction::{self, Subtransaction};
use crate::pg::{
    self, CommandId, InvalidatedTables, LockMode, NonBlockingOutput, Snapshot, SnapshotGuard,
    TableId, TransactionEvent, wal,
};
use crate::projection::HeapProjection;
use crate::spool::PreparedTransactionSpool;
use crate::wal_record::WalRecord;
use crate::wire::{Call, CaptureTarget, Change, Request};
use crate::xid::{PgSnapshot, Xid};

#[derive(Default)]
pub struct BackendSession {
    connection: Option<Connection>,
    /// A cache of each table's capture targets. It is valid for the version in `captures_as_of`.
    captures: BTreeMap<TableId, Rc<[CaptureTarget]>>,
    captures_as_of: (Incarnation, u64),
    pub transaction: TransactionState,
}

#[derive(Default)]
pub struct TransactionState {
    stage: WriterState,
    pub written: WrittenTables,
    /// Tables that it may have written with no trigger to say so.
    pub targets: BTreeSet<TableId>,
    pub commands: CommandNumbering,
    pub index_changes: IndexChanges,
    /// Its open tokens, each with the first command that it does not see.
    pub tokens: Vec<(Command, Token)>,
    /// The newest snapshot at which it has searched each table, and the generation that answered.
    pub answered: BTreeMap<TableId, (PgSnapshot, Generation)>,
    /// Whether it has asked the relay to hold any snapshot.
    pub has_holds: bool,
    /// Whether it has asked for a generation, and has not learnt its number.
    pub is_creating: bool,
    /// Keeps `VACUUM` away from what its tokens see. It has the least `xmin` among them.
    token_guard: Option<(Xid, SnapshotGuard)>,
    pub concurrent_overwrites: ConcurrentOverwrites,
    pub captured_counts: CapturedRowTotals,
    /// The compiled expressions of the views whose tables it has written.
    pub view_rows: BTreeMap<(Generation, joins::TableId), ViewRows>,
    pub stale_views: StaleViews,
}

impl TransactionState {
    /// Keeps `VACUUM` away from the rows that a token's snapshot sees, until the transaction ends.
    pub fn guard_token(&mut self, snapshot: &Snapshot, xmin: Xid) {
        if self.token_guard.as_ref().is_none_or(|(guarded, _)| xmin < *guarded)
            && let Some((_, newer)) = self.token_guard.replace((xmin, snapshot.guard()))
        {
            newer.release();
        }
    }
}

#[derive(Default)]
enum WriterState {
    #[default]
    Reading,
    Writing {
        xid: Xid,
        start: StreamOffset,
        spool: Option<PreparedTransactionSpool>,
    },
    /// The transaction is committing, and the WAL decides its outcome.
    Committing,
}

impl BackendSession {
    /// Every write, build, search and token needs this.
    pub fn connection(&mut self) -> Result<&mut Connection> {
        transaction::expect_no_lazy_vacuum();
        if !self.connection.as_ref().is_some_and(Connection::is_usable) {
            if matches!(self.transaction.stage, WriterState::Writing { .. }) {
                return Err(lost());
            }
            self.connection = Some(Connection::open()?);
        }
        self.connection.as_mut().ok_or_else(lost)
    }

    /// Makes a call that does not depend on the session, and so goes to the next relay if this one ends.
    /// It raises no error.
    pub fn call_any_relay<T: DeserializeOwned>(
        &mut self,
        call: impl Fn() -> Call,
        deadline: Instant,
    ) -> Result<T> {
        let mut other = None;
        loop {
            let known = other.as_mut().or(self.connection.as_mut());
            let Some(connection) = known.filter(|it| it.is_usable()) else {
                other = Some(Connection::open_by(deadline)?);
                continue;
            };
            let left = deadline.saturating_duration_since(Instant::now());
            match connection.call_within(call(), left) {
                Err(_) if !connection.is_usable() && !is_over(deadline) => {}
                outcome => return outcome,
            }
        }
    }

    /// The generations that need the changes to `table`, which the caller has locked to change it.
    pub fn captures(&mut self, table: TableId) -> Result<Rc<[CaptureTarget]>> {
        if super::leftover_triggers::can_do_without_relay(table) {
            return Ok(Rc::default());
        }
        let captures = self.look_up_captures(table)?;
        let written =
            if captures.is_empty() { WrittenTables::WithTriggers } else { WrittenTables::Indexed };
        self.transaction.written = self.transaction.written.max(written);
        Ok(captures)
    }

    fn look_up_captures(&mut self, table: TableId) -> Result<Rc<[CaptureTarget]>> {
        // The index of a table that has changed may be stale, and so may want no more changes.
        if let Some(invalidated) = InvalidatedTables::take() {
            self.captures.retain(|&cached, captures| {
                !invalidated.any(|it| {
                    it == cached || captures.iter().any(|of| of.projection.depends_on(it))
                })
            });
        }
        let now = (self.connection()?.incarnation(), shared().captures_version());
        if std::mem::replace(&mut self.captures_as_of, now) != now {
            self.captures.clear();
        }
        if let Some(captures) = self.captures.get(&table) {
            return Ok(captures.clone());
        }
        let captures: Rc<[CaptureTarget]> = match self.indexed_table(table) {
            Some(root) if root == table => stale_views::captures(self.connection()?, table)?,
            holder => {
                let root = holder.unwrap_or_else(|| table.root());
                let translate = |it: &CaptureTarget| match &it.projection {
                    // A stale index lists no new partition, and still checks its rows.
                    _ if holder.is_none() && it.generation != NO_GENERATION => None,
                    IndexProjection::Table(projection) => Some(CaptureTarget {
                        generation: it.generation,
                        projection: IndexProjection::Table(projection.for_heap(root, table)),
                    }),
                    IndexProjection::View(_) => None,
                };
                self.captures(root)?.iter().filter_map(translate).collect()
            }
        };
        self.captures.insert(table, captures.clone());
        Ok(captures)
    }

    /// The table whose index has the rows of `table`. Within a command on a partition, that is not
    /// what PostgreSQL says: it has none from its removal until it is added, whenever it is attached.
    fn indexed_table(&self, table: TableId) -> Option<TableId> {
        let root = table.root();
        if table.is_partitioned() || !table.is_locked(LockMode::ShareUpdateExclusive) {
            return Some(root);
        }
        let index_changes = &self.transaction.index_changes;
        let indexes = catalogue::read(&Snapshot::latest()).into_iter();
        let holder = indexes
            .filter_map(|row| row.descriptor)
            .filter(|index| index_changes.expected_partitions(index).contains_key(&table))
            .map(|index| index.table)
            // A stale index goes on listing the partitions that it once had.
            .filter(|&it| {
                it == root || (pg::is_detaching(root) && it.is_locked(LockMode::Exclusive))
            })
            .max_by_key(|&it| it == root);
        holder.or((root == table).then_some(table))
    }

    pub fn forget_captures(&mut self) {
        self.captures.clear();
    }

    /// Makes the transaction a writer, if it is not one.
    pub fn begin_writing(&mut self) -> Result<&mut Connection> {
        match self.transaction.stage {
            WriterState::Reading => {
                let xid = transaction::xid();
                let connection = self.connection()?;
                let start = connection.offset();
                connection.queue(&Request::Begin(xid));
                let spool = transaction::can_prepare().then(|| PreparedTransactionSpool::new(xid));
                self.transaction.stage = WriterState::Writing { xid, start, spool };
            }
            WriterState::Writing { .. } => {}
            WriterState::Committing => {
                refuse!(NOT_SUPPORTED, "an indexed table cannot be written during a commit");
            }
        }
        self.connection()
    }

    /// Sends a change that the command `cid` made.
    pub fn send(&mut self, generation: Generation, cid: CommandId, change: Change) -> Result<()> {
        self.begin_writing()?;
        let command = self.transaction.commands.stamp(cid, transaction::subtransaction());
        self.send_stamped(generation, command, change)
    }

    /// Sends a change of a command that has been stamped already. The transaction must be a writer.
    pub fn send_stamped(
        &mut self,
        generation: Generation,
        command: Command,
        change: Change,
    ) -> Result<()> {
        let connection = self.connection.as_mut().ok_or_else(lost)?;
        let frame = connection.queue(&Request::Change(generation, command, change));
        if let WriterState::Writing { spool: Some(spool), .. } = &mut self.transaction.stage {
            spool.push(frame);
        }
        connection.flush_if_full()
    }

    /// Does everything that must precede the commit record: closes the tokens, waits until the
    /// shards have the changes, and writes our WAL record. If the transaction is a writer, the
    /// caller must keep the returned fence until the commit record has been written.
    pub fn prepare(&mut self, ending: TransactionEvent) -> Result<Option<IncarnationCommitFence>> {
        if matches!(self.transaction.stage, WriterState::Writing { .. }) {
            NonBlockingOutput::make_room();
        }
        let timeout = commit_timeout();
        let began = Instant::now();
        self.close(None, Vec::new(), timeout);
        if let Some((_, guard)) = self.transaction.token_guard.take() {
            guard.release();
        }
        let mut commit: Option<Commit> = None;
        if matches!(self.transaction.stage, WriterState::Writing { .. }) {
            let rolled_back = self.transaction.commands.rolled_back();
            rolled_back.expect_short()?;
            let left = timeout.saturating_sub(began.elapsed());
            commit = self.connection()?.call_within(Call::Prepare(rolled_back, left), left)?;
        }
        if commit.is_some() || self.confirm_if_indexed(began + timeout)? {
            match ending {
                // A writer has a spool, which has `COMMIT PREPARED` confirm the epoch.
                TransactionEvent::BeforePrepare => _ = self.begin_writing()?,
                _ => confirm_after_commit(),
            }
        }
        let WriterState::Writing { xid, .. } = self.transaction.stage else {
            self.transaction.stage = WriterState::Committing;
            return Ok(None);
        };
        let incarnation = self.connection()?.incarnation();
        if let WriterState::Writing { spool: Some(spool), .. } =
            std::mem::replace(&mut self.transaction.stage, WriterState::Committing)
            && ending == TransactionEvent::BeforePrepare
            && let Err(error) = spool.keep()
        {
            refuse!(IO_ERROR, "cannot keep this transaction's changes to indexed tables: {error}");
        }
        // The record comes first, so that a new relay knows what any holder of a fence has changed.
        wal::write(&WalRecord::IfCommitted(xid, commit));
        shared().fence(incarnation, xid).ok_or_else(lost).map(Some)
    }

    /// As [`BackendSession::prepare`], for a transaction that was prepared earlier.
    pub fn resume(&mut self, xid: Xid) -> Result<IncarnationCommitFence> {
        NonBlockingOutput::make_room();
        let connection = self.connection()?;
        connection.call::<()>(Call::Resume(xid))?;
        confirm_after_commit();
        shared().fence(connection.incarnation(), xid).ok_or_else(lost)
    }

    pub fn roll_back(&mut self, subtransaction: Subtransaction) {
        let TransactionState {
            commands,
            index_changes,
            concurrent_overwrites,
            captured_counts,
            view_rows,
            stale_views,
            ..
        } = &mut self.transaction;
        // The rollback may take away the lock, a column or a function that they rest on.
        view_rows.clear();
        stale_views.clear();
        if index_changes.partitions.has_any() {
            self.captures.clear();
        }
        captured_counts.roll_back(subtransaction);
        concurrent_overwrites.roll_back(subtransaction);
        let from = commands.roll_back(subtransaction);
        let undoes_changes = commands.has_sent_since(from);
        let builds = index_changes.roll_back(subtransaction);
        let has_closed = self.close(Some(from), builds, short_timeout());
        let is_creating = std::mem::take(&mut self.transaction.is_creating);
        let concerns_relay = has_closed || is_creating || undoes_changes;
        if let Some(connection) = self.connection.as_mut().filter(|_| concerns_relay) {
            connection.queue(&Request::RolledBack(from));
            // Only the relay knows that generation. It must be gone before the table is unlocked,
            // since it may read columns that the rollback takes away.
            if is_creating {
                let nothing = Call::Close { tokens: vec![], builds: vec![] };
                let _ = connection.call_within::<()>(nothing, short_timeout());
            }
        }
    }

    /// Forgets the transaction. If it is still a writer, then it has aborted.
    pub fn end(&mut self) {
        self.close(None, Vec::new(), short_timeout());
        let TransactionState { stage, index_changes, has_holds, .. } =
            std::mem::take(&mut self.transaction);
        // The relay takes some time to notice an aborted build, whose columns may be gone already.
        if index_changes.has_any() {
            self.captures.clear();
        }
        let mut is_heard = |start| self.connection.as_mut().is_some_and(|it| !it.retract(start));
        if matches!(stage, WriterState::Writing { start, .. } if is_heard(start)) {
            self.tell(&Request::Abort);
        } else if has_holds {
            self.tell(&Request::Release);
        }
    }

    pub fn tell(&mut self, request: &Request) {
        if let Some(connection) = self.connection.as_mut().filter(|it| it.is_usable()) {
            connection.tell(request);
        }
    }

    /// Closes `builds`, and the tokens that include `from` or a later command (all tokens if `from`
    /// is `None`). Returns whether there was anything to close. If the relay does not answer, this
    /// disconnects, which makes the relay close them later.
    fn close(&mut self, from: Option<Command>, builds: Vec<Generation>, timeout: Duration) -> bool {
        let should_remove = |unseen: Command| Some(unseen) > from;
        let closing = self.transaction.tokens.iter().filter(|(unseen, _)| should_remove(*unseen));
        let tokens: Vec<_> = closing.map(|(_, token)| *token).collect();
        let are_any = !tokens.is_empty() || !builds.is_empty();
        if let Some(main) = self.connection.as_mut().filter(|_| are_any) {
            // A writer's own connection may be stuck behind changes that no shard is taking.
            let is_writing = matches!(self.transaction.stage, WriterState::Writing { .. });
            let mut aside = is_writing.then(|| Connection::to(main.incarnation())).flatten();
            let close = Call::Close { tokens, builds };
            if aside.as_mut().unwrap_or(main).call_within::<()>(close, timeout).is_err() {
                main.disconnect();
            }
        }
        self.transaction.tokens.retain(|(unseen, _)| !should_remove(*unseen));
        are_any
    }
}
