//! Only one server acknowledges indexed commits, however the network is cut.

use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use snapdex_tests::promises::ProxyNetwork;
use snapdex_tests::{Cluster, FaultShim, Sql, postgres_command, wait_for};

use super::failover::{
    address, expect_only_count, fill, promote, start_backup, start_twin, twin_address,
    wait_for_standbys, with_standbys,
};
use super::{assert_fails, wait_until};
use crate::command_line::{assert_refused, printed};
use crate::map_histories::{copy, restart};

pub(super) const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];
/// Nothing listens here.
pub(super) const CLOSED_PORT: u16 = 1;

/// As [`with_standbys`], with the links between the servers and the nodes going through proxies.
pub(super) fn with_proxies(standbys: usize) -> Result<(Cluster, Sql, ProxyNetwork, FaultShim)> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().postgres().standbys(standbys)).start()?;
    let network = ProxyNetwork::between(cluster.processes(), &machines)?;
    // Only new connections are diverted.
    NODES.iter().try_for_each(|node| cluster.kill(node))?;
    NODES.iter().try_for_each(|node| cluster.restart(node))?;
    cluster.wait_for_green()?;
    let sql = fill(&cluster, standbys)?;
    Ok((cluster, sql, network, machines))
}

pub(super) fn cut(network: &ProxyNetwork, server: &str, nodes: &[&str]) {
    network.cut(nodes.iter().map(|&node| (server.into(), node.into())));
}

/// Cuts both directions. Otherwise the reply to an earlier request can still bring the server a map.
pub(super) fn isolate(network: &ProxyNetwork, server: &str) {
    cut(network, server, &NODES);
    network.cut(NODES.map(|node| (node.into(), server.into())));
}

fn map_leader(cluster: &Cluster) -> Result<String> {
    wait_for("a leader of the map", || {
        let status = cluster.status()?;
        let mut nodes = status["nodes"].as_array().into_iter().flatten();
        let leader = nodes.find(|it| it["group"]["leading"] == true);
        Ok(leader.and_then(|it| it["name"].as_str()).context("none leads")?.into())
    })
}

#[test]
fn a_promoted_standby_takes_over_although_it_is_cut_off_from_the_maps_leader() -> Result<()> {
    let (cluster, mut old, network, _machines) = with_proxies(1)?;
    cut(&network, "store-2", &[&map_leader(&cluster)?]);
    let mut new = promote(&cluster, "store-2")?;
    wait_for("a commit", || new.run("DELETE FROM items WHERE id <= 40"))?;
    assert_fails(old.run("DELETE FROM items WHERE id = 99"), "57014", "");
    expect_only_count(&cluster, 60)
}

#[test]
fn a_promoted_standby_takes_over_once_most_voters_can_call_it_and_is_named_until_then() -> Result<()>
{
    let (cluster, _, _network, machines) = with_proxies(1)?;
    let port = cluster.process("store-2")?.peer_port()?;
    NODES.iter().try_for_each(|node| machines.divert(node, port, CLOSED_PORT))?;
    let mut new = promote(&cluster, "store-2")?;
    wait_for("health to show the claim", || {
        let status = cluster.http(0).get("/_status")?.ok()?;
        let is_named = status["problems"].to_string().contains("has been promoted");
        ensure!(is_named && status["health"] == "red", "{}", status["problems"]);
        Ok(())
    })?;

    let leader = map_leader(&cluster)?;
    let mut followers = NODES.iter().filter(|&&node| node != leader);
    followers.try_for_each(|node| machines.divert(node, port, port))?;
    wait_for("a commit", || new.run("DELETE FROM items WHERE id <= 40"))?;
    expect_only_count(&cluster, 60)
}

#[test]
fn a_deposed_primary_that_is_cut_off_takes_no_write_to_a_stale_index() -> Result<()> {
    let (cluster, mut old, network, _machines) = with_proxies(1)?;
    // The lock puts off the automatic rebuild.
    let mut maintenance = cluster.sql_on("store-1")?;
    maintenance.run("BEGIN; LOCK items IN SHARE UPDATE EXCLUSIVE MODE")?;
    old.run("SELECT snapdex.suspend_index('items')")?;
    cluster.kill("store-2")?;
    old.run("BEGIN; DELETE FROM items WHERE id = 98; PREPARE TRANSACTION 'late'")?;
    isolate(&network, "store-1");
    cluster.restart("store-2")?;
    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id <= 40")?;

    old.run("SET snapdex.timeout = '500ms'")?;
    for command in ["SELECT snapdex.suspend_index('items')", "SELECT snapdex.start_over()"] {
        assert_fails(old.run(command), "57014", "snapdex.only_primary");
    }
    assert_fails(old.run("DELETE FROM items WHERE id = 99"), "57014", "");
    assert_fails(old.run("COMMIT PREPARED 'late'"), "57014", "");
    old.run("ROLLBACK PREPARED 'late'")?;
    maintenance.run("ROLLBACK")?;
    assert_fails(old.run("SELECT snapdex.drop_index('items')"), "57014", "");
    Ok(())
}

