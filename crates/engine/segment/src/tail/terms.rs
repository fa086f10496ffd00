//! The tail's terms: a hash table, and a list of occurrences for each term.
//!
//! Adding an occurrence is one lookup and one push. Frequencies are not stored, since a reader can
//! count a doc's occurrences.
//!
//! The main cost of adding a term is its cache misses. So a short term is stored inline beside its
//! list, and is found without reading any text. A list also stores its last doc, so that its
//! occurrences need not be read.
//!
//! A state of the tail cannot record the length of every list, and does not need to. Lists are in
//! doc order, so a reader cuts each at the first doc that its state does not have.

use std::hash::BuildHasher;
use std::hint::black_box;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use foldhash::fast::RandomState;
use smallvec::SmallVec;

use super::append_vec::{AppendVec, Appender, ReclamationEpoch};
use super::columns::GrowingStringArray;
use super::hash_table::AtomicHashTable;
use crate::column::StringArray;
use crate::ids::{Doc, Ordinal};
use crate::occurrence::{Occurrence, by_doc};

/// The terms of one field, numbered as they first appeared.
#[derive(Default)]
pub(super) struct GrowingTerms {
    hasher: RandomState,
    texts: GrowingStringArray,
    /// Each term's [head](TailTerms::head), by which a range of terms is found.
    heads: AppendVec<u32>,
    lists: AppendVec<OccurrenceList>,
}

/// What one state of the tail has of those terms.
#[derive(Clone, Default)]
pub(super) struct TailTermsState {
    table: AtomicHashTable,
    len: u32,
}

/// One field's terms, as one state of the tail has them.
#[derive(Clone, Copy)]
pub(crate) struct TailTerms<'a> {
    terms: &'a GrowingTerms,
    state: &'a TailTermsState,
    /// The first doc that the state does not have.
    end: Doc,
    epoch: &'a ReclamationEpoch,
}

struct OccurrenceList {
    label: InlineTermKey,
    occurrences: AppendVec<Occurrence>,
    /// A [`DocCount`], which changes only after an occurrence in the new doc has been pushed.
    docs: AtomicU64,
}

/// How many docs before `end` have a term. The last of them is just before `end`.
#[derive(Clone, Copy)]
struct DocCount {
    count: u32,
    end: Doc,
}

/// A term's length and bytes if they fit, and otherwise a marker and its hash.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct InlineTermKey(u32, u32, u32);

/// A term that is about to be added to a field, identified by its hash for prefetching.
pub(super) struct TermPrefetch<'a>(TailTerms<'a>, u32);

