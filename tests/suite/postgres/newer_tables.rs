//! A plain copy of a running server, in which a table's file is newer than the WAL. Its rows name
//! transactions that have not begun, and would change when those ids are used again.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use snapdex_tests::{Cluster, Sql, wait_for};

use super::failover::{expect_only_count, promote, with_standbys};
use super::{BODY, assert_fails, create_index, restart_with, wait_until, with_items};
use crate::command_line::printed;

/// More ids and more WAL than the copy uses by itself during a test.
const XID_GAP: u64 = 1000;
const WAL_GAP: &str = "SELECT pg_logical_emit_message(true, '', repeat('a', 1 << 22))";

const MARKER: &str = "snapdex/running";
const COPY_WARNING: &str = "this is a copy of a server that had not been shut down";
const CHECK_WARNING: &str = "because its table may be newer than the WAL";
/// After a restart, the relay cannot learn which tables to check until this has ended.
const HOLD_CHECK_BACK: &str = "BEGIN; LOCK pg_inherits; PREPARE TRANSACTION 'check'";

#[test]
fn the_automatic_rebuild_refuses_it_until_its_ids_have_been_used() -> Result<()> {
    let (cluster, mut sql) = with_quiet_items()?;
    create_index(&mut sql)?;
    let xid = start_copy(&cluster, |sql| {
        let xid = commit(sql, "DELETE FROM items WHERE id <= 3")?;
        assert!(cluster.command(&["cleanup"])?.status.success());
        Ok(xid)
    })?;
    let address = format!("127.0.0.1:{}", cluster.process("store-1")?.peer_port()?);
    wait_for("an adoption", || printed(cluster.command(&["adopt", &address, "--accept-loss"])?))?;

    wait_for("the reason in the log", || {
        let log = cluster.log("store-1")?;
        ensure!(log.contains(&format!("page 0 names transaction {xid}")));
        Ok(())
    })?;
    assert_eq!(cluster.http(0).get("/items/_count")?.status, 503);

    let mut sql = cluster.sql()?;
    sql.run(WAL_GAP)?;
    use_ids_before(&mut sql, xid + 1)?;
    expect_equal_counts(&cluster, &mut sql)
}

#[test]
fn an_index_does_not_outlive_a_copy_that_has_an_aborted_change() -> Result<()> {
    expect_copy_noticed(replace_folder)
}

#[test]
fn a_copy_is_noticed_if_cp_puts_it_over_the_folder() -> Result<()> {
    expect_copy_noticed(|cluster, copy, data| {
        cluster.kill("store-1")?;
        cp("-a", &copy.join("."), data)
    })
}

#[test]
fn a_copy_that_keeps_its_marker_is_found_out_by_its_pages() -> Result<()> {
    expect_index_refused("page 0 has an LSN at which the WAL has no change to it", |_| Ok(()))
}

#[test]
fn a_copy_is_found_out_by_the_pages_of_any_partition() -> Result<()> {
    let (cluster, mut sql) = with_quiet_items()?;
    sql.run(
        "CREATE TABLE whole (LIKE items INCLUDING ALL) PARTITION BY LIST (id);
         CREATE TABLE zero PARTITION OF whole FOR VALUES IN (0)",
    )?;
    sql.run("SELECT snapdex.create_index('whole')")?;
    sql.run("ALTER TABLE whole ATTACH PARTITION items DEFAULT")?;
    assert!(cluster.command(&["cleanup"])?.status.success());
    let change = |sql: &mut Sql| sql.run("BEGIN; DELETE FROM whole WHERE id <= 3; ROLLBACK");
    start_copy_with(&cluster, change, restore_keeping_marker)?;
    wait_for("the check to find the page", || {
        let log = cluster.log("store-1")?;
        anyhow::ensure!(log.contains(CHECK_WARNING) && log.contains("page 0 has"), "it has not");
        Ok(())
    })
}

