//! `highlight`.

use serde_json::{Value, json};

use super::Random;

impl Random {
    /// The highlighting of one of these fields or patterns.
    pub fn highlight(&mut self, fields: &[&str]) -> Value {
        let mut highlight = self.highlight_options(0.3);
        self.maybe_one_of(0.2, &mut highlight, "encoder", &["html", "default"]);
        highlight["fields"] = json!({self.pick(fields): self.highlight_options(0.15)});
        highlight
    }

    fn highlight_options(&mut self, share: f64) -> Value {
        let mut options = json!({});
        self.maybe_one_of(2.0 * share, &mut options, "fragment_size", &[0, 1, 12, 40, 150]);
        self.maybe_one_of(share, &mut options, "number_of_fragments", &[0, 1, 2, 9]);
        self.maybe_one_of(share, &mut options, "no_match_size", &[0, 3, 30]);
        self.maybe_one_of(share, &mut options, "order", &["score", "none"]);
        self.maybe_one_of(share, &mut options, "require_field_match", &[true, false]);
        self.maybe_one_of(share / 2.0, &mut options, "boundary_scanner", &["sentence", "word"]);
        if self.chance(share) {
            (options["pre_tags"], options["post_tags"]) = (json!(["[", "{"]), json!(["]"]));
        }
        options
    }
}
