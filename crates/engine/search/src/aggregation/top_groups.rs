//! Collects the top groups of a `terms`, and the number of groups of a `cardinality`.
//!
//! When groups are ranked by count, the cache keeps only the largest groups and an upper bound on
//! the others. As rows are added and removed, the counts of the cached groups stay exact, and the
//! bound rises by the most that any other group has gained. The cached state is enough as long as
//! all the top groups are above the bound.

use std::cmp::{Ordering, Reverse};

use foldhash::HashSet;
use snapdex_query::Aggregation;
use snapdex_schema::Result;

use super::collector::{AggregationCollector, CollectorPlanner, ReplyBuilder, ReplyIndex};
use super::group_accumulator::GroupAccumulator;
use super::group_pages::EmptyBucketKeys;
use super::page_key_range::PageKeyRanges;
use super::part_scan::{AggregationContext, PartScanInfo, ScanPurpose};
use super::partitioned_counts::PartitionedCounts;
use super::row_block::{BucketOrdinal, RowBlock};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::cache::CacheKey;
use crate::deadline::Deadline;
use crate::messages::{
    AggregationReply, AggregationRequest, BucketOrderKey, TopGroups, malformed, ranking_key,
};

/// The hash table is replaced by partitions when it has one group for every this many bytes of the
/// leaf's budget. That is some tens of thousands of groups, which still fit the CPU cache.
const BUDGET_BYTES_PER_CACHED_GROUP: usize = 32 << 10;

/// With one group for every this many bytes, the metrics that do not rank the groups are left to a
/// later round.
const BUDGET_BYTES_PER_GROUP_WITH_METRICS: usize = 256 << 10;

/// Answers [`AggregationRequest::TopByCount`], [`AggregationRequest::TopByOrder`] and
/// [`AggregationRequest::Distinct`].
pub(super) struct TopGroupsCollector<'a> {
    groups: GroupAccumulator<'a>,
    ranking_key: Option<BucketOrderKey>,
    requests: Vec<(&'a AggregationRequest, ReplyIndex)>,
    /// For each parent bucket, if the state came from the cache.
    omitted: Vec<GroupsOmittedFromCache>,
    /// How many groups came from the cache.
    loaded_groups: usize,
    /// Where the rows go if only counts of numbers are wanted, and the groups are very many.
    partitioned: Option<PartitionedCounts>,
    /// The bytes charged to the leaf's budget, or `None` once the budget has been exceeded.
    charged_bytes: Option<usize>,
    /// Present if the `terms` wants empty buckets.
    empty_bucket_keys: Option<EmptyBucketKeys<'a>>,
    spare_groups: usize,
}

/// The groups that the cache did not keep.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
struct GroupsOmittedFromCache {
    max_count: i64,
    total: i64,
}

/// The groups of one parent bucket.
struct GroupRanking {
    /// The groups whose counts are exact and above `bound`, each with its count. Those that are too
    /// small to be sent or saved may be left out.
    known: Vec<(i64, BucketOrdinal)>,
    /// No other group has more rows than this.
    bound: i64,
    total: i64,
}

impl<'a> TopGroupsCollector<'a> {
    pub fn new(of: &'a Aggregation, context: AggregationContext) -> Result<Self> {
        Ok(TopGroupsCollector {
            groups: GroupAccumulator::new(of, context)?,
            ranking_key: ranking_key(of),
            requests: Vec::new(),
            omitted: Vec::new(),
            loaded_groups: 0,
            partitioned: None,
            charged_bytes: Some(0),
            empty_bucket_keys: EmptyBucketKeys::if_wanted(of),
            spare_groups: context.cache.limits().spare_groups,
        })
    }

