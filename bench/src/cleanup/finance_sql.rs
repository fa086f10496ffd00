//! The finance report in plain SQL, which shares no code with the index or with `snapdex.scan`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use tokio_postgres::SimpleQueryMessage;

use crate::system::{PinnedSnapshot, SystemUnderTest};

const GROUP_BY: &str = "SELECT category, extract(epoch FROM date_trunc('month', listed_at))::bigint, \
    count(*), sum(price) FROM listings GROUP BY 1, 2";

/// The number of listings and the sum of their prices, by category and by a month's first second.
#[derive(Debug, PartialEq, Eq)]
pub struct FinanceTotals(BTreeMap<(String, i64), (u64, i128)>);

impl FinanceTotals {
    /// What the database says at `pin`.
    pub async fn by_sql(
        system: &dyn SystemUnderTest,
        PinnedSnapshot(token): &PinnedSnapshot,
    ) -> Result<FinanceTotals> {
        let session = system.session().await?;
        session.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        session.batch_execute(&format!("SET TRANSACTION SNAPSHOT '{token}'")).await?;
        let mut lines = BTreeMap::new();
        for message in session.simple_query(GROUP_BY).await? {
            let SimpleQueryMessage::Row(row) = message else { continue };
            let [category, month, count, sum] = [0, 1, 2, 3].map(|at| row.get(at).unwrap_or(""));
            lines.insert((category.into(), month.parse()?), (count.parse()?, sum.parse()?));
        }
        session.batch_execute("COMMIT").await?;
        ensure!(!lines.is_empty(), "the table is empty");
        Ok(FinanceTotals(lines))
    }

    /// Fails unless `answer`, a response to the finance report, says just the same.
    pub fn check(&self, answer: &[u8]) -> Result<()> {
        let FinanceTotals(found) = FinanceTotals::read(&serde_json::from_slice(answer)?)?;
        let mut lines = self.0.keys().chain(found.keys());
        match lines.find(|line| found.get(line) != self.0.get(line)) {
            Some(at) => bail!("{at:?} is {:?}, but {:?} in SQL", found.get(at), self.0.get(at)),
            None => Ok(()),
        }
    }

    fn read(answer: &Value) -> Result<FinanceTotals> {
        let mut lines = BTreeMap::new();
        for category in buckets(&answer["aggregations"]["categories"])? {
            let name = category["key"].as_str().context("a category has no name")?;
            // SQL has no line for an empty month.
            for month in buckets(&category["months"])?.iter().filter(|it| it["doc_count"] != 0) {
                let millis = month["key"].as_i64().context("a month has no key")?;
                let count = month["doc_count"].as_u64().context("a month has no count")?;
                let sum = month["price"]["value"].to_string();
                let sum = sum.strip_suffix(".0").unwrap_or(&sum).parse()?;
                lines.insert((name.into(), millis / 1000), (count, sum));
            }
        }
        Ok(FinanceTotals(lines))
    }
}

fn buckets(aggregation: &Value) -> Result<&Vec<Value>> {
    aggregation["buckets"].as_array().context("an aggregation has no buckets")
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWER: &str = r#"{"aggregations":{"categories":{"buckets":[{"key":"hats","months":{
        "buckets":[{"key":5000,"doc_count":2,"price":{"value":731}},
                   {"key":9000,"doc_count":0,"price":{"value":0}}]}}]}}}"#;

    #[test]
    fn any_other_line_is_wrong() {
        let accounts = FinanceTotals([(("hats".into(), 5), (2, 731))].into());
        accounts.check(ANSWER.as_bytes()).unwrap();
        for (old, new) in [("731", "732"), (":2", ":3"), (":2", ":0"), (":0,", ":1,"), ("h", "c")] {
            assert!(accounts.check(ANSWER.replace(old, new).as_bytes()).is_err(), "{new} passed");
        }
    }
}
