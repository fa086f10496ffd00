//! Going into the groups that the gatherer has named, or counting just those.

use snapdex_query::{Aggregation, AggregationKind, Terms, ValuesSource};
use snapdex_schema::{FieldType, Result};

use super::block::{Block, BucketOrdinal, Selection};
use super::collector::{Buckets, Collector, Planner, Replies};
use super::group_by::GroupBy;
use super::scan::{Context, Scan};
use super::state::{StateReader, StateWriter};
use super::window::Windows;
use crate::cache::CacheKey;
use crate::docs::{DocSet, WINDOW_WORDS};
use crate::label::Label;
use crate::round::{Ask, malformed};

/// Answers [`Ask::Within`] and [`Ask::Count`].
pub(super) struct WithinCollector<'a> {
    of: &'a Aggregation,
    groups: GroupBy<'a>,
    /// The labels that are asked about in each parent bucket.
    labels: Vec<&'a [Label]>,
    /// The groups are made when the first row comes, which with a cached state may be never.
    has_groups: bool,
    buckets: Buckets<'a>,
    /// The docs that have any of the labels, if those are worth listing, and the [`Scan::id`] for that.
    candidates: Option<(usize, Option<DocSet>)>,
    selection: Selection,
}

impl<'a> WithinCollector<'a> {
    pub fn new(of: &'a Aggregation, context: Context) -> Result<Self> {
        let groups = GroupBy::new(of, context)?;
        Ok(WithinCollector {
            of,
            groups,
            labels: Vec::new(),
            has_groups: false,
            buckets: Buckets::new(of),
            candidates: None,
            selection: Selection::default(),
        })
    }

    /// The docs of the scan that have any of the keywords that are asked about, if their postings
    /// are quicker to read than the column is. This is a semi-join by the inverted index.
    fn find_candidates(&self, scan: &Scan) -> Result<Option<DocSet>> {
        /// Finding a term costs about as much as grouping this many rows.
        const ROWS_PER_TERM: u64 = 256;
        let AggregationKind::Terms(Terms { values: ValuesSource { field, missing: None }, .. }) =
            self.of.kind
        else {
            return Ok(None);
        };
        let labels = self.labels.iter().copied().flatten();
        let FieldType::Keyword { array } = scan.context.mapping.field(field).kind else {
            return Ok(None);
        };
        if scan.part_rows
            < ROWS_PER_TERM * self.labels.iter().map(|it| it.len() as u64).sum::<u64>()
        {
            return Ok(None);
        }
        let terms = scan.reader.terms(field);
        let mut text = Vec::new();
        let ordinals =
            Vec::from_iter(labels.filter_map(|label| terms.find(label.first_text(&mut text)?)));
        let postings: u64 = ordinals.iter().map(|&it| u64::from(terms.doc_count(it))).sum();
        let max_postings = if array { 2 * scan.part_rows } else { scan.part_rows / 6 };
        if postings > max_postings.min(u64::from(scan.reader.len()) / 2) {
            return Ok(None);
        }
        let ordinals = (&terms, ordinals.into_iter());
        let mut docs =
            DocSet::of_terms(scan.reader.len(), postings, ordinals, scan.context.deadline)?;
        match &mut docs {
            DocSet::Listed { docs, .. } => scan.docs.retain(docs),
            DocSet::Bits(bits) => bits
                .pieces_mut(WINDOW_WORDS)
                .for_each(|(first, words)| scan.docs.mask(first, words)),
        }
        Ok(Some(docs))
    }
}

impl<'a> Collector<'a> for WithinCollector<'a> {
    fn add_bucket(&mut self, ask: &'a Ask, planner: &mut Planner<'a, '_>) -> Result<()> {
        let (Ask::Within(labels) | Ask::Count(labels)) = ask else { return Err(malformed()) };
        self.labels.push(labels);
        self.groups.parents += 1;
        if let Ask::Count(_) = ask {
            labels.iter().try_for_each(|_| self.buckets.add_group(self.of, planner))
        } else {
            labels.iter().try_for_each(|_| self.buckets.add_subs(planner))
        }
    }

    fn collect(&mut self, block: Block, scan: &mut Scan) -> Result<()> {
        if !std::mem::replace(&mut self.has_groups, true) {
            let labels = self.labels.iter().zip(0 as BucketOrdinal..);
            let labels =
                labels.flat_map(|(labels, parent)| labels.iter().map(move |it| (parent, it)));
            self.groups.restrict_to(labels)?;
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
        let (block, _) = self.groups.assign(block, &mut Windows::default(), scan)?;
        self.buckets.collect(block, scan)
    }

    fn end_part(&mut self, scan: &mut Scan) -> Result<()> {
        self.buckets.end_part(scan)
    }

    fn reply(&mut self, replies: &mut Replies) -> Result<()> {
        self.buckets.reply(replies)
    }

    fn describe(&self, key: &mut CacheKey) {
        self.groups.describe(key);
        self.buckets.describe(key);
    }

    fn save(&self, state: &mut StateWriter) -> Option<()> {
        self.buckets.save(state)
    }

    fn load(&mut self, state: &mut StateReader) -> Result<()> {
        self.buckets.load(state)
    }
}
