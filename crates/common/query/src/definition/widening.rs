//! Rewrites the body of `create_index` for a table in which columns of numbers have got wider types.

use serde_json::Value;
use snapdex_schema::{Column, Result};

use crate::json::read_object;

/// Each type of field with one that holds all its values. For one type, the narrowest comes first.
const WIDER_TYPES: [(&str, &str); 4] =
    [("short", "integer"), ("short", "long"), ("integer", "long"), ("float", "double")];

/// The body in which each field that is too narrow for its column has the next type that is not. There
/// is none if no field is.
pub fn widen_fields(body: &str, columns: &[Column]) -> Result<Option<String>> {
    let mut body = Value::from(read_object(body)?);
    let mut has_changed = false;
    if let Some(Value::Object(properties)) = body.pointer_mut("/mappings/properties") {
        for column in columns {
            has_changed |= properties.get_mut(&column.name).is_some_and(|it| widen(it, column));
        }
    }
    Ok(has_changed.then(|| body.to_string()))
}

/// Widens a field and its multi-fields, and returns whether any needed that.
fn widen(property: &mut Value, column: &Column) -> bool {
    let fits = |name: &str| column.field_types(None).iter().any(|it| it.name() == name);
    let is_needed =
        |(from, to): &(&str, &str)| property["type"] == *from && !fits(from) && fits(to);
    let wider = WIDER_TYPES.into_iter().find(is_needed);
    if let Some((_, to)) = wider {
        property["type"] = to.into();
    }
    let multi_fields = property.get_mut("fields").and_then(Value::as_object_mut);
    multi_fields
        .into_iter()
        .flatten()
        .fold(wider.is_some(), |any, (_, it)| widen(it, column) || any)
}
