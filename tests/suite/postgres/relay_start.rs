//! A relay that starts beside commits of its predecessor that cannot finish.

use std::thread;

use anyhow::Result;
use snapdex_tests::Sql;

use super::{assert_fails, create_index, restart_relay, restart_with, wait_until, with_items};

#[test]
fn it_serves_without_a_commit_that_waits_for_a_standby() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("ALTER SYSTEM SET synchronous_commit = local")?;
    restart_with(&cluster, "synchronous_standby_names = 'away'")?;
    let mut writer = cluster.sql()?;
    writer.run("SET synchronous_commit = on")?;
    let commit = thread::spawn(move || writer.run("DELETE FROM items WHERE id <= 3"));
    let mut sql = cluster.sql()?;
    wait_until(&mut sql, "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")?;

    // The second relay learns of that commit from the first one's checkpoint.
    for (id, total) in [(10, 10), (9, 9)] {
        restart_relay(&mut sql)?;
        assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], total);
        sql.run(&format!("DELETE FROM items WHERE id = {id}"))?;
        assert!(cluster.command(&["cleanup"])?.status.success());
        assert_eq!(cluster.http(0).get("/items/_count")?.ok()?["count"], total - 1);
    }

    sql.run("ALTER SYSTEM RESET synchronous_standby_names")?;
    sql.run("SELECT pg_reload_conf()")?;
    commit.join().expect("the writer panicked")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 5);
    cluster.verify("items")
}

/// PostgreSQL empties such a temporary table after the extension's last hook, and waits for its lock.
#[test]
fn it_cancels_a_commit_that_waits_for_a_lock() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let mut writer = cluster.sql()?;
    writer.run("CREATE TEMP TABLE scratch (id bigint) ON COMMIT DELETE ROWS")?;
    let scratch = writer.value("SELECT 'scratch'::regclass::oid")?;
    // `currval` locks any relation until the transaction ends, before it finds that it is no sequence.
    let mut blocker = cluster.sql()?;
    blocker.run(&format!(
        "BEGIN; DO $$ BEGIN PERFORM currval({scratch}); EXCEPTION WHEN OTHERS THEN END $$"
    ))?;
    let commit =
        thread::spawn(move || writer.run("DELETE FROM items; INSERT INTO scratch VALUES (1)"));
    wait_until(
        &mut sql,
        "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'relation'",
    )?;

    restart_relay(&mut sql)?;
    assert_fails(commit.join().expect("the writer panicked"), "57014", "");
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    Ok(())
}

#[test]
fn it_serves_beside_a_prepare_that_waits_for_a_standby() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("ALTER SYSTEM SET synchronous_commit = local")?;
    restart_with(&cluster, "synchronous_standby_names = 'away'")?;
    let mut writer = cluster.sql()?;
    writer.run("SET synchronous_commit = on")?;
    let prepare = thread::spawn(move || {
        writer.run("BEGIN; DELETE FROM items WHERE id <= 3; PREPARE TRANSACTION 'p'")
    });
    let mut sql = cluster.sql()?;
    wait_until(&mut sql, "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")?;

    restart_relay(&mut sql)?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);

    sql.run("ALTER SYSTEM RESET synchronous_standby_names")?;
    sql.run("SELECT pg_reload_conf()")?;
    prepare.join().expect("the writer panicked")?;
    sql.run("COMMIT PREPARED 'p'")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 7);
    Ok(())
}

#[test]
fn it_releases_the_wal_while_it_waits_for_a_build_that_awaits_a_standby() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("ALTER SYSTEM SET synchronous_commit = local")?;
    restart_with(&cluster, "synchronous_standby_names = 'away'")?;
    let mut builder = cluster.sql()?;
    builder.run("SET synchronous_commit = on")?;
    let commit = thread::spawn(move || builder.run("TRUNCATE items"));
    let mut sql = cluster.sql()?;
    wait_until(&mut sql, "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")?;

    expect_wal_released_after_a_stop(&mut sql)?;

    sql.run("ALTER SYSTEM RESET synchronous_standby_names")?;
    sql.run("SELECT pg_reload_conf()")?;
    commit.join().expect("the builder panicked")?;
    sql.run("INSERT INTO items (id) VALUES (1)")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 1);
    Ok(())
}

#[test]
fn it_releases_the_wal_while_it_waits_for_the_catalogue() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let mut rewriter = cluster.sql()?;
    rewriter.run("BEGIN; ALTER TABLE snapdex.indexes SET UNLOGGED")?;

    expect_wal_released_after_a_stop(&mut sql)?;

    rewriter.run("ROLLBACK")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    Ok(())
}

fn expect_wal_released_after_a_stop(sql: &mut Sql) -> Result<()> {
    sql.run(
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity \
         WHERE backend_type = 'snapdex relay'",
    )?;
    sql.run("SELECT pg_logical_emit_message(true, '', '')")?;
    let end = sql.value("SELECT pg_current_wal_lsn()")?;
    wait_until(sql, &format!("SELECT restart_lsn >= '{end}' FROM pg_replication_slots"))
}
