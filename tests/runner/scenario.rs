//! One script's sessions and tokens, and what each command does with them.
//!
//! No search is taken on trust: through SQL, it is paired with `snapdex.scan` in one statement.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::fs;

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use goldenscript::{Argument, Context};
use serde_json::Value;
use snapdex_tests::{Database, Sql, again_if_relay_is_lost, sqlstate, wait_for};

use crate::answer_summaries;
use crate::command::{Command, Fault, TABLE, index_body};
use crate::requests::{Token, UNAVAILABLE};
use crate::scenario_cluster::ScenarioCluster;
use crate::session::Session;

/// The session of the commands that have no prefix.
const SHARED: &str = "";

pub struct Scenario {
    sessions: BTreeMap<String, Session>,
    tokens: BTreeMap<String, Token>,
    indexed_tables: BTreeSet<String>,
    stage: ScenarioCluster,
    /// All that the database said with its last error.
    last_error: String,
}

impl goldenscript::Runner for Scenario {
    type Command = Command;

    fn run(&mut self, command: &Command, context: &Context) -> Result<String, Box<dyn Error>> {
        self.execute(command, context).or_else(|error| match sqlstate(&error) {
            Some(code) if !context.silent => {
                self.last_error = format!("{:?}", error.root_cause());
                Ok(format!("ERROR {code}"))
            }
            _ => Err(format!("{error:#}").into()),
        })
    }
}

impl Scenario {
    pub fn start(database: Database) -> Result<Scenario> {
        let (sessions, tokens, indexed_tables) = Default::default();
        Ok(Scenario {
            sessions,
            tokens,
            indexed_tables,
            stage: ScenarioCluster::start(database)?,
            last_error: String::new(),
        })
    }

    pub fn logs(&self) -> String {
        self.stage.cluster.logs()
    }

    fn execute(&mut self, command: &Command, context: &Context) -> Result<String> {
        let who = context.prefix.as_deref().unwrap_or(SHARED);
        let tags = &context.tags;
        match command {
            Command::Other(words) if words.name.starts_with(char::is_uppercase) => {
                return self.sql(who, self.statement(words)?, tags);
            }
            Command::Await => {
                return allow_failure(self.session(who)?.finish().map(|rows| rows + "done"), tags);
            }
            Command::Search { body, table, at } => {
                let table = table.as_deref().unwrap_or(TABLE);
                let body = body.as_deref().unwrap_or("{}");
                let mut search = || self.search(who, table, body, at.as_deref(), tags);
                if !tags.contains("may_be_refused") {
                    return search();
                }
                let outcome = again_if_relay_is_lost(search);
                return self.allow_refusal(outcome);
            }
            Command::Count => return self.stage.count(),
            Command::Verify(table) => {
                self.stage.cluster.verify(table.as_deref().unwrap_or(TABLE))?
            }
            Command::Status(path) => {
                let status = self.stage.cluster.status()?;
                return Ok(status.pointer(path).unwrap_or(&Value::Null).to_string());
            }
            Command::Says(_) if tags.contains("if_refused") && self.last_error.is_empty() => {}
            Command::Says(words) => ensure!(self.last_error.contains(words), "{}", self.last_error),
            Command::Logged(words) => {
                let log = self.stage.cluster.dir().join("logs/store-1.log");
                wait_for(words, || {
                    fs::read_to_string(&log)?.contains(words).then_some(()).context("not logged")
                })?
            }
            Command::KillBackend => {
                let pid = self.session(who)?.backend;
                self.stage.cluster.kill_child(pid.context("only PostgreSQL has backends")?)?;
                self.sessions.clear();
            }
            Command::Cleanup => {
                let output = self.stage.cluster.command(&["cleanup"])?;
                ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            }
            Command::Export(name) => {
                let export = |sql: &mut Sql| sql.value("SELECT pg_export_snapshot()");
                let text = self.session(who)?.run(export)?;
                self.keep(name, Token { text, scans: None });
            }
            Command::Release(name) => return self.stage.release(self.token(name)?),
            Command::Pin(name, keep_alive) => {
                match self.stage.pin(keep_alive.as_deref().unwrap_or("1h"))? {
                    Ok(token) => self.keep(name, token),
                    Err(refusal) => return Ok(refusal),
                }
            }
            Command::Index { table, shards, replicas, routing, fields } => {
                let body = index_body(*shards, *replicas, routing.as_deref(), fields);
                self.create_index(who, table.as_deref().unwrap_or(TABLE), &body)?;
            }
            Command::Snapshot(name) => self.snapshot(who).map(|token| self.keep(name, token))?,
            Command::Forge(name, from) => self.keep(name, self.token(from)?.forge()),
            Command::AwaitClosed(name) => self.stage.await_closed(self.token(name)?)?,
            Command::Disconnect => drop(self.sessions.remove(who)),
            Command::Other(words) => {
                self.sessions.remove(SHARED);
                self.stage.inflict(&Fault::try_from(words).map_err(|error| anyhow!("{error}"))?)?;
            }
        }
        Ok(String::new())
    }

    fn session(&mut self, who: &str) -> Result<&mut Session> {
        if !self.sessions.contains_key(who) {
            let mut sql = self.stage.connect()?;
            let mut backend = None;
            if self.stage.cluster.is_postgres() {
                let name = format!("SET application_name = '{who}'; SELECT pg_backend_pid()");
                backend = Some(sql.value(&name)?.parse()?);
            }
            self.sessions.insert(who.into(), Session::new(sql, backend));
        }
        self.sessions.get_mut(who).context("no such session")
    }

