//! The rows that flow from one collector to the next, and the loops that every collector needs.

use std::borrow::Cow;
use std::ops::{AddAssign, Mul, Range};

use bytemuck::{Pod, cast_slice};
use snapdex_schema::Result;
use snapdex_segment::{
    Doc, bits_where, bounds_of, compact, count_bits, count_where, push_bits, vectorised,
};

/// A bucket's index among those of one collector. Ordinals start at 0 and have no gaps.
pub(super) type BucketOrdinal = u32;

/// Stands in for the ordinal of a row that is in no bucket.
pub(super) const NO_BUCKET: BucketOrdinal = u32::MAX;

/// About how many rows a block has. Each step has a fixed cost for a block, but its arrays should
/// stay in the processor's nearest caches.
pub(super) const BLOCK_ROWS: usize = 4096;

/// The most array elements that a collector is given at once, unless they belong to a single doc. A
/// collector that groups by an array gets a row for each element, or for each combination if there
/// are several arrays. A nested collector also gets the same doc once for each parent bucket. Time
/// and memory are checked between blocks.
pub(super) const MAX_BLOCK_ELEMENTS: usize = 1 << 15;

/// Up to this many neighbouring buckets, a vector pass over bytes for each is quicker than an
/// increment for each row.
const MAX_BUCKETS_COUNTED_BY_PASSES: u32 = 48;

/// Some docs of one part, in ascending order. A doc is repeated if it is in several buckets.
#[derive(Clone, Copy)]
pub(super) struct RowBlock<'a> {
    pub docs: &'a [Doc],
    /// Each doc's bucket. It is `None` if the receiving collector has only one parent bucket.
    pub buckets: Option<&'a [BucketOrdinal]>,
}

impl<'a> RowBlock<'a> {
    #[inline]
    pub fn bucket(&self, row: usize) -> BucketOrdinal {
        self.buckets.map_or(0, |buckets| buckets[row])
    }

    /// The first and the last bucket that any row is in.
    pub fn bucket_bounds(&self) -> (usize, usize) {
        let (first, last) = self.buckets.and_then(bounds_of).unwrap_or_default();
        (first as usize, last as usize)
    }

    /// The same rows, at most `rows` at a time.
    pub fn chunks(self, rows: usize) -> impl Iterator<Item = RowBlock<'a>> {
        let end = move |start: usize| self.docs.len().min(start.saturating_add(rows));
        (0..self.docs.len()).step_by(rows).map(move |start| self.slice(start..end(start)))
    }

    /// Splits the rows into chunks, each with the sum of its rows' `weights`. That sum is at most
    /// `max_weight`, unless the chunk is a single row.
    pub fn chunks_by_weight(
        self,
        weights: &[u32],
        max_weight: usize,
    ) -> impl Iterator<Item = (RowBlock<'a>, usize)> {
        let mut start = 0;
        let mut weight_left: usize = weights.iter().map(|&weight| weight as usize).sum();
        std::iter::from_fn(move || {
            let mut end = start + 1;
            let mut weight = *weights.get(start)? as usize;
            if weight_left <= max_weight {
                end = weights.len();
                weight = weight_left;
            }
            while weights.get(end).is_some_and(|&next| weight + next as usize <= max_weight) {
                weight += weights[end] as usize;
                end += 1;
            }
            weight_left -= weight;
            Some((self.slice(std::mem::replace(&mut start, end)..end), weight))
        })
    }

    pub fn slice(self, rows: Range<usize>) -> RowBlock<'a> {
        RowBlock { docs: &self.docs[rows.clone()], buckets: self.buckets.map(|it| &it[rows]) }
    }
}

/// A selection of a block's rows as a bitmap, with buffers for a copy of the selected rows.
#[derive(Default)]
pub(super) struct RowSelection {
    words: Vec<u64>,
    len: usize,
    docs: Vec<Doc>,
    buckets: Vec<BucketOrdinal>,
}

impl RowSelection {
    /// Selects the rows whose values pass a test, and returns their number.
    #[inline]
    pub fn select<T: Copy>(&mut self, values: &[T], test: impl Fn(T) -> bool) -> usize {
        bits_where(values, test, &mut self.words);
        self.len = count_bits(&self.words) as usize;
        self.len
    }

    pub fn select_none(&mut self) {
        self.words.clear();
        self.len = 0;
    }

    /// Visits the position of each selected row.
    #[inline(always)]
    pub fn for_each(&self, mut visit: impl FnMut(usize)) {
        for (place, mut word) in self.words.iter().copied().enumerate() {
            while word != 0 {
                visit(64 * place + word.trailing_zeros() as usize);
                word &= word - 1;
            }
        }
    }

    /// Keeps only the selected values.
    pub fn compact<T: Pod>(&self, values: &mut Vec<T>) {
        match self.len {
            0 => values.clear(),
            len if len < values.len() => compact(values, &self.words),
            _ => {}
        }
    }

    /// The selected rows of a block.
    pub fn rows<'a>(&'a mut self, block: RowBlock<'a>) -> RowBlock<'a> {
        if self.len == 0 || self.len == block.docs.len() {
            return block.slice(0..self.len);
        }
        block.docs.clone_into(&mut self.docs);
        compact(&mut self.docs, &self.words);
        if let Some(buckets) = block.buckets {
            buckets.clone_into(&mut self.buckets);
            compact(&mut self.buckets, &self.words);
        }
        RowBlock { docs: &self.docs, buckets: block.buckets.and(Some(&self.buckets)) }
    }

