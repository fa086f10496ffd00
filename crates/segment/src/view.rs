//! Which of a part's docs one snapshot sees.
//!
//! A replica publishes a new state after every commit, while searches hold on to older ones. So the
//! bitmap is cut into pages that views share until one of them writes: a clone is a counter's
//! increment, and the first change after it copies the table of pages and one page.
//!
//! BM25 needs totals over exactly the visible docs. They change with the bits, so they live here,
//! and a search never has to add them up.

use std::sync::Arc;

use snapdex_schema::FieldId;

use crate::bitmap::{self, PAGE_DOCS, PAGE_WORDS, Page};
use crate::ids::Doc;
use crate::part::Part;
use crate::terms::{Piece, Postings};

/// A part, and which of its docs are visible. Pushing to a tail changes no view of it.
#[derive(Clone, Debug)]
pub struct View {
    part: Part,
    visible: Arc<Visible>,
}

#[derive(Clone, Debug)]
struct Visible {
    pages: Vec<Arc<Page>>,
    count: u64,
    totals: Vec<FieldTotals>,
}

/// What BM25 needs to know of a text or keyword field, over the visible docs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FieldTotals {
    /// How many have a term in the field.
    pub docs: u64,
    /// The sum of their exact [`Lengths`](crate::Lengths).
    pub length: u64,
}

impl View {
    /// A view in which nothing is visible.
    pub fn none(part: Part) -> View {
        let totals = vec![FieldTotals::default(); part.mapping().fields.len()];
        View { part, visible: Arc::new(Visible { pages: Vec::new(), count: 0, totals }) }
    }

    /// A view of every doc that the part has now.
    pub fn all(part: Part) -> View {
        View::from_words(part, std::iter::repeat(u64::MAX))
    }

    /// A view from a bitmap, in which doc `d` is bit `d % 64` of word `d / 64`. Bits beyond the
    /// part's last doc are ignored.
    pub fn from_words(part: Part, words: impl IntoIterator<Item = u64>) -> View {
        let len = part.len() as usize;
        let mut pages = vec![[0; PAGE_WORDS]; len.div_ceil(PAGE_DOCS)];
        let slots = pages.as_flattened_mut().iter_mut().zip((0..len).step_by(64));
        for ((slot, first), word) in slots.zip(words) {
            *slot = word & u64::MAX >> (first + 64).saturating_sub(len);
        }
        let mut view = View::none(part);
        let visible = Arc::make_mut(&mut view.visible);
        visible.pages = pages.into_iter().map(Arc::new).collect();
        visible.recount(&view.part);
        view
    }

    /// Makes `doc` visible, if the part has such a doc.
    pub fn show(&mut self, doc: Doc) {
        if !self.contains(doc) && doc.0 < self.part.len() {
            self.flip(doc, 1);
        }
    }

    /// Makes `doc` invisible.
    pub fn hide(&mut self, doc: Doc) {
        if self.contains(doc) {
            self.flip(doc, -1);
        }
    }

    fn flip(&mut self, doc: Doc, change: i64) {
        let visible = Arc::make_mut(&mut self.visible);
        let (page, word) = (doc.index() / PAGE_DOCS, doc.index() % PAGE_DOCS / 64);
        if visible.pages.len() <= page {
            visible.pages.resize(page + 1, Arc::new([0; PAGE_WORDS]));
        }
        Arc::make_mut(&mut visible.pages[page])[word] ^= 1 << (doc.0 % 64);
        visible.count = visible.count.wrapping_add_signed(change);
        let reader = self.part.reader();
        for field in reader.term_fields() {
            visible.totals[field.index()].add(reader.lengths(field).get(doc), change);
        }
    }

    /// Whether `doc` is visible.
    #[inline]
    pub fn contains(&self, doc: Doc) -> bool {
        self.word(doc.index() / 64) >> (doc.0 % 64) & 1 == 1
    }

    /// Keeps the docs that are visible. They must ascend.
    pub fn retain(&self, docs: &mut Vec<Doc>) {
        let kept = bitmap::sift(&self.visible.pages, docs);
        docs.truncate(kept);
    }

    /// How many of a term's docs are visible.
    pub fn count_among(&self, postings: Postings) -> u64 {
        let (mut count, mut buffer) = (0, [Doc(0); Postings::BLOCK_DOCS]);
        postings.each_piece(|piece| match piece {
            Piece::Docs(docs) => {
                buffer[..docs.len()].copy_from_slice(docs);
                count += bitmap::sift(&self.visible.pages, &mut buffer[..docs.len()]) as u64;
            }
            Piece::Bits { first, words } => {
                let visible =
                    words.iter().zip(first.index() / 64..).map(|(it, at)| it & self.word(at));
                count += visible.map(|word| u64::from(word.count_ones())).sum::<u64>();
            }
        });
        count
    }

    /// One word of the bitmap, which goes on for ever with zeros.
    #[inline]
    pub fn word(&self, index: usize) -> u64 {
        self.visible.pages.get(index / PAGE_WORDS).map_or(0, |page| page[index % PAGE_WORDS])
    }

    /// The bitmap, with a word for every 64 docs that the part has now.
    pub fn words(&self) -> impl Iterator<Item = u64> {
        (0..self.part.len().div_ceil(64) as usize).map(|index| self.word(index))
    }

    /// The visible docs, in order.
    pub fn docs(&self) -> impl Iterator<Item = Doc> {
        docs_in(&self.visible.pages)
    }

    /// How many docs are visible.
    pub fn count(&self) -> u64 {
        self.visible.count
    }

    /// A text or keyword field's totals.
    pub fn totals(&self, field: FieldId) -> FieldTotals {
        self.visible.totals[field.index()]
    }

    /// The part.
    pub fn part(&self) -> &Part {
        &self.part
    }
}

impl Visible {
    fn recount(&mut self, part: &Part) {
        self.count = docs_in(&self.pages).count() as u64;
        let reader = part.reader();
        for field in reader.term_fields() {
            let (lengths, mut totals) = (reader.lengths(field), FieldTotals::default());
            match lengths.lengths.as_constant() {
                Some(length) => totals.add(length as u32, self.count as i64),
                None => docs_in(&self.pages).for_each(|doc| totals.add(lengths.get(doc), 1)),
            }
            self.totals[field.index()] = totals;
        }
    }
}

impl FieldTotals {
    /// Counts `docs` more of this length, or fewer.
    fn add(&mut self, length: u32, docs: i64) {
        self.docs = self.docs.wrapping_add_signed(docs * i64::from(length > 0));
        self.length = self.length.wrapping_add_signed(docs * i64::from(length));
    }
}

fn docs_in(pages: &[Arc<Page>]) -> impl Iterator<Item = Doc> {
    pages.iter().flat_map(|page| page.iter()).zip(0..).flat_map(|(&word, index)| {
        let mut rest = word;
        (0..word.count_ones()).map(move |_| {
            let bit = rest.trailing_zeros();
            rest &= rest - 1;
            Doc(64 * index + bit)
        })
    })
}
