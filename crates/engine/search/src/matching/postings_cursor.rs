//! Finding which docs of a block have a term.

use std::hint::select_unpredictable;
use std::ops::{Range, RangeInclusive};

use snapdex_segment::{
    Doc, Positions, Postings, ReadError, and, count_through, equal_bits, set_bits, vectorised,
};

use crate::doc_set::BitmapWindow;

/// Looking one doc up in a list costs about as much as turning this many postings into bits.
const POSTINGS_PER_LOOKUP: u64 = 6;

/// The positions of several docs are decoded together only if they are at most this many.
const MAX_POSITIONS_AT_ONCE: usize = 8192;

const TABLE_DOCS: usize = 8192;
const MIN_LOOKUPS_FOR_TABLE: usize = 16;

/// One term's postings. The docs that it is asked about must ascend from call to call.
pub(crate) struct PostingsCursor<'a> {
    pub postings: Postings<'a>,
    /// The places of the docs that were last [located](Self::locate).
    places: Vec<u8>,
    positions: Vec<u32>,
    /// Room for the table of a [`PostingsBlockDocLocator`].
    table: Option<Box<[u8; TABLE_DOCS]>>,
}

/// Some positions in the texts of some docs, in ascending order of both.
#[derive(Default)]
pub(super) struct TermOccurrences {
    pub docs: Vec<Doc>,
    pub positions: Vec<u32>,
}

/// A term's positions in some docs that are all within one block.
struct BlockPositions<'c> {
    /// The place of each of those docs in the block.
    places: &'c [u8],
    block: Positions<'c>,
    /// The block's positions from the `first` on, and padding. It is empty if no doc has the term.
    decoded: &'c [u32],
    first: usize,
}

impl BlockPositions<'_> {
    /// How many positions the doc at a place has, and a slice that begins with them.
    #[inline(always)]
    fn positions(&self, place: u8) -> (usize, &[u32]) {
        let span = self.block.span(place);
        let start =
            span.start.wrapping_sub(self.first).min(self.decoded.len() - Positions::PADDING);
        (span.end.wrapping_sub(span.start), &self.decoded[start..])
    }

    /// Appends the occurrences in its docs to the first `len` of `found`, and returns the new
    /// length.
    #[inline(always)]
    fn write(&self, docs: &[Doc], found: &mut TermOccurrences, mut len: usize) -> usize {
        // Few docs have a term more often than this, and the count cannot be predicted. So this
        // many occurrences are written for each doc, and the next doc overwrites the spare ones.
        const USUAL: usize = 8;
        let room = len + self.decoded.len();
        if found.docs.len() < room {
            found.docs.resize(2 * room, Doc(0));
            found.positions.resize(2 * room, 0);
        }
        let found_docs = &mut found.docs[..room];
        let found_positions = &mut found.positions[..room];
        for (&doc, &place) in docs.iter().zip(self.places) {
            let (count, positions) = self.positions(place);
            found_docs[len..][..USUAL].fill(doc);
            found_positions[len..][..USUAL].copy_from_slice(&positions[..USUAL]);
            if count > USUAL {
                found_docs[len..][..count].fill(doc);
                found_positions[len..][..count].copy_from_slice(&positions[..count]);
            }
            len += count;
        }
        len
    }

    /// For each doc, tests whether the term occurs `distance` after that doc's element of
    /// `positions`. Writes the indexes of the docs that pass, counted from `first`, to `found`, and
    /// returns their number.
    #[inline(never)]
    fn find(&self, positions: &[u32], distance: u32, first: u32, found: &mut [u32]) -> usize {
        let mut len = 0;
        for ((&place, position), index) in self.places.iter().zip(positions).zip(first..) {
            let wanted = position.wrapping_add(distance);
            let (count, own) = self.positions(place);
            let is_found = match own.first_chunk() {
                Some(own) if count <= own.len() => {
                    ((equal_bits(own, wanted) | 1 << own.len()).trailing_zeros() as usize) < count
                }
                _ => own[..count].binary_search(&wanted).is_ok(),
            };
            found[len] = index;
            len += usize::from(is_found);
        }
        len
    }
}

impl<'a> PostingsCursor<'a> {
    #[inline]
    pub fn new(postings: Postings<'a>) -> Self {
        PostingsCursor { postings, places: Vec::new(), positions: Vec::new(), table: None }
    }

