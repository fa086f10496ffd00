//! Prepared statements, and portals: a statement with its parameters, on its way to its last row.

use std::sync::Arc;
use std::time::Instant;

use bytes::BytesMut;
use parking_lot::Mutex;
use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::messages::copy::CopyInResponse;

use super::Session;
use super::command::Answer;
use crate::Purpose;
use crate::accounting::Memory;
use crate::bind::{Parameters, bind};
use crate::error::{Result, SqlState};
use crate::execute::{Execution, Loader, Outcome, Results};
use crate::plan::{Field, Plan};
use crate::settings;
use crate::syntax::{Command, Statement};
use crate::value::{Format, Type, Value};
use crate::wire::{Client, Received, data_row};

/// Rows are made in batches of this size, and the next is not begun until the client takes them.
const BATCH_BYTES: usize = 64 << 10;

pub(super) struct Prepared {
    pub parameters: Vec<Type>,
    /// The result's columns, if there is a result.
    pub fields: Option<Vec<Field>>,
    body: Body,
    _memory: Memory,
}

enum Body {
    Empty,
    Command(Command),
    /// The statement is kept, to be bound again if a table is replaced.
    Planned(Statement, Mutex<Arc<Plan>>),
}

pub(super) struct Portal {
    pub prepared: Arc<Prepared>,
    pub formats: Vec<Format>,
    /// How many savepoints it lies within. A rollback to any of them closes it.
    pub depth: usize,
    /// The charge for its name and parameters.
    pub memory: Memory,
    stage: Stage,
}

enum Stage {
    Bound(Vec<Value>),
    /// With the statement's verb, for its tag.
    Giving(Results, &'static str),
    Done,
}

impl Prepared {
    pub fn is_empty(&self) -> bool {
        matches!(self.body, Body::Empty)
    }

    pub fn is_command(&self) -> bool {
        matches!(self.body, Body::Command(_))
    }

    /// Whether it may be used in a block that has failed.
    pub fn ends_failure(&self) -> bool {
        matches!(&self.body, Body::Command(command) if command.ends_failure())
    }
}

impl Portal {
    pub fn new(
        prepared: Arc<Prepared>,
        parameters: Vec<Value>,
        formats: Vec<Format>,
        depth: usize,
    ) -> Portal {
        Portal {
            prepared,
            formats,
            depth,
            memory: Memory::default(),
            stage: Stage::Bound(parameters),
        }
    }
}

impl<'a> Session<'a> {
    pub(super) fn prepare(
        &mut self,
        statement: Option<Statement>,
        parameters: Parameters,
        mut memory: Memory,
    ) -> Result<Prepared> {
        let (body, fields) = match statement {
            None => (Body::Empty, None),
            Some(Statement::Command(Command::Show(name))) => {
                let (work, settings) = self.block.work(&*self.tenure, &self.backend)?;
                work.setting(&name, settings.now())?;
                let field = Field::new(settings::heading(&name), Type::Text);
                (Body::Command(Command::Show(name)), Some(vec![field]))
            }
            Some(Statement::Command(command)) => {
                if !command.ends_failure() {
                    self.block.check()?;
                }
                (Body::Command(command), None)
            }
            Some(statement) => {
                let (work, settings) = self.block.work(&*self.tenure, &self.backend)?;
                let zone = &settings.now().zone;
                let plan =
                    memory.hold_result(|| bind(&statement, parameters, &work.transaction, zone))?;
                let parameters = plan.parameters.clone();
                let fields = plan.fields().map(Vec::from);
                let body = Body::Planned(statement, Mutex::new(Arc::new(plan)));
                return Ok(Prepared { parameters, fields, body, _memory: memory });
            }
        };
        let parameters = match parameters {
            Parameters::Declared(types) => types.to_vec(),
            Parameters::None => Vec::new(),
        };
        Ok(Prepared { parameters, fields, body, _memory: memory })
    }

