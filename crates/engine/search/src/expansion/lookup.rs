//! Finds the first few terms of some kind that a leaf's visible rows have.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::Bound;

use snapdex_query::{Expansion, Fuzzy};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Ordinal, View};

use super::fuzzy::FuzzyMatcher;
use crate::cache::{IndexCacheHandle, visible_among};
use crate::matching::QueryCompiler;
use crate::messages::{FoundTerm, FoundTerms, TermStatistics};

/// A search of one field's terms.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TermLookup<'a> {
    /// It sorts first, so that the lookups of one word in several fields can share an automaton.
    pub sought: SoughtTerms<'a>,
    pub field: FieldId,
    pub max_terms: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SoughtTerms<'a> {
    Exact(&'a str),
    Prefix(&'a str),
    Near(&'a Fuzzy),
}

impl<'a> TermLookup<'a> {
    pub fn of(expansion: &'a Expansion) -> Vec<Self> {
        match *expansion {
            Expansion::Fuzzy { field, ref fuzzy, max_terms, .. } => {
                vec![TermLookup { sought: SoughtTerms::Near(fuzzy), field, max_terms }]
            }
            Expansion::PhrasePrefix { field, ref spans, max_terms, .. } => {
                let ends = spans.steps.last().into_iter().flatten().flat_map(|path| path.last());
                let sought = ends.map(|(_, prefix)| SoughtTerms::Prefix(prefix));
                sought.map(|sought| TermLookup { sought, field, max_terms }).collect()
            }
            Expansion::Blended { ref terms, .. } => {
                terms.iter().map(|(field, term, _)| TermLookup::exact(*field, term)).collect()
            }
        }
    }

    pub fn exact(field: FieldId, term: &'a str) -> Self {
        TermLookup { sought: SoughtTerms::Exact(term), field, max_terms: 1 }
    }

    /// Makes some sorted lookups in the parts of a leaf.
    pub fn find_all(
        lookups: &[Self],
        parts: &[(QueryCompiler, &View)],
        cache: IndexCacheHandle,
    ) -> Result<Vec<FoundTerms>> {
        let mut all = Vec::with_capacity(lookups.len());
        for of_word in lookups.chunk_by(|a, b| a.sought == b.sought) {
            let matcher = FuzzyMatcher::default();
            for lookup in of_word {
                let mut found = FoundTerms::default();
                for &part in parts {
                    lookup.add_part(&mut found, part, &matcher, cache)?;
                }
                all.push(found);
            }
        }
        Ok(all)
    }

    fn add_part(
        &self,
        found: &mut FoundTerms,
        (part, view): (QueryCompiler, &View),
        matcher: &FuzzyMatcher,
        cache: IndexCacheHandle,
    ) -> Result<()> {
        let totals = view.totals(part.mapping.token_counter(self.field))?;
        found.field_docs += totals.docs;
        found.field_length += totals.length;
        let terms = part.reader.terms(self.field);
        // Returns whether the term is early enough in the order.
        let mut offer = |ordinal, text: Cow<str>, similarity| -> Result<bool> {
            part.deadline.spend(16 + text.len())?;
            let place = found.terms.binary_search_by(|it| it.compare(similarity, &text));
            if place == Err(self.max_terms) {
                return Ok(false);
            }
            let postings = terms.postings(ordinal)?;
            match (place, visible_among(part, (self.field, &text), postings, view, cache)?) {
                (Ok(place), docs) => found.terms[place].docs += docs,
                (Err(_), 0) => {}
                (Err(place), docs) => {
                    found.terms.insert(place, FoundTerm { text: text.into(), similarity, docs });
                    found.terms.truncate(self.max_terms);
                }
            }
            Ok(true)
        };
        match self.sought {
            SoughtTerms::Exact(term) => {
                terms.find(term)?.map(|ordinal| offer(ordinal, term.into(), 1.0)).transpose()?;
            }
            SoughtTerms::Near(fuzzy) => {
                let near = matcher.near_terms(fuzzy, self.field, (part, view), cache)?;
                for (ordinal, similarity) in near.within(&terms) {
                    offer(ordinal, terms.text(ordinal)?, similarity)?;
                }
            }
            SoughtTerms::Prefix(prefix) => match terms.count_before(prefix.as_bytes())? {
                Some(first) => {
                    for ordinal in (first..terms.len()).map(Ordinal) {
                        let text = terms.text(ordinal)?;
                        if !text.starts_with(prefix) || !offer(ordinal, text, 1.0)? {
                            break;
                        }
                    }
                }
                None => {
                    let end = snapdex_query::past_prefix(prefix);
                    let end = end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
                    terms.between(Bound::Included(prefix), end, |read, ordinals| {
                        for &ordinal in ordinals {
                            offer(ordinal, terms.text(ordinal)?, 1.0)?;
                        }
                        part.deadline.spend(read)
                    })?;
                }
            },
        }
        Ok(())
    }

    /// Adds what another leaf has found.
    pub fn merge(&self, all: &mut FoundTerms, more: FoundTerms) {
        all.field_docs = all.field_docs.saturating_add(more.field_docs);
        all.field_length = all.field_length.saturating_add(more.field_length);
        all.terms.extend(more.terms);
        all.terms.sort_by(|a, b| a.compare(b.similarity, &b.text));
        all.terms.dedup_by(|later, first| {
            let is_same = later.text == first.text;
            if is_same {
                first.docs = first.docs.saturating_add(later.docs);
            }
            is_same
        });
        all.terms.truncate(self.max_terms);
    }
}

impl FoundTerm {
    /// The most similar terms come first, and those that are as similar are in bytewise order.
    fn compare(&self, similarity: f32, text: &str) -> Ordering {
        similarity.total_cmp(&self.similarity).then_with(|| self.text.as_str().cmp(text))
    }
}

impl FoundTerms {
    /// Each term, with its statistics.
    pub fn each(&self) -> impl Iterator<Item = (&str, TermStatistics)> {
        self.terms.iter().map(|term| (term.text.as_str(), self.statistics(term.docs)))
    }

    /// The statistics of a term of this field that so many docs have.
    pub fn statistics(&self, term_docs: u64) -> TermStatistics {
        TermStatistics { field_docs: self.field_docs, field_length: self.field_length, term_docs }
    }

    /// How many docs have the commonest term.
    pub fn most_docs(&self) -> u64 {
        self.terms.iter().map(|term| term.docs).max().unwrap_or(0)
    }
}
