//! Conversions between bitmaps and lists of docs. Every match goes through these loops.
//!
//! Each has a scalar version and an AVX-512 version, whose *compress* instruction turns a mask into
//! a list in one step. The version is chosen at run time.

use std::ops::RangeInclusive;

use smallvec::SmallVec;

use crate::ids::Doc;
use crate::paged_bitmap::{PAGE_DOCS, PagedBitmap};
use crate::simd::vectorised;

/// The cache misses of this many docs overlap.
const BATCH_DOCS: usize = 128;

/// Appends the docs that some words of a bitmap stand for. The first bit is `first`.
pub fn push_bits(docs: &mut Vec<Doc>, first: Doc, words: &[u64]) {
    #[cfg(target_arch = "x86_64")]
    if crate::simd::has_avx512() && is_x86_feature_detected!("avx512vbmi2") {
        // SAFETY: the required CPU features were detected above.
        return unsafe { avx512::push_bits(docs, first, words) };
    }
    scalar::push_bits(docs, first, words);
}

/// Like [`push_bits`], but into a slice of at most 128 docs. Returns whether they filled it
/// exactly.
pub(crate) fn decode_bitmap(docs: &mut [Doc], first: Doc, words: &[[u8; 8]]) -> bool {
    #[cfg(target_arch = "x86_64")]
    if crate::simd::has_avx512() {
        // SAFETY: the required CPU features were detected above.
        return unsafe { avx512::decode_bitmap(docs, first, words) };
    }
    scalar::decode_bitmap(docs, first, words)
}

/// Like [`decode_bitmap`], for the docs in `range` of a bitmap that starts at doc 0.
pub(crate) fn decode_bitmap_range(
    docs: &mut [Doc],
    bitmap: &[[u8; 8]],
    range: RangeInclusive<u32>,
) -> bool {
    let (first, last) = range.into_inner();
    let words = bitmap.get(first as usize / 64..=last as usize / 64).filter(|it| !it.is_empty());
    let Some(mut words) = words.map(SmallVec::<[[u8; 8]; 64]>::from_slice) else { return false };
    let keep =
        |word: &mut [u8; 8], bits: u64| *word = (u64::from_le_bytes(*word) & bits).to_le_bytes();
    let last_word = words.len() - 1;
    keep(&mut words[0], u64::MAX << (first % 64));
    keep(&mut words[last_word], u64::MAX >> (63 - last % 64));
    decode_bitmap(docs, Doc(first / 64 * 64), &words)
}

/// Sets the bits of some docs, in words of a bitmap whose first bit is `first`, a multiple of 64.
#[inline]
pub fn set_bits(words: &mut [u64], first: Doc, docs: &[Doc]) {
    let mut set = |doc: &Doc| words[(doc.0 - first.0) as usize / 64] |= 1 << (doc.0 % 64);
    // Adjacent docs often share a word, so each store would wait for the previous one. Interleaving
    // the two halves of the list avoids that.
    let (front, back) = docs.split_at(docs.len() / 2);
    for (a, b) in front.iter().zip(back) {
        set(a);
        set(b);
    }
    back.last().into_iter().for_each(set);
}

/// Whether some ascending docs lie so far apart that few share a cache line of a bitmap.
#[inline]
fn are_sparse(docs: &[Doc]) -> bool {
    const MIN_SPARSE_GAP: usize = 48;
    let &[first, .., last] = docs else { return false };
    last.index().saturating_sub(first.index()) >= MIN_SPARSE_GAP * docs.len()
}

/// The word of each of up to [`BATCH_DOCS`] docs. They are all prefetched before any is read, and no
/// branch depends on where the pages end, so the cache misses overlap.
#[inline(always)]
fn words_of<'a>(pages: &'a PagedBitmap, docs: &[Doc]) -> [&'a u64; BATCH_DOCS] {
    let mut words = [&0; BATCH_DOCS];
    words.iter_mut().zip(docs).for_each(|(word, doc)| *word = pages.prefetched(doc.index() / 64));
    words
}

/// Moves the docs whose bits are set to the front, and returns their number. The docs must ascend.
pub(crate) fn retain_set(pages: &PagedBitmap, docs: &mut [Doc]) -> usize {
    if are_sparse(docs) { retain_where(pages, docs, true) } else { retain_set_batch(pages, docs) }
}

