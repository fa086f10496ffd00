//! Prepared statements and portals. As in PostgreSQL, a portal is a statement with its parameters
//! and its execution state.

use std::sync::Arc;
use std::time::Instant;

use bytes::BytesMut;
use parking_lot::Mutex;
use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::messages::copy::CopyInResponse;

use super::Session;
use super::command::CommandResult;
use crate::SnapshotPurpose;
use crate::bind::{ParameterTypes, bind};
use crate::error::{Error, Result, SqlState};
use crate::execute::{CopyLoader, ResultRows, StatementExecutor, StatementOutcome};
use crate::memory_accounting::MemoryCharge;
use crate::plan::{Field, Plan};
use crate::scheduling::{MAX_FOREGROUND_BYTES, move_to_background};
use crate::settings;
use crate::syntax::{CheckedStatement, SessionCommand, Statement};
use crate::value::{Type, Value, WireFormat};
use crate::wire::{Client, ReceivedMessage, data_row};

/// Rows are encoded in batches of this size. The next batch starts only after this one is sent.
const BATCH_BYTES: usize = 64 << 10;

pub(super) struct PreparedStatement {
    pub parameters: Vec<Type>,
    /// The result's columns, if there is a result.
    pub fields: Option<Vec<Field>>,
    body: StatementBody,
    _memory: MemoryCharge,
}

enum StatementBody {
    Empty,
    Command(SessionCommand),
    /// The statement is kept, to be bound again if a table is replaced.
    Planned(Statement, Mutex<Arc<Plan>>),
}

pub(super) struct Portal {
    pub prepared: Arc<PreparedStatement>,
    pub formats: Vec<WireFormat>,
    /// The number of savepoints that were open when it was created. A rollback to any of them
    /// closes it.
    pub depth: usize,
    /// The charge for the portal, with its name, formats and parameters.
    pub memory: MemoryCharge,
    stage: PortalState,
}

enum PortalState {
    Bound(Vec<Value>),
    /// Rows are being returned. The string is the statement's verb, for its command tag.
    Returning(ResultRows, &'static str),
    /// A query failed to start, before its first Execute.
    Failed(Error),
    Done,
}

impl PreparedStatement {
    pub fn is_empty(&self) -> bool {
        matches!(self.body, StatementBody::Empty)
    }

    pub fn is_command(&self) -> bool {
        matches!(self.body, StatementBody::Command(_))
    }

    pub fn is_query(&self) -> bool {
        matches!(&self.body, StatementBody::Planned(_, plan) if plan.lock().is_query())
    }

    fn plan_bytes(&self) -> usize {
        match &self.body {
            StatementBody::Planned(_, plan) => plan.lock().memory.bytes(),
            StatementBody::Empty | StatementBody::Command(_) => 0,
        }
    }

    /// Whether it may be used in a block that has failed.
    pub fn ends_failure(&self) -> bool {
        matches!(&self.body, StatementBody::Command(command) if command.ends_failure())
    }
}

impl Portal {
    pub fn new(
        prepared: Arc<PreparedStatement>,
        parameters: Vec<Value>,
        formats: Vec<WireFormat>,
        depth: usize,
    ) -> Portal {
        Portal {
            prepared,
            formats,
            depth,
            memory: MemoryCharge::default(),
            stage: PortalState::Bound(parameters),
        }
    }
}

impl<'a> Session<'a> {
    pub(super) fn prepare(
        &mut self,
        statement: Option<CheckedStatement>,
        parameters: ParameterTypes,
        mut memory: MemoryCharge,
    ) -> Result<PreparedStatement> {
        let statement =
            memory.hold_result(|| statement.map(|it| it.into_statement()).transpose())?;
        let (body, fields) = match statement {
            None => (StatementBody::Empty, None),
            Some(Statement::Command(SessionCommand::Show(name))) => {
                let (session_txn, settings) =
                    self.block.session_txn(&*self.leadership, &self.backend)?;
                session_txn.setting(&name, settings.now())?;
                let field = Field::new(settings::heading(&name), Type::Text);
                (StatementBody::Command(SessionCommand::Show(name)), Some(vec![field]))
            }
            Some(Statement::Command(command)) => {
                if !command.ends_failure() {
                    self.block.check()?;
                }
                (StatementBody::Command(command), None)
            }
            Some(statement) => {
                let (session_txn, settings) =
                    self.block.session_txn(&*self.leadership, &self.backend)?;
                let zone = &settings.now().zone;
                let plan = bind(&statement, parameters, &session_txn.transaction, zone)?;
                let (parameters, fields) = memory
                    .hold_result(|| Ok((plan.parameters.clone(), plan.fields().map(Vec::from))))?;
                let body = StatementBody::Planned(statement, Mutex::new(Arc::new(plan)));
                return Ok(PreparedStatement { parameters, fields, body, _memory: memory });
            }
        };
        let parameters = match parameters {
            ParameterTypes::Declared(types) => types.to_vec(),
            ParameterTypes::None => Vec::new(),
        };
        memory.hold_bytes(size_of_val(&parameters[..]))?;
        Ok(PreparedStatement { parameters, fields, body, _memory: memory })
    }

