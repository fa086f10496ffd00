//! The suggesters' part in a search: the root runs them, and the leaves count what they ask for.

use snapdex_query::{
    CountAnswer, CountQuestion, Fuzzy, Request, Suggest, SuggestProgress, TermCounts,
};
use snapdex_schema::{FieldId, Mapping, Result};
use snapdex_segment::View;

use crate::cache::{IndexCacheHandle, visible_docs};
use crate::expansion::{SoughtTerms, TermLookup};
use crate::matching::QueryCompiler;
use crate::messages::{RoundResponse, malformed};

/// What the root knows of the suggestions.
pub(crate) struct SuggestReducer<'a> {
    /// `None` if there is nothing more to do.
    suggest: Option<&'a Suggest>,
    counts: TermCounts,
    /// What the current round asks every leaf.
    pub questions: Vec<CountQuestion>,
    /// The response's `suggest`, once it is complete.
    pub json: Result<Option<String>>,
}

impl<'a> SuggestReducer<'a> {
    pub fn new(request: &'a Request) -> Self {
        let suggest = request.suggest.as_ref();
        let counts = TermCounts::default();
        let mut reducer = SuggestReducer { suggest, counts, questions: Vec::new(), json: Ok(None) };
        reducer.advance();
        reducer
    }

    /// Takes every leaf's answers to the questions.
    pub fn absorb(&mut self, responses: &mut [RoundResponse]) -> Result<()> {
        for response in responses {
            if response.counts.len() != self.questions.len() {
                return Err(malformed());
            }
            for (question, answer) in self.questions.iter().zip(response.counts.drain(..)) {
                self.counts.add(question, answer);
            }
        }
        self.advance();
        Ok(())
    }

    fn advance(&mut self) {
        let Some(suggest) = self.suggest else { return };
        self.json = match suggest.run(&self.counts) {
            Ok(SuggestProgress::Needs(questions)) => return self.questions = questions,
            Ok(SuggestProgress::Done(json)) => Ok(Some(json)),
            Err(refusal) => Err(refusal),
        };
        self.questions.clear();
        self.suggest = None;
    }
}

/// Answers a question for the visible docs of a leaf's parts.
pub(crate) fn answer(
    question: &CountQuestion,
    mapping: &Mapping,
    parts: &[(QueryCompiler, &View)],
    cache: IndexCacheHandle,
) -> Result<CountAnswer> {
    if question.field().is_some_and(|field| field.index() >= mapping.fields.len()) {
        return Err(malformed());
    }
    let sum = |count: &dyn Fn(QueryCompiler, &View) -> Result<u64>| {
        let each = parts.iter().map(|&(part, view)| part.deadline.spend(64).and(count(part, view)));
        Ok(CountAnswer { count: each.sum::<Result<_>>()?, ..CountAnswer::default() })
    };
    match *question {
        CountQuestion::Rows => sum(&|_, view| Ok(view.count())),
        CountQuestion::Length(field) => {
            sum(&|_, view| Ok(view.totals(mapping.token_counter(field))?.length))
        }
        CountQuestion::RowsWith(field, ref term) => {
            sum(&|part, view| visible_docs(part, (field, term), view, cache))
        }
        CountQuestion::Occurrences(field, ref term) => {
            sum(&|part, view| occurrences(part, (field, term), view))
        }
        CountQuestion::Near { field, ref word, max_edits, prefix_length } => {
            let fuzzy = Fuzzy::new(word.clone(), max_edits.min(2), prefix_length, true);
            let lookup =
                TermLookup { sought: SoughtTerms::Near(&fuzzy), field, max_terms: usize::MAX };
            let found = TermLookup::find_all(&[lookup], parts, cache)?.into_iter();
            let terms = found.flat_map(|found| found.terms).map(|term| (term.text, term.docs));
            Ok(CountAnswer { count: 0, terms: terms.collect() })
        }
    }
}

fn occurrences(part: QueryCompiler, (field, term): (FieldId, &str), view: &View) -> Result<u64> {
    let Some(mut postings) = part.postings(field, term)? else { return Ok(0) };
    let view = view.of_field(field)?;
    let mut sum = 0;
    while postings.next_block() {
        let (docs, frequencies) = postings.docs_and_frequencies();
        part.deadline.spend(docs.len())?;
        let visible = |(&doc, &frequency)| u64::from(view.contains(doc)) * u64::from(frequency);
        sum += docs.iter().zip(frequencies).map(visible).sum::<u64>();
    }
    Ok(sum)
}
