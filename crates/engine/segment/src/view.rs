//! A view: which of a part's docs one snapshot sees, like Lucene's live docs.
//!
//! A replica publishes a new state after every commit, while searches still hold older ones. So the
//! bitmap is a copy-on-write [`PagedBitmap`], and cloning a view only increments reference counts.
//!
//! BM25 needs totals over exactly the visible docs. They change with the bits, so they are
//! maintained here, and a search never has to add them up.
//!
//! A child is visible if its row is. A view of rows keeps a view of the children at each nested path,
//! so that their statistics cost no more than those of rows.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use smallvec::SmallVec;
use snapdex_schema::{FieldId, NestedId, Row};

use crate::bitmap;
use crate::column::BlockJoin;
use crate::error::ReadError;
use crate::ids::Doc;
use crate::paged_bitmap::{PAGE_DOCS, PAGE_WORDS, PagedBitmap};
use crate::part::{Part, PartId};
use crate::simd::vectorised;
use crate::terms::{Postings, PostingsChunk};
use crate::view_diff_log::{ViewDiffLog, ViewId};

/// The lengths of more docs than this are read without displacing what searches need.
const MAX_DOCS_TO_CACHE: usize = 1000;

/// A part, and which of its docs are visible. If the part is a tail, this is one fixed state of it.
#[derive(Clone, Debug)]
pub struct View {
    part: Part,
    visible: Arc<VisibleDocs>,
}

/// A view that does not keep its segment alive, and so can be cached.
#[derive(Debug)]
pub struct DetachedView {
    segment: PartId,
    visible: Arc<VisibleDocs>,
}

#[derive(Clone, Debug)]
struct VisibleDocs {
    pages: PagedBitmap,
    count: u64,
    totals: Vec<FieldTotals>,
    /// Whether every length that the totals depend on could be read. The bits need no reads.
    are_totals_known: Result<(), ReadError>,
    /// The views of a tail have no log, because a tail has few docs and is soon sealed.
    diff_log: Option<ViewDiffLog>,
    /// For each nested path, if these are rows. They are right only if the totals are known.
    children: Vec<Arc<VisibleDocs>>,
}

/// What BM25 needs to know of a text or keyword field, over the visible docs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FieldTotals {
    /// How many have a term in the field.
    pub docs: u64,
    /// The sum of their exact [`LengthColumn`](crate::LengthColumn).
    pub length: u64,
}

impl View {
    /// A view in which nothing is visible.
    pub fn none(part: Part) -> View {
        let totals = vec![FieldTotals::default(); part.mapping().fields.len()];
        let diff_log = part.segment().map(|_| ViewDiffLog::new(part.len()));
        let paths = part.mapping().paths().filter(|_| !matches!(part, Part::Children(..)));
        let visible = VisibleDocs {
            pages: PagedBitmap::default(),
            count: 0,
            totals,
            are_totals_known: Ok(()),
            diff_log,
            children: paths.map(|path| View::none(part.children(path)).visible).collect(),
        };
        View { part, visible: Arc::new(visible) }
    }

    /// A view of every doc that the part has.
    pub fn all(part: Part) -> View {
        View::from_words(part, std::iter::repeat(u64::MAX))
    }

    /// A view from a bitmap, in which doc `d` is bit `d % 64` of word `d / 64`. Bits beyond the
    /// part's last doc are ignored.
    pub fn from_words(part: Part, words: impl IntoIterator<Item = u64>) -> View {
        let len = part.len() as usize;
        let within =
            |(word, first): (u64, usize)| word & u64::MAX >> (first + 64).saturating_sub(len);
        let mut view = View::none(part);
        let visible = Arc::make_mut(&mut view.visible);
        visible.pages = words.into_iter().zip((0..len).step_by(64)).map(within).collect();
        visible.are_totals_known =
            visible.recount(&view.part).and_then(|()| visible.show_children(&view.part));
        view
    }

