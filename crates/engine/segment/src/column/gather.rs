//! Reads a [`PackedSlice`] at many indexes at once.
//!
//! No load depends on another, so their cache misses overlap. With AVX-512, sixteen values are read
//! together, in one of two ways:
//!
//! - If their codes lie within 128 bytes, those are loaded into two registers, and a permutation
//!   picks each code out. This is how a column is unpacked when most of its docs are wanted.
//! - Otherwise one gather instruction makes the loads, which takes several times as long.
//!
//! Both need all the loads to be inside the array's bytes, which is checked once for the batch. A
//! batch that fails the check is read with scalar code.

use super::gather_output::GatherOutput;
use super::packed_slice::PackedSlice;

/// What two registers hold.
pub(super) const WINDOW_BYTES: usize = 128;

impl PackedSlice<'_> {
    /// Fills `values` with those at `places`, of which there are as many. The slice begins with the
    /// place `origin`.
    #[inline]
    pub fn gather<T: GatherOutput>(&self, origin: u32, places: &[u32], values: &mut [T]) {
        #[cfg(target_arch = "x86_64")]
        if avx512::is_worthwhile(places.len())
            // SAFETY: the required CPU features were detected above.
            && unsafe { avx512::gather(self, origin, places, values) }
        {
            return;
        }
        self.gather_without_avx512(origin, places, values);
    }

    fn gather_without_avx512<T: GatherOutput>(
        &self,
        origin: u32,
        places: &[u32],
        values: &mut [T],
    ) {
        /// The processor overlaps this many loads by itself, but many more prefetches.
        const MIN_PLACES_TO_PREFETCH: usize = 16;
        const LINE_BITS: usize = 512;
        if let &[first, .., last] = places
            && places.len() >= MIN_PLACES_TO_PREFETCH
            && first.abs_diff(last) as usize * self.stride_bits > LINE_BITS * places.len()
        {
            for &at in places {
                let byte = (at - origin) as usize * self.stride_bits / 8;
                crate::simd::prefetch_address(self.bytes.as_ptr().wrapping_add(byte));
            }
        }
        let filled = self.gather_first(origin, places, values);
        for (value, &at) in values[filled..].iter_mut().zip(&places[filled..]) {
            *value = T::from_value(self.get((at - origin) as usize));
        }
    }

    /// Fills as many of the first values as vector instructions can, and returns their number.
    #[inline]
    #[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
    fn gather_first<T: GatherOutput>(
        &self,
        origin: u32,
        places: &[u32],
        values: &mut [T],
    ) -> usize {
        #[cfg(target_arch = "x86_64")]
        if places.len() >= 2 * super::gather_avx2::LANES && is_x86_feature_detected!("avx2") {
            // SAFETY: the required CPU feature was detected above.
            let filled = unsafe { super::gather_avx2::gather(self, origin, places, values) };
            return filled.unwrap_or(0);
        }
        0
    }

    /// Fills `codes` with the first codes of a [packed](Self::packed) array of at most 32 bits.
    #[inline]
    pub fn read_first(&self, codes: &mut [u32]) {
        #[cfg(target_arch = "x86_64")]
        if codes.len() > 3 && crate::simd::has_avx512()
        // SAFETY: the required CPU features were detected above.
 && unsafe { avx512::read_first(self, codes) }
        {
            return;
        }
        codes.iter_mut().zip(0..).for_each(|(code, at)| *code = self.get(at) as u32);
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;
    use std::marker::PhantomData;

    use bytemuck::cast;

    use super::{GatherOutput, PackedSlice, WINDOW_BYTES};
    use crate::simd_kernels::avx512::in_chunks;
    use crate::simd_kernels::bounds_of;

    const LANES: usize = 16;
    const LINE_BYTES: usize = 64;
    /// The prefetch distance.
    const AHEAD_BYTES: usize = 4096;
    /// A code may start seven bits into a load of 32.
    const GATHERED_MASK: u64 = (1 << 25) - 1;
    /// Windows are tried if the indexes for each span at most this on average. Indexes are not
    /// evenly spread, and a window that turns out too small costs a mispredicted branch.
    const MAX_MEAN_WINDOW_BITS: usize = 6 * WINDOW_BYTES;

    #[inline]
    pub fn is_worthwhile(places: usize) -> bool {
        places >= LANES && crate::simd::has_avx512()
    }

    /// An array for which it has been checked that loads at a given set of indexes are in bounds.
    struct BoundsCheckedGather<'a, T> {
        /// The array, with its bytes and offset advanced so that it starts at the index `first`.
        ints: PackedSlice<'a>,
        first: u32,
        /// How many indexes are expected to share a window: 16, 8 or none.
        places_per_window: usize,
        /// How many cache lines to prefetch for each sixteen indexes. None, unless they lie so
        /// close together that the array is being read from end to end.
        lines_ahead: usize,
        /// Each type gets its own copy of the methods, which then have one caller and are inlined.
        read_as: PhantomData<T>,
    }

    impl<'a, T> BoundsCheckedGather<'a, T> {
        /// Returns `None` unless the bit offset of the last index from the first fits in 31 bits,
        /// and eight bytes can be loaded there.
        #[target_feature(enable = "avx512f")]
        #[inline]
        fn new(ints: &PackedSlice<'a>, origin: u32, places: &[u32]) -> Option<Self> {
            let (first, last) = bounds_of(places)?;
            let first_bit =
                first.checked_sub(origin)? as usize * ints.stride_bits + ints.offset_bits;
            let bytes = ints.bytes.get(first_bit / 8..)?;
            let ints = PackedSlice { bytes, offset_bits: first_bit % 8, ..*ints };
            let last_bit = (last - first) as usize * ints.stride_bits + ints.offset_bits;
            let spare_bytes = bytes.len().checked_sub(last_bit / 8 + 8)?;
            i32::try_from(last_bit).ok()?;

            let chunk_bits = last_bit * LANES / places.len();
            let fits_a_load =
                ints.mask < 1 << 57 || (ints.stride_bits | ints.offset_bits).is_multiple_of(8);
            let places_per_window = if spare_bytes < WINDOW_BYTES || !fits_a_load {
                0
            } else if chunk_bits <= MAX_MEAN_WINDOW_BITS && ints.mask <= u32::MAX.into() {
                LANES
            } else if chunk_bits <= 2 * MAX_MEAN_WINDOW_BITS + 64 {
                LANES / 2
            } else {
                0
            };
            let lines = chunk_bits.div_ceil(8 * LINE_BYTES);
            if lines > LANES {
                // The processor has only a few gathers under way at once, but many prefetches.
                for &place in places {
                    let byte = (place - first) as usize * ints.stride_bits / 8;
                    _mm_prefetch::<_MM_HINT_T1>(bytes.as_ptr().wrapping_add(byte).cast());
                }
            }
            let lines_ahead = if lines <= LANES { lines } else { 0 };
            Some(BoundsCheckedGather {
                ints,
                first,
                places_per_window,
                lines_ahead,
                read_as: PhantomData,
            })
        }

        /// Whether [`narrow_codes`](Self::narrow_codes) is the way to read it.
        fn is_narrow(&self) -> bool {
            match self.places_per_window {
                0 => self.ints.mask <= GATHERED_MASK,
                places => places == LANES,
            }
        }

        /// The bit at which an index starts.
        #[inline(always)]
        fn bit(&self, place: u32) -> usize {
            (place - self.first) as usize * self.ints.stride_bits + self.ints.offset_bits
        }

        /// The same for sixteen indexes. It also prefetches what lies ahead of them, since the
        /// processor's own prefetching stops at the end of each page.
        #[target_feature(enable = "avx512f")]
        #[inline]
        fn bits(&self, places: [u32; LANES]) -> __m512i {
            let ahead =
                self.ints.bytes.as_ptr().wrapping_add(self.bit(places[0]) / 8 + AHEAD_BYTES);
            _mm_prefetch::<_MM_HINT_T0>(ahead.cast());
            if self.lines_ahead > 1 {
                for line in 1..self.lines_ahead {
                    _mm_prefetch::<_MM_HINT_T0>(ahead.wrapping_add(line * LINE_BYTES).cast());
                }
            }
            let places = _mm512_sub_epi32(cast(places), splat(self.first.into()));
            let strides = _mm512_mullo_epi32(places, splat(self.ints.stride_bits as u64));
            _mm512_add_epi32(strides, splat(self.ints.offset_bits as u64))
        }

        /// The window that begins with the byte in which an index starts, and that byte's first
        /// bit.
        ///
        /// # Safety
        ///
        /// The index is among those that were given to [`new`](Self::new), which chose windows.
        #[target_feature(enable = "avx512f")]
        #[inline]
        unsafe fn window(&self, place: u32) -> ([__m512i; 2], u64) {
            let byte = self.bit(place) / 8;
            // SAFETY: windows are chosen only if one can be loaded at the last index.
            let window = unsafe {
                self.ints.bytes.as_ptr().add(byte).cast::<[__m512i; 2]>().read_unaligned()
            };
            (window, 8 * byte as u64)
        }

        /// The codes of an array that [`is_narrow`](Self::is_narrow).
        ///
        /// # Safety
        ///
        /// The indexes are among those that were given to [`new`](Self::new).
        #[target_feature(enable = "avx512f,avx512dq")]
        #[inline]
        unsafe fn narrow_codes(&self, places: [u32; LANES]) -> __m512i {
            let bits = self.bits(places);
            let mask = splat(self.ints.mask);
            if self.places_per_window > 0 {
                // SAFETY: the caller meets this function's requirements.
                let ([front, back], first_bit) = unsafe { self.window(places[0]) };
                let offsets = _mm512_sub_epi32(bits, splat(first_bit));
                if _mm512_cmpge_epu32_mask(offsets, splat(8 * WINDOW_BYTES as u64 - 32)) == 0 {
                    // A code begins in one word of the window, and may end in the next.
                    let words = _mm512_srli_epi32::<5>(offsets);
                    let shifts = _mm512_and_si512(offsets, splat(31));
                    let low = _mm512_permutex2var_epi32(front, words, back);
                    let high =
                        _mm512_permutex2var_epi32(front, _mm512_add_epi32(words, splat(1)), back);
                    let high = _mm512_sllv_epi32(high, _mm512_sub_epi32(splat(32), shifts));
                    return _mm512_and_si512(
                        _mm512_or_si512(_mm512_srlv_epi32(low, shifts), high),
                        mask,
                    );
                }
                if self.ints.mask > GATHERED_MASK {
                    let [low, high] = halves(bits);
                    // SAFETY: the caller meets this function's requirements.
                    let [low, high] = unsafe { [self.gathered(low), self.gathered(high)] };
                    return cast([_mm512_cvtepi64_epi32(low), _mm512_cvtepi64_epi32(high)]);
                }
            }
            let bytes = _mm512_srli_epi32::<3>(bits);
            // SAFETY: the caller meets this function's requirements.
            let words =
                unsafe { _mm512_i32gather_epi32::<1>(bytes, self.ints.bytes.as_ptr().cast()) };
            _mm512_and_si512(_mm512_srlv_epi32(words, _mm512_and_si512(bits, splat(7))), mask)
        }

        /// The codes of any array that start at eight bits.
        ///
        /// # Safety
        ///
        /// The bits are those of indexes that were given to [`new`](Self::new).
        #[target_feature(enable = "avx512f,avx512dq")]
        #[inline]
        unsafe fn gathered(&self, bits: __m256i) -> __m512i {
            let bytes = _mm256_srli_epi32::<3>(bits);
            let shifts = _mm512_and_si512(_mm512_cvtepu32_epi64(bits), splat_wide(7));
            // SAFETY: the caller meets this function's requirements.
            let words =
                unsafe { _mm512_i32gather_epi64::<1>(bytes, self.ints.bytes.as_ptr().cast()) };
            _mm512_and_si512(_mm512_srlv_epi64(words, shifts), splat_wide(self.ints.mask))
        }

        /// Like the previous function, from the window at the `first` of their indexes if that has
        /// them all.
        ///
        /// # Safety
        ///
        /// As for [`gathered`](Self::gathered).
        #[target_feature(enable = "avx512f,avx512dq")]
        #[inline]
        unsafe fn wide_codes(&self, first: u32, bits: __m256i) -> __m512i {
            if self.places_per_window > 0 {
                // SAFETY: the caller meets this function's requirements.
                let ([front, back], first_bit) = unsafe { self.window(first) };
                let offsets = _mm512_sub_epi64(_mm512_cvtepu32_epi64(bits), splat_wide(first_bit));
                if _mm512_cmpge_epu64_mask(offsets, splat_wide(8 * WINDOW_BYTES as u64 - 64)) == 0 {
                    let words = _mm512_srli_epi64::<6>(offsets);
                    let shifts = _mm512_and_si512(offsets, splat_wide(63));
                    let low = _mm512_permutex2var_epi64(front, words, back);
                    let high = _mm512_permutex2var_epi64(
                        front,
                        _mm512_add_epi64(words, splat_wide(1)),
                        back,
                    );
                    let high = _mm512_sllv_epi64(high, _mm512_sub_epi64(splat_wide(64), shifts));
                    let codes = _mm512_or_si512(_mm512_srlv_epi64(low, shifts), high);
                    return _mm512_and_si512(codes, splat_wide(self.ints.mask));
                }
            }
            // SAFETY: the caller meets this function's requirements.
            unsafe { self.gathered(bits) }
        }
    }

    #[target_feature(enable = "avx512f")]
    #[inline]
    fn splat(number: u64) -> __m512i {
        _mm512_set1_epi32(number as i32)
    }

    #[target_feature(enable = "avx512f")]
    #[inline]
    fn splat_wide(number: u64) -> __m512i {
        _mm512_set1_epi64(number as i64)
    }

    #[inline(always)]
    fn halves(all: __m512i) -> [__m256i; 2] {
        cast(all)
    }

    /// Sixteen codes are a whole number of bytes, and fit one load. Two shuffles then bring to each
    /// the two words of 32 bits that it lies in.
    #[target_feature(enable = "avx512f")]
    pub fn read_first(ints: &PackedSlice, codes: &mut [u32]) -> bool {
        let width = ints.stride_bits;
        if width > 32 || ints.bytes.len() < codes.len() * width / 8 + LINE_BYTES {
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
                bytemuck::pod_read_unaligned(&ints.bytes[2 * width * group..][..LINE_BYTES]);
            let low = _mm512_srlv_epi32(_mm512_permutexvar_epi32(low_words, words), low_shifts);
            let high = _mm512_sllv_epi32(_mm512_permutexvar_epi32(high_words, words), high_shifts);
            let read = _mm512_and_si512(_mm512_or_si512(low, high), splat(ints.mask));
            let wanted = (u32::from(u16::MAX) >> (LANES - codes.len())) as u16;
            // SAFETY: only as many are stored as `codes` has room for.
            unsafe { _mm512_mask_storeu_epi32(codes.as_mut_ptr().cast(), wanted, read) };
        }
        true
    }

    /// Returns false if the batch must be read with scalar code instead.
    #[target_feature(enable = "avx512f,avx512dq")]
    pub fn gather<T: GatherOutput>(
        ints: &PackedSlice,
        origin: u32,
        places: &[u32],
        values: &mut [T],
    ) -> bool {
        let Some(reach) = BoundsCheckedGather::<T>::new(ints, origin, places) else { return false };
        let PackedSlice { base, step, .. } = *ints;
        let finish = |codes: [__m512i; 2]| -> [T; LANES] {
            let value = |codes| {
                let steps = if step == 1 {
                    codes
                } else {
                    _mm512_mullo_epi64(codes, splat_wide(step as u64))
                };
                _mm512_add_epi64(steps, splat_wide(base as u64))
            };
            let [low, high] = [value(codes[0]), value(codes[1])];
            match size_of::<T>() {
                8 => cast([low, high]),
                _ => cast([_mm512_cvtepi64_epi32(low), _mm512_cvtepi64_epi32(high)]),
            }
        };
        if reach.is_narrow() {
            in_chunks(places, values, |places| {
                // SAFETY: the indexes are those of `reach`.
                let codes = unsafe { reach.narrow_codes(places) };
                if size_of::<T>() == 4 {
                    let steps = _mm512_mullo_epi32(codes, splat(step as u64));
                    return cast(_mm512_add_epi32(steps, splat(base as u64)));
                }
                let [low, high] = halves(codes);
                finish([_mm512_cvtepu32_epi64(low), _mm512_cvtepu32_epi64(high)])
            });
        } else {
            in_chunks(places, values, |places| {
                let [low, high] = halves(reach.bits(places));
                // SAFETY: as above.
                finish(unsafe {
                    [reach.wide_codes(places[0], low), reach.wide_codes(places[8], high)]
                })
            });
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::column::{IntEncoding, PackedInts};
    use crate::ids::Doc;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn the_first_codes_are_those_got_one_by_one(
            bytes in vec(any::<u8>(), 0..900),
            width_bits in 0..=32u8,
            len in 0..200usize,
        ) {
            let ints = PackedSlice::packed(&bytes, width_bits);
            let mut codes = vec![0; len];
            ints.read_first(&mut codes);
            prop_assert_eq!(codes, Vec::from_iter((0..len).map(|at| ints.get(at) as u32)));
        }

        #[test]
        fn gathering_is_getting_one_by_one(
            bytes in vec(any::<u8>(), 0..2500),
            (width_bits, gap_bits, offset_bits) in (0..=64u8, 0..20u16, 0..20u16),
            is_ascending: bool,
            base: i64,
            step in prop_oneof![Just(1), 0..5_000_000i64, any::<i64>()],
            mut places in vec(0..60u32, 0..90),
            stray in prop::option::weighted(0.1, any::<u32>()),
        ) {
            let stride_bits = u16::from(width_bits) + gap_bits;
            let encoding = IntEncoding { width_bits, stride_bits, offset_bits, base, step };
            let ints = PackedSlice::new(&bytes, encoding);
            if is_ascending {
                // Most are so close that they share a window, but a few gaps are wider than one.
                let gap = |place: u32| if place == 0 { 40 } else { place % 3 };
                places = places.iter().scan(0, |at, &it| Some(std::mem::replace(at, *at + gap(it)))).collect();
            }
            places.splice(0..0, stray);
            let scalar: Vec<_> = places.iter().map(|&at| ints.get(at as usize)).collect();
            let (mut values, mut lows) = (vec![0_i64; places.len()], vec![0_u32; places.len()]);
            let (mut other_values, mut other_lows) = (values.clone(), lows.clone());
            ints.gather(0, &places, &mut values);
            ints.gather(0, &places, &mut lows);
            prop_assert_eq!(&lows, &scalar.iter().map(|&value| value as u32).collect::<Vec<_>>());
            prop_assert_eq!(&values, &scalar);
            ints.gather_without_avx512(0, &places, &mut other_values);
            ints.gather_without_avx512(0, &places, &mut other_lows);
            prop_assert_eq!((other_values, other_lows), (values, lows));

            let ends = [scalar.first(), scalar.last()].map(|end| end.copied().unwrap_or(0));
            let range = ends[0].min(ends[1])..=ends[0].max(ends[1]);
            let mut docs: Vec<_> = places.into_iter().map(Doc).collect();
            let inside = docs.iter().zip(scalar).filter(|(_, value)| range.contains(value));
            let inside: Vec<_> = inside.map(|(&doc, _)| doc).collect();
            PackedInts::new(bytes[..].into(), encoding).retain(&mut docs, range).unwrap();
            prop_assert_eq!(docs, inside);
        }
    }
}
