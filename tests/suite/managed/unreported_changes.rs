//! Changes that logical decoding does not report. Each makes the index stale, and it is rebuilt.

use super::*;

fn expect_exact_after_each(cluster: &Cluster, sql: &mut Sql, changes: &[&str]) -> Result<()> {
    for change in changes {
        println!("{change}");
        cluster.wait_for_green()?;
        sql.run(change)?;
        wait_until_exact(cluster, sql)?;
        sql.run("UPDATE items SET price = price + 1")?;
        wait_until_exact(cluster, sql)?;
    }
    Ok(())
}

#[test]
fn rewrites_defaults_labels_and_renames() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    sql.run("VACUUM FULL items")?;
    sql.run(
        "ALTER TABLE items ADD unmapped float DEFAULT random(); CREATE INDEX ON items (price)",
    )?;
    compare(&mut sql)?;
    assert_eq!(builds(&cluster)?, 1);
    expect_exact_after_each(
        &cluster,
        &mut sql,
        &[
            "ALTER TABLE items ALTER price TYPE bigint USING 3 * price",
            &format!(
                "ALTER TABLE items DROP price, ADD price bigint DEFAULT 7;
             SELECT snapdex.rebuild_index('items', '{BODY_FOR_LABELS}')"
            ),
            "CREATE TYPE label AS ENUM ('old'); ALTER TABLE items ALTER name TYPE label USING 'old'",
            "ALTER TYPE label RENAME VALUE 'old' TO 'new'",
            "TRUNCATE items; INSERT INTO items (id) VALUES (1)",
        ],
    )?;
    sql.run("ALTER TABLE items RENAME price TO cost")?;
    let search = r#"{"query": {"term": {"cost": 8}}}"#;
    let found = wait_for("the field to be renamed", || sql.search("items", search))?;
    assert_eq!(found["hits"]["total"]["value"], 1);
    Ok(())
}

#[test]
fn a_field_widens_with_its_column() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id int PRIMARY KEY, n int); INSERT INTO items VALUES (1, 1)")?;
    let body = r#"{"mappings": {"properties": {"n": {"type": "integer"}}}}"#;
    create_index(&mut sql, body)?;
    sql.run(
        "ALTER TABLE items ALTER n TYPE bigint USING 5000000000; ALTER TABLE items RENAME n TO m",
    )?;
    assert_eq!(definitions::first_source(&cluster, "items")?, json!({"m": 5_000_000_000_i64}));
    Ok(())
}

#[test]
fn a_moment_without_the_publication_or_the_old_rows() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    expect_exact_after_each(
        &cluster,
        &mut sql,
        &[
            "ALTER PUBLICATION snapdex DROP TABLE items; DELETE FROM items WHERE id = 1;
         ALTER PUBLICATION snapdex ADD TABLE items",
            "ALTER PUBLICATION snapdex SET (publish = 'insert'); DELETE FROM items WHERE id = 2",
            "ALTER PUBLICATION snapdex SET TABLE items WHERE (id > 9); DELETE FROM items WHERE id = 3",
            "ALTER TABLE items REPLICA IDENTITY DEFAULT; UPDATE items SET name = 'moved';
         ALTER TABLE items REPLICA IDENTITY FULL",
            "DROP PUBLICATION snapdex; DELETE FROM items WHERE id = 4",
        ],
    )
}

#[test]
fn another_access_method_stops_searches_until_the_table_is_a_heap_again() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = add_items(&cluster, 20)?;
    let method = "CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler";
    cluster.administrator("store-1")?.run(method)?;
    let there_and_back = |sql: &mut Sql, leaf: &str| -> Result<()> {
        sql.run(&format!("ALTER TABLE {leaf} SET ACCESS METHOD other"))?;
        assert_fails(sql.search("items", "{}"), "57014", "stale");
        assert_refused(over_http(&cluster, None), 503, "stale");
        wait_for_status(&cluster, &format!("{leaf} has another access method"))?;
        sql.run(&format!("ALTER TABLE {leaf} SET ACCESS METHOD heap"))?;
        wait_until_exact(&cluster, sql)
    };
    there_and_back(&mut sql, "items")?;
    sql.run(
        "SELECT snapdex.drop_index('items'); ALTER TABLE items RENAME TO leaf;
         CREATE TABLE items (LIKE leaf INCLUDING ALL) PARTITION BY RANGE (id);
         ALTER TABLE items ATTACH PARTITION leaf DEFAULT",
    )?;
    create_index(&mut sql, BODY)?;
    there_and_back(&mut sql, "leaf")
}

