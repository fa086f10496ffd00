//! A build keeps out of the way of the application's statements.

use super::*;
use crate::postgres::redefinitions::start;

fn with_partitions() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint) PARTITION BY LIST (id);
         CREATE TABLE first PARTITION OF items FOR VALUES IN (1, 2);
         CREATE TABLE rest (LIKE items); INSERT INTO rest VALUES (3, 'new', 3)",
    )?;
    create_index(&mut sql, BODY)?;
    Ok((cluster, sql))
}

#[test]
fn a_partition_with_rows_joins_the_index_while_a_report_is_open() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    let mut report = cluster.sql()?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE items")?;
    sql.run("ALTER TABLE items ATTACH PARTITION rest DEFAULT")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn the_connector_does_not_keep_queueing_behind_a_long_writer() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    let mut writer = cluster.sql()?;
    let pid =
        writer.value("BEGIN; INSERT INTO items VALUES (1, 'old', 1); SELECT pg_backend_pid()")?;
    sql.run("ALTER TABLE items ATTACH PARTITION rest DEFAULT")?;
    wait_for_status(&cluster, &format!("waits for the transaction of process {pid}"))?;
    for _ in 0..100 {
        sql.run("BEGIN; LOCK items IN ROW EXCLUSIVE MODE NOWAIT; SELECT pg_sleep(0.01); COMMIT")?;
    }
    // It has altered nothing itself, so it is told to try again.
    assert_fails(
        writer.run("SAVEPOINT s; SELECT snapdex.search('items', '{}')"),
        "72000",
        "begin it again",
    );
    writer.run("ROLLBACK TO s; COMMIT")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn no_search_waits_for_a_build_that_is_queued_behind_a_migration_which_waits_for_the_search()
-> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = add_items(&cluster, 10)?;
    let mut searcher = cluster.sql()?;
    cluster.pause(CONNECTOR)?;
    sql.run("TRUNCATE items")?;
    searcher.run("BEGIN; LOCK items IN ACCESS SHARE MODE; SAVEPOINT s")?;
    let migration = start(&cluster, "ALTER TABLE items ADD note text")?;
    cluster.resume(CONNECTOR)?;
    assert_fails(searcher.search("items", "{}"), "57014", "stale");
    // Nor does the build fail, however long the transaction lasts.
    wait_for_status(&cluster, "waits for a migration")?;
    searcher.run("ROLLBACK")?;
    migration.join().unwrap()?;
    wait_until_exact(&cluster, &mut sql)?;
    assert!(!cluster.log(CONNECTOR)?.contains("lock timeout"));
    Ok(())
}
