//! `wide`: many small nodes on one machine, to show what grows with their number.
//!
//! ```text
//!   idle ─► searches ─► beside a slow node ─► beside reports ─► writes ─► faults ─► samples
//! ```
//!
//! The nodes share the machine's cores, so the rates are fixed and low, and it is the costs that are
//! compared from one `--nodes` to another. There are as many shards to a node as in the target. What
//! an idle cluster uses is taken off the cost of a search or a commit.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use async_trait::async_trait;
use serde_json::{Map, Value, json};
use snapdex_larkspur::FINANCE_REPORT;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::failover::{FAULTS, VICTIMS, ride_out};
use super::{ScenarioContext, ScenarioScript};
use crate::core_assignment::{pin_process, pin_this_thread};
use crate::options::Options;
use crate::percentiles::{SortedMeasurements, millis};
use crate::report::BenchmarkReport;
use crate::system::{ClusterTopology, Fault, FaultInjectingCluster, NodeCounters, SystemUnderTest};
use crate::traffic::{ArrivalRates, LatencyGoal, LoadStepResult};
use crate::usage;

const SEARCHES_PER_SECOND: u32 = 200;
const WRITES_PER_SECOND: f64 = 500.0;
const SPINNERS: usize = 16;

pub struct ManyNodesScenario;

/// The cluster's running totals.
struct ClusterCounterReading {
    at: Instant,
    counters: NodeCounters,
    node_cpu_seconds: f64,
    cpu_seconds_by_node: Vec<f64>,
    store_cpu_seconds: f64,
}

/// The readings at either end of some time.
struct MeasuredInterval([ClusterCounterReading; 2]);

#[async_trait(?Send)]
impl ScenarioScript for ManyNodesScenario {
    fn shape(&self, &Options { nodes, .. }: &Options) -> ClusterTopology {
        ClusterTopology {
            nodes: nodes.into(),
            stores: 3,
            shards: shards_for(nodes.into()),
            copies: 3,
        }
    }

    fn begins_with_pins(&self) -> bool {
        false
    }

    async fn at_rest(&self, system: &dyn SystemUnderTest, hold: Duration) -> Result<Value> {
        let fallible = system.fallible().context("wide runs only on Snapdex")?;
        let idle = quietest(system, hold).await?;
        let nodes = system.processes()?.nodes.len() as f64;
        Ok(json!({"upkeep": upkeep(fallible).await?, "idle": {
            "cores_busy_at_each_node": idle.rate(|it| it.node_cpu_seconds) / nodes,
            "messages_per_second_at_each_node": idle.rate(|it| it.counters.peer_messages) / nodes,
            "bytes_per_second_at_each_node": idle.rate(|it| it.counters.peer_bytes) / nodes,
            "store_cores_busy": idle.rate(|it| it.store_cpu_seconds),
        }}))
    }

    async fn play(&self, run: &ScenarioContext, report: &mut BenchmarkReport) -> Result<()> {
        let system = run.traffic.system().fallible().context("wide runs only on Snapdex")?;
        let searches = run.fixed_rate.unwrap_or(SEARCHES_PER_SECOND).into();
        let both = ArrivalRates { searches, writes: WRITES_PER_SECOND };
        let searches_alone = ArrivalRates { writes: 0.0, ..both };
        run.traffic.begin_part("warm_up");
        run.traffic.step(searches_alone, run.hold / 6, LatencyGoal::None).await?;

        let (searching, step) = measure(run, "searches", searches_alone).await?;
        let (quiet, ()) = MeasuredInterval::of(system, sleep(run.hold / 6)).await?;
        report.add(json!({"searches": searching.of_a_search(&step, &quiet)}));
        let slowed = beside_a_slow_node(run, searches_alone).await?;
        report.add(json!({"searches_beside_a_slow_node": slowed}));
        let reporting = beside_reports(run, searches_alone).await?;
        report.add(json!({"searches_beside_reports": reporting}));
        let (writing, step) =
            measure(run, "writes", ArrivalRates { searches: 0.0, ..both }).await?;
        report.add(json!({
            "writes": writing.costs(&step.commit_millis, &quiet),
            "feed_messages_per_second_at_each_node": step.used.feed_messages / step.seconds,
            "each_node": what_each_node_holds(system)?,
        }));
        run.traffic.start_pinning().await?;
        report.add(fail_over(run, system, both).await?);
        run.sample(both).await
    }
}

