//! The first groups after some label, in bounded memory.
//!
//! Groups are collected as for any other ask. When they grow many, they are *flushed*: the first
//! few are merged into the page so far, and the rest are forgotten. Once the page is full, its last
//! label closes the [`Window`], and most later rows are dropped before they reach a table.

use foldhash::HashMap;
use snapdex_query::limits::MAX_BUCKETS;
use snapdex_query::{Aggregation, AggregationKind, Terms};
use snapdex_schema::{FieldType, Result};

use super::block::{Block, BucketOrdinal};
use super::collector::{Collector, Planner, Replies, ReplySlot};
use super::groups::Groups;
use super::pass::Pass;
use super::scan::{Context, Purpose, Scan};
use super::source::Keys;
use super::state::{StateReader, StateWriter};
use super::values::first_keywords;
use super::window::{Window, Windows};
use crate::cache::CacheKey;
use crate::docs::Rows;
use crate::label::Label;
use crate::round::{
    Ask, Group, NumberPage, Page, Reply, add_up_groups, groups_that_fit, malformed,
};

/// Groups are flushed once there is one for each so many bytes of the share's budget, and they are
/// also twice as many as the pages can hold.
const BUDGET_BYTES_PER_GROUP: usize = 16 << 10;
/// If the state will not be saved, an early flush closes the window sooner. It waits for this many
/// groups at first, and for twice as many each time, in case the window rules out little.
const FIRST_FLUSH_GROUPS: usize = 64;

/// Answers [`Ask::Page`] and [`Ask::Numbers`].
pub(super) struct PageCollector<'a> {
    groups: Groups<'a>,
    /// These two have an element for each parent bucket.
    windows: Windows,
    pages: Vec<PartialPage>,
    /// How many groups all the pages can hold.
    capacity: usize,
    flushes: u32,
    /// If it is a `terms` that wants empty buckets.
    visible_values: Option<VisibleValues<'a>>,
}

/// What has been flushed, in ascending order.
struct PartialPage {
    slot: Option<ReplySlot>,
    groups: Vec<Group>,
    /// In place of the groups, if only distinct numbers are wanted.
    numbers: Option<Vec<i64>>,
}

impl<'a> PageCollector<'a> {
    pub fn new(of: &'a Aggregation, context: Context) -> Result<Self> {
        Ok(PageCollector {
            groups: Groups::new(of, context)?,
            windows: Windows::default(),
            pages: Vec::new(),
            capacity: 0,
            flushes: 0,
            visible_values: VisibleValues::if_wanted(of),
        })
    }

    /// A collector of the first labels after one, for a caller that is no part of a plan.
    fn of_labels(
        of: &'a Aggregation,
        after: Option<Label>,
        limit: usize,
        context: Context,
    ) -> Result<Self> {
        let mut collector = PageCollector::new(of, context)?;
        collector.add_page(
            after,
            limit,
            PartialPage { slot: None, groups: Vec::new(), numbers: None },
        );
        Ok(collector)
    }

    fn into_labels(mut self, context: Context) -> Result<Vec<Label>> {
        self.flush(context)?;
        Ok(self.pages.into_iter().flat_map(|page| page.groups).map(|it| it.label).collect())
    }

    fn add_page(&mut self, after: Option<Label>, limit: usize, page: PartialPage) {
        self.capacity = self.capacity.saturating_add(limit);
        self.groups.by.parents += 1;
        self.windows.list.push(Window { after, last: None, limit });
        self.windows.totals.push(0);
        self.pages.push(page);
    }

    /// How many groups there may be before they are flushed.
    fn max_groups(&self, scan: &Scan) -> usize {
        let always_kept = scan.context.cache.limits().group_bytes / BUDGET_BYTES_PER_GROUP;
        let on_pages = self.capacity.saturating_mul(2);
        let early = on_pages.max(FIRST_FLUSH_GROUPS).saturating_mul(1 << self.flushes.min(20));
        match scan.purpose {
            Purpose::Reply => early.min(always_kept).max(on_pages),
            Purpose::Base => always_kept.max(on_pages),
            // Rows cannot be taken out of what has been flushed.
            Purpose::Correction => usize::MAX,
        }
    }

    fn flush_if_full(&mut self, scan: &Scan) -> Result<()> {
        if self.groups.by.total_len() > self.max_groups(scan) {
            self.groups.settle(scan)?;
            self.flush(scan.context)?;
        }
        Ok(())
    }

