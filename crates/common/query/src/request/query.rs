//! The query tree.
//!
//! Only words and phrases in `text` fields have scores of their own. The other leaves are filters
//! and score 0; where OpenSearch gives all matches of one a score, the parser wraps it in
//! [`Query::Constant`]. Boosts are already multiplied down into the leaves, as in Lucene.

use std::slice::{from_mut, from_ref};
use std::sync::Arc;

use snapdex_schema::{FieldId, Key};

use super::{Expansion, FunctionScore, GeoArea, NestedQuery, Range, Scalar, VectorQuery};
use crate::TermPattern;

/// A set of rows, each with an `f32` score.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Query {
    /// Every row.
    #[default]
    All,
    /// No row.
    None,
    /// Rows with one of these values in a field of any type; for `text`, with one of these words.
    Terms {
        /// The field.
        field: FieldId,
        /// Ascending, distinct, and at least one.
        values: Arc<[Scalar]>,
    },
    /// Rows with a value (for `text`, a word) in the range. A prefix is a range too.
    Range {
        /// The field.
        field: FieldId,
        /// The values that match.
        range: Range,
    },
    /// Rows with a keyword, or a word of a `text`, that fits a pattern.
    Pattern {
        /// The field.
        field: FieldId,
        /// The terms that match.
        pattern: TermPattern,
    },
    /// A query that is rewritten to the other kinds before any row is matched.
    Expansion(Box<Expansion>),
    /// Rows where the field is not NULL; for an array, where some element is not.
    Exists(FieldId),
    /// Rows with one of these keys, which are ascending, distinct and of the mapping's key type.
    Ids(Arc<[Key]>),
    /// Rows with this word in a `text` field, scored by BM25.
    Word {
        /// The field.
        field: FieldId,
        /// The analysed word.
        word: String,
        /// The product of the boosts above it.
        boost: f32,
    },
    /// Rows with these words side by side in a `text` field, scored by BM25. The frequency is the
    /// number of positions at which the phrase starts, and the idf is the sum of the words'.
    Phrase {
        /// The field.
        field: FieldId,
        /// Two or more analysed words, which may repeat.
        words: Vec<String>,
        /// The product of the boosts above it.
        boost: f32,
    },
    /// Rows with these spans in a `text` field, scored by BM25.
    Spans {
        /// The field.
        field: FieldId,
        /// What must be there.
        spans: Box<Spans>,
        /// The product of the boosts above it.
        boost: f32,
    },
    /// The rows that `filter` matches, all with one score.
    Constant {
        /// Its own scores are ignored.
        filter: Box<Query>,
        /// The score.
        score: ConstantScore,
    },
    /// Rows with a point in the area.
    Geo {
        /// A `geo_point`.
        field: FieldId,
        /// The area.
        area: GeoArea,
    },
    /// A query whose scores are changed by functions.
    FunctionScore(Box<FunctionScore>),
    /// Rows with a child that matches.
    Nested(Box<NestedQuery>),
    /// Rows with a vector near a given one.
    Vector(Box<VectorQuery>),
    /// A boolean combination.
    Bool(Bool),
    /// Rows that match any of the queries. The score is the best score plus a fraction of the
    /// others.
    DisMax {
        /// The alternatives.
        queries: Vec<Query>,
        /// That fraction, from 0 to 1.
        tie_breaker: f32,
    },
}

/// A pattern for the queries that hold no others.
macro_rules! leaf_queries {
    () => {
        Query::All
            | Query::None
            | Query::Terms { .. }
            | Query::Range { .. }
            | Query::Pattern { .. }
            | Query::Expansion(_)
            | Query::Exists(_)
            | Query::Geo { .. }
            | Query::Ids(_)
            | Query::Word { .. }
            | Query::Phrase { .. }
            | Query::Spans { .. }
    };
}

impl Query {
    /// The rows that match any of some queries, with the sum of their scores.
    pub fn any_of(should: Vec<Query>) -> Query {
        match should.is_empty() {
            true => Query::None,
            false => Query::Bool(Bool { should, minimum_should_match: 1, ..Bool::default() }),
        }
    }

    /// Whether what it matches in one row depends on the other rows.
    pub(crate) fn depends_on_other_rows(&self) -> bool {
        matches!(self, Query::Expansion(_)) || self.children().any(Query::depends_on_other_rows)
    }

