//! Whole clusters that the release 0a4003d0 wrote. Their indexes, names and keys outlive the upgrade.

use anyhow::{Context, Result};
use serde_json::json;
use snapdex_tests::{Cluster, Release, Signal, wait_for};

use super::from_format_7::first_answer;

const BODY: &str = r#"{"settings": {"number_of_shards": 2}, "aliases": {"goods": {}},
    "mappings": {"properties": {"title": {"type": "text"}, "shelf": {"type": "long"}}}}"#;

/// Returns a key that reads one shelf.
fn fill(cluster: &Cluster) -> Result<String> {
    let mut sql = cluster.sql()?;
    sql.run("CREATE TABLE shop (id bigint PRIMARY KEY, title text, shelf bigint, secret text)")?;
    let rows = (1..=300).map(|n| format!("({n}, 'red lamp', {}, 'hidden')", n % 3));
    sql.run(&format!("INSERT INTO shop VALUES {}", Vec::from_iter(rows).join(", ")))?;
    sql.run(&format!("SELECT snapdex.create_index('shop', '{BODY}')"))?;
    if cluster.connector().is_some() {
        sql.run("SELECT snapdex.wait_for_index('shop')")?;
    }
    sql.run("DELETE FROM shop WHERE id > 270")?;
    let scope = json!({"indexes": ["goods"], "filter": {"term": {"shelf": 1}}});
    let made = cluster.http(0).request("PUT", "/_keys/shelf?timeout=60s", &scope.to_string())?;
    Ok(made.ok()?["key"].as_str().context("there is no key")?.into())
}

fn expect_whole(cluster: &Cluster, key: &str) -> Result<()> {
    let lamps = || first_answer(cluster, "goods", json!({"match": {"title": "lamp"}}));
    assert_eq!(lamps()?, 270);
    let holder = cluster.http(0).with_headers(&[("authorization", &format!("Bearer {key}"))]);
    let found = wait_for("the key's search", || holder.search("goods", "{}"))?;
    assert_eq!(found["hits"]["total"]["value"], 90);
    assert_eq!(found["hits"]["hits"][0]["_source"], json!({"title": "red lamp", "shelf": 1}));
    cluster.wait_for_green()?;
    cluster.sql()?.run("UPDATE shop SET title = 'chair' WHERE id = 1")?;
    cluster.verify("shop")?;

    // The next start opens what the upgrade has made.
    let rebuilds = cluster.automatic_rebuilds();
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.restart_all()?;
    assert_eq!(lamps()?, 269);
    assert_eq!(cluster.automatic_rebuilds(), rebuilds);
    Ok(())
}

fn upgrade_after_a_crash(mut cluster: Cluster) -> Result<()> {
    let key = fill(&cluster)?;
    cluster.kill_all()?;
    cluster.upgrade()?;
    expect_whole(&cluster, &key)
}

#[test]
fn the_stand_in_and_its_nodes_are_upgraded_after_a_crash() -> Result<()> {
    upgrade_after_a_crash(Cluster::options().released(Release::Format8)?.start()?)
}

#[test]
fn postgres_and_its_nodes_are_upgraded_after_a_crash() -> Result<()> {
    Cluster::released_on_postgres(Release::Format8)?.map_or(Ok(()), upgrade_after_a_crash)
}

#[test]
fn the_connector_and_its_nodes_are_upgraded_after_a_crash() -> Result<()> {
    upgrade_after_a_crash(Cluster::options().managed().released(Release::Format8)?.start()?)
}

#[test]
fn postgres_keeps_the_indexes_of_a_view_and_of_a_partitioned_table() -> Result<()> {
    let Some(mut cluster) = Cluster::released_on_postgres(Release::Format8)? else { return Ok(()) };
    cluster.sql()?.run(
        r#"CREATE TYPE state AS ENUM ('draft', 'live');
        CREATE TABLE sellers (id int PRIMARY KEY, name text);
        CREATE TABLE listings (id int PRIMARY KEY, seller_id int, state state);
        CREATE VIEW offers AS
            SELECT l.id, l.state, s.name FROM listings l JOIN sellers s ON s.id = l.seller_id;
        CREATE TABLE sales (id int PRIMARY KEY, state state) PARTITION BY RANGE (id);
        CREATE TABLE sales_all PARTITION OF sales DEFAULT;
        INSERT INTO sellers VALUES (1, 'north'), (2, 'south');
        INSERT INTO listings SELECT n, 1 + n % 2, 'live' FROM generate_series(1, 20) n;
        INSERT INTO sales SELECT n, 'live' FROM generate_series(1, 7) n;
        SELECT snapdex.create_index('offers');
        SELECT snapdex.create_index('sales', '{"settings": {"index_name": "sold"}}')"#,
    )?;
    cluster.signal_dev(Signal::SIGTERM)?;
    cluster.upgrade()?;

    let live = |index| first_answer(&cluster, index, json!({"term": {"state": "live"}}));
    assert_eq!([live("offers")?, live("sold")?], [20, 7]);
    let mut sql = cluster.sql()?;
    sql.run("ALTER EXTENSION snapdex UPDATE")?;
    sql.run("DELETE FROM sellers WHERE id = 1; UPDATE sales SET state = 'draft' WHERE id = 1")?;
    assert_eq!([live("offers")?, live("sold")?], [10, 6]);
    Ok(())
}
