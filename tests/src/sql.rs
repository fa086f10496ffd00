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
        let is_same = search == scan || with_ties_in_order(search) == with_ties_in_order(scan);
        ensure!(is_same, "the {part} differ\nindex: {search}\n scan: {scan}");
    }
    Ok(())
}

/// Two rows with one key come in either order if their hits differ only in what breaks no tie. This
/// gives them one order.
fn with_ties_in_order(value: &Value) -> Value {
    const BREAK_NO_TIE: [&str; 3] = ["inner_hits", "_explanation", "_ignored"];
    let tie_breakers = |hit: &Value| {
        let mut hit = hit.as_object().filter(|it| it.contains_key("_id"))?.clone();
        hit.retain(|name, _| !BREAK_NO_TIE.contains(&name.as_str()));
        Some(hit)
    };
    match value {
        Value::Array(items) => {
            let mut items = Vec::from_iter(items.iter().map(with_ties_in_order));
            let tie = |a: &Value, b: &Value| {
                tie_breakers(a).is_some_and(|first| Some(first) == tie_breakers(b))
            };
            items.chunk_by_mut(tie).for_each(|tied| tied.sort_by_cached_key(Value::to_string));
            items.into()
        }
        Value::Object(members) => {
            members.iter().map(|(name, it)| (name, with_ties_in_order(it))).collect()
        }
        _ => value.clone(),
    }
}

fn call(function: &str, table: &str, body: &str) -> String {
    format!("snapdex.{function}('{table}', '{}')", body.replace('\'', "''"))
}

fn excerpt(statements: &str) -> String {
    statements.chars().take(300).collect()
}

#[test]
fn only_hits_that_tie_may_come_in_either_order() {
    use serde_json::json;
    let may_swap = |a: Value, b: Value| {
        let [first, second] = [[&a, &b], [&b, &a]].map(|hits| json!({"hits": {"hits": hits}}));
        expect_same_answer(&first, &second).is_ok()
    };
    assert!(may_swap(json!({"_id": "1", "inner_hits": 1}), json!({"_id": "1", "inner_hits": 2})));
    assert!(!may_swap(json!({"_id": "1", "inner_hits": 1}), json!({"_id": "2", "inner_hits": 2})));
    assert!(!may_swap(json!({"_id": "1", "_source": 1}), json!({"_id": "1", "_source": 2})));
    assert!(!may_swap(json!({"key": 1}), json!({"key": 2})));
}
