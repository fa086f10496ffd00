//! Scoped keys and the operator's settings come back with a backup, since nothing can compute them.

use std::fs;
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, Http, pg_config, sql_password, wait_for};

use super::scoped_keys::issue;
use crate::command_line::printed;
use crate::sample_table;

const SERVER: &str = "store-1";

/// A cluster with a backup, the holder of a key in it, and the holder of one that was revoked before.
fn backed_up() -> Result<(Cluster, Http, Http)> {
    let cluster = Cluster::options().postgres().start()?;
    sample_table::create(&cluster, 2)?;
    let admin = cluster.http(0);
    printed(cluster.command(&["settings", "--replace-after", "1h"])?)?;
    let revoked = issue(&admin, "old", json!({"indexes": ["shop"]}))?;
    let holder = issue(&admin, "shop", json!({"indexes": ["shop"]}))?;
    admin.request("DELETE", "/_keys/old?timeout=60s", "")?.ok()?;
    let mut backup = Command::new(format!("{}/pg_basebackup", pg_config("--bindir")));
    backup.args(["--checkpoint=fast", "--no-sync", "--dbname", &cluster.connection_string()]);
    backup.arg("--pgdata").arg(cluster.dir().join("backup"));
    printed(backup.env("PGPASSWORD", sql_password()).output()?)?;
    Ok((cluster, holder, revoked))
}

/// It leaves the server stopped.
fn empty_the_nodes(cluster: &Cluster) -> Result<()> {
    cluster.processes().iter().try_for_each(|it| cluster.kill(&it.name))?;
    cluster.nodes().iter().try_for_each(|it| cluster.wipe(&it.name))?;
    cluster.nodes().iter().try_for_each(|it| cluster.restart(&it.name))
}

/// The server must have stopped.
fn restore(cluster: &Cluster) -> Result<()> {
    let data = cluster.process(SERVER)?.dir.join("data");
    fs::remove_dir_all(&data)?;
    ensure!(
        Command::new("cp")
            .arg("-a")
            .arg(cluster.dir().join("backup"))
            .arg(data)
            .status()?
            .success()
    );
    cluster.restart(SERVER)?;
    wait_for("a rebuild", || cluster.sql()?.run("SELECT snapdex.rebuild_index('shop')")).map(drop)
}

fn expect_restored(cluster: &Cluster, holder: &Http, revoked: &Http) -> Result<()> {
    wait_for("the key to work", || holder.search("shop", "{}"))?;
    assert_eq!(revoked.get("/shop/_count")?.status, 401);
    assert_eq!(cluster.http(0).get("/_placement")?.ok()?["replace_after_seconds"], 3600);
    Ok(())
}

#[test]
fn new_nodes_take_the_keys_and_settings_of_a_restored_server() -> Result<()> {
    let (cluster, holder, revoked) = backed_up()?;
    empty_the_nodes(&cluster)?;
    restore(&cluster)?;
    expect_restored(&cluster, &holder, &revoked)
}

#[test]
fn so_do_nodes_that_were_set_up_before_the_restore_but_no_revocation_is_undone() -> Result<()> {
    let (cluster, holder, revoked) = backed_up()?;
    empty_the_nodes(&cluster)?;
    cluster.wipe(SERVER)?;
    cluster.restart(SERVER)?;
    cluster.wait_for_green()?;
    cluster.kill(SERVER)?;
    restore(&cluster)?;
    expect_restored(&cluster, &holder, &revoked)?;

    cluster.http(0).request("DELETE", "/_keys/shop?timeout=60s", "")?.ok()?;
    cluster.kill(SERVER)?;
    restore(&cluster)?;
    assert_eq!(holder.get("/shop/_count")?.status, 401);
    Ok(())
}
