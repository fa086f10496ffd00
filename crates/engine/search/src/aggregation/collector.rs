//! Turns the aggregation requests of a round into a tree of collectors.
//!
//! The requests come as a flat list, with one for each aggregation in each bucket. Here the list is
//! transposed: an aggregation gets one collector for each kind of request. The buckets in which it
//! gets that request become the collector's parent buckets, numbered from 0.

use std::hash::Hash;
use std::mem::{Discriminant, discriminant};

use foldhash::HashMap;
use snapdex_query::{Aggregation, AggregationKind, Query};
use snapdex_schema::{FieldId, Mapping, Result};
use snapdex_segment::{Doc, look_up};

use super::part_scan::{AggregationContext, FilterId, PartScanInfo};
use super::row_block::{
    BLOCK_ROWS, BucketOrdinal, MAX_BLOCK_ELEMENTS, NO_BUCKET, RowBlock, RowSelection, count_rows,
    update,
};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::aggregation_shape::key_fields;
use crate::cache::CacheKey;
use crate::messages::{AggregationReply, AggregationRequest, inline_metrics, malformed};

/// Answers one kind of request about one aggregation, in any number of parent buckets.
pub(super) trait AggregationCollector<'a> {
    /// Takes the request for the next parent bucket, and reads the requests for its
    /// sub-aggregations.
    fn add_bucket(
        &mut self,
        request: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()>;

    /// Adds rows, or removes them if the scan's `sign` is negative. What a row contributes must not
    /// depend on the rest of its block, unless [`is_correctable`] rules the aggregation out.
    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()>;

    /// Called after the last block of each part.
    fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()>;

    /// Writes the replies. Nothing is collected after this.
    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()>;

    /// Adds to the cache key everything that the state depends on, apart from the requests and the
    /// rows.
    fn write_cache_key(&self, key: &mut CacheKey);

    /// Writes the state for the cache. Returns `None` if rows could not be subtracted from that
    /// state.
    fn save(&self, state: &mut CollectorStateWriter) -> Option<()>;

    /// Reads a state that was saved by a collector with the same cache key and requests.
    fn load(&mut self, state: &mut CollectorStateReader) -> Result<()>;
}

/// Makes the collector that answers one kind of request about an aggregation.
pub(super) type CollectorFactory<'a> = fn(
    &'a Aggregation,
    &AggregationRequest,
    &mut CollectorPlanner<'a, '_>,
) -> Result<Box<dyn AggregationCollector<'a> + 'a>>;

/// The arrays among the fields by which an aggregation groups rows.
fn grouped_arrays(of: &Aggregation, mapping: &Mapping) -> Vec<FieldId> {
    let is_array = |&field: &FieldId| mapping.field(field).is_multi_valued;
    key_fields(&of.kind).iter().map(|key| key.values.field).filter(is_array).collect()
}

/// Whether a cached state of this aggregation can be corrected by adding and subtracting rows.
///
/// That is so only if what a row contributes does not depend on the other rows of its block, since
/// it is subtracted in another block than it was added in. A row that is grouped by several arrays
/// breaks the rule: when it is alone, its combinations beyond the page are left out. The work for it
/// is also bounded only if it is visible, and a baseline has rows that are not.
/// Nor can a row be taken out of a `top_hits`.
pub(super) fn is_correctable(of: &Aggregation, mapping: &Mapping) -> bool {
    !matches!(of.kind, AggregationKind::TopHits(_))
        && grouped_arrays(of, mapping).len() <= 1
        && of.subs.iter().all(|sub| is_correctable(sub, mapping))
}

/// Reads the requests of a round while the collectors are built.
pub(super) struct CollectorPlanner<'a, 'c> {
    pub context: AggregationContext<'c>,
    /// The most groups that any one reply may list.
    pub group_limit: usize,
    /// The requests that have not been read yet.
    pub requests: &'a [AggregationRequest],
    /// How many replies the requests so far call for.
    pub replies: usize,
    pub collectors: usize,
    /// The distinct queries of `filter` and `filters`.
    pub filters: Vec<&'a Query>,
    filter_ids: HashMap<CacheKey, FilterId>,
    new_collector: CollectorFactory<'a>,
}

/// A reply's index among the replies of a round.
pub(super) type ReplyIndex = usize;

impl<'a, 'c> CollectorPlanner<'a, 'c> {
    pub fn new(
        context: AggregationContext<'c>,
        group_limit: usize,
        new_collector: CollectorFactory<'a>,
    ) -> Self {
        let filter_ids = HashMap::default();
        CollectorPlanner {
            context,
            group_limit,
            requests: &[],
            replies: 0,
            collectors: 0,
            filters: Vec::new(),
            filter_ids,
            new_collector,
        }
    }

    /// A planner for the same round that has read no request.
    pub fn restarted(&self) -> Self {
        CollectorPlanner::new(self.context, self.group_limit, self.new_collector)
    }