    /// Appends rows to the part, which must be a tail, and returns their docs. This view moves on
    /// to the tail's new state, in which they are hidden. No other view changes.
    pub fn append<'a>(&mut self, rows: impl IntoIterator<Item = &'a Row>) -> Range<u32> {
        let Part::Tail(tail) = &self.part else { panic!("a segment cannot be appended to") };
        let (first, tail) = tail.extended(rows);
        self.part = Part::Tail(Arc::new(tail));
        first.0..self.part.len()
    }

    /// Moves on to another state of the same part if that is later, so that its docs can be shown.
    pub fn catch_up(&mut self, part: &Part) {
        assert_eq!(self.part.address(), part.address(), "a view cannot move to another part");
        if part.len() > self.part.len() {
            self.part = part.clone();
        }
    }

    /// Makes `doc` visible, if the part has such a doc.
    pub fn show(&mut self, doc: Doc) {
        self.set([doc], true);
    }

    /// Makes `doc` invisible.
    pub fn hide(&mut self, doc: Doc) {
        self.set([doc], false);
    }

    /// Shows or hides some docs. Each field is opened once for them all, and their cache misses
    /// overlap.
    pub fn set(&mut self, docs: impl IntoIterator<Item = Doc>, is_visible: bool) {
        let (len, mut flipped) = (self.part.len(), SmallVec::<[Doc; 16]>::new());
        for doc in docs {
            if let (Part::Tail(tail), true) = (&self.part, is_visible && doc.0 >= len) {
                // Ignoring this would lose a row from an answer.
                assert!(
                    !tail.is_before(doc),
                    "the view must catch up with its tail to show {doc:?}"
                );
            }
            if doc.0 < len && self.contains(doc) != is_visible {
                *Arc::make_mut(&mut self.visible).pages.word_mut(doc.index() / 64) ^=
                    1 << (doc.0 % 64);
                flipped.push(doc);
            }
        }
        if !flipped.is_empty() {
            let change = if is_visible { 1 } else { -1 };
            let visible = Arc::make_mut(&mut self.visible);
            let corrected = visible
                .correct(&self.part, &flipped, change)
                .and_then(|()| visible.set_children(&self.part, &flipped, is_visible));
            visible.are_totals_known = visible.are_totals_known.and(corrected);
            debug_assert!(visible.count <= len.into(), "the count must follow the bitmap");
            visible.diff_log.iter_mut().for_each(|diff_log| diff_log.note(&flipped));
        }
    }

    /// An id for the view's contents, if its part is a segment.
    pub fn id(&self) -> Option<ViewId> {
        self.visible.diff_log.as_ref().map(ViewDiffLog::id)
    }

    /// The docs that differ from the related view `then`, ascending, if they are known and number
    /// about `most` or fewer. That view may also be later than this one, or on another branch.
    pub fn changes_since(&self, then: ViewId, most: usize) -> Option<Vec<Doc>> {
        self.visible.diff_log.as_ref()?.changes_since(then, most)
    }

    /// The docs that only one of two views of a part shows, ascending, unless they are more than
    /// `most`. It reads only the pages of the bitmaps that the two do not share.
    pub fn difference(&self, other: &View, most: usize) -> Option<Vec<Doc>> {
        const LINE_WORDS: usize = 8;
        assert_eq!(self.part.address(), other.part.address(), "the views are of different parts");
        let mut docs = Vec::new();
        for (page, both) in self.visible.pages.unshared(&other.visible.pages) {
            let [ours, theirs] =
                both.map(|page| page.unwrap_or(&[0; PAGE_WORDS]).as_chunks::<LINE_WORDS>().0);
            for (line, (ours, theirs)) in ours.iter().zip(theirs).enumerate() {
                let words: [u64; LINE_WORDS] = std::array::from_fn(|at| ours[at] ^ theirs[at]);
                if words.iter().fold(0, |any, word| any | word) != 0 {
                    let first = page * PAGE_DOCS + line * LINE_WORDS * 64;
                    bitmap::push_bits(&mut docs, Doc(first as u32), &words);
                }
            }
            if docs.len() > most {
                return None;
            }
        }
        Some(docs)
    }

    /// About how much memory this view takes beyond what it shares with `other`.
    pub fn unshared_bytes(&self, other: &View) -> usize {
        let pages = self.visible.bitmaps().zip(other.visible.bitmaps());
        let unshared = pages.flat_map(|(ours, theirs)| ours.unshared(theirs));
        self.size_bytes_with(unshared.filter(|(_, [ours, _])| ours.is_some()).count())
    }

    /// About how much memory a view of this part takes if it shares nothing.
    pub fn max_size_bytes(&self) -> usize {
        let children = self.visible.paths().map(|path| self.part.children(path).len());
        let pages =
            children.chain([self.part.len()]).map(|docs| (docs as usize).div_ceil(PAGE_DOCS));
        self.size_bytes_with(pages.sum())
    }

    fn size_bytes_with(&self, pages: usize) -> usize {
        let totals = size_of_val(&self.visible.totals[..]);
        (size_of::<VisibleDocs>() + totals) * (1 + self.visible.children.len())
            + PagedBitmap::size_bytes(pages, self.part.len())
    }

    /// Whether `doc` is visible.
    #[inline]
    pub fn contains(&self, doc: Doc) -> bool {
        self.word(doc.index() / 64) >> (doc.0 % 64) & 1 == 1
    }

    /// Keeps the docs that are visible. They must ascend.
    pub fn retain(&self, docs: &mut Vec<Doc>) {
        let kept = bitmap::retain_set(&self.visible.pages, docs);
        docs.truncate(kept);
    }

    /// The same for words of a bitmap, of which the first has this index.
    pub fn mask(&self, index: usize, words: &mut [u64]) {
        self.visible.pages.mask(index, words);
    }

    /// How many of a term's docs are visible.
    pub fn count_among(&self, postings: Postings) -> u64 {
        if self.count() == u64::from(self.part.len()) {
            return postings.len().into();
        }
        let mut count = 0;
        postings.each_chunk(|chunk| match chunk {
            PostingsChunk::Docs(docs) => {
                count += vectorised(
                    #[inline(always)]
                    || bitmap::count_set(&self.visible.pages, docs) as u64,
                );
            }
            PostingsChunk::Bits { first, words } => {
                count += self.visible.pages.count_common(first.index() / 64, words);
            }
        });
        count
    }

    /// Those of a term's docs that are not visible.
    pub fn hidden_among(&self, postings: Postings) -> Vec<Doc> {
        let mut hidden = Vec::new();
        let mut buffer = [Doc(0); Postings::BLOCK_DOCS];
        postings.each_chunk(|chunk| match chunk {
            PostingsChunk::Docs(docs) => {
                buffer[..docs.len()].copy_from_slice(docs);
                let kept =
                    bitmap::retain_where(&self.visible.pages, &mut buffer[..docs.len()], false);
                hidden.extend_from_slice(&buffer[..kept]);
            }
            PostingsChunk::Bits { first, words } => {
                for (&word, at) in words.iter().zip(first.index() / 64..) {
                    let word = u64::from_le_bytes(word) & !self.word(at);
                    if word != 0 {
                        bitmap::push_bits(&mut hidden, Doc(64 * at as u32), &[word]);
                    }
                }
            }
        });
        hidden
    }

    /// The docs of the part that are not visible, in order.
    pub fn hidden(&self) -> Vec<Doc> {
        let len = self.part.len();
        let mut hidden = Vec::new();
        if self.count() < len.into() {
            for (page, first) in (0..len).step_by(PAGE_DOCS).enumerate() {
                let words = self.visible.pages.get(page).unwrap_or(&[0; PAGE_WORDS]);
                let words = &words[..PAGE_WORDS.min((len - first).div_ceil(64) as usize)];
                let mut inverse = [0; PAGE_WORDS];
                inverse.iter_mut().zip(words).for_each(|(inverse, word)| *inverse = !word);
                bitmap::push_bits(&mut hidden, Doc(first), &inverse[..words.len()]);
            }
            hidden.truncate(hidden.partition_point(|doc| doc.0 < len));
        }
        hidden
    }

    /// One word of the bitmap. Words beyond the end are zero.
    #[inline]
    pub fn word(&self, index: usize) -> u64 {
        self.visible.pages.word(index)
    }

    /// The bitmap, with a word for every 64 docs that the part has.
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
    pub fn totals(&self, field: FieldId) -> Result<FieldTotals, ReadError> {
        self.visible.are_totals_known?;
        let visible =
            self.path_to(field).map_or(&self.visible, |it| &self.visible.children[it.index()]);
        visible.are_totals_known.map(|()| visible.totals[field.index()])
    }

    /// The children that the visible rows have at a path.
    pub fn children(&self, path: NestedId) -> Result<View, ReadError> {
        self.visible.are_totals_known?;
        Ok(View {
            part: self.part.children(path),
            visible: self.visible.children[path.index()].clone(),
        })
    }

    /// The view of the docs that a field describes: this one, or that of some children.
    #[inline]
    pub fn of_field(&self, field: FieldId) -> Result<Cow<'_, View>, ReadError> {
        self.path_to(field)
            .map_or(Ok(Cow::Borrowed(self)), |path| self.children(path).map(Cow::Owned))
    }

    /// The field's nested path, if it has one and this is a view of rows.
    #[inline]
    fn path_to(&self, field: FieldId) -> Option<NestedId> {
        if self.visible.children.is_empty() { None } else { self.part.mapping().field(field).scope }
    }

    /// The part.
    pub fn part(&self) -> &Part {
        &self.part
    }

    /// The view without its part, unless that is a tail or could not be read.
    pub fn detach(&self) -> Option<DetachedView> {
        (self.part.segment().is_some() && self.visible.are_totals_known.is_ok())
            .then(|| DetachedView { segment: self.part.id(), visible: self.visible.clone() })
    }
}

