//! Searches in statements whose plans are older or newer than their snapshots.

use std::thread;

use anyhow::Result;
use snapdex_tests::{Cluster, Sql};

use super::redefinitions::start;
use super::{assert_fails, wait_until};

const TOTAL: &str = "SELECT snapdex.search('items', '{}') #>> '{hits,total,value}'";
const DETACH: &str = "ALTER TABLE items DETACH PARTITION second CONCURRENTLY";

/// The partitions `first` and `second` have 10 and 5 rows, and `empty` has never had any.
fn with_partitions() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE items (id int PRIMARY KEY) PARTITION BY RANGE (id);
         CREATE TABLE first PARTITION OF items FOR VALUES FROM (0) TO (10);
         CREATE TABLE second PARTITION OF items FOR VALUES FROM (10) TO (20);
         CREATE TABLE empty PARTITION OF items FOR VALUES FROM (20) TO (30);
         INSERT INTO items SELECT generate_series(0, 14);
         SELECT snapdex.create_index('items')",
    )?;
    Ok((cluster, sql))
}

fn both_totals() -> String {
    format!("SELECT ({TOTAL}) || ' ' || count(*) FROM items")
}

#[test]
fn a_search_is_refused_if_its_statement_was_planned_with_other_partitions() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    let attach = "ALTER TABLE items ATTACH PARTITION second FOR VALUES FROM (10) TO (20)";
    for (command, total) in [(DETACH, 10), (attach, 15)] {
        // The planner waits for this lock after it has listed the partitions.
        sql.run("BEGIN; REINDEX TABLE first")?;
        let reader = start(&cluster, &both_totals())?;
        let command = start(&cluster, command)?;
        wait_until(&mut cluster.sql()?, &format!("SELECT ({TOTAL}) = '{total}'"))?;
        sql.run("COMMIT")?;
        assert_fails(reader.join().unwrap(), "42P01", "planned with other partitions");
        command.join().unwrap()?;
        assert_eq!(sql.value(&both_totals())?, format!("{total} {total}"));
    }
    Ok(())
}

#[test]
fn a_search_is_refused_if_its_snapshot_keeps_a_partition_that_is_being_detached() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    for (partition, step) in [
        ("empty", "INSERT INTO items VALUES (20)"),
        ("second", "SELECT snapdex.rebuild_index('items')"),
    ] {
        sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE items")?;
        let detach = start(&cluster, &DETACH.replace("second", partition))?;
        wait_until(&mut cluster.sql()?, "SELECT bool_or(inhdetachpending) FROM pg_inherits")?;
        sql.run(step)?;
        assert_fails(sql.value(&both_totals()), "42P01", "partitions have changed");
        sql.run("ROLLBACK")?;
        detach.join().unwrap()?;
    }
    assert_eq!(sql.value(&both_totals())?, "10 10");
    Ok(())
}

#[test]
fn a_report_is_planned_without_a_check_that_its_snapshot_lacks() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    let mut report = cluster.sql()?;
    sql.run("ALTER TABLE items ADD CHECK (id < 100)")?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    sql.run("CREATE TABLE later PARTITION OF items FOR VALUES FROM (30) TO (40)")?;
    assert_eq!(report.value(&both_totals())?, "15 15");

    report.run("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    sql.run("DELETE FROM items WHERE id < 3; ALTER TABLE first ADD CHECK (id >= 3)")?;
    assert_eq!(report.value(TOTAL)?, "15");
    assert_eq!(report.value(&both_totals())?, "15 15");
    let nested = "SELECT count(*) FROM (TABLE items UNION ALL SELECT * FROM (TABLE first UNION ALL TABLE items) a) b";
    assert_eq!(report.value(nested)?, "40");
    assert_eq!(report.value(&format!("{} WHERE id < 3", both_totals()))?, "15 3");
    assert_eq!(report.value("SHOW constraint_exclusion")?, "partition");
    Ok(())
}

