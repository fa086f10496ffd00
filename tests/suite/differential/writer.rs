//! A session that runs random transactions, and checks what each of them sees.

use std::io::Write as _;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use snapdex_tests::random::{Random, next_page};
use snapdex_tests::{Sql, finish_scan, sqlstate, wait_for};

use super::run::{CoverageEvent, IndexChangeCount, SearchOutcome, SharedRunState, TABLE};
use super::statements;

pub struct Writer<'a> {
    run: &'a SharedRunState,
    random: Random,
    sql: Sql,
    /// A second session, to import the first one's snapshots.
    importer: Sql,
    open: Transaction,
}

/// What is known of the open transaction.
struct Transaction {
    era: IndexChangeCount,
    /// For each write that has not been rolled back, whether it changed a row.
    writes: Vec<bool>,
    /// How many writes came before each savepoint.
    savepoints: Vec<usize>,
    tokens: Vec<Token>,
    /// Its statements, to explain a failure.
    event_log: Vec<String>,
}

/// A token, and what the scan answered in the statement that made it.
struct Token {
    id: String,
    writes: usize,
    body: Value,
    scan: SearchOutcome,
}

impl<'a> Writer<'a> {
    pub fn new(run: &'a SharedRunState, random: Random) -> Result<Self> {
        let sql = run.cluster.sql()?;
        let importer = run.cluster.sql()?;
        Ok(Writer { run, random, sql, importer, open: Transaction::new(run.era()) })
    }

    pub fn transaction(&mut self) -> Result<()> {
        self.open = Transaction::new(self.run.era());
        self.steps().with_context(|| format!("after\n{}\n", self.open.event_log.join(";\n")))
    }

    fn steps(&mut self) -> Result<()> {
        if self.random.chance(0.15) {
            return self.write().or_else(|error| self.excuse(error));
        }
        let level = self.random.pick(&["READ COMMITTED", "REPEATABLE READ"]);
        self.say(format!("BEGIN ISOLATION LEVEL {level}"))?;
        for _ in 0..self.random.pick(&[1, 3, 6, 12, 25]) {
            if let Err(error) = self.step() {
                self.excuse(error)?;
                if self.open.savepoints.is_empty() {
                    return self.end("COMMIT", CoverageEvent::Rollback);
                }
                self.roll_back()?;
            }
        }
        match self.random.below(10) {
            0 => self.vanish(),
            1 | 2 => self.end("ROLLBACK", CoverageEvent::Rollback),
            3 if self.run.shape.is_postgres() => self.prepare(),
            _ => self.end("COMMIT", CoverageEvent::Commit),
        }
    }

    fn step(&mut self) -> Result<()> {
        let savepoints = self.open.savepoints.len();
        match self.random.below(40) {
            0..=5 => {
                self.open.savepoints.push(self.open.writes.len());
                self.say(format!("SAVEPOINT s{savepoints}"))
            }
            6..=8 if savepoints > 0 => self.roll_back(),
            9 if savepoints > 0 => {
                let released = self.random.below(savepoints);
                self.open.savepoints.truncate(released);
                self.say(format!("RELEASE s{released}"))
            }
            10..=14 => self.search(),
            15..=17 => self.take_token(),
            18..=21 if !self.open.tokens.is_empty() => self.use_token(),
            22 if !self.open.tokens.is_empty() => self.import_token(),
            23..=24 if self.run.shape.is_postgres() => self.search_by_cursor(),
            _ => self.write(),
        }
    }

    /// Passes on any error that a correct database could not have given.
    fn excuse(&mut self, error: anyhow::Error) -> Result<()> {
        self.open.event_log.push(format!("-- {}", error.root_cause()));
        match sqlstate(&error) {
            Some("40001" | "40P01") => self.run.count(CoverageEvent::Conflict),
            Some("23505") => self.run.count(CoverageEvent::DuplicateKey),
            Some("42P01") if !self.run.may_lack_index(self.open.era) => return Err(error),
            _ => drop(SearchOutcome::of_sql(Err(error))?),
        }
        Ok(())
    }

