//! Which groups can still be on a page.

use crate::label::{Label, numbers_between};

/// The labels that can still be on a page.
pub(super) struct Window {
    pub after: Option<Label>,
    /// It is `None` until some group has been pushed off the page.
    pub last: Option<Label>,
    /// If the labels start with a number, it is from the first of these to the second.
    numbers: (i64, i64),
    /// The most groups on the page.
    pub limit: usize,
    /// The rows that are no longer in any table, inside the window or not.
    pub total: i64,
}

impl Window {
    pub fn new(after: Option<Label>, limit: usize) -> Self {
        Window { after, last: None, numbers: (i64::MIN, i64::MAX), limit, total: 0 }
    }

    /// Whether no label that starts with `prefix` is inside.
    pub fn excludes(&self, prefix: &Label) -> bool {
        let is_before =
            |after: &Label| prefix < after && !after.bytes().starts_with(prefix.bytes());
        self.last.as_ref().is_some_and(|last| prefix > last)
            || self.after.as_ref().is_some_and(is_before)
    }

    pub fn holds(&self, label: &Label) -> bool {
        Some(label) > self.after.as_ref() && self.last.as_ref().is_none_or(|last| label <= last)
    }

    /// Whether [`may_hold`](Self::may_hold) rules out any number.
    pub fn is_bounded(&self) -> bool {
        self.numbers != (i64::MIN, i64::MAX)
    }

    /// Whether a label that starts with this number may be inside.
    #[inline]
    pub fn may_hold(&self, number: i64) -> bool {
        (self.numbers.0 <= number) & (number <= self.numbers.1)
    }

    pub fn update_numbers(&mut self, descending: bool) {
        let numbers = numbers_between(self.after.as_ref(), self.last.as_ref(), descending);
        let clamp = |number: &i128| (*number).clamp(i64::MIN.into(), i64::MAX.into()) as i64;
        self.numbers = (clamp(numbers.start()), clamp(numbers.end()));
    }
}
