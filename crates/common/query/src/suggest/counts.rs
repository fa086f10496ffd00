//! What the suggesters ask about the visible rows, and the answers so far.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use snapdex_schema::{FieldId, Result};

use crate::limits::{MAX_SUGGEST_STEPS, MAX_TERMS};

/// A question whose answer is the sum of the answers for any partition of the rows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CountQuestion {
    /// How many rows there are.
    Rows,
    /// How many terms the rows have in a field, counting repeats.
    Length(FieldId),
    /// How many rows have a term.
    RowsWith(FieldId, String),
    /// How often the rows have a term.
    Occurrences(FieldId, String),
    /// How many rows have each term that is near a word, with transpositions.
    Near {
        /// The field.
        field: FieldId,
        /// The word.
        word: String,
        /// 1 or 2.
        max_edits: u8,
        /// This many characters must not be edited.
        prefix_length: usize,
    },
}

impl CountQuestion {
    /// The field that it is about.
    pub fn field(&self) -> Option<FieldId> {
        match *self {
            Self::Rows => None,
            Self::Length(field)
            | Self::RowsWith(field, _)
            | Self::Occurrences(field, _)
            | Self::Near { field, .. } => Some(field),
        }
    }
}

/// The answer to a [`CountQuestion`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CountAnswer {
    /// The answer to any question but `Near`.
    pub count: u64,
    /// The near terms that any row has, each with its number of rows.
    pub terms: BTreeMap<String, u64>,
}

/// The answers so far.
#[derive(Default)]
pub struct TermCounts(BTreeMap<CountQuestion, CountAnswer>);

impl TermCounts {
    /// Adds the answer for some of the rows.
    pub fn add(&mut self, question: &CountQuestion, more: CountAnswer) {
        let answer = self.0.entry(question.clone()).or_default();
        answer.count = answer.count.saturating_add(more.count);
        for (term, more) in more.terms {
            let rows = answer.terms.entry(term).or_default();
            *rows = rows.saturating_add(more);
        }
    }
}

/// Reads the answers for one run of the suggesters, and notes the questions that have none yet.
pub(super) struct CountReader<'a> {
    counts: &'a TermCounts,
    unanswered: RefCell<BTreeSet<CountQuestion>>,
    steps: Cell<usize>,
}

impl<'a> CountReader<'a> {
    pub fn new(counts: &'a TermCounts) -> Self {
        CountReader { counts, unanswered: RefCell::default(), steps: Cell::new(0) }
    }

    pub fn answer(&self, question: CountQuestion) -> Option<&'a CountAnswer> {
        let answer = self.counts.0.get(&question);
        if answer.is_none() {
            self.unanswered.borrow_mut().insert(question);
        }
        answer
    }

    /// An unanswered count is 0. The result of such a run is not used.
    pub fn count(&self, question: CountQuestion) -> u64 {
        self.answer(question).map_or(0, |answer| answer.count)
    }

    /// Counts some steps of work.
    pub fn spend(&self, steps: usize) -> Result<()> {
        self.steps.update(|it| it.saturating_add(steps));
        if self.steps.get() > MAX_SUGGEST_STEPS || self.unanswered.borrow().len() > MAX_TERMS {
            refuse!(
                "[suggest] passes the limit of {MAX_TERMS} terms or {MAX_SUGGEST_STEPS} steps; \
                 lower its [size], [max_errors] or [gram_size]"
            );
        }
        Ok(())
    }

    pub fn into_unanswered(self) -> Result<Vec<CountQuestion>> {
        self.spend(0)?;
        Ok(self.unanswered.into_inner().into_iter().collect())
    }
}
