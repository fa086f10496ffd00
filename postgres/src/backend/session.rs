//! One backend's dealings with the relay, and its transaction's state.
//!
//! A writer is bound to the connection on which it began. If that is lost, so are its changes, and
//! all that it can do is abort. Between writers, a lost connection is simply made again.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use snapdex_link::Token;
use snapdex_mvcc::{Command, Commit, Generation, Incarnation};
use snapdex_schema::Result;

use super::captured::Captured;
use super::commands::{self, Commands};
use super::connection::{Connection, Offset, brief_patience, commit_timeout, lost, shared};
use super::edits::Edits;
use super::overwrites::Overwrites;
use crate::error::refuse;
use crate::note::Note;
use crate::pg::shared::Fence;
use crate::pg::transaction::{self, Subtransaction};
use crate::pg::{Cid, Ending, Invalidated, Snapshot, SnapshotGuard, TableId, wal};
use crate::spool::Spool;
use crate::wire::{Call, Capture, Change, Request};
use crate::xid::Xid;

const CATALOGUE_READ_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Session {
    connection: Option<Connection>,
    /// What the relay has said of each table, and when.
    captures: BTreeMap<TableId, Rc<[Capture]>>,
    captures_as_of: (Incarnation, u64),
    pub transaction: Transaction,
}

#[derive(Default)]
pub struct Transaction {
    stage: Stage,
    pub commands: Commands,
    pub edits: Edits,
    /// Its open tokens, each with the first command that it does not see.
    pub tokens: Vec<(Command, Token)>,
    /// Whether it has asked the relay to hold any snapshot.
    pub has_holds: bool,
    /// Keeps `VACUUM` away from what its tokens see. It has the least `xmin` among them.
    token_guard: Option<(Xid, SnapshotGuard)>,
    pub overwrites: Overwrites,
    pub captured: Captured,
}

impl Transaction {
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
enum Stage {
    #[default]
    Reading,
    Writing {
        xid: Xid,
        start: Offset,
        spool: Option<Spool>,
    },
    /// It is committing, and the outcome is the WAL's to tell.
    Sealed,
}

impl Session {
    /// Every write, build, search and token needs this.
    pub fn connection(&mut self) -> Result<&mut Connection> {
        transaction::expect_no_lazy_vacuum();
        if !self.connection.as_ref().is_some_and(Connection::is_sound) {
            if matches!(self.transaction.stage, Stage::Writing { .. }) {
                return Err(lost());
            }
            self.connection = Some(Connection::open()?);
        }
        self.connection.as_mut().ok_or_else(lost)
    }

    /// The generations that must hear of changes to `table`, which the caller has locked.
    pub fn captures(&mut self, table: TableId) -> Result<Rc<[Capture]>> {
        // The index of a table that has changed may be stale, and so may want no more changes.
        if let Some(invalidated) = Invalidated::take() {
            self.captures.retain(|&cached, _| !invalidated.any(|table| table == cached));
        }
        let now = (self.connection()?.incarnation(), shared().captures_version());
        if std::mem::replace(&mut self.captures_as_of, now) != now {
            self.captures.clear();
        }
        if let Some(captures) = self.captures.get(&table) {
            return Ok(captures.clone());
        }
        let captures: Rc<[Capture]> = self.connection()?.call(Call::Captures(table))?;
        self.captures.insert(table, captures.clone());
        Ok(captures)
    }

    /// Makes the transaction a writer, if it is not one.
    pub fn begin_writing(&mut self) -> Result<&mut Connection> {
        match self.transaction.stage {
            Stage::Reading => {
                let xid = transaction::xid();
                let connection = self.connection()?;
                let start = connection.offset();
                connection.queue(&Request::Begin(xid));
                let spool = transaction::can_prepare().then(|| Spool::new(xid));
                self.transaction.stage = Stage::Writing { xid, start, spool };
            }
            Stage::Writing { .. } => {}
            Stage::Sealed => {
                refuse!(NOT_SUPPORTED, "an indexed table cannot be written during a commit");
            }
        }
        self.connection()
    }

    /// Sends a change that the command `cid` made.
    pub fn send(&mut self, generation: Generation, cid: Cid, change: Change) -> Result<()> {
        self.begin_writing()?;
        let command = self.transaction.commands.stamp(cid, transaction::subtransaction());
        let connection = self.connection.as_mut().ok_or_else(lost)?;
        let frame = connection.queue(&Request::Change(generation, command, change));
        if let Stage::Writing { spool: Some(spool), .. } = &mut self.transaction.stage {
            spool.push(frame);
        }
        connection.keep_up()
    }

