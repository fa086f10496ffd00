//! Cached counts serve fresh, older and writers' own snapshots alike, and can be switched off.

use anyhow::{Result, ensure};
use snapdex_tests::{Cluster, Sql, expect_same_answer, wait_for};

const BODY: &str = r#"{"size": 0, "aggs": {"n": {"terms": {"field": "n"}}}}"#;

fn create(sql: &mut Sql, table: &str, caches: bool) -> Result<()> {
    let rows: Vec<_> = (0..3000).map(|id| format!("({id}, {})", id % 7)).collect();
    sql.run(&format!("CREATE TABLE {table} (id bigint PRIMARY KEY, n bigint)"))?;
    sql.run(&format!("INSERT INTO {table} VALUES {}", rows.join(", ")))?;
    let body = format!(
        r#"{{"settings": {{"index.requests.cache.enable": {caches}}},
            "mappings": {{"properties": {{"n": {{"type": "long"}}}}}}}}"#
    );
    sql.run(&format!("SELECT snapdex.create_index('{table}', '{body}')")).map(drop)
}

#[test]
fn counts_are_corrected_for_each_snapshot_unless_the_cache_is_off() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let mut sql = cluster.sql()?;
    let mut seller = cluster.sql()?;
    let node = cluster.http(0);
    create(&mut sql, "kept", true)?;
    create(&mut sql, "plain", false)?;
    // Nothing is kept until the rows are in a segment, where cleaning up puts them.
    sql.run("DELETE FROM kept WHERE id = 2999; DELETE FROM plain WHERE id = 2999")?;
    ensure!(node.post("/_cleanup?timeout=100s", "")?.ok()?["done"] == true);
    let status = cluster.status()?;
    for index in [0, 1].map(|at| &status["indexes"][at]) {
        ensure!(index["shards"][0]["replicas"][0]["report"]["segments"].as_u64() > Some(0));
    }
    let hits = || node.metric("snapdex_cache_hits_total");
    let pit = node.pin("kept")?;
    let at_first = sql.scan("kept", BODY)?;
    let pinned = BODY.replacen('{', &format!(r#"{{"pit": {{"id": "{pit}"}}, "#), 1);
    seller.run("BEGIN; UPDATE kept SET n = 1 WHERE id < 20")?;

    // The first search finds nothing kept, and neither does one after a merge.
    wait_for("three hits in a row", || {
        sql.run("UPDATE kept SET n = (n + 1) % 7 WHERE id BETWEEN 100 AND 109").unwrap();
        let before = hits()?;
        sql.checked_search("kept", BODY).unwrap();
        seller.checked_search("kept", BODY).unwrap();
        expect_same_answer(&node.search("kept", &pinned).unwrap(), &at_first).unwrap();
        ensure!(hits()? == before + 3);
        Ok(())
    })?;

    let uses = || Ok::<_, anyhow::Error>(hits()? + node.metric("snapdex_cache_misses_total")?);
    let before = uses()?;
    node.post("/kept/_search?request_cache=false", BODY)?.ok()?;
    node.search("plain", BODY)?;
    ensure!(uses()? == before, "the cache was used");
    Ok(())
}
