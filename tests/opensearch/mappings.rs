//! Dynamic templates and the formats of dates, against OpenSearch's.

use anyhow::Result;
use serde_json::json;

use crate::both::{BothSystems, expect_all};

#[test]
fn templates_and_date_formats_give_the_fields_that_opensearch_has() -> Result<()> {
    let both = BothSystems::start()?;
    let body = json!({"mappings": {
        "dynamic_templates": [
            {"prose": {"match": "*_en", "mapping": {"analyzer": "english"}}},
            {"numbers": {"match_mapping_type": "long", "mapping": {"type": "{dynamic_type}"}}},
            {"size": {"path_match": "attrs.size", "mapping": {"type": "integer"}}},
            {"strings": {"match_mapping_type": "string", "unmatch": "n*",
                "mapping": {"type": "keyword", "fields": {"{name}_words": {"type": "text"}}}}}],
        "properties": {
            "sold": {"type": "date", "format": "dd/MM/yyyy||yyyy-MM-dd"},
            "attrs": {"properties": {"seen": {"type": "date", "format": "yyyy-MM-dd HH:mm:ss"}}}}}});
    let rows = json!([
        {"key": 1, "title_en": "Running boots", "brand": "Big Foot", "note": "As new", "stock": 3,
            "sold": "2027-03-04", "attrs": {"size": "42", "seen": "2027-01-02 03:04:05"}},
        {"key": 2, "title_en": "A boot", "brand": "Foot", "note": "Worn", "stock": 5,
            "sold": "2027-04-03", "attrs": {"size": 9, "seen": "2027-02-01 00:00:00"}}]);
    let columns = "title_en text, brand text, note text, stock bigint, sold date, attrs jsonb";
    both.create("t", columns, &body, &rows)?;
    let searches = [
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
