//! A shop's pages, as Searchkit, Searchkick, Magento and Shopware ask for them, and the smaller
//! requests around them.

use serde_json::{Map, Value, json};

use super::{KindDefinition, RequestSampler, all_of, metric, nest, top};

pub const KINDS: &[KindDefinition] = &[
    ("searchkit_listing", 5, searchkit_listing),
    ("searchkick_search", 5, searchkick_search),
    ("searchkick_facets", 3, searchkick_facets),
    ("magento_category", 5, magento_category),
    ("magento_search", 4, magento_search),
    ("shopware_listing", 5, shopware_listing),
    ("shopware_search", 3, shopware_search),
    ("autocomplete", 5, |s| {
        let prefix = json!({"prefix": {"name": s.prefix("name", 2..=5)}});
        let query = all_of([prefix, active()]);
        json!({"query": query, "size": 8, "sort": [{"sales": "desc"}], "_source": ["name"]})
    }),
    ("by_sku", 4, |s| json!({"query": s.term("sku")})),
    ("by_50_ids", 3, |s| {
        let keys = Vec::from_iter((0..50).map(|_| s.any_key()));
        json!({"query": {"ids": {"values": keys}}, "size": 50})
    }),
    ("any_of_1000_sellers", 1, |s| {
        let query = all_of([s.terms("seller_id", 1000..=1000), active()]);
        json!({"query": query, "size": 24, "sort": [{"created_at": "desc"}]})
    }),
    ("incomplete_products", 1, |s| {
        let lacks = json!({"exists": {"field": s.pick(&["brand", "rating", "description"])}});
        let has = json!({"exists": {"field": "colours"}});
        let excluded = [lacks, s.terms("category", 1..=5)];
        json!({"query": {"bool": {"filter": has, "must_not": excluded}}, "track_total_hits": true})
    }),
    ("sort_by_price", 4, |s| {
        let query = all_of([s.terms("category", 1..=8), s.between("price")]);
        json!({"query": query, "size": 24, "sort": [{"price": s.pick(&["asc", "desc"])}]})
    }),
    ("sort_by_two_keys", 2, |s| {
        let sort = json!([{s.pick(&["condition", "free_shipping"]): "desc"}, {"price": "asc"}]);
        json!({"query": s.terms("colours", 1..=3), "size": 24, "sort": sort})
    }),
    (
        "sort_by_array",
        1,
        |s| json!({"query": s.between("price"), "size": 24, "sort": [{"properties": "asc"}]}),
    ),
    ("next_page_by_brand", 2, |s| {
        let after = [s.value("brand"), s.value("sku")];
        let sort = json!([{"brand": "asc"}, {"sku": "asc"}]);
        json!({"query": active(), "size": 24, "sort": sort, "search_after": after})
    }),
    ("deep_page", 1, |s| {
        let from = s.random.within(20..=200) * 24;
        json!({"query": s.term("colours"), "from": from, "size": 24, "sort": [{"rating": "desc"}]})
    }),
    ("facets_with_empty_values", 2, |s| {
        let aggs = json!({
            "brands": {"terms": {"field": "brand", "size": 20, "missing": "none"}},
            "colours": {"terms": {"field": "colours", "size": 60, "min_doc_count": 0}},
            "prices": {"histogram": {"field": "price", "interval": 50, "min_doc_count": 1}},
        });
        json!({"query": s.terms("category", 1..=8), "size": 0, "aggs": aggs})
    }),
];

pub const FACETS: [&str; 4] = ["category", "brand", "colours", "condition"];

fn active() -> Value {
    json!({"term": {"active": true}})
}