    /// Runs a portal to its end and returns its command tag. Returns `None` if it is suspended
    /// after `limit` rows. `is_alone` means that the client sent only this statement before waiting
    /// for a reply.
    pub(super) async fn run_portal(
        &mut self,
        portal: &mut Portal,
        limit: Option<u64>,
        is_alone: bool,
    ) -> Result<Option<String>> {
        self.client.begin_statement(self.block.settings.now().statement_timeout)?;
        // Small operations are not counted as work, but a large plan has very many for each row.
        if portal.prepared.plan_bytes() > MAX_FOREGROUND_BYTES {
            move_to_background().await;
        }
        let (mut results, verb) = match std::mem::replace(&mut portal.stage, PortalState::Done) {
            PortalState::Bound(parameters) => match &portal.prepared.body {
                StatementBody::Empty => return Ok(Some(String::new())),
                StatementBody::Command(command) => match self.command(command, is_alone).await? {
                    CommandResult::Tag(tag) => return Ok(Some(tag.into())),
                    CommandResult::Shown(value) => (ResultRows::of(vec![vec![value]]), "SHOW"),
                },
                StatementBody::Planned(statement, plan) => {
                    match self.start(statement, plan, parameters, is_alone).await? {
                        (StatementOutcome::Rows(results), verb) => (results, verb),
                        (StatementOutcome::Changed(count), verb) => {
                            return Ok(Some(tag(verb, count)));
                        }
                        (StatementOutcome::Defined, verb) => return Ok(Some(verb.into())),
                        (StatementOutcome::CopyIn(loader), verb) => {
                            return Ok(Some(tag(verb, Box::pin(self.copy_in(loader)).await?)));
                        }
                    }
                }
            },
            PortalState::Returning(results, verb) => (results, verb),
            PortalState::Failed(error) => return Err(error),
            PortalState::Done => {
                return Err(
                    SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.because("portal cannot be run")
                );
            }
        };
        let count = self.send_rows(&mut results, portal, limit.unwrap_or(u64::MAX)).await?;
        let is_suspended = Some(count) == limit;
        // A portal lasts as long as its transaction, and a finished one must not hold a snapshot
        // open.
        let rest = if is_suspended { results } else { ResultRows::of(Vec::new()) };
        portal.stage = PortalState::Returning(rest, verb);
        Ok((!is_suspended).then(|| tag(verb, count)))
    }

    /// Starts a query without returning a row. An error waits for the first Execute, where drivers
    /// expect it. The transaction can go on until then, because a query changes nothing.
    pub(super) async fn start_query(&mut self, portal: &mut Portal) -> Result<()> {
        if let Err(error) = self.run_portal(portal, Some(0), false).await {
            self.client.check()?;
            self.executor()?.0.session_txn.transaction.end_statement();
            portal.memory.hold_bytes(error.message.len())?;
            portal.stage = PortalState::Failed(error);
        }
        Ok(())
    }

    fn executor(&mut self) -> Result<(StatementExecutor<'_>, &mut Client<'a>)> {
        let (session_txn, settings) = self.block.session_txn(&*self.leadership, &self.backend)?;
        let executor = StatementExecutor {
            session_txn,
            database: self.leadership.database(),
            settings: settings.now(),
            backend: &self.backend,
            notices: &self.notices,
        };
        Ok((executor, &mut self.client))
    }

