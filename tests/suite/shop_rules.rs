//! `pinned`, `_name`, `rescore`, `hybrid` and pipelines, with answers that were worked out by hand.

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use snapdex_tests::Cluster;

use crate::sample_table::expect_error;

/// Row n has the price n, and is sold on day (n + 1) / 2.
const SHOP: &str = r#"CREATE TABLE shop (id bigint PRIMARY KEY, price bigint, day bigint);
    INSERT INTO shop VALUES (1, 1, 1), (2, 2, 1), (3, 3, 2), (4, 4, 2), (5, 5, 3), (6, 6, 3);
    SELECT snapdex.create_index('shop', '{"settings": {"number_of_shards": 4, "number_of_replicas": 0},
        "mappings": {"properties": {"price": {"type": "long"}, "day": {"type": "long"}}}}')"#;

fn of_hits(response: &Value, member: &str) -> String {
    let hits = response["hits"]["hits"].as_array().into_iter().flatten();
    Vec::from_iter(hits.map(|hit| hit[member].to_string().replace('"', ""))).join(" ")
}

fn by_price(modifier: &str) -> Value {
    json!({"function_score": {"field_value_factor": {"field": "price", "modifier": modifier}}})
}

#[test]
fn rules_hold_over_all_shards_and_pages() -> Result<()> {
    let cluster = Cluster::options().nodes(2).stores(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run(SHOP)?;
    let http = cluster.http(0);
    let mut search = |body: &Value| sql.checked_search("shop", &body.to_string());

    let cheap = json!({"range": {"price": {"lte": 2, "_name": "cheap"}}});
    let odd = json!({"terms": {"price": [1, 3, 5], "boost": 10, "_name": "odd"}});
    let pinned = json!({"query": {"pinned": {"ids": ["5", "9", "2"], "organic": cheap}}});
    let rescored = |mode: &str| {
        json!({"query": by_price("none"), "rescore": {"window_size": 4,
            "query": {"rescore_query": odd, "score_mode": mode, "rescore_query_weight": 0.05}}})
    };
    // The first three of each are 6 5 4 and 1 3 5.
    let hybrid =
        json!({"query": {"hybrid": {"queries": [by_price("none"), odd], "pagination_depth": 3}}});
    let mut restricted = hybrid.clone();
    restricted["restriction"] = json!({"range": {"price": {"lte": 4}}});
    for (body, order, total) in [
        (&pinned, "5 2 1", 3),
        (&rescored("total"), "6 5 4 3 2 1", 6),
        (&rescored("min"), "6 4 2 1 3 5", 6),
        (&hybrid, "5 1 6 3 4", 6),
        (&restricted, "3 1 4 2", 4),
    ] {
        let whole = http.search("shop", &body.to_string())?;
        assert_eq!(of_hits(&whole, "_id"), order, "{body}");
        assert_eq!(whole["hits"]["total"]["value"], total, "{body}");
        let mut after = body.clone();
        after["size"] = 1.into();
        after["sort"] = json!(["_score", "_id"]);
        let mut skipping = after.clone();
        for (place, id) in order.split(' ').chain([""]).enumerate() {
            skipping["from"] = place.into();
            assert_eq!(of_hits(&search(&skipping)?, "_id"), id, "{skipping}");
            let page = search(&after)?;
            assert_eq!(of_hits(&page, "_id"), id, "{after}");
            after["search_after"] = page["hits"]["hits"][0]["sort"].clone();
        }
    }
    for (mode, scores) in [
        ("total", "6.0 5.5 4.0 3.5 2.0 1.0"),
        ("multiply", "6.0 4.0 2.5 2.0 1.5 1.0"),
        ("avg", "6.0 4.0 2.75 2.0 1.75 1.0"),
        ("max", "6.0 5.0 4.0 3.0 2.0 1.0"),
    ] {
        assert_eq!(of_hits(&search(&rescored(mode))?, "_score"), scores, "{mode}");
    }
    let best = search(&hybrid)?["hits"]["max_score"].as_f64().map(|it| it as f32);
    assert_eq!(best, Some((1.0_f64 / 62.0 + 1.0 / 63.0) as f32));
    assert_eq!(of_hits(&search(&pinned)?, "matched_queries"), "null [cheap] [cheap]");
    let names = of_hits(&search(&rescored("total"))?, "matched_queries");
    assert_eq!(names, "null [odd] null [odd] null [odd]");

    let mut faceted = hybrid.clone();
    faceted["aggs"] = json!({"days": {"histogram": {"field": "day", "interval": 1}, "aggs": {
        "sold": {"sum": {"field": "price"}},
        "so_far": {"cumulative_sum": {"buckets_path": "sold"}},
        "page": {"bucket_sort": {"sort": [{"sold": "desc"}], "from": 1}}}}});
    let days = search(&faceted)?["aggregations"]["days"]["buckets"].take();
    let day = |key: f64, sold, so_far| json!({"key": key, "doc_count": 2, "sold": {"value": sold}, "so_far": {"value": so_far}});
    assert_eq!(days, json!([day(2.0, 7, 10), day(1.0, 3, 3)]));

    let rescore = &rescored("total")["rescore"];
    for (body, named) in [
        (json!({"query": {"bool": {"must": hybrid["query"]}}}), "[hybrid]"),
        (json!({"query": {"hybrid": {"queries": [odd]}}, "from": 1}), "[pagination_depth]"),
        (json!({"query": hybrid["query"], "rescore": rescore}), "[rescore]"),
        (json!({"sort": "price", "rescore": rescore}), "[rescore]"),
        (json!({"aggs": {"a": {"bucket_sort": {"size": 1}}}}), "[bucket_sort]"),
    ] {
        expect_error(http.post("/shop/_search", &body.to_string())?, 400, named)?;
    }
    Ok(())
}

#[test]
fn boosting_multiplies_scores_that_ignore_boosts() -> Result<()> {
    let cluster = Cluster::options().nodes(1).stores(1).start()?;
    let mut sql = cluster.sql()?;
    sql.run(SHOP)?;
    let mut boosting = |positive: &Value, factor: f64| {
        let negative = json!({"ids": {"values": [6]}});
        let query = json!({"positive": positive, "negative": negative, "negative_boost": factor});
        sql.checked_search("shop", &json!({"query": {"boosting": query}}).to_string())
    };
    let wrapped =
        json!({"wrapper": {"query": BASE64_STANDARD.encode(by_price("none").to_string())}});
    assert_eq!(of_hits(&boosting(&wrapped, 0.75)?, "_score"), "5.0 4.5 4.0 3.0 2.0 1.0");
    let pinned = json!({"pinned": {"ids": [2, 4, 6], "organic": {"match_none": {}}}});
    assert_eq!(of_hits(&boosting(&pinned, 1.0)?, "_id"), "2 4 6");
    Ok(())
}

#[test]
fn the_filter_of_a_hybrid_reaches_every_knn() -> Result<()> {
    let cluster = Cluster::options().nodes(1).postgres().start()?;
    let mut sql = cluster.sql()?;
    sql.run(
        r#"CREATE TABLE shop (id bigint PRIMARY KEY, look real[]);
        INSERT INTO shop SELECT n, ARRAY[n] FROM generate_series(1, 6) n;
        SELECT snapdex.create_index('shop', '{"mappings": {"properties": {"id": {"type": "long"},
            "look": {"type": "knn_vector", "dimension": 1}}}}')"#,
    )?;
    let near = json!({"knn": {"look": {"vector": [0], "k": 2, "_name": "near"}}});
    for clause in [json!({"bool": {"must": near}}), near] {
        let hybrid = json!({"queries": [clause], "filter": {"range": {"id": {"gt": 3}}}});
        let response = sql.search("shop", &json!({"query": {"hybrid": hybrid}}).to_string())?;
        assert_eq!(of_hits(&response, "_id"), "4 5", "{clause}");
        assert_eq!(of_hits(&response, "matched_queries"), "[near] [near]", "{clause}");
    }
    Ok(())
}
