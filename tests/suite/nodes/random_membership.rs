//! Random changes to the roster, each with a random fault somewhere in the middle of its moves.
//!
//! `SNAPDEX_SEED` picks the changes and the faults, and `SNAPDEX_ROUNDS` says how many.

use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Result, ensure};
use serde_json::Value;
use snapdex_tests::random::Random;
use snapdex_tests::{Cluster, wait_for};

use self::Fault::{EmptyDisk, OlderDisk, Pause, Remove, Restart, StayAway};
use super::bank::{self, SHARDS, under_traffic};
use super::{each, held, map_leader, node, operate, settled, status_without};

const NODES: usize = 6;
/// So that a node can be replaced while the most are drained.
const MIN_SERVING: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Restart,
    EmptyDisk,
    /// It gets back the folder that it had when it was last struck.
    OlderDisk,
    /// It is paused until it has been replaced.
    Pause,
    /// It is killed, and started again once it has been replaced.
    StayAway,
    /// It is killed and removed, and then joins again with the folder that it had.
    Remove,
}

#[test]
fn changes_and_faults_in_any_order_cost_no_commit_and_no_search() -> Result<()> {
    let (cluster, mut random, rounds) = start()?;
    under_traffic(&cluster, || {
        (0..rounds).try_for_each(|_| {
            let victim = change_something(&cluster, &mut random)?;
            let fault = random.pick(&[Restart, EmptyDisk, OlderDisk, Pause, StayAway, Remove]);
            if let Pause = fault {
                cluster.pause(&victim)?;
                return wait_until_replaced(&cluster, &victim).and(cluster.resume(&victim));
            }
            cluster.kill(&victim)?;
            while_dead(&cluster, &victim, fault)?;
            cluster.restart(&victim)
        })
    })?;
    finish(&cluster)
}

#[test]
fn all_may_restart_at_once_in_the_middle_of_a_move_and_one_lose_its_disk() -> Result<()> {
    let (cluster, mut random, rounds) = start()?;
    for _ in 0..rounds {
        let mut victim = String::new();
        under_traffic(&cluster, || change_something(&cluster, &mut random).map(|v| victim = v))?;
        cluster.kill_all()?;
        while_dead(&cluster, &victim, random.pick(&[Restart, EmptyDisk, OlderDisk, OlderDisk]))?;
        cluster.processes().iter().try_for_each(|process| cluster.restart(&process.name))?;
        at_rest(&cluster)?;
    }
    finish(&cluster)
}

fn start() -> Result<(Cluster, Random, u64)> {
    let number = |name, usual| env::var(name).map_or(Ok(usual), |text| text.parse::<u64>());
    let mut cluster = Cluster::options().stores(1).start()?.forbidding_rebuilds();
    for _ in 3..NODES {
        cluster.spare_node(None).and_then(|spare| cluster.restart(&spare))?;
    }
    bank::open(&cluster)?;
    operate(&cluster, &["settings", "--replace-after", "2s", "--copy-rate", "2MiB"])?;
    Ok((cluster, Random::new(number("SNAPDEX_SEED", 1)?), number("SNAPDEX_ROUNDS", 4)?))
}

fn finish(cluster: &Cluster) -> Result<()> {
    let held = held(&at_rest(cluster)?, "bank");
    ensure!(held.iter().sum::<usize>() as u64 == 3 * SHARDS, "{held:?}");
    cluster.verify("bank")
}

/// Drains a node or undoes that, lets the moves get some way, and names a node to strike.
fn change_something(cluster: &Cluster, random: &mut Random) -> Result<String> {
    let status = at_rest(cluster)?;
    let name = |node: &Value| node["name"].as_str().unwrap_or_default().to_string();
    let all: Vec<_> = each(&status["nodes"]).map(name).collect();
    let is_serving = |name: &String| node(&status, name)["state"] == "serving";
    let drained: Vec<_> = all.iter().filter(|name| !is_serving(name)).cloned().collect();
    let changed = random.pick(if NODES - drained.len() > MIN_SERVING { &all } else { &drained });
    let flag = if is_serving(&changed) { "--no-wait" } else { "--undo" };
    println!("drain {changed} {flag}");
    operate(cluster, &["drain", &changed, flag])?;
    // This is not a wait for anything: it picks the moment at which the fault falls.
    thread::sleep(Duration::from_millis(random.below(1500) as u64));
    let anybody = random.pick(&all);
    Ok(random.pick(&[changed, map_leader(&status)?, anybody]))
}

fn at_rest(cluster: &Cluster) -> Result<Value> {
    wait_for("every node to be back", || {
        let status = settled(cluster, NODES)?;
        ensure!(each(&status["nodes"]).all(|node| node["up"] == true && node["state"] != "away"));
        Ok(status)
    })
}

fn while_dead(cluster: &Cluster, name: &str, fault: Fault) -> Result<()> {
    println!("{name}: {fault:?}");
    let dir = &cluster.process(name)?.dir;
    let old = cluster.dir().join(format!("old-{name}"));
    match fault {
        EmptyDisk => cluster.wipe(name)?,
        OlderDisk if old.exists() => {
            cluster.wipe(name)?;
            fs::rename(&old, dir)?;
        }
        StayAway => wait_until_replaced(cluster, name)?,
        Remove => drop(operate(cluster, &["remove", name])?),
        Restart | OlderDisk | Pause => {}
    }
    if dir.exists() && !old.exists() {
        ensure!(Command::new("cp").arg("-a").args([dir, &old]).status()?.success());
    }
    Ok(())
}

fn wait_until_replaced(cluster: &Cluster, name: &str) -> Result<()> {
    wait_for("a node's replicas to be replaced", || {
        let status = status_without(cluster, name)?;
        ensure!(node(&status, name)["replicas"] == 0, "{status}");
        Ok(())
    })
}
