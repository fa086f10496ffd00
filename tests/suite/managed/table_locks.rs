//! A search in SQL locks its table, so no migration comes between it and the rest of its statement.

use snapdex_tests::sqlstate;

use super::*;
use crate::postgres::redefinitions::start;

const TOTAL: &str = r#"snapdex.search('t', '{"timeout": "5m"}') #>> '{hits,total,value}'"#;
const PLAIN: &str = "CREATE TABLE t (id int PRIMARY KEY, unmapped int)";
const PARTITIONED: &str = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id);
    CREATE TABLE first PARTITION OF t FOR VALUES IN (1); CREATE TABLE rest PARTITION OF t DEFAULT";
const SWAP: &str = "ALTER TABLE t RENAME TO former; ALTER TABLE next RENAME TO t";

/// A table of three rows, a migration, and how many rows it leaves. To an earlier snapshot, each makes
/// the table look otherwise than it was.
const RACES: [(&str, &str, &str); 5] = [
    (PLAIN, "TRUNCATE t; INSERT INTO t VALUES (9)", "1"),
    (PARTITIONED, "TRUNCATE first", "2"),
    (PARTITIONED, "ALTER TABLE t DETACH PARTITION first", "2"),
    (PLAIN, SWAP, "5"),
    (PLAIN, "ALTER TABLE t ALTER unmapped TYPE bigint", "3"),
];

fn start_cluster() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    // Its table is not locked until it is called.
    sql.run(
        "CREATE FUNCTION counted() RETURNS bigint STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count(*) FROM t); END'",
    )?;
    Ok((cluster, sql))
}

/// Makes the indexed tables `t` and `next` anew, with three rows and five.
fn create_tables(sql: &mut Sql, create_t: &str) -> Result<()> {
    sql.run(&format!(
        "DROP TABLE IF EXISTS t, next, former, first; {create_t}; CREATE TABLE next (id int PRIMARY KEY);
         INSERT INTO t SELECT generate_series(1, 3); INSERT INTO next SELECT generate_series(1, 5)"
    ))?;
    let body = r#"{"mappings": {"properties": {"id": {"type": "long"}}}}"#;
    for table in ["t", "next"] {
        sql.run(&format!("SELECT snapdex.create_index('{table}', '{body}')"))?;
        sql.run(&format!("SELECT snapdex.wait_for_index('{table}')"))?;
    }
    Ok(())
}

fn expect_rows(sql: &mut Sql, rows: &str) -> Result<()> {
    let both = format!("SELECT concat_ws(' ', {TOTAL}, counted())");
    assert_eq!(wait_for("an answer", || sql.value(&both))?, format!("{rows} {rows}"));
    Ok(())
}

/// Runs a statement that searches and then counts, and has to wait for this migration's commit.
fn read_behind(cluster: &Cluster, sql: &mut Sql, migration: &str) -> Result<Result<String>> {
    sql.run(&format!("BEGIN; {migration}"))?;
    let reader = start(cluster, &format!("SELECT {TOTAL}, counted()"))?;
    sql.run("COMMIT")?;
    Ok(reader.join().unwrap())
}

#[test]
fn a_migration_waits_for_a_statement_that_has_searched() -> Result<()> {
    let (cluster, mut sql) = start_cluster()?;
    for (table, migration, rows_left) in RACES {
        create_tables(&mut sql, table)?;
        sql.run("SELECT pg_advisory_lock(1)")?;
        let reader =
            start(&cluster, &format!("SELECT {TOTAL}, pg_advisory_xact_lock(1)::text, counted()"))?;
        let migrating = start(&cluster, migration)?;
        sql.run("SELECT pg_advisory_unlock(1)")?;
        assert_eq!(reader.join().unwrap()?, "3  3", "{migration}");
        migrating.join().unwrap()?;
        expect_rows(&mut sql, rows_left)?;
    }
    Ok(())
}

