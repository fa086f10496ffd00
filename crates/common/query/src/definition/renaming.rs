//! Rewrites the body of `create_index` for a table in which a column has been renamed.

use serde_json::{Map, Value};
use snapdex_schema::{Mapping, Result};

use crate::json::read_object;
use crate::source::leads_into;

/// The body in which the fields of the column `old` are called after `new`. `mapping` is what the
/// body meant until now.
pub fn rename_column(body: &str, mapping: &Mapping, old: &str, new: &str) -> Result<String> {
    // Another column's own name may begin with this one's and a dot.
    let is_of_longer_column = |name: &str| {
        let mut longer = mapping.columns.iter().filter(|it| it.name.len() > old.len());
        longer.any(|it| name == it.name || leads_into(name, &it.name))
    };
    let rename_field = |name: &mut String| {
        if (name == old || leads_into(name, old)) && !is_of_longer_column(name) {
            name.replace_range(..old.len(), new);
        }
    };
    let mut body = Value::from(read_object(body)?);
    if let Some(Value::Object(properties)) = body.pointer_mut("/mappings/properties") {
        for (mut name, property) in std::mem::take(properties) {
            rename_field(&mut name);
            if properties.insert(name.clone(), property).is_some() {
                refuse!("the mapping has a field [{name}] already");
            }
        }
        visit_strings("", properties, &mut |path, name| {
            if path.ends_with(".copy_to") {
                rename_field(name);
            }
        });
    }
    if let Some(Value::Object(settings)) = body.get_mut("settings") {
        visit_strings("", settings, &mut |path, name| match path.trim_start_matches(".index") {
            ".sort.field" => rename_field(name),
            ".routing_column" if name == old => *name = new.into(),
            _ => {}
        });
    }
    Ok(body.to_string())
}

/// Calls `visit` with each string that is a member or in a member's list, and that member's path.
fn visit_strings(
    path: &str,
    members: &mut Map<String, Value>,
    visit: &mut impl FnMut(&str, &mut String),
) {
    for (name, member) in members {
        let path = format!("{path}.{name}");
        let values = match member {
            Value::Array(values) => values.as_mut_slice(),
            value => std::slice::from_mut(value),
        };
        for value in values {
            match value {
                Value::String(text) => visit(&path, text),
                Value::Object(inner) => visit_strings(&path, inner, visit),
                _ => {}
            }
        }
    }
}
