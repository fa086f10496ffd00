//! Requests that visit every row. Those in one group should cost about the same.

use snapdex_larkspur::FINANCE_REPORT;

const HITS: [(&str, &str); 5] = [
    ("page by _id", r#"{"size":10000,"sort":["_id"],"search_after":["500000"]}"#),
    ("by stock", r#"{"sort":["stock"]}"#),
    ("by condition", r#"{"sort":["condition"]}"#),
    ("by brand", r#"{"sort":["brand"]}"#),
    ("one week", r#"{"query":{"range":{"listed_at":{"gte":"2025-03-01","lt":"2025-03-08"}}}}"#),
];

/// Each request's name and body.
pub fn requests() -> Vec<(&'static str, String)> {
    let field =
        |kind: &str, field: &str, more: &str| format!(r#""{kind}":{{"field":"{field}"{more}}}"#);
    let nest = |outer: &str, inner: &str| format!(r#"{outer},"aggs":{{"n":{{{inner}}}}}"#);
    let brands = field("terms", "brand", "");
    let many_brands = field("terms", "brand", r#","size":200"#);
    let sellers = field("terms", "seller_id", "");
    let sum = field("sum", "price", "");
    let in_stock = r#""filter":{"range":{"stock":{"gt":0}}}"#;
    let bands = r#","ranges":[{"to":1000},{"from":1000,"to":5000},{"from":5000}]"#;
    let prices = field("range", "price", bands);
    let days = field("date_histogram", "listed_at", r#","calendar_interval":"day""#);
    let by_mean = field("terms", "brand", r#","order":{"n":"desc"}"#);
    let composite = r#""composite":{"size":100,"sources":[
        {"c":{"terms":{"field":"origin"}}},{"b":{"terms":{"field":"brand"}}}]}"#;
    let aggregations = [
        ("brands", brands.clone()),
        ("brands filtered", nest(in_stock, &brands)),
        ("brands missing", field("terms", "brand", r#","missing":"none""#)),
        ("brands empty", field("terms", "brand", r#","min_doc_count":0"#)),
        ("brands sum", nest(&brands, &sum)),
        ("brands max", nest(&brands, &field("max", "price", ""))),
        ("brands by mean", nest(&by_mean, &field("avg", "price", ""))),
        ("brands sellers", nest(&brands, &sellers)),
        ("brands distinct", nest(&brands, &field("cardinality", "seller_id", ""))),
        ("200 in stock", nest(&many_brands, in_stock)),
        ("200 prefix", nest(&many_brands, r#""filter":{"prefix":{"title":"b"}}"#)),
        ("tags", field("terms", "tags", "")),
        ("tags sum", nest(&field("terms", "tags", ""), &sum)),
        ("sellers", sellers.clone()),
        ("sum", sum.clone()),
        ("stats", field("stats", "price", "")),
        ("range", prices.clone()),
        ("range sum", nest(&prices, &sum)),
        ("histogram", field("histogram", "price", r#","interval":1000"#)),
        ("days", days.clone()),
        ("days brands", nest(&days, &brands)),
        ("composite", nest(composite, &sum)),
        ("distinct brands", field("cardinality", "brand", "")),
        ("distinct sellers", field("cardinality", "seller_id", "")),
        ("distinct dates", field("cardinality", "listed_at", "")),
    ];
    let aggregations =
        aggregations.map(|(name, it)| (name, format!(r#"{{"size":0,"aggs":{{"n":{{{it}}}}}}}"#)));
    let others = [("finance report", FINANCE_REPORT)].into_iter().chain(HITS);
    aggregations.into_iter().chain(others.map(|(name, body)| (name, body.into()))).collect()
}