/// Neither the marker nor the floor can have moved on.
#[test]
fn a_copy_is_found_out_although_the_relay_was_paused_until_the_crash() -> Result<()> {
    let (cluster, mut sql) = with_quiet_items()?;
    create_index(&mut sql)?;
    let relay = cluster.pause_relay()?;
    let data = cluster.process("store-1")?.dir.join("data");
    let copy = data.with_file_name("copy");
    sql.run("CHECKPOINT")?;
    cp("-a", &data, &copy)?;
    let xid = sql.value("SELECT txid_current()")?.parse::<u64>()? + XID_GAP;
    use_ids_before(&mut sql, xid)?;
    // Without a relay it fails, but has marked a row by then.
    let mut writer = cluster.sql()?;
    assert_fails(writer.run("SET snapdex.timeout = '100ms'; DELETE FROM items"), "57014", "");
    sql.run("CHECKPOINT")?;
    let table = sql.value("SELECT pg_relation_filepath('items')")?;
    fs::copy(data.join(&table), copy.join(&table))?;
    cluster.pause("store-1")?;
    kill(relay, Signal::SIGKILL)?;
    restore_keeping_marker(&cluster, &copy, &data)?;
    cluster.restart("store-1")?;

    let mut sql = cluster.sql()?;
    sql.run(WAL_GAP)?;
    use_ids_before(&mut sql, xid + 1)?;
    expect_equal_counts(&cluster, &mut sql)?;
    assert!(cluster.log("store-1")?.contains(CHECK_WARNING));
    Ok(())
}

/// The page then has an LSN that the WAL accounts for, and only the copy's rows give it away.
#[test]
fn a_write_after_the_recovery_does_not_hide_what_a_copy_has_on_the_same_page() -> Result<()> {
    expect_index_refused("that the WAL lacks", |sql| {
        sql.run(WAL_GAP)?;
        sql.run("INSERT INTO items VALUES (11)")?;
        sql.run("CHECKPOINT").map(drop)
    })
}

/// The rows were deleted and vacuumed away, so the page names no later transaction.
#[test]
fn a_page_whose_only_trace_was_its_lsn_is_found_out_although_it_is_written_again() -> Result<()> {
    expect_replaced_lsn_found("on", false, "page 0 had a change that the WAL lacks")
}

#[test]
fn such_a_page_is_distrusted_without_full_page_writes() -> Result<()> {
    expect_replaced_lsn_found("off", false, "page 0 may have had a change that the WAL lacks")
}

#[test]
fn such_a_page_is_distrusted_after_a_promotion() -> Result<()> {
    expect_replaced_lsn_found("on", true, "page 0 may have had a change that the WAL lacks")
}

#[test]
fn a_copy_that_is_recovered_in_single_user_mode_loses_its_index() -> Result<()> {
    let (cluster, mut sql) = with_quiet_items()?;
    create_index(&mut sql)?;
    let programs = sql.value("SELECT setting FROM pg_config WHERE name = 'BINDIR'")?;
    cluster.nodes().iter().try_for_each(|node| cluster.kill(&node.name))?;
    start_copy_with(&cluster, vacuum_rows_away, |cluster, copy, data| {
        restore_keeping_marker(cluster, copy, data)?;
        recover_in_single_user_mode(&programs, data)
    })?;
    cluster.nodes().iter().try_for_each(|node| cluster.restart(&node.name))?;
    let mut sql = cluster.sql()?;
    sql.run(WAL_GAP)?;
    expect_equal_counts(&cluster, &mut sql)
}

/// That is how Patroni restarts its leader after a power cut.
#[test]
fn a_sound_server_that_is_recovered_in_single_user_mode_keeps_its_index() -> Result<()> {
    let (cluster, mut sql) = with_standbys(0)?;
    let cluster = cluster.forbidding_rebuilds();
    let programs = sql.value("SELECT setting FROM pg_config WHERE name = 'BINDIR'")?;
    shut_down(&cluster, Signal::SIGQUIT)?;
    let data = cluster.process("store-1")?.dir.join("data");
    recover_in_single_user_mode(&programs, &data)?;
    fs::write(data.join("standby.signal"), "")?;
    cluster.restart("store-1")?;
    promote(&cluster, "store-1")?.run("DELETE FROM items WHERE id <= 40")?;
    expect_only_count(&cluster, 60)
}

fn recover_in_single_user_mode(programs: &str, data: &Path) -> Result<()> {
    let library = data.with_file_name("single-user.so");
    fs::copy(Path::new(snapdex_tests::extension()).join("snapdex.so"), &library)?;
    let preload = format!("shared_preload_libraries={}", library.display());
    let owner = fs::metadata(data)?;
    let mut single = Command::new(Path::new(programs).join("postgres"));
    single.args(["--single", "-D", ".", "-c", &preload, "postgres"]);
    printed(single.current_dir(data).uid(owner.uid()).gid(owner.gid()).output()?).map(drop)
}

