//! Infers a mapping from a table's columns.
//!
//! The result is a body like any other, and it is what the database keeps. So a column that is added
//! later does not enter the index unasked, not even when that is rebuilt.

use serde_json::{Map, Value, json};
use snapdex_schema::{Column, ColumnType, FieldType, Result};

use super::fields::RESERVED_NAMES;
use super::templates::Templates;
use crate::json::read_object;
use crate::options::{member, object};
use crate::source::leads_into;

/// A body for `create_index` that has a mapping.
pub struct InferredBody {
    /// Its text.
    pub body: String,
    /// What the user should know about the choices that were made.
    pub notices: Vec<String>,
}

/// Adds a mapping of all the columns that can be indexed to a body that has no `properties`. A body
/// that has `dynamic_templates`, or `dynamic` set to true, gets the columns that it has not mapped.
pub fn infer_mapping(columns: &[Column], body: &str) -> Result<InferredBody> {
    let mut members = read_object(body)?;
    let mut notices = Vec::new();
    let mappings = members.entry("mappings").or_insert(json!({})).as_object_mut();
    let is_open = |it: &&mut Map<_, _>| {
        !it.contains_key("properties") || it.contains_key("dynamic_templates") || says_dynamic(it)
    };
    let Some(mappings) = mappings.filter(is_open) else {
        return Ok(InferredBody { body: body.to_owned(), notices });
    };
    if says_dynamic(mappings) {
        mappings.shift_remove("dynamic");
    }
    // No type is ever guessed from a value.
    mappings.retain(|name, _| name != "date_detection" && name != "numeric_detection");
    let is_dynamic = !mappings.contains_key("dynamic") || !mappings.contains_key("properties");
    let templates = mappings.shift_remove("dynamic_templates").unwrap_or(json!([]));
    let templates = Templates::read(&templates)?;
    let given = member(mappings, "properties").map(|it| object("properties", it)).transpose()?;
    let mut properties = given.cloned().unwrap_or_default();
    for column in columns.iter().filter(|_| is_dynamic) {
        let name = &column.name;
        for path in templates.named_members(column).filter(|_| column.kind.is_json()) {
            if !is_mapped(&properties, path) {
                properties.insert(path.into(), json!({}));
            }
        }
        if properties.keys().any(|it| it == name || column.kind.is_json() && leads_into(it, name)) {
            continue;
        }
        let Some(property) = property(column, &templates) else {
            notices.push(match column.kind {
                ColumnType::Vector { .. } => format!(
                    "column [{name}] is left out; map it as a knn_vector, with a space_type"
                ),
                _ => format!("column [{name}] cannot be indexed, and is left out"),
            });
            continue;
        };
        if column.kind == ColumnType::WideNumeric && property["type"] == "double" {
            notices.push(format!(
                "column [{name}] has no declared precision of at most 38 digits, so it is indexed as \
                 a double, which may round; to keep it exact, map it as a scaled_float"
            ));
        }
        properties.insert(name.clone(), property);
    }
    for column in columns.iter().filter(|it| it.kind.is_json()) {
        map_members(column, &mut properties, &templates, is_dynamic, &mut notices);
    }
    mappings.insert("properties".into(), properties.into());
    Ok(InferredBody { body: Value::from(members).to_string(), notices })
}

/// Applies the templates to the listed members of a JSON column, and marks it if they fit others too.
fn map_members(
    column: &Column,
    properties: &mut Map<String, Value>,
    templates: &Templates,
    is_dynamic: bool,
    notices: &mut Vec<String>,
) {
    let name = &column.name;
    for (path, property) in properties.iter_mut() {
        if path == name {
            fill_members(path, property, templates);
        } else if leads_into(path, name) {
            fill(path, property, templates);
        }
    }
    if is_dynamic && templates.reach_into(column) {
        let own = properties.entry(name).or_insert(json!({})).as_object_mut();
        let is_object = |it: &&mut Map<_, _>| {
            member(it, "type").is_none_or(|kind| kind == "object" || kind == "nested")
        };
        if let Some(own) = own.filter(is_object) {
            own.entry("dynamic").or_insert(true.into());
        }
    }
    if properties.get(name).and_then(Value::as_object).is_some_and(says_dynamic) {
        notices.push(format!(
            "only the listed members of column [{name}] can be searched; one that is listed as \
             \"{name}.MEMBER\": {{}} takes its type from the templates"
        ));
    }
}

fn fill(path: &str, property: &mut Value, templates: &Templates) {
    if !property.as_object().is_some_and(Map::is_empty) {
        fill_members(path, property, templates);
    } else if let Some(filled) = templates.of_member(path) {
        *property = filled;
    }
}

fn fill_members(path: &str, property: &mut Value, templates: &Templates) {
    let members = property.get_mut("properties").and_then(Value::as_object_mut);
    for (name, member) in members.into_iter().flatten() {
        fill(&format!("{path}.{name}"), member, templates);
    }
}

pub(super) fn says_dynamic(mappings: &Map<String, Value>) -> bool {
    member(mappings, "dynamic").is_some_and(|it| it == true || it == "true")
}

fn is_mapped(properties: &Map<String, Value>, path: &str) -> bool {
    properties.iter().any(|(name, property)| {
        let members = property["properties"].as_object().filter(|_| leads_into(path, name));
        name == path || members.is_some_and(|members| is_mapped(members, &path[name.len() + 1..]))
    })
}

fn property(column: &Column, templates: &Templates) -> Option<Value> {
    let kind = *column.kind.field_types(None).first()?;
    if RESERVED_NAMES.contains(&column.name.as_str()) {
        return None;
    }
    Some(templates.of_column(column, kind).unwrap_or_else(|| match kind {
        // Its members are not known: the rows that show them may be rolled back.
        _ if column.kind.is_json() => json!({"type": "object"}),
        FieldType::Text if column.is_array => json!({"type": "keyword"}),
        // As OpenSearch maps a string that it has not been told about, but no long one is left out.
        FieldType::Text => json!({"type": "text", "fields": {"keyword": {"type": "keyword"}}}),
        kind => json!({"type": kind.name()}),
    }))
}
