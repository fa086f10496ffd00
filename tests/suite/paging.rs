//! Every way of paging returns each row or bucket exactly once, or fails. Random requests are paged by
//! a client that reads decimals as doubles and loses replies, and are compared with one large page.

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use snapdex_tests::random::Random;
use snapdex_tests::{Cluster, Http, Response, seeds};

use crate::sample_table::expect_error;

const ROWS: usize = 24;
const REQUESTS_PER_SEED: usize = 30;
const ALL: usize = 1000;

/// Each column's name, SQL type and field type, and a few values, so that many rows tie.
const COLUMNS: [(&str, &str, &str, [&str; 4]); 7] = [
    ("reals", "real[]", "float", ["{4.1,4.7,3.3}", "{0.1,0.2}", "{4.1}", "{3e38,3e38}"]),
    ("doubles", "float8[]", "double", ["{0.1,0.2}", "{NaN,1}", "{-Infinity,Infinity}", "{-0}"]),
    ("longs", "bigint[]", "long", ["{1,2}", "{9223372036854775807,5}", "{-3,1,1}", "{}"]),
    ("tags", "text[]", "keyword", ["{1,z}", "{m}", "{1}", "{z,m}"]),
    ("brand", "text", "keyword", ["1", "", "é", "a longer name"]),
    (
        "price",
        "numeric(30,2)",
        "scaled_float",
        ["1", "1234567890123456.77", "1234567890123456.78", "-0.05"],
    ),
    (
        "until",
        "timestamptz",
        "date",
        ["2026-01-01 0:0:0.000001Z", "9999-12-31 23:59:59.999999Z", "infinity", "-infinity"],
    ),
];

/// Runs `check` on the tables `t{seed}_a` and `t{seed}_b`, which have the same keys.
fn for_random_requests(check: impl Fn(&Http, &str, &mut Random) -> Result<()>) -> Result<()> {
    let cluster = Cluster::options().nodes(2).postgres().start()?;
    let mut sql = cluster.sql()?;
    let columns = COLUMNS.map(|(name, sql_type, ..)| format!("{name} {sql_type}")).join(", ");
    let mut fields =
        Value::from_iter(COLUMNS.map(|(name, _, kind, _)| (name, json!({"type": kind}))));
    fields["parts"] = json!({"type": "nested", "properties": {"weight": {"type": "float"}}});
    let settings = json!({"number_of_shards": 3, "number_of_replicas": 0});
    let body = json!({"settings": settings, "mappings": {"properties": fields}});
    for seed in seeds(0..3) {
        let mut random = Random::new(seed);
        for table in ["a", "b"].map(|name| format!("t{seed}_{name}")) {
            let rows = Vec::from_iter((0..ROWS).map(|id| row(id, &mut random))).join(", ");
            sql.run(&format!(
                "CREATE TABLE {table} (id bigint PRIMARY KEY, {columns}, parts jsonb);
                 INSERT INTO {table} VALUES {rows}; SELECT snapdex.create_index('{table}', '{body}')"
            ))?;
        }
        for number in 0..REQUESTS_PER_SEED {
            check(&cluster.http(number % 2), &format!("t{seed}"), &mut random)
                .with_context(|| format!("seed {seed}"))?;
        }
    }
    Ok(())
}

fn row(id: usize, random: &mut Random) -> String {
    let values = COLUMNS.map(|(.., values)| match random.chance(0.15) {
        true => "NULL".into(),
        false => format!("'{}'", random.pick(&values)),
    });
    let parts = (0..random.below(3)).map(|_| json!({"weight": random.pick(&[0.1, 0.7])}));
    format!("({id}, {}, '{}')", values.join(", "), Value::from_iter(parts))
}

fn sort_by(field: &str, random: &mut Random) -> Value {
    let mut options = json!({"order": random.pick(&["asc", "desc"])});
    let modes = ["min", "max", "sum", "avg", "median"];
    let has_sums = ["reals", "doubles", "longs", "parts.weight"].contains(&field);
    if random.chance(0.8) {
        options["mode"] = random.pick(&modes[..if has_sums { 5 } else { 2 }]).into();
    }
    if random.chance(0.4) {
        options["missing"] = random.pick(&["_first", "1"]).into();
    }
    if field == "parts.weight" {
        options["nested"] = json!({"path": "parts"});
    }
    json!({field: options})
}

fn random_sort(random: &mut Random) -> Vec<Value> {
    let fields = Vec::from_iter(COLUMNS.iter().map(|it| it.0).chain(["parts.weight"]));
    (0..=random.below(2)).map(|_| sort_by(random.pick(&fields), random)).collect()
}

/// What a client sends back after its JSON library has read some values.
fn through_doubles(value: &Value) -> Value {
    match value {
        Value::Array(items) => items.iter().map(through_doubles).collect(),
        Value::Object(members) => members.iter().map(|it| (it.0, through_doubles(it.1))).collect(),
        Value::Number(number) if number.as_str().contains('.') => number.as_f64().into(),
        _ => value.clone(),
    }
}

fn search(http: &Http, index: &str, body: &Value) -> Result<Response> {
    http.post(&format!("/{index}/_search?timeout=2m"), &body.to_string())
}

fn items(list: &Value) -> Vec<Value> {
    list.as_array().cloned().unwrap_or_default()
}

fn all_hits(http: &Http, index: &str, mut body: Value) -> Result<Vec<Value>> {
    body["size"] = ALL.into();
    Ok(items(&search(http, index, &body)?.ok()?["hits"]["hits"]))
}

