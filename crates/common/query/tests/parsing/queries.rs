use serde_json::{Value, json};
use snapdex_query::{ConstantScore, Query, Range, Scalar};
use snapdex_schema::{FieldId, Key};

use crate::{assert_refused, request};

const TITLE: FieldId = FieldId(0);

fn query(query: Value) -> Query {
    request(&json!({"query": query}).to_string()).unwrap().query
}

pub fn filter(filter: Value) -> Query {
    request(&json!({"post_filter": filter}).to_string()).unwrap().post_filter.unwrap()
}

fn bounds(query: Value) -> (Option<Scalar>, Option<Scalar>) {
    match filter(query) {
        Query::Range { range: Range { from, to }, .. } => (from, to),
        other => panic!("not a range: {other:?}"),
    }
}

#[test]
fn bounds_are_exact_in_the_fields_type() {
    let ints = |from, to| (Some(Scalar::Int(from)), Some(Scalar::Int(to)));
    assert_eq!(bounds(json!({"range": {"stock": {"gt": 2.5, "lte": 7.5}}})), ints(3, 8));
    assert_eq!(bounds(json!({"range": {"stock": {"gte": -2.5, "lt": "7"}}})), ints(-2, 7));
    assert_eq!(bounds(json!({"range": {"price": {"gt": 0.1, "lt": 0.305}}})), ints(11, 31));
    assert_eq!(
        bounds(json!({"range": {"weight": {"gt": -0.0, "lte": "Infinity"}}})),
        (Some(Scalar::Double(5e-324)), Some(Scalar::double(f64::NAN)))
    );
    assert_eq!(filter(json!({"range": {"stock": {"gt": 2, "lt": 3}}})), Query::None);
    assert_eq!(filter(json!({"term": {"price": 0.305}})), Query::None);
}

#[test]
fn a_prefix_is_a_range() {
    let text = |text: &str| Some(Scalar::Text(text.into()));
    assert_eq!(bounds(json!({"prefix": {"brand": "ab"}})), (text("ab"), text("ac")));
    assert_eq!(bounds(json!({"prefix": {"brand": "\u{d7ff}"}})).1, text("\u{e000}"));
    assert_eq!(bounds(json!({"prefix": {"brand": "a\u{10ffff}"}})).1, text("b"));
    assert_eq!(bounds(json!({"prefix": {"brand": ""}})), (text(""), None));
}

#[test]
fn every_query_for_one_boolean_is_a_term() {
    let term = query(json!({"term": {"sold": true}}));
    assert!(matches!(
        term,
        Query::Constant { score: ConstantScore::Boolean { value: true, .. }, .. }
    ));
    assert_eq!(query(json!({"terms": {"sold": [true, "true"]}})), term);
    assert_eq!(query(json!({"range": {"sold": {"gt": false, "lte": true}}})), term);
}

#[test]
fn a_field_that_is_named_twice_has_its_last_boost() {
    let search =
        |fields: &[&str]| query(json!({"multi_match": {"query": "red", "fields": fields}}));
    assert_eq!(search(&["title^3", "title^2"]), search(&["title^2"]));
    assert_eq!(search(&["title^3", "tit*^2"]), search(&["title^6"]));
}

#[test]
fn boosts_reach_the_leaves() {
    let leaves = vec![
        Query::Word { field: TITLE, word: "red".into(), boost: 6.0 },
        Query::Constant {
            filter: Box::new(Query::Terms {
                field: FieldId(1),
                values: [Scalar::Text("Red".into())].into(),
            }),
            score: ConstantScore::Given(2.0),
        },
    ];
    assert_eq!(
        query(
            json!({"multi_match": {"query": "Red", "fields": ["title^3", "b*", "s*"], "boost": 2}})
        ),
        Query::DisMax { queries: leaves, tie_breaker: 0.0 }
    );
}

#[test]
fn minimum_should_match_takes_every_form() {
    for (rule, expected) in [
        ("2", Some(2)),
        ("0", Some(1)),
        ("-1", Some(4)),
        ("-9", Some(1)),
        ("75%", Some(3)),
        ("-25%", Some(4)),
        ("5<50%", Some(5)),
        ("2<-25% 4 < -3", Some(2)),
        ("6", None),
    ] {
        let options = json!({"query": "a b c d e", "minimum_should_match": rule});
        let found = match query(json!({"match": {"title": options}})) {
            Query::Bool(clauses) => Some(clauses.minimum_should_match),
            _ => None,
        };
        assert_eq!(found, expected, "{rule}");
    }
}

#[test]
fn ids_are_text() {
    let ids = json!({"ids": {"values": ["7", "07", "x", -2, 7]}});
    assert_eq!(filter(ids), Query::Ids([Key::Int(-2), Key::Int(7)].into()));
}

#[test]
fn the_spellings_of_java_clients_mean_the_same() {
    let range = |bounds| json!({"range": {"stock": bounds}});
    let not_red = json!({"term": {"brand": "red"}});
    for (spelt, plain) in [
        (range(json!({"from": 2, "to": 7})), range(json!({"gte": 2, "lte": 7}))),
        (
            range(json!({"from": 2, "to": null, "include_lower": false, "include_upper": true})),
            range(json!({"gt": 2})),
        ),
        (range(json!({"to": 7, "include_upper": false})), range(json!({"lt": 7}))),
        (
            json!({"match": {"title": {"query": "red", "prefix_length": 0, "max_expansions": 50}}}),
            json!({"match": {"title": "red"}}),
        ),
        (
            json!({"bool": {"must_not": not_red, "minimum_should_match": 1}}),
            json!({"bool": {"must_not": not_red}}),
        ),
    ] {
        assert_eq!(query(spelt), query(plain));
    }
    let mixed = json!({"query": range(json!({"gte": 2, "include_lower": false}))});
    assert_refused(request(&mixed.to_string()), "include_lower");
    request(r#"{"sort": [{"stock": {"mode": "avg"}}, {"_id": {"missing": "_last"}}]}"#).unwrap();
    assert_refused(request(r#"{"sort": {"tags": {"mode": "avg"}}}"#), "avg");
}