    /// Charges the groups to the leaf's budget, or gives them up if that is too small.
    fn charge(&mut self, scan: &mut PartScanInfo) {
        *scan.group_bytes -= self.charged_bytes.unwrap_or(0);
        let room_bytes = scan.context.cache.limits().group_bytes - *scan.group_bytes;
        let size_bytes = self.groups.size_bytes()
            + self.partitioned.as_ref().map_or(0, PartitionedCounts::size_bytes);
        self.charged_bytes =
            self.charged_bytes.and(Some(size_bytes)).filter(|&it| it <= room_bytes);
        match self.charged_bytes {
            Some(size_bytes) => *scan.group_bytes += size_bytes,
            None => {
                self.groups.clear();
                self.partitioned = None;
            }
        }
    }

    /// With very many groups, a second pass for the few that are chosen costs less than keeping
    /// every group's metrics. A state that is cached keeps them, since it will save both passes.
    fn defer_metrics_if_large(&mut self, scan: &PartScanInfo) {
        let groups = self.groups.counts.len();
        let max_groups =
            scan.context.cache.limits().group_bytes / BUDGET_BYTES_PER_GROUP_WITH_METRICS;
        let needed = self.ranking_key.and_then(|key| key.metric).map_or(0, |(place, _)| place + 1);
        let wants_few = |&(request, _): &(&AggregationRequest, _)| matches!(*request, AggregationRequest::TopByCount { size, .. } | AggregationRequest::TopByOrder { size, .. } if size <= groups / 8 / self.requests.len());
        if self.groups.metrics.len() > needed
            && scan.purpose == ScanPurpose::Reply
            && groups > max_groups
            && scan.pass_rows > 8 * groups as u64
            && self.requests.iter().all(wants_few)
        {
            self.groups.truncate_metrics(needed);
        }
    }

    /// Moves the groups to partitions, if that is possible and most rows are still to come.
    fn partition_if_large(&mut self, scan: &PartScanInfo) {
        let budget_bytes = scan.context.cache.limits().group_bytes;
        let (source, table) = self.groups.by.last();
        let max_groups = budget_bytes / BUDGET_BYTES_PER_CACHED_GROUP;
        if table.len() > max_groups
            && scan.pass_rows > 4 * table.len() as u64
            && table.is_hashed()
            && self.groups.are_counts_flushed()
            && scan.purpose != ScanPurpose::Correction
            && self.groups.metrics.is_empty()
            && !source.is_of_terms()
            && self.groups.by.levels.len() == 1
        {
            let counts =
                PartitionedCounts::new(self.requests.len(), scan.pass_rows, budget_bytes / 4);
            let counts = self.partitioned.insert(counts);
            for (group, (&key, &count)) in table.keys.iter().zip(&self.groups.counts).enumerate() {
                counts.add(table.parent(group), key, count);
            }
            self.groups.clear_groups();
        }
    }

    /// Copies the groups from the partitions, unless that has been done since the last row came.
    fn read_partitions(&mut self, deadline: &Deadline) -> Result<()> {
        if let Some(partitioned) =
            self.partitioned.as_mut().filter(|_| self.groups.counts.is_empty())
        {
            partitioned
                .groups(deadline)?
                .for_each(|(parent, counts)| self.groups.extend(parent, counts));
        }
        self.groups.apply_filter(deadline)
    }

    /// Ranks the groups of a parent bucket, of which at most `max_sent` will be sent.
    fn ranking(&self, parent: usize, groups: &[BucketOrdinal], max_sent: usize) -> GroupRanking {
        let omitted = self.omitted.get(parent).copied().unwrap_or_default();
        let count = |&group: &BucketOrdinal| self.groups.counts[group as usize];
        // A group that appeared after loading may be one that was omitted, so its count is only
        // what it has gained.
        let (exact, gained) = match omitted.max_count {
            0 => (groups, &[][..]),
            _ => groups.split_at(groups.partition_point(|&it| (it as usize) < self.loaded_groups)),
        };
        let bound = omitted.max_count + gained.iter().map(count).fold(0, i64::max);
        let wanted = 2 * max_sent.clamp(1, u32::MAX as usize) + self.spare_groups + 1;
        let mut capacity = 2 * wanted;
        let mut known = Vec::with_capacity(capacity.min(exact.len()));
        let mut least = bound + 1;
        let mut total = omitted.total + gained.iter().map(count).sum::<i64>();
        for group in exact {
            total += count(group);
            if count(group) >= least {
                known.push((count(group), *group));
                if known.len() == capacity {
                    least = known.select_nth_unstable_by_key(wanted, |it| Reverse(it.0)).1.0;
                    known.retain(|it| it.0 >= least);
                    capacity = 2 * known.len();
                }
            }
        }
        GroupRanking { known, bound, total }
    }

