//! The `range` and `date_range` aggregations.
//!
//! Rows are compared with the exact bounds. What the response says about a bucket's bounds is
//! settled here as well, in the doubles that OpenSearch would show.

use serde_json::{Map, Value};
use snapdex_schema::{FieldType, Result};

use super::field::{ParseContext, ResolvedField};
use crate::decimal::print_trimmed;
use crate::format::java_double;
use crate::limits::MAX_BUCKETS;
use crate::options::{JsonOptions, array, repeated, text};
use crate::{Range, RangeBucket, Ranges, Scalar};

pub fn parse(context: &ParseContext, kind: &str, body: &Value) -> Result<Ranges> {
    let options = JsonOptions::new(kind, body, "field missing format time_zone ranges keyed")?;
    let (field, values) = context.values(options)?;
    field.must_be(field.kind == FieldType::Date || (kind == "range" && field.is_number()), kind)?;
    let ranges = array("ranges", options.require("ranges")?)?;
    if !(1..=MAX_BUCKETS).contains(&ranges.len()) {
        refuse!("[ranges] must have from 1 to {MAX_BUCKETS} buckets, not {}", ranges.len());
    }
    let mut buckets =
        ranges.iter().map(|range| bucket(&field, range)).collect::<Result<Vec<_>>>()?;
    buckets.sort_by(|a, b| {
        let a = &a.range;
        let b = &b.range;
        (&a.from, a.to.is_none(), &a.to).cmp(&(&b.from, b.to.is_none(), &b.to))
    });
    Ok(Ranges { values, buckets, keyed: options.flag("keyed")? })
}

fn bucket(field: &ResolvedField, range: &Value) -> Result<RangeBucket> {
    let options = JsonOptions::new("ranges", range, "key from to")?;
    let mut bounds = Map::new();
    let mut bound = |side: &str| -> Result<(Option<Scalar>, String)> {
        let Some(value) = options.get(side) else { return Ok((None, "*".to_owned())) };
        let scalar = field.at_least(value)?;
        let double: f64 = text(side, value)?.parse().unwrap_or(f64::NAN);
        let number = match scalar {
            Scalar::Int(micros) if field.kind == FieldType::Date => print_trimmed(micros, 3),
            _ => format!("{double:?}"),
        };
        // JSON has no infinities, and such a bound is as good as none.
        let Ok(json) = number.parse() else { return Ok((Some(scalar), "*".to_owned())) };
        bounds.insert(side.to_owned(), Value::Number(json));
        let Some(format) = &field.format else { return Ok((Some(scalar), java_double(double))) };
        let label = format.print(&number);
        bounds.insert(format!("{side}_as_string"), label.as_str().into());
        Ok((Some(scalar), label))
    };
    let ((from, from_label), (to, to_label)) = (bound("from")?, bound("to")?);
    let key = options.read("key", |name, key| repeated(name, text(name, key)?))?.map(str::to_owned);
    let key = key.unwrap_or_else(|| format!("{from_label}-{to_label}"));
    Ok(RangeBucket { key, range: Range { from, to }, bounds })
}
