//! Prints a mapping as OpenSearch does.

use serde_json::{Value, json};
use snapdex_schema::{Field, FieldType, IndexDefinition};

/// The value of `mappings` in the response to `GET /{index}/_mapping`.
pub fn mapping_json(definition: &IndexDefinition) -> Value {
    let mapping = &definition.mapping;
    let mut json = match mapping.key.only_column() {
        Some(name) => json!({"_meta": {"key_column": name}}),
        None => {
            let names: Vec<_> = mapping.key.columns.iter().map(|(name, _)| name).collect();
            json!({"_meta": {"key_columns": names}})
        }
    };
    if !mapping.source {
        json["_source"] = json!({"enabled": false});
    }
    if mapping.is_bytewise {
        json["collation"] = "C".into();
    }
    json["properties"] = json!({});
    for (_, field) in mapping.searchable() {
        // The target of a `copy_to` may have no column of its own.
        let column = field.origins.first().map_or("", |it| &mapping.column(it.column).name);
        let is_own =
            field.name.strip_prefix(column).is_some_and(|it| it.is_empty() || it.starts_with('.'));
        let column = if is_own { column } else { field.name.split('.').next().unwrap_or_default() };
        let mut place = &mut json["properties"][column];
        // A multi-field's name goes on from its parent's, which has been printed already.
        if let Some(suffix) = field.name.strip_prefix(column).and_then(|it| it.strip_prefix('.')) {
            place = &mut place["fields"][suffix];
        }
        *place = property(field);
    }
    json
}

fn property(field: &Field) -> Value {
    let mut property = json!({"type": field.kind.name()});
    if let FieldType::ScaledFloat { scaling_factor, .. } = field.kind {
        property["scaling_factor"] = scaling_factor.into();
    }
    super::analysis_options::print(&field.options, &mut property);
    if field.options.is_bytewise {
        property["collation"] = "C".into();
    }
    property
}
