//! From the tokens of a text to the queries for them, by the rules of Lucene's `QueryBuilder`.

use serde_json::{Value, json};
use snapdex_schema::analysis::graph::{self, Step};
use snapdex_schema::analysis::{Analyzer, Token};
use snapdex_schema::{FieldType, Result};

use super::clauses::{constant, dis_max, term, with_minimum};
use super::field::{ParseContext, ResolvedField};
use super::fuzziness::{ExpansionOptions, Fuzziness};
use super::pattern_queries;
use crate::limits::MAX_CLAUSES;
use crate::options::text;
use crate::{Bool, Expansion, ParseStep, Query, SpanPath, Spans, SpansKind};

/// How a text is searched for, in any field.
#[derive(Clone, Copy)]
pub struct TextOptions<'a> {
    pub kind: MatchKind,
    /// The analyser that the query names, in place of each field's own.
    pub analyzer: Option<&'a Analyzer>,
    /// Whether a synonym of several words is a phrase, or else just needs all its words.
    pub synonyms_are_phrases: bool,
    pub needs_all_words: bool,
    pub minimum_should_match: Option<&'a str>,
    /// Whether a text without words matches every row, rather than being left out.
    pub blank_matches_all: bool,
    pub slop: u32,
    pub fuzziness: Option<Fuzziness>,
    pub expansion: ExpansionOptions,
    /// The fraction of the other fields' scores that is added to the best one's.
    pub tie_breaker: f32,
}

/// What the words of a text mean together.
#[derive(Clone, Copy, PartialEq)]
pub enum MatchKind {
    Words,
    /// Each word may be in any of the fields that share an analyser.
    CrossFields,
    /// The last word is only the start of one.
    BoolPrefix,
    Phrase,
    PhrasePrefix,
}

/// One of the fields that a query searches.
pub struct Target<'a> {
    pub field: ResolvedField<'a>,
    /// The product of its own boost and those above it.
    pub boost: f32,
    /// Whether a query that the field cannot answer matches nothing, rather than being refused.
    pub lenient: bool,
}

/// Makes the queries of some fields that share an analyser. Only `cross_fields` has more than one.
#[derive(Clone, Copy)]
pub struct TextQueryBuilder<'a> {
    pub context: &'a ParseContext<'a>,
    pub options: TextOptions<'a>,
    pub targets: &'a [Target<'a>],
}

/// The terms that may stand at each place of a phrase, each with its increment.
pub type Places = Vec<(Vec<String>, u32)>;

/// The tokens of a query's text. Each but the first counts as a clause.
pub fn tokens(context: &ParseContext, analyzer: &Analyzer, text: &str) -> Result<Vec<Token>> {
    (context.check)(ParseStep::Clause)?;
    context.analysed_bytes.spend(text.len().saturating_mul(analyzer.growth()))?;
    let tokens = analyzer.tokens(&[text], MAX_CLAUSES + 1)?;
    context.clauses.spend(tokens.len().saturating_sub(1))?;
    Ok(tokens)
}

pub fn places(tokens: &[Token]) -> Places {
    let stacks = tokens.chunk_by(|_, next| next.increment == 0);
    stacks.map(|stack| (terms(stack.iter().map(|it| &it.term)), stack[0].increment)).collect()
}

impl MatchKind {
    pub fn is_phrase(self) -> bool {
        matches!(self, MatchKind::Phrase | MatchKind::PhrasePrefix)
    }
}

impl<'a> TextOptions<'a> {
    /// What cuts a text into the terms of a field. Without one, the whole text is one value.
    pub fn analyzer_of(&self, context: &ParseContext<'a>, target: &Target) -> Option<&'a Analyzer> {
        let own = || context.mapping.search_analyzer(target.field.id, self.kind.is_phrase());
        self.analyzer.or_else(|| target.has_words().then(own))
    }

    /// Joins the clauses for a text's words by its operator.
    pub fn join(&self, clauses: Vec<Query>) -> Result<Query> {
        let clauses = match self.needs_all_words {
            true => Bool { must: clauses, ..Bool::default() },
            false => Bool { should: clauses, ..Bool::default() },
        };
        with_minimum(clauses, self.minimum_should_match)
    }
}

impl Target<'_> {
    pub fn has_words(&self) -> bool {
        self.field.kind == FieldType::Text && !self.field.is_unindexed
    }