    async fn start(
        &mut self,
        statement: &Statement,
        cached: &Mutex<Arc<Plan>>,
        parameters: Vec<Value>,
        is_alone: bool,
    ) -> Result<(StatementOutcome, &'static str)> {
        let is_alone = is_alone && !self.block.is_explicit();
        let (mut executor, client) = self.executor()?;
        let mut plan = cached.lock().clone();
        let running = async {
            let began = Instant::now();
            let earlier_lock_wait = executor.session_txn.transaction.lock_wait();
            let purpose = executor.begin(&plan, is_alone).await?;
            loop {
                if let Some(tables) = executor.open(&plan).await? {
                    let outcome = executor.run(&plan, &tables, parameters).await?;
                    // A client that is told that no row matched may act on that and never commit.
                    // So leadership is confirmed now.
                    if purpose == Some(SnapshotPurpose::Write)
                        && matches!(outcome, StatementOutcome::Changed(0))
                    {
                        executor.session_txn.hooks.confirm(SnapshotPurpose::Read).await?;
                    }
                    if matches!(outcome, StatementOutcome::Changed(_)) {
                        let lock_wait =
                            executor.session_txn.transaction.lock_wait() - earlier_lock_wait;
                        executor.session_txn.hooks.record_write(began.elapsed(), lock_wait);
                    }
                    return Ok((outcome, plan.verb()));
                }
                plan = Arc::new(bind_again(statement, &plan, &executor)?);
                *cached.lock() = plan.clone();
            }
        };
        client.run_interruptibly(running).await
    }

    /// Sends up to `limit` rows, and returns how many there were.
    async fn send_rows(
        &mut self,
        results: &mut ResultRows,
        portal: &Portal,
        limit: u64,
    ) -> Result<u64> {
        let fields = portal.prepared.fields.as_deref().unwrap_or_default();
        let zone = &self.block.settings.now().zone;
        let mut batch = BytesMut::with_capacity(256);
        let mut count = 0;
        loop {
            let filling = async {
                while batch.len() < BATCH_BYTES
                    && count < limit
                    && let Some(row) = results.next().await?
                {
                    data_row(&row, fields, &portal.formats, zone, &mut batch);
                    count += 1;
                }
                Ok(())
            };
            self.client.run_interruptibly(filling).await?;
            if batch.len() < BATCH_BYTES {
                self.client.connection.append(&batch);
                return Ok(count);
            }
            // One row may make a batch of any size, and the client may never read it.
            let _unsent = MemoryCharge::of(batch.len())?;
            self.client.connection.append(&std::mem::take(&mut batch));
            self.client.flush().await?;
        }
    }

    async fn copy_in(&mut self, mut loader: Box<CopyLoader>) -> Result<u64> {
        let (mut executor, client) = self.executor()?;
        let width = loader.width();
        client.connection.send(CopyInResponse::new(0, width as i16, vec![0; width]));
        client.flush().await?;
        loop {
            let _unparsed = MemoryCharge::of(loader.buffer_bytes())?;
            let ReceivedMessage { message, memory: _memory, .. } = client.receive(None).await?;
            match message? {
                Message::CopyData(data) => {
                    client.run_interruptibly(loader.load(&mut executor, &data.data)).await?;
                }
                Message::CopyDone(_) => {
                    return client.run_interruptibly(loader.finish(&mut executor)).await;
                }
                Message::CopyFail(fail) => {
                    let message = format!("COPY from stdin failed: {}", fail.message);
                    return Err(SqlState::QUERY_CANCELED.because(message));
                }
                // A driver sends these after any Execute, before it knows that this one is a COPY.
                Message::Flush(_) | Message::Sync(_) => {}
                _ => {
                    return Err(SqlState::PROTOCOL_VIOLATION
                        .because("unexpected message during COPY from stdin"));
                }
            }
        }
    }
}

/// The client has been told the statement's parameters and columns, so those must not change.
fn bind_again(statement: &Statement, stale: &Plan, executor: &StatementExecutor) -> Result<Plan> {
    let parameters = ParameterTypes::Declared(&stale.parameters);
    let plan =
        bind(statement, parameters, &executor.session_txn.transaction, &executor.settings.zone)?;
    if plan.fields() != stale.fields() {
        return Err(
            SqlState::FEATURE_NOT_SUPPORTED.because("cached plan must not change result type")
        );
    }
    Ok(plan)
}

fn tag(verb: &str, count: u64) -> String {
    match verb {
        "SHOW" => verb.into(),
        "INSERT" => format!("INSERT 0 {count}"),
        _ => format!("{verb} {count}"),
    }
}
