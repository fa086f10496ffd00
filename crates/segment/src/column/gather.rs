//! Reading a lane at many places at once.
//!
//! No load depends on another, so their cache misses overlap. Where the processor has AVX-512, one
//! instruction makes eight or sixteen of them, and the shifts and masks are shared too. That needs
//! all the loads to be inside the lane's bytes, which is checked once for the batch. A batch that
//! fails the check is read the plain way.

use std::ops::RangeInclusive;

use super::lane::Lane;
use crate::ids::Doc;

impl Lane<'_> {
    /// Fills `values` with those at `places`, of which there are as many.
    #[inline]
    pub fn gather(&self, places: &[u32], values: &mut [i64]) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the processor has what the function needs.
        if wide::pays(places.len()) && unsafe { wide::gather(self, places, values) } {
            return;
        }
        values.iter_mut().zip(places).for_each(|(value, &at)| *value = self.get(at as usize));
    }

    /// The same for the lowest 32 bits of each value.
    #[inline]
    pub fn gather_low(&self, places: &[u32], values: &mut [u32]) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the processor has what the function needs.
        if wide::pays(places.len()) && unsafe { wide::gather_low(self, places, values) } {
            return;
        }
        for (value, &at) in values.iter_mut().zip(places) {
            *value = self.get(at as usize) as u32;
        }
    }

    /// Fills `codes` with the first codes of a [packed](Self::packed) lane of at most 32 bits.
    #[inline]
    pub fn read_first(&self, codes: &mut [u32]) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the processor has what the function needs.
        if codes.len() > 3 && crate::simd::has_avx512() && unsafe { wide::read_first(self, codes) }
        {
            return;
        }
        codes.iter_mut().zip(0..).for_each(|(code, at)| *code = self.get(at) as u32);
    }

    /// Keeps the docs whose values are in a range that is not empty.
    pub fn retain(&self, docs: &mut Vec<Doc>, range: RangeInclusive<i64>) {
        let (least, span) = (*range.start(), range.end().abs_diff(*range.start()));
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the processor has what the function needs.
        if wide::pays(docs.len()) && unsafe { wide::retain(self, docs, least, span) } {
            return;
        }
        Doc::retain(docs, |doc| self.get(doc.index()).wrapping_sub(least) as u64 <= span);
    }
}

#[cfg(target_arch = "x86_64")]
mod wide {
    use std::arch::x86_64::*;

    use bytemuck::{cast, cast_slice};

    use super::{Doc, Lane};

    const LANES: usize = 16;
    const LINE_BYTES: usize = 64;
    /// How far ahead of the loads memory is asked for.
    const AHEAD_BYTES: usize = 4096;
    /// A code may start seven bits into a load of 32.
    const NARROW_MASK: u64 = (1 << 25) - 1;

    #[inline]
    pub fn pays(places: usize) -> bool {
        places >= LANES && crate::simd::has_avx512()
    }

