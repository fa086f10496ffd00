//! The simulated users of Larkspur: shoppers, writers, sellers and the finance department.
//!
//! Searches and short writes run in *steps*, each at fixed rates. A step ends only when all its requests
//! have ended. Sellers and the report run in the background, across steps. The number of sellers depends on
//! the write rate.

mod arrivals;
mod commit_ledger;
mod correctness_probes;
mod row_chooser;
mod sellers;
mod shared_state;
mod staleness_check;
mod step;
mod timeline;
mod writes;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_larkspur::Catalogue;

pub use self::commit_ledger::{CommitsBetweenPauses, MutableColumns, RowEdit};
pub use self::row_chooser::{LoadDriverNumber, PopularityRankChanges, RowChooser};
pub use self::sellers::SellerLatencies;
use self::shared_state::SharedTrafficState;
pub use self::step::{
    ArrivalRates, COMMIT_LIMIT_MILLIS, LatencyGoal, LoadStepResult, SEARCH_LIMIT_MILLIS,
};
pub use self::timeline::{Histogram, PerSecondStats, Timeline};
pub use self::writes::{ShortWrite, WriteSession};
use crate::check::{AnswerChecker, CheckedAnswerKind};
use crate::percentiles::SortedMeasurements;
use crate::system::SystemUnderTest;

/// The write pauses in which a peer is compared with its database.
const MOMENTS_UNDER_LOAD: u32 = 8;
const MOMENTS_AT_REST: u32 = 4;

/// The traffic of one run.
#[derive(Clone)]
pub struct Traffic(Arc<SharedTrafficState>);

/// A time in which the traffic committed nothing, and what it had committed since the last.
pub struct WritePause {
    pub from: f64,
    pub to: f64,
    pub epoch: CommitsBetweenPauses,
}

impl Traffic {
    /// Opens the sessions. `minute` is how long a seller takes.
    pub async fn start(
        system: Arc<dyn SystemUnderTest>,
        catalogue: Catalogue,
        seed: u64,
        minute: Duration,
    ) -> Result<Traffic> {
        let ranks = RowChooser::new(catalogue.clone());
        Traffic::open(SharedTrafficState::open(system, catalogue, seed, minute, ranks).await?).await
    }

    /// The same for one driver of several, who writes to its own `ranks` and keeps a ledger.
    pub async fn start_recorded(
        system: Arc<dyn SystemUnderTest>,
        catalogue: Catalogue,
        seed: u64,
        minute: Duration,
        ranks: RowChooser,
    ) -> Result<Traffic> {
        let mut market = SharedTrafficState::open(system, catalogue, seed, minute, ranks).await?;
        market.ledger = Some(Default::default());
        Traffic::open(market).await
    }

    async fn open(market: SharedTrafficState) -> Result<Traffic> {
        let market = Arc::new(market);
        correctness_probes::start_probing(&market).await?;
        market.tasks.spawn(sellers::follow_the_write_rate(market.clone()));
        Ok(Traffic(market))
    }

    /// Says whether the statements of a short transaction are sent together, or one at a time.
    pub fn set_pipelined(&self, is_pipelined: bool) {
        self.0.sessions.is_pipelined.store(is_pipelined, Relaxed);
    }

    pub fn is_pipelined(&self) -> bool {
        self.0.sessions.is_pipelined.load(Relaxed)
    }

    /// Starts the report and the samples, whose pins hold cleanup back.
    pub async fn start_pinning(&self) -> Result<()> {
        correctness_probes::start_pinning(&self.0).await
    }

    /// Names the steps that follow.
    pub fn begin_part(&self, part: &'static str) {
        println!("{}", part.replace('_', " "));
        self.0.notes.lock().part = part;
    }

    /// Searches and writes at `rates` for `length`, or until it is sure to miss `goal`.
    pub async fn step(
        &self,
        rates: ArrivalRates,
        length: Duration,
        goal: LatencyGoal,
    ) -> Result<LoadStepResult> {
        step::run(&self.0, rates, length, goal).await
    }

