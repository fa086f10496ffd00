//! The total, and a sorted page of hits.

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::{Value, json};
use snapdex_tests::Sql;

use super::columns::Column;
use super::table::Table;
use super::values::{Kind, Literal};

pub struct Page {
    keys: Vec<SortKey>,
    from: usize,
    size: usize,
    /// A value of the only key, after which the page begins.
    after: Option<Literal>,
}

struct SortKey {
    column: &'static Column,
    is_descending: bool,
    missing: Missing,
}

enum Missing {
    Last,
    First,
    Value(Literal),
}

impl Page {
    pub fn draw(random: &mut StdRng) -> Page {
        let keys = Vec::from_iter((0..random.random_range(1..=3)).map(|_| SortKey::draw(random)));
        let after = match &keys[..] {
            [only] if only.column.kind != Kind::Boolean && random.random() => {
                Some(only.column.draw_value(random))
            }
            _ => None,
        };
        let from = if after.is_none() { random.random_range(0..4) * 5 } else { 0 };
        Page { keys, from, size: random.random_range(0..30), after }
    }

    pub fn json(&self) -> Value {
        let sort = Value::from_iter(self.keys.iter().map(SortKey::json));
        let mut body =
            json!({"sort": sort, "from": self.from, "size": self.size, "_source": false});
        if let Some(after) = &self.after {
            body["search_after"] = json!([after.json]);
        }
        body
    }

    /// Compares `hits` with the rows of the query `matches`.
    pub fn check(&self, table: &Table, sql: &mut Sql, matches: &str, hits: &Value) -> Result<()> {
        let total = sql.value(&format!("SELECT count(*) FROM ({matches}) t"))?;
        Kind::Exact.expect("the total", &Some(total), &hits["total"]["value"])?;

        let values = Vec::from_iter(self.keys.iter().map(SortKey::value_sql)).join(", ");
        let order = Vec::from_iter(self.keys.iter().map(SortKey::order_sql)).join(", ");
        let later = self.after.as_ref().map_or("true".into(), |it| self.keys[0].later_sql(it));
        let expected = sql.run(&format!(
            "SELECT {} AS _id, {values} FROM ({matches}) t WHERE {later} ORDER BY {order}, {} OFFSET {} LIMIT {}",
            table.key.id, table.key.order, self.from, self.size
        ))?;
        let found = hits["hits"].as_array().context("there are no hits")?;
        ensure!(found.len() == expected.len(), "the hits are {hits}, and SQL has {expected:?}");
        for (hit, row) in found.iter().zip(&expected) {
            Kind::Keyword.expect("a hit's id", &row[0], &hit["_id"])?;
            for (place, key) in self.keys.iter().enumerate() {
                key.column.kind.expect("a sort value", &row[place + 1], &hit["sort"][place])?;
            }
        }
        Ok(())
    }
}

impl SortKey {
    fn draw(random: &mut StdRng) -> SortKey {
        let column = Column::draw(random);
        let missing = match random.random_range(0..4) {
            0 => Missing::First,
            1 => Missing::Value(column.draw_value(random)),
            _ => Missing::Last,
        };
        SortKey { column, is_descending: random.random(), missing }
    }

    fn json(&self) -> Value {
        let missing = match &self.missing {
            Missing::Last => json!("_last"),
            Missing::First => json!("_first"),
            Missing::Value(value) => value.json.clone(),
        };
        json!({self.column.name: {"order": self.direction(), "missing": missing}})
    }

    fn direction(&self) -> &'static str {
        if self.is_descending { "desc" } else { "asc" }
    }

    /// Of several values, a row sorts by the one that comes first.
    fn value_sql(&self) -> String {
        let first =
            format!("({} ORDER BY 1 {} LIMIT 1)", self.column.values_sql(), self.direction());
        match &self.missing {
            Missing::Value(value) => format!("coalesce({first}, {})", value.sql),
            Missing::First | Missing::Last => first,
        }
    }

    fn order_sql(&self) -> String {
        let nulls = if matches!(self.missing, Missing::First) { "FIRST" } else { "LAST" };
        format!("{} {} NULLS {nulls}", self.value_sql(), self.direction())
    }

    fn later_sql(&self, after: &Literal) -> String {
        let operator = if self.is_descending { "<" } else { ">" };
        let is_null_later = matches!(self.missing, Missing::Last);
        format!("coalesce({} {operator} {}, {is_null_later})", self.value_sql(), after.sql)
    }
}