    /// A lane, and the promise that it can be loaded from at each of some places.
    struct Reach<'a> {
        lane: Lane<'a>,
        /// Whether a load of 32 bits has all of a code.
        is_narrow: bool,
        /// How many cache lines to prefetch for each sixteen places. None, unless they lie so close
        /// together that the lane is being read from end to end.
        lines_ahead: usize,
    }

    impl<'a> Reach<'a> {
        /// It must be that 32 bits can number the first bit of each place, and that eight bytes can
        /// be loaded there.
        #[target_feature(enable = "avx512f")]
        #[inline]
        fn new(&lane: &Lane<'a>, places: &[u32]) -> Option<Self> {
            let last = places.iter().fold(0, |last, &at| last.max(at));
            let bit = last as usize * lane.stride_bits + lane.offset_bits;
            let span_bits = last.saturating_sub(*places.first()?) as usize * lane.stride_bits;
            let lines = (span_bits * LANES).div_ceil(places.len() * 8 * LINE_BYTES);
            let lines_ahead = if lines <= LANES { lines } else { 0 };
            if lines > LANES {
                // The processor has only a few gathers under way at once, but many prefetches.
                for &place in places {
                    let address =
                        lane.bytes.as_ptr().wrapping_add(place as usize * lane.stride_bits / 8);
                    _mm_prefetch::<_MM_HINT_T1>(address.wrapping_add(lane.offset_bits / 8).cast());
                }
            }
            (bit <= u32::MAX as usize && bit / 8 + 8 <= lane.bytes.len()).then_some(Reach {
                lane,
                is_narrow: lane.mask <= NARROW_MASK,
                lines_ahead,
            })
        }

        /// The processor's own prefetching stops at the end of each page.
        #[target_feature(enable = "avx512f")]
        #[inline]
        fn prefetch_after(&self, place: u32) {
            let ahead = place as usize * self.lane.stride_bits / 8 + AHEAD_BYTES;
            for line in 0..self.lines_ahead {
                let address = self.lane.bytes.as_ptr().wrapping_add(ahead + line * LINE_BYTES);
                _mm_prefetch::<_MM_HINT_T0>(address.cast());
            }
        }

        /// The byte in which each place starts, and the bit in that byte.
        #[target_feature(enable = "avx512f")]
        #[inline]
        fn starts(&self, places: [u32; LANES]) -> (__m512i, __m512i) {
            self.prefetch_after(places[0]);
            let strides = _mm512_mullo_epi32(cast(places), splat(self.lane.stride_bits as u64));
            let bits = _mm512_add_epi32(strides, splat(self.lane.offset_bits as u64));
            (_mm512_srli_epi32::<3>(bits), _mm512_and_si512(bits, splat(7)))
        }

        /// The codes of a narrow lane.
        ///
        /// # Safety
        ///
        /// The places are among those that were given to [`new`](Self::new).
        #[target_feature(enable = "avx512f")]
        #[inline]
        unsafe fn codes(&self, places: [u32; LANES]) -> __m512i {
            let (bytes, shifts) = self.starts(places);
            // SAFETY: the caller's promise.
            let words =
                unsafe { _mm512_i32gather_epi32::<1>(bytes, self.lane.bytes.as_ptr().cast()) };
            _mm512_and_si512(_mm512_srlv_epi32(words, shifts), splat(self.lane.mask))
        }

        /// The values of any lane.
        ///
        /// # Safety
        ///
        /// As for [`codes`](Self::codes).
        #[target_feature(enable = "avx512f,avx512dq")]
        #[inline]
        unsafe fn values(&self, places: [u32; LANES]) -> [__m512i; 2] {
            let Lane { bytes: lane, mask, base, step, .. } = self.lane;
            let halves = |all: __m512i| cast::<_, [__m256i; 2]>(all);
            let value = |codes| {
                let steps = match step {
                    1 => codes,
                    _ => _mm512_mullo_epi64(codes, _mm512_set1_epi64(step)),
                };
                _mm512_add_epi64(steps, _mm512_set1_epi64(base))
            };
            if self.is_narrow {
                // SAFETY: the caller's promise.
                let [low, high] = halves(unsafe { self.codes(places) });
                return [value(_mm512_cvtepu32_epi64(low)), value(_mm512_cvtepu32_epi64(high))];
            }
            let (bytes, shifts) = self.starts(places);
            let half = |half: usize| {
                // SAFETY: the caller's promise.
                let words = unsafe {
                    _mm512_i32gather_epi64::<1>(halves(bytes)[half], lane.as_ptr().cast())
                };
                let words = _mm512_srlv_epi64(words, _mm512_cvtepu32_epi64(halves(shifts)[half]));
                value(_mm512_and_si512(words, _mm512_set1_epi64(mask as i64)))
            };
            [half(0), half(1)]
        }
    }

    #[target_feature(enable = "avx512f")]
    #[inline]
    fn splat(number: u64) -> __m512i {
        _mm512_set1_epi32(number as i32)
    }

    /// Calls `read` for each sixteen places. The last sixteen may overlap those before.
    #[inline(always)]
    fn in_chunks<T>(places: &[u32], values: &mut [T], read: impl Fn([u32; LANES]) -> [T; LANES]) {
        let whole = values.as_chunks_mut().0.iter_mut().zip(places.as_chunks().0);
        whole.for_each(|(values, &places)| *values = read(places));
        if let (Some(values), Some(&places)) = (values.last_chunk_mut(), places.last_chunk()) {
            *values = read(places);
        }
    }

    #[target_feature(enable = "avx512f,avx512dq")]
    pub fn gather(lane: &Lane, places: &[u32], values: &mut [i64]) -> bool {
        let Some(reach) = Reach::new(lane, places) else { return false };
        // SAFETY: the places are those of `reach`.
        in_chunks(places, values, |places| cast(unsafe { reach.values(places) }));
        true
    }

    #[target_feature(enable = "avx512f,avx512dq")]
    pub fn gather_low(lane: &Lane, places: &[u32], values: &mut [u32]) -> bool {
        let Some(reach) = Reach::new(lane, places) else { return false };
        let base = splat(lane.base as u64);
        if reach.is_narrow && lane.step == 1 {
            in_chunks(places, values, |at| {
                // SAFETY: the places are those of `reach`.
                cast(_mm512_add_epi32(unsafe { reach.codes(at) }, base))
            });
            return true;
        }
        in_chunks(places, values, |places| {
            // SAFETY: the same.
            let [low, high] = unsafe { reach.values(places) };
            cast([_mm512_cvtepi64_epi32(low), _mm512_cvtepi64_epi32(high)])
        });
        true
    }

    /// Sixteen codes are a whole number of bytes, and fit one load. Two shuffles then bring to each
    /// the two words of 32 bits that it lies in.
    #[target_feature(enable = "avx512f")]
    pub fn read_first(lane: &Lane, codes: &mut [u32]) -> bool {
        let width = lane.stride_bits;
        if width > 32 || lane.bytes.len() < codes.len() * width / 8 + LINE_BYTES {
            return false;
        }
        let places: [u32; LANES] = std::array::from_fn(|at| at as u32);
        let bits = _mm512_mullo_epi32(cast(places), splat(width as u64));
        let low_words = _mm512_srli_epi32::<5>(bits);
        let high_words = _mm512_add_epi32(low_words, splat(1));
        let low_shifts = _mm512_and_si512(bits, splat(31));
        let high_shifts = _mm512_sub_epi32(splat(32), low_shifts);
        for (group, codes) in codes.chunks_mut(LANES).enumerate() {
            let words =
                bytemuck::pod_read_unaligned(&lane.bytes[2 * width * group..][..LINE_BYTES]);
            let low = _mm512_srlv_epi32(_mm512_permutexvar_epi32(low_words, words), low_shifts);
            let high = _mm512_sllv_epi32(_mm512_permutexvar_epi32(high_words, words), high_shifts);
            let read = _mm512_and_si512(_mm512_or_si512(low, high), splat(lane.mask));
            let wanted = (u32::from(u16::MAX) >> (LANES - codes.len())) as u16;
            // SAFETY: only as many are stored as `codes` has room for.
            unsafe { _mm512_mask_storeu_epi32(codes.as_mut_ptr().cast(), wanted, read) };
        }
        true
    }

    #[target_feature(enable = "avx512f,avx512dq,popcnt")]
    pub fn retain(lane: &Lane, docs: &mut Vec<Doc>, least: i64, span: u64) -> bool {
        let Some(reach) = Reach::new(lane, cast_slice(docs)) else { return false };
        let is_inside = |values| {
            let distances = _mm512_sub_epi64(values, _mm512_set1_epi64(least));
            u16::from(_mm512_cmple_epu64_mask(distances, _mm512_set1_epi64(span as i64)))
        };
        let (mut kept, whole, all) = (0, docs.len() / LANES * LANES, &mut docs[..]);
        for at in (0..whole).step_by(LANES) {
            let places: [u32; LANES] = std::array::from_fn(|lane| all[at..][..LANES][lane].0);
            // SAFETY: nothing has been stored this far on, so the places are those of `reach`.
            let [low, high] = unsafe { reach.values(places) };
            let mask = is_inside(low) | is_inside(high) << 8;
            let chosen: [Doc; LANES] = cast(_mm512_maskz_compress_epi32(mask, cast(places)));
            all[kept..][..LANES].copy_from_slice(&chosen);
            kept += mask.count_ones() as usize;
        }
        for at in whole..all.len() {
            all[kept] = all[at];
            kept += usize::from(lane.get(all[at].index()).wrapping_sub(least) as u64 <= span);
        }
        docs.truncate(kept);
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::column::Coding;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn the_first_codes_are_those_got_one_by_one(
            bytes in vec(any::<u8>(), 0..900),
            width_bits in 0..=32u8,
            len in 0..200usize,
        ) {
            let lane = Lane::packed(&bytes, width_bits);
            let mut codes = vec![0; len];
            lane.read_first(&mut codes);
            prop_assert_eq!(codes, Vec::from_iter((0..len).map(|at| lane.get(at) as u32)));
        }

        #[test]
        fn gathering_is_getting_one_by_one(
            bytes in vec(any::<u8>(), 0..900),
            (width_bits, gap_bits, offset_bits) in (0..=64u8, 0..20u16, 0..20u16),
            base: i64,
            step in prop_oneof![Just(1), 0..5_000_000i64, any::<i64>()],
            mut places in vec(0..60u32, 0..50),
            stray in prop::option::weighted(0.1, any::<u32>()),
        ) {
            let stride_bits = u16::from(width_bits) + gap_bits;
            let lane = Lane::new(&bytes, Coding { width_bits, stride_bits, offset_bits, base, step });
            places.splice(0..0, stray);
            let plain: Vec<_> = places.iter().map(|&at| lane.get(at as usize)).collect();
            let (mut values, mut lows) = (vec![0; places.len()], vec![0; places.len()]);
            lane.gather(&places, &mut values);
            lane.gather_low(&places, &mut lows);
            prop_assert_eq!(lows, plain.iter().map(|&value| value as u32).collect::<Vec<_>>());
            prop_assert_eq!(&values, &plain);

            let ends = [plain.first(), plain.last()].map(|end| end.copied().unwrap_or(0));
            let range = ends[0].min(ends[1])..=ends[0].max(ends[1]);
            let mut docs: Vec<_> = places.into_iter().map(Doc).collect();
            let inside = docs.iter().zip(plain).filter(|(_, value)| range.contains(value));
            let inside: Vec<_> = inside.map(|(&doc, _)| doc).collect();
            lane.retain(&mut docs, range);
            prop_assert_eq!(docs, inside);
        }
    }
}
