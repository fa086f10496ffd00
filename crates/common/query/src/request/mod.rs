//! The parsed request: plain data, bound to one mapping.

mod aggregation;
mod copy_size;
mod expansion;
mod function_score;
mod geo;
mod grouped_hits;
mod highlight;
mod hit_members;
mod knn;
mod nested;
mod pipeline;
mod queries;
mod query;
mod scalar;
mod spread;
mod stages;
mod term_filter;

pub use aggregation::*;
pub use expansion::{Expansion, Fuzzy};
pub use function_score::*;
pub use geo::{DistanceSort, GeoArea, GeoBox};
pub use grouped_hits::{BucketHits, Collapse};
pub use highlight::{FragmentBounds, HighlightOptions, HighlightedField};
pub use hit_members::{HitField, HitMembers};
pub use knn::VectorQuery;
pub use nested::{ChildScoreMode, NestedHits, NestedQuery, NestedSort};
pub use pipeline::{BucketSort, BucketSortBy, CumulativeSum, Pipeline};
pub use query::{Bool, ConstantScore, Query, SpanPath, Spans, SpansKind};
pub use scalar::{Range, Scalar, past_prefix};
pub use spread::{Estimate, Spread};
pub use stages::{Ranking, Rescorer, Stages};
pub(crate) use stages::{combined, weight};
use std::sync::Arc;
pub use term_filter::TermFilter;
pub(crate) use term_filter::ValueSet;

use snapdex_schema::{Bm25Parameters, FieldId, FieldType, Mapping};

use crate::{Format, RangedKeywords, SourceColumn, Suggest};

/// One search.
#[derive(Clone, Debug, Default)]
pub struct Request {
    /// Which rows match, and how they score. Aggregations see all of its matches.
    pub query: Query,
    /// Narrows the hits and their total, but not the aggregations. It moves no score.
    pub post_filter: Option<Query>,
    /// A row that scores less does not match, for the hits or the aggregations. It is above 0.
    pub min_score: Option<f32>,
    /// If set, this is answered by [other requests](Self::stage_after).
    pub stages: Option<Box<Stages>>,
    /// How many of the outermost layers of `query` have been added by rescoring.
    pub rescoring_depth: usize,
    /// The queries that have a `_name`, in the order of those. Each hit lists the ones that match it.
    pub named_queries: Vec<(String, Query)>,
    /// The search is answered as if the index had only the rows that match this.
    pub restriction: Option<Query>,
    /// The fields whose parameters of BM25 are not the usual ones, in order.
    pub similarities: Vec<(FieldId, Bm25Parameters)>,
    /// How many hits to skip.
    pub from: usize,
    /// How many hits to return.
    pub size: usize,
    /// The order of hits, never empty. Ties break by primary key, ascending.
    pub sort: Vec<SortKey>,
    /// Whether each hit prints its `sort` values. If not, the order is by score, descending.
    pub sort_values: bool,
    /// Whether each hit prints its `_score`, or `null`.
    pub scores: bool,
    /// Whether `max_score` is the best score of all that `hits.total` counts, or `null`.
    pub max_score: bool,
    /// One value for each sort key, `None` for a missing one. Only rows that sort strictly later
    /// on those keys are hits. It changes neither the total nor `max_score`.
    pub search_after: Option<Vec<Option<Scalar>>>,
    /// The columns of each hit's `_source`, in the mapping's order. `None` leaves `_source` out.
    pub source: Option<Vec<SourceColumn>>,
    /// The fields whose matches are marked in each hit.
    pub highlight: Vec<HighlightedField>,
    /// The columns that the rest of each hit is made from, whatever `_source` shows.
    pub fetched: Vec<SourceColumn>,
    /// What else each hit shows.
    pub hit_members: HitMembers,
    /// Whether `hits.total` is a number, and not an object.
    pub is_total_a_number: bool,
    /// If set, only the first row of each group is a hit. It does not change the total.
    pub collapse: Option<Box<Collapse>>,
    /// The children that each hit shows in `inner_hits`, as do the hits of its buckets and groups.
    pub nested_hits: Vec<NestedHits>,
    /// Whether each hit has an `_explanation`.
    pub explain: bool,
    /// The top-level aggregations, in the order asked.
    pub aggregations: Arc<[Aggregation]>,
    /// Corrections of some texts. They depend on all visible rows, and not on the query.
    pub suggest: Option<Suggest>,
    /// Whether counts may be taken from a cache, and kept there. It changes no answer.
    pub uses_cache: bool,
    /// It must not be answered until these have been checked against the database's collation.
    pub ranged_keywords: RangedKeywords,
}

impl Request {
    /// Adds the columns that a field reads to those that are [fetched](Self::fetched).
    pub fn fetch(&mut self, mapping: &Mapping, field: FieldId) {
        for origin in &mapping.field(field).origins {
            if self.fetched.iter().all(|column| column.id != origin.column) {
                self.fetched.push(SourceColumn::whole(origin.column));
            }
        }
    }

