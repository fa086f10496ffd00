//! The endpoints and options that clients use beside a plain search.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use snapdex_tests::Http;

use crate::both::{BothSystems, agree, expect_all};
use crate::compare::items;

/// A request on each line, in which `\n` is a line break.
const REQUESTS: &str = include_str!("endpoints.txt");
const SCROLLS: [(&str, &str); 6] = [
    ("shop_a", r#"{"size": 7}"#),
    ("shop_a", r#"{"size": 4, "query": {"match": {"title": "red coat"}}}"#),
    ("shop_a", r#"{"size": 5, "sort": [{"price": "desc"}, "brand"], "_source": false}"#),
    ("shop_a", r#"{"sort": "listed", "aggs": {"a": {"terms": {"field": "brand"}}}}"#),
    (
        "shop_*",
        r#"{"size": 7, "sort": [{"listed": "desc"}], "query": {"match": {"title": "red"}}}"#,
    ),
    ("nothing*", "{}"),
];

#[test]
fn endpoints_and_options_are_answered_as_opensearch_answers_them() -> Result<()> {
    let both = BothSystems::start()?;
    create_shop(&both, "shop_a", 1..31, json!({"type": "long"}))?;
    create_shop(&both, "shop_b", 31..45, Value::Null)?;
    let requests = REQUESTS.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let answers = requests.map(|request| both.compare(&request.replace(r"\n", "\n")).map(drop));
    let scrolls = SCROLLS.iter().map(|(index, body)| {
        let [ours, theirs] = both.clients().map(|http| scroll(&http, index, body));
        let (ours, theirs) = (ours?, theirs?);
        ensure!(agree(&ours, &theirs), "scroll {body}\n   Snapdex: {ours}\nOpenSearch: {theirs}");
        Ok(())
    });
    expect_all(answers.chain(scrolls))
}

/// `stock` is the mapping of a field that only one index has.
pub fn create_shop(
    both: &BothSystems,
    name: &str,
    keys: std::ops::Range<usize>,
    stock: Value,
) -> Result<()> {
    let mut body = json!({
        "aliases": {"shops": {}, format!("old_{name}"): {}},
        "settings": {"number_of_shards": 3, "number_of_replicas": 0},
        "mappings": {"properties": {
            "title": {"type": "text", "store": true, "copy_to": "all",
                      "fields": {"raw": {"type": "keyword", "ignore_above": 9}}},
            "all": {"type": "text"},
            "brand": {"type": "keyword", "normalizer": "lowercase"},
            "tags": {"type": "keyword", "store": true},
            "sizes": {"type": "integer"},
            "price": {"type": "long", "store": true},
            "weight": {"type": "float"},
            "sold": {"type": "boolean"},
            "listed": {"type": "date"},
            "attrs": {"properties": {"colour": {"type": "keyword"}}},
        }},
    });
    let row = |key: usize| {
        let mut row = json!({
            "key": key,
            "title": (["Red coat", "A red woollen hat", "Blue \"coat\"", "red red boots"][key % 4]),
            "brand": (["Acme", "Émile", "ACME"][key % 3]),
            "tags": (key % 5 != 1).then_some(["sale", "new", "sale"]),
            "sizes": [key % 7, 3, 3],
            "price": key % 6,
            "weight": key as f64 / 10.0,
            "sold": key.is_multiple_of(2),
            "listed": format!("2027-01-04T10:{:02}:00.000Z", key * 7 % 60),
            "attrs": {"colour": (["red", "blue"][key % 2])},
        });
        if !stock.is_null() {
            row["stock"] = key.into();
        }
        row
    };
    let rows = keys.map(row).collect();
    if !stock.is_null() {
        body["mappings"]["properties"]["stock"] = stock;
    }
    both.create(
        name,
        "title text, brand text, tags text[], sizes integer[], price bigint, weight real,
         sold boolean, listed timestamptz, attrs jsonb, stock bigint",
        &body,
        &rows,
    )
}

/// Every page, and the statuses of ending the scroll twice and of using it afterwards.
fn scroll(http: &Http, index: &str, body: &str) -> Result<Value> {
    let mut page = http.post(&format!("/{index}/_search?scroll=10m"), body)?.ok()?;
    let mut seen = vec![page.clone()];
    let next = |page: &Value| json!({"scroll_id": page["_scroll_id"], "scroll": "10m"}).to_string();
    while !items(&page["hits"]["hits"]).is_empty() {
        ensure!(seen.len() < 100, "the scroll does not end");
        page = http.post("/_search/scroll", &next(&page))?.ok()?;
        seen.push(page.clone());
    }
    if let Some(id) = page["_scroll_id"].as_str() {
        let clear = || http.request("DELETE", &format!("/_search/scroll/{id}"), "");
        let ends = [clear()?, clear()?, http.post("/_search/scroll", &next(&page))?];
        seen.extend(ends.map(|response| response.status.into()));
    }
    Ok(seen.into())
}