/// A method with a handler of its own may take writes that are not decoded.
#[test]
fn a_table_that_has_passed_through_another_access_method_is_indexed_again() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    cluster.administrator("store-1")?.run(
        "CREATE FUNCTION handler(internal) RETURNS table_am_handler LANGUAGE internal AS 'heap_tableam_handler';
         CREATE ACCESS METHOD other TYPE TABLE HANDLER handler",
    )?;
    let mut sql = add_items(&cluster, 20)?;
    sql.run("VACUUM FULL items")?;
    wait_until_exact(&cluster, &mut sql)?;
    assert!(!cluster.log(CONNECTOR)?.contains("stale"));
    sql.run("ALTER TABLE items SET ACCESS METHOD other; ALTER TABLE items SET ACCESS METHOD heap")?;
    wait_for("a rebuild", || {
        ensure!(builds(&cluster)? == 2);
        Ok(())
    })?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_rebuild_mends_the_index_after_surgery() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = add_items(&cluster, 2)?;
    let surgery =
        "CREATE EXTENSION pg_surgery; SELECT heap_force_kill('items', ARRAY['(0,1)'::tid])";
    cluster.administrator("store-1")?.run(surgery)?;
    assert_eq!(sql.value("SELECT count(*) FROM items")?, "1");
    sql.run("SELECT snapdex.rebuild_index('items')")?;
    sql.run("SELECT snapdex.wait_for_index('items')")?;
    compare(&mut sql)
}

#[test]
fn partitions_come_and_go() -> Result<()> {
    let cluster = Cluster::options().managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint) PARTITION BY RANGE (id);
         CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (10);
         CREATE TABLE middle PARTITION OF items FOR VALUES FROM (10) TO (100);
         CREATE TABLE high (price bigint, name text, id bigint NOT NULL);
         INSERT INTO high VALUES (5, 'attached', 100)",
    )?;
    sql.run(&insert(1, 20))?;
    create_index(&mut sql, BODY)?;
    sql.run("BEGIN; UPDATE items SET id = 50 WHERE id = 5; DELETE FROM middle WHERE id = 12")?;
    compare(&mut sql)?;
    sql.run("COMMIT")?;
    expect_exact_after_each(
        &cluster,
        &mut sql,
        &[
            "ALTER TABLE items ATTACH PARTITION high FOR VALUES FROM (100) TO (200)",
            "UPDATE items SET id = id + 100 WHERE id IN (1, 11)",
            "TRUNCATE middle",
            "ALTER TABLE items DETACH PARTITION low; DELETE FROM low WHERE id = 2;
         ALTER TABLE items ATTACH PARTITION low FOR VALUES FROM (0) TO (10)",
            "ALTER TABLE items DETACH PARTITION low CONCURRENTLY",
            "DROP TABLE high",
        ],
    )
}

#[test]
fn a_slot_that_was_dropped_made_again_or_moved_on() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    let slot = sql.value("SELECT slot_name FROM pg_replication_slots")?;
    let drop = format!("SELECT pg_drop_replication_slot('{slot}')");
    let failover = if snapdex_tests::postgres_version() >= 17 { ", failover => true" } else { "" };
    for fault in [
        format!("{drop}, pg_create_logical_replication_slot('{slot}', 'pgoutput'{failover})"),
        format!("SELECT pg_replication_slot_advance('{slot}', pg_current_wal_lsn())"),
        drop,
    ] {
        cluster.wait_for_green()?;
        cluster.kill(CONNECTOR)?;
        wait_until(&mut sql, "SELECT NOT active FROM pg_replication_slots")?;
        sql.run("UPDATE items SET price = price + 1")?;
        sql.run(&fault)?;
        cluster.restart(CONNECTOR)?;
        wait_until_exact(&cluster, &mut sql)?;
    }
    Ok(())
}

