//! Reading rows by their keys: `_doc`, `_source` and `_mget`. Each is a search for `ids`, and all the
//! rows of a request come from one fresh snapshot.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use indexmap::IndexMap;
use serde::Deserialize;
use serde_json::{Value, json};
use snapdex_mvcc::Generation;
use snapdex_protocol::to_database::SearchSnapshot;
use snapdex_query::Body;
use snapdex_query::limits::{MAX_RESPONSE_BYTES, MAX_RESULT_WINDOW, response_too_large};
use snapdex_schema::json::{member, scalar_text};
use snapdex_schema::{ErrorKind, Result};

use super::request::{HandlerResult, HttpRequest, error_object, invalid};
use crate::node::Node;
use crate::search::{Deadline, now_micros};

/// These choose a replica or make it catch up, and every answer is from one that has.
const IGNORED_PARAMETERS: [&str; 4] = ["preference", "realtime", "refresh", "routing"];
const SEARCH_PARAMETERS: [&str; 4] =
    ["_source", "_source_includes", "_source_excludes", "stored_fields"];
/// The memory budget is checked only at a wait, so there is one after this many bytes.
const BYTES_PER_WAIT: usize = 1 << 20;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct MultiGetBody {
    docs: Vec<WantedRow>,
    ids: Vec<Value>,
}

/// One item of `docs`.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct WantedRow {
    #[serde(rename = "_index")]
    index: Option<String>,
    #[serde(rename = "_id")]
    id: Value,
    #[serde(rename = "_source")]
    source: Value,
    stored_fields: Value,
    #[serde(rename = "routing")]
    _routing: Value,
    /// Java's REST client sends a negative one, which means any.
    version: Option<i64>,
    #[serde(rename = "version_type")]
    _version_type: Value,
}

/// The JSON text of what a row shows.
struct Hit {
    source: Option<String>,
    fields: Option<String>,
}

/// What is known of one wanted row. It is an error if there is no such index.
#[derive(Clone)]
struct Lookup {
    index: String,
    id: String,
    hit: Result<Option<Arc<Hit>>>,
}

/// The rows that one search finds, each with its place in the request.
struct RowGroup<'a> {
    /// They all have this one's index and options.
    first: &'a WantedRow,
    ids: Vec<(usize, String)>,
}

/// One request for rows.
struct RowReader<'a> {
    node: &'a Node,
    call: &'a HttpRequest,
    parameters: Vec<(String, String)>,
    deadline: Deadline,
}

pub async fn document(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let lookup = RowReader::new(&node, &mut call)?.row_in_path().await?;
    let status = if lookup.hit.clone()?.is_some() { StatusCode::OK } else { StatusCode::NOT_FOUND };
    call.reply_with(status, lookup.to_json())
}

pub async fn source(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let Lookup { index, id, hit } = RowReader::new(&node, &mut call)?.row_in_path().await?;
    if let Some(source) = hit?.as_ref().and_then(|hit| hit.source.as_ref()) {
        return call.reply(source);
    }
    let reason = format!("[{index}] has no [_source] for the id [{id}]");
    let error = error_object("resource_not_found_exception", &reason);
    call.reply_with(StatusCode::NOT_FOUND, json!({"error": error, "status": 404}).to_string())
}

