//! [Gathers](super::gather) on processors that have AVX2 but not AVX-512, eight values at a time.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_slice};

use super::gather_output::GatherOutput;
use super::packed_slice::PackedSlice;
use crate::simd_kernels::bounds_of;

pub const LANES: usize = 8;
/// A code may start seven bits into a load of 32.
const MAX_NARROW_MASK: u64 = (1 << 25) - 1;

/// Fills the first of `values`, and returns how many. The others must be read with scalar code.
#[target_feature(enable = "avx2")]
pub fn gather<T: GatherOutput>(
    ints: &PackedSlice,
    origin: u32,
    places: &[u32],
    values: &mut [T],
) -> Option<usize> {
    let PackedSlice { stride_bits, mask, base, step, .. } = *ints;
    let (first, last) = bounds_of(places)?;
    let first_bit = first.checked_sub(origin)? as usize * stride_bits + ints.offset_bits;
    let last_bit = i32::try_from((last - first) as usize * stride_bits + first_bit % 8).ok()?;
    // Eight bytes can be loaded from this for each place.
    let bytes = ints.bytes.get(first_bit / 8..)?.get(..last_bit as usize / 8 + 8)?;

    let splat = |number: u64| _mm256_set1_epi32(number as i32);
    let chunks = places.as_chunks::<LANES>().0.iter().zip(values.as_chunks_mut::<LANES>().0);
    let filled = LANES * chunks.len();
    for (&places, values) in chunks {
        let places = _mm256_sub_epi32(cast(places), splat(first.into()));
        let bits = _mm256_mullo_epi32(places, splat(stride_bits as u64));
        let bits = _mm256_add_epi32(bits, splat(first_bit as u64 % 8));
        let offsets = _mm256_srli_epi32::<3>(bits);
        let shifts = _mm256_and_si256(bits, splat(7));
        let codes: [__m256i; 2] = if mask <= MAX_NARROW_MASK {
            // SAFETY: no offset is beyond that of the last place, at which `bytes` has a whole word.
            let words = unsafe { _mm256_i32gather_epi32::<1>(bytes.as_ptr().cast(), offsets) };
            let codes = _mm256_and_si256(_mm256_srlv_epi32(words, shifts), splat(mask));
            if size_of::<T>() == 4 {
                let steps = _mm256_mullo_epi32(codes, splat(step as u64));
                values.copy_from_slice(cast_slice(&[_mm256_add_epi32(steps, splat(base as u64))]));
                continue;
            }
            let [low, high]: [__m128i; 2] = cast(codes);
            [_mm256_cvtepu32_epi64(low), _mm256_cvtepu32_epi64(high)]
        } else {
            let offsets: [__m128i; 2] = cast(offsets);
            let shifts: [__m128i; 2] = cast(shifts);
            let read = |half: usize| {
                // SAFETY: as above.
                let words =
                    unsafe { _mm256_i32gather_epi64::<1>(bytes.as_ptr().cast(), offsets[half]) };
                let words = _mm256_srlv_epi64(words, _mm256_cvtepu32_epi64(shifts[half]));
                _mm256_and_si256(words, _mm256_set1_epi64x(mask as i64))
            };
            [read(0), read(1)]
        };
        for (value, code) in values.iter_mut().zip(cast::<_, [i64; LANES]>(codes)) {
            *value = T::from_value(base.wrapping_add(step.wrapping_mul(code)));
        }
    }
    Some(filled)
}