fn vacuum_rows_away(sql: &mut Sql) -> Result<()> {
    sql.run("SELECT snapdex.drop_index('items')")?;
    sql.run("DELETE FROM items WHERE id <= 3")?;
    sql.run("CREATE EXTENSION pageinspect")?;
    wait_for("the rows to go", || {
        sql.run("VACUUM items")?;
        let versions = "SELECT count(t_xmin) FROM heap_page_items(get_raw_page('items', 0))";
        ensure!(sql.value(versions)? == "7");
        Ok(())
    })
}

fn expect_replaced_lsn_found(
    full_page_writes: &str,
    is_promoted: bool,
    warning: &str,
) -> Result<()> {
    let (cluster, mut sql) = with_quiet_items()?;
    sql.run(&format!("ALTER SYSTEM SET full_page_writes = {full_page_writes}"))?;
    create_index(&mut sql)?;
    sql.run(HOLD_CHECK_BACK)?;
    cluster.nodes().iter().try_for_each(|node| cluster.kill(&node.name))?;
    let change = |sql: &mut Sql| {
        sql.run("ROLLBACK PREPARED 'check'")?;
        vacuum_rows_away(sql)
    };
    start_copy_with(&cluster, change, |cluster, copy, data| {
        if is_promoted {
            fs::write(copy.join("standby.signal"), "")?;
        }
        restore_keeping_marker(cluster, copy, data)
    })?;
    cluster.nodes().iter().try_for_each(|node| cluster.restart(&node.name))?;

    let mut sql = if is_promoted { promote_once_following(&cluster)? } else { cluster.sql()? };
    sql.run("SET snapdex.timeout = '100s'")?;
    for statement in [WAL_GAP, "INSERT INTO items VALUES (11)", "REINDEX TABLE items", "CHECKPOINT"]
    {
        sql.run(statement)?;
    }
    sql.run("ROLLBACK PREPARED 'check'")?;
    expect_equal_counts(&cluster, &mut sql)?;
    assert!(cluster.log("store-1")?.contains(warning));
    Ok(())
}

#[test]
fn a_commit_that_only_pg_xact_has_is_found_out() -> Result<()> {
    expect_unlogged_commit_found("only pg_xact has", "SELECT 'pg_xact/0000'")
}

#[test]
fn a_commit_that_only_hint_bits_have_is_found_out() -> Result<()> {
    expect_unlogged_commit_found("only a hint bit has", "SELECT pg_relation_filepath('items')")
}

#[test]
fn writes_between_a_real_crash_and_its_check_cost_no_index() -> Result<()> {
    let (cluster, mut sql) = with_quiet_items()?;
    let cluster = cluster.forbidding_rebuilds();
    create_index(&mut sql)?;
    sql.run(HOLD_CHECK_BACK)?;
    cluster.kill("store-1")?;
    cluster.restart("store-1")?;

    let mut sql = cluster.sql()?;
    sql.run("SET snapdex.timeout = '100s'")?;
    sql.run("COPY items (id) FROM PROGRAM 'seq 11 1000'")?;
    sql.run(
        "BEGIN; SELECT FROM items FOR KEY SHARE; SAVEPOINT s; UPDATE items SET price = 0; COMMIT",
    )?;
    sql.run("BEGIN; DELETE FROM items WHERE id % 2 = 0; ROLLBACK")?;
    sql.run("DELETE FROM items WHERE id % 10 = 0")?;
    sql.run("INSERT INTO items VALUES (1), (10) ON CONFLICT (id) DO UPDATE SET price = 1")?;
    sql.run("CHECKPOINT")?;
    sql.run("ROLLBACK PREPARED 'check'")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 901);
    assert!(!cluster.log("store-1")?.contains(CHECK_WARNING));
    Ok(())
}

/// Patroni restarts a leader in this way. A write that precedes the next checkpoint logs no image.
#[test]
fn nor_do_they_if_the_server_has_come_back_through_standby_mode() -> Result<()> {
    let (cluster, mut sql) = with_quiet_items()?;
    let cluster = cluster.forbidding_rebuilds();
    create_index(&mut sql)?;
    sql.run("CHECKPOINT")?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    sql.run(HOLD_CHECK_BACK)?;
    cluster.kill("store-1")?;
    fs::write(cluster.process("store-1")?.dir.join("data/standby.signal"), "")?;
    cluster.restart("store-1")?;

    let checkpointer = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'";
    let checkpointer = Pid::from_raw(cluster.sql_on("store-1")?.value(checkpointer)?.parse()?);
    kill(checkpointer, Signal::SIGSTOP)?;
    let mut sql = promote_once_following(&cluster)?;
    sql.run("DELETE FROM items WHERE id = 2")?;
    kill(checkpointer, Signal::SIGCONT)?;
    sql.run("CHECKPOINT")?;
    sql.run("ROLLBACK PREPARED 'check'")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 8);
    assert!(!cluster.log("store-1")?.contains(CHECK_WARNING));
    Ok(())
}

