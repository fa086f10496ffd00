//! Which commits a search sees.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::*;

#[test]
fn a_token_keeps_its_snapshot_and_ends_with_its_transaction() -> Result<()> {
    let (cluster, mut sql) = with_items(100)?;
    let mut early = cluster.sql()?;
    let mut reader = cluster.sql()?;
    early.run("BEGIN; DELETE FROM items WHERE id <= 10")?;
    sql.run("UPDATE items SET name = 'moved', id = -id WHERE id > 90")?;
    reader.run("BEGIN")?;
    let token = reader.value("SELECT snapdex.snapshot()")?;
    let pin = cluster.http(0).pin("items")?;
    let then = in_sql(&mut reader)?;
    early.run("COMMIT; UPDATE items SET price = 0")?;
    assert!(cluster.command(&["cleanup"])?.status.success());
    assert_eq!(over_http(&cluster, Some(&token))?, then);
    assert_eq!(over_http(&cluster, None)?, in_sql(&mut sql)?);

    assert_refused(
        over_http(&cluster, Some(&format!("{}{:024}", &token[..8], 0))),
        404,
        "not open",
    );
    reader.run("COMMIT")?;
    assert_refused(over_http(&cluster, Some(&token)), 404, "not open");
    assert_eq!(over_http(&cluster, Some(&pin))?, then);
    Ok(())
}

#[test]
fn a_search_sees_commits_that_have_not_been_flushed() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let mut administrator = cluster.administrator("store-1")?;
    administrator.run("ALTER SYSTEM SET wal_writer_delay = '10s'")?;
    administrator.run("SELECT pg_reload_conf()")?;
    let mut idle = cluster.sql()?;
    idle.run("BEGIN")?;
    sql.run("SET synchronous_commit = off")?;
    for round in 0..10 {
        sql.run("UPDATE items SET price = price + 1 WHERE id = 1")?;
        idle.run("UPDATE items SET price = price + 1 WHERE id = 2")?;
        if round == 5 {
            // The insert position is then just past a page's header, where no record ends.
            administrator.run("SELECT pg_switch_wal()")?;
        }
        assert_eq!(over_http(&cluster, None)?, in_sql(&mut sql)?);
    }
    Ok(())
}

#[test]
fn builds_and_searches_are_exact_under_writes() -> Result<()> {
    let (cluster, mut sql) = with_items(3000)?;
    let is_over = AtomicBool::new(false);
    let write = |lane: u64| {
        let mut sql = cluster.sql()?;
        for round in (0..).take_while(|_| !is_over.load(SeqCst)) {
            let id = lane * 1000 + round % 1000 + 1;
            sql.run(&format!(
                "BEGIN; SET LOCAL synchronous_commit = {}; DELETE FROM items WHERE id = {id};
                 SELECT pg_sleep(0.002 * {lane}); INSERT INTO items VALUES ({id}, 'r{}', {round}); COMMIT",
                round % 2 == 0,
                round % 5
            ))?;
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let writers = [0, 1, 2].map(|lane| scope.spawn(move || write(lane)));
        let reader = scope.spawn(|| {
            (0..3).try_for_each(|_| {
                assert!(cluster.command(&["rebuild", "items"])?.status.success());
                (0..30).try_for_each(|_| compare(&mut sql))
            })
        });
        let read = reader.join();
        is_over.store(true, SeqCst);
        writers.map(|it| it.join()).into_iter().chain([read]).try_for_each(Result::unwrap)
    })?;
    cluster.verify("items")
}

#[test]
fn a_large_transaction_is_streamed_and_only_what_it_commits_is_seen() -> Result<()> {
    let (cluster, mut sql) = with_items(100)?;
    let mut large = cluster.sql()?;
    for (first, ending) in [(100_000, "ROLLBACK"), (200_000, "COMMIT")] {
        large.run("BEGIN; UPDATE items SET price = -1 WHERE id < 50; SAVEPOINT a")?;
        large.run(&format!("SAVEPOINT b; {}; RELEASE b", insert(first, first + 30_000)))?;
        large.run("DELETE FROM items WHERE id <> 100")?;
        compare(&mut sql)?;
        large.run(&format!("ROLLBACK TO a; {}", insert(first, first + 500)))?;
        sql.run("UPDATE items SET price = price + 1 WHERE id = 100")?;
        compare(&mut sql)?;
        large.run(ending)?;
        compare(&mut sql)?;
    }
    wait_until(&mut sql, "SELECT stream_txns >= 2 FROM pg_stat_replication_slots")?;
    assert_eq!(builds(&cluster)?, 1);
    cluster.verify("items")
}

