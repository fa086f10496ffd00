//! The endpoints that describe indexes: their mappings, settings, aliases and fields.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use snapdex_protocol::to_database::SearchSnapshot;
use snapdex_query::{check_pattern, fits, mapping_json};
use snapdex_schema::{FieldType, IndexDefinition, Mapping, Result};

use super::pins::OneOrMany;
use super::request::{HandlerResult, HttpRequest, invalid};
use crate::node::Node;
use crate::search::{Deadline, NamedRouting, all_shards, shards_of};

const MAX_FIELDS_BYTES: usize = 64 << 10;
/// These say where and for how long OpenSearch looks for its metadata.
pub const METADATA_PARAMETERS: [&str; 3] = ["local", "master_timeout", "cluster_manager_timeout"];

/// That of `_field_caps`, where some clients name the fields.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CapabilitiesBody {
    fields: Option<OneOrMany>,
}

/// What some indexes can do with one field of one type.
struct Capabilities<'a> {
    indexes: Vec<&'a str>,
    is_searchable: bool,
    is_aggregatable: bool,
}

/// Takes the parameters that all these endpoints have. There must be no others left.
fn take_parameters(call: &mut HttpRequest) -> Result<Deadline> {
    let deadline = Deadline::after(call.take_duration("timeout")?);
    call.ignore(&METADATA_PARAMETERS);
    call.expect_no_more().map(|()| deadline)
}

/// The indexes that a request names.
async fn selected(node: &Node, call: &mut HttpRequest) -> Result<Vec<NamedRouting>> {
    let deadline = take_parameters(call)?;
    node.coordinator.present_routings(call.selector(), deadline).await
}

/// Answers with an object that has a member for each index.
fn describe(
    call: &HttpRequest,
    indexes: &[NamedRouting],
    description: impl Fn(&str, &IndexDefinition) -> Value,
) -> HandlerResult {
    let members = indexes.iter().map(|(name, it)| (name, description(name, &it.definition)));
    call.reply(Value::from_iter(members).to_string())
}

pub async fn index(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let deadline = take_parameters(&mut call)?;
    let at = deadline.database(node.coordinator.database.logged()).await?;
    let indexes = node.coordinator.present_routings(call.selector(), deadline).await?;
    describe(&call, &indexes, |name, it| {
        let aliases = aliases_json(&at, name, "*");
        json!({"aliases": aliases, "mappings": mapping_json(it), "settings": settings_json(name, it)})
    })
}

pub async fn mapping(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let indexes = selected(&node, &mut call).await?;
    describe(&call, &indexes, |_, it| json!({"mappings": mapping_json(it)}))
}

pub async fn settings(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let indexes = selected(&node, &mut call).await?;
    describe(&call, &indexes, |name, it| json!({"settings": settings_json(name, it)}))
}

fn settings_json(name: &str, definition: &IndexDefinition) -> Value {
    json!({"index": {
        "provided_name": name,
        "number_of_shards": definition.shards.to_string(),
        "number_of_replicas": definition.replicas.to_string(),
    }})
}

/// `HEAD /{index}`, which is how clients ask whether an index exists.
pub async fn exists(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let is_missing = selected(&node, &mut call).await?.is_empty();
    call.reply_with(if is_missing { StatusCode::NOT_FOUND } else { StatusCode::OK }, "{}")
}

/// Every search has the commits that came before it, so this has nothing to wait for.
pub async fn refresh(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let shards = shards_of(&selected(&node, &mut call).await?);
    call.reply(json!({"_shards": all_shards(shards)}).to_string())
}

/// With names in the path, it lists only the indexes that have such an alias.
pub async fn aliases(State(node): State<Arc<Node>>, mut call: HttpRequest) -> HandlerResult {
    let names = call.name.clone();
    let patterns = names.as_deref().unwrap_or("*");
    patterns.split(',').try_for_each(check_pattern)?;
    let deadline = take_parameters(&mut call)?;
    let at = deadline.database(node.coordinator.database.logged()).await?;
    let indexes = call.selector().select(&at)?;
    let all = indexes.into_iter().map(|name| (name, aliases_json(&at, name, patterns)));
    let listed = all.filter(|(_, aliases)| names.is_none() || *aliases != json!({}));
    let listed = Value::from_iter(listed.map(|(name, it)| (name, json!({"aliases": it}))));
    if listed == json!({}) && !patterns.contains('*') {
        let error = json!({"error": format!("alias [{patterns}] missing"), "status": 404});
        return call.reply_with(StatusCode::NOT_FOUND, error.to_string());
    }
    call.reply(listed.to_string())
}

