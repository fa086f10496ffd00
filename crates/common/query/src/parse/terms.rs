//! The `terms` and `multi_terms` aggregations.

use serde_json::Value;
use snapdex_schema::{FieldId, Result};

use super::field::{ParseContext, ResolvedField};
use super::{keyword_order, order};
use crate::limits::MAX_KEYS;
use crate::options::{JsonOptions, array, count};
use crate::{
    Aggregation, MultiTerms, MultiTermsSource, Order, OrderBy, TermFilter, TermPattern, Terms,
    ValueSet,
};

const SOURCE: &str = "field format time_zone";
const SELECTION: &str = "size order min_doc_count shard_size shard_min_doc_count execution_hint \
    collect_mode show_term_doc_count_error";

pub fn of_one_field(context: &ParseContext, body: &Value, subs: &[Aggregation]) -> Result<Terms> {
    let options =
        JsonOptions::among("terms", body, &[SOURCE, SELECTION, "missing include exclude"])?;
    let (field, values) = context.values(options)?;
    let include = options.read("include", |name, value| value_set(context, name, value, &field))?;
    let exclude = options.read("exclude", |name, value| value_set(context, name, value, &field))?;
    Ok(Terms {
        values,
        size: size("terms", options)?,
        min_doc_count: options.read("min_doc_count", count)?.unwrap_or(1) as u64,
        order: bucket_order(context, options, subs, [field.id])?,
        format: field.format,
        shows_errors: options.flag("show_term_doc_count_error")?,
        filter: (include.is_some() || exclude.is_some())
            .then(|| Box::new(TermFilter { include, exclude })),
    })
}

pub fn of_several_fields(
    context: &ParseContext,
    body: &Value,
    subs: &[Aggregation],
) -> Result<MultiTerms> {
    let options = JsonOptions::among("multi_terms", body, &[SELECTION, "terms"])?;
    let items = array("terms", options.require("terms")?)?;
    if !(2..=MAX_KEYS).contains(&items.len()) {
        refuse!("[multi_terms] takes from 2 to {MAX_KEYS} [terms], not {}", items.len());
    }
    let source = |item| {
        let (field, values) =
            context.values(JsonOptions::among("terms", item, &[SOURCE, "missing?"])?)?;
        Ok(MultiTermsSource { values, format: field.format })
    };
    let min_doc_count = options.read("min_doc_count", count)?.unwrap_or(1) as u64;
    if min_doc_count == 0 {
        refuse!("[min_doc_count] of [multi_terms] must be at least 1");
    }
    let sources = items.iter().map(source).collect::<Result<Vec<_>>>()?;
    Ok(MultiTerms {
        size: size("multi_terms", options)?,
        min_doc_count,
        order: bucket_order(context, options, subs, sources.iter().map(|it| it.values.field))?,
        sources,
        shows_errors: options.flag("show_term_doc_count_error")?,
    })
}

fn size(owner: &str, options: JsonOptions) -> Result<usize> {
    match options.read("size", count)? {
        Some(0) => refuse!("[size] of [{owner}] must be at least 1"),
        size => Ok(size.unwrap_or(10)),
    }
}

fn bucket_order(
    context: &ParseContext,
    options: JsonOptions,
    subs: &[Aggregation],
    key_fields: impl IntoIterator<Item = FieldId>,
) -> Result<Vec<Order>> {
    let most_first = Order { by: OrderBy::Count, descending: true };
    let order = order::parse(context, options.list("order"), Some(most_first), subs)?;
    // Every order ends with the keys.
    let place = order.len() - 1;
    keyword_order::check_bucket_keys(context, key_fields, place, order[place].descending)?;
    Ok(order)
}

fn value_set(
    context: &ParseContext,
    name: &str,
    value: &Value,
    field: &ResolvedField,
) -> Result<ValueSet> {
    match value {
        Value::String(pattern) if field.is_string() => {
            context.pattern(|| TermPattern::regexp(pattern)).map(ValueSet::Pattern)
        }
        Value::Array(items) => {
            let mut values = Vec::new();
            for item in items {
                match field.is_number() {
                    true => values.extend(field.exactly(&field.without_number_format(item))?),
                    false => values.push(field.value(item)?),
                }
            }
            values.sort_unstable();
            Ok(ValueSet::List(values))
        }
        Value::Object(_) if name == "include" => {
            let options = JsonOptions::new(name, value, "partition num_partitions")?;
            let read = |name| count(name, options.require(name)?).map(|it| it as i64);
            let number = read("partition")?;
            let count = read("num_partitions")?;
            if number >= count {
                refuse!("[partition] must be less than [num_partitions]");
            }
            Ok(ValueSet::Partition { number, count, field: field.kind })
        }
        _ => refuse!("[{name}] must be an array of values, or for a keyword a regular expression"),
    }
}
