//! The loss of the connector, the server and nodes.

use std::process::Command;

use snapdex_tests::promises::copy_folder;
use snapdex_tests::{Ports, Process};

use super::*;

const EDIT: &str = "UPDATE items SET price = price + 1, name = 'n' || price % 5";

#[test]
fn commits_go_on_while_anything_else_is_down_and_none_is_lost() -> Result<()> {
    let (cluster, _) = with_items(100)?;
    for victims in [&[CONNECTOR][..], &["node-1", "node-2"], &["node-3", CONNECTOR, "node-1"]] {
        cluster.wait_for_green()?;
        victims.iter().try_for_each(|name| cluster.kill(name))?;
        let mut sql = cluster.sql()?;
        sql.run(EDIT)?;
        if victims.contains(&CONNECTOR) {
            assert_fails(sql.search("items", "{}"), "57014", "does not answer");
        }
        victims.iter().try_for_each(|name| cluster.restart(name))?;
        wait_until_exact(&cluster, &mut sql)?;

        sql.run(EDIT)?;
        cluster.kill("store-1")?;
        cluster.restart("store-1")?;
        wait_until_exact(&cluster, &mut cluster.sql()?)?;
    }
    cluster.kill_all()?;
    cluster.wipe(CONNECTOR)?;
    cluster.restart_all()?;
    cluster.verify("items")?;
    assert_eq!(builds(&cluster)?, 1);
    Ok(())
}

#[test]
fn a_restored_server_is_followed_only_once_it_has_been_adopted() -> Result<()> {
    let (cluster, _) = with_items(100)?;
    let folder = &cluster.process("store-1")?.dir;
    let backup = cluster.dir().join("backup");
    cluster.kill("store-1")?;
    copy_folder(folder, &backup)?;
    cluster.restart("store-1")?;
    let mut sql = cluster.sql()?;
    sql.run(EDIT)?;
    wait_until_exact(&cluster, &mut sql)?;

    cluster.kill("store-1")?;
    cluster.wipe("store-1")?;
    copy_folder(&backup, folder)?;
    cluster.restart("store-1")?;
    wait_for("the status to name the command", || {
        let response = cluster.http(0).get("/items/_count?timeout=100ms")?;
        assert_eq!(response.status, 503, "{}", response.text);
        ensure!(String::from_utf8(cluster.command(&["status"])?.stdout)?.contains("accept-loss"));
        Ok(())
    })?;
    let address = format!("127.0.0.1:{}", cluster.process(CONNECTOR)?.peer_port()?);
    crate::command_line::printed(cluster.command(&["adopt", &address, "--accept-loss"])?)?;
    wait_until_exact(&cluster, &mut cluster.sql()?)
}

fn start_second_connector(cluster: &Cluster, ports: &Ports) -> Result<Process> {
    let mut second = cluster.process(CONNECTOR)?.clone();
    second.set_flag("--name", "connector-2")?;
    second.set_flag("--dir", &cluster.dir().join("connector-2").to_string_lossy())?;
    second.set_flag("--stores", &format!("connector-2=127.0.0.1:{}", ports.first()))?;
    second.set_flag("--dblink", &format!("127.0.0.1:{}", ports.first() + 1))?;
    second.dir = cluster.dir().join("connector-2");
    cluster.spawn("connector-2", Command::new(&second.command[0]).args(&second.command[1..]))?;
    Ok(second)
}

fn wait_until_enrolled(cluster: &Cluster, port: u16) -> Result<()> {
    wait_for("the standby to be enrolled", || {
        let standbys = cluster.status()?["database"]["standbys"].to_string();
        ensure!(standbys.contains(&format!(":{port}")), "there are {standbys}");
        Ok(())
    })
}

