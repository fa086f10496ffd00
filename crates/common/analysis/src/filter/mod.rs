//! Token filters, which change, remove and add tokens.

mod cjk_bigram;
pub mod fixed_shingle;
mod flatten_graph;
mod folding;
pub mod ngram;
mod pattern_capture;
mod removal;
mod rewriting;
mod shingle;
mod stemmer;
pub mod synonym;
mod word_delimiter;

use std::sync::Arc;

use crate::Result;
use crate::options::Options;
use crate::token::{StreamEnd, Token, Tokens};

pub trait TokenFilter: Send + Sync {
    fn apply<'a>(&'a self, input: Tokens<'a>, end: &'a StreamEnd) -> Tokens<'a>;

    /// About the most that it multiplies the length of all the terms by.
    fn growth(&self) -> usize {
        1
    }

    /// Whether it can put several tokens at one position.
    fn stacks(&self) -> bool {
        false
    }

    /// Whether a query ignores how many positions the tokens span. Shingles would make a graph with
    /// too many paths.
    fn disables_graph(&self) -> bool {
        false
    }

    /// What it does to the words of a synonym rule that comes after it.
    fn in_rules(&self) -> InRules {
        if self.stacks() { InRules::Refused } else { InRules::Same }
    }
}

pub enum InRules {
    Same,
    Skipped,
    Replaced(Filter),
    Refused,
}

pub type Filter = Arc<dyn TokenFilter>;

/// The filters that a normalizer may have.
pub const NORMALIZING: &str = "arabic_normalization asciifolding cjk_width decimal_digit elision \
    german_normalization lowercase pattern_replace trim truncate uppercase";

/// Any filter but a synonym filter, which depends on those before it.
pub fn new(kind: &str, options: &Options) -> Result<Filter> {
    Ok(match kind {
        "lowercase" => folding::lowercase(options)?,
        "uppercase" => each_term(folding::uppercase),
        "asciifolding" => folding::ascii(options)?,
        "cjk_width" => each_term(folding::cjk_width),
        "decimal_digit" => each_term(folding::decimal_digit),
        "german_normalization" => each_term(folding::german),
        "arabic_normalization" => each_term(folding::arabic),
        "romanian_normalization" => each_term(folding::romanian),

        "apostrophe" => each_term(rewriting::apostrophe),
        "reverse" => each_term(|term| *term = term.chars().rev().collect()),
        "trim" => each_term(rewriting::trim),
        "truncate" => rewriting::truncate(options)?,
        "elision" => rewriting::elision(options)?,
        "pattern_replace" => rewriting::pattern_replace(options)?,

        "stop" => removal::stop(options)?,
        "keep" => removal::keep(options)?,
        "length" => removal::length(options)?,
        "limit" => removal::limit(options)?,
        "unique" => removal::unique(options.flag("only_on_same_position", false)?),
        "remove_duplicates" => removal::unique(true),

        "stemmer" | "snowball" | "porter_stem" | "dutch_stem" | "french_stem" | "russian_stem"
        | "arabic_stem" => stemmer::filter(kind, options)?,
        "stemmer_override" => stemmer::overrides(options)?,
        "keyword_marker" => stemmer::keyword_marker(options)?,
        "keyword_repeat" => Arc::new(stemmer::KeywordRepeat),

        "ngram" | "edge_ngram" => Arc::new(ngram::Ngram::new(kind == "edge_ngram", options)?),
        "shingle" => Arc::new(shingle::Shingle::new(options)?),
        "cjk_bigram" => Arc::new(cjk_bigram::CjkBigram::new(options)?),
        "pattern_capture" => Arc::new(pattern_capture::PatternCapture::new(options)?),
        "flatten_graph" => Arc::new(flatten_graph::FlattenGraph),
        "word_delimiter" => word_delimiter::flat(options)?,
        "word_delimiter_graph" => word_delimiter::graph(options)?,
        _ => refuse!("the token filter [{kind}] is not defined, or not supported"),
    })
}

/// A filter that changes each token by itself.
struct EachToken<F> {
    change: F,
    growth: usize,
}

impl<F: Fn(&mut Token) + Send + Sync> TokenFilter for EachToken<F> {
    fn apply<'a>(&'a self, input: Tokens<'a>, _: &'a StreamEnd) -> Tokens<'a> {
        Box::new(input.map(|mut token| {
            (self.change)(&mut token);
            token
        }))
    }

    fn growth(&self) -> usize {
        self.growth
    }
}

pub fn each_token(growth: usize, change: impl Fn(&mut Token) + Send + Sync + 'static) -> Filter {
    Arc::new(EachToken { change, growth })
}

fn each_term(change: impl Fn(&mut String) + Send + Sync + 'static) -> Filter {
    each_token(1, move |token| change(&mut token.term))
}
