//! Arrays of variable-length items, stored contiguously and looked up by index.

use std::borrow::Cow;
use std::ops::Range;

use super::packed_ints::PackedInts;
use crate::block_cache::{BlockSet, Bytes};
use crate::error::ReadError;
use crate::simd::{prefetch, vectorised};
use crate::simd_kernels::bounds_of;

/// The end offset of each item, stored relative to the base of its block to keep it small. An
/// item's range of offsets is its *span*.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct OffsetTable<'a> {
    pub bases: PackedInts<'a>,
    pub ends: PackedInts<'a>,
}

impl<'a> OffsetTable<'a> {
    /// How many spans share a base.
    pub const BLOCK: usize = 32;

    /// Spans whose ends are given in full.
    #[inline]
    pub fn ending_at(ends: PackedInts<'a>) -> Self {
        OffsetTable { bases: PackedInts::constant(0), ends }
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> Result<Range<usize>, ReadError> {
        Ok(self.start(index)?..self.end(index)?)
    }

    /// Prefetches what [`get`](Self::get) will read.
    #[inline]
    pub fn prefetch(&self, index: usize, blocks: &mut BlockSet<'a>) {
        self.bases.prefetch(index / Self::BLOCK, blocks);
        self.ends.prefetch(index, blocks);
    }

    #[inline]
    pub fn start(&self, index: usize) -> Result<usize, ReadError> {
        index.checked_sub(1).map_or(Ok(0), |before| self.end(before))
    }

    /// Where a span ends, and the next begins.
    #[inline]
    pub fn end(&self, index: usize) -> Result<usize, ReadError> {
        Ok(self.bases.get(index / Self::BLOCK)?.wrapping_add(self.ends.get(index)?) as usize)
    }

    /// Every offset in the given spans, in order, or `None` if they do not fit 32 bits or the table is
    /// damaged. If `owners` is given, it is filled with the index in `spans` that each offset came
    /// from.
    pub fn places(
        &self,
        spans: &[u32],
        mut owners: Option<&mut Vec<u32>>,
    ) -> Result<Option<Vec<u32>>, ReadError> {
        // Most spans are no longer than this. Always writing this many offsets, and then
        // overwriting the excess, avoids an unpredictable branch.
        const SHORT: usize = 16;
        let Some((_, last)) = bounds_of(spans) else { return Ok(None) };
        let Ok(last_end) = u32::try_from(self.end(last as usize)?) else { return Ok(None) };
        let (starts, lengths) = self.low_starts_and_lengths(spans)?;
        Ok(vectorised(
            #[inline(always)]
            move || {
                // A span that ends before it starts has a length of gigabytes.
                let ends = starts
                    .iter()
                    .zip(&lengths)
                    .map(|(&start, &len)| u64::from(start) + u64::from(len));
                if ends.max()? > last_end.into() {
                    return None;
                }
                let total = lengths.iter().map(|&len| len as usize).sum::<usize>();
                let mut places = vec![0; total + SHORT];
                let mut rest = &mut places[..];
                for (&start, &len) in starts.iter().zip(&lengths) {
                    // A plain loop becomes one vector store. `array::from_fn` is not inlined here.
                    let first = &mut rest[..SHORT];
                    let mut at = 0;
                    while at < SHORT {
                        first[at] = start.wrapping_add(at as u32);
                        at += 1;
                    }
                    (SHORT as u32..len).for_each(|at| rest[at as usize] = start + at);
                    rest = &mut rest[len as usize..];
                }
                places.truncate(total);
                if let Some(owners) = &mut owners {
                    owners.resize(total + SHORT, 0);
                    let mut rest = &mut owners[..];
                    for (owner, &len) in lengths.iter().enumerate() {
                        rest[..SHORT].copy_from_slice(&[owner as u32; SHORT]);
                        if len as usize > SHORT {
                            rest[..len as usize].fill(owner as u32);
                        }
                        rest = &mut rest[len as usize..];
                    }
                    owners.truncate(total);
                }
                Some(places)
            },
        ))
    }

    /// The length of each of some spans.
    pub fn lengths(&self, spans: &[u32]) -> Result<Vec<u32>, ReadError> {
        Ok(self.low_starts_and_lengths(spans)?.1)
    }

    #[inline]
    pub fn low_starts_and_lengths(&self, spans: &[u32]) -> Result<(Vec<u32>, Vec<u32>), ReadError> {
        vectorised(
            #[inline(always)]
            || {
                let mut before = spans.to_vec();
                before.iter_mut().for_each(|span| *span = span.saturating_sub(1));
                let mut starts = self.low_ends(&before)?;
                let mut lengths = self.low_ends(spans)?;
                for ((start, length), &span) in starts.iter_mut().zip(&mut lengths).zip(spans) {
                    *start *= u32::from(span > 0);
                    *length = length.wrapping_sub(*start);
                }
                Ok((starts, lengths))
            },
        )
    }

    #[inline(always)]
    pub fn low_ends(&self, spans: &[u32]) -> Result<Vec<u32>, ReadError> {
        // This first holds each span's block.
        let mut ends = spans.to_vec();
        ends.iter_mut().for_each(|span| *span /= Self::BLOCK as u32);
        let mut bases = vec![0; spans.len()];
        self.bases.gather(&ends, &mut bases)?;
        self.ends.gather(spans, &mut ends)?;
        ends.iter_mut().zip(bases).for_each(|(end, base)| *end = end.wrapping_add(base));
        Ok(ends)
    }
}

/// An array of byte strings.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StringArray<'a> {
    pub spans: OffsetTable<'a>,
    pub bytes: Bytes<'a>,
}

