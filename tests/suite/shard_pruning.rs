//! A search that names values of the routing column needs only their shards.

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, expect_same_answer, wait_for};

const SELLERS: usize = 24;

fn of_seller(seller: usize) -> String {
    let query = json!({"term": {"seller": format!("seller {seller}")}});
    json!({"query": query, "aggs": {"n": {"terms": {"field": "n"}}}}).to_string()
}

#[test]
fn a_routed_search_is_exact_and_does_not_need_the_other_shards() -> Result<()> {
    let cluster = Cluster::options().nodes(3).stores(1).start()?;
    let mut sql = cluster.sql()?;
    let row = |id| format!("({id}, 'seller {}', 'lamp {}', {})", id % SELLERS, id % 5, id % 7);
    let rows: Vec<_> = (0..500).map(row).collect();
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY, seller text, title text, n bigint)")?;
    sql.run(&format!("INSERT INTO t VALUES {}", rows.join(", ")))?;
    let index = json!({
        "settings": {"number_of_shards": 6, "number_of_replicas": 0, "routing_column": "seller"},
        "mappings": {"properties":
            {"seller": {"type": "keyword"}, "title": {"type": "text"}, "n": {"type": "long"}}},
    });
    sql.run(&format!("SELECT snapdex.create_index('t', '{index}')"))?;

    // A writer sees its own rows move from one shard to another.
    sql.run("BEGIN; UPDATE t SET seller = 'seller 1' WHERE n = 3")?;
    let two = json!({"terms": {"seller": ["seller 1", "seller 2"]}});
    let scored = json!({"bool": {"filter": two, "must": {"match": {"title": "3"}}}});
    let all_sellers = json!({"s": {"terms": {"field": "seller", "min_doc_count": 0}}});
    sql.checked_search("t", &json!({"query": two}).to_string())?;
    sql.checked_search("t", &json!({"query": scored}).to_string())?;
    sql.checked_search("t", &json!({"query": two, "aggs": all_sellers}).to_string())?;
    sql.run("COMMIT")?;
    let scans = (0..SELLERS).map(|seller| sql.checked_search("t", &of_seller(seller)));
    let scans = scans.collect::<Result<Vec<_>>>()?;

    cluster.kill("node-3")?;
    let search = |body: &str| cluster.http(0).post("/t/_search?timeout=500ms", body);
    ensure!(search("{}")?.status == 503, "a search of all shards was answered");
    let mut answered = 0;
    for (seller, scan) in scans.iter().enumerate() {
        let response = search(&of_seller(seller))?;
        if response.status != 503 {
            expect_same_answer(&response.ok()?, scan)?;
            answered += 1;
        }
    }
    ensure!((1..SELLERS).contains(&answered), "{answered} sellers' searches were answered");

    // A search that needs a dead shard gives the others no work, and goes on when it is back.
    wait_for("a search that fails without a round", || {
        let before = rounds(&cluster)?;
        let failure = search("{}")?.text;
        ensure!(failure.contains("no replica of shard"), "{failure}");
        ensure!(rounds(&cluster)? == before, "the healthy shards were searched");
        Ok(())
    })?;
    let waited = std::thread::scope(|scope| {
        let waiting = scope.spawn(|| cluster.http(0).post("/t/_count?timeout=5m", "{}"));
        cluster.restart("node-3")?;
        waiting.join().unwrap()
    })?;
    ensure!(waited.ok()?["count"] == 500);
    Ok(())
}

fn rounds(cluster: &Cluster) -> Result<u64> {
    let text = cluster.http(0).get("/metrics")?.text;
    let count = text.lines().find_map(|line| line.strip_prefix("snapdex_search_rounds_total "));
    Ok(count.unwrap_or_default().parse()?)
}
