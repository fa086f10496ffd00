//! What an index of a view can hold.

use anyhow::Result;

use super::{create_indexed_view, expect_same_rows, with_shop};
use crate::postgres::assert_fails;

#[test]
fn a_default_that_its_field_cannot_hold_is_refused() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    let body = r#"{"mappings": {"dynamic": true, "properties": {"fee": {"type": "scaled_float", "scaling_factor": 100}}}}"#;
    let plain = "SELECT l.id, coalesce(s.id::numeric, FEE) AS fee
        FROM listings l LEFT JOIN sellers s ON s.id = l.seller_id";
    let made = create_indexed_view(&mut sql, "v", &plain.replace("FEE", "0.005"), body);
    assert_fails(made, "22023", "cannot hold");
    create_indexed_view(&mut sql, "v", &plain.replace("FEE", "0.05"), body)?;
    expect_same_rows(&mut sql, "v")?;

    // Inside JSON it is rounded instead.
    let gathered = "SELECT id,
        (SELECT coalesce(jsonb_agg(stock ORDER BY id), '[0.005]') FROM variants WHERE listing_id = l.id) AS fee
        FROM listings l";
    create_indexed_view(&mut sql, "w", gathered, body)?;
    expect_same_rows(&mut sql, "w")?;
    let rounded = sql.search("w", r#"{"query": {"term": {"fee": 0.01}}}"#)?;
    let defaults = sql.value("SELECT count(*) FROM w WHERE fee = '[0.005]'")?;
    assert_ne!(defaults, "0");
    assert_eq!(rounded["hits"]["total"]["value"].to_string(), defaults);
    Ok(())
}

#[test]
fn text_beyond_ascii_counts_once_against_the_limits() -> Result<()> {
    let (_cluster, mut sql) = with_shop()?;
    let query = "SELECT id, (SELECT jsonb_agg(size) FROM variants WHERE listing_id = l.id) AS sizes FROM listings l";
    create_indexed_view(&mut sql, "v", query, "{}")?;
    sql.run("SET snapdex.timeout = '1min'")?;
    sql.run("UPDATE variants SET size = repeat('л', 5 << 20), listing_id = 1 WHERE id <= 2")?;
    let found = sql.search("v", r#"{"size": 0, "timeout": "1m"}"#)?;
    assert_eq!(found["hits"]["total"]["value"], 30);
    Ok(())
}
