//! `report`: one pinned report, asked again and again while the table turns over many times.
//!
//! Every node is asked in every round, and each answer must equal plain SQL at the pin, which is
//! run before the first write and again after the last. Two fifths of the way through, a node is
//! killed and started again. The table is small, because a pin can hold no more than all of it, and
//! only once it does can memory and disk be seen to level off.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde_json::{Value, json};
use snapdex_larkspur::{Catalogue, FINANCE_REPORT};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use tokio_util::sync::CancellationToken;

use super::finance_sql::FinanceTotals;
use super::{growth_check, wait_until};
use crate::check::{self, CheckedAnswerKind};
use crate::core_assignment::{self, CoreAssignment};
use crate::options::Options;
use crate::percentiles::{SortedMeasurements, millis};
use crate::report::BenchmarkReport;
use crate::system::{
    ClusterTopology, PinnedSnapshot, ResourceReading, Snapdex, SystemUnderTest, Table,
};
use crate::traffic::{ArrivalRates, LatencyGoal, Traffic};

const SHAPE: ClusterTopology = ClusterTopology { nodes: 3, stores: 3, shards: 2, copies: 3 };
/// The writes are those of `slice`.
const RATES: ArrivalRates = ArrivalRates { searches: 50.0, writes: 1_875.0 };
const ROUNDS_PER_MINUTE: u32 = 6;
const READINGS_PER_MINUTE: u32 = 30;
/// Not the first, which is asked for the status.
const RESTARTED_NODE: usize = 1;

struct LongReportRun<'a> {
    system: &'a Snapdex,
    traffic: Traffic,
    cores: &'a CoreAssignment,
    pin: PinnedSnapshot,
    minute: Duration,
    is_node_away: Cell<bool>,
    writes_ended: CancellationToken,
}

pub fn run(options: &Options, seed: u64, report: &mut BenchmarkReport) -> Result<()> {
    let shape = ClusterTopology { shards: options.shards.unwrap_or(SHAPE.shards), ..SHAPE };
    let cores = CoreAssignment::share_out(&core_assignment::allowed()?, shape.nodes);
    println!("{shape}\n{cores}");
    let system = Arc::new(Snapdex::start(options, shape, &cores)?);
    let catalogue = Catalogue::new(seed, options.rows);
    let minute = options.hold();
    crate::drive(&cores.driver, || system.logs(), async {
        report.add(system.load(&Table::listings(&catalogue)).await?);
        let watch = LongReportRun {
            traffic: Traffic::start(system.clone(), catalogue, seed, minute).await?,
            pin: system.pin().await?,
            system: &system,
            cores: &cores,
            minute,
            is_node_away: Cell::new(false),
            writes_ended: CancellationToken::new(),
        };
        watch.play(options.minutes, report).await
    })
}

