//! The `composite` aggregation.

use serde_json::Value;
use snapdex_schema::Result;

use super::field::{ParseContext, ResolvedField};
use super::{histogram, keyword_order};
use crate::limits::{MAX_BUCKETS, MAX_KEYS, histogram_key_too_long};
use crate::options::{
    JsonOptions, array, choice, count, descending, finite, object, repeated, single, text,
};
use crate::{Composite, CompositeSource, HistogramInterval, Nulls, Scalar};

pub fn parse(context: &ParseContext, body: &Value) -> Result<Composite> {
    let options = JsonOptions::new("composite", body, "sources size after")?;
    let size = options.read("size", count)?.unwrap_or(10);
    if !(1..=MAX_BUCKETS).contains(&size) {
        refuse!("[size] of [composite] must be from 1 to {MAX_BUCKETS} buckets, not {size}");
    }
    let items = array("sources", options.require("sources")?)?;
    if !(1..=MAX_KEYS).contains(&items.len()) {
        refuse!("[composite] takes from 1 to {MAX_KEYS} [sources], not {}", items.len());
    }
    let sources = items
        .iter()
        .map(|item| source(context, item, options.get("after")))
        .collect::<Result<Vec<_>>>()?;
    for (place, (source, _)) in sources.iter().enumerate() {
        if sources[..place].iter().any(|(earlier, _)| earlier.name == source.name) {
            refuse!("[composite] has two sources named [{}]", source.name);
        }
    }
    let after = options.read("after", |_, value| after(&sources, value))?;
    Ok(Composite { sources: sources.into_iter().map(|(source, _)| source).collect(), size, after })
}

fn source<'a>(
    context: &ParseContext<'a>,
    item: &Value,
    after: Option<&Value>,
) -> Result<(CompositeSource, ResolvedField<'a>)> {
    let (name, body) = single("sources", item)?;
    let (kind, body) = single(name, body)?;
    let own = match kind {
        "terms" => "",
        "histogram" | "date_histogram" => histogram::known(kind),
        _ => refuse!("[composite] does not support a [{kind}] source"),
    };
    let known = format!("field format order missing_bucket missing_order {own}");
    let options = JsonOptions::new(kind, body, &known)?;
    let (field, values) = context.values(options)?;
    let remedy = "use [terms] or [multi_terms], which order by count";
    keyword_order::expect_order_of_type(context, field.id, "[composite]", remedy)?;
    let descending = options.read("order", descending)?.unwrap_or(false);
    let least = if descending { Nulls::Last } else { Nulls::First };
    let places = [("default", least), ("first", Nulls::First), ("last", Nulls::Last)];
    let nulls = options.read("missing_order", |name, value| choice(name, value, &places))?;
    let after =
        after.and_then(|after| after.get(name)).map(|part| field.without_number_format(part));
    let after = after.as_ref().and_then(|part| text(name, part).ok());
    let source = CompositeSource {
        name: repeated("source name", name)?.to_owned(),
        values,
        steps: (kind != "terms")
            .then(|| histogram::steps(kind, &field, options, after))
            .transpose()?,
        descending,
        missing_bucket: options.flag("missing_bucket")?.then_some(nulls.unwrap_or(least)),
        format: options.get("format").and(field.format.clone()),
    };
    Ok((source, field))
}

fn after(
    sources: &[(CompositeSource, ResolvedField)],
    after: &Value,
) -> Result<Vec<Option<Scalar>>> {
    let parts = object("after", after)?;
    let part = |(source, field): &(CompositeSource, ResolvedField)| {
        let name = &source.name;
        let value = match parts.get(name).filter(|_| parts.len() == sources.len()) {
            None => refuse!("[after] must have one value for each source, such as [{name}]"),
            Some(Value::Null) if source.missing_bucket.is_some() => return Ok(None),
            Some(value) => field.without_number_format(value),
        };
        Ok(Some(match &source.steps {
            Some(HistogramInterval::Exact(steps)) => {
                let key = histogram::exact_key(steps, name, &value)?;
                if !key.exact {
                    return Err(histogram_key_too_long());
                }
                Scalar::Int(key.floor)
            }
            Some(HistogramInterval::Doubles { .. }) => Scalar::double(finite(name, &value)?),
            Some(HistogramInterval::Dates(_)) | None => {
                field.position(&value, source.format.is_some())?
            }
        }))
    };
    sources.iter().map(part).collect()
}