    /// How many docs have the term, visible or not.
    pub fn len(&self) -> u64 {
        self.postings.len().into()
    }

    /// The postings from their start.
    #[inline]
    pub fn restart(&self) -> Postings<'a> {
        self.postings.restart()
    }

    /// The docs, if they are many and lie side by side, as in the field that a segment is sorted
    /// by. It must be asked before anything else.
    pub fn as_run(&mut self) -> Option<Range<Doc>> {
        if self.postings.bitmap().is_some() {
            return None;
        }
        let end = self.postings.last()?.0.checked_add(1)?;
        self.postings.seek(Doc(0))?;
        let first = self.postings.docs()[0];
        (first.0.checked_add(self.postings.len())? == end).then_some(first..Doc(end))
    }

    /// Whether the term has only one block of postings, and none of them in a range.
    pub fn skips(&mut self, docs: RangeInclusive<Doc>) -> bool {
        self.len() <= Postings::BLOCK_DOCS as u64
            && self.postings.bitmap().is_none()
            && (self.postings.seek(*docs.start()))
                .is_none_or(|place| self.postings.docs()[place] > *docs.end())
    }

    /// Keeps the docs that have the term.
    pub fn retain(&mut self, docs: &mut Vec<Doc>) {
        if let Some(bitmap) = self.postings.bitmap() {
            let bytes = bitmap.as_flattened();
            let byte = |doc: Doc| bytes.get(doc.index() / 8).copied().unwrap_or(0);
            return Doc::retain(docs, |doc| byte(doc) >> (doc.0 % 8) & 1 == 1);
        }
        self.postings.prefetch(docs);
        let mut at = 0;
        let mut kept = 0;
        while docs.get(at).is_some_and(|&doc| self.postings.reach(doc)) {
            let block = self.postings.docs();
            let end = at + count_through(&docs[at..], block[block.len() - 1]);
            let locator = PostingsBlockDocLocator::new(block, end - at, &mut self.table);
            for at in at..end {
                docs[kept] = docs[at];
                kept += usize::from(locator.find(docs[at]).1);
            }
            at = end;
        }
        docs.truncate(kept);
    }

    /// Whether masking a window of `window_docs` docs is quicker than looking up the `candidates`
    /// in it.
    pub fn is_worth_masking(&self, candidates: u64, window_docs: u64) -> bool {
        let span = self.postings.last().map_or(window_docs, |last| u64::from(last.0) + 1);
        let postings_in_window = self.len() * window_docs / span;
        self.postings.bitmap().is_some() || postings_in_window <= POSTINGS_PER_LOOKUP * candidates
    }

    /// As [`retain`](Self::retain), for words of a bitmap whose first bit is `first`.
    pub fn mask(&mut self, first: Doc, words: &mut [u64]) {
        if let Some(bitmap) = self.postings.bitmap() {
            let own = bitmap.get(first.index() / 64..).unwrap_or_default();
            let (within, beyond) = words.split_at_mut(own.len().min(words.len()));
            within.iter_mut().zip(own).for_each(|(word, &own)| *word &= u64::from_le_bytes(own));
            return beyond.fill(0);
        }
        let end = first.index() + 64 * words.len();
        let mut own = BitmapWindow::from_elem(0, words.len());
        let mut next = self.postings.seek(first);
        while let Some(place) = next {
            let docs = &self.postings.docs()[place..];
            if docs[docs.len() - 1].index() >= end {
                set_bits(&mut own, first, &docs[..docs.partition_point(|doc| doc.index() < end)]);
                break;
            }
            set_bits(&mut own, first, docs);
            next = self.postings.next_block().then_some(0);
        }
        and(words, &own);
    }

    /// Moves to the block that would contain the first of `docs`. Replaces `places` with the index
    /// in that block of each doc that falls within it. Returns `false` if there are none, or if the
    /// list has ended.
    #[inline(always)]
    fn locate(&mut self, docs: &[Doc]) -> bool {
        self.places.clear();
        if self.postings.bitmap().is_some() {
            self.postings.locate_by_bitmap(docs, &mut self.places);
        } else if docs.first().is_some_and(|&doc| self.postings.reach(doc)) {
            let block = self.postings.docs();
            let within = &docs[..count_through(docs, block[block.len() - 1])];
            if within.len() >= MIN_LOOKUPS_FOR_TABLE && locate_few(block, within, &mut self.places)
            {
                return true;
            }
            let locator = PostingsBlockDocLocator::new(block, within.len(), &mut self.table);
            self.places.extend(within.iter().map(|&doc| {
                let (place, is_there) = locator.find(doc);
                select_unpredictable(is_there, place as u8, Postings::ABSENT)
            }));
        }
        !self.places.is_empty()
    }

    /// Replaces `frequencies` with how often each doc has the term.
    pub fn frequencies(&mut self, docs: &[Doc], frequencies: &mut Vec<u32>) {
        frequencies.clear();
        self.postings.prefetch(docs);
        vectorised(
            #[inline(always)]
            || {
                while self.locate(&docs[frequencies.len()..]) {
                    let is_absent = self.places[..] == [Postings::ABSENT];
                    let known = if is_absent { &[0] } else { self.postings.frequencies() };
                    frequencies.extend(self.places.iter().map(|&place| {
                        let frequency = known[usize::from(place).min(known.len() - 1)];
                        select_unpredictable(place == Postings::ABSENT, 0, frequency)
                    }));
                }
            },
        );
        frequencies.resize(docs.len(), 0);
    }

    /// Decodes the positions in the first few of some docs. It returns how many docs that covers,
    /// which is 0 at the end of the list, and their positions unless none has the term.
    #[inline(always)]
    fn next_stretch(
        &mut self,
        docs: &[Doc],
    ) -> Result<(usize, Option<BlockPositions<'_>>), ReadError> {
        self.locate(docs);
        let mut places = &self.places[..];
        let is_present = |place: &&u8| **place != Postings::ABSENT;
        let Some((&first, &last)) =
            places.iter().find(is_present).zip(places.iter().rfind(is_present))
        else {
            return Ok((places.len(), None));
        };
        let block = self.postings.positions()?;
        let mut span = block.span(first).start..block.span(last).end;
        if span.len() > MAX_POSITIONS_AT_ONCE {
            let is_first = |place: &&u8| **place == first || !is_present(place);
            places = &places[..places.iter().take_while(is_first).count()];
            span = block.span(first);
        }
        let decoded = block.decode(span.clone(), &mut self.positions);
        Ok((places.len(), Some(BlockPositions { places, block, decoded, first: span.start })))
    }

    /// Replaces `found` with the term's occurrences in the first docs, and stops once it has about
    /// `enough`. Returns the docs that are left.
    pub(super) fn occurrences<'d>(
        &mut self,
        mut docs: &'d [Doc],
        enough: usize,
        found: &mut TermOccurrences,
    ) -> Result<&'d [Doc], ReadError> {
        let mut len = 0;
        vectorised(
            #[inline(always)]
            || {
                while len < enough && !docs.is_empty() {
                    let (covered, stretch) = self.next_stretch(docs)?;
                    if let Some(stretch) = stretch {
                        len = stretch.write(docs, found, len);
                    }
                    docs = if covered == 0 { &[] } else { &docs[covered..] };
                }
                Ok(())
            },
        )?;
        found.docs.truncate(len);
        found.positions.truncate(len);
        Ok(docs)
    }

    /// Keeps the occurrences of another term that have this term `distance` positions later. A
    /// distance that wraps around means earlier.
    pub(super) fn retain_beside(
        &mut self,
        others: &mut TermOccurrences,
        distance: u32,
    ) -> Result<(), ReadError> {
        let TermOccurrences { docs, positions } = others;
        self.postings.prefetch(docs);
        let mut found = vec![0; docs.len()];
        let mut kept = 0;
        vectorised(
            #[inline(always)]
            || {
                let mut first = 0;
                while let (covered @ 1.., stretch) = self.next_stretch(&docs[first..])? {
                    let find = |it: BlockPositions| {
                        it.find(&positions[first..], distance, first as u32, &mut found[kept..])
                    };
                    kept += stretch.map_or(0, find);
                    first += covered;
                }
                Ok(())
            },
        )?;
        for (to, &from) in found[..kept].iter().enumerate() {
            docs[to] = docs[from as usize];
            positions[to] = positions[from as usize];
        }
        others.docs.truncate(kept);
        others.positions.truncate(kept);
        Ok(())
    }
}

