use serde_json::{Value, json};
use snapdex_query::{Body, Request, mapping_json};
use snapdex_schema::Result;
use snapdex_schema::{FieldId, Number, PrintedRow};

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
fn a_regular_expression_must_match_a_whole_name() {
    let with = |regex: &str| {
        let template =
            json!({"match_pattern": "regex", "match": regex, "mapping": {"type": "double"}});
        properties(json!({"dynamic_templates": [{"t": template}]}))
    };
    let mapped = with(r"i|sto|st\w+").unwrap();
    assert_eq!([&mapped["id"]["type"], &mapped["stock"]["type"]], ["long", "double"]);
    assert_refused(with("a)(b"), "a)(b");
}

#[test]
fn a_dynamic_member_that_is_not_listed_is_never_taken_to_be_empty() {
    let template = json!({"members": {"path_match": "attrs.*", "mapping": {"type": "long"}}});
    for mappings in [
        json!({"dynamic_templates": [template], "properties": {"attrs.a": {}}}),
        json!({"properties": {"attrs": {"dynamic": true, "properties": {"a": {"type": "long"}}}}}),
    ] {
        let definition = define(&json!({"mappings": mappings}).to_string()).unwrap();
        assert_eq!(
            mapping_json(&definition)["properties"]["attrs"],
            json!({"dynamic": "true", "properties": {"a": {"type": "long"}}})
        );
        for body in [
            r#"{"query": {"term": {"NAME": 1}}}"#,
            r#"{"query": {"exists": {"field": "NAME"}}}"#,
            r#"{"query": {"multi_match": {"query": "1", "fields": ["NAME"]}}}"#,
            r#"{"query": {"query_string": {"query": "NAME:1", "lenient": true}}}"#,
            r#"{"sort": {"NAME": {"unmapped_type": "long"}}}"#,
        ] {
            let parse = |name| {
                Request::parse(&Body::parse(&body.replace("NAME", name))?, &definition.mapping, 0)
            };
            parse("attrs.a").unwrap();
            assert_refused(parse("attrs.b"), "dynamic");
            if body.contains("exists") {
                assert_refused(parse("attrs"), "dynamic");
            } else if body.contains("multi_match") {
                assert_refused(parse("attrs.*"), "dynamic");
            }
        }
    }
}

#[test]
fn json_is_read_in_its_format_or_that_is_refused() {
    for (format, text) in [
        ("dd/MM/yyyy", "04/03/1970"),
        ("yyyy-dd-MM", "1970-04-03"),
        ("epoch_second", "5356800"),
        ("yyyyMMdd", "19700304"),
    ] {
        let date = json!({"type": "date", "format": format});
        assert_eq!(properties(json!({"properties": {"listed": date}})).unwrap()["listed"], date);
        let body = json!({"mappings": {"properties": {"attrs.at": date}}});
        let mapping = define(&body.to_string()).unwrap().mapping;
        let printed = json!({"attrs": {"at": text}}).to_string();
        let read = PrintedRow::new(&mapping, &printed).numbers(FieldId(0));
        assert_eq!(read, [Number::Exact(5_356_800_000_000)], "{format}");
    }
    for format in ["ordinal_date", "weekyear_week"] {
        let date = json!({"type": "date", "format": format});
        assert_refused(properties(json!({"properties": {"attrs.at": date}})), format);
    }
}
