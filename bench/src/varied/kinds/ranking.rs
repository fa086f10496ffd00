//! A shop's ranking and grouping: boosts by popularity, age and distance, one hit for each group,
//! and the facets that go beyond counting terms.

use serde_json::{Value, json};

use super::{KindDefinition, RequestSampler, all_of, metric, nest, top};

pub const KINDS: &[KindDefinition] = &[
    ("searchkit_facet_search", 3, |s| {
        let brand = s.value("brand");
        let letters = brand.as_str().unwrap_or_default().chars().take(8);
        let letters = String::from_iter(letters.map(|it| match it {
            'a'..='z' => format!("[{it}{}]", it.to_ascii_uppercase()),
            _ => format!("\\{it}"),
        }));
        facet(
            s,
            json!({"terms": {"field": "brand", "include": format!("([a-zA-Z]+ )+?{letters}.*")}}),
        )
    }),
    ("partition_of_sellers", 1, |s| {
        let include = json!({"partition": s.pick(&[0, 7, 19]), "num_partitions": 20});
        facet(s, json!({"terms": {"field": "seller_id", "size": 200, "include": include}}))
    }),
    ("global_facet", 2, |s| {
        let facet = nest(
            json!({"filter": s.terms("colours", 1..=2)}),
            json!({"categories": top("category", 20)}),
        );
        json!({"query": words(s), "size": 24, "aggs": {"all": nest(json!({"global": {}}), json!({"ticked": facet}))}})
    }),
    ("missing_brands", 1, |s| {
        facet(s, nest(metric("missing", "brand"), json!({"categories": top("category", 10)})))
    }),
    ("magento_price_spread", 3, |s| facet(s, metric("extended_stats", "price"))),
    ("percentiles", 2, |s| {
        let field = s.pick(&["price", "rating"]);
        facet(s, metric("percentiles", field))
    }),
    ("percentiles_by_month", 2, |s| {
        let months =
            json!({"date_histogram": {"field": "created_at", "calendar_interval": "month"}});
        facet(
            s,
            nest(
                months,
                json!({"price": {"percentiles": {"field": "price", "percents": ["50", "95", "99"]}}}),
            ),
        )
    }),
    ("multi_terms", 1, |s| {
        let terms =
            [s.pick(&["category", "brand", "colours"]), "condition"].map(|it| json!({"field": it}));
        facet(s, json!({"multi_terms": {"terms": terms, "size": 20}}))
    }),
    ("top_hits_by_score", 2, |s| {
        let best = json!({"best": {"top_hits": {"size": 3, "_source": ["name"]}}});
        json!({"query": words(s), "size": 0, "aggs": {"categories": nest(top("category", 10), best)}})
    }),
    ("top_hits_by_date", 2, |s| {
        let newest = json!({"newest": {"top_hits": {"size": 1, "sort": [{"created_at": "desc"}]}}});
        facet(s, nest(top("category", 50), newest))
    }),
    (
        "shopware_collapse",
        4,
        |s| json!({"query": listing(s), "size": 24, "sort": [{"price": "asc"}], "collapse": {"field": "brand"}}),
    ),
    ("collapse_with_inner_hits", 2, |s| {
        let inner = json!({"name": "cheapest", "size": 3, "sort": [{"price": "asc"}], "_source": ["price"]});
        json!({"query": words(s), "size": 24, "collapse": {"field": "brand", "inner_hits": inner}})
    }),
    ("searchkick_boost_by", 4, |s| {
        let functions = json!([
            {"field_value_factor": {"field": "sales", "modifier": "ln2p"}, "filter": {"exists": {"field": "sales"}}},
            {"filter": {"term": {"free_shipping": true}}, "weight": 3},
        ]);
        json!({"query": {"function_score": {"query": words(s), "functions": functions, "score_mode": "sum"}}, "size": 30, "_source": false})
    }),
    ("elasticpress_recency", 4, |s| {
        let decay =
            json!({"origin": s.value("created_at"), "scale": "14d", "decay": 0.25, "offset": "7d"});
        let functions = json!([{"exp": {"created_at": decay}}, {"weight": 0.001}]);
        json!({"query": {"function_score": {"query": words(s), "functions": functions, "score_mode": "sum"}}})
    }),
    ("random_order", 1, |s| {
        let random = json!({"seed": s.any_key(), "field": "_seq_no"});
        json!({"query": {"function_score": {"query": listing(s), "random_score": random, "boost_mode": "replace"}}, "size": 12})
    }),
    ("within_distance", 2, |s| {
        let near = json!({"geo_distance": {"location": s.value("location"), "distance": s.pick(&["5km", "25km", "100km"])}});
        json!({"query": all_of([near]), "size": 24, "aggs": {"categories": top("category", 10)}})
    }),
    ("within_box", 2, |s| {
        let [bottom, left] = [38..=55, 0..=17].map(|degrees| s.random.within(degrees));
        let edges = json!({"bottom": bottom, "top": bottom + 3, "left": left, "right": left + 3});
        let inside = json!({"geo_bounding_box": {"location": edges}});
        json!({"query": all_of([inside, s.term("category")]), "size": 24, "aggs": {"brands": top("brand", 10)}})
    }),
    ("nearest_first", 2, |s| {
        let sort = json!({"_geo_distance": {"location": s.value("location"), "unit": "km"}});
        json!({"query": listing(s), "size": 24, "sort": [sort]})
    }),
    ("explain", 1, |s| json!({"query": words(s), "explain": true})),
];

fn words(s: &mut RequestSampler) -> Value {
    json!({"multi_match": {"query": s.words("name", 1..=2), "fields": ["name^3", "description"]}})
}

/// Some categories, or a range of prices.
fn listing(s: &mut RequestSampler) -> Value {
    let choices = [s.terms("category", 1..=8), s.between("price")];
    all_of([s.pick(&choices)])
}

fn facet(s: &mut RequestSampler, aggregation: Value) -> Value {
    json!({"query": listing(s), "size": 0, "aggs": {"facet": aggregation}})
}
