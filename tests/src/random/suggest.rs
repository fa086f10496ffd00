//! Random suggesters.

use serde_json::{Value, json};

use super::Random;

impl Random {
    /// One suggestion of a body's `suggest`, for a text that it may misspell.
    pub fn suggestion(&mut self, text: &str, fields: &[&str]) -> Value {
        let words = Vec::from_iter(text.split(' ').map(|word| self.misspell(word)));
        let text = words.join(" ");
        if self.chance(0.5) {
            return json!({"text": text, "term": self.spell_checker(fields)});
        }
        let mut options = json!({"field": self.pick(fields)});
        let generators = |random: &mut Self| random.several(1, 2, |it| it.spell_checker(fields));
        self.maybe(0.8, &mut options, "direct_generator", generators);
        self.maybe_one_of(0.3, &mut options, "size", &[1, 8]);
        self.maybe_one_of(0.3, &mut options, "gram_size", &[1, 2, 3]);
        self.maybe_one_of(0.5, &mut options, "confidence", &[0.0, 0.8, 1.1]);
        self.maybe_one_of(0.5, &mut options, "max_errors", &[0.3, 1.0, 3.0]);
        self.maybe_one_of(0.2, &mut options, "real_word_error_likelihood", &[0.7]);
        let tags = json!({"pre_tag": "<em>", "post_tag": "</em>"});
        self.maybe_one_of(0.5, &mut options, "highlight", &[tags]);
        let models =
            [json!({"laplace": {"alpha": 0.7}}), json!({"stupid_backoff": {"discount": 0.2}})];
        self.maybe_one_of(0.3, &mut options, "smoothing", &models);
        json!({"text": text, "phrase": options})
    }

    fn spell_checker(&mut self, fields: &[&str]) -> Value {
        let mut options = json!({"field": self.pick(fields)});
        self.maybe_one_of(0.7, &mut options, "min_word_length", &[1, 2, 3]);
        self.maybe_one_of(0.6, &mut options, "suggest_mode", &["popular", "always"]);
        self.maybe_one_of(0.5, &mut options, "max_term_freq", &[0.3, 0.99, 20.0]);
        self.maybe_one_of(0.2, &mut options, "min_doc_freq", &[0.05, 2.0]);
        self.maybe_one_of(0.3, &mut options, "size", &[1, 2, 9]);
        self.maybe_one_of(0.2, &mut options, "max_inspections", &[1, 2]);
        self.maybe_one_of(0.2, &mut options, "max_edits", &[1]);
        self.maybe_one_of(0.3, &mut options, "prefix_length", &[0, 2]);
        self.maybe_one_of(0.2, &mut options, "accuracy", &[0.1, 0.7]);
        self.maybe_one_of(0.2, &mut options, "sort", &["frequency"]);
        options
    }
}