    /// Does all that must precede the commit's record. If the transaction is a writer, the fence
    /// must be kept until that has been written.
    pub fn prepare(&mut self, ending: Ending) -> Result<Option<Fence>> {
        let timeout = commit_timeout();
        let began = Instant::now();
        self.close(None, Vec::new(), timeout);
        if let Some((_, guard)) = self.transaction.token_guard.take() {
            guard.release();
        }
        let Stage::Writing { xid, .. } = self.transaction.stage else {
            self.transaction.stage = Stage::Sealed;
            return Ok(None);
        };
        let rolled_back = self.transaction.commands.rolled_back();
        commands::expect_short(&rolled_back)?;
        let connection = self.connection()?;
        let commit: Option<Commit> = connection
            .call_within(Call::Prepare(rolled_back), timeout.saturating_sub(began.elapsed()))?;
        let incarnation = connection.incarnation();
        if let Stage::Writing { spool: Some(spool), .. } =
            std::mem::replace(&mut self.transaction.stage, Stage::Sealed)
            && ending == Ending::BeforePrepare
            && let Err(error) = spool.keep()
        {
            refuse!(IO_ERROR, "cannot keep this transaction's changes to indexed tables: {error}");
        }
        let fence = shared().fence(incarnation).ok_or_else(lost)?;
        wal::write(&Note::IfCommitted(xid, commit));
        Ok(Some(fence))
    }

    /// As [`Session::prepare`], for a transaction that was prepared earlier.
    pub fn resume(&mut self, xid: Xid) -> Result<Fence> {
        let connection = self.connection()?;
        connection.call::<()>(Call::Resume(xid))?;
        shared().fence(connection.incarnation()).ok_or_else(lost)
    }

    /// Ends the relay's feed, and waits for the next relay.
    pub fn start_over(&mut self) -> Result<()> {
        let connection = self.connection()?;
        wal::flush(wal::write(&Note::StartOver));
        // The clerk reads the note before it does any job, so the only answer is a closed socket.
        let _ = connection.call::<()>(Call::Close { tokens: vec![], builds: vec![] });
        self.connection().map(|_| ())
    }

    pub fn roll_back(&mut self, subtransaction: Subtransaction) {
        let Transaction { commands, edits, overwrites, captured, .. } = &mut self.transaction;
        captured.roll_back(subtransaction);
        overwrites.roll_back(subtransaction);
        let from = commands.roll_back(subtransaction);
        let builds = edits.roll_back(subtransaction);
        if self.close(Some(from), builds, brief_patience())
            && let Some(connection) = &mut self.connection
        {
            connection.queue(&Request::RolledBack(from));
        }
    }

    /// Forgets the transaction. If it is still a writer, then it has aborted.
    pub fn end(&mut self) {
        self.close(None, Vec::new(), brief_patience());
        let Transaction { stage, edits, has_holds, .. } = std::mem::take(&mut self.transaction);
        // The relay takes a moment to notice an aborted build, whose columns may be gone already.
        if edits.are_made() {
            self.captures.clear();
        }
        let mut is_heard = |start| self.connection.as_mut().is_some_and(|it| !it.retract(start));
        if matches!(stage, Stage::Writing { start, .. } if is_heard(start)) {
            self.tell(&Request::Abort);
        } else if has_holds {
            self.tell(&Request::Release);
        }
    }

    pub fn tell(&mut self, request: &Request) {
        if let Some(connection) = self.connection.as_mut().filter(|it| it.is_sound()) {
            connection.tell(request);
        }
    }

    /// Closes some builds, and the tokens that include `from` or a later command; with none, all.
    /// Returns whether there were any. Failing that it hangs up, which does the same later.
    fn close(
        &mut self,
        from: Option<Command>,
        builds: Vec<Generation>,
        patience: Duration,
    ) -> bool {
        let goes = |unseen: Command| Some(unseen) > from;
        let closing = self.transaction.tokens.iter().filter(|(unseen, _)| goes(*unseen));
        let tokens: Vec<_> = closing.map(|(_, token)| *token).collect();
        let are_any = !tokens.is_empty() || !builds.is_empty();
        if let Some(main) = self.connection.as_mut().filter(|_| are_any) {
            // A writer's own connection may be stuck behind changes that no shard is taking.
            let is_writing = matches!(self.transaction.stage, Stage::Writing { .. });
            let mut aside = is_writing.then(|| Connection::to(main.incarnation())).flatten();
            let close = Call::Close { tokens, builds };
            if aside.as_mut().unwrap_or(main).call_within::<()>(close, patience).is_err() {
                main.break_off();
            }
        }
        self.transaction.tokens.retain(|(unseen, _)| !goes(*unseen));
        are_any
    }
}

/// Gives the relay a moment to read the catalogue, which this session has just changed. The next
/// command could otherwise lock the relay out first, as a `VACUUM FULL` of the database does.
pub fn await_catalogue_read() {
    if let Some(mut connection) = shared().incarnation().and_then(Connection::to) {
        // The relay brings its catalogue up to date before it does any job.
        let nothing = Call::Close { tokens: vec![], builds: vec![] };
        let _ = connection.call_within::<()>(nothing, CATALOGUE_READ_TIMEOUT);
    }
}