fn promote_once_following(cluster: &Cluster) -> Result<Sql> {
    wait_for("the standby's worker", || {
        ensure!(cluster.log("store-1")?.contains("this standby follows Snapdex's feed"));
        Ok(())
    })?;
    promote(cluster, "store-1")
}

/// `rsync` leaves a file alone if it has the same size and modification time, in seconds.
#[test]
fn the_marker_looks_changed_to_rsync_once_the_wal_has_grown() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let marker = cluster.process("store-1")?.dir.join("data").join(MARKER);
    let mut last = marker.metadata()?;
    wait_for("the same file to have another time", || {
        sql.run("CHECKPOINT")?;
        let before = std::mem::replace(&mut last, marker.metadata()?);
        ensure!(last.ino() == before.ino() && last.mtime() != before.mtime());
        Ok(())
    })
}

#[test]
fn a_copy_is_noticed_if_it_overwrites_every_file_in_place_after_a_checkpoint() -> Result<()> {
    expect_copy_noticed(|cluster, copy, data| {
        wait_for("a new marker", || {
            ensure!(fs::read(data.join(MARKER))? != fs::read(copy.join(MARKER))?);
            Ok(())
        })?;
        cluster.kill("store-1")?;
        cp("-r", &copy.join("."), data)
    })
}

#[test]
fn a_copy_is_noticed_if_the_server_was_shut_down_before_its_marker_was_copied() -> Result<()> {
    for signal in [Signal::SIGINT, Signal::SIGQUIT] {
        expect_copy_noticed(|cluster, copy, data| {
            shut_down(cluster, signal)?;
            // The old postmaster may not have been reaped yet.
            fs::remove_file(copy.join("postmaster.pid"))?;
            fs::remove_file(copy.join(MARKER))?;
            if data.join(MARKER).exists() {
                cp("-a", &data.join(MARKER), &copy.join(MARKER))?;
            }
            fs::remove_dir_all(data)?;
            Ok(fs::rename(copy, data)?)
        })?;
    }
    Ok(())
}

#[test]
fn no_way_of_stopping_a_server_is_taken_for_a_copy() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let cluster = cluster.forbidding_rebuilds();
    create_index(&mut sql)?;
    // Each recovery would first sync every file, which can take minutes on a busy disk.
    sql.run("ALTER SYSTEM SET fsync = off")?;
    let marker = cluster.process("store-1")?.dir.join("data").join(MARKER);
    let stops: [&dyn Fn() -> Result<()>; 4] = [
        &|| shut_down(&cluster, Signal::SIGINT),
        &|| cluster.kill("store-1"),
        &|| shut_down(&cluster, Signal::SIGQUIT),
        // An earlier version wrote no marker.
        &|| cluster.kill("store-1").and_then(|()| Ok(fs::remove_file(&marker)?)),
    ];
    for stop in stops {
        stop()?;
        cluster.restart("store-1")?;
        expect_equal_counts(&cluster, &mut cluster.sql()?)?;
    }
    assert!(!cluster.log("store-1")?.contains(COPY_WARNING));
    Ok(())
}

#[test]
fn a_copy_of_a_server_that_was_shut_down_keeps_its_index() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let cluster = cluster.forbidding_rebuilds();
    create_index(&mut sql)?;
    shut_down(&cluster, Signal::SIGINT)?;
    let store = cluster.process("store-1")?;
    let [data, original] = ["data", "original"].map(|name| store.dir.join(name));
    fs::rename(&data, &original)?;
    cp("-a", &original, &data)?;

    cluster.restart("store-1")?;
    let mut sql = cluster.sql()?;
    sql.run("SET snapdex.timeout = '100s'")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    Ok(())
}

#[test]
fn a_build_refuses_a_version_that_no_snapshot_sees_yet() -> Result<()> {
    expect_refusal("names transaction", |sql| sql.run("INSERT INTO items VALUES (11)").map(drop))
}

