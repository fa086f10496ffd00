//! A copy of the records of one block of docs, for reading several of their fields.
//!
//! Gathering a field makes a scattered load for each doc, even if another field has just brought the
//! same records into the CPU's cache. From a copy that is aligned and has no gaps, a field is only
//! shifted and masked, a vector at a time.

use std::ops::Range;

use super::gather_output::GatherOutput;
use super::packed_slice::PackedSlice;
use crate::ids::Doc;
use crate::simd::{prefetch_address, vectorised};

/// A record is kept as two words that overlap, so that a field of up to 32 bits lies within one.
const HIGH_OFFSET_BITS: usize = 32;
const MAX_RECORD_BITS: usize = HIGH_OFFSET_BITS + 64;
const MIN_DOCS: usize = 32;
/// How many docs ahead a record is prefetched.
const PREFETCH_DISTANCE: usize = 64;

/// The records of the current block in one array of records. It affects speed, and never a value.
#[derive(Default)]
pub struct RecordCache {
    /// The addresses of the block's docs. Other docs are not served.
    block: Range<usize>,
    /// The address of the first array that the block was read in, and whether it has been copied.
    array: Option<(usize, bool)>,
    /// Whether any block has had several fields of one array read. Until then, nothing is copied.
    is_worthwhile: bool,
    words: [Vec<u64>; 2],
}

impl RecordCache {
    /// Begins a block. Until the next call, these docs must not change, and the part's reader must
    /// stay open.
    pub fn begin(&mut self, docs: &[Doc]) {
        self.block = addresses(bytemuck::cast_slice(docs));
        self.array = None;
    }

    /// Does what [`PackedSlice::gather`] does, or returns false. It copies records only if `may_copy`.
    #[inline]
    pub(super) fn gather<T: GatherOutput>(
        &mut self,
        ints: &PackedSlice,
        may_copy: bool,
        places: &[u32],
        values: &mut [T],
    ) -> bool {
        let width_bits = ints.mask.count_ones() as usize;
        let is_fit = places.len() >= MIN_DOCS
            && addresses(places) == self.block
            && (1..=HIGH_OFFSET_BITS).contains(&width_bits)
            && (width_bits + 1..=MAX_RECORD_BITS).contains(&ints.stride_bits)
            && ints.offset_bits + width_bits <= ints.stride_bits;
        if !is_fit {
            return false;
        }
        let address = ints.bytes.as_ptr().addr();
        match self.array {
            Some((array, true)) if array == address => {}
            _ if !may_copy => return false,
            Some((array, _)) if array != address => return false,
            None if !self.is_worthwhile => {
                self.array = Some((address, false));
                return false;
            }
            Some(_) | None => {
                self.copy(ints, places);
                self.array = Some((address, true));
                self.is_worthwhile = true;
            }
        }
        let word = usize::from(ints.offset_bits >= HIGH_OFFSET_BITS);
        let shift = ints.offset_bits - word * HIGH_OFFSET_BITS;
        let words = &self.words[word][..];
        let PackedSlice { mask, base, step, .. } = *ints;
        vectorised(
            #[inline(always)]
            move || {
                for (value, &word) in values.iter_mut().zip(words) {
                    let code = (word >> shift & mask) as i64;
                    *value = T::from_value(base.wrapping_add(step.wrapping_mul(code)));
                }
            },
        );
        true
    }

    fn copy(&mut self, ints: &PackedSlice, places: &[u32]) {
        let PackedSlice { bytes, stride_bits, .. } = *ints;
        self.words.iter_mut().for_each(|words| words.resize(places.len().max(words.len()), 0));
        let [low, high] = self.words.each_mut().map(|words| &mut words[..places.len()]);
        let prefetch = move |&place: &u32| {
            let start = bytes.as_ptr().wrapping_add(place as usize * stride_bits / 8);
            prefetch_address(start);
            prefetch_address(start.wrapping_add(size_of::<u128>() - 1));
        };
        vectorised(
            #[inline(always)]
            move || {
                // Neighbouring docs share cache lines, so it takes more of them to fill the same time.
                let is_dense =
                    (places[0].abs_diff(places[places.len() - 1]) as usize) < 2 * places.len();
                let distance = if is_dense { 4 * PREFETCH_DISTANCE } else { PREFETCH_DISTANCE };
                places.iter().take(distance).for_each(prefetch);
                for (at, ((&place, low), high)) in places.iter().zip(low).zip(high).enumerate() {
                    places.get(at + distance).into_iter().for_each(prefetch);
                    let bit = place as usize * stride_bits;
                    let record = record_at(bytes, bit / 8) >> (bit % 8);
                    *low = record as u64;
                    *high = (record >> HIGH_OFFSET_BITS) as u64;
                }
            },
        );
    }
}

#[inline(always)]
fn record_at(bytes: &[u8], at: usize) -> u128 {
    #[cold]
    fn cut_short(bytes: &[u8], at: usize) -> [u8; 16] {
        std::array::from_fn(|byte| bytes.get(at + byte).copied().unwrap_or(0))
    }
    let whole = bytes.get(at..at + size_of::<u128>()).and_then(<[u8]>::first_chunk).copied();
    u128::from_le_bytes(whole.unwrap_or_else(|| cut_short(bytes, at)))
}

fn addresses(places: &[u32]) -> Range<usize> {
    places.as_ptr().addr()..places.as_ptr_range().end.addr()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_field_is_read_as_from_the_records_themselves(
            widths in vec(1..=32usize, 2..=3),
            arrays in vec(vec(any::<u8>(), 1200), 2),
            blocks in vec((0..2usize, vec((0..100u32).prop_map(Doc), MIN_DOCS..300)), 1..4),
            (base, step) in (any::<i64>(), 1..9i64),
        ) {
            let stride_bits = widths.iter().sum();
            let mut cache = RecordCache::default();
            for (array, docs) in &blocks {
                cache.begin(docs);
                let mut offset_bits = 0;
                for width in &widths {
                    let mask = (1 << width) - 1;
                    let ints = PackedSlice { bytes: &arrays[*array], stride_bits, offset_bits, mask, base, step };
                    let mut values = vec![0i64; docs.len()];
                    let places: &[u32] = bytemuck::cast_slice(docs);
                    prop_assert!(!cache.gather(&ints, true, &places[1..], &mut values[1..]));
                    if cache.gather(&ints, true, places, &mut values) {
                        prop_assert!(values.into_iter().eq(docs.iter().map(|doc| ints.get(doc.index()))));
                    } else {
                        prop_assert_eq!(offset_bits, 0);
                    }
                    offset_bits += width;
                }
            }
        }
    }
}
