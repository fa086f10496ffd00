//! Transactions that stay open while others change the table, and what they may cost those.

use snapdex_tests::postgres_version;

use super::*;

const LABELLED: &str = "CREATE TYPE label AS ENUM ('old');
    CREATE TABLE items (id bigint PRIMARY KEY, name label, price bigint);
    INSERT INTO items VALUES (1, 'old', 1)";
const PARTITIONED: &str = "
    CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (10);
    CREATE TABLE high (LIKE items INCLUDING INDEXES);
    INSERT INTO low VALUES (1, 'low', 1), (2, 'low', 2); INSERT INTO high VALUES (11, 'high', 1)";
const ATTACH: &str = "ALTER TABLE items ATTACH PARTITION high FOR VALUES FROM (10) TO (20)";

/// A cluster with an index of this `items`, and two sessions.
fn with_table(statements: &str) -> Result<(Cluster, Sql, Sql)> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run(statements)?;
    create_index(&mut sql, BODY_FOR_LABELS)?;
    let other = cluster.sql()?;
    Ok((cluster, sql, other))
}

#[test]
fn a_new_label_waits_for_no_writer_and_keeps_no_former_name() -> Result<()> {
    let (cluster, mut sql, mut writer) = with_table(LABELLED)?;
    writer.run("BEGIN; UPDATE items SET price = 2")?;
    sql.run("ALTER TYPE label ADD VALUE 'added'")?;
    wait_until_exact(&cluster, &mut sql)?;
    compare(&mut writer)?;
    writer.run("COMMIT; INSERT INTO items VALUES (2, 'added', 1)")?;
    compare(&mut sql)?;
    assert!(!cluster.log(CONNECTOR)?.contains("may have been renamed"));

    // The connector sees only that two labels have been added.
    cluster.kill(CONNECTOR)?;
    sql.run("ALTER TYPE label ADD VALUE 'first'")?;
    writer.run("BEGIN; INSERT INTO items VALUES (3, 'first', 1)")?;
    sql.run(
        "ALTER TYPE label RENAME VALUE 'first' TO 'second'; ALTER TYPE label ADD VALUE 'first'",
    )?;
    cluster.restart(CONNECTOR)?;
    wait_until_exact(&cluster, &mut sql)?;
    cluster.kill(CONNECTOR)?;
    writer.run("COMMIT")?;
    cluster.restart(CONNECTOR)?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_reader_that_may_print_a_former_label_cannot_search() -> Result<()> {
    let (cluster, mut sql, mut reader) = with_table(LABELLED)?;
    reader.run("BEGIN; TABLE items")?;
    sql.run("ALTER TYPE label RENAME VALUE 'old' TO 'new'")?;
    wait_until_exact(&cluster, &mut sql)?;
    assert_fails(compare(&mut reader), "72000", "labels");
    reader.run("ROLLBACK")?;
    compare(&mut reader)
}

#[test]
fn a_reader_whose_plan_may_lack_a_partition_cannot_search() -> Result<()> {
    let (cluster, mut sql, mut reader) = with_table(PARTITIONED)?;
    sql.run("ALTER TABLE high REPLICA IDENTITY FULL")?;
    let mut without_a_plan = cluster.sql()?;
    without_a_plan.run("BEGIN; SELECT 1")?;
    reader.run("BEGIN; TABLE items")?;
    sql.run(ATTACH)?;
    wait_until_exact(&cluster, &mut sql)?;
    assert_fails(compare(&mut reader), "72000", "partitions");
    let token = without_a_plan.value("SELECT snapdex.snapshot()")?;
    assert_eq!(over_http(&cluster, Some(&token))?, in_sql(&mut sql)?);
    // A search in SQL locks the table, and that lock cannot be told from a plan's.
    assert_fails(without_a_plan.search("items", SUMMARY), "72000", "partitions");
    Ok(())
}

#[test]
fn a_snapshot_from_before_a_check_constraint_cannot_search() -> Result<()> {
    let (_cluster, mut sql, mut report) = with_table(PARTITIONED)?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT unlocked")?;
    report.search("items", "{}")?;
    report.run("ROLLBACK TO unlocked")?;
    sql.run("DELETE FROM items WHERE price > 1")?;
    sql.run("ALTER TABLE low ADD CONSTRAINT cheap CHECK (price <= 1) NOT VALID")?;
    report.search("items", "{}")?;
    sql.run("ALTER TABLE low VALIDATE CONSTRAINT cheap")?;
    assert_fails(report.search("items", "{}"), "72000", "constraints");
    compare(&mut sql)
}

#[test]
fn a_snapshot_from_before_a_unique_index_or_a_not_null_cannot_search() -> Result<()> {
    let (cluster, mut sql, mut report) = with_table(PARTITIONED)?;
    let mut steps = vec![
        ("CREATE INDEX ON items (price)", "CREATE UNIQUE INDEX sole ON low (price)"),
        ("REINDEX INDEX sole; CLUSTER low USING sole", "ALTER TABLE low ALTER price SET NOT NULL"),
        (
            "ALTER TABLE items ADD stock int NOT NULL DEFAULT 0",
            "CREATE UNIQUE INDEX ON items (name, id)",
        ),
        ("ANALYZE items", "CREATE UNIQUE INDEX ON low (price) NULLS NOT DISTINCT"),
    ];
    if postgres_version() >= 18 {
        sql.run("ALTER TABLE items ADD CONSTRAINT named NOT NULL name NOT VALID")?;
        wait_until_exact(&cluster, &mut sql)?;
        steps.push(("ANALYZE items", "ALTER TABLE items VALIDATE CONSTRAINT named"));
    }
    for (harmless, trusted) in steps {
        report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
        sql.run(harmless)?;
        report.run("SAVEPOINT unlocked")?;
        compare(&mut report)?;
        report.run("ROLLBACK TO unlocked")?;
        sql.run(trusted)?;
        assert_fails(report.search("items", "{}"), "72000", "constraints");
        report.run("ROLLBACK")?;
    }
    compare(&mut sql)
}

#[test]
fn a_report_outlasts_a_concurrent_reindex_of_an_expression() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let mut older = cluster.sql()?;
    let mut report = cluster.sql()?;
    let mut migration = cluster.sql()?;
    sql.run("CREATE UNIQUE INDEX negated ON items ((-id))")?;
    older.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    let reindex = std::thread::spawn(move || migration.run("REINDEX INDEX CONCURRENTLY negated"));
    let waits = "SELECT count(*) = 1 FROM pg_stat_progress_create_index
        WHERE phase = 'waiting for old snapshots' AND current_locker_pid <> 0";
    wait_until(&mut sql, waits)?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    older.run("COMMIT")?;
    reindex.join().unwrap()?;
    compare(&mut report)
}