#[test]
fn a_connector_that_is_down_for_long_loses_its_slot_and_spares_the_disk() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    let mut administrator = cluster.administrator("store-1")?;
    cluster.kill(CONNECTOR)?;
    wait_for("red health", || {
        ensure!(cluster.http(0).get("/_cluster/health")?.json()?["status"] == "red");
        Ok(())
    })?;
    administrator.run("ALTER SYSTEM SET max_slot_wal_keep_size = '16MB'")?;
    wait_for("the slot to be given up", || {
        sql.run("UPDATE items SET price = price + 1")?;
        administrator.run("SELECT pg_reload_conf(), pg_switch_wal(); CHECKPOINT")?;
        ensure!(sql.value("SELECT wal_status FROM pg_replication_slots")? == "lost");
        Ok(())
    })?;
    cluster.restart(CONNECTOR)?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_row_that_the_index_cannot_hold_makes_it_stale_until_the_row_is_mended() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    sql.run("ALTER TABLE items ADD day date; SELECT snapdex.drop_index('items')")?;
    create_index(&mut sql, &BODY.replace(r#""price""#, r#""day": {"type": "date"}, "price""#))?;
    sql.run("UPDATE items SET day = '300000-01-01' WHERE id = 1")?;
    wait_for("the status to say why", || {
        assert!(sql.search("items", "{}").is_err());
        ensure!(cluster.status()?.to_string().contains("126,000 years"));
        Ok(())
    })?;
    sql.run("DELETE FROM items WHERE id = 1")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_rebuild_waits_for_the_writers_of_a_renamed_label_and_for_no_others() -> Result<()> {
    let cluster = Cluster::options().managed().start()?;
    let mut sql = cluster.sql()?;
    let mut writer = cluster.sql()?;
    sql.run(
        "CREATE TYPE label AS ENUM ('old');
         CREATE TABLE items (id bigint PRIMARY KEY, name label, price bigint)",
    )?;
    create_index(&mut sql, BODY_FOR_LABELS)?;
    writer.run("BEGIN; INSERT INTO items VALUES (1, 'old', 1); PREPARE TRANSACTION 'first'")?;
    writer.run("BEGIN; SAVEPOINT s; INSERT INTO items VALUES (2, 'old', 2)")?;
    let second = writer.value("SELECT pg_current_xact_id()::xid")?;
    sql.run("ALTER TYPE label RENAME VALUE 'old' TO 'new'")?;
    let first = sql.value("SELECT transaction FROM pg_prepared_xacts")?;
    wait_for_status(&cluster, &format!("waits for transaction {first} "))?;
    sql.run("COMMIT PREPARED 'first'")?;
    wait_for_status(&cluster, &format!("waits for transaction {second} "))?;
    writer.run("COMMIT")?;
    wait_until_exact(&cluster, &mut sql)?;
    sql.run("INSERT INTO items VALUES (3, 'new', 3)")?;
    compare(&mut sql)?;

    cluster.pause(CONNECTOR)?;
    sql.run("TRUNCATE items")?;
    writer.run("BEGIN; INSERT INTO items VALUES (1, 'new', 1)")?;
    cluster.resume(CONNECTOR)?;
    wait_for("a writer to search its edits", || compare(&mut writer))
}

#[test]
fn a_slot_is_given_up_if_it_cannot_be_decoded_but_not_for_lost_connections() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    for _ in 0..4 {
        sql.run("SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots")?;
        wait_until(&mut sql, "SELECT active FROM pg_replication_slots")?;
    }
    wait_until_exact(&cluster, &mut sql)?;
    assert_eq!(builds(&cluster)?, 1);

    cluster.administrator("store-1")?.run(
        "CREATE TYPE sealed;
         CREATE FUNCTION sealed_in(cstring) RETURNS sealed STRICT LANGUAGE internal AS 'int4in';
         CREATE FUNCTION sealed_out(sealed) RETURNS cstring STRICT LANGUAGE internal AS 'shell_out';
         CREATE TYPE sealed (input = sealed_in, output = sealed_out, like = integer)",
    )?;
    sql.run("ALTER TABLE items ADD unprintable sealed")?;
    sql.run("UPDATE items SET unprintable = '1', price = 0 WHERE id = 1")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn the_status_says_what_a_new_slot_waits_for() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    sql.run("BEGIN; CREATE TABLE other (); PREPARE TRANSACTION 'forgotten'")?;
    cluster.kill(CONNECTOR)?;
    wait_until(&mut sql, "SELECT NOT active FROM pg_replication_slots")?;
    sql.run("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")?;
    cluster.restart(CONNECTOR)?;
    wait_for_status(&cluster, "pg_prepared_xacts")?;
    // The session that waits has the connector's lock, and must not outlive the connector.
    wait_until(&mut sql, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")?;
    cluster.kill(CONNECTOR)?;
    wait_until(&mut sql, "SELECT NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")?;
    cluster.restart(CONNECTOR)?;
    wait_for_status(&cluster, "pg_prepared_xacts")?;
    sql.run("COMMIT PREPARED 'forgotten'")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_writers_search_does_not_wait_for_the_new_slot_that_waits_for_it() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    cluster.kill(CONNECTOR)?;
    wait_until(&mut sql, "SELECT NOT active FROM pg_replication_slots")?;
    sql.run("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")?;
    sql.run("BEGIN; DELETE FROM items WHERE id = 1")?;
    cluster.restart(CONNECTOR)?;
    wait_for_status(&cluster, "creating its slot")?;
    let token = sql.value("SELECT snapdex.snapshot()")?;
    assert_refused(over_http(&cluster, Some(&token)), 503, "waits for the open writers");
    assert_fails(compare(&mut sql), "57014", "waits for the open writers");
    sql.run("ROLLBACK")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn a_writer_that_took_a_token_before_the_new_slot_can_search_afterwards() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    cluster.kill(CONNECTOR)?;
    wait_until(&mut sql, "SELECT NOT active FROM pg_replication_slots")?;
    sql.run("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")?;
    // Each writer ends once the next has begun, until the connector is in its last wait for them.
    let [mut older, mut newer] = [cluster.sql()?, cluster.sql()?];
    let mut awaited = older.value("BEGIN; SELECT pg_current_xact_id()::xid")?;
    cluster.restart(CONNECTOR)?;
    let mut administrator = cluster.administrator("store-1")?;
    loop {
        let is_last = wait_for("the connector to wait", || {
            administrator.value(&format!(
                "SELECT false FROM pg_locks WHERE transactionid = '{awaited}' AND NOT granted
                 UNION ALL SELECT true FROM pg_stat_activity WHERE query ^@ 'SELECT WHERE pg_snapshot_xmin'"
            ))
        })?;
        awaited = newer.value("BEGIN; SELECT pg_current_xact_id()::xid")?;
        if is_last == "t" {
            break;
        }
        older.run("COMMIT")?;
        std::mem::swap(&mut older, &mut newer);
    }
    newer.run("DELETE FROM items WHERE id = 1")?;
    let token = newer.value("SELECT snapdex.snapshot()")?;
    older.run("COMMIT")?;
    wait_until_exact(&cluster, &mut sql)?;
    assert_refused(over_http(&cluster, Some(&token)), 404, "too old");
    compare(&mut newer)
}

#[test]
fn the_index_gives_way_if_its_old_rows_would_stop_the_tables_updates() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    let mut changes =
        vec![("CREATE PUBLICATION other FOR TABLE items (id)", "DROP PUBLICATION other")];
    if snapdex_tests::postgres_version() >= 18 {
        let add = "ALTER TABLE items ADD twice bigint GENERATED ALWAYS AS (2 * price)";
        changes.push((add, "ALTER TABLE items DROP twice"));
    }
    for (change, undoing) in changes {
        sql.run(change)?;
        wait_for("an update", || sql.run("UPDATE items SET price = price + 1"))?;
        wait_for_status(&cluster, "rules out REPLICA IDENTITY FULL")?;
        sql.run(undoing)?;
        wait_until_exact(&cluster, &mut sql)?;
    }
    Ok(())
}

#[test]
fn an_empty_partition_joins_the_index_while_a_report_is_open() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint) PARTITION BY RANGE (id)")?;
    create_index(&mut sql, BODY)?;
    let mut report = cluster.sql()?;
    report.run("BEGIN; TABLE items")?;
    sql.run("CREATE TABLE rest (LIKE items); ALTER TABLE items ATTACH PARTITION rest DEFAULT")?;
    wait_until_exact(&cluster, &mut sql)
}