#[test]
fn nor_does_it_rely_on_a_later_not_null_or_unique_key() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    sql.run(
        "CREATE TABLE plain (id int PRIMARY KEY, n int, code int); ALTER TABLE items ADD n int",
    )?;
    sql.run(
        "INSERT INTO plain VALUES (1, NULL, 1), (2, NULL, 1); SELECT snapdex.create_index('plain')",
    )?;
    let mut report = cluster.sql()?;
    report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
    sql.run(
        "UPDATE items SET n = 0; ALTER TABLE items ALTER n SET NOT NULL;
         UPDATE plain SET n = 0, code = id, id = -id; ALTER TABLE plain ALTER n SET NOT NULL, ADD UNIQUE (code)",
    )?;
    assert_eq!(report.value(&format!("{} WHERE n IS NULL", both_totals()))?, "15 15");
    assert_eq!(report.value("SELECT count(*) FROM plain WHERE n IS NULL")?, "2");
    assert_eq!(
        report.value("SELECT count(*) FROM items LEFT JOIN plain ON code = items.id")?,
        "16"
    );
    Ok(())
}

#[test]
fn a_search_is_refused_if_its_statement_relies_on_a_constraint_that_its_snapshot_lacks()
-> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    // Under READ COMMITTED, only a function's statement is planned after its snapshot was taken.
    sql.run(&format!(
        "CREATE FUNCTION totals() RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN ({} WHERE id < 3); END $$;
         SELECT pg_advisory_lock(1)",
        both_totals()
    ))?;
    let reader = start(&cluster, "SELECT pg_advisory_lock(1), totals()")?;
    sql.run("DELETE FROM items WHERE id < 3; ALTER TABLE first ADD CHECK (id >= 3)")?;
    sql.run("SELECT pg_advisory_unlock(1)")?;
    assert_fails(reader.join().unwrap(), "42P01", "or constraints");
    Ok(())
}

#[test]
fn an_execute_that_waits_for_a_migration_sees_its_outcome() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    let mut reader = cluster.sql()?;
    reader.run(&format!("PREPARE totals AS {}; EXECUTE totals", both_totals()))?;
    sql.run("BEGIN; DROP TABLE second")?;
    let totals = thread::spawn(move || reader.value("EXECUTE totals"));
    wait_until(&mut sql, "SELECT NOT bool_and(granted) FROM pg_locks")?;
    sql.run("COMMIT")?;
    assert_eq!(totals.join().unwrap()?, "10 10");
    Ok(())
}

#[test]
fn so_does_an_execute_within_another_command() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    for (migration, command) in [
        ("DROP TABLE second", "EXPLAIN ANALYZE CREATE TABLE kept AS"),
        ("TRUNCATE items", "CREATE TABLE emptied AS"),
    ] {
        let mut reader = cluster.sql()?;
        reader.run(&format!("PREPARE totals AS {}; EXECUTE totals", both_totals()))?;
        sql.run(&format!("BEGIN; {migration}"))?;
        let totals = thread::spawn(move || reader.run(&format!("{command} EXECUTE totals")));
        wait_until(&mut sql, "SELECT NOT bool_and(granted) FROM pg_locks")?;
        sql.run("COMMIT")?;
        totals.join().unwrap()?;
    }
    assert_eq!([sql.value("TABLE kept")?, sql.value("TABLE emptied")?], ["10 10", "0 0"]);
    Ok(())
}

#[test]
fn a_prepared_search_that_waits_for_a_migration_sees_its_outcome() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    let mut reader = cluster.sql()?;
    sql.run("CREATE TABLE next (id int PRIMARY KEY); SELECT snapdex.create_index('next')")?;
    reader.run(&format!("EXPLAIN (ANALYZE, VERBOSE) {}", both_totals()))?;
    let search = reader.prepare(TOTAL)?;
    for (migration, total) in [
        ("DROP TABLE second", "10"),
        ("TRUNCATE items; INSERT INTO items VALUES (1)", "1"),
        ("DROP TABLE items; ALTER TABLE next RENAME TO items", "0"),
    ] {
        reader.query_one(&search, &[])?;
        sql.run(&format!("BEGIN; {migration}"))?;
        let row = thread::scope(|scope| -> Result<_> {
            let answer = scope.spawn(|| reader.query_one(&search, &[]));
            let waited = wait_until(&mut sql, "SELECT NOT bool_and(granted) FROM pg_locks");
            sql.run("COMMIT").and(waited)?;
            Ok(answer.join().unwrap()?)
        })?;
        assert_eq!(row.get::<_, &str>(0), total, "{migration}");
    }
    Ok(())
}

