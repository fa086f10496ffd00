//! A relay that starts beside commits of its predecessor that cannot finish, or while it cannot read
//! the catalogue.

use std::fs;
use std::net::TcpStream;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use postgres::fallible_iterator::FallibleIterator;
use snapdex_tests::{Cluster, Sql, wait_for};

use super::{
    BODY, assert_fails, create_index, restart_relay, restart_with, wait_until, with_items,
};

/// A relay syncs several files as it starts, which can be slow on a busy disk.
const LONG_TIMEOUT: &str = "SET snapdex.timeout = '100s'";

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

#[test]
fn it_cancels_a_commit_that_waits_for_a_lock() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let (_, _blocker, commit) = block_a_commit(&cluster, &mut sql)?;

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
fn it_serves_beside_builds_that_wait_for_a_standby() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let cluster = cluster.forbidding_rebuilds();
    create_index(&mut sql)?;
    sql.run(
        "CREATE TABLE others (LIKE items INCLUDING ALL); INSERT INTO others SELECT * FROM items;
         CREATE SCHEMA shop; CREATE TABLE shop.others (LIKE items INCLUDING ALL)",
    )?;
    sql.run("ALTER SYSTEM SET synchronous_commit = local")?;
    restart_with(&cluster, "synchronous_standby_names = 'away'")?;
    cluster.wait_for_green()?;
    let mut builder = cluster.sql()?;
    builder.run("SET synchronous_commit = on")?;
    let commit = thread::spawn(move || {
        builder.run(&format!(
            "SELECT snapdex.create_index('others', '{BODY}'); DELETE FROM others WHERE id = 10;
             TRUNCATE items; INSERT INTO items VALUES (1)"
        ))
    });
    let mut sql = cluster.sql()?;
    wait_until(&mut sql, "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")?;

    sql.run(LONG_TIMEOUT)?;
    // The second relay learns of those builds from the first one's checkpoint.
    for id in [1, 2] {
        restart_relay(&mut sql)?;
        sql.run(&format!("DELETE FROM others WHERE id = {id}"))?;
        assert!(cluster.command(&["cleanup"])?.status.success());
        assert_eq!(cluster.http(0).get("/items/_count")?.ok()?["count"], 10);
        assert_fails(sql.search("others", "{}"), "42P01", "");
    }
    expect_wal_released_after_a_stop(&mut sql)?;
    let rival = sql.run(&format!("SELECT snapdex.create_index('shop.others', '{BODY}')"));
    assert_fails(rival, "22023", "is being built");

    sql.run("ALTER SYSTEM RESET synchronous_standby_names")?;
    sql.run("SELECT pg_reload_conf()")?;
    commit.join().expect("the builder panicked")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 1);
    assert_eq!(sql.checked_search("others", "{}")?["hits"]["total"]["value"], 7);
    Ok(())
}

#[test]
fn it_takes_commits_but_answers_no_search_while_the_catalogue_is_rewritten() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let cluster = cluster.forbidding_rebuilds();
    create_index(&mut sql)?;
    sql.run("BEGIN; DELETE FROM items WHERE id = 10; PREPARE TRANSACTION 'p'")?;
    super::prevent_catalogue_handover(&cluster)?;
    let mut rewriter = cluster.sql()?;
    rewriter.run("BEGIN; ALTER TABLE snapdex.indexes SET UNLOGGED")?;

    sql.run(LONG_TIMEOUT)?;
    for id in [1, 2] {
        restart_relay(&mut sql)?;
        sql.run(&format!("DELETE FROM items WHERE id = {id}"))?;
    }
    sql.run("COMMIT PREPARED 'p'")?;
    expect_wal_released_after_a_stop(&mut sql)?;
    // It cannot know whether an index was changed while no relay ran.
    assert_eq!(cluster.http(0).get("/items/_search?timeout=1s")?.status, 503);

    rewriter.run("ROLLBACK")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 7);
    cluster.verify("items")
}

#[test]
fn it_takes_commits_while_the_lock_table_is_nearly_full() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let cluster = cluster.forbidding_rebuilds();
    create_index(&mut sql)?;
    let relay = cluster.relay_pid()?;
    let mut guest = cluster.sql()?;
    guest.run(
        "DO $$ BEGIN PERFORM pg_advisory_lock(n) FROM generate_series(1, 1000000) n;
         EXCEPTION WHEN out_of_memory THEN PERFORM pg_advisory_unlock(n) FROM generate_series(1, 6) n;
         END $$",
    )?;

    // Any statement can fail meanwhile, if another process has the few entries that are free.
    kill(Pid::from_raw(relay), Signal::SIGTERM)?;
    wait_for("another relay", || {
        ensure!(cluster.relay_pid()? != relay);
        Ok(())
    })?;
    wait_for("a write", || sql.run("DELETE FROM items WHERE id = 1"))?;

    wait_for("room", || guest.run("SELECT pg_advisory_unlock_all()"))?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 9);
    Ok(())
}

