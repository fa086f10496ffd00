//! The body of `create_index`, checked against the table that it is for.
//!
//! A field holds its column's value as it is, so a field type is accepted only where it loses
//! nothing: an index that rounded could not give the database's answer.

use serde_json::{Map, Value, json};
use snapdex_schema::{Field, FieldType, IndexDefinition, IndexSort, KeyType, Mapping, Result};

use crate::json::read_object;
use crate::limits::{MAX_FIELDS, MAX_KEYS, MAX_SHARDS};
use crate::options::{JsonOptions, choice, count, descending, finite, fits, flag, object, text};

/// One column of a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// Its type.
    pub kind: ColumnType,
}

/// The SQL types, as far as an index cares.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ColumnType {
    /// `bigint`.
    BigInt,
    /// `integer`.
    Integer,
    /// `double precision`.
    Double,
    /// `numeric(precision, scale)`.
    Numeric {
        /// Digits in all.
        precision: u8,
        /// Digits after the point.
        scale: u8,
    },
    /// `text`.
    Text,
    /// `boolean`.
    Boolean,
    /// `timestamptz`.
    Timestamptz,
    /// `text[]`.
    TextArray,
    /// A type that cannot be indexed, by name.
    Other(String),
}

const SETTINGS: &str = "number_of_shards number_of_replicas routing_column sort.field sort.order \
    requests.cache.enable";

/// Settings that tune OpenSearch and change no answer.
const IGNORED_SETTINGS: &[&str] =
    &["codec", "merge.*", "queries.cache.enabled", "refresh_interval", "translog.*"];

/// Reads OpenSearch's create-index body for a table with these columns.
pub fn parse_definition(
    table: &str,
    key_column: &str,
    columns: &[Column],
    body: &str,
) -> Result<IndexDefinition> {
    let body = read_object(body)?;
    let body = JsonOptions::of("create_index", &body, "settings mappings")?;
    let mut flat = Map::new();
    if let Some(settings) = body.read("settings", object)? {
        flatten("", settings, &mut flat)?;
    }
    let settings = JsonOptions::of("settings", &flat, SETTINGS)?;

    let mut mapping = mapping(key_column, columns, body.get("mappings").unwrap_or(&json!({})))?;
    mapping.sort = index_sort(settings, &mapping)?;
    let routing_column = settings.read("routing_column", text)?.unwrap_or(key_column);
    column(columns, routing_column)?;
    let within = |name, least: u16, most: u16, default| {
        let given = settings.read(name, count)?.unwrap_or(default);
        match u16::try_from(given) {
            Ok(given) if (least..=most).contains(&given) => Ok(given),
            _ => refuse!("[{name}] must be from {least} to {most}, not {given}"),
        }
    };
    Ok(IndexDefinition {
        name: table.to_owned(),
        shards: within("number_of_shards", 1, MAX_SHARDS, 1)?,
        replicas: within("number_of_replicas", 0, IndexDefinition::MAX_REPLICAS, 2)?,
        routing_column: routing_column.to_owned(),
        caches_counts: settings.read("requests.cache.enable", flag)?.unwrap_or(true),
        mapping,
    })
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
    if mapping.fields.len() > MAX_FIELDS || !mapping.fields.iter().all(is_possible) {
        refuse!("the mapping has too many fields, or a decimal with too many digits");
    }
    let can_sort = |key: &IndexSort| mapping.fields.get(key.field.index()).is_some_and(is_sortable);
    if mapping.sort.len() > MAX_KEYS || !mapping.sort.iter().all(can_sort) {
        refuse!("the index cannot be sorted by those fields");
    }
    Ok(())
}

fn is_sortable(field: &Field) -> bool {
    !matches!(field.kind, FieldType::Text | FieldType::Keyword { array: true })
}