fn shards_for(nodes: usize) -> u16 {
    (nodes * 3).div_ceil(2) as u16
}

/// Waits out the merges that follow a build, until the nodes' use of the cores stops falling.
async fn quietest(system: &dyn SystemUnderTest, hold: Duration) -> Result<MeasuredInterval> {
    let mut before = f64::INFINITY;
    loop {
        let (period, ()) = MeasuredInterval::of(system, sleep(hold / 6)).await?;
        let cores = period.rate(|it| it.node_cpu_seconds);
        if cores >= 0.8 * std::mem::replace(&mut before, cores) {
            return Ok(period);
        }
    }
}

/// Searches while the finance report is asked for again and again.
async fn beside_reports(run: &ScenarioContext, rates: ArrivalRates) -> Result<Value> {
    let mut report_millis = Vec::new();
    let reporting = async {
        loop {
            let began = Instant::now();
            run.traffic.system().search(FINANCE_REPORT, None).await?;
            report_millis.push(millis(began.elapsed()));
        }
    };
    let (_, LoadStepResult { search_millis, .. }) = tokio::select! {
        measured = measure(run, "reports", rates) => measured?,
        failed = reporting => return failed,
    };
    Ok(json!({
        "p50_ms": search_millis.percentile(50),
        "p99_ms": search_millis.percentile(99),
        "report_p50_ms": SortedMeasurements::from_iter(report_millis).percentile(50),
    }))
}

/// Searches while one node has a single core, and shares that with threads that only spin.
async fn beside_a_slow_node(run: &ScenarioContext, rates: ArrivalRates) -> Result<Value> {
    let victim = *run.traffic.system().processes()?.nodes.last().context("there are no nodes")?;
    let all = &run.cores.driver;
    let spinning = CancellationToken::new();
    let (core, _stop) = ([all[all.len() - 1]], spinning.clone().drop_guard());
    for spinning in vec![spinning; SPINNERS] {
        std::thread::spawn(
            move || {
                while pin_this_thread(&core).is_ok() && !spinning.is_cancelled() {}
            },
        );
    }
    pin_process(victim, &core)?;
    let (period, LoadStepResult { search_millis, .. }) = measure(run, "slow_node", rates).await?;
    pin_process(victim, all)?;
    Ok(json!({
        "p50_ms": search_millis.percentile(50),
        "p99_ms": search_millis.percentile(99),
        "hedges_per_second": period.rate(|it| it.counters.hedges),
    }))
}

async fn measure(
    run: &ScenarioContext,
    part: &'static str,
    rates: ArrivalRates,
) -> Result<(MeasuredInterval, LoadStepResult)> {
    run.traffic.begin_part(part);
    let step = run.traffic.step(rates, run.hold / 3, LatencyGoal::None);
    let (period, step) = MeasuredInterval::of(run.traffic.system(), step).await?;
    Ok((period, step?))
}

impl ClusterCounterReading {
    async fn of(system: &dyn SystemUnderTest) -> Result<ClusterCounterReading> {
        let counters = system.counters().await?;
        let processes = system.processes()?;
        let cpu = |pids: Vec<u32>| pids.into_iter().map(usage::exact_cpu_seconds);
        let cpu_seconds_by_node = cpu(processes.nodes).collect::<Result<Vec<_>>>()?;
        Ok(ClusterCounterReading {
            at: Instant::now(),
            counters,
            node_cpu_seconds: cpu_seconds_by_node.iter().sum(),
            cpu_seconds_by_node,
            store_cpu_seconds: cpu(processes.stores).sum::<Result<_>>()?,
        })
    }
}

impl MeasuredInterval {
    async fn of<T>(
        system: &dyn SystemUnderTest,
        work: impl Future<Output = T>,
    ) -> Result<(MeasuredInterval, T)> {
        let before = ClusterCounterReading::of(system).await?;
        let done = work.await;
        Ok((MeasuredInterval([before, ClusterCounterReading::of(system).await?]), done))
    }

    fn seconds(&self) -> f64 {
        (self.0[1].at - self.0[0].at).as_secs_f64()
    }

    /// How fast a total rose.
    fn rate(&self, total: fn(&ClusterCounterReading) -> f64) -> f64 {
        (total(&self.0[1]) - total(&self.0[0])) / self.seconds()
    }