#[test]
fn a_search_that_has_waited_for_a_migration_agrees_with_its_statement_or_is_refused() -> Result<()>
{
    let (cluster, mut sql) = start_cluster()?;
    for (table, migration, rows_left) in RACES {
        create_tables(&mut sql, table)?;
        match read_behind(&cluster, &mut sql, migration)? {
            outcome if migration == SWAP => assert_fails(outcome, "72000", "another table"),
            Ok(counts) => {
                let (found, counted) = counts.split_once(' ').unwrap();
                assert_eq!(found, counted, "{migration}");
            }
            Err(refusal) => assert!(
                matches!(sqlstate(&refusal), Some("72000" | "57014" | "42P01")),
                "{migration}: {refusal:?}"
            ),
        }
        expect_rows(&mut sql, rows_left)?;
    }

    assert_eq!(read_behind(&cluster, &mut sql, "ALTER TABLE t ADD later int")??, "3 3");
    let method = "CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler";
    cluster.administrator("store-1")?.run(method)?;
    let and_back = "ALTER TABLE t SET ACCESS METHOD other; ALTER TABLE t SET ACCESS METHOD heap";
    assert_fails(read_behind(&cluster, &mut sql, and_back)?, "72000", "rewritten");
    assert_fails(read_behind(&cluster, &mut sql, "DROP TABLE t")?, "42P01", "does not exist");
    Ok(())
}

#[test]
fn a_search_that_has_waited_for_changes_to_the_rows_is_refused() -> Result<()> {
    let (cluster, mut sql) = start_cluster()?;
    for (table, locked) in [(PLAIN, "t"), (PARTITIONED, "rest")] {
        create_tables(&mut sql, table)?;
        let migration = format!("LOCK {locked}; DELETE FROM t WHERE id = 3");
        assert_fails(read_behind(&cluster, &mut sql, &migration)?, "72000", "changed rows");
        expect_rows(&mut sql, "2")?;
    }

    // A report's own SELECT would not see them either. Nor does anybody if they are rolled back.
    for (level, end) in [("READ COMMITTED", "ROLLBACK"), ("REPEATABLE READ", "COMMIT")] {
        sql.run("BEGIN; LOCK t; DELETE FROM t")?;
        let reader =
            start(&cluster, &format!("BEGIN ISOLATION LEVEL {level}; SELECT {TOTAL}, counted()"))?;
        sql.run(end)?;
        assert_eq!(reader.join().unwrap()?, "2 2");
    }
    Ok(())
}

#[test]
fn a_search_is_refused_if_its_name_meant_another_table_at_its_snapshot() -> Result<()> {
    let (cluster, mut sql) = start_cluster()?;
    sql.run("CREATE SCHEMA earlier")?;
    let hits = "(SELECT count(*) FROM snapdex.hits('t', '{}'))";
    for (search, swap) in [
        (TOTAL, SWAP),
        (hits, SWAP),
        (TOTAL, "DROP TABLE t; ALTER TABLE next RENAME TO t"),
        (TOTAL, "ALTER TABLE next SET SCHEMA earlier; ALTER TABLE earlier.next RENAME TO t"),
    ] {
        create_tables(&mut sql, PLAIN)?;
        // It commits between the statement's snapshot and its search, which thus waits for no lock.
        sql.run("SELECT pg_advisory_lock(1)")?;
        let reader = start(
            &cluster,
            &format!(
                "SET search_path = earlier, public; SELECT pg_advisory_xact_lock(1)::text, {search}"
            ),
        )?;
        sql.run(&format!("INSERT INTO next VALUES (6); {swap}"))?;
        sql.run("SELECT pg_advisory_unlock(1)")?;
        assert_fails(reader.join().unwrap(), "72000", "another table");
    }
    Ok(())
}

#[test]
fn the_wait_for_the_lock_ends_at_the_searchs_timeout() -> Result<()> {
    let (cluster, mut sql) = start_cluster()?;
    create_tables(&mut sql, PARTITIONED)?;
    let mut reader = cluster.sql()?;
    for migration in ["ALTER TABLE t ADD later int", "TRUNCATE first"] {
        sql.run(&format!("BEGIN; {migration}"))?;
        for timeout in ["100ms", "0", "500micros", "1nanos"] {
            let outcome = reader.search("t", &json!({"timeout": timeout}).to_string());
            assert_fails(outcome, "57014", "waiting for a lock");
        }
        let hasty = format!("SET LOCAL lock_timeout = '10ms'; SELECT {TOTAL}");
        assert_fails(reader.run(&hasty), "55P03", "lock timeout");
        sql.run("ROLLBACK")?;
    }

    // The rest of the transaction has its own setting again.
    sql.run("BEGIN; LOCK t")?;
    let waiting =
        start(&cluster, &format!("SET lock_timeout = '1h'; SELECT {TOTAL}; SHOW lock_timeout"))?;
    sql.run("COMMIT; CREATE SEQUENCE numbers")?;
    assert_eq!(waiting.join().unwrap()?, "3 1h");
    assert_fails(sql.search("numbers", "{}"), "42P01", "no such index");
    Ok(())
}
