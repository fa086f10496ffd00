//! The terms of one field, by text and by ordinal.

use std::borrow::Cow;
use std::ops::{Bound, RangeBounds};

use super::growing::GrowingTerms;
use super::postings::Postings;
use crate::column::Strings;
use crate::ids::Ordinal;

/// The terms of one text or keyword field of one part, visible or not.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    len: u32,
    texts: Strings<'a>,
    index: Option<&'a GrowingTerms>,
}

impl<'a> Terms<'a> {
    pub(crate) fn none() -> Self {
        Terms { len: 0, texts: Strings::default(), index: None }
    }

    pub(crate) fn growing(terms: &'a GrowingTerms) -> Self {
        Terms { len: terms.len(), texts: terms.texts(), index: Some(terms) }
    }

    /// How many there are. Ordinals run from 0 up to this.
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Whether ordinals are in the byte order of their terms. A segment's are, and a tail's are not.
    pub fn is_sorted(&self) -> bool {
        self.index.is_none()
    }

    /// A term's UTF-8.
    #[inline]
    pub fn bytes(&self, ordinal: Ordinal) -> &'a [u8] {
        self.texts.get(ordinal.index())
    }

    /// A term's text.
    pub fn text(&self, ordinal: Ordinal) -> Cow<'a, str> {
        String::from_utf8_lossy(self.bytes(ordinal))
    }

    /// The ordinal of `term`, if the part has it.
    pub fn find(&self, term: &str) -> Option<Ordinal> {
        self.index?.find(term.as_bytes())
    }

    /// Visits the terms that start with `prefix`, by ascending ordinal.
    pub fn with_prefix(&self, prefix: &str, each: impl FnMut(Ordinal)) {
        (0..self.len)
            .map(Ordinal)
            .filter(|&o| self.bytes(o).starts_with(prefix.as_bytes()))
            .for_each(each);
    }

    /// Visits the terms between two bounds, compared bytewise, by ascending ordinal.
    pub fn between(&self, from: Bound<&str>, to: Bound<&str>, each: impl FnMut(Ordinal)) {
        let range = (from.map(str::as_bytes), to.map(str::as_bytes));
        (0..self.len)
            .map(Ordinal)
            .filter(|&o| RangeBounds::<[u8]>::contains(&range, self.bytes(o)))
            .for_each(each);
    }

    /// How many docs have the term, visible or not.
    pub fn doc_count(&self, ordinal: Ordinal) -> u32 {
        self.postings(ordinal).len()
    }

    /// The docs that have the term.
    pub fn postings(&self, ordinal: Ordinal) -> Postings<'a> {
        Postings::growing(self.index.and_then(|terms| terms.list(ordinal)))
    }
}