    /// The reply to [`AggregationRequest::TopByCount`], unless the cache has left out too much.
    fn top(
        &mut self,
        ranking: &GroupRanking,
        size: usize,
        spare: usize,
        replies: &ReplyBuilder,
    ) -> Result<Option<AggregationReply>> {
        let group_limit = replies.group_limit;
        let sent = ranking.worth_sending(size.clamp(1, group_limit), spare).min(group_limit);
        // If the bound on the omitted groups is close to the top groups, the reply would be
        // correct, but the root could prove nothing from it.
        let is_weak = || spare > 0 && 2 * ranking.bound > ranking.nth_largest(size.max(1));
        if ranking.bound > 0 && (ranking.known.len() <= sent || is_weak()) {
            return Ok(None);
        }
        // The floor is the count of the largest omitted group, or 0 if no group is omitted.
        let floor = ranking.nth_largest(sent + 1);
        let mut chosen = Vec::with_capacity(sent.min(ranking.known.len()));
        let mut tied = Vec::new();
        for &(count, group) in ranking.known.iter().filter(|it| it.0 >= floor) {
            if count > floor { chosen.push(group) } else { tied.push(group) }
        }
        // Spare groups that tie with the rest would not lower the bound, so they are not sent.
        let tied_sent = size.clamp(1, group_limit).saturating_sub(chosen.len());
        self.groups.by.keep_first(&mut tied, tied_sent + 1);
        let best_omitted = tied.pop();
        chosen.extend(tied);
        let Some(mut top) =
            self.top_of(&chosen, best_omitted, ranking.total, replies.context.deadline)?
        else {
            return Ok(None);
        };

        if let Some(visible) = &mut self.empty_bucket_keys
            && best_omitted.is_none()
            && chosen.len() < size
        {
            // All the groups that have rows are included. The first empty groups fill the remaining
            // places.
            let ordered_keys = visible.first(None, size.min(group_limit + 1), replies.context)?;
            let with_rows: HashSet<_> =
                top.groups.iter().map(|(ordered_key, _)| ordered_key).collect();
            let empty =
                ordered_keys.iter().filter(|ordered_key| !with_rows.contains(ordered_key.bytes()));
            for ordered_key in Vec::from_iter(empty.take(size - chosen.len())) {
                replies.context.deadline.spend_bytes(ordered_key.bytes().len())?;
                top.groups.push_empty(ordered_key, self.groups.metrics.len());
            }
        }
        Ok(Some(reply_with(top, group_limit)))
    }

    /// Some groups as they are sent, unless one of their metrics is no longer known.
    fn top_of(
        &self,
        groups: &[BucketOrdinal],
        rest: Option<BucketOrdinal>,
        total: i64,
        deadline: &Deadline,
    ) -> Result<Option<TopGroups>> {
        let Some(rest) = self.groups.list(rest.as_slice(), deadline)? else { return Ok(None) };
        let best_omitted = rest.to_groups().pop();
        let groups = self.groups.list(groups, deadline)?;
        Ok(groups.map(|groups| TopGroups { groups, best_omitted, total: total as u64 }))
    }