/// Like [`retain_set`], for the docs whose bits have either value.
#[inline]
pub(crate) fn retain_where(pages: &PagedBitmap, docs: &mut [Doc], is_set: bool) -> usize {
    vectorised(
        #[inline(always)]
        move || {
            let mut kept = 0;
            for start in (0..docs.len()).step_by(BATCH_DOCS) {
                let batch = start..docs.len().min(start + BATCH_DOCS);
                for (&&word, at) in words_of(pages, &docs[batch.clone()]).iter().zip(batch) {
                    let doc = docs[at];
                    docs[kept] = doc;
                    kept += usize::from((word >> (doc.0 % 64) & 1 == 1) == is_set);
                }
            }
            kept
        },
    )
}

/// How many of some ascending docs have their bits set.
#[inline(always)]
pub(crate) fn count_set(pages: &PagedBitmap, docs: &[Doc]) -> usize {
    let bit = |word: u64, doc: &Doc| (word >> (doc.0 % 64) & 1) as usize;
    if let [first, .., last] = docs
        && first.index() / PAGE_DOCS == last.index() / PAGE_DOCS
        && let Some(words) = pages.get(first.index() / PAGE_DOCS)
    {
        return docs.iter().map(|doc| bit(words[doc.index() % PAGE_DOCS / 64], doc)).sum();
    }
    let mut count = 0;
    for docs in docs.chunks(BATCH_DOCS) {
        for (&&word, doc) in words_of(pages, docs).iter().zip(docs) {
            count += bit(word, doc);
        }
    }
    count
}

fn retain_set_batch(pages: &PagedBitmap, docs: &mut [Doc]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if crate::simd::has_avx512() {
        // SAFETY: the required CPU features were detected above.
        return unsafe { avx512::retain_set(pages, docs) };
    }
    scalar::retain_set(pages, docs, 0..docs.len(), 0)
}

mod scalar {
    use std::ops::Range;

    use super::{Doc, PagedBitmap};

    pub fn push_bits(docs: &mut Vec<Doc>, first: Doc, words: &[u64]) {
        for (&word, first) in words.iter().zip(firsts(first)) {
            docs.extend(docs_of(first, word));
        }
    }

    pub fn decode_bitmap(docs: &mut [Doc], first: Doc, words: &[[u8; 8]]) -> bool {
        let words = words.iter().map(|&word| u64::from_le_bytes(word));
        let mut all = words.zip(firsts(first)).flat_map(|(word, at)| docs_of(at, word));
        docs.iter_mut().all(|doc| all.next().map(|next| *doc = next).is_some())
            && all.next().is_none()
    }

    #[inline(always)]
    pub fn docs_of(first: u32, mut word: u64) -> impl Iterator<Item = Doc> {
        (0..word.count_ones()).map(move |_| {
            let bit = word.trailing_zeros();
            word &= word - 1;
            Doc(first.wrapping_add(bit))
        })
    }

    /// The first doc of each word.
    #[inline(always)]
    pub fn firsts(first: Doc) -> impl Iterator<Item = u32> {
        (0..).map(move |at: u32| first.0.wrapping_add(64 * at))
    }

