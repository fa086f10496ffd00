//! Migrations that run beside the application's statements and the connector's own.

use super::*;

const SWAP: &str = "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live;
    ALTER SCHEMA old RENAME TO next";
const AGREE: &str = "SELECT (SELECT count(*) FROM live.t)::text
    = snapdex.search('live.t', '{}') #>> '{hits,total,value}'";

/// A cluster with the indexed tables `live.t` and `next.t`.
fn with_namesakes() -> Result<(Cluster, Sql)> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    for (schema, rows) in [("live", 1), ("next", 2)] {
        sql.run(&format!(
            r#"CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (id int PRIMARY KEY);
            INSERT INTO {schema}.t SELECT generate_series(1, {rows});
            SELECT snapdex.create_index('{schema}.t', '{{"settings": {{"index_name": "t{rows}"}}}}')"#
        ))?;
        sql.run(&format!("SELECT snapdex.wait_for_index('{schema}.t')"))?;
    }
    Ok((cluster, sql))
}

#[test]
fn a_cursor_never_searches_what_its_tables_name_has_come_to_mean() -> Result<()> {
    let (cluster, mut sql) = with_namesakes()?;
    let mut reader = new_role(&cluster, "reader")?;
    cluster.administrator("store-1")?.run("GRANT pg_read_all_data TO reader")?;
    let by_path = AGREE.replace("live.", "");
    reader.run(&format!("BEGIN; SET LOCAL search_path = live; DECLARE c CURSOR FOR {by_path}"))?;
    assert_eq!(reader.value("FETCH c")?, "t");
    reader.run(&format!("DECLARE d CURSOR FOR {by_path}; DECLARE qualified CURSOR FOR {AGREE}"))?;
    reader.run("SET LOCAL search_path = next; TABLE t; SAVEPOINT s")?;
    assert_fails(reader.run("FETCH d"), "72000", "another table");
    assert_eq!(reader.value("ROLLBACK TO s; FETCH qualified")?, "t");
    assert_eq!(reader.value(&format!("CLOSE ALL; {by_path}"))?, "t");
    reader.run("ROLLBACK")?;

    sql.run(&format!("BEGIN; DECLARE c CURSOR FOR {AGREE}; {SWAP}"))?;
    assert_fails(sql.run("FETCH c"), "72000", "another table");
    sql.run(&format!("ROLLBACK; BEGIN; SAVEPOINT s; TABLE live.t; {SWAP}; RELEASE s"))?;
    assert_eq!(sql.value(AGREE)?, "t");
    Ok(())
}

