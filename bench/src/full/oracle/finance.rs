//! The finance report, worked out from the rows.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use foldhash::HashMap;
use jiff::Timestamp;
use jiff::tz::Offset;
use serde_json::Value;
use snapdex_larkspur::{Listing, names};

/// How many rows there are, and the sum of their prices, for each category, year and month.
#[derive(Default)]
pub struct ExpectedFinanceReport(HashMap<(u32, (i16, i8)), (u64, u64)>);

impl ExpectedFinanceReport {
    pub fn add(&mut self, listing: &Listing) {
        let sums = self.0.entry((listing.category, month(listing.listed_at_seconds))).or_default();
        *sums = (sums.0 + 1, sums.1 + listing.price_cents as u64);
    }

    pub fn merge(&mut self, other: ExpectedFinanceReport) {
        for (key, (rows, cents)) in other.0 {
            let sums = self.0.entry(key).or_default();
            *sums = (sums.0 + rows, sums.1 + cents);
        }
    }

    /// Fails unless the answer has just these months, apart from empty ones.
    pub fn compare(&self, answer: &[u8]) -> Result<()> {
        let named = |(&(rank, month), &sums)| ((names::category(rank).to_string(), month), sums);
        let mut expected: BTreeMap<_, _> = self.0.iter().map(named).collect();
        let answer: Value = serde_json::from_slice(answer)?;
        for category in buckets(&answer["aggregations"]["categories"]) {
            for bucket in buckets(&category["months"]).filter(|bucket| bucket["doc_count"] != 0) {
                let millis = bucket["key"].as_i64().context("a month has no key")?;
                let key =
                    (category["key"].as_str().unwrap_or_default().into(), month(millis / 1000));
                let cents =
                    bucket["price"]["value"].to_string().trim_end_matches(".0").parse().ok();
                let found = bucket["doc_count"].as_u64().zip(cents);
                let expected = expected.remove(&key);
                if found != expected {
                    bail!("the report has {found:?} for {key:?}, and not {expected:?}");
                }
            }
        }
        expected.keys().next().map_or(Ok(()), |key| bail!("the report lacks {key:?}"))
    }
}

fn buckets(aggregation: &Value) -> impl Iterator<Item = &Value> {
    aggregation["buckets"].as_array().into_iter().flatten()
}

fn month(seconds: i64) -> (i16, i8) {
    let time = Offset::UTC.to_datetime(Timestamp::from_second(seconds).unwrap_or_default());
    (time.year(), time.month())
}