    pub fn next_reply(&mut self) -> ReplyIndex {
        self.replies += 1;
        self.replies - 1
    }

    pub fn filter(&mut self, query: &'a Query) -> FilterId {
        let mut key = CacheKey::default();
        key.add_query(query);
        *self.filter_ids.entry(key).or_insert_with(|| {
            self.filters.push(query);
            self.filters.len() - 1
        })
    }
}

/// One aggregation, in all the buckets of its parent.
pub(super) struct AggregationNode<'a> {
    of: &'a Aggregation,
    /// The array fields by which it groups rows.
    arrays: Vec<FieldId>,
    parents: usize,
    branches: Vec<CollectorPerRequestKind<'a>>,
    row_buckets: Vec<BucketOrdinal>,
    selection: RowSelection,
}

/// The collector for one kind of request, with the parent buckets in which the aggregation gets
/// that request. Nearly always these are all the parent buckets.
struct CollectorPerRequestKind<'a> {
    kind: Discriminant<AggregationRequest>,
    collector: Box<dyn AggregationCollector<'a> + 'a>,
    /// Maps each parent bucket to the collector's own ordinal. The last element is a [`NO_BUCKET`]
    /// for all later parents.
    ordinals: Vec<BucketOrdinal>,
    len: usize,
}

impl<'a> AggregationNode<'a> {
    pub fn new(of: &'a Aggregation) -> Self {
        AggregationNode {
            of,
            arrays: Vec::new(),
            parents: 0,
            branches: Vec::new(),
            row_buckets: Vec::new(),
            selection: RowSelection::default(),
        }
    }

    /// Whether this round asks nothing about the aggregation.
    pub fn is_idle(&self) -> bool {
        self.branches.is_empty()
    }

    /// Reads the request in its next parent bucket.
    pub fn read_request(&mut self, planner: &mut CollectorPlanner<'a, '_>) -> Result<()> {
        let request = planner.requests.split_off_first().ok_or_else(malformed)?;
        self.add_bucket(request, planner)
    }
}

impl<'a> AggregationCollector<'a> for AggregationNode<'a> {
    fn add_bucket(
        &mut self,
        request: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        planner.context.deadline.spend(16)?;
        self.parents += 1;
        if let AggregationRequest::Skip = request {
            return Ok(());
        }
        let kind = discriminant(request);
        let place = self.branches.iter().position(|branch| branch.kind == kind);
        if place.is_none() {
            planner.collectors += 1;
            self.arrays = grouped_arrays(self.of, planner.context.mapping);
            let collector = (planner.new_collector)(self.of, request, planner)?;
            self.branches.push(CollectorPerRequestKind {
                kind,
                collector,
                ordinals: Vec::new(),
                len: 0,
            });
        }
        let place = place.unwrap_or(self.branches.len() - 1);
        let branch = &mut self.branches[place];
        branch.ordinals.resize(self.parents + 1, NO_BUCKET);
        branch.ordinals[self.parents - 1] = branch.len as BucketOrdinal;
        branch.len += 1;
        branch.collector.add_bucket(request, planner)
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        for branch in self.branches.iter_mut().filter(|_| !block.docs.is_empty()) {
            let mut rows = block;
            if let Some(parents) = block.buckets.filter(|_| branch.len < self.parents) {
                look_up(&branch.ordinals, parents, &mut self.row_buckets);
                rows.buckets = Some(&self.row_buckets);
                rows = self.selection.rows_in_buckets(rows);
            }
            rows.buckets = rows.buckets.filter(|_| branch.len > 1);
            // Arrays make blocks longer at every level, unless they are cut again.
            for rows in rows.chunks(2 * BLOCK_ROWS) {
                let lists = self.arrays.iter().filter(|&&field| scan.reader.has_lists(field));
                let mut arrays = lists.map(|&field| scan.reader.keywords(field)).peekable();
                let Some(array) = arrays.next() else {
                    branch.collector.collect(rows, scan)?;
                    continue;
                };
                // In one bucket no doc is repeated, so the block's ends often show that it is
                // small.
                let elements =
                    array.elements_between(rows.docs[0], rows.docs[rows.docs.len() - 1])?;
                if rows.buckets.is_none()
                    && arrays.peek().is_none()
                    && elements <= MAX_BLOCK_ELEMENTS
                {
                    scan.context.deadline.spend(elements)?;
                    branch.collector.collect(rows, scan)?;
                    continue;
                }
                let mut lengths = array.array_lengths(rows.docs)?.expect("the field is an array");
                for others in arrays.filter_map(|array| array.array_lengths(rows.docs).transpose())
                {
                    // A row that is too long by itself goes alone, whatever its length is.
                    let combinations =
                        |ours: u32, theirs: u32| ours.max(1).saturating_mul(theirs.max(1));
                    update(&mut lengths, &others?, |a, b| {
                        combinations(a, b).min(MAX_BLOCK_ELEMENTS as u32)
                    });
                }
                for (rows, elements) in rows.chunks_by_weight(&lengths, MAX_BLOCK_ELEMENTS) {
                    scan.context.deadline.spend(elements)?;
                    branch.collector.collect(rows, scan)?;
                }
            }
        }
        Ok(())
    }

    fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()> {
        self.branches.iter_mut().try_for_each(|branch| branch.collector.end_part(scan))
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        self.branches.iter_mut().try_for_each(|branch| branch.collector.reply(replies))
    }

    fn write_cache_key(&self, key: &mut CacheKey) {
        (discriminant(&self.of.kind), self.of.subs.len(), self.branches.len()).hash(key);
        self.branches.iter().for_each(|branch| branch.collector.write_cache_key(key));
    }

    fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        self.branches.iter().try_for_each(|branch| branch.collector.save(state))
    }

    fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.branches.iter_mut().try_for_each(|branch| branch.collector.load(state))
    }
}