impl LongReportRun<'_> {
    async fn play(&self, minutes: u32, report: &mut BenchmarkReport) -> Result<()> {
        let LongReportRun { system, traffic, pin, .. } = self;
        let before = system.read().await?;
        let accounts = FinanceTotals::by_sql(*system, pin).await?;
        let first = system.search_on(0, FINANCE_REPORT, Some(pin)).await?;
        traffic.evidence().record(CheckedAnswerKind::ReportBySql, accounts.check(&first));

        let (writes, reports, readings) =
            tokio::try_join!(self.write(minutes), self.keep_asking(&first), self.keep_reading())?;
        report.add(json!({"minutes": minutes, "writes": writes, "reports": reports}));
        report.add(growth_check::figures(&readings));
        let stopped = traffic.stop().await;
        report.add(json!({"failed_requests": stopped["whole_run"]["failed_requests"]}));
        let orphans = readings.iter().map(|it| it.index.orphaned_side_records).max();
        ensure!(orphans == Some(0), "side records were orphaned");

        println!("the writes have ended");
        self.check_after_cleanup(&first).await?;
        let pinned = system.read().await?;
        system.release(pin).await?;
        wait_until(system, |index| index.pinned_versions == 0).await?;
        system.clean_up().await?;
        system.verify()?;
        let released = system.read().await?;
        report.add(json!({"before": before, "at_the_end": pinned, "released": released}));
        report.add(traffic.evidence().figures());
        Ok(())
    }

    /// Sends the traffic a minute at a time, with a restart between two of them.
    async fn write(&self, minutes: u32) -> Result<Value> {
        let _ends = self.writes_ended.drop_guard_ref();
        let mut commits = 0;
        let mut seconds = 0.0;
        let mut restart = Duration::ZERO;
        for minute in 0..minutes {
            if minute == minutes * 2 / 5 {
                restart = self.traffic.during(RATES, self.restart()).await?;
            }
            let step = self.traffic.step(RATES, self.minute, LatencyGoal::None).await?;
            commits += step.commit_millis.len();
            seconds += step.seconds;
        }
        Ok(json!({
            "commits": commits,
            "commits_per_second": commits as f64 / seconds,
            "seconds_from_restart_to_green": restart.as_secs_f64(),
        }))
    }

    /// Keeps a node away for long enough that the others clean up without it.
    async fn restart(&self) -> Result<Duration> {
        println!("killing a node");
        self.is_node_away.set(true);
        self.system.kill_node(RESTARTED_NODE).await?;
        sleep(self.minute / 3).await;
        let began = Instant::now();
        self.system.restart_node(RESTARTED_NODE, &self.cores.nodes[RESTARTED_NODE]).await?;
        self.is_node_away.set(false);
        println!("the node is back");
        Ok(began.elapsed())
    }

    /// Asks every node for the report. Only the one that is away may fail, and none may differ.
    async fn keep_asking(&self, first: &Bytes) -> Result<Value> {
        let mut rounds = interval(self.minute / ROUNDS_PER_MINUTE);
        let mut took = Vec::new();
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while self.writes_ended.run_until_cancelled(rounds.tick()).await.is_some() {
            for node in 0..SHAPE.nodes {
                let began = Instant::now();
                let was_away = self.is_node_away.get();
                match self.system.search_on(node, FINANCE_REPORT, Some(&self.pin)).await {
                    Err(_) if node == RESTARTED_NODE && (was_away || self.is_node_away.get()) => {}
                    answer => {
                        let answer = answer.context("the report failed")?;
                        took.push(millis(began.elapsed()));
                        self.expect_the_same(answer, first).await?;
                    }
                }
            }
        }
        let took = SortedMeasurements::from_iter(took);
        let median = took.percentile(50);
        let worst = took.percentile(100);
        Ok(json!({"count": took.len(), "p50_ms": median, "worst_ms": worst}))
    }

    async fn keep_reading(&self) -> Result<Vec<ResourceReading>> {
        let mut ticks = interval(self.minute / READINGS_PER_MINUTE);
        let mut readings = Vec::new();
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while self.writes_ended.run_until_cancelled(ticks.tick()).await.is_some() {
            let reading = self.system.read().await?;
            if readings.len() % READINGS_PER_MINUTE as usize == 0 {
                println!("{}", growth_check::line(&reading));
            }
            readings.push(reading);
        }
        Ok(readings)
    }

    /// Has all removed that can be, and holds every node's answer to SQL once more.
    async fn check_after_cleanup(&self, first: &Bytes) -> Result<()> {
        let LongReportRun { system, traffic, pin, .. } = self;
        system.clean_up().await?;
        let accounts = FinanceTotals::by_sql(*system, pin).await?;
        for node in 0..SHAPE.nodes {
            let answer = system.search_on(node, FINANCE_REPORT, Some(pin)).await?;
            traffic.evidence().record(CheckedAnswerKind::ReportBySql, accounts.check(&answer));
            self.expect_the_same(answer, first).await?;
        }
        let fresh = system.search_on(0, FINANCE_REPORT, None).await?;
        ensure!(accounts.check(&fresh).is_err(), "the writes have not changed the report");
        Ok(())
    }

    /// A report is megabytes of JSON, so it is compared on another thread.
    async fn expect_the_same(&self, answer: Bytes, first: &Bytes) -> Result<()> {
        let first = first.clone();
        let compare = move || check::compare(FINANCE_REPORT, &answer, &first);
        self.traffic.evidence().record(CheckedAnswerKind::Report, spawn_blocking(compare).await?);
        Ok(())
    }
}
