//! `failover`: `slice` at 60% of its peak, while one process after another fails.
//!
//! ```text
//!   peak ─► six times: ( fault ─► 10 s, measured ─► heal ─► green ─► 5 s ) ─► persistent faults ─► samples
//! ```
//!
//! The node is one that leads a shard, and the store is the leader. Searches that fail are counted
//! all the way through, and so are the checks of answers.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use async_trait::async_trait;
use serde_json::{Map, Value, json};
use snapdex_tests::Role;
use tokio::time::sleep;

use super::slice::{NodeShareScenario, WRITES_PER_SECOND, find_peak};
use super::{ScenarioContext, ScenarioScript, persistent_faults};
use crate::options::Options;
use crate::report::BenchmarkReport;
use crate::system::{ClusterTopology, Fault, FaultInjectingCluster};
use crate::traffic::{ArrivalRates, LatencyGoal};

const SHARE_OF_PEAK: f64 = 0.6;
/// The fault comes once requests are in flight.
const LEAD_IN: Duration = Duration::from_millis(200);
/// Long enough for an election, however short the hold.
const MIN_OUTAGE: Duration = Duration::from_secs(3);
const COMMIT_PAUSE_LIMIT_MILLIS: f64 = 2_000.0;

pub(super) const VICTIMS: [(Role, &str, f64); 2] =
    [(Role::Node, "node", 500.0), (Role::Store, "store_leader", 2_000.0)];
pub(super) const FAULTS: [(Fault, &str); 3] =
    [(Fault::Killed, "killed"), (Fault::Paused, "paused"), (Fault::CutOff, "cut_off")];

pub struct FailoverScenario;

#[async_trait(?Send)]
impl ScenarioScript for FailoverScenario {
    fn shape(&self, options: &Options) -> ClusterTopology {
        NodeShareScenario.shape(options)
    }

    async fn play(&self, run: &ScenarioContext, report: &mut BenchmarkReport) -> Result<()> {
        let system = run.traffic.system().fallible().context("failover runs only on Snapdex")?;
        system.watch_nodes();
        run.wait_until_idle().await?;
        let searches = match run.fixed_rate {
            Some(rate) => rate.into(),
            None => {
                let peak = find_peak(run, "with_writes", WRITES_PER_SECOND, report).await?;
                peak.searches * SHARE_OF_PEAK
            }
        };
        let rates = ArrivalRates { searches, writes: WRITES_PER_SECOND };
        run.traffic.begin_part("faults");
        // Seeking a peak overloads the cluster on purpose.
        let failed_before = system.failed_searches();
        let mut faults = Map::new();
        for (role, victim, p99_limit_millis) in VICTIMS {
            for (fault, name) in FAULTS {
                run.traffic.step(rates, run.hold / 12, LatencyGoal::None).await?;
                println!("{victim} {name}");
                let figures = ride_out(run, system, rates, (role, fault), p99_limit_millis).await?;
                faults.insert(format!("{victim}_{name}"), figures);
            }
        }
        let failed_searches = system.failed_searches() - failed_before;
        let lasting_faults = persistent_faults::endure_all(run, system, rates).await?;
        let failed_before = system.failed_searches();
        run.sample(rates).await?;
        let failed_searches = failed_searches + system.failed_searches() - failed_before;
        let mut all = faults.values().chain(lasting_faults.values());
        let is_met = failed_searches == 0 && all.all(|each| each["met"] == true);
        report.add(json!({
            "failed_searches": failed_searches,
            "target_met": is_met,
            "searches_per_second": searches,
            "faults": faults,
            "lasting_faults": lasting_faults,
        }));
        Ok(())
    }
}

pub(super) async fn ride_out(
    run: &ScenarioContext,
    system: &FaultInjectingCluster,
    rates: ArrivalRates,
    (role, fault): (Role, Fault),
    p99_limit_millis: f64,
) -> Result<Value> {
    let victim = system.victim(role).await?;
    let failed_before = system.failed_searches();
    let length = (run.hold / 6).max(MIN_OUTAGE);
    let hurting = async {
        sleep(LEAD_IN).await;
        system.hurt(&victim, fault).await
    };
    let (step, ()) = tokio::try_join!(run.traffic.step(rates, length, LatencyGoal::None), hurting)?;
    let healing = async {
        system.expect_missed(&victim).await?;
        let began = Instant::now();
        system.heal(&victim, fault).await.map(|()| began.elapsed())
    };
    let healed_in = run.traffic.during(rates, healing).await?;
    let failed = system.failed_searches() - failed_before;
    let p99 = step.search_millis.percentile(99);
    let is_timely =
        p99 <= p99_limit_millis && step.commit_pause_millis <= COMMIT_PAUSE_LIMIT_MILLIS;
    Ok(json!({
        "met": failed == 0 && is_timely && step.is_whole,
        "failed_searches": failed,
        "search_p99_ms": p99,
        "search_worst_ms": step.search_millis.percentile(100),
        "commit_pause_ms": step.commit_pause_millis,
        "commit_worst_ms": step.commit_millis.percentile(100),
        "failed_requests": step.failures,
        "seconds_to_full_strength": healed_in.as_secs_f64(),
    }))
}
