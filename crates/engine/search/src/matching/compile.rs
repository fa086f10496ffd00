//! Binding a query to one part: terms become postings, and values become ordinals or numbers.
//!
//! Clauses that cannot match in the part are simplified away here, so a small part costs only a
//! lookup or two.

use std::borrow::Cow;
use std::ops::{Bound, RangeInclusive};

use snapdex_query::{Bool, GeoArea, Query, Range, Scalar, Spans};
use snapdex_schema::{FieldId, FieldStorage, FieldType, Key, Mapping, NestedId, Result};
use snapdex_segment::{Doc, NumberLists, Ordinal, PartReader, Postings, RangeFilter};

use super::filter::{Filter, NestedFilter};
use super::geo::GeoFilter;
use super::pattern::fitting_terms;
use super::phrase::PhraseMatcher;
use super::postings_cursor::PostingsCursor;
use super::spans::SpanMatcher;
use super::term_states::TermStates;
use super::value_filters::{KeywordSetFilter, NumberRangeFilter, NumberSetFilter, overlaps};
use super::vector::VectorMatcher;
use crate::column_encoding::{numbers_equal_to, numbers_in};
use crate::deadline::Deadline;
use crate::doc_numbers::DocNumbers;
use crate::doc_set::DocSet;
use crate::messages::malformed;
use crate::ordered_key::number_of;

/// Looking up a term or a key costs about as much as testing this many docs.
const LOOKUP_WORK: usize = 8;

/// The cache misses of this many keys overlap.
const KEYS_PER_BATCH: usize = 64;

/// Up to this many numbers are each tested as a range, which a sketch or a band answers.
const MAX_NUMBERS_AS_RANGES: usize = 6;

/// Makes filters for one part.
#[derive(Clone, Copy)]
pub(crate) struct QueryCompiler<'a> {
    pub mapping: &'a Mapping,
    pub reader: &'a PartReader<'a>,
    pub deadline: &'a Deadline,
    term_states: Option<&'a TermStates<'a>>,
    /// If set, filters need be right only for these docs.
    only_docs: Option<&'a [Doc]>,
}

impl<'a> QueryCompiler<'a> {
    pub fn new(mapping: &'a Mapping, reader: &'a PartReader<'a>, deadline: &'a Deadline) -> Self {
        QueryCompiler { mapping, reader, deadline, term_states: None, only_docs: None }
    }

    /// This compiler, with some terms already looked up.
    pub fn with_term_states(self, term_states: &'a TermStates<'a>) -> Self {
        QueryCompiler { term_states: Some(term_states), ..self }
    }

    /// This compiler, for filters that will be asked only about these docs, which are ascending.
    pub fn for_docs(self, docs: &'a [Doc]) -> Self {
        QueryCompiler { only_docs: Some(docs), ..self }
    }

