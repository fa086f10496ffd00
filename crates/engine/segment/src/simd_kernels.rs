//! SIMD kernels that a vectorised engine runs for every block: testing values, keeping those that
//! passed, and looking them up in a table.
//!
//! Compilers do not vectorise these well, so they are written with AVX-512 where the processor has
//! it. Each has a scalar version, which runs on other processors and which the tests compare it
//! with.

use bytemuck::Pod;

use crate::simd::vectorised;

/// Replaces `words` with a bitmap of the values that pass a test.
#[inline]
pub fn bits_where<T: Copy>(values: &[T], test: impl Fn(T) -> bool, words: &mut Vec<u64>) {
    words.resize(values.len().div_ceil(64), 0);
    let words = &mut words[..];
    fold_words(values, test, 0, move |place, word| {
        words[place] = word;
        place + 1
    });
}

/// How many values pass a test.
#[inline]
pub fn count_where<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> u32 {
    fold_words(values, test, 0, |count, word| count + word.count_ones())
}

/// Folds the words of the bitmap of the values that pass a test.
#[inline]
fn fold_words<T: Copy, S>(
    values: &[T],
    test: impl Fn(T) -> bool,
    first: S,
    fold: impl FnMut(S, u64) -> S,
) -> S {
    #[cfg(target_arch = "x86_64")]
    if crate::simd::has_avx512() {
        // SAFETY: the required CPU features were detected above.
        return unsafe { avx512::fold_words(values, test, first, fold) };
    }
    vectorised(
        #[inline(always)]
        move || scalar::fold_words(values, test, first, fold, scalar::word_of),
    )
}

/// Keeps the values whose bits are set in a bitmap, which has no bits beyond them.
#[inline]
pub fn compact<T: Pod>(values: &mut Vec<T>, words: &[u64]) {
    #[cfg(target_arch = "x86_64")]
    if crate::simd::has_avx512() && matches!(size_of::<T>(), 4 | 8) {
        // SAFETY: the required CPU features were detected above.
        let kept = unsafe { avx512::compact(values, words) };
        return values.truncate(kept);
    }
    let kept = scalar::compact(values, words, 0, 0);
    values.truncate(kept);
}

/// Replaces `to` with the table's entry for each index. The last entry stands for all later ones.
#[inline]
pub fn look_up(table: &[u32], indexes: &[u32], to: &mut Vec<u32>) {
    to.resize(if table.is_empty() { 0 } else { indexes.len() }, 0);
    #[cfg(target_arch = "x86_64")]
    if crate::simd::has_avx512() && to.len() >= 16 && i32::try_from(table.len()).is_ok() {
        // SAFETY: the required CPU features were detected above.
        return unsafe { avx512::look_up(table, indexes, to) };
    }
    scalar::look_up(table, indexes, to);
}

/// The least and the greatest of some values, if there are any.
#[inline]
pub fn bounds_of<T: Copy + Ord>(values: &[T]) -> Option<(T, T)> {
    let &first = values.first()?;
    Some(vectorised(
        #[inline(always)]
        move || {
            let mut least = first;
            let mut most = first;
            for &value in values {
                least = least.min(value);
                most = most.max(value);
            }
            (least, most)
        },
    ))
}

mod scalar {
    /// `word_of` makes a word from 64 bytes that are each 0 or 255.
    #[inline(always)]
    pub fn fold_words<T: Copy, S>(
        values: &[T],
        test: impl Fn(T) -> bool,
        mut state: S,
        mut fold: impl FnMut(S, u64) -> S,
        word_of: impl Fn([u8; 64]) -> u64,
    ) -> S {
        let (whole, rest) = values.as_chunks::<64>();
        for values in whole {
            let mut flags = [0; 64];
            for (flag, &value) in flags.iter_mut().zip(values) {
                *flag = u8::from(test(value)).wrapping_neg();
            }
            state = fold(state, word_of(flags));
        }
        if rest.is_empty() {
            return state;
        }
        let mut word = 0;
        for (bit, &value) in rest.iter().enumerate() {
            word |= u64::from(test(value)) << bit;
        }
        fold(state, word)
    }