#[test]
fn a_second_connector_that_was_down_does_not_take_over_for_a_restored_server() -> Result<()> {
    let cluster = Cluster::options().managed().env("SNAPDEX_REPLACE_AFTER", "3600").start()?;
    add_items(&cluster, 10)?;
    let ports = Ports::reserve()?;
    let second = start_second_connector(&cluster, &ports)?;
    wait_until_enrolled(&cluster, ports.first())?;
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(second.pid()?), nix::sys::signal::SIGKILL)?;

    let folder = &cluster.process("store-1")?.dir.join("data");
    let backup = cluster.dir().join("backup");
    let copy = format!(
        r#"pg_basebackup -c fast --no-sync -d "$DB" -D '{0}'; chown -R --reference='{1}' '{0}'"#,
        backup.display(),
        folder.display()
    );
    crate::postgres::dumps::shell(&cluster, &copy)?;
    let mut sql = cluster.sql()?;
    sql.run(EDIT)?;
    wait_until_exact(&cluster, &mut sql)?;
    // This takes several rounds of the log, and the map's floors follow those.
    assert!(cluster.command(&["cleanup"])?.status.success());
    cluster.kill(CONNECTOR)?;
    cluster.kill("store-1")?;
    std::fs::remove_dir_all(folder)?;
    std::fs::rename(&backup, folder)?;
    cluster.restart("store-1")?;
    start_second_connector(&cluster, &ports)?;
    wait_for("the second connector to ask for an operator", || {
        let log = cluster.log("connector-2")?;
        assert!(!log.contains("serves as"), "{log}");
        ensure!(log.contains("accept-loss"));
        Ok(())
    })
}

#[test]
fn a_connector_that_returns_takes_over_from_its_dead_successor() -> Result<()> {
    let (cluster, mut sql) = with_items(100)?;
    let ports = Ports::reserve()?;
    let second = start_second_connector(&cluster, &ports)?;
    wait_until_enrolled(&cluster, ports.first())?;
    cluster.kill(CONNECTOR)?;
    sql.run(EDIT)?;
    wait_until_exact(&cluster, &mut sql)?;

    nix::sys::signal::kill(nix::unistd::Pid::from_raw(second.pid()?), nix::sys::signal::SIGKILL)?;
    cluster.restart(CONNECTOR)?;
    sql.run(EDIT)?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_second_connector_takes_over_from_one_that_dies_or_hangs() -> Result<()> {
    let (cluster, mut sql) = with_items(100)?;
    let ports = Ports::reserve()?;
    let second = start_second_connector(&cluster, &ports)?;

    wait_until_enrolled(&cluster, ports.first())?;
    cluster.pause(CONNECTOR)?;
    sql.run(EDIT)?;
    wait_until_exact(&cluster, &mut sql)?;
    cluster.resume(CONNECTOR)?;
    sql.run(EDIT)?;
    wait_until_exact(&cluster, &mut sql)?;

    wait_until_enrolled(&cluster, cluster.process(CONNECTOR)?.peer_port()?)?;
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(second.pid()?), nix::sys::signal::SIGKILL)?;
    sql.run(EDIT)?;
    wait_until_exact(&cluster, &mut sql)?;
    assert!(builds(&cluster)? == 1 && !cluster.log("connector-2")?.contains("has been built"));
    Ok(())
}

#[test]
fn a_successor_ends_the_build_of_a_frozen_connector() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let ports = Ports::reserve()?;
    let mut locker = cluster.sql()?;
    cluster.pause(CONNECTOR)?;
    sql.run("SELECT snapdex.rebuild_index('items')")?;
    locker.run("BEGIN; LOCK items")?;
    cluster.resume(CONNECTOR)?;
    let locks = "FROM pg_locks WHERE relation = 'items'::regclass AND mode = 'AccessShareLock'";
    wait_until(&mut sql, &format!("SELECT count(*) > 0 {locks}"))?;
    cluster.pause(CONNECTOR)?;
    locker.run("COMMIT")?;
    start_second_connector(&cluster, &ports)?;
    sql.run("SET lock_timeout = '50s'; ALTER TABLE items ADD note text")?;
    cluster.resume(CONNECTOR)
}
