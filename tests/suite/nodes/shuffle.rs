//! Random changes to the roster, each with a random fault somewhere in the middle of its moves.
//!
//! `SNAPDEX_SEED` picks the changes and the faults, and `SNAPDEX_ROUNDS` says how many.

use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use snapdex_tests::{Cluster, wait_for};

use super::bank::{self, SHARDS, under_traffic};
use super::{each, held, map_leader, node, operate, settled, status_without};

const NODES: usize = 6;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Restart,
    EmptyDisk,
    OlderDisk,
    Pause,
    /// It is killed, and started again once it has been given up.
    StayAway,
    /// It is killed and removed, and then joins again with the folder that it had.
    Remove,
}

#[test]
fn changes_and_faults_in_any_order_cost_no_commit_and_no_search() -> Result<()> {
    let number = |name, usual| env::var(name).map_or(Ok(usual), |text| text.parse::<u64>());
    let mut random = StdRng::seed_from_u64(number("SNAPDEX_SEED", 1)?);
    let mut cluster = Cluster::options().stores(1).start()?;
    for _ in 3..NODES {
        cluster.spare_node(None).and_then(|spare| cluster.restart(&spare))?;
    }
    bank::open(&cluster)?;
    operate(&cluster, &["settings", "--replace-after", "2s", "--copy-rate", "2MiB"])?;
    let names: Vec<_> = cluster.nodes().iter().map(|node| node.name.as_str()).collect();
    let rounds = number("SNAPDEX_ROUNDS", 5)?;
    under_traffic(&cluster, || {
        for round in 0..rounds {
            let status = at_rest(&cluster)?;
            let name = *names.choose(&mut random).expect("there are nodes");
            let serving = each(&status["nodes"]).filter(|node| node["state"] == "serving");
            let (first, drains) = match each(&status["nodes"]).find(|n| n["state"] != "serving") {
                Some(drained) if serving.count() == 4 => (drained["name"].as_str(), false),
                _ => (None, node(&status, name)["state"] == "serving"),
            };
            let changed = first.unwrap_or(name);
            operate(&cluster, &["drain", changed, if drains { "--no-wait" } else { "--undo" }])?;

            let (leader, other) = (map_leader(&status)?, names.choose(&mut random).copied());
            let victim = [changed, &leader, other.unwrap_or(name)][random.random_range(0..3)];
            use Fault::*;
            let fault = [Restart, EmptyDisk, OlderDisk, Pause, StayAway, Remove];
            let fault = fault[random.random_range(0..fault.len())];
            println!("round {round}: {changed} drains: {drains}; {victim}: {fault:?}");
            // This is not a wait for anything: it picks the moment at which the fault falls.
            thread::sleep(Duration::from_millis(random.random_range(0..1500)));
            inflict(&cluster, victim, fault)?;
        }
        let held = held(&at_rest(&cluster)?, "bank");
        ensure!(held.iter().sum::<usize>() as u64 == 3 * SHARDS, "{held:?}");
        Ok(())
    })?;
    cluster.verify("bank")
}

fn at_rest(cluster: &Cluster) -> Result<serde_json::Value> {
    wait_for("every node to be back", || {
        let status = settled(cluster, NODES)?;
        ensure!(each(&status["nodes"]).all(|node| node["up"] == true && node["state"] != "away"));
        Ok(status)
    })
}

/// Strikes a node, and brings it back. The older disk is the one that it had when last struck.
fn inflict(cluster: &Cluster, name: &str, fault: Fault) -> Result<()> {
    let (dir, old) = (&cluster.process(name)?.dir, cluster.dir().join(format!("old-{name}")));
    if let Fault::Pause = fault {
        cluster.pause(name)?;
        wait_until_replaced(cluster, name)?;
        return cluster.resume(name);
    }
    cluster.kill(name)?;
    match fault {
        Fault::EmptyDisk => cluster.wipe(name)?,
        Fault::OlderDisk if old.exists() => {
            cluster.wipe(name)?;
            fs::rename(&old, dir)?;
        }
        Fault::StayAway => wait_until_replaced(cluster, name)?,
        Fault::Remove => drop(operate(cluster, &["remove", name])?),
        Fault::Restart | Fault::OlderDisk | Fault::Pause => {}
    }
    if dir.exists() && !old.exists() {
        ensure!(Command::new("cp").arg("-a").args([dir, &old]).status()?.success());
    }
    cluster.restart(name)
}

fn wait_until_replaced(cluster: &Cluster, name: &str) -> Result<()> {
    wait_for("a node's replicas to be replaced", || {
        let status = status_without(cluster, name)?;
        ensure!(node(&status, name)["replicas"] == 0, "{status}");
        Ok(())
    })
}
