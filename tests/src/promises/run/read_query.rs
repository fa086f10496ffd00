//! The queries that reads send, and the parsing of their answers.
//!
//! Each query sums every lane, counts the most common zones, and asks for a page of one lane with scores.
//! So one answer depends on every visible row, and needs every round that a search can have.

use serde_json::{Value, json};

use super::raw_pg_client::Reply;
use crate::Response;
use crate::promises::history::{
    HitsPage, NO_SCORE, PartitionChecksum, RandomSearchAnswer, ReadAnswer, ReadQuery, RequestError,
};
use crate::promises::table::{LANES, Row, RowPartition, TITLES, head_key, note};

/// How many hits a search asks for.
pub const HITS: usize = 6;
/// How many zones it asks for.
pub const ZONES_SHOWN: usize = 4;

pub const SELECT: &str =
    "SELECT lane, max(stamp), count(*), sum(id), sum(amount) FROM items GROUP BY lane";
pub const SELECT_ALL: &str = "SELECT id, stamp, amount, zone, title FROM items ORDER BY id";

pub fn search(question: ReadQuery, lane: RowPartition) -> Value {
    let words = json!({"match": {"title": question.words().join(" ")}});
    let mut search = json!({
        "query": words,
        "post_filter": {"term": {"lane": lane}},
        "size": HITS,
        "aggs": {
            "zones": {"terms": {"field": "zone", "size": ZONES_SHOWN}},
            "lanes": {"terms": {"field": "lane", "size": LANES + 1}, "aggs": {
                "head": {"max": {"field": "stamp"}},
                "ids": {"sum": {"field": "id"}},
                "amounts": {"sum": {"field": "amount"}},
            }},
        },
    });
    if question == ReadQuery::Sorted {
        search["query"] = json!({"bool": {"filter": [{"match_all": {}}], "should": [words]}});
        search["sort"] = json!([{"amount": "desc"}]);
        search["track_scores"] = true.into();
    }
    if question == ReadQuery::Heads {
        let keys = Value::from_iter((0..LANES).map(|lane| head_key(lane).to_string()));
        search["query"] = json!({"bool": {"filter": {"ids": {"values": keys}}}});
    }
    search
}

/// The body of a 200, or what the error was.
pub fn body(response: anyhow::Result<Response>) -> Result<Value, RequestError> {
    let response = response.map_err(|_| RequestError::Silence)?;
    let body = response.json().map_err(|_| RequestError::Malformed(response.text.clone()))?;
    if response.status == 200 { Ok(body) } else { Err(error(response.status, &body)) }
}

pub fn error(status: u16, body: &Value) -> RequestError {
    match (body["error"]["type"].as_str(), body["error"]["reason"].as_str()) {
        (Some(kind), Some(reason)) if body["status"] == status => {
            RequestError::Http(status, format!("{kind}: {reason}"))
        }
        _ => RequestError::Malformed(format!("HTTP {status}: {body}")),
    }
}

pub fn searched(response: &Value) -> Result<ReadAnswer, RequestError> {
    parse_search(response).ok_or_else(|| RequestError::Malformed(response.to_string()))
}

/// The answer to an extra search.
pub fn paged(response: &Value) -> Result<HitsPage, RequestError> {
    parse_page(response).ok_or_else(|| RequestError::Malformed(response.to_string()))
}

/// The answer to a report.
pub fn reported(response: &Value) -> Result<RandomSearchAnswer, RequestError> {
    let aggregations = response.get("aggregations").map_or("{}".into(), Value::to_string);
    Ok(RandomSearchAnswer { page: paged(response)?, aggregations })
}

pub fn selected(reply: &Reply) -> Result<ReadAnswer, RequestError> {
    let lanes = reply.rows.iter().map(|row| {
        let numbers: Vec<u64> = row.iter().map(|text| text.parse().ok()).collect::<Option<_>>()?;
        let [lane, head, rows, ids, amounts] = numbers.try_into().ok()?;
        Some((lane, PartitionChecksum { head, rows, ids, amounts }))
    });
    let lanes = lanes.collect::<Option<_>>();
    Ok(ReadAnswer {
        lanes: lanes.ok_or(RequestError::Malformed(format!("{:?}", reply.rows)))?,
        page: None,
    })
}

pub fn selected_row(columns: &[String]) -> Option<Row> {
    let [id, stamp, amount, zone, title] = columns else { return None };
    let numbers = [id.parse().ok()?, stamp.parse().ok()?, amount.parse().ok()?];
    row(numbers, Some(zone.as_str()).filter(|zone| !zone.is_empty()), title)
}

fn parse_search(response: &Value) -> Option<ReadAnswer> {
    let lane = |bucket: &Value| {
        let [head, ids, amounts] = ["head", "ids", "amounts"].map(|it| whole(&bucket[it]["value"]));
        let rows = whole(&bucket["doc_count"])?;
        Some((
            whole(&bucket["key"])?,
            PartitionChecksum { head: head?, rows, ids: ids?, amounts: amounts? },
        ))
    };
    let lanes = each(&response["aggregations"]["lanes"]["buckets"], lane)?;
    Some(ReadAnswer { lanes, page: Some(parse_page(response)?) })
}

/// A facet that is not given is empty.
fn parse_page(response: &Value) -> Option<HitsPage> {
    let none = json!({"buckets": [], "sum_other_doc_count": 0, "doc_count_error_upper_bound": 0});
    let hits = &response["hits"];
    let zones = response["aggregations"].get("zones").unwrap_or(&none);
    let whole_answer = response["timed_out"] == false
        && response["_shards"]["failed"] == 0
        && hits["total"]["relation"] == "eq"
        && zones["doc_count_error_upper_bound"] == 0;
    let hit = |hit: &Value| {
        let source = &hit["_source"];
        let [id, stamp, amount] = ["id", "stamp", "amount"].map(|name| whole(&source[name]));
        let row = row([id?, stamp?, amount?], source["zone"].as_str(), source["title"].as_str()?)?;
        let score = hit["_score"].as_f64().unwrap_or(NO_SCORE);
        (hit["_id"].as_str()?.parse() == Ok(row.id)).then_some((row, score))
    };
    let zone = |it: &Value| Some((it["key"].as_str()?.to_string(), whole(&it["doc_count"])?));
    let notes = hits["hits"].as_array()?.iter().filter_map(|hit| hit["_source"].get("note"));
    let notes: Vec<_> = notes.map(|it| (*it == note()).then_some(())).collect::<Option<_>>()?;
    let page = HitsPage {
        total: whole(&hits["total"]["value"])?,
        hits: each(&hits["hits"], hit)?,
        notes: notes.len(),
        zones: each(&zones["buckets"], zone)?,
        other_zones: whole(&zones["sum_other_doc_count"])?,
    };
    whole_answer.then_some(page)
}

fn row([id, stamp, amount]: [u64; 3], zone: Option<&str>, title: &str) -> Option<Row> {
    let zone = zone.map(|zone| zone.trim_start_matches('z').parse()).transpose().ok()?;
    let title = TITLES.iter().position(|known| *known == title)? as u8;
    Some(Row { id, stamp, amount, zone, title })
}

fn each<T, C: FromIterator<T>>(array: &Value, parse: impl Fn(&Value) -> Option<T>) -> Option<C> {
    array.as_array()?.iter().map(parse).collect()
}

/// A whole number, which a metric may print with `.0`.
fn whole(number: &Value) -> Option<u64> {
    let text = number.as_number()?.to_string();
    text.strip_suffix(".0").unwrap_or(&text).parse().ok()
}
