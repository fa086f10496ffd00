//! A request that repeats its query, for names or for the hits of buckets, stays within a node's memory.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::Cluster;

use crate::hostile::peak_memory_mib;
use crate::sample_table::expect_error;

const MEMORY_MIB: u64 = 512;

fn named(query: Value, times: usize) -> Value {
    (0..times).fold(query, |query, n| json!({"bool": {"must": query, "_name": n}}))
}

#[test]
fn hundreds_of_top_hits_and_names_share_a_long_list() -> Result<()> {
    let options = Cluster::options().nodes(1).stores(1);
    let cluster = options.env("SNAPDEX_MEMORY", &MEMORY_MIB.to_string()).start()?;
    cluster.sql()?.run(
        "CREATE TABLE t (id bigint PRIMARY KEY, owner text);
         INSERT INTO t SELECT n, repeat('0', 40) || n FROM generate_series(1, 10) n;
         SELECT snapdex.create_index('t', '{}')",
    )?;
    let search = |body: Value| cluster.http(0).post("/t/_search?timeout=2m", &body.to_string());
    let owners = Vec::from_iter((0..20_000).map(|n| format!("{}{n}", "0".repeat(40))));
    let query = named(json!({"terms": {"owner.keyword": owners}}), 2);
    let aggs =
        Value::from_iter((0..200).map(|n| (n.to_string(), json!({"top_hits": {"size": 1}}))));
    let response = search(json!({"query": query, "aggs": aggs}))?.ok()?;
    let best = &response["aggregations"]["199"]["hits"]["hits"][0];
    assert_eq!(best["matched_queries"], json!(["0", "1"]));

    // Each copy of these would have its own 60,000 terms.
    let typos = json!({"query": "word ".repeat(60), "fuzziness": 2, "max_expansions": 1000});
    let query = named(json!({"match": {"owner": typos}}), 25);
    expect_error(search(json!({"query": query}))?, 400, "[_name]")?;

    let peak_mib = peak_memory_mib(&cluster)?;
    ensure!(peak_mib <= MEMORY_MIB, "the node took {peak_mib} MiB");
    Ok(())
}
