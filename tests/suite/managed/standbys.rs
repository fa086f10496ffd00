//! A server with a streaming standby, `store-2`.

use snapdex_tests::{postgres_version, sql_password};

use super::*;

fn with_standby() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().managed().standbys(1).start()?;
    let mut sql = add_items(&cluster, 100)?;
    await_replay(&cluster, &mut sql, "store-2")?;
    Ok((cluster, sql))
}

/// Waits until a standby has all that the server of `primary` has committed.
pub(super) fn await_replay(cluster: &Cluster, primary: &mut Sql, standby: &str) -> Result<()> {
    let end = primary.value("SELECT pg_current_wal_flush_lsn()")?;
    wait_until(
        &mut cluster.sql_on(standby)?,
        &format!("SELECT pg_last_wal_replay_lsn() >= '{end}'"),
    )
}

pub(super) fn promote(cluster: &Cluster, standby: &str) -> Result<Sql> {
    let mut administrator = cluster.administrator(standby)?;
    administrator.run("SELECT pg_promote(wait => false)")?;
    wait_until(&mut administrator, "SELECT NOT pg_is_in_recovery()")?;
    cluster.sql_on(standby)
}

/// Runs a write on a promoted server, as soon as that has been accepted.
pub(super) fn write_once_accepted(sql: &mut Sql, statement: &str) -> Result<()> {
    wait_for("the timeline to be accepted", || sql.run(statement)).map(drop)
}

#[track_caller]
fn assert_fenced(sql: &mut Sql, statement: &str) {
    assert_fails(sql.run(statement), "57014", "SELECT snapdex.accept_timeline()");
}

/// A search without a token must be refused, or agree with the server of `sql`.
pub(super) fn expect_no_stale_answer(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    let response = cluster.http(0).post("/items/_search?timeout=1s", SUMMARY)?;
    if response.status != 503 {
        assert_eq!(summary_of(&response.ok()?), in_sql(sql)?);
    }
    Ok(())
}

pub(super) fn accept_loss(cluster: &Cluster) -> Result<()> {
    let address = format!("127.0.0.1:{}", cluster.process(CONNECTOR)?.peer_port()?);
    wait_for("the adoption", || {
        crate::command_line::printed(cluster.command(&["adopt", &address, "--accept-loss"])?)
    })
    .map(drop)
}

/// Gives the connector only these servers as its hosts, from its next start.
fn set_hosts(cluster: &mut Cluster, servers: &[&str]) -> Result<()> {
    let addresses =
        servers.iter().filter_map(|it| cluster.process(it).ok()?.address.split_once(':'));
    let (hosts, ports): (Vec<_>, Vec<_>) = addresses.unzip();
    let database = format!("host={} port={} user=postgres", hosts.join(","), ports.join(","));
    set_database(cluster, &database)
}

pub(super) fn set_database(cluster: &mut Cluster, database: &str) -> Result<()> {
    let connector = cluster.processes_mut().iter_mut().find(|it| it.name == CONNECTOR).unwrap();
    connector.set_flag("--database", database)
}

pub(super) fn restart_with_hosts(cluster: &mut Cluster, servers: &[&str]) -> Result<()> {
    cluster.kill(CONNECTOR)?;
    set_hosts(cluster, servers)?;
    cluster.restart(CONNECTOR)
}

/// Has `standby` stream from `upstream`, with the login in `connection`.
fn stream_from(cluster: &Cluster, standby: &str, upstream: &str, connection: &str) -> Result<()> {
    let (host, port) = cluster.process(upstream)?.address.split_once(':').unwrap();
    let connection = format!("{connection} host={host} port={port} target_session_attrs=any");
    cluster.configure(standby, "primary_conninfo", &connection)?;
    wait_until(
        &mut cluster.sql_on(upstream)?,
        "SELECT bool_or(state = 'streaming') FROM pg_stat_replication",
    )
}

#[test]
fn a_standby_gives_no_token_and_its_primary_answers_nothing_once_it_is_promoted() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    let mut standby = cluster.sql_on("store-2")?;
    wait_until(&mut standby, "SELECT to_regclass('items') IS NOT NULL")?;
    assert_fails(standby.run("SELECT snapdex.snapshot()"), "0A000", "only the primary");
    wait_until_exact(&cluster, &mut sql)?;
    cluster.verify("items")?;
    compare(&mut sql)?;

    cluster.configure("store-1", "synchronous_standby_names", "walreceiver")?;
    wait_until_exact(&cluster, &mut sql)?;

    // The old primary lives on, and the connector leaves it with no operator.
    promote(&cluster, "store-2")?;
    write_once_accepted(&mut standby, "DELETE FROM items WHERE id = 1")?;
    expect_no_stale_answer(&cluster, &mut standby)?;
    assert!(compare(&mut sql).is_err());
    // The connector may have logged an entry after the promotion.
    accept_loss(&cluster)?;
    wait_until_exact(&cluster, &mut standby)
}

