//! `VACUUM` beside an index: what a token keeps it away from, and what `VACUUM FULL` must not disturb.

use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, thread};

use anyhow::{Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use snapdex_tests::{Sql, wait_for};

use super::{assert_fails, create_index, restart_relay, wait_until, with_items};

#[test]
fn a_token_holds_vacuum_back_in_its_own_database_only() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("CREATE DATABASE other")?;
    sql.run("CREATE ROLE stranger")?;
    let mut other = Sql::connect(&format!("{} dbname=other", cluster.connection_string()))?;
    other.run("CREATE TABLE junk AS SELECT generate_series(1, 1000)")?;

    let mut stranger = cluster.sql()?;
    stranger.run("SET ROLE stranger; BEGIN ISOLATION LEVEL READ COMMITTED")?;
    let token = stranger.value("SELECT snapdex.snapshot()")?;
    other.run("DELETE FROM junk")?;
    wait_for("VACUUM to empty a table of another database", || {
        other.run("VACUUM junk")?;
        let size = other.value("SELECT pg_relation_size('junk')")?;
        ensure!(size == "0", "it has {size} bytes");
        Ok(())
    })?;

    sql.run("DELETE FROM items")?;
    sql.run("VACUUM items")?;
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    sql.run(&format!("SET TRANSACTION SNAPSHOT '{token}'"))?;
    stranger.run("ROLLBACK")?;
    stranger.run("RESET ROLE")?;
    stranger.run("VACUUM items")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    Ok(())
}

/// A reader that has passed the lock on `snapdex.indexes` is held up at its first row, which has a
/// long descriptor. The empty pages that it has yet to read must still be there afterwards.
#[test]
fn vacuum_does_not_shorten_the_catalogue_under_a_reader() -> Result<()> {
    let (cluster, mut sql) = with_items(0)?;
    sql.run(
        "ALTER TABLE snapdex.indexes SET (autovacuum_enabled = off, toast.autovacuum_enabled = off);
         INSERT INTO snapdex.indexes
             SELECT 'items', '', string_agg(md5(n::text), '')::bytea, '' FROM generate_series(1, 500) n",
    )?;
    sql.run(
        "BEGIN;
         INSERT INTO snapdex.indexes SELECT 'items', '', '', '' FROM generate_series(1, 1000);
         ROLLBACK",
    )?;
    let toast = sql.value(
        "SELECT reltoastrelid::regclass FROM pg_class WHERE oid = 'snapdex.indexes'::regclass",
    )?;
    let size = sql.value("SELECT pg_relation_size('snapdex.indexes')")?;

    for tables in ["snapdex.indexes", "items, snapdex.indexes", ""] {
        let mut holder = cluster.sql()?;
        holder.run("BEGIN; LOCK snapdex.indexes")?;
        let mut reindexer = cluster.sql()?;
        reindexer.run(&format!("BEGIN; REINDEX INDEX {toast}_index"))?;
        let mut reader = cluster.sql()?;
        let pid = reader.value("SELECT pg_backend_pid()")?;
        // Every DDL command reads the catalogue.
        let read = thread::spawn(move || reader.run("CREATE TEMP TABLE unrelated ()"));
        wait_until(&mut sql, &format!("SELECT pg_blocking_pids({pid}) <> '{{}}'"))?;
        holder.run("ROLLBACK")?;

        sql.run(&format!("VACUUM (TRUNCATE, PROCESS_TOAST false) {tables}"))?;
        reindexer.run("ROLLBACK")?;
        read.join().expect("the reader panicked")?;
        assert_eq!(sql.value("SELECT pg_relation_size('snapdex.indexes')")?, size);
    }

    // The option still overrides the setting of a table that is vacuumed without the catalogue.
    sql.run("ALTER TABLE items SET (vacuum_truncate = off)")?;
    sql.run("BEGIN; INSERT INTO items VALUES (1); ROLLBACK")?;
    wait_for("VACUUM to shorten another table", || {
        sql.run("VACUUM (TRUNCATE) items")?;
        ensure!(sql.value("SELECT pg_relation_size('items')")? == "0");
        Ok(())
    })
}

/// The backend is delayed between the relay's answer and setting its own `xmin`. The relay's exit
/// frees `VACUUM` meanwhile.
#[test]
fn a_pin_is_not_imported_if_the_relay_exits_during_the_import() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let pin = cluster.http(0).pin("items")?;
    sql.run("DELETE FROM items")?;
    let mut importer = cluster.sql()?;
    let backend = Pid::from_raw(importer.value("SELECT pg_backend_pid()")?.parse()?);
    importer.search("items", "{}")?;
    importer.run("SET snapdex.timeout = '10min'")?;
    importer.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;

    let relay = cluster.pause_relay()?;
    let import = thread::spawn(move || importer.run(&format!("SET TRANSACTION SNAPSHOT '{pin}'")));
    let activity = format!("FROM pg_stat_activity WHERE pid = {backend}");
    wait_until(
        &mut sql,
        &format!("SELECT wait_event IS NOT DISTINCT FROM 'Extension' {activity}"),
    )?;
    wait_for("the backend to send its request, and sleep", || {
        ensure!(fs::read_to_string(format!("/proc/{backend}/status"))?.contains("(sleeping)"));
        Ok(())
    })?;
    kill(backend, Signal::SIGSTOP)?;
    kill(relay, Signal::SIGCONT)?;
    wait_for("the relay to answer", || {
        ensure!(cluster.status()?.to_string().contains(&format!("a token of backend {backend}")));
        Ok(())
    })?;

    restart_relay(&mut sql)?;
    sql.run("VACUUM items")?;
    kill(backend, Signal::SIGCONT)?;
    assert_fails(import.join().expect("the importer panicked"), "72000", "");
    Ok(())
}

/// The relay compares the table with its descriptor while both keep changing. If it ever read the
/// two at different moments, it would call the index stale.
#[test]
fn an_index_stays_exact_and_in_service_while_its_table_is_moved_under_load() -> Result<()> {
    let (cluster, mut sql) = with_items(200)?;
    create_index(&mut sql)?;
    let is_done = AtomicBool::new(false);
    let is_running = || !is_done.load(Ordering::Relaxed);
    let write_and_search = |id: u64| -> Result<()> {
        let mut sql = cluster.sql()?;
        while is_running() {
            sql.run(&format!("UPDATE items SET price = price + 1 WHERE id = {id}"))?;
            sql.checked_search("items", r#"{"sort": ["_id"]}"#)?;
        }
        Ok(())
    };
    let count = || -> Result<()> {
        while is_running() {
            assert_eq!(cluster.http(0).get("/items/_count")?.ok()?["count"], 200);
        }
        Ok(())
    };
    let commands = [
        "VACUUM FULL items",
        "CLUSTER items USING items_pkey",
        "ALTER TABLE items ALTER name TYPE varchar",
        "VACUUM FULL snapdex.indexes",
        "ALTER TABLE items ALTER name TYPE text",
        "ANALYZE items",
    ];
    thread::scope(|scope| {
        let writers = [1, 1, 2].map(|id| scope.spawn(move || write_and_search(id)));
        let reader = scope.spawn(count);
        let mut commands = commands.into_iter().cycle().take(120).chain(["VACUUM FULL"]);
        let moved = commands.try_for_each(|command| sql.run(command).map(drop));
        is_done.store(true, Ordering::Relaxed);
        let mut clients = writers.into_iter().chain([reader]);
        clients.try_for_each(|client| client.join().expect("a client panicked")).and(moved)
    })?;
    cluster.verify("items")
}
