//! A disk that is full or failing stops acknowledgements, and nothing else.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use snapdex_tests::{Cluster, DiskBehavior, FaultShim, wait_for};

use crate::sample_table::{self, expect_prices, expect_state, reprice, wait_for_disk};

const UPDATE: &str = "UPDATE shop SET price = 0";

#[test]
fn nodes_that_cannot_write_acknowledge_nothing_and_come_back_by_themselves() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().stores(1)).start()?.forbidding_rebuilds();
    let mut sql = sample_table::create(&cluster, 2)?;
    let pids = || cluster.nodes().iter().map(|node| node.pid()).collect::<Result<Vec<_>>>();
    let pids_before = pids()?;

    machines.set_disk("node-1", DiskBehavior::Full)?;
    reprice(&cluster, 1)?;
    wait_for_disk(&cluster, "node-1", "failed")?;
    expect_prices(&cluster.http(0), 1)?;
    let health = cluster.http(0).get("/_cluster/health")?.ok()?;
    ensure!(health["status"] != "green" && health["disk_problems"][0].is_string(), "{health}");
    ensure!(cluster.http(0).get("/metrics")?.text.contains("snapdex_disk_failed 1"));

    // What this one writes is there to be read back, and is still not durable.
    machines.set_disk("node-2", DiskBehavior::SyncFails)?;
    expect_state(sql.run(UPDATE), "57014")?;
    (0..3).try_for_each(|node| expect_prices(&cluster.http(node), 1))?;

    ["node-1", "node-2"]
        .iter()
        .try_for_each(|name| machines.set_disk(name, DiskBehavior::Sound))?;
    cluster.wait_for_green()?;
    reprice(&cluster, 2)?;
    (0..3).try_for_each(|node| expect_prices(&cluster.http(node), 2))?;
    assert_eq!(pids()?, pids_before);
    wait_for("a restarted node to have no file of its log open twice", || {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", pids_before[0]))?.flatten();
        let mut files = Vec::from_iter(descriptors.flat_map(|it| fs::read_link(it.path())));
        let has = |file: &std::path::Path, text: &str| file.to_string_lossy().contains(text);
        files.retain(|file| has(file, ".raftlog") || has(file, ".rewrite"));
        files.sort();
        ensure!(!files.iter().any(|file| has(file, "(deleted)")), "{files:?}");
        ensure!(!files.is_empty() && files.is_sorted_by(|a, b| a < b), "{files:?}");
        Ok(())
    })
}

#[test]
fn a_node_ends_on_sigterm_although_it_restarts_itself_meanwhile() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().nodes(1).stores(1)).start()?;
    let node = cluster.process("node-1")?;
    let mut sql = sample_table::create(&cluster, 0)?;
    wait_for("a bookmark", || Ok(node.dir.join("feed-cursor").metadata()?))?;
    // Opening a pipe blocks, so the node's last save takes until it is given up.
    wait_for("a pipe", || {
        ensure!(Command::new("mkfifo").arg(node.dir.join("feed-cursor.new")).status()?.success());
        Ok(())
    })?;
    machines.set_disk("node-1", DiskBehavior::SyncFails)?;
    sql.run(&format!("BEGIN; {UPDATE}"))?;
    wait_for_disk(&cluster, "node-1", "failed")?;

    let pid = node.pid()?;
    kill(Pid::from_raw(pid), Signal::SIGTERM)?;
    machines.set_disk("node-1", DiskBehavior::Sound)?;
    // Its folder is no evidence, since a restart unlocks that too.
    wait_for("the node to end", || {
        let status = fs::read_to_string(format!("/proc/{pid}/status"));
        ensure!(status.ok().is_none_or(|status| status.contains("zombie")), "it is still running");
        Ok(())
    })
}

