//! One client's session: dispatching messages, and recovering from errors.
//!
//! The simple query protocol reuses the steps of the extended one: each statement is prepared,
//! bound to a portal and executed. In both protocols, an implicit transaction (one without BEGIN)
//! lasts until the server sends ReadyForQuery.

mod command;
mod extended_protocol;
mod portal;
mod transaction_block;

use std::collections::HashMap;
use std::sync::Arc;

use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery};
use pgwire::messages::startup::{Authentication, BackendKeyData, ParameterStatus, SecretKey};
use tokio::sync::Semaphore;

use crate::backends::Backend;
use crate::bind::ParameterTypes;
use crate::error::{Error, Result, SqlState};
use crate::memory_accounting::{self, MemoryCharge};
use crate::settings::{SettingValues, Settings};
use crate::syntax::{self, CheckedStatement};
use crate::wire::{Client, Connection, ReceivedMessage, Severity};
use crate::{Leadership, NoticeSender, SnapshotPurpose, scheduling};
use portal::{Portal, PreparedStatement};
use transaction_block::TransactionBlock;

/// The estimated work of parsing and binding, per byte of a statement.
const WORK_BYTES_PER_TEXT_BYTE: usize = 32;
/// A session moves to the background before it commits or frees more than this.
const MAX_FOREGROUND_FREE_BYTES: usize = 4 << 20;
/// A shorter text is parsed without waiting for [`PARSING`].
const LONG_TEXT_BYTES: usize = 64 << 10;

/// Has one permit per byte of long text that may be parsed at the same time. The memory that
/// parsing uses is known only afterwards, so this limits how far it can exceed the budget.
static PARSING: Semaphore = Semaphore::const_new(syntax::MAX_TEXT_BYTES);

pub(crate) struct Session<'a> {
    /// Declared first, so that its locks are released first when the session is dropped.
    block: TransactionBlock,
    client: Client<'a>,
    leadership: Arc<dyn Leadership>,
    backend: Backend,
    notices: NoticeSender,
    /// The settings that were last reported to the client.
    reported: Option<Arc<SettingValues>>,
    statements: HashMap<String, Arc<PreparedStatement>>,
    portals: HashMap<String, Portal>,
    /// The name of the portal that was bound last, if it is a query that has no snapshot yet.
    bound_query: Option<String>,
    /// After an error in the extended protocol, all messages are ignored until the next Sync.
    is_skipping: bool,
}

