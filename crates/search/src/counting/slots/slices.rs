//! Numbers cut into slices at some edges: for ranges, and for the steps of a histogram.
//!
//! Slot `n` is for the numbers that have `n − 1` edges at or below them. To find it with no search,
//! the span of the edges is cut into equal cells, and a table has the slot at which each begins.
//! Where the edges are at all even, no cell has more than one, and one comparison does the rest.

use std::sync::OnceLock;

use super::vectorised;

/// How many cells there are for each edge, at least.
const CELLS_AN_EDGE: usize = 4;

/// The slices between some edges.
pub(super) struct Slices {
    /// Ascending.
    pub edges: Vec<i64>,
    table: OnceLock<Table>,
}

struct Table {
    shift: u32,
    cells: Vec<Cell>,
}

#[derive(Clone, Copy)]
struct Cell {
    /// The slot of the cell's first number, or 0 if the cell has several edges.
    slot: u32,
    /// The last number in that slot.
    last: i64,
}

impl Slices {
    pub fn new(edges: Vec<i64>) -> Self {
        Slices { edges, table: OnceLock::new() }
    }

    /// How many slots there are, counting that of NULL.
    pub fn len(&self) -> usize {
        self.edges.len() + 2
    }

    pub fn slot(&self, number: i64) -> u32 {
        self.edges.partition_point(|&edge| edge <= number) as u32 + 1
    }

    /// Replaces `slots` with those of `numbers`.
    pub fn slots(&self, numbers: &[i64], slots: &mut Vec<u32>) {
        slots.resize(numbers.len(), 0);
        let Some(&first) = self.edges.first() else { return slots.fill(1) };
        let Table { shift, cells } = self.table.get_or_init(|| self.table());
        let (shift, last_cell) = (*shift, cells.len() - 1);
        for (slot, &number) in slots.iter_mut().zip(numbers) {
            let cell = (number.max(first).wrapping_sub(first) as u64 >> shift) as usize;
            let cell = cells[cell.min(last_cell)];
            *slot = match cell.slot {
                0 => self.slot(number),
                slot => slot + u32::from(number > cell.last) - u32::from(number < first),
            };
        }
    }

    /// Visits each slot, with how many of `numbers` are in it. It takes a pass for each edge.
    pub fn count(&self, numbers: &[i64], mut each: impl FnMut(u32, u32)) {
        let mut counted = 0;
        for (&edge, slot) in self.edges.iter().zip(1..) {
            let below = vectorised(
                #[inline(always)]
                || numbers.iter().filter(|&&number| number < edge).count(),
            );
            each(slot, (below - counted) as u32);
            counted = below;
        }
        each(self.edges.len() as u32 + 1, (numbers.len() - counted) as u32);
    }

    fn table(&self) -> Table {
        let (first, span) =
            (self.edges[0], self.edges[self.edges.len() - 1].abs_diff(self.edges[0]));
        let shift = (span / (CELLS_AN_EDGE * self.edges.len()) as u64).max(1).ilog2();
        let cell = |at: u64| {
            let start = first.wrapping_add_unsigned(at << shift);
            let (slot, end) = (self.slot(start), start.saturating_add_unsigned((1 << shift) - 1));
            let last = self.edges.get(slot as usize - 1).map_or(i64::MAX, |next| next - 1);
            Cell { slot: if self.slot(end) - slot > 1 { 0 } else { slot }, last }
        };
        Table { shift, cells: (0..=span >> shift).map(cell).collect() }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    fn number() -> impl Strategy<Value = i64> {
        prop_oneof![4 => -300..300i64, 1 => Just(i64::MIN), 1 => Just(i64::MAX), 1 => any::<i64>()]
    }

    proptest! {
        #[test]
        fn the_table_and_the_passes_agree_with_a_search(
            edges in prop_oneof![btree_set(number(), 0..12), btree_set(-300..300i64, 0..30)],
            numbers in vec(number(), 0..200),
        ) {
            let (slices, mut slots) = (Slices::new(edges.into_iter().collect()), Vec::new());
            let mut plain: Vec<_> = numbers.iter().map(|&number| slices.slot(number)).collect();
            slices.slots(&numbers, &mut slots);
            prop_assert_eq!(&slots, &plain);
            slots.clear();
            slices.count(&numbers, |slot, count| slots.extend((0..count).map(|_| slot)));
            plain.sort_unstable();
            prop_assert_eq!(slots, plain);
        }
    }
}