    /// Goes on at `rates` until `work` is done.
    pub async fn during<T>(
        &self,
        rates: ArrivalRates,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        step::run_during(&self.0, rates, work).await
    }

    /// Keeps the answers to some fresh searches. It holds up commits, so it is not for use in a
    /// step that is measured.
    pub async fn sample_fresh_searches(&self) -> Result<()> {
        correctness_probes::sample_fresh_searches(&self.0).await
    }

    /// Checks sellers' searches by scan, which is not for use in a step that is measured either.
    pub async fn check_seller_searches(&self) -> Result<()> {
        sellers::check_by_scan(&self.0).await
    }

    /// Times `count` transactions, spread over `length`, that each edit `rows` rows and search.
    pub async fn time_edits(
        &self,
        rows: u64,
        count: u32,
        length: Duration,
    ) -> Result<Vec<SellerLatencies>> {
        sellers::time_edits(&self.0, rows, count, length).await
    }

    /// Keeps `count` transactions open, each with `rows` rows edited, until `work` is done.
    pub async fn beside_open_edits<T>(
        &self,
        count: u64,
        rows: u64,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        sellers::beside_open_edits(&self.0, count, rows, work).await
    }

    /// Counts how often a peer differs from its database. It too holds up commits.
    pub async fn compare_with_database(&self) -> Result<()> {
        staleness_check::compare(&self.0, CheckedAnswerKind::FreshCounts, MOMENTS_UNDER_LOAD).await
    }

    /// Checks that a peer agrees with its database once the traffic has stopped.
    pub async fn compare_at_rest(&self) -> Result<()> {
        if !self.system().is_peer() {
            return Ok(());
        }
        self.system().catch_up().await?;
        staleness_check::compare(&self.0, CheckedAnswerKind::AtRest, MOMENTS_AT_REST).await
    }

    /// Holds commits up until `work` is done, and closes the ledger. Times are by `clock`.
    pub async fn stand_still<T>(
        &self,
        clock: fn() -> f64,
        work: impl Future<Output = T>,
    ) -> (WritePause, T) {
        let market = &self.0;
        let (_still, from) = (market.gate.write().await, clock());
        let mut epoch =
            market.record(|ledger| std::mem::take(&mut ledger.epoch)).unwrap_or_default();
        let reading = async {
            while market
                .attempt(async { epoch.read_back(&market.system.session().await?).await })
                .await
                .is_none()
            {}
        };
        let ((), done) = tokio::join!(reading, work);
        (WritePause { from, to: clock(), epoch }, done)
    }

    /// What `request` returns, unless it fails or hangs.
    pub async fn attempt<T>(&self, request: impl Future<Output = Result<T>>) -> Option<T> {
        self.0.attempt(request).await
    }

    /// What later traffic needs in order to go on from this.
    pub fn turnover(&self) -> PopularityRankChanges {
        self.0.ranks.lock().turnover.clone()
    }

    pub fn seller_search_millis(&self) -> Vec<f64> {
        self.0.notes.lock().seller_search_millis.clone()
    }

    /// Ends the sellers and the report, and returns their figures for the whole run.
    pub async fn stop(&self) -> Value {
        let market = &self.0;
        market.write_rate.send_replace(0.0);
        market.closing.cancel();
        market.tasks.close();
        market.tasks.wait().await;
        let notes = market.notes.lock();
        let summary = |millis: &[f64]| {
            let series: SortedMeasurements = millis.iter().copied().collect();
            let median = series.percentile(50);
            let worst = series.percentile(100);
            json!({"count": series.len(), "p50_ms": median, "worst_ms": worst})
        };
        json!({"steps": notes.steps, "whole_run": {
            "reports": summary(&notes.report_millis),
            "searches_of_slow_sellers": summary(&notes.seller_search_millis),
            "failed_requests": notes.failures,
        }})
    }

    /// How many listings were loaded.
    pub fn rows(&self) -> u64 {
        self.0.catalogue.rows()
    }

    pub fn system(&self) -> &dyn SystemUnderTest {
        &*self.0.system
    }

    pub fn evidence(&self) -> &AnswerChecker {
        &self.0.evidence
    }
}
