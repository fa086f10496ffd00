//! The order of hits, and what each one shows.

use std::sync::Arc;

use serde_json::{Value, json};
use snapdex_schema::{ColumnId, FieldType, NestedId, Result};

use super::clauses::field_options;
use super::field::{ParseContext, ResolvedField};
use super::{geo, keyword_order, nested, query};
use crate::limits::MAX_KEYS;
use crate::options::{JsonOptions, array, choice, descending, list, text};
use crate::source::{SourceColumn, SourceFilter, leads_into, source_patterns};
use crate::{NestedSort, Nulls, Query, Scalar, SortBy, SortKey, SortMode};

/// `sort` and `search_after`.
pub struct ParsedSort {
    pub keys: Vec<SortKey>,
    pub after: Option<Vec<Option<Scalar>>>,
}

pub fn sort(context: &ParseContext, items: &[Value], after: Option<&Value>) -> Result<ParsedSort> {
    let no_options = json!({});
    let mut named = Vec::new();
    for item in items {
        match item {
            Value::String(name) => named.push((name, &no_options)),
            item => named.extend(context.ordered_members("sort", item)?),
        }
    }
    if named.len() > MAX_KEYS {
        refuse!("[sort] has {} keys, and the limit is {MAX_KEYS}", named.len());
    }
    let keys = named.into_iter().map(|(name, options)| sort_key(context, name, options));
    let keys = keys.collect::<Result<Vec<_>>>()?;
    let after = after.map(|after| search_after(context, &keys, after)).transpose()?;
    let mut keys: Vec<SortKey> = keys.into_iter().map(|(key, _)| key).collect();
    if keys.is_empty() {
        keys.push(SortKey {
            by: SortBy::Score,
            descending: true,
            nulls: Nulls::Last,
            format: None,
        });
    }
    Ok(ParsedSort { keys, after })
}

/// A key, and its field if it has one.
fn sort_key<'a>(
    context: &ParseContext<'a>,
    name: &str,
    options: &Value,
) -> Result<(SortKey, Option<ResolvedField<'a>>)> {
    if name == "_geo_distance" {
        return Ok((geo::sort_key(context, options)?, None));
    }
    let options = field_options(options, "order");
    if let "_score" | "_id" | "_doc" | "_index" = name {
        let known = if name == "_id" { "order missing unmapped_type" } else { "order" };
        let order = JsonOptions::new(name, &options, known)?.read("order", descending)?;
        let by = match name {
            "_score" => SortBy::Score,
            "_index" => SortBy::Index(String::new()),
            _ => SortBy::Id,
        };
        let descending = order.unwrap_or(name == "_score");
        return Ok((SortKey { by, descending, nulls: Nulls::Last, format: None }, None));
    }
    let known = "order missing? mode format unmapped_type nested nested_path nested_filter";
    let options = JsonOptions::new("sort", &options, known)?;
    let descending = options.read("order", descending)?.unwrap_or(false);
    let (nulls, missing) = match options.get("missing") {
        Some(missing) if missing == "_first" => (Nulls::First, None),
        Some(missing) if missing == "_last" => (Nulls::Last, None),
        missing => (Nulls::Last, missing),
    };
    if options.read("unmapped_type", text)?.is_some() && context.is_unmapped(name)? {
        if missing.is_some() {
            refuse!("[missing] must be [_first] or [_last], since [{name}] is not mapped");
        }
        return Ok((SortKey { by: SortBy::Unmapped, descending, nulls, format: None }, None));
    }
    let older = match (options.get("nested_path"), options.get("nested_filter")) {
        (None, None) => None,
        (Some(path), None) if options.get("nested").is_none() => Some(json!({"path": path})),
        (Some(path), Some(filter)) if options.get("nested").is_none() => {
            Some(json!({"path": path, "filter": filter}))
        }
        _ => refuse!("[sort] takes [nested], or else [nested_path] with any [nested_filter]"),
    };
    let children = older.as_ref().or(options.get("nested"));
    let children = children.map(|body| sorted_children(context, body)).transpose()?;
    let scope = children.as_ref().map(|&(path, _)| path).or(context.scope.get());
    let field = context.within(scope, || context.formatted(name, options))?;
    let mode = sort_mode(context, &field, options)?;
    let mode = mode.unwrap_or(if descending { SortMode::Max } else { SortMode::Min });
    let formatted = options.get("format").is_some();
    field.must_be(!formatted || field.kind == FieldType::Date, "format")?;
    let values = field.values(missing)?;
    let remedy = "sort by a column that has its rank as a number";
    keyword_order::expect_order_of_type(context, field.id, "[sort]", remedy)?;
    let by = match children {
        Some((path, filter)) => SortBy::Nested(Box::new(NestedSort { path, filter, values, mode })),
        None => SortBy::Field { values, mode },
    };
    let format = field.format.clone().filter(|_| formatted);
    Ok((SortKey { by, descending, nulls, format }, Some(field)))
}

/// The path and the filter in a sort's `nested`.
fn sorted_children(context: &ParseContext, body: &Value) -> Result<(NestedId, Query)> {
    let options = JsonOptions::new("nested", body, "path filter")?;
    let path = nested::path(context, options)?;
    let filter = context
        .within(Some(path), || options.read("filter", |_, it| query::filter(context, it)))?;
    if filter.as_ref().is_some_and(Query::depends_on_other_rows) {
        refuse!(
            "a sort's [filter] cannot have a query that depends on other rows, such as a fuzzy one"
        );
    }
    Ok((path, filter.unwrap_or_default()))
}

