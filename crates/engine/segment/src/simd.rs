//! Selects SIMD instructions at run time, so that one binary runs on any processor.

/// Whether the processor has the parts of AVX-512 that this crate's loops are written with.
///
/// `SNAPDEX_NO_AVX512` denies it. That gains nothing and costs searches about 7%, so it is off. Set it to
/// measure what a processor without AVX-512 would do. See journal/comparing-two-builds.md.
#[cfg(target_arch = "x86_64")]
#[inline]
pub(crate) fn has_avx512() -> bool {
    use std::sync::LazyLock;
    static HAS: LazyLock<bool> = LazyLock::new(|| {
        std::env::var_os("SNAPDEX_NO_AVX512").is_none()
            && is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
    });
    *HAS
}

/// Runs `work` compiled for the widest vector registers that the processor has. This affects only
/// inlined code, so mark `work` with `#[inline(always)]`.
#[inline]
pub fn vectorised<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,popcnt,bmi2")]
        fn with_avx512<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        #[target_feature(enable = "avx2,popcnt")]
        fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        if has_avx512() {
            // SAFETY: the required CPU features were detected above.
            return unsafe { with_avx512(work) };
        }
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt") {
            // SAFETY: as above.
            return unsafe { with_avx2(work) };
        }
    }
    work()
}

/// A bit for each of sixteen numbers, which is set if that number is `wanted`.
#[inline(always)]
pub fn equal_bits(numbers: &[u32; 16], wanted: u32) -> u32 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has SSE2.
    unsafe {
        use std::arch::x86_64::*;
        let [a, b, c, d]: [__m128i; 4] = bytemuck::cast(*numbers);
        let equal = |four| _mm_cmpeq_epi32(four, _mm_set1_epi32(wanted as i32));
        let [low, high] =
            [_mm_packs_epi32(equal(a), equal(b)), _mm_packs_epi32(equal(c), equal(d))];
        _mm_movemask_epi8(_mm_packs_epi16(low, high)) as u32
    }
    #[cfg(not(target_arch = "x86_64"))]
    numbers.iter().zip(0..).fold(0, |bits, (&number, at)| bits | u32::from(number == wanted) << at)
}

/// Replaces each number with the sum of `start` and the numbers up to it, each increased by `step`.
/// Returns the last sum. They wrap around.
#[inline]
pub(crate) fn prefix_sums(numbers: &mut [u32], start: u32, step: u32) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if numbers.len() >= 8 && has_avx512() {
        // SAFETY: the required CPU features were detected above.
        return unsafe { wide_prefix_sums(numbers, start, step) };
    }
    numbers.iter_mut().fold(start, |sum, number| {
        *number = sum.wrapping_add(number.wrapping_add(step));
        *number
    })
}

/// The parallel prefix sum of Hillis and Steele (1986), on sixteen numbers at a time.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
fn wide_prefix_sums(numbers: &mut [u32], start: u32, step: u32) -> u32 {
    use std::arch::x86_64::*;
    let zero = _mm512_setzero_si512();
    let step = _mm512_set1_epi32(step as i32);
    let mut carry = _mm512_set1_epi32(start as i32);
    for chunk in numbers.chunks_mut(16) {
        let lanes = (u32::from(u16::MAX) >> (16 - chunk.len())) as u16;
        // SAFETY: only as many are loaded as the chunk has.
        let mut sums = unsafe { _mm512_maskz_loadu_epi32(lanes, chunk.as_ptr().cast()) };
        sums = _mm512_maskz_add_epi32(lanes, sums, step);
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<15>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
        // SAFETY: only as many are stored as the chunk has.
        unsafe {
            _mm512_mask_storeu_epi32(
                chunk.as_mut_ptr().cast(),
                lanes,
                _mm512_add_epi32(sums, carry),
            );
        }
        carry = _mm512_add_epi32(carry, _mm512_permutexvar_epi32(_mm512_set1_epi32(15), sums));
    }
    _mm512_cvtsi512_si32(carry) as u32
}

/// Prefetches the first `LINES` cache lines of `bytes`.
#[inline(always)]
pub(crate) fn prefetch<const LINES: usize>(bytes: &[u8]) {
    (0..LINES).for_each(|line| prefetch_address(bytes.as_ptr().wrapping_add(64 * line)));
}

/// Prefetches one cache line, which need not be in memory.
#[inline(always)]
pub(crate) fn prefetch_address(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has the instruction, and it faults on no address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Prefetches some elements of a table, unless the table is small enough to be in the cache anyway.
/// Unlike loads, prefetches do not wait for each other.
#[inline]
pub fn prefetch_each<T>(table: &[T], indexes: impl Iterator<Item = usize>) {
    const CACHED_BYTES: usize = 1 << 20;
    if size_of_val(table) > CACHED_BYTES {
        indexes.for_each(|index| prefetch_address(table.as_ptr().wrapping_add(index).cast()));
    }
}
