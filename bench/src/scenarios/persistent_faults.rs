//! The second half of `failover`: faults that last, and that the cluster must work around by itself.
//!
//! ```text
//!   normal, measured ─► fault ─► the time allowed ─► afterwards, measured ─► heal ─► green
//! ```

use std::time::Duration;

use anyhow::Result;
use serde_json::{Map, Value, json};
use snapdex_tests::Role;
use tokio::time::sleep;

use super::ScenarioContext;
use crate::system::{Fault, FaultInjectingCluster};
use crate::traffic::{ArrivalRates, LatencyGoal, PerSecondStats};

/// Each fault, with the seconds that the cluster has to get over it.
const FAULTS: [(Role, Fault, &str, u64); 9] = [
    (Role::Node, Fault::PartlyCutOff, "node_cut_from_database", 3),
    (Role::Store, Fault::PartlyCutOff, "store_leader_cut_from_nodes", 3),
    (Role::Node, Fault::SlowLinks, "node_slow_links", 15),
    (Role::Node, Fault::SlowDisk, "node_slow_disk", 15),
    (Role::Store, Fault::SlowLinks, "store_leader_slow_links", 15),
    (Role::Store, Fault::SlowDisk, "store_leader_slow_disk", 15),
    (Role::Node, Fault::DownAndAnotherRestarts, "node_down_and_another_restarts", 15),
    (Role::Store, Fault::DownAndAnotherRestarts, "store_down_and_another_restarts", 15),
    (Role::Node, Fault::TwoDisksLost, "two_disks_lost", 15),
];
/// Afterwards, commit p99 may be this many times what it was before a member turned slow.
const SLOWDOWN_LIMIT: f64 = 2.0;

/// Causes each fault in turn, and returns the figures by its name.
pub(super) async fn endure_all(
    run: &ScenarioContext,
    system: &FaultInjectingCluster,
    rates: ArrivalRates,
) -> Result<Map<String, Value>> {
    let mut figures = Map::new();
    for (role, fault, name, allowed_seconds) in FAULTS {
        if role == Role::Node || system.has_standby_stores() {
            println!("{name}");
            // A quick look, such as a test takes, does not wait for the whole time.
            let allowed_seconds = allowed_seconds.min(run.hold.as_secs().div_ceil(4));
            figures.insert(
                name.into(),
                endure(run, system, rates, (role, fault), allowed_seconds).await?,
            );
        }
    }
    Ok(figures)
}

async fn endure(
    run: &ScenarioContext,
    system: &FaultInjectingCluster,
    rates: ArrivalRates,
    (role, fault): (Role, Fault),
    allowed_seconds: u64,
) -> Result<Value> {
    let allowed = Duration::from_secs(allowed_seconds);
    let measured = Duration::from_secs(run.hold.as_secs().div_ceil(6));
    let normal = run.traffic.step(rates, measured, LatencyGoal::None).await?;
    let normal_p99 = PerSecondStats::sum(&normal.timeline.0).commits.millis(990);
    let victim = system.victim(role).await?;
    let failed_before = system.failed_searches();
    system.stop_metering();
    // The first of two failures comes before the clock starts.
    if matches!(fault, Fault::DownAndAnotherRestarts) {
        run.traffic.during(rates, system.kill_and_wait_for_pledges(&victim)).await?;
    }

    let hurting = async {
        let (hurt, ()) = tokio::join!(system.hurt(&victim, fault), sleep(allowed));
        hurt.and(system.status_without(&victim).await)
    };
    let (step, settled) =
        tokio::try_join!(run.traffic.step(rates, allowed + measured, LatencyGoal::None), hurting)?;
    let status = system.status_without(&victim).await?;
    run.traffic.during(rates, system.heal(&victim, fault)).await?;

    let after = PerSecondStats::sum(step.timeline.0.iter().skip(allowed_seconds as usize));
    let p99 = after.commits.millis(990);
    let elections = total_terms(&status).saturating_sub(total_terms(&settled));
    let is_slowness = matches!(fault, Fault::SlowLinks | Fault::SlowDisk);
    let is_timely = match is_slowness {
        true => p99 <= SLOWDOWN_LIMIT * normal_p99,
        false => step.commit_pause_millis <= allowed.as_millis() as f64,
    };
    // After lost disks, leadership rightly returns to the preferred replica once that is refilled.
    let is_steady = elections == 0 || matches!(fault, Fault::TwoDisksLost);
    let problems = status["problems"].as_array().into_iter().flatten();
    Ok(json!({
        "met": step.is_whole && is_timely && is_steady && after.failed_writes == 0,
        "commit_pause_ms": step.commit_pause_millis,
        "normal_commit_p99_ms": normal_p99,
        "commit_p99_ms_afterwards": p99,
        "commit_p99_ms_each_second": step.timeline.0.iter().map(|it| it.commits.millis(990)).collect::<Vec<_>>(),
        "failed_writes_afterwards": after.failed_writes,
        "elections_afterwards": elections,
        "failed_searches": system.failed_searches() - failed_before,
        "health": status["health"],
        "problems": problems.map(|problem| &problem["message"]).collect::<Vec<_>>(),
    }))
}

/// The sum of the terms of the database and of every shard, which each election raises.
fn total_terms(status: &Value) -> u64 {
    fn each(array: &Value) -> impl Iterator<Item = &Value> {
        array.as_array().into_iter().flatten()
    }
    let database = each(&status["stores"]).filter_map(|it| it["group"]["term"].as_u64()).max();
    let shards = each(&status["indexes"]).flat_map(|index| each(&index["shards"])).map(|shard| {
        each(&shard["replicas"]).filter_map(|it| it["report"]["group"]["term"].as_u64()).max()
    });
    shards.chain([database]).flatten().sum()
}