const COUNT_IN_A_FUNCTION: &str =
    "CREATE FUNCTION count_items() RETURNS bigint STABLE LANGUAGE plpgsql
    AS $$BEGIN RETURN (SELECT count(*) FROM items); END$$";

#[test]
fn a_search_is_refused_if_a_function_of_its_statement_has_read_other_partitions() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    let mut reader = cluster.sql()?;
    sql.run(COUNT_IN_A_FUNCTION)?;
    sql.run("ALTER TABLE items DETACH PARTITION second")?;
    reader.run(&format!("BEGIN; PREPARE totals AS SELECT count_items() || ' ' || ({TOTAL})"))?;
    assert_eq!(reader.value("EXECUTE totals")?, "10 10");
    sql.run("ALTER TABLE items ATTACH PARTITION second FOR VALUES FROM (10) TO (20)")?;
    assert_fails(reader.value("EXECUTE totals"), "42P01", "planned with other partitions");
    reader.run("ROLLBACK")?;
    assert_eq!(reader.value("EXECUTE totals")?, "15 15");
    Ok(())
}

#[test]
fn a_statement_fails_if_its_function_reads_other_partitions_after_its_search() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    sql.run(COUNT_IN_A_FUNCTION)?;
    sql.run("ALTER TABLE items DETACH PARTITION second")?;
    sql.run("CREATE TABLE later (LIKE items INCLUDING ALL)")?;
    let search_then_read = format!("{TOTAL}, pg_advisory_xact_lock(1), count_items()");
    for (command, changes_rows) in [
        ("ALTER TABLE items ATTACH PARTITION later FOR VALUES FROM (30) TO (40)", false),
        ("ALTER TABLE items ATTACH PARTITION second FOR VALUES FROM (10) TO (20)", true),
        ("TRUNCATE second", true),
    ] {
        sql.run("SELECT pg_advisory_lock(1)")?;
        let reader = start(&cluster, &search_then_read)?;
        sql.run(command)?;
        sql.run("SELECT pg_advisory_unlock(1)")?;
        match changes_rows {
            true => assert_fails(reader.join().unwrap(), "42P01", "partitions"),
            false => _ = reader.join().unwrap()?,
        }
    }
    Ok(())
}

#[test]
fn a_search_is_refused_if_its_name_has_moved_since_its_statement_was_planned() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    sql.run(
        r#"CREATE SCHEMA next; CREATE TABLE next.items (id int PRIMARY KEY);
           SELECT snapdex.create_index('next.items', '{"settings": {"index_name": "next"}}')"#,
    )?;
    let mut reader = cluster.sql()?;
    reader.run(&format!("BEGIN; DECLARE totals CURSOR FOR {}", both_totals()))?;
    sql.run("ALTER SCHEMA public RENAME TO former; ALTER SCHEMA next RENAME TO public")?;
    assert_fails(reader.run("TABLE items; FETCH totals"), "42P01", "was another table");
    reader.run("ROLLBACK")?;
    assert_eq!(reader.value(&both_totals())?, "0 0");
    Ok(())
}

#[test]
fn a_search_is_refused_if_its_role_has_other_policies_than_its_statements_plan() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    sql.run(
        "CREATE ROLE clerk; CREATE ROLE manager; CREATE ROLE cook; GRANT SELECT ON items TO clerk;
         ALTER TABLE items ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON items USING (id < 3);
         CREATE POLICY more ON items TO manager USING (id < 7)",
    )?;
    let mut reader = cluster.sql()?;
    reader.run("SET ROLE clerk")?;
    for (command, totals) in [
        ("GRANT cook TO clerk", "3 3"),
        ("GRANT manager TO clerk", "7 7"),
        ("ALTER ROLE clerk BYPASSRLS", "15 15"),
    ] {
        reader.run(&format!("BEGIN; DECLARE totals CURSOR FOR {}", both_totals()))?;
        sql.run(command)?;
        match totals {
            "3 3" => assert_eq!(reader.value("FETCH totals")?, totals),
            _ => assert_fails(reader.value("FETCH totals"), "42P01", "other policies"),
        }
        reader.run("ROLLBACK")?;
        assert_eq!(reader.value(&both_totals())?, totals);
    }
    Ok(())
}

