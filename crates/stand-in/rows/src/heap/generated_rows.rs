//! Rows that are generated on demand instead of stored.
//!
//! A benchmark needs a table that is larger than one machine's memory. So a binary may install a
//! process-wide [`RowGenerator`]. A table that the generator serves starts with rows whose keys
//! count up from 1, and which are older than every commit. `snapdex` installs no generator.
//!
//! Each generated row has its own slot number, above those of stored rows. Only the position at
//! which it ended is stored. An update moves the row to an ordinary slot under the same key, so
//! locks and READ COMMITTED follow it like any other row that moves. Secondary indexes do not cover
//! generated rows.

use std::collections::BTreeMap;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::OnceLock;

use snapdex_schema::Key;

use crate::row::{RowSlot, VersionLocation};
use crate::{Datum, Position, Row, Schema, Version};

const FIRST_SLOT: u32 = 1 << 31;

static INSTALLED: OnceLock<&'static dyn RowGenerator> = OnceLock::new();

/// Generates a table's initial rows. Every store must use the same generator at every start.
pub trait RowGenerator: Sync {
    /// How many rows a table of this schema begins with: 0 for most, and fewer than 2³¹.
    fn rows(&self, schema: &Schema) -> u32;

    /// The values of the row with this key, which must fit the schema.
    fn values(&self, key: i64) -> Vec<Datum>;
}

/// Uses `generator` for every table that is created or loaded from now on. Only the first call has
/// an effect.
pub fn install_row_generator(generator: &'static dyn RowGenerator) {
    INSTALLED.get_or_init(|| generator);
}

/// One table's generated rows. Usually there are none.
#[derive(Default)]
pub(crate) struct GeneratedRows {
    rows: u32,
    ended: BTreeMap<RowSlot, Position>,
}

impl GeneratedRows {
    pub fn of(schema: &Schema) -> GeneratedRows {
        let rows = INSTALLED.get().map_or(0, |generator| generator.rows(schema));
        GeneratedRows { rows: rows.min(FIRST_SLOT - 1), ended: BTreeMap::new() }
    }

    pub fn slots(&self) -> Range<usize> {
        FIRST_SLOT as usize..(FIRST_SLOT + self.rows) as usize
    }

    pub fn live(&self) -> u64 {
        u64::from(self.rows) - self.ended.len() as u64
    }

    /// The slot of the generated row with `key`, whether or not that row has ended.
    pub fn slot(&self, key: &Key) -> Option<RowSlot> {
        let Key::Int(key) = *key else { return None };
        (1..=self.rows.into()).contains(&key).then(|| RowSlot(FIRST_SLOT + (key - 1) as u32))
    }

    /// The keys between two bounds.
    pub fn keys(&self, low: Bound<&Key>, high: Bound<&Key>) -> Range<i64> {
        let start = match low {
            Bound::Included(Key::Int(key)) => *key,
            Bound::Excluded(Key::Int(key)) => key.saturating_add(1),
            _ => 1,
        };
        let end = match high {
            Bound::Included(Key::Int(key)) => key.saturating_add(1),
            Bound::Excluded(Key::Int(key)) => *key,
            _ => i64::MAX,
        };
        start.max(1)..end.min(i64::from(self.rows) + 1)
    }

    pub fn visible(&self, slot: RowSlot, position: Position) -> Option<Version> {
        let ordinal = slot.0.checked_sub(FIRST_SLOT).filter(|&ordinal| ordinal < self.rows)?;
        if self.ended.get(&slot).is_some_and(|&until| until <= position) {
            return None;
        }
        let row = Row::pack(&INSTALLED.get()?.values(i64::from(ordinal) + 1));
        Some(Version { row, location: VersionLocation::Committed(slot, Position(0)) })
    }

    /// Ends the row in `slot`. Returns false if it had already ended.
    pub fn end(&mut self, slot: RowSlot, at: Position) -> bool {
        let before = self.ended.len();
        self.ended.entry(slot).or_insert(at);
        self.ended.len() > before
    }

    /// The rows among `slots` that have ended, and when.
    pub fn ended(
        &self,
        slots: impl RangeBounds<RowSlot>,
    ) -> impl Iterator<Item = (RowSlot, Position)> {
        self.ended.range(slots).map(|(&slot, &at)| (slot, at))
    }
}