    /// Moves the groups to the pages, and says whether all their metrics were known.
    fn flush(&mut self, context: Context) -> Result<bool> {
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
            if let (Some(numbers), Keys::Numbers(keys)) = (&mut page.numbers, &source.keys) {
                let new = groups.iter().map(|&it| keys.number_of(table.keys[it as usize]) as i64);
                add_numbers(numbers, new, window);
            } else {
                let labels = self.groups.by.labels(&groups, context.deadline)?.into_iter();
                let mut inside: Vec<_> =
                    labels.zip(groups).filter(|it| window.holds(&it.0)).collect();
                // One more than fits shows that this is not the last page.
                if inside.len() > window.limit {
                    inside.select_nth_unstable(window.limit);
                    inside.truncate(window.limit + 1);
                }
                inside.sort_unstable();
                let new = inside.into_iter().map(|(label, group)| self.groups.group(group, label));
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
fn add_groups(page: &mut Vec<Group>, new: Vec<Group>, window: &mut Window) {
    if page.is_empty() {
        *page = new;
    } else {
        page.extend(new);
        add_up_groups(page);
    }
    if page.len() > window.limit {
        page.truncate(window.limit);
        window.last = page.last().map(|group| group.label.clone());
    }
}

fn add_numbers(page: &mut Vec<i64>, new: impl Iterator<Item = i64>, window: &mut Window) {
    let after = window.after.as_ref().and_then(Label::first_number);
    let last = window.last.as_ref().and_then(Label::first_number).unwrap_or(i128::MAX);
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
        window.last = page.last().map(|&last| Label::of_number(last.into(), false));
    }
}

impl<'a> Collector<'a> for PageCollector<'a> {
    fn add_bucket(&mut self, ask: &'a Ask, planner: &mut Planner<'a, '_>) -> Result<()> {
        let mut page =
            PartialPage { slot: Some(planner.next_reply()), groups: Vec::new(), numbers: None };
        if let Ask::Page { after, limit } = ask {
            self.add_page(after.clone(), (*limit).clamp(1, planner.allowance), page);
        } else if let (Ask::Numbers { after }, Keys::Numbers(_)) =
            (ask, &self.groups.by.last().0.keys)
        {
            page.numbers = Some(Vec::new());
            let after = after.map(|after| Label::of_number(after.into(), false));
            self.add_page(after, planner.allowance, page);
        } else {
            return Err(malformed());
        }
        Ok(())
    }

    fn collect(&mut self, block: Block, scan: &mut Scan) -> Result<()> {
        let max_groups = self.max_groups(scan);
        if max_groups < MAX_BUCKETS / 2 && scan.purpose == Purpose::Reply {
            self.groups.by.expect_rows(4 * max_groups as u64);
        }
        self.groups.collect(block, &mut self.windows, scan)?;
        self.flush_if_full(scan)
    }

    fn end_part(&mut self, scan: &mut Scan) -> Result<()> {
        self.groups.end_part(scan)?;
        self.flush_if_full(scan)
    }

    fn reply(&mut self, replies: &mut Replies) -> Result<()> {
        let is_known = self.flush(replies.context)?;
        let windows = self.windows.list.iter_mut().zip(&self.windows.totals);
        for (page, (window, &total)) in self.pages.drain(..).zip(windows) {
            let PartialPage { slot: Some(slot), mut groups, numbers } = page else { continue };
            if let Some(visible) = &mut self.visible_values {
                let labels =
                    visible.first(window.after.as_ref(), window.limit + 1, replies.context)?;
                let mut empty = Vec::new();
                for label in labels.iter().filter(|label| window.holds(label)) {
                    replies.context.deadline.spend_bytes(label.bytes().len())?;
                    empty.push(Group::new(label.clone(), 0));
                }
                add_groups(&mut groups, empty, window);
            }
            let sent = groups_that_fit(&groups, replies.allowance);
            let has_more = window.last.is_some() || sent < groups.len();
            groups.truncate(sent);
            let reply = match numbers {
                Some(numbers) => Reply::Numbers(NumberPage { numbers, has_more }),
                None => Reply::Page(Page { groups, has_more, total: total as u64 }),
            };
            replies.set_if_known(slot, is_known.then_some(reply))?;
        }
        Ok(())
    }

    fn describe(&self, key: &mut CacheKey) {
        self.groups.describe(key);
        self.windows.list.iter().for_each(|window| key.add_len(window.limit));
    }

    fn save(&self, state: &mut StateWriter) -> Option<()> {
        if self.flushes > 0 {
            return None;
        }
        state.put(&self.windows.totals);
        self.groups.save(&Vec::from_iter(0..self.groups.counts.len() as BucketOrdinal), state)
    }

    fn load(&mut self, state: &mut StateReader) -> Result<()> {
        state.take_into(&mut self.windows.totals)?;
        self.groups.load(state)
    }
}

/// Lists the values that any visible row has, for a `terms` with a `min_doc_count` of 0.
/// It remembers the lists, since many buckets may want the same.
pub(super) struct VisibleValues<'a> {
    of: &'a Aggregation,
    terms: &'a Terms,
    lists: HashMap<(Option<Label>, usize), Vec<Label>>,
}

impl<'a> VisibleValues<'a> {
    pub fn if_wanted(of: &'a Aggregation) -> Option<Self> {
        let AggregationKind::Terms(terms) = &of.kind else { return None };
        (terms.min_doc_count == 0).then(|| VisibleValues { of, terms, lists: HashMap::default() })
    }

    /// The labels of the first `limit` values after one, in order.
    pub fn first(
        &mut self,
        after: Option<&Label>,
        limit: usize,
        context: Context,
    ) -> Result<&[Label]> {
        let key = (after.cloned(), limit);
        if !self.lists.contains_key(&key) {
            let field = context.mapping.field(self.terms.values.field).kind;
            let labels = if let FieldType::Keyword { .. } = field {
                first_keywords(self.terms, after, limit, context)?
            } else {
                self.first_numbers(after, limit, context)?
            };
            self.lists.insert(key.clone(), labels);
        }
        Ok(&self.lists[&key])
    }

    /// Numbers have no dictionary, so all the visible rows are read.
    fn first_numbers(
        &self,
        after: Option<&Label>,
        limit: usize,
        context: Context,
    ) -> Result<Vec<Label>> {
        let mut rows = Rows::default();
        context.views.iter().for_each(|view| rows.add_visible(view));
        let mut collector = PageCollector::of_labels(self.of, after.cloned(), limit, context)?;
        Pass::new(context, &[], 1).collect(&rows, &mut [&mut collector])?;
        collector.into_labels(context)
    }
}
