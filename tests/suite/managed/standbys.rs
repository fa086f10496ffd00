//! A server with a streaming standby, `store-2`.

use snapdex_tests::postgres_version;

use super::*;

fn with_standby() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().managed().standbys(1).start()?;
    let mut sql = add_items(&cluster, 100)?;
    wait_until(&mut sql, "SELECT standbys = 1 FROM snapdex.installation")?;
    Ok((cluster, sql))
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

    // The old primary lives on, and the connector stays with it.
    cluster.administrator("store-2")?.run("SELECT pg_promote()")?;
    standby.run("DELETE FROM items WHERE id = 1")?;
    let token = standby.value("BEGIN; SELECT snapdex.snapshot()")?;
    for body in [json!({}), json!({"pit": {"id": token}})] {
        let response = cluster.http(0).post("/items/_search?timeout=1s", &body.to_string())?;
        assert!([404, 503].contains(&response.status), "{}", response.text);
    }
    Ok(())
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
    sql.run("UPDATE items SET price = 0 WHERE id % 2 = 0")?;
    wait_until_exact(&cluster, &mut sql)?;
    assert_eq!(cluster.log(CONNECTOR)?.contains("stale"), !keeps_slot);
    cluster.verify("items")
}

#[test]
fn a_commit_whose_wait_is_cancelled_does_not_prove_that_no_standby_was_promoted() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    cluster.configure("store-1", "synchronous_standby_names", "walreceiver")?;
    wait_until_exact(&cluster, &mut sql)?;
    cluster.administrator("store-2")?.run("SELECT pg_promote()")?;
    let mut administrator = cluster.administrator("store-1")?;
    let cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    std::thread::scope(|scope| {
        let search = scope.spawn(|| over_http(&cluster, None));
        wait_for("the search to end", || {
            administrator.run(cancel)?;
            ensure!(search.is_finished());
            Ok(())
        })?;
        assert_refused(search.join().unwrap(), 503, "");
        Ok(())
    })
}

/// A cluster that has seen two standbys, of which `store-3` no longer follows the primary.
fn with_a_detached_standby() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().managed().standbys(2).start()?;
    let mut sql = add_items(&cluster, 10)?;
    wait_until(&mut sql, "SELECT standbys = 2 FROM snapdex.installation")?;
    cluster.configure("store-3", "primary_conninfo", "")?;
    let one = "SELECT count(*) = 1 FROM pg_stat_replication WHERE application_name = 'walreceiver'";
    wait_until(&mut sql, one)?;
    Ok((cluster, sql))
}

#[test]
fn a_failover_forgets_only_the_standby_that_was_promoted() -> Result<()> {
    let (cluster, mut sql) = with_a_detached_standby()?;
    cluster.configure("store-1", "synchronous_standby_names", "walreceiver")?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    wait_until(&mut cluster.sql_on("store-2")?, "SELECT count(*) = 9 FROM items")?;
    cluster.kill("store-3")?;
    cluster.kill("store-1")?;
    cluster.administrator("store-2")?.run("SELECT pg_promote()")?;
    let mut sql = cluster.sql_on("store-2")?;
    wait_for("the connector to follow", || compare(&mut sql))?;
    assert_refused(over_http(&cluster, None), 503, "forget_standbys");
    assert_eq!(sql.value("SELECT standbys FROM snapdex.installation")?, "1");
    sql.run("SELECT snapdex.forget_standbys()")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_new_standby_does_not_stand_for_one_that_has_gone() -> Result<()> {
    let (cluster, mut sql) = with_a_detached_standby()?;
    sql.run("SELECT snapdex.forget_standbys()")?;
    let mut promoted = cluster.administrator("store-2")?;
    let connection = promoted.value("SHOW primary_conninfo")? + " application_name=newcomer";
    promoted.run("SELECT pg_promote()")?;
    cluster.configure("store-3", "primary_conninfo", &connection)?;
    cluster.configure("store-1", "synchronous_standby_names", "newcomer")?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    assert_refused(over_http(&cluster, None), 503, "forget_standbys");
    Ok(())
}

#[test]
fn a_wal_archiver_is_no_standby() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let archive = r#"receive="pg_receivewal --slot archive --dbname"; $receive "$DB" --create-slot
        $receive "$DB" --directory . --no-loop 2>/dev/null || true"#;
    std::thread::scope(|scope| {
        let archiver = scope.spawn(|| crate::postgres::dumps::shell(&cluster, archive));
        let is_seen = "SELECT bool_or(is_explained) FROM snapdex.roster WHERE name = 'archive'";
        let seen = wait_until(&mut sql, is_seen);
        wait_until(
            &mut sql,
            "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = 'archive'",
        )?;
        archiver.join().unwrap().and(seen)
    })?;
    assert_eq!(over_http(&cluster, None)?, in_sql(&mut sql)?);
    Ok(())
}

