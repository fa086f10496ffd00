//! The options that say what a hit shows.

use serde_json::{Value, json};

use super::Random;
use super::table::COUNTABLE;

impl Random {
    pub(super) fn add_hit_members(&mut self, body: &mut Value) {
        self.maybe_one_of(0.1, body, "fields", &[json!(["*"]), json!(["t*", "listed", "weight"])]);
        self.maybe(0.1, body, "docvalue_fields", |random| vec![random.pick(COUNTABLE)]);
        self.maybe_one_of(0.05, body, "version", &[true]);
    }
}
