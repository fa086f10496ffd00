//! A session that pins snapshots, and comes back to them for as long as the run lasts.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use snapdex_tests::Sql;
use snapdex_tests::random::{Random, next_page};

use super::run::{CoverageEvent, IndexChangeCount, SearchOutcome, SharedRunState, TABLE};

const PINS_KEPT: usize = 60;

pub struct Reader<'a> {
    run: &'a SharedRunState,
    random: Random,
    sql: Sql,
    pins: Vec<PinnedSnapshot>,
}

/// A pin, and the first answer that it gave.
#[derive(Clone)]
struct PinnedSnapshot {
    id: String,
    era: IndexChangeCount,
    body: Value,
    scan: SearchOutcome,
}

impl<'a> Reader<'a> {
    pub fn new(run: &'a SharedRunState, random: Random) -> Result<Self> {
        Ok(Reader { run, random, sql: run.cluster.sql()?, pins: Vec::new() })
    }

    /// Makes a pin, and revisits an old one.
    pub fn visit(&mut self) -> Result<()> {
        let era = self.run.era();
        let http = self.run.cluster.http(self.random.below(100));
        let id = match http.pin(TABLE) {
            Err(_) if self.run.may_lack_index(era) => return Ok(()),
            id => id?,
        };
        let body = self.random.search();
        let scan = self.compare_at(CoverageEvent::PinAnswer, &id, era, &body)?;
        self.pins.retain(|pin| pin.era == era);
        self.pins.push(PinnedSnapshot { id, era, body, scan });
        if self.pins.len() > PINS_KEPT {
            // The first few stay to the end, and the others are of all ages.
            let released = self.pins.remove(5 + self.random.below(PINS_KEPT - 5)).id;
            let body = json!({"pit_id": [released]}).to_string();
            http.request("DELETE", "/_search/point_in_time", &body)?.ok()?;
        }
        let old = self.random.pick(&self.pins);
        self.revisit(&old)
    }

    pub fn revisit_all(&mut self) -> Result<()> {
        self.pins.clone().iter().try_for_each(|pin| self.revisit(pin))
    }

    /// With nobody writing, a search without a token has one answer too.
    pub fn ask_every_node(&mut self) -> Result<()> {
        for node in 0..10 * self.run.shape.nodes {
            let body = self.random.search().to_string();
            let found = self.run.cluster.http(node).post(&format!("/{TABLE}/_search"), &body)?;
            let scan = SearchOutcome::of_sql(self.sql.scan(TABLE, &body))?;
            let era = self.run.era();
            let found = SearchOutcome::of_http(found)?;
            self.run.compare(CoverageEvent::PinAnswer, era, &found, &scan).context(body)?;
        }
        Ok(())
    }

    /// Asks the pin its first question again, and then a new one.
    fn revisit(&mut self, PinnedSnapshot { id, era, body, scan }: &PinnedSnapshot) -> Result<()> {
        let found = self.run.search_at(&mut self.random, id, body)?;
        self.run
            .compare(CoverageEvent::OldPinAnswer, *era, &found, scan)
            .with_context(|| format!("searching again at the pin {id} for {body}"))?;
        let next = match scan {
            SearchOutcome::Answer(answer) if self.random.chance(0.3) => next_page(body, answer),
            _ => None,
        };
        let body = next.unwrap_or_else(|| self.random.search());
        self.compare_at(CoverageEvent::OldPinAnswer, id, *era, &body).map(drop)
    }

    fn compare_at(
        &mut self,
        event: CoverageEvent,
        id: &str,
        era: IndexChangeCount,
        body: &Value,
    ) -> Result<SearchOutcome> {
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT";
        self.sql.run(&format!("{begin} '{id}'"))?;
        let scan = SearchOutcome::of_call(&mut self.sql, Sql::scan, body)?;
        let by_sql = SearchOutcome::of_call(&mut self.sql, Sql::search, body)?;
        self.sql.run("COMMIT")?;
        for found in [by_sql, self.run.search_at(&mut self.random, id, body)?] {
            self.run
                .compare(event, era, &found, &scan)
                .with_context(|| format!("searching at the pin {id} for {body}"))?;
        }
        Ok(scan)
    }
}