/// Has `store-3` stream from `store-2`.
fn cascade(cluster: &Cluster) -> Result<()> {
    let (host, port) = cluster.process("store-2")?.address.split_once(':').unwrap();
    let connection = cluster.administrator("store-3")?.value("SHOW primary_conninfo")?;
    let connection = format!("{connection} host={host} port={port} target_session_attrs=any");
    cluster.configure("store-3", "primary_conninfo", &connection)?;
    wait_until(
        &mut cluster.sql_on("store-2")?,
        "SELECT bool_or(state = 'streaming') FROM pg_stat_replication",
    )
}

/// Starts the connector again, with only these servers as its hosts.
fn restart_with_hosts(cluster: &mut Cluster, servers: &[&str]) -> Result<()> {
    cluster.kill(CONNECTOR)?;
    let addresses =
        servers.iter().filter_map(|it| cluster.process(it).ok()?.address.split_once(':'));
    let (hosts, ports): (Vec<_>, Vec<_>) = addresses.unzip();
    let database = format!("host={} port={} user=postgres", hosts.join(","), ports.join(","));
    let connector = cluster.processes_mut().iter_mut().find(|it| it.name == CONNECTOR).unwrap();
    connector.set_flag("--database", &database)?;
    cluster.restart(CONNECTOR)
}

#[test]
fn the_promotion_of_a_cascading_standby_is_noticed() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().standbys(2).start()?;
    let mut sql = add_items(&cluster, 10)?;
    cascade(&cluster)?;
    sql.run("SELECT snapdex.forget_standbys()")?;
    cluster.configure("store-1", "synchronous_standby_names", "walreceiver")?;
    wait_until_exact(&cluster, &mut sql)?;
    cluster.administrator("store-3")?.run("SELECT pg_promote()")?;
    assert_refused(over_http(&cluster, None), 503, "may have been promoted");
    Ok(())
}

