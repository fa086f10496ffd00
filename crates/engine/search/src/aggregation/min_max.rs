//! The minimum or the maximum in each of many buckets.
//!
//! Rows can be subtracted from a count or a sum, but not from a minimum or a maximum. So each
//! extreme is stored with the number of rows that have it. If the last of those rows is removed,
//! the extreme is unknown, and the aggregation is collected again.
//!
//! Once a few blocks have been seen, a row seldom reaches its bucket's extreme. So the work is
//! mostly to rule rows out: by their zones before they are read, and by a comparison afterwards.

use serde::{Deserialize, Serialize};
use snapdex_schema::Result;
use snapdex_segment::{NumericColumn, bounds_of, count_where, look_up, prefetch_each};

use super::column_readers::{BlockNumericValues, ZoneMapBounds};
use super::part_scan::{PartScanInfo, ScanPurpose};
use super::row_block::{BucketOrdinal, RowBlock, RowSelection, map_into, update};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};

/// A block's rows are compared with one threshold if they are in no more than this many buckets.
const MAX_BUCKETS_PER_THRESHOLD: usize = 256;

pub(super) struct MinMaxByBucket {
    /// Numbers are XORed with this. It is all ones for a minimum, which turns the minimum into a
    /// maximum.
    flip: i64,
    narrow: Vec<ExtremeWithRowCount<i64>>,
    /// The extremes of the numbers that do not fit 64 bits. This is nearly always empty.
    wide: Vec<ExtremeWithRowCount<i128>>,
    /// The [abbreviated](abbreviate) form of each of `narrow`, which is quicker to look up.
    floors: Vec<u32>,
    flags: Vec<u32>,
    selection: RowSelection,
}

/// The greatest of some numbers, and how many rows have it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct ExtremeWithRowCount<T> {
    number: T,
    rows: i64,
}

impl MinMaxByBucket {
    pub fn greatest() -> Self {
        MinMaxByBucket {
            flip: 0,
            narrow: Vec::new(),
            wide: Vec::new(),
            floors: Vec::new(),
            flags: Vec::new(),
            selection: RowSelection::default(),
        }
    }

    pub fn least() -> Self {
        MinMaxByBucket { flip: !0, ..MinMaxByBucket::greatest() }
    }

    /// Makes room for `len` buckets.
    pub fn resize(&mut self, len: usize) {
        self.narrow.resize(len, ExtremeWithRowCount { number: i64::MIN, rows: 0 });
        let new = self.narrow.iter().skip(self.floors.len());
        self.floors.extend(new.map(|extreme| abbreviate(extreme.number)));
    }

    /// The value that a flipped number must reach to affect any bucket from `first` to `last`. It
    /// is `None` if there are too many buckets to check, or if one of them is still empty.
    pub fn threshold(&self, (first, last): (usize, usize), scan: &PartScanInfo) -> Option<i64> {
        let extremes =
            self.narrow.get(first..=last).filter(|it| it.len() <= MAX_BUCKETS_PER_THRESHOLD)?;
        let lowest = extremes.iter().map(|it| it.number).min().filter(|&it| it > i64::MIN)?;
        // Ties are counted only for the sake of corrections.
        Some(lowest.saturating_add((scan.purpose == ScanPurpose::Reply).into()))
    }

