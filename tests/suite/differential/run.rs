//! The state that the sessions of a run share: the cluster, counts of what they have done, and the result.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Value, json};
use snapdex_tests::random::Random;
use snapdex_tests::{Cluster, Response, Sql, TIMEOUT, expect_same_answer, sqlstate};

use super::RunConfig;

pub const TABLE: &str = "things";

/// Something that a run must do often. An answer counts only if it had a hit, and a write only if
/// it changed a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CoverageEvent {
    Commit,
    Rollback,
    DroppedClient,
    /// A deadlock, or a failure to serialise.
    Conflict,
    DuplicateKey,
    RollbackToSavepoint,
    Insert,
    Upsert,
    Copy,
    Update,
    KeyChange,
    RoutingChange,
    RoutingToNull,
    Delete,
    Merge,
    /// A deletion and an insertion of one key by one statement.
    Reinsert,
    CaughtError,
    /// A commit in two phases.
    Prepare,
    SqlAnswer,
    /// An answer to a transaction that had changed something.
    OwnAnswer,
    /// A refusal to page on from two rows that have one key and tie.
    TiedRows,
    CursorAnswer,
    TokenAnswer,
    TokenRolledBack,
    ImportedAnswer,
    PinAnswer,
    OldPinAnswer,
}

/// How often the index had begun or finished changing. It is odd while there may be none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct IndexChangeCount(u64);

/// What a search came to.
#[derive(Clone, Debug)]
pub enum SearchOutcome {
    Answer(Value),
    TooManyBuckets,
    NoIndex,
    Closed,
}

pub struct SharedRunState {
    pub cluster: Cluster,
    pub shape: RunConfig,
    era: AtomicU64,
    counts: Mutex<BTreeMap<CoverageEvent, u64>>,
    verdict: OnceLock<Result<()>>,
}

impl SharedRunState {
    pub fn new(cluster: Cluster, shape: RunConfig) -> SharedRunState {
        SharedRunState {
            cluster,
            shape,
            era: 1.into(),
            counts: Mutex::default(),
            verdict: OnceLock::new(),
        }
    }

