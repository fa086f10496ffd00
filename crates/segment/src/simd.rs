//! Choosing the processor's instructions as the program runs, so that one binary runs anywhere.

/// Whether the processor has the parts of AVX-512 that this crate's loops are written with.
#[cfg(target_arch = "x86_64")]
#[inline]
pub(crate) fn has_avx512() -> bool {
    use std::sync::LazyLock;
    static HAS: LazyLock<bool> = LazyLock::new(|| {
        is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
    });
    *HAS
}

/// Runs plain loops, which the compiler has also vectorised for wider registers than it can count
/// on. That reaches only the code that is inlined, so mark `work` with `#[inline(always)]`.
#[inline]
pub fn vectorised<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,popcnt")]
        fn with_avx512<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        #[target_feature(enable = "avx2,popcnt")]
        fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        if has_avx512() {
            // SAFETY: the processor has what the function needs.
            return unsafe { with_avx512(work) };
        }
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt") {
            // SAFETY: the same.
            return unsafe { with_avx2(work) };
        }
    }
    work()
}

/// Asks for the first few cache lines of some bytes, without waiting for them.
#[inline(always)]
pub(crate) fn prefetch<const LINES: usize>(bytes: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    for line in 0..LINES {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        // SAFETY: every x86-64 has the instruction, and it faults on no address.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(bytes.as_ptr().wrapping_add(64 * line).cast()) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = bytes;
}

/// Asks for some elements of a table, unless the table is small enough to be in the cache anyway.
/// Unlike loads, such requests do not wait for each other.
#[inline]
pub fn prefetch_each<T>(table: &[T], indexes: impl Iterator<Item = usize>) {
    const CACHED_BYTES: usize = 1 << 20;
    if size_of_val(table) > CACHED_BYTES {
        for index in indexes {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: every x86-64 has the instruction, and it faults on no address.
            unsafe {
                use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
                _mm_prefetch::<_MM_HINT_T1>(table.as_ptr().wrapping_add(index).cast());
            }
            #[cfg(not(target_arch = "x86_64"))]
            let _ = index;
        }
    }
}
