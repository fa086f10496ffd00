//! Prints a mapping as OpenSearch does.

use serde_json::{Value, json};
use snapdex_schema::joins::Expression;
use snapdex_schema::{ColumnId, Field, FieldType, IndexDefinition, Mapping, Nested, Origin};

use crate::source::leads_into;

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
    if let Some(joins) = &mapping.joins {
        let columns = mapping.columns.iter().zip(&joins.columns);
        let gathered = columns.filter(|(_, it)| !matches!(it, Expression::Value(_)));
        json["_meta"]["gathered_columns"] = gathered.map(|(it, _)| it.name.as_str()).collect();
    }
    if !mapping.source {
        json["_source"] = json!({"enabled": false});
    }
    let columns = mapping.hidden_columns.iter().map(|&id| mapping.column(id).name.as_str());
    let hidden = Vec::from_iter(columns.chain(mapping.hidden_members()));
    if !hidden.is_empty() {
        json["_source"]["excludes"] = hidden.into();
    }
    if mapping.is_bytewise {
        json["collation"] = "C".into();
    }
    // A column that no field reads is a JSON value that is only in `_source`.
    let columns =
        mapping.columns.iter().map(|column| (column.name.clone(), json!({"type": "object"})));
    json["properties"] = columns.collect();
    for Nested { name, origin } in &mapping.nested {
        *place_of(&mut json, mapping, name, Some(origin)) = json!({"type": "nested"});
    }
    for (id, field) in mapping.searchable().filter(|(_, field)| field.options.shingle_size < 2) {
        let place = place_of(&mut json, mapping, &field.name, field.origins.first());
        *place = property(field);
        if field.options.shingle_size == 1 {
            place["type"] = super::fields::AS_YOU_TYPE.into();
            place["max_shingle_size"] = (1 + mapping.shingle_fields(id).count()).into();
        }
    }
    for name in &mapping.dynamic_objects {
        let column = mapping
            .columns
            .iter()
            .position(|it| it.kind.is_json() && (it.name == *name || leads_into(name, &it.name)));
        let origin = column.map(|place| Origin::of(ColumnId(place as u16)));
        place_of(&mut json, mapping, name, origin.as_ref())["dynamic"] = "true".into();
    }
    let properties = json["properties"].as_object().into_iter().flat_map(|it| it.keys());
    let copies = properties.filter(|&name| mapping.columns.iter().all(|it| it.name != *name));
    let copies = Vec::from_iter(copies.cloned());
    if !copies.is_empty() {
        json["_meta"]["fields_without_column"] = copies.into();
    }
    json
}

/// The member of `json` that describes a field or a nested path.
fn place_of<'a>(
    json: &'a mut Value,
    mapping: &Mapping,
    name: &str,
    origin: Option<&Origin>,
) -> &'a mut Value {
    // A column's name may have dots, and the target of a `copy_to` may have no column.
    let column = origin.map(|it| mapping.column(it.column).name.as_str());
    let own = column.filter(|&it| name == it || leads_into(name, it));
    let first = own.or(name.split('.').next()).unwrap_or_default();
    let mut place = &mut json["properties"][first];
    for part in name[first.len()..].split('.').skip(1) {
        if place.get("type").is_some_and(|it| it == "object") {
            place.as_object_mut().map(|members| members.shift_remove("type"));
        }
        // A multi-field comes after its parent, which therefore has its type by now.
        let members = if place.get("type").is_some_and(|it| it != "nested") {
            "fields"
        } else {
            "properties"
        };
        place = &mut place[members][part];
    }
    place
}

fn property(field: &Field) -> Value {
    let mut property = json!({"type": field.kind.name()});
    if let FieldType::ScaledFloat { scaling_factor, .. } = field.kind {
        property["scaling_factor"] = scaling_factor.into();
    }
    if let FieldType::Vector(kind) = field.kind {
        property["dimension"] = kind.dimension.into();
        property["space_type"] = kind.space.name().into();
    }
    super::analysis_options::print(&field.options, &mut property);
    if field.options.is_stored {
        property["store"] = true.into();
    }
    if field.options.is_bytewise {
        property["collation"] = "C".into();
    }
    property
}
