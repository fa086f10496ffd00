//! An operator's changes to the roster and to how replicas are moved. None waits for the moves.

use std::sync::Arc;

use axum::extract::{Path, State};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use snapdex_protocol::map::{ClusterMap, DesiredNodeState};
use snapdex_schema::{ErrorKind, Result};
use tokio::time::timeout_at;

use super::request::{HandlerResult, HttpRequest};
use crate::map::{self, ChangeRoster, ask_leader};
use crate::node::Node;
use crate::search::Deadline;

pub async fn drain(
    State(node): State<Arc<Node>>,
    Path(name): Path<String>,
    call: HttpRequest,
) -> HandlerResult {
    assign(&node, name, DesiredNodeState::Draining, call).await
}

pub async fn undrain(
    State(node): State<Arc<Node>>,
    Path(name): Path<String>,
    call: HttpRequest,
) -> HandlerResult {
    assign(&node, name, DesiredNodeState::Serving, call).await
}

pub async fn remove(
    State(node): State<Arc<Node>>,
    Path(name): Path<String>,
    call: HttpRequest,
) -> HandlerResult {
    assign(&node, name, DesiredNodeState::Removing, call).await
}

/// It concerns only this node, which can reach no other until it has been admitted.
pub async fn admit(State(node): State<Arc<Node>>, call: HttpRequest) -> HandlerResult {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct AdmitBody {
        database: Option<String>,
    }

    call.expect_no_more()?;
    let AdmitBody { database } = optional_body(&call)?;
    let was_outside = map::admit(&node.discovery, database.as_deref()).await?;
    call.reply(json!({"node": node.name, "admitted": was_outside}).to_string())
}

/// Shows the settings.
pub async fn settings(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    if !call.body.trim().is_empty() {
        Err(ErrorKind::Invalid.because("a GET changes no settings; use PUT"))?;
    }
    // An empty change is not logged, and gets the settings from the map's leader.
    let nothing = ChangeRoster::Set { replace_after_seconds: None, copy_bytes_per_second: None };
    let map = change(&node, &nothing, &mut call).await?;
    call.reply(json!(map.settings).to_string())
}

/// Shows the settings, after changing any that the body gives.
pub async fn change_settings(
    State(node): State<Arc<Node>>,
    mut call: HttpRequest,
) -> HandlerResult {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct SettingsUpdate {
        replace_after_seconds: Option<u64>,
        copy_bytes_per_second: Option<u64>,
    }

    let SettingsUpdate { replace_after_seconds, copy_bytes_per_second } = optional_body(&call)?;
    let set = ChangeRoster::Set { replace_after_seconds, copy_bytes_per_second };
    let map = change(&node, &set, &mut call).await?;
    call.reply(json!(map.settings).to_string())
}

fn optional_body<T: DeserializeOwned>(call: &HttpRequest) -> Result<T> {
    let body = Some(call.body.trim()).filter(|body| !body.is_empty()).unwrap_or("{}");
    serde_json::from_str(body)
        .map_err(|error| ErrorKind::Invalid.because(format!("the body is not understood: {error}")))
}

async fn assign(
    node: &Node,
    name: String,
    desired_state: DesiredNodeState,
    mut call: HttpRequest,
) -> HandlerResult {
    change(node, &ChangeRoster::Assign(name, desired_state), &mut call).await?;
    call.reply(json!({"acknowledged": true}).to_string())
}

async fn change(
    node: &Node,
    change: &ChangeRoster,
    call: &mut HttpRequest,
) -> Result<Arc<ClusterMap>> {
    let deadline = Deadline::after(call.take_duration("timeout")?);
    call.expect_no_more()?;
    timeout_at(deadline.instant(), ask_leader(&node.discovery, change)).await.map_err(|_| {
        ErrorKind::Unavailable
            .because("the map has no leader; run `snapdex status` to see which nodes are down")
    })?
}
