//! Members that come back at other addresses, and addresses that pass to other members.

mod adoption;
mod nodes;
mod stores;
mod strays;

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_tests::{Cluster, Process, Sql, sql_password, wait_for};

use crate::map_histories::{copy, restart};
use crate::sample_table::{expect_prices, expect_state};

/// What is added to a port to get one that no process uses.
const MOVED_PORTS: u16 = 20;
const STORES: [&str; 3] = ["store-1", "store-2", "store-3"];

/// Nothing shows that a node has tried every database that it might follow, so it is watched for this long.
const WATCH: Duration = Duration::from_secs(4);

/// Changes a store's address in the commands of the processes that `is_told` selects by name.
pub fn move_store(
    cluster: &mut Cluster,
    store: &str,
    is_told: impl Fn(&str) -> bool,
) -> Result<()> {
    let port = cluster.process(store)?.peer_port()?;
    let old = format!("127.0.0.1:{port}");
    let new = format!("127.0.0.1:{}", port + MOVED_PORTS);
    let told = cluster.processes_mut().iter_mut().filter(|process| is_told(&process.name));
    told.flat_map(|process| &mut process.command).for_each(|word| *word = word.replace(&old, &new));
    Ok(())
}

/// Moves the stores one at a time, and tells no node.
fn move_stores(cluster: &mut Cluster) -> Result<()> {
    for store in STORES {
        cluster.wait_for_green()?;
        move_store(cluster, store, |name| name.starts_with("store"))?;
        restart(cluster, &[store], |_| Ok(()))?;
    }
    cluster.wait_for_green()
}

fn set_flag(cluster: &mut Cluster, name: &str, flag: &str, value: &str) -> Result<()> {
    let process = cluster.processes_mut().iter_mut().find(|process| process.name == name);
    process.context("there is no such process")?.set_flag(flag, value)
}

pub fn peer_address(process: &Process) -> Result<String> {
    Ok(format!("127.0.0.1:{}", process.peer_port()?))
}

/// Copies each store's folder while it restarts. The backups have the stores' present addresses for
/// their peers, and others for SQL.
fn back_up_stores(cluster: &Cluster) -> Result<Vec<Process>> {
    let mut backups: Vec<_> = cluster.stores().into_iter().cloned().collect();
    for backup in &mut backups {
        cluster.wait_for_green()?;
        let dir = cluster.dir().join(format!("backup-{}", backup.name));
        restart(cluster, &[&backup.name], |_| copy(&backup.dir, &dir))?;
        let (host, port) = backup.address.split_once(':').context("an address has a port")?;
        let sql = format!("{host}:{}", port.parse::<u16>()? + MOVED_PORTS);
        backup.set_flag("--dir", &dir.to_string_lossy())?;
        backup.set_flag("--sql", &sql)?;
        backup.dir = dir;
        backup.address = sql;
    }
    cluster.wait_for_green()?;
    Ok(backups)
}

fn start_backups(cluster: &Cluster, backups: &[Process]) -> Result<()> {
    backups.iter().try_for_each(|backup| {
        let name = format!("backup-{}", backup.name);
        cluster.spawn(&name, Command::new(&backup.command[0]).args(&backup.command[1..]))
    })
}

/// A session on whichever of these stores leads, once one does.
fn connect(stores: &[Process]) -> Result<Sql> {
    let (hosts, ports): (Vec<_>, Vec<_>) =
        stores.iter().filter_map(|store| store.address.split_once(':')).unzip();
    let (hosts, ports) = (hosts.join(","), ports.join(","));
    let login = format!("host={hosts} port={ports} user=postgres password={}", sql_password());
    wait_for("the other database to take a session", || Sql::connect(&login))
}

/// Checks that these stores can neither write to the indexed table nor build an index.
fn expect_no_say(strays: &[Process]) -> Result<()> {
    for statement in ["UPDATE shop SET price = 0", "SELECT snapdex.rebuild_index('shop')"] {
        wait_for("a refusal", || {
            let outcome = connect(strays)?.run(statement);
            assert!(outcome.is_err(), "a stray database has done: {statement}");
            expect_state(outcome, "57014")
        })?;
    }
    Ok(())
}

/// Checks that the node with this number refuses to search, or has every price `raised`.
fn expect_no_other_answer(cluster: &Cluster, node: usize, raised: u64) -> Result<()> {
    wait_for("the node to serve", || cluster.http(node).get("/_status"))?;
    let start = Instant::now();
    while start.elapsed() < WATCH {
        match cluster.http(node).get("/shop/_count?timeout=1s")? {
            reply if reply.status == 200 => drop(expect_prices(&cluster.http(node), raised)),
            reply => ensure!(reply.status == 503, "{}", reply.text),
        }
    }
    Ok(())
}

/// Has the cluster follow the database that has this store.
pub fn adopt(cluster: &Cluster, store: &Process, flags: &[&str]) -> Result<()> {
    let address = peer_address(store)?;
    wait_for("the adoption", || {
        let output = cluster.command(&[&["adopt", &address], flags].concat())?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    })
}

/// Waits until the map that `name` has saved has every store at its present address.
fn wait_for_saved_moves(cluster: &Cluster, name: &str) -> Result<()> {
    wait_for("a member to save the moves", || {
        let holder = NodeDiscovery::known_map(&cluster.process(name)?.dir).record.holder;
        let seats = holder.context("no epoch has been granted")?.seats;
        for store in cluster.stores() {
            let address = peer_address(store)?;
            ensure!(seats.iter().any(|seat| seat.member.address == address), "{seats:?}");
        }
        Ok(())
    })
}

fn expect_listed_at(cluster: &Cluster, stores: &[Process]) -> Result<()> {
    wait_for("the status to have the stores' addresses", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        for (number, store) in stores.iter().enumerate() {
            let address = peer_address(store)?;
            ensure!(status["stores"][number]["address"] == address, "{status}");
        }
        Ok(())
    })
}

fn join(cluster: &mut Cluster) -> Result<String> {
    let name = cluster.spare_node(None)?;
    cluster.restart(&name)?;
    wait_until_listed(cluster, &name)?;
    Ok(name)
}

fn wait_until_listed(cluster: &Cluster, name: &str) -> Result<()> {
    wait_for("a node to be up", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        ensure!(nodes.any(|node| node["name"] == name && node["up"] == true), "{status}");
        Ok(())
    })
}