impl DetachedView {
    /// The view again, given its segment.
    pub fn attach(&self, part: &Part) -> View {
        assert_eq!(self.segment.address(), part.address(), "a view cannot move to another part");
        View { part: part.clone(), visible: self.visible.clone() }
    }
}

impl VisibleDocs {
    fn paths(&self) -> impl Iterator<Item = NestedId> + use<> {
        (0..self.children.len() as u8).map(NestedId)
    }

    fn bitmaps(&self) -> impl Iterator<Item = &PagedBitmap> {
        self.children.iter().map(|it| &it.pages).chain([&self.pages])
    }

    /// Shows or hides the children of some rows.
    fn set_children(
        &mut self,
        part: &Part,
        rows: &[Doc],
        is_visible: bool,
    ) -> Result<(), ReadError> {
        let mut outcome = Ok(());
        for (path, visible) in self.paths().zip(std::mem::take(&mut self.children)) {
            let mut view = View { part: part.children(path), visible };
            outcome = outcome.and(part.reader().join(path).each_block(rows, |children, _| {
                view.set(children.iter().copied(), is_visible);
                Ok(())
            }));
            self.children.push(view.visible);
        }
        outcome
    }

    /// Makes the views of the children afresh.
    fn show_children(&mut self, part: &Part) -> Result<(), ReadError> {
        for path in self.paths() {
            let reader = part.bulk_reader();
            let mut words = vec![0; reader.children(path).len().div_ceil(64) as usize];
            for rows in &docs_in(&self.pages).chunks(BlockJoin::BLOCK_DOCS) {
                reader.join(path).each_block(&Vec::from_iter(rows), |children, _| {
                    bitmap::set_bits(&mut words, Doc(0), children);
                    Ok::<_, ReadError>(())
                })?;
            }
            self.children[path.index()] = View::from_words(part.children(path), words).visible;
        }
        Ok(())
    }

