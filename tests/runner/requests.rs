//! What a script asks over HTTP. A search goes to every node that is up, and each answer is
//! compared with a scan at the same snapshot.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};
use snapdex_tests::{Response, expect_same_answer, wait_for};

use crate::answer_summaries;
use crate::command::TABLE;
use crate::scenario_cluster::ScenarioCluster;

/// How a search that the index cannot answer is printed.
pub const UNAVAILABLE: &str = "HTTP 503 unavailable_shards_exception";

pub struct Token {
    pub text: String,
    /// For a transaction's token, a scan of each table by the statement that made it. A later scan
    /// would not do, since importing a token leaves out its maker's writes.
    pub scans: Option<BTreeMap<String, Value>>,
}

impl Token {
    /// As like this one as a token can be.
    pub fn forge(&self) -> Token {
        let mut text = self.text.clone();
        let last = text.pop();
        text.push(if last == Some('0') { '1' } else { '0' });
        Token { text, scans: None }
    }

    fn add_to(&self, body: &str) -> Result<String> {
        let mut body: Value = body.parse()?;
        body["pit"] = json!({"id": self.text});
        Ok(body.to_string())
    }
}

impl ScenarioCluster {
    pub fn search(
        &self,
        table: &str,
        body: &str,
        at: Option<&Token>,
        with_scores: bool,
        may_be_refused: bool,
    ) -> Result<String> {
        let request = at.map_or(Ok(body.into()), |token| token.add_to(body))?;
        let mut answers =
            self.ask_every_node(&format!("/{table}/_search"), &request, |answer| {
                expect_same_answer(answer, &self.scan(table, body, at)?)?;
                Ok(answer_summaries::answer(answer, with_scores))
            })?;
        // A repair may end between two nodes' answers.
        if may_be_refused && answers.len() > 1 {
            answers.remove(UNAVAILABLE);
        }
        agreed(answers)
    }

    pub fn count(&self) -> Result<String> {
        let answers = self.ask_every_node(&format!("/{TABLE}/_count"), "", |answer| {
            let rows = self.cluster.sql()?.value(&format!("SELECT count(*) FROM {TABLE}"))?;
            ensure!(answer["count"] == rows.parse::<u64>()?, "{answer}, but there are {rows} rows");
            Ok(rows)
        })?;
        agreed(answers)
    }

    /// The new token, or the refusal.
    pub fn pin(&self, keep_alive: &str) -> Result<Result<Token, String>> {
        let path = format!("/{TABLE}/_search/point_in_time?keep_alive={keep_alive}");
        let response = self.nodes()[0].post(&path, "")?;
        Ok(match response.json()?["pit_id"].as_str() {
            Some(text) => Ok(Token { text: text.into(), scans: None }),
            None => Err(refusal(&response)?),
        })
    }

    pub fn release(&self, token: &Token) -> Result<String> {
        let body = json!({"pit_id": [token.text]}).to_string();
        let response = self.nodes()[0].request("DELETE", "/_search/point_in_time", &body)?;
        if response.status == 200 { Ok(String::new()) } else { refusal(&response) }
    }

    pub fn await_closed(&self, token: &Token) -> Result<()> {
        wait_for("the token to close", || {
            let response =
                self.nodes()[0].post(&format!("/{TABLE}/_search"), &token.add_to("{}")?)?;
            ensure!(response.status == 404, "HTTP {}", response.status);
            Ok(())
        })
    }

    pub fn await_lock_waits(&self, expected: usize) -> Result<()> {
        let mut sql = self.cluster.is_postgres().then(|| self.cluster.sql()).transpose()?;
        wait_for("the statement to wait for a lock", || {
            let waits: Value = match &mut sql {
                Some(sql) => {
                    sql.value("SELECT count(*) FROM pg_locks WHERE NOT granted")?.parse()?
                }
                None => self.nodes()[0].get("/_status")?.ok()?["lock_waits"].take(),
            };
            ensure!(waits == expected, "{waits} transactions wait, and not {expected}");
            Ok(())
        })
    }

    fn scan(&self, table: &str, body: &str, at: Option<&Token>) -> Result<Value> {
        if let Some(scans) = at.and_then(|token| token.scans.as_ref()) {
            let scan = scans.get(table).filter(|_| body == "{}");
            return scan.cloned().context("there is no scan to check this search against");
        }
        let mut sql = self.cluster.sql()?;
        if let Some(Token { text, .. }) = at {
            sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
            sql.run(&format!("SET TRANSACTION SNAPSHOT '{text}'"))?;
        }
        sql.scan(table, body)
    }

    fn ask_every_node(
        &self,
        path: &str,
        body: &str,
        check: impl Fn(&Value) -> Result<String>,
    ) -> Result<BTreeSet<String>> {
        let mut answers = BTreeSet::new();
        for node in self.nodes() {
            let response = node.post(path, body)?;
            answers.insert(match response.status {
                // A SQLSTATE from the check is a failure, and must not be printed as an outcome.
                200 => check(&response.json()?).map_err(|error| anyhow!("{error:#}"))?,
                _ => refusal(&response)?,
            });
        }
        Ok(answers)
    }
}

fn agreed(answers: BTreeSet<String>) -> Result<String> {
    ensure!(answers.len() == 1, "the nodes disagree: {answers:?}");
    Ok(answers.into_iter().collect())
}

/// The status and the type of an error, which must have OpenSearch's shape.
fn refusal(response: &Response) -> Result<String> {
    let body = response.json()?;
    let kind = body["error"]["type"].as_str();
    let kind =
        kind.filter(|_| body["status"] == response.status && body["error"]["reason"].is_string());
    Ok(format!("HTTP {} {}", response.status, kind.with_context(|| format!("malformed: {body}"))?))
}