    fn token(&self, name: &str) -> Result<&Token> {
        self.tokens.get(name).with_context(|| format!("no token is called {name}"))
    }

    fn keep(&mut self, name: &str, token: Token) {
        self.tokens.insert(name.into(), token);
    }

    /// The statement's text, with each `$name` replaced.
    fn statement(&self, words: &goldenscript::Command) -> Result<String> {
        let mut text = words.name.clone();
        for word in &words.args {
            let Argument::Positional(word) = word else { bail!("begin this statement with >") };
            text += &format!(" {word}");
        }
        let both = format!("snapdex.search('{TABLE}', '{{}}'), snapdex.scan('{TABLE}', '{{}}')");
        Ok(self.tokens.iter().fold(text.replace("$search", &both), |text, (name, token)| {
            text.replace(&format!("'${name}'"), &format!("'{}'", token.text))
        }))
    }

    fn sql(&mut self, who: &str, statement: String, tags: &BTreeSet<String>) -> Result<String> {
        if tags.contains("until") {
            let holds = move |sql: &mut Sql| {
                wait_for(&statement, || {
                    (sql.value(&statement)? == "t").then_some(()).context("it is false")
                })
            };
            return self.session(who)?.run(holds).map(|()| String::new());
        }
        let may_lose_relay = tags.contains("may_lose_relay");
        let job = move |sql: &mut Sql| {
            // PostgreSQL sends an error before it aborts the transaction, and this driver returns at
            // once. An empty query waits until the failed statement has ended, as libpq does.
            let mut run = || sql.run(&statement).inspect_err(|_| _ = sql.run(""));
            let rows = if may_lose_relay { again_if_relay_is_lost(run) } else { run() };
            answer_summaries::rows(&rows?)
        };
        if tags.contains("starts") {
            return self.session(who)?.start(job).map(|()| String::new());
        }
        if tags.contains("waits") {
            if self.stage.cluster.is_postgres() {
                // A deadlock's victim is then the session that closes the circle, as in the stand-in.
                self.session(who)?.run(|sql: &mut Sql| sql.run("SET deadlock_timeout = '1h'"))?;
            }
            self.session(who)?.start(job)?;
            // Only once it is in the queue is the order of events fixed.
            let busy = self.sessions.values().filter(|session| session.is_busy()).count();
            self.stage.await_lock_waits(busy)?;
            return Ok("waits".into());
        }
        allow_failure(self.session(who)?.run(job), tags)
    }

    fn search(
        &mut self,
        who: &str,
        table: &str,
        body: &str,
        at: Option<&str>,
        tags: &BTreeSet<String>,
    ) -> Result<String> {
        let with_scores = tags.contains("scores");
        if who == SHARED {
            let token = at.map(|name| self.token(name)).transpose()?;
            let may_be_refused = tags.contains("may_be_refused");
            return self.stage.search(table, body, token, with_scores, may_be_refused);
        }
        let table = table.to_owned();
        let body = body.to_owned();
        let answer =
            self.session(who)?.run(move |sql: &mut Sql| sql.checked_search(&table, &body))?;
        Ok(answer_summaries::answer(&answer, with_scores))
    }

    /// Prints alike an answer, which has been compared with a scan, and "the index is unavailable".
    fn allow_refusal(&mut self, outcome: Result<String>) -> Result<String> {
        self.last_error.clear();
        match outcome {
            Err(error) if sqlstate(&error) == Some("57014") => {
                self.last_error = format!("{:?}", error.root_cause());
            }
            outcome => {
                let printed = outcome?;
                ensure!(printed == UNAVAILABLE || !printed.starts_with("HTTP"), "{printed}");
            }
        }
        Ok("right or refused".into())
    }

    fn create_index(&mut self, who: &str, table: &str, body: &Value) -> Result<()> {
        let statement = format!("SELECT snapdex.create_index('{table}', '{body}')");
        self.session(who)?.run(move |sql: &mut Sql| sql.run(&statement))?;
        self.indexed_tables.insert(table.into());
        Ok(())
    }

    fn snapshot(&mut self, who: &str) -> Result<Token> {
        let scans =
            self.indexed_tables.iter().map(|table| format!(", snapdex.scan('{table}', '{{}}')"));
        let query = format!("SELECT snapdex.snapshot(){}", scans.collect::<String>());
        let rows = self.session(who)?.run(move |sql: &mut Sql| sql.run(&query))?;
        let mut cells = rows.into_iter().flatten().flatten();
        let text = cells.next().context("no token came")?;
        let scans = self.indexed_tables.iter().zip(cells);
        let scans = scans.map(|(table, scan)| Ok((table.clone(), scan.parse()?)));
        Ok(Token { text, scans: Some(scans.collect::<Result<_>>()?) })
    }
}

/// With `[fails]`, any error and a closed connection are printed alike. With `[terminated]`, only
/// 57P01 and a closed connection are: the driver reports either for a backend's farewell.
fn allow_failure(outcome: Result<String>, tags: &BTreeSet<String>) -> Result<String> {
    let is_farewell = |error: &anyhow::Error| {
        sqlstate(error) == Some("57P01")
            || error.downcast_ref().is_some_and(postgres::Error::is_closed)
    };
    match outcome {
        Err(error) if tags.contains("terminated") && is_farewell(&error) => Ok("terminated".into()),
        Err(error) if tags.contains("fails") && error.is::<postgres::Error>() => {
            Ok("failed".into())
        }
        outcome => outcome,
    }
}
