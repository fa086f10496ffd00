//! The body of `create_index`, checked against the table that it is for.

mod altering;
mod analysis_options;
mod body_json;
mod date_format;
mod exclusions;
mod fields;
mod inference;
mod mapping_json;
mod merging;
mod names;
mod renaming;
mod similarity;
mod templates;
mod vectors;
mod widening;

use serde_json::{Map, Value, json};
use snapdex_schema::{
    Column, ColumnType, Field, FieldType, IndexDefinition, IndexSort, Mapping, PrimaryKey, Result,
};

pub use self::altering::{AlteredBody, alter_body};
pub use self::body_json::body_json;
pub use self::exclusions::expect_known_exclusions;
pub use self::inference::{InferredBody, infer_mapping};
pub use self::mapping_json::mapping_json;
pub use self::merging::{MergedBody, merge_bodies};
pub use self::renaming::rename_column;
pub use self::widening::widen_fields;
use crate::json::read_object;
use crate::limits::{MAX_FIELDS, MAX_KEYS, MAX_SHARDS, MAX_SOURCE_NAMES};
use crate::options::{JsonOptions, count, descending, fits, flag, object, text};

const BODY_MEMBERS: &str = "settings mappings aliases";
const SETTINGS: &str = "number_of_shards number_of_replicas routing_column sort.field sort.order \
    requests.cache.enable index_name";

/// Settings that tune OpenSearch and change no answer.
const IGNORED_SETTINGS: &[&str] = &[
    "codec",
    "knn",
    "knn.advanced.*",
    "knn.algo_param.*",
    "knn.derived_source.enabled",
    "merge.*",
    "queries.cache.enabled",
    "refresh_interval",
    "translog.*",
    "mapping.*.limit",
    "mapping.ignore_malformed",
    "max_result_window",
    "max_ngram_diff",
    "max_shingle_diff",
];

/// Reads OpenSearch's create-index body for a table with these columns.
pub fn parse_definition(
    table: &str,
    key_columns: &[&str],
    columns: &[Column],
    body: &str,
) -> Result<IndexDefinition> {
    let body = read_object(body)?;
    let body = JsonOptions::of_definition("create_index", &body, BODY_MEMBERS)?;
    let mut flat = Map::new();
    if let Some(settings) = body.read("settings", object)? {
        flatten("", settings, &mut flat)?;
    }
    let analysis = analysis_options::take_analysis(&mut flat)?;
    let similarities = similarity::Similarities::take(&mut flat)?;
    let settings = JsonOptions::of_definition("settings", &flat, SETTINGS)?;

    let key = primary_key(key_columns, columns)?;
    let mapping = fields::mapping(key, columns, body.get("mappings").unwrap_or(&json!({})))?;
    let mut mapping = mapping.with_analysis(analysis)?;
    similarities.apply(&mut mapping.fields)?;
    mapping.sort = index_sort(settings, &mapping)?;
    let routing_column = settings.read("routing_column", text)?;
    routing_column.map(|name| column(columns, name)).transpose()?;
    let routing_column = routing_column.filter(|&name| Some(name) != mapping.key.only_column());
    Ok(IndexDefinition {
        name: settings
            .read("index_name", text)?
            .map_or(Ok(table), |name| names::checked("index_name", name))?
            .to_owned(),
        aliases: names::aliases(body)?,
        shards: within(settings, "number_of_shards", 1, MAX_SHARDS, 1)?,
        replicas: replicas(settings)?,
        routing_column: routing_column.map(String::from),
        caches_counts: settings.read("requests.cache.enable", flag)?.unwrap_or(true),
        mapping,
    })
}

fn replicas(settings: JsonOptions) -> Result<u16> {
    within(settings, "number_of_replicas", 0, IndexDefinition::MAX_REPLICAS, 2)
}

fn within(settings: JsonOptions, name: &str, least: u16, most: u16, default: usize) -> Result<u16> {
    let given = settings.read(name, count)?.unwrap_or(default);
    match u16::try_from(given) {
        Ok(given) if (least..=most).contains(&given) => Ok(given),
        _ => refuse!("[{name}] must be from {least} to {most}, not {given}"),
    }
}

/// The body's `settings.index_name`, if it has one.
pub fn index_name_setting(body: &str) -> Result<Option<String>> {
    let mut flat = Map::new();
    if let Some(Value::Object(settings)) = read_object(body)?.get("settings") {
        flatten("", settings, &mut flat)?;
    }
    Ok(flat.get("index_name").and_then(Value::as_str).map(String::from))
}

