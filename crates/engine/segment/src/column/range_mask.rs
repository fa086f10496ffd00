//! Tests the values of consecutive docs against a range, one 64-bit word of a bitmap at a time.
//!
//! Eight records are a whole number of bytes, so for every eight docs the loads have the same
//! offsets and shifts. Values are compared as codes, and no list of docs is ever made.

use std::ops::RangeInclusive;

use super::packed_slice::PackedSlice;

impl PackedSlice<'_> {
    /// Whether it has one bit for each index, and nothing between them.
    pub(super) fn is_bitmap(&self) -> bool {
        (self.stride_bits, self.offset_bits, self.mask) == (1, 0, 1)
    }

    /// Clears the bits whose values are outside `range`. The first is for the index `64 × first`.
    pub fn mask(&self, first: usize, words: &mut [u64], range: RangeInclusive<i64>) {
        if let Some(value) = self.as_constant() {
            if !range.contains(&value) {
                words.fill(0);
            }
            return;
        }
        // A tail's array ends with its last doc, so the loops below could not load its last word.
        let loadable = self.bytes.len().saturating_sub(16) / (8 * self.stride_bits).max(1);
        let loadable = loadable.saturating_sub(first);
        if (1..words.len()).contains(&loadable) {
            let (front, back) = words.split_at_mut(loadable);
            self.mask_plainly(first + loadable, back, &range);
            return self.mask(first, front, range);
        }
        if self.is_bitmap()
            && let Some(bytes) = self.bytes.get(8 * first..8 * (first + words.len()))
        {
            // The array is a bitmap itself.
            let values = [self.base, self.base.wrapping_add(self.step)];
            let [if_zero, if_one] = values.map(|it| u64::from(range.contains(&it)).wrapping_neg());
            for (word, &own) in words.iter_mut().zip(bytes.as_chunks().0) {
                let own = u64::from_le_bytes(own);
                *word &= own & if_one | !own & if_zero;
            }
            return;
        }
        #[cfg(target_arch = "x86_64")]
        // SAFETY: the required CPU features were detected above.
        if crate::simd::has_avx512() && unsafe { avx2::mask_packed(self, first, words, &range) } {
            return;
        }
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has AVX2.
            let is_done = unsafe {
                avx2::mask(self, first, words, &range)
                    || avx2::mask_wide(self, first, words, &range)
            };
            if is_done {
                return;
            }
        }
        self.mask_plainly(first, words, &range);
    }

    fn mask_plainly(&self, first: usize, words: &mut [u64], range: &RangeInclusive<i64>) {
        for (word, first) in words.iter_mut().zip((64 * first..).step_by(64)) {
            let is_in = |bit| u64::from(range.contains(&self.get(first + bit))) << bit;
            if *word != 0 {
                *word &= (0..64).fold(0, |all, bit| all | is_in(bit));
            }
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;
    use std::array::from_fn;
    use std::ops::RangeInclusive;

    use bytemuck::cast;

    use super::PackedSlice;

    /// A code may start seven bits into a load of 32.
    const WIDEST_MASK: u64 = (1 << 25) - 1;
    /// The prefetch distance.
    const AHEAD_BYTES: usize = 1024;

    /// The codes just below and just above those in `range`, if codes order as their values do.
    fn fences(
        ints: &PackedSlice,
        range: &RangeInclusive<i64>,
        widest_mask: u64,
    ) -> Option<[i64; 2]> {
        let most =
            i64::try_from(ints.mask).ok().filter(|_| ints.mask <= widest_mask && ints.step > 0)?;
        ints.base.checked_add(ints.step.checked_mul(most)?)?;
        let code = |value: i128| (value - i128::from(ints.base)).div_euclid(ints.step.into());
        let fences = [code(i128::from(*range.start()) - 1), code((*range.end()).into()) + 1];
        Some(fences.map(|code| code.clamp(-1, i128::from(most) + 1) as i64))
    }

    /// Returns false, and changes nothing, if it cannot handle this array.
    #[target_feature(enable = "avx2")]
    pub fn mask(
        ints: &PackedSlice,
        first: usize,
        words: &mut [u64],
        range: &RangeInclusive<i64>,
    ) -> bool {
        let Some(fences) = fences(ints, range, WIDEST_MASK) else { return false };
        let eight_bytes = ints.stride_bits;
        let end_byte = 8 * (first + words.len()) * eight_bytes + ints.offset_bits / 8 + 4;
        if end_byte > ints.bytes.len() {
            return false;
        }
        let bits: [i32; 8] = from_fn(|at| (at * ints.stride_bits + ints.offset_bits) as i32);
        let [offsets, shifts]: [__m256i; 2] = cast([bits.map(|it| it / 8), bits.map(|it| it % 8)]);
        let [below, above, mask] =
            [fences[0], fences[1], ints.mask as i64].map(|it| _mm256_set1_epi32(it as i32));
        for (word, at) in words.iter_mut().zip(first..).filter(|(word, _)| **word != 0) {
            let mut passed = 0;
            for eighth in 0..8 {
                let bytes = ints.bytes.as_ptr().wrapping_add((8 * at + eighth) * eight_bytes);
                _mm_prefetch::<_MM_HINT_T0>(bytes.wrapping_add(AHEAD_BYTES).cast());
                // SAFETY: the last load of the last word ends at or before `end_byte`.
                let loaded = unsafe { _mm256_i32gather_epi32::<1>(bytes.cast(), offsets) };
                let codes = _mm256_and_si256(_mm256_srlv_epi32(loaded, shifts), mask);
                let is_in = _mm256_and_si256(
                    _mm256_cmpgt_epi32(codes, below),
                    _mm256_cmpgt_epi32(above, codes),
                );
                passed |= (_mm256_movemask_ps(cast(is_in)) as u64) << (8 * eighth);
            }
            *word &= passed;
        }
        true
    }

    /// The same for records of less than a byte, such as the lengths of arrays. Each is spread out
    /// to a byte, which needs no gather. Only a processor with AVX-512 is sure to do that quickly.
    #[target_feature(enable = "avx512f,avx512bw,bmi2")]
    pub fn mask_packed(
        ints: &PackedSlice,
        first: usize,
        words: &mut [u64],
        range: &RangeInclusive<i64>,
    ) -> bool {
        let width = ints.stride_bits;
        if width > 6 || ints.offset_bits > 0 || ints.mask != (1 << width) - 1 {
            return false;
        }
        let Some(fences) = fences(ints, range, WIDEST_MASK) else { return false };
        let Some(bytes) = ints.bytes.get(8 * first * width..8 * (first + words.len()) * width + 8)
        else {
            return false;
        };
        let [below, above] = fences.map(|fence| _mm512_set1_epi8(fence as i8));
        let in_each_byte = ints.mask * (u64::MAX / 0xff);
        for (at, word) in words.iter_mut().enumerate().filter(|(_, word)| **word != 0) {
            let codes: __m512i = cast(from_fn::<u64, 8, _>(|eighth| {
                let packed = bytemuck::pod_read_unaligned(&bytes[(8 * at + eighth) * width..][..8]);
                _pdep_u64(packed, in_each_byte)
            }));
            *word &= _mm512_cmpgt_epi8_mask(codes, below) & _mm512_cmpgt_epi8_mask(above, codes);
        }
        true
    }

    /// The least and the greatest code in `range`, if codes are signed and order as their values
    /// do.
    fn wide_codes(ints: &PackedSlice, range: &RangeInclusive<i64>) -> Option<[i64; 2]> {
        let is_whole_bytes = (ints.stride_bits | ints.offset_bits).is_multiple_of(8);
        if (ints.mask, ints.base, ints.step) == (u64::MAX, 0, 1) && is_whole_bytes {
            return Some([*range.start(), *range.end()]);
        }
        let [below, above] = fences(ints, range, u64::MAX >> 7)?;
        Some([below + 1, above - 1])
    }

    /// The same by loads of 64 bits, as dates and a tail's numbers need.
    #[target_feature(enable = "avx2")]
    pub fn mask_wide(
        ints: &PackedSlice,
        first: usize,
        words: &mut [u64],
        range: &RangeInclusive<i64>,
    ) -> bool {
        let Some([least, most]) = wide_codes(ints, range) else { return false };
        let eight_bytes = ints.stride_bits;
        if 8 * (first + words.len()) * eight_bytes + ints.offset_bits / 8 + 8 > ints.bytes.len() {
            return false;
        }
        let bits: [i64; 8] = from_fn(|at| (at * ints.stride_bits + ints.offset_bits) as i64);
        let [offsets, shifts]: [[__m256i; 2]; 2] =
            cast([bits.map(|it| it / 8), bits.map(|it| it % 8)]);
        let [least, most, mask] = [least, most, ints.mask as i64].map(|it| _mm256_set1_epi64x(it));
        for (word, at) in words.iter_mut().zip(first..).filter(|(word, _)| **word != 0) {
            let mut failed = 0;
            for four in 0..16 {
                let bytes = ints.bytes.as_ptr().wrapping_add((8 * at + four / 2) * eight_bytes);
                _mm_prefetch::<_MM_HINT_T0>(bytes.wrapping_add(AHEAD_BYTES).cast());
                // SAFETY: the last load of the last word ends within the bytes, as checked above.
                let loaded =
                    unsafe { _mm256_i64gather_epi64::<1>(bytes.cast(), offsets[four % 2]) };
                let codes = _mm256_and_si256(_mm256_srlv_epi64(loaded, shifts[four % 2]), mask);
                let is_out = _mm256_or_si256(
                    _mm256_cmpgt_epi64(least, codes),
                    _mm256_cmpgt_epi64(codes, most),
                );
                failed |= (_mm256_movemask_pd(cast(is_out)) as u64) << (4 * four);
            }
            *word &= !failed;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::column::IntEncoding;

    fn number() -> impl Strategy<Value = i64> {
        prop_oneof![4 => -300..300i64, 2 => (any::<i64>(), 0..40).prop_map(|(bits, shift)| bits >> shift), 1 => Just(i64::MIN), 1 => Just(i64::MAX)]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn masking_is_testing_one_by_one(
            bytes in vec(any::<u8>(), 0..3000),
            (width_bits, gap_bits, offset_bits) in prop_oneof![4 => (0..30u8, 0..20u16, 0..20u16), 2 => (26..=64u8, 0..20u16, 0..20u16), 1 => Just((64, 0, 0)), 1 => Just((1, 0, 0)), 2 => (0..9u8, Just(0), Just(0))],
            (base, step) in prop_oneof![3 => (number(), prop_oneof![1..5i64, number()]), 1 => Just((0, 1))],
            (least, most) in (number(), number()),
            (first, words) in (0..3usize, vec(prop_oneof![Just(0), any::<u64>()], 0..4)),
        ) {
            let stride_bits = u16::from(width_bits) + gap_bits;
            let ints = PackedSlice::new(&bytes, IntEncoding { width_bits, stride_bits, offset_bits, base, step });
            let mut fast = words.clone();
            let mut plain = words;
            ints.mask(first, &mut fast, least..=most);
            ints.mask_plainly(first, &mut plain, &(least..=most));
            prop_assert_eq!(fast, plain);
        }
    }
}
