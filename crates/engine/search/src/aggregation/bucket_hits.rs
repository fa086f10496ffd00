//! `top_hits` and `inner_hits`: the best rows of each bucket.
//!
//! Rows are only listed by bucket as they come. Each list then goes through the same collector as a
//! search's own hits, with its pruning, at the end of the part or sooner if the lists are long.

use std::mem::take;

use snapdex_query::{BucketHits, Query, Request};
use snapdex_schema::Result;
use snapdex_segment::Doc;

use super::collector::{AggregationCollector, CollectorPlanner, ReplyBuilder, ReplyIndex};
use super::part_scan::{AggregationContext, PartScanInfo};
use super::row_block::RowBlock;
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::cache::CacheKey;
use crate::doc_set::DocSet;
use crate::hits::{PartMatches, SuspendedHits, TopHitsCollector, wanted};
use crate::matching::{LazyMatches, QueryCompiler};
use crate::messages::{AggregationReply, AggregationRequest, malformed};
use crate::scoring::{QueryWeights, ScoredTerms};

/// The lists are ranked when they have one doc for every this many bytes of the leaf's budget.
const BUDGET_BYTES_PER_DOC: usize = 1024;

/// Answers [`AggregationRequest::Hits`].
pub(super) struct BucketHitsCollector<'a> {
    of: &'a BucketHits,
    buckets: Vec<BucketInProgress>,
    listed_docs: usize,
}

#[derive(Default)]
struct BucketInProgress {
    slot: ReplyIndex,
    total: u64,
    /// Rows of the current part that have not been ranked yet.
    docs: Vec<Doc>,
    best: SuspendedHits,
}

impl<'a> BucketHitsCollector<'a> {
    pub fn new(of: &'a BucketHits) -> Self {
        BucketHitsCollector { of, buckets: Vec::new(), listed_docs: 0 }
    }

    /// The search for a bucket's hits. It has copies of the outer search's queries, and there can be
    /// hundreds of collectors, so none keeps it.
    fn request(&self, weights: &QueryWeights, context: AggregationContext) -> Result<Request> {
        context.deadline.check()?;
        // Like a `post_filter`, a bucket has only some of the query's matches.
        let mut request =
            Request { post_filter: Some(Query::All), uses_cache: false, ..self.of.request.clone() };
        request.named_queries.clone_from(&context.request.named_queries);
        let is_scored = !self.of.is_global && request.needs_scores();
        if is_scored || !context.request.nested_hits.is_empty() {
            let search = weights.with_given_scores(context.request);
            request.nested_hits = search.nested_hits.clone();
            if is_scored {
                request.query = search.query.clone();
            }
        }
        Ok(request)
    }
}

fn weights<'t>(terms: &'t ScoredTerms, context: AggregationContext) -> Result<QueryWeights<'t>> {
    match context.request.needs_scores_in_buckets() {
        true => terms.weights(context.statistics.to_vec()),
        false => terms.weights(terms.empty_statistics()),
    }
}

fn resume<'a>(
    request: &'a Request,
    weights: &'a QueryWeights,
    hits: SuspendedHits,
    context: AggregationContext<'a>,
) -> TopHitsCollector<'a> {
    TopHitsCollector::new(request, weights, context.cache.for_request(request), wanted(request))
        .resume(hits, context.views)
}

impl<'a> AggregationCollector<'a> for BucketHitsCollector<'a> {
    fn add_bucket(
        &mut self,
        _: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        self.buckets.push(BucketInProgress { slot: planner.next_reply(), ..Default::default() });
        Ok(())
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        for (row, &doc) in block.docs.iter().enumerate() {
            self.buckets[block.bucket(row) as usize].docs.push(doc);
        }
        self.listed_docs += block.docs.len();
        let max_docs = scan.context.cache.limits().group_bytes / BUDGET_BYTES_PER_DOC;
        if self.listed_docs > max_docs { self.end_part(scan) } else { Ok(()) }
    }

    fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()> {
        let PartScanInfo { context, view, reader, .. } = *scan;
        if take(&mut self.listed_docs) == 0 {
            return Ok(());
        }
        let terms = ScoredTerms::of(context.request);
        let weights = weights(&terms, context)?;
        let request = self.request(&weights, context)?;
        let term_states = terms.all_term_states([view].into_iter())?;
        let part = QueryCompiler::new(context.mapping, reader, context.deadline)
            .with_term_states(&term_states[0]);
        for bucket in self.buckets.iter_mut().filter(|bucket| !bucket.docs.is_empty()) {
            let mut listed = take(&mut bucket.docs);
            let count = listed.len() as u64;
            bucket.total += count;
            if request.size == 0 {
                continue;
            }
            context.deadline.spend(256)?;
            listed.sort_unstable();
            let mut docs = DocSet::new(reader.len());
            docs.extend(&listed);
            let docs = docs.into();
            let part = part.for_docs(&listed);
            let docs = &LazyMatches::new(part, view, &docs, &request.query);
            let mut collector = resume(&request, &weights, take(&mut bucket.best), context);
            collector.collect(PartMatches { view, part, docs, count })?;
            bucket.best = collector.suspend(context.views);
        }
        Ok(())
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        let context = replies.context;
        let terms = ScoredTerms::of(context.request);
        let weights = weights(&terms, context)?;
        let request = self.request(&weights, context)?;
        for bucket in self.buckets.drain(..) {
            let collector = resume(&request, &weights, bucket.best, context);
            let hits = collector.finish(bucket.total, 0, context.mapping, context.deadline)?;
            replies.set_if_known(bucket.slot, Some(AggregationReply::Hits(hits)))?;
        }
        Ok(())
    }

    // A hit that is removed cannot be replaced, so `is_correctable` keeps this out of the cache.
    fn write_cache_key(&self, _: &mut CacheKey) {}

    fn save(&self, _: &mut CollectorStateWriter) -> Option<()> {
        None
    }

    fn load(&mut self, _: &mut CollectorStateReader) -> Result<()> {
        Err(malformed())
    }
}
