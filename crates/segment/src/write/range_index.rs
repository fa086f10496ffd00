//! Writing a numeric column's [coarse zone map and sketch](crate::RangeIndex).

use std::io;

use super::Plan;
use super::bands::{ABREAST, places};
use super::sink::Sink;
use crate::column::{COARSE_ZONE_DOCS, Numbers, Sketch};
use crate::segment::layout::{RangeIndexLayout, SketchLayout};

/// The bins are chosen from about this many values.
const SAMPLE_DOCS: usize = 4096;

/// A column is clustered if a cut between two bins crosses at most this many zones on average.
const MAX_ZONES_PER_CUT: usize = 2;

impl<'a> Plan<'a> {
    /// `zone_bounds` has the least and the greatest number of each fine zone in turn.
    pub(super) fn range_index(
        self,
        sink: &mut Sink<'a>,
        columns: &[Numbers],
        zone_bounds: &[i64],
    ) -> io::Result<RangeIndexLayout> {
        let widest = |all: [i64; 2], zone: &[i64; 2]| [all[0].min(zone[0]), all[1].max(zone[1])];
        let combine = |zones: &[[i64; 2]]| zones.iter().fold([i64::MAX, i64::MIN], widest);
        let fine_zones = zone_bounds.as_chunks().0;
        let zones_per_coarse_zone = COARSE_ZONE_DOCS / Numbers::ZONE_DOCS as usize;
        let zones = Vec::from_iter(fine_zones.chunks(zones_per_coarse_zone).map(combine));

        // A column of one bit is a bitmap already.
        let [least, greatest] = combine(&zones);
        let may_pay = least.saturating_add(1) < greatest && zones.len() > MAX_ZONES_PER_CUT;
        let mut sketch = None;
        if may_pay && columns.iter().all(Numbers::is_narrow) {
            let cuts = cuts(&self.sample_numbers(columns, self.order.docs.div_ceil(SAMPLE_DOCS)));
            let bin = |number: i64| cuts.partition_point(|&cut| cut <= number);
            let crossings = zones.iter().map(|&[from, to]| bin(to).saturating_sub(bin(from)));
            if crossings.sum::<usize>() > MAX_ZONES_PER_CUT * cuts.len() {
                sketch = Some(self.sketch(sink, columns, &cuts)?);
            }
        }
        Ok(RangeIndexLayout { zones: sink.lane(zones.as_flattened().iter().copied())?, sketch })
    }

    fn sketch(
        self,
        sink: &mut Sink,
        columns: &[Numbers],
        cuts: &[i64],
    ) -> io::Result<SketchLayout> {
        assert!(cuts.len() < Sketch::MAX_BINS);
        let mut bounds = vec![[i64::MAX, i64::MIN]; cuts.len() + 1];
        let mut bins = Vec::with_capacity(self.order.docs + 8);
        let number = |numbers: &Numbers, doc| numbers.has(doc).then(|| numbers.narrow(doc));
        for window in self.order.windows() {
            let numbers = window.read(None, columns, number);
            let places = numbers.chunks(ABREAST).flat_map(|numbers| places(cuts, numbers));
            for (number, bin) in numbers.iter().zip(places) {
                // A NULL may be in any bin, because a filter rules NULLs out first.
                bins.push(bin as u8);
                if let Some(number) = *number {
                    bounds[bin] = [bounds[bin][0].min(number), bounds[bin][1].max(number)];
                }
            }
        }

        // Leaving the empty bins out often saves a slice.
        let is_used = |[least, greatest]: &[i64; 2]| least <= greatest;
        let new_number = |bin| bounds[..bin].iter().filter(|it| is_used(it)).count() as u8;
        let new_numbers = Vec::from_iter((0..bounds.len()).map(new_number));
        bins.iter_mut().for_each(|bin| *bin = new_numbers[usize::from(*bin)]);
        bins.resize(bins.len().next_multiple_of(8), 0);
        bounds.retain(is_used);

        let bounds_lane = sink.lane(bounds.as_flattened().iter().copied())?;
        let start = sink.position();
        for bit in 0..Sketch::slice_count(bounds.len()) {
            let mut slice =
                Vec::from_iter(bins.as_chunks().0.iter().map(|&it| bit_of_each(it, bit)));
            slice.resize(Sketch::slice_bytes(self.order.docs), 0);
            sink.write(&slice)?;
        }
        Ok(SketchLayout { bins: bounds.len() as u32, bounds: bounds_lane, start })
    }
}

/// The numbers at which the bins begin, after the first, given a sorted sample.
fn cuts(sample: &[i64]) -> Vec<i64> {
    let distinct = sample.chunk_by(|a, b| a == b).map(|run| run[0]);
    let mut cuts = Vec::new();
    if distinct.clone().count() < Sketch::MAX_BINS / 2 {
        // Values that the sample missed must not spoil the bins of those that it has.
        cuts.extend(distinct.flat_map(|number| [number, number.saturating_add(1)]));
    } else {
        let quantile = |nth: usize| sample[nth * sample.len() / Sketch::MAX_BINS];
        // A value that is at two quantiles is common, and gets a bin to itself.
        let is_repeat = |nth| nth > 1 && quantile(nth - 1) == quantile(nth);
        let cut = |nth| quantile(nth).saturating_add(is_repeat(nth).into());
        cuts.extend((1..Sketch::MAX_BINS).map(cut));
    }
    cuts.dedup();
    cuts
}

/// One bit of each of eight bytes, as a byte.
#[inline]
fn bit_of_each(bytes: [u8; 8], bit: usize) -> u8 {
    let bits = u64::from_le_bytes(bytes) >> bit & 0x0101_0101_0101_0101;
    // The multiplication moves the bit of byte `n` to bit `56 + n`, and nothing else up there.
    (bits.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}
