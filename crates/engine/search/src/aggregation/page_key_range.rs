//! The range of keys that can still be on a page of groups. Rows outside it are dropped early.

use snapdex_query::Nulls;
use snapdex_schema::Result;

use super::key_source::{GroupKeySource, KeyEncoder};
use super::part_scan::PartScanInfo;
use super::row_block::{BucketOrdinal, RowBlock, RowSelection, count_rows};
use crate::ordered_key::{DecodedValue, OrderedKey};

/// Looking for a bound among a part's terms costs about as much as grouping this many rows.
const ROWS_PER_BOUND: u64 = 64;
const EVERYTHING: ValueBounds = (i64::MIN, i64::MAX);

/// The least and the greatest of a part's ordinals, or of some keys, that may be inside a window.
type ValueBounds = (i64, i64);

/// A window for each parent bucket of a page. There are none if all groups are wanted.
#[derive(Default)]
pub(super) struct PageKeyRanges {
    pub list: Vec<PageKeyRange>,
    /// For each, the rows that are no longer in any table, inside the window or not.
    pub totals: Vec<i64>,
}

/// The ordered keys that can still be on a page.
pub(super) struct PageKeyRange {
    pub after: Option<OrderedKey>,
    /// It is `None` until some group has been pushed off the page.
    pub last: Option<OrderedKey>,
    /// The most groups on the page.
    pub limit: usize,
}

/// The first values of some ordered keys.
pub(super) struct KeyPrefix {
    pub ordered_key: OrderedKey,
    /// The bucket that the whole aggregation is in.
    pub parent: BucketOrdinal,
}

/// Drops rows by one value of their ordered keys, before they are grouped. It may keep some that
/// are outside their windows, but never drops one that is inside.
#[derive(Default)]
pub(super) struct PageKeyRangeFilter {
    /// The [`PartScanInfo::id`] that the bounds are for.
    scan: Option<usize>,
    /// For each bucket that the rows come in.
    bounds: Vec<ValueBounds>,
    is_useful: bool,
    flags: Vec<u32>,
    selection: RowSelection,
}

impl PageKeyRange {
    /// Whether no ordered key that starts with `prefix` is inside.
    pub fn excludes(&self, prefix: &OrderedKey) -> bool {
        let is_before =
            |after: &OrderedKey| prefix < after && !after.bytes().starts_with(prefix.bytes());
        self.last.as_ref().is_some_and(|last| prefix > last)
            || self.after.as_ref().is_some_and(is_before)
    }

    pub fn holds(&self, ordered_key: &OrderedKey) -> bool {
        Some(ordered_key) > self.after.as_ref()
            && self.last.as_ref().is_none_or(|last| ordered_key <= last)
    }

    /// The bounds of the value that follows `prefix`. An end of the window limits that value only
    /// if the end starts with `prefix`.
    fn bounds_after(
        &self,
        prefix: &[u8],
        source: &GroupKeySource,
        scan: &PartScanInfo,
    ) -> Result<ValueBounds> {
        let value_of = |end: &Option<OrderedKey>| {
            OrderedKey::from_bytes(end.as_ref()?.bytes().strip_prefix(prefix)?).values().next()
        };
        let ends = [&self.after, &self.last].map(value_of);
        if let ([Some(DecodedValue::Null), _], Some(Nulls::Last))
        | ([_, Some(DecodedValue::Null)], Some(Nulls::First)) = (&ends, source.nulls)
        {
            // Only NULLs are inside, and they are never dropped here.
            return Ok((i64::MAX, i64::MIN));
        }
        let [after, last] = ends.map(|end| match (end, &source.keys) {
            (Some(DecodedValue::Text(text)), KeyEncoder::Terms(_)) => {
                let terms = scan.reader.terms(source.values.field);
                terms.count_before(text.as_bytes()).map(|count| count.map(i64::from))
            }
            (Some(DecodedValue::Number(number)), KeyEncoder::Numbers(keys))
                if keys.keys_equal_values() =>
            {
                Ok(Some(number.clamp(i64::MIN.into(), i64::MAX.into()) as i64))
            }
            _ => Ok(None),
        });
        let [least, most] = if source.descending { [last, after] } else { [after, last] };
        Ok((least?.unwrap_or(i64::MIN), most?.unwrap_or(i64::MAX)))
    }
}

impl PageKeyRangeFilter {
    /// Computes the bounds for the rows' buckets, which are the `outer` prefixes if there are any.
    pub fn prepare(
        &mut self,
        source: &GroupKeySource,
        outer: Option<&[KeyPrefix]>,
        windows: &PageKeyRanges,
        scan: &PartScanInfo,
    ) -> Result<()> {
        if self.scan.replace(scan.id) != Some(scan.id) {
            self.bounds.clear();
            self.is_useful = false;
        }
        if windows.list.is_empty()
            || scan.part_rows < ROWS_PER_BOUND * (windows.list.len() as u64 - 1)
        {
            return Ok(());
        }
        for bucket in self.bounds.len()..outer.map_or(windows.list.len(), <[_]>::len) {
            let bounds = match outer.map(|outer| &outer[bucket]) {
                Some(it) => windows.list[it.parent as usize].bounds_after(
                    it.ordered_key.bytes(),
                    source,
                    scan,
                ),
                None => windows.list[bucket].bounds_after(&[], source, scan),
            }?;
            self.is_useful |= bounds != EVERYTHING;
            self.bounds.push(bounds);
        }
        Ok(())
    }

    /// Returns the rows whose values may be inside their windows, and leaves only their values in
    /// `values`. `rank` returns the number to compare with the bounds, and whether the value can be
    /// compared at all. Dropped rows are added to `totals`.
    #[inline]
    pub fn apply<'b, T: bytemuck::Pod>(
        &'b mut self,
        block: RowBlock<'b>,
        values: &mut Vec<T>,
        rank: impl Fn(T) -> (i64, bool),
        totals: Option<&mut [i64]>,
        scan: &PartScanInfo,
    ) -> RowBlock<'b> {
        if !self.is_useful {
            return block;
        }
        let is_inside = move |value: T, (least, most): ValueBounds| {
            let (rank, is_ranked) = rank(value);
            !is_ranked | (least <= rank) & (rank <= most)
        };
        let (first, last) = block.bucket_bounds();
        if let Some(buckets) = block.buckets.filter(|_| first < last) {
            self.flags.resize(values.len(), 0);
            for ((flag, &value), &bucket) in self.flags.iter_mut().zip(&*values).zip(buckets) {
                *flag = is_inside(value, self.bounds[bucket as usize]).into();
            }
            self.selection.select(&self.flags, |flag| flag != 0);
        } else {
            let bounds = self.bounds[first];
            self.selection.select(values, move |value| is_inside(value, bounds));
        }
        self.selection.compact(values);
        let kept = self.selection.rows(block);
        if let Some(totals) = totals {
            count_rows(totals, block, scan.sign);
            count_rows(totals, kept, -scan.sign);
        }
        kept
    }
}
