//! Snapshots, and the register of those that are open.
//!
//! Commits take effect one at a time, so a snapshot is a single position. Holding a [`Snapshot`]
//! keeps it in the register, which is how cleanup can know what must stay, and how an operator can
//! know who is holding it back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::latch::Latch;

/// A commit's number. The first is 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub u64);

/// Every commit up to a position. It stays open until its last clone is dropped.
#[derive(Clone)]
pub struct Snapshot(Arc<RegisteredSnapshot>);

/// What the register says of one snapshot.
#[derive(Clone, Debug)]
pub struct OpenSnapshot {
    /// What it sees.
    pub position: Position,
    /// Who holds it, in words for an operator.
    pub owner: Arc<str>,
    /// When it was opened.
    pub since: Instant,
    scope: SnapshotScope,
}

/// What the holder of a snapshot may look at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SnapshotScope {
    /// The versions at its position.
    Position,
    /// Those, and what has since become of their rows, as a READ COMMITTED statement does.
    FollowsUpdates,
}

/// The positions that may still be read, as of one moment. It stays true, because a later snapshot
/// is either of a later present or a copy of one that was open.
#[derive(Clone, Debug)]
pub struct RetainedPositions {
    /// This position, and all that come after it.
    pub present: Position,
    /// The positions of open snapshots before it, in order.
    pub open: Vec<Position>,
    /// No statement follows a row from before this position.
    pub(crate) followed_from: Position,
}

struct RegisteredSnapshot {
    position: Position,
    number: u64,
    registry: Arc<SnapshotRegistry>,
}

/// The present position, and the snapshots that are open.
#[derive(Default)]
pub(crate) struct SnapshotRegistry {
    present: AtomicU64,
    opened: AtomicU64,
    open: Latch<BTreeMap<u64, OpenSnapshot>>,
}

impl Snapshot {
    /// The last commit that it sees.
    pub fn position(&self) -> Position {
        self.0.position
    }

    /// Notes that it stands for a snapshot that was opened `age` ago, as before a restart.
    pub fn backdate(&self, age: Duration) {
        if let Some(open) = self.0.registry.open.write().get_mut(&self.0.number) {
            open.since = open.since.checked_sub(age).unwrap_or(open.since);
        }
    }
}

impl RetainedPositions {
    /// The first open snapshot before the present that is not before `position`.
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
        self.present.store(position.0, Ordering::Release);
    }

    /// Opens a snapshot at `position`, or else at the present.
    pub fn open(
        self: &Arc<Self>,
        position: Option<Position>,
        owner: Arc<str>,
        scope: SnapshotScope,
    ) -> Snapshot {
        let number = self.opened.fetch_add(1, Ordering::Relaxed);
        let since = Instant::now();
        // The present is read under the lock, so that no listing misses a snapshot of its past.
        let mut open = self.open.write();
        let position = position.unwrap_or_else(|| self.present());
        open.insert(number, OpenSnapshot { position, owner, since, scope });
        Snapshot(Arc::new(RegisteredSnapshot { position, number, registry: self.clone() }))
    }

    pub fn retained(&self) -> RetainedPositions {
        let registry = self.open.read();
        let present = self.present();
        let past = || registry.values().filter(|snapshot| snapshot.position < present);
        let following = past().filter(|snapshot| snapshot.scope == SnapshotScope::FollowsUpdates);
        let followed_from = following.map(|snapshot| snapshot.position).min().unwrap_or(present);
        let mut open: Vec<_> = past().map(|snapshot| snapshot.position).collect();
        drop(registry);
        open.sort_unstable();
        open.dedup();
        RetainedPositions { present, open, followed_from }
    }

    pub fn list(&self) -> Vec<OpenSnapshot> {
        self.open.read().values().cloned().collect()
    }
}

impl Drop for RegisteredSnapshot {
    fn drop(&mut self) {
        self.registry.open.write().remove(&self.number);
    }
}
