//! Secondary indexes: twelve bytes an entry, whatever the column's type.
//!
//! An entry pairs a slot with a 64-bit *digest* of a value that some version in it has had. Digests
//! of numbers and instants keep their order; those of text are hashes, and serve equality alone.
//! An entry is thus only a hint, which holds for every snapshot. The reader checks it against the
//! version that it sees.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::{Bound, RangeInclusive};

use crate::row::Slot;
use crate::{ColumnType, Datum, Row};

/// A digest, in halves so that the entry needs no padding, and a slot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry([u32; 2], pub Slot);

/// The index on one column.
pub(crate) struct Secondary {
    pub column: usize,
    entries: BTreeSet<Entry>,
}

impl Entry {
    fn new(digest: u64, slot: Slot) -> Entry {
        Entry([(digest >> 32) as u32, digest as u32], slot)
    }

    /// The entry for `row`. NULL has none.
    pub fn of(row: &Row, column: usize, slot: Slot) -> Option<Entry> {
        digest(&row.get(column)).map(|digest| Entry::new(digest, slot))
    }

    /// The entries of all values from `low` to `high`, if digests can tell which those are.
    pub fn between(
        kind: ColumnType,
        low: Option<&Datum>,
        high: Option<&Datum>,
    ) -> Option<RangeInclusive<Entry>> {
        let ordered = !matches!(kind, ColumnType::Text | ColumnType::TextArray);
        if !(ordered || low == high) || !low.into_iter().chain(high).all(|end| kind.holds(end)) {
            return None;
        }
        let (low, high) = (low.map_or(Some(0), digest)?, high.map_or(Some(u64::MAX), digest)?);
        Some(Entry::new(low, Slot(0))..=Entry::new(high, Slot(u32::MAX)))
    }
}

impl Secondary {
    pub fn new<'a>(column: usize, rows: impl Iterator<Item = (Slot, &'a Row)>) -> Secondary {
        let entries = rows.filter_map(|(slot, row)| Entry::of(row, column, slot)).collect();
        Secondary { column, entries }
    }

    pub fn add(&mut self, slot: Slot, row: &Row) {
        self.entries.extend(Entry::of(row, self.column, slot));
    }

    pub fn range(&self, from: Bound<Entry>, to: Entry) -> impl Iterator<Item = Entry> {
        self.entries.range((from, Bound::Unbounded)).copied().take_while(move |entry| *entry <= to)
    }
}

fn digest(value: &Datum) -> Option<u64> {
    let hasher = foldhash::quality::FixedState::default();
    Some(match value {
        Datum::Null => return None,
        Datum::Bool(value) => u64::from(*value),
        Datum::Int(value) | Datum::Timestamp(value) => value.cast_unsigned() ^ (1 << 63),
        Datum::Double(value) => double_digest(*value),
        // Parsing rounds correctly, so it keeps both order and equality, whatever the scale.
        Datum::Numeric(value) => double_digest(value.to_scientific_notation().parse().ok()?),
        Datum::Text(text) => hasher.hash_one(text),
        Datum::TextArray(texts) => hasher.hash_one(texts),
    })
}

/// In PostgreSQL's order: the two zeros are equal, and NaN is above everything.
fn double_digest(value: f64) -> u64 {
    match (value + 0.0).to_bits() {
        _ if value.is_nan() => u64::MAX,
        bits if bits >> 63 == 1 => !bits,
        bits => bits | (1 << 63),
    }
}
