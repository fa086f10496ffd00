use serde_json::{Value, json};
use snapdex_query::mapping_json;
use snapdex_schema::Result;

use crate::{assert_refused, define};

fn properties(mappings: Value) -> Result<Value> {
    let definition = define(&json!({"mappings": mappings}).to_string())?;
    Ok(mapping_json(&definition)["properties"].take())
}

#[test]
fn templates_map_the_other_columns_unless_the_mapping_is_closed() {
    let mut mappings = json!({"properties": {"title": {"type": "text"}}, "date_detection": false,
        "dynamic_templates": [{"all": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}]});
    let open = properties(mappings.clone()).unwrap();
    let types = ["title", "brand", "stock", "attrs"].map(|name| open[name]["type"].clone());
    assert_eq!(types, ["text", "keyword", "integer", "object"]);
    mappings["dynamic"] = false.into();
    assert_eq!(properties(mappings).unwrap(), json!({"title": {"type": "text"}}));
}

#[test]
fn what_would_need_the_rows_is_refused() {
    let members = json!({"members": {"path_match": "attrs.*", "mapping": {"type": "keyword"}}});
    assert_refused(properties(json!({"dynamic_templates": [members]})), "[attrs.*]");
    for format in ["dd/MM/yyyy", "yyyy-dd-MM", "epoch_second", "yyyyMMdd"] {
        let date = json!({"type": "date", "format": format});
        assert_eq!(properties(json!({"properties": {"listed": date}})).unwrap()["listed"], date);
        assert_refused(properties(json!({"properties": {"attrs.at": date}})), format);
    }
}
