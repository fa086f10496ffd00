//! Dynamic templates and the formats of dates, against OpenSearch's.

use anyhow::Result;
use serde_json::json;

use crate::both::{BothSystems, expect_all};

#[test]
fn templates_and_date_formats_give_the_fields_that_opensearch_has() -> Result<()> {
    let both = BothSystems::start()?;
    let mut body = json!({"mappings": {
        "dynamic_templates": [
            {"prose": {"match": "*_en", "mapping": {"analyzer": "english"}}},
            {"counts": {"match_pattern": "regex", "match": r"sales_\d+", "mapping": {"type": "double"}}},
            {"prices": {"path_match": "attrs.price.*.*", "unmatch": "unit", "mapping": {"type": "double"}}},
            {"meta": {"path_match": "meta.*", "mapping": {"type": "object", "properties": {
                "value": {"type": "text"}, "time": {"type": "date", "format": "HH:mm:ss"}}}}},
            {"numbers": {"match_mapping_type": "long", "mapping": {"type": "{dynamic_type}"}}},
            {"size": {"path_match": "attrs.size", "mapping": {"type": "integer"}}},
            {"strings": {"match_mapping_type": "string", "unmatch": "n*",
                "mapping": {"type": "keyword", "fields": {"{name}_words": {"type": "text"}}}}}],
        "properties": {
            "sold": {"type": "date", "format": "dd/MM/yyyy||yyyy-MM-dd"},
            "attrs": {"properties": {"seen": {"type": "date", "format": "yyyy-MM-dd HH:mm:ss"}}}}}});
    let rows = json!([
        {"key": 1, "title_en": "Running boots", "brand": "Big Foot", "note": "As new", "stock": 3,
            "sold": "2027-03-04", "sales_2027": 9_007_199_254_740_993_i64,
            "meta": {"opens": [{"value": "Early on", "time": "06:30:00"}]},
            "attrs": {"size": "42", "price": {"eur": {"net": 2.5}}, "seen": "2027-01-02 03:04:05"}},
        {"key": 2, "title_en": "A boot", "brand": "Foot", "note": "Worn", "stock": 5,
            "sold": "2027-04-03", "sales_2027": 2, "meta": {"opens": [{"value": "Late", "time": "11:00:00"}]},
            "attrs": {"size": 9, "price": {"eur": {"net": 12}}, "seen": "2027-02-01 00:00:00"}}]);
    let columns = "title_en text, brand text, note text, stock bigint, sold date, attrs jsonb,
        meta jsonb, sales_2027 bigint";
    both.create_in_opensearch("t", &body, &rows)?;
    // OpenSearch learns these names from the rows.
    for member in ["meta.opens", "attrs.price.eur.net"] {
        body["mappings"]["properties"][member] = json!({});
    }
    both.create_in_snapdex("t", columns, &body, &rows)?;
    both.cluster.verify("t")?;
    both.compare("GET /t/_search?_source=sales_2027&sort=sales_2027")?;
    let searches = [
        json!({"query": {"range": {"sales_2027": {"lt": 2.5}}}, "docvalue_fields": ["sales_2027"]}),
        json!({"query": {"term": {"sales_2027": 9_007_199_254_740_992_i64}}}),
        json!({"query": {"range": {"attrs.price.eur.net": {"lt": 3}}}}),
        json!({"query": {"match": {"meta.opens.value": "early"}}}),
        json!({"query": {"range": {"meta.opens.time": {"lt": "09:00:00"}}}, "sort": "meta.opens.time"}),
        json!({"query": {"match": {"title_en": "runs"}}}),
        json!({"query": {"match": {"brand.brand_words": "big"}}}),
        json!({"query": {"term": {"brand": "Foot"}}}),
        json!({"query": {"term": {"note.keyword": "As new"}}}),
        json!({"query": {"range": {"attrs.size": {"gt": 10}}}}),
        json!({"query": {"range": {"stock": {"gt": 4}}}}),
        json!({"query": {"range": {"sold": {"gt": "05/03/2027"}}}, "fields": ["sold", "attrs.seen"]}),
        json!({"query": {"range": {"attrs.seen": {"lt": "2027-01-02 03:04:06"}}},
            "aggs": {"last": {"max": {"field": "attrs.seen"}},
                "months": {"date_histogram": {"field": "sold", "calendar_interval": "month"}}}}),
    ];
    expect_all(searches.iter().map(|body| {
        let response = both.compare(&format!("POST /t/_search?_source=false {body}"))?;
        assert_eq!(response["hits"]["total"]["value"], 1, "{body}");
        Ok(())
    }))
}

#[test]
fn values_inside_json_are_coerced_or_ignored_as_in_opensearch() -> Result<()> {
    let both = BothSystems::start()?;
    let fields = json!({
        "year": {"type": "date"},
        "day": {"type": "date", "format": "dd/MM/yyyy||epoch_second"},
        "size": {"type": "long"},
        "count": {"type": "short"},
        "ratio": {"type": "float"},
        "price": {"type": "scaled_float", "scaling_factor": 100},
        "sold": {"type": "boolean"},
        "tag": {"type": "keyword", "ignore_above": 3}});
    let body = json!({"settings": {"index.mapping.ignore_malformed": true},
        "mappings": {"properties": {"attrs": {"properties": fields}}}});
    let values = json!([
        {"year": "1999", "day": "04/03/2027", "size": 7.5, "count": "-7.9", "ratio": "0.5",
            "price": 3.250_000_000_000_000_4, "sold": "true", "tag": 12},
        {"year": 2011, "day": 86_400, "size": "", "count": [1, null], "price": -0.255, "sold": "", "tag": "long"},
        {"year": [86_400_000, "2027-03"], "size": "1e2", "price": "0.499"},
        {"year": "soon", "day": "31/13/2027", "size": [5, "large"], "count": 40_000, "ratio": 1e39}]);
    let rows = (0..4).map(|key| json!({"key": key, "attrs": values[key]})).collect();
    both.create("t", "attrs jsonb", &body, &rows)?;
    let names = fields.as_object().into_iter().flat_map(|it| it.keys());
    expect_all(names.map(|name| {
        let field = format!("attrs.{name}");
        let values = json!({"size": 0, "aggs": {"values": {"terms": {"field": field}}}});
        both.compare(&format!("POST /t/_search {values}"))?;
        both.compare(&format!("POST /t/_count {}", json!({"query": {"term": {"_ignored": field}}})))
    }))
}
