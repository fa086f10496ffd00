//! What PostgreSQL has gained since 15. Each test does nothing on a version that lacks its subject.

use anyhow::Result;
use snapdex_tests::{Cluster, Sql, postgres_version};

use super::{assert_fails, create_index, restart_with, wait_until, with_items};

fn total(sql: &mut Sql, query: &str) -> Result<u64> {
    let response = sql.search("items", &format!(r#"{{"query": {query}}}"#))?;
    Ok(serde_json::from_value(response["hits"]["total"]["value"].clone())?)
}

fn since(version: u32) -> Result<Option<(Cluster, Sql)>> {
    (postgres_version() >= version).then(|| with_items(10)).transpose()
}

#[test]
fn a_virtual_generated_column_is_refused_or_left_out() -> Result<()> {
    let Some((cluster, mut sql)) = since(18)? else { return Ok(()) };
    sql.run("ALTER TABLE items ADD gross bigint GENERATED ALWAYS AS (price * 2)")?;
    for body in [
        r#"{"mappings": {"properties": {"gross": {"type": "long"}}}}"#,
        r#"{"settings": {"routing_column": "gross"}}"#,
    ] {
        let created = sql.run(&format!("SELECT snapdex.create_index('items', '{body}')"));
        assert_fails(created, "22023", "STORED");
    }
    sql.run("SELECT snapdex.create_index('items'); INSERT INTO items VALUES (11, 'new', 4)")?;
    assert_fails(total(&mut sql, r#"{"term": {"gross": 8}}"#), "22023", "is not mapped");
    cluster.verify("items")
}

#[test]
fn a_new_expression_of_a_stored_column_rebuilds_the_index() -> Result<()> {
    let Some((cluster, mut sql)) = since(17)? else { return Ok(()) };
    sql.run("ALTER TABLE items ADD gross bigint GENERATED ALWAYS AS (price * 2) STORED")?;
    sql.run("SELECT snapdex.create_index('items')")?;
    sql.run("ALTER TABLE items ALTER gross SET EXPRESSION AS (price * 100)")?;
    assert_eq!(total(&mut sql, r#"{"range": {"gross": {"gt": 700}}}"#)?, 3);
    cluster.verify("items")
}

#[test]
fn the_new_forms_of_writing_are_captured() -> Result<()> {
    let Some((cluster, mut sql)) = since(18)? else { return Ok(()) };
    create_index(&mut sql)?;
    sql.run(
        "MERGE INTO items USING generate_series(6, 12) n ON id = n
             WHEN MATCHED THEN UPDATE SET price = 0
             WHEN NOT MATCHED THEN INSERT VALUES (n, 'new', 0)
             WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING old.price, new.price;
         COPY items FROM PROGRAM 'echo 20,a,0; echo 21,b,bad' (FORMAT csv, ON_ERROR ignore)",
    )?;
    assert_eq!(total(&mut sql, r#"{"term": {"price": 0}}"#)?, 8);
    cluster.verify("items")
}

#[test]
fn a_rewrite_with_event_triggers_off_is_never_answered_from_the_old_rows() -> Result<()> {
    let Some((_cluster, mut sql)) = since(17)? else { return Ok(()) };
    create_index(&mut sql)?;
    sql.run("SET event_triggers = off; ALTER TABLE items ALTER price TYPE bigint USING 0")?;
    match total(&mut sql, r#"{"term": {"price": 0}}"#) {
        Ok(total) => assert_eq!(total, 10),
        refusal => assert_fails(refusal, "57014", "stale"),
    }
    Ok(())
}

#[test]
fn workers_ignore_transaction_timeout() -> Result<()> {
    let Some((cluster, mut sql)) = since(17)? else { return Ok(()) };
    sql.run("INSERT INTO items SELECT n, 'x', n FROM generate_series(11, 5000) n")?;
    sql.run("ALTER ROLE postgres SET transaction_timeout = '1ms'")?;
    sql.run("ALTER SYSTEM SET transaction_timeout = '1ms'")?;
    sql.run("SET transaction_timeout = 0")?;
    sql.run("SELECT pg_reload_conf()")?;
    super::restart_relay(&mut sql)?;
    create_index(&mut sql)?;
    assert_eq!(total(&mut sql, r#"{"match_all": {}}"#)?, 5000);
    // PostgreSQL's own workers may time out.
    let ends_ours =
        |line: &str| line.contains("] snapdex ") && line.contains("due to transaction timeout");
    assert!(!cluster.log("store-1")?.lines().any(ends_ours));
    Ok(())
}

/// Such a slot still shows its position, but would not keep a pin's rows from `VACUUM`.
#[test]
fn a_slot_that_was_invalidated_for_idling_is_replaced() -> Result<()> {
    let Some((cluster, mut sql)) = since(18)? else { return Ok(()) };
    sql.run("ALTER SYSTEM SET idle_replication_slot_timeout = '1s'")?;
    restart_with(&cluster, "shared_preload_libraries = 'plpgsql'")?;
    let mut sql = cluster.sql()?;
    let slot = "FROM pg_replication_slots WHERE slot_name = 'snapdex'";
    wait_until(&mut sql, &format!("CHECKPOINT; SELECT invalidation_reason IS NOT NULL {slot}"))?;
    sql.run("ALTER SYSTEM RESET idle_replication_slot_timeout")?;
    restart_with(&cluster, "shared_preload_libraries = 'snapdex'")?;
    let is_replaced =
        format!("SELECT count(*) = 1 {slot} AND active AND invalidation_reason IS NULL");
    wait_until(&mut cluster.sql()?, &is_replaced)
}
