//! One table's committed versions.
//!
//! ```text
//!   keys ───────┐       slots: the newest version    history: older versions, by end position
//!               ├─────► [ 17: row ]                  [ 3..9: row, 14..17: row ]
//!   secondary ──┘       [ 12: deleted ]              [ 3..12: row ]
//! ```
//!
//! Each key has a slot. Old versions are stored separately, so a snapshot at the last commit never
//! reads them. Each old version records its own start and end, so cleanup can remove one from
//! between two others.

mod cleanup;
mod generated_rows;
mod slots;

use std::collections::BTreeMap;
use std::hint::black_box;
use std::mem::take;
use std::ops::{Bound, Range, RangeBounds};

use snapdex_runtime::priority::Priority;
use snapdex_schema::Key;

use self::cleanup::CleanupQueue;
pub use self::cleanup::VersionCounts;
use self::generated_rows::GeneratedRows;
pub use self::generated_rows::{RowGenerator, install_row_generator};
use self::slots::SlotArray;
use crate::row::{RowSlot, VersionLocation};
use crate::secondary_index::SecondaryIndex;
use crate::{Position, Row, Schema, Version};

const NEVER: Position = Position(u64::MAX);

/// The approximate memory for a version apart from its row, and for a slot without one.
pub(crate) const VERSION_OVERHEAD_BYTES: usize = 96;
/// The approximate memory for a version in a secondary index, whose nodes may be half empty.
pub(crate) const INDEX_ENTRY_BYTES: usize = 32;

/// Freeing this many keys and versions takes about a millisecond.
const MAX_ITEMS_FREED_INLINE: usize = 10_000;

/// The latest state of a key: its row, or `None` if it was deleted, and the position of that
/// change.
#[derive(Default)]
struct NewestVersion {
    since: Position,
    row: Option<Row>,
}

/// A version that has ended.
struct OldVersion {
    since: Position,
    row: Row,
}

/// A version, and the range of positions `since..until` at which it is visible.
pub(crate) struct VersionLifetime<'a> {
    pub since: Position,
    pub until: Position,
    pub row: &'a Row,
}

#[derive(Default)]
pub(crate) struct Heap {
    /// A table uses one of these two maps. A map of `Key` would be three times the size.
    int_keys: BTreeMap<i64, RowSlot>,
    text_keys: BTreeMap<String, RowSlot>,
    slots: SlotArray,
    /// The slots that are free for reuse.
    free: Vec<RowSlot>,
    history: BTreeMap<(RowSlot, Position), OldVersion>,
    /// Records that a row left its slot at a position. The value is the row's new key. It is `None`
    /// if the row was deleted and its key was later used for a different row.
    redirects: BTreeMap<(RowSlot, Position), Option<Key>>,
    /// In the order of their columns.
    secondaries: Vec<SecondaryIndex>,
    cleanup_queue: CleanupQueue,
    live: u64,
    /// The size of the schema, of the rows of all versions, and of the text keys.
    content_bytes: usize,
    pub last_written: Position,
    pub generated: GeneratedRows,
}

/// The last holder of a dropped table is often the thread that applies commits, or a session's.
/// Freeing a large one takes seconds, so it is left to a thread of its own.
impl Drop for Heap {
    fn drop(&mut self) {
        if self.slots.count() as usize + self.history.len() > MAX_ITEMS_FREED_INLINE {
            let keys = (take(&mut self.int_keys), take(&mut self.text_keys));
            let versions = (take(&mut self.slots), take(&mut self.history));
            let rest = (
                take(&mut self.redirects),
                take(&mut self.secondaries),
                take(&mut self.cleanup_queue),
            );
            // If no thread can be started, they are freed here.
            let _ = std::thread::Builder::new().name("free".into()).spawn(move || {
                Priority::Ordinary.adopt();
                drop((keys, versions, rest));
            });
        }
    }
}

impl Heap {
    pub fn new(schema: &Schema) -> Heap {
        let mut heap = Heap::default();
        heap.generated = GeneratedRows::of(schema);
        heap.content_bytes = schema.size_bytes();
        heap
    }

    /// How many rows there are now.
    pub fn live(&self) -> u64 {
        self.live + self.generated.live()
    }

    /// How many versions are stored, including ended ones that cleanup has not removed.
    pub fn version_count(&self) -> usize {
        self.live as usize + self.history.len()
    }

    /// The approximate memory that the table uses.
    pub fn size_bytes(&self) -> usize {
        let keys = self.int_keys.len() + self.text_keys.len();
        self.content_bytes
            + (keys + self.history.len() + self.redirects.len()) * VERSION_OVERHEAD_BYTES
            + self.free.len() * size_of::<(NewestVersion, RowSlot)>()
            + self.version_count() * self.secondaries.len() * INDEX_ENTRY_BYTES
    }

