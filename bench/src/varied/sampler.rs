//! Draws the random parts of a request.
//!
//! Values are taken from rows, so a value is asked for as often as it occurs. Most of a request's values
//! come from one row, so that its clauses have at least that row in common.

use std::ops::RangeInclusive;

use serde_json::{Value, json};
use snapdex_larkspur::Random;

use super::column::{LAST_DATE, MILLIS_PER_DAY, MILLIS_PER_HOUR, ValueDistribution, date};
use super::schema::Schema;

pub struct RequestSampler<'a> {
    pub schema: &'a Schema,
    pub random: Random,
    row: u64,
}

impl<'a> RequestSampler<'a> {
    pub fn new(schema: &'a Schema, mut random: Random) -> Self {
        RequestSampler { schema, row: random.below(schema.rows), random }
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.random.below(choices.len() as u64) as usize].clone()
    }

    /// A value of this request's row, or of another if that has none.
    pub fn value(&mut self, field: &str) -> Value {
        self.value_of(self.row, field).unwrap_or_else(|| self.any_value(field))
    }

    /// A value of any row.
    pub fn any_value(&mut self, field: &str) -> Value {
        loop {
            let row = self.random.below(self.schema.rows);
            if let Some(value) = self.value_of(row, field) {
                return value;
            }
        }
    }

    /// The value of this request's row, and those of others.
    pub fn values(&mut self, field: &str, count: RangeInclusive<u64>) -> Vec<Value> {
        let count = self.random.within(count);
        let first = self.value(field);
        std::iter::once(first).chain((1..count).map(|_| self.any_value(field))).collect()
    }

    pub fn any_key(&mut self) -> String {
        self.schema.key(self.random.below(self.schema.rows))
    }

    /// Words that stand side by side in a text.
    pub fn words(&mut self, field: &str, count: RangeInclusive<u64>) -> String {
        let text = self.value(field);
        let words = Vec::from_iter(text.as_str().unwrap_or_default().split(' '));
        let count = words.len().min(self.random.within(count) as usize);
        let first = self.random.within(0..=(words.len() - count) as u64) as usize;
        words[first..][..count].join(" ")
    }

    /// The first letters of a word or a keyword.
    pub fn prefix(&mut self, field: &str, letters: RangeInclusive<u64>) -> String {
        self.words(field, 1..=1).chars().take(self.random.within(letters) as usize).collect()
    }

    pub fn term(&mut self, field: &str) -> Value {
        json!({"term": {field: self.value(field)}})
    }

    pub fn terms(&mut self, field: &str, count: RangeInclusive<u64>) -> Value {
        json!({"terms": {field: self.values(field, count)}})
    }

    /// A range of numbers between the values of two rows, which holds a third of all on average.
    pub fn between(&mut self, field: &str) -> Value {
        let mut bounds = [self.value(field), self.any_value(field)];
        bounds.sort_by(|a, b| a.as_f64().partial_cmp(&b.as_f64()).expect("no value is NaN"));
        json!({"range": {field: {"gte": bounds[0], "lte": bounds[1]}}})
    }

    /// A range of dates that is so many hours long, anywhere among the column's dates.
    pub fn period(&mut self, field: &str, hours: RangeInclusive<u64>) -> Value {
        let ValueDistribution::Date { days, .. } = self.schema.columns[self.position(field)].values
        else {
            panic!("{field} is not a date");
        };
        let length = self.random.within(hours) as i64 * MILLIS_PER_HOUR;
        let slack = (days * MILLIS_PER_DAY - length).max(1);
        let end = LAST_DATE - self.random.below(slack as u64) as i64;
        json!({"range": {field: {"gte": date(end - length), "lt": date(end)}}})
    }

    /// A range of dates as a dashboard asks for it: the last so many hours, to the millisecond.
    pub fn recent(&mut self, field: &str, hours: u64) -> Value {
        let now = LAST_DATE - self.random.below(MILLIS_PER_HOUR as u64) as i64;
        let start = now - hours as i64 * MILLIS_PER_HOUR;
        json!({"range": {field: {"gte": start, "lte": now, "format": "epoch_millis"}}})
    }

    fn position(&self, field: &str) -> usize {
        let position = self.schema.columns.iter().position(|column| column.name == field);
        position.unwrap_or_else(|| panic!("{} has no column {field}", self.schema.name()))
    }

    /// A row's value, or one element of it, unless it has none.
    fn value_of(&mut self, row: u64, field: &str) -> Option<Value> {
        match self.schema.value(row, self.position(field), 0) {
            Value::Null => None,
            Value::Array(elements) => (!elements.is_empty()).then(|| self.pick(&elements)),
            value => Some(value),
        }
    }
}