#[test]
fn a_build_refuses_a_multixact_that_has_not_been_created() -> Result<()> {
    expect_refusal("names multixact", |sql| {
        let delete =
            "BEGIN; SELECT FROM items FOR KEY SHARE; SAVEPOINT s; DELETE FROM items; COMMIT";
        sql.run(delete).map(drop)
    })
}

#[test]
fn a_build_refuses_a_page_beyond_the_end_of_the_wal() -> Result<()> {
    expect_refusal("beyond the end of the WAL", |sql| {
        sql.run(WAL_GAP)?;
        sql.run("SELECT FROM items FOR UPDATE").map(drop)
    })
}

#[test]
fn a_build_waits_for_the_transaction_that_has_such_an_id_now() -> Result<()> {
    let (cluster, mut sql, mut owner) = with_reused_id()?;
    let build = thread::spawn(move || create_index(&mut sql));
    let mut sql = cluster.sql()?;
    wait_until(
        &mut sql,
        "SELECT EXISTS (SELECT FROM snapdex.indexes)
             OR EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'transactionid')",
    )?;
    owner.run("COMMIT")?;
    build.join().expect("the builder panicked")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 7);
    Ok(())
}

#[test]
fn a_builder_that_has_such_an_id_itself_is_refused() -> Result<()> {
    let (_cluster, _, mut owner) = with_reused_id()?;
    assert_fails(create_index(&mut owner), "XX001", "names transaction");
    Ok(())
}

/// The builder's own changes, subtransactions, multixacts and a prepared transaction are all real.
#[test]
fn a_healthy_table_is_not_refused() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("VACUUM FREEZE items")?;
    sql.run("BEGIN; SELECT FROM items WHERE id <= 5 FOR KEY SHARE; PREPARE TRANSACTION 'locker'")?;
    sql.run("UPDATE items SET price = 0 WHERE id = 1")?;
    sql.run(
        "BEGIN; SAVEPOINT s; UPDATE items SET price = 0 WHERE id = 2; PREPARE TRANSACTION 'p'",
    )?;
    // This one stays open, and has given its lock up.
    let mut undone = cluster.sql()?;
    undone.run("BEGIN; SAVEPOINT s; DELETE FROM items WHERE id = 10; ROLLBACK TO s")?;
    let build = thread::spawn(move || {
        sql.run(&format!(
            "BEGIN; SAVEPOINT a; UPDATE items SET price = 0 WHERE id = 3; RELEASE a;
             SAVEPOINT b; DELETE FROM items WHERE id = 9; ROLLBACK TO b;
             DELETE FROM items WHERE id = 8; SELECT snapdex.rebuild_index('items', '{BODY}'); COMMIT"
        ))
    });
    let mut sql = cluster.sql()?;
    wait_until(
        &mut sql,
        "SELECT count(*) = 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'",
    )?;
    sql.run("COMMIT PREPARED 'p'")?;
    build.join().expect("the builder panicked")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 9);
    Ok(())
}

/// The failed cursor releases the lock under which its first row was written.
#[test]
fn a_builder_that_has_written_the_table_and_lost_its_lock_is_not_refused() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run(
        "CREATE FUNCTION add_item() RETURNS int LANGUAGE plpgsql
         AS 'BEGIN INSERT INTO items VALUES (11); RETURN 1; END'",
    )?;
    sql.run("BEGIN; DECLARE twice CURSOR FOR SELECT add_item() FROM generate_series(1, 2)")?;
    sql.run("FETCH twice; SAVEPOINT s")?;
    assert_fails(sql.run("FETCH twice"), "23505", "duplicate key");
    sql.run("ROLLBACK TO s")?;
    sql.run("SELECT snapdex.rebuild_index('items')")?;
    let mut earlier = cluster.sql()?;
    earlier.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    sql.run("COMMIT")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 11);
    // The new index has the builder's row, so it cannot answer for an earlier snapshot.
    assert_fails(earlier.search("items", "{}"), "42P01", "");
    Ok(())
}