/// The first relay's entries become free when it stops, and the second leaves them free.
#[test]
fn it_starts_and_answers_searches_although_the_lock_table_was_filled() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let cluster = cluster.forbidding_rebuilds();
    create_index(&mut sql)?;
    sql.run(LONG_TIMEOUT)?;
    let mut guest = cluster.sql()?;
    guest.run(
        "DO $$ BEGIN PERFORM pg_advisory_lock(n) FROM generate_series(1, 1000000) n;
         EXCEPTION WHEN out_of_memory THEN END $$",
    )?;

    for (id, total) in [(1, 9), (2, 8)] {
        let relay = cluster.relay_pid()?;
        kill(Pid::from_raw(relay), Signal::SIGTERM)?;
        wait_for("another relay", || {
            ensure!(cluster.relay_pid()? != relay);
            Ok(())
        })?;
        // Any statement can fail meanwhile, if other processes have the entries that are free.
        wait_for("a write", || sql.run(&format!("DELETE FROM items WHERE id = {id}")))?;
        let count = wait_for("a search", || cluster.http(0).get("/items/_count")?.ok())?;
        assert_eq!(count["count"], total);
    }
    Ok(())
}

/// The relay connects to no database, for which PostgreSQL takes no lock.
#[test]
fn it_takes_commits_although_the_lock_table_was_filled_between_two_relays() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let cluster = cluster.forbidding_rebuilds();
    create_index(&mut sql)?;
    sql.run(LONG_TIMEOUT)?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    let mut guest = cluster.sql()?;
    let relay = cluster.relay_pid()?;
    let postmaster = Pid::from_raw(cluster.process("store-1")?.pid()?);

    kill(postmaster, Signal::SIGSTOP)?;
    wait_for_state(postmaster.as_raw(), "T")?;
    kill(Pid::from_raw(relay), Signal::SIGTERM)?;
    wait_for_state(relay, "Z")?;
    guest.run(
        "DO $$ BEGIN PERFORM pg_advisory_lock(n) FROM generate_series(1, 1000000) n;
         EXCEPTION WHEN out_of_memory THEN PERFORM pg_advisory_unlock(1), pg_advisory_unlock(2);
         END $$",
    )?;
    kill(postmaster, Signal::SIGCONT)?;

    // Any statement can fail meanwhile, if another process has the two entries that are free.
    wait_for("a write", || sql.run("DELETE FROM items WHERE id = 2"))?;
    wait_for("room", || guest.run("SELECT pg_advisory_unlock_all()"))?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 8);
    Ok(())
}

/// To take entries from such a table, even for a moment, could fail another session's statement.
#[test]
fn it_reserves_no_locks_while_the_lock_table_is_crowded() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run(LONG_TIMEOUT)?;
    let reserved = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 93";
    let mut guest = cluster.sql()?;
    guest.run(
        "SELECT count(pg_advisory_lock(n))
         FROM generate_series(1, current_setting('max_locks_per_transaction')::int * (
             current_setting('max_connections')::int + current_setting('max_wal_senders')::int
             + current_setting('max_worker_processes')::int
             + coalesce(current_setting('autovacuum_worker_slots', true),
                        current_setting('autovacuum_max_workers'))::int + 1)) n",
    )?;

    restart_relay(&mut sql)?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    sql.checked_search("items", "{}")?;
    assert_eq!(sql.value(reserved)?, "0");

    guest.run("SELECT pg_advisory_unlock_all()")?;
    wait_until(&mut sql, &format!("SELECT ({reserved}) = 64"))
}

