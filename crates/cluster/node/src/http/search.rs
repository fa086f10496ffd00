//! `_search`, `_count` and `_msearch`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use futures::{StreamExt, stream};
use serde_json::{Map, Value, json};
use snapdex_protocol::map::KeyRight;
use snapdex_protocol::to_database::SearchSnapshot;
use snapdex_query::Body;
use snapdex_query::limits::MAX_RESPONSE_BYTES;
use snapdex_schema::{ErrorKind, Result};

use super::request::{HandlerResult, HttpError, HttpRequest, IndexOptions, invalid};
use super::scroll;
use crate::diagnosis::SearchOrigin;
use crate::node::Node;
use crate::search::{AdmittedSearch, Deadline, IndexSelector, Response, all_shards, now_micros};

const MAX_SEARCHES_IN_ONE_CALL: usize = 1000;
const MAX_HEADER_BYTES: usize = 16 << 10;
const MAX_CONCURRENT_SEARCHES: usize = 8;

pub async fn search(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let timeout = call.take_duration("timeout")?;
    let scroll = call.take_duration("scroll")?;
    let body = parse(&node, &call.body, &call.parameters)?;
    let deadline = deadline_of(&body, timeout)?;
    let json = match scroll {
        Some(keep_alive) => {
            Box::pin(scroll::begin(&node, &call, body, keep_alive, deadline)).await?
        }
        None => respond(&node, &call, call.selector(), &body, deadline).await?.json,
    };
    call.reply_by(deadline, json)
}

pub async fn count(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let timeout = call.take_duration("timeout")?;
    let body = Body::parse(&call.body)?.into_count(&call.parameters)?;
    let deadline = deadline_of(&body, timeout)?;
    let answered = respond(&node, &call, call.selector(), &body, deadline).await?;
    let count = answered.total;
    let shards = all_shards(answered.shards);
    call.reply(json!({"count": count, "_shards": shards}).to_string())
}