    /// The reply to [`AggregationRequest::TopByOrder`], unless a metric is no longer known.
    fn best(
        &self,
        groups: &[BucketOrdinal],
        key: BucketOrderKey,
        size: usize,
        min_count: u64,
        replies: &ReplyBuilder,
    ) -> Result<Option<AggregationReply>> {
        let group_limit = replies.group_limit;
        let deadline = replies.context.deadline;
        let count = |group: BucketOrdinal| self.groups.counts[group as usize];
        let size = size.clamp(1, group_limit + 1);
        // The greater rank comes first, and `None` last. Most groups fall below the floor at once.
        let mut floor = None;
        let mut ranked = Vec::new();
        let mut capacity = 2 * size + 32;
        for &group in groups.iter().filter(|&&it| count(it) as u64 >= min_count.max(1)) {
            let rank = match key.metric {
                None => Some(count(group).into()),
                Some((metric, metric_value)) => {
                    match self.groups.metrics[metric].rank(group, metric_value) {
                        Some(rank) => rank,
                        None => {
                            return Ok(self
                                .groups
                                .list(&[group], deadline)?
                                .map(|_| AggregationReply::TooManyGroups));
                        }
                    }
                }
            };
            let rank = rank.map(|rank| if key.descending { rank } else { !rank });
            if rank >= floor {
                ranked.push((Reverse(rank), group));
                if ranked.len() == capacity {
                    floor = ranked.select_nth_unstable(size).1.0.0;
                    ranked.retain(|it| it.0.0 >= floor);
                    capacity = 2 * ranked.len();
                }
            }
        }

        // The groups that tie with the last are told apart by their ordered keys, or else all are
        // sent.
        let mut best_omitted = None;
        let mut chosen: Vec<_> = ranked.iter().map(|it| it.1).collect();
        if ranked.len() > size {
            let last = ranked.select_nth_unstable(size - 1).1.0;
            let with = |order| ranked.iter().filter(move |it| it.0.cmp(&last) == order);
            chosen = with(Ordering::Less).map(|it| it.1).collect();
            let mut tied: Vec<_> = with(Ordering::Equal).map(|it| it.1).collect();
            best_omitted = with(Ordering::Greater).min().map(|it| it.1);
            if key.is_only_key && chosen.len() + tied.len() > size {
                self.groups.by.keep_first(&mut tied, size - chosen.len() + 1);
                best_omitted = tied.pop();
            }
            chosen.extend(tied);
        }
        let has_omitted = chosen.len() == ranked.len() && floor.is_some();
        if chosen.len() > group_limit {
            return Ok(Some(AggregationReply::TooManyGroups));
        }
        let total = groups.iter().map(|&group| count(group)).sum();
        // If all that passed the floor are sent, the last of them bounds those that did not.
        let last_sent = has_omitted.then(|| ranked.iter().max().map(|it| it.1)).flatten();
        let top = self.top_of(&chosen, best_omitted.or(last_sent), total, deadline)?;
        Ok(top.map(|top| reply_with(top, group_limit)))
    }
}

fn reply_with(top: TopGroups, group_limit: usize) -> AggregationReply {
    if top.groups.fits(group_limit) {
        AggregationReply::TopGroups(top.into())
    } else {
        AggregationReply::TooManyGroups
    }
}

