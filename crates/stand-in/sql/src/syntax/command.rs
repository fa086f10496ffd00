//! The statements that steer a session or its transaction, and touch no table.

use sqlparser::tokenizer::Token;

use super::words::{Words, unexpected};
use crate::error::{self, Result};

/// A setting's name and its new value, or `None` for its default. A transaction's modes are
/// settings too, as they are in PostgreSQL.
pub(crate) type Assignment = (String, Option<String>);

pub(crate) enum Command {
    Begin {
        tag: &'static str,
        modes: Vec<Assignment>,
    },
    Commit,
    Rollback,
    Savepoint(String),
    RollbackTo(String),
    Release(String),
    Set {
        tag: &'static str,
        assignments: Vec<Assignment>,
        is_local: bool,
    },
    SetSnapshot(String),
    ResetAll,
    Show(String),
    /// Forgets one prepared statement, or all.
    Deallocate(Option<String>),
    DiscardAll,
    /// Has nothing to do here but answer with this tag.
    Needless(&'static str),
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

impl Command {
    /// Reads a command, if the statement is one.
    pub(super) fn read(words: &mut Words) -> Result<Option<Command>> {
        let Ok(first) = words.name() else { return Ok(None) };
        if matches!(&*first, "begin" | "commit" | "end" | "rollback" | "abort") {
            let _ = words.eat("work") || words.eat("transaction");
            let _ = words.eat("and no chain");
            error::refuse([
                (words.eat("and chain"), "AND CHAIN"),
                (words.eat("prepared"), "two-phase commit"),
            ])?;
        }
        Ok(Some(match &*first {
            "begin" => Command::Begin { tag: "BEGIN", modes: modes(words, "") },
            "start" if words.eat("transaction") => {
                Command::Begin { tag: "START TRANSACTION", modes: modes(words, "") }
            }
            "commit" | "end" => Command::Commit,
            "rollback" if words.eat("to") => Command::RollbackTo(savepoint(words)?),
            "rollback" | "abort" => Command::Rollback,
            "savepoint" => Command::Savepoint(words.name()?),
            "release" => Command::Release(savepoint(words)?),
            "set" => set(words)?,
            "reset" if words.eat("all") => Command::ResetAll,
            "reset" => {
                let assignments = vec![(setting(words)?, None)];
                Command::Set { tag: "RESET", assignments, is_local: false }
            }
            "show" if words.eat("all") => return Err(error::unsupported("SHOW ALL")),
            "show" => Command::Show(setting(words)?),
            "deallocate" => {
                let _ = words.eat("prepare");
                Command::Deallocate(if words.eat("all") { None } else { Some(words.name()?) })
            }
            "discard" if words.eat("all") => Command::DiscardAll,
            "discard" if words.eat("plans") => Command::Needless("DISCARD PLANS"),
            "discard" if words.eat("sequences") => Command::Needless("DISCARD SEQUENCES"),
            "discard" if words.eat("temp") || words.eat("temporary") => {
                Command::Needless("DISCARD TEMP")
            }
            "vacuum" | "analyze" | "analyse" => {
                words.skip_rest();
                Command::Needless(if first == "vacuum" { "VACUUM" } else { "ANALYZE" })
            }
            _ => return Ok(None),
        }))
    }

    /// Whether it may run in a transaction that has failed.
    pub fn ends_failure(&self) -> bool {
        matches!(self, Command::Commit | Command::Rollback | Command::RollbackTo(_))
    }
}

fn savepoint(words: &mut Words) -> Result<String> {
    let _ = words.eat("savepoint");
    words.name()
}

fn modes(words: &mut Words, prefix: &str) -> Vec<Assignment> {
    let mut modes = Vec::new();
    while let Some((_, name, value)) = MODES.iter().find(|(phrase, ..)| words.eat(phrase)) {
        modes.push((format!("{prefix}{name}"), Some(value.to_string())));
        words.eat_token(&Token::Comma);
    }
    modes
}

fn setting(words: &mut Words) -> Result<String> {
    if words.eat("time zone") {
        Ok("timezone".into())
    } else if words.eat("transaction isolation level") {
        Ok("transaction_isolation".into())
    } else {
        Ok(words.list(&Token::Period, Words::name)?.join(".").to_ascii_lowercase())
    }
}

fn set(words: &mut Words) -> Result<Command> {
    let set = |assignments, is_local| Ok(Command::Set { tag: "SET", assignments, is_local });
    if words.eat("session characteristics as transaction") {
        return set(modes(words, "default_"), false);
    }
    let is_local = !words.eat("session") && words.eat("local");
    if words.eat("transaction snapshot") {
        return Ok(Command::SetSnapshot(words.value()?));
    }
    if words.eat("transaction") {
        return set(modes(words, ""), true);
    }
    let name = if words.eat("names") { "client_encoding".into() } else { setting(words)? };
    let has_operator = words.eat("to") || words.eat_token(&Token::Eq);
    if !has_operator && !matches!(&*name, "timezone" | "client_encoding") {
        return Err(unexpected(words.peek()));
    }
    let value = match words.eat("default") || (!has_operator && words.eat("local")) {
        true => None,
        false => Some(words.list(&Token::Comma, Words::value)?.join(", ")),
    };
    set(vec![(name, value)], is_local)
}
