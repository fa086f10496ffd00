//! Patterns, query strings and suggesters: what is refused, and that no text causes a panic.

use proptest::prelude::*;
use serde_json::{Value, json};
use snapdex_query::{Query, TermPattern};
use snapdex_schema::Result;

use crate::{assert_refused, request};

fn query(query: Value) -> Result<Query> {
    request(&json!({"query": query}).to_string()).map(|request| request.query)
}

fn string(kind: &str, text: &str) -> Result<Query> {
    query(json!({kind: {"query": text, "fields": ["title"]}}))
}

#[test]
fn costly_queries_are_refused() {
    let regexp = |pattern: &str| json!({"regexp": {"brand": pattern}});
    let fuzzy = json!({"query": "word ".repeat(100), "fuzziness": 2, "max_expansions": 1000});
    let cases = [
        (regexp(".*a.{40}"), "too complex"),
        (regexp("((a{1000}){1000}){1000}"), "too complex"),
        (regexp(&"(".repeat(500)), "limit of 64"),
        (json!({"wildcard": {"brand": format!("*a{}", "?".repeat(40))}}), "too complex"),
        (json!({"wildcard": {"brand": "a?".repeat(501)}}), "limit is 1000"),
        (json!({"bool": {"should": vec![regexp("[ab]*a[ab]{11}"); 200]}}), "automata"),
        (json!({"fuzzy": {"brand": "a".repeat(1001)}}), "limit of 1000"),
        (json!({"match": {"title": fuzzy}}), "[max_expansions]"),
    ];
    for (costly, named) in cases {
        assert_refused(query(costly), named);
    }
    for kind in ["query_string", "simple_query_string"] {
        let nested = ["(".repeat(9000), "a".into(), ")".repeat(9000)].concat();
        assert_refused(string(kind, &nested), "nested deeper");
        assert_refused(string(kind, &"a ".repeat(2000)), "clauses");
        assert_refused(string(kind, &"a".repeat(200_000)), "131072 bytes");
    }
    assert_refused(string("simple_query_string", &"a + b | ".repeat(40)), "nested deeper");
}

#[test]
fn mistakes_and_missing_features_are_named() {
    let cases = [
        ("(red", "ends too soon"),
        ("red)", "not open"),
        ("red AND", "ends too soon"),
        ("AND red", "operator"),
        ("a \"red", "[\"red]"),
        ("colour:red", "[colour] is not mapped"),
        ("stock:many", "[many]"),
        ("/(a&b)c/", "[&]"),
        ("/<1-5>/", "[<]"),
    ];
    for (text, named) in cases {
        assert_refused(string("query_string", text), named);
    }
    assert_refused(query(json!({"fuzzy": {"stock": 1}})), "[fuzziness] does not work");
    let suggest = |it: Value| request(&json!({"suggest": {"text": "a", "s": it}}).to_string());
    assert_refused(suggest(json!({"completion": {"field": "title"}})), "[completion]");
    assert_refused(suggest(json!({"phrase": {"field": "title", "collate": {}}})), "[collate]");
}

#[test]
fn case_insensitive_covers_every_script() {
    let any_case = json!({"term": {"brand": {"value": "Émile Ω", "case_insensitive": true}}});
    let query = query(any_case).unwrap();
    let Some(Query::Pattern { pattern, .. }) = query.children().next() else { panic!("{query:?}") };
    assert_eq!(
        ["éMILE ω", "Emile Ω", "Émile Ωx"].map(|it| pattern.matches(it)),
        [true, false, false]
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn any_text_is_read_or_refused(text in r#"([-+|&!(){}\[\]^"~*?:\\/<>=@#,. 1aué≈]|AND|TO|title){0,12}"#) {
        prop_assert!(string("simple_query_string", &text).is_ok());
        let refusals = [string("query_string", &text).err(), TermPattern::regexp(&text).err()];
        prop_assert!(refusals.iter().flatten().all(|it| it.kind == snapdex_schema::ErrorKind::Invalid));
    }
}
