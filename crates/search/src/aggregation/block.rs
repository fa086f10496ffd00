//! The rows that flow from one collector to the next, and the loops that every collector needs.

use std::ops::{AddAssign, Mul, Range};

use bytemuck::cast_slice;
use snapdex_segment::{Doc, push_bits, vectorised};

/// A bucket's place among those of one collector. They are numbered from 0, without gaps.
pub(super) type BucketOrdinal = u32;

/// Stands in for the ordinal of a row that is in no bucket.
pub(super) const NO_BUCKET: BucketOrdinal = u32::MAX;

/// Up to this many buckets, a vector pass for each bucket is quicker than a step for each row.
pub(super) const FEW_BUCKETS: usize = 8;
/// This many neighbours are handled together if they are in one bucket, as sorted rows often are.
pub(super) const RUN_ROWS: usize = 16;

/// Some docs of one part, in ascending order. A doc is repeated if it is in several buckets.
#[derive(Clone, Copy)]
pub(super) struct Block<'a> {
    pub docs: &'a [Doc],
    /// Each doc's bucket. When a collector is given it, it is `None` if that has just one.
    pub buckets: Option<&'a [BucketOrdinal]>,
}

impl<'a> Block<'a> {
    #[inline]
    pub fn bucket(&self, row: usize) -> BucketOrdinal {
        self.buckets.map_or(0, |buckets| buckets[row])
    }

    /// The same rows, at most `rows` at a time.
    pub fn chunks(self, rows: usize) -> impl Iterator<Item = Block<'a>> {
        let end = move |start: usize| self.docs.len().min(start.saturating_add(rows));
        (0..self.docs.len()).step_by(rows).map(move |start| self.slice(start..end(start)))
    }

    /// The same rows in pieces, each with the sum of its rows' `weights`. That sum is at most
    /// `max_weight`, unless the piece is a single row.
    pub fn chunks_by_weight(
        self,
        weights: &[u32],
        max_weight: usize,
    ) -> impl Iterator<Item = (Block<'a>, usize)> {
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

    fn slice(self, rows: Range<usize>) -> Block<'a> {
        Block { docs: &self.docs[rows.clone()], buckets: self.buckets.map(|it| &it[rows]) }
    }
}

/// A selection vector: the positions of some of a block's rows, and room for a copy of those rows.
#[derive(Default)]
pub(super) struct Selection {
    /// They are typed as docs only because [`push_bits`] makes them.
    positions: Vec<Doc>,
    mask: Vec<u64>,
    docs: Vec<Doc>,
    buckets: Vec<BucketOrdinal>,
}

impl Selection {
    /// Selects the positions of the values that pass a test, with no branch on the outcome.
    #[inline]
    pub fn select<T: Copy>(&mut self, values: &[T], test: impl Fn(T) -> bool) {
        self.mask.clear();
        self.mask.resize(values.len().div_ceil(64), 0);
        vectorised(
            #[inline(always)]
            || {
                for (word, values) in self.mask.iter_mut().zip(values.chunks(64)) {
                    let mut bits = 0;
                    for (bit, &value) in values.iter().enumerate() {
                        bits |= u64::from(test(value)) << bit;
                    }
                    *word = bits;
                }
            },
        );
        self.positions.clear();
        push_bits(&mut self.positions, Doc(0), &self.mask);
    }

    pub fn positions(&self) -> &[u32] {
        cast_slice(&self.positions)
    }

    /// Keeps only the selected values.
    pub fn compact<T: Copy>(&self, values: &mut Vec<T>) {
        if self.positions.len() < values.len() {
            let all = &mut values[..];
            for (to, from) in self.positions.iter().enumerate() {
                all[to] = all[from.index()];
            }
            values.truncate(self.positions.len());
        }
    }

    /// The selected rows of a block.
    pub fn rows<'a>(&'a mut self, block: Block<'a>) -> Block<'a> {
        if self.positions.len() == block.docs.len() {
            return block;
        }
        gather(block.docs, cast_slice(&self.positions), &mut self.docs);
        if let Some(buckets) = block.buckets {
            gather(buckets, cast_slice(&self.positions), &mut self.buckets);
        }
        Block { docs: &self.docs, buckets: block.buckets.and(Some(&self.buckets)) }
    }

    /// A block of docs that are all in a collector's only bucket.
    pub fn copy_of(&mut self, docs: &[Doc]) -> Block<'_> {
        docs.clone_into(&mut self.docs);
        Block { docs: &self.docs, buckets: None }
    }

    /// The rows that are not in [`NO_BUCKET`].
    pub fn rows_in_buckets<'a>(&'a mut self, block: Block<'a>) -> Block<'a> {
        let Some(buckets) = block.buckets else { return block };
        self.select(buckets, |bucket| bucket != NO_BUCKET);
        self.rows(block)
    }
}

