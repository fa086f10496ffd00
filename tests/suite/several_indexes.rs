//! Searches of several indexes, and aliases.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use snapdex_protocol::Credential;
use snapdex_tests::random::{Random, sql_row};
use snapdex_tests::{Cluster, Http, secret, seeds, wait_for};

use crate::sample_table::{self, ROWS, at, expect_error, total};

const REQUESTS_PER_SEED: usize = 150;
/// With these, what matches depends on the other rows of an index, so the parts need not add up.
const OWN_TO_AN_INDEX: [&str; 5] = ["fuzz", "phrase_prefix", "query_string", "min_score", "knn"];

#[test]
fn the_parts_of_a_table_together_give_the_answer_of_the_whole() -> Result<()> {
    let cluster = Cluster::options().nodes(4).postgres().start()?;
    let mut sql = cluster.sql()?;
    for seed in seeds(0..4) {
        let mut random = Random::new(seed);
        let rows: Vec<_> = (0..300).map(|n| sql_row(&random.row(n))).collect();
        let parts = [("whole", 0..300), ("part_a", 0..1), ("part_b", 1..100), ("part_c", 100..300)];
        for (name, range) in parts {
            let name = format!("t{seed}_{name}");
            let shards = random.pick(&[1, 5]);
            sql.run(&random.create_table(&name))?;
            sql.run(&format!("INSERT INTO {name} VALUES {}", rows[range].join(", ")))?;
            sql.run(&format!(
                "SELECT snapdex.create_index('{name}', '{}')",
                random.index_body(shards)
            ))?;
        }
        let mut compared = 0;
        while compared < REQUESTS_PER_SEED {
            let body = random.search();
            let text = body.to_string();
            if !OWN_TO_AN_INDEX.iter().any(|name| text.contains(name)) {
                let http = cluster.http(random.below(4));
                compare(&http, seed, &body).with_context(|| format!("seed {seed}: {text}"))?;
                compared += 1;
            }
        }
    }
    Ok(())
}

fn compare(http: &Http, seed: u64, body: &Value) -> Result<()> {
    let text = body.to_string();
    let search = |name| http.post(&format!("/t{seed}_{name}/_search?timeout=2m"), &text)?.json();
    let (whole, parts) = (search("whole")?, search("part_*")?);
    let refused = ["collapse", "suggest", "top_hits", "hybrid", "rescore"];
    if refused.iter().any(|name| text.contains(&format!("\"{name}\""))) {
        ensure!(parts["status"] == 400, "{parts}");
        return Ok(());
    }
    // Scores are each index's own.
    let has_one_order = body.get("sort").is_some_and(|sort| !sort.to_string().contains("_score"));
    let [whole, parts] = [whole, parts].map(|response| {
        let hits =
            response["hits"]["hits"].as_array().filter(|_| has_one_order).into_iter().flatten();
        let hits =
            Value::from_iter(hits.map(|hit| json!([hit["_id"], hit["sort"], hit["_source"]])));
        json!([response["status"], response["hits"]["total"], response["aggregations"], hits])
            .to_string()
    });
    ensure!(whole == parts, "the whole gives\n{whole:.2000}\nand the parts\n{parts:.2000}");
    Ok(())
}

#[test]
fn values_in_different_units_are_not_compared() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?.run(
        r#"CREATE TABLE stall (id bigint PRIMARY KEY, price numeric(8, 2));
        SELECT snapdex.create_index('stall', '{"mappings": {"properties": {"price": {"type": "scaled_float"}}}}')"#,
    )?;
    let http = cluster.http(0);
    assert_eq!(total(&http.search("s*", r#"{"query": {"term": {"price": 7}}}"#)?), 1);
    for body in [r#"{"sort": "price"}"#, r#"{"aggs": {"a": {"sum": {"field": "price"}}}}"#] {
        expect_error(http.post("/s*/_search", body)?, 400, "[price] has another type")?;
    }
    expect_error(http.get("/s*/_search?q=title:red")?, 400, "in [stall]")
}

#[test]
fn aliases_move_with_a_commit() -> Result<()> {
    for options in [Cluster::options().stores(1), Cluster::options().postgres()] {
        let cluster = options.nodes(1).start()?;
        let mut sql = sample_table::create(&cluster, 0)?;
        let http = cluster.http(0);
        let body =
            json!({"aliases": {"live": {}}, "mappings": {"properties": sample_table::fields()}});
        expect_error(http.get("/live/_search")?, 404, "live")?;
        sql.run(&format!("SELECT snapdex.rebuild_index('shop', '{body}')"))?;
        sql.run(&format!(
            "BEGIN; CREATE TABLE next (id bigint PRIMARY KEY, title text, price bigint);
             INSERT INTO next VALUES (1, 'hat', 1);
             SELECT snapdex.create_index('next', '{body}'); SELECT snapdex.drop_index('shop')"
        ))?;
        let token = sql.value("SELECT snapdex.snapshot()")?;
        assert_eq!(total(&http.search("live", &at(&token))?), 1);
        assert_eq!(total(&http.search("live", "")?), ROWS);
        sql.run("COMMIT")?;
        assert_eq!(http.get("/live/_doc/1")?.ok()?["_index"], "next");
    }
    Ok(())
}

#[test]
fn a_stale_index_is_never_passed_over() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    for table in ["shop_a", "shop_b"] {
        sql.run(&format!(
            r#"CREATE TABLE {table} (id bigint PRIMARY KEY, price bigint);
            SELECT snapdex.create_index('{table}', '{{"aliases": {{"shops": {{}}}}}}')"#
        ))?;
    }
    sql.run("ALTER EVENT TRIGGER snapdex_rewriting DISABLE; ALTER EVENT TRIGGER snapdex_altered DISABLE")?;
    sql.run("ALTER TABLE shop_b ALTER price TYPE bigint USING price + 1")?;
    let http = cluster.http(0);
    for names in ["shop_b", "shops", "shop_*"] {
        let path = format!("/{names}/_count?ignore_unavailable=true");
        wait_for("a refusal", || expect_error(http.get(&path)?, 503, "[shop_b] is stale"))?;
    }
    http.get("/shop_a/_count")?.ok().map(drop)
}

#[test]
fn no_way_of_naming_an_index_gets_around_row_security() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    sample_table::create(&cluster, 0)?.run(
        r#"CREATE TABLE salaries (id bigint PRIMARY KEY, price bigint);
        ALTER TABLE salaries ENABLE ROW LEVEL SECURITY;
        SELECT snapdex.create_index('salaries', '{"aliases": {"pay": {}}}')"#,
    )?;
    let admin = cluster.http(0);
    let page = admin.get("/pay/_search?scroll=1h")?.ok()?;
    let key = format!("Bearer {}", secret().derive(Credential::SearchKey));
    let searcher = admin.with_headers(&[("authorization", &key)]);
    for (path, body) in [
        ("/pay/_search", ""),
        ("/s*/_count?ignore_unavailable=true", ""),
        ("/_search", &at(&admin.pin("pay")?)),
        ("/pay/_doc/1", ""),
        ("/_mget", r#"{"docs": [{"_index": "pay", "_id": 1}]}"#),
        ("/_search/scroll", &json!({"scroll_id": page["_scroll_id"]}).to_string()),
    ] {
        expect_error(searcher.request("GET", path, body)?, 403, "admin key")?;
    }
    assert_eq!(searcher.get("/_cat/indices?h=i,dc")?.text, "salaries\nshop     100\n");
    Ok(())
}
