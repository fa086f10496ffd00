//! The outside of a response, and its hits.

use std::cell::LazyCell;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_highlight::Highlighter;
use snapdex_query::limits::MAX_RESPONSE_BYTES;
use snapdex_query::{
    Aggregation, AggregationKind, NestedHits, Query, Request, SortBy, SortKey, position_as_string,
};
use snapdex_schema::{FieldType, Key, Mapping, Result};
use snapdex_segment::number_to_double;

use super::aggregations::write_all;
use super::highlight::write_highlight;
use super::hit_fields::write_fields;
use super::size_guard::SizeGuard;
use crate::json_writer::{JsonWriter, number_text, score_text};
use crate::messages::{ChildHits, ChildOffset, Hit, TopHits};
use crate::ordered_key::{DecodedValue, OrderedKey};
use crate::reduce::{AggregationReduceState, Bucket};

/// The whole result of a search.
#[derive(Debug)]
pub struct SearchResult {
    pub(crate) hits: TopHits,
    /// The response's `suggest`, as JSON.
    pub(crate) suggest: Option<String>,
    pub(crate) states: Vec<AggregationReduceState>,
    /// If there are `inner_hits`, one state with a bucket for each hit.
    pub(crate) inner_hits: Vec<AggregationReduceState>,
}

/// What a response says that does not come from the rows.
#[derive(Clone, Copy, Debug)]
pub struct ResponseMetadata<'a> {
    /// The index's name.
    pub index: &'a str,
    /// How many shards it has.
    pub shards: u16,
    /// How long the search took.
    pub took: Duration,
    /// The token that the request named, if it named one.
    pub pit_id: Option<&'a str>,
}

/// Where a hit is in the order of its search. Ranks from several indexes can be compared if the
/// fields of the sort have the same units.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HitRank(OrderedKey);

impl SearchResult {
    /// The rank of each hit.
    pub fn ranks(&self) -> Vec<HitRank> {
        self.hits.best.iter().map(|hit| HitRank(hit.ordered_key.clone())).collect()
    }

    /// How many rows match the query and the `post_filter`.
    pub fn total(&self) -> u64 {
        self.hits.total
    }

    /// The `_search` response. The request and the mapping must be those that were searched with.
    /// `check` is given its size after about every megabyte, and stops it by failing.
    pub fn to_json(
        &self,
        request: &Request,
        mapping: &Mapping,
        metadata: &ResponseMetadata,
        check: &dyn Fn(usize) -> Result<()>,
    ) -> Result<String> {
        let guard = SizeGuard::new(check);
        let hits_writer = HitsWriter {
            mapping,
            searched: &request.query,
            named_queries: &request.named_queries,
            nested_hits: &request.nested_hits,
            index: metadata.index,
            is_total_a_number: request.is_total_a_number,
            guard: &guard,
        };
        let write_hits =
            |json: &mut _, hits: &_, request: &_| hits_writer.write(json, hits, request, &[]);
        let hits_bytes: usize = self.hits.best.iter().map(|hit| hit.source.len() + 128).sum();
        let expected_bytes = hits_bytes + 256 + 1024 * self.states.len();
        let mut json = JsonWriter::with_capacity(expected_bytes.min(MAX_RESPONSE_BYTES));
        json.object(|json| {
            if let Some(pit_id) = metadata.pit_id {
                json.name("pit_id").string(pit_id);
            }
            json.name("took").raw(metadata.took.as_millis());
            json.name("timed_out").raw(false);
            json.name("_shards").raw(format_args!(
                r#"{{"total":{0},"successful":{0},"skipped":0,"failed":0}}"#,
                metadata.shards
            ));
            let inner_hits = self.inner_hits.first().map_or(&[][..], |it| it.buckets());
            hits_writer.write(json, &self.hits, request, inner_hits);
            if !request.aggregations.is_empty() {
                json.name("aggregations").object(|json| {
                    write_all(
                        json,
                        &self.states,
                        &request.aggregations,
                        mapping,
                        &guard,
                        &write_hits,
                    )
                });
            }
            if let Some(suggest) = &self.suggest {
                json.name("suggest").text(suggest);
            }
        });
        guard.finish(json.finish())
    }
}

/// Writes the hits of a search, of a bucket or of a collapsed group.
struct HitsWriter<'a> {
    mapping: &'a Mapping,
    searched: &'a Query,
    named_queries: &'a [(String, Query)],
    nested_hits: &'a [NestedHits],
    index: &'a str,
    is_total_a_number: bool,
    guard: &'a SizeGuard<'a>,
}

