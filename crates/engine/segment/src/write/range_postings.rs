//! Writes the [`RangePostings`] of a numeric field, without sorting its docs.
//!
//! Sorting a sample is enough to choose the boundaries of the bands. The docs are then visited in
//! order, and each is added to its band's list.

use std::hint::select_unpredictable;
use std::io;

use snapdex_schema::FieldId;

use super::SegmentMergeInputs;
use super::delta_varint_list::DeltaVarintList;
use super::doc_window::WINDOW_DOCS;
use super::file_writer::SegmentFileWriter;
use crate::column::{NumericColumn, ZoneMapBuilder};
use crate::error::ReadError;
use crate::ids::Doc;
use crate::segment::layout::{ColumnSketchLayout, RangePostingsLayout};
use crate::terms::{ColumnSketch, PositionRuns, Posting, PostingsWriter, RangePostings};

/// A segment with more docs than this is sampled.
const UNSAMPLED_DOCS: usize = 2048;
const DOCS_PER_SAMPLE: usize = 8;

/// How many binary searches for a doc's band are interleaved.
const PARALLEL_SEARCHES: usize = 16;

/// If a column's integers span less than this, each is so common that a scan finds it about as
/// fast.
const MIN_LOOKUP_SPREAD: i64 = 64;

/// About this many docs are sampled to tell whether a column is clustered.
const CLUSTERING_SAMPLE_DOCS: usize = 1024;
/// A column is clustered if the bounds of at most this many zones contain its typical number.
const MAX_ZONES_PER_NUMBER: usize = 96;
/// A segment with fewer docs is scanned about as fast as its bands are read.
const MIN_DOCS_FOR_SKETCH: usize = 1024;

#[derive(Clone)]
struct ValueRangeDocs {
    docs: DeltaVarintList,
    least: i64,
    most: i64,
}

impl<'a> SegmentMergeInputs<'a> {
    /// Writes the field's bands, if it needs any: to look up an integer, or to find a range in a
    /// column whose zone map is of no use.
    pub(super) fn bands(
        self,
        out: &mut SegmentFileWriter<'a>,
        field: FieldId,
        columns: &[NumericColumn],
        zones: &ZoneMapBuilder,
    ) -> io::Result<Option<RangePostingsLayout>> {
        let (least, most) = zones.extremes;
        let is_integer = self.mapping.field(field).kind.is_integer();
        let needs_lookups = is_integer && least.saturating_add(MIN_LOOKUP_SPREAD) <= most;
        // A column of one bit is a bitmap already.
        let needs_sketch = least.saturating_add(1) < most
            && self.order.docs >= MIN_DOCS_FOR_SKETCH
            && columns.iter().all(NumericColumn::is_narrow)
            && !self.is_clustered(columns, zones)?;
        if !needs_lookups && !needs_sketch {
            return Ok(None);
        }

        let cuts = self.cuts(columns)?;
        let empty = DeltaVarintList::default();
        let mut bands =
            vec![ValueRangeDocs { docs: empty, least: i64::MAX, most: i64::MIN }; cuts.len() + 1];

        for window in self.order.windows() {
            let numbers = window.read(None, columns, narrow_number)?;
            let places =
                numbers.chunks(PARALLEL_SEARCHES).flat_map(|numbers| places(&cuts, numbers));
            for ((number, place), doc) in numbers.iter().zip(places).zip(window.first..) {
                let (Some(number), band) = (*number, &mut bands[place]) else { continue };
                (band.least, band.most) = (band.least.min(number), band.most.max(number));
                band.docs.push(doc);
            }
        }
        bands.retain(|band| band.docs.len() > 0);

        let mut lists = out.strings();
        let mut writer = PostingsWriter::default();
        let no_positions = PositionRuns::default();
        let mut starts = vec![0];
        for band in &bands {
            let mut batch = Vec::new();
            for doc in band.docs.iter() {
                batch.push(Posting::once(Doc(doc as u32)));
                if batch.len() == WINDOW_DOCS {
                    writer.push(&mut batch, &no_positions);
                }
            }
            writer.finish(&batch, &no_positions, |piece| lists.write(piece))?;
            lists.end_string();
            starts.push(starts[starts.len() - 1] + band.docs.len() as i64);
        }
        Ok(Some(RangePostingsLayout {
            len: bands.len() as u32,
            lists: lists.finish()?,
            sketch: needs_sketch.then(|| self.sketch(out, &bands)).transpose()?,
            bounds: out.ints(bands.iter().flat_map(|band| [band.least, band.most]))?,
            starts: out.ints(starts.iter().copied())?,
        }))
    }

