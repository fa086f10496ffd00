//! Secondary indexes. An entry takes twelve bytes, whatever the column's type.
//!
//! An entry pairs a slot with a 64-bit *digest* of the column's value in one of the slot's
//! versions. Digests of numbers and timestamps preserve order. Digests of text are hashes, and
//! support only equality. So the index is lossy, and one index serves all snapshots. A reader
//! rechecks each entry against the version that it sees.
//!
//! A new index is filled a few slots at a time, between commits. Meanwhile it follows the changes to
//! the slots that it has covered, and no reader uses it.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::ops::{Bound, RangeInclusive};

use bigdecimal::BigDecimal;
use bigdecimal::num_bigint::BigInt;

use crate::row::{PackedValue, RowSlot};
use crate::{ColumnType, Datum, Row};

/// A digest and a slot. The digest is split in two so that the entry needs no padding.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IndexEntry([u32; 2], pub RowSlot);

/// The index on one column.
pub(crate) struct SecondaryIndex {
    pub column: usize,
    /// The first slot that it does not cover yet, unless it is complete.
    pub unfilled_from: Option<RowSlot>,
    entries: BTreeSet<IndexEntry>,
    /// For an entry that stands for several versions, the number of versions beyond the first.
    repeats: BTreeMap<IndexEntry, u64>,
}

impl IndexEntry {
    fn new(digest: u64, slot: RowSlot) -> IndexEntry {
        IndexEntry([(digest >> 32) as u32, digest as u32], slot)
    }

    /// The entry for `row`. NULL has none.
    pub fn of(row: &Row, column: usize, slot: RowSlot) -> Option<IndexEntry> {
        digest(row.packed().nth(column)?).map(|digest| IndexEntry::new(digest, slot))
    }

    /// The range of entries for values from `low` to `high`, or `None` if digests cannot express
    /// it.
    pub fn between(
        kind: ColumnType,
        low: Option<&Datum>,
        high: Option<&Datum>,
    ) -> Option<RangeInclusive<IndexEntry>> {
        let ordered = !matches!(kind, ColumnType::Text | ColumnType::TextArray | ColumnType::Json);
        if !(ordered || low == high) || !low.into_iter().chain(high).all(|end| kind.holds(end)) {
            return None;
        }
        let digest = |end: &Datum| digest(Row::pack(std::slice::from_ref(end)).packed().next()?);
        let low = low.map_or(Some(0), digest)?;
        let high = high.map_or(Some(u64::MAX), digest)?;
        Some(IndexEntry::new(low, RowSlot(0))..=IndexEntry::new(high, RowSlot(u32::MAX)))
    }
}

impl SecondaryIndex {
    /// An index that covers no slot yet.
    pub fn unfilled(column: usize) -> SecondaryIndex {
        let (entries, repeats) = Default::default();
        SecondaryIndex { column, unfilled_from: Some(RowSlot(0)), entries, repeats }
    }

    /// A complete index of all of a table's versions.
    pub fn new<'a>(
        column: usize,
        rows: impl Iterator<Item = (RowSlot, &'a Row)>,
    ) -> SecondaryIndex {
        let mut all: Vec<_> =
            rows.filter_map(|(slot, row)| IndexEntry::of(row, column, slot)).collect();
        all.sort_unstable();
        let runs = all.chunk_by(IndexEntry::eq).filter(|run| run.len() > 1);
        let repeats = runs.map(|run| (run[0], run.len() as u64 - 1)).collect();
        SecondaryIndex { column, unfilled_from: None, entries: all.into_iter().collect(), repeats }
    }

    /// Adds a version to `indexes`, which must be in the order of their columns.
    pub fn add(indexes: &mut [SecondaryIndex], slot: RowSlot, row: &Row) {
        for (index, entry) in with_entries(indexes, slot, row) {
            if !index.entries.insert(entry) {
                *index.repeats.entry(entry).or_default() += 1;
            }
        }
    }

    /// Undoes one [`SecondaryIndex::add`].
    pub fn remove(indexes: &mut [SecondaryIndex], slot: RowSlot, row: &Row) {
        for (index, entry) in with_entries(indexes, slot, row) {
            match index.repeats.get_mut(&entry) {
                None => _ = index.entries.remove(&entry),
                Some(1) => _ = index.repeats.remove(&entry),
                Some(repeats) => *repeats -= 1,
            }
        }
    }

    pub fn range(
        &self,
        from: Bound<IndexEntry>,
        to: IndexEntry,
    ) -> impl Iterator<Item = IndexEntry> {
        self.entries.range((from, Bound::Unbounded)).copied().take_while(move |entry| *entry <= to)
    }
}

/// The indexes that cover `slot` and have an entry for `row`, each with that entry. The row is read
/// only once, since other commits wait meanwhile.
fn with_entries<'a>(
    indexes: &'a mut [SecondaryIndex],
    slot: RowSlot,
    row: &'a Row,
) -> impl Iterator<Item = (&'a mut SecondaryIndex, IndexEntry)> {
    let mut values = row.packed();
    let mut next_column = 0;
    let covers = move |index: &&mut SecondaryIndex| index.unfilled_from.is_none_or(|it| slot < it);
    indexes.iter_mut().filter(covers).filter_map(move |index| {
        let value = values.nth(index.column - next_column);
        next_column = index.column + 1;
        Some((index, IndexEntry::new(digest(value?)?, slot)))
    })
}

/// Texts and arrays are hashed as they are stored, because unpacking them takes far longer.
fn digest(value: PackedValue) -> Option<u64> {
    Some(match value {
        PackedValue::Null => return None,
        PackedValue::Bool(value) => u64::from(value),
        PackedValue::Int(value) | PackedValue::Timestamp(value) => {
            value.cast_unsigned() ^ (1 << 63)
        }
        PackedValue::Double(value) => double_digest(value),
        // Parsing rounds correctly, so it keeps both order and equality, whatever the scale.
        PackedValue::Numeric { scale, digits } => {
            let number = BigDecimal::new(BigInt::from_signed_bytes_le(digits), scale);
            double_digest(number.to_scientific_notation().parse().ok()?)
        }
        PackedValue::Text(bytes) | PackedValue::TextArray(bytes) => {
            foldhash::quality::FixedState::default().hash_one(bytes)
        }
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
