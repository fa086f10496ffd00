use serde_json::json;
use snapdex_query::mapping_json;
use snapdex_schema::{ColumnId, FieldId, IndexSort};

use crate::{assert_refused, define};

#[test]
fn settings_may_be_nested_or_dotted() {
    let mappings = json!({"_source": {"enabled": false}, "properties": {
        "price": {"type": "scaled_float", "scaling_factor": 100.0}, "stock": {"type": "long"}}});
    let nested = json!({"index": {"number_of_shards": 6, "refresh_interval": "1s",
        "sort": {"field": ["stock"], "order": ["desc"]}}, "routing_column": "brand"});
    let dotted = json!({"index.number_of_shards": "6", "index.sort.field": "stock",
        "sort.order": "desc", "index.routing_column": "brand"});
    let [nested, dotted] = [nested, dotted]
        .map(|settings| define(&json!({"settings": settings, "mappings": mappings}).to_string()));
    assert_eq!(nested, dotted);

    let definition = nested.unwrap();
    assert_eq!((definition.shards, definition.replicas), (6, 2));
    assert_eq!(definition.routed_by(), Some("brand"));
    assert_eq!(definition.mapping.sort, [IndexSort { field: FieldId(1), descending: true }]);
    let mut shown = mappings;
    shown["_meta"] = json!({"key_column": "id"});
    assert_eq!(mapping_json(&definition), shown);
}

#[test]
fn multi_fields_read_one_column() {
    let title = json!({"type": "text", "fields": {"raw": {"type": "keyword"}}});
    let definition = define(&json!({"mappings": {"properties": {"title": title}}}).to_string());
    let definition = definition.unwrap();
    assert_eq!(mapping_json(&definition)["properties"], json!({"title": title}));
    let mapping = definition.mapping;
    assert_eq!(mapping.columns.len(), 1);
    assert_eq!(mapping.source_field(ColumnId(0)), mapping.find("title.raw"));
    assert!(!mapping.stores_text(FieldId(0)));
}

#[test]
fn members_of_json_may_be_nested_or_dotted() {
    let name = json!({"type": "text", "fields": {"raw": {"type": "keyword"}}});
    let size = json!({"type": "long"});
    let nested =
        json!({"attrs": {"properties": {"maker": {"properties": {"name": name}}, "size": size}}});
    let dotted = json!({"attrs.maker.name": name, "attrs": {"type": "object", "properties": {"size": size}}});
    let [first, second] = [&nested, &dotted]
        .map(|it| define(&json!({"mappings": {"properties": it}}).to_string()).unwrap());
    assert_eq!(first, second);
    assert_eq!(mapping_json(&first)["properties"], nested);
    for (properties, named) in [
        (json!({"attrs.a": size, "attrs.a.b": size}), "both a field and an object"),
        (json!({"attrs.a": {"type": "scaled_float"}}), "[scaling_factor]"),
        (json!({"attrs": {"dynamic": "strict"}}), "[dynamic]"),
        (json!({"attrs..a": size}), "needs a name"),
        (json!({"title.a": size}), "[title.a]"),
    ] {
        assert_refused(define(&json!({"mappings": {"properties": properties}}).to_string()), named);
    }
}

#[test]
fn refusals_name_their_cause() {
    for (body, named) in [
        (json!({"aliases": {"a": {"filter": {}}}}), "[filter]"),
        (json!({"aliases": {"a*": {}}}), "[aliases]"),
        (json!({"settings": {"number_of_shards": 0}}), "[number_of_shards]"),
        (json!({"settings": {"number_of_shards": 1025}}), "1024"),
        (json!({"settings": {"number_of_replicas": 63}}), "from 0 to 62"),
        (json!({"settings": {"analysis": {"analyzer": {"a": 1}}}}), "analysis"),
        (json!({"settings": {"routing_column": "colour"}}), "[colour]"),
        (json!({"settings": {"sort.field": "stock"}, "mappings": {"properties": {}}}), "[stock]"),
        (json!({"mappings": {"properties": {"colour": {"type": "text"}}}}), "[colour]"),
        (json!({"mappings": {"properties": {"id": {"type": "integer"}}}}), "long"),
        (json!({"mappings": {"properties": {"tags": {"type": "long"}}}}), "keyword"),
        (
            json!({"mappings": {"properties": {"title": {"type": "text", "fields": {"n": {"type": "long"}}}}}}),
            "[title.n]",
        ),
    ] {
        assert_refused(define(&body.to_string()), named);
    }
}
