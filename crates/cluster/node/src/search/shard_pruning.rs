//! Shard pruning: a search that names values of the routing column visits only their shards.
//!
//! The other shards hold no match at any snapshot, so they need not prove anything, and may even be
//! down. But some answers also depend on rows that do not match. Those still visit every shard.

use std::collections::BTreeSet;

use snapdex_protocol::shard_of;
use snapdex_query::{Query, Request, Scalar};
use snapdex_schema::{FieldType, IndexDefinition, Value};

/// The shards that a search must visit, in ascending order. There is always at least one, so that
/// the snapshot is checked and the response has its usual shape.
pub fn shards_to_visit(request: &Request, index: &IndexDefinition) -> Vec<u16> {
    let pruned = shards_with_matches(&request.query, index)
        .filter(|_| snapdex_search::depends_only_on_matches(request));
    let allowed = request.restriction.as_ref().and_then(|it| shards_with_matches(it, index));
    match pruned.into_iter().chain(allowed).reduce(|a, b| &a & &b) {
        None => (0..index.shards).collect(),
        Some(shards) if shards.is_empty() => vec![0],
        Some(shards) => shards.into_iter().collect(),
    }
}

/// The shards on which `query` can match a row, or `None` if it can on any.
fn shards_with_matches(query: &Query, index: &IndexDefinition) -> Option<BTreeSet<u16>> {
    let shard = |value: Value| shard_of(&value, index.shards);
    let union = |queries: &[Query]| {
        let each = queries.iter().map(|query| shards_with_matches(query, index));
        Some(each.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
    };
    match query {
        Query::None => Some(BTreeSet::new()),
        Query::Terms { field, values } => {
            let column = index.mapping.column_equal_to(*field);
            column.filter(|it| !it.is_array && Some(it.name.as_str()) == index.routed_by())?;
            let kind = index.mapping.field(*field).kind;
            values.iter().map(|value| routing_value(kind, value).map(shard)).collect()
        }
        Query::Ids(keys) if index.routing_column.is_none() => {
            Some(keys.iter().map(|key| shard(index.mapping.key.routing_value(key))).collect())
        }
        Query::Constant { filter, .. } => shards_with_matches(filter, index),
        Query::DisMax { queries, .. } => union(queries),
        Query::Bool(bool) => {
            let required = bool.must.iter().chain(&bool.filter);
            let of_should = (bool.minimum_should_match > 0).then(|| union(&bool.should)).flatten();
            let limits = required.filter_map(|query| shards_with_matches(query, index));
            limits.chain(of_should).reduce(|a, b| &a & &b)
        }
        _ => None,
    }
}

/// The one column value that equals `scalar`. There is none for a `text`, which matches by
/// any of its words, nor for a `double`, since 0 and -0 are equal but are routed apart.
fn routing_value(field: FieldType, scalar: &Scalar) -> Option<Value> {
    match (field, scalar) {
        (FieldType::Long | FieldType::Integer | FieldType::Short, &Scalar::Int(value)) => {
            value.try_into().ok().map(Value::Int)
        }
        (FieldType::Date, &Scalar::Int(micros)) => micros.try_into().ok().map(Value::Date),
        (FieldType::Boolean, &Scalar::Int(value)) => Some(Value::Bool(value != 0)),
        (FieldType::Keyword, Scalar::Text(text)) => Some(Value::Text(text.clone())),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value as Json, json};
    use snapdex_query::{Body, parse_definition};
    use snapdex_schema::{Column, ColumnType};

    use super::*;

    fn visited(routing_column: &str, body: Json) -> Vec<u16> {
        let columns = [
            Column::new("id", ColumnType::BigInt),
            Column::new("seller", ColumnType::BigInt),
            Column::new("title", ColumnType::Text),
            Column::array("tags", ColumnType::Text),
        ];
        let index = json!({
            "settings": {"number_of_shards": 60, "routing_column": routing_column},
            "mappings": {"properties":
                {"seller": {"type": "long"}, "title": {"type": "text"}, "tags": {"type": "keyword"}}},
        });
        let index = parse_definition("things", &["id"], &columns, &index.to_string()).unwrap();
        let body = Body::parse(&body.to_string()).unwrap();
        shards_to_visit(&Request::parse(&body, &index.mapping, 0).unwrap(), &index)
    }

    fn term(field: &str, value: impl Into<Json>) -> Json {
        json!({"term": {field: value.into()}})
    }

    #[test]
    fn only_the_shards_of_the_named_values_are_visited() {
        let [one, two] = [1, 2].map(|value| shard_of(&Value::Int(value), 60));
        let by_seller = |query| visited("seller", json!({"query": query}));
        assert_eq!(by_seller(term("seller", 1)), [one]);
        let either = json!({"bool": {"should": [term("seller", 1), term("seller", 2)]}});
        assert_eq!(by_seller(either.clone()), [one.min(two), one.max(two)]);
        let all = json!({"bool": {"filter": [either, term("seller", 2), term("title", "red")]}});
        assert_eq!(by_seller(all), [two]);
        let scored = json!({"query": term("title", "red"), "restriction": term("seller", 2)});
        assert_eq!(visited("seller", scored), [two]);
        assert_eq!(visited("id", json!({"query": {"ids": {"values": ["2"]}}})), [two]);
    }

    #[test]
    fn every_shard_is_visited_if_any_row_of_it_could_change_the_answer() {
        let seller = term("seller", 1);
        let red = term("title", "red");
        let with_empty_buckets = json!({"terms": {"field": "tags", "min_doc_count": 0}});
        let nested = json!({"a": {"filter": red, "aggs": {"b": with_empty_buckets}}});
        let cases = [
            ("seller", json!({"query": {"bool": {"must_not": seller}}})),
            ("seller", json!({"query": {"bool": {"should": [seller, red]}}, "size": 0})),
            ("seller", json!({"query": {"bool": {"filter": red, "should": seller}}})),
            ("seller", json!({"query": {"bool": {"filter": seller, "must": red}}})),
            ("seller", json!({"query": seller, "aggs": nested})),
            ("seller", json!({"post_filter": seller})),
            ("seller", json!({"query": {"ids": {"values": ["2"]}}})),
            ("id", json!({"query": seller})),
            ("tags", json!({"query": term("tags", "new")})),
            ("title", json!({"query": red, "size": 0})),
        ];
        for (routing_column, body) in cases {
            assert_eq!(visited(routing_column, body.clone()).len(), 60, "{body}");
        }
    }
}
