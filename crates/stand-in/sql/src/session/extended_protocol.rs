//! The messages of the extended query protocol. The empty name means the unnamed statement or
//! portal, which the next unnamed one replaces.

use std::sync::Arc;

use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::messages::data::ParameterDescription;
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete,
    PortalSuspended,
};
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse};

use super::portal::{Portal, PreparedStatement};
use super::{Session, read};
use crate::bind::ParameterTypes;
use crate::error::{self, Error, Result, SqlState};
use crate::memory_accounting::MemoryCharge;
use crate::value::{Type, Value, WireFormat};

/// The maximum number of prepared statements, and of portals, in one session.
const MAX_NAMED: usize = 10_000;

const STATEMENT: u8 = b'S';
const PORTAL: u8 = b'P';

impl Session<'_> {
    pub(super) async fn parse(&mut self, parse: Parse) -> Result<()> {
        let name = parse.name.unwrap_or_default();
        if name.is_empty() {
            self.statements.remove("");
        }
        let (mut statements, mut memory) = read(parse.query).await?;
        memory.hold_bytes(size_of::<PreparedStatement>() + name.len())?;
        if statements.len() > 1 {
            return Err(error::syntax("cannot insert multiple commands into a prepared statement"));
        }
        let declared = parse.type_oids.iter().map(|oid| {
            Type::from_oid(*oid)
                .ok_or_else(|| error::unsupported(format!("the type with OID {oid}")))
        });
        let declared = declared.collect::<Result<Vec<_>>>()?;
        let prepared =
            self.prepare(statements.pop(), ParameterTypes::Declared(&declared), memory)?;
        if self.statements.contains_key(&name) {
            return Err(SqlState::DUPLICATE_PREPARED_STATEMENT
                .because(format!("prepared statement \"{name}\" already exists")));
        }
        check_room(self.statements.len(), "prepared statements")?;
        self.statements.insert(name, Arc::new(prepared));
        self.client.connection.send(ParseComplete::new());
        Ok(())
    }

    pub(super) fn bind(&mut self, bind: Bind) -> Result<()> {
        let prepared = self.statement(bind.statement_name.as_deref().unwrap_or_default())?.clone();
        let given = bind.parameters.len();
        let needed = prepared.parameters.len();
        if given != needed {
            return Err(SqlState::PROTOCOL_VIOLATION.because(format!(
                "bind message supplies {given} parameters, but the statement requires {needed}"
            )));
        }
        self.check_usable(&prepared)?;
        let name = bind.portal_name.unwrap_or_default();
        if !name.is_empty() && self.portals.contains_key(&name) {
            return Err(
                SqlState::DUPLICATE_CURSOR.because(format!("cursor \"{name}\" already exists"))
            );
        }
        check_room(self.portals.len(), "portals")?;
        let sent = formats(&bind.parameter_format_codes, needed)?;
        let zone = &self.block.settings.now().zone;
        let mut parameters = Vec::with_capacity(needed);
        for (ordinal, (bytes, kind)) in bind.parameters.iter().zip(&prepared.parameters).enumerate()
        {
            let decode = |bytes| Value::decode(bytes, *kind, WireFormat::at(&sent, ordinal), zone);
            parameters.push(bytes.as_deref().map_or(Ok(Value::Null), decode)?);
        }
        let wanted = match &prepared.fields {
            Some(fields) => formats(&bind.result_column_format_codes, fields.len())?,
            None => Vec::new(),
        };
        let mut memory = MemoryCharge::of(size_of::<Portal>() + name.len() + wanted.capacity())?;
        memory.hold(&parameters)?;
        self.bound_query = prepared.is_query().then(|| name.clone());
        let mut portal = Portal::new(prepared, parameters, wanted, self.block.depth());
        portal.memory = memory;
        self.portals.insert(name, portal);
        self.client.connection.send(BindComplete::new());
        Ok(())
    }

    /// In PostgreSQL a query takes its snapshot at Bind, so it sees no later command or commit. Here it
    /// starts before the `next` message is handled, unless that is about to run it or close it.
    pub(super) async fn start_bound_query(&mut self, next: &Message) -> Result<()> {
        let Some(name) = self.bound_query.take_if(|_| !matches!(next, Message::Describe(_))) else {
            return Ok(());
        };
        let is_named = |other: &Option<String>| other.as_deref().unwrap_or_default() == name;
        let is_needless = match next {
            Message::Execute(execute) => is_named(&execute.name),
            Message::Close(close) => close.target_type == PORTAL && is_named(&close.name),
            Message::Sync(_) => !self.block.is_explicit(),
            _ => false,
        };
        if !is_needless && let Some(mut portal) = self.portals.remove(&name) {
            Box::pin(self.start_query(&mut portal)).await?;
            self.portals.insert(name, portal);
        }
        Ok(())
    }

    pub(super) fn describe(&mut self, describe: Describe) -> Result<()> {
        let name = describe.name.unwrap_or_default();
        let (prepared, formats) = match describe.target_type {
            STATEMENT => (self.statement(&name)?.clone(), &[][..]),
            PORTAL => {
                let portal = self.portals.get(&name).ok_or_else(|| no_portal(&name))?;
                (portal.prepared.clone(), &portal.formats[..])
            }
            other => return Err(no_target(other)),
        };
        if prepared.fields.is_some() {
            self.block.check()?;
        }
        if describe.target_type == STATEMENT {
            let oids = prepared.parameters.iter().map(|kind| kind.oid());
            self.client.connection.send(ParameterDescription::new(oids.collect()));
        }
        self.client.connection.describe(prepared.fields.as_deref(), formats);
        Ok(())
    }

    pub(super) async fn execute(&mut self, execute: Execute) -> Result<()> {
        let name = execute.name.unwrap_or_default();
        let Some(mut portal) = self.portals.remove(&name) else {
            return self.block.check().and(Err(no_portal(&name)));
        };
        if portal.prepared.is_empty() {
            self.client.connection.send(EmptyQueryResponse::new());
            return Ok(());
        }
        self.check_usable(&portal.prepared)?;
        let limit = u64::try_from(execute.max_rows).ok().filter(|limit| *limit > 0);
        // A command's warnings must not depend on whether the Sync behind it has arrived yet.
        let is_alone = portal.prepared.is_command() || self.client.connection.is_at_sync();
        match self.run_portal(&mut portal, limit, is_alone).await? {
            Some(tag) => self.client.connection.send(CommandComplete::new(tag)),
            None => self.client.connection.send(PortalSuspended::new()),
        }
        if !portal.prepared.ends_failure() {
            self.portals.insert(name, portal);
        }
        Ok(())
    }

    pub(super) fn close(&mut self, close: Close) -> Result<()> {
        let name = close.name.unwrap_or_default();
        match close.target_type {
            STATEMENT => drop(self.statements.remove(&name)),
            PORTAL => drop(self.portals.remove(&name)),
            other => return Err(no_target(other)),
        }
        self.client.connection.send(CloseComplete::new());
        Ok(())
    }

    pub(super) fn statement(&self, name: &str) -> Result<&Arc<PreparedStatement>> {
        self.statements.get(name).ok_or_else(|| {
            SqlState::INVALID_SQL_STATEMENT_NAME
                .because(format!("prepared statement \"{name}\" does not exist"))
        })
    }

    fn check_usable(&self, prepared: &PreparedStatement) -> Result<()> {
        if prepared.ends_failure() { Ok(()) } else { self.block.check() }
    }
}

fn formats(codes: &[i16], values: usize) -> Result<Vec<WireFormat>> {
    if codes.len() > 1 && codes.len() != values {
        return Err(SqlState::PROTOCOL_VIOLATION
            .because(format!("bind message has {} formats for {values} values", codes.len())));
    }
    let format =
        |code: &i16| match code {
            0 => Ok(WireFormat::Text),
            1 => Ok(WireFormat::Binary),
            _ => Err(SqlState::INVALID_PARAMETER_VALUE
                .because(format!("unsupported format code: {code}"))),
        };
    codes.iter().map(format).collect()
}

fn check_room(count: usize, what: &str) -> Result<()> {
    if count >= MAX_NAMED {
        return Err(SqlState::PROGRAM_LIMIT_EXCEEDED
            .because(format!("a session may have at most {MAX_NAMED} {what}; close some")));
    }
    Ok(())
}

fn no_portal(name: &str) -> Error {
    SqlState::INVALID_CURSOR_NAME.because(format!("portal \"{name}\" does not exist"))
}

fn no_target(kind: u8) -> Error {
    SqlState::PROTOCOL_VIOLATION.because(format!("invalid message subtype {kind}"))
}