/// The writer deletes a row just before the capture starts, and then loses its lock.
#[test]
fn a_build_waits_for_a_writer_that_has_lost_its_lock() -> Result<()> {
    let (cluster, mut builder) = with_quiet_items()?;
    create_index(&mut builder)?;
    let mut sql = cluster.sql()?;
    let mut writer = cluster.sql()?;
    writer.run("SET snapdex.timeout = '100s'")?;
    writer.run(
        "CREATE FUNCTION delete_item(key int) RETURNS int LANGUAGE plpgsql
         AS 'BEGIN DELETE FROM items WHERE id = key; RETURN 1 / key; END'",
    )?;
    let pid = builder.value("SELECT pg_backend_pid()")?;
    let builder_is =
        |state: &str| format!("SELECT {state} FROM pg_stat_activity WHERE pid = {pid}");

    // No capture starts until the nodes have created its generation.
    cluster.nodes().iter().try_for_each(|node| cluster.pause(&node.name))?;
    let build = thread::spawn(move || {
        builder.run("SELECT snapdex.rebuild_index('items')").map(|_| builder)
    });
    wait_until(&mut sql, &builder_is("wait_event_type IS NOT DISTINCT FROM 'Extension'"))?;
    writer.run("BEGIN; DECLARE k CURSOR FOR SELECT delete_item(n) FROM unnest(ARRAY[1, 0]) n")?;
    writer.run("FETCH k; SAVEPOINT s")?;
    assert_fails(writer.run("FETCH k"), "22012", "division by zero");
    writer.run("ROLLBACK TO s")?;
    cluster.nodes().iter().try_for_each(|node| cluster.resume(&node.name))?;

    wait_until(&mut sql, &builder_is("(state = 'idle' OR wait_event = 'transactionid') IS TRUE"))?;
    writer.run("COMMIT")?;
    let mut builder = build.join().expect("the builder panicked")?;
    assert_eq!(builder.checked_search("items", "{}")?["hits"]["total"]["value"], 9);
    Ok(())
}

/// A rewrite counts no rows as changed.
#[test]
fn a_builder_that_has_rewritten_the_table_and_lost_its_lock_is_not_refused() -> Result<()> {
    let (_cluster, mut sql) = with_items(10)?;
    sql.run(
        "CREATE FUNCTION rewrite(n int) RETURNS int LANGUAGE plpgsql
         AS 'BEGIN ALTER TABLE items ALTER price TYPE bigint USING price + 1; RETURN 1 / n; END'",
    )?;
    sql.run("BEGIN; DECLARE twice CURSOR FOR SELECT rewrite(n) FROM generate_series(-1, 0) n")?;
    sql.run("FETCH twice; SAVEPOINT s")?;
    assert_fails(sql.run("FETCH twice"), "22012", "division by zero");
    sql.run("ROLLBACK TO s")?;
    create_index(&mut sql)?;
    sql.run("COMMIT")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    Ok(())
}

/// A builder that has written the table adds the triggers itself, so only its lock keeps other writers out.
#[test]
fn a_build_keeps_its_locks_although_the_cursor_that_ran_it_fails() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    sql.run(&format!(
        "CREATE FUNCTION build() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
             INSERT INTO items VALUES (11);
             PERFORM snapdex.create_index('items', '{BODY}');
             RETURN 1;
         END $$"
    ))?;
    sql.run("BEGIN; DECLARE twice CURSOR FOR SELECT build() FROM generate_series(1, 2)")?;
    sql.run("FETCH twice; SAVEPOINT s")?;
    assert_fails(sql.run("FETCH twice"), "23505", "duplicate key");
    sql.run("ROLLBACK TO s")?;

    let mut writer = cluster.sql()?;
    assert_fails(writer.run("SET LOCAL lock_timeout = '100ms'; DELETE FROM items"), "55P03", "");
    sql.run("COMMIT")?;
    writer.run("DELETE FROM items WHERE id = 1")?;
    assert_eq!(sql.checked_search("items", "{}")?["hits"]["total"]["value"], 10);
    Ok(())
}

/// No autovacuum takes an id or changes a page.
fn with_quiet_items() -> Result<(Cluster, Sql)> {
    let (cluster, _) = with_items(10)?;
    restart_with(&cluster, "autovacuum = off")?;
    cluster.wait_for_green()?;
    let mut sql = cluster.sql()?;
    sql.run("SET snapdex.timeout = '100s'")?;
    Ok((cluster, sql))
}

fn expect_equal_counts(cluster: &Cluster, sql: &mut Sql) -> Result<()> {
    let count = wait_for("a search", || cluster.http(0).get("/items/_count")?.ok())?;
    assert_eq!(count["count"].to_string(), sql.value("SELECT count(*) FROM items")?);
    Ok(())
}

