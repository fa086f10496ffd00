//! A node keeps within its `--memory`, and its merges within its disk.

use std::fs::{self, File};
use std::io::{self, Read};
use std::process::Command;
use std::thread;

use anyhow::{Context, Result, ensure};
use nix::sys::statvfs::statvfs;
use snapdex_tests::{Cluster, wait_for};

use crate::hostile::{LARGE_SEARCH, peak_memory_mib};

#[test]
fn a_node_stays_within_its_memory_while_clients_ask_for_gigabytes() -> Result<()> {
    const MEMORY_MIB: u64 = 320;
    let options = Cluster::options().nodes(1).stores(1).demo(200_000);
    let cluster = options.env("SNAPDEX_MEMORY", &MEMORY_MIB.to_string()).start()?;
    let searches = format!("{{}}\n{LARGE_SEARCH}\n").repeat(1000);
    let ask = || cluster.http(0).post("/listings/_msearch?timeout=2m", &searches);
    thread::scope(|scope| {
        let clients = [(); 4].map(|()| scope.spawn(ask));
        cluster.sql()?.run("UPDATE listings SET stock = stock + 1")?;
        clients.into_iter().try_for_each(|client| {
            // Either the whole request is refused, or most of its searches are.
            ensure!(client.join().unwrap()?.text.contains("--memory"), "nothing was refused");
            Ok(())
        })
    })?;
    wait_for("room for a large search", || cluster.http(0).search("listings", LARGE_SEARCH))?;
    let peak_mib = peak_memory_mib(&cluster)?;
    ensure!(peak_mib <= MEMORY_MIB, "the node took {peak_mib} MiB");
    Ok(())
}

#[test]
fn the_limit_on_a_response_holds_for_a_whole_msearch() -> Result<()> {
    let options = Cluster::options().nodes(1).stores(1).demo(10_000);
    let cluster = options.env("SNAPDEX_MEMORY", "16000").start()?;
    let searches = format!("{{}}\n{LARGE_SEARCH}\n").repeat(1000);
    let response = cluster.http(0).post("/listings/_msearch?timeout=2m", &searches)?;
    ensure!(
        response.status == 400 && response.text.contains("fewer searches"),
        "{}",
        response.status
    );
    let peak_mib = peak_memory_mib(&cluster)?;
    ensure!(peak_mib < 1024, "the node took {peak_mib} MiB");
    Ok(())
}

/// Every shard is told to rewrite its segment at once, and the disk has room for only one of them.
#[test]
fn merges_that_do_not_fit_the_disk_together_take_turns() -> Result<()> {
    const SHARDS: u64 = 6;
    const DISK_MIB: u64 = 400;
    /// Half of the reserve, which is a twentieth of the disk.
    const KEPT_BYTES: u64 = (DISK_MIB << 20) / 40;
    let cluster = Cluster::options().stores(1).env("SNAPDEX_CORES", "24").start()?;
    let node = cluster.process("node-3")?;
    cluster.kill(&node.name)?;
    let mount = format!(r#"mount -t tmpfs -o size={DISK_MIB}m,mode=700 none "$0" && exec "$@""#);
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &mount]).arg(&node.dir);
    let pid_file = cluster.dir().join("small-disk-pid");
    let record_pid = format!(r#"echo $$ > {} && exec "$@""#, pid_file.display());
    cluster.spawn(&node.name, command.args(["sh", "-c", &record_pid, "sh"]).args(&node.command))?;
    cluster.wait_for_green()?;
    // The mount can be reached only through the process that has it.
    let pid = fs::read_to_string(pid_file)?;
    let disk = format!("/proc/{}/root{}", pid.trim(), node.dir.display());

    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE notes (id bigint PRIMARY KEY, note text)")?;
    sql.run(&format!(
        r#"SELECT snapdex.create_index('notes', '{{"settings": {{"number_of_shards": {SHARDS}}},
            "mappings": {{"properties": {{"note": {{"type": "text"}}}}}}}}')"#
    ))?;
    for id in 0..1200 {
        // It has no words to index, and hardly compresses.
        let marks = b"!#$%&()*+-/<=>?@[]^`{|}~";
        let note = (0..60_000).map(|_| char::from(marks[rand::random_range(0..marks.len())]));
        sql.run(&format!("INSERT INTO notes VALUES ({id}, '{}')", String::from_iter(note)))?;
    }
    let http = cluster.http(2);
    let total = |metric: &str| -> Result<u64> {
        let text = http.get("/metrics")?.text;
        let lines = text.lines().filter(|line| line.starts_with(metric));
        lines.map(|line| Ok(line.rsplit(' ').next().context("no value")?.parse::<u64>()?)).sum()
    };
    wait_for("the shards to be sealed and merged", || {
        ensure!(cluster.command(&["cleanup"])?.status.success());
        ensure!(total("snapdex_busy_merge_slots")? == 0 && total("snapdex_segments{")? >= SHARDS);
        Ok(())
    })?;

    let wanted_bytes = KEPT_BYTES + total("snapdex_disk_bytes{")? / SHARDS * 2;
    let space = statvfs(disk.as_str())?;
    let ballast_bytes = space.blocks_available() * space.fragment_size() - wanted_bytes;
    io::copy(
        &mut io::repeat(1).take(ballast_bytes),
        &mut File::create(format!("{disk}/ballast"))?,
    )?;
    sql.run("DELETE FROM notes WHERE id % 41 = 0")?;
    wait_for("the dead versions to be removed", || {
        ensure!(cluster.command(&["cleanup"])?.status.success());
        ensure!(total("snapdex_dead_versions{")? == 0 && total("snapdex_live_versions{")? == 1170);
        Ok(())
    })?;
    let log = cluster.log(&node.name)?;
    ensure!(!log.contains("No space left"), "{log}");
    Ok(())
}