/// Replaces `to` with the table's entry for each index. The last entry stands for all later ones.
#[inline]
pub(super) fn gather<T: Copy>(table: &[T], indexes: &[u32], to: &mut Vec<T>) {
    let Some(&filler) = table.first() else { return to.clear() };
    to.resize(indexes.len(), filler);
    if let Some(only) = only_value(indexes) {
        return to.fill(table[(only as usize).min(table.len() - 1)]);
    }
    vectorised(
        #[inline(always)]
        || gather_into(table, indexes, to),
    );
}

/// As a function of its own, this tells the compiler that the slices do not overlap.
#[inline(always)]
fn gather_into<T: Copy>(table: &[T], indexes: &[u32], to: &mut [T]) {
    let Some(last) = table.len().checked_sub(1) else { return };
    for (value, &index) in to.iter_mut().zip(indexes) {
        *value = table[(index as usize).min(last)];
    }
}

/// How many values pass a test.
#[inline]
pub(super) fn count_where<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> u32 {
    vectorised(
        #[inline(always)]
        || values.iter().map(|&value| u32::from(test(value))).sum(),
    )
}

/// Adds `sign` to the count of each row's bucket.
pub(super) fn count_rows<T>(counts: &mut [T], block: Block, sign: T)
where
    T: Copy + From<u32> + AddAssign + Mul<Output = T>,
{
    let Some(buckets) = block.buckets else {
        return counts[0] += sign * (block.docs.len() as u32).into();
    };
    if counts.len() <= FEW_BUCKETS && buckets.len() >= 4 * RUN_ROWS {
        for (count, bucket) in counts.iter_mut().zip(0..) {
            *count += sign * count_where(buckets, |it| it == bucket).into();
        }
        return;
    }
    let (runs, rest) = buckets.as_chunks::<RUN_ROWS>();
    for run in runs {
        if is_one_bucket(run) {
            counts[run[0] as usize] += sign * (RUN_ROWS as u32).into();
        } else {
            run.iter().for_each(|&bucket| counts[bucket as usize] += sign);
        }
    }
    rest.iter().for_each(|&bucket| counts[bucket as usize] += sign);
}

/// The runs of equal neighbours in a block, as rows that are sorted by their keys have.
#[derive(Default)]
pub(super) struct Runs {
    changes: Vec<bool>,
    starts: Selection,
}

impl Runs {
    /// Finds the runs of rows with the same value and the same parent, if they are long.
    pub fn find<T: Copy + Eq>(&mut self, values: &[T], parents: Option<&[BucketOrdinal]>) -> bool {
        // A few neighbours show most blocks to have no runs, at no cost.
        let is_in_run =
            |row: usize| values[row] == values[row + 1] && values[row] == values[row + 2];
        let len = values.len();
        if len < 4 * RUN_ROWS || ![0, len / 3, len / 2].into_iter().all(is_in_run) {
            return false;
        }
        self.changes.resize(len, true);
        vectorised(
            #[inline(always)]
            || {
                let rows = self.changes[1..].iter_mut().zip(values.iter().zip(&values[1..]));
                rows.for_each(|(change, (before, value))| *change = before != value);
                if let Some(parents) = parents {
                    let rows = self.changes[1..].iter_mut().zip(parents.iter().zip(&parents[1..]));
                    rows.for_each(|(change, (before, parent))| *change |= before != parent);
                }
            },
        );
        self.starts.select(&self.changes, |change| change);
        self.starts.positions().len() <= len / RUN_ROWS
    }

    /// The rows of each run.
    pub fn iter(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = self.starts.positions().iter().map(|&start| start as usize);
        starts
            .clone()
            .zip(starts.skip(1).chain([self.changes.len()]))
            .map(|(start, end)| start..end)
    }
}

/// The value that all of many rows have, if they have but one.
#[inline]
pub(super) fn only_value<T: Copy + Eq>(values: &[T]) -> Option<T> {
    let first =
        *values.first().filter(|&it| values.len() > RUN_ROWS && values.last() == Some(it))?;
    (count_where(values, |value| value != first) == 0).then_some(first)
}

#[inline(always)]
pub(super) fn is_one_bucket(run: &[BucketOrdinal; RUN_ROWS]) -> bool {
    run.iter().fold(0, |differences, &bucket| differences | bucket ^ run[0]) == 0
}