/// If a block has far fewer postings among some docs than there are docs, this fills the empty
/// `places` by searching the docs for each posting. Returns whether it did. A doc may be repeated.
#[inline]
fn locate_few(block: &[Doc], docs: &[Doc], places: &mut Vec<u8>) -> bool {
    const MIN_DOCS_PER_POSTING: usize = 4;
    let first = block.partition_point(|&doc| doc < docs[0]);
    let last_doc = docs[docs.len() - 1];
    if block.get(first + docs.len() / MIN_DOCS_PER_POSTING).is_some_and(|&doc| doc <= last_doc) {
        return false;
    }
    places.resize(docs.len(), Postings::ABSENT);
    for (place, &own) in block.iter().enumerate().skip(first).take_while(|it| *it.1 <= last_doc) {
        let mut at = docs.partition_point(|&doc| doc < own);
        while docs.get(at) == Some(&own) {
            places[at] = place as u8;
            at += 1;
        }
    }
    true
}

/// Finds the places of docs in a block of postings.
struct PostingsBlockDocLocator<'b> {
    block: &'b [Doc],
    /// The place of each doc of the block, indexed by its low bits. Other entries are left over
    /// from earlier blocks, so a place must be checked.
    table: Option<&'b [u8; TABLE_DOCS]>,
}