fn sort_mode(
    context: &ParseContext,
    field: &ResolvedField,
    options: JsonOptions,
) -> Result<Option<SortMode>> {
    use SortMode::*;
    let modes = [("min", Min), ("max", Max), ("sum", Sum), ("avg", Avg), ("median", Median)];
    // One number is its own sum, mean and median.
    let is_one_number = !field.is_string() && !context.mapping.field(field.id).is_multi_valued;
    let has_sums = is_one_number || field.kind.is_integer() || field.kind.is_double();
    let modes = if has_sums { &modes[..] } else { &modes[..2] };
    let mode = options.read("mode", |name, mode| choice(name, mode, modes))?;
    Ok(mode.filter(|_| !is_one_number))
}

fn search_after(
    context: &ParseContext,
    keys: &[(SortKey, Option<ResolvedField>)],
    after: &Value,
) -> Result<Vec<Option<Scalar>>> {
    let values = array("search_after", after)?;
    if keys.is_empty() || values.len() != keys.len() {
        refuse!("[search_after] needs a [sort], and one value for each of its {} keys", keys.len());
    }
    let is_by_index_first = matches!(
        keys.iter().map(|it| &it.0.by).find(|it| matches!(it, SortBy::Index(_) | SortBy::Id)),
        Some(SortBy::Index(_))
    );
    let read = |((key, field), value): (&(SortKey, Option<ResolvedField>), &Value)| {
        if let Some(field) = field {
            let mode = match &key.by {
                SortBy::Field { mode, .. } => *mode,
                SortBy::Nested(it) => it.mode,
                _ => unreachable!("only these keys have a field"),
            };
            // A sum may be more than the field can hold, and several reals are combined as doubles.
            let given = text("search_after", value).unwrap_or_default();
            let combined = match mode {
                SortMode::Min | SortMode::Max => None,
                _ if field.kind.is_double() => given.parse().ok().map(Scalar::double),
                _ => given.parse().ok().map(Scalar::Int),
            };
            if combined.is_some() {
                return Ok(combined);
            }
            return (!value.is_null())
                .then(|| field.position(value, key.format.is_some()))
                .transpose();
        }
        if let SortBy::Unmapped = key.by {
            // Only another index can have had a value, and any value is on the same side of none.
            return Ok((!value.is_null()).then_some(Scalar::Int(0)));
        }
        let given = text("search_after", value)?;
        let primary = &context.mapping.key;
        let scalar = match &key.by {
            SortBy::Score => {
                let score = given.parse::<f32>().ok().filter(|score| score.is_finite());
                score.map(|score| Scalar::double(score.into()))
            }
            SortBy::Index(_) => Some(Scalar::Text(given.into())),
            SortBy::Distance(_) => given.parse().ok().map(Scalar::double),
            _ if primary.is_integer() => {
                given.parse::<i64>().ok().map(|key| Scalar::Int(key.into()))
            }
            _ => primary.parse(given).map(|key| Scalar::Text(key.to_string())),
        };
        // Another index's key may have another type, and is never compared with this one's.
        if scalar.is_none() && !(is_by_index_first && matches!(key.by, SortBy::Id)) {
            refuse!(
                "[search_after] needs a number for a score or a distance, or this index's _id, not [{given}]"
            );
        }
        Ok(scalar)
    };
    keys.iter().zip(values).map(read).collect()
}

/// The columns that `_source` asks for, or `None` if hits are to have no `_source`.
pub fn source(context: &ParseContext, source: Option<&Value>) -> Result<Option<Vec<SourceColumn>>> {
    let (includes, excludes): (&[Value], &[Value]) = match source {
        Some(Value::Bool(false)) => return Ok(None),
        Some(Value::Bool(true)) | None => (&[], &[]),
        Some(source @ Value::Object(_)) => {
            let options = JsonOptions::new("_source", source, "includes excludes include exclude")?;
            let either = |new, old| options.get(new).or(options.get(old)).map_or(&[][..], list);
            (either("includes", "include"), either("excludes", "exclude"))
        }
        Some(includes) => (list(includes), &[]),
    };
    if !context.mapping.source {
        if !includes.is_empty() || !excludes.is_empty() {
            refuse!("[_source] is disabled in this index's mapping");
        }
        return Ok(None);
    }
    let includes = source_patterns(includes)?;
    let excludes = source_patterns(excludes)?;
    let columns = &context.mapping.columns;
    let json_columns = || columns.iter().filter(|column| column.kind.is_json());
    for pattern in &includes {
        // A JSON column may have any members, whether or not they are mapped.
        if !json_columns()
            .any(|column| *pattern == column.name || leads_into(pattern, &column.name))
        {
            context.fitting(pattern)?;
        }
    }
    let filter = Arc::new(SourceFilter::new(&includes, &excludes).within(context.mapping));
    let chosen = (0..).map(ColumnId).zip(columns).filter_map(|(id, it)| filter.choose(id, it));
    Ok(Some(chosen.filter(|it| !context.mapping.hidden_columns.contains(&it.id)).collect()))
}