#[test]
fn a_commit_that_has_been_decoded_is_not_seen_while_it_waits_for_the_standby() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    cluster.configure("store-1", "synchronous_standby_names", "walreceiver")?;
    let mut administrator = cluster.administrator("store-1")?;
    wait_until(&mut administrator, "SELECT bool_or(sync_state = 'sync') FROM pg_stat_replication")?;
    administrator.run("CHECKPOINT")?;
    let mut standby = cluster.administrator("store-2")?;
    standby.run("SELECT pg_wal_replay_pause()")?;
    wait_until(&mut standby, "SELECT pg_get_wal_replay_pause_state() = 'paused'")?;

    let mut waiting = cluster.sql()?;
    waiting.run("SET synchronous_commit = remote_apply")?;
    let commit = std::thread::spawn(move || waiting.run("DELETE FROM items WHERE id <= 50"));
    let waits = "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ^@ 'DELETE FROM items'";
    wait_until(&mut administrator, waits)?;
    sql.run("UPDATE items SET price = 0 WHERE id > 90")?;
    wait_until_exact(&cluster, &mut sql)?;
    cluster.kill(CONNECTOR)?;
    cluster.restart(CONNECTOR)?;
    wait_until_exact(&cluster, &mut sql)?;
    assert_eq!(sql.value("SELECT count(*) FROM items")?, "100");

    standby.run("SELECT pg_wal_replay_resume()")?;
    commit.join().unwrap()?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_promotion_keeps_the_index_if_the_slot_fails_over_and_rebuilds_it_otherwise() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    let mut standby = cluster.administrator("store-2")?;
    let keeps_slot = postgres_version() >= 17;
    if keeps_slot {
        cluster.synchronize_slot("store-1", "store-2")?;
    } else {
        cluster.configure("store-1", "synchronous_standby_names", "walreceiver")?;
    }
    sql.run("DELETE FROM items WHERE id <= 10")?;
    wait_until_exact(&cluster, &mut sql)?;
    sql.run("UPDATE items SET name = 'last' WHERE id <= 20")?;
    cluster.kill("store-1")?;
    standby.run("SELECT pg_promote()")?;

    let mut sql = cluster.sql()?;
    write_once_accepted(&mut sql, "UPDATE items SET price = 0 WHERE id % 2 = 0")?;
    wait_until_exact(&cluster, &mut sql)?;
    assert_eq!(cluster.log(CONNECTOR)?.contains("stale"), !keeps_slot);
    cluster.verify("items")
}

#[test]
fn the_slot_that_was_left_on_a_former_primary_is_dropped() -> Result<()> {
    if postgres_version() < 17 {
        return Ok(());
    }
    let (cluster, mut sql) = with_standby()?;
    cluster.configure("store-1", "sync_replication_slots", "on")?;
    cluster.kill(CONNECTOR)?;
    await_replay(&cluster, &mut sql, "store-2")?;
    cluster.kill("store-1")?;
    std::fs::write(cluster.process("store-1")?.dir.join("data/standby.signal"), "")?;
    cluster.restart("store-1")?;
    let mut former = wait_for("the former primary", || cluster.sql_on("store-1"))?;
    let slots = "SELECT count(*) FROM pg_replication_slots WHERE plugin = 'pgoutput'";
    assert_eq!(former.value(slots)?, "1");
    cluster.restart(CONNECTOR)?;
    wait_until(&mut former, &format!("SELECT ({slots}) = 0"))
}

