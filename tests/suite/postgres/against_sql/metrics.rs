//! Metric aggregations.

use anyhow::Result;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use snapdex_tests::Sql;

use super::buckets::ValueSource;
use super::columns::Column;
use super::values::{Kind, expect_near};

/// SQL adds doubles in the order of the rows, so its sum is only this near the true one, as a share
/// of the sum of their magnitudes.
const ROUNDING: f64 = 1e-13;

pub struct Metric {
    name: &'static str,
    source: ValueSource,
}

impl Metric {
    pub fn draw(random: &mut StdRng) -> Metric {
        let column = Column::draw(random);
        let names = ["value_count", "cardinality", "min", "max", "sum", "avg", "stats"];
        let names = if column.kind == Kind::Keyword { &names[..2] } else { &names[..] };
        let has_missing = random.random_bool(0.2);
        Metric {
            name: names.choose(random).expect("there are names"),
            source: ValueSource::draw(column, has_missing, random),
        }
    }

    pub fn json(&self) -> Value {
        json!({self.name: self.source.json})
    }

    pub fn check(&self, sql: &mut Sql, rows: &str, found: &Value) -> Result<()> {
        if self.name != "stats" {
            return self.check_part(self.name, sql, rows, &found["value"]);
        }
        let parts = ["count", "min", "max", "sum", "avg"];
        parts.into_iter().try_for_each(|part| self.check_part(part, sql, rows, &found[part]))
    }

    fn check_part(&self, part: &str, sql: &mut Sql, rows: &str, found: &Value) -> Result<()> {
        let kind = self.source.column.kind;
        let values = format!("({rows}) t, LATERAL ({}) x", self.source.sql);
        let mut select = |what: &str| -> Result<_> {
            Ok(sql.run(&format!("SELECT {what} FROM {values}"))?.remove(0))
        };
        match part {
            // A row's repeats of a keyword count once, and those of a number count each time.
            "value_count" if kind == Kind::Keyword => {
                Kind::Exact.expect(part, &select("count(DISTINCT (n, v))")?[0], found)
            }
            "value_count" | "count" => Kind::Exact.expect(part, &select("count(v)")?[0], found),
            "cardinality" => Kind::Exact.expect(part, &select("count(DISTINCT v)")?[0], found),
            "min" | "max" => kind.expect(part, &select(&format!("{part}(v)"))?[0], found),
            "sum" if kind != Kind::Double => {
                kind.expect(part, &select("coalesce(sum(v), 0)")?[0], found)
            }
            _ => {
                let row = select("count(v), coalesce(sum(v), 0), coalesce(sum(abs(v)), 0)")?;
                let number =
                    |place: usize| row[place].as_deref().unwrap_or_default().parse::<f64>();
                let divisor = if part == "avg" { number(0)? } else { 1.0 };
                if divisor == 0.0 {
                    return kind.expect(part, &None, found);
                }
                let magnitude = if kind == Kind::Double { number(2)? } else { number(1)?.abs() };
                expect_near(part, number(1)? / divisor, magnitude / divisor * ROUNDING, found)
            }
        }
    }
}
