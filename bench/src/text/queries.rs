//! The searches of the `text` scenario. Each is generated from the words of random rows.
//!
//! They do not ask for an exact total, so OpenSearch may skip documents that cannot reach the top ten.
//! Snapdex still counts every match.

use serde_json::{Value, json};
use snapdex_larkspur::Random;

use super::corpus::Corpus;

/// Shorter words are mostly the likes of "the" and "with".
const TELLING_LETTERS: usize = 6;

/// A kind of search: its name in the report, and how to make one.
pub struct QueryKind {
    pub name: &'static str,
    make: fn(&mut QueryGenerator) -> Value,
}

struct QueryGenerator<'a> {
    corpus: &'a Corpus,
    random: &'a mut Random,
}

pub const KIND_COUNT: usize = 10;

pub static KINDS: [QueryKind; KIND_COUNT] = [
    QueryKind { name: "any_of_10_to_50_words", make: |maker| json!({"query": maker.wide()}) },
    QueryKind {
        name: "any_of_10_to_50_words_with_facets",
        make: |maker| json!({"query": maker.wide(), "aggs": facets()}),
    },
    QueryKind {
        name: "any_word_of_a_sentence",
        make: |maker| json!({"query": {"match": {"body": maker.excerpt(7)}}}),
    },
    QueryKind {
        name: "any_of_3_words_with_facets",
        make: |maker| json!({"query": {"match": {"body": maker.words(3)}}, "aggs": facets()}),
    },
    QueryKind {
        name: "all_of_3_words_with_facets",
        make: |maker| {
            let text = json!({"query": maker.excerpt(3), "operator": "and"});
            json!({"query": {"match": {"body": text}}, "aggs": facets()})
        },
    },
    QueryKind {
        name: "phrase_of_3_words",
        make: |maker| json!({"query": {"match_phrase": {"body": maker.excerpt(3)}}}),
    },
    QueryKind {
        name: "any_of_3_words_by_keyword",
        make: |maker| json!({"query": {"match": {"body": maker.words(3)}}, "sort": [{"opening": "asc"}]}),
    },
    QueryKind {
        name: "any_of_100_keywords_with_facets",
        make: |maker| {
            let openings = maker.several(100, |maker| maker.corpus.draw(maker.random).opening());
            json!({"query": {"terms": {"opening": openings}}, "aggs": facets()})
        },
    },
    QueryKind {
        name: "prefix_and_range_with_facets",
        make: |maker| {
            let prefix: String = maker.words(1).chars().take(4).collect();
            let prefix = json!({"prefix": {"longest": prefix}});
            let range = json!({"range": {"letters": {"gte": maker.random.within(50..=200)}}});
            json!({"query": {"bool": {"filter": [prefix, range]}}, "aggs": facets()})
        },
    },
    QueryKind {
        name: "10_keys",
        make: |maker| {
            let keys = maker.several(10, |maker| maker.corpus.draw(maker.random).key());
            json!({"query": {"ids": {"values": keys}}})
        },
    },
];

impl QueryKind {
    /// The body of a new search.
    pub fn draw(&self, corpus: &Corpus, random: &mut Random) -> String {
        (self.make)(&mut QueryGenerator { corpus, random }).to_string()
    }
}

impl QueryGenerator<'_> {
    fn wide(&mut self) -> Value {
        let count = self.random.within(10..=50) as usize;
        json!({"match": {"body": self.words(count)}})
    }

    /// Telling words, from as many passages as it takes.
    fn words(&mut self, count: usize) -> String {
        let passages = std::iter::repeat_with(|| self.corpus.draw(self.random));
        let words = passages.flat_map(|passage| passage.words().collect::<Vec<_>>());
        words.filter(|word| word.len() >= TELLING_LETTERS).take(count).collect::<Vec<_>>().join(" ")
    }

    fn excerpt(&mut self, pieces: usize) -> String {
        self.corpus.draw(self.random).excerpt(pieces, self.random)
    }

    fn several(&mut self, count: usize, make: fn(&mut Self) -> String) -> Vec<String> {
        (0..count).map(|_| make(self)).collect()
    }
}

fn facets() -> Value {
    json!({
        "openings": {"terms": {"field": "opening", "size": 10}},
        "dictionaries": {"terms": {"field": "dictionary", "size": 2}},
    })
}
