//! Random rows and random searches, the same for the same seed.
//!
//! There is one table, with a column of every type. A seed settles what kind of data it has (the
//! type of its key, how many distinct values, how many NULLs, whether extreme values occur), so a
//! range of seeds covers ties, long tails and edges in turn. Searches take their words and bounds
//! from the same pools as the rows, so that they match some rows and land exactly on others.
//!
//! Every search is valid, though a few ask for too many buckets.

mod aggregations;
mod grouping;
mod highlight;
mod hit_members;
mod nested;
mod queries;
mod query_strings;
mod ranking;
mod rules;
mod searches;
mod suggest;
mod table;
mod typing;
mod values;
mod vectors;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
pub use searches::next_page;
use serde_json::Value;
use snapdex_schema::{KeyType, VectorType};
pub use table::{copy_line, document, sql_key, sql_row, sql_value};

/// A source of rows for one table, and of searches on it.
pub struct Random {
    rng: StdRng,
    key_type: KeyType,
    /// About how many distinct values a column has.
    variety: u32,
    null_share: f64,
    /// How often a value is one of its type's extremes.
    extreme_share: f64,
    /// Whether values are only those that OpenSearch can hold.
    is_within_opensearch: bool,
    /// Whether the `bigint` called `views` is mapped as a `double`.
    rounds_views: bool,
    /// Whether the table also has the columns that only PostgreSQL can hold.
    has_children: bool,
    vectors: Option<VectorType>,
    /// The nested path that the current part of a search is about.
    path: Option<&'static str>,
}

impl Random {
    /// The source for this seed.
    pub fn new(seed: u64) -> Random {
        let mut random = Random {
            rng: StdRng::seed_from_u64(seed),
            key_type: KeyType::Int,
            variety: 0,
            null_share: 0.0,
            extreme_share: 0.0,
            is_within_opensearch: false,
            rounds_views: seed % 8 == 5,
            has_children: false,
            vectors: None,
            path: None,
        };
        random.key_type = random.pick(&[KeyType::Int, KeyType::Text]);
        random.variety = random.pick(&[4, 12, 60, 600]);
        random.null_share = random.pick(&[0.0, 0.1, 0.1, 0.6]);
        random.extreme_share = random.pick(&[0.0, 0.0, 0.003, 0.1]);
        random
    }

    /// The same source, for a table with this type of key.
    pub fn with_keys(self, key_type: KeyType) -> Random {
        Random { key_type, ..self }
    }

    /// The same source, without the values that OpenSearch cannot hold or would round: NaN and the
    /// infinities, numbers of more than 15 digits, and fractions of a millisecond.
    pub fn within_opensearch(self) -> Random {
        Random { is_within_opensearch: true, ..self }
    }

    /// The same source, for a table that also has JSON columns with nested paths.
    pub fn with_children(self) -> Random {
        Random { has_children: true, ..self }
    }

    /// Another source for the same table, as for another client.
    pub fn fork(&mut self) -> Random {
        Random { rng: StdRng::seed_from_u64(self.rng.random()), ..*self }
    }

    /// A number below `end`, all being equally likely.
    pub fn below(&mut self, end: usize) -> usize {
        self.rng.random_range(0..end)
    }

    /// True with this probability.
    pub fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    /// One of the choices.
    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// From `least` to `most` of something.
    fn several<T>(
        &mut self,
        least: usize,
        most: usize,
        mut make: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        (0..self.rng.random_range(least..=most)).map(|_| make(self)).collect()
    }

    /// Sets an option with this probability.
    fn maybe<T: Into<Value>>(
        &mut self,
        probability: f64,
        options: &mut Value,
        name: &str,
        make: impl FnOnce(&mut Self) -> T,
    ) {
        if self.chance(probability) {
            options[name] = make(self).into();
        }
    }

    /// Sets an option with this probability, to one of the choices.
    fn maybe_one_of<T: Clone + Into<Value>>(
        &mut self,
        probability: f64,
        options: &mut Value,
        name: &str,
        choices: &[T],
    ) {
        self.maybe(probability, options, name, |random| random.pick(choices));
    }
}
