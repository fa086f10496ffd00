//! Transactions that stay open while others change the table, and what they may cost those.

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
    create_index(&mut sql, BODY)?;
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
    assert_eq!(summary_of(&without_a_plan.search("items", SUMMARY)?), in_sql(&mut sql)?);
    Ok(())
}

#[test]
fn a_snapshot_from_before_a_check_constraint_cannot_search() -> Result<()> {
    let (_cluster, mut sql, mut report) = with_table(PARTITIONED)?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
    report.search("items", "{}")?;
    sql.run("DELETE FROM items WHERE price > 1")?;
    sql.run("ALTER TABLE low ADD CONSTRAINT cheap CHECK (price <= 1) NOT VALID")?;
    report.search("items", "{}")?;
    sql.run("ALTER TABLE low VALIDATE CONSTRAINT cheap")?;
    assert_fails(report.search("items", "{}"), "72000", "constraints");
    compare(&mut sql)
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
