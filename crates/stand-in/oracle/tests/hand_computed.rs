//! Responses computed by hand. The oracle has nothing else to be checked against.

use serde_json::{Value as Json, json};
use snapdex_oracle::scan;
use snapdex_query::{Body, Request};
use snapdex_schema::{Field, FieldType, Key, KeyType, Mapping, PrimaryKey, Result, Row, Value};

const MONEY: FieldType = FieldType::ScaledFloat { scale: 2, scaling_factor: 100.0 };

/// A table with one field, `f`, and the keys 1, 2, 3 and so on.
struct OneFieldTable(Mapping, Vec<Row>);

impl OneFieldTable {
    fn new(kind: FieldType, values: impl IntoIterator<Item = Value>) -> OneFieldTable {
        let mapping = Mapping::plain(
            PrimaryKey::single("id", KeyType::Int),
            [Field { is_multi_valued: kind == FieldType::Keyword, ..Field::new("f", kind) }],
        );
        let rows =
            (1..).zip(values).map(|(id, value)| Row { key: Key::Int(id), values: vec![value] });
        OneFieldTable(mapping, rows.collect())
    }

    fn texts(texts: &[&str]) -> OneFieldTable {
        OneFieldTable::new(FieldType::Text, texts.iter().map(|&text| Value::Text(text.into())))
    }

    fn tags(rows: &[&str]) -> OneFieldTable {
        let tag = |tag: &str| (tag != "NULL").then(|| tag.to_owned());
        OneFieldTable::new(
            FieldType::Keyword,
            rows.iter().map(|row| Value::Texts(row.split_whitespace().map(tag).collect())),
        )
    }

    fn search(&self, body: Json) -> Result<String> {
        let request = Request::parse(&Body::parse(&body.to_string())?, &self.0, 0)?;
        scan(&request, &self.0, "t", &self.1)
    }

    /// Each hit as `id=member`.
    fn hits(&self, body: Json, member: &str) -> String {
        let response: Json = self.search(body).unwrap().parse().unwrap();
        let hits = response["hits"]["hits"].as_array().unwrap().iter();
        let hits = hits.map(|hit| format!("{}={}", hit["_id"].as_str().unwrap(), hit[member]));
        hits.collect::<Vec<_>>().join(" ").replace('"', "")
    }

    fn scores(&self, query: Json) -> String {
        self.hits(json!({"query": query}), "_score")
    }

