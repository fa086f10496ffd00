//! Rewrites the body of `create_index` for a table in which a column has been renamed.

use serde_json::{Map, Value};
use snapdex_schema::Result;

use super::fields::SOURCE_OPTIONS;
use crate::json::read_object;
use crate::options::{JsonOptions, list};
use crate::source::{SourceFilter, leads_into, source_patterns};

/// The body in which the column `old` and its fields are called after `new`. `columns` are the names
/// of those that the index has read until now.
pub fn rename_column(body: &str, columns: &[String], old: &str, new: &str) -> Result<String> {
    // Another column's own name may begin with this one's and a dot.
    let is_of_longer_column = |name: &str| {
        let mut longer = columns.iter().filter(|it| it.len() > old.len());
        longer.any(|it| name == it || leads_into(name, it))
    };
    let rename_field = |name: &mut String| {
        if (name == old || leads_into(name, old)) && !is_of_longer_column(name) {
            name.replace_range(..old.len(), new);
        }
    };
    let mut body = Value::from(read_object(body)?);
    if let Some(Value::Object(properties)) = body.pointer_mut("/mappings/properties") {
        if properties.contains_key(new) {
            refuse!("the mapping has a field [{new}] already");
        }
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
    if let Some(Value::Object(source)) = body.pointer_mut("/mappings/_source") {
        rename_in_source(source, columns, [old, new], &rename_field)?;
    }
    Ok(body.to_string())
}

/// Makes the mapping's `_source` show the very columns and members that it did.
fn rename_in_source(
    source: &mut Map<String, Value>,
    columns: &[String],
    [old, new]: [&str; 2],
    rename_field: &impl Fn(&mut String),
) -> Result<()> {
    let former = Vec::from_iter(columns.iter().map(String::as_str));
    let present = Vec::from_iter(former.iter().map(|&it| if it == old { new } else { it }));
    let hidden = hidden_places(source, &former)?;
    visit_strings("", source, &mut |path, name| {
        if path != ".enabled" {
            rename_field(name);
        }
    });
    // A pattern may fit only one of the two names. The hidden columns are then listed instead.
    if hidden_places(source, &present)? != hidden {
        source.shift_remove("includes");
        let given = source.get("excludes").map_or(&[][..], list).iter().filter_map(Value::as_str);
        let members = given.filter(|it| present.iter().any(|column| leads_into(it, column)));
        let excludes = hidden.iter().map(|&place| present[place]).chain(members).collect();
        source.insert("excludes".into(), excludes);
    }
    if hidden_places(source, &present)? != hidden {
        refuse!("the mapping's [_source] would take a column's name for a pattern");
    }
    Ok(())
}

/// The places in `columns` of those that the mapping's `_source` leaves out.
fn hidden_places(source: &Map<String, Value>, columns: &[&str]) -> Result<Vec<usize>> {
    let options = JsonOptions::of_definition("_source", source, SOURCE_OPTIONS)?;
    let patterns = |name| source_patterns(options.list(name));
    let filter = SourceFilter::new(&patterns("includes")?, &patterns("excludes")?);
    Ok((0..columns.len()).filter(|&place| !filter.shows(columns[place])).collect())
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
