//! Collects the first groups after a given key, in bounded memory.
//!
//! Groups are collected as for any other request. When there are many, they are *flushed*: the
//! first few are merged into the page so far, and the rest are dropped. Once the page is full, its
//! last key closes the [`PageKeyRange`], and most later rows are dropped before they reach a table.

use std::borrow::Cow;

use foldhash::HashMap;
use snapdex_query::limits::MAX_BUCKETS;
use snapdex_query::{Aggregation, AggregationKind, Terms};
use snapdex_schema::{FieldType, Result};
use snapdex_segment::View;

use super::collection_pass::CollectionPass;
use super::collector::{AggregationCollector, CollectorPlanner, ReplyBuilder, ReplyIndex};
use super::group_accumulator::GroupAccumulator;
use super::key_source::KeyEncoder;
use super::page_key_range::{PageKeyRange, PageKeyRanges};
use super::part_scan::{AggregationContext, PartScanInfo, ScanPurpose};
use super::row_block::{BucketOrdinal, RowBlock};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use super::visible_keywords::first_keywords;
use crate::cache::CacheKey;
use crate::lazy_doc_set::LeafDocs;
use crate::messages::{
    AggregationReply, AggregationRequest, DistinctNumbersPage, GroupPage, GroupResult,
    add_up_groups, groups_that_fit, malformed,
};
use crate::ordered_key::OrderedKey;

/// Groups are flushed once there is one for every this many bytes of the leaf's budget, and there
/// are also twice as many as the pages can hold.
const BUDGET_BYTES_PER_GROUP: usize = 16 << 10;
/// If the state will not be saved, an early flush closes the window sooner. It waits for this many
/// groups at first, and for twice as many each time, in case the window rules out little.
const FIRST_FLUSH_GROUPS: usize = 64;

/// Answers [`AggregationRequest::Page`] and [`AggregationRequest::DistinctNumbers`].
pub(super) struct GroupPageCollector<'a> {
    groups: GroupAccumulator<'a>,
    /// These two have an element for each parent bucket.
    windows: PageKeyRanges,
    pages: Vec<GroupPageInProgress>,
    /// How many groups all the pages can hold.
    capacity: usize,
    flushes: u32,
    /// Present for a `terms` that wants empty buckets.
    empty_bucket_keys: Option<EmptyBucketKeys<'a>>,
}

/// The groups of one page that have been flushed so far, in ascending order.
struct GroupPageInProgress {
    slot: Option<ReplyIndex>,
    groups: Vec<GroupResult>,
    /// In place of the groups, if only distinct numbers are wanted.
    numbers: Option<Vec<i64>>,
}

impl<'a> GroupPageCollector<'a> {
    pub fn new(of: &'a Aggregation, context: AggregationContext) -> Result<Self> {
        Ok(GroupPageCollector {
            groups: GroupAccumulator::new(of, context)?,
            windows: PageKeyRanges::default(),
            pages: Vec::new(),
            capacity: 0,
            flushes: 0,
            empty_bucket_keys: EmptyBucketKeys::if_wanted(of),
        })
    }

    /// A collector of the first keys after `after`, for use outside the tree of collectors.
    fn of_ordered_keys(
        of: &'a Aggregation,
        after: Option<OrderedKey>,
        limit: usize,
        context: AggregationContext,
    ) -> Result<Self> {
        let mut collector = GroupPageCollector::new(of, context)?;
        collector.add_page(
            after,
            limit,
            GroupPageInProgress { slot: None, groups: Vec::new(), numbers: None },
        );
        Ok(collector)
    }

    fn into_ordered_keys(mut self, context: AggregationContext) -> Result<Vec<OrderedKey>> {
        self.flush(context)?;
        Ok(self.pages.into_iter().flat_map(|page| page.groups).map(|it| it.ordered_key).collect())
    }

    fn add_page(&mut self, after: Option<OrderedKey>, limit: usize, page: GroupPageInProgress) {
        self.capacity = self.capacity.saturating_add(limit);
        self.groups.by.parents += 1;
        self.windows.list.push(PageKeyRange { after, last: None, limit });
        self.windows.totals.push(0);
        self.pages.push(page);
    }

    /// How many groups there may be before they are flushed.
    fn max_groups(&self, scan: &PartScanInfo) -> usize {
        let always_kept = scan.context.cache.limits().group_bytes / BUDGET_BYTES_PER_GROUP;
        let on_pages = self.capacity.saturating_mul(2);
        let early = on_pages.max(FIRST_FLUSH_GROUPS).saturating_mul(1 << self.flushes.min(20));
        match scan.purpose {
            ScanPurpose::Reply => early.min(always_kept).max(on_pages),
            ScanPurpose::Baseline => always_kept.max(on_pages),
            // Rows cannot be removed from what has been flushed.
            ScanPurpose::Correction => usize::MAX,
        }
    }

