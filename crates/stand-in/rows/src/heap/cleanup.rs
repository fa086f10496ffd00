//! Removing versions that no snapshot can see, without scanning the table.
//!
//! ```text
//!   a commit ──► ended ── no open snapshot sees it ──► removed ── no version left ──► vacant ──► free
//!                  ▲  │
//!       it closes  │  ▼ an open snapshot sees it
//!                  held
//! ```
//!
//! A version is examined once after it ends, and again only when the snapshot that retained it
//! closes.
//!
//! A READ COMMITTED statement needs more than its snapshot sees. When it locks a row that has
//! changed, it follows the row to its newest version. It skips the versions in between, but it must
//! learn whether the row changed its key, or was deleted and had its key reused. So redirects and
//! vacant slots, which are small, stay until no such statement is older than they are.

use std::collections::{BTreeMap, BTreeSet};
use std::hint::black_box;

use snapdex_schema::Key;

use super::{Heap, NewestVersion};
use crate::Position;
use crate::row::RowSlot;
use crate::secondary_index::SecondaryIndex;
use crate::snapshot::RetainedSnapshotPositions;

/// The work that cleanup has yet to do in one table. A version is identified by the position at
/// which it ended and by its slot.
#[derive(Default)]
pub(super) struct CleanupQueue {
    /// Ended versions that have not been examined.
    pub ended: BTreeSet<(Position, RowSlot)>,
    /// Versions that had to stay, keyed by the oldest open snapshot that sees them.
    held: BTreeMap<Position, Vec<(Position, RowSlot)>>,
    /// Every entry of [`Heap::redirects`], in order of position.
    pub redirects: BTreeSet<(Position, RowSlot)>,
    /// Deleted keys that have no versions left.
    vacant: BTreeSet<(Position, Key)>,
}

/// The number of versions in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VersionCounts {
    /// Those that have not ended.
    pub live: u64,
    /// Ended versions that cleanup has kept for a snapshot that is still open.
    pub pinned: u64,
    /// The other ended versions, which cleanup has yet to examine.
    pub removable: u64,
}

impl Heap {
    /// Like [`Heap::prefetch`], for the next `limit` ended versions.
    pub fn prefetch_for_cleanup(&self, retained: &RetainedSnapshotPositions, limit: usize) {
        let due =
            self.cleanup_queue.ended.iter().take_while(|(until, _)| *until <= retained.present);
        for &(until, slot) in due.take(limit) {
            let past = self.history.get(&(slot, until)).map(|past| past.row.clone());
            black_box((past, self.slots[slot].since));
        }
    }

    /// Handles up to `limit` items of the cleanup queue, and returns whether there may be more.
    pub fn clean(
        &mut self,
        retained: &RetainedSnapshotPositions,
        key_column: usize,
        limit: usize,
    ) -> bool {
        let mut versions = self.cleanup_queue.take_released(retained, limit);
        while versions.len() < limit
            && let Some(version) = pop_through(&mut self.cleanup_queue.ended, retained.present)
        {
            versions.push(version);
        }
        let mut done = versions.len();
        versions
            .into_iter()
            .for_each(|(until, slot)| self.remove_or_retain(slot, until, retained, key_column));

        while done < limit {
            if let Some((at, slot)) =
                pop_through(&mut self.cleanup_queue.redirects, retained.followed_from)
            {
                self.redirects.remove(&(slot, at));
            } else if let Some((at, key)) =
                pop_through(&mut self.cleanup_queue.vacant, retained.followed_from)
            {
                self.free_slot(&key, at);
            } else {
                return !self.cleanup_queue.all_holders_are_in(retained);
            }
            done += 1;
        }
        true
    }

    /// Adds this table's versions to the counts.
    pub fn count(&self, retained: &RetainedSnapshotPositions, version_counts: &mut VersionCounts) {
        let held = self.cleanup_queue.held.iter().filter(|(holder, _)| retained.includes(**holder));
        let pinned: usize = held.map(|(_, versions)| versions.len()).sum();
        version_counts.live += self.live();
        version_counts.pinned += pinned as u64;
        version_counts.removable += (self.history.len() - pinned) as u64;
    }

    /// Removes an ended version, or else lists it under the oldest open snapshot that sees it.
    fn remove_or_retain(
        &mut self,
        slot: RowSlot,
        until: Position,
        retained: &RetainedSnapshotPositions,
        key_column: usize,
    ) {
        assert!(until <= retained.present, "a future snapshot may still see this version");
        let since = self.history[&(slot, until)].since;
        if let Some(holder) = retained.first_from(since).filter(|holder| *holder < until) {
            return self.cleanup_queue.held.entry(holder).or_default().push((until, slot));
        }
        let Some(past) = self.history.remove(&(slot, until)) else { return };
        self.content_bytes -= past.row.size_bytes();
        SecondaryIndex::remove(&mut self.secondaries, slot, &past.row);
        let newest = &self.slots[slot];
        if newest.row.is_none() && self.older(slot, Position(0)).next().is_none() {
            self.cleanup_queue.vacant.insert((newest.since, past.row.key(key_column)));
        }
    }

    /// Frees the slot of `key`, unless the key has been used again since it was `deleted`. This is
    /// safe for a running scan: any row that reuses the slot is newer than the scan's snapshot.
    fn free_slot(&mut self, key: &Key, deleted: Position) {
        let is_unused = |slot: &RowSlot| self.slots[*slot].since == deleted;
        let Some(slot) = self.slot(key).filter(is_unused) else { return };
        match key {
            Key::Int(key) => self.int_keys.remove(key),
            Key::Text(key) => {
                self.text_keys.remove(key).inspect(|_| self.content_bytes -= key.len())
            }
        };
        self.slots[slot] = NewestVersion::default();
        self.free.push(slot);
    }
}

impl CleanupQueue {
    /// Takes up to `limit` versions that were retained for a snapshot that has now closed.
    fn take_released(
        &mut self,
        retained: &RetainedSnapshotPositions,
        limit: usize,
    ) -> Vec<(Position, RowSlot)> {
        let closed = self.held.iter_mut().find(|(holder, _)| !retained.includes(**holder));
        let Some((&holder, versions)) = closed else { return Vec::new() };
        let taken = versions.split_off(versions.len().saturating_sub(limit));
        if versions.is_empty() {
            self.held.remove(&holder);
        }
        taken
    }

    fn all_holders_are_in(&self, retained: &RetainedSnapshotPositions) -> bool {
        self.held.keys().all(|holder| retained.includes(*holder))
    }
}

fn pop_through<T: Ord>(
    cleanup_queue: &mut BTreeSet<(Position, T)>,
    last: Position,
) -> Option<(Position, T)> {
    cleanup_queue.first().filter(|(at, _)| *at <= last)?;
    cleanup_queue.pop_first()
}
