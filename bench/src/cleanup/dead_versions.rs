//! `dead`: one shard with three dead versions for every two rows, beside the same shard clean.
//!
//! ```text
//!   clean   load ─ build ───────────────────────────── rest ─┬─────────────────┬────────────┬─
//!   dirty   load ───────── pin ─ raise ─ pin ─ lower ─ rest ─┴─ off, release ──┴─ clean up ─┴─
//!                                                         pinned          cleanup off    cleaned
//! ```
//!
//! The price of 25 rows in every 33 is raised by a cent and then lowered again, with a pin before
//! each round. So every dead version is pinned, and the live rows end as they began: the two shards
//! must give the same answer to every fresh search, to the last score. Only the second pin sees
//! other prices, which is how a report that ignored its snapshot would show.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde_json::{Value, json};
use snapdex_larkspur::{Catalogue, FINANCE_REPORT, Random};
use tokio::time::sleep;

use super::cpu_comparison::{CpuComparison, CpuComparisonSide, cpu_seconds, rest};
use super::finance_sql::FinanceTotals;
use crate::check::{self, AnswerChecker, CheckedAnswerKind, SampledAnswers};
use crate::core_assignment::{self, CoreAssignment};
use crate::options::Options;
use crate::report::BenchmarkReport;
use crate::system::{
    ClusterTopology, PinnedSnapshot, ReplicaTotals, Snapdex, SystemUnderTest, Table,
};

const SHAPE: ClusterTopology = ClusterTopology { nodes: 1, stores: 1, shards: 1, copies: 1 };
/// A row is updated if its id, modulo the second, is below the first. Twice that is 50 in 33.
const UPDATED_ROWS: (i64, i64) = (25, 33);
const IDS_PER_UPDATE: i64 = 5_000;
const SESSIONS: usize = 8;
const SEARCHES_PER_BATCH: usize = 25;
const SCANS_PER_SNAPSHOT: usize = 2;
const DISK_READING_INTERVAL: Duration = Duration::from_millis(500);

struct CleanAndDirtyClusters {
    clean: Snapdex,
    dirty: Snapdex,
    catalogue: Catalogue,
    random: Mutex<Random>,
    evidence: AnswerChecker,
    hold: Duration,
    began: Instant,
}

pub fn run(options: &Options, seed: u64, report: &mut BenchmarkReport) -> Result<()> {
    let machine = core_assignment::allowed()?;
    let cores = CoreAssignment::share_out(&machine, SHAPE.nodes);
    println!("twice over, {SHAPE}\n{cores}");
    report.add(json!({"dir": options.dir, "store_dir": options.store_dir}));
    let twins = CleanAndDirtyClusters {
        clean: Snapdex::start(options, SHAPE, &cores)?,
        dirty: Snapdex::start(options, SHAPE, &cores)?,
        catalogue: Catalogue::new(seed, options.rows),
        random: Mutex::new(Random::new(!seed)),
        evidence: AnswerChecker::default(),
        hold: options.hold(),
        began: Instant::now(),
    };
    crate::drive(&cores.driver, || twins.clean.logs() + &twins.dirty.logs(), async {
        // The nodes share their cores when they take turns, but not while both are being filled.
        twins.move_nodes(&machine)?;
        let (clean, (pins, dead)) = tokio::try_join!(twins.make_clean(), twins.make_dirty(report))?;
        report.add(json!({"dead_versions": dead, "clean": clean}));
        let accounts = twins.settle(&pins, report).await?;
        twins.move_nodes(&cores.nodes[0])?;
        twins.measure(&pins, &accounts, dead, report).await
    })
}

impl CleanAndDirtyClusters {
    /// Waits for the dirty node to rest, and has the database work out some answers meanwhile.
    async fn settle(
        &self,
        pins: &[PinnedSnapshot],
        report: &mut BenchmarkReport,
    ) -> Result<Vec<FinanceTotals>> {
        self.say("waiting for the node to rest");
        let samples = self.keep_samples(pins).await?;
        let by_sql = try_join_all(pins.iter().map(|pin| FinanceTotals::by_sql(&self.dirty, pin)));
        let scans = self.evidence.judge(&self.dirty, Duration::ZERO);
        let (settling, accounts, _) = tokio::try_join!(self.rest(), by_sql, scans)?;
        ensure!(accounts[0] != accounts[1], "the two pins see the same prices");
        self.dirty.release(&samples).await?;
        report.add(json!({"seconds_to_rest": settling.as_secs_f64()}));
        Ok(accounts)
    }

