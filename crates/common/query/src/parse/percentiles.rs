//! The `percentiles` aggregation.

use serde_json::Value;
use snapdex_schema::Result;

use super::field::ParseContext;
use crate::Percentiles;
use crate::limits::MAX_PERCENTS;
use crate::options::{JsonOptions, finite, flag, list};

pub fn parse(context: &ParseContext, body: &Value) -> Result<Percentiles> {
    let known = "field missing format time_zone percents keyed tdigest hdr";
    let options = JsonOptions::new("percentiles", body, known)?;
    // These tune OpenSearch's estimates. An exact answer satisfies any of them.
    for (method, known) in
        [("tdigest", "compression"), ("hdr", "number_of_significant_value_digits")]
    {
        options.read(method, |_, value| JsonOptions::new(method, value, known))?;
    }
    let (field, values) = context.values(options)?;
    field.must_be(!field.is_string(), "percentiles")?;
    let usual = || vec![1.0, 5.0, 25.0, 50.0, 75.0, 95.0, 99.0];
    Ok(Percentiles {
        values,
        percents: options.read("percents", percents)?.unwrap_or_else(usual),
        keyed: options.read("keyed", flag)?.unwrap_or(true),
        format: field.format,
    })
}

fn percents(name: &str, value: &Value) -> Result<Vec<f64>> {
    let percents = list(value).iter().map(|item| Ok(finite(name, item)? + 0.0));
    let mut percents = percents.collect::<Result<Vec<_>>>()?;
    let are_in_range = percents.iter().all(|percent| (0.0..=100.0).contains(percent));
    if !are_in_range || !(1..=MAX_PERCENTS).contains(&percents.len()) {
        refuse!("[{name}] must be 1 to {MAX_PERCENTS} numbers from 0 to 100");
    }
    percents.sort_by(f64::total_cmp);
    percents.dedup();
    Ok(percents)
}