#[test]
fn a_snapshot_that_sees_two_versions_of_a_catalogues_row_can_search_other_tables() -> Result<()> {
    let (_cluster, mut sql, mut migration) = with_table(&format!(
        "{PARTITIONED}; {ATTACH}; CREATE TYPE label AS ENUM ('a'); CREATE TABLE other (id int PRIMARY KEY);
        CREATE TABLE labelled (id int PRIMARY KEY, name label); INSERT INTO other VALUES (1)"
    ))?;
    for table in ["other", "labelled"] {
        sql.run(&format!("SELECT snapdex.create_index('{table}')"))?;
        sql.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
    }
    for (first, second) in [
        ("ALTER TYPE label RENAME VALUE 'a' TO 'b'", "ALTER TYPE label RENAME VALUE 'b' TO 'c'"),
        ("GRANT SELECT ON other TO PUBLIC", "GRANT INSERT ON other TO PUBLIC"),
        ("ALTER TABLE items DETACH PARTITION high", ATTACH),
    ] {
        migration.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
        sql.run(first)?;
        migration.run(second)?;
        assert_eq!(migration.search("other", "{}")?["hits"]["total"]["value"], 1, "{second}");
        migration.run("ROLLBACK")?;
    }
    Ok(())
}

#[test]
fn a_writers_search_does_not_wait_for_the_build_that_waits_for_it() -> Result<()> {
    let (cluster, mut sql, mut writer) = with_table(PARTITIONED)?;
    // The status names a build's wait from the age at which searches give up on it. So a search that has waited
    // always finds it there afterwards. One on a slow machine does so only now and then.
    let mut id = 100;
    wait_for("a search to end while the build is young", || {
        id += 1;
        writer.run("BEGIN; LOCK ONLY items IN ROW EXCLUSIVE MODE; SAVEPOINT s")?;
        sql.run(&format!(
            "CREATE TABLE p{id} (LIKE items); ALTER TABLE items ATTACH PARTITION p{id} FOR VALUES FROM ({id}) TO ({id} + 1)"
        ))?;
        assert_fails(writer.search("items", "{}"), "57014", "");
        let problems = cluster.status()?["problems"].to_string();
        writer.run("ROLLBACK")?;
        wait_until_exact(&cluster, &mut sql)?;
        ensure!(problems.contains("under way") && !problems.contains("waits for"), "{problems}");
        Ok(())
    })
}