#[test]
fn so_it_is_if_a_function_searches_or_reads() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    sql.run(&format!(
        r#"CREATE SCHEMA next; CREATE TABLE next.items (id int PRIMARY KEY);
           SELECT snapdex.create_index('next.items', '{{"settings": {{"index_name": "next"}}}}');
           CREATE ROLE clerk; CREATE ROLE manager; GRANT USAGE ON SCHEMA next TO clerk; GRANT SELECT ON items, next.items TO clerk;
           ALTER TABLE items ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON items USING (id < 3);
           CREATE POLICY more ON items TO manager USING (id < 7);
           CREATE SCHEMA code; GRANT USAGE ON SCHEMA code TO clerk;
           CREATE FUNCTION code.found() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN ({TOTAL}); END$$;
           CREATE FUNCTION code.counted() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT count(*) FROM items); END$$;
           CREATE FUNCTION code.of_next() RETURNS text STABLE SET search_path = next LANGUAGE sql AS $${TOTAL}$$"#
    ))?;
    // A function's own path is no change of a name.
    assert_eq!(
        sql.value(&format!("SELECT code.of_next() || ' ' || ({})", both_totals()))?,
        "0 15 15"
    );

    let swap = "ALTER SCHEMA public RENAME TO it; ALTER SCHEMA next RENAME TO public; ALTER SCHEMA it RENAME TO next";
    let wait = "pg_advisory_xact_lock(1)";
    for (change, undoing) in [(swap, swap), ("GRANT manager TO clerk", "REVOKE manager FROM clerk")]
    {
        for statement in [
            format!("SELECT (SELECT count(*) FROM items), {wait}, code.found()"),
            format!("SELECT code.found(), {wait}, code.counted()"),
        ] {
            sql.run("SELECT pg_advisory_lock(1)")?;
            let reader = start(&cluster, &format!("SET ROLE clerk; {statement}"))?;
            sql.run(change)?;
            sql.run("SELECT pg_advisory_unlock(1)")?;
            assert_fails(
                reader.join().unwrap(),
                "42P01",
                "was another table, or had other policies",
            );
            sql.run(undoing)?;
        }
    }
    Ok(())
}

#[test]
fn so_it_is_if_the_name_is_a_views() -> Result<()> {
    let (cluster, mut sql) = with_partitions()?;
    for schema in ["live", "next"] {
        sql.run(&format!(
            r#"CREATE TABLE of_{schema} (id int PRIMARY KEY);
               CREATE SCHEMA {schema}; CREATE VIEW {schema}.v AS SELECT id FROM of_{schema};
               SELECT snapdex.create_index('{schema}.v', '{{"settings": {{"index_name": "{schema}"}}}}')"#
        ))?;
    }
    sql.run(
        "CREATE FUNCTION found() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN snapdex.search('live.v', '{}'); END$$;
         CREATE FUNCTION counted() RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT count(*) FROM live.v); END$$",
    )?;
    let wait = "pg_advisory_xact_lock(1)";
    for statement in [
        format!("SELECT (SELECT count(*) FROM live.v), {wait}, found()"),
        format!("SELECT found(), {wait}, counted()"),
    ] {
        sql.run(&statement)?;
        sql.run("SELECT pg_advisory_lock(1)")?;
        let reader = start(&cluster, &statement)?;
        sql.run("ALTER SCHEMA live RENAME TO it; ALTER SCHEMA next RENAME TO live; ALTER SCHEMA it RENAME TO next")?;
        sql.run("SELECT pg_advisory_unlock(1)")?;
        assert_fails(reader.join().unwrap(), "42P01", "was another table");
    }
    Ok(())
}