#[test]
fn a_server_that_adopt_has_replaced_acknowledges_no_commit() -> Result<()> {
    expect_refusal_after_adopt("DELETE FROM items WHERE id = 100")
}

#[test]
fn nor_does_it_acknowledge_a_truncation() -> Result<()> {
    expect_refusal_after_adopt("TRUNCATE items")
}

fn expect_refusal_after_adopt(change: &str) -> Result<()> {
    let (mut cluster, mut old, network, machines) = with_proxies(0)?;
    let own = twin_address(&cluster)?;
    let _new = start_backup(&mut cluster, &own, &[], "")?;
    old.run(&format!("BEGIN; {change}"))?;
    // The shards have the change once this is answered.
    old.search("items", "{}")?;
    isolate(&network, "store-1");
    // The two servers share a machine, so the old one must open no connection while the new one can.
    cluster.pause("store-1")?;
    for node in cluster.nodes() {
        machines.divert("store-1", node.peer_port()?, node.peer_port()?)?;
    }
    wait_for("the adoption", || printed(cluster.command(&["adopt", &own, "--accept-loss"])?))?;
    NODES.iter().try_for_each(|node| cluster.pause(node))?;
    cluster.resume("store-1")?;

    old.run("SET snapdex.timeout = '500ms'")?;
    assert_fails(old.run("COMMIT"), "57014", "");
    old.run("SET snapdex.timeout = '500ms'")?;
    assert_fails(old.run("UPDATE items SET price = price"), "57014", "");
    Ok(())
}

/// The relay is paused meanwhile, so the commits reach it before any news of the adoption.
#[test]
fn a_suspension_waives_nothing_on_a_replaced_server_that_reaches_the_map() -> Result<()> {
    const WRITERS: usize = 16;
    let (mut cluster, mut old) = with_standbys(0)?;
    let own = twin_address(&cluster)?;
    let _new = start_backup(&mut cluster, &own, &[], "")?;
    let mut maintenance = cluster.sql_on("store-1")?;
    maintenance.run("BEGIN; LOCK items IN SHARE UPDATE EXCLUSIVE MODE")?;
    old.run("SELECT snapdex.suspend_index('items')")?;
    // This shows that the map has answered since.
    old.run("CREATE TABLE live (id int PRIMARY KEY); SELECT snapdex.create_index('live')")?;
    old.run("INSERT INTO live VALUES (1)")?;
    old.run("ALTER SYSTEM SET synchronous_standby_names = 'absent'")?;
    old.run("SELECT pg_reload_conf()")?;
    wait_until(&mut old, "SELECT current_setting('synchronous_standby_names') = 'absent'")?;
    // It is the checkpointer that makes the setting count.
    old.run("CHECKPOINT")?;
    let mut commits = Vec::new();
    for id in 1..=WRITERS {
        let mut sql = cluster.sql_on("store-1")?;
        sql.run("SET snapdex.timeout = '100s'")?;
        commits.push(thread::spawn(move || sql.run(&format!("DELETE FROM items WHERE id = {id}"))));
    }
    let waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE 'DELETE%'";
    wait_until(&mut old, &format!("SELECT count(*) = {WRITERS} {waiting}"))?;

    let relay = cluster.pause_relay()?;
    wait_for("the adoption", || printed(cluster.command(&["adopt", &own, "--accept-loss"])?))?;
    old.run("ALTER SYSTEM RESET synchronous_standby_names")?;
    old.run("SELECT pg_reload_conf()")?;
    wait_until(&mut old, &format!("SELECT count(*) = 0 {waiting}"))?;
    kill(relay, Signal::SIGCONT)?;
    for commit in commits {
        assert!(commit.join().expect("it does not panic").is_err(), "a commit was acknowledged");
    }
    Ok(())
}