    pub fn filter(self, query: &Query) -> Result<Filter<'a>> {
        self.deadline.spend(64)?;
        Ok(match query {
            Query::All => Filter::All,
            Query::None => Filter::None,
            Query::Terms { field, values } => self.values(*field, values)?,
            Query::Range { field, range } => self.range(*field, range)?,
            Query::Pattern { field, pattern } => {
                let terms = self.reader.terms(*field);
                self.ordinals(*field, fitting_terms(&terms, pattern, self.deadline)?)?
            }
            Query::Expansion(_) => return Err(malformed()),
            Query::Exists(field) => self.exists(*field),
            Query::Ids(keys) => self.keys(keys)?,
            Query::Word { field, word: term, .. } => {
                self.term_cursor(*field, term)?.map_or(Filter::None, Filter::Term)
            }
            Query::Phrase { field, words: terms, .. } => {
                self.deadline.spend(64 * terms.len())?;
                let Some(phrase) = self.phrase(*field, terms)? else { return Ok(Filter::None) };
                let terms = phrase.approximation().map(|cursor| Filter::Term(Box::new(cursor)));
                let mut clauses = Vec::from_iter(terms);
                clauses.push(Filter::Phrase(phrase));
                Filter::and(clauses)
            }
            Query::Spans { field, spans, .. } => Filter::of_spans(self.spans(*field, spans)?),
            Query::Constant { filter, .. } => self.filter(filter)?,
            Query::Bool(bool) => self.bool(bool)?,
            Query::FunctionScore(it) => self.filter(&it.query)?,
            Query::Nested(it) => match self.nested(it.path, &it.query)? {
                NestedFilter { of_children: Filter::None, .. }
                | NestedFilter { part_children: 0, .. } => Filter::None,
                nested => Filter::Nested(Box::new(nested)),
            },
            Query::Vector(it) => {
                let is_near = Filter::Vector(Box::new(VectorMatcher::new(it, self.reader)));
                Filter::and(vec![self.filter(&it.filter)?, is_near])
            }
            Query::Geo { field, area } => self.geo(*field, *area)?,
            Query::DisMax { queries, .. } => Filter::at_least(1, self.filters(queries)?),
        })
    }

    pub fn spans(self, field: FieldId, spans: &Spans) -> Result<SpanMatcher<'a>> {
        SpanMatcher::new(spans, self.deadline, |term| self.term_cursor(field, term))
    }

    /// The compiler for the part's children at a path.
    pub fn children(self, path: NestedId) -> Self {
        QueryCompiler { reader: self.reader.children(path), only_docs: None, ..self }
    }

    pub fn nested(self, path: NestedId, of_children: &Query) -> Result<NestedFilter<'a>> {
        let children = self.children(path);
        Ok(NestedFilter {
            join: self.reader.join(path),
            of_children: children.filter(of_children)?,
            part_children: children.reader.len(),
        })
    }

    /// A term's postings, if the part has any.
    pub fn postings(self, field: FieldId, term: &str) -> Result<Option<Postings<'a>>> {
        let Some(ordinal) = self.ordinal(field, term)? else { return Ok(None) };
        Ok(Some(self.reader.terms(field).postings(ordinal)?))
    }

    fn ordinal(self, field: FieldId, term: &str) -> Result<Option<Ordinal>> {
        match self.term_states {
            Some(states) => states.find(self.reader, field, term),
            None => Ok(self.reader.terms(field).find(term)?),
        }
    }

    pub fn term_cursor(
        self,
        field: FieldId,
        term: &str,
    ) -> Result<Option<Box<PostingsCursor<'a>>>> {
        // Postings take a kilobyte, which would be copied even for a term that the part lacks.
        let Some(ordinal) = self.ordinal(field, term)? else { return Ok(None) };
        Ok(Some(Box::new(PostingsCursor::new(self.reader.terms(field).postings(ordinal)?))))
    }

    /// `None` if the part lacks one of the terms.
    pub fn phrase(self, field: FieldId, terms: &[String]) -> Result<Option<PhraseMatcher<'a>>> {
        PhraseMatcher::new(terms, |term| self.postings(field, term))
    }

    fn filters(self, queries: &[Query]) -> Result<Vec<Filter<'a>>> {
        queries.iter().map(|query| self.filter(query)).collect()
    }

    #[allow(clippy::wildcard_enum_match_arm, reason = "any other clause is kept as it is")]
    fn bool(self, bool: &Bool) -> Result<Filter<'a>> {
        let mut clauses = Vec::new();
        for query in bool.must.iter().chain(&bool.filter) {
            match self.filter(query)? {
                Filter::None => return Ok(Filter::None),
                clause => clauses.push(clause),
            }
        }
        if bool.minimum_should_match > 0 {
            clauses.push(Filter::at_least(bool.minimum_should_match, self.filters(&bool.should)?));
        }
        clauses.extend(self.filters(&bool.must_not)?.into_iter().map(Filter::not));
        Ok(Filter::and(clauses))
    }

    fn values(self, field: FieldId, values: &[Scalar]) -> Result<Filter<'a>> {
        if !self.has_terms(field) {
            self.deadline.spend(values.len())?;
            return Ok(self.numbers(field, values.iter().map(numbers_equal_to).collect()));
        }
        let terms = self.reader.terms(field);
        let mut found = Vec::new();
        for value in values {
            self.deadline.spend(LOOKUP_WORK)?;
            found.extend(terms.find(&term_of(value))?);
        }
        self.ordinals(field, found)
    }

    fn range(self, field: FieldId, range: &Range) -> Result<Filter<'a>> {
        if !self.mapping.field(field).kind.is_string() && !self.reader.has_lists(field) {
            return Ok(self.numbers(field, vec![numbers_in(range)]));
        }
        let [from, to] = [&range.from, &range.to].map(|end| end.as_ref().map(term_of));
        let from = from.as_deref().map_or(Bound::Unbounded, Bound::Included);
        let to = to.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        let mut found = Vec::new();
        self.reader.terms(field).between(from, to, |read, ordinals| {
            found.extend_from_slice(ordinals);
            self.deadline.spend(read)
        })?;
        if let Some(states) = self.term_states
            && found.len() > 1
            && self.mapping.field(field).kind == FieldType::Text
        {
            return states
                .docs_in_range(field, range, || self.union(field, found))
                .map(Filter::set);
        }
        self.ordinals(field, found)
    }

    fn geo(self, field: FieldId, area: GeoArea) -> Result<Filter<'a>> {
        let filter = GeoFilter::new(DocNumbers::open(self.reader, field, self.deadline), area);
        let (least, most) = filter.bounds.latitudes().into_inner();
        let latitudes = Range { from: Some(Scalar::Int(least)), to: Some(Scalar::Int(most + 1)) };
        Ok(Filter::and(vec![self.range(field, &latitudes)?, Filter::Geo(Box::new(filter))]))
    }

    fn exists(self, field: FieldId) -> Filter<'a> {
        match self.mapping.field(field).storage() {
            FieldStorage::Vector => Filter::HasText(self.reader.vectors(field).presence()),
            FieldStorage::Text => Filter::HasText(self.reader.lengths(field)),
            FieldStorage::Keyword { .. } => Filter::HasKeyword(self.reader.lengths(field)),
            FieldStorage::Integer | FieldStorage::Double => {
                self.numbers(field, vec![i128::MIN..=i128::MAX])
            }
        }
    }

    fn keys(self, keys: &[Key]) -> Result<Filter<'a>> {
        let mut docs = DocSet::new(self.reader.len());
        if let Some(asked) = self.only_docs.filter(|it| it.len() < keys.len()) {
            let column = self.reader.keys();
            for &doc in asked {
                self.deadline.spend(LOOKUP_WORK)?;
                if keys.binary_search(&column.key(doc)?).is_ok() {
                    docs.extend(&[doc]);
                }
            }
            return Ok(Filter::set(docs));
        }
        for keys in keys.chunks(KEYS_PER_BATCH) {
            self.deadline.spend(LOOKUP_WORK * keys.len())?;
            self.reader.prefetch_keys(keys.iter())?;
            keys.iter().try_for_each(|key| self.reader.find(key, |doc| docs.extend(&[doc])))?;
        }
        docs.sort();
        Ok(Filter::set(docs))
    }

    pub fn numbers(self, field: FieldId, mut ranges: Vec<RangeInclusive<i128>>) -> Filter<'a> {
        let column = self.reader.numbers(field);
        let bounds = column.bounds();
        ranges.retain(|range| !range.is_empty());
        let bands = self.reader.bands(field);
        let filter = |range| {
            let filter = RangeFilter::new(column, range);
            Filter::Range(Box::new(NumberRangeFilter::new(filter, bands)))
        };
        match &ranges[..] {
            _ if bounds.is_empty() || !overlaps(&ranges, &bounds) => Filter::None,
            [only] if column.is_full() && covers(only, &bounds) => Filter::All,
            _ if ranges.len() <= MAX_NUMBERS_AS_RANGES => {
                Filter::at_least(1, ranges.into_iter().map(filter).collect())
            }
            _ => Filter::Numbers(Box::new(NumberSetFilter::new(column, bands, ranges))),
        }
    }

    pub fn ordinals(self, field: FieldId, mut ordinals: Vec<Ordinal>) -> Result<Filter<'a>> {
        let terms = self.reader.terms(field);
        Ok(match ordinals[..] {
            [] => Filter::None,
            [only] => Filter::Term(Box::new(PostingsCursor::new(terms.postings(only)?))),
            // Text has no column to check a doc on.
            _ if self.mapping.field(field).kind == FieldType::Text => {
                Filter::set(self.union(field, ordinals)?)
            }
            _ => {
                ordinals.sort_unstable();
                let docs = self.doc_count(field, &ordinals)?;
                let runs = ordinals.chunk_by(|a, b| a.0 + 1 == b.0);
                Filter::Keywords(Box::new(KeywordSetFilter {
                    column: self.reader.keywords(field),
                    terms,
                    ordinals: runs.map(|run| run[0].0..=run[run.len() - 1].0).collect(),
                    docs,
                }))
            }
        })
    }

    /// The docs that have any of some terms.
    fn union(self, field: FieldId, ordinals: Vec<Ordinal>) -> Result<DocSet> {
        let docs = ordinals.len() as u64;
        let chosen = (&self.reader.terms(field), ordinals.into_iter());
        DocSet::of_terms(self.reader.len(), docs, chosen, self.deadline)
    }

    /// The sum of some terms' doc counts.
    fn doc_count(self, field: FieldId, ordinals: &[Ordinal]) -> Result<u64> {
        let terms = self.reader.terms(field);
        let count = |&ordinal| {
            self.deadline.spend(1).and_then(|()| Ok(u64::from(terms.doc_count(ordinal)?)))
        };
        ordinals.iter().map(count).sum()
    }

    fn has_terms(self, field: FieldId) -> bool {
        matches!(
            self.mapping.field(field).storage(),
            FieldStorage::Text | FieldStorage::Keyword { .. }
        )
    }
}

fn covers(outer: &RangeInclusive<i128>, inner: &RangeInclusive<i128>) -> bool {
    outer.contains(inner.start()) && outer.contains(inner.end())
}

fn term_of(scalar: &Scalar) -> Cow<'_, str> {
    match scalar {
        Scalar::Text(text) => text.into(),
        Scalar::Int(_) | Scalar::Double(_) => NumberLists::term_of(number_of(scalar)).into(),
    }
}