/// The copy has an aborted change. The nodes have no commit that it lacks, so only the relay can tell
/// that it is one.
fn expect_copy_noticed(restore: impl FnOnce(&Cluster, &Path, &Path) -> Result<()>) -> Result<()> {
    let (cluster, mut sql) = with_quiet_items()?;
    // The relay cannot tell on a file system that has no birth times.
    if !cluster.dir().metadata()?.created().is_ok_and(|born| born > UNIX_EPOCH) {
        return Ok(());
    }
    create_index(&mut sql)?;
    assert!(cluster.command(&["cleanup"])?.status.success());
    let change = |sql: &mut Sql| {
        sql.run("BEGIN; DELETE FROM items WHERE id <= 3")?;
        let xid: u64 = sql.value("SELECT txid_current()")?.parse()?;
        sql.run("ROLLBACK")?;
        Ok(xid)
    };
    let xid = start_copy_with(&cluster, change, restore)?;

    let mut sql = cluster.sql()?;
    sql.run(WAL_GAP)?;
    use_ids_before(&mut sql, xid + 1)?;
    expect_equal_counts(&cluster, &mut sql)?;
    assert!(cluster.log("store-1")?.contains(COPY_WARNING));
    Ok(())
}

/// As above, but the copy keeps the marker, as a snapshot of the disk does. `meanwhile` runs between
/// the recovery and its check.
fn expect_index_refused(reason: &str, meanwhile: fn(&mut Sql) -> Result<()>) -> Result<()> {
    let (cluster, mut sql) = with_quiet_items()?;
    create_index(&mut sql)?;
    assert!(cluster.command(&["cleanup"])?.status.success());
    sql.run(HOLD_CHECK_BACK)?;
    let change = |sql: &mut Sql| {
        sql.run("BEGIN; DELETE FROM items WHERE id <= 3")?;
        let xid: u64 = sql.value("SELECT txid_current()")?.parse()?;
        sql.run("ROLLBACK")?;
        Ok(xid)
    };
    let xid = start_copy_with(&cluster, change, restore_keeping_marker)?;

    let mut sql = cluster.sql()?;
    sql.run("SET snapdex.timeout = '100s'")?;
    meanwhile(&mut sql)?;
    sql.run("ROLLBACK PREPARED 'check'")?;
    assert_fails(sql.search("items", "{}"), "57014", "stale");
    let log = cluster.log("store-1")?;
    assert!(log.contains(CHECK_WARNING) && log.contains(reason) && !log.contains(COPY_WARNING));
    sql.run(WAL_GAP)?;
    use_ids_before(&mut sql, xid + 1)?;
    expect_equal_counts(&cluster, &mut sql)
}

/// Every folder goes back to before a commit, except for the one file that `path_query` names.
fn expect_unlogged_commit_found(reason: &str, path_query: &str) -> Result<()> {
    let (cluster, mut sql) = with_quiet_items()?;
    create_index(&mut sql)?;
    let mut writer = cluster.sql()?;
    writer.run("SET snapdex.timeout = '100s'; BEGIN; DELETE FROM items WHERE id <= 3")?;
    sql.run("CHECKPOINT")?;
    let data = cluster.process("store-1")?.dir.join("data");
    let copy = data.with_file_name("copy");
    cluster.pause("store-1")?;
    cp("-a", &data, &copy)?;
    for node in cluster.nodes() {
        cluster.pause(&node.name)?;
        cp("-a", &node.dir, &node.dir.with_extension("copy"))?;
    }
    cluster.processes().iter().try_for_each(|process| cluster.resume(&process.name))?;

    writer.run("COMMIT")?;
    assert_eq!(sql.value("SELECT count(*) FROM items")?, "7");
    sql.run("CHECKPOINT")?;
    let path = sql.value(path_query)?;
    fs::copy(data.join(&path), copy.join(&path))?;
    restore_keeping_marker(&cluster, &copy, &data)?;
    for node in cluster.nodes() {
        cluster.kill(&node.name)?;
        fs::remove_dir_all(&node.dir)?;
        fs::rename(node.dir.with_extension("copy"), &node.dir)?;
    }
    cluster.processes().iter().try_for_each(|process| cluster.restart(&process.name))?;

    let mut sql = cluster.sql()?;
    sql.run(WAL_GAP)?;
    assert_eq!(sql.value("SELECT count(*) FROM items")?, "7");
    expect_equal_counts(&cluster, &mut sql)?;
    assert!(cluster.log("store-1")?.contains(reason));
    Ok(())
}

