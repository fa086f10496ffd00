//! An index follows the names of its table, its schema and its columns.

use anyhow::Result;
use serde_json::json;

use super::databases::{is_missing, total, total_over_http};
use super::{assert_fails, create_index, with_items};
use crate::command_line::printed;

#[test]
fn a_renamed_table_keeps_its_generation() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    let pin = cluster.http(0).pin("items")?;
    sql.run("BEGIN; ALTER TABLE items RENAME TO undone; ROLLBACK")?;
    sql.run("BEGIN; ALTER TABLE items RENAME TO things; DELETE FROM things WHERE id = 1")?;
    assert_eq!(total(&mut sql, "things")?, 9);
    assert_eq!(total_over_http(&cluster, "items")?, 10);
    sql.run("COMMIT")?;

    assert_eq!(total_over_http(&cluster, "things")?, 9);
    assert!(is_missing(&cluster, "items")? && is_missing(&cluster, "undone")?);
    let pinned = cluster.http(0).search("things", &json!({"pit": {"id": pin}}).to_string())?;
    assert_eq!(pinned["hits"]["total"]["value"], 10);
    let by_both_names = cluster.http(0).search("*s", &json!({"pit": {"id": pin}}).to_string())?;
    assert_eq!(by_both_names["hits"]["total"]["value"], 10);
    cluster.verify("things")
}

#[test]
fn two_tables_swap_their_names_at_one_commit() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("CREATE TABLE next (LIKE items INCLUDING ALL); INSERT INTO next VALUES (1)")?;
    sql.run("SELECT snapdex.create_index('next')")?;
    let pinned = json!({"pit": {"id": cluster.http(0).pin("items")?}}).to_string();
    sql.run("ALTER TABLE items RENAME TO former; ALTER TABLE next RENAME TO items")?;
    assert_eq!(total_over_http(&cluster, "items")?, 1);
    assert_eq!(total_over_http(&cluster, "former")?, 10);
    assert_eq!(cluster.http(0).post("/_search", &pinned)?.ok()?["hits"]["total"]["value"], 10);
    Ok(())
}

#[test]
fn tables_of_one_name_have_an_index_each() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    create_index(&mut sql)?;
    sql.run("CREATE SCHEMA eu; CREATE TABLE eu.items (LIKE items INCLUDING ALL)")?;
    sql.run("SELECT snapdex.create_index('eu.items'); INSERT INTO eu.items VALUES (1)")?;
    assert_eq!((total(&mut sql, "items")?, total(&mut sql, "eu.items")?), (10, 1));
    assert_eq!(total_over_http(&cluster, "eu.items")?, 1);
    printed(cluster.command(&["verify", "eu.items"])?)?;

    sql.run("ALTER SCHEMA eu RENAME TO uk")?;
    assert_eq!(total_over_http(&cluster, "uk.items")?, 1);
    sql.run("CREATE SCHEMA us; ALTER TABLE uk.items SET SCHEMA us")?;
    sql.run("ALTER TABLE items SET SCHEMA uk")?;
    assert_eq!(total_over_http(&cluster, "items")?, 10);
    // The clients of the dropped index must not get the other's rows.
    sql.run("DROP TABLE uk.items; SELECT snapdex.rebuild_index('us.items')")?;
    assert_eq!(total_over_http(&cluster, "us.items")?, 1);
    assert!(is_missing(&cluster, "items")?);
    sql.run("CREATE DATABASE copy TEMPLATE postgres")?;
    assert_eq!(total_over_http(&cluster, "copy.us.items")?, 1);
    Ok(())
}

#[test]
fn fields_follow_their_renamed_columns() -> Result<()> {
    let (cluster, mut sql) = with_items(10)?;
    sql.run(r#"ALTER TABLE items ADD attrs jsonb DEFAULT '{"colour": "red"}'"#)?;
    let body = json!({
        "settings": {"number_of_shards": 2, "routing_column": "price", "index": {"sort.field": ["price"]}},
        "mappings": {"properties": {
            "name": {"type": "text", "fields": {"raw": {"type": "keyword"}}},
            "price": {"type": "long"},
            "attrs.colour": {"type": "keyword", "copy_to": "name"},
        }},
    });
    sql.run(&format!("SELECT snapdex.create_index('items', '{body}')"))?;
    sql.run("BEGIN; ALTER TABLE items RENAME price TO undone; ROLLBACK")?;
    sql.run(
        "BEGIN; UPDATE items SET name = 'lamp' WHERE id = 3;
         ALTER TABLE items RENAME price TO cost; ALTER TABLE items RENAME name TO title;
         ALTER TABLE items RENAME attrs TO name; ALTER TABLE items RENAME id TO code",
    )?;
    let filters = json!([
        {"term": {"cost": 3}}, {"term": {"title.raw": "lamp"}},
        {"term": {"name.colour": "red"}}, {"match": {"title": "red"}},
    ]);
    let search = json!({"query": {"bool": {"filter": filters}}}).to_string();
    let source = json!({"title": "lamp", "cost": 3, "name": {"colour": "red"}});
    assert_eq!(sql.search("items", &search)?["hits"]["hits"][0]["_source"], source);
    sql.run("COMMIT; SELECT snapdex.rebuild_index('items')")?;
    assert_eq!(cluster.http(0).search("items", &search)?["hits"]["hits"][0]["_source"], source);
    assert_fails(sql.search("items", r#"{"sort": "price"}"#), "22023", "price");
    assert_fails(sql.run("ALTER TABLE items RENAME cost TO _id"), "0A000", "reserved");
    printed(cluster.command(&["verify", "items"])?).map(drop)
}
