//! Snapshots, and the registry of open snapshots.
//!
//! Commits take effect one at a time, so a snapshot is a single position. A [`Snapshot`] stays in
//! the registry (compare PostgreSQL's ProcArray) until it is dropped. The registry tells cleanup
//! which versions to keep, and tells operators what is holding cleanup back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::latch::Latch;

/// A commit's number. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub u64);

/// Sees every commit up to a position. It stays open until its last clone is dropped.
#[derive(Clone)]
pub struct Snapshot(Arc<RegisteredSnapshot>);

/// The registry's entry for one snapshot.
#[derive(Clone, Debug)]
pub struct OpenSnapshot {
    /// The last commit that it sees.
    pub position: Position,
    /// Describes its holder to operators.
    pub owner: Arc<str>,
    /// When it was opened.
    pub since: Instant,
}

/// Which versions the holder of a snapshot may read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SnapshotScope {
    /// The versions that are visible at its position, and the newest version of each of their rows.
    /// A READ COMMITTED statement needs the newest version when it locks a row that has been updated.
    FollowsUpdates,
    /// Only the versions that are visible at its position.
    Position,
}

/// A snapshot's position, scope and number. So the first entry of a position has the widest scope
/// of all the snapshots there.
type RegistryKey = (Position, SnapshotScope, u64);

/// The positions that may still be read. The set remains valid after it is computed, because every
/// later snapshot is either at or after `present`, or is a copy of one in `open`.
#[derive(Clone, Debug)]
pub struct RetainedSnapshotPositions {
    /// This position and all later ones are retained.
    pub present: Position,
    /// The positions of open snapshots before it, in order.
    pub open: Vec<Position>,
    /// The oldest position from which a READ COMMITTED statement may follow a row's updates.
    pub(crate) followed_from: Position,
}

struct RegisteredSnapshot {
    key: RegistryKey,
    registry: Arc<SnapshotRegistry>,
}

/// The position of the last commit, and the open snapshots.
#[derive(Default)]
pub(crate) struct SnapshotRegistry {
    present: AtomicU64,
    opened: AtomicU64,
    open: Latch<BTreeMap<RegistryKey, OpenSnapshot>>,
}

impl Snapshot {
    /// The last commit that it sees.
    pub fn position(&self) -> Position {
        self.0.key.0
    }

    /// Reports the snapshot as `age` older than it is. A pin that is restored after a restart uses
    /// this.
    pub fn backdate(&self, age: Duration) {
        if let Some(open) = self.0.registry.open.write().get_mut(&self.0.key) {
            open.since = open.since.checked_sub(age).unwrap_or(open.since);
        }
    }
}

impl RetainedSnapshotPositions {
    /// The position of the oldest snapshot in `open` that is at or after `position`.
    pub(crate) fn first_from(&self, position: Position) -> Option<Position> {
        self.open.get(self.open.partition_point(|open| *open < position)).copied()
    }

    pub(crate) fn includes(&self, position: Position) -> bool {
        position >= self.present || self.first_from(position) == Some(position)
    }
}

impl SnapshotRegistry {
    pub fn present(&self) -> Position {
        Position(self.present.load(Ordering::Acquire))
    }

    pub fn publish(&self, position: Position) {
        assert!(position >= self.present(), "the position of the last commit went backwards");
        self.present.store(position.0, Ordering::Release);
    }

    /// Opens a snapshot at `position`, or by default at the last commit.
    pub fn open(
        self: &Arc<Self>,
        position: Option<Position>,
        owner: Arc<str>,
        scope: SnapshotScope,
    ) -> Snapshot {
        let number = self.opened.fetch_add(1, Ordering::Relaxed);
        let since = Instant::now();
        // The position is read under the lock. Otherwise `retained` could report a later position
        // as the present, and miss this snapshot.
        let mut open = self.open.write();
        let position = position.unwrap_or_else(|| self.present());
        debug_assert!(position <= self.present(), "a snapshot sees an unpublished commit");
        let key = (position, scope, number);
        open.insert(key, OpenSnapshot { position, owner, since });
        Snapshot(Arc::new(RegisteredSnapshot { key, registry: self.clone() }))
    }

    /// Clients can hold millions of snapshots, and every statement needs the latch. So this reads one
    /// entry for each position, and releases the latch between them. It cannot miss a position that
    /// is still in use, because a snapshot in the past is opened only beside another that is open.
    pub fn retained(&self) -> RetainedSnapshotPositions {
        let present = {
            let _no_opening = self.open.read();
            self.present()
        };
        let first_from = |position| {
            let from = (position, SnapshotScope::FollowsUpdates, 0);
            self.open.read().range(from..).next().map(|(key, _)| *key)
        };
        let mut open = Vec::new();
        let mut followed_from = present;
        let mut next = Position(0);
        while let Some((position, scope, _)) = first_from(next).filter(|key| key.0 < present) {
            open.push(position);
            if scope == SnapshotScope::FollowsUpdates {
                followed_from = followed_from.min(position);
            }
            next = Position(position.0 + 1);
        }
        RetainedSnapshotPositions { present, open, followed_from }
    }

    pub fn oldest(&self, limit: usize) -> Vec<OpenSnapshot> {
        let mut oldest: Vec<_> = self.open.read().values().take(limit).cloned().collect();
        oldest.sort_by_key(|snapshot| (snapshot.position, snapshot.since));
        oldest
    }
}

impl Drop for RegisteredSnapshot {
    fn drop(&mut self) {
        self.registry.open.write().remove(&self.key);
    }
}
