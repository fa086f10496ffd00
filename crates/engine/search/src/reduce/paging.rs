//! Reading all the groups of all the leaves, in the order of their ordered keys, in bounded memory.
//!
//! Each leaf sends its first groups after some key. Take the pages that have more groups behind
//! them, and the least of their last keys. Up to that key every leaf has sent all its groups, so
//! those counts are exact. The next pages start there.

use snapdex_schema::Result;

use crate::messages::{DistinctNumbersPage, GroupPage, GroupResult, add_up_groups, malformed};
use crate::ordered_key::OrderedKey;

/// How far the groups have been read.
#[derive(Debug)]
pub(crate) enum PageCursor {
    /// Up to this key, or not at all if it is `None`.
    After(Option<OrderedKey>),
    Finished,
}

impl PageCursor {
    /// Takes a page from each leaf, and returns the next groups, with their true counts.
    pub(super) fn absorb(&mut self, pages: Vec<GroupPage>) -> Result<Vec<GroupResult>> {
        let PageCursor::After(after) = self else { return Err(malformed()) };
        if !pages.iter().all(|page| advances(page, after.as_ref())) {
            return Err(malformed());
        }
        let ends = pages.iter().filter(|page| page.has_more).filter_map(|page| page.groups.last());
        let end = ends.map(|group| &group.ordered_key).min().cloned();
        let mut groups: Vec<_> = pages.into_iter().flat_map(|page| page.groups).collect();
        groups.retain(|group| end.as_ref().is_none_or(|end| group.ordered_key <= *end));
        add_up_groups(&mut groups);
        *self = if end.is_some() { PageCursor::After(end) } else { PageCursor::Finished };
        Ok(groups)
    }

    /// Like [`absorb`](Self::absorb), for pages of plain numbers. Returns the number of new
    /// distinct values.
    pub(super) fn absorb_numbers(&mut self, pages: Vec<DistinctNumbersPage>) -> Result<u64> {
        let after = self.last_number();
        let advances = |page: &DistinctNumbersPage| {
            after.iter().chain(&page.numbers).is_sorted_by(|a, b| a < b)
                && !(page.has_more && page.numbers.is_empty())
        };
        if !pages.iter().all(advances) {
            return Err(malformed());
        }
        let ends = pages.iter().filter(|page| page.has_more).filter_map(|page| page.numbers.last());
        let end = ends.min().copied();
        let mut numbers: Vec<_> = pages.into_iter().flat_map(|page| page.numbers).collect();
        numbers.retain(|&number| end.is_none_or(|end| number <= end));
        // The stable sort merges the runs that are already in order.
        numbers.sort();
        numbers.dedup();
        let ordered_key = end.map(|end| OrderedKey::of_number(end.into(), false));
        *self = if ordered_key.is_some() {
            PageCursor::After(ordered_key)
        } else {
            PageCursor::Finished
        };
        Ok(numbers.len() as u64)
    }

    /// How far pages of numbers have been read.
    pub(super) fn last_number(&self) -> Option<i64> {
        let PageCursor::After(after) = self else { return None };
        after.as_ref()?.first_number()?.try_into().ok()
    }
}

fn advances(page: &GroupPage, after: Option<&OrderedKey>) -> bool {
    let ordered_keys = after.into_iter().chain(page.groups.iter().map(|group| &group.ordered_key));
    ordered_keys.is_sorted_by(|a, b| a < b) && !(page.has_more && page.groups.is_empty())
}
