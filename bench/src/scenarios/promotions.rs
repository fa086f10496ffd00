//! `failover --postgres`: searches and the write mix, while one standby after another is promoted.
//!
//! ```text
//!   load ─► shut down, promote ─► verify ─► lose a second of WAL, kill, promote ─► verify
//! ```
//!
//! Times are from the call of `pg_promote`, so they include PostgreSQL's own part.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use snapdex_larkspur::Catalogue;
use snapdex_larkspur::table::NAME;
use snapdex_tests::{Cluster, Process, wait_for};
use tokio::task::spawn_blocking;

use super::slice::{NodeShareScenario, WRITES_PER_SECOND};
use super::{ScenarioScript, wait_until_idle};
use crate::core_assignment::{self, CoreAssignment};
use crate::options::Options;
use crate::report::BenchmarkReport;
use crate::system::{ClusterTopology, Snapdex, SystemUnderTest, Table};
use crate::traffic::{ArrivalRates, LatencyGoal, Traffic};

/// Each promotion's name, how much it loses, and the seconds within which service must resume.
const PROMOTIONS: [(&str, Duration, f64); 2] =
    [("planned", Duration::ZERO, 2.0), ("with_loss", Duration::from_secs(1), 5.0)];
const SEARCHES_PER_SECOND: u32 = 100;

pub fn run(options: &Options, seed: u64, report: &mut BenchmarkReport) -> Result<()> {
    let shape = NodeShareScenario.shape(options);
    let shape =
        ClusterTopology { stores: 1, shards: options.shards.unwrap_or(shape.shards), ..shape };
    let cores = CoreAssignment::share_out(&core_assignment::allowed()?, shape.nodes);
    println!("{shape}\n{cores}");
    let system = Arc::new(Snapdex::start(options, shape, &cores)?);
    let catalogue = Catalogue::new(seed, options.rows);
    let searches = options.rate.unwrap_or(SEARCHES_PER_SECOND).into();
    let rates = ArrivalRates { searches, writes: WRITES_PER_SECOND };
    crate::drive(&cores.driver, || system.logs(), async {
        report.add(system.load(&Table::listings(&catalogue)).await?);
        wait_until_idle(&*system, options.hold()).await?;
        let traffic = Traffic::start(system.clone(), catalogue, seed, options.hold()).await?;
        let mut is_met = true;
        let mut wrong = 0;
        for (number, (name, loss, limit_seconds)) in PROMOTIONS.into_iter().enumerate() {
            traffic.begin_part(name);
            let before = traffic.step(rates, options.hold() / 3, LatencyGoal::None).await?;
            let cluster = system.cluster();
            let promoting = spawn_blocking(move || promote(&cluster, number, loss));
            let mut figures = traffic.during(rates, async { promoting.await? }).await?;
            figures["commit_p50_ms_before"] = before.commit_millis.percentile(50).into();
            is_met &= figures["search_seconds"].as_f64() <= Some(limit_seconds);
            report.add(json!({name: figures}));

            let cluster = system.cluster();
            if let Err(difference) = spawn_blocking(move || cluster.verify(NAME)).await? {
                eprintln!("{difference:#}");
                wrong += 1;
            }
        }
        traffic.stop().await;
        let rebuilds = system.cluster().automatic_rebuilds().len();
        report.add(json!({
            "target_met": is_met && rebuilds == 0,
            "rebuilds": rebuilds,
            "checked": PROMOTIONS.len(),
            "wrong": wrong,
        }));
        Ok(())
    })
}

/// Replaces the store with this number by the next.
fn promote(cluster: &Cluster, number: usize, loss: Duration) -> Result<Value> {
    let [old, new] = [number, number + 1].map(|at| cluster.stores()[at]);
    wait_until_ready(cluster, new)?;
    let mut sql = cluster.sql_on(&new.name)?;
    if loss.is_zero() {
        kill(Pid::from_raw(old.pid()?), Signal::SIGINT)?;
        old.wait_until_gone()?;
    } else {
        sql.run("ALTER SYSTEM SET primary_conninfo = ''")?;
        sql.run("SELECT pg_reload_conf()")?;
        std::thread::sleep(loss);
        kill(Pid::from_raw(old.pid()?), Signal::SIGQUIT)?;
    }

    let began = Instant::now();
    let seconds = || began.elapsed().as_secs_f64();
    sql.run("SELECT pg_promote(wait => false)")?;
    wait_for("the promotion", || {
        ensure!(sql.value("SELECT pg_is_in_recovery()")? == "f");
        Ok(())
    })?;
    let postgres_seconds = seconds();
    let write = format!(
        "UPDATE {NAME} SET stock = (stock + 1) % 10 WHERE id = (SELECT min(id) FROM {NAME})"
    );
    wait_for("a commit", || sql.run(&write))?;
    let commit_seconds = seconds();
    for node in 0..cluster.nodes().len() {
        wait_for("a search", || cluster.http(node).get(&format!("/{NAME}/_count"))?.ok())?;
    }
    let search_seconds = seconds();

    let lost_commits = wait_for("the lost commits to be counted", || {
        let failover = &cluster.status()?["replication"]["last_failover"];
        ensure!(failover["is_complete"] == true, "{failover}");
        Ok(failover["lost_commits"].clone())
    })?;
    Ok(json!({
        "postgres_seconds": postgres_seconds,
        "commit_seconds": commit_seconds,
        "search_seconds": search_seconds,
        "lost_commits": lost_commits,
    }))
}

fn wait_until_ready(cluster: &Cluster, standby: &Process) -> Result<()> {
    let address = format!("127.0.0.1:{}", standby.peer_port()?);
    wait_for("the standby to catch up", || {
        let standbys = &cluster.status()?["replication"]["standbys"];
        let is_ready = |it: &Value| {
            it["address"] == address && it["can_take_over"] == true && it["lag_seconds"] == 0
        };
        ensure!(standbys.as_array().is_some_and(|each| each.iter().any(is_ready)), "{standbys}");
        Ok(())
    })
}