    /// Counts each of `docs` once more, or once less.
    fn correct(&mut self, part: &Part, docs: &[Doc], change: i64) -> Result<(), ReadError> {
        self.count = self.count.wrapping_add_signed(change * docs.len() as i64);
        let reader =
            if docs.len() > MAX_DOCS_TO_CACHE { part.bulk_reader() } else { part.reader() };
        for field in reader.term_fields() {
            let lengths = reader.lengths(field);
            let totals = &mut self.totals[field.index()];
            for &doc in docs {
                totals.add(lengths.get(doc)?, change);
            }
        }
        Ok(())
    }

    fn recount(&mut self, part: &Part) -> Result<(), ReadError> {
        self.count = docs_in(&self.pages).count() as u64;
        let reader = part.bulk_reader();
        for field in reader.term_fields() {
            let lengths = reader.lengths(field);
            let mut totals = FieldTotals::default();
            match lengths.lengths.as_constant() {
                Some(length) => totals.add(length as u32, self.count as i64),
                None => {
                    let mut docs = docs_in(&self.pages).peekable();
                    let (mut batch, mut values) = Default::default();
                    while docs.peek().is_some() {
                        Vec::clear(&mut batch);
                        batch.extend(docs.by_ref().take(4096));
                        lengths.gather(&batch, &mut values)?;
                        values.iter().for_each(|&length| totals.add(length, 1));
                    }
                }
            }
            self.totals[field.index()] = totals;
        }
        Ok(())
    }
}

impl FieldTotals {
    /// Counts `docs` more of this length, or fewer.
    fn add(&mut self, length: u32, docs: i64) {
        self.docs = self.docs.wrapping_add_signed(docs * i64::from(length > 0));
        self.length = self.length.wrapping_add_signed(docs * i64::from(length));
    }
}

fn docs_in(pages: &PagedBitmap) -> impl Iterator<Item = Doc> {
    pages.words().flat_map(|(index, word)| {
        let mut rest = word;
        (0..word.count_ones()).map(move |_| {
            let bit = rest.trailing_zeros();
            rest &= rest - 1;
            Doc(64 * index as u32 + bit)
        })
    })
}