/// Refuses a definition that [`parse_definition`] cannot have made. The engine relies on these
/// limits, so one that comes from another process is checked again.
pub fn check_definition(definition: &IndexDefinition) -> Result<()> {
    let IndexDefinition { shards, replicas, mapping, .. } = definition;
    if !(1..=MAX_SHARDS).contains(shards) || *replicas > IndexDefinition::MAX_REPLICAS {
        refuse!("an index cannot have {shards} shards with {replicas} replicas each");
    }
    let is_possible =
        |field: &Field| !matches!(field.kind, FieldType::ScaledFloat { scale: 39.., .. });
    if mapping.searchable().count().max(mapping.columns.len()) > MAX_FIELDS
        || mapping.fields.len() > 3 * MAX_FIELDS + 1 + MAX_SOURCE_NAMES
        || !mapping.fields.iter().all(is_possible)
    {
        refuse!("the mapping has too many fields, or a decimal with too many digits");
    }
    let mut origins = mapping.fields.iter().flat_map(|field| &field.origins);
    if origins.any(|origin| origin.column.index() >= mapping.columns.len()) {
        refuse!("a field reads a column that the mapping does not have");
    }
    let can_sort = |key: &IndexSort| mapping.fields.get(key.field.index()).is_some_and(is_sortable);
    if mapping.sort.len() > MAX_KEYS || !mapping.sort.iter().all(can_sort) {
        refuse!("the index cannot be sorted by those fields");
    }
    if !mapping.fields.iter().all(|field| field.options.bm25.is_valid()) {
        refuse!("a field has impossible parameters for BM25");
    }
    fields::check_nested(mapping)?;
    mapping.check_analysis()
}

fn is_sortable(field: &Field) -> bool {
    !field.is_multi_valued
        && !matches!(field.kind, FieldType::Text | FieldType::Source | FieldType::Vector(_))
}

fn primary_key(names: &[&str], columns: &[Column]) -> Result<PrimaryKey> {
    let with_type = |&name: &&str| match column(columns, name)?.key_type() {
        Some(kind) => Ok((name.to_owned(), kind)),
        None => refuse!("the primary key's column [{name}] must be {}", ColumnType::KEY_NAMES),
    };
    Ok(PrimaryKey { columns: names.iter().map(with_type).collect::<Result<_>>()? })
}

/// Gives every setting its dotted name, without `index.`, and drops the ignored ones.
fn flatten(prefix: &str, nested: &Map<String, Value>, flat: &mut Map<String, Value>) -> Result<()> {
    for (name, value) in nested {
        let path = format!("{prefix}{name}");
        let name = path.strip_prefix("index.").unwrap_or(&path);
        if path.len() > 255 {
            refuse!("[settings] does not support [{name}]");
        } else if let Value::Object(inner) = value {
            flatten(&format!("{path}."), inner, flat)?;
        } else if !IGNORED_SETTINGS.iter().any(|ignored| fits(ignored, name))
            && flat.insert(name.to_owned(), value.clone()).is_some()
        {
            refuse!("the setting [{name}] is given twice");
        }
    }
    Ok(())
}

fn index_sort(settings: JsonOptions, mapping: &Mapping) -> Result<Vec<IndexSort>> {
    let names = settings.list("sort.field");
    let orders = settings.list("sort.order");
    if names.len() > MAX_KEYS || (!orders.is_empty() && orders.len() != names.len()) {
        refuse!("[sort.field] takes up to {MAX_KEYS} fields, and [sort.order] an order for each");
    }
    let key = |(place, name)| {
        let name = text("sort.field", name)?;
        let Some(field) = mapping.find(name) else {
            refuse!("[sort.field] [{name}] is not mapped")
        };
        if !is_sortable(mapping.field(field)) {
            refuse!(
                "[sort.field] [{name}] must not be a text field, a vector, an array or a part of a JSON value"
            );
        }
        let order = orders.get(place).map(|order| descending("sort.order", order));
        Ok(IndexSort { field, descending: order.transpose()?.unwrap_or(false) })
    };
    names.iter().enumerate().map(key).collect()
}

fn column<'a>(columns: &'a [Column], name: &str) -> Result<&'a Column> {
    match columns.iter().find(|column| column.name == name) {
        Some(column) if column.kind == ColumnType::Unsupported => {
            refuse!(
                "the column [{name}] cannot be indexed; the types that can are {}",
                ColumnType::NAMES
            )
        }
        Some(column) => Ok(column),
        None => refuse!("the table has no column [{name}]"),
    }
}