impl HitsWriter<'_> {
    /// `inner_hits` is empty, or has a bucket for each hit.
    fn write(
        &self,
        json: &mut JsonWriter,
        hits: &TopHits,
        request: &Request,
        inner_hits: &[Bucket],
    ) {
        let write_inner = |json: &mut JsonWriter, place: usize, hit: &Hit| {
            let of_group = request.inner_hits().zip(inner_hits.get(place));
            if of_group.is_some() || !self.nested_hits.is_empty() {
                json.name("inner_hits").object(|json| {
                    for (of, children) in self.nested_hits.iter().zip(&hit.nested) {
                        json.name(&of.name).object(|json| self.write_children(json, of, children));
                    }
                    of_group.inspect(|(of, bucket)| self.write_inner_hits(json, of, bucket));
                });
            }
        };
        json.name("hits").object(|json| self.write_members(json, hits, request, &write_inner));
    }

    fn write_children(&self, json: &mut JsonWriter, of: &NestedHits, hits: &ChildHits) {
        let write_place = |json: &mut JsonWriter, _, hit: &Hit<ChildOffset>| {
            json.name("_nested").object(|json| {
                json.name("field").string(&self.mapping.path(of.path).name);
                json.name("offset").integer(hit.nested.0);
            })
        };
        let Request { query: searched, named_queries, .. } = &of.request;
        let writer = HitsWriter { searched, named_queries, ..*self };
        json.name("hits")
            .object(|json| writer.write_members(json, hits, &of.request, &write_place));
    }

    fn write_inner_hits(&self, json: &mut JsonWriter, of: &Aggregation, bucket: &Bucket) {
        for (sub, state) in of.subs.iter().zip(&bucket.subs) {
            if let (AggregationKind::TopHits(it), AggregationReduceState::Hits(Some(hits))) =
                (&sub.kind, state)
            {
                json.name(&sub.name).object(|json| self.write(json, hits, &it.request, &[]));
            }
        }
    }

    /// `write_rest` is given each hit with its place, and adds its last members.
    fn write_members<N>(
        &self,
        json: &mut JsonWriter,
        hits: &TopHits<N>,
        request: &Request,
        write_rest: &dyn Fn(&mut JsonWriter, usize, &Hit<N>),
    ) {
        let HitsWriter { mapping, index, guard, .. } = *self;
        let total = hits.total;
        match self.is_total_a_number {
            true => json.name("total").integer(total),
            false => json.name("total").raw(format_args!(r#"{{"value":{total},"relation":"eq"}}"#)),
        }
        let highlighter = LazyCell::new(|| Highlighter::new(request, self.searched, mapping));
        write_score(json.name("max_score"), hits.max_score);
        json.name("hits").array(|json| {
            for (place, hit) in hits.best.iter().enumerate() {
                if !guard.allows(json.size_bytes()) {
                    break;
                }
                json.object(|json| {
                    write_hit(json, hit, request, mapping, index);
                    write_highlight(json, &hit.fetched, &highlighter, guard);
                    if !hit.matched_queries.is_empty() {
                        let named = |&place| self.named_queries.get(place as usize);
                        let matched = hit.matched_queries.iter().filter_map(named);
                        json.name("matched_queries")
                            .array(|json| matched.for_each(|(name, _)| json.string(name)));
                    }
                    if request.explain {
                        json.name("_explanation").text(&hit.explanation);
                    }
                    write_rest(json, place, hit);
                });
            }
        });
    }
}

/// The `aggregations` of a response by themselves.
pub(crate) fn aggregations_json(
    states: &[AggregationReduceState],
    request: &Request,
    mapping: &Mapping,
    check: &dyn Fn(usize) -> Result<()>,
) -> Result<String> {
    let guard = SizeGuard::new(check);
    let mut json = JsonWriter::default();
    let no_hits = |_: &mut _, _: &_, _: &_| unreachable!("[top_hits] takes only one index");
    json.object(|json| write_all(json, states, &request.aggregations, mapping, &guard, &no_hits));
    guard.finish(json.finish())
}

fn write_hit<N>(
    json: &mut JsonWriter,
    hit: &Hit<N>,
    request: &Request,
    mapping: &Mapping,
    index: &str,
) {
    json.name("_index").string(index);
    let key = || hit.ordered_key.values().last().unwrap_or(DecodedValue::Null);
    let write_id = |json: &mut JsonWriter| write_key(json, key(), mapping);
    if !request.hit_members.omits_id {
        write_id(json.name("_id"));
    }
    request.hit_members.versions.iter().for_each(|&(name, value)| json.name(name).integer(value));
    write_score(json.name("_score"), request.scores.then_some(hit.score));
    if !hit.ignored.is_empty() {
        json.name("_ignored").text(&hit.ignored);
    }
    if request.source.is_some() {
        json.name("_source").text(&hit.source);
    }
    write_fields(json, &request.hit_members, mapping, &hit.fetched, write_id);
    if request.sort_values {
        json.name("sort").array(|json| {
            let values = request.sort.iter().zip(hit.ordered_key.values());
            values.for_each(|(key, value)| write_sort_value(json, value, key, mapping));
        });
    }
}

fn write_sort_value(json: &mut JsonWriter, value: DecodedValue, key: &SortKey, mapping: &Mapping) {
    match (&key.by, value) {
        (by @ (SortBy::Field { .. } | SortBy::Nested(_)), DecodedValue::Number(number)) => {
            let field = mapping.field(by.values().expect("it is by a field").field).kind;
            let number = number_text(number, field);
            match position_as_string(&number, field, key.format.as_ref()) {
                Some(string) => json.string(&string),
                None => json.number(&number),
            }
        }
        (SortBy::Distance(_), DecodedValue::Number(distance)) => {
            json.number(&number_text(distance, FieldType::Double))
        }
        (SortBy::Score, DecodedValue::Number(score)) => {
            write_score(json, Some(number_to_double(score as i64) as f32));
        }
        (SortBy::Field { .. } | SortBy::Nested(_) | SortBy::Index(_), DecodedValue::Text(text)) => {
            json.string(&text)
        }
        (_, value) => write_key(json, value, mapping),
    }
}

fn write_key(json: &mut JsonWriter, key: DecodedValue, mapping: &Mapping) {
    match key {
        DecodedValue::Number(key) => json.string(itoa::Buffer::new().format(key)),
        DecodedValue::Text(key) if mapping.key.is_packed() => {
            json.string(&mapping.key.print(&Key::Text(key)))
        }
        DecodedValue::Text(key) => json.string(&key),
        DecodedValue::Null => json.text("null"),
    }
}

fn write_score(json: &mut JsonWriter, score: Option<f32>) {
    match score {
        Some(score) => json.number(&score_text(score)),
        None => json.text("null"),
    }
}
