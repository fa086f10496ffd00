//! The `profile` of a response. It has OpenSearch's shape, so that typed clients can read it. A leaf
//! searches its shards together, so an element of `shards` is one leaf request.

use std::time::Duration;

use serde_json::{Map, Value, json};
use snapdex_protocol::Network;
use snapdex_search::ExecutionPhase::{Aggregations, Query, Response, Views};

use super::trace::{LeafRequestRecord, SearchTrace, Stage};

/// Adds the member `profile` to the JSON object in `response`.
pub fn append(response: &mut String, trace: &SearchTrace, network: &Network) {
    let stage = |stage: Stage| (stage.name().to_owned(), nanos(trace.spent(stage)).into());
    let shards = trace.leaf_requests.iter().map(|request| leaf_json(request, trace, network));
    let profile = json!({
        "time_in_nanos": nanos(trace.total()),
        "breakdown": Map::from_iter(Stage::ALL.map(stage)),
        "shards": Value::from_iter(shards),
    });
    response.pop();
    response.extend([r#","profile":"#, &profile.to_string(), "}"]);
}

fn leaf_json(request: &LeafRequestRecord, trace: &SearchTrace, network: &Network) -> Value {
    let part =
        |name, reason, time| json!({"name": name, "reason": reason, "time_in_nanos": nanos(time)});
    let parts = match request.timings.zip(request.transit()) {
        Some((timings, transit)) => vec![
            part("catch_up", "waiting for replicas to reach the snapshot", timings.catch_up),
            part("queue", "waiting for a core", timings.queue),
            part("disk", "reading blocks that were not in memory", timings.disk),
            part("views", "finding the versions that the snapshot sees", timings.spent(Views)),
            part("query", "matching, scoring and reading hits", timings.spent(Query)),
            part("aggregations", "aggregating", timings.spent(Aggregations)),
            part("response", "printing and highlighting", timings.spent(Response)),
            part("transit", "between the root and the leaf", transit),
        ],
        None => vec![part("unanswered", "it failed, or another node answered first", request.took)],
    };
    // The generation may be one that a rebuild replaced during the search.
    let index = trace.indexes.iter().find(|(_, generation)| *generation == request.generation);
    let index = index.map_or("", |(name, _)| name);
    let shards = Vec::from_iter(request.shards.iter().map(u16::to_string)).join(",");
    json!({
        "id": format!("[{}][{index}][{shards}]", network.name_of(request.node)),
        "searches": [{"query": [], "rewrite_time": 0, "collector": parts}],
        "aggregations": [],
    })
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}
