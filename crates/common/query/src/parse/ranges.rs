//! The `range` and `date_range` aggregations.
//!
//! Rows are compared with the exact bounds. What the response says about a bucket's bounds is
//! settled here as well.

use serde_json::{Map, Value};
use snapdex_schema::{FieldType, Result};

use super::field::{ParseContext, ResolvedField};
use crate::decimal::{print_like_double, print_trimmed, read_exactly};
use crate::format::java_number;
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
    let buckets = ranges.iter().map(|range| bucket(kind, &field, range));
    let mut buckets = buckets.collect::<Result<Vec<_>>>()?;
    buckets.sort_by(|(a, _), (b, _)| a.cmp(b));
    let buckets = buckets.into_iter().map(|(_, bucket)| bucket).collect();
    Ok(Ranges { values, buckets, keyed: options.flag("keyed")? })
}

/// One end of a range.
struct Bound {
    /// The least value of the field that is not below it.
    least: Scalar,
    /// As the response prints it.
    number: String,
}

impl Bound {
    fn read(kind: &str, field: &ResolvedField, value: &Value) -> Result<Bound> {
        let value = &field.without_number_format(value);
        // As in OpenSearch, only a `date_range` reads a JSON number in its format.
        let least = match kind == "range" && value.is_number() {
            true => field.unformatted().at_least(value)?,
            false => field.at_least(value)?,
        };
        let given = text(kind, value)?;
        let number = match (&least, read_exactly(given)) {
            (&Scalar::Int(micros), _) if field.kind == FieldType::Date => print_trimmed(micros, 3),
            (Scalar::Int(_), Some((units, scale))) => print_like_double(units, scale),
            _ => format!("{:?}", given.parse().unwrap_or(f64::NAN)),
        };
        Ok(Bound { least, number })
    }

    /// Orders the bounds, also those that lie between the same two values of the field.
    fn rank(&self) -> (Scalar, Scalar) {
        (self.least.clone(), Scalar::double(self.number.parse().unwrap_or(f64::NAN)))
    }
}

/// A bucket, after its place in the order of the response.
fn bucket(
    kind: &str,
    field: &ResolvedField,
    range: &Value,
) -> Result<(impl Ord + use<>, RangeBucket)> {
    let options = JsonOptions::new("ranges", range, "key from? to?")?;
    let bound = |side| options.read(side, |_, value| Bound::read(kind, field, value));
    let from = bound("from")?;
    let to = bound("to")?;
    let mut bounds = Map::new();
    let mut label = |side: &str, bound: &Option<Bound>| {
        let number = &bound.as_ref()?.number;
        // JSON has no infinities, and such a bound is as good as none.
        bounds.insert(side.to_owned(), Value::Number(number.parse().ok()?));
        let Some(format) = &field.format else { return Some(java_number(number)) };
        let label = format.print(number);
        bounds.insert(format!("{side}_as_string"), label.as_str().into());
        Some(label)
    };
    let labels = [label("from", &from), label("to", &to)].map(|it| it.unwrap_or("*".to_owned()));
    let key = options.read("key", |name, key| repeated(name, text(name, key)?))?;
    let key = key.map_or_else(|| labels.join("-"), str::to_owned);
    let rank = (from.as_ref().map(Bound::rank), to.is_none(), to.as_ref().map(Bound::rank));
    let range = Range { from: from.map(|it| it.least), to: to.map(|it| it.least) };
    Ok((rank, RangeBucket { key, range, bounds }))
}
