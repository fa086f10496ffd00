//! The keys of cache entries, and which queries use the same cached aggregation states.
//!
//! Aggregations depend on what matches and not on how it scores, so [`of_query`] leaves out boosts,
//! constant scores and the order of clauses. That key is only a hash. Queries that collide still
//! get correct answers, because states are corrected by comparing the matches themselves.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::FixedState;
use snapdex_query::{Nulls, Query, SortBy, SortKey, SpansKind, ValuesSource};
use snapdex_schema::{FieldId, FieldType, Mapping};

/// A hash of what a query matches. Queries with the same hash use the same cached aggregation
/// states.
pub fn of_query(query: &Query) -> u64 {
    match query {
        Query::All => hash(0u8),
        Query::None => hash(1u8),
        Query::Terms { field, values } => hash((2u8, field, values)),
        Query::Range { field, range } => hash((3u8, field, &range.from, &range.to)),
        Query::Pattern { field, pattern } => hash((11u8, field, pattern)),
        Query::Expansion(expansion) => hash((12u8, expansion)),
        Query::Exists(field) => hash((4u8, field)),
        Query::Ids(keys) => hash((5u8, keys)),
        Query::Word { field, word: term, .. } => of_term(*field, term),
        Query::Phrase { field, words: terms, .. } => hash((7u8, field, terms)),
        Query::Spans { field, spans, .. } => hash((10u8, field, &spans.steps, spans.slop)),
        Query::Constant { filter, .. } => of_query(filter),
        Query::FunctionScore(it) => of_query(&it.query),
        Query::Nested(it) => hash((21u8, it.path, of_query(&it.query))),
        Query::Vector(it) => hash((22u8, it, of_query(&it.filter))),
        Query::Geo { field, area } => hash((20u8, field, area)),
        Query::DisMax { queries, .. } => at_least(1, queries),
        Query::Bool(it) => {
            let forbidden = it.must_not.iter().map(|query| hash((8u8, of_query(query))));
            let enough = at_least(it.minimum_should_match, &it.should);
            let required = it.must.iter().chain(&it.filter).map(of_query);
            required.chain(forbidden).fold(enough, u64::wrapping_add)
        }
    }
}

/// Like [`of_query`], for a query that is a single term.
pub(super) fn of_term(field: FieldId, term: &str) -> u64 {
    hash((6u8, field, term))
}

fn at_least(least: usize, queries: &[Query]) -> u64 {
    match least {
        0 => 0,
        _ => hash((9u8, least, queries.iter().map(of_query).fold(0, u64::wrapping_add))),
    }
}

pub(super) fn hash(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

/// Whether a query's matches are just some postings lists, so that caching them would save nothing.
pub(super) fn has_postings_already(query: &Query, mapping: &Mapping) -> bool {
    match query {
        Query::All | Query::None | Query::Word { .. } | Query::Ids(_) => true,
        Query::Terms { field, values } => {
            let kind = mapping.field(*field).kind;
            values.len() == 1 && matches!(kind, FieldType::Text | FieldType::Keyword)
        }
        Query::Pattern { .. } | Query::Expansion(_) | Query::Nested(_) | Query::Vector(_) => false,
        Query::Range { .. } | Query::Exists(_) | Query::Geo { .. } | Query::Phrase { .. } => false,
        Query::Spans { spans, .. } => spans.kind == SpansKind::Synonyms,
        Query::Constant { filter, .. } => has_postings_already(filter, mapping),
        Query::FunctionScore(it) => has_postings_already(&it.query, mapping),
        Query::DisMax { queries, .. } => queries.iter().all(|it| has_postings_already(it, mapping)),
        Query::Bool(bool) => {
            let required: Vec<_> = bool.must.iter().chain(&bool.filter).collect();
            match (&required[..], bool.minimum_should_match) {
                _ if !bool.must_not.is_empty() => false,
                ([], 1) => bool.should.iter().all(|it| has_postings_already(it, mapping)),
                ([only], 0) => has_postings_already(only, mapping),
                _ => false,
            }
        }
    }
}

/// All that a cached result depends on, as bytes. Anything that can be hashed can be written to it.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct CacheKey(pub(super) Vec<u8>);

impl CacheKey {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether the key is short enough to cache. A longer query is seldom repeated, and its key
    /// would be most of the entry.
    pub fn is_short(&self) -> bool {
        const MAX_BYTES: usize = 1024;
        self.len() <= MAX_BYTES
    }

    pub fn add_len(&mut self, len: usize) {
        len.hash(self);
    }

    /// Adds all that decides what a query matches.
    pub fn add_query(&mut self, query: &Query) {
        std::mem::discriminant(query).hash(self);
        match query {
            Query::All | Query::None => {}
            Query::Terms { field, values } => (field, values).hash(self),
            Query::Range { field, range } => (field, &range.from, &range.to).hash(self),
            Query::Pattern { field, pattern } => (field, pattern).hash(self),
            Query::Expansion(expansion) => expansion.hash(self),
            Query::Exists(field) => field.hash(self),
            Query::Ids(keys) => keys.hash(self),
            Query::Word { field, word: term, .. } => (field, term).hash(self),
            Query::Phrase { field, words: terms, .. } => (field, terms).hash(self),
            Query::Spans { field, spans, .. } => (field, &spans.steps, spans.slop).hash(self),
            Query::Constant { filter, .. } => self.add_query(filter),
            Query::FunctionScore(it) => self.add_query(&it.query),
            Query::Nested(it) => {
                it.path.hash(self);
                self.add_query(&it.query);
            }
            Query::Vector(it) => {
                it.hash(self);
                self.add_query(&it.filter);
            }
            Query::Geo { field, area } => (field, area).hash(self),
            Query::DisMax { queries, .. } => self.add_queries(queries),
            Query::Bool(bool) => {
                bool.minimum_should_match.hash(self);
                for queries in [&bool.must, &bool.filter, &bool.should, &bool.must_not] {
                    self.add_queries(queries);
                }
            }
        }
    }

    /// Adds all that decides an order of hits.
    pub fn add_sort(&mut self, sort: &[SortKey]) {
        sort.len().hash(self);
        for SortKey { by, descending, nulls, format: _ } in sort {
            (std::mem::discriminant(by), descending, *nulls == Nulls::First).hash(self);
            if let SortBy::Field { values: ValuesSource { field, missing }, mode } = by {
                (field, missing, mode).hash(self);
            } else if let SortBy::Index(name) = by {
                name.hash(self);
            } else if let SortBy::Distance(distance) = by {
                distance.hash(self);
            } else if let SortBy::Nested(it) = by {
                (it.values.field, &it.values.missing, it.mode).hash(self);
                self.add_query(&it.filter);
            }
        }
    }

    pub fn add_queries(&mut self, queries: &[Query]) {
        queries.len().hash(self);
        queries.iter().for_each(|query| self.add_query(query));
    }
}

/// What [`Hash`] writes for one value is never the start of what it writes for another.
impl Hasher for CacheKey {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        hash(&self.0)
    }
}