#[test]
fn a_standby_that_is_not_among_the_hosts_is_remembered_after_it_has_gone() -> Result<()> {
    let mut cluster = Cluster::options().nodes(1).managed().standbys(2).start()?;
    let mut sql = add_items(&cluster, 10)?;
    cascade(&cluster)?;
    cluster.configure("store-1", "synchronous_standby_names", "walreceiver")?;
    // The one in the middle is found through its own standby.
    restart_with_hosts(&mut cluster, &["store-1", "store-3"])?;
    sql.run("SELECT snapdex.forget_standbys()")?;
    wait_until_exact(&cluster, &mut sql)?;

    restart_with_hosts(&mut cluster, &["store-1", "store-2"])?;
    sql.run("SELECT snapdex.forget_standbys()")?;
    wait_for_status(&cluster, "searches need a token")?;
    let is_seen =
        "SELECT count(*) = 2 AND bool_or(is_explained) FROM snapdex.roster WHERE kind = 'sender'";
    wait_until(&mut sql, is_seen)?;
    cluster.administrator("store-3")?.run("SELECT pg_promote()")?;
    cluster.kill(CONNECTOR).and_then(|()| cluster.restart(CONNECTOR))?;
    assert_refused(over_http(&cluster, None), 503, "may have been promoted");
    sql.run("SELECT snapdex.forget_standbys()")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn health_is_red_while_a_silent_standby_stops_searches() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    wait_until(
        &mut sql,
        "SELECT bool_and(is_explained) FROM snapdex.roster WHERE kind = 'sender'",
    )?;
    cluster.kill("store-2")?;
    wait_for("red health", || {
        let status = cluster.status()?;
        let is_named = status["problems"].to_string().contains("is silent");
        ensure!(is_named && status["health"] == "red", "{status}");
        Ok(())
    })?;
    assert_refused(over_http(&cluster, None), 503, "may have been promoted");
    sql.run("SELECT snapdex.forget_standbys()")?;
    cluster.wait_for_green()?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_standby_may_restart_but_a_new_one_at_its_address_does_not_pass_for_it() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    cluster.configure("store-1", "synchronous_standby_names", "walreceiver")?;
    cluster.kill("store-2").and_then(|()| cluster.restart("store-2"))?;
    wait_until_exact(&cluster, &mut sql)?;

    // For all that the connector can see, the former folder has been promoted elsewhere.
    cluster.kill("store-2")?;
    cluster.wipe("store-2").and_then(|()| cluster.restart("store-2"))?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    wait_for("the new standby", || cluster.sql_on("store-2"))?;
    assert_refused(over_http(&cluster, None), 503, "forget_standbys");
    sql.run("SELECT snapdex.forget_standbys()")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_standby_that_reconnects_beside_its_old_connection_counts_once() -> Result<()> {
    use nix::sys::signal::{SIGCONT, SIGSTOP, kill};

    let (cluster, mut sql) = with_standby()?;
    cluster.configure("store-1", "synchronous_standby_names", "ANY 1 (walreceiver)")?;
    wait_until_exact(&cluster, &mut sql)?;
    let senders = "FROM pg_stat_replication WHERE application_name = 'walreceiver'";
    let pid = sql.value(&format!("SELECT pid {senders}"))?;
    let sender = nix::unistd::Pid::from_raw(pid.parse()?);
    // It must hold no lock while it is stopped.
    wait_for("the sender to be idle", || {
        kill(sender, SIGSTOP)?;
        let event = sql
            .value(&format!("SELECT concat(wait_event) FROM pg_stat_activity WHERE pid = {pid}"));
        ensure!(event.is_ok_and(|it| it == "WalSenderMain") || kill(sender, SIGCONT).is_err());
        Ok(())
    })?;
    let mut reconnect = || {
        let receiver = cluster.sql_on("store-2")?.value("SELECT pid FROM pg_stat_wal_receiver")?;
        kill(nix::unistd::Pid::from_raw(receiver.parse()?), nix::sys::signal::SIGTERM)?;
        wait_until(&mut sql, &format!("SELECT count(*) = 2 {senders} AND state = 'streaming'"))?;
        cluster.kill(CONNECTOR).and_then(|()| cluster.restart(CONNECTOR))?;
        wait_until_exact(&cluster, &mut sql)
    };
    let outcome = reconnect();
    kill(sender, SIGCONT)?;
    outcome?;
    wait_until(&mut sql, &format!("SELECT count(*) = 1 {senders}"))?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_standby_may_stream_by_an_address_that_the_connector_cannot_reach() -> Result<()> {
    use std::net::{TcpListener, TcpStream};

    let (cluster, mut sql) = with_standby()?;
    // The tunnel takes one connection, which is the standby's.
    let tunnel = TcpListener::bind("127.0.0.1:0")?;
    let port = tunnel.local_addr()?.port();
    let connection = cluster.administrator("store-2")?.value("SHOW primary_conninfo")?;
    cluster.configure(
        "store-2",
        "primary_conninfo",
        &format!("{connection} host=127.0.0.1 port={port}"),
    )?;
    let standby = tunnel.accept()?.0;
    let primary = TcpStream::connect(&cluster.process("store-1")?.address)?;
    for (mut from, mut to) in [(standby.try_clone()?, primary.try_clone()?), (primary, standby)] {
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
    }
    wait_until(
        &mut sql,
        &format!("SELECT bool_or(name = '127.0.0.1:{port}') FROM snapdex.roster"),
    )?;
    assert_refused(over_http(&cluster, None), 503, "forget_standbys");
    sql.run("SELECT snapdex.forget_standbys()")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_former_primary_may_be_silent_only_while_the_connector_watches() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    cluster.configure("store-1", "synchronous_standby_names", "walreceiver")?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    wait_until(&mut cluster.sql_on("store-2")?, "SELECT count(*) = 99 FROM items")?;
    cluster.kill("store-1")?;
    cluster.administrator("store-2")?.run("SELECT pg_promote()")?;
    let mut sql = cluster.sql_on("store-2")?;
    wait_until_exact(&cluster, &mut sql)?;

    // For all that the connector can see, it has rejoined and been promoted meanwhile.
    cluster.kill(CONNECTOR).and_then(|()| cluster.restart(CONNECTOR))?;
    wait_for("the connector to return", || compare(&mut sql))?;
    assert_refused(over_http(&cluster, None), 503, "the former primary");
    sql.run("SELECT snapdex.forget_standbys()")?;
    cluster.kill(CONNECTOR).and_then(|()| cluster.restart(CONNECTOR))?;
    wait_until_exact(&cluster, &mut sql)
}