    /// Creates the index, or replaces it: in one transaction, in two, or after a false start.
    pub fn build_index(&self, sql: &mut Sql, random: &mut Random) -> Result<()> {
        let mut body: Value = random.index_body(self.shape.shards).parse()?;
        body["settings"]["number_of_replicas"] = self.shape.replicas.into();
        body["settings"]["routing_column"] = self.shape.routing_column.into();
        let mut steps = vec![format!("SELECT snapdex.create_index('{TABLE}', '{body}')")];
        if self.era.fetch_or(1, SeqCst) > 1 {
            steps.insert(0, format!("SELECT snapdex.drop_index('{TABLE}')"));
        }
        if random.chance(0.3) {
            sql.run(&format!("BEGIN; {}; ROLLBACK", steps.join("; ")))?;
        }
        if random.chance(0.5) {
            sql.run(&format!("BEGIN; {}", steps.join("; ")))?;
            sql.checked_search(TABLE, r#"{"size": 1000}"#).context("the builder's own search")?;
            steps = vec!["COMMIT".into()];
        }
        steps.iter().try_for_each(|step| sql.run(step).map(drop))?;
        self.era.fetch_add(1, SeqCst);
        Ok(())
    }

    /// To be read before a snapshot is taken.
    pub fn era(&self) -> IndexChangeCount {
        IndexChangeCount(self.era.load(SeqCst))
    }

    /// Whether a snapshot from `era` may find that it has no index.
    pub fn may_lack_index(&self, era: IndexChangeCount) -> bool {
        era.0 % 2 == 1 || era != self.era()
    }

    /// Fails unless the index came to what the scan did, at a snapshot from `era`.
    pub fn compare(
        &self,
        event: CoverageEvent,
        era: IndexChangeCount,
        found: &SearchOutcome,
        scan: &SearchOutcome,
    ) -> Result<()> {
        match (found, scan) {
            (SearchOutcome::Answer(found), SearchOutcome::Answer(scan)) => {
                expect_same_answer(found, scan)?;
                if found["hits"]["total"]["value"] != 0 {
                    self.count(event);
                }
            }
            (SearchOutcome::TooManyBuckets, SearchOutcome::TooManyBuckets) => {}
            (SearchOutcome::NoIndex, _) | (_, SearchOutcome::NoIndex)
                if self.may_lack_index(era) => {}
            _ => bail!("the index came to {found:?}, and the scan to {scan:?}"),
        }
        Ok(())
    }

    /// Searches at a token, on any node.
    pub fn search_at(
        &self,
        random: &mut Random,
        token: &str,
        body: &Value,
    ) -> Result<SearchOutcome> {
        let mut body = body.clone();
        body["pit"] = json!({"id": token});
        let http = self.cluster.http(random.below(self.shape.nodes));
        SearchOutcome::of_http(http.post(&format!("/{TABLE}/_search"), &body.to_string())?)
    }

    pub fn count(&self, event: CoverageEvent) {
        *self.counts.lock().unwrap().entry(event).or_default() += 1;
    }

    pub fn counts(&self) -> BTreeMap<CoverageEvent, u64> {
        self.counts.lock().unwrap().clone()
    }

    /// Waits until each event has happened so many more times.
    pub fn wait_for_more(&self, quotas: &[(CoverageEvent, u64)]) -> Result<()> {
        let count = |event| self.counts().get(event).copied().unwrap_or(0);
        let goals: Vec<_> = quotas.iter().map(|(event, n)| (event, count(event) + n)).collect();
        goals.into_iter().try_for_each(|(event, goal)| {
            self.wait_until(&format!("{goal} of {event:?}"), || Ok(count(event) >= goal))
        })
    }

    /// Waits for a condition, unless some session fails first.
    pub fn wait_until(&self, what: &str, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
        let deadline = Instant::now() + 3 * TIMEOUT;
        while self.verdict.get().is_none() && !holds()? {
            ensure!(Instant::now() < deadline, "gave up waiting for {what}");
            thread::sleep(Duration::from_millis(250));
        }
        Ok(())
    }

    /// Does `work` until the run ends, which it does at the first failure.
    pub fn repeat(&self, mut work: impl FnMut() -> Result<()>) {
        while self.verdict.get().is_none() {
            if let Err(error) = work() {
                self.end(Err(error));
            }
        }
    }

    /// Ends the run. A session that fails on its way out still counts.
    pub fn end(&self, verdict: Result<()>) {
        if let Err(Err(late)) = self.verdict.set(verdict) {
            assert!(self.outcome().is_err(), "{late:#}");
        }
    }

    pub fn outcome(&self) -> Result<()> {
        match self.verdict.get() {
            Some(Err(error)) => Err(anyhow!("{error:#}")),
            _ => Ok(()),
        }
    }
}

impl SearchOutcome {
    pub fn of_sql(result: Result<Value>) -> Result<SearchOutcome> {
        result.map(SearchOutcome::Answer).or_else(|error| match sqlstate(&error) {
            Some("22023") if format!("{error:#}").contains("buckets") => Ok(Self::TooManyBuckets),
            Some("42P01") => Ok(SearchOutcome::NoIndex),
            _ => Err(error),
        })
    }

    pub fn of_http(response: Response) -> Result<SearchOutcome> {
        Ok(match response.status {
            400 if response.text.contains("buckets") => SearchOutcome::TooManyBuckets,
            404 if response.text.contains("index_not_found") => SearchOutcome::NoIndex,
            404 => SearchOutcome::Closed,
            _ => SearchOutcome::Answer(response.ok()?),
        })
    }

    /// Calls `scan` or `search` in an open transaction, which a refusal leaves usable.
    pub fn of_call(
        sql: &mut Sql,
        function: fn(&mut Sql, &str, &str) -> Result<Value>,
        body: &Value,
    ) -> Result<SearchOutcome> {
        sql.run("SAVEPOINT call")?;
        let outcome = SearchOutcome::of_sql(function(sql, TABLE, &body.to_string()))?;
        sql.run("ROLLBACK TO call")?;
        Ok(outcome)
    }
}