    fn flush_if_full(&mut self, scan: &PartScanInfo) -> Result<()> {
        if self.groups.by.total_len() > self.max_groups(scan) {
            self.groups.flush_counts(scan)?;
            self.flush(scan.context)?;
        }
        Ok(())
    }

    /// Moves the groups to the pages, and returns whether all their metrics were known.
    fn flush(&mut self, context: AggregationContext) -> Result<bool> {
        self.groups.apply_filter(context.deadline)?;
        let lists = self.groups.by_parent();
        let counts = &self.groups.counts;
        let windows = self.windows.list.iter_mut().zip(&mut self.windows.totals);
        for ((mut groups, (window, total)), page) in
            lists.into_iter().zip(windows).zip(&mut self.pages)
        {
            context.deadline.spend(8 * groups.len())?;
            *total += groups.iter().map(|&group| counts[group as usize]).sum::<i64>();
            groups.retain(|&group| counts[group as usize] > 0);
            let (source, table) = self.groups.by.last();
            if let (Some(numbers), KeyEncoder::Numbers(keys)) = (&mut page.numbers, &source.keys) {
                let new = groups.iter().map(|&it| keys.number_of(table.keys[it as usize]) as i64);
                add_numbers(numbers, new, window);
            } else {
                let ordered_keys =
                    self.groups.by.ordered_keys(&groups, context.deadline)?.into_iter();
                let mut inside: Vec<_> =
                    ordered_keys.zip(groups).filter(|it| window.holds(&it.0)).collect();
                // One more than fits shows that this is not the last page.
                if inside.len() > window.limit {
                    inside.select_nth_unstable(window.limit);
                    inside.truncate(window.limit + 1);
                }
                inside.sort_unstable();
                let new = inside
                    .into_iter()
                    .map(|(ordered_key, group)| self.groups.group(group, ordered_key));
                let Some(new) = new.collect() else { return Ok(false) };
                add_groups(&mut page.groups, new, window);
            }
        }
        self.groups.clear();
        self.flushes = self.flushes.saturating_add(1);
        Ok(true)
    }
}

/// Merges groups that are in order and inside the window into a page.
fn add_groups(page: &mut Vec<GroupResult>, new: Vec<GroupResult>, window: &mut PageKeyRange) {
    if page.is_empty() {
        *page = new;
    } else {
        page.extend(new);
        add_up_groups(page);
    }
    if page.len() > window.limit {
        page.truncate(window.limit);
        window.last = page.last().map(|group| group.ordered_key.clone());
    }
}

fn add_numbers(page: &mut Vec<i64>, new: impl Iterator<Item = i64>, window: &mut PageKeyRange) {
    let after = window.after.as_ref().and_then(OrderedKey::first_number);
    let last = window.last.as_ref().and_then(OrderedKey::first_number).unwrap_or(i128::MAX);
    let mut new: Vec<_> =
        new.filter(|&it| Some(it.into()) > after && i128::from(it) <= last).collect();
    if new.len() > window.limit {
        new.select_nth_unstable(window.limit);
        new.truncate(window.limit + 1);
    }
    new.sort_unstable();
    page.extend(new);
    // The stable sort merges the two runs.
    page.sort();
    page.dedup();
    if page.len() > window.limit {
        page.truncate(window.limit);
        window.last = page.last().map(|&last| OrderedKey::of_number(last.into(), false));
    }
}