    pub fn slot_count(&self) -> u32 {
        self.slots.count()
    }

    fn slot(&self, key: &Key) -> Option<RowSlot> {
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
    ) -> impl DoubleEndedIterator<Item = (Key, RowSlot)> + use<'a> {
        let int = |key: &Key| if let Key::Int(key) = key { Some(*key) } else { None };
        let text = |key: &Key| if let Key::Text(key) = key { Some(key.clone()) } else { None };
        let ints = narrow(low, int).zip(narrow(high, int)).map(|ends| self.int_keys.range(ends));
        let texts =
            narrow(low, text).zip(narrow(high, text)).map(|ends| self.text_keys.range(ends));
        let ints = ints.into_iter().flatten().map(|(key, slot)| (Key::Int(*key), *slot));
        ints.chain(texts.into_iter().flatten().map(|(key, slot)| (Key::Text(key.clone()), *slot)))
    }

    /// The version with `key` that a snapshot at `position` sees.
    pub fn find(&self, key: &Key, position: Position) -> Option<Version> {
        let mut slots = self.slot(key).into_iter().chain(self.generated.slot(key));
        slots.find_map(|slot| self.visible(slot, position))
    }

    /// The version in `slot` that a snapshot at `position` sees.
    pub fn visible(&self, slot: RowSlot, position: Position) -> Option<Version> {
        let Some(newest) = self.slots.get(slot) else {
            return self.generated.visible(slot, position);
        };
        let (since, row) = if newest.since <= position {
            (newest.since, newest.row.as_ref()?)
        } else {
            let past = self.older(slot, position).next().filter(|past| past.since <= position)?;
            (past.since, past.row)
        };
        Some(Version { row: row.clone(), location: VersionLocation::Committed(slot, since) })
    }

    /// The versions that `slot` holds, oldest first.
    pub fn versions(&self, slot: RowSlot) -> impl Iterator<Item = VersionLifetime<'_>> {
        let newest = self.slots.get(slot).and_then(|NewestVersion { since, row }| {
            Some(VersionLifetime { since: *since, until: NEVER, row: row.as_ref()? })
        });
        self.older(slot, Position(0)).chain(newest)
    }

    /// Follows the row that was in `slot` at `since` to its version at `present`, through any
    /// changes of key. The caller must read `present` while it holds the table's latch. Otherwise
    /// cleanup may already have removed that version.
    pub fn follow(
        &self,
        mut slot: RowSlot,
        mut since: Position,
        present: Position,
    ) -> Option<Version> {
        while let Some(((_, at), moved_to)) =
            self.redirects.range(after(slot, since)).next().filter(|((_, at), _)| *at <= present)
        {
            (slot, since) = (self.slot(moved_to.as_ref()?)?, *at);
        }
        self.visible(slot, present)
    }

    /// The index on `column`, if there is one and it is complete.
    pub fn secondary(&self, column: usize) -> Option<&SecondaryIndex> {
        self.secondaries.iter().find(|it| it.column == column && it.unfilled_from.is_none())
    }

    pub fn has_secondary(&self, column: usize) -> bool {
        self.secondaries.iter().any(|secondary| secondary.column == column)
    }

    /// Builds an index over every version. After [`Heap::add_secondary`], the heap maintains it.
    pub fn build_secondary(&self, column: usize) -> SecondaryIndex {
        SecondaryIndex::new(column, self.rows_in(0..self.slot_count()))
    }

    pub fn add_secondary(&mut self, secondary: SecondaryIndex) {
        let at = self.secondaries.partition_point(|other| other.column < secondary.column);
        self.secondaries.insert(at, secondary);
    }

    /// Extends the index on `column` over up to `slots` more slots. Returns whether it is complete.
    pub fn fill_secondary(&mut self, column: usize, slots: u32) -> bool {
        let mut secondaries = std::mem::take(&mut self.secondaries);
        let secondary = secondaries.iter_mut().find(|secondary| secondary.column == column);
        let secondary = secondary.expect("an index is added before it is filled");
        let RowSlot(start) = secondary.unfilled_from.expect("a complete index is not filled again");
        let end = start.saturating_add(slots).min(self.slot_count());
        let is_complete = end == self.slot_count();
        secondary.unfilled_from = (!is_complete).then_some(RowSlot(end));
        for (slot, row) in self.rows_in(start..end) {
            SecondaryIndex::add(std::slice::from_mut(secondary), slot, row);
        }
        self.secondaries = secondaries;
        is_complete
    }

    /// The rows of all the versions in some slots.
    fn rows_in(&self, slots: Range<u32>) -> impl Iterator<Item = (RowSlot, &Row)> {
        let rows = |slot| self.versions(slot).map(move |version| (slot, version.row));
        slots.map(RowSlot).flat_map(rows)
    }

    /// Loads the memory that a change to `key` will touch into the CPU cache. Cache misses are
    /// nearly all of a change's time, and this call needs only the shared latch.
    pub fn prefetch(&self, key: &Key) {
        if let Some(slot) = self.generated.slot(key) {
            black_box(self.generated.ended(slot..=slot).next());
            black_box(self.redirects.get(&(slot, NEVER)));
        }
        if let Some(slot) = self.slot(key) {
            black_box((self.slots[slot].row.clone(), self.history.get(&(slot, NEVER))));
        }
    }

    /// Gives `key` a new version. Within a commit, removals come first.
    pub fn put(&mut self, key: Key, row: Row, since: Position) {
        if let Some(slot) = self.end_generated(&key, since) {
            self.add_redirect(slot, since, Some(key.clone()));
        }
        let slot = self.store(key, NewestVersion { since, row: Some(row.clone()) });
        self.live += 1;
        self.content_bytes += row.size_bytes();
        SecondaryIndex::add(&mut self.secondaries, slot, &row);
    }

    /// Ends the row with this key. `moved_to` is its new key, if an update changed the key.
    pub fn remove(&mut self, key: Key, moved_to: Option<Key>, since: Position) {
        let generated = self.end_generated(&key, since);
        let slot = generated.unwrap_or_else(|| self.store(key, NewestVersion { since, row: None }));
        if moved_to.is_some() {
            self.add_redirect(slot, since, moved_to);
        }
    }

    /// Ends the generated row with this key, if it has not ended yet.
    fn end_generated(&mut self, key: &Key, at: Position) -> Option<RowSlot> {
        let slot = self.generated.slot(key).filter(|&slot| self.generated.end(slot, at))?;
        self.last_written = self.last_written.max(at);
        Some(slot)
    }

    fn store(&mut self, key: Key, newest: NewestVersion) -> RowSlot {
        // A new key takes a free slot, or else the next slot at the end of the array.
        let spare = self.free.last().copied().unwrap_or(RowSlot(self.slot_count()));
        let slot = match key {
            Key::Int(key) => *self.int_keys.entry(key).or_insert(spare),
            Key::Text(key) => *self.text_keys.entry(key).or_insert_with_key(|key| {
                self.content_bytes += key.len();
                spare
            }),
        };
        if slot == spare && self.free.pop().is_none() {
            self.slots.grow();
        }
        debug_assert!(self.slots[slot].since <= newest.since, "a key's versions are out of order");
        let until = newest.since;
        self.last_written = self.last_written.max(until);
        // The previous version moves to the history. If the key was deleted instead, record that
        // the old row ended there, so that `follow` does not mistake the new row for an update of
        // it.
        match std::mem::replace(&mut self.slots[slot], newest) {
            NewestVersion { since, row: Some(row) } => {
                self.live -= 1;
                self.history.insert((slot, until), OldVersion { since, row });
                self.cleanup_queue.ended.insert((until, slot));
            }
            NewestVersion { since, row: None } if slot != spare => {
                self.add_redirect(slot, since, None)
            }
            NewestVersion { row: None, .. } => {}
        }
        slot
    }

    fn add_redirect(&mut self, slot: RowSlot, at: Position, moved_to: Option<Key>) {
        self.redirects.entry((slot, at)).or_insert(moved_to);
        self.cleanup_queue.redirects.insert((at, slot));
    }

    /// The versions in `slot` that ended after `position`, oldest first.
    fn older(
        &self,
        slot: RowSlot,
        position: Position,
    ) -> impl Iterator<Item = VersionLifetime<'_>> {
        let ended = self.history.range(after(slot, position));
        ended.map(|(&(_, until), OldVersion { since, row })| VersionLifetime {
            since: *since,
            until,
            row,
        })
    }
}

/// The range of map keys for `slot` with positions after `position`.
fn after(slot: RowSlot, position: Position) -> impl RangeBounds<(RowSlot, Position)> {
    (Bound::Excluded((slot, position)), Bound::Included((slot, NEVER)))
}

/// Converts `bound` to one key type. Returns `None` if it has the other type.
fn narrow<T>(bound: Bound<&Key>, convert: impl Fn(&Key) -> Option<T>) -> Option<Bound<T>> {
    Some(match bound {
        Bound::Included(key) => Bound::Included(convert(key)?),
        Bound::Excluded(key) => Bound::Excluded(convert(key)?),
        Bound::Unbounded => Bound::Unbounded,
    })
}