/// The server cannot stream half a row, so it spills the savepoint's changes to disk first.
#[test]
fn a_savepoint_is_rolled_back_even_if_the_server_does_not_report_that() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    sql.run("ALTER TABLE items ADD story text, ALTER story SET STORAGE EXTERNAL")?;
    let mut large = cluster.sql()?;
    large.run("BEGIN; UPDATE items SET price = -1 WHERE id = 1; SAVEPOINT a")?;
    large.run("DELETE FROM items WHERE id < 5; SAVEPOINT b; DELETE FROM items; RELEASE b")?;
    large.run(&insert(100, 10_000))?;
    large.run("INSERT INTO items VALUES (0, 'long', 1, repeat('x', 6000000))")?;
    compare(&mut sql)?;
    large.run("ROLLBACK TO a; UPDATE items SET price = -2 WHERE id = 2; RELEASE a")?;
    large.run("UPDATE items SET price = -3 WHERE id = 3; COMMIT")?;
    compare(&mut sql)?;
    assert_eq!(builds(&cluster)?, 1);
    cluster.verify("items")
}

#[test]
fn a_toast_value_that_an_update_leaves_alone_stays_in_the_index() -> Result<()> {
    let (cluster, mut sql) = with_items(5)?;
    sql.run(
        "ALTER TABLE items ADD story text; ALTER TABLE items ALTER story SET STORAGE EXTERNAL",
    )?;
    sql.run("SELECT snapdex.drop_index('items')")?;
    create_index(&mut sql, r#"{"settings": {"number_of_shards": 3, "routing_column": "story"}}"#)?;
    sql.run("UPDATE items SET story = repeat(md5(id::text) || ' ', 500)")?;
    sql.run(
        "UPDATE items SET price = 7; UPDATE items SET id = -id; DELETE FROM items WHERE id = -1",
    )?;
    cluster.verify("items")?;
    assert_eq!(builds(&cluster)?, 2);
    Ok(())
}

#[test]
fn transaction_ids_wrap_around() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    cluster.kill(CONNECTOR)?;
    wait_until(&mut sql, "SELECT NOT active FROM pg_replication_slots")?;
    sql.run("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")?;
    cluster.configure("store-1", "autovacuum", "off")?;
    crate::postgres::wraparound::reset_wal(&cluster, cluster.administrator("store-1")?)?;
    cluster.restart(CONNECTOR)?;
    let mut sql = cluster.sql()?;
    wait_until_exact(&cluster, &mut sql)?;

    let mut early = cluster.sql()?;
    early.run("BEGIN; DELETE FROM items WHERE id = 1")?;
    let epoch = "SELECT txid_current() >> 32";
    for _ in 0..60 {
        sql.run("UPDATE items SET price = price + 1 WHERE id = 2")?;
        compare(&mut sql)?;
    }
    assert_ne!(early.value(epoch)?, sql.value(epoch)?);
    compare(&mut early)?;
    sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    early.run("COMMIT")?;
    compare(&mut sql)?;
    compare(&mut early)
}

#[test]
fn a_scroll_of_a_pattern_has_the_indexes_of_a_fresh_snapshot() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    sql.run("CREATE TABLE other (id bigint PRIMARY KEY); INSERT INTO other VALUES (1)")?;
    let sender = sql.value("SELECT active_pid FROM pg_replication_slots")?;
    let sender = Pid::from_raw(sender.parse()?);
    kill(sender, Signal::SIGSTOP)?;
    sql.run("SELECT snapdex.create_index('other')")?;
    // The list that the connector has logged has no such index, and would give a scroll of no rows.
    let scroll = |timeout| {
        cluster.http(0).post(&format!("/oth*/_search?scroll=1m&timeout={timeout}"), "{}")?.ok()
    };
    let while_behind = scroll("1s");
    kill(sender, Signal::SIGCONT)?;
    assert_refused(while_behind, 503, "");
    sql.run("SELECT snapdex.wait_for_index('other')")?;
    assert_eq!(scroll("50s")?["hits"]["total"]["value"], 1);
    Ok(())
}