    /// Runs a portal to its end and returns its tag, unless it gives `limit` rows first. `is_alone`
    /// says that the statement is all that the client sent before asking to hear back.
    pub(super) async fn run_portal(
        &mut self,
        portal: &mut Portal,
        limit: Option<u64>,
        is_alone: bool,
    ) -> Result<Option<String>> {
        self.client.begin_statement(self.block.settings.now().statement_timeout);
        let (mut results, verb) = match std::mem::replace(&mut portal.stage, Stage::Done) {
            Stage::Bound(parameters) => match &portal.prepared.body {
                Body::Empty => return Ok(Some(String::new())),
                Body::Command(command) => match self.command(command, is_alone).await? {
                    Answer::Tag(tag) => return Ok(Some(tag.into())),
                    Answer::Shown(value) => (Results::of(vec![vec![value]]), "SHOW"),
                },
                Body::Planned(statement, plan) => {
                    match self.start(statement, plan, parameters, is_alone).await? {
                        (Outcome::Rows(results), verb) => (results, verb),
                        (Outcome::Changed(count), verb) => return Ok(Some(tag(verb, count))),
                        (Outcome::Defined, verb) => return Ok(Some(verb.into())),
                        (Outcome::CopyIn(loader), verb) => {
                            return Ok(Some(tag(verb, Box::pin(self.copy_in(loader)).await?)));
                        }
                    }
                }
            },
            Stage::Giving(results, verb) => (results, verb),
            Stage::Done => {
                return Err(
                    SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.because("portal cannot be run")
                );
            }
        };
        let count = self.give(&mut results, portal, limit.unwrap_or(u64::MAX)).await?;
        let is_suspended = Some(count) == limit;
        // A portal lasts as long as its transaction, and a spent one must not hold a snapshot open.
        let rest = if is_suspended { results } else { Results::of(Vec::new()) };
        portal.stage = Stage::Giving(rest, verb);
        Ok((!is_suspended).then(|| tag(verb, count)))
    }

    fn execution(&mut self) -> Result<(Execution<'_>, &mut Client<'a>)> {
        let (work, settings) = self.block.work(&*self.tenure, &self.backend)?;
        let execution = Execution {
            work,
            database: self.tenure.database(),
            settings: settings.now(),
            backend: &self.backend,
            notices: &self.notices,
        };
        Ok((execution, &mut self.client))
    }

    async fn start(
        &mut self,
        statement: &Statement,
        cached: &Mutex<Arc<Plan>>,
        parameters: Vec<Value>,
        is_alone: bool,
    ) -> Result<(Outcome, &'static str)> {
        let is_alone = is_alone && !self.block.is_explicit();
        let (mut execution, client) = self.execution()?;
        let mut plan = cached.lock().clone();
        let running = async {
            let began = Instant::now();
            let earlier_lock_wait = execution.work.transaction.lock_wait();
            let purpose = execution.begin(&plan, is_alone).await?;
            loop {
                if let Some(tables) = execution.open(&plan).await? {
                    let outcome = execution.run(&plan, &tables, parameters).await?;
                    // A client that hears "no such row" may act on that, and never commit.
                    if purpose == Some(Purpose::Write) && matches!(outcome, Outcome::Changed(0)) {
                        execution.work.escort.confirm(Purpose::Read).await?;
                    }
                    if matches!(outcome, Outcome::Changed(_)) {
                        let lock_wait = execution.work.transaction.lock_wait() - earlier_lock_wait;
                        execution.work.escort.record_write(began.elapsed(), lock_wait);
                    }
                    return Ok((outcome, plan.verb()));
                }
                plan = Arc::new(bind_again(statement, &plan, &execution)?);
                *cached.lock() = plan.clone();
            }
        };
        client.attend(running).await
    }

    /// Sends up to `limit` rows, and returns how many there were.
    async fn give(&mut self, results: &mut Results, portal: &Portal, limit: u64) -> Result<u64> {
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
            self.client.attend(filling).await?;
            if batch.len() < BATCH_BYTES {
                self.client.connection.append(&batch);
                return Ok(count);
            }
            // One row may make a batch of any size, and the client may never read it.
            let _unsent = Memory::of(batch.len())?;
            self.client.connection.append(&std::mem::take(&mut batch));
            self.client.flush().await?;
        }
    }

    async fn copy_in(&mut self, mut loader: Box<Loader>) -> Result<u64> {
        let (mut execution, client) = self.execution()?;
        let width = loader.width();
        client.connection.send(CopyInResponse::new(0, width as i16, vec![0; width]));
        client.flush().await?;
        loop {
            let _unparsed = Memory::of(loader.unparsed_bytes())?;
            let Received { message, memory: _memory, .. } = client.receive(None).await?;
            match message? {
                Message::CopyData(data) => {
                    client.attend(loader.load(&mut execution, &data.data)).await?;
                }
                Message::CopyDone(_) => return client.attend(loader.finish(&mut execution)).await,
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
fn bind_again(statement: &Statement, stale: &Plan, execution: &Execution) -> Result<Plan> {
    let parameters = Parameters::Declared(&stale.parameters);
    let plan = bind(statement, parameters, &execution.work.transaction, &execution.settings.zone)?;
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