#[test]
fn a_standby_that_is_dead_or_replaced_stops_no_search() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    cluster.kill("store-2")?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    assert_eq!(over_http(&cluster, None)?, in_sql(&mut sql)?);
    cluster.kill(CONNECTOR).and_then(|()| cluster.restart(CONNECTOR))?;
    wait_until_exact(&cluster, &mut sql)?;
    cluster.wait_for_green()?;

    cluster.wipe("store-2").and_then(|()| cluster.restart("store-2"))?;
    sql.run("DELETE FROM items WHERE id = 2")?;
    await_replay(&cluster, &mut sql, "store-2")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_promoted_standby_that_the_connector_cannot_see_takes_no_indexed_write() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).managed().standbys(2).start()?;
    let mut sql = add_items(&cluster, 10)?;
    sql.run(
        "CREATE TABLE plain (id int); CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY LIST (id);
         CREATE TABLE one PARTITION OF parts FOR VALUES IN (1); CREATE TABLE two PARTITION OF parts FOR VALUES IN (2);
         SELECT snapdex.create_index('parts')",
    )?;
    sql.run("SELECT snapdex.wait_for_index('parts')")?;
    sql.run("ALTER TABLE parts DETACH PARTITION two")?;
    sql.run("CREATE ROLE clerk LOGIN PASSWORD 'clerk'; GRANT ALL ON items, parts, one TO clerk")?;
    let connection = cluster.administrator("store-3")?.value("SHOW primary_conninfo")?;
    stream_from(&cluster, "store-3", "store-2", &connection)?;
    restart_with_hosts(&mut cluster, &["store-1"])?;
    await_replay(&cluster, &mut sql, "store-3")?;
    let mut copy = promote(&cluster, "store-3")?;

    let (host, port) = cluster.process("store-3")?.address.split_once(':').unwrap();
    let clerk = format!("host={host} port={port} user=clerk password=clerk dbname=postgres");
    let mut replica = cluster.administrator("store-3")?;
    replica.run("SET session_replication_role = replica")?;
    assert_fenced(&mut replica, "DELETE FROM items");
    // Each waits for a connector before it is refused, so those whose locks do not conflict run together.
    for statements in [
        &[
            "DELETE FROM items WHERE id = 1",
            "INSERT INTO items VALUES (0)",
            "DO $$ BEGIN UPDATE items SET price = 0 WHERE id = 2; END $$",
            "TRUNCATE parts",
        ][..],
        &["TRUNCATE items", "INSERT INTO one VALUES (1)"],
        &["TRUNCATE one"],
    ] {
        std::thread::scope(|scope| {
            for statement in statements {
                scope.spawn(|| assert_fenced(&mut Sql::connect(&clerk).unwrap(), statement));
            }
        });
    }
    copy.run("INSERT INTO plain VALUES (1); INSERT INTO two VALUES (2); TRUNCATE plain, two")?;
    wait_until_exact(&cluster, &mut sql)?;
    assert_eq!(over_http(&cluster, None)?, in_sql(&mut copy)?);

    assert_fails(Sql::connect(&clerk)?.run("SELECT snapdex.accept_timeline()"), "42501", "");
    copy.run("SELECT snapdex.accept_timeline()")?;
    Sql::connect(&clerk)?.run("DELETE FROM items; TRUNCATE parts")?;
    sql.run("DELETE FROM items WHERE id = 1")?;

    // The copy has the key of the tokens and the connector's address, and neither gets it an answer.
    let pit = json!({"pit": {"id": copy.value("BEGIN; SELECT snapdex.snapshot()")?}});
    let response = cluster.http(0).post("/items/_search?timeout=1s", &pit.to_string())?;
    assert!([404, 503].contains(&response.status), "{}", response.text);
    assert!(copy.search("items", r#"{"timeout": "1s"}"#).is_err());
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_successor_that_lacks_the_end_of_the_log_takes_writes_and_its_old_primary_answers_nothing()
-> Result<()> {
    let (mut cluster, mut sql) = with_standby()?;
    cluster.configure("store-2", "primary_conninfo", "")?;
    wait_until(&mut cluster.sql_on("store-2")?, "SELECT count(*) = 0 FROM pg_stat_wal_receiver")?;
    // The next claim gives the map a floor that the standby lacks.
    cluster.kill(CONNECTOR).and_then(|()| cluster.restart(CONNECTOR))?;
    wait_until_exact(&cluster, &mut sql)?;
    let mut successor = promote(&cluster, "store-2")?;
    write_once_accepted(&mut successor, "DELETE FROM items WHERE id = 1")?;
    let count = |cluster: &Cluster| cluster.http(0).get("/items/_count?timeout=1s");
    assert_eq!(count(&cluster)?.status, 503);

    // The old primary has all that the connector ever logged while it was searched.
    cluster.kill(CONNECTOR)?;
    let refusals =
        |cluster: &Cluster| cluster.log(CONNECTOR).map(|log| log.matches("--accept-loss").count());
    let refusals_before = refusals(&cluster)?;
    set_hosts(&mut cluster, &["store-1"])?;
    cluster.restart(CONNECTOR)?;
    wait_for("the old primary to be refused", || {
        assert_eq!(count(&cluster)?.status, 503);
        ensure!(refusals(&cluster)? > refusals_before);
        Ok(())
    })?;

    restart_with_hosts(&mut cluster, &["store-2"])?;
    accept_loss(&cluster)?;
    wait_until_exact(&cluster, &mut successor)
}

#[test]
fn a_standby_that_is_promoted_after_another_takes_no_indexed_write() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).managed().standbys(2).start()?;
    let mut sql = add_items(&cluster, 10)?;
    await_replay(&cluster, &mut sql, "store-3")?;
    cluster.configure("store-3", "primary_conninfo", "")?;
    cluster.kill(CONNECTOR)?;
    await_replay(&cluster, &mut sql, "store-2")?;
    cluster.kill("store-1")?;
    let mut successor = promote(&cluster, "store-2")?;
    cluster.restart(CONNECTOR)?;
    wait_until_exact(&cluster, &mut successor)?;

    // Both timelines have the same number, and the connector tries the second first.
    let mut passed_over = promote(&cluster, "store-3")?;
    restart_with_hosts(&mut cluster, &["store-3", "store-2", "store-1"])?;
    assert_fenced(&mut passed_over, "DELETE FROM items");
    successor.run("DELETE FROM items WHERE id = 1")?;
    wait_until_exact(&cluster, &mut successor)
}

