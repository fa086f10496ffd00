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
fn a_standby_gives_no_token_and_its_primary_demands_one_unless_it_waits_for_it() -> Result<()> {
    let (cluster, mut sql) = with_standby()?;
    let mut standby = cluster.sql_on("store-2")?;
    wait_until(&mut standby, "SELECT to_regclass('items') IS NOT NULL")?;
    assert_fails(standby.run("SELECT snapdex.snapshot()"), "0A000", "only the primary");
    assert_refused(over_http(&cluster, None), 503, "needs a token");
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
        cluster.synchronize_slot()?;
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
        let is_seen = "SELECT to_jsonb(it)::text ~ '\"archive\"' OR standbys > 0 FROM snapdex.installation it";
        let seen = wait_until(&mut sql, is_seen);
        wait_until(
            &mut sql,
            "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = 'archive'",
        )?;
        archiver.join().unwrap().and(seen)
    })?;
    sql.run("SELECT snapdex.forget_standbys()")?;
    assert_eq!(over_http(&cluster, None)?, in_sql(&mut sql)?);
    Ok(())
}