#[test]
fn a_commit_that_was_in_flight_at_a_failover_is_in_doubt() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    old.run("ALTER SYSTEM SET synchronous_standby_names = 'absent'")?;
    cluster.kill("store-1").and_then(|()| cluster.restart("store-1"))?;
    expect_only_count(&cluster, 100)?;
    let mut old = cluster.sql_on("store-1")?;
    // Our driver may notice the end of the connection before the fatal error, which libpq does not.
    let mut writer = postgres_command("psql");
    let login = format!("{} target_session_attrs=primary", cluster.connection_string());
    writer.args([
        "-X",
        "--set=VERBOSITY=verbose",
        &login,
        "-c",
        "DELETE FROM items WHERE id = 100",
    ]);
    let commit = thread::spawn(move || writer.output());
    let waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    wait_until(&mut old, &format!("SELECT count(*) = 1 {waiting}"))?;

    promote(&cluster, "store-2")?.run("DELETE FROM items WHERE id <= 40")?;
    old.run("ALTER SYSTEM RESET synchronous_standby_names")?;
    old.run("SELECT pg_reload_conf()")?;
    let output = commit.join().expect("it does not panic")?;
    let is_in_doubt = String::from_utf8_lossy(&output.stderr).contains("FATAL:  08007");
    assert!(is_in_doubt && output.stdout.is_empty(), "{output:?}");
    assert_eq!(old.value("SELECT count(*) FROM items")?, "99");
    Ok(())
}

#[test]
fn a_promoted_standby_is_detached_only_on_an_operators_word_and_then_ends_the_old_epoch()
-> Result<()> {
    let (cluster, mut old, _network, machines) = with_proxies(1)?;
    let ports = NODES.map(|node| cluster.process(node)?.peer_port());
    let ports = ports.into_iter().collect::<Result<Vec<_>>>()?;
    ports.iter().try_for_each(|&port| machines.divert("store-2", port, CLOSED_PORT))?;
    let mut new = promote(&cluster, "store-2")?;
    new.run("ALTER SYSTEM SET snapdex.takeover_wait = 0")?;
    new.run("SELECT pg_reload_conf()")?;
    let own = address(&cluster, "store-2")?;
    wait_for("a refusal that says what to do", || {
        let output = cluster.command(&["detach", &own])?;
        assert!(!output.status.success());
        ensure!(String::from_utf8(output.stderr)?.contains("--only-primary"));
        Ok(())
    })?;
    new.run("SET snapdex.timeout = '500ms'")?;
    assert_fails(new.run("SELECT snapdex.start_over()"), "57014", "snapdex.only_primary");
    assert_fails(new.run("DELETE FROM items WHERE id <= 40"), "57014", "");

    printed(cluster.command(&["detach", &own, "--only-primary"])?)?;
    new.run("SET snapdex.timeout = '100s'")?;
    new.run("DELETE FROM items WHERE id <= 40")?;
    ports.iter().try_for_each(|&port| machines.divert("store-2", port, port))?;
    wait_for("the old epoch to end", || {
        ensure!(cluster.status()?["database"]["holder"][0] == *own);
        Ok(())
    })?;
    assert_fails(old.run("DELETE FROM items WHERE id = 99"), "57014", "");
    expect_only_count(&cluster, 60)
}

#[test]
fn the_holder_can_be_detached_only_while_the_map_is_down() -> Result<()> {
    let (cluster, mut sql) = with_standbys(0)?;
    let detach = ["detach", &address(&cluster, "store-1")?];
    assert_refused(cluster.command(&detach)?, "holds the epoch");
    NODES[..2].iter().try_for_each(|node| cluster.kill(node))?;
    printed(cluster.command(&detach)?)?;
    sql.run("SET snapdex.timeout = '100s'; DELETE FROM items WHERE id <= 40")?;
    NODES[..2].iter().try_for_each(|node| cluster.restart(node))?;
    expect_only_count(&cluster, 60)
}

