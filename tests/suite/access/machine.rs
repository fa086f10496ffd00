//! What `dev` leaves within reach of the machine's other users.

use std::fs::{self, Permissions};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use snapdex_protocol::Secret;
use snapdex_tests::{Cluster, Signal, Sql, binary, secret, sqlstate, wait_for};

use super::clients::expect_password;
use super::members::walk_peer_ports;
use crate::command_line::printed;
use crate::sample_table;

fn expect_private(dir: &Path, names: &[&str]) -> Result<()> {
    for name in names {
        let mode = fs::metadata(dir.join(name))?.permissions().mode();
        ensure!(mode & 0o077 == 0, "the mode of {name} is {mode:o}");
    }
    Ok(())
}

fn manifest(cluster: &Cluster) -> Result<Value> {
    Ok(serde_json::from_slice(&fs::read(cluster.dir().join("cluster.json"))?)?)
}

#[test]
fn dev_makes_a_secret_and_keeps_it_and_the_rows_from_other_users() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 1)?;
    let before = manifest(&cluster)?;
    cluster.signal_dev(Signal::SIGTERM)?;
    fs::remove_file(cluster.secret_file())?;
    fs::set_permissions(cluster.dir().join("node-1"), Permissions::from_mode(0o755))?;
    cluster.restart_all()?;
    expect_private(cluster.dir(), &["secret", "cluster.json", "logs", "node-1", "store-1"])?;
    cluster.verify("shop")?;

    let now = manifest(&cluster)?;
    assert_ne!(now["keys"], before["keys"]);
    let printed_keys: Value = serde_json::from_str(&printed(cluster.command(&["keys"])?)?)?;
    assert_eq!(printed_keys["keys"], now["keys"]);

    let mut shown = format!("{}{}", cluster.status()?, now["processes"]);
    for log in fs::read_dir(cluster.dir().join("logs"))? {
        shown += &fs::read_to_string(log?.path())?;
    }
    let secret = fs::read_to_string(now["secret_file"].as_str().context("it is not named")?)?;
    let credentials = [&now["keys"]["search"], &now["keys"]["admin"], &now["sql_password"]];
    for hidden in credentials.map(|it| it.as_str().unwrap()).into_iter().chain([&*secret]) {
        assert!(!shown.contains(hidden));
    }
    Ok(())
}

#[test]
fn postgres_and_its_nodes_ask_for_credentials_and_stop_with_the_terminal() -> Result<()> {
    // A test runner that ignores SIGHUP would pass that on to `dev`.
    let _handler = tokio::runtime::Runtime::new()?.block_on(async {
        tokio::signal::unix::signal(tokio::signal::unix::SignalKind::hangup())
    })?;
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    expect_password(&cluster)?;
    walk_peer_ports(&cluster)?;
    assert_eq!(cluster.http(0).with_headers(&[]).get("/shop/_search")?.status, 401);
    expect_private(cluster.dir(), &["pgpass", "search-header", "store-1/secret", "store-1/data"])?;

    assert!(cluster.signal_dev(Signal::SIGHUP)?.success());
    assert!(cluster.processes().iter().all(|process| !process.is_alive()));
    Ok(())
}

#[test]
fn a_postgres_that_trusted_everybody_or_had_another_secret_gets_the_password() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let data = cluster.dir().join("store-1/data");
    cluster.sql()?.run("ALTER ROLE postgres PASSWORD NULL")?;
    cluster.signal_dev(Signal::SIGTERM)?;
    fs::write(data.join("pg_hba.conf"), "host all all all trust\n")?;
    fs::remove_file(data.join("snapdex-password"))?;
    cluster.restart_all()?;
    expect_password(&cluster)?;

    cluster.signal_dev(Signal::SIGTERM)?;
    Secret::create(&cluster.secret_file())?;
    cluster.restart_all()?;
    let refusal = Sql::connect(&cluster.connection_string()).err();
    assert_eq!(sqlstate(&refusal.context("the old password was accepted")?), Some("28P01"));
    Ok(())
}

#[test]
fn the_relay_says_what_is_wrong_with_its_secret_file_and_waits_for_a_good_one() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let file = cluster.dir().join("store-1/secret");
    fs::set_permissions(&file, Permissions::from_mode(0o644))?;
    cluster.kill_child(cluster.relay_pid()?)?;
    let refusal = cluster.sql()?.run("SELECT snapdex.snapshot()").unwrap_err();
    assert!(format!("{refusal:#}").contains("chmod 600"), "{refusal:#}");

    fs::set_permissions(&file, Permissions::from_mode(0o600))?;
    wait_for("the relay", || cluster.sql()?.run("SELECT snapdex.snapshot()")).map(drop)
}

#[test]
fn a_build_that_others_could_have_written_is_not_loaded() -> Result<()> {
    let shared = tempfile::tempdir()?;
    let at = |name: &str| shared.path().join(name);
    for folder in ["download", "extension"] {
        fs::create_dir(at(folder))?;
    }
    // A program that this process had open for writing could not be run while a thread forks.
    printed(Command::new("cp").arg(binary()).arg(at("download/snapdex")).output()?)?;
    for file in ["extension/snapdex.so", "extension/snapdex.control"] {
        fs::write(at(file), "planted")?;
    }
    // Only root can give a folder away.
    std::os::unix::fs::chown(at("extension"), Some(2), None)
        .or_else(|_| fs::set_permissions(at("extension"), Permissions::from_mode(0o777)))?;
    secret().save(&at("secret"))?;

    // The server's port is taken, so it ends as soon as its folder is prepared.
    let taken = TcpListener::bind("127.0.0.1:0")?;
    let flags = format!(
        "store --postgres --name=s --dir=s --sql={} --cluster=c --secret-file=secret \
         --nodes=a=127.0.0.1:1 --stores=s=127.0.0.1:2",
        taken.local_addr()?
    );
    let mut store = Command::new(at("download/snapdex"));
    store.args(flags.split(' ')).current_dir(&shared);
    let output = store.env_remove("SNAPDEX_EXTENSION").output()?;
    ensure!(!at("s/extension").exists(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