/// Pages with `search_after`. A refusal is accepted only if its reason has the words of `excuse`.
fn expect_each_hit_once(
    http: &Http,
    index: &str,
    mut body: Value,
    excuse: Option<&str>,
) -> Result<()> {
    let all = all_hits(http, index, body.clone())?;
    let mut rest = &all[..];
    let mut may_be_marked = false;
    loop {
        let response = search(http, index, &body)?;
        if let Some(words) = excuse.filter(|_| response.status != 200) {
            return expect_error(response, 400, words);
        }
        let mut page = items(&response.ok()?["hits"]["hits"]);
        let after = page.last().map(|last| through_doubles(&last["sort"]));
        // A tie at a page's end adds the index's name to the sort values, from that hit on.
        let last = page.len().saturating_sub(1);
        for (place, (hit, expected)) in page.iter_mut().zip(rest).enumerate() {
            let is_tied = rest.get(place + 1).is_some_and(|it| {
                it["sort"] == expected["sort"] && it["_index"] != expected["_index"]
            });
            may_be_marked |= place == last && is_tied;
            let marked = [items(&expected["sort"]), vec![expected["_index"].clone()]].concat();
            if may_be_marked && hit["sort"] == json!(marked) {
                hit["sort"] = expected["sort"].clone();
            }
        }
        ensure!(rest.starts_with(&page) && page.is_empty() == rest.is_empty(), "{index}: {body}");
        let Some(after) = after else { return Ok(()) };
        body["search_after"] = after;
        rest = &rest[page.len()..];
    }
}

#[test]
fn search_after_returns_each_row_once() -> Result<()> {
    for_random_requests(|http, tables, random| {
        let sort = [random_sort(random), vec!["_id".into()]].concat();
        expect_each_hit_once(http, &format!("{tables}_a"), json!({"sort": sort, "size": 5}), None)
    })
}

#[test]
fn search_after_returns_each_row_of_several_indexes_once_or_fails() -> Result<()> {
    for_random_requests(|http, tables, random| {
        let last_keys = random.pick(&[
            json!(["_id"]),
            json!(["_index", "_id"]),
            json!(["_id", {"_index": "desc"}]),
        ]);
        let excuse = (last_keys == json!(["_id"])).then_some("[_index]");
        let sort = [random_sort(random), items(&last_keys)].concat();
        expect_each_hit_once(http, &format!("{tables}_*"), json!({"sort": sort, "size": 7}), excuse)
    })
}

#[test]
fn search_after_returns_each_collapsed_group_once_or_fails() -> Result<()> {
    for_random_requests(|http, tables, random| {
        let (field, sql_type, ..) = random.pick(&COLUMNS);
        let sort = sort_by(field, random);
        let is_by_least = !sql_type.ends_with("[]") || sort[field]["mode"] == "min";
        let excuse = (!is_by_least || sort[field]["missing"] == "1").then_some("[collapse]");
        let body = json!({"collapse": {"field": field}, "sort": sort, "size": 1});
        expect_each_hit_once(http, &format!("{tables}_a"), body, excuse)
    })
}

#[test]
fn a_scroll_whose_replies_are_lost_returns_each_row_once_or_fails() -> Result<()> {
    for_random_requests(|http, tables, random| {
        let index = format!("{tables}_{}", random.pick(&["a", "*"]));
        let body = json!({"sort": random_sort(random), "size": random.pick(&[7, 15])});
        let all = all_hits(http, &index, body.clone())?;
        let path = format!("/{index}/_search?scroll=1h&timeout=2m");
        let mut page = http.post(&path, &body.to_string())?.ok()?;
        let mut seen = Vec::new();
        for number in 0..=all.len() {
            if page["hits"]["hits"] == json!([]) {
                break;
            }
            seen.extend(items(&page["hits"]["hits"]));
            let next = json!({"scroll_id": page["_scroll_id"]}).to_string();
            let fetch = || http.post("/_search/scroll?timeout=2m", &next);
            let mut response = fetch()?;
            if random.chance(0.3) {
                response = fetch()?;
                if number == 0 && response.status != 200 {
                    return expect_error(response, 404, "sent before");
                }
            }
            page = response.ok()?;
        }
        ensure!(seen == all, "{} hits of {} in {index}: {body}", seen.len(), all.len());
        Ok(())
    })
}

#[test]
fn a_composite_returns_each_bucket_once() -> Result<()> {
    for_random_requests(|http, tables, random| {
        let sources = ["x", "y"].map(|name| {
            let field = random.pick(&COLUMNS).0;
            let order = random.pick(&["asc", "desc"]);
            let mut options =
                json!({"field": field, "order": order, "missing_bucket": random.chance(0.5)});
            let (kind, step, length) = match (field, random.chance(0.5)) {
                ("price" | "reals", true) => ("histogram", "interval", "0.01"),
                ("until", true) => ("date_histogram", "calendar_interval", "day"),
                _ => return json!({name: {"terms": options}}),
            };
            options[step] = length.into();
            json!({name: {kind: options}})
        });
        let page = |size: usize, after: &Value| {
            let mut composite = json!({"sources": sources, "size": size});
            if !after.is_null() {
                composite["after"] = after.clone();
            }
            let body = json!({"size": 0, "aggs": {"a": {"composite": composite}}});
            anyhow::Ok(
                search(http, &format!("{tables}_*"), &body)?.ok()?["aggregations"]["a"].take(),
            )
        };
        let all = items(&page(ALL, &Value::Null)?["buckets"]);
        let mut after = Value::Null;
        for expected in all.chunks(3).chain([&[][..]]) {
            let found = page(3, &after)?;
            if items(&found["buckets"]) != expected {
                bail!("after {after}, {} gives {found}", json!(sources));
            }
            after = through_doubles(&found["after_key"]);
        }
        Ok(())
    })
}