#[test]
fn a_node_that_cannot_reach_the_server_leaves_detaching_it_to_another() -> Result<()> {
    let machines = FaultShim::new()?;
    let cluster = machines.host(Cluster::options().postgres()).start()?;
    let mut sql = fill(&cluster, 0)?;
    let nowhere = ["detach", &format!("127.0.0.1:{CLOSED_PORT}")];
    assert_refused(cluster.command(&nowhere)?, "no database answers");

    NODES.iter().try_for_each(|node| cluster.kill(node))?;
    for member in ["store-1", "node-2"] {
        machines.divert("node-1", cluster.process(member)?.peer_port()?, CLOSED_PORT)?;
    }
    machines.divert("node-2", cluster.process("node-1")?.peer_port()?, CLOSED_PORT)?;
    for (number, node) in NODES[..2].iter().enumerate() {
        cluster.restart(node)?;
        wait_for("the node to serve", || cluster.http(number).get("/_status")?.ok())?;
    }
    printed(cluster.command(&["detach", &address(&cluster, "store-1")?])?)?;
    sql.run("SET snapdex.timeout = '100s'; DELETE FROM items WHERE id <= 40").map(drop)
}

#[test]
fn an_operators_word_lasts_through_a_restart_and_ends_with_the_outage() -> Result<()> {
    let (cluster, mut sql, network, _machines) = with_proxies(1)?;
    cut(&network, "store-1", &NODES);
    sql.run("SET snapdex.only_primary = on; SELECT snapdex.suspend_index('items')")?;
    cluster.kill("store-1").and_then(|()| cluster.restart("store-1"))?;
    let mut sql = cluster.sql_on("store-1")?;
    sql.run("SET snapdex.timeout = '100s'; DELETE FROM items WHERE id <= 40")?;

    network.heal(true);
    expect_only_count(&cluster, 60)?;
    wait_for_standbys(&cluster, 1)?;
    cut(&network, "store-1", &NODES);
    sql.run("SET snapdex.timeout = '500ms'")?;
    assert_fails(sql.run("UPDATE items SET price = price"), "57014", "");
    Ok(())
}

#[test]
fn an_operators_word_does_not_outlast_the_maps_refusal() -> Result<()> {
    let (cluster, mut old, network, _machines) = with_proxies(1)?;
    cut(&network, "store-1", &NODES);
    old.run("SET snapdex.only_primary = on; SELECT snapdex.start_over()")?;
    old.run("UPDATE items SET price = 0")?;
    let mut new = promote(&cluster, "store-2")?;
    wait_for("a commit", || new.run("DELETE FROM items WHERE id <= 40"))?;

    network.heal(true);
    let refusal = wait_for("a refusal", || {
        // A commit that is in flight at the refusal ends its session.
        old = cluster.sql_on("store-1")?;
        let error = old.run("UPDATE items SET price = 0").err().context("it commits")?;
        // The relay's restart fails commits too.
        ensure!(format!("{:?}", error.root_cause()).contains("adopt"), error);
        Ok(error)
    })?;
    assert_fails::<()>(Err(refusal), "57014", "adopt");
    assert!(old.run("UPDATE items SET price = 0").is_err());

    // Nor does it count again once the map is out of reach.
    isolate(&network, "store-1");
    cluster.kill("store-1").and_then(|()| cluster.restart("store-1"))?;
    let mut old = cluster.sql_on("store-1")?;
    wait_until(&mut old, "SELECT count(*) = 1 FROM pg_replication_slots WHERE active")?;
    assert_fails(
        old.run("SET LOCAL snapdex.timeout = '4s'; UPDATE items SET price = 0"),
        "57014",
        "",
    );
    Ok(())
}

#[test]
fn a_promoted_standby_that_was_never_enrolled_takes_no_write() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    old.run("BEGIN; DELETE FROM items WHERE id = 98; PREPARE TRANSACTION 'early'")?;
    ["store-2"].iter().chain(&NODES).try_for_each(|name| cluster.kill(name))?;
    cluster.wipe("store-2").and_then(|()| cluster.restart("store-2"))?;
    let mut new = promote(&cluster, "store-2")?;
    wait_until(&mut new, "SELECT count(*) = 1 FROM pg_replication_slots WHERE active")?;
    let statements = [
        "DELETE FROM items WHERE id = 1",
        "COMMIT PREPARED 'early'",
        "SELECT snapdex.start_over()",
    ];
    new.run("SET snapdex.timeout = '1s'")?;
    statements.iter().for_each(|it| assert_fails(new.run(it), "57014", ""));

    NODES.iter().try_for_each(|node| cluster.restart(node))?;
    new.run("SET snapdex.timeout = '100s'")?;
    statements.iter().for_each(|it| assert_fails(new.run(it), "57014", ""));
    expect_only_count(&cluster, 100)
}