fn expect_refusal(reason: &str, change: fn(&mut Sql) -> Result<()>) -> Result<()> {
    let (cluster, _) = with_quiet_items()?;
    start_copy(&cluster, change)?;
    let mut sql = cluster.sql()?;
    sql.run("SET snapdex.timeout = '100s'")?;
    assert_fails(create_index(&mut sql), "XX001", reason);
    Ok(())
}

/// Returns a copy whose table has a delete of three rows, a session, and an open transaction that
/// has been given that delete's id.
fn with_reused_id() -> Result<(Cluster, Sql, Sql)> {
    let (cluster, _) = with_quiet_items()?;
    let xid = start_copy(&cluster, |sql| commit(sql, "DELETE FROM items WHERE id <= 3"))?;
    let mut sql = cluster.sql()?;
    let mut owner = cluster.sql()?;
    for session in [&mut sql, &mut owner] {
        session.run("SET snapdex.timeout = '100s'")?;
    }
    sql.run(WAL_GAP)?;
    use_ids_before(&mut sql, xid)?;
    owner.run("BEGIN")?;
    assert_eq!(owner.value("SELECT txid_current()")?, xid.to_string());
    cluster.wait_for_green()?;
    Ok((cluster, sql, owner))
}

/// Replaces the server with a copy in which only the file of `items` has `change`.
fn start_copy<T>(cluster: &Cluster, change: impl FnOnce(&mut Sql) -> Result<T>) -> Result<T> {
    start_copy_with(cluster, change, replace_folder)
}

/// The same, where `restore` is given the copy and the server's folder, and must stop the server.
fn start_copy_with<T>(
    cluster: &Cluster,
    change: impl FnOnce(&mut Sql) -> Result<T>,
    restore: impl FnOnce(&Cluster, &Path, &Path) -> Result<()>,
) -> Result<T> {
    let data = cluster.process("store-1")?.dir.join("data");
    let copy = data.with_file_name("copy");
    let mut sql = cluster.sql()?;
    sql.run("SET snapdex.timeout = '100s'")?;
    sql.run("CHECKPOINT")?;
    cluster.pause("store-1")?;
    cp("-a", &data, &copy)?;
    cluster.resume("store-1")?;

    let now: u64 = sql.value("SELECT txid_current()")?.parse()?;
    use_ids_before(&mut sql, now + XID_GAP)?;
    let outcome = change(&mut sql)?;
    sql.run("CHECKPOINT")?;
    let table = sql.value("SELECT pg_relation_filepath('items')")?;
    fs::copy(data.join(&table), copy.join(&table))?;

    restore(cluster, &copy, &data)?;
    cluster.restart("store-1")?;
    Ok(outcome)
}

fn replace_folder(cluster: &Cluster, copy: &Path, data: &Path) -> Result<()> {
    cluster.kill("store-1")?;
    fs::remove_dir_all(data)?;
    Ok(fs::rename(copy, data)?)
}

fn restore_keeping_marker(cluster: &Cluster, copy: &Path, data: &Path) -> Result<()> {
    cluster.kill("store-1")?;
    fs::rename(data.join(MARKER), copy.join(MARKER))?;
    fs::remove_dir_all(data)?;
    Ok(fs::rename(copy, data)?)
}

fn cp(option: &str, from: &Path, to: &Path) -> Result<()> {
    printed(Command::new("cp").arg(option).args([from, to]).output()?).map(drop)
}

fn shut_down(cluster: &Cluster, signal: Signal) -> Result<()> {
    let store = cluster.process("store-1")?;
    kill(Pid::from_raw(store.pid()?), signal)?;
    wait_for("PostgreSQL to stop", || {
        ensure!(!store.is_alive());
        Ok(())
    })
}

/// Runs a statement in a transaction of its own, and returns its id.
fn commit(sql: &mut Sql, statement: &str) -> Result<u64> {
    sql.run(&format!("BEGIN; {statement}"))?;
    let xid = sql.value("SELECT txid_current()")?.parse()?;
    sql.run("COMMIT")?;
    Ok(xid)
}

/// Commits empty transactions until the next will get `xid`, or a later id.
fn use_ids_before(sql: &mut Sql, xid: u64) -> Result<()> {
    sql.run(&format!("DO $$ BEGIN WHILE txid_current() + 1 < {xid} LOOP COMMIT; END LOOP; END $$"))
        .map(drop)
}