    fn is_clustered(
        self,
        columns: &[NumericColumn],
        zones: &ZoneMapBuilder,
    ) -> Result<bool, ReadError> {
        let sample =
            self.sample_numbers(columns, self.order.docs.div_ceil(CLUSTERING_SAMPLE_DOCS))?;
        let zones = zones.blocks.as_chunks().0;
        // A zone with only one number is never in doubt.
        let mixed_zones = zones.iter().filter(|[least, most]| least < most);
        let numbers_held = mixed_zones.map(|[least, most]| {
            sample.partition_point(|it| it <= most) - sample.partition_point(|it| it < least)
        });
        Ok(numbers_held.sum::<usize>() <= sample.len() * MAX_ZONES_PER_NUMBER.min(zones.len() / 2))
    }

    /// Groups the bands into bins of about equal size, and writes each doc's bin as bit slices.
    fn sketch(
        self,
        out: &mut SegmentFileWriter,
        bands: &[ValueRangeDocs],
    ) -> io::Result<ColumnSketchLayout> {
        let total: usize = bands.iter().map(|band| band.docs.len()).sum();
        // A NULL stays in the first bin, and a reader takes it out again.
        let mut bins = vec![0; 8 * ColumnSketch::slice_bytes(self.order.docs)];
        let mut first_bands = Vec::new();
        let mut docs_before = 0;
        let mut last_quantile = None;
        for (number, band) in (0..).zip(bands) {
            // Going by the middle of a band gives a common value a bin to itself.
            let quantile = (docs_before + band.docs.len() / 2) * ColumnSketch::MAX_BINS / total;
            if last_quantile.replace(quantile) != Some(quantile) {
                first_bands.push(number);
            }
            band.docs.iter().for_each(|doc| bins[doc] = (first_bands.len() - 1) as u8);
            docs_before += band.docs.len();
        }
        let bin_count = first_bands.len();
        first_bands.push(bands.len() as i64);
        let first_bands = out.ints(first_bands.into_iter())?;
        let start = out.file.position();
        for bit in 0..ColumnSketch::slice_count(bin_count) {
            out.file.write(&Vec::from_iter(
                bins.as_chunks().0.iter().map(|&it| bit_of_each(it, bit)),
            ))?;
        }
        Ok(ColumnSketchLayout { bins: bin_count as u32, first_bands, start })
    }

    fn cuts(self, columns: &[NumericColumn]) -> Result<Vec<i64>, ReadError> {
        let weight = if self.order.docs > UNSAMPLED_DOCS { DOCS_PER_SAMPLE } else { 1 };
        Ok(RangePostings::cuts(&self.sample_numbers(columns, weight)?, weight, self.order.docs))
    }

    /// The numbers of about one doc in every `weight`, in ascending order.
    fn sample_numbers(
        self,
        columns: &[NumericColumn],
        weight: usize,
    ) -> Result<Vec<i64>, ReadError> {
        let mut sample = Vec::with_capacity(self.order.docs / weight);
        for (input, (numbers, map)) in columns.iter().zip(&self.order.map.0).enumerate() {
            // One doc in each few, but not always the same one, in case the numbers repeat in step.
            let chosen = |run: u32| run + (run.wrapping_mul(0x9e37_79b1) >> 24) % weight as u32;
            let docs = (0..map.len() as u32).step_by(weight).map(|run| Doc(chosen(run)));
            let kept = docs.filter(|&doc| self.order.map.get(input, doc).is_some());
            for doc in kept {
                sample.extend(narrow_number(numbers, doc)?);
            }
        }
        sample.sort_unstable();
        Ok(sample)
    }
}

#[inline]
fn narrow_number(numbers: &NumericColumn, doc: Doc) -> Result<Option<i64>, ReadError> {
    numbers.has(doc)?.then(|| numbers.narrow(doc)).transpose()
}

/// For each number, how many cuts are not above it. The searches go in step, so that their loads
/// overlap.
fn places(cuts: &[i64], numbers: &[Option<i64>]) -> [usize; PARALLEL_SEARCHES] {
    let (mut places, mut left) = ([0; PARALLEL_SEARCHES], cuts.len() + 1);
    while left > 1 {
        let half = left / 2;
        for (place, number) in places.iter_mut().zip(numbers) {
            let number = number.unwrap_or(0);
            *place = select_unpredictable(cuts[*place + half - 1] <= number, *place + half, *place);
        }
        left -= half;
    }
    places
}

/// One bit of each of eight bytes, as a byte.
#[inline]
fn bit_of_each(bytes: [u8; 8], bit: usize) -> u8 {
    let bits = u64::from_le_bytes(bytes) >> bit & 0x0101_0101_0101_0101;
    // The multiplication moves the bit of byte `n` to bit `56 + n`, and nothing else up there.
    (bits.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}