/// The body is a header line and a body line for each search. Each succeeds or fails by itself,
/// but their timeouts all count from the start of the request.
pub async fn multi_search(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let began = Instant::now();
    let timeout = call.take_duration("timeout")?;
    call.take("max_concurrent_searches");
    let searches = split(&call)?;

    let one = |(mut header, body): (MultiSearchHeader, String)| {
        let node = &node;
        let call = &call;
        async move {
            let searching = async {
                let mut body = parse(node, &body, &call.parameters)?;
                let IndexOptions { ignores_missing, allows_none } =
                    call.index_options.changed_by(&mut header.parameters)?;
                body.set_parameters(&header.parameters)?;
                let deadline = deadline_of(&body, timeout)?.having_spent(began.elapsed());
                let mut indexes = call.selector();
                indexes.names =
                    header.index.as_deref().filter(|it| !it.is_empty()).or(indexes.names);
                indexes.ignores_missing = ignores_missing;
                indexes.allows_none = allows_none;
                respond(node, call, indexes, &body, deadline).await
            };
            match searching.await {
                Ok(Response { json, .. }) => {
                    [&json[..json.len() - 1], r#","status":200}"#].concat()
                }
                Err(error) => HttpError::from(error).to_json(),
            }
        }
    };
    let mut responses = stream::iter(searches).map(one).buffered(MAX_CONCURRENT_SEARCHES);
    let mut answered = Vec::new();
    let mut size_bytes = 0;
    while let Some(response) = responses.next().await {
        size_bytes += response.len() + ",".len();
        if size_bytes > MAX_RESPONSE_BYTES {
            return Err(HttpError::from(ErrorKind::Invalid.because(format!(
                "the responses of this _msearch are over the limit of {MAX_RESPONSE_BYTES} bytes \
                 together; send fewer searches in one request"
            ))));
        }
        answered.push(response);
        // Searches that are refused never wait. The memory budget is checked only at a wait.
        tokio::task::yield_now().await;
    }
    // A string that grew by doubling would hold up to three times its length while it moved.
    let mut json = format!(r#"{{"took":{},"responses":["#, began.elapsed().as_millis());
    json.reserve_exact(size_bytes + "]}".len());
    for (number, response) in answered.into_iter().enumerate() {
        json.push_str(if number == 0 { "" } else { "," });
        json.push_str(&response);
    }
    call.reply(json + "]}")
}

/// The URL's `timeout` wins over the body's.
fn deadline_of(body: &Body, timeout: Option<Duration>) -> Result<Deadline> {
    Ok(Deadline::after(timeout.or(body.timeout()?)))
}

async fn respond(
    node: &Node,
    call: &HttpRequest,
    indexes: IndexSelector<'_>,
    body: &Body,
    deadline: Deadline,
) -> Result<Response> {
    let pit = body.pit()?;
    if pit.as_ref().is_some_and(|pit| pit.keep_alive.is_some()) {
        call.expect_right(KeyRight::Pin)?;
    }
    let searching = || async {
        // A token may be a writer's, and writers are not refused.
        let admitted =
            if pit.is_none() { node.coordinator.admit_early(indexes, body)? } else { None };
        let search = |at| search_selected(node, indexes, body, at, deadline, admitted.as_ref());
        node.coordinator.at_snapshot(pit.as_ref(), deadline, search).await
    };
    node.searches.run_search(SearchOrigin::Http, body, searching).await
}

async fn search_selected(
    node: &Node,
    indexes: IndexSelector<'_>,
    body: &Body,
    at: SearchSnapshot,
    deadline: Deadline,
    admitted: Option<&AdmittedSearch<'_>>,
) -> Result<Response> {
    let generations = Vec::from_iter(indexes.generations(&at)?.into_iter().map(|it| it.1));
    let by_index = (generations.len() > 1).then(|| body.sorted_by_index_of_last_hit()).flatten();
    let body = by_index.as_ref().unwrap_or(body);
    let searches = Vec::from_iter(generations.into_iter().map(|it| (it, body)));
    if searches.is_empty() {
        return Response::merge(body, &[], false, deadline);
    }
    let coordinator = &node.coordinator;
    let now = now_micros();
    if searches.len() > 1 && body.has_search_after() {
        Box::pin(coordinator.expect_no_tied_indexes(indexes, &searches, &at, now, deadline))
            .await?;
    }
    coordinator.search_together(indexes, &searches, at, now, deadline, admitted).await
}

fn parse(node: &Node, text: &str, parameters: &[(String, String)]) -> Result<Body> {
    let mut body = node.coordinator.parse(text)?;
    body.set_parameters(parameters)?;
    Ok(body)
}

/// The line before each search of an `_msearch`.
#[derive(Default)]
struct MultiSearchHeader {
    index: Option<String>,
    parameters: Vec<(String, String)>,
}

fn split(call: &HttpRequest) -> Result<Vec<(MultiSearchHeader, String)>> {
    let lines: Vec<&str> =
        call.body.trim_end().lines().take(2 * MAX_SEARCHES_IN_ONE_CALL + 1).collect();
    let (pairs, odd) = lines.as_chunks::<2>();
    if pairs.is_empty() || !odd.is_empty() || pairs.len() > MAX_SEARCHES_IN_ONE_CALL {
        return Err(ErrorKind::Invalid.because(format!(
            "_msearch takes 1 to {MAX_SEARCHES_IN_ONE_CALL} searches, each as a header line and a \
             body line"
        )));
    }
    if pairs.iter().any(|[_, body]| body.trim().is_empty()) {
        return Err(invalid("a body line of _msearch is empty; to search every row, give {}"));
    }
    pairs
        .iter()
        .map(|&[header, body]| Ok((MultiSearchHeader::parse(header)?, body.into())))
        .collect()
}

impl MultiSearchHeader {
    fn parse(line: &str) -> Result<MultiSearchHeader> {
        if line.len() > MAX_HEADER_BYTES {
            return Err(invalid(format!("a header of _msearch is over {MAX_HEADER_BYTES} bytes")));
        }
        let line = if line.trim().is_empty() { "{}" } else { line };
        let options: Map<String, Value> = serde_json::from_str(line)
            .map_err(|error| invalid(format!("a header of _msearch is malformed: {error}")))?;
        let mut header = MultiSearchHeader::default();
        for (name, value) in options {
            // A list is as in a URL.
            let items = value.as_array().map(|items| items.iter().map(Value::as_str));
            let items: Option<Vec<_>> = items.and_then(Iterator::collect);
            let value = items.map(|items| items.join(",").into()).unwrap_or(value);
            match (name.as_str(), value) {
                ("index", Value::String(index)) => header.index = Some(index),
                ("index", _) => return Err(invalid("[index] must be a name or a list of names")),
                (_, Value::String(text)) => header.parameters.push((name, text)),
                (_, value) => header.parameters.push((name, value.to_string())),
            }
        }
        Ok(header)
    }
}
