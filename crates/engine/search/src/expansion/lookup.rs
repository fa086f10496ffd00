//! Finds the first few terms of some kind that a leaf's visible rows have.

use std::cmp::Ordering;
use std::ops::Bound;

use snapdex_query::{Expansion, Fuzzy};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Ordinal, TermDictionary, View};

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
            Expansion::Neighbours { .. } => Vec::new(),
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
        parts: &[OpenPart],
        cache: IndexCacheHandle,
    ) -> Result<Vec<FoundTerms>> {
        let mut all = Vec::with_capacity(lookups.len());
        for of_word in lookups.chunk_by(|a, b| a.sought == b.sought) {
            let new = |lookup| TermCollector::new(lookup, parts, cache);
            let mut collectors = of_word.iter().map(new).collect::<Result<Vec<_>>>()?;
            let mut in_each_part = |add: &dyn Fn(&mut TermCollector, OpenPart) -> Result<()>| {
                collectors
                    .iter_mut()
                    .try_for_each(|it| parts.iter().try_for_each(|&part| add(it, part)))
            };
            match of_word[0].sought {
                SoughtTerms::Exact(term) => in_each_part(&|it, part| it.add_exact(term, part))?,
                SoughtTerms::Prefix(start) => in_each_part(&|it, part| it.add_prefix(start, part))?,
                SoughtTerms::Near(fuzzy) => {
                    // The terms with one edit are far cheaper to find, and may leave little room.
                    let is_limited = of_word.iter().all(|it| it.max_terms < usize::MAX);
                    let first = if is_limited { fuzzy.max_edits.min(1) } else { fuzzy.max_edits };
                    for max_edits in first..=fuzzy.max_edits {
                        let matcher = FuzzyMatcher::new(Fuzzy { max_edits, ..fuzzy.clone() });
                        let min_edits = if max_edits == first { 0 } else { max_edits };
                        in_each_part(&|it, part| it.add_near(fuzzy, &matcher, min_edits, part))?;
                    }
                }
            }
            all.extend(collectors.into_iter().map(|collector| collector.found));
        }
        Ok(all)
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

type OpenPart<'a> = (QueryCompiler<'a>, &'a View);

/// The first terms of one lookup, among those of the parts so far. A term that has been pushed out
/// never comes back, so the counts of the others are whole.
struct TermCollector<'a> {
    field: FieldId,
    max_terms: usize,
    cache: IndexCacheHandle<'a>,
    found: FoundTerms,
}

impl<'a> TermCollector<'a> {
    fn new(lookup: &TermLookup, parts: &[OpenPart], cache: IndexCacheHandle<'a>) -> Result<Self> {
        let mut found = FoundTerms::default();
        for (part, view) in parts {
            let totals = view.totals(part.mapping.token_counter(lookup.field))?;
            found.field_docs += totals.docs;
            found.field_length += totals.length;
        }
        Ok(TermCollector { field: lookup.field, max_terms: lookup.max_terms, cache, found })
    }

    fn add_exact(&mut self, term: &str, part: OpenPart) -> Result<()> {
        let terms = part.0.reader.terms(self.field);
        terms
            .find(term)?
            .map(|ordinal| self.offer((&terms, ordinal), 1.0, part))
            .transpose()
            .map(drop)
    }

    fn add_prefix(&mut self, prefix: &str, part: OpenPart) -> Result<()> {
        let terms = part.0.reader.terms(self.field);
        let Some(first) = terms.count_before(prefix.as_bytes())? else {
            let end = snapdex_query::past_prefix(prefix);
            let end = end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
            return terms.between(Bound::Included(prefix), end, |read, ordinals| {
                part.0.deadline.spend(read)?;
                ordinals.iter().try_for_each(|&it| self.offer((&terms, it), 1.0, part).map(drop))
            });
        };
        for ordinal in (first..terms.len()).map(Ordinal) {
            let has_prefix = terms.bytes(ordinal)?.starts_with(prefix.as_bytes());
            if !has_prefix || !self.offer((&terms, ordinal), 1.0, part)? {
                break;
            }
        }
        Ok(())
    }

    /// Adds the terms that a matcher finds with at least `min_edits`.
    fn add_near(
        &mut self,
        fuzzy: &Fuzzy,
        matcher: &FuzzyMatcher,
        min_edits: u8,
        part: OpenPart,
    ) -> Result<()> {
        let terms = part.0.reader.terms(self.field);
        let best_similarity = fuzzy.similarity_at(min_edits, &fuzzy.word);
        let end = match self.found.terms.get(self.max_terms - 1) {
            Some(last) if last.similarity > best_similarity => return Ok(()),
            Some(last) if last.similarity == best_similarity => {
                terms.count_before(last.text.as_bytes())?.map_or(u32::MAX, |before| before + 1)
            }
            _ => u32::MAX,
        };
        let end = end.min(terms.len());
        let near = matcher.near_terms(self.field, end, part, self.cache)?;
        for (ordinal, edits) in near.before(end).filter(|&(_, edits)| edits >= min_edits) {
            self.offer((&terms, ordinal), fuzzy.similarity_at(edits, &terms.text(ordinal)?), part)?;
        }
        Ok(())
    }

    /// Counts a term's visible docs, and returns whether it is early enough in the order.
    fn offer(
        &mut self,
        (terms, ordinal): (&TermDictionary, Ordinal),
        similarity: f32,
        (part, view): OpenPart,
    ) -> Result<bool> {
        let text = terms.text(ordinal)?;
        part.deadline.spend(16 + text.len())?;
        let found = &mut self.found.terms;
        let place = found.binary_search_by(|it| it.compare(similarity, &text));
        if place == Err(self.max_terms) {
            return Ok(false);
        }
        let postings = terms.postings(ordinal)?;
        match (place, visible_among(part, (self.field, &text), postings, view, self.cache)?) {
            (Ok(place), docs) => found[place].docs += docs,
            (Err(_), 0) => {}
            (Err(place), docs) => {
                found.insert(place, FoundTerm { text: text.into(), similarity, docs });
                found.truncate(self.max_terms);
            }
        }
        Ok(true)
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
