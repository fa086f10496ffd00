//! Small requests that ask for much work before or after the search itself.

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_tests::Cluster;

use crate::sample_table::{self, expect_error};

fn start() -> Result<Cluster> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    sample_table::create(&cluster, 0)?;
    Ok(cluster)
}

/// A pattern that matches nothing, and takes milliseconds to compile for each of its classes.
fn slow_pattern(classes: usize) -> Value {
    let value = format!("#{}", "[ -\u{10ffff}]".repeat(classes));
    json!({"regexp": {"title": {"value": value, "case_insensitive": true}}})
}

#[test]
fn compiling_patterns_stops_at_the_deadline() -> Result<()> {
    let cluster = start()?;
    let search = |query| {
        cluster.http(0).post("/shop/_search?timeout=1s", &json!({"query": query}).to_string())
    };
    // A parser that went on to the end would refuse the last clause.
    let mut should = vec![slow_pattern(8); 1000];
    should.push(json!({"unknown": {}}));
    expect_error(search(json!({"bool": {"should": should}}))?, 503, "within 1s")
}

#[test]
fn so_does_compiling_those_in_a_keys_filter() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let admin = cluster.http(0);
    let mut should = vec![slow_pattern(8); 450];
    should.push(json!({"unknown": 1}));
    let scope = json!({"indexes": ["shop"], "filter": {"bool": {"should": should}}}).to_string();
    // With no index to parse it for, this one is issued unchecked.
    let made = admin.request("PUT", "/_keys/early?timeout=60s", &scope)?.ok()?;
    let bearer = format!("Bearer {}", made["key"].as_str().unwrap());
    let holder = admin.with_headers(&[("authorization", &bearer)]);
    sample_table::create(&cluster, 0)?;
    expect_error(holder.get("/shop/_search?timeout=1s")?, 503, "within 1s")?;
    expect_error(admin.request("PUT", "/_keys/late?timeout=1s", &scope)?, 503, "within 1s")
}

#[test]
fn what_multiplies_a_requests_size_has_a_limit() -> Result<()> {
    let cluster = start()?;
    let http = cluster.http(0);
    let terms = json!({"terms": {"price": Vec::from_iter(0..10_000)}});
    let boosting = (0..8).fold(terms, |positive, _| {
        json!({"boosting": {"positive": positive, "negative": {"match_none": {}}, "negative_boost": 0.5}})
    });
    for (query, words) in [(boosting, "[boosting]"), (slow_pattern(20), "[case_insensitive]")] {
        let body = json!({"query": query}).to_string();
        expect_error(http.post("/shop/_search?timeout=2m", &body)?, 400, words)?;
    }
    Ok(())
}

#[test]
fn the_columns_of_cat_indices_have_a_limit() -> Result<()> {
    let cluster = start()?;
    let columns = ["i"; 1000].join(",");
    expect_error(cluster.http(0).get(&format!("/_cat/indices?h={columns}"))?, 400, "columns")
}
