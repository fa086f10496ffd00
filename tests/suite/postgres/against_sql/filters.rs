//! Queries that only filter, each with the SQL condition on row `t` that means the same.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::columns::Column;
use super::values::Kind;

pub struct Filter {
    pub json: Value,
    /// It is never NULL.
    pub sql: String,
}

impl Filter {
    pub fn all() -> Filter {
        Filter { json: json!({"match_all": {}}), sql: "true".into() }
    }

    pub fn draw(random: &mut StdRng) -> Filter {
        if random.random_bool(0.3) { Filter::combination(random) } else { Filter::leaf(random) }
    }

    fn combination(random: &mut StdRng) -> Filter {
        let mut draw = |counts: &[usize]| {
            let count = *counts.choose(random).expect("there are counts");
            Vec::from_iter((0..count).map(|_| match random.random_bool(0.1) {
                true => Filter::combination(random),
                false => Filter::leaf(random),
            }))
        };
        let required = draw(&[0, 0, 1, 2]);
        let forbidden = draw(&[0, 1]);
        let optional = draw(&[0, 2, 3]);
        let json = |filters: &[Filter]| Value::from_iter(filters.iter().map(|it| it.json.clone()));
        let mut clauses = json!({"filter": json(&required), "must_not": json(&forbidden)});
        // An empty `should` is refused unless something else is required.
        if !optional.is_empty() || !required.is_empty() {
            clauses["should"] = json(&optional);
        }
        let mut conditions = vec!["true".to_owned()];
        conditions.extend(required.iter().map(|it| it.sql.clone()));
        conditions.extend(forbidden.iter().map(|it| format!("NOT {}", it.sql)));
        if !optional.is_empty() {
            let least = random.random_range(1..=2);
            clauses["minimum_should_match"] = least.into();
            let counts = Vec::from_iter(optional.iter().map(|it| format!("({})::integer", it.sql)));
            conditions.push(format!("{} >= {least}", counts.join(" + ")));
        }
        Filter { json: json!({"bool": clauses}), sql: format!("({})", conditions.join(" AND ")) }
    }

    fn leaf(random: &mut StdRng) -> Filter {
        let column = Column::draw(random);
        let name = column.name;
        let (json, condition) = match random.random_range(0..10) {
            0 => (json!({"exists": {"field": name}}), "true".to_owned()),
            1 | 2 => {
                let value = column.draw_bound(random);
                (json!({"term": {name: value.json}}), format!("v = {}", value.sql))
            }
            3 | 4 => {
                let values = (0..random.random_range(1..5)).map(|_| column.draw_bound(random));
                let (json, sql): (Vec<_>, Vec<_>) = values.map(|it| (it.json, it.sql)).unzip();
                (json!({"terms": {name: json}}), format!("v IN ({})", sql.join(", ")))
            }
            5 if column.kind == Kind::Keyword => {
                let value = column.draw_value(random);
                (json!({"prefix": {name: value.json}}), format!("starts_with(v, {})", value.sql))
            }
            _ => range(column, random),
        };
        Filter {
            json,
            sql: format!("EXISTS (SELECT FROM ({}) x WHERE {condition})", column.values_sql()),
        }
    }
}

fn range(column: &Column, random: &mut StdRng) -> (Value, String) {
    let mut bounds = json!({});
    let mut conditions = vec!["true".to_owned()];
    for side in [[("gt", ">"), ("gte", ">=")], [("lt", "<"), ("lte", "<=")]] {
        if let Some((name, operator)) = side.get(random.random_range(0..3)) {
            let bound = column.draw_bound(random);
            bounds[name] = bound.json;
            conditions.push(format!("v {operator} {}", bound.sql));
        }
    }
    (json!({"range": {column.name: bounds}}), conditions.join(" AND "))
}