    /// How much further it rose than it does when all is `quiet`, for each of some requests.
    fn each(
        &self,
        total: fn(&ClusterCounterReading) -> f64,
        millis: &SortedMeasurements,
        quiet: &MeasuredInterval,
    ) -> f64 {
        (self.rate(total) - quiet.rate(total)) * self.seconds() / millis.len() as f64
    }

    /// How many times the mean the busiest node used.
    fn unevenness(&self) -> f64 {
        let [before, after] = [0, 1].map(|end| &self.0[end].cpu_seconds_by_node);
        let used = || after.iter().zip(before).map(|(after, before)| after - before);
        used().fold(0.0, f64::max) * after.len() as f64 / used().sum::<f64>()
    }

    /// What the whole cluster spent on each request.
    fn costs(&self, millis: &SortedMeasurements, quiet: &MeasuredInterval) -> Value {
        let each = |total| self.each(total, millis, quiet);
        json!({
            "node_cpu_ms": 1000.0 * each(|it| it.node_cpu_seconds),
            "store_cpu_ms": 1000.0 * each(|it| it.store_cpu_seconds),
            "messages": each(|it| it.counters.peer_messages),
            "bytes": each(|it| it.counters.peer_bytes),
            "busiest_node_over_mean": self.unevenness(),
            "p50_ms": millis.percentile(50),
            "p99_ms": millis.percentile(99),
        })
    }

    fn of_a_search(&self, step: &LoadStepResult, quiet: &MeasuredInterval) -> Value {
        let each = |total| self.each(total, &step.search_millis, quiet);
        let mut figures = self.costs(&step.search_millis, quiet);
        figures["rounds"] = each(|it| it.counters.rounds).into();
        figures["shares_asked"] = each(|it| it.counters.shares).into();
        figures["hedges"] = each(|it| it.counters.hedges).into();
        let hits = self.rate(|it| it.counters.cache_hits);
        figures["cached_share"] = (hits / (hits + self.rate(|it| it.counters.cache_misses))).into();
        figures
    }
}

fn what_each_node_holds(system: &FaultInjectingCluster) -> Result<Value> {
    let pids = system.processes()?.nodes;
    let mean = |figure: fn(u32) -> Result<usize>| {
        anyhow::Ok(pids.iter().copied().map(figure).sum::<Result<usize>>()? / pids.len())
    };
    Ok(json!({
        "threads": mean(usage::threads)?,
        "sockets": mean(usage::sockets)?,
        "heap_mib": mean(|pid| Ok(usage::resident_bytes(pid)?[1] as usize >> 20))?,
    }))
}

/// What an operator's questions cost, and making an index that has nothing to build.
async fn upkeep(system: &FaultInjectingCluster) -> Result<Value> {
    let mut figures = json!({"map_bytes": system.map_bytes()?});
    for (name, path) in [("health", "/_cluster/health"), ("status", "/_status")] {
        let began = Instant::now();
        let size_bytes = system.get(path).await?.len();
        figures[name] = json!({"ms": millis(began.elapsed()), "bytes": size_bytes});
    }
    let session = system.session().await?;
    let shards = shards_for(system.processes()?.nodes.len());
    let index = json!({"settings": {"number_of_shards": shards},
        "mappings": {"properties": {"n": {"type": "long"}}}});
    session.batch_execute("CREATE TABLE empty (id bigint PRIMARY KEY, n bigint)").await?;
    let began = Instant::now();
    session.batch_execute(&format!("SELECT snapdex.create_index('empty', '{index}')")).await?;
    figures["empty_index_ms"] = millis(began.elapsed()).into();
    session.batch_execute("DROP TABLE empty").await?;
    Ok(figures)
}

async fn fail_over(
    run: &ScenarioContext,
    system: &FaultInjectingCluster,
    rates: ArrivalRates,
) -> Result<Value> {
    run.traffic.begin_part("faults");
    system.greet_nodes();
    let failed_before = system.failed_searches();
    let mut faults = Map::new();
    for (role, victim, p99_limit_millis) in VICTIMS {
        for (fault, name) in FAULTS.into_iter().filter(|it| !matches!(it.0, Fault::CutOff)) {
            println!("{victim} {name}");
            let figures = ride_out(run, system, rates, (role, fault), p99_limit_millis).await?;
            faults.insert(format!("{victim}_{name}"), figures);
        }
    }
    Ok(json!({"failed_searches": system.failed_searches() - failed_before, "faults": faults}))
}
