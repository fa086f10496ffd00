//! Tokenizers, which cut a text into tokens.

mod char_class;

use std::ops::{Range, RangeInclusive};

use self::char_class::CharClass;
use crate::Result;
use crate::filter::ngram::{gram_growth, gram_sizes, grams};
use crate::options::Options;
use crate::pattern::Pattern;
use crate::standard::{self, MAX_TOKEN_UNITS};
use crate::token::{Token, Tokens};
use crate::unicode::UnitCounter;

/// The most that `max_token_length` may be for the standard tokenizer. It can scan so far from each
/// character of a text, and find nothing.
const MAX_SCANNED_UNITS: usize = 4096;

/// Lucene refuses a longer term. It bounds `path_hierarchy`, whose output is quadratic.
const MAX_PATH_BYTES: usize = 32_766;

pub enum Tokenizer {
    Standard {
        max_units: usize,
    },
    Keyword,
    /// The runs of some characters.
    Runs {
        chars: CharClass,
        max_units: usize,
    },
    /// The n-grams of such runs, or only those at their starts.
    Ngram {
        chars: CharClass,
        sizes: RangeInclusive<usize>,
        is_edge: bool,
    },
    /// The text between matches, or else a group of each match.
    Pattern {
        pattern: Pattern,
        group: Option<usize>,
    },
    PathHierarchy {
        delimiter: char,
    },
}

impl Tokenizer {
    pub fn new(kind: &str, options: &Options) -> Result<Tokenizer> {
        let max_units = || options.count("max_token_length", 1, MAX_TOKEN_UNITS);
        Ok(match kind {
            "standard" => match max_units()? {
                max_units @ ..=MAX_SCANNED_UNITS => Tokenizer::Standard { max_units },
                _ => refuse!("[max_token_length] must be at most {MAX_SCANNED_UNITS}"),
            },
            "keyword" => {
                options.get("buffer_size");
                Tokenizer::Keyword
            }
            "whitespace" => {
                Tokenizer::Runs { chars: CharClass::not_space(), max_units: max_units()? }
            }
            // An analyser puts a `lowercase` filter after the latter.
            "letter" | "lowercase" => {
                Tokenizer::Runs { chars: CharClass::letters(), max_units: MAX_TOKEN_UNITS }
            }
            "char_group" => Tokenizer::Runs {
                chars: CharClass::not_separators(options)?,
                max_units: max_units()?,
            },
            "ngram" | "edge_ngram" => Tokenizer::Ngram {
                chars: CharClass::token_chars(options)?,
                sizes: gram_sizes(options)?,
                is_edge: kind == "edge_ngram",
            },
            "pattern" => {
                let pattern = Pattern::new(options.text("pattern")?.unwrap_or(r"\W+"), options)?;
                let group = match options.text("group")? {
                    None | Some("-1") => None,
                    Some(_) => Some(options.count("group", 0, 0)?),
                };
                if group >= Some(pattern.groups()) {
                    refuse!("the pattern of [{}] has no such [group]", options.name);
                }
                Tokenizer::Pattern { pattern, group }
            }
            "path_hierarchy" | "PathHierarchy" => {
                options.get("buffer_size");
                options.only("reverse", false)?;
                let Ok(delimiter) = options.text("delimiter")?.unwrap_or("/").parse() else {
                    refuse!("[delimiter] of [{}] must be one character", options.name)
                };
                Tokenizer::PathHierarchy { delimiter }
            }
            _ => refuse!("the tokenizer [{kind}] is not defined, or not supported"),
        })
    }

    /// The most that it multiplies a text's length by.
    pub fn growth(&self) -> usize {
        match self {
            Tokenizer::Ngram { sizes, is_edge, .. } => gram_growth(sizes, *is_edge),
            Tokenizer::PathHierarchy { .. } => MAX_PATH_BYTES / 2,
            _ => 1,
        }
    }

    pub fn apply<'a>(&'a self, text: &'a str) -> Tokens<'a> {
        match self {
            Tokenizer::Standard { max_units } => tokens(text, standard::scan(text, *max_units)),
            Tokenizer::Keyword => words(text, std::iter::once(0..text.len())),
            Tokenizer::Runs { chars, max_units } => words(text, chars.runs(text, *max_units)),
            Tokenizer::Ngram { chars, sizes, is_edge } => {
                let of_run = move |run: Range<usize>| {
                    grams(&text[run.clone()], sizes, *is_edge)
                        .map(move |gram| run.start + gram.start..run.start + gram.end)
                };
                words(text, chars.runs(text, usize::MAX).flat_map(of_run))
            }
            Tokenizer::Pattern { pattern, group: Some(group) } => {
                let groups = pattern.matches(text).filter_map(|it| it.group(*group));
                words(text, groups.filter(|bytes| !bytes.is_empty()))
            }
            Tokenizer::Pattern { pattern, group: None } => {
                let separators = pattern.matches(text).map(|found| found.bytes);
                let between = (separators.chain(std::iter::once(text.len()..text.len())))
                    .scan(0, |start, next| Some(std::mem::replace(start, next.end)..next.start));
                words(text, between.filter(|bytes| !bytes.is_empty()))
            }
            Tokenizer::PathHierarchy { delimiter } => {
                let ends = text.match_indices(*delimiter).map(|(end, _)| end);
                let ends = ends.take_while(|&end| end <= MAX_PATH_BYTES).chain([text.len()]);
                words(text, ends.filter(|&end| end > 0).map(|end| 0..end))
            }
        }
    }
}

fn words<'a>(text: &'a str, pieces: impl Iterator<Item = Range<usize>> + 'a) -> Tokens<'a> {
    tokens(text, pieces.map(|bytes| (bytes, "word")))
}

fn tokens<'a>(
    text: &'a str,
    pieces: impl Iterator<Item = (Range<usize>, &'static str)> + 'a,
) -> Tokens<'a> {
    let mut counter = UnitCounter::new(text);
    Box::new(pieces.map(move |(bytes, kind)| {
        Token::new(&text[bytes.clone()], counter.at(bytes.start)..counter.at(bytes.end), kind)
    }))
}