#[test]
fn a_former_primary_that_is_promoted_again_unseen_takes_no_indexed_write() -> Result<()> {
    let (mut cluster, mut sql) = with_standby()?;
    let connection = cluster.administrator("store-2")?.value("SHOW primary_conninfo")?;
    cluster.kill(CONNECTOR)?;
    await_replay(&cluster, &mut sql, "store-2")?;
    drop(sql);
    cluster.terminate("store-1")?;
    let mut successor = promote(&cluster, "store-2")?;

    let primary = cluster.process("store-2")?.address.clone();
    let former = cluster.processes_mut().iter_mut().find(|it| it.name == "store-1").unwrap();
    former.command.extend(["--standby-of".into(), primary]);
    cluster.wipe("store-1").and_then(|()| cluster.restart("store-1"))?;
    await_replay(&cluster, &mut successor, "store-1")?;
    stream_from(&cluster, "store-1", "store-2", &connection)?;
    let mut former = promote(&cluster, "store-1")?;

    set_hosts(&mut cluster, &["store-2"])?;
    cluster.restart(CONNECTOR)?;
    wait_until_exact(&cluster, &mut successor)?;
    assert_fenced(&mut former, "DELETE FROM items");
    assert_eq!(over_http(&cluster, None)?, in_sql(&mut former)?);
    Ok(())
}

#[test]
fn a_silent_standby_stops_searches_only_while_it_could_have_committed_a_prepared_transaction()
-> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    sql.run("BEGIN; DELETE FROM items WHERE id = 1; PREPARE TRANSACTION 'order'")?;
    wait_until_exact(&cluster, &mut sql)?;
    cluster.kill("store-2")?;
    assert_refused(over_http(&cluster, None), 503, "prepared transaction");
    wait_for_status(&cluster, "prepared transaction")?;
    compare(&mut sql)?;
    sql.run("COMMIT PREPARED 'order'")?;
    assert_eq!(over_http(&cluster, None)?, in_sql(&mut sql)?);
    cluster.wait_for_green()
}

#[test]
fn a_dump_from_another_timeline_is_restored_with_writable_tables() -> Result<()> {
    let (mut cluster, mut sql) = with_standby()?;
    restart_with_hosts(&mut cluster, &["store-1"])?;
    sql.run("CREATE DATABASE restored")?;
    await_replay(&cluster, &mut sql, "store-2")?;
    promote(&cluster, "store-2")?;
    let (host, port) = cluster.process("store-2")?.address.split_once(':').unwrap();
    let target = format!(
        "host={host} port={port} dbname=restored user=postgres password={}",
        sql_password()
    );
    let source = cluster.connection_string() + " target_session_attrs=any";
    let restore = format!(
        r#"pg_dump "{source}" | psql -Xq -v ON_ERROR_STOP=1 "{target} user=administrator" 2>&1"#
    );
    crate::postgres::dumps::shell(&cluster, &restore)?;
    let mut restored = Sql::connect(&target)?;
    assert_eq!(restored.value("SELECT is_called FROM snapdex.accepted_timeline")?, "t");
    restored.run("DELETE FROM items WHERE id = 1; TRUNCATE items").map(drop)
}
