//! The term and phrase suggesters, as functions of how many visible rows have which terms.
//!
//! Nothing is counted here. A suggester runs on the [`TermCounts`] that are known so far, and says
//! what else it needs. The index and the oracle each answer those questions in their own way.

mod counts;
mod phrase;
mod spell_checker;

use serde_json::{Map, Value, json};
use snapdex_schema::analysis::Token;
use snapdex_schema::{FieldId, Result};

use self::counts::CountReader;
pub use self::counts::{CountAnswer, CountQuestion, TermCounts};
pub(crate) use self::phrase::{PhraseSuggester, Smoothing};
pub(crate) use self::spell_checker::{SpellChecker, SuggestMode};

/// A request's `suggest`.
#[derive(Clone, Debug)]
pub struct Suggest(pub(crate) Vec<Suggestion>);

/// One named member of it.
#[derive(Clone, Debug)]
pub(crate) struct Suggestion {
    /// With the prefix that `typed_keys` asks for.
    pub name: String,
    pub text: String,
    pub tokens: Vec<Token>,
    /// How many options an entry may have.
    pub size: usize,
    pub suggester: Suggester,
}

#[derive(Clone, Debug)]
pub(crate) enum Suggester {
    Term(SpellChecker),
    Phrase(PhraseSuggester),
}

/// How far the suggesters have come.
pub enum SuggestProgress {
    /// They must run again once these questions have been answered.
    Needs(Vec<CountQuestion>),
    /// The response's `suggest`, as JSON.
    Done(String),
}

impl Suggest {
    /// The fields that the suggesters may ask about.
    pub fn fields(&self) -> impl Iterator<Item = FieldId> {
        self.0.iter().flat_map(|suggestion| match &suggestion.suggester {
            Suggester::Term(checker) => vec![checker.field],
            Suggester::Phrase(it) => {
                it.generators.iter().map(|it| it.field).chain([it.field]).collect()
            }
        })
    }

    /// Runs the suggesters. They ask for more counts at most four times.
    pub fn run(&self, counts: &TermCounts) -> Result<SuggestProgress> {
        let counts = CountReader::new(counts);
        let mut response = Map::new();
        for suggestion in &self.0 {
            response.insert(suggestion.name.clone(), suggestion.entries(&counts)?);
        }
        let questions = counts.into_unanswered()?;
        Ok(match questions.is_empty() {
            true => SuggestProgress::Done(Value::from(response).to_string()),
            false => SuggestProgress::Needs(questions),
        })
    }
}

impl Suggestion {
    fn entries(&self, counts: &CountReader) -> Result<Value> {
        let entry = |text: &str, offset: usize, length: usize, mut options: Vec<Value>| {
            options.truncate(self.size);
            json!({"text": text, "offset": offset, "length": length, "options": options})
        };
        Ok(match &self.suggester {
            Suggester::Term(checker) => Value::from_iter(self.tokens.iter().map(|token| {
                let options = checker.corrections(&token.term, counts).into_iter();
                let options =
                    options.map(|it| json!({"text": it.term, "score": it.score, "freq": it.rows}));
                entry(&token.term, token.offsets.start, token.offsets.len(), options.collect())
            })),
            Suggester::Phrase(suggester) => {
                let options = suggester.options(&self.tokens, counts)?;
                json!([entry(&self.text, 0, self.text.encode_utf16().count(), options)])
            }
        })
    }
}