/// The value of `mappings` in the response to `GET /{index}/_mapping`.
pub fn mapping_json(definition: &IndexDefinition) -> Value {
    let mapping = &definition.mapping;
    let mut json = json!({"_meta": {"key_column": mapping.key_column}});
    if !mapping.source {
        json["_source"] = json!({"enabled": false});
    }
    let property = |field: &Field| {
        let mut property = json!({"type": field.kind.name()});
        if let FieldType::ScaledFloat { scaling_factor, .. } = field.kind {
            property["scaling_factor"] = scaling_factor.into();
        }
        (field.name.clone(), property)
    };
    json["properties"] = mapping.fields.iter().map(property).collect();
    json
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

fn mapping(key_column: &str, columns: &[Column], mappings: &Value) -> Result<Mapping> {
    let options = JsonOptions::new("mappings", mappings, "properties _source _meta dynamic")?;
    let key_type = match column(columns, key_column)? {
        ColumnType::BigInt => KeyType::Int,
        ColumnType::Text => KeyType::Text,
        _ => refuse!("the primary key [{key_column}] must be a bigint or a text"),
    };
    options.read("dynamic", |name, value| choice(name, value, &[("strict", ()), ("false", ())]))?;
    let source = match options.get("_source") {
        Some(source) => JsonOptions::new("_source", source, "enabled")?.read("enabled", flag)?,
        None => None,
    };
    let properties = options.read("properties", object)?.into_iter().flatten();
    let fields = properties.map(|(name, property)| field(name, property, columns));
    let fields = fields.collect::<Result<Vec<_>>>()?;
    if fields.len() > MAX_FIELDS {
        refuse!("the mapping has {} fields, and the limit is {MAX_FIELDS}", fields.len());
    }
    Ok(Mapping {
        key_column: key_column.to_owned(),
        key_type,
        fields,
        source: source.unwrap_or(true),
        sort: Vec::new(),
    })
}

fn field(name: &str, property: &Value, columns: &[Column]) -> Result<Field> {
    if matches!(name, "_id" | "_score" | "_doc") {
        refuse!("[{name}] is a reserved name, and cannot be a field");
    }
    let known = "type scaling_factor analyzer index doc_values store eager_global_ordinals";
    let options = JsonOptions::new(name, property, known)?;
    options.only("analyzer", "standard")?;
    options.only("index", "true")?;
    options.only("doc_values", "true")?;
    options.only("store", "false")?;
    let scaling_factor = options.read("scaling_factor", finite)?;
    let wanted = text("type", options.require("type")?)?;
    let possible = field_types(column(columns, name)?, scaling_factor);
    let Some(&kind) = possible.iter().find(|&&kind| kind.name() == wanted) else {
        let names: Vec<_> = possible.into_iter().map(FieldType::name).collect();
        let names = if names.is_empty() { "none".to_owned() } else { names.join(", ") };
        refuse!("the column [{name}] cannot be a [{wanted}] field; its type allows: {names}");
    };
    if scaling_factor.is_some_and(|factor| factor <= 0.0 || wanted != "scaled_float") {
        refuse!("[scaling_factor] of [{name}] must be positive, and is only for a scaled_float");
    }
    Ok(Field { name: name.to_owned(), kind })
}

/// The field types that can hold every value of a column.
fn field_types(column: &ColumnType, scaling_factor: Option<f64>) -> Vec<FieldType> {
    match *column {
        ColumnType::BigInt => vec![FieldType::Long],
        ColumnType::Integer => vec![FieldType::Integer, FieldType::Long],
        ColumnType::Double => vec![FieldType::Double],
        ColumnType::Numeric { precision: ..=38, scale: scale @ ..=38 } => {
            let scaling_factor = scaling_factor.unwrap_or(10_f64.powi(scale.into()));
            vec![FieldType::ScaledFloat { scale, scaling_factor }]
        }
        ColumnType::Text => vec![FieldType::Text, FieldType::Keyword { array: false }],
        ColumnType::TextArray => vec![FieldType::Keyword { array: true }],
        ColumnType::Boolean => vec![FieldType::Boolean],
        ColumnType::Timestamptz => vec![FieldType::Date],
        ColumnType::Numeric { .. } | ColumnType::Other(_) => Vec::new(),
    }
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
            refuse!("[sort.field] [{name}] must not be a text field or an array");
        }
        let order = orders.get(place).map(|order| descending("sort.order", order));
        Ok(IndexSort { field, descending: order.transpose()?.unwrap_or(false) })
    };
    names.iter().enumerate().map(key).collect()
}

fn column<'a>(columns: &'a [Column], name: &str) -> Result<&'a ColumnType> {
    match columns.iter().find(|column| column.name == name) {
        Some(column) => Ok(&column.kind),
        None => refuse!("the table has no column [{name}]"),
    }
}