    fn write(&mut self) -> Result<()> {
        let write = statements::write(&mut self.random, &self.run.shape);
        self.open.event_log.push(write.statement.clone());
        let changed = match write.lines {
            None => self.sql.execute(&write.statement, &[])?,
            Some(lines) => {
                let mut copy = self.sql.copy_in(&write.statement)?;
                copy.write_all(lines.as_bytes())?;
                copy.finish()?
            }
        };
        self.open.writes.push(changed > 0);
        if changed > 0 {
            self.run.count(write.event);
        }
        Ok(())
    }

    fn search(&mut self) -> Result<()> {
        let body = self.random.search();
        let answer = self.sql.checked_search(TABLE, &body.to_string())?;
        if answer["hits"]["total"]["value"] != 0 {
            let has_changed = self.open.writes.contains(&true);
            self.run.count(if has_changed {
                CoverageEvent::OwnAnswer
            } else {
                CoverageEvent::SqlAnswer
            });
        }
        let Some(next) = next_page(&body, &answer) else { return Ok(()) };
        if self.ends_on_tied_rows(&body, &answer)? {
            return self.expect_refusal_to_go_on(&next);
        }
        self.sql.checked_search(TABLE, &next.to_string()).map(drop)
    }

    /// Whether the sort has `_id`, and the scan finds two rows with the last hit's sort values. That
    /// takes a transaction which sees a key twice.
    fn ends_on_tied_rows(&mut self, body: &Value, answer: &Value) -> Result<bool> {
        let has_id = items(&body["sort"]).iter().any(|key| key.get("_id").is_some());
        let is_paged_by_id = has_id && body.get("collapse").is_none();
        let Some(last) = items(&answer["hits"]["hits"]).last().filter(|_| is_paged_by_id) else {
            return Ok(false);
        };
        let of_key = json!({"ids": {"values": [last["_id"]]}});
        let filters = Vec::from_iter(body.get("post_filter").into_iter().chain([&of_key]));
        let mut rows_of_key = body.clone();
        rows_of_key["post_filter"] = json!({"bool": {"filter": filters}});
        rows_of_key["from"] = 0.into();
        rows_of_key["size"] = 2.into();
        let scan = self.sql.scan(TABLE, &rows_of_key.to_string())?;
        let rows = items(&scan["hits"]["hits"]);
        Ok(rows.len() == 2 && rows.iter().all(|row| row["sort"] == last["sort"]))
    }

    /// The next page could skip the second of two tied rows, so it must be refused.
    fn expect_refusal_to_go_on(&mut self, next: &Value) -> Result<()> {
        self.say("SAVEPOINT tied".into())?;
        match self.sql.search(TABLE, &next.to_string()) {
            Ok(answer) => bail!("{next} went on from two tied rows, to {answer}"),
            Err(error) if format!("{error:#}").contains("could skip one") => {
                self.run.count(CoverageEvent::TiedRows);
                self.say("ROLLBACK TO tied".into())
            }
            Err(error) => Err(error),
        }
    }

    /// A cursor is read after another write, and must not see it.
    fn search_by_cursor(&mut self) -> Result<()> {
        let arguments = format!("('{TABLE}', $b${}$b$)", self.random.search());
        let both = format!("snapdex.search{arguments}, snapdex.scan{arguments}");
        self.say(format!("CLOSE ALL; DECLARE late CURSOR FOR SELECT {both}"))?;
        self.write()?;
        let answers = self.sql.run("FETCH late")?.into_iter().flatten().flatten();
        let answers: Vec<_> = answers
            .map(|text| text.parse().map(SearchOutcome::Answer))
            .collect::<Result<_, _>>()?;
        self.run.compare(CoverageEvent::CursorAnswer, self.open.era, &answers[0], &answers[1])
    }

    /// Ends in two phases, the second by another session.
    fn prepare(&mut self) -> Result<()> {
        let name = self.sql.value("SELECT pg_backend_pid()")?;
        self.end(&format!("PREPARE TRANSACTION '{name}'"), CoverageEvent::Prepare)?;
        let verdict = self.random.pick(&["COMMIT", "COMMIT", "ROLLBACK"]);
        self.importer.run(&format!("{verdict} PREPARED '{name}'")).map(drop)
    }

    fn take_token(&mut self) -> Result<()> {
        let body = self.random.search();
        let both = "SELECT snapdex.snapshot(), snapdex.scan($1, $2)::text";
        let row = self.sql.query_one(both, &[&TABLE, &body.to_string()])?;
        let id = row.get(0);
        let scan = SearchOutcome::Answer(finish_scan(row.get(1))?.parse()?);
        self.open.event_log.push(format!("-- token {id}"));
        self.open.tokens.push(Token { id, writes: self.open.writes.len(), body, scan });
        Ok(())
    }