    pub fn leniently(&self, query: Result<Query>) -> Result<Query> {
        if self.lenient { query.or(Ok(Query::None)) } else { query }
    }

    /// A query that needs terms. Leniency forgives the field's type, but never a passed limit.
    pub fn with_terms(&self, owner: &str, query: impl FnOnce() -> Result<Query>) -> Result<Query> {
        match self.field.must_have_terms(owner) {
            Ok(()) => query(),
            Err(refusal) => self.leniently(Err(refusal)),
        }
    }

    /// The rows with a term that starts so.
    pub fn prefix(&self, start: &str) -> Result<Query> {
        Ok(constant(self.leniently(pattern_queries::prefix(&self.field, start))?, self.boost))
    }

    fn with_positions(&self, query: impl FnOnce() -> Result<Query>) -> Result<Query> {
        let owner = "a phrase, or an analyzer that stacks tokens";
        match self.field.must_be(self.field.kind == FieldType::Text, owner) {
            Ok(()) => self.with_terms(owner, query),
            Err(refusal) => self.leniently(Err(refusal)),
        }
    }

    fn spans(&self, spans: Spans) -> Query {
        Query::Spans { field: self.field.id, spans: spans.into(), boost: self.boost }
    }
}

impl TextQueryBuilder<'_> {
    /// The query for a text, unless that has no terms.
    pub fn build(&self, value: &Value) -> Result<Option<Query>> {
        let text = text("query", value)?;
        let kind = self.options.kind;
        let first = &self.targets[0];
        let Some(analyzer) = self.options.analyzer_of(self.context, first) else {
            let is_prefix = kind == MatchKind::BoolPrefix && first.field.is_string();
            return if is_prefix { first.prefix(text) } else { self.value(value) }.map(Some);
        };
        let tokens = tokens(self.context, analyzer, text)?;
        let Some(last) = tokens.last() else {
            let boost = self.targets.iter().map(|target| target.boost).fold(0.0, f32::max);
            return Ok(self.options.blank_matches_all.then(|| constant(Query::All, boost)));
        };
        self.context.clauses.spend((tokens.len() - 1) * (self.targets.len() - 1))?;
        if tokens.len() > 1 && analyzer.is_graph(&tokens) {
            return self.of_graph(&tokens).map(Some);
        }
        // A word that a space or a comma follows is complete.
        let ends_in_prefix =
            kind == MatchKind::BoolPrefix && last.offsets.end == text.encode_utf16().count();
        self.of_places(places(&tokens), ends_in_prefix).map(Some)
    }

    fn of_places(&self, mut places: Places, ends_in_prefix: bool) -> Result<Query> {
        let is_one_word = matches!(&places[..], [(terms, gap)] if terms.len() == 1 || *gap <= 1);
        let kind = self.options.kind;
        if kind == MatchKind::PhrasePrefix || (kind == MatchKind::Phrase && !is_one_word) {
            return self.phrase(places);
        }
        let last = self.word(places.pop().expect("there is a token").0, ends_in_prefix);
        if is_one_word {
            return last;
        }
        let others = places.into_iter().map(|(terms, _)| self.word(terms, false));
        self.options.join(others.chain([last]).collect::<Result<_>>()?)
    }

    /// The rows that have a value in any of the fields.
    fn value(&self, value: &Value) -> Result<Query> {
        self.in_each(|target @ Target { field, boost, .. }| match self.options.fuzziness {
            Some(fuzziness) => target.with_terms("fuzziness", || {
                let word = text("query", value)?;
                self.options.expansion.fuzzy(self.context, field, word, fuzziness, *boost)
            }),
            None => target.leniently(term(field, value, *boost)),
        })
    }

    /// One term, or several that are scored as one.
    pub fn word(&self, mut terms: Vec<String>, is_prefix: bool) -> Result<Query> {
        let [target] = self.targets else { return self.blend(&terms) };
        if terms.len() == 1 {
            let term = terms.remove(0);
            return if is_prefix { target.prefix(&term) } else { self.value(&term.into()) };
        }
        let step = terms.iter().map(|term| vec![(0, term.clone())]).collect();
        let synonyms =
            Spans { kind: SpansKind::Synonyms, steps: vec![step], slop: 0, scored: terms };
        target.with_positions(|| Ok(target.spans(synonyms)))
    }

    /// Any of the terms in any of the fields, scored as if those were one field.
    fn blend(&self, terms: &[String]) -> Result<Query> {
        let mut queries = Vec::new();
        let mut blended = Vec::new();
        for target @ Target { field, boost, .. } in self.targets {
            for word in terms {
                match target.has_words() {
                    true => blended.push((field.id, word.clone(), *boost)),
                    false => queries.push(target.leniently(term(field, &json!(word), *boost))?),
                }
            }
        }
        let tie_breaker = self.options.tie_breaker;
        if !blended.is_empty() {
            queries
                .push(Query::Expansion(Expansion::Blended { terms: blended, tie_breaker }.into()));
        }
        Ok(dis_max(queries, tie_breaker))
    }

    fn phrase(&self, places: Places) -> Result<Query> {
        let words = places.iter().flat_map(|(terms, _)| terms.clone()).collect::<Vec<_>>();
        let is_plain = words.len() == places.len()
            && places[1..].iter().all(|&(_, increment)| increment == 1)
            && self.options.slop == 0;
        let step = |(place, (terms, increment)): (usize, &(Vec<String>, u32))| {
            let gap = if place == 0 { 0 } else { increment - 1 };
            terms.iter().map(|term| vec![(gap, term.clone())]).collect()
        };
        self.in_each(|target @ &Target { ref field, boost, .. }| {
            if is_plain
                && places[0].1 == 1
                && let Some(query) = self.among_shingles(target, &words)?
            {
                return Ok(query);
            }
            // The plain matcher would miscount a term that a row has twice at one position.
            if is_plain
                && self.options.kind == MatchKind::Phrase
                && self.context.mapping.analyzer(field.id).is_some_and(|it| !it.stacks())
            {
                return Ok(Query::Phrase { field: field.id, words: words.clone(), boost });
            }
            self.phrase_of_steps(target, places.iter().enumerate().map(step).collect(), false)
        })
    }

    /// A phrase in a `search_as_you_type` field, as one of the longest shingles that its words fill.
    fn among_shingles(&self, target: &Target, words: &[String]) -> Result<Option<Query>> {
        let fields = self.context.mapping.shingle_fields(target.field.id);
        let Some((size, field)) = (2..=words.len()).zip(fields).last() else { return Ok(None) };
        let target = Target { field: self.context.field(&field.name)?, ..*target };
        if self.options.kind == MatchKind::PhrasePrefix && size == words.len() {
            return target.prefix(&words.join(" ")).map(Some);
        }
        let mut options = self.options;
        options.expansion.max_terms = MAX_CLAUSES;
        let places = words.windows(size).map(|shingle| (vec![shingle.join(" ")], 1)).collect();
        TextQueryBuilder { options, targets: &[target], ..*self }.of_places(places, false).map(Some)
    }

    /// In a graph, a term that comes twice is scored once.
    fn phrase_of_steps(
        &self,
        target: &Target,
        steps: Vec<Vec<SpanPath>>,
        is_graph: bool,
    ) -> Result<Query> {
        let is_prefix = self.options.kind == MatchKind::PhrasePrefix;
        let (last, others) = steps.split_last().expect("a phrase has a word");
        let complete = last.iter().flat_map(|path| &path[..path.len() - usize::from(is_prefix)]);
        let mut scored = terms(others.iter().flatten().flatten().chain(complete).map(|it| &it.1));
        if is_graph {
            scored.sort_unstable();
            scored.dedup();
        }
        let prefixes = last.len();
        let slop = if others.is_empty() { 0 } else { self.options.slop };
        let spans = Spans { kind: SpansKind::Phrase, steps, slop, scored };
        target.with_positions(|| {
            if !is_prefix {
                return Ok(target.spans(spans));
            }
            let max_terms = self.options.expansion.max_terms;
            self.context.expanded_terms.spend(max_terms.saturating_mul(prefixes))?;
            let Target { field: ResolvedField { id: field, .. }, boost, .. } = *target;
            Ok(Query::Expansion(Expansion::PhrasePrefix { field, spans, max_terms, boost }.into()))
        })
    }

    fn of_graph(&self, tokens: &[Token]) -> Result<Query> {
        let steps = graph::steps(tokens, MAX_CLAUSES)?;
        let terms = steps.iter().flat_map(|step| &step.paths).flatten().count();
        self.context.clauses.spend(terms.saturating_sub(tokens.len()) * self.targets.len())?;
        let Some((last, others)) = steps.split_last() else { return Ok(Query::None) };
        if !self.options.kind.is_phrase() {
            let others = others.iter().map(|step| self.alternatives(step, false));
            let last = self.alternatives(last, self.options.kind == MatchKind::BoolPrefix);
            return self.options.join(others.chain([last]).collect::<Result<_>>()?);
        }
        if self.options.slop > 0 {
            return self.each_whole_path(&steps);
        }
        let steps = steps
            .iter()
            .map(|step| step.paths.iter().map(|path| span_path(path, step.is_stack())).collect());
        self.phrase_of_steps(&self.targets[0], steps.collect(), true)
    }

    /// A phrase for each path from one end of a graph to the other.
    fn each_whole_path(&self, steps: &[Step]) -> Result<Query> {
        let count = steps.iter().map(|step| step.paths.len()).fold(1, usize::saturating_mul);
        self.context.clauses.spend((count - 1).saturating_mul(steps.len()))?;
        let mut paths = vec![Vec::new()];
        for step in steps {
            let longer = |path: Vec<_>| step.paths.iter().map(move |end| [&path[..], end].concat());
            paths = paths.into_iter().flat_map(longer).collect();
        }
        self.any_path(&paths)
    }

    fn alternatives(&self, step: &Step, is_prefix: bool) -> Result<Query> {
        if step.is_stack() {
            return self.word(terms(step.paths.iter().map(|path| path[0].0)), is_prefix);
        }
        let kind = match (self.options.synonyms_are_phrases, is_prefix) {
            (false, _) => MatchKind::Words,
            (true, false) => MatchKind::Phrase,
            (true, true) => MatchKind::PhrasePrefix,
        };
        let options = TextOptions {
            kind,
            needs_all_words: true,
            minimum_should_match: None,
            slop: 0,
            ..self.options
        };
        TextQueryBuilder { options, ..*self }.any_path(&step.paths)
    }

    fn any_path(&self, paths: &[Vec<(&str, u32)>]) -> Result<Query> {
        let of_path = |path: &Vec<(&str, u32)>| {
            let places = path.iter().map(|&(term, increment)| (vec![term.to_owned()], increment));
            self.of_places(places.collect(), false)
        };
        Ok(Query::any_of(paths.iter().map(of_path).collect::<Result<_>>()?))
    }

    fn in_each(&self, query: impl FnMut(&Target) -> Result<Query>) -> Result<Query> {
        let queries = self.targets.iter().map(query).collect::<Result<_>>()?;
        Ok(dis_max(queries, self.options.tie_breaker))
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
