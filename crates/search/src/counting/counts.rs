//! How many rows each group has, and which of the groups to send.

use foldhash::fast::RandomState;
use hashbrown::HashMap;

use crate::label::Label;
use crate::round::{Group, Page, Top};

/// What a group's label may take, on average, of a reply's allowance.
const BYTES_A_GROUP: usize = 16;
/// A reply's labels may always take this much.
const SPARE_BYTES: usize = 256;

/// The labels from one to another.
pub(super) struct Window {
    pub first: Option<Label>,
    pub last: Option<Label>,
}

impl Window {
    /// Whether no label that starts so is inside.
    #[inline]
    pub fn excludes(&self, start: &Label) -> bool {
        let is_before = |first: &Label| start < first && !first.bytes().starts_with(start.bytes());
        self.last.as_ref().is_some_and(|last| start > last)
            || self.first.as_ref().is_some_and(is_before)
    }
}

/// Counts by label: of every group, or of the first so many after some label.
pub(super) struct Counts {
    groups: HashMap<Label, u64, RandomState>,
    window: Window,
    limit: usize,
    total: u64,
}

impl Counts {
    pub fn of_all() -> Self {
        Counts::of_first(usize::MAX, None)
    }

    pub fn of_first(limit: usize, after: Option<Label>) -> Self {
        let window = Window { first: after, last: None };
        Counts { groups: HashMap::default(), window, limit: limit.max(1), total: 0 }
    }

    /// The labels that can still matter.
    pub fn window(&self) -> &Window {
        &self.window
    }

    #[inline]
    pub fn add(&mut self, label: &Label, count: u64) {
        self.total += count;
        if !self.window.excludes(label) && self.window.first.as_ref() != Some(label) {
            *self.groups.entry_ref(label).or_default() += count;
            if self.groups.len() / 2 > self.limit {
                self.close_window();
            }
        }
    }

    /// Counts rows whose groups are known to be outside the window.
    pub fn add_outside(&mut self, count: u64) {
        self.total += count;
    }

    /// Makes room for a part's groups, of which some will be new.
    pub fn reserve(&mut self, groups: usize) {
        self.groups.reserve((2 * groups).min(self.limit).saturating_sub(self.groups.len()));
    }

    /// Forgets the groups beyond the limit. They can never come back within it.
    fn close_window(&mut self) {
        let mut labels: Vec<_> = self.groups.keys().collect();
        let last = (*labels.select_nth_unstable(self.limit - 1).1).clone();
        self.groups.retain(|label, _| *label <= last);
        self.window.last = Some(last);
    }

    pub fn len(&self) -> usize {
        self.groups.len()
    }

    pub fn get(&self, label: &Label) -> u64 {
        self.groups.get(label).copied().unwrap_or(0)
    }

    pub fn into_groups(self) -> Vec<Group> {
        self.groups.into_iter().map(|(label, count)| Group { label, count }).collect()
    }

    pub fn into_page(self, allowance: usize) -> Page {
        let (limit, total, is_closed) = (self.limit, self.total, self.window.last.is_some());
        let mut groups = self.into_groups();
        groups.sort_unstable_by(|a, b| a.label.cmp(&b.label));
        let page = page_of(groups, limit, allowance, total);
        Page { has_more: page.has_more || is_closed, ..page }
    }

    pub fn into_top(self, size: usize, spare: usize, allowance: usize) -> Top {
        let total = self.total;
        top_of(self.into_groups(), size, spare, allowance, total)
    }
}

/// The first of some groups, which are in the order of their labels.
pub(super) fn page_of(mut groups: Vec<Group>, limit: usize, allowance: usize, total: u64) -> Page {
    let sent = limit.min(fitting(&groups, allowance));
    let has_more = sent < groups.len();
    groups.truncate(sent);
    Page { groups, has_more, total }
}

/// The `size` largest groups, and up to `spare` more that might overtake them elsewhere.
pub(super) fn top_of(
    mut groups: Vec<Group>,
    size: usize,
    spare: usize,
    allowance: usize,
    total: u64,
) -> Top {
    let mut sent = size.clamp(1, allowance.max(1));
    if sent < groups.len() && spare > 0 {
        let close = close_to(groups.select_nth_unstable_by(sent - 1, by_rank).1.count);
        sent += groups[sent..].iter().filter(|group| group.count >= close).take(spare).count();
    }
    if sent < groups.len() {
        groups.select_nth_unstable_by(sent, by_rank);
        groups.truncate(sent + 1);
    }
    fitted(groups, sent, allowance, total)
}

/// The top of up to `sent` groups. If there is one more, it is the best of the rest, and comes last.
pub(super) fn fitted(mut groups: Vec<Group>, mut sent: usize, allowance: usize, total: u64) -> Top {
    if fitting(&groups, allowance) < groups.len() {
        groups.sort_unstable_by(by_rank);
        sent = sent.min(fitting(&groups, allowance));
        groups.truncate(sent + 1);
    }
    let best_of_rest = if sent < groups.len() { groups.pop() } else { None };
    Top { groups, best_of_rest, total }
}

fn by_rank(a: &Group, b: &Group) -> std::cmp::Ordering {
    a.rank().cmp(&b.rank())
}

/// The least count here of a group that may well match, over all shares, one with `count`. If rows
/// are spread by chance, a group's counts differ between shares by about their square root.
pub(super) fn close_to(count: u64) -> u64 {
    count.saturating_sub(4 * count.isqrt()).min(count / 2)
}

/// How many of the first groups are within an allowance. One always is.
fn fitting(groups: &[Group], allowance: usize) -> usize {
    let mut room = allowance.saturating_mul(BYTES_A_GROUP).saturating_add(SPARE_BYTES);
    let fits = |group: &&Group| {
        room = room.saturating_sub(group.label.bytes().len());
        room > 0
    };
    groups.iter().take(allowance).take_while(fits).count().max(1)
}
