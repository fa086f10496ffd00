//! Collects sub-aggregations inside the groups that the root has selected, or counts only those
//! groups.

use snapdex_query::{Aggregation, ValuesSource};
use snapdex_schema::{Field, FieldType, Result};

use super::collapsed_groups::CollapsedGroups;
use super::collector::{AggregationCollector, CollectorPlanner, PredefinedBuckets, ReplyBuilder};
use super::group_by::GroupBy;
use super::page_key_range::PageKeyRanges;
use super::part_scan::{AggregationContext, PartScanInfo};
use super::row_block::{BucketOrdinal, RowBlock, RowSelection};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::cache::CacheKey;
use crate::doc_set::{DocSet, WINDOW_WORDS};
use crate::messages::{AggregationRequest, malformed};
use crate::ordered_key::OrderedKey;

/// Answers [`AggregationRequest::EnterGroups`] and [`AggregationRequest::CountGroups`].
pub(super) struct SelectedGroupsCollector<'a> {
    of: &'a Aggregation,
    groups: GroupBy<'a>,
    /// If it is set, it assigns the rows in place of `groups`.
    collapsed: Option<CollapsedGroups<'a>>,
    /// The ordered keys that are asked about in each parent bucket.
    ordered_keys: Vec<&'a [OrderedKey]>,
    /// The groups are made when the first row comes, which with a cached state may be never.
    has_groups: bool,
    buckets: PredefinedBuckets<'a>,
    /// The docs that have any of the ordered keys, if those are worth listing, and the
    /// [`PartScanInfo::id`] for that.
    candidates: Option<(usize, Option<DocSet>)>,
    selection: RowSelection,
}

impl<'a> SelectedGroupsCollector<'a> {
    pub fn new(of: &'a Aggregation, context: AggregationContext) -> Result<Self> {
        let groups = GroupBy::new(of, context)?;
        Ok(SelectedGroupsCollector {
            of,
            groups,
            collapsed: CollapsedGroups::new(of, context),
            ordered_keys: Vec::new(),
            has_groups: false,
            buckets: PredefinedBuckets::new(of),
            candidates: None,
            selection: RowSelection::default(),
        })
    }

    /// The docs of the scan that have any of the keywords that are asked about, if their postings
    /// are quicker to read than the column is. This is a semi-join by the inverted index.
    fn find_candidates(&self, scan: &PartScanInfo) -> Result<Option<DocSet>> {
        /// Finding a term costs about as much as grouping this many rows.
        const ROWS_PER_TERM: u64 = 256;
        let [level] = &self.groups.levels[..] else { return Ok(None) };
        let &ValuesSource { field, missing: None } = level.source.values else { return Ok(None) };
        let ordered_keys = self.ordered_keys.iter().copied().flatten();
        let Field { kind: FieldType::Keyword, .. } = *scan.context.mapping.field(field) else {
            return Ok(None);
        };
        if scan.part_rows
            < ROWS_PER_TERM * self.ordered_keys.iter().map(|it| it.len() as u64).sum::<u64>()
        {
            return Ok(None);
        }
        let terms = scan.reader.terms(field);
        let mut text = Vec::new();
        if level.source.keeps_nulls()
            && ordered_keys.clone().any(|it| it.first_text(&mut text).is_none())
        {
            return Ok(None);
        }
        let ordinals =
            ordered_keys.filter_map(|it| terms.find(it.first_text(&mut text)?).transpose());
        let ordinals = ordinals.collect::<Result<Vec<_>, _>>()?;
        let postings = ordinals.iter().map(|&it| terms.doc_count(it).map(u64::from));
        let postings = postings.sum::<Result<u64, _>>()?;
        let max_postings =
            if scan.reader.has_lists(field) { 2 * scan.part_rows } else { scan.part_rows / 6 };
        if postings > max_postings.min(u64::from(scan.reader.len()) / 2) {
            return Ok(None);
        }
        let ordinals = (&terms, ordinals.into_iter());
        let mut docs =
            DocSet::of_terms(scan.reader.len(), postings, ordinals, scan.context.deadline)?;
        match &mut docs {
            DocSet::List { docs, .. } => scan.docs.retain(docs),
            DocSet::Bits(bits) => bits
                .pieces_mut(WINDOW_WORDS)
                .for_each(|(first, words)| scan.docs.mask(first, words)),
        }
        Ok(Some(docs))
    }
}

impl<'a> AggregationCollector<'a> for SelectedGroupsCollector<'a> {
    fn add_bucket(
        &mut self,
        request: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        let (AggregationRequest::EnterGroups(ordered_keys)
        | AggregationRequest::CountGroups(ordered_keys)) = request
        else {
            return Err(malformed());
        };
        self.ordered_keys.push(ordered_keys);
        self.groups.parents += 1;
        if let Some(collapsed) = &mut self.collapsed {
            collapsed.buckets = ordered_keys.iter().zip(0..).collect();
        }
        if let AggregationRequest::CountGroups(_) = request {
            ordered_keys.iter().try_for_each(|_| self.buckets.add_group(self.of, planner))
        } else {
            ordered_keys.iter().try_for_each(|_| self.buckets.add_subs(planner))
        }
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        if !std::mem::replace(&mut self.has_groups, true) {
            let ordered_keys = self.ordered_keys.iter().zip(0 as BucketOrdinal..);
            let ordered_keys = ordered_keys
                .flat_map(|(ordered_keys, parent)| ordered_keys.iter().map(move |it| (parent, it)));
            self.groups.restrict_to(ordered_keys)?;
        }
        if self.candidates.as_ref().is_none_or(|&(id, _)| id != scan.id) {
            // Further down the tree, it is not known how many rows will come.
            let docs = if scan.is_top { self.find_candidates(scan)? } else { None };
            self.candidates = Some((scan.id, docs));
        }
        let block = match &self.candidates {
            Some((_, Some(docs))) => scan.rows_among(docs, block, &mut self.selection),
            _ => block,
        };
        let block = match &mut self.collapsed {
            Some(collapsed) => collapsed.assign(block, scan)?,
            None => self.groups.assign(block, &mut PageKeyRanges::default(), scan)?.0,
        };
        self.buckets.collect(block, scan)
    }

    fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()> {
        self.buckets.end_part(scan)
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        self.buckets.reply(replies)
    }

    fn write_cache_key(&self, key: &mut CacheKey) {
        self.groups.write_cache_key(key);
        self.buckets.write_cache_key(key);
    }

    fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        self.buckets.save(state)
    }

    fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.buckets.load(state)
    }
}
