//! What a body of `rebuild_index` keeps of the index's own.

use serde_json::{Value, json};
use snapdex_query::{body_json, merge_bodies};
use snapdex_schema::{ErrorKind, IndexDefinition};

use crate::define;

fn former() -> Value {
    json!({
        "settings": {
            "index": {"number_of_shards": 3, "sort.field": ["stock"], "sort": {"order": ["desc"]}},
            "number_of_replicas": 1,
            "routing_column": "sold",
            "requests.cache.enable": false,
            "similarity": {"flat": {"type": "BM25", "b": 0}, "default": {"type": "BM25", "k1": 0.7}},
            "analysis": {
                "filter": {"some": {"type": "stop", "stopwords": ["a"]}},
                "analyzer": {"own": {"tokenizer": "standard", "filter": ["lowercase", "some"]}},
            },
        },
        "aliases": {"shop": {}},
        "mappings": {"_source": {"excludes": ["stock"]}, "collation": "C", "properties": {
            "title": {"type": "text", "analyzer": "own", "copy_to": "all", "similarity": "flat",
                "norms": false, "fields": {"raw": {"type": "keyword", "ignore_above": 9}}},
            "stock": {"type": "long"},
            "price": {"type": "scaled_float"},
            "listed": {"type": "date", "format": "yyyy"},
            "attrs": {"dynamic": true, "properties": {
                "parts": {"type": "nested", "properties": {"name": {"type": "search_as_you_type"}}},
                "place": {"type": "geo_point"},
                "look": {"type": "knn_vector", "dimension": 2, "space_type": "cosinesimil"}}},
            "all": {"type": "text"},
        }},
    })
}

fn defined(body: &Value) -> IndexDefinition {
    define(&body.to_string()).unwrap()
}

/// Checks that `given` has the effect of that change to the whole body. Returns whether it keeps the fields.
#[track_caller]
fn check(given: Value, change: impl FnOnce(&mut Value)) -> bool {
    let mut expected = former();
    change(&mut expected);
    let merged = merge_bodies(&former().to_string(), &given.to_string()).unwrap();
    assert_eq!(define(&merged.body).unwrap(), defined(&expected));
    merged.keeps_fields
}

#[test]
fn a_body_that_gives_nothing_changes_nothing() {
    for given in [
        json!({}),
        json!({"settings": {}, "mappings": {}}),
        json!({"settings": null, "mappings": null, "aliases": null}),
        json!({"mappings": {"properties": null, "dynamic": false}}),
        json!({"mappings": {"dynamic_templates": []}}),
        json!({"mappings": {"_source": {}}}),
        json!({"mappings": {"_source": null}}),
        json!({"mappings": {"_source": {"excludes": null}}}),
        json!({"mappings": {"_source": {"enabled": true}}}),
    ] {
        assert!(check(given, |_| ()));
    }
}

#[test]
fn a_setting_replaces_only_itself_however_it_is_spelt() {
    for name in ["number_of_shards", "index.number_of_shards"] {
        let change = |it: &mut Value| it["settings"]["index"]["number_of_shards"] = 6.into();
        assert!(check(json!({"settings": {name: 6}}), change));
    }
    check(json!({"settings": {"routing_column": null}}), |it| {
        it["settings"]["routing_column"] = Value::Null;
    });
    for unsorted in [json!({"sort": null}), json!({"sort.field": null}), json!({"sort.field": []})]
    {
        check(json!({"settings": unsorted}), |it| {
            it["settings"]["index"] = json!({"number_of_shards": 3});
        });
    }
}

#[test]
fn a_part_of_the_analysis_keeps_its_options_unless_it_is_defined_anew() {
    let giving = |some: Value| json!({"settings": {"analysis": {"filter": {"some": some}}}});
    check(giving(json!({"stopwords": ["b"]})), |it| {
        it["settings"]["analysis"]["filter"]["some"]["stopwords"] = json!(["b"]);
    });
    let merged = merge_bodies(&former().to_string(), &giving(json!({"type": "trim"})).to_string());
    let analysis = define(&merged.unwrap().body).unwrap().mapping.analysis.settings();
    assert_eq!(analysis["filter"]["some"], json!({"type": "trim"}));
    assert_eq!(analysis["analyzer"], former()["settings"]["analysis"]["analyzer"]);
}

#[test]
fn aliases_and_fields_are_replaced_as_a_whole_but_what_was_hidden_stays_so() {
    assert!(check(json!({"aliases": {}}), |it| it["aliases"] = json!({})));
    for mappings in [json!({"properties": {"stock": {"type": "long"}}}), json!({"dynamic": true})] {
        assert!(!check(json!({"mappings": mappings}), |it| {
            it["mappings"] = mappings.clone();
            it["mappings"]["_source"] = former()["mappings"]["_source"].take();
        }));
    }
}

#[test]
fn an_option_of_the_source_replaces_only_itself() {
    let giving = |source: Value| json!({"mappings": {"_source": source}});
    for (name, value) in [("enabled", json!(false)), ("excludes", json!([]))] {
        assert!(check(giving(json!({name: value})), |it| it["mappings"]["_source"][name] = value));
    }

    // The stand-in keeps only the definition between two bodies.
    let merged = |former: &Value, enabled: bool| {
        let given = giving(json!({"enabled": enabled})).to_string();
        define(&merge_bodies(&former.to_string(), &given).unwrap().body).unwrap()
    };
    assert_eq!(merged(&body_json(&merged(&former(), false)), true), defined(&former()));
}

#[test]
fn what_is_no_body_is_refused() {
    for given in ["", " \n", "null", "[]", r#"{"setting": {}}"#, r#"{"mappings": []}"#] {
        let outcome = merge_bodies(&former().to_string(), given).map(|it| it.body);
        assert_eq!(outcome.unwrap_err().kind, ErrorKind::Invalid, "{given}");
    }
}

#[test]
fn a_printed_definition_is_read_back_as_it_was() {
    for body in [former(), json!({})] {
        assert_eq!(defined(&body_json(&defined(&body))), defined(&body));
    }
}