impl GrowingTerms {
    /// The terms as they were in a state that has the docs before `end`.
    #[inline]
    pub fn at<'a>(
        &'a self,
        state: &'a TailTermsState,
        end: Doc,
        epoch: &'a ReclamationEpoch,
    ) -> TailTerms<'a> {
        TailTerms { terms: self, state, end, epoch }
    }

    /// Records a word of the newest doc.
    #[inline]
    pub fn add_word(
        &self,
        state: &mut TailTermsState,
        word: &str,
        at: Occurrence,
        appender: &mut Appender,
    ) {
        let ordinal = self.intern(state, word.as_bytes(), appender);
        self.lists.read(appender.epoch())[ordinal.index()].push(at, appender);
    }

    /// Records a keyword of the newest doc, and tells whether it is new to that doc.
    pub fn add_keyword(
        &self,
        state: &mut TailTermsState,
        keyword: &str,
        doc: Doc,
        appender: &mut Appender,
    ) -> (Ordinal, bool) {
        let ordinal = self.intern(state, keyword.as_bytes(), appender);
        let list = &self.lists.read(appender.epoch())[ordinal.index()];
        let is_new = list.doc_count().end <= doc;
        if is_new {
            list.push(Occurrence { doc, position: 0 }, appender);
        }
        (ordinal, is_new)
    }

    #[inline]
    fn intern(&self, state: &mut TailTermsState, term: &[u8], appender: &mut Appender) -> Ordinal {
        let label = InlineTermKey::of(term, &self.hasher);
        self.find(state, label, term, appender.epoch()).unwrap_or_else(|| {
            let ordinal = Ordinal(state.len);
            self.texts.push(term, appender);
            self.heads.push(TailTerms::head(term), appender);
            let list = OccurrenceList {
                label,
                occurrences: AppendVec::default(),
                docs: AtomicU64::new(0),
            };
            self.lists.push(list, appender);
            state.table.insert(self.hash(label), ordinal.0, |_| false);
            state.len += 1;
            ordinal
        })
    }

    #[inline]
    fn find(
        &self,
        state: &TailTermsState,
        label: InlineTermKey,
        term: &[u8],
        epoch: &ReclamationEpoch,
    ) -> Option<Ordinal> {
        // The table may have later terms too, for which this slice has no list.
        let lists = &self.lists.read(epoch)[..state.len as usize];
        let text = |ordinal| self.texts.strings(lists.len(), epoch).in_memory(ordinal);
        let is_it = |ordinal: u32| {
            lists.get(ordinal as usize).is_some_and(|list| list.label == label)
                && (term.len() <= InlineTermKey::BYTES || text(ordinal as usize) == term)
        };
        state.table.find(self.hash(label), is_it).map(Ordinal)
    }

    #[inline]
    fn hash(&self, label: InlineTermKey) -> u32 {
        self.hasher.hash_one(label) as u32
    }
}

impl TailTermsState {
    pub fn size_bytes(&self) -> usize {
        self.table.size_bytes()
    }
}

impl<'a> TailTerms<'a> {
    /// The first four bytes of a term. They sort as the term does, except for ties.
    pub fn head(term: &[u8]) -> u32 {
        let padded = || std::array::from_fn(|at| term.get(at).copied().unwrap_or(0));
        u32::from_be_bytes(term.first_chunk().copied().unwrap_or_else(padded))
    }

    pub fn heads(&self) -> &'a [u32] {
        &self.terms.heads.read(self.epoch)[..self.state.len as usize]
    }

    pub fn len(&self) -> u32 {
        self.state.len
    }

    pub fn texts(&self) -> StringArray<'a> {
        self.terms.texts.strings(self.len() as usize, self.epoch)
    }

    #[inline]
    pub fn find(&self, term: &[u8]) -> Option<Ordinal> {
        self.terms.find(self.state, InlineTermKey::of(term, &self.terms.hasher), term, self.epoch)
    }

    /// How many docs have a term, and its occurrences in order.
    #[inline]
    pub fn occurrences(&self, ordinal: Ordinal) -> (u32, &'a [Occurrence]) {
        let Some(list) = self.list(ordinal) else { return (0, &[]) };
        // The count is loaded first, so the slice has an occurrence in every doc that it counts.
        let DocCount { count, end } = list.doc_count();
        let all = list.occurrences.read(self.epoch);
        if all.last().is_none_or(|last| last.doc < self.end) {
            return (count, all);
        }
        let (own, later) = all.split_at(all.partition_point(|it| it.doc < self.end));
        let counted = by_doc(later).take_while(|run| run[0].doc < end).count();
        (count - counted as u32, own)
    }

    /// Brings the lists of some terms into the cache, and then the start of their occurrences.
    pub fn prefetch_lists(&self, ordinals: &[Ordinal]) {
        let lists = || ordinals.iter().filter_map(|&ordinal| self.list(ordinal));
        lists().for_each(|list| _ = black_box(list.doc_count()));
        lists().for_each(|list| _ = black_box(list.occurrences.read(self.epoch).first().copied()));
    }

    #[inline]
    fn list(&self, ordinal: Ordinal) -> Option<&'a OccurrenceList> {
        self.terms.lists.read(self.epoch)[..self.len() as usize].get(ordinal.index())
    }
}

