//! A body that has lost a part, or the order of its members, is refused and never changes an answer.

use anyhow::Result;
use serde_json::{Value, json};
use snapdex_tests::{Cluster, Options, Sql};

use crate::postgres::assert_fails;
use crate::sample_table::expect_error;

fn with_items(options: Options) -> Result<(Cluster, Sql)> {
    let cluster = options.nodes(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        "CREATE TABLE items (id bigint PRIMARY KEY, month int, brand text, price int);
         INSERT INTO items VALUES (1, 1, 'a', 1), (2, 2, 'a', 1), (3, 3, 'b', 50), (4, 4, 'c', 20)",
    )?;
    sql.run(r#"SELECT snapdex.create_index('items', '{"settings": {"number_of_replicas": 0}}')"#)?;
    if cluster.connector().is_some() {
        sql.run("SELECT snapdex.wait_for_index('items')")?;
    }
    Ok((cluster, sql))
}

/// Bodies that would match every row, or none, and a word of each refusal.
fn refused_everywhere() -> Vec<(String, &'static str)> {
    let null_filter = json!({"bool": {"filter": null}});
    let bodies = [
        (json!({"query": null}), "[query] is null"),
        (json!({"post_filter": null}), "[post_filter] is null"),
        (json!({"size": null}), "[size] is null"),
        (json!({"restriction": null}), "[restriction] is null"),
        (json!({"restriction": null_filter}), "[filter] is null"),
        (json!({"query": {"bool": {"must_not": {"ids": {"values": null}}}}}), "[values] is null"),
        (json!({"query": {"query_string": {"query": "NOT _id:>2"}}}), "[_id]"),
    ];
    let comment = (r#"// Lamps{"query": {"term": {"price": 1}}}"#.to_owned(), "the body");
    bodies.into_iter().map(|(body, words)| (body.to_string(), words)).chain([comment]).collect()
}

/// OpenSearch takes these for every row.
fn refused_in_sql() -> Vec<(String, &'static str)> {
    let query = |query: Value| json!({"query": query}).to_string();
    vec![
        (String::new(), "the body"),
        (" \n".into(), "the body"),
        (query(json!({"bool": {"filter": null}})), "[filter] is null"),
        (query(json!({"function_score": {"query": null}})), "[query] is null"),
        (query(json!({"bool": {"should": []}})), "[should] is empty"),
        (query(json!({"bool": {"should": [], "filter": []}})), "[should] is empty"),
        (query(json!({"bool": {"minimum_should_match": 1}})), "[should] is empty"),
        (query(json!({"bool": {"must_not": {"ids": {}}}})), "needs [values]"),
        (query(json!({"range": {"price": {"lt": null}}})), "[lt] is null"),
    ]
}

fn nothing_is_not_every_row(cluster: &Cluster, sql: &mut Sql, calls: &[&str]) -> Result<()> {
    let http = cluster.http(0);
    for (body, words) in refused_everywhere().into_iter().chain(refused_in_sql()) {
        for call in calls {
            assert_fails(sql.run(&format!("SELECT {call}('items', '{body}')")), "22023", words);
        }
    }
    for (body, words) in refused_everywhere() {
        expect_error(http.post("/items/_search?size=1", &body)?, 400, words)?;
    }
    for (body, _) in refused_in_sql() {
        assert_eq!(http.post("/items/_count", &body)?.ok()?["count"], 4, "{body}");
    }
    assert_eq!(sql.search("items", "{}")?["hits"]["total"]["value"], 4);

    let cheap = r#""query": {"term": {"price": 1}}"#;
    let with_carriage_returns = format!("{{ // Cheap\r{cheap}\n}}");
    assert_eq!(http.post("/items/_count", &with_carriage_returns)?.ok()?["count"], 2);
    expect_error(http.post("/items/_count?q=*", &format!("{{{cheap}}}"))?, 400, "[q]")?;
    expect_error(http.post("/items/_msearch", "{}\n\n{}\n{}\n")?, 400, "empty")
}

fn jsonb_changes_no_answer(sql: &mut Sql) -> Result<()> {
    let mut search = |body: &Value, kind: &str| {
        let response = sql.value(&format!("SELECT snapdex.search('items', '{body}'::{kind})"))?;
        let mut response: Value = response.parse()?;
        anyhow::Ok([response["hits"].take(), response["aggregations"].take()])
    };
    let months = |page: Value| {
        json!({"aggs": {"it": {"histogram": {"field": "month", "interval": 1}, "aggs": {
            "running_total": {"cumulative_sum": {"buckets_path": "_count"}},
            "page": {"bucket_sort": page}}}}})
    };
    let brands = |order: Value| {
        json!({"aggs": {"it": {"terms": {"field": "brand.keyword", "order": order},
            "aggs": {"revenue": {"sum": {"field": "price"}}}}}})
    };
    let highlight = |fields: Value| json!({"highlight": {"fields": fields}});
    for reordered in [
        months(json!({"from": 2})),
        months(json!({"sort": {"running_total": "desc", "_key": "asc"}})),
        brands(json!({"revenue": "desc", "_count": "desc"})),
        json!({"sort": {"price": "asc", "id": "desc"}}),
        highlight(json!({"brand": {}, "*": {"no_match_size": 5}})),
    ] {
        // The node then has its aggregations in the cache.
        search(&reordered, "jsonb::text")?;
        assert_fails(search(&reordered, "jsonb"), "22023", "jsonb does not keep");
    }
    for same in [
        json!({}),
        months(json!({"sort": {"running_total": "desc"}, "from": 1})),
        brands(json!([{"revenue": "desc"}, {"_count": "desc"}])),
        json!({"sort": [{"price": "asc"}, {"id": "desc"}]}),
        highlight(json!({"brand": {}, "*": {}})),
    ] {
        assert_eq!(search(&same, "jsonb")?, search(&same, "json")?, "{same}");
    }
    Ok(())
}

fn check_postgres(options: Options) -> Result<()> {
    let (cluster, mut sql) = with_items(options)?;
    nothing_is_not_every_row(&cluster, &mut sql, &["snapdex.search", "* FROM snapdex.hits"])?;
    jsonb_changes_no_answer(&mut sql)?;
    let mut count =
        |body| sql.value(&format!("SELECT count(*) FROM snapdex.hits('items', {body}::jsonb)"));
    assert_eq!(count("'{}'")?, "4");
    assert_fails(count("jsonb_build_object('query', NULL)"), "22023", "[query] is null");
    assert_fails(count("'null'"), "22023", "object");
    assert_fails(count(r#"'{"sort": {"price": "asc", "id": "desc"}}'"#), "22023", "jsonb");
    Ok(())
}

#[test]
fn the_extension_refuses_a_body_that_has_lost_a_part_or_its_order() -> Result<()> {
    check_postgres(Cluster::options().postgres())
}

#[test]
fn the_connector_refuses_a_body_that_has_lost_a_part_or_its_order() -> Result<()> {
    check_postgres(Cluster::options().managed())
}

#[test]
fn the_stand_in_refuses_a_body_that_has_lost_a_part_or_its_order() -> Result<()> {
    let (cluster, mut sql) = with_items(Cluster::options().stores(1))?;
    nothing_is_not_every_row(&cluster, &mut sql, &["snapdex.search", "snapdex.scan"])?;
    jsonb_changes_no_answer(&mut sql)
}
