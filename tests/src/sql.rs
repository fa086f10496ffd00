//! A SQL session, with the few conveniences that most tests want.

use std::ops::{Deref, DerefMut};

use anyhow::{Context, Result, ensure};
use postgres::{Client, NoTls, SimpleQueryMessage};
use serde_json::Value;

use crate::finish_scan;
use crate::watchdog::watched;

/// Rows in PostgreSQL's text form. NULL is `None`.
pub type Rows = Vec<Vec<Option<String>>>;

/// One session. It dereferences to the driver's client, for parameters and `COPY`. Like that
/// client, it cannot be used on a thread of an async runtime.
pub struct Sql(Client);

impl Sql {
    /// Opens a session, given a libpq connection string.
    pub fn connect(connection: &str) -> Result<Sql> {
        let connect = || match crate::tls::for_sql() {
            Some(tls) => Client::connect(connection, tls),
            None => Client::connect(connection, NoTls),
        };
        Ok(Sql(watched("a request for a session", connect)?))
    }

    /// Runs statements by the simple protocol, and returns their rows. If they hang, the test program ends.
    pub fn run(&mut self, statements: &str) -> Result<Rows> {
        let excerpt = excerpt(statements);
        let messages = watched(&excerpt, || self.simple_query(statements)).context(excerpt)?;
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| row.get(at).map(finish_scan).transpose()).collect())
            }
            _ => None,
        });
        rows.collect()
    }

    /// The first column of a query's first row.
    pub fn value(&mut self, query: &str) -> Result<String> {
        let value = self.run(query)?.into_iter().flatten().next().flatten();
        value.with_context(|| format!("no value came of {}", excerpt(query)))
    }

    /// What `snapdex.search` answers.
    pub fn search(&mut self, table: &str, body: &str) -> Result<Value> {
        let answer = self.value(&format!("SELECT {}", call("search", table, body)))?;
        Ok(serde_json::from_str(&answer)?)
    }

    /// What `snapdex.scan` answers.
    pub fn scan(&mut self, table: &str, body: &str) -> Result<Value> {
        let answer = self.value(&format!("SELECT {}", call("scan", table, body)))?;
        Ok(serde_json::from_str(&answer)?)
    }

    /// What `snapdex.search` answers, provided that `snapdex.scan` agrees at the same snapshot.
    pub fn checked_search(&mut self, table: &str, body: &str) -> Result<Value> {
        let both = format!("SELECT {}, {}", call("search", table, body), call("scan", table, body));
        let answers = self.run(&both)?.into_iter().flatten().flatten();
        let answers: Result<Vec<Value>, _> =
            answers.map(|text| serde_json::from_str(&text)).collect();
        let [search, scan] = answers?.try_into().ok().context("expected two answers")?;
        expect_same_answer(&search, &scan).with_context(|| format!("searching for {body}"))?;
        Ok(search)
    }
}

impl Deref for Sql {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.0
    }
}

impl DerefMut for Sql {
    fn deref_mut(&mut self) -> &mut Client {
        &mut self.0
    }
}

/// The SQLSTATE behind `error`, if it came from the database or from a scan of its rows.
pub fn sqlstate(error: &anyhow::Error) -> Option<&str> {
    if let Some(refusal) = error.downcast_ref::<snapdex_schema::Error>() {
        return Some(refusal.kind.sqlstate());
    }
    Some(error.downcast_ref::<postgres::Error>()?.code()?.code())
}

/// Fails unless two `_search` responses have the same hits, scores and aggregations.
pub fn expect_same_answer(search: &Value, scan: &Value) -> Result<()> {
    for part in ["hits", "aggregations"] {
        let search = &search[part];
        let scan = &scan[part];
        ensure!(search == scan, "the {part} differ\nindex: {search}\n scan: {scan}");
    }
    Ok(())
}

fn call(function: &str, table: &str, body: &str) -> String {
    format!("snapdex.{function}('{table}', '{}')", body.replace('\'', "''"))
}

fn excerpt(statements: &str) -> String {
    statements.chars().take(300).collect()
}
