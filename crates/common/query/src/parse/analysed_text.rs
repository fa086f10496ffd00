//! From the tokens of a text to the queries for them, by the rules of Lucene's `QueryBuilder`.

use snapdex_schema::analysis::graph::{self, Step};
use snapdex_schema::analysis::{Analyzer, Token};
use snapdex_schema::{FieldId, Result};

use super::field::ParseContext;
use crate::limits::MAX_CLAUSES;
use crate::{Bool, Query, SpanPath, Spans, SpansKind};

/// What a text asks for in one field.
pub enum TextQuery {
    /// It has no terms.
    Blank,
    /// One query, to which `operator` and `minimum_should_match` do not apply.
    Whole(Query),
    /// A clause for each word, or for each set of alternatives.
    Clauses(Vec<Query>),
}

/// Makes the queries of one `text` field.
pub struct TextQueryBuilder<'a> {
    pub context: &'a ParseContext<'a>,
    pub field: FieldId,
    pub boost: f32,
    /// Whether a synonym of several words is a phrase, or else just needs all its words.
    pub synonyms_are_phrases: bool,
}

/// The tokens of a query's text. Each but the first counts as a clause.
pub fn tokens(context: &ParseContext, analyzer: &Analyzer, text: &str) -> Result<Vec<Token>> {
    context.analysed_bytes.spend(text.len().saturating_mul(analyzer.growth()))?;
    let tokens = analyzer.tokens(&[text], MAX_CLAUSES + 1)?;
    context.clauses.spend(tokens.len().saturating_sub(1))?;
    Ok(tokens)
}

impl TextQueryBuilder<'_> {
    pub fn build(&self, analyzer: &Analyzer, text: &str, is_phrase: bool) -> Result<TextQuery> {
        let tokens = tokens(self.context, analyzer, text)?;
        if tokens.len() > 1 && analyzer.is_graph(&tokens) {
            return self.of_graph(&tokens, is_phrase);
        }
        let positions: u64 = tokens.iter().map(|token| u64::from(token.increment)).sum();
        let stacks = tokens.chunk_by(|_, next| next.increment == 0);
        let stacks =
            stacks.map(|stack| (terms(stack.iter().map(|it| &it.term)), stack[0].increment));
        Ok(match tokens.len() {
            0 => TextQuery::Blank,
            _ if tokens.len() == 1 || positions <= 1 => {
                TextQuery::Whole(self.any_of(terms(tokens.iter().map(|token| &token.term))))
            }
            _ if is_phrase => TextQuery::Whole(self.phrase(stacks.collect())),
            _ => TextQuery::Clauses(stacks.map(|(terms, _)| self.any_of(terms)).collect()),
        })
    }

    /// One term, or several that are scored as one.
    fn any_of(&self, mut terms: Vec<String>) -> Query {
        if terms.len() == 1 {
            return Query::Word { field: self.field, word: terms.remove(0), boost: self.boost };
        }
        let step = terms.iter().map(|term| vec![(0, term.clone())]).collect();
        self.spans(SpansKind::Synonyms, vec![step], terms)
    }

    /// A phrase of the terms that may stand at each place, each with its increment.
    fn phrase(&self, places: Vec<(Vec<String>, u32)>) -> Query {
        let words = places.iter().flat_map(|(terms, _)| terms.clone()).collect::<Vec<_>>();
        let has_gaps = places[1..].iter().any(|&(_, increment)| increment > 1);
        // The plain matcher would miscount a term that a row has twice at one position.
        let stacks = self.context.mapping.analyzer(self.field).is_some_and(Analyzer::stacks);
        if words.len() == places.len() && !has_gaps && !stacks {
            return Query::Phrase { field: self.field, words, boost: self.boost };
        }
        let step = |(place, (terms, increment)): (usize, (Vec<String>, u32))| {
            let gap = if place == 0 { 0 } else { increment - 1 };
            terms.into_iter().map(|term| vec![(gap, term)]).collect()
        };
        self.spans(SpansKind::Phrase, places.into_iter().enumerate().map(step).collect(), words)
    }

    fn of_graph(&self, tokens: &[Token], is_phrase: bool) -> Result<TextQuery> {
        let steps = graph::steps(tokens, MAX_CLAUSES)?;
        let paths = || steps.iter().flat_map(|step| &step.paths);
        self.context.clauses.spend(paths().flatten().count().saturating_sub(tokens.len()))?;
        if steps.is_empty() {
            return Ok(TextQuery::Whole(Query::None));
        }
        if !is_phrase {
            return Ok(TextQuery::Clauses(
                steps.iter().map(|step| self.alternatives(step)).collect(),
            ));
        }
        let mut scored = terms(paths().flatten().map(|(term, _)| term));
        scored.sort_unstable();
        scored.dedup();
        let steps = steps
            .iter()
            .map(|step| step.paths.iter().map(|path| span_path(path, step.is_stack())).collect());
        Ok(TextQuery::Whole(self.spans(SpansKind::Phrase, steps.collect(), scored)))
    }

    fn alternatives(&self, step: &Step) -> Query {
        if step.is_stack() {
            return self.any_of(terms(step.paths.iter().map(|path| path[0].0)));
        }
        let of_path = |path: &Vec<(&str, u32)>| {
            let places = path.iter().map(|&(term, increment)| (vec![term.to_owned()], increment));
            if path.len() > 1 && self.synonyms_are_phrases {
                return self.phrase(places.collect());
            }
            let must = places.map(|(term, _)| self.any_of(term)).collect::<Vec<_>>();
            match <[Query; 1]>::try_from(must) {
                Ok([word]) => word,
                Err(must) => Query::Bool(Bool { must, ..Bool::default() }),
            }
        };
        let should = step.paths.iter().map(of_path).collect();
        Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() })
    }

    fn spans(&self, kind: SpansKind, steps: Vec<Vec<SpanPath>>, scored: Vec<String>) -> Query {
        let spans = Box::new(Spans { kind, steps, scored });
        Query::Spans { field: self.field, spans, boost: self.boost }
    }
}

fn terms(terms: impl Iterator<Item = impl ToString>) -> Vec<String> {
    terms.map(|term| term.to_string()).collect()
}

/// A path of a graph, within a phrase. OpenSearch forgets the gap before a word that has no longer
/// alternative, and puts any other gap one word early. Phrases must match here as they do there.
fn span_path(path: &[(&str, u32)], is_in_stack: bool) -> SpanPath {
    let gap = |place: usize| path.get(place).filter(|_| !is_in_stack).map_or(0, |it| it.1 - 1);
    let mut position = gap(0);
    let placed = path.iter().enumerate().map(|(place, &(term, _))| {
        position += u32::from(place > 0) + gap(place + 1);
        (position, term.to_owned())
    });
    placed.collect()
}
