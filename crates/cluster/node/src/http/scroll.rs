//! Scrolls. A scroll is a pin that is read page by page with `search_after`.
//!
//! Its id holds the pin's token, the search and the place reached, so any node can serve the next
//! page, and a request that is sent again gets the same page. A client that makes up an id can only
//! ask what it could have asked with the token, at a time of its choosing. A scoped key's filter may
//! depend on the time, so such a key's ids are signed.
//!
//! OpenSearch's ids do not change, so some clients only ever send the first. Such a client wants the
//! third page when it sends that id again, and one whose reply was lost wants the second. Nothing
//! tells them apart, so the first id fetches rows only once. The database remembers that beside the pin.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::json;
use snapdex_protocol::map::{KeyRight, ScopedKey};
use snapdex_protocol::to_database::MAX_PINS;
use snapdex_query::limits::MAX_BODY_BYTES;
use snapdex_query::{Body, PointInTime, ScrollId, ScrollIdKind, parse_duration};
use snapdex_schema::json::{items, member, scalar_text};
use snapdex_schema::{ErrorKind, Result};

use super::pins::{NewPin, OneOrMany, abandon_pin, open_pin};
use super::request::{HandlerResult, HttpRequest, invalid};
use crate::diagnosis::SearchOrigin;
use crate::node::Node;
use crate::search::{Deadline, IndexSelector, Response, malformed_page, now_micros};

/// The id must fit the body of the next request.
const MAX_ID_BYTES: usize = MAX_BODY_BYTES - 1024;

/// The body of a request for a page, or for the end of scrolls.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct ScrollBody {
    scroll_id: Option<OneOrMany>,
    scroll: Option<String>,
}

/// Pins a fresh snapshot, and returns the first page.
pub async fn begin(
    node: &Node,
    call: &HttpRequest,
    mut body: Body,
    keep_alive: Duration,
    deadline: Deadline,
) -> Result<String> {
    call.expect_right(KeyRight::Pin)?;
    let indexes = call.selector();
    let has_own_sort = body.prepare_to_scroll()?;
    let pin = open_pin(node, call, indexes, keep_alive, deadline).await?;
    let Some(NewPin { token, routings }) = pin else {
        return Ok(Response::merge(&body, &[], false, deadline)?.json);
    };
    let mut scroll = ScrollId {
        token: token.clone(),
        body: body.for_later_pages().to_text(),
        has_own_sort,
        now_micros: now_micros(),
        places: routings.into_iter().map(|(name, _)| (name, None)).collect(),
        kind: ScrollIdKind::First,
        signature: None,
    };
    scroll.signature = call.key().map(|key| key.sign(&scroll.origin()));
    let first = page(&mut scroll, node, indexes, &body, None, deadline).await;
    if first.is_err() {
        abandon_pin(node, token).await;
    }
    first
}

pub async fn next_page(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let timeout = call.take_duration("timeout")?;
    let (ids, keep_alive) = take_ids(&mut call)?;
    let [id] = &ids[..] else { Err(invalid("give one [scroll_id]"))? };
    let mut scroll = ScrollId::decode(id)?;
    let is_own =
        |key: &ScopedKey| scroll.signature.is_some_and(|it| key.has_signed(&scroll.origin(), &it));
    if !call.key().is_none_or(is_own) {
        Err(ErrorKind::Forbidden.because("this scroll was not begun with this key"))?;
    }
    let mut body = Body::parse(&scroll.body)?;
    let totals = "rest_total_hits_as_int";
    body.set_parameters(&[(totals.into(), call.take_flag(totals)?.unwrap_or(false).to_string())])?;
    call.expect_no_more()?;
    let deadline = Deadline::after(timeout.or(body.timeout()?));
    let indexes = call.selector();
    let sent_kind = std::mem::replace(&mut scroll.kind, ScrollIdKind::Later);
    let before = scroll.places.clone();
    let json = page(&mut scroll, &node, indexes, &body, keep_alive, deadline).await?;
    // The id is spent last, so that a request whose search has failed can be sent again.
    if matches!(sent_kind, ScrollIdKind::First)
        && scroll.places != before
        && !deadline
            .database(node.coordinator.database.spend_first_scroll_id(&scroll.token))
            .await?
    {
        Err(ErrorKind::SnapshotClosed.because(
            "this scroll's first id has been sent before, or the database has changed its leader \
             since, so a page could be lost or repeated; begin the scroll again, and always send the \
             [_scroll_id] of the latest page",
        ))?;
    }
    call.reply_by(deadline, json)
}