    /// The multiplication brings one bit of each of eight bytes together in the highest byte.
    #[inline(always)]
    pub fn word_of(flags: [u8; 64]) -> u64 {
        let mut word = [0; 8];
        for (byte, &flags) in word.iter_mut().zip(flags.as_chunks().0) {
            let bits = u64::from_le_bytes(flags) & 0x8040_2010_0804_0201;
            *byte = (bits.wrapping_mul(0x0101_0101_0101_0101) >> 56) as u8;
        }
        u64::from_le_bytes(word)
    }

    /// Begins at the word at `first`, when `kept` values have been kept, and gives their new
    /// number.
    #[inline(always)]
    pub fn compact<T: Copy>(
        values: &mut [T],
        words: &[u64],
        first: usize,
        mut kept: usize,
    ) -> usize {
        for (place, mut word) in words.iter().copied().enumerate().skip(first) {
            while word != 0 {
                values[kept] = values[64 * place + word.trailing_zeros() as usize];
                kept += 1;
                word &= word - 1;
            }
        }
        kept
    }

    #[inline]
    pub fn look_up(table: &[u32], indexes: &[u32], to: &mut [u32]) {
        let Some(last) = table.len().checked_sub(1) else { return };
        for (value, &index) in to.iter_mut().zip(indexes) {
            *value = table[(index as usize).min(last)];
        }
    }
}

#[cfg(target_arch = "x86_64")]
pub(crate) mod avx512 {
    use std::arch::x86_64::*;

    use bytemuck::{Pod, cast};

    /// One permutation of two registers looks sixteen indexes up among this many entries.
    const PAGE: usize = 32;
    /// Up to this many permutations cost less than a gather.
    const MAX_PAGES: usize = 6;

    /// Calls `read` for each sixteen indexes. The last sixteen may overlap those before.
    #[inline(always)]
    pub fn in_chunks<T: Copy>(
        places: &[u32],
        values: &mut [T],
        read: impl Fn([u32; 16]) -> [T; 16],
    ) {
        let values = &mut values[..places.len()];
        let Some(last) = places.len().checked_sub(16) else { return };
        // With only one call, the compiler is sure to inline it.
        for chunk in 0..places.len().div_ceil(16) {
            let first = last.min(16 * chunk);
            let places = *places[first..].first_chunk().expect("sixteen are left");
            values[first..first + 16].copy_from_slice(&read(places));
        }
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,popcnt")]
    pub fn fold_words<T: Copy, S>(
        values: &[T],
        test: impl Fn(T) -> bool,
        first: S,
        fold: impl FnMut(S, u64) -> S,
    ) -> S {
        super::scalar::fold_words(values, test, first, fold, |flags| {
            _mm512_movepi8_mask(cast(flags))
        })
    }

    /// The values must have 4 or 8 bytes. It gives how many are kept.
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,popcnt,bmi1,bmi2")]
    pub fn compact<T: Pod>(values: &mut [T], words: &[u64]) -> usize {
        let lanes = 64 / size_of::<T>();
        let whole = words.len().min(values.len() / 64);
        let start = values.as_mut_ptr();
        let mut kept = 0;
        for (place, &word) in words[..whole].iter().enumerate() {
            for first in (0..64).step_by(lanes) {
                let bits = (word >> first) & ((1 << lanes) - 1);
                // SAFETY: the word's 64 values are in the slice, and `kept` is not past the load.
                unsafe {
                    let all = _mm512_loadu_si512(start.add(64 * place + first).cast());
                    let chosen = match size_of::<T>() {
                        4 => _mm512_maskz_compress_epi32(bits as u16, all),
                        _ => _mm512_maskz_compress_epi64(bits as u8, all),
                    };
                    _mm512_storeu_si512(start.add(kept).cast(), chosen);
                }
                kept += bits.count_ones() as usize;
            }
        }
        super::scalar::compact(values, words, whole, kept)
    }

    /// There must be at least sixteen indexes, and fewer than 2^31 entries but at least one.
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl")]
    pub fn look_up(table: &[u32], indexes: &[u32], to: &mut [u32]) {
        let last = u32::try_from(table.len() - 1).expect("the caller has checked");
        let splat = |number: u32| _mm512_set1_epi32(number as i32);
        let clamp = |indexes: [u32; 16]| _mm512_min_epu32(cast(indexes), splat(last));
        let Some((least, most)) = super::bounds_of(indexes) else { return };
        let least = least.min(last);
        let used = &table[least as usize..=most.min(last) as usize];
        if let &[only] = used {
            return to.fill(only);
        }
        if used.len() <= MAX_PAGES * PAGE {
            let mut pages = [[0; PAGE]; MAX_PAGES];
            pages.as_flattened_mut()[..used.len()].copy_from_slice(used);
            let pages = &pages[..used.len().div_ceil(PAGE)];
            return in_chunks(indexes, to, |indexes| {
                let offsets = _mm512_sub_epi32(clamp(indexes), splat(least));
                let mut found = _mm512_setzero_si512();
                for (&page, first) in pages.iter().zip((0..).step_by(PAGE)) {
                    let [low, high]: [__m512i; 2] = cast(page);
                    let entries = _mm512_permutex2var_epi32(low, offsets, high);
                    let is_reached = _mm512_cmpge_epu32_mask(offsets, splat(first));
                    found = _mm512_mask_mov_epi32(found, is_reached, entries);
                }
                cast(found)
            });
        }
        in_chunks(indexes, to, |indexes| {
            // Indexes that rise slowly are all on the page that begins with the first.
            let offsets = _mm512_sub_epi32(cast(indexes), splat(indexes[0]));
            if _mm512_cmpge_epu32_mask(offsets, splat(PAGE as u32)) == 0
                && let Some(rest) = table.get(indexes[0] as usize..)
                && let Some(&page) = rest.first_chunk::<PAGE>()
            {
                let [low, high]: [__m512i; 2] = cast(page);
                return cast(_mm512_permutex2var_epi32(low, offsets, high));
            }
            // SAFETY: the clamped indexes are in the table, and positive as signed numbers.
            cast(unsafe { _mm512_i32gather_epi32::<4>(clamp(indexes), table.as_ptr().cast()) })
        });
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(1000))]

