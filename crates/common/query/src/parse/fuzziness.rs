//! The `fuzzy` query, and the options that let other queries forgive typos.

use serde_json::Value;
use snapdex_schema::{FieldType, Result};

use super::clauses::{boosted, field_options};
use super::field::{ParseContext, ResolvedField};
use crate::limits::{MAX_CLAUSES, MAX_TERM_PATTERN_CHARS};
use crate::options::{JsonOptions, count, flag, single, text};
use crate::{Expansion, Fuzzy, Query};

/// How many edits a word may have.
#[derive(Clone, Copy)]
pub enum Fuzziness {
    Edits(u8),
    /// One edit from the first of these lengths on, and two from the second.
    Auto([usize; 2]),
}

/// How a word is expanded to the terms near it, or to those that it starts.
#[derive(Clone, Copy)]
pub struct ExpansionOptions {
    prefix_length: usize,
    transpositions: bool,
    pub max_terms: usize,
}

/// The `fuzzy` query.
pub fn parse(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let (name, body) = single("fuzzy", body)?;
    let body = field_options(body, "value");
    let known = "value fuzziness prefix_length max_expansions transpositions boost";
    let options = JsonOptions::new("fuzzy", &body, known)?;
    ExpansionOptions::read(options, ["prefix_length", "max_expansions", "transpositions"])?.fuzzy(
        context,
        &context.field(name)?,
        text("value", options.require("value")?)?,
        Fuzziness::read(options)?.unwrap_or(Fuzziness::AUTO),
        boosted(options, boost)?,
    )
}

impl Fuzziness {
    pub const AUTO: Fuzziness = Fuzziness::Auto([3, 6]);

    pub fn read(options: JsonOptions) -> Result<Option<Fuzziness>> {
        options.read("fuzziness", text)?.map(Fuzziness::parse).transpose()
    }

    pub fn parse(given: &str) -> Result<Fuzziness> {
        let parsed = || match given.to_ascii_uppercase().strip_prefix("AUTO") {
            Some("") => Some(Fuzziness::AUTO),
            Some(lengths) => {
                let (low, high) = lengths.strip_prefix(':')?.split_once(',')?;
                let lengths = [low.parse().ok()?, high.parse().ok()?];
                lengths.is_sorted().then_some(Fuzziness::Auto(lengths))
            }
            None => {
                let edits =
                    given.parse::<f32>().ok().filter(|it| (0.0..f32::INFINITY).contains(it));
                Some(Fuzziness::Edits(edits?.min(2.0) as u8))
            }
        };
        let Some(fuzziness) = parsed() else {
            refuse!("[fuzziness] cannot be [{given}]; use 0, 1, 2, AUTO or a form like AUTO:3,6");
        };
        Ok(fuzziness)
    }

    pub fn max_edits(self, word: &str) -> u8 {
        match self {
            Fuzziness::Edits(edits) => edits,
            Fuzziness::Auto(lengths) => {
                lengths.iter().filter(|&&length| word.chars().count() >= length).count() as u8
            }
        }
    }
}

impl ExpansionOptions {
    /// Each query has its own names for the options.
    pub fn read(options: JsonOptions, names: [&str; 3]) -> Result<ExpansionOptions> {
        let [prefix_length, max_expansions, transpositions] = names;
        let max_terms = options.read(max_expansions, count)?.unwrap_or(50);
        if max_terms == 0 {
            refuse!("[{max_expansions}] must be at least 1");
        }
        Ok(ExpansionOptions {
            prefix_length: options.read(prefix_length, count)?.unwrap_or(0),
            transpositions: options.read(transpositions, flag)?.unwrap_or(true),
            max_terms,
        })
    }

    /// The query for the terms that are near a word.
    pub fn fuzzy(
        self,
        context: &ParseContext,
        field: &ResolvedField,
        word: &str,
        fuzziness: Fuzziness,
        boost: f32,
    ) -> Result<Query> {
        field.must_have_terms("fuzziness")?;
        let max_edits = fuzziness.max_edits(word);
        let word = field.term(word)?;
        let is_keyword = field.kind != FieldType::Text;
        if max_edits == 0 && !is_keyword {
            return Ok(Query::Word { field: field.id, word, boost });
        }
        if word.chars().count() > MAX_TERM_PATTERN_CHARS {
            refuse!(
                "a word with [fuzziness] passes the limit of {MAX_TERM_PATTERN_CHARS} characters"
            );
        }
        let max_terms = self.max_terms.min(MAX_CLAUSES);
        context.expanded_terms.spend(max_terms)?;
        let fuzzy = Fuzzy::new(word, max_edits, self.prefix_length, self.transpositions);
        Ok(Query::Expansion(
            Expansion::Fuzzy { field: field.id, is_keyword, fuzzy, max_terms, boost }.into(),
        ))
    }
}