#[test]
fn a_snapshot_from_before_a_column_was_altered_is_not_told_to_try_again() -> Result<()> {
    let (cluster, mut sql, mut report) = with_table(LABELLED)?;
    let token = report.value("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT snapdex.snapshot()")?;
    sql.run("ALTER TABLE items ALTER price SET DEFAULT 1")?;
    wait_until_exact(&cluster, &mut sql)?;
    cluster.wait_for_green()?;
    assert_refused(over_http(&cluster, Some(&token)), 404, "take a new one");
    assert_fails(report.search("items", "{}"), "42P01", "take a new one");
    Ok(())
}

#[test]
fn a_new_partition_waits_for_its_own_writers_and_for_no_others() -> Result<()> {
    let (cluster, mut sql, mut writer) = with_table(PARTITIONED)?;
    sql.run(
        "CREATE FUNCTION add(divisor int) RETURNS void LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO high VALUES (12 / divisor, ''hidden'', 1); END'",
    )?;
    let mut unrelated = cluster.sql()?;
    unrelated.run("BEGIN; CREATE TABLE other ()")?;
    // The cursor's failure releases the lock, and keeps the row.
    let edits = "BEGIN; DECLARE edits CURSOR FOR SELECT add(it) FROM generate_series(1, 0, -1) it;
        FETCH edits; SAVEPOINT s; FETCH edits";
    assert_fails(writer.run(edits), "22012", "");
    writer.run("ROLLBACK TO s")?;
    sql.run(ATTACH)?;
    wait_for_status(&cluster, "waits for transaction")?;
    writer.run("COMMIT")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn an_idle_cursor_keeps_only_what_it_may_see() -> Result<()> {
    let (cluster, mut sql, mut idle) = with_table(LABELLED)?;
    let search = format!("SELECT snapdex.search('items', '{SUMMARY}')");
    let mut expected = Vec::new();
    idle.run("BEGIN")?;
    for cursor in 1..=2 {
        idle.run(&format!("DECLARE c{cursor} CURSOR FOR {search}"))?;
        expected.push(in_sql(&mut sql)?);
        assert!(cluster.command(&["cleanup"])?.status.success());
        (0..30).try_for_each(|_| sql.run("UPDATE items SET price = price + 1").map(drop))?;
        wait_for("the versions in between to go", || {
            ensure!(cluster.command(&["cleanup"])?.status.success());
            let pinned = cluster.http(0).metric("snapdex_pinned_versions")?;
            ensure!(pinned == cursor, "{pinned} are pinned");
            Ok(())
        })?;
    }
    for (cursor, expected) in (1..).zip(expected) {
        assert_eq!(summary_of(&idle.value(&format!("FETCH c{cursor}"))?.parse()?), expected);
    }
    Ok(())
}

#[test]
fn tokens_leave_room_in_the_lock_table() -> Result<()> {
    let (cluster, ..) = with_table(LABELLED)?;
    let mut administrator = cluster.administrator("store-1")?;
    for setting in ["connections = 40", "prepared_transactions = 0", "locks_per_transaction = 10"] {
        administrator.run(&format!("ALTER SYSTEM SET max_{setting}"))?;
    }
    cluster.kill("store-1").and_then(|()| cluster.restart("store-1"))?;
    let mut sellers = Vec::new();
    let refusal = (2..25).try_for_each(|id| {
        let mut seller = cluster.sql()?;
        let edit = format!("UPDATE items SET price = price + 1 WHERE id = {id}");
        seller.run(&format!("BEGIN; INSERT INTO items VALUES ({id}, 'old', 0)"))?;
        seller.run(&format!("{edit}; SELECT snapdex.snapshot();").repeat(150))?;
        sellers.push(seller);
        Ok(())
    });
    assert_fails(refusal, "53000", "too many open transactions");
    wait_until_exact(&cluster, &mut cluster.sql()?)
}