    /// One aggregation's response, without quotes.
    fn aggregate(&self, aggregation: Json) -> String {
        let response = self.search(json!({"size": 0, "aggs": {"a": aggregation}})).unwrap();
        let (_, answer) = response.split_once(r#""aggregations":{"a":"#).unwrap();
        answer.strip_suffix("}}").unwrap().replace('"', "")
    }
}

/// A first page leaves out the option that says where to go on from.
fn without_nulls(mut options: Json) -> Json {
    options.as_object_mut().unwrap().retain(|_, value| !value.is_null());
    options
}

#[test]
fn a_whole_response() {
    let table = OneFieldTable::new(MONEY, [Value::Decimal(-5), Value::Null, Value::Decimal(1250)]);
    let body = json!({"size": 1, "post_filter": {"range": {"f": {"lt": 0}}},
        "aggs": {"a": {"sum": {"field": "f"}, "meta": {"b": 1}}}});
    assert_eq!(
        table.search(body).unwrap(),
        concat!(
            r#"{"took":0,"timed_out":false,"#,
            r#""_shards":{"total":1,"successful":1,"skipped":0,"failed":0},"#,
            r#""hits":{"total":{"value":1,"relation":"eq"},"max_score":1.0,"#,
            r#""hits":[{"_index":"t","_id":"1","_score":1.0,"_source":{"f":-0.05}}]},"#,
            r#""aggregations":{"a":{"meta":{"b":1},"value":12.45}}}"#
        )
    );
}

/// Three rows have a value. The score is `ln(1 + (3 - n + 0.5) / (n + 0.5)) / 2.2`.
#[test]
fn a_rare_boolean_scores_more_than_a_common_one() {
    let values = [Value::Bool(false), Value::Bool(true), Value::Null, Value::Bool(true)];
    let table = OneFieldTable::new(FieldType::Boolean, values);
    assert_eq!(table.scores(json!({"term": {"f": true}})), "2=0.21363801 4=0.21363801");
    assert_eq!(table.scores(json!({"match": {"f": "false"}})), "1=0.44583148");
}

/// Lucene's results as Elasticsearch shows them, with the factor 2.2 that it still applies.
#[test]
fn scores_are_lucenes() {
    let word = json!({"match": {"f": {"query": "Search", "boost": 2.2}}});
    assert_eq!(OneFieldTable::texts(&["search"]).scores(word.clone()), "1=0.2876821");

    // One row of five has the word. It has 3 words, and the mean is 5.4.
    let six = "a b c d e f";
    let table = OneFieldTable::texts(&["trying out search", six, six, six, six, "", "--"]);
    assert_eq!(table.scores(word), "1=1.6943598");
}

#[test]
fn phrases_overlap_and_clauses_add_up() {
    // Every row has the mean length, so a score is idf × frequency / (frequency + 1.2).
    let table = OneFieldTable::texts(&["a a a", "a b a", "b c c", "c c c"]);
    let score = |query: Json| table.scores(query).split([' ', '=']).nth(1).unwrap().parse::<f64>();
    let idf = 2_f64.ln();
    let a = idf * 2.0 / 3.2;
    let b = idf / 2.2;
    for (query, expected) in [
        (json!({"match_phrase": {"f": "a a"}}), 2.0 * a),
        (json!({"match": {"f": {"query": "a b", "operator": "and"}}}), a + b),
        (
            json!({"bool": {"must": {"prefix": {"f": "b"}}, "should": {"term": {"f": "a"}}}}),
            1.0 + a,
        ),
        (json!({"bool": {"must_not": {"term": {"f": "a"}}}}), 0.0),
    ] {
        assert!((score(query.clone()).unwrap() - expected).abs() < 1e-6, "{query}");
    }
    assert_eq!(table.scores(json!({"match_phrase": {"f": "c b"}})), "");
}

#[test]
fn sorts_put_missing_last_and_page_through_it() {
    let table = OneFieldTable::tags(&["b d", "", "c", "NULL", "a e", "c"]);
    let sorted = |key: Json, after: Json| {
        let body = json!({"sort": [{"f": key}, "_id"], "size": 4, "search_after": after});
        table.hits(without_nulls(body), "sort")
    };
    assert_eq!(sorted(json!("asc"), Json::Null), "5=[a,5] 1=[b,1] 3=[c,3] 6=[c,6]");
    assert_eq!(sorted(json!("desc"), json!(["c", "3"])), "6=[c,6] 2=[null,2] 4=[null,4]");
    assert_eq!(sorted(json!("desc"), json!([null, "2"])), "4=[null,4]");
    let first = json!({"missing": "_first", "mode": "max"});
    assert_eq!(sorted(first, Json::Null), "2=[null,2] 4=[null,4] 3=[c,3] 6=[c,6]");

    let many = OneFieldTable::new(FieldType::Long, (0..1000).map(|n| Value::Int(n % 7)));
    assert_eq!(
        many.hits(json!({"sort": {"f": "desc"}, "from": 1, "size": 2}), "sort"),
        "14=[6] 21=[6]"
    );
}

#[test]
fn one_key_seen_twice_has_one_order() {
    for names in [["pear", "apple"], ["apple", "pear"]] {
        let mut table = OneFieldTable::texts(&names);
        table.1[1].key = Key::Int(1);
        assert_eq!(table.hits(json!({}), "_source"), "1={f:apple} 1={f:pear}");
    }
}

#[test]
fn sums_are_exact() {
    let sum = |kind, values: Vec<Value>| {
        OneFieldTable::new(kind, values).aggregate(json!({"sum": {"field": "f"}}))
    };
    assert_eq!(
        sum(FieldType::Long, vec![Value::Int(i64::MAX); 1000]),
        "{value:9223372036854775807000}"
    );
    assert_eq!(
        sum(MONEY, vec![Value::Decimal(1 - 10_i128.pow(38)); 100]),
        "{value:-99999999999999999999999999999999999999.00}"
    );
    for (values, expected) in [
        (&[1e100, 1.0, -1e100][..], "1.0"),
        (&[0.1; 10], "1.0"),
        (&[9007199254740992.0, 1.0], "9007199254740992.0"),
        (&[9007199254740992.0, 1.0, 5e-324], "9007199254740994.0"),
        (&[f64::MAX, f64::MAX, -f64::MAX], "1.7976931348623157e308"),
        (&[f64::MAX, f64::MAX], "Infinity"),
        (&[f64::INFINITY, 1.0, f64::NEG_INFINITY], "NaN"),
        (&[-0.0], "0.0"),
    ] {
        let values = values.iter().copied().map(Value::Double).collect();
        assert_eq!(sum(FieldType::Double, values), format!("{{value:{expected}}}"));
    }
}

#[test]
fn stats_are_in_the_fields_type() {
    let stats = json!({"stats": {"field": "f"}});
    let prices = OneFieldTable::new(MONEY, [Value::Decimal(100), Value::Null, Value::Decimal(225)]);
    assert_eq!(prices.aggregate(stats.clone()), "{count:2,min:1.00,max:2.25,avg:1.625,sum:3.25}");
    assert_eq!(
        OneFieldTable::new(FieldType::Date, []).aggregate(stats),
        "{count:0,min:null,max:null,avg:null,sum:0}"
    );
    assert_eq!(
        OneFieldTable::new(FieldType::Date, [Value::Date(-500)])
            .aggregate(json!({"min": {"field": "f"}})),
        "{value:-0.5,value_as_string:1969-12-31T23:59:59.999500Z}"
    );
}

#[test]
fn terms_count_each_row_once() {
    let table = OneFieldTable::tags(&["b a a", "b c", "c NULL", "", "d"]);
    assert_eq!(table.aggregate(json!({"value_count": {"field": "f"}})), "{value:6}");
    assert_eq!(
        table.aggregate(json!({"cardinality": {"field": "f", "missing": "z"}})),
        "{value:5}"
    );
    assert_eq!(
        table.aggregate(json!({"terms": {"field": "f", "size": 3}})),
        "{doc_count_error_upper_bound:0,sum_other_doc_count:1,\
         buckets:[{key:b,doc_count:2},{key:c,doc_count:2},{key:a,doc_count:1}]}"
    );
    let rarest = json!({"field": "f", "size": 2, "min_doc_count": 0, "missing": "0",
        "order": {"with_b": "asc"}});
    assert_eq!(
        table.aggregate(json!({"filter": {"term": {"f": "c"}}, "aggs": {"t": {"terms": rarest,
            "aggs": {"with_b": {"filter": {"term": {"f": "b"}}}}}}})),
        "{doc_count:2,t:{doc_count_error_upper_bound:0,sum_other_doc_count:3,buckets:[\
         {key:0,doc_count:0,with_b:{doc_count:0}},{key:a,doc_count:0,with_b:{doc_count:0}}]}}"
    );
}

#[test]
fn ranges_filters_and_histograms() {
    let table = OneFieldTable::new(FieldType::Long, [-1, 0, 9, 25].map(Value::Int));
    assert_eq!(
        table.aggregate(
            json!({"range": {"field": "f", "ranges": [{"from": 8.5, "to": 1e7}, {"to": 9}]}})
        ),
        "{buckets:[{key:*-9.0,to:9.0,doc_count:2},\
         {key:8.5-1.0E7,from:8.5,to:10000000.0,doc_count:2}]}"
    );
    let filters = json!({"z": {"term": {"f": 0}}, "a": {"range": {"f": {"lt": 1}}}});
    assert_eq!(
        table.aggregate(json!({"filters": {"filters": filters, "other_bucket": true}})),
        "{buckets:{a:{doc_count:2},z:{doc_count:1},_other_:{doc_count:2}}}"
    );
    assert_eq!(
        table.aggregate(
            json!({"histogram": {"field": "f", "interval": 10, "extended_bounds": {"max": 30}}})
        ),
        "{buckets:[{key:-10.0,doc_count:1},{key:0.0,doc_count:2},{key:10.0,doc_count:0},\
         {key:20.0,doc_count:1},{key:30.0,doc_count:0}]}"
    );
    let half_bounded =
        json!({"histogram": {"field": "f", "interval": 10, "extended_bounds": {"max": 30}}});
    assert_eq!(OneFieldTable::new(MONEY, []).aggregate(half_bounded), "{buckets:[]}");
    let too_fine = json!({"aggs": {"a": {"histogram": {"field": "f", "interval": 1e-9}}}});
    assert!(table.search(too_fine).unwrap_err().reason.contains("65535"));
}

#[test]
fn months_follow_the_time_zone() {
    let date = |text: &str| Value::Date(text.parse::<jiff::Timestamp>().unwrap().as_microsecond());
    let table = OneFieldTable::new(
        FieldType::Date,
        ["2026-02-28T21:59:59Z", "2026-03-31T21:00Z"].map(date),
    );
    let months = json!({"field": "f", "calendar_interval": "month", "time_zone": "Europe/Vilnius"});
    assert_eq!(
        table.aggregate(json!({"date_histogram": months})),
        "{buckets:[{key_as_string:2026-02-01T00:00:00.000+02:00,key:1769896800000,doc_count:1},\
         {key_as_string:2026-03-01T00:00:00.000+02:00,key:1772316000000,doc_count:0},\
         {key_as_string:2026-04-01T00:00:00.000+03:00,key:1774990800000,doc_count:1}]}"
    );
}

#[test]
fn the_calendar_goes_beyond_9999() {
    let table = OneFieldTable::new(FieldType::Date, [Value::Date(253_402_300_799_999_999)]);
    let day = json!({"field": "f", "calendar_interval": "day", "time_zone": "+01:00"});
    assert_eq!(
        table.aggregate(json!({"date_histogram": day})),
        "{buckets:[{key_as_string:+10000-01-01T00:00:00.000+01:00,key:253402297200000,doc_count:1}]}"
    );
}

#[test]
fn composites_page_through_every_combination() {
    let table = OneFieldTable::tags(&["a b", "", "b"]);
    let page = |after: Json| {
        table.aggregate(
            json!({"composite": without_nulls(json!({"size": 2, "after": after, "sources": [
            {"x": {"terms": {"field": "f", "order": "desc", "missing_bucket": true}}},
            {"y": {"terms": {"field": "f", "missing_bucket": true}}}]}))}),
        )
    };
    assert_eq!(
        page(Json::Null),
        "{after_key:{x:b,y:b},buckets:[{key:{x:b,y:a},doc_count:1},{key:{x:b,y:b},doc_count:2}]}"
    );
    assert_eq!(
        page(json!({"x": "a", "y": "b"})),
        "{after_key:{x:null,y:null},buckets:[{key:{x:null,y:null},doc_count:1}]}"
    );
    assert_eq!(page(json!({"x": null, "y": null})), "{buckets:[]}");
}

#[test]
fn a_small_page_of_millions_of_combinations_is_answered() {
    let tags = Vec::from_iter((100..300).map(|tag| tag.to_string())).join(" ");
    let sources = ["x", "y", "z"].map(|name| json!({name: {"terms": {"field": "f"}}}));
    let after = json!({"x": "150", "y": "299", "z": "299"});
    let page = json!({"composite": {"size": 1, "after": after, "sources": sources}});
    assert_eq!(
        OneFieldTable::tags(&[&tags]).aggregate(page),
        "{after_key:{x:151,y:100,z:100},buckets:[{key:{x:151,y:100,z:100},doc_count:1}]}"
    );
}

#[test]
fn buckets_are_named_and_annotated_as_in_opensearch() {
    let table = OneFieldTable::new(MONEY, [Value::Decimal(1_500_000_000)]);
    assert_eq!(
        table.aggregate(json!({"histogram": {"field": "f", "interval": 1e7, "keyed": true}})),
        "{buckets:{1.0E7:{key:10000000.0,doc_count:1}}}"
    );
    let terms =
        table.aggregate(json!({"terms": {"field": "f", "show_term_doc_count_error": true}}));
    assert!(terms.ends_with("[{key:15000000.00,doc_count_error_upper_bound:0,doc_count:1}]}"));
}

#[test]
fn a_date_that_a_double_would_round_is_quoted() {
    let dates = [1_799_058_600_000_251, 253_402_300_799_999_000, 253_402_300_799_999_999];
    let table = OneFieldTable::new(FieldType::Date, dates.map(Value::Date));
    let response = table.search(json!({"sort": "f"})).unwrap();
    for sort in ["[1799058600000.251]", "[253402300799999]", r#"["253402300799999.999"]"#] {
        assert!(response.contains(sort), "{response}");
    }
    let rest = json!({"sort": {"f": "desc"}, "search_after": ["253402300799999.999"]});
    assert_eq!(table.hits(rest, "_score"), "2=null 1=null");
}