impl<'a> AggregationCollector<'a> for GroupPageCollector<'a> {
    fn add_bucket(
        &mut self,
        request: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        let mut page = GroupPageInProgress {
            slot: Some(planner.next_reply()),
            groups: Vec::new(),
            numbers: None,
        };
        if let AggregationRequest::Page { after, limit } = request {
            self.add_page(after.clone(), (*limit).clamp(1, planner.group_limit), page);
        } else if let (AggregationRequest::DistinctNumbers { after }, KeyEncoder::Numbers(_)) =
            (request, &self.groups.by.last().0.keys)
        {
            page.numbers = Some(Vec::new());
            let after = after.map(|after| OrderedKey::of_number(after.into(), false));
            self.add_page(after, planner.group_limit, page);
        } else {
            return Err(malformed());
        }
        Ok(())
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        let max_groups = self.max_groups(scan);
        if max_groups < MAX_BUCKETS / 2 && scan.purpose == ScanPurpose::Reply {
            self.groups.by.expect_rows(4 * max_groups as u64);
        }
        self.groups.collect(block, &mut self.windows, scan)?;
        self.flush_if_full(scan)
    }

    fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()> {
        self.groups.end_part(scan)?;
        self.flush_if_full(scan)
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        let is_known = self.flush(replies.context)?;
        let windows = self.windows.list.iter_mut().zip(&self.windows.totals);
        for (page, (window, &total)) in self.pages.drain(..).zip(windows) {
            let GroupPageInProgress { slot: Some(slot), mut groups, numbers } = page else {
                continue;
            };
            if let Some(visible) = &mut self.empty_bucket_keys {
                let ordered_keys =
                    visible.first(window.after.as_ref(), window.limit + 1, replies.context)?;
                let mut empty = Vec::new();
                for ordered_key in
                    ordered_keys.iter().filter(|ordered_key| window.holds(ordered_key))
                {
                    replies.context.deadline.spend_bytes(ordered_key.bytes().len())?;
                    empty.push(GroupResult::new(ordered_key.clone(), 0));
                }
                add_groups(&mut groups, empty, window);
            }
            let sent = groups_that_fit(&groups, replies.group_limit);
            let has_more = window.last.is_some() || sent < groups.len();
            groups.truncate(sent);
            let reply = match numbers {
                Some(numbers) => {
                    AggregationReply::Numbers(DistinctNumbersPage { numbers, has_more })
                }
                None => AggregationReply::Page(GroupPage { groups, has_more, total: total as u64 }),
            };
            replies.set_if_known(slot, is_known.then_some(reply))?;
        }
        Ok(())
    }

    fn write_cache_key(&self, key: &mut CacheKey) {
        self.groups.write_cache_key(key);
        self.windows.list.iter().for_each(|window| key.add_len(window.limit));
    }

    fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        if self.flushes > 0 {
            return None;
        }
        state.put(&self.windows.totals);
        self.groups.save(&Vec::from_iter(0..self.groups.counts.len() as BucketOrdinal), state)
    }

    fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        state.take_into(&mut self.windows.totals)?;
        self.groups.load(state)
    }
}

/// Lists the values that any visible row has, for a `terms` with a `min_doc_count` of 0. The lists
/// are cached, because many parent buckets may need the same one.
pub(super) struct EmptyBucketKeys<'a> {
    of: &'a Aggregation,
    terms: &'a Terms,
    lists: HashMap<(Option<OrderedKey>, usize), Vec<OrderedKey>>,
}

impl<'a> EmptyBucketKeys<'a> {
    pub fn if_wanted(of: &'a Aggregation) -> Option<Self> {
        let AggregationKind::Terms(terms) = &of.kind else { return None };
        (terms.min_doc_count == 0).then(|| EmptyBucketKeys { of, terms, lists: HashMap::default() })
    }

    /// The keys of the first `limit` values after `after`, in order.
    pub fn first(
        &mut self,
        after: Option<&OrderedKey>,
        limit: usize,
        context: AggregationContext,
    ) -> Result<&[OrderedKey]> {
        let key = (after.cloned(), limit);
        if !self.lists.contains_key(&key) {
            let of_field =
                |view: &View| view.of_field(self.terms.values.field).map(Cow::into_owned);
            let views = context.views.iter().map(of_field).collect::<Result<Vec<_>, _>>()?;
            let context = AggregationContext { views: &views, ..context };
            let field = context.mapping.field(self.terms.values.field).kind;
            let ordered_keys = if let FieldType::Keyword = field {
                first_keywords(self.terms, after, limit, context)?
            } else {
                self.first_numbers(after, limit, context)?
            };
            self.lists.insert(key.clone(), ordered_keys);
        }
        Ok(&self.lists[&key])
    }

    /// Numbers have no dictionary, so all the visible rows are read.
    fn first_numbers(
        &self,
        after: Option<&OrderedKey>,
        limit: usize,
        context: AggregationContext,
    ) -> Result<Vec<OrderedKey>> {
        let mut rows = LeafDocs::default();
        context.views.iter().for_each(|view| rows.add_visible(view));
        let mut collector =
            GroupPageCollector::of_ordered_keys(self.of, after.cloned(), limit, context)?;
        CollectionPass::new(context, &[], 1).collect(&rows, &mut [&mut collector])?;
        collector.into_ordered_keys(context)
    }
}
