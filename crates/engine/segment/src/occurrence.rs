//! Postings before they are packed: one entry for each appearance of a term.

use crate::ids::Doc;

/// One appearance of a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Occurrence {
    pub doc: Doc,
    pub position: u32,
}

/// Splits ascending occurrences into one run for each doc. The end of a run is found by galloping,
/// so a doc that has the term a million times takes forty steps.
#[inline]
pub(crate) fn by_doc(mut rest: &[Occurrence]) -> impl Iterator<Item = &[Occurrence]> {
    std::iter::from_fn(move || {
        let doc = rest.first()?.doc;
        let mut len = 1;
        while rest.get(len).is_some_and(|it| it.doc == doc) {
            len *= 2;
        }
        if len > 2 {
            len = rest[..len.min(rest.len())].partition_point(|it| it.doc == doc);
        }
        rest.split_off(..len)
    })
}
