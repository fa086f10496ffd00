//! Pinned snapshots, which OpenSearch calls points in time. The database keeps them.

use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::{Path, State};
use serde::Deserialize;
use serde_json::{Value, json};
use snapdex_protocol::to_database::{MAX_PINS, PinSnapshot};
use snapdex_schema::ErrorKind;

use super::request::{HandlerResult, HttpRequest, all_shards};
use crate::node::Node;
use crate::search::Deadline;

/// It leaves room for every pin's token, in any layout.
const MAX_UNPIN_BYTES: usize = 64 * MAX_PINS;

pub async fn pin(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let deadline = Deadline::after(call.take_duration("timeout")?);
    let keep_alive = call.take_duration("keep_alive")?.ok_or_else(|| {
        ErrorKind::Invalid.because("say how long to keep the snapshot, as in ?keep_alive=30m")
    })?;
    call.take("allow_partial_pit_creation");
    call.expect_no_more()?;

    let index = call.index.clone().unwrap_or_default();
    let shards = node.coordinator.present_routing(&index, deadline).await?.definition.shards;
    let request = PinSnapshot { index, client: call.client, keep_alive };
    let token = deadline.database(node.coordinator.database.pin(request)).await?;
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |now| now.as_millis() as u64);
    let reply = json!({"pit_id": token, "_shards": all_shards(shards), "creation_time": now_ms});
    call.reply(reply.to_string())
}

pub async fn unpin(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct UnpinBody {
        pit_id: PitIds,
    }
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum PitIds {
        One(String),
        Many(Vec<String>),
    }

    let deadline = Deadline::after(call.take_duration("timeout")?);
    call.expect_no_more()?;
    let too_many =
        || ErrorKind::Invalid.because(format!("release at most {MAX_PINS} pins at once"));
    if call.body.len() > MAX_UNPIN_BYTES {
        Err(too_many())?;
    }
    let tokens = match serde_json::from_str(&call.body) {
        Ok(UnpinBody { pit_id: PitIds::One(token) }) => vec![token],
        Ok(UnpinBody { pit_id: PitIds::Many(tokens) }) if !tokens.is_empty() => tokens,
        _ => Err(ErrorKind::Invalid.because(r#"the body must be {"pit_id": ["TOKEN", ...]}"#))?,
    };
    if tokens.len() > MAX_PINS {
        Err(too_many())?;
    }
    let were_open = deadline.database(node.coordinator.database.unpin(tokens.clone())).await?;
    if !were_open.contains(&true) {
        Err(ErrorKind::SnapshotClosed.because("no such pin: it has been released, or has expired"))?;
    }
    let pit = |(token, open)| json!({"successful": open, "pit_id": token});
    let pits: Vec<Value> = tokens.iter().zip(were_open).map(pit).collect();
    call.reply(json!({"pits": pits}).to_string())
}

pub async fn list(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let deadline = Deadline::after(call.take_duration("timeout")?);
    call.expect_no_more()?;
    let pins = deadline.database(node.coordinator.database.list_pins()).await?;
    call.reply(json!({"pins": pins}).to_string())
}

pub async fn release(
    State(node): State<Arc<Node>>,
    Path(id): Path<String>,
    mut call: HttpRequest,
) -> HandlerResult {
    let deadline = Deadline::after(call.take_duration("timeout")?);
    call.expect_no_more()?;
    let id = id.parse().map_err(|_| {
        ErrorKind::Invalid.because("a pin's id is a number, as `snapdex pins` lists it")
    })?;
    if !deadline.database(node.coordinator.database.release_pin(id)).await? {
        Err(ErrorKind::SnapshotClosed.because(format!("no pin with id {id} is open")))?;
    }
    call.reply(json!({"released": id}).to_string())
}