/// Buckets that are known before any row is read. All of them must be added in the same way.
pub(super) struct PredefinedBuckets<'a> {
    counts: Vec<i64>,
    slots: Vec<ReplyIndex>,
    subs: Vec<AggregationNode<'a>>,
    row_buckets: Vec<BucketOrdinal>,
}

impl<'a> PredefinedBuckets<'a> {
    pub fn new(of: &'a Aggregation) -> Self {
        let subs = of.subs.iter().map(AggregationNode::new).collect();
        PredefinedBuckets { counts: Vec::new(), slots: Vec::new(), subs, row_buckets: Vec::new() }
    }

    /// Adds a bucket whose count is the next reply.
    fn add_count(&mut self, planner: &mut CollectorPlanner) -> Result<()> {
        self.counts.push(0);
        self.slots.push(planner.next_reply());
        planner.context.deadline.spend(1)
    }

    /// Adds a bucket whose sub-aggregations have the next requests.
    pub fn add_subs(&mut self, planner: &mut CollectorPlanner<'a, '_>) -> Result<()> {
        self.subs.iter_mut().try_for_each(|sub| sub.read_request(planner))
    }

    /// Adds a bucket whose count and inline metrics are the next replies.
    pub fn add_group(
        &mut self,
        of: &Aggregation,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        static METRIC: AggregationRequest = AggregationRequest::Metric;
        self.add_count(planner)?;
        inline_metrics(of).try_for_each(|(place, _)| self.subs[place].add_bucket(&METRIC, planner))
    }

    pub fn add_count_and_subs(&mut self, planner: &mut CollectorPlanner<'a, '_>) -> Result<()> {
        self.add_count(planner)?;
        self.add_subs(planner)
    }

    pub fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        if !self.counts.is_empty() {
            count_rows(&mut self.counts, block, scan.sign);
        }
        scan.is_top = false;
        self.subs.iter_mut().try_for_each(|sub| sub.collect(block, scan))
    }

    /// Collects docs that are all in one bucket, which is counted.
    pub fn collect_into(
        &mut self,
        bucket: BucketOrdinal,
        docs: &[Doc],
        scan: &mut PartScanInfo,
    ) -> Result<()> {
        self.counts[bucket as usize] += scan.sign * docs.len() as i64;
        scan.is_top = false;
        for sub in &mut self.subs {
            self.row_buckets.clear();
            self.row_buckets.resize(docs.len(), bucket);
            sub.collect(RowBlock { docs, buckets: Some(&self.row_buckets) }, scan)?;
        }
        Ok(())
    }

    pub fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()> {
        self.subs.iter_mut().try_for_each(|sub| sub.end_part(scan))
    }

    pub fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        for (&slot, &count) in self.slots.iter().zip(&self.counts) {
            replies.set_if_known(slot, Some(AggregationReply::Count(count as u64)))?;
        }
        self.subs.iter_mut().try_for_each(|sub| sub.reply(replies))
    }

    pub fn write_cache_key(&self, key: &mut CacheKey) {
        self.subs.iter().for_each(|sub| sub.write_cache_key(key));
    }

    pub fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        state.put(&self.counts);
        self.subs.iter().try_for_each(|sub| sub.save(state))
    }

    pub fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.counts = state.take()?;
        self.subs.iter_mut().try_for_each(|sub| sub.load(state))
    }
}

/// A round's replies, while they are being filled in.
pub(super) struct ReplyBuilder<'a> {
    pub context: AggregationContext<'a>,
    pub group_limit: usize,
    pub list: Vec<AggregationReply>,
    /// Set if a collector could not compute a reply. That happens only with a corrected state from
    /// the cache.
    pub is_incomplete: bool,
}

impl ReplyBuilder<'_> {
    pub fn set_if_known(
        &mut self,
        slot: ReplyIndex,
        reply: Option<AggregationReply>,
    ) -> Result<()> {
        match reply {
            Some(reply) => self.list[slot] = reply,
            None => self.is_incomplete = true,
        }
        self.context.deadline.spend(16)
    }
}
