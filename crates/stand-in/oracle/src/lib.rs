//! The oracle: a search's response, computed from a table's rows without an index.
//!
//! The index is tested against this crate, so the two have only the request parser and the
//! tokenizer in common. Here each row is tested against the query in turn and counted in ordinary
//! maps, and sums are big integers. The code follows `query/README.md` line by line, and has no
//! optimisations.
//!
//! The rows are usually read twice. The first pass finds what depends on the whole table: the BM25
//! statistics, and the values that a `terms` may list with a count of 0. The second computes the
//! answer. A row is kept only if it may be a hit. A request that expands words has one more pass
//! before those, which lists the terms of their fields. Each stage of a `hybrid` or a `rescore` is a
//! scan of its own.

// Matches list every variant, so that the compiler shows each place that must handle a new kind of
// query, aggregation or field.
#![warn(clippy::wildcard_enum_match_arm)]

mod aggregate;
mod buckets;
mod calendar;
mod expansion;
mod function_score;
mod geo;
mod hit_fields;
mod hits;
mod json;
mod matching;
mod metric;
mod nested;
mod pipelines;
mod print_aggregations;
mod sloppy_phrase;
mod table_statistics;
mod values;
mod vectors;
mod vocabulary;
mod words;

use std::sync::Arc;

use rayon::prelude::*;
use snapdex_query::limits::{MAX_RESPONSE_BYTES, response_too_large};
use snapdex_query::{
    Aggregation, AggregationKind, Collapse, Query, Ranking, Request, SortBy, SortKey,
};
use snapdex_schema::{Document, Mapping, Result, Row};

use crate::aggregate::{Bucket, BucketCounter};
use crate::hits::{HitCollector, HitPrinter};
use crate::json::JsonObject;
use crate::matching::{RowMatcher, scored_terms};
use crate::print_aggregations::AggregationPrinter;
use crate::table_statistics::TableStatistics;
use crate::vectors::Neighbours;
use crate::vocabulary::Vocabulary;

/// The rows of a table at one snapshot, in chunks that can be read in parallel.
pub trait TableRows: Sync {
    /// How many chunks there are.
    fn chunks(&self) -> usize;

    /// Passes each row of a chunk to `each`, with the mapping's columns. It may be called more than
    /// once for a chunk, and must give the same rows each time.
    fn visit(&self, chunk: usize, each: &mut dyn FnMut(Row));

    /// Called within [`visit`](Self::visit), before each row and after each new bucket. The thread
    /// that called [`scan`] then calls it for each bucket that it orders or prints. An error ends the
    /// scan.
    fn may_continue(&self) -> Result<()> {
        Ok(())
    }
}

impl TableRows for Vec<Row> {
    fn chunks(&self) -> usize {
        self.len().div_ceil(VEC_CHUNK_ROWS)
    }

    fn visit(&self, chunk: usize, each: &mut dyn FnMut(Row)) {
        self.iter().skip(chunk * VEC_CHUNK_ROWS).take(VEC_CHUNK_ROWS).cloned().for_each(each);
    }
}

/// The rows that match a request's restriction.
struct RestrictedRows<'a> {
    rows: &'a dyn TableRows,
    mapping: &'a Mapping,
    restriction: Option<&'a Query>,
}

impl TableRows for RestrictedRows<'_> {
    fn chunks(&self) -> usize {
        self.rows.chunks()
    }

    fn visit(&self, chunk: usize, each: &mut dyn FnMut(Row)) {
        self.rows.visit(chunk, &mut |row| {
            let matches =
                |query| RowMatcher::new(&Document::new(self.mapping, &row)).matches(query);
            if self.restriction.is_none_or(matches) {
                each(row);
            }
        });
    }

    fn may_continue(&self) -> Result<()> {
        self.rows.may_continue()
    }
}

/// Small, so that even a test's rows are spread over threads and merged.
const VEC_CHUNK_ROWS: usize = 64;

/// The `_search` response for these rows, as JSON.
pub fn scan(
    request: &Request,
    mapping: &Mapping,
    index_name: &str,
    rows: &impl TableRows,
) -> Result<String> {
    let rows = &RestrictedRows { rows, mapping, restriction: request.restriction.as_ref() };
    let mut found = Vec::new();
    for _ in 0..request.stages.as_ref().map_or(0, |it| it.rankings_needed()) {
        let stage = request.stage_after(&found);
        found.push(scan_stage(&stage, &stage, None, mapping, index_name, rows)?.1);
    }
    let total = request.total_among(&found);
    Ok(scan_stage(&request.stage_after(&found), request, total, mapping, index_name, rows)?.0)
}

