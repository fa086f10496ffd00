//! One table's committed versions.
//!
//! ```text
//!   keys ───────┐       slots: the newest version    history: earlier ones, oldest first
//!               ├─────► [ 17: row ]                  [ 3: row, 9: row ]
//!   secondary ──┘       [ 12: deleted ]              [ 3: row ]
//! ```
//!
//! Each key has a slot. A version lasts from its position until the next in its slot, so nothing
//! is written onto it when it ends. Old versions are kept apart, where a fresh snapshot never
//! looks and where cleanup will find them all.

use std::collections::BTreeMap;
use std::ops::Bound;

use snapdex_schema::Key;

use crate::row::{Slot, Source};
use crate::secondary::Secondary;
use crate::{Position, Row, Version};

/// What a key held from a position on: a row, or none.
#[derive(Clone)]
pub(crate) struct Stored {
    pub since: Position,
    pub row: Option<Row>,
}

#[derive(Default)]
pub(crate) struct Heap {
    /// A table uses one of these two maps. A map of `Key` would be three times the size.
    int_keys: BTreeMap<i64, Slot>,
    text_keys: BTreeMap<String, Slot>,
    slots: Vec<Stored>,
    history: BTreeMap<Slot, Vec<Stored>>,
    /// Rows that left their slot at a position other than by a plain deletion: for another key,
    /// or (`None`) by a deletion after which the same commit reused the key.
    departures: BTreeMap<(Slot, Position), Option<Key>>,
    secondaries: Vec<Secondary>,
    pub last_written: Position,
}

impl Stored {
    fn version(&self, slot: Slot) -> Option<Version> {
        Some(Version { row: self.row.clone()?, source: Source::Committed(slot, self.since) })
    }
}

impl Heap {
    pub fn slot_count(&self) -> u32 {
        self.slots.len() as u32
    }

    pub fn slot(&self, key: &Key) -> Option<Slot> {
        match key {
            Key::Int(key) => self.int_keys.get(key).copied(),
            Key::Text(key) => self.text_keys.get(key).copied(),
        }
    }

    /// The keys between two bounds, which must not cross, and their slots.
    pub fn keys<'a>(
        &'a self,
        low: Bound<&Key>,
        high: Bound<&Key>,
    ) -> impl DoubleEndedIterator<Item = (Key, Slot)> + use<'a> {
        let int = |key: &Key| if let Key::Int(key) = key { Some(*key) } else { None };
        let text = |key: &Key| if let Key::Text(key) = key { Some(key.clone()) } else { None };
        let ints = narrow(low, int).zip(narrow(high, int)).map(|ends| self.int_keys.range(ends));
        let texts =
            narrow(low, text).zip(narrow(high, text)).map(|ends| self.text_keys.range(ends));
        let ints = ints.into_iter().flatten().map(|(key, slot)| (Key::Int(*key), *slot));
        ints.chain(texts.into_iter().flatten().map(|(key, slot)| (Key::Text(key.clone()), *slot)))
    }

    /// The version in `slot` that a snapshot at `position` sees.
    pub fn visible(&self, slot: Slot, position: Position) -> Option<Version> {
        let newest = self.slots.get(slot.0 as usize)?;
        if newest.since <= position {
            return newest.version(slot);
        }
        let older = self.older(slot);
        older[..older.partition_point(|stored| stored.since <= position)].last()?.version(slot)
    }

    /// Everything that `slot` has held, oldest first.
    pub fn versions(&self, slot: Slot) -> impl Iterator<Item = &Stored> {
        self.older(slot).iter().chain(self.slots.get(slot.0 as usize))
    }

    /// What the row that was in `slot` at `since` has become by `present`, under whatever key.
    pub fn follow(
        &self,
        mut slot: Slot,
        mut since: Position,
        present: Position,
    ) -> Option<Version> {
        while let Some(next) = self.after(slot, since).filter(|next| next.since <= present) {
            since = next.since;
            match self.departures.get(&(slot, since)) {
                Some(key) => slot = self.slot(key.as_ref()?)?,
                None if next.row.is_none() => return None,
                None => {}
            }
        }
        self.visible(slot, since)
    }

    pub fn secondary(&self, column: usize) -> Option<&Secondary> {
        self.secondaries.iter().find(|secondary| secondary.column == column)
    }

    /// Makes an index of every version, which [`Heap::add_secondary`] then keeps up.
    pub fn build_secondary(&self, column: usize) -> Secondary {
        let rows = (0..self.slot_count()).map(Slot).flat_map(|slot| {
            self.versions(slot).filter_map(move |stored| Some((slot, stored.row.as_ref()?)))
        });
        Secondary::new(column, rows)
    }

    pub fn add_secondary(&mut self, secondary: Secondary) {
        self.secondaries.push(secondary);
    }

    /// Gives `key` a new version. Within a commit, removals come first.
    pub fn put(&mut self, key: Key, row: Row, since: Position) {
        let slot = self.store(key, Stored { since, row: Some(row.clone()) });
        for secondary in &mut self.secondaries {
            secondary.add(slot, &row);
        }
    }

    /// Ends the row with this key, which lives on if it has `moved_to` another.
    pub fn remove(&mut self, key: Key, moved_to: Option<Key>, since: Position) {
        let slot = self.store(key, Stored { since, row: None });
        if moved_to.is_some() {
            self.departures.insert((slot, since), moved_to);
        }
    }

    fn store(&mut self, key: Key, stored: Stored) -> Slot {
        let fresh = Slot(self.slot_count());
        let slot = match key {
            Key::Int(key) => *self.int_keys.entry(key).or_insert(fresh),
            Key::Text(key) => *self.text_keys.entry(key).or_insert(fresh),
        };
        let since = stored.since;
        self.last_written = self.last_written.max(since);
        if slot == fresh {
            // Doubling would waste up to 24 bytes a row.
            if self.slots.len() == self.slots.capacity() {
                self.slots.reserve_exact(self.slots.len() / 8 + 16);
            }
            self.slots.push(stored);
            return slot;
        }
        let replaced = std::mem::replace(&mut self.slots[slot.0 as usize], stored);
        if replaced.since == since {
            self.departures.entry((slot, since)).or_insert(None);
        } else {
            self.history.entry(slot).or_insert_with(|| Vec::with_capacity(1)).push(replaced);
        }
        slot
    }

    fn older(&self, slot: Slot) -> &[Stored] {
        self.history.get(&slot).map_or(&[], Vec::as_slice)
    }

    /// The first thing that `slot` held after `position`.
    fn after(&self, slot: Slot, position: Position) -> Option<&Stored> {
        let newest = self.slots.get(slot.0 as usize).filter(|newest| newest.since > position)?;
        let older = self.older(slot);
        older.get(older.partition_point(|stored| stored.since <= position)).or(Some(newest))
    }
}

/// `bound` in one type of key, unless it is of the other.
fn narrow<T>(bound: Bound<&Key>, convert: impl Fn(&Key) -> Option<T>) -> Option<Bound<T>> {
    Some(match bound {
        Bound::Included(key) => Bound::Included(convert(key)?),
        Bound::Excluded(key) => Bound::Excluded(convert(key)?),
        Bound::Unbounded => Bound::Unbounded,
    })
}