    /// Whatever the transaction has done since, a token gives the answer that it gave at first.
    fn use_token(&mut self) -> Result<()> {
        let Token { id, body, scan, .. } =
            &self.open.tokens[self.random.below(self.open.tokens.len())];
        let found = self.run.search_at(&mut self.random, id, body)?;
        self.run
            .compare(CoverageEvent::TokenAnswer, self.open.era, &found, scan)
            .with_context(|| format!("searching at {id} for {body}"))
    }

    fn import_token(&mut self) -> Result<()> {
        let Token { id, writes, body, scan } =
            &self.open.tokens[self.random.below(self.open.tokens.len())];
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT";
        self.importer.run(&format!("{begin} '{id}'"))?;
        // A session that wants an exclusive lock on the table waits for us, so we must not queue behind it.
        let lock = format!("LOCK {TABLE} IN ACCESS SHARE MODE NOWAIT");
        if self.run.shape.is_postgres() && self.importer.run(&lock).is_err() {
            return self.importer.run("ROLLBACK").map(drop);
        }
        let found = SearchOutcome::of_call(&mut self.importer, Sql::search, body)?;
        // The importer does not see the maker's writes, so it shares its answer only without any.
        let scan = match self.open.writes[..*writes].contains(&true) {
            true => &SearchOutcome::of_call(&mut self.importer, Sql::scan, body)?,
            false => scan,
        };
        self.importer.run("COMMIT")?;
        self.run
            .compare(CoverageEvent::ImportedAnswer, self.open.era, &found, scan)
            .with_context(|| format!("searching at the imported {id} for {body}"))
    }

    fn roll_back(&mut self) -> Result<()> {
        let savepoint = self.random.below(self.open.savepoints.len());
        let kept = self.open.savepoints[savepoint];
        self.say(format!("ROLLBACK TO s{savepoint}"))?;
        let undone: Vec<_> = self.open.tokens.extract_if(.., |t| t.writes > kept).collect();
        for token in undone {
            if self.open.writes[kept..token.writes].contains(&true) {
                self.expect_closed(&token)?;
                self.run.count(CoverageEvent::TokenRolledBack);
            }
        }
        if self.open.writes.drain(kept..).any(|changed| changed) {
            self.run.count(CoverageEvent::RollbackToSavepoint);
        }
        self.open.savepoints.truncate(savepoint + 1);
        Ok(())
    }

    fn end(&mut self, statement: &str, event: CoverageEvent) -> Result<()> {
        self.say(statement.into())?;
        if self.open.writes.contains(&true) {
            self.run.count(event);
        }
        self.open.tokens.pop().map_or(Ok(()), |token| self.expect_closed(&token))
    }

    /// Hangs up. Until the database notices, a token still gives its answer, and never another.
    fn vanish(&mut self) -> Result<()> {
        self.sql = self.run.cluster.sql()?;
        if self.open.writes.contains(&true) {
            self.run.count(CoverageEvent::DroppedClient);
        }
        let Some(token) = self.open.tokens.pop() else { return Ok(()) };
        match self.run.search_at(&mut self.random, &token.id, &token.body)? {
            SearchOutcome::Closed => {}
            found => {
                self.run.compare(CoverageEvent::TokenAnswer, self.open.era, &found, &token.scan)?
            }
        }
        wait_for("a dropped client's token to close", || self.expect_closed(&token))
    }

    fn expect_closed(&mut self, token: &Token) -> Result<()> {
        let found = self.run.search_at(&mut self.random, &token.id, &token.body)?;
        ensure!(
            matches!(found, SearchOutcome::Closed),
            "the closed {} came to {found:?}",
            token.id
        );
        Ok(())
    }

    fn say(&mut self, statement: String) -> Result<()> {
        self.open.event_log.push(statement.clone());
        self.sql.run(&statement).map(drop)
    }
}

impl Transaction {
    fn new(era: IndexChangeCount) -> Self {
        Transaction { era, writes: vec![], savepoints: vec![], tokens: vec![], event_log: vec![] }
    }
}

fn items(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}