/// PostgreSQL drops such a temporary table after the extension's last hook, and tells the client. Each
/// of its messages quotes the `CALL`, and so is too long for the socket's buffers.
#[test]
fn it_does_not_wait_for_a_client_that_has_stopped_reading() -> Result<()> {
    const PADDING_BYTES: usize = 16 << 20;
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run(
        "CREATE PROCEDURE talkative(padding text) LANGUAGE plpgsql AS $$ BEGIN
             DELETE FROM items WHERE id <= 3;
             CREATE TEMP TABLE scratch (id bigint) ON COMMIT DROP;
             SET LOCAL client_min_messages = debug2;
             COMMIT;
         END $$",
    )?;
    sql.run("SELECT pg_advisory_lock(1)")?;
    let mut writer = cluster.sql()?;
    let call = format!(
        "DO $$ BEGIN RAISE NOTICE 'begun'; PERFORM pg_advisory_lock(1); CALL talkative('{}'); END $$",
        " ".repeat(PADDING_BYTES)
    );
    // This returns with the first notice, and reads no more until it is asked for rows.
    let rows = writer.query_raw(&call, [0; 0])?;
    sql.run("SELECT pg_advisory_unlock(1)")?;
    wait_until(
        &mut sql,
        "SELECT count(*) = 1 FROM pg_stat_activity \
         WHERE wait_event = 'ClientWrite' AND query LIKE 'DO %'",
    )?;

    sql.run(LONG_TIMEOUT)?;
    restart_relay(&mut sql)?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 7);
    assert_eq!(rows.count()?, 0);
    Ok(())
}

#[test]
fn it_says_why_and_releases_the_wal_while_it_waits_for_a_stopped_process() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let work = "SELECT snapdex.rebuild_index('items'); DELETE FROM items";
    let (writer, _blocker, commit) = block_the_commit_of(work, &cluster, &mut sql)?;
    kill(writer, Signal::SIGSTOP)?;

    expect_wal_released_after_a_stop(&mut sql)?;
    wait_for("the reason in the log", || {
        let log = fs::read_to_string(cluster.dir().join("logs/store-1.log"))?;
        ensure!(log.contains(&format!("cannot start until process {writer} ")));
        Ok(())
    })?;
    let write = sql.run("BEGIN; SET LOCAL snapdex.timeout = '1s'; INSERT INTO items VALUES (11)");
    // On a slow machine the wait may be over by now.
    if !cluster.log("store-1")?.contains(&format!("process {writer} is stuck")) {
        assert_fails(write, "57014", "log says why");
    } else if write.is_err() {
        assert_fails(write, "57014", "");
    }
    sql.run("ROLLBACK")?;

    kill(writer, Signal::SIGCONT)?;
    sql.run(LONG_TIMEOUT)?;
    assert_fails(commit.join().expect("the writer panicked"), "57014", "");
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    Ok(())
}

#[test]
fn it_releases_the_wal_while_a_lock_keeps_it_from_connecting() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let mut blocker = cluster.sql()?;
    blocker.run("BEGIN; LOCK pg_db_role_setting")?;

    expect_wal_released_after_a_stop(&mut sql)?;

    blocker.run("ROLLBACK")?;
    sql.run(LONG_TIMEOUT)?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    Ok(())
}

#[test]
fn it_goes_on_without_the_indexes_that_a_stopped_process_is_committing_to() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("CREATE TABLE other (id bigint PRIMARY KEY); SELECT snapdex.create_index('other')")?;
    let (writer, commit) = stop_in_the_commit_of("DELETE FROM items", &cluster, &mut sql)?;

    sql.run(LONG_TIMEOUT)?;
    for id in [11, 12] {
        restart_relay(&mut sql)?;
        sql.run(&format!("INSERT INTO items VALUES ({id}); INSERT INTO other VALUES ({id})"))?;
    }
    assert_eq!(sql.search("other", "{}")?["hits"]["total"]["value"], 2);
    assert!(format!("{:?}", sql.search("items", "{}")).contains("stale"));

    kill(writer, Signal::SIGCONT)?;
    // Its wait for the epoch may have timed out, but it has committed.
    _ = commit.join().expect("the writer panicked");
    let found = wait_for("the rebuild", || sql.checked_search("items", "{}"))?;
    assert_eq!(found["hits"]["total"]["value"], 2);
    assert!(cluster.automatic_rebuilds().iter().all(|it| it.contains("[items]")));
    Ok(())
}

#[test]
fn it_goes_on_without_the_builds_that_a_stopped_process_is_committing() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("CREATE TABLE other (id bigint PRIMARY KEY)")?;
    let work = "SELECT snapdex.create_index('other'); SELECT snapdex.rebuild_index('items')";
    let (builder, commit) = stop_in_the_commit_of(work, &cluster, &mut sql)?;

    sql.run(LONG_TIMEOUT)?;
    for id in [11, 12] {
        restart_relay(&mut sql)?;
        sql.run(&format!("INSERT INTO items VALUES ({id}); INSERT INTO other VALUES ({id})"))?;
        assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], id);
    }

    kill(builder, Signal::SIGCONT)?;
    _ = commit.join().expect("the builder panicked");
    assert_eq!(first_total(&mut sql, "items")?, 12);
    assert_eq!(first_total(&mut sql, "other")?, 2);
    cluster.verify("items")
}

