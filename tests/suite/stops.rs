//! Stopping members with signals, as a rolling restart and a container's runtime do.

use std::net::TcpStream;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use snapdex_tests::{Cluster, wait_for};

use crate::nodes::bank::{self, under_traffic};
use crate::sample_table;

/// How many groups a member has begun to lead, and how many it has stopped leading.
fn changes_of_leadership(cluster: &Cluster, name: &str) -> Result<(usize, usize)> {
    let log = cluster.log(name)?;
    Ok((log.matches(": leading group").count(), log.matches("no longer leading group").count()))
}

#[test]
fn a_rolling_restart_hands_over_leadership_and_fails_no_request() -> Result<()> {
    let options = Cluster::options().env("RUST_LOG", "info,snapdex_consensus::driver=debug");
    let cluster = options.start()?.forbidding_rebuilds();
    bank::open(&cluster)?;
    let restart = |name: &str| {
        cluster.wait_for_green()?;
        cluster.terminate(name)?;
        let (begun, ended) = changes_of_leadership(&cluster, name)?;
        ensure!(begun == ended, "{name} still led {} groups", begun - ended);
        cluster.restart(name).map(|()| begun)
    };
    under_traffic(&cluster, || {
        let led = ["node-1", "node-2", "node-3"].into_iter().map(restart).sum::<Result<usize>>()?;
        ensure!(led as u64 > bank::SHARDS);
        Ok(())
    })?;
    ensure!(restart(&cluster.store_leader()?)? > 0);
    Ok(())
}

#[test]
fn a_node_that_is_stopping_refuses_connections_and_answers_what_it_has_begun() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    let node = cluster.process("node-1")?;
    cluster.pause("store-1")?;
    let client = cluster.http(0);
    let search = thread::spawn(move || client.get("/shop/_search?timeout=1h"));
    wait_for("the search to wait for the database", || {
        let listed = cluster.http(0).get("/_tasks?group_by=none")?.ok()?;
        ensure!(listed["tasks"][0]["status"]["phase"] == "snapshot");
        Ok(())
    })?;
    kill(Pid::from_raw(node.pid()?), Signal::SIGTERM)?;
    wait_for("the port to close", || TcpStream::connect(&node.address).err().context("open"))?;
    cluster.resume("store-1")?;
    assert_eq!(sample_table::total(&search.join().unwrap()?.ok()?), sample_table::ROWS);
    node.wait_until_gone()
}

/// Linux gives the first process of a PID namespace only the signals that it handles.
#[test]
fn a_containers_first_process_ends_on_sigterm_and_sigint() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    for process in cluster.processes() {
        cluster.kill(&process.name)?;
        for signal in [Signal::SIGTERM, Signal::SIGINT] {
            let runtime_pid = cluster.dir().join("runtime-pid");
            let script = r#"echo $$ >"$0"; exec unshare --map-root-user --pid --fork "$@""#;
            let mut runtime = std::process::Command::new("sh");
            runtime.args(["-c", script]).arg(&runtime_pid).args(&process.command);
            cluster.spawn(&process.name, &mut runtime)?;
            wait_for("its port to open", || Ok(TcpStream::connect(&process.address)?))?;
            let pid: i32 = fs::read_to_string(runtime_pid)?.trim().parse()?;
            let first = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"))?;
            kill(Pid::from_raw(first.trim().parse()?), signal)?;
            process.wait_until_gone()?;
        }
    }
    Ok(())
}
