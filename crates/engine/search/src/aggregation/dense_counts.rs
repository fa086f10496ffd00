//! Counting rows in an array that is indexed by their keys, when only counts are wanted.
//!
//! A row then costs one increment, and each key finds its group once, at the end of the pass. The
//! array grows to cover the keys that most rows have. The other rows, such as outliers, are left
//! for the [`GroupTable`](super::group_table::GroupTable).

use snapdex_schema::Result;
use snapdex_segment::{bounds_of, count_where};

use super::part_scan::PartScanInfo;
use super::row_block::{
    BucketOrdinal, RowSelection, count_buckets, each_nonzero, map_into, update,
};

/// Clearing this many counts and looking through them costs less than finding one row's group.
const COUNTS_PER_ROW: u64 = 8;

/// The counts of some neighbouring keys, in each of some parent buckets.
#[derive(Default)]
pub(super) struct DenseCounts {
    /// The least key, and how many keys each parent bucket has.
    first: i64,
    span: u32,
    counts: Vec<u32>,
    /// Whether the keys have turned out to be too sparse.
    is_disabled: bool,
    places: Vec<u32>,
    inside: RowSelection,
    outside: RowSelection,
    outside_buckets: Vec<BucketOrdinal>,
}

impl DenseCounts {
    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub fn is_disabled(&self) -> bool {
        self.is_disabled
    }

    /// Adds the counts of some keys in one parent bucket. Returns `false`, and adds nothing, unless
    /// the array can cover all the keys.
    pub fn add(
        &mut self,
        parent: BucketOrdinal,
        keys: &[i64],
        counts: &[u32],
        parents: usize,
        scan: &PartScanInfo,
    ) -> bool {
        if self.is_disabled || self.cover(keys, 0, parents, scan) > 0 {
            return false;
        }
        let all = &mut self.counts[parent as usize * self.span as usize..];
        keys.iter()
            .zip(counts)
            .for_each(|(&key, &count)| all[(key - self.first) as usize] += count);
        true
    }

    /// Counts the rows whose keys the array covers. Returns the parent buckets of the other rows,
    /// and leaves only their keys in `keys`.
    pub fn count<'b>(
        &'b mut self,
        keys: &mut Vec<i64>,
        buckets: Option<&'b [BucketOrdinal]>,
        parents: usize,
        scan: &PartScanInfo,
    ) -> Option<&'b [BucketOrdinal]> {
        if self.is_disabled || keys.is_empty() {
            return buckets;
        }
        let mut outside = 0;
        if !self.find_places(keys) {
            outside = self.cover(keys, keys.len() / 16, parents, scan);
            if 2 * outside > keys.len() {
                self.is_disabled = true;
                return buckets;
            }
            self.find_places(keys);
        }
        let span = self.span;
        if outside > 0 {
            self.inside.select(&self.places, move |place| place < span);
        }
        update(&mut self.places, buckets.unwrap_or_default(), move |it, parent| it + parent * span);
        if outside > 0 {
            self.inside.compact(&mut self.places);
        } else {
            self.outside.select_none();
        }
        count_buckets(&mut self.counts, &self.places, 1);
        self.outside.compact(keys);
        self.outside_buckets.clear();
        self.outside_buckets.extend_from_slice(if outside > 0 { buckets? } else { &buckets?[..0] });
        self.outside.compact(&mut self.outside_buckets);
        Some(&self.outside_buckets)
    }

    /// Finds each key's index within its parent bucket, or `span` if it is not covered. Returns
    /// whether all keys are covered.
    fn find_places(&mut self, keys: &[i64]) -> bool {
        let DenseCounts { first, span, .. } = *self;
        map_into(keys, &mut self.places, move |key| {
            (key.wrapping_sub(first) as u64).min(span.into()) as u32
        });
        count_where(&self.places, move |place| place == span) == 0
    }

    /// Tries to grow the array to cover all the keys except at most `outliers`. Selects the keys
    /// that are still outside, and returns their number.
    fn cover(
        &mut self,
        keys: &[i64],
        outliers: usize,
        parents: usize,
        scan: &PartScanInfo,
    ) -> usize {
        let is_outside = |&DenseCounts { first, span, .. }: &Self| {
            move |key: i64| key.wrapping_sub(first) as u64 >= span.into()
        };
        let outside = self.outside.select(keys, is_outside(self));
        // A doc has a key at most once in a parent bucket, so with fewer docs no count overflows.
        if outside == 0 || scan.pass_rows > u32::MAX.into() {
            return outside;
        }
        let max_len = (COUNTS_PER_ROW * scan.pass_rows).min(scan.max_direct_slots);
        self.grow(keys, outliers, parents, max_len / parents as u64);
        self.outside.select(keys, is_outside(self))
    }

    /// Grows the array to cover the keys near its current range, and further if most of the rows
    /// need that.
    fn grow(&mut self, keys: &[i64], outliers: usize, parents: usize, max_span: u64) {
        if self.is_empty() {
            self.first = keys[keys.len() / 2];
        }
        let span = u64::from(self.span);
        let Some(max_reach) = max_span.checked_sub(span + 1) else { return };
        let old_first = self.first;
        let old_last = old_first + span.saturating_sub(1) as i64;
        let within = |reach: u64| {
            let least = old_first.saturating_sub_unsigned(reach);
            let most = old_last.saturating_add_unsigned(reach);
            move |key: i64| (least <= key) & (key <= most)
        };
        // Widen the range eightfold at a time, until it covers all the keys but the outliers.
        let mut reach = (2 * span + 16).min(max_reach);
        while reach < max_reach
            && (count_where(keys, within(reach)) as usize) < keys.len() - outliers
        {
            reach = (8 * reach).min(max_reach);
        }
        let is_near = within(reach);
        let mut near = Vec::new();
        map_into(keys, &mut near, move |key| if is_near(key) { key } else { old_first });
        let (least, most) = bounds_of(&near).expect("there are keys");
        let least = least.min(old_first);
        let most = most.max(old_last);
        let needed = most.abs_diff(least) + 1;
        if needed == span || needed > max_span {
            return;
        }
        // With a margin, keys that keep rising or falling cause few copies.
        let margin = (needed / 4).min((max_span - needed) / 2);
        let first = least.saturating_sub_unsigned(if least < old_first { margin } else { 0 });
        let first = if least >= 0 { first.max(0) } else { first };
        let last = most.saturating_add_unsigned(if most > old_last { margin } else { 0 });
        let new_span = last.abs_diff(first) as usize + 1;
        let mut counts = vec![0; new_span * parents];
        for (new, old) in counts.chunks_mut(new_span).zip(self.counts.chunks(span.max(1) as usize))
        {
            new[old_first.abs_diff(first) as usize..][..old.len()].copy_from_slice(old);
        }
        self.first = first;
        self.span = new_span as u32;
        self.counts = counts;
    }

    /// Forgets the counts.
    pub fn clear(&mut self) {
        self.counts = Vec::new();
        self.span = 0;
    }

    /// Passes the keys that have rows to `take`, with their counts, in the order of their parent
    /// buckets. Then it clears the array.
    pub fn drain(
        &mut self,
        mut take: impl FnMut(BucketOrdinal, &[i64], &[u32]) -> Result<()>,
    ) -> Result<()> {
        let first = self.first;
        let mut keys = Vec::new();
        for (counts, parent) in self.counts.chunks(self.span.max(1) as usize).zip(0..) {
            each_nonzero(counts, |places, counts| {
                map_into(places, &mut keys, move |place| first + i64::from(place));
                take(parent, &keys, counts)
            })?;
        }
        self.clear();
        Ok(())
    }
}