#[test]
fn the_index_gives_way_to_a_column_list_of_its_partitioned_table() -> Result<()> {
    let cluster = Cluster::options().nodes(1).managed().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE items (id bigint PRIMARY KEY, name text, price bigint) PARTITION BY RANGE (id);
         CREATE TABLE rest PARTITION OF items DEFAULT; INSERT INTO items VALUES (1)",
    )?;
    create_index(&mut sql, BODY)?;
    sql.run("CREATE PUBLICATION other FOR TABLE items (id) WITH (publish_via_partition_root)")?;
    wait_for("an update", || sql.run("UPDATE items SET price = 1")).map(drop)
}

#[test]
fn a_generated_column_makes_no_build_wait_for_another_publications_table() -> Result<()> {
    let (cluster, mut sql) = with_items(20)?;
    sql.run(
        "ALTER TABLE items ADD twice bigint GENERATED ALWAYS AS (2 * price) STORED;
         CREATE TABLE orders (); CREATE PUBLICATION other FOR TABLE orders",
    )?;
    let mut migration = cluster.sql()?;
    migration.run("BEGIN; LOCK orders")?;
    sql.run("SET lock_timeout = '20s'; SELECT snapdex.rebuild_index('items')")?;
    sql.run("SELECT snapdex.wait_for_index('items')").map(drop)
}
