//! Going into the groups that the gatherer has named, or counting just those.

use snapdex_query::Aggregation;
use snapdex_schema::Result;

use super::block::{Block, BucketOrdinal};
use super::collector::{Buckets, Collector, Planner, Replies};
use super::group_by::GroupBy;
use super::scan::{Context, Scan};
use super::state::{StateReader, StateWriter};
use super::window::Windows;
use crate::cache::CacheKey;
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
        })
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