pub async fn clear(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let deadline = Deadline::after(call.take_duration("timeout")?);
    let (ids, _) = take_ids(&mut call)?;
    call.expect_no_more()?;
    if !(1..=MAX_PINS).contains(&ids.len()) || ids == ["_all"] {
        Err(invalid(format!("give the ids of 1 to {MAX_PINS} scrolls; [_all] is not supported")))?;
    }
    let tokens = ids.iter().map(|id| Ok(ScrollId::decode(id)?.token));
    let mut tokens = tokens.collect::<Result<Vec<_>>>()?;
    tokens.sort_unstable();
    tokens.dedup();
    let were_open = deadline.database(node.coordinator.database.unpin(tokens)).await?;
    let freed = were_open.into_iter().filter(|&was_open| was_open).count();
    let status = if freed == 0 { StatusCode::NOT_FOUND } else { StatusCode::OK };
    call.reply_with(status, json!({"succeeded": true, "num_freed": freed}).to_string())
}

/// The ids and the time to keep them, from the body, the parameters or the path.
fn take_ids(call: &mut HttpRequest) -> Result<(Vec<String>, Option<Duration>)> {
    let ScrollBody { scroll_id, scroll } = call.json_body()?;
    let in_url = call.take("scroll_id").or(call.name.take());
    let in_url = in_url.map(|ids| ids.split(',').map(String::from).collect());
    let keep_alive = scroll.or(call.take("scroll")).map(|it| parse_duration(&it)).transpose()?;
    Ok((scroll_id.map(Vec::from).or(in_url).unwrap_or_default(), keep_alive))
}

/// The response with the hits that follow the place reached, and with the id of the next page.
async fn page(
    scroll: &mut ScrollId,
    node: &Node,
    indexes: IndexSelector<'_>,
    body: &Body,
    keep_alive: Option<Duration>,
    deadline: Deadline,
) -> Result<String> {
    let pit = PointInTime { id: scroll.token.clone(), keep_alive };
    let ScrollId { places, now_micros, .. } = &*scroll;
    let search = |at| async move {
        let mut searches = Vec::new();
        for (index, after) in places {
            searches.push((indexes.generation(&at, index)?, body.after(after.as_deref())?));
            // The memory budget is checked only at a wait.
            tokio::task::yield_now().await;
        }
        let searches: Vec<_> = searches.iter().map(|(it, body)| (*it, body)).collect();
        node.coordinator.search_together(indexes, &searches, at, *now_micros, deadline, None).await
    };
    let searching = || node.coordinator.at_snapshot(Some(&pit), deadline, search);
    let response = node.searches.run_search(SearchOrigin::Http, body, searching).await?;
    let pieces = advance(scroll, &response)?;
    let id = scroll.encode();
    if id.len() > MAX_ID_BYTES {
        return Err(invalid(format!(
            "a scroll's id holds its search and its sort values, and would pass the limit of \
                 {MAX_ID_BYTES} bytes; page with [pit] and [search_after]"
        )));
    }
    Ok([&[r#"{"_scroll_id":""#, &id, r#"","#], &pieces[..]].concat().concat())
}

/// Moves past the hits of a response. Returns the pieces of it that follow its opening brace,
/// without the sort values that the client did not ask for.
fn advance<'a>(scroll: &mut ScrollId, response: &'a Response) -> Result<Vec<&'a str>> {
    let json = &response.json;
    let offset = |part: &str| part.as_ptr().addr() - json.as_ptr().addr();
    let mut pieces = Vec::new();
    let mut copied = "{".len();
    for hit in response.hits()? {
        let index = member(hit, "_index").and_then(scalar_text).ok_or_else(malformed_page)?;
        let sort = member(hit, "sort").ok_or_else(malformed_page)?;
        let end = offset(sort) + sort.len();
        let hidden = if scroll.has_own_sort {
            offset(items(sort).last().ok_or_else(malformed_page)?) - ",".len()..end - "]".len()
        } else {
            offset(sort) - r#","sort":"#.len()..end
        };
        pieces.push(&json[copied..hidden.start]);
        copied = hidden.end;
        let place = scroll.places.binary_search_by_key(&&*index, |(name, _)| name);
        scroll.places[place.map_err(|_| malformed_page())?].1 = Some(sort.into());
    }
    pieces.push(&json[copied..]);
    Ok(pieces)
}