impl<'a> TermPrefetch<'a> {
    #[inline]
    pub fn new(terms: TailTerms<'a>, term: &[u8]) -> Self {
        TermPrefetch(terms, terms.terms.hash(InlineTermKey::of(term, &terms.terms.hasher)))
    }

    /// Prefetches what adding some terms will touch. Each term needs a chain of three cache misses,
    /// so all the terms take each step together, in loops that are short enough for the loads to
    /// overlap.
    pub fn prefetch(probes: &[TermPrefetch]) {
        probes.iter().for_each(|TermPrefetch(terms, hash)| terms.state.table.prefetch(*hash));
        let mut lists = SmallVec::<[_; 64]>::new();
        lists.extend(probes.iter().filter_map(|TermPrefetch(terms, hash)| {
            let ordinal = Ordinal(terms.state.table.find(*hash, |_| true)?);
            Some((terms.list(ordinal)?, terms.epoch))
        }));
        lists.iter().for_each(|(list, _)| _ = black_box((list.label, list.doc_count())));
        for (list, epoch) in lists {
            black_box(list.occurrences.read(epoch).last().copied());
        }
    }
}

impl OccurrenceList {
    #[inline]
    fn push(&self, occurrence: Occurrence, appender: &mut Appender) {
        self.occurrences.push(occurrence, appender);
        let DocCount { count, end } = DocCount::unpack(self.docs.load(Relaxed));
        let count = count + u32::from(end <= occurrence.doc);
        self.docs.store(DocCount { count, end: Doc(occurrence.doc.0 + 1) }.pack(), Release);
    }

    #[inline]
    fn doc_count(&self) -> DocCount {
        DocCount::unpack(self.docs.load(Acquire))
    }
}

impl DocCount {
    #[inline]
    fn pack(self) -> u64 {
        u64::from(self.count) << 32 | u64::from(self.end.0)
    }

    #[inline]
    fn unpack(word: u64) -> Self {
        DocCount { count: (word >> 32) as u32, end: Doc(word as u32) }
    }
}

impl InlineTermKey {
    /// The longest term that fits.
    const BYTES: usize = 11;

    #[inline]
    fn of(term: &[u8], hasher: &RandomState) -> InlineTermKey {
        // Overlapping loads cover every byte, and avoid a copy of variable length.
        let four = |at: usize| term[at..].first_chunk().copied().map_or(0, u32::from_le_bytes);
        let len = term.len();
        match len {
            0..4 => InlineTermKey(
                term.iter().fold(0, |all, &it| all << 8 | u32::from(it)),
                0,
                len as u32,
            ),
            4..=8 => InlineTermKey(four(0), four(len - 4), len as u32),
            9..=Self::BYTES => InlineTermKey(four(0), four(4), four(len - 4) & !0xff | len as u32),
            _ => {
                let hash = hasher.hash_one(term);
                InlineTermKey(hash as u32, (hash >> 32) as u32, u32::MAX)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn terms_that_differ_in_one_byte_or_in_length_are_told_apart() {
        let mut texts = Vec::new();
        for len in 0..2 * InlineTermKey::BYTES {
            texts.push("\0".repeat(len));
            texts.extend((0..len).map(|at| "\0".repeat(at) + "a" + &"\0".repeat(len - at - 1)));
        }
        let terms = GrowingTerms::default();
        let mut state = TailTermsState::default();
        let mut epoch = Arc::default();
        let appender = &mut Appender::new(&mut epoch);
        for (text, number) in texts.iter().zip(0..) {
            assert_eq!(terms.at(&state, Doc(1), appender.epoch()).find(text.as_bytes()), None);
            for is_new in [true, false] {
                let added = terms.add_keyword(&mut state, text, Doc(0), appender);
                assert_eq!(added, (Ordinal(number), is_new));
            }
        }
    }
}
