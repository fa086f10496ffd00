//! `/_keys`: an operator issues, lists and revokes scoped keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value, json};
use snapdex_protocol::map::{KeyRight, ScopedKey};
use snapdex_query::{check_pattern, iso_8601, key_filter, parse_duration};
use snapdex_schema::{ErrorKind, Result};
use tokio::time::timeout_at;

use super::request::{HandlerResult, HttpRequest, error_json, invalid};
use crate::node::Node;
use crate::scoped_keys::KeyRing;
use crate::search::{Deadline, IndexSelector, SearchedIndex, now_micros};

const MAX_NAME_BYTES: usize = 128;
const MAX_BODY_BYTES: usize = 64 << 10;

/// A member may be left out, but not `null`: a variable that was never set must not widen a key.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyBody {
    indexes: Vec<String>,
    #[serde(default, deserialize_with = "not_null")]
    rights: Option<BTreeSet<KeyRight>>,
    #[serde(default, deserialize_with = "not_null")]
    filter: Option<Map<String, Value>>,
    #[serde(default, deserialize_with = "not_null")]
    expires_in: Option<String>,
}

fn not_null<'a, D: Deserializer<'a>, T: Deserialize<'a>>(from: D) -> Result<Option<T>, D::Error> {
    T::deserialize(from).map(Some)
}

pub async fn issue(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let deadline = take_deadline(&mut call)?;
    if call.body.len() > MAX_BODY_BYTES {
        Err(invalid(format!("a key's description is over the limit of {MAX_BODY_BYTES} bytes")))?;
    }
    let key = call.json_body::<KeyBody>()?.into_key(call.name.take().unwrap_or_default())?;
    check_filter(&node, IndexSelector { key: Some(&key), ..call.selector() }, deadline).await?;
    let mut reply = describe(&key);
    reply["key"] = within(deadline, node.keys.issue(key.into(), now_micros())).await??.into();
    node.keys.store(deadline.instant()).await.map_err(|obstacle| {
        ErrorKind::Unavailable.because(format!(
            "the key is not shown, because the database has not stored it: {obstacle}. Revoke it, \
             and try again once `snapdex status` shows that the database is up"
        ))
    })?;
    tracing::info!("issued the key {}", reply["name"]);
    call.reply(reply.to_string())
}

pub async fn list(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let keys = within(take_deadline(&mut call)?, node.keys.current()).await?;
    let mut keys: Vec<_> = keys.values().filter(|key| !key.has_expired(now_micros())).collect();
    keys.sort_by_key(|key| &key.name);
    call.reply(json!({"keys": Value::from_iter(keys.iter().map(|key| describe(key)))}).to_string())
}

pub async fn revoke(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let name = call.name.take().unwrap_or_default();
    let deadline = take_deadline(&mut call)?;
    let existed = within(deadline, node.keys.revoke(&name)).await??;
    // It waits even if there was no such key, since an earlier attempt may have been cut short.
    let (outlasted, stored) = tokio::join!(
        within(deadline, KeyRing::outlast_leases()),
        node.keys.store(deadline.instant())
    );
    outlasted?;
    stored.map_err(|obstacle| {
        ErrorKind::Unavailable.because(format!(
            "no node accepts a key called [{name}] now, but the database has yet to store that: \
             {obstacle}. Repeat this once it is up"
        ))
    })?;
    if !existed {
        let reason = format!("no key is called [{name}]; `snapdex keys list` lists them");
        let error = error_json("resource_not_found_exception", &reason, 404);
        return call.reply_with(StatusCode::NOT_FOUND, error);
    }
    tracing::info!("revoked the key {name:?}");
    call.reply(json!({"revoked": name}).to_string())
}

impl KeyBody {
    fn into_key(self, name: String) -> Result<ScopedKey> {
        let is_plain = |letter: char| letter.is_alphanumeric() || "-_.:@".contains(letter);
        if name.len() > MAX_NAME_BYTES || !name.chars().all(is_plain) {
            return Err(invalid(format!(
                "a key's name has up to {MAX_NAME_BYTES} bytes of letters, digits and -_.:@"
            )));
        }
        // In a path these would exclude or list indexes. Here they would silently do nothing.
        let is_misleading = |index: &String| index.starts_with('-') || index.contains(',');
        if self.indexes.is_empty() || self.indexes.iter().any(is_misleading) {
            return Err(invalid(
                r#"[indexes] must list names, aliases or patterns one by one, as in ["a", "b-*"], and cannot exclude any"#,
            ));
        }
        self.indexes.iter().try_for_each(|index| check_pattern(index))?;
        let rights = self.rights.unwrap_or([KeyRight::Search].into());
        if rights.is_empty() || self.filter.as_ref().is_some_and(Map::is_empty) {
            return Err(invalid("[rights] and [filter] cannot be empty; leave them out instead"));
        }
        let filter = self.filter.map(Value::from);
        filter.iter().try_for_each(key_filter::expect_no_blanks)?;
        let as_pattern = |index: String| if index == "_all" { "*".into() } else { index };
        let lifetime = self.expires_in.as_deref().map(parse_duration).transpose()?;
        Ok(ScopedKey {
            name,
            indexes: self.indexes.into_iter().map(as_pattern).collect(),
            rights,
            filter: filter.map(|filter| filter.to_string()),
            expires_at_micros: lifetime.map(|it| now_micros() + it.as_micros() as i64),
            signing_secret: rand::random(),
        })
    }
}

/// Tries the filter on the indexes that the key opens now. On a later one that it does not suit, every
/// search fails.
async fn check_filter(node: &Node, indexes: IndexSelector<'_>, deadline: Deadline) -> Result<()> {
    let Some(filter) = indexes.filter()? else { return Ok(()) };
    let coordinator = &node.coordinator;
    for (name, routing) in coordinator.present_routings(indexes, deadline).await? {
        let checking = async {
            let ranged =
                coordinator.check_key_filter(&filter, &routing, now_micros(), deadline).await?;
            if ranged.is_empty() {
                return Ok(());
            }
            let at = deadline.database(coordinator.database.logged()).await?;
            let order = SearchedIndex::among(&at.indexes, routing.generation).text_order;
            ranged.expect_bytewise(&routing.definition.mapping, order)
        };
        checking.await.map_err(|error| match error.kind {
            ErrorKind::Invalid => invalid(format!("[filter] does not suit [{name}]: {error}")),
            _ => error,
        })?;
    }
    Ok(())
}

fn describe(key: &ScopedKey) -> Value {
    json!({
        "name": key.name,
        "indexes": key.indexes,
        "rights": key.rights,
        "filter": key.filter.as_ref().and_then(|filter| filter.parse::<Value>().ok()),
        "expires_at": key.expires_at_micros.map(iso_8601),
    })
}

fn take_deadline(call: &mut HttpRequest) -> Result<Deadline> {
    let deadline = Deadline::after(call.take_duration("timeout")?);
    call.expect_no_more().map(|()| deadline)
}

async fn within<T>(deadline: Deadline, work: impl Future<Output = T>) -> Result<T> {
    timeout_at(deadline.instant(), work).await.map_err(|_| {
        ErrorKind::Unavailable.because(
            "the map's leader did not answer in time, and a change may or may not have been \
             made; run `snapdex status` to see what is down",
        )
    })
}