#[test]
fn stores_that_cannot_write_give_up_the_lead_and_lose_nothing() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().nodes(1)).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 0)?;

    let first = cluster.store_leader()?;
    machines.set_disk(&first, DiskBehavior::SyncFails)?;
    reprice(&cluster, 1)?;
    wait_for_disk(&cluster, &first, "failed")?;
    let second = cluster.store_leader()?;
    assert_ne!(first, second);

    let mut sql = cluster.sql()?;
    machines.set_disk(&second, DiskBehavior::Full)?;
    ensure!(sql.run("UPDATE shop SET price = id + 2").is_err(), "one store acknowledged alone");

    // A process that starts on a full disk stays up, to say so.
    cluster.kill(&second)?;
    let command = &cluster.process(&second)?.command;
    cluster.spawn(&second, std::process::Command::new(&command[0]).args(&command[1..]))?;
    wait_for_disk(&cluster, &second, "failed")?;

    [&first, &second].iter().try_for_each(|name| machines.set_disk(name, DiskBehavior::Sound))?;
    cluster.wait_for_green()?;
    let raised = cluster.sql()?.value("SELECT price - id FROM shop WHERE id = 1")?.parse()?;
    ensure!(raised == 1 || raised == 2, "an acknowledged commit was lost");
    expect_prices(&cluster.http(0), raised)
}

#[test]
fn the_reserve_is_kept_for_searching_and_for_making_room() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options()).start()?.forbidding_rebuilds();
    sample_table::create(&cluster, 2)?.run("CREATE TABLE other (id bigint PRIMARY KEY)")?;
    cluster.sql()?.run("INSERT INTO other VALUES (1), (2)")?;

    // The others go on without one store that is short of room.
    let leader = cluster.store_leader()?;
    machines.set_disk(&leader, DiskBehavior::Low)?;
    wait_for("another leader", || {
        ensure!(cluster.store_leader()? != leader);
        Ok(())
    })?;
    reprice(&cluster, 1)?;

    let names = || cluster.processes().iter().map(|process| &process.name);
    names().try_for_each(|name| machines.set_disk(name, DiskBehavior::Low))?;
    names().try_for_each(|name| wait_for_disk(&cluster, name, "low"))?;
    let upsert = "INSERT INTO other VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1";
    wait_for("a refusal", || expect_state(cluster.sql()?.run(upsert), "53100"))?;
    expect_prices(&cluster.http(0), 1)?;
    cluster.sql()?.run("DELETE FROM other; SELECT snapdex.drop_index('shop')")?;
    wait_for("the index's files to go", || {
        for node in cluster.nodes() {
            ensure!(std::fs::read_dir(node.dir.join("shards"))?.count() == 0, "{}", node.name);
        }
        Ok(())
    })?;

    names().try_for_each(|name| machines.set_disk(name, DiskBehavior::Sound))?;
    wait_for("a commit", || cluster.sql()?.run(upsert))?;
    cluster.wait_for_green()
}

/// The reserve is 50 MiB, of which a checkpoint may not touch the last 25.
#[test]
fn a_store_keeps_room_for_the_checkpoint_that_frees_its_space() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster =
        machines.host(Cluster::options().nodes(1).stores(1)).start()?.forbidding_rebuilds();
    let checkpoint = cluster.process("store-1")?.dir.join("checkpoint");
    let wait_for_size = |mebibytes: std::ops::Range<u64>| {
        wait_for("a checkpoint", || {
            ensure!(cluster.command(&["cleanup"])?.status.success());
            ensure!(mebibytes.contains(&(checkpoint.metadata()?.len() >> 20)));
            Ok(())
        })
    };
    let mut sql = cluster.sql()?;
    let note = "x".repeat(100_000);
    sql.run("CREATE TABLE notes (id bigint PRIMARY KEY, note text)")?;
    sql.run(&format!("INSERT INTO notes SELECT n, '{note}' FROM generate_series(1, 100) n"))?;
    wait_for_size(9..11)?;
    machines.set_free("store-1", 55)?;
    wait_for_disk(&cluster, "store-1", "low")?;

    machines.set_free("store-1", 25)?;
    sql.run("DELETE FROM notes WHERE id > 50")?;
    wait_for("an attempt that is given up", || {
        ensure!(cluster.command(&["cleanup"])?.status.success());
        ensure!(cluster.logs().contains("no room for a checkpoint"));
        Ok(())
    })?;
    wait_for_disk(&cluster, "store-1", "low")?;
    machines.set_free("store-1", 40)?;
    wait_for_size(4..6)
}