impl<'a> AggregationCollector<'a> for TopGroupsCollector<'a> {
    fn add_bucket(
        &mut self,
        request: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        self.groups.by.parents += 1;
        self.requests.push((request, planner.next_reply()));
        Ok(())
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        if let Some(partitioned) = &mut self.partitioned {
            self.groups.clear_groups();
            partitioned.collect(self.groups.by.first_source_mut(), block, scan)?;
        } else if self.charged_bytes.is_some() {
            self.groups.collect(block, &mut PageKeyRanges::default(), scan)?;
            self.defer_metrics_if_large(scan);
            self.partition_if_large(scan);
        }
        self.charge(scan);
        Ok(())
    }

    fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()> {
        self.groups.end_part(scan)?;
        if scan.is_last_part && scan.purpose != ScanPurpose::Correction {
            self.read_partitions(scan.context.deadline)?;
        }
        self.charge(scan);
        Ok(())
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        self.read_partitions(replies.context.deadline)?;
        for (parent, groups) in self.groups.by_parent().iter().enumerate() {
            replies.context.deadline.spend(groups.len())?;
            let (request, slot) = self.requests[parent];
            let reply = if self.charged_bytes.is_none() {
                Some(AggregationReply::TooManyGroups)
            } else if let &AggregationRequest::TopByCount { size, spare } = request {
                self.top(
                    &self.ranking(parent, groups, size.max(1).saturating_add(spare)),
                    size,
                    spare,
                    replies,
                )?
            } else if let &AggregationRequest::TopByOrder { size, min_count } = request {
                let key = self.ranking_key.ok_or_else(malformed)?;
                self.best(groups, key, size, min_count, replies)?
            } else {
                let has_rows = |&&group: &&BucketOrdinal| self.groups.counts[group as usize] > 0;
                Some(AggregationReply::Count(groups.iter().filter(has_rows).count() as u64))
            };
            replies.set_if_known(slot, reply)?;
        }
        Ok(())
    }

    fn write_cache_key(&self, key: &mut CacheKey) {
        self.groups.write_cache_key(key);
    }

    fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        self.charged_bytes?;
        let mut kept = Vec::new();
        let mut omitted = vec![GroupsOmittedFromCache::default(); self.requests.len()];
        for (parent, groups) in self.groups.by_parent().iter().enumerate() {
            let &AggregationRequest::TopByCount { size, spare } = self.requests[parent].0 else {
                kept.extend(groups);
                continue;
            };
            let ranking = self.ranking(parent, groups, size.max(1).saturating_add(spare));
            let sent = ranking.worth_sending(size.clamp(1, u32::MAX as usize), spare);
            let max_count =
                ranking.nth_largest(2 * sent + self.spare_groups + 1).max(ranking.bound);
            let large = ranking.known.iter().filter(|it| it.0 > max_count);
            let total = ranking.total - large.clone().map(|it| it.0).sum::<i64>();
            omitted[parent] = GroupsOmittedFromCache { max_count, total };
            kept.extend(large.map(|it| it.1));
        }
        kept.sort_unstable();
        state.put(&omitted);
        self.groups.save(&kept, state)
    }

    fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.omitted = state.take()?;
        self.groups.load(state)?;
        self.loaded_groups = self.groups.counts.len();
        Ok(())
    }
}

impl GroupRanking {
    /// The `n`-th largest known count, from 1, or 0 if there are fewer.
    fn nth_largest(&self, n: usize) -> i64 {
        if n > self.known.len() {
            return 0;
        }
        // Once some large counts have been seen, few others get past them.
        let capacity = 2 * n + 32;
        let mut large = Vec::with_capacity(capacity);
        let mut floor = 0;
        for &(count, _) in &self.known {
            if count > floor {
                large.push(Reverse(count));
                if large.len() == capacity {
                    floor = large.select_nth_unstable(n - 1).1.0;
                    large.truncate(n);
                }
            }
        }
        large.select_nth_unstable(n - 1).1.0
    }

    /// How many groups to send: `size`, and up to `spare` more that might overtake those elsewhere.
    ///
    /// If rows are spread over leaves by chance, a group's counts differ between leaves by about
    /// their square root.
    fn worth_sending(&self, size: usize, spare: usize) -> usize {
        if spare == 0 {
            return size;
        }
        let last = self.nth_largest(size);
        let close = (last - 4 * last.isqrt()).min(last / 2);
        let mut close = self.known.iter().filter(|it| it.0 >= close).count();
        if self.bound > 0 {
            // One known group must be left over, because the reply names the largest omitted group.
            close = close.min(self.known.len().saturating_sub(1));
        }
        size + close.saturating_sub(size).min(spare)
    }
}