fn aliases_json(at: &SearchSnapshot, index: &str, patterns: &str) -> Value {
    let entry = at.indexes.iter().find(|entry| entry.name == index);
    let aliases =
        entry.into_iter().flat_map(|it| &it.aliases).filter(|alias| fits_any(patterns, alias));
    aliases.map(|alias| (alias, json!({}))).collect()
}

fn fits_any(patterns: &str, name: &str) -> bool {
    patterns.split(',').any(|pattern| fits(pattern, name))
}

pub async fn field_capabilities(
    State(node): State<Arc<Node>>,
    mut call: HttpRequest,
) -> HandlerResult {
    let CapabilitiesBody { fields } = call.json_body()?;
    let patterns = call.take("fields").or(fields.map(|it| Vec::from(it).join(",")));
    let Some(patterns) = patterns.filter(|it| it.len() <= MAX_FIELDS_BYTES) else {
        Err(invalid(format!("name the fields in up to {MAX_FIELDS_BYTES} bytes, as in ?fields=*")))?
    };
    patterns.split(',').try_for_each(check_pattern)?;
    let includes_unmapped = call.take_flag("include_unmapped")?.unwrap_or(false);
    let indexes = selected(&node, &mut call).await?;
    let mut fields: BTreeMap<&str, BTreeMap<&str, Capabilities>> = BTreeMap::new();
    for (index, routing) in &indexes {
        for (name, (kind, is_searchable, is_aggregatable)) in
            fields_and_objects(&routing.definition.mapping, &patterns)
        {
            let none = Capabilities { indexes: Vec::new(), is_searchable, is_aggregatable };
            let known = fields.entry(name).or_default().entry(kind).or_insert(none);
            known.indexes.push(index);
            known.is_searchable &= is_searchable;
        }
        tokio::task::yield_now().await;
    }
    let names: Vec<_> = indexes.iter().map(|(name, _)| name.as_str()).collect();
    let fields = fields.into_iter().map(|(field, mut types)| {
        let is_unmapped = |name: &&str| types.values().all(|it| !it.indexes.contains(name));
        let indexes = Vec::from_iter(names.iter().copied().filter(is_unmapped));
        if includes_unmapped && !indexes.is_empty() {
            let nothing = Capabilities { indexes, is_searchable: false, is_aggregatable: false };
            types.insert("unmapped", nothing);
        }
        let each = types.iter().map(|(&kind, it)| (kind, it.to_json(kind, types.len() > 1)));
        (field, Value::from_iter(each))
    });
    call.reply(json!({"indices": names, "fields": Value::from_iter(fields)}).to_string())
}

/// The fields that fit, and the objects that they are in. Each has its type, whether it can be
/// searched, and whether it can be aggregated.
fn fields_and_objects<'a>(
    mapping: &'a Mapping,
    patterns: &str,
) -> BTreeMap<&'a str, (&'static str, bool, bool)> {
    let mut found = BTreeMap::new();
    for (_, field) in mapping.searchable().filter(|(_, it)| fits_any(patterns, &it.name)) {
        let is_text = field.kind == FieldType::Text;
        let is_searchable = !(is_text && field.options.is_unindexed);
        found.insert(field.name.as_str(), (field.kind.name(), is_searchable, !is_text));
        let parents = field.name.match_indices('.').map(|(dot, _)| &field.name[..dot]);
        let objects = parents.filter(|parent| mapping.find(parent).is_none());
        let kind = |object| mapping.find_path(object).map_or("object", |_| "nested");
        found.extend(objects.map(|object| (object, (kind(object), false, false))));
    }
    found
}

impl Capabilities<'_> {
    fn to_json(&self, kind: &str, lists_indexes: bool) -> Value {
        let mut json = json!({
            "type": kind,
            "searchable": self.is_searchable,
            "aggregatable": self.is_aggregatable,
        });
        if lists_indexes {
            json["indices"] = json!(self.indexes);
        }
        json
    }
}