/// The facets that the shopper has ticked, each with its filter.
fn ticked(s: &mut RequestSampler, facets: &[&'static str]) -> Vec<(&'static str, Value)> {
    let tick = |&field| s.random.percent(30).then(|| (field, s.terms(field, 1..=2)));
    facets.iter().filter_map(tick).collect()
}

/// The filters of all ticked facets but one, so that it still shows its other values.
fn ticked_except(ticked: &[(&str, Value)], field: &str) -> Value {
    all_of(ticked.iter().filter(|(other, _)| *other != field).map(|(_, filter)| filter.clone()))
}

/// Each facet inside a `filter` aggregation.
fn filtered_facets(ticked: &[(&str, Value)], facets: &[&str], size: u32) -> Value {
    let facet = |&field: &&str| {
        let filter = json!({"filter": ticked_except(ticked, field)});
        (field.to_owned(), nest(filter, json!({field: top(field, size)})))
    };
    Map::from_iter(facets.iter().map(facet)).into()
}

fn searchkit_listing(s: &mut RequestSampler) -> Value {
    let words = s.words("name", 1..=3);
    let fields = ["name^3", "description"];
    let should = json!([
        {"multi_match": {"query": words, "fields": fields, "operator": "and"}},
        {"multi_match": {"query": words, "fields": fields, "type": "phrase"}},
    ]);
    let filter = Vec::from_iter(ticked(s, &FACETS[2..]).into_iter().map(|(_, filter)| filter));
    let mut aggs = Value::from_iter(FACETS.map(|field| (field, top(field, 10))));
    aggs["price"] = metric("stats", "price");
    let query = json!({"bool": {"must": {"bool": {"should": should}}, "filter": filter}});
    json!({"query": query, "size": 20, "aggs": aggs})
}

/// Searchkick fetches only ids, and loads the records from the database.
fn searchkick_search(s: &mut RequestSampler) -> Value {
    let words = s.words("name", 1..=3);
    let clause = |field: &str, boost| json!({"match": {field: {"query": words, "operator": "and", "boost": boost}}});
    let text = json!({"bool": {"should": [clause("name", 10), clause("description", 1)]}});
    let filter = json!([active(), {"range": {"stock": {"gt": 0}}}]);
    json!({"query": {"bool": {"must": text, "filter": filter}}, "size": 30, "_source": false})
}

fn searchkick_facets(s: &mut RequestSampler) -> Value {
    let ticked = ticked(s, &FACETS);
    json!({
        "query": {"match": {"name": {"query": s.words("name", 1..=2), "operator": "and"}}},
        "post_filter": ticked_except(&ticked, ""),
        "aggs": filtered_facets(&ticked, &FACETS, 1000),
        "size": 30,
        "_source": false,
    })
}

/// Magento asks for every value of every filterable attribute.
fn magento_page(query: Value, sort: Value) -> Value {
    let mut aggs = Value::from_iter(FACETS.map(|field| (field, top(field, 500))));
    aggs["price"] = metric("stats", "price");
    json!({
        "query": query, "sort": sort, "size": 12, "aggs": aggs,
        "_source": false, "track_total_hits": true,
    })
}

fn magento_category(s: &mut RequestSampler) -> Value {
    let mut must = vec![s.term("category"), active()];
    must.extend(ticked(s, &FACETS[2..]).into_iter().map(|(_, filter)| filter));
    magento_page(json!({"bool": {"must": must}}), json!([{"sales": "desc"}]))
}

fn magento_search(s: &mut RequestSampler) -> Value {
    let words = s.words("name", 1..=3);
    let clause =
        |(field, boost): (&str, u32)| json!({"match": {field: {"query": words, "boost": boost}}});
    let should = [("name", 6), ("description", 2), ("sku", 7), ("brand", 2)].map(clause);
    let query = json!({"bool": {"must": active(), "should": should, "minimum_should_match": 1}});
    magento_page(query, json!([{"_score": "desc"}]))
}

fn shopware_listing(s: &mut RequestSampler) -> Value {
    let facets = ["brand", "properties"];
    let ticked = ticked(s, &facets);
    let mut aggs = filtered_facets(&ticked, &facets, 10_000);
    aggs["price"] = metric("stats", "price");
    aggs["rating"] = metric("max", "rating");
    let ships_free = json!({"filter": {"term": {"free_shipping": true}}});
    aggs["shipping"] = nest(ships_free, json!({"free": metric("max", "free_shipping")}));
    let sold_out = json!({"bool": {"must_not": {"term": {"stock": 0}}}});
    json!({
        "query": all_of([s.term("category"), active(), sold_out]),
        "post_filter": ticked_except(&ticked, ""),
        "sort": [{s.pick(&["price", "created_at", "sku"]): "asc"}],
        "size": 24, "aggs": aggs, "_source": false, "track_total_hits": true,
    })
}

/// Shopware tries each word whole and as a prefix, in each field.
fn shopware_search(s: &mut RequestSampler) -> Value {
    let word = |word: &str| {
        json!({"bool": {"should": [
            {"match": {"name": {"query": word, "boost": 700}}},
            {"prefix": {"name": {"value": word, "boost": 350}}},
            {"match": {"description": {"query": word, "boost": 80}}},
            {"term": {"brand": {"value": word, "boost": 500}}},
        ]}})
    };
    let must = Vec::from_iter(s.words("name", 1..=3).split(' ').map(word));
    let query = json!({"bool": {"must": must, "filter": active()}});
    json!({"query": query, "size": 24, "_source": false, "track_total_hits": true})
}