    /// The queries directly inside this one, scored or not.
    pub fn children(&self) -> impl Iterator<Item = &Query> {
        let mut functions: &[_] = &[];
        let lists: [&[Query]; 4] = match self {
            Query::Constant { filter, .. } => [from_ref(filter), &[], &[], &[]],
            Query::Bool(it) => [&it.must, &it.filter, &it.should, &it.must_not],
            Query::DisMax { queries, .. } => [queries, &[], &[], &[]],
            Query::Vector(it) => [from_ref(&it.filter), &[], &[], &[]],
            Query::Nested(it) => [from_ref(&it.query), &[], &[], &[]],
            Query::FunctionScore(it) => {
                functions = &it.functions;
                [from_ref(&it.query), &[], &[], &[]]
            }
            leaf_queries!() => Default::default(),
        };
        lists.into_iter().flatten().chain(functions.iter().map(|it| &it.filter))
    }

    /// Like [`children`](Self::children), for changing them.
    pub fn children_mut(&mut self) -> impl Iterator<Item = &mut Query> {
        let mut functions: &mut [_] = &mut [];
        let lists: [&mut [Query]; 4] = match self {
            Query::Constant { filter, .. } => [from_mut(filter), &mut [], &mut [], &mut []],
            Query::Bool(it) => [&mut it.must, &mut it.filter, &mut it.should, &mut it.must_not],
            Query::DisMax { queries, .. } => [queries, &mut [], &mut [], &mut []],
            Query::Vector(it) => [from_mut(&mut it.filter), &mut [], &mut [], &mut []],
            Query::Nested(it) => [from_mut(&mut it.query), &mut [], &mut [], &mut []],
            Query::FunctionScore(it) => {
                functions = &mut it.functions;
                [from_mut(&mut it.query), &mut [], &mut [], &mut []]
            }
            leaf_queries!() => Default::default(),
        };
        lists.into_iter().flatten().chain(functions.iter_mut().map(|it| &mut it.filter))
    }
}

/// Synonyms, or a phrase with gaps or alternatives: what Lucene has `SynonymQuery`,
/// `MultiPhraseQuery` and `SpanNearQuery` for.
///
/// A step's spans are the places where a row has one of its paths, ordered by start and then by end.
/// Each span of the first step is followed through the others: each step passes over its spans that
/// start before the end so far, and never goes back. The frequency is the number of spans for which
/// every step then starts just at that end.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Spans {
    /// How it is weighted.
    pub kind: SpansKind,
    /// The alternatives at each step. There is at least one of each.
    pub steps: Vec<Vec<SpanPath>>,
    /// How many moves out of place a phrase's words may be. If it is not 0, each path is one term,
    /// and the frequency is the sloppy one of `query/README.md`.
    pub slop: u32,
    /// All the terms of the paths, each as often as its idf counts.
    pub scored: Vec<String>,
}

/// Terms, each with its offset from the start of the span, which ends after the last. A term that a
/// row has twice at one position starts two spans, unless a gap comes first.
pub type SpanPath = Vec<(u32, String)>;

/// What [`Spans`] stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SpansKind {
    /// One step of single terms. The idf is that of the commonest.
    Synonyms,
    /// The idf is the sum of those of the terms that some row has.
    Phrase,
}

/// The one score of all the matches of a [`Query::Constant`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ConstantScore {
    /// This score.
    Given(f32),
    /// BM25 of a boolean, as if it were the only word of a text.
    Boolean {
        /// The field.
        field: FieldId,
        /// The value.
        value: bool,
        /// The product of the boosts above it.
        boost: f32,
    },
}

/// Rows that match all of `must` and `filter`, none of `must_not`, and enough of `should`.
///
/// The score is the sum in `f64` of the scores of `must` and then of the matching `should`, in
/// order, rounded to `f32`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bool {
    /// Required, and scored.
    pub must: Vec<Query>,
    /// Required, and not scored.
    pub filter: Vec<Query>,
    /// Scored where they match.
    pub should: Vec<Query>,
    /// Forbidden.
    pub must_not: Vec<Query>,
    /// How many of `should` must match: at most all, and at least 1 if nothing else is required.
    pub minimum_should_match: usize,
}
