//! Numbers cut into slices at some edges: for ranges, and for the steps of a histogram.
//!
//! Slot `n` is for the numbers that have `n − 1` edges at or below them. To find it with no search,
//! the span of the edges is cut into equal cells, and a table has an entry for each. Where the edges
//! are at all even, no cell has more than one, and one addition does the rest.

use std::cell::OnceCell;

use snapdex_segment::vectorised;

/// How many cells there are for each edge, at least.
const CELLS_AN_EDGE: usize = 4;

/// The slices between some edges.
pub(super) struct Slices {
    /// Ascending.
    pub edges: Vec<i64>,
    table: OnceCell<Option<Table>>,
}

/// Adding a cell's bias to a number's distance from the first edge, and shifting, gives its slot: the
/// sum carries just where the cell's edge is.
struct Table {
    shift: u32,
    biases: Vec<u64>,
}

impl Slices {
    pub fn new(edges: Vec<i64>) -> Self {
        Slices { edges, table: OnceCell::new() }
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
        let Some(Table { shift, biases }) = self.table.get_or_init(|| self.table()) else {
            return slots.iter_mut().zip(numbers).for_each(|(slot, &it)| *slot = self.slot(it));
        };
        let ends = (self.edges[0], self.edges[self.edges.len() - 1]);
        vectorised(
            #[inline(always)]
            || look_up(biases, *shift, ends, numbers, slots),
        );
    }

    /// Visits each slot, with how many of `numbers` are in it. It takes a pass for each edge.
    pub fn count(&self, numbers: &[i64], each: impl FnMut(u32, u32)) {
        self.count_by(numbers.len(), |edge| count_below(numbers, edge), each);
    }

    /// The same for numbers that are less than 2^32 − 1 above `least`, and are given by that distance.
    pub fn count_near(&self, distances: &[u32], least: i64, each: impl FnMut(u32, u32)) {
        let distance = |edge: i64| edge.max(least).abs_diff(least).min(u32::MAX.into()) as u32;
        self.count_by(distances.len(), |edge| count_below(distances, distance(edge)), each);
    }

    fn count_by(&self, len: usize, below: impl Fn(i64) -> u32, mut each: impl FnMut(u32, u32)) {
        let mut counted = 0;
        for (below, slot) in self.edges.iter().map(|&edge| below(edge)).zip(1..) {
            each(slot, below - counted);
            counted = below;
        }
        each(self.edges.len() as u32 + 1, len as u32 - counted);
    }

    /// It is `None` if some cell would have several edges.
    fn table(&self) -> Option<Table> {
        let (first, span) = (*self.edges.first()?, self.edges.last()?.abs_diff(self.edges[0]));
        let shift = (span / (CELLS_AN_EDGE * self.edges.len()) as u64).max(1).ilog2();
        let bias = |cell: u64| {
            let start = first.wrapping_add_unsigned(cell << shift);
            let slot = self.slot(start);
            let next = self.edges.get(slot as usize - 1).map_or(u64::MAX, |it| it.abs_diff(start));
            let carry = (1u64 << shift).saturating_sub(next);
            ((u64::from(slot) << shift) + carry).wrapping_sub(cell << shift)
        };
        let is_even = self.edges.windows(2).all(|pair| pair[1].abs_diff(pair[0]) >> shift > 0);
        is_even.then(|| Table { shift, biases: (0..=span >> shift).map(bias).collect() })
    }
}

#[inline(always)]
fn look_up(
    biases: &[u64],
    shift: u32,
    (first, last): (i64, i64),
    numbers: &[i64],
    slots: &mut [u32],
) {
    let Some(last_cell) = biases.len().checked_sub(1) else { return };
    for (slot, &number) in slots.iter_mut().zip(numbers) {
        let distance = number.max(first).min(last).wrapping_sub(first) as u64;
        let bias = biases[((distance >> shift) as usize).min(last_cell)];
        *slot = (bias.wrapping_add(distance) >> shift) as u32 - u32::from(number < first);
    }
}

fn count_below<T: Copy + Ord>(numbers: &[T], edge: T) -> u32 {
    vectorised(
        #[inline(always)]
        || numbers.iter().map(|&number| u32::from(number < edge)).sum(),
    )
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
            prop_assert_eq!(&slots, &plain);

            let near = numbers.iter().filter(|number| (-300..300).contains(*number));
            let distances: Vec<_> = near.clone().map(|number| (number + 300) as u32).collect();
            let mut plain: Vec<_> = near.map(|&number| slices.slot(number)).collect();
            slots.clear();
            slices.count_near(&distances, -300, |slot, count| slots.extend((0..count).map(|_| slot)));
            plain.sort_unstable();
            prop_assert_eq!(slots, plain);
        }
    }
}