#[test]
fn a_server_that_has_lost_its_folder_takes_no_write_while_another_answers_at_its_address()
-> Result<()> {
    let (mut cluster, _) = with_standbys(0)?;
    let store = cluster.process("store-1")?.clone();
    let twin = cluster.dir().join("twin-store-1");
    restart(&cluster, &["store-1"], |_| copy(&store.dir, &twin))?;
    // This file names the original's shared memory.
    _ = fs::remove_file(twin.join("data/postmaster.pid"));
    fs::remove_dir_all(twin.join("data/snapdex"))?;
    let listen = format!("snapdex.listen = '{}'", twin_address(&cluster)?);
    let shared_address = address(&cluster, "store-1")?;
    let mut displaced = start_twin(&mut cluster, &shared_address, &listen)?;
    displaced.run("SET snapdex.timeout = '100s'")?;
    assert_fails(displaced.run("DELETE FROM items"), "57014", "not enrolled");
    expect_only_count(&cluster, 100)
}

#[test]
fn a_restored_backup_takes_no_write_while_the_cluster_follows_another_server() -> Result<()> {
    let (mut cluster, _) = with_standbys(0)?;
    let elsewhere = twin_address(&cluster)?;
    let mut restored = start_backup(&mut cluster, &elsewhere, &[], "")?;
    restored.run("SET snapdex.timeout = '100s'")?;
    let follows = format!("follows the database at {}", address(&cluster, "store-1")?);
    assert_fails(restored.run("DELETE FROM items"), "57014", &follows);
    restored.run("INSERT INTO other VALUES (1)")?;

    restored.run("SET snapdex.only_primary = on; SELECT snapdex.start_over()")?;
    wait_for("a commit", || restored.run("DELETE FROM items"))?;
    expect_only_count(&cluster, 100)
}

#[test]
fn a_deposed_primary_takes_no_write_without_triggers_while_its_catalogue_is_locked() -> Result<()> {
    let (cluster, mut old) = with_standbys(1)?;
    let view = "CREATE OR REPLACE VIEW joined AS SELECT items.id, parts.id AS part";
    let tables = "FROM items LEFT JOIN parts ON code = price";
    old.run(&format!(
        "CREATE TABLE parts (id bigint PRIMARY KEY, code bigint); CREATE UNIQUE INDEX code ON parts (code);
         CREATE TABLE added (id bigint PRIMARY KEY); {view} {tables}"
    ))?;
    old.run("SELECT snapdex.create_index('joined', '{}')")?;
    // The index can no longer be built, so the table that joins the view gets no triggers.
    old.run("DROP INDEX CONCURRENTLY code")?;
    old.run(&format!("{view}, added.id AS extra {tables} LEFT JOIN added ON added.id = price"))?;
    let mut new = promote(&cluster, "store-2")?;
    wait_for("a commit", || new.run("DELETE FROM items WHERE id <= 40"))?;

    old.run("BEGIN; REINDEX TABLE snapdex.indexes")?;
    let mut writer = cluster.sql_on("store-1")?;
    writer.run("SET snapdex.timeout = '3s'")?;
    assert_fails(writer.run("INSERT INTO added VALUES (1)"), "57014", "");
    Ok(())
}

#[test]
fn a_copy_takes_unindexed_writes_once_its_catalogue_can_be_read() -> Result<()> {
    let (mut cluster, _) = with_standbys(0)?;
    let elsewhere = twin_address(&cluster)?;
    let mut writer = start_backup(&mut cluster, &elsewhere, &[], "")?;
    let port = writer.value("SHOW port")?;
    let password = snapdex_tests::sql_password();
    let mut holder =
        Sql::connect(&format!("host=127.0.0.1 port={port} user=postgres password={password}"))?;
    writer.run("SET snapdex.timeout = '100s'")?;
    holder.run("BEGIN; REINDEX TABLE snapdex.indexes")?;
    let write = thread::spawn(move || writer.run("INSERT INTO other VALUES (1)"));
    let has_waited = "SELECT count(*) = 1 FROM pg_stat_activity
        WHERE query LIKE 'INSERT%' AND state = 'active' AND clock_timestamp() > query_start + '1s'";
    wait_for("the commit to wait or end", || {
        holder.run("SELECT pg_stat_clear_snapshot()")?;
        ensure!(write.is_finished() || holder.value(has_waited)? == "t");
        Ok(())
    })?;
    holder.run("COMMIT")?;
    write.join().expect("the writer panicked").map(drop)
}