    /// The rows whose zones reach a [`threshold`](Self::threshold).
    pub fn competitive_rows<'a>(
        &mut self,
        block: RowBlock<'a>,
        threshold: i64,
        zones: &ZoneMapBounds,
        selection: &'a mut RowSelection,
    ) -> RowBlock<'a> {
        let flip = self.flip;
        let bounds = if flip == 0 { &zones.greatest } else { &zones.least };
        let reaches = move |bound: i64| bound ^ flip >= threshold;
        match count_where(bounds, reaches) as usize {
            0 => return block.slice(0..0),
            count if 2 * count > bounds.len() => return block,
            _ => {}
        }
        let zone_flags = Vec::from_iter(bounds.iter().map(|&bound| u32::from(reaches(bound))));
        let first_zone = zones.zones[0];
        let mut places = Vec::new();
        map_into(block.docs, &mut places, move |doc| doc.0 / NumericColumn::ZONE_DOCS - first_zone);
        look_up(&zone_flags, &places, &mut self.flags);
        selection.select(&self.flags, |flag| flag != 0);
        selection.rows(block)
    }

    /// Offers each row's number to its bucket.
    pub fn add(&mut self, block: RowBlock, values: &BlockNumericValues, scan: &PartScanInfo) {
        let numbers = &values.narrow[..];
        let flip = self.flip;
        if !values.wide.is_empty() {
            self.wide.resize(self.narrow.len(), ExtremeWithRowCount { number: i128::MIN, rows: 0 });
            for (row, number) in values.iter().enumerate() {
                let bucket = block.bucket(row) as usize;
                match i64::try_from(number) {
                    Ok(number) => self.narrow[bucket].offer(number ^ flip, scan.sign),
                    Err(_) => self.wide[bucket].offer(number ^ i128::from(flip), scan.sign),
                }
            }
            return;
        }
        let (first, last) = block.bucket_bounds();
        let Some(buckets) = block.buckets.filter(|_| first < last) else {
            let Some((least, most)) = bounds_of(numbers) else { return };
            let best = if flip == 0 { most } else { least };
            if best ^ flip >= self.narrow[first].number {
                let rows = count_where(numbers, move |number| number == best);
                self.narrow[first].offer(best ^ flip, scan.sign * i64::from(rows));
            }
            return;
        };
        // A floor may lag behind its extreme, which only lets more rows through.
        prefetch_each(&self.floors, buckets.iter().map(|&bucket| bucket as usize));
        look_up(&self.floors, buckets, &mut self.flags);
        update(&mut self.flags, numbers, move |floor, it| (abbreviate(it ^ flip) >= floor).into());
        self.selection.select(&self.flags, |flag| flag != 0);
        let extremes = &mut self.narrow[..];
        self.selection.for_each(|row| {
            let bucket = buckets[row] as usize;
            extremes[bucket].offer(numbers[row] ^ flip, scan.sign);
            self.floors[bucket] = abbreviate(extremes[bucket].number);
        });
    }

    /// It is `None` if the extreme is not known, and `Some(None)` if the bucket has no numbers.
    #[inline]
    pub fn get(&self, bucket: usize) -> Option<Option<i128>> {
        // If the removed extreme was the least value of its type, the bucket had no other numbers,
        // so it is now empty.
        let narrow = self.narrow.get(bucket).filter(|it| it.rows > 0 || it.number > i64::MIN);
        let narrow = narrow.map(|it| (i128::from(it.number), it.rows));
        let wide = self.wide.get(bucket).filter(|it| it.rows > 0 || it.number > i128::MIN);
        match narrow.max(wide.map(|it| (it.number, it.rows))) {
            None => Some(None),
            Some((number, rows)) => (rows > 0).then_some(Some(number ^ i128::from(self.flip))),
        }
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.narrow[..]) + size_of_val(&self.wide[..]) + size_of_val(&self.floors[..])
    }

    /// Saves some buckets, in ascending order, which will be numbered from 0 when they are loaded.
    pub fn save(&self, buckets: &[BucketOrdinal], state: &mut CollectorStateWriter) {
        state.put_selected(&self.narrow, buckets);
        state.put_selected(&self.wide, buckets);
    }

    pub fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        state.take_into(&mut self.narrow)?;
        state.take_into(&mut self.wide)
    }
}

/// Thirty-two bits that order as the numbers do, except for ties.
#[inline(always)]
fn abbreviate(number: i64) -> u32 {
    let bits = (number as f32).to_bits();
    if number < 0 { !bits } else { bits | 1 << 31 }
}

impl<T: Copy + Ord> ExtremeWithRowCount<T> {
    /// Adds `rows` rows with this number, or removes them if `rows` is negative. All additions must
    /// come before any removal.
    #[inline(always)]
    fn offer(&mut self, number: T, rows: i64) {
        self.rows =
            self.rows * i64::from(number <= self.number) + rows * i64::from(number >= self.number);
        self.number = self.number.max(number);
    }
}