impl<'a> StringArray<'a> {
    /// A string, which stays pinned for as long as the part's reader lives.
    #[inline]
    pub fn get(&self, index: usize) -> Result<&'a [u8], ReadError> {
        self.bytes.get(self.spans.get(index)?)
    }

    /// Lends a string to `read`.
    #[inline(always)]
    pub fn with<T>(&self, index: usize, read: impl FnOnce(&[u8]) -> T) -> Result<T, ReadError> {
        self.bytes.with(self.spans.get(index)?, read)
    }

    /// Lends each of some strings to `read` in turn. Their cache misses overlap.
    #[inline]
    pub fn with_each(&self, indexes: &[u32], mut read: impl FnMut(&[u8])) -> Result<(), ReadError> {
        const BATCH: usize = 128;
        let Some((_, last)) = bounds_of(indexes) else { return Ok(()) };
        if self.bytes.is_paged() || u32::try_from(self.spans.end(last as usize)?).is_err() {
            return indexes.iter().try_for_each(|&index| self.with(index as usize, &mut read));
        }
        let (starts, lengths) = self.spans.low_starts_and_lengths(indexes)?;
        for (starts, lengths) in starts.chunks(BATCH).zip(lengths.chunks(BATCH)) {
            starts.iter().for_each(|&start| prefetch::<1>(self.bytes.skip(start as usize).plain));
            for (&start, &len) in starts.iter().zip(lengths) {
                self.bytes.with(start as usize..start as usize + len as usize, &mut read)?;
            }
        }
        Ok(())
    }

    /// A string of a tail, which is always in memory.
    #[inline]
    pub fn in_memory(&self, index: usize) -> &'a [u8] {
        self.get(index).expect("a tail reads no file")
    }

    /// Announces that a string will be read.
    #[inline]
    pub fn prefetch(&self, index: usize, blocks: &mut BlockSet<'a>) -> Result<(), ReadError> {
        self.spans.get(index).map(|span| blocks.add(&self.bytes, span))
    }
}

/// Text from a file, which is UTF-8 unless the file is damaged.
#[inline]
pub(crate) fn text_of(bytes: &[u8]) -> Cow<'_, str> {
    if bytes.is_ascii() {
        // SAFETY: ASCII is UTF-8. For a short text this check is several times quicker than the
        // full one.
        return Cow::Borrowed(unsafe { str::from_utf8_unchecked(bytes) });
    }
    str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes), Cow::Borrowed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_that_ends_before_it_starts_allocates_nothing() {
        let ends = [3, 5, 0, 9, 0, 0, 0, 0, 0, 0, 0, 0];
        let table = OffsetTable::ending_at(PackedInts::packed(&ends, 8));
        assert_eq!(table.places(&[0, 1], None), Ok(Some(vec![0, 1, 2, 3, 4])));
        assert_eq!(table.places(&[1, 2, 3], None), Ok(None));
    }
}