impl<'b> PostingsBlockDocLocator<'b> {
    /// It fills the table if there are enough `lookups` to pay for that, and no two docs collide.
    #[inline]
    fn new(block: &'b [Doc], lookups: usize, table: &'b mut Option<Box<[u8; TABLE_DOCS]>>) -> Self {
        let span = block[block.len() - 1].index() - block[0].index();
        if lookups < MIN_LOOKUPS_FOR_TABLE || span >= TABLE_DOCS {
            return PostingsBlockDocLocator { block, table: None };
        }
        let table = table.get_or_insert_with(|| Box::new([0; TABLE_DOCS]));
        block.iter().zip(0..).for_each(|(doc, place)| table[doc.index() % TABLE_DOCS] = place);
        PostingsBlockDocLocator { block, table: Some(table) }
    }

    /// An index in the block, and whether the doc is at that index. If it is not, the block does
    /// not contain the doc.
    #[inline]
    fn find(&self, doc: Doc) -> (usize, bool) {
        // These searches have no branches, so that those for several docs overlap.
        let place = match (self.table, <&[Doc; Postings::BLOCK_DOCS]>::try_from(self.block)) {
            (Some(table), _) => table[doc.index() % TABLE_DOCS].into(),
            // Knowing the length lets the compiler unroll it.
            (None, Ok(whole)) => whole.partition_point(|&other| other < doc),
            (None, Err(_)) => self.block.partition_point(|&other| other < doc),
        };
        let place = place.min(self.block.len() - 1);
        (place, self.block[place] == doc)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_few_postings_are_located_among_repeated_docs() {
        let docs = [3, 4, 4, 5, 6, 7, 8, 8, 10, 11, 12, 12].map(Doc);
        let mut places = Vec::new();
        assert!(!locate_few(&[3, 4, 5, 6].map(Doc), &docs, &mut places));
        assert!(locate_few(&[1, 4, 9, 12, 20].map(Doc), &docs, &mut places));
        let no = Postings::ABSENT;
        assert_eq!(places, [no, 1, 1, no, no, no, no, no, no, no, 3, 3]);
    }

    proptest! {
        /// The docs are multiples of 64, so that those of a long block collide in the table.
        #[test]
        fn a_locator_finds_exactly_the_docs_of_its_block(
            blocks in vec((1..400u32).prop_flat_map(|end| btree_set(0..end, 1..=end.min(128) as usize)), 1..4),
            lookups in 0..2 * MIN_LOOKUPS_FOR_TABLE,
        ) {
            let mut table = None;
            for block in blocks {
                let block = Vec::from_iter(block.into_iter().map(|number| Doc(64 * number)));
                let locator = PostingsBlockDocLocator::new(&block, lookups, &mut table);
                for doc in (0..400).map(|number| Doc(64 * number)) {
                    let (place, is_there) = locator.find(doc);
                    prop_assert_eq!(is_there.then_some(place), block.binary_search(&doc).ok());
                }
            }
        }
    }
}
