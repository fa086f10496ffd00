//! A count, and some sums, for every combination of the slots of some axes.

use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, Numbers, vectorised};

use super::Ground;
use super::axis::{Axis, Block};
use crate::deadline::Deadline;
use crate::docs::Rows;
use crate::figures::Figures;

/// A field of integers that fit 64 bits, and what is wanted of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Measure {
    pub field: FieldId,
    /// Unlike counts and sums, extremes cannot be taken back.
    pub has_extremes: bool,
}

/// The cells of some rows. The last axis varies fastest.
#[derive(Clone)]
pub(super) struct Cells {
    pub rows: Vec<u32>,
    sums: Vec<Sums>,
}

/// One measure in each cell.
#[derive(Clone)]
struct Sums {
    sums: Vec<i128>,
    nulls: Vec<u32>,
    /// Empty unless they are wanted.
    extremes: Vec<(i64, i64)>,
}

impl Cells {
    /// Counts some rows along axes, each with its number of slots.
    pub fn count(
        axes: &[(&Axis, usize)],
        measures: &[Measure],
        rows: &Rows,
        ground: Ground,
    ) -> Result<Cells> {
        let len = axes.iter().map(|&(_, slots)| slots).product();
        let sums = measures.iter().map(|measure| Sums {
            sums: vec![0; len],
            nulls: vec![0; len],
            extremes: vec![(i64::MAX, i64::MIN); if measure.has_extremes { len } else { 0 }],
        });
        let mut cells = Cells { rows: vec![0; len], sums: sums.collect() };
        cells.add::<1>(axes, measures, rows, ground.deadline)?;
        Ok(cells)
    }

    /// Adds rows if `SIGN` is 1, and takes them away if it is −1.
    pub fn add<const SIGN: i32>(
        &mut self,
        axes: &[(&Axis, usize)],
        measures: &[Measure],
        rows: &Rows,
        deadline: &Deadline,
    ) -> Result<()> {
        let (mut block, mut places) = (Block::default(), Vec::new());
        for (view, docs) in rows.parts() {
            let reader = view.part().reader();
            let open = |&(axis, slots)| (Axis::open(axis, view.part(), &reader), slots as u32);
            let readings: Vec<_> = axes.iter().map(open).collect();
            let columns: Vec<_> = measures.iter().map(|it| reader.numbers(it.field)).collect();
            docs.each_block(deadline, |docs| {
                places.clear();
                places.resize(docs.len(), 0);
                for (reading, slots) in &readings {
                    reading.read(docs, &mut block);
                    let places = places.iter_mut().zip(&block.slots);
                    vectorised(
                        #[inline(always)]
                        || places.for_each(|(place, slot)| *place = *place * slots + slot),
                    );
                }
                add_ones::<SIGN>(&mut self.rows, places.iter());
                for (sums, column) in self.sums.iter_mut().zip(&columns) {
                    sums.add::<SIGN>(column, docs, &places, &mut block.numbers);
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// The figures of one measure in one cell.
    pub fn figures(&self, measure: usize, cell: usize) -> Figures {
        let Sums { sums, nulls, extremes } = &self.sums[measure];
        let extremes = extremes.get(cell).filter(|(least, most)| least <= most);
        Figures {
            count: (self.rows[cell] - nulls[cell]).into(),
            extremes: extremes.map(|&(least, most)| (least.into(), most.into())),
            sum: sums[cell].into(),
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.rows.len() * (size_of::<u32>() + self.sums.len() * size_of::<[u32; 5]>())
    }
}

impl Sums {
    fn add<const SIGN: i32>(
        &mut self,
        column: &Numbers,
        docs: &[Doc],
        places: &[u32],
        numbers: &mut Vec<i64>,
    ) {
        column.gather(docs, numbers);
        let values = places.iter().zip(&numbers[..]);
        if column.is_full() {
            return self.add_values::<SIGN>(values);
        }
        let nulls = places.iter().zip(docs).filter(|&(_, &doc)| !column.has(doc));
        add_ones::<SIGN>(&mut self.nulls, nulls.map(|(place, _)| place));
        let values = values.zip(docs).filter(|&(_, &doc)| column.has(doc));
        self.add_values::<SIGN>(values.map(|(value, _)| value));
    }

    fn add_values<'a, const SIGN: i32>(
        &mut self,
        values: impl Iterator<Item = (&'a u32, &'a i64)> + Clone,
    ) {
        let (sums, extremes) = (&mut self.sums[..], &mut self.extremes[..]);
        for (&place, &number) in values.clone() {
            sums[place as usize] += i128::from(SIGN) * i128::from(number);
        }
        if !extremes.is_empty() {
            for (&place, &number) in values {
                let (least, most) = &mut extremes[place as usize];
                (*least, *most) = (number.min(*least), number.max(*most));
            }
        }
    }
}

fn add_ones<'a, const SIGN: i32>(counts: &mut [u32], places: impl Iterator<Item = &'a u32>) {
    for &place in places {
        counts[place as usize] = counts[place as usize].wrapping_add_signed(SIGN);
    }
}