pub async fn multi_get(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let MultiGetBody { mut docs, ids } = call.json_body()?;
    if !(1..=MAX_RESULT_WINDOW).contains(&(docs.len() + ids.len())) {
        Err(invalid(format!("_mget takes 1 to {MAX_RESULT_WINDOW} [docs] or [ids]")))?;
    }
    docs.extend(ids.into_iter().map(|id| WantedRow { id, ..WantedRow::default() }));
    let mut json = String::from(r#"{"docs":["#);
    for (number, lookup) in RowReader::new(&node, &mut call)?.read(&docs).await?.iter().enumerate()
    {
        let waits = json.len() / BYTES_PER_WAIT;
        json.push_str(if number == 0 { "" } else { "," });
        json.push_str(&lookup.to_json());
        if json.len() > MAX_RESPONSE_BYTES {
            Err(response_too_large())?;
        } else if json.len() / BYTES_PER_WAIT > waits {
            tokio::task::yield_now().await;
        }
    }
    call.reply(json + "]}")
}

impl<'a> RowReader<'a> {
    fn new(node: &'a Node, call: &'a mut HttpRequest) -> Result<Self> {
        let deadline = Deadline::after(call.take_duration("timeout")?);
        call.ignore(&IGNORED_PARAMETERS);
        let with_value = |&name: &&str| Some((name.to_owned(), call.take(name)?));
        let parameters = SEARCH_PARAMETERS.iter().filter_map(with_value).collect();
        call.expect_no_more()?;
        Ok(RowReader { node, call, parameters, deadline })
    }

    async fn row_in_path(&self) -> Result<Lookup> {
        let wanted = WantedRow { id: self.call.name.clone().into(), ..WantedRow::default() };
        Ok(self.read(&[wanted]).await?.remove(0))
    }

    /// Looks for each row, and keeps their order.
    async fn read(&self, rows: &[WantedRow]) -> Result<Vec<Lookup>> {
        let mut groups = IndexMap::new();
        for (place, row) in rows.iter().enumerate() {
            let id = match &row.id {
                Value::String(id) => id.clone(),
                Value::Number(id) => id.to_string(),
                _ => return Err(invalid("each [_id] must be a string or a number")),
            };
            if row.version >= Some(0) {
                return Err(invalid("[version] is not supported"));
            }
            let group = groups.entry((&row.index, &row.source, &row.stored_fields));
            group.or_insert(RowGroup { first: row, ids: Vec::new() }).ids.push((place, id));
        }
        let groups = &groups;
        let read_groups = |at| async move {
            let mut lookups = Vec::new();
            for group in groups.values() {
                lookups.extend(self.read_group(group, &at).await?);
                tokio::task::coop::consume_budget().await;
            }
            Ok(lookups)
        };
        let reading = || self.node.coordinator.at_snapshot(None, self.deadline, read_groups);
        let mut lookups = self.node.searches.run_lookup(reading).await?;
        lookups.sort_unstable_by_key(|&(place, _)| place);
        Ok(lookups.into_iter().map(|(_, lookup)| lookup).collect())
    }

    async fn read_group(
        &self,
        group: &RowGroup<'_>,
        at: &SearchSnapshot,
    ) -> Result<Vec<(usize, Lookup)>> {
        let name = group.first.index.as_ref().or(self.call.index.as_ref());
        let name = name.ok_or_else(|| invalid("name an index in the path, or as [_index]"))?;
        let (index, hits) = match self.call.selector().of(name).generations(at).as_deref() {
            Ok(&[(index, generation)]) => {
                (index, self.search(group, generation, at).await?.into_iter().map(Ok).collect())
            }
            Ok(_) => return Err(invalid(format!("[{name}] stands for several indexes; name one"))),
            Err(error) if error.kind == ErrorKind::NoIndex && name.len() <= 255 => {
                (name.as_str(), vec![Err(error.clone()); group.ids.len()])
            }
            Err(error) => return Err(error.clone()),
        };
        let lookup = |((place, id), hit): (&(usize, String), _)| {
            (*place, Lookup { index: index.into(), id: id.clone(), hit })
        };
        Ok(group.ids.iter().zip(hits).map(lookup).collect())
    }

    /// The hit for each of a group's ids.
    async fn search(
        &self,
        group: &RowGroup<'_>,
        generation: Generation,
        at: &SearchSnapshot,
    ) -> Result<Vec<Option<Arc<Hit>>>> {
        let coordinator = &self.node.coordinator;
        let routing = coordinator.routing(generation, self.deadline).await?;
        let mapping = &routing.definition.mapping;
        // A key has several spellings, such as a uuid in capitals, and a hit has the usual one.
        let as_in_hit =
            |(_, id): &(usize, String)| mapping.parse_key(id).map(|it| mapping.key.print(&it));
        let ids: Vec<_> = group.ids.iter().map(as_in_hit).collect();
        let mut search = json!({
            "query": {"ids": {"values": Vec::from_iter(ids.iter().flatten())}},
            "size": ids.len(),
            "_source": group.first.source,
            "stored_fields": group.first.stored_fields,
        });
        search.as_object_mut().expect("it is an object").retain(|_, value| !value.is_null());
        // A row's own options win over the URL's.
        let is_replaced = |name: &str| {
            !search[if name == "stored_fields" { "stored_fields" } else { "_source" }].is_null()
        };
        let parameters = self.parameters.iter().filter(|(name, _)| !is_replaced(name));
        let mut body = Body::parse(&search.to_string())?;
        body.set_parameters(&Vec::from_iter(parameters.cloned()))?;
        let searches = [(generation, &body)];
        let searching = coordinator.search_together(
            self.call.selector(),
            &searches,
            at.clone(),
            now_micros(),
            self.deadline,
            None,
        );
        let response = searching.await?;
        let mut hits = HashMap::new();
        for hit in response.hits()? {
            let id = member(hit, "_id").and_then(scalar_text);
            let id = id.ok_or_else(|| invalid("[stored_fields] cannot be [_none_] here"))?;
            let [source, fields] =
                ["_source", "fields"].map(|name| member(hit, name).map(String::from));
            hits.insert(id.into_owned(), Arc::new(Hit { source, fields }));
        }
        Ok(ids.iter().map(|id| hits.get(id.as_ref()?).cloned()).collect())
    }
}

impl Lookup {
    fn to_json(&self) -> String {
        let names = format!(r#""_index":{},"_id":{}"#, json!(self.index), json!(self.id));
        match &self.hit {
            Ok(Some(hit)) => {
                let member = |name, value: &Option<String>| {
                    value.as_ref().map_or(String::new(), |value| format!(r#","{name}":{value}"#))
                };
                let source = member("_source", &hit.source);
                let fields = member("fields", &hit.fields);
                // Each version of a row is indexed once and never changed.
                let version = r#""_version":1,"_seq_no":0,"_primary_term":1"#;
                format!(r#"{{{names},{version},"found":true{source}{fields}}}"#)
            }
            Ok(None) => format!(r#"{{{names},"found":false}}"#),
            Err(error) => {
                format!(r#"{{{names},"error":{}}}"#, error_object(error.kind.name(), &error.reason))
            }
        }
    }
}