    /// Gives a sort by `_index` its value.
    pub fn set_index_name(&mut self, name: &str) -> snapdex_schema::Result<()> {
        for key in &mut self.sort {
            if let SortBy::Index(own) = &mut key.by {
                name.clone_into(own);
            }
        }
        // The parser has let any `_id` pass that follows an `_index`, since it might be another index's.
        for (key, after) in self.sort.iter().zip(self.search_after.iter().flatten()) {
            match (&key.by, after) {
                (SortBy::Index(_), Some(Scalar::Text(other))) if other != name => break,
                (SortBy::Id, None) => {
                    refuse!("[search_after] needs an _id that [{name}] could have")
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(crate) fn set_highlight(&mut self, mapping: &Mapping, fields: Vec<HighlightedField>) {
        fields.iter().for_each(|field| self.fetch(mapping, field.id));
        self.highlight = fields;
    }

    /// The parameters with which a field is scored.
    pub fn bm25_parameters(&self, field: FieldId) -> Bm25Parameters {
        let place = self.similarities.binary_search_by_key(&field, |&(field, _)| field);
        place.map_or_else(|_| Bm25Parameters::default(), |place| self.similarities[place].1)
    }
}

/// One key of the order of hits.
#[derive(Clone, Debug)]
pub struct SortKey {
    /// Where a row's value comes from.
    pub by: SortBy,
    /// Whether the largest value comes first.
    pub descending: bool,
    /// Where rows with no value go, whatever the direction.
    pub nulls: Nulls,
    /// If set, the value is printed as a string in this format, not as a number.
    pub format: Option<Format>,
}

/// The string that stands for a sort value or a part of an `after_key`, if that is not to be printed
/// as a number.
///
/// Most clients read a number with decimals as a double. One that rounded a date or a decimal, and
/// sent it back for the next page, would skip rows or get the same page forever.
pub fn position_as_string(
    number: &str,
    field: FieldType,
    format: Option<&Format>,
) -> Option<String> {
    let is_rounded = || match field {
        FieldType::Date => is_far_date(number),
        _ if field.is_double() || !number.contains('.') => false,
        _ => {
            let digits = number.trim_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit);
            digits.count() > f64::DIGITS as usize
        }
    };
    let formatted = format.and_then(|format| format.print_position(number));
    formatted.or_else(|| is_rounded().then(|| number.to_owned()))
}

/// Whether these milliseconds have decimals that a double might round.
pub(crate) fn is_far_date(millis: &str) -> bool {
    // From here on, consecutive doubles of milliseconds are more than a microsecond apart.
    const FAR_MILLIS: u64 = 1 << 43;
    let whole = millis.split_once('.').and_then(|(whole, _)| whole.parse::<i64>().ok());
    whole.is_some_and(|it| it.unsigned_abs() >= FAR_MILLIS)
}

/// What hits are sorted by.
#[derive(Clone, Debug)]
pub enum SortBy {
    /// The score: in `search_after`, a [`Scalar::Double`] that holds the `f32`.
    Score,
    /// The primary key: in `search_after`, a [`Scalar::Int`] or [`Scalar::Text`], as it is stored.
    Id,
    /// The name of the index, once [`Request::set_index_name`] has given it.
    Index(String),
    /// A field that the index does not have, so that no row has a value.
    Unmapped,
    /// The distance of a `geo_point`: in `search_after`, a [`Scalar::Double`].
    Distance(Box<DistanceSort>),
    /// A field of the row's children.
    Nested(Box<NestedSort>),
    /// A field that is not `text`.
    Field {
        /// The row's values.
        values: ValuesSource,
        /// What a row with several values sorts by.
        mode: SortMode,
    },
}

impl SortBy {
    /// The values, if it is by a field of the row or of its children.
    pub fn values(&self) -> Option<&ValuesSource> {
        match self {
            SortBy::Field { values, .. } => Some(values),
            SortBy::Nested(it) => Some(&it.values),
            SortBy::Score
            | SortBy::Id
            | SortBy::Index(_)
            | SortBy::Unmapped
            | SortBy::Distance(_) => None,
        }
    }
}

/// How several values become one. Only integers and floats have the last three.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SortMode {
    /// The smallest.
    Min,
    /// The largest.
    Max,
    /// Their sum. Floats are added in ascending order.
    Sum,
    /// Their mean. That of integers is rounded, with a half going up.
    Avg,
    /// The middle one, or the mean of the middle two.
    Median,
}

impl SortMode {
    /// The one double that stands for several, which it puts in order.
    #[inline]
    pub fn reduce(self, doubles: &mut [f64]) -> Option<f64> {
        let last = doubles.len().checked_sub(1)?;
        doubles.sort_unstable_by(f64::total_cmp);
        Some(match self {
            SortMode::Min => doubles[0],
            SortMode::Max => doubles[last],
            SortMode::Sum => doubles.iter().sum(),
            SortMode::Avg => doubles.iter().sum::<f64>() / doubles.len() as f64,
            SortMode::Median => doubles[last / 2].midpoint(doubles[last.div_ceil(2)]),
        })
    }
}

/// Where a missing value sorts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nulls {
    /// Before every value.
    First,
    /// After every value.
    Last,
}

/// The values that a row has in a field that is not `text`: none for NULL, and for an array its
/// elements without NULLs. A repeated keyword counts once, and a repeated number each time.
#[derive(Clone, Debug)]
pub struct ValuesSource {
    /// The field.
    pub field: FieldId,
    /// A row with no value is treated as having this one.
    pub missing: Option<Scalar>,
}
