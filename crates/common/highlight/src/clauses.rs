//! What a query looks for in a text. All its clauses count, except those that exclude rows.

use foldhash::HashMap;
use snapdex_query::{
    Expansion, Fuzzy, Query, Range, Scalar, SpanPath, Spans, SpansKind, TermPattern,
};
use snapdex_schema::FieldId;

/// The terms and phrases of a query. Each term, or set of terms, is a *pattern* with a number.
#[derive(Default)]
pub struct Clauses<'a> {
    terms: HashMap<&'a str, usize>,
    sets: Vec<(TermSet<'a>, usize)>,
    /// The patterns that are marked wherever they are, ascending. As in Lucene, a set is there as often
    /// as the query has it.
    pub anywhere: Vec<usize>,
    pub phrases: Vec<Phrase>,
}

/// Patterns that are marked only where they stand together.
#[derive(PartialEq)]
pub struct Phrase {
    /// The alternatives at each step.
    pub steps: Vec<Vec<Path>>,
    /// How many positions may lie between the steps, in all.
    pub slop: u32,
    pub is_ordered: bool,
}

/// Patterns, each after its offset from the start of its step. There is at least one.
pub type Path = Vec<(u32, usize)>;

#[derive(PartialEq)]
enum TermSet<'a> {
    Prefix(&'a str),
    Range(&'a Range),
    Pattern(&'a TermPattern),
    Fuzzy(&'a Fuzzy),
    Sorted(&'a [Scalar]),
}

impl<'a> Clauses<'a> {
    /// Those on the field `only`, or else on all fields.
    pub fn of(query: &'a Query, only: Option<FieldId>) -> Self {
        let mut clauses = Clauses::default();
        clauses.add(query, &|field| only.is_none_or(|only| only == *field));
        clauses.anywhere.sort_unstable();
        let is_set = |pattern: &usize| clauses.sets.iter().any(|(_, it)| it == pattern);
        clauses.anywhere.dedup_by(|a, b| a == b && !is_set(a));
        clauses
    }

    /// How many patterns there are.
    pub fn len(&self) -> usize {
        self.terms.len() + self.sets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The pattern that is just this term.
    pub fn exact(&self, term: &str) -> Option<usize> {
        self.terms.get(term).copied()
    }

    /// All the patterns that a term fits.
    pub fn matching(&self, term: &str) -> impl Iterator<Item = usize> {
        let sets = self.sets.iter().filter(|(set, _)| set.contains(term));
        self.exact(term).into_iter().chain(sets.map(|&(_, pattern)| pattern))
    }

    fn add(&mut self, query: &'a Query, counts: &dyn Fn(&FieldId) -> bool) {
        match query {
            Query::Word { field, word, .. } if counts(field) => self.add_term(word),
            Query::Terms { field, values } if counts(field) => match &values[..] {
                [Scalar::Text(term)] => self.add_term(term),
                [Scalar::Text(_), ..] => self.add_set(TermSet::Sorted(values)),
                _ => {}
            },
            Query::Range { field, range } if counts(field) => {
                // Every text would be above a number or a date.
                if let Some(Scalar::Text(_)) = range.from.as_ref().or(range.to.as_ref()) {
                    self.add_set(TermSet::Range(range));
                }
            }
            Query::Pattern { field, pattern } if counts(field) => {
                self.add_set(TermSet::Pattern(pattern));
            }
            Query::Phrase { field, words, .. } if counts(field) => {
                let steps = words.iter().map(|word| vec![vec![(0, self.term(word))]]).collect();
                self.add_phrase(steps, 0);
            }
            Query::Spans { field, spans, .. } if counts(field) => self.add_spans(spans, false),
            Query::Expansion(expansion) => match &**expansion {
                Expansion::Fuzzy { field, fuzzy, .. } if counts(field) => {
                    self.add_set(TermSet::Fuzzy(fuzzy));
                }
                Expansion::PhrasePrefix { field, spans, .. } if counts(field) => {
                    self.add_spans(spans, true);
                }
                Expansion::Blended { terms, .. } => {
                    let terms = terms.iter().filter(|(field, ..)| counts(field));
                    terms.for_each(|(_, term, _)| self.add_term(term));
                }
                Expansion::Fuzzy { .. }
                | Expansion::PhrasePrefix { .. }
                | Expansion::Neighbours { .. } => {}
            },
            Query::Bool(it) => {
                let wanted = it.must.iter().chain(&it.filter).chain(&it.should);
                wanted.for_each(|query| self.add(query, counts));
            }
            Query::Vector(_) => {}
            Query::FunctionScore(it) => self.add(&it.query, counts),
            _ => query.children().for_each(|query| self.add(query, counts)),
        }
    }

    fn add_spans(&mut self, spans: &'a Spans, ends_with_prefix: bool) {
        let mut path = |path: &'a SpanPath, is_open: bool| {
            let placed = path.iter().enumerate().map(|(at, (offset, term))| {
                let is_prefix = is_open && at + 1 == path.len();
                (*offset, if is_prefix { self.set(TermSet::Prefix(term)) } else { self.term(term) })
            });
            placed.collect()
        };
        let steps = spans.steps.iter().enumerate().map(|(at, paths)| {
            let is_open = ends_with_prefix && at + 1 == spans.steps.len();
            paths.iter().map(|it| path(it, is_open)).collect()
        });
        let steps: Vec<Vec<Path>> = steps.collect();
        match spans.kind {
            SpansKind::Synonyms => self.anywhere.extend(steps[0].iter().map(|path| path[0].1)),
            SpansKind::Phrase => self.add_phrase(steps, spans.slop),
        }
    }

    fn add_phrase(&mut self, mut steps: Vec<Vec<Path>>, slop: u32) {
        // As in Lucene, the gap that a stop word leaves may be anywhere in the phrase, or nowhere.
        let mut allowed = slop;
        for paths in &mut steps {
            let gap = paths.iter().map(|path| path[0].0).min().unwrap_or(0);
            paths.iter_mut().flatten().for_each(|(offset, _)| *offset -= gap);
            allowed = allowed.saturating_add(gap);
        }
        let phrase = Phrase { steps, slop: allowed, is_ordered: slop == 0 };
        if !self.phrases.contains(&phrase) {
            self.phrases.push(phrase);
        }
    }

    fn add_term(&mut self, term: &'a str) {
        let pattern = self.term(term);
        self.anywhere.push(pattern);
    }

    fn add_set(&mut self, set: TermSet<'a>) {
        let pattern = self.set(set);
        self.anywhere.push(pattern);
    }

    fn term(&mut self, term: &'a str) -> usize {
        let new = self.len();
        *self.terms.entry(term).or_insert(new)
    }

    fn set(&mut self, set: TermSet<'a>) -> usize {
        let known = self.sets.iter().find(|(known, _)| *known == set).map(|&(_, it)| it);
        known.unwrap_or_else(|| {
            self.sets.push((set, self.len()));
            self.len() - 1
        })
    }
}

impl TermSet<'_> {
    fn contains(&self, term: &str) -> bool {
        match self {
            TermSet::Prefix(prefix) => term.starts_with(prefix),
            TermSet::Range(range) => range.contains(&Scalar::Text(term.into())),
            TermSet::Pattern(pattern) => pattern.matches(term),
            TermSet::Fuzzy(fuzzy) => fuzzy.edits_to(term).is_some(),
            TermSet::Sorted(values) => values.binary_search(&Scalar::Text(term.into())).is_ok(),
        }
    }
}