impl<'a> Session<'a> {
    pub fn new(
        connection: &'a mut Connection,
        leadership: Arc<dyn Leadership>,
        backend: Backend,
        settings: Settings,
    ) -> Session<'a> {
        let (client, notices) =
            Client::new(connection, leadership.clone(), backend.cancellations());
        Session {
            block: TransactionBlock::new(settings, format!("session {}", backend.pid).into()),
            client,
            leadership,
            backend,
            notices,
            reported: None,
            statements: HashMap::new(),
            portals: HashMap::new(),
            bound_query: None,
            is_skipping: false,
        }
    }

    /// Runs until the client disconnects, or returns the error that ended the session.
    pub async fn run(mut self) -> Result<()> {
        let outcome = self.serve_messages().await;
        if self.block.changed_bytes() + memory_accounting::held_bytes() > MAX_FOREGROUND_FREE_BYTES
        {
            scheduling::move_to_background().await;
        }
        outcome
    }

    async fn serve_messages(&mut self) -> Result<()> {
        let key = BackendKeyData::new(self.backend.pid, SecretKey::I32(self.backend.secret()));
        self.client.connection.send(Authentication::Ok);
        self.report_settings();
        self.client.connection.send(key);
        self.ready().await?;
        let mut ends_exchange = true;
        loop {
            let ReceivedMessage { kind, message, memory: _memory } =
                self.client.receive(self.block.idle_timeout()).await?;
            if ends_exchange {
                self.client.connection.has_committed = false;
                self.client.discard_cancel_requests();
            }
            match kind {
                // A client that pipelines may still be waiting for its replies.
                b'X' => return self.client.flush().await,
                b'S' => self.is_skipping = false,
                // These are the remaining messages of a COPY that failed.
                b'c' | b'd' | b'f' => continue,
                _ if self.is_skipping => continue,
                _ => {}
            }
            ends_exchange = matches!(kind, b'Q' | b'S');
            // Any statement may end the transaction, if only by failing.
            if self.block.changed_bytes() > MAX_FOREGROUND_FREE_BYTES {
                scheduling::move_to_background().await;
            }
            if let Err(error) = self.handle(message).await {
                self.fail(&error).await?;
                self.is_skipping = !ends_exchange;
            }
            match (ends_exchange, self.is_skipping) {
                (true, _) => self.ready().await?,
                (false, true) => self.client.flush().await?,
                (false, false) => self.client.flush_if_full().await?,
            }
        }
    }

    async fn handle(&mut self, message: Result<Message>) -> Result<()> {
        let message = message?;
        self.start_bound_query(&message).await?;
        match message {
            Message::Query(query) => self.query(query.query).await,
            Message::Parse(parse) => self.parse(parse).await,
            Message::Bind(bind) => self.bind(bind),
            Message::Describe(describe) => self.describe(describe),
            Message::Execute(execute) => self.execute(execute).await,
            Message::Close(close) => self.close(close),
            Message::Flush(_) => self.client.flush().await,
            Message::Sync(_) => self.commit_implicit().await,
            _ => Err(SqlState::PROTOCOL_VIOLATION.because("unexpected message")),
        }
    }

    async fn query(&mut self, text: String) -> Result<()> {
        self.statements.remove("");
        self.portals.remove("");
        let (statements, _memory) = read(text).await?;
        let count = statements.len();
        if count == 0 {
            self.client.connection.send(EmptyQueryResponse::new());
            return self.commit_implicit().await;
        }
        for (ordinal, statement) in statements.into_iter().enumerate() {
            let prepared =
                self.prepare(Some(statement), ParameterTypes::None, MemoryCharge::default())?;
            if let Some(fields) = &prepared.fields {
                self.client.connection.describe(Some(fields), &[]);
            }
            let mut portal = Portal::new(Arc::new(prepared), Vec::new(), Vec::new(), 0);
            let tag = self.run_portal(&mut portal, None, count == 1).await?;
            drop(portal);
            // The client must not be told that its last statement succeeded if the commit fails.
            if ordinal + 1 == count {
                self.commit_implicit().await?;
            }
            self.client.connection.send(CommandComplete::new(tag.unwrap_or_default()));
            self.client.flush_if_full().await?;
            // The work of binding one statement must not count against the next.
            scheduling::prepare_for(0).await;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    async fn commit_implicit(&mut self) -> Result<()> {
        if self.block.is_explicit() { Ok(()) } else { self.commit().await }
    }

    async fn commit(&mut self) -> Result<()> {
        self.portals.clear();
        self.client.connection.has_committed |= self.block.has_changes();
        self.block.commit().await
    }

    /// Rolls back after an error and reports it, unless the session itself must end.
    async fn fail(&mut self, error: &Error) -> Result<()> {
        self.client.check()?;
        let depth = self.block.fail();
        self.bound_query = None;
        self.portals.retain(|_, portal| portal.depth < depth);
        // Errors of these classes reveal something about rows or tables. A write or the binder may
        // have read those without confirming leadership, so we confirm it now.
        if ["21", "22", "23", "42"].iter().any(|class| error.state.0.starts_with(class)) {
            self.leadership.hooks().confirm(SnapshotPurpose::Read).await?;
        }
        self.client.connection.report(Severity::Error, error);
        Ok(())
    }

    async fn ready(&mut self) -> Result<()> {
        self.report_settings();
        self.client.connection.send(ReadyForQuery::new(self.block.status()));
        // A reply that acknowledges a commit must not wait for the next one. After `COMMIT; BEGIN`,
        // it does so even inside a block.
        if self.block.is_explicit() && !self.client.connection.has_committed {
            self.client.flush_unless_pipelined().await
        } else {
            self.client.flush().await
        }
    }

    fn report_settings(&mut self) {
        let now = self.block.settings.now();
        if self.reported.as_ref().is_some_and(|reported| Arc::ptr_eq(reported, now)) {
            return;
        }
        for (name, value) in now.changes_since(self.reported.as_deref()) {
            self.client.connection.send(ParameterStatus::new(name.into(), value.into()));
        }
        self.reported = Some(now.clone());
    }
}

/// Parses `text`. Returns the statements and the charge for their memory.
async fn read(text: String) -> Result<(Vec<CheckedStatement>, MemoryCharge)> {
    scheduling::prepare_for(text.len() * WORK_BYTES_PER_TEXT_BYTE).await;
    let _permits = match text.len() {
        LONG_TEXT_BYTES..=syntax::MAX_TEXT_BYTES => {
            PARSING.acquire_many(text.len() as u32).await.ok()
        }
        _ => None,
    };
    let mut memory = MemoryCharge::default();
    Ok((syntax::parse(&text, &mut memory)?, memory))
}