    async fn measure(
        &self,
        pins: &[PinnedSnapshot],
        accounts: &[FinanceTotals],
        dead: u64,
        report: &mut BenchmarkReport,
    ) -> Result<()> {
        self.say("searching, with every dead version pinned");
        self.wait_until(|index| index.pinned_versions == dead).await?;
        let (pinned, figures) = self.compare_searches().await?;
        report.add(json!({"pinned": figures}));
        let mut reports = Vec::new();
        for (name, at) in [("report_at_first_pin", 0), ("report_at_second_pin", 1)] {
            let contest = self.compare_reports(&pins[at], [&accounts[0], &accounts[at]]).await?;
            report.add(json!({name: contest.figures()}));
            reports.push(contest.slowdown());
        }

        self.say("searching, with cleanup off and the pins released");
        self.dirty.set_cleanup(false).await?;
        // Until the node has heard of that, it would remove what the pins hold.
        super::wait_until_cleanup_is_off(&self.dirty).await?;
        try_join_all(pins.iter().map(|pin| self.dirty.release(pin))).await?;
        self.wait_until(|index| index.removable_versions == dead).await?;
        self.rest().await?;
        let (off, figures) = self.compare_searches().await?;
        ensure!(self.holdings().await?.dead_versions() == dead, "cleanup ran while it was off");
        report.add(json!({"cleanup_off": figures}));

        self.say("cleaning up");
        report.add(json!({"cleanup": self.clean_up().await?}));
        report.add(json!({"cleaned": self.compare_searches().await?.1}));
        report.add(json!({"cleaned_over_clean": self.compare_sizes().await?}));
        report.add(self.evidence.figures());
        report.add(json!({
            "slowdown": pinned.max(off),
            "report_slowdown": reports.into_iter().fold(0.0, f64::max),
        }));
        Ok(())
    }

    async fn make_clean(&self) -> Result<Value> {
        self.clean.load(&Table::listings(&self.catalogue)).await?;
        rest(&self.clean, self.hold / 2).await?;
        Ok(json!(self.clean.read().await?))
    }

    /// Returns the pins, and the number of dead versions.
    async fn make_dirty(&self, report: &mut BenchmarkReport) -> Result<(Vec<PinnedSnapshot>, u64)> {
        self.dirty.load_through_index(&Table::listings(&self.catalogue)).await?;
        self.say("loaded the shard that is to be dirty");
        report.add(json!({"load_seconds": self.began.elapsed().as_secs_f64()}));
        let began = Instant::now();
        let mut pins = Vec::new();
        let mut dead = 0;
        for cents in [1, -1] {
            pins.push(self.dirty.pin().await?);
            dead += self.change_prices(cents).await?;
            self.say(&format!("made {dead} dead versions"));
        }
        report.add(json!({"update_seconds": began.elapsed().as_secs_f64()}));
        Ok((pins, dead))
    }

    /// Takes the ranges of ids in a random order, so that all segments decay together as they do in
    /// life, and not one after another. Returns the number of rows changed.
    async fn change_prices(&self, cents: i64) -> Result<u64> {
        let mut firsts: Vec<i64> = self.catalogue.ids().step_by(IDS_PER_UPDATE as usize).collect();
        firsts.sort_by_cached_key(|_| self.random.lock().bits());
        let firsts = Mutex::new(firsts);
        let update = async || {
            let session = self.dirty.session().await?;
            let mut changed = 0;
            let next = || firsts.lock().pop();
            while let Some(first) = next() {
                let (last, (updated, among)) = (first + IDS_PER_UPDATE - 1, UPDATED_ROWS);
                let statement = format!(
                    "UPDATE listings SET price = price + ({cents}) \
                     WHERE id BETWEEN {first} AND {last} AND id % {among} < {updated}"
                );
                changed += session.execute(&statement, &[]).await?;
            }
            anyhow::Ok(changed)
        };
        Ok(try_join_all((0..SESSIONS).map(|_| update())).await?.into_iter().sum())
    }

    /// Keeps some answers for scans, fresh and at the second pin. Returns the pin of the fresh ones.
    async fn keep_samples(&self, pins: &[PinnedSnapshot]) -> Result<PinnedSnapshot> {
        let now = self.dirty.pin().await?;
        for (kind, pin) in [(CheckedAnswerKind::Fresh, &now), (CheckedAnswerKind::Pinned, &pins[1])]
        {
            for body in self.searches(SCANS_PER_SNAPSHOT) {
                let at = (kind == CheckedAnswerKind::Pinned).then_some(pin);
                let answers = vec![self.dirty.search_on(0, &body, at).await?];
                self.evidence.keep(SampledAnswers { kind, pin: pin.clone(), body, answers });
            }
        }
        Ok(now)
    }