#[test]
fn nor_does_one_whose_search_is_in_a_view() -> Result<()> {
    let (_cluster, mut sql) = with_namesakes()?;
    sql.run(&format!(
        "SET search_path = live; CREATE VIEW agree AS {}",
        AGREE.replace("live.", "")
    ))?;
    for (hold, fetch) in [
        ("", "FETCH c"),
        ("", r#"FETCH"c""#),
        ("", "FETCH/* a comment */ c"),
        ("", "SELECT cursor_to_xml('c', 1, false, false, '')"),
        ("", "DO $$DECLARE c refcursor := 'c'; it boolean; BEGIN FETCH c INTO it; END$$"),
        ("WITH HOLD", "COMMIT"),
    ] {
        sql.run(&format!(
            "BEGIN; DECLARE c CURSOR {hold} FOR TABLE agree; SET LOCAL search_path = next"
        ))?;
        assert_fails(sql.run(fetch), "72000", "another table");
        sql.run("ROLLBACK")?;
    }

    // A loop fetches its rows in batches, and its body can change the path in between.
    let in_a_loop = "DO $$DECLARE agrees boolean; BEGIN
        FOR agrees IN SELECT (SELECT count(*) FROM t) = found(n) FROM generate_series(1, 20) n LOOP
            ASSERT agrees; SET LOCAL search_path = next;
        END LOOP; END$$";
    sql.run(
        "CREATE FUNCTION found(int) RETURNS bigint STABLE LANGUAGE plpgsql
            AS $$BEGIN RETURN (SELECT count(*) FROM snapdex.hits('t', '{}')); END$$",
    )?;
    assert_fails(sql.run(in_a_loop), "72000", "another table");
    Ok(())
}

#[test]
fn nor_does_one_whose_table_has_no_index() -> Result<()> {
    let (_cluster, mut sql) = with_namesakes()?;
    sql.run("CREATE SCHEMA acme; CREATE TABLE acme.t (id int)")?;
    sql.run(&format!(
        "BEGIN; TABLE live.t; SET LOCAL search_path = acme; DECLARE c CURSOR FOR {};
         SET LOCAL search_path = live",
        AGREE.replace("live.", "")
    ))?;
    assert_fails(sql.run("FETCH c"), "72000", "another table");
    Ok(())
}

#[test]
fn a_loop_needs_the_schemas_name_only_beside_a_namesake_that_it_has_used() -> Result<()> {
    let (_cluster, mut sql) = with_namesakes()?;
    sql.run(
        "CREATE TABLE definitions (id int PRIMARY KEY); SELECT snapdex.create_index('definitions');
         CREATE SCHEMA api; CREATE VIEW api.t AS TABLE live.t; SET search_path = live, public",
    )?;
    sql.run("SELECT snapdex.wait_for_index('definitions')")?;
    let twice = |rows: &str| {
        let each = format!("FOR it IN SELECT * FROM {rows} LOOP END LOOP;");
        format!("DO $$DECLARE it record; BEGIN {each} {each} END$$")
    };
    sql.run(&twice("snapdex.hits('definitions', '{}')"))?;
    sql.run(&twice("t, snapdex.hits('t', '{}')"))?;
    assert_fails(sql.run(&twice("api.t, snapdex.hits('t', '{}')")), "72000", "name of the schema");
    sql.run(&twice("api.t, snapdex.hits('live.t', '{}')"))?;
    sql.run("DECLARE held CURSOR WITH HOLD FOR SELECT snapdex.search('t', '{}')")?;

    // One transaction may also visit each schema in turn. Only a loop over a query has a cursor.
    let visit = |head: &str, name: &str| {
        format!(
            "DO $$DECLARE it text; BEGIN {head} LOOP
                 PERFORM set_config('search_path', it, true);
                 PERFORM FROM t, snapdex.hits({name}, '{{}}')
                 FETCH FIRST 10 ROWS ONLY;
             END LOOP; END$$"
        )
    };
    let over_a_query = "FOR it IN VALUES ('live'), ('next')";
    sql.run(&visit("FOREACH it IN ARRAY ARRAY['live', 'next']", "'t'"))?;
    sql.run(&visit(over_a_query, "it || '.t'"))?;
    assert_fails(sql.run(&visit(over_a_query, "'t'")), "72000", "name of the schema");
    Ok(())
}

#[test]
fn a_statement_never_searches_the_namesake_of_its_table() -> Result<()> {
    let (cluster, mut sql) = with_namesakes()?;
    let mut reader = cluster.sql()?;
    let with_both = format!("{AGREE} FROM next.t LIMIT 1");
    assert_eq!(reader.value(&with_both)?, "t");

    reader.run(&format!("BEGIN; DECLARE older CURSOR FOR {AGREE}"))?;
    sql.run(SWAP)?;
    // A session hears of the swap when it takes a new lock.
    reader.run("TABLE pg_am")?;
    assert_fails(reader.run("FETCH older"), "72000", "another table");

    // A plan can also be older than the swap while its snapshot is later.
    reader.run("ROLLBACK; BEGIN; TABLE live.t")?;
    sql.run(SWAP)?;
    assert_eq!(wait_for("the connector to see the swap", || sql.value(&with_both))?, "t");
    reader.run("TABLE pg_am")?;
    assert_fails(reader.search("live.t", "{}"), "72000", "another table");
    reader.run("ROLLBACK")?;

    // Neither the migration nor a transaction that has not used the former table is refused.
    reader.run("BEGIN; SELECT 1")?;
    sql.run(&format!("BEGIN; TABLE live.t; {SWAP}"))?;
    assert_eq!(sql.value(AGREE)?, "t");
    sql.run("COMMIT")?;
    assert_eq!(reader.value(AGREE)?, "t");
    Ok(())
}

#[test]
fn a_rebuild_queues_behind_the_connectors_own() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let mut writer = cluster.sql()?;
    let mut connector = cluster.sql()?;
    let mut migration = cluster.sql()?;
    let waiting =
        "SELECT count(*) FROM pg_locks WHERE relation = 'items'::regclass AND NOT granted";
    writer.run("BEGIN; DELETE FROM items WHERE id = 1")?;
    // This is the connector's statement, without the timeout that would make the order a race.
    let prepare = std::thread::spawn(move || connector.run("SELECT snapdex.prepare('items')"));
    wait_until(&mut sql, &format!("SELECT ({waiting}) = 1"))?;
    let rebuild =
        std::thread::spawn(move || migration.run("SELECT snapdex.rebuild_index('items')"));
    wait_until(&mut sql, &format!("SELECT ({waiting}) = 2"))?;
    writer.run("COMMIT")?;
    prepare.join().unwrap()?;
    rebuild.join().unwrap()?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_report_outlasts_only_the_rewrites_that_hide_no_rows() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    let method = "CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler";
    cluster.administrator("store-1")?.run(method)?;
    let mut report = cluster.sql()?;
    for hiding in [
        "ALTER TABLE items SET ACCESS METHOD other; ALTER TABLE items SET ACCESS METHOD heap",
        "ALTER TABLE items ADD number serial",
        "TRUNCATE items",
    ] {
        report.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")?;
        sql.run("UPDATE items SET price = price + 1")?;
        for harmless in ["VACUUM FULL items", "CLUSTER items USING items_pkey"] {
            sql.run(harmless)?;
            report.run("SAVEPOINT unlocked")?;
            compare(&mut report)?;
            report.run("ROLLBACK TO unlocked")?;
        }
        sql.run(hiding)?;
        assert!(compare(&mut report).is_err(), "{hiding}");
        report.run("ROLLBACK")?;
        wait_until_exact(&cluster, &mut sql)?;
    }
    Ok(())
}