        #[test]
        fn compacting_keeps_the_values_that_pass(values in vec(any::<u64>(), 0..300), limit: u64) {
            let mut words = vec![u64::MAX; 3];
            bits_where(&values, |value| value <= limit, &mut words);
            let expected = Vec::from_iter(values.iter().copied().filter(|&value| value <= limit));
            prop_assert_eq!(count_where(&values, |value| value <= limit) as usize, expected.len());
            let push = |words: Vec<u64>, word| [words, vec![word]].concat();
            let plain_words = scalar::fold_words(&values, |it| it <= limit, Vec::new(), push, scalar::word_of);
            prop_assert_eq!(&plain_words, &words);
            let halve = |values: &[u64]| Vec::from_iter(values.iter().map(|&it| it as u32));

            let mut halves = halve(&values);
            compact(&mut halves, &words);
            prop_assert_eq!(halves, halve(&expected));
            let mut plainly = values.clone();
            let kept = scalar::compact(&mut plainly, &words, 0, 0);
            prop_assert_eq!(&plainly[..kept], &expected);
            let mut values = values;
            compact(&mut values, &words);
            prop_assert_eq!(values, expected);
        }

        #[test]
        fn indexes_are_looked_up_however_they_are_spread(
            table in vec(any::<u32>(), 1..600),
            first in 0..600u32,
            spread in prop_oneof![1..34u32, 1..700u32],
            slope in 0..3u32,
            noise in vec(prop_oneof![200 => any::<u32>().prop_map(Some), 1 => Just(None)], 0..200),
        ) {
            let index = |(noise, row): (&Option<u32>, u32)| {
                noise.map_or(u32::MAX, |noise| first + slope * row + noise % spread)
            };
            let indexes = Vec::from_iter(noise.iter().zip(0..).map(index));
            let mut found = vec![7; 20];
            look_up(&table, &indexes, &mut found);
            let mut expected = vec![0; indexes.len()];
            scalar::look_up(&table, &indexes, &mut expected);
            prop_assert_eq!(found, expected);
        }
    }
}
