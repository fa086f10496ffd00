//! Aggregations, each with the SQL that computes it.
//!
//! The SQL for buckets also lists each bucket's rows, and a sub-aggregation is checked over those.

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::{Value, json};
use snapdex_tests::Sql;

use super::buckets::Buckets;
use super::metrics::Metric;
use super::table::Table;
use super::values::Kind;

/// So many of an aggregation's buckets have their sub-aggregations checked.
const BUCKETS_CHECKED_WITHIN: usize = 4;

pub enum Aggregation {
    Metric(Metric),
    Buckets(Buckets, Option<Box<Aggregation>>),
}

impl Aggregation {
    pub fn draw(random: &mut StdRng) -> Aggregation {
        Aggregation::draw_at(0, random)
    }

    fn draw_at(depth: usize, random: &mut StdRng) -> Aggregation {
        if random.random_bool([0.25, 0.7, 1.0][depth]) {
            return Aggregation::Metric(Metric::draw(random));
        }
        let buckets = Buckets::draw(depth == 0, random);
        let has_inner = !buckets.may_be_many && random.random();
        Aggregation::Buckets(
            buckets,
            has_inner.then(|| Aggregation::draw_at(depth + 1, random).into()),
        )
    }

    pub fn json(&self) -> Value {
        match self {
            Aggregation::Metric(metric) => metric.json(),
            Aggregation::Buckets(buckets, None) => buckets.json.clone(),
            Aggregation::Buckets(buckets, Some(inner)) => {
                let mut json = buckets.json.clone();
                json["aggs"] = json!({"inner": inner.json()});
                json
            }
        }
    }

    /// Compares `found` with the aggregation of the rows of the query `rows`.
    pub fn check(&self, table: &Table, sql: &mut Sql, rows: &str, found: &Value) -> Result<()> {
        let (buckets, inner) = match self {
            Aggregation::Metric(metric) => return metric.check(sql, rows, found),
            Aggregation::Buckets(buckets, inner) => (buckets, inner),
        };
        let mut expected = sql.run(&format!("WITH t AS ({rows}) {}", buckets.sql))?;
        let others = expected.split_off(buckets.size.min(expected.len()));
        let listed = found["buckets"].as_array().context("there are no buckets")?;
        ensure!(listed.len() == expected.len(), "SQL has the buckets {expected:?}");
        if buckets.json.get("terms").is_some() {
            let counts = others.iter().flat_map(|row| &row[0]).map(|count| count.parse::<u64>());
            let sum = counts.sum::<Result<u64, _>>()?.to_string();
            Kind::Exact.expect(
                "the other buckets' sum",
                &Some(sum),
                &found["sum_other_doc_count"],
            )?;
        }
        let stride = listed.len().div_ceil(BUCKETS_CHECKED_WITHIN);
        for (place, (bucket, row)) in listed.iter().zip(&expected).enumerate() {
            for ((pointer, kind), key) in buckets.keys.iter().zip(&row[2..]) {
                kind.expect("a key", key, bucket.pointer(pointer).context("a key is missing")?)?;
            }
            Kind::Exact.expect(&format!("the count of {bucket}"), &row[0], &bucket["doc_count"])?;
            if let Some(inner) = inner.as_ref().filter(|_| place % stride == 0) {
                let numbers = row[1].as_deref().unwrap_or("{}");
                let rows = format!("SELECT * FROM {} WHERE n = ANY('{numbers}')", table.name);
                inner.check(table, sql, &rows, &bucket["inner"]).context(format!("in {bucket}"))?;
            }
        }
        Ok(())
    }
}
