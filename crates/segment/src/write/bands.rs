//! Cutting an integer field into [bands](Bands), without sorting its docs.
//!
//! It is enough to sort a sample, to see where the cuts should be. Then the docs go by in order,
//! and each is added to its band's list.

use std::hint::select_unpredictable;
use std::io;

use super::Plan;
use super::ascending::Ascending;
use super::sink::Sink;
use super::window::WINDOW_DOCS;
use crate::column::Numbers;
use crate::ids::Doc;
use crate::segment::layout::BandsLayout;
use crate::terms::{Bands, ListWriter, Occurrence};

/// A segment with more docs than this is sampled.
const UNSAMPLED_DOCS: usize = 2048;
const DOCS_PER_SAMPLE: usize = 8;

/// How many docs are on their way through the search for their bands together.
pub(super) const ABREAST: usize = 16;

#[derive(Clone)]
struct Band {
    docs: Ascending,
    least: i64,
    most: i64,
}

impl<'a> Plan<'a> {
    pub(super) fn bands(self, sink: &mut Sink<'a>, columns: &[Numbers]) -> io::Result<BandsLayout> {
        let (cuts, empty) = (self.cuts(columns), Ascending::default());
        let mut bands = vec![Band { docs: empty, least: i64::MAX, most: i64::MIN }; cuts.len() + 1];
        let number = |numbers: &Numbers, doc| numbers.has(doc).then(|| numbers.narrow(doc));
        for window in self.order.windows() {
            let numbers = window.read(None, columns, number);
            let places = numbers.chunks(ABREAST).flat_map(|numbers| places(&cuts, numbers));
            for ((number, place), doc) in numbers.iter().zip(places).zip(window.first..) {
                let (Some(number), band) = (*number, &mut bands[place]) else { continue };
                (band.least, band.most) = (band.least.min(number), band.most.max(number));
                band.docs.push(doc);
            }
        }
        bands.retain(|band| band.docs.len() > 0);

        let (mut lists, mut writer, mut starts) = (sink.strings(), ListWriter::default(), vec![0]);
        for band in &bands {
            let mut batch = Vec::new();
            for doc in band.docs.iter() {
                batch.push(Occurrence { doc: Doc(doc as u32), position: 0 });
                if batch.len() == WINDOW_DOCS {
                    writer.push(&mut batch);
                }
            }
            lists.push(&writer.finish(&batch))?;
            starts.push(starts[starts.len() - 1] + band.docs.len() as i64);
        }
        Ok(BandsLayout {
            len: bands.len() as u32,
            lists: lists.finish()?,
            bounds: sink.lane(bands.iter().flat_map(|band| [band.least, band.most]))?,
            starts: sink.lane(starts.iter().copied())?,
        })
    }

    fn cuts(self, columns: &[Numbers]) -> Vec<i64> {
        let weight = if self.order.docs > UNSAMPLED_DOCS { DOCS_PER_SAMPLE } else { 1 };
        Bands::cuts(&self.sample_numbers(columns, weight), weight)
    }

    /// The numbers of about one doc in every `weight`, in ascending order.
    pub(super) fn sample_numbers(self, columns: &[Numbers], weight: usize) -> Vec<i64> {
        let mut sample = Vec::with_capacity(self.order.docs / weight);
        for (input, (numbers, part)) in columns.iter().zip(self.inputs).enumerate() {
            // One doc in each few, but not always the same one, in case the numbers repeat in step.
            let chosen = |run: u32| run + (run.wrapping_mul(0x9e37_79b1) >> 24) % weight as u32;
            let docs = (0..part.len()).step_by(weight).map(|run| Doc(chosen(run)));
            let kept = docs.filter(|&doc| self.order.map.get(input, doc).is_some());
            sample.extend(kept.filter(|&doc| numbers.has(doc)).map(|doc| numbers.narrow(doc)));
        }
        sample.sort_unstable();
        sample
    }
}

/// For each number, how many cuts are not above it. The searches go in step, so that their loads
/// overlap.
pub(super) fn places(cuts: &[i64], numbers: &[Option<i64>]) -> [usize; ABREAST] {
    let (mut places, mut left) = ([0; ABREAST], cuts.len() + 1);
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
