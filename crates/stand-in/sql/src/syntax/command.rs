//! The statements that control a session or its transaction, and use no table.

use sqlparser::tokenizer::Token;

use super::token_cursor::{TokenCursor, unexpected};
use crate::error::{self, Result};

/// A setting's name and its new value, or `None` for its default. A transaction's modes are
/// settings too, as they are in PostgreSQL.
pub(crate) type SettingAssignment = (String, Option<String>);

pub(crate) enum SessionCommand {
    Begin {
        tag: &'static str,
        modes: Vec<SettingAssignment>,
    },
    Commit,
    Rollback,
    Savepoint(String),
    RollbackTo(String),
    Release(String),
    Set {
        tag: &'static str,
        assignments: Vec<SettingAssignment>,
        is_local: bool,
    },
    SetSnapshot(String),
    ResetAll,
    Show(String),
    /// Removes one prepared statement, or all of them.
    Deallocate(Option<String>),
    DiscardAll,
    /// Does nothing, and returns this command tag.
    NoOp(&'static str),
}

const MODES: [(&str, &str, &str); 8] = [
    ("isolation level read uncommitted", "transaction_isolation", "read uncommitted"),
    ("isolation level read committed", "transaction_isolation", "read committed"),
    ("isolation level repeatable read", "transaction_isolation", "repeatable read"),
    ("isolation level serializable", "transaction_isolation", "serializable"),
    ("read only", "transaction_read_only", "on"),
    ("read write", "transaction_read_only", "off"),
    ("deferrable", "transaction_deferrable", "on"),
    ("not deferrable", "transaction_deferrable", "off"),
];

impl SessionCommand {
    /// Parses a session command. Returns `None` if the statement is of another kind.
    pub(super) fn read(cursor: &mut TokenCursor) -> Result<Option<SessionCommand>> {
        let Ok(first) = cursor.name() else { return Ok(None) };
        if matches!(&*first, "begin" | "commit" | "end" | "rollback" | "abort") {
            let _ = cursor.eat("work") || cursor.eat("transaction");
            let _ = cursor.eat("and no chain");
            error::refuse([
                (cursor.eat("and chain"), "AND CHAIN"),
                (cursor.eat("prepared"), "two-phase commit"),
            ])?;
        }
        Ok(Some(match &*first {
            "begin" => SessionCommand::Begin { tag: "BEGIN", modes: modes(cursor, "") },
            "start" if cursor.eat("transaction") => {
                SessionCommand::Begin { tag: "START TRANSACTION", modes: modes(cursor, "") }
            }
            "commit" | "end" => SessionCommand::Commit,
            "rollback" if cursor.eat("to") => SessionCommand::RollbackTo(savepoint(cursor)?),
            "rollback" | "abort" => SessionCommand::Rollback,
            "savepoint" => SessionCommand::Savepoint(cursor.name()?),
            "release" => SessionCommand::Release(savepoint(cursor)?),
            "set" => set(cursor)?,
            "reset" if cursor.eat("all") => SessionCommand::ResetAll,
            "reset" => {
                let assignments = vec![(setting(cursor)?, None)];
                SessionCommand::Set { tag: "RESET", assignments, is_local: false }
            }
            "show" if cursor.eat("all") => return Err(error::unsupported("SHOW ALL")),
            "show" => SessionCommand::Show(setting(cursor)?),
            "deallocate" => {
                let _ = cursor.eat("prepare");
                SessionCommand::Deallocate(if cursor.eat("all") {
                    None
                } else {
                    Some(cursor.name()?)
                })
            }
            "discard" if cursor.eat("all") => SessionCommand::DiscardAll,
            "discard" if cursor.eat("plans") => SessionCommand::NoOp("DISCARD PLANS"),
            "discard" if cursor.eat("sequences") => SessionCommand::NoOp("DISCARD SEQUENCES"),
            "discard" if cursor.eat("temp") || cursor.eat("temporary") => {
                SessionCommand::NoOp("DISCARD TEMP")
            }
            "vacuum" | "analyze" | "analyse" => {
                cursor.skip_rest();
                SessionCommand::NoOp(if first == "vacuum" { "VACUUM" } else { "ANALYZE" })
            }
            _ => return Ok(None),
        }))
    }

    /// Whether it may run in a transaction that has failed.
    pub fn ends_failure(&self) -> bool {
        matches!(
            self,
            SessionCommand::Commit | SessionCommand::Rollback | SessionCommand::RollbackTo(_)
        )
    }
}

fn savepoint(cursor: &mut TokenCursor) -> Result<String> {
    let _ = cursor.eat("savepoint");
    cursor.name()
}

fn modes(cursor: &mut TokenCursor, prefix: &str) -> Vec<SettingAssignment> {
    let mut modes = Vec::new();
    while let Some((_, name, value)) = MODES.iter().find(|(phrase, ..)| cursor.eat(phrase)) {
        modes.push((format!("{prefix}{name}"), Some(value.to_string())));
        cursor.eat_token(&Token::Comma);
    }
    modes
}

fn setting(cursor: &mut TokenCursor) -> Result<String> {
    if cursor.eat("time zone") {
        Ok("timezone".into())
    } else if cursor.eat("transaction isolation level") {
        Ok("transaction_isolation".into())
    } else {
        Ok(cursor.list(&Token::Period, TokenCursor::name)?.join(".").to_ascii_lowercase())
    }
}

fn set(cursor: &mut TokenCursor) -> Result<SessionCommand> {
    let set = |assignments, is_local| Ok(SessionCommand::Set { tag: "SET", assignments, is_local });
    if cursor.eat("session characteristics as transaction") {
        return set(modes(cursor, "default_"), false);
    }
    let is_local = !cursor.eat("session") && cursor.eat("local");
    if cursor.eat("transaction snapshot") {
        return Ok(SessionCommand::SetSnapshot(cursor.value()?));
    }
    if cursor.eat("transaction") {
        return set(modes(cursor, ""), true);
    }
    let name = if cursor.eat("names") { "client_encoding".into() } else { setting(cursor)? };
    let has_operator = cursor.eat("to") || cursor.eat_token(&Token::Eq);
    if !has_operator && !matches!(&*name, "timezone" | "client_encoding") {
        return Err(unexpected(cursor.peek()));
    }
    let value = match cursor.eat("default") || (!has_operator && cursor.eat("local")) {
        true => None,
        false => Some(cursor.list(&Token::Comma, TokenCursor::value)?.join(", ")),
    };
    set(vec![(name, value)], is_local)
}
