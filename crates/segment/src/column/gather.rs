//! Reading a lane at many places at once.
//!
//! No load depends on another, so their cache misses overlap. Where the processor has AVX2, one
//! instruction makes four or eight of them, and the shifts and masks are shared too. That needs all
//! the loads to be inside the lane's bytes, which is checked once for the batch. A batch that fails
//! the check is read the plain way.

use super::lane::Lane;

impl Lane<'_> {
    /// Fills `values` with those at `places`, of which there are as many.
    #[inline]
    pub fn gather(&self, places: &[u32], values: &mut [i64]) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the processor has AVX2.
        if avx2::pays(places) && unsafe { avx2::gather(self, places, values) } {
            return;
        }
        values.iter_mut().zip(places).for_each(|(value, &at)| *value = self.get(at as usize));
    }

    /// The same for the lowest 32 bits of each value.
    #[inline]
    pub fn gather_low(&self, places: &[u32], values: &mut [u32]) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the processor has AVX2.
        if avx2::pays(places) && unsafe { avx2::gather_low(self, places, values) } {
            return;
        }
        for (value, &at) in values.iter_mut().zip(places) {
            *value = self.get(at as usize) as u32;
        }
    }

    /// Starts to fetch the values at `places` from memory, and does not wait for them.
    #[inline]
    pub fn prefetch(&self, places: &[u32]) {
        #[cfg(target_arch = "x86_64")]
        for &at in places {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            let byte = (at as usize * self.stride_bits + self.offset_bits) / 8;
            // SAFETY: a prefetch reads nothing, so any address will do.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(self.bytes.as_ptr().wrapping_add(byte).cast()) };
        }
        #[cfg(not(target_arch = "x86_64"))]
        let _ = places;
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::Lane;

    /// A code may start seven bits into a load of 32.
    const WIDEST_LOW_MASK: u64 = (1 << 25) - 1;

    #[inline]
    pub fn pays(places: &[u32]) -> bool {
        places.len() >= 16 && is_x86_feature_detected!("avx2")
    }

    /// Whether 32 bits can number the first bit of each place, and eight bytes can be loaded there.
    #[target_feature(enable = "avx2")]
    fn is_in_reach(lane: &Lane, places: &[u32]) -> bool {
        let last = places.iter().fold(0, |last, &at| last.max(at));
        let bit = last as usize * lane.stride_bits + lane.offset_bits;
        bit <= u32::MAX as usize && bit / 8 + 8 <= lane.bytes.len()
    }

    /// Calls `read` for each `N` places. The last `N` may overlap those before.
    #[inline(always)]
    fn in_chunks<const N: usize, T>(
        places: &[u32],
        values: &mut [T],
        read: impl Fn([u32; N]) -> [T; N],
    ) {
        for (values, &places) in values.as_chunks_mut().0.iter_mut().zip(places.as_chunks().0) {
            *values = read(places);
        }
        if let (Some(values), Some(&places)) = (values.last_chunk_mut(), places.last_chunk()) {
            *values = read(places);
        }
    }

    #[target_feature(enable = "avx2")]
    pub fn gather(lane: &Lane, places: &[u32], values: &mut [i64]) -> bool {
        if !is_in_reach(lane, places) {
            return false;
        }
        let stride = _mm_set1_epi32(lane.stride_bits as i32);
        let offset = _mm_set1_epi32(lane.offset_bits as i32);
        let (mask, base) = (_mm256_set1_epi64x(lane.mask as i64), _mm256_set1_epi64x(lane.base));
        let bytes = lane.bytes.as_ptr();
        let codes = |places: [u32; 4]| {
            let bits = _mm_add_epi32(_mm_mullo_epi32(cast(places), stride), offset);
            // SAFETY: each load is in reach.
            let words =
                unsafe { _mm256_i32gather_epi64::<1>(bytes.cast(), _mm_srli_epi32::<3>(bits)) };
            let shifts = _mm256_cvtepu32_epi64(_mm_and_si128(bits, _mm_set1_epi32(7)));
            _mm256_and_si256(_mm256_srlv_epi64(words, shifts), mask)
        };
        match (lane.step, u32::try_from(lane.step).and(u32::try_from(lane.mask))) {
            (1, _) => in_chunks(places, values, |at| cast(_mm256_add_epi64(codes(at), base))),
            (step, Ok(_)) => in_chunks(places, values, |at| {
                cast(_mm256_add_epi64(_mm256_mul_epu32(codes(at), _mm256_set1_epi64x(step)), base))
            }),
            (_, Err(_)) => return false,
        }
        true
    }

    #[target_feature(enable = "avx2")]
    pub fn gather_low(lane: &Lane, places: &[u32], values: &mut [u32]) -> bool {
        let is_aligned = (lane.stride_bits | lane.offset_bits).is_multiple_of(8);
        if !((is_aligned || lane.mask <= WIDEST_LOW_MASK) && is_in_reach(lane, places)) {
            return false;
        }
        let [stride, offset, mask, base, step] = [
            lane.stride_bits as i32,
            lane.offset_bits as i32,
            lane.mask as i32,
            lane.base as i32,
            lane.step as i32,
        ]
        .map(|number| _mm256_set1_epi32(number));
        let bytes = lane.bytes.as_ptr();
        in_chunks(places, values, |places: [u32; 8]| {
            let bits = _mm256_add_epi32(_mm256_mullo_epi32(cast(places), stride), offset);
            // SAFETY: each load is in reach.
            let words =
                unsafe { _mm256_i32gather_epi32::<1>(bytes.cast(), _mm256_srli_epi32::<3>(bits)) };
            let shifts = _mm256_and_si256(bits, _mm256_set1_epi32(7));
            let codes = _mm256_and_si256(_mm256_srlv_epi32(words, shifts), mask);
            cast(_mm256_add_epi32(_mm256_mullo_epi32(codes, step), base))
        });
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
            lane.prefetch(&places);
            lane.gather(&places, &mut values);
            lane.gather_low(&places, &mut lows);
            prop_assert_eq!(lows, plain.iter().map(|&value| value as u32).collect::<Vec<_>>());
            prop_assert_eq!(values, plain);
        }
    }
}