/// The response to a request without stages, and its ranking. `searched` is what the client asked
/// for, and `total` replaces the count of matches.
fn scan_stage(
    request: &Request,
    searched: &Request,
    total: Option<u64>,
    mapping: &Mapping,
    index_name: &str,
    rows: &RestrictedRows,
) -> Result<(String, Ranking)> {
    let mut vocabulary = Vocabulary::needed_by(request);
    if !vocabulary.needs_no_rows() {
        let add = |vocabulary: &mut Vocabulary, row| {
            vocabulary.add(&Document::new(mapping, &row));
            Ok(())
        };
        vocabulary = fold(rows, || vocabulary.clone(), add, Vocabulary::merge)?;
    }
    let mut neighbours = Neighbours::needed_by(request);
    if !neighbours.needs_no_rows() {
        let add = |neighbours: &mut Neighbours, row| {
            let document = Document::new(mapping, &row);
            neighbours.add(&document, |query| RowMatcher::new(&document).matches(query));
            Ok(())
        };
        neighbours = fold(rows, || neighbours.clone(), add, Neighbours::merge)?;
    }
    let mut request = request.rewritten(&|it| {
        neighbours.rewrite(it).unwrap_or_else(|| expansion::rewrite(it, &vocabulary, request))
    });
    request.set_index_name(index_name)?;
    let inner_hits_of_groups = request.collapse.iter_mut().flat_map(|it| &mut it.inner_hits);
    for aggregation in
        Arc::make_mut(&mut request.aggregations).iter_mut().chain(inner_hits_of_groups)
    {
        share_names(aggregation, &request.named_queries);
    }
    let request = &request;

    let scored = request.nested_hits.iter().map(|it| &it.request.query).chain([&request.query]);
    let mut statistics =
        TableStatistics::needed_by(request, scored.flat_map(scored_terms).collect());
    if !statistics.needs_no_rows() {
        let add = |statistics: &mut TableStatistics, row| {
            statistics.add(&Document::new(mapping, &row));
            Ok(())
        };
        statistics = fold(rows, || statistics.clone(), add, TableStatistics::merge)?;
    }

    let score = |row: &RowMatcher| {
        let first_score = || row.score(request.query_before_rescoring(), &statistics);
        let is_enough = request.min_score.is_none() || request.min_score <= first_score();
        row.score(&request.query, &statistics).filter(|_| is_enough)
    };
    let may_be_a_hit = |row: &RowMatcher| request.post_filter.iter().all(|it| row.matches(it));
    let counter = BucketCounter::new(rows);
    let start = || (HitCollector::default(), Bucket::new(&request.aggregations));
    let add = |(hits, all): &mut (HitCollector, Bucket), row| {
        let document = Document::new(mapping, &row);
        let matcher = RowMatcher::new(&document);
        counter.add_to_globals(all, &request.aggregations, &matcher)?;
        let Some(score) = score(&matcher) else { return Ok(()) };
        counter.add(all, &request.aggregations, &matcher, score)?;
        if may_be_a_hit(&matcher) {
            hits.add(request, &document, score);
        }
        Ok(())
    };
    let (mut hits, all) = fold(rows, start, add, |(hits, all), (more_hits, more)| {
        hits.merge(more_hits);
        all.merge(more);
    })?;
    hits.total = total.unwrap_or(hits.total);
    let ranking = hits.clone().into_ranking(request, mapping);

    let printer =
        &HitPrinter { search: request, searched, mapping, statistics: &statistics, index_name };
    let score_of_hit = |row: &RowMatcher| score(row).filter(|_| may_be_a_hit(row));
    let inner_hits = inner_hits(&hits, printer, rows, score_of_hit)?;
    let mut response = JsonObject::default()
        .with("took", 0)
        .with("timed_out", false)
        .with("_shards", r#"{"total":1,"successful":1,"skipped":0,"failed":0}"#)
        .with("hits", printer.of_search(hits, &inner_hits));
    if !request.aggregations.is_empty() {
        let report = AggregationPrinter::new(printer, rows);
        let aggregations = report.subs(JsonObject::default(), &request.aggregations, &all)?;
        response = response.with("aggregations", aggregations);
    }
    if let Some(suggest) = &request.suggest {
        response = response.with("suggest", vocabulary.suggest(suggest)?);
    }
    Some((response.to_string(), ranking))
        .filter(|it| it.0.len() <= MAX_RESPONSE_BYTES)
        .ok_or_else(response_too_large)
}

/// The hits of buckets list the search's named queries too.
fn share_names(aggregation: &mut Aggregation, named_queries: &[(String, Query)]) {
    if let AggregationKind::TopHits(it) = &mut aggregation.kind {
        it.request.named_queries = named_queries.to_vec();
    }
    aggregation.subs.iter_mut().for_each(|sub| share_names(sub, named_queries));
}

/// The `inner_hits` of each hit, if they are asked for. That takes one more pass over the rows.
fn inner_hits(
    hits: &HitCollector,
    printer: &HitPrinter,
    rows: &impl TableRows,
    score_of_hit: impl Fn(&RowMatcher) -> Option<f32> + Sync,
) -> Result<Vec<JsonObject>> {
    let HitPrinter { search, mapping, .. } = *printer;
    let Some(Collapse {
        key: SortKey { by: SortBy::Field { values, .. }, .. },
        inner_hits: Some(Aggregation { subs, .. }),
    }) = search.collapse.as_deref()
    else {
        return Ok(Vec::new());
    };
    let groups = hits.groups(search, mapping);
    let counter = BucketCounter::new(rows);
    let start = || Vec::from_iter(groups.iter().map(|_| Bucket::new(subs)));
    let add = |buckets: &mut Vec<Bucket>, row| {
        let document = Document::new(mapping, &row);
        let matcher = RowMatcher::new(&document);
        let Some(score) = score_of_hit(&matcher) else { return Ok(()) };
        let own = values::of(&document, values);
        for (group, bucket) in groups.iter().zip(buckets) {
            if group.value() == own.iter().min() {
                counter.add(bucket, subs, &matcher, score)?;
            }
        }
        Ok(())
    };
    let buckets = fold(rows, start, add, |all, more| {
        all.iter_mut().zip(more).for_each(|(bucket, more)| bucket.merge(more))
    })?;
    let report = AggregationPrinter::new(printer, rows);
    buckets.iter().map(|bucket| report.subs(JsonObject::default(), subs, bucket)).collect()
}

/// Adds every row to one of a few states, a thread for each, and merges those.
fn fold<State: Send>(
    rows: &impl TableRows,
    start: impl Fn() -> State + Sync,
    add: impl Fn(&mut State, Row) -> Result<()> + Sync,
    merge: impl Fn(&mut State, State) + Sync,
) -> Result<State> {
    let threads = rayon::current_num_threads().min(rows.chunks());
    let one_thread = |first_chunk| {
        let mut state = start();
        let mut outcome = Ok(());
        for chunk in (first_chunk..rows.chunks()).step_by(threads) {
            rows.visit(chunk, &mut |row| {
                if outcome.is_ok() {
                    outcome = rows.may_continue().and_then(|()| add(&mut state, row));
                }
            });
            outcome.clone()?;
        }
        Ok(state)
    };
    let both = |mut state, other| {
        merge(&mut state, other);
        Ok(state)
    };
    let merged = (0..threads).into_par_iter().map(one_thread).try_reduce_with(both);
    merged.unwrap_or_else(|| Ok(start()))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use snapdex_query::Body;
    use snapdex_schema::{ErrorKind, Field, FieldType, Key, KeyType, PrimaryKey, Value};

    use super::*;

    /// One chunk of rows, whose reader gives up once this counter is not zero.
    struct AbandonedRows(AtomicUsize);

    impl TableRows for AbandonedRows {
        fn chunks(&self) -> usize {
            1
        }

        fn visit(&self, _: usize, each: &mut dyn FnMut(Row)) {
            (0..100).for_each(|key| each(Row { key: Key::Int(key), values: Vec::new() }));
        }

        fn may_continue(&self) -> Result<()> {
            match self.0.load(Relaxed) {
                0 => Ok(()),
                _ => Err(ErrorKind::Unavailable.because("abandoned")),
            }
        }
    }

    #[test]
    fn an_abandoned_scan_stops_at_the_next_row() {
        let rows = AbandonedRows(AtomicUsize::new(0));
        let count = |(): &mut (), _| {
            rows.0.fetch_add(1, Relaxed);
            Ok(())
        };
        assert!(fold(&rows, || (), count, |(), ()| ()).is_err());
        assert_eq!(rows.0.into_inner(), 1);
    }

    /// Rows whose reader gives up after a number of checks.
    struct LimitedRows(Vec<Row>, AtomicUsize);

    impl TableRows for LimitedRows {
        fn chunks(&self) -> usize {
            self.0.chunks()
        }

        fn visit(&self, chunk: usize, each: &mut dyn FnMut(Row)) {
            self.0.visit(chunk, each);
        }

        fn may_continue(&self) -> Result<()> {
            let left = self.1.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
            left.map(drop).map_err(|_| ErrorKind::Unavailable.because("abandoned"))
        }
    }

    #[test]
    fn a_scan_can_be_stopped_while_it_orders_empty_buckets() {
        let mapping = Mapping {
            source: false,
            ..Mapping::plain(
                PrimaryKey::single("id", KeyType::Int),
                [Field::new("n", FieldType::Long)],
            )
        };
        let body = r#"{"aggs": {"a": {"terms": {"field": "n", "size": 300},
            "aggs": {"b": {"terms": {"field": "n", "size": 1, "min_doc_count": 0}}}}}}"#;
        let request = Request::parse(&Body::parse(body).unwrap(), &mapping, 0).unwrap();
        let scan_with = |checks| {
            let rows = (0..300).map(|n| Row { key: Key::Int(n), values: vec![Value::Int(n)] });
            scan(&request, &mapping, "t", &LimitedRows(rows.collect(), AtomicUsize::new(checks)))
        };
        // Each of the 300 buckets orders all 300 values.
        assert!(scan_with(80_000).is_err());
        assert!(scan_with(100_000).is_ok());
    }
}