    /// Returns the slowdown of fresh searches, and its figures.
    async fn compare_searches(&self) -> Result<(f64, Value)> {
        let sides =
            [&self.clean, &self.dirty].map(|system| CpuComparisonSide { system, pin: None });
        let mut matches = 0;
        let mut searches = 0;
        let judge = |body: &str, [clean, dirty]: [&Bytes; 2]| {
            self.evidence.record(CheckedAnswerKind::Twin, check::compare(body, dirty, clean));
            matches += check::total(clean).unwrap_or(0);
            searches += 1;
        };
        let draw = || self.searches(SEARCHES_PER_BATCH);
        let contest = CpuComparison::hold(sides, self.hold * 2 / 3, draw, judge).await?;
        self.say(&format!("fresh searches take {:.3} times the CPU", contest.slowdown()));
        let mut figures = contest.figures();
        figures["matches_mean"] = (matches / searches).into();
        figures["dirty"] = json!(self.dirty.read().await?);
        Ok((contest.slowdown(), figures))
    }

    /// The report at `pin`, against the report on the clean shard.
    async fn compare_reports(
        &self,
        pin: &PinnedSnapshot,
        expected: [&FinanceTotals; 2],
    ) -> Result<CpuComparison> {
        let now = self.clean.pin().await?;
        let sides = [(&self.clean, &now), (&self.dirty, pin)];
        let sides = sides.map(|(system, pin)| CpuComparisonSide { system, pin: Some(pin) });
        let judge = |_: &str, answers: [&Bytes; 2]| {
            for (accounts, answer) in expected.iter().zip(answers) {
                self.evidence.record(CheckedAnswerKind::ReportBySql, accounts.check(answer));
            }
        };
        let contest =
            CpuComparison::hold(sides, self.hold / 3, || vec![FINANCE_REPORT.into()], judge);
        let contest = contest.await?;
        self.say(&format!("a report at a pin takes {:.3} times the CPU", contest.slowdown()));
        self.clean.release(&now).await?;
        Ok(contest)
    }

    /// Lets cleanup do what it thinks worth doing, and then asks for the rest.
    async fn clean_up(&self) -> Result<Value> {
        let (cpu_before, before) = (cpu_seconds(&self.dirty)?, self.dirty.read().await?);
        let mut peak_mib = before.node.disk_mib;
        let watching = async {
            loop {
                sleep(DISK_READING_INTERVAL).await;
                peak_mib = peak_mib.max(self.dirty.node_disk_mib());
            }
        };
        let cleaning = async {
            let began = Instant::now();
            self.dirty.set_cleanup(true).await?;
            let dead = before.index.dead_versions();
            self.wait_until(|index| index.dead_versions() * 10 <= dead).await?;
            let most_seconds = began.elapsed().as_secs_f64();
            self.rest().await?;
            let left = self.holdings().await?.dead_versions();
            let asked = Instant::now();
            self.dirty.clean_up().await?;
            anyhow::Ok(json!({
                "seconds_to_remove_nine_tenths": most_seconds,
                "versions_left_at_rest": left,
                "seconds_to_remove_those_on_request": asked.elapsed().as_secs_f64(),
            }))
        };
        let mut figures =
            tokio::select! { figures = cleaning => figures?, () = watching => json!({}) };
        self.rest().await?;
        let after = self.dirty.read().await?;
        let ReplicaTotals { side_records, .. } = after.index;
        ensure!(after.index.dead_versions() + side_records == 0, "cleanup left {:?}", after.index);
        figures["node_cpu_seconds"] = (cpu_seconds(&self.dirty)? - cpu_before).into();
        figures["node_disk_mib"] =
            json!({"before": before.node.disk_mib, "peak": peak_mib, "after": after.node.disk_mib});
        Ok(figures)
    }

    async fn compare_sizes(&self) -> Result<Value> {
        let (clean, dirty) = (self.clean.read().await?, self.dirty.read().await?);
        Ok(json!({
            "index_disk": dirty.index.disk_bytes as f64 / clean.index.disk_bytes as f64,
            "node_disk": dirty.node.disk_mib / clean.node.disk_mib,
            "node_memory": dirty.node.memory_mib / clean.node.memory_mib,
            "node_heap": dirty.node.heap_mib / clean.node.heap_mib,
            "store_memory": dirty.store.memory_mib / clean.store.memory_mib,
            "store_disk": dirty.store.disk_mib / clean.store.disk_mib,
        }))
    }

    /// A replica calls itself at rest after two ticks of 10 s, and half a minute is three.
    async fn rest(&self) -> Result<Duration> {
        rest(&self.dirty, self.hold / 2).await
    }

    fn move_nodes(&self, cores: &[usize]) -> Result<()> {
        self.clean.move_nodes(cores).and(self.dirty.move_nodes(cores))
    }

    async fn wait_until(&self, is_done: impl Fn(&ReplicaTotals) -> bool) -> Result<()> {
        super::wait_until(&self.dirty, is_done).await
    }

    async fn holdings(&self) -> Result<ReplicaTotals> {
        Ok(self.dirty.read().await?.index)
    }

    fn searches(&self, count: usize) -> Vec<String> {
        (0..count).map(|_| self.catalogue.search(&mut self.random.lock()).body).collect()
    }

    fn say(&self, what: &str) {
        println!("{:4} s: {what}", self.began.elapsed().as_secs());
    }
}
