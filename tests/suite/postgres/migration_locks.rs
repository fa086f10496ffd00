//! Redefinitions, rebuilds within commands and builds keep no reader out, and deadlock with nobody.

use anyhow::{Context, Result};
use snapdex_tests::{Cluster, Sql};

use super::redefinitions::{RENAME, function, start};
use super::views::expect_same_rows;
use super::{assert_fails, wait_until};

const VIEW: &str = "CREATE OR REPLACE VIEW v AS SELECT id, shown(title), grade, price,
    ARRAY(SELECT id FROM variants WHERE listing_id = l.id ORDER BY id) FROM listings l";

/// `listings`, `variants` and the view `v` of both each have an index.
fn with_three_indexes() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(&format!(
        "CREATE TYPE grade AS ENUM ('new', 'used');
         CREATE DOMAIN price AS int CONSTRAINT positive CHECK (VALUE > 0);
         CREATE TABLE listings (id serial PRIMARY KEY, title text DEFAULT 'Oak', grade grade DEFAULT 'new', price price);
         CREATE TABLE variants (id serial PRIMARY KEY, listing_id int DEFAULT 1, grade grade DEFAULT 'new', stock int);
         INSERT INTO listings DEFAULT VALUES; {}; {VIEW}",
        function("upper")
    ))?;
    sql.run(
        "SELECT snapdex.create_index(name) FROM unnest('{listings, variants, v}'::text[]) name",
    )?;
    Ok((cluster, sql))
}

fn expect_all_exact(sql: &mut Sql) -> Result<()> {
    ["listings", "variants", "v"].iter().try_for_each(|index| expect_same_rows(sql, index))
}

/// One field of the view's first hit.
fn searched(field: &str) -> String {
    format!("snapdex.search('v', '{{}}') #>> '{{hits,hits,0,_source,{field}}}'")
}

#[test]
fn a_redefinition_neither_waits_for_readers_nor_keeps_them_out() -> Result<()> {
    let (cluster, mut sql) = with_three_indexes()?;
    sql.run("SET lock_timeout = '20s'")?;
    let mut report = cluster.sql()?;
    report.run("BEGIN")?;
    for redefinition in [RENAME, &function("lower")] {
        expect_all_exact(&mut report)?;
        sql.run(&format!("BEGIN; {redefinition}"))?;
        let mut shopper = cluster.sql()?;
        shopper.run("SET lock_timeout = '20s'")?;
        expect_all_exact(&mut shopper)?;
        sql.run("COMMIT")?;
    }
    expect_all_exact(&mut report)
}

#[test]
fn a_statement_that_a_redefinition_overtakes_is_refused() -> Result<()> {
    let (cluster, mut sql) = with_three_indexes()?;
    // No new lock makes this plan notice the commit.
    let mut report = cluster.sql()?;
    report.run(&format!(
        "PREPARE two AS SELECT {} || shown FROM v; BEGIN; EXECUTE two",
        searched("shown")
    ))?;
    sql.run(&function("lower"))?;
    assert_fails(report.value("EXECUTE two"), "42P01", "since this statement was planned");
    report.run("ROLLBACK")?;
    assert_eq!(report.value("EXECUTE two")?, "oakoak");

    // Nor does any make the parser forget the label.
    let by_label = format!("SELECT {} FROM v WHERE grade = 'new'", searched("grade"));
    report.run(&format!("BEGIN; {by_label}"))?;
    sql.run(RENAME)?;
    assert!(report.value(&by_label).is_err());

    // This one prints the label long after it has searched.
    sql.run("SELECT pg_advisory_lock(1)")?;
    let slow = start(
        &cluster,
        &format!("SELECT {}, pg_advisory_lock(1), grade FROM v", searched("grade")),
    )?;
    sql.run("ALTER TYPE grade RENAME VALUE 'mint' TO 'fresh'")?;
    sql.run("SELECT pg_advisory_unlock(1)")?;
    assert_fails(slow.join().unwrap(), "42P01", "since this statement was planned");
    Ok(())
}

