//! A search does not wait for a node that has stopped, whether or not one other holds its shards.

use anyhow::{Result, ensure};
use serde_json::json;
use snapdex_tests::{Cluster, expect_same_answer, wait_for};

/// All of these have the same answer, but they are different queries, and so have different covers.
fn body(number: usize) -> String {
    let absent = json!({"term": {"n": 1000 + number}});
    let query = json!({"bool": {"must": {"match": {"title": "lamp"}}, "must_not": absent}});
    json!({"query": query, "aggs": {"n": {"terms": {"field": "n"}}}}).to_string()
}

/// With five nodes, no two hold the same shards. With six, they come in threes.
#[test]
fn shares_that_a_paused_node_was_given_are_hedged() -> Result<()> {
    [5, 6].into_iter().try_for_each(search_past_a_paused_node)
}

fn search_past_a_paused_node(nodes: usize) -> Result<()> {
    let cluster = Cluster::options().nodes(nodes).stores(1).start()?;
    let mut sql = cluster.sql()?;
    let rows: Vec<_> = (0..500).map(|id| format!("({id}, 'lamp {id}', {})", id % 37)).collect();
    sql.run("CREATE TABLE t (id bigint PRIMARY KEY, title text, n bigint)")?;
    sql.run(&format!("INSERT INTO t VALUES {}", rows.join(", ")))?;
    sql.run(
        r#"SELECT snapdex.create_index('t', '{"settings": {"number_of_shards": 10}, "mappings":
           {"properties": {"title": {"type": "text"}, "n": {"type": "long"}}}}')"#,
    )?;
    let scan = sql.scan("t", &body(0))?;

    // The node is left out of covers once it is known to be down.
    wait_for("a hedge", || {
        cluster.wait_for_green()?;
        let before = hedges(&cluster)?;
        cluster.pause("node-1")?;
        for search in 0..8 * (nodes - 1) {
            let answer = cluster.http(1 + search % (nodes - 1)).search("t", &body(search)).unwrap();
            expect_same_answer(&answer, &scan).unwrap();
        }
        expect_same_answer(&sql.search("t", &body(0)).unwrap(), &scan).unwrap();
        cluster.resume("node-1")?;
        ensure!(hedges(&cluster)? > before, "no share was hedged");
        Ok(())
    })
}

fn hedges(cluster: &Cluster) -> Result<u64> {
    let at_node = |node| {
        let text = cluster.http(node).get("/metrics")?.text;
        let count = text.lines().find_map(|line| line.strip_prefix("snapdex_search_hedges_total "));
        Ok(count.unwrap_or_default().parse::<u64>()?)
    };
    (1..cluster.nodes().len()).map(at_node).sum()
}