    /// A block of docs that are all in a collector's only bucket.
    pub fn copy_of(&mut self, docs: &[Doc]) -> RowBlock<'_> {
        docs.clone_into(&mut self.docs);
        RowBlock { docs: &self.docs, buckets: None }
    }

    /// The rows that are not in [`NO_BUCKET`].
    pub fn rows_in_buckets<'a>(&'a mut self, block: RowBlock<'a>) -> RowBlock<'a> {
        let Some(buckets) = block.buckets else { return block };
        self.select(buckets, |bucket| bucket != NO_BUCKET);
        self.rows(block)
    }
}

/// Replaces `to` with a function of each value, in a vectorised loop. Mark it `#[inline(always)]`
/// unless it is tiny.
#[inline]
pub(super) fn map_into<T: Copy, U: Copy + Default>(
    values: &[T],
    to: &mut Vec<U>,
    map: impl Fn(T) -> U,
) {
    to.resize(values.len(), U::default());
    vectorised(
        #[inline(always)]
        move || to.iter_mut().zip(values).for_each(|(to, &value)| *to = map(value)),
    );
}

/// Changes each of `to` by the value in the same row, in a vectorised loop.
#[inline]
pub(super) fn update<T: Copy, U: Copy>(to: &mut [U], values: &[T], change: impl Fn(U, T) -> U) {
    vectorised(
        #[inline(always)]
        move || to.iter_mut().zip(values).for_each(|(to, &value)| *to = change(*to, value)),
    );
}

/// Repeats each value for the length of its run.
pub(super) fn expand_runs<T: Copy + Default>(values: &mut Vec<T>, lengths: &[u32]) {
    let runs = values.clone();
    values.resize(lengths.iter().map(|&len| len as usize).sum(), T::default());
    let mut rest = &mut values[..];
    vectorised(
        #[inline(always)]
        move || {
            for (&value, &len) in runs.iter().zip(lengths) {
                rest.split_off_mut(..len as usize).expect("there is room for all").fill(value);
            }
        },
    );
}

/// Adds `sign` to the count of each row's bucket.
pub(super) fn count_rows(counts: &mut [i64], block: RowBlock, sign: i64) {
    match block.buckets {
        None => counts[0] += sign * block.docs.len() as i64,
        Some(buckets) => count_buckets(counts, buckets, sign),
    }
}

/// Like [`count_rows`], given only the buckets.
///
/// An increment is quick unless it must wait for an earlier one of the same count. So the buckets
/// that have many of the rows are counted by vector passes.
pub(super) fn count_buckets<T>(counts: &mut [T], buckets: &[BucketOrdinal], sign: T)
where
    T: Copy + From<u32> + AddAssign + Mul<Output = T>,
{
    const MIN_ROWS: usize = 64;
    let mut buckets = Cow::Borrowed(buckets);
    while buckets.len() >= MIN_ROWS {
        let (first, last) = bounds_of(&buckets).expect("there are rows");
        if first == last {
            return counts[first as usize] += sign * (buckets.len() as u32).into();
        }
        if last - first < MAX_BUCKETS_COUNTED_BY_PASSES.min(buckets.len() as u32 / 8) {
            // Bytes beyond the rows fill the last vector, and are in no bucket.
            let mut offsets = Vec::with_capacity(buckets.len() + 64);
            map_into(&buckets, &mut offsets, move |bucket| (bucket - first) as u8);
            offsets.resize(buckets.len().next_multiple_of(64), u8::MAX);
            for (count, offset) in counts[first as usize..=last as usize].iter_mut().zip(0..) {
                *count += sign * count_where(&offsets, move |it| it == offset).into();
            }
            return;
        }
        // If some bucket has many of the rows, one of a few rows is likely to be in it.
        let sample = &buckets[..MIN_ROWS];
        let is_common =
            |&bucket: &u32| count_where(sample, move |it| it == bucket) as usize >= MIN_ROWS / 4;
        let Some(common) = sample.iter().copied().step_by(8).find(is_common) else { break };
        let mut others = RowSelection::default();
        let rows = buckets.len() - others.select(&buckets, move |bucket| bucket != common);
        counts[common as usize] += sign * (rows as u32).into();
        others.compact(buckets.to_mut());
    }
    buckets.iter().for_each(|&bucket| counts[bucket as usize] += sign);
}

/// Visits the places of the counts that are not zero, with those counts, a batch at a time.
pub(super) fn each_nonzero(
    counts: &[u32],
    mut visit: impl FnMut(&[u32], &[u32]) -> Result<()>,
) -> Result<()> {
    const BATCH: usize = 4096;
    let mut selection = RowSelection::default();
    let mut places = Vec::new();
    let mut nonzero = Vec::new();
    for (counts, first) in counts.chunks(BATCH).zip((0..).step_by(BATCH)) {
        if selection.select(counts, |count| count > 0) > 0 {
            places.clear();
            push_bits(&mut places, Doc(first), &selection.words);
            counts.clone_into(&mut nonzero);
            selection.compact(&mut nonzero);
            visit(cast_slice(&places), &nonzero)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn buckets_are_counted_however_they_are_spread(
            first in 0..100u32,
            spread in prop_oneof![1..4u32, 1..60u32, 1..900u32],
            skew in 0..4u32,
            draws in vec((any::<u32>(), 0..4u32), 0..1500),
        ) {
            let bucket = |&(any, chance): &(u32, u32)| first + if chance < skew { chance } else { any % spread };
            let buckets = Vec::from_iter(draws.iter().map(bucket));
            let mut expected = vec![5i64; 1000];
            buckets.iter().for_each(|&bucket| expected[bucket as usize] -= 1);
            let mut counts = vec![5; 1000];
            count_buckets(&mut counts, &buckets, -1);
            prop_assert_eq!(counts, expected);
        }
    }
}