#[test]
fn it_keeps_the_index_if_the_stopped_process_aborts_its_rebuild() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let cluster = cluster.forbidding_rebuilds();
    create_index(&mut sql)?;
    let work = "SELECT snapdex.rebuild_index('items')";
    let (builder, _blocker, commit) = block_the_commit_of(work, &cluster, &mut sql)?;
    kill(builder, Signal::SIGSTOP)?;

    sql.run(LONG_TIMEOUT)?;
    restart_relay(&mut sql)?;
    sql.run("INSERT INTO items VALUES (11)")?;
    kill(builder, Signal::SIGCONT)?;
    assert_fails(commit.join().expect("the builder panicked"), "57014", "");
    sql.run("INSERT INTO items VALUES (12)")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 12);
    Ok(())
}

/// The total of the first search that is answered.
fn first_total(sql: &mut Sql, table: &str) -> Result<serde_json::Value> {
    Ok(wait_for("the rebuild", || sql.search(table, "{}"))?["hits"]["total"]["value"].take())
}

#[test]
fn it_searches_beside_a_locked_catalogue_unless_that_may_have_changed() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run(LONG_TIMEOUT)?;
    // The next relay saves the catalogues with nothing changing beside it.
    let saved = cluster.process("store-1")?.dir.join(super::CATALOGUE_HANDOVER);
    restart_relay(&mut sql)?;
    sql.search("items", "{}")?;
    wait_for("the catalogues to be saved", || {
        ensure!(String::from_utf8_lossy(&fs::read(&saved)?).contains("items"));
        Ok(())
    })?;
    let mut locker = cluster.sql()?;
    locker.run("BEGIN; ALTER TABLE snapdex.indexes SET UNLOGGED")?;
    restart_relay(&mut sql)?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    let found = wait_for("a search", || cluster.http(0).search("items", "{}"))?;
    assert_eq!(found["hits"]["total"]["value"], 9);
    locker.run("ROLLBACK")?;

    // No relay hears of this change, which must close the index to searches over HTTP.
    sql.run("BEGIN")?;
    sql.run("UPDATE pg_class SET relrowsecurity = true WHERE oid = 'items'::regclass")?;
    sql.run("PREPARE TRANSACTION 'change'")?;
    restart_relay(&mut sql)?;
    locker.run("BEGIN; LOCK pg_enum")?;
    restart_relay(&mut sql)?;
    sql.run("COMMIT PREPARED 'change'")?;
    wait_for("the relay to await the catalogue", || {
        let health = cluster.http(0).get("/_cluster/health")?.ok()?;
        ensure!(health["problems"][0]["kind"] == "catalogue", "{health}");
        Ok(())
    })
}

/// The postmaster blocks signals while it takes a connection, and chooses how long to sleep before it
/// handles them. So it does not wake to restart a relay that exited meanwhile.
#[test]
fn it_starts_although_the_postmaster_was_busy_when_the_last_one_exited() -> Result<()> {
    exit_while_the_postmaster_is_busy(|_, sql| {
        sql.run("SET snapdex.timeout = '45s'")?;
        sql.run("DELETE FROM items WHERE id = 1").map(drop)
    })
}

#[test]
fn it_does_so_with_no_backend_waiting_for_it() -> Result<()> {
    exit_while_the_postmaster_is_busy(|last, sql| {
        let began = std::time::Instant::now();
        let next = format!("backend_type = 'snapdex relay' AND pid <> {last}");
        wait_until(sql, &format!("SELECT count(*) = 1 FROM pg_stat_activity WHERE {next}"))?;
        ensure!(began.elapsed() < Duration::from_secs(45), "the postmaster overslept");
        Ok(())
    })
}