#[test]
fn a_token_from_before_a_backfill_has_no_index_but_is_not_closed() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let mut reader = cluster.sql()?;
    let mut locker = cluster.sql()?;
    for id in 11..14 {
        cluster.pause(CONNECTOR)?;
        sql.run("ALTER TABLE items ALTER name SET STATISTICS 10")?;
        reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
        let token = reader.value("SELECT snapdex.snapshot()")?;
        sql.run(&insert(id, id))?;
        // The build gets its generation, and then waits for this lock before it takes its snapshot.
        locker.run("BEGIN; LOCK items")?;
        cluster.resume(CONNECTOR)?;
        let refusal = std::thread::scope(|scope| {
            scope.spawn(|| locker.run("SELECT pg_sleep(0.3); COMMIT"));
            format!("{:#}", over_http(&cluster, Some(&token)).expect_err("it is too old"))
        });
        assert!(refusal.contains("index_not_found") || refusal.contains("HTTP 503"), "{refusal}");
        reader.run("COMMIT")?;
        wait_until_exact(&cluster, &mut sql)?;
    }
    Ok(())
}

#[test]
fn an_imported_snapshot_outlives_its_exporter() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let mut exporter = cluster.sql()?;
    let name =
        exporter.value("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()")?;
    sql.run("UPDATE items SET price = 0")?;
    assert!(cluster.command(&["cleanup"])?.status.success());
    sql.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}'"))?;
    exporter.run("COMMIT")?;
    assert!(cluster.command(&["cleanup"])?.status.success());
    compare(&mut sql)
}

#[test]
fn a_token_is_refused_once_its_sql_would_read_other_rows() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let mut report = cluster.sql()?;
    let token = report.value("BEGIN; SELECT snapdex.snapshot()")?;
    report.run("DECLARE older CURSOR FOR SELECT snapdex.search('items', '{}')")?;
    sql.run("VACUUM FULL items")?;
    assert_eq!(over_http(&cluster, Some(&token))?, in_sql(&mut sql)?);
    sql.run("ALTER TABLE items ADD number serial")?;
    assert_refused(over_http(&cluster, Some(&token)), 404, "rewritten");
    assert_fails(report.run("FETCH older"), "72000", "rewritten");

    report.run("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    sql.run("ALTER TABLE items RENAME TO former; CREATE TABLE items (LIKE former)")?;
    let token = report.value("SELECT snapdex.snapshot()")?;
    assert_refused(over_http(&cluster, Some(&token)), 404, "renamed");
    Ok(())
}

#[test]
fn searches_in_sql_go_on_through_rebuilds() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    std::thread::scope(|scope| {
        let rebuilds = scope.spawn(|| {
            (0..5).try_for_each(|_| {
                crate::command_line::printed(cluster.command(&["rebuild", "items"])?).map(drop)
            })
        });
        let mut writer = cluster.sql()?;
        while !rebuilds.is_finished() {
            // A commit follows the snapshot of a statement that takes a while to reach its search.
            let began = std::time::Instant::now();
            sql.run("BEGIN; DECLARE slow CURSOR FOR SELECT pg_sleep(0.5), snapdex.search('items', '{}')")?;
            writer.run("UPDATE items SET price = price + 1")?;
            let outcome = sql.run("FETCH slow");
            sql.run("ROLLBACK")?;
            ensure!(outcome.is_ok() || began.elapsed().as_secs() >= 2, "{outcome:?}");
        }
        rebuilds.join().unwrap()
    })
}

#[test]
fn one_transactions_tokens_leave_room_for_its_roles_other_sessions() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let mut batch = cluster.sql()?;
    batch.run("BEGIN")?;
    let is_full = (0..100).any(|_| {
        let tokens = batch.run("SELECT snapdex.token_for_http(NULL) FROM generate_series(1, 2000)");
        let last = tokens.unwrap().pop().unwrap().remove(0);
        over_http(&cluster, last.as_deref()).is_err_and(|it| format!("{it:#}").contains("too many"))
    });
    assert!(is_full);
    compare(&mut sql)
}