    /// Filters the docs at the indexes `at`, and puts them after the first `kept` docs.
    #[inline(always)]
    pub fn retain_set(
        pages: &PagedBitmap,
        docs: &mut [Doc],
        at: Range<usize>,
        mut kept: usize,
    ) -> usize {
        for at in at {
            let doc = docs[at];
            let word = pages.word(doc.index() / 64);
            docs[kept] = doc;
            kept += (word >> (doc.0 % 64) & 1) as usize;
        }
        kept
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;
    use std::mem::MaybeUninit;

    use bytemuck::cast;

    use super::{Doc, PagedBitmap, scalar};
    use crate::paged_bitmap::PAGE_DOCS;

    const LANES: usize = 16;
    /// If 64 words have more bits than this, it cannot be predicted which of them have over
    /// sixteen.
    const DENSE_BITS: u32 = 64 * 12;

    /// The place of each bit of a word.
    const PLACES: [u8; 64] = {
        let mut places = [0; 64];
        let mut at = 0;
        while at < places.len() {
            places[at] = at as u8;
            at += 1;
        }
        places
    };

    /// Writes sixteen docs at the start of `room`. Copying a slice would call `memmove`.
    #[target_feature(enable = "avx512f")]
    #[inline]
    fn store(room: &mut [MaybeUninit<Doc>], docs: __m512i) {
        assert!(room.len() >= LANES);
        // SAFETY: there is room for the vector, and any 32 bits are a doc.
        unsafe { _mm512_storeu_si512(room.as_mut_ptr().cast(), docs) }
    }

    /// Writes a word's docs at the start of `room`. The rest of `room` may be overwritten.
    #[target_feature(enable = "avx512f,popcnt,bmi1,bmi2")]
    #[inline]
    fn write_word(room: &mut [MaybeUninit<Doc>; 64], first: u32, word: u64) {
        let steps = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
        for shift in [0, 16, 32, 48] {
            let all = _mm512_add_epi32(steps, _mm512_set1_epi32(first.wrapping_add(shift) as i32));
            let chosen = _mm512_maskz_compress_epi32((word >> shift) as u16, all);
            let before = (word & !(u64::MAX << shift)).count_ones() as usize;
            store(&mut room[before..], chosen);
        }
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt,bmi1,bmi2")]
    pub fn push_bits(docs: &mut Vec<Doc>, first: Doc, words: &[u64]) {
        let places: __m512i = cast(PLACES);
        if words.iter().all(|&word| word == u64::MAX) {
            return docs
                .extend((0..64 * words.len() as u32).map(|at| Doc(first.0.wrapping_add(at))));
        }
        for (words, chunk) in words.chunks(64).zip(0..) {
            // Which words are empty, and how many bits the others have, cannot be predicted. So the
            // empty ones are found all at once, and sixteen docs are written for each of the
            // others.
            let mut occupied = 0u64;
            let (groups, rest) = words.as_chunks::<8>();
            for (&group, at) in groups.iter().zip((0..).step_by(8)) {
                occupied |= u64::from(_mm512_test_epi64_mask(cast(group), cast(group))) << at;
            }
            for (&word, at) in rest.iter().zip(8 * groups.len()..) {
                occupied |= u64::from(word != 0) << at;
            }
            let bits: u32 = words.iter().map(|word| word.count_ones()).sum();
            docs.reserve(bits as usize + 64);
            let spare = docs.spare_capacity_mut();
            let mut len = 0;
            while occupied != 0 {
                let at = occupied.trailing_zeros();
                occupied &= occupied - 1;
                let first = first.0.wrapping_add(64 * (64 * chunk + at));
                let word = words[at as usize];
                let room = spare[len..].first_chunk_mut::<64>().expect("room was reserved");
                let chosen: [__m128i; 4] = cast(_mm512_maskz_compress_epi8(word, places));
                let mut write = |quarter: usize| {
                    let places = _mm512_cvtepu8_epi32(chosen[quarter]);
                    let docs = _mm512_add_epi32(places, _mm512_set1_epi32(first as i32));
                    store(&mut room[quarter * LANES..], docs);
                };
                write(0);
                if bits > DENSE_BITS || word.count_ones() as usize > LANES {
                    write(1);
                    write(2);
                    write(3);
                }
                len += word.count_ones() as usize;
            }
            // SAFETY: `len` docs have just been written.
            unsafe { docs.set_len(docs.len() + len) };
        }
    }

    #[target_feature(enable = "avx512f,popcnt,bmi1,bmi2")]
    pub fn decode_bitmap(docs: &mut [Doc], first: Doc, words: &[[u8; 8]]) -> bool {
        let (mut buffer, mut len) = ([MaybeUninit::uninit(); 3 * 64], 0);
        for (&word, first) in words.iter().zip(scalar::firsts(first)) {
            let word = u64::from_le_bytes(word);
            let Some(room) = buffer.get_mut(len..).and_then(<[_]>::first_chunk_mut) else {
                return false;
            };
            write_word(room, first, word);
            len += word.count_ones() as usize;
        }
        if len == docs.len() {
            // SAFETY: `len` docs have just been written.
            docs.copy_from_slice(unsafe { buffer[..len].assume_init_ref() });
        }
        len == docs.len()
    }

    #[target_feature(enable = "avx512f,popcnt,bmi1,bmi2")]
    pub fn retain_set(pages: &PagedBitmap, docs: &mut [Doc]) -> usize {
        let mut kept = 0;
        let whole = docs.len() / LANES * LANES;
        for at in (0..whole).step_by(LANES) {
            let [first, last] = [docs[at], docs[at + LANES - 1]].map(|doc| doc.index() / PAGE_DOCS);
            let Some(page) = pages.get(first).filter(|_| first == last) else {
                kept = scalar::retain_set(pages, docs, at..at + LANES, kept);
                continue;
            };
            let all: __m512i =
                bytemuck::pod_read_unaligned(bytemuck::cast_slice(&docs[at..][..LANES]));
            let in_page = _mm512_and_si512(all, _mm512_set1_epi32(PAGE_DOCS as i32 - 1));
            // SAFETY: `in_page` is below `PAGE_DOCS` for any docs, so `in_page / 32` is the index
            // of a 32-bit word of the page.
            let halves = unsafe {
                _mm512_i32gather_epi32::<4>(_mm512_srli_epi32::<5>(in_page), page.as_ptr().cast())
            };
            let mask = _mm512_test_epi32_mask(_mm512_rorv_epi32(halves, all), _mm512_set1_epi32(1));
            let chosen: [Doc; LANES] = cast(_mm512_maskz_compress_epi32(mask, all));
            docs[kept..][..LANES].copy_from_slice(&chosen);
            kept += mask.count_ones() as usize;
        }
        scalar::retain_set(pages, docs, whole..docs.len(), kept)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::paged_bitmap::{PAGE_DOCS, PAGE_WORDS};

    fn word() -> impl Strategy<Value = u64> {
        prop_oneof![Just(0), Just(u64::MAX), any::<u64>(), (0..64).prop_map(|bit| 5u64 << bit)]
    }

    proptest! {
        #[test]
        fn bits_become_their_docs(words in vec(word(), 0..150), first in 0..1000u32) {
            let is_set = |bit: &u32| words[*bit as usize / 64] >> (bit % 64) & 1 == 1;
            let bits = (0..64 * words.len() as u32).filter(is_set);
            let expected: Vec<_> = [Doc(7)].into_iter().chain(bits.map(|bit| Doc(first + bit))).collect();
            for push in [push_bits, scalar::push_bits] {
                let mut docs = vec![Doc(7)];
                push(&mut docs, Doc(first), &words);
                prop_assert_eq!(&docs, &expected);
            }
            let words = &Vec::from_iter(words.iter().take(2).map(|word| word.to_le_bytes()));
            let expected = Vec::from_iter(expected[1..].iter().copied().filter(|doc| doc.0 < first + 128));
            for decode_bitmap in [decode_bitmap, scalar::decode_bitmap] {
                let mut docs = vec![Doc(0); expected.len() + 1];
                prop_assert!(!decode_bitmap(&mut docs, Doc(first), words));
                prop_assert!(decode_bitmap(&mut docs[1..], Doc(first), words));
                prop_assert_eq!(&docs[1..], &expected);
            }
        }

        #[test]
        fn retain_set_keeps_the_docs_whose_bits_are_set(
            words in vec(word(), 2 * PAGE_WORDS),
            docs in btree_set((0..3 * PAGE_DOCS as u32).prop_map(Doc), 0..200),
        ) {
            let pages: PagedBitmap = words.iter().copied().collect();
            let is_set = |doc: &Doc| words.get(doc.index() / 64).is_some_and(|word| word >> (doc.0 % 64) & 1 == 1);
            let expected: Vec<_> = docs.iter().copied().filter(is_set).collect();
            prop_assert_eq!(count_set(&pages, &Vec::from_iter(docs.iter().copied())), expected.len());
            let [mut chosen, mut plainly] = [(); 2].map(|()| Vec::from_iter(docs.iter().copied()));
            let kept = [retain_set(&pages, &mut chosen), scalar::retain_set(&pages, &mut plainly, 0..docs.len(), 0)];
            prop_assert_eq!(&chosen[..kept[0]], &expected);
            prop_assert_eq!(&plainly[..kept[1]], &expected);
            let mut clear = Vec::from_iter(docs.iter().copied());
            let kept = retain_where(&pages, &mut clear, false);
            prop_assert!(clear[..kept].iter().eq(docs.iter().filter(|doc| !is_set(doc))));
        }
    }
}
