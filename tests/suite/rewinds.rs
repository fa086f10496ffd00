//! A REPEATABLE READ builder whose snapshot is far behind its backfill. The scenario
//! `indexes/built_after_a_concurrent_write` has the small differences.

use anyhow::Result;
use serde_json::json;
use snapdex_tests::{Cluster, Options, Sql, wait_for};

use crate::sample_table::expect_state;

const BUILD: &str = r#"SELECT snapdex.create_index('items',
    '{"settings": {"number_of_shards": 2}, "mappings": {"properties": {"price": {"type": "long"}}}}')"#;
const SUM: &str = r#"{"size": 0, "timeout": "100s", "aggs": {"sum": {"sum": {"field": "price"}}}}"#;

#[test]
fn the_stand_in_rewinds_as_far_as_the_nodes_have_room() -> Result<()> {
    expect_only_memory_to_limit_a_rewind(Cluster::options().stores(1))
}

#[test]
fn postgres_rewinds_as_far_as_the_nodes_have_room() -> Result<()> {
    expect_only_memory_to_limit_a_rewind(Cluster::options().postgres())
}

/// Half of the nodes' memory for changes holds 114,688 of them, and an update makes two.
fn expect_only_memory_to_limit_a_rewind(options: Options) -> Result<()> {
    let cluster = options.nodes(1).env("SNAPDEX_CHANGE_MEMORY", "14").start()?;
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE items (id bigint PRIMARY KEY, price bigint)")?;
    sql.run("INSERT INTO items SELECT n, 1 FROM generate_series(1, 60000) n")?;
    let mut builder = cluster.sql()?;
    if cluster.is_postgres() {
        builder.run("SET snapdex.timeout = '100s'")?;
    }
    let sum = |sql: &mut Sql| {
        let answer = sql.checked_search("items", SUM)?;
        anyhow::Ok(answer["aggregations"]["sum"]["value"].as_f64())
    };

    builder.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM items")?;
    sql.run("UPDATE items SET price = 2 WHERE id <= 51000")?;
    builder.run(BUILD)?;
    assert_eq!(sum(&mut builder)?, Some(60_000.0));
    builder.run("COMMIT")?;
    assert_eq!(sum(&mut builder)?, Some(111_000.0));

    // The build itself needs no room. The link learns the nodes' limit from a poll, which may be late.
    let mut price = 2;
    let status_at_token = wait_for("a difference that is too large", || {
        price += 1;
        sql.run("SELECT snapdex.drop_index('items')")?;
        builder.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM items")?;
        sql.run(&format!("UPDATE items SET price = {price}"))?;
        builder.run(&format!("{BUILD}; SAVEPOINT built"))?;
        let search = builder.search("items", SUM);
        builder.run("ROLLBACK TO built")?;
        let token = builder.value("SELECT snapdex.snapshot()")?;
        let body = json!({"pit": {"id": token}}).to_string();
        let at_token = cluster.http(0).post("/items/_search", &body)?;
        builder.run("COMMIT")?;
        expect_state(search, "53000").map(|()| at_token.status)
    })?;
    assert_eq!(status_at_token, 429);
    assert_eq!(sum(&mut builder)?, Some(f64::from(60_000 * price)));
    Ok(())
}