/// `check` is given the pid of the relay that has exited.
fn exit_while_the_postmaster_is_busy(
    check: impl FnOnce(i32, &mut Sql) -> Result<()>,
) -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    restart_with(&cluster, "autovacuum = off")?;
    let mut sql = cluster.sql()?;
    sql.run(LONG_TIMEOUT)?;
    sql.checked_search("items", "{}")?;
    let port: u16 = sql.value("SHOW port")?.parse()?;
    let relay = cluster.relay_pid()?;
    let postmaster = Pid::from_raw(cluster.process("store-1")?.pid()?);

    // Stop it while it is taking a connection, which then stays open and silent.
    let mut connection = None;
    for delay_us in (0..1000).step_by(5) {
        connection = Some(TcpStream::connect(("127.0.0.1", port))?);
        thread::sleep(Duration::from_micros(delay_us));
        kill(postmaster, Signal::SIGSTOP)?;
        let status = wait_for_state(postmaster.as_raw(), "T")?;
        if !status.contains("SigBlk:\t0000000000000000") {
            break;
        }
        kill(postmaster, Signal::SIGCONT)?;
    }
    kill(postmaster, Signal::SIGSTOP)?;
    wait_for_state(postmaster.as_raw(), "T")?;
    kill(Pid::from_raw(relay), Signal::SIGTERM)?;
    wait_for_state(relay, "Z")?;
    kill(postmaster, Signal::SIGCONT)?;

    // Left alone, it would sleep for a minute.
    check(relay, &mut sql)?;
    drop(connection);
    Ok(())
}

/// After a change to the catalogue, a backend waits for the relay for a second beyond its commit.
#[test]
fn a_backend_that_has_committed_does_not_panic_if_the_postmaster_dies() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let server = cluster.process("store-1")?;
    let mut dropper = cluster.sql()?;
    let relay = cluster.pause_relay()?;
    let dropping = thread::spawn(move || dropper.run("SELECT snapdex.drop_index('items')"));
    wait_until(&mut sql, "SELECT count(*) = 0 FROM snapdex.indexes")?;
    kill(Pid::from_raw(server.pid()?), Signal::SIGKILL)?;
    _ = dropping.join();
    kill(relay, Signal::SIGCONT)?;
    server.wait_until_gone()?;
    assert!(!cluster.log("store-1")?.contains("PANIC"));
    Ok(())
}

/// Returns a process's status in `/proc`, once it has this state.
fn wait_for_state(pid: i32, state: &str) -> Result<String> {
    wait_for("a process's state", || {
        let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
        ensure!(status.contains(&format!("State:\t{state}")), "{status}");
        Ok(status)
    })
}

/// Returns a backend that waits for a lock within its commit, the session that has that lock, and the
/// commit's outcome. PostgreSQL empties such a temporary table after the extension's last hook.
fn block_a_commit(cluster: &Cluster, sql: &mut Sql) -> Result<(Pid, Sql, JoinHandle<Result<()>>)> {
    block_the_commit_of("DELETE FROM items", cluster, sql)
}

fn block_the_commit_of(
    work: &'static str,
    cluster: &Cluster,
    sql: &mut Sql,
) -> Result<(Pid, Sql, JoinHandle<Result<()>>)> {
    let mut writer = cluster.sql()?;
    let pid = Pid::from_raw(writer.value("SELECT pg_backend_pid()")?.parse()?);
    // A process that was stopped while it looked for a deadlock would stop all others.
    writer.run("SET deadlock_timeout = '1h'")?;
    writer.run("CREATE TEMP TABLE scratch (id bigint) ON COMMIT DELETE ROWS")?;
    let scratch = writer.value("SELECT 'scratch'::regclass::oid")?;
    // `currval` locks any relation until the transaction ends, before it finds that it is no sequence.
    let mut blocker = cluster.sql()?;
    blocker.run(&format!(
        "BEGIN; DO $$ BEGIN PERFORM currval({scratch}); EXCEPTION WHEN OTHERS THEN END $$"
    ))?;
    let commit = thread::spawn(move || {
        writer.run(&format!("{work}; INSERT INTO scratch VALUES (1)")).map(drop)
    });
    wait_until(sql, "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'relation'")?;
    Ok((pid, blocker, commit))
}

/// Returns a backend that is stopped within its commit, which succeeds once it is resumed.
fn stop_in_the_commit_of(
    work: &'static str,
    cluster: &Cluster,
    sql: &mut Sql,
) -> Result<(Pid, JoinHandle<Result<()>>)> {
    let (writer, mut blocker, commit) = block_the_commit_of(work, cluster, sql)?;
    kill(writer, Signal::SIGSTOP)?;
    wait_for_state(writer.as_raw(), "T")?;
    // It now has its lock, so the relay does not cancel it.
    blocker.run("ROLLBACK")?;
    Ok((writer, commit))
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
