//! A transaction far larger than any queue, tail or log entry.

use std::io::{BufWriter, Write};

use anyhow::Result;
use serde_json::Value;
use snapdex_tests::Cluster;

use crate::sample_table::{self, total};

const ROWS: u64 = 1_000_000;
const FIGURES: &str = r#"{"query": {"match": {"title": "hat"}}, "size": 3, "aggs": {
    "sum": {"sum": {"field": "price"}}, "distinct": {"cardinality": {"field": "price"}}}}"#;

#[test]
fn a_million_rows_commit_together() -> Result<()> {
    let cluster = Cluster::start()?.forbidding_rebuilds();
    let mut sql = sample_table::create(&cluster, 2)?;
    let keys = 1001..1001 + ROWS;
    let hats = |node| cluster.http(node).post("/shop/_search?timeout=2m", FIGURES)?.ok();
    let expect_all = |found: &Value| {
        assert_eq!(total(found), ROWS);
        assert_eq!(found["aggregations"]["distinct"]["value"], ROWS);
        assert_eq!(
            found["aggregations"]["sum"]["value"].as_f64(),
            Some(keys.clone().sum::<u64>() as f64)
        );
    };

    sql.run("BEGIN")?;
    let mut copy = BufWriter::new(sql.copy_in("COPY shop FROM STDIN")?);
    keys.clone().try_for_each(|key| writeln!(copy, "{key}\that of size {}\t{key}", key % 1000))?;
    assert_eq!(copy.into_inner().map_err(|error| error.into_error())?.finish()?, ROWS);
    sql.run("SAVEPOINT whole; UPDATE shop SET price = 0 WHERE id % 10 = 0; ROLLBACK TO whole")?;
    let own = sql.checked_search("shop", &FIGURES.replacen('{', r#"{"timeout": "2m","#, 1))?;
    expect_all(&own);
    assert_eq!(total(&hats(0)?), 0);

    // A search during the commit sees all of it or none.
    std::thread::scope(|scope| {
        let commit = scope.spawn(|| sql.run("COMMIT"));
        for node in (0..).take_while(|_| !commit.is_finished()) {
            let found = hats(node)?;
            if total(&found) > 0 {
                expect_all(&found);
            }
        }
        commit.join().unwrap()
    })?;
    assert_eq!(hats(1)?["hits"], own["hits"]);

    cluster.kill_all()?;
    cluster.restart_all()?;
    for node in 0..3 {
        expect_all(&hats(node)?);
    }
    cluster.verify("shop")
}
