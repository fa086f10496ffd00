//! `_analyze`, which shows the tokens of a text.

use std::sync::Arc;

use axum::extract::State;
use snapdex_schema::ErrorKind;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout_at;

use super::request::{HandlerResult, HttpRequest};
use crate::node::Node;
use crate::search::Deadline;

/// An analyser cannot be interrupted, and no budget covers it. So one runs at a time, and keeps its
/// turn until it ends, even if its client has left.
static TURN: Semaphore = Semaphore::const_new(1);

pub async fn analyze(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let deadline = Deadline::after(call.take_duration("timeout")?);
    call.expect_no_more()?;
    let routings = match &call.index {
        Some(index) => {
            node.coordinator.present_routings(call.selector().of(index), deadline).await?
        }
        None => Vec::new(),
    };
    if routings.len() > 1 {
        Err(ErrorKind::Invalid.because("[_analyze] takes one index"))?;
    }
    let busy =
        |_| ErrorKind::Overloaded.because("other [_analyze] requests are running; try again");
    let turn = timeout_at(deadline.instant(), TURN.acquire()).await.map_err(busy)?;
    let body = std::mem::take(&mut call.body);
    let tokens = spawn_blocking(move || {
        let _turn = turn;
        let mapping = routings.first().map(|(_, routing)| &routing.definition.mapping);
        snapdex_query::analyze(&body, mapping).map(|tokens| tokens.to_string())
    });
    call.reply(tokens.await.expect("analysers do not panic")?)
}
