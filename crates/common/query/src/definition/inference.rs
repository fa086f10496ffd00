//! Infers a mapping from a table's columns.
//!
//! The result is a body like any other, and it is what the database keeps. So a column that is added
//! later does not enter the index unasked, not even when that is rebuilt.

use serde_json::{Map, Value, json};
use snapdex_schema::{Column, ColumnType, FieldType, Result};

use super::fields::RESERVED_NAMES;
use crate::json::read_object;

/// A body for `create_index` that has a mapping.
pub struct InferredBody {
    /// Its text.
    pub body: String,
    /// What the user should know about the choices that were made.
    pub notices: Vec<String>,
}

/// Adds a mapping of all the columns that can be indexed to a body that has no `properties`.
pub fn infer_mapping(columns: &[Column], body: &str) -> Result<InferredBody> {
    let mut members = read_object(body)?;
    let mut notices = Vec::new();
    let mappings = members.entry("mappings").or_insert(json!({})).as_object_mut();
    let Some(mappings) = mappings.filter(|it| !it.contains_key("properties")) else {
        return Ok(InferredBody { body: body.to_owned(), notices });
    };
    let mut properties = Map::new();
    for column in columns {
        let name = &column.name;
        let Some(property) = property(column) else {
            notices.push(format!("column [{name}] cannot be indexed, and is left out"));
            continue;
        };
        if column.kind == ColumnType::WideNumeric {
            notices.push(format!(
                "column [{name}] has no declared precision of at most 38 digits, so it is indexed as \
                 a double, which may round; to keep it exact, map it as a scaled_float"
            ));
        }
        properties.insert(name.clone(), property);
    }
    mappings.insert("properties".into(), properties.into());
    Ok(InferredBody { body: Value::from(members).to_string(), notices })
}

fn property(column: &Column) -> Option<Value> {
    let kind = *column.kind.field_types(None).first()?;
    Some(match kind {
        _ if RESERVED_NAMES.contains(&column.name.as_str()) => return None,
        // Its members are not known: the rows that show them may be rolled back.
        _ if column.kind.is_json() => json!({"type": "object"}),
        FieldType::Text if column.is_array => json!({"type": "keyword"}),
        // As OpenSearch maps a string that it has not been told about.
        FieldType::Text => {
            json!({"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}})
        }
        kind => json!({"type": kind.name()}),
    })
}