#[test]
fn so_is_one_that_reads_the_table_in_a_function() -> Result<()> {
    let (cluster, mut sql) = with_three_indexes()?;
    sql.run(
        "CREATE FUNCTION read() RETURNS text STABLE LANGUAGE plpgsql
         AS 'BEGIN RETURN (SELECT shown || grade FROM v); END'",
    )?;
    let mut report = cluster.sql()?;
    report.run(&format!(
        "PREPARE two AS SELECT read() || ({}); BEGIN; EXECUTE two",
        searched("shown")
    ))?;
    sql.run(&function("lower"))?;
    match report.value("EXECUTE two") {
        Ok(both) => assert_eq!(both, "oaknewoak"),
        refusal => assert_fails(refusal, "42P01", "since this statement was planned"),
    }
    report.run("ROLLBACK")?;

    sql.run("SELECT pg_advisory_lock(1)")?;
    let slow =
        start(&cluster, &format!("SELECT {}, pg_advisory_lock(1), read()", searched("grade")))?;
    sql.run(RENAME)?;
    sql.run("SELECT pg_advisory_unlock(1)")?;
    assert_fails(slow.join().unwrap(), "42P01", "since this statement was planned");
    Ok(())
}

#[test]
fn so_is_a_stable_function_that_no_query_calls() -> Result<()> {
    let (cluster, mut sql) = with_three_indexes()?;
    // Neither the search nor the wait is a query.
    sql.run(&format!(
        "CREATE FUNCTION report() RETURNS text STABLE LANGUAGE plpgsql AS $$
         DECLARE hit text := {}; waited text := pg_advisory_xact_lock(1);
         BEGIN RETURN hit || (SELECT grade FROM v); END $$;
         CREATE FUNCTION job() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN report(); END';
         CREATE PROCEDURE keep(text) LANGUAGE sql AS 'SELECT'",
        searched("grade")
    ))?;
    // A volatile function's statements each have a snapshot of their own, and need not agree.
    let apart = format!(
        "DO $$ DECLARE it text := {}; BEGIN it := pg_advisory_xact_lock(1); SELECT grade INTO it FROM v; END $$",
        searched("grade")
    );
    let mut label = "new".to_owned();
    for (statement, is_refused) in [
        ("SELECT job()", true),
        ("CALL keep(report())", true),
        ("DO 'DECLARE it text; BEGIN it := report(); END'", true),
        (&apart, false),
        (&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {apart}; COMMIT"), false),
    ] {
        sql.run(statement)?;
        sql.run("SELECT pg_advisory_lock(1)")?;
        let slow = start(&cluster, statement)?;
        sql.run(&format!("ALTER TYPE grade RENAME VALUE '{label}' TO '{label}x'"))?;
        label.push('x');
        sql.run("SELECT pg_advisory_unlock(1)")?;
        match slow.join().unwrap() {
            outcome if is_refused => {
                assert_fails(outcome, "42P01", "since this statement was planned")
            }
            outcome => drop(outcome?),
        }
    }
    Ok(())
}

#[test]
fn a_rebuild_within_a_command_lets_an_open_writer_go_on_to_other_tables() -> Result<()> {
    let (cluster, mut writer) = with_three_indexes()?;
    for (written, command) in [
        ("listings", "TRUNCATE variants"),
        ("listings", "ALTER TABLE variants ALTER stock TYPE bigint"),
        ("listings", "ALTER TABLE variants ALTER stock TYPE bigint USING stock + 1"),
        ("listings", "ALTER TABLE variants ADD lot float8 DEFAULT random()"),
        ("listings", "ALTER TABLE variants ADD number serial"),
        ("listings", "ALTER TABLE variants ADD twice int GENERATED ALWAYS AS (id * 2) STORED"),
        ("listings", "ALTER TABLE variants ADD cost price"),
        ("listings", &format!("{VIEW} WHERE id > 1")),
        ("variants", "ALTER VIEW v RENAME shown TO title"),
        ("variants", RENAME),
    ] {
        println!("{command}");
        writer.run(&format!("BEGIN; INSERT INTO {written} DEFAULT VALUES"))?;
        let migration = start(&cluster, command)?;
        cluster.sql()?.run("SET lock_timeout = '20s'; INSERT INTO listings DEFAULT VALUES")?;
        writer.run("INSERT INTO listings DEFAULT VALUES; INSERT INTO variants DEFAULT VALUES; TABLE v; COMMIT")?;
        migration.join().unwrap()?;
        let added =
            "DROP IF EXISTS lot, DROP IF EXISTS number, DROP IF EXISTS twice, DROP IF EXISTS cost";
        writer.run(&format!("ALTER TABLE variants {added}"))?;
        expect_all_exact(&mut writer)?;
    }
    Ok(())
}

#[test]
fn a_command_that_rebuilds_nothing_waits_for_no_writer_of_another_table() -> Result<()> {
    let (cluster, mut sql) = with_three_indexes()?;
    let plain = "CREATE OR REPLACE VIEW w (id, name) AS SELECT id, title FROM listings";
    sql.run(&format!(
        "{plain}; SELECT snapdex.create_index('w'); ALTER TABLE listings ADD later int"
    ))?;
    let mut writer = cluster.sql()?;
    writer.run("BEGIN; INSERT INTO listings DEFAULT VALUES")?;
    sql.run("SET lock_timeout = '20s'; SET timezone = 'UTC'")?;
    for command in [
        "ALTER TABLE variants ADD note varchar(10), ADD cost numeric(5, 2), ADD seen timestamp DEFAULT now()",
        "ALTER TABLE variants ADD IF NOT EXISTS cost float8 DEFAULT random()",
        "ALTER TABLE variants ALTER note TYPE varchar(20), ALTER cost TYPE numeric(9, 2)",
        "ALTER TABLE variants ALTER note TYPE varchar(30) USING note::varchar(30)",
        "ALTER TABLE variants ALTER note TYPE text, ALTER seen TYPE timestamptz",
        VIEW,
        plain,
    ] {
        sql.run(command).context(command)?;
    }
    writer.run("COMMIT")?;
    expect_same_rows(&mut sql, "v")
}

#[test]
fn a_command_lets_go_of_one_lock_while_it_waits_long_for_another() -> Result<()> {
    let (cluster, mut reader) = with_three_indexes()?;
    let mut writer = cluster.sql()?;
    reader.run("BEGIN; TABLE variants")?;
    let migration = start(&cluster, "TRUNCATE variants")?;
    writer.run("BEGIN; INSERT INTO listings DEFAULT VALUES")?;
    reader.run("COMMIT")?;
    wait_until(
        &mut reader,
        "SELECT bool_or(relation = 'listings'::regclass AND NOT granted)
            AND NOT bool_or(relation = 'variants'::regclass) FROM pg_locks",
    )?;
    writer.run("INSERT INTO variants DEFAULT VALUES; COMMIT")?;
    migration.join().unwrap()?;

    // Nor do the other table's writers wait for its commit.
    reader.run("BEGIN; TRUNCATE variants")?;
    writer.run("SET lock_timeout = '20s'; INSERT INTO listings DEFAULT VALUES")?;
    reader.run("COMMIT")?;
    expect_all_exact(&mut reader)
}

#[test]
fn a_build_holds_no_table_while_it_waits_for_a_redefinition() -> Result<()> {
    let (cluster, mut sql) = with_three_indexes()?;
    sql.run("CREATE VIEW w AS SELECT id, price FROM listings")?;
    for build in [
        "SELECT snapdex.rebuild_index('listings')",
        "SELECT snapdex.rebuild_index('v')",
        "SELECT snapdex.create_index('w')",
        "TRUNCATE listings",
    ] {
        println!("{build}");
        sql.run("BEGIN; ALTER DOMAIN price DROP CONSTRAINT positive")?;
        let build = start(&cluster, build)?;
        sql.run(
            "ALTER DOMAIN price ADD CONSTRAINT positive CHECK (VALUE >= 0); LOCK listings; COMMIT",
        )?;
        build.join().unwrap()?;
    }
    expect_all_exact(&mut sql)
}

#[test]
fn a_new_view_waits_for_no_reader_of_a_namesake_in_a_later_schema() -> Result<()> {
    let (cluster, mut sql) = with_three_indexes()?;
    let mut reader = cluster.sql()?;
    reader.run("BEGIN; TABLE v")?;
    sql.run("CREATE SCHEMA own; SET search_path = own, public; SET lock_timeout = '20s'")?;
    sql.run("CREATE OR REPLACE VIEW v AS SELECT 7 AS id")?;
    assert_eq!(sql.value("TABLE own.v")?, "7");
    expect_all_exact(&mut reader)
}
