//! `fields`, `docvalue_fields`, `stored_fields` and `version`.

use std::collections::BTreeMap;

use serde_json::Value;
use snapdex_schema::{Field, FieldId, FieldType, Mapping, Origin, Result};

use super::clauses::field_options;
use super::field::ParseContext;
use crate::limits::MAX_SOURCE_NAMES;
use crate::options::{JsonOptions, fits, text};
use crate::source::leads_into;
use crate::{HitField, Request};

/// The options that [`add_to`] reads.
pub const OPTIONS: &str = "fields docvalue_fields stored_fields version seq_no_primary_term";

/// A list of fields to show.
#[derive(Clone, Copy, PartialEq)]
enum FieldList {
    Stored,
    DocValues,
    FromSource,
}

/// Of several lists that name one field, the last counts.
const LISTS: [(&str, FieldList); 3] = [
    ("stored_fields", FieldList::Stored),
    ("docvalue_fields", FieldList::DocValues),
    ("fields", FieldList::FromSource),
];

/// Applies these options to a request whose `_source` has been read.
pub fn add_to(request: &mut Request, context: &ParseContext, options: JsonOptions) -> Result<()> {
    if options.flag("version")? {
        request.hit_members.versions.push(("_version", 1));
    }
    if options.flag("seq_no_primary_term")? {
        request.hit_members.versions.extend([("_seq_no", 0), ("_primary_term", 1)]);
    }
    if options.get("stored_fields").is_some() {
        leave_out_unless_listed(request, options)?;
    }
    // A child's values are listed in its row's.
    if context.mapping.source && context.scope.get().is_none() && !request.hit_members.omits_id {
        request.hit_members.ignored = context.mapping.ignored_field();
    }
    let mut fields = BTreeMap::new();
    for (owner, list) in LISTS {
        let items = options.list(owner);
        if items.len() > MAX_SOURCE_NAMES {
            refuse!("[{owner}] has {} names, and the limit is {MAX_SOURCE_NAMES}", items.len());
        }
        for item in items {
            let item = field_options(item, "field");
            let item = JsonOptions::new(owner, &item, "field format?")?;
            match text(owner, item.require("field")?)? {
                "_id" => request.hit_members.has_id_field |= list == FieldList::DocValues,
                // A hit has these elsewhere.
                "_index" | "_score" | "_source" | "_none_" => {}
                name if context.is_ignored_list(name) => {}
                pattern => fields.extend(fitting(context, pattern, list, item)?),
            }
        }
    }
    fields.keys().for_each(|&id| request.fetch(context.mapping, id));
    request.hit_members.fields = fields.into_values().collect();
    Ok(())
}

/// With `stored_fields`, a hit has `_source` only if it is asked for. `_none_` also drops `_id`.
fn leave_out_unless_listed(request: &mut Request, options: JsonOptions) -> Result<()> {
    let stored = options.list("stored_fields");
    let lists = |name: &str| stored.iter().any(|it| it == name);
    if options.get("_source").is_none() && !lists("_source") {
        request.source = None;
    }
    request.hit_members.omits_id = lists("_none_");
    let shows_more = stored.len() > 1 || !options.list("fields").is_empty();
    if lists("_none_") && (shows_more || request.source.is_some()) {
        refuse!("[stored_fields] cannot be [_none_] beside other names, [_source] or [fields]");
    }
    Ok(())
}

/// The fields that one item of a list stands for.
fn fitting(
    context: &ParseContext,
    pattern: &str,
    list: FieldList,
    item: JsonOptions,
) -> Result<Vec<(FieldId, HitField)>> {
    let has_format = item.get("format").is_some_and(|it: &Value| it != "use_field_mapping");
    let mut fields = Vec::new();
    // A row's `_source` has the values of all its children.
    let ids = match list == FieldList::FromSource && context.scope.get().is_none() {
        true => context.fitting_in_any_scope(pattern)?,
        false => context.fitting(pattern)?,
    };
    for id in ids {
        let mapped = context.mapping.field(id);
        let field = context.within(mapped.scope, || match has_format {
            true => context.formatted(&mapped.name, item),
            false => context.field(&mapped.name),
        })?;
        match list {
            FieldList::Stored if !mapped.options.is_stored => continue,
            _ if matches!(field.kind, FieldType::Vector(_)) => {
                field.must_be(pattern.contains('*'), "fields")?;
                continue;
            }
            FieldList::DocValues if field.kind == FieldType::Text => {
                field.must_be(pattern.contains('*'), "docvalue_fields")?;
                continue;
            }
            FieldList::FromSource if is_only_a_copy(context.mapping, mapped) => {
                continue;
            }
            _ if is_readable(context.mapping, id) => {}
            _ if pattern.contains('*') => continue,
            _ => {
                refuse!(
                    "[{}] cannot be shown, since the mapping keeps it out of [_source]",
                    field.name
                )
            }
        }
        let format = field.format.filter(|_| field.kind != FieldType::Boolean);
        fields.push((id, HitField { id, is_sorted: list == FieldList::DocValues, format }));
    }
    Ok(fields)
}

/// Whether the field has no column of its own, and gets its values from `copy_to`.
fn is_only_a_copy(mapping: &Mapping, field: &Field) -> bool {
    let mut columns = field.origins.iter().map(|origin| &mapping.column(origin.column).name);
    !columns.any(|column| field.name == *column || leads_into(&field.name, column))
}

/// Whether the index keeps each column that the field reads, and may show it in a hit.
pub fn is_readable(mapping: &Mapping, id: FieldId) -> bool {
    let keeps = |field| mapping.field(field).kind != FieldType::Text || mapping.stores_text(field);
    let is_kept = |Origin { column, path }: &Origin| {
        let hides = |pattern: &str| {
            let place = [&mapping.column(*column).name, ".", path].concat();
            let place = place.trim_end_matches('.');
            fits(pattern, place)
                || fits(&format!("{pattern}.*"), place)
                || leads_into(pattern, place)
        };
        mapping.source_field(*column).is_some_and(keeps)
            && !mapping.hidden_columns.contains(column)
            && !mapping.hidden_members().any(hides)
    };
    mapping.field(id).origins.iter().all(is_kept)
}
