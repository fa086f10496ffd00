//! Pinned snapshots, which OpenSearch calls points in time. The database keeps them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::{Path, State};
use serde::Deserialize;
use serde_json::{Value, json};
use snapdex_protocol::to_database::{MAX_PINS, PinSnapshot};
use snapdex_schema::{ErrorKind, Result};

use super::request::{HandlerResult, HttpRequest};
use crate::node::Node;
use crate::search::{
    Deadline, IndexSelector, MAX_INDEXES, NamedRouting, all_shards, shards_of, too_many_indexes,
};

/// It leaves room for every pin's token, in any layout.
const MAX_UNPIN_BYTES: usize = 64 * MAX_PINS;

/// One id, or a list of them.
#[derive(Deserialize)]
#[serde(untagged)]
pub enum OneOrMany {
    One(String),
    Many(Vec<String>),
}

impl From<OneOrMany> for Vec<String> {
    fn from(ids: OneOrMany) -> Self {
        match ids {
            OneOrMany::One(id) => vec![id],
            OneOrMany::Many(ids) => ids,
        }
    }
}

pub async fn pin(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let deadline = Deadline::after(call.take_duration("timeout")?);
    let keep_alive = call.take_duration("keep_alive")?.ok_or_else(|| {
        ErrorKind::Invalid.because("say how long to keep the snapshot, as in ?keep_alive=30m")
    })?;
    call.take("allow_partial_pit_creation");
    call.expect_no_more()?;

    let indexes = call.selector().of(call.index.as_deref().unwrap_or_default());
    let pin = open_pin(&node, &call, indexes, keep_alive, deadline).await?;
    let NewPin { token, routings } = pin.expect("this selector fails if it finds no index");
    let shards = shards_of(&routings);
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |now| now.as_millis() as u64);
    let reply = json!({"pit_id": token, "_shards": all_shards(shards), "creation_time": now_ms});
    call.reply(reply.to_string())
}

/// A pin, and the indexes that its request's names stand for at its snapshot.
pub struct NewPin {
    pub token: String,
    pub routings: Vec<NamedRouting>,
}

/// Pins a fresh snapshot, unless no index is selected. The pin names the indexes themselves, so that
/// it fails if one of them is dropped, where a pattern or an alias would lose its rows.
///
/// Those names must come from an earlier snapshot. A transaction that commits in between can add an
/// index or move an alias, so they are looked up again at the pin, which is kept only if they agree.
pub async fn open_pin(
    node: &Node,
    call: &HttpRequest,
    indexes: IndexSelector<'_>,
    keep_alive: Duration,
    deadline: Deadline,
) -> Result<Option<NewPin>> {
    loop {
        let routings = node.coordinator.fresh_routings(indexes, deadline).await?;
        match routings.len() {
            0 => return Ok(None),
            1..=MAX_INDEXES => {}
            _ => return Err(too_many_indexes()),
        }
        let names: Vec<_> = routings.iter().map(|(name, _)| name.as_str()).collect();
        let request = PinSnapshot {
            index: names.join(","),
            client: call.client,
            key: call.key_hash,
            keep_alive,
        };
        let token = deadline.database(node.coordinator.database.pin(request)).await?;
        let pin = NewPin { token, routings };
        let agrees = pin.has_selected_indexes(node, indexes, deadline).await;
        if agrees == Ok(true) {
            return Ok(Some(pin));
        }
        abandon_pin(node, pin.token).await;
        agrees?;
        if deadline.has_passed() {
            let reason = "the indexes kept changing while they were being pinned; try again";
            return Err(ErrorKind::Unavailable.because(reason));
        }
    }
}

impl NewPin {
    async fn has_selected_indexes(
        &self,
        node: &Node,
        indexes: IndexSelector<'_>,
        deadline: Deadline,
    ) -> Result<bool> {
        let resolving = node.coordinator.database.resolve(&self.token, None);
        let at = match deadline.database(resolving).await {
            // A pin that has expired already will answer nothing.
            Err(error) if error.kind == ErrorKind::SnapshotClosed => return Ok(true),
            at => at?,
        };
        let pinned = self.routings.iter().map(|(name, it)| (name.as_str(), it.generation));
        let pinned = Vec::from_iter(pinned);
        if indexes.generations(&at)? != pinned {
            return Ok(false);
        }
        // A search with no path reads the pin's names as a list again.
        if (IndexSelector { names: None, ..indexes }).generations(&at) != Ok(pinned) {
            let reason = "an index whose name has a comma or a star can be pinned only by itself";
            return Err(ErrorKind::Invalid.because(reason));
        }
        Ok(true)
    }
}

/// Releases a pin that no client has been told of. If that fails, the pin expires.
pub async fn abandon_pin(node: &Node, token: String) {
    let _ = Deadline::after(None).database(node.coordinator.database.unpin(vec![token])).await;
}

pub async fn unpin(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct UnpinBody {
        pit_id: OneOrMany,
    }

    let deadline = Deadline::after(call.take_duration("timeout")?);
    call.expect_no_more()?;
    let too_many =
        || ErrorKind::Invalid.because(format!("release at most {MAX_PINS} pins at once"));
    if call.body.len() > MAX_UNPIN_BYTES {
        Err(too_many())?;
    }
    let tokens = match serde_json::from_str(&call.body) {
        Ok(UnpinBody { pit_id: OneOrMany::One(token) }) => vec![token],
        Ok(UnpinBody { pit_id: OneOrMany::Many(tokens) }) if !tokens.is_empty() => tokens,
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
