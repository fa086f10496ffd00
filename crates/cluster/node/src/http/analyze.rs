//! `_analyze`, which shows the tokens of a text.

use std::sync::Arc;

use axum::extract::State;

use super::request::{HandlerResult, HttpRequest};
use crate::node::Node;
use crate::search::Deadline;

pub async fn analyze(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let deadline = Deadline::after(call.take_duration("timeout")?);
    call.expect_no_more()?;
    let routing = match &call.index {
        Some(index) => Some(node.coordinator.present_routing(index, deadline).await?),
        None => None,
    };
    let mapping = routing.as_ref().map(|routing| &routing.definition.mapping);
    call.reply(snapdex_query::analyze(&call.body, mapping)?.to_string())
}
