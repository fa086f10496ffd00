//! The state that all transactions share. It changes only when a commit is applied.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard, RwLock};

use crate::catalogue::{AttachedSearchIndex, Catalogue, FormerAttachment};
use crate::heap::Heap;
use crate::latch::Latch;
use crate::locks::{HeldLocks, LockOwner, LockTable};
use crate::secondary_index::SecondaryIndex;
use crate::snapshot::{SnapshotRegistry, SnapshotScope};
use crate::{
    CommitRecord, OpenSnapshot, PendingCommit, Position, Result, RetainedSnapshotPositions,
    Snapshot, Table, TableId, VersionCounts,
};

/// The maximum number of items that cleanup handles while it holds a table's latch.
const CLEANUP_STEP_ITEMS: usize = 8;
const STEPS_BETWEEN_PAUSES: usize = 16;

/// A set of tables. All clones refer to the same tables.
#[derive(Clone, Default)]
pub struct Database(Arc<SharedDatabaseState>);

#[derive(Default)]
struct SharedDatabaseState {
    catalogue: RwLock<Arc<Catalogue>>,
    former_attachments: Mutex<Vec<FormerAttachment>>,
    registry: Arc<SnapshotRegistry>,
    locks: Arc<Latch<LockTable>>,
    /// Held while a commit is applied.
    applying: Mutex<()>,
    /// Held for a whole cleanup, so that each cleanup uses later [`RetainedSnapshotPositions`] than the
    /// last.
    cleaning: Mutex<()>,
    /// The heap and the column of each secondary index that is not complete, oldest first.
    unfilled_indexes: Mutex<VecDeque<(Weak<Latch<Heap>>, usize)>>,
    last_table: AtomicU64,
    last_owner: AtomicU64,
}

impl Database {
    /// An empty database.
    pub fn new() -> Database {
        Database::default()
    }

    /// The position of the last commit.
    pub fn position(&self) -> Position {
        self.0.registry.present()
    }

    /// Opens a snapshot at the last commit. `owner` describes its holder to operators.
    pub fn snapshot(&self, owner: impl Into<Arc<str>>) -> Snapshot {
        self.0.registry.open(None, owner.into(), SnapshotScope::Position)
    }

    /// Opens a snapshot at a past position. Another open snapshot must already be at that position,
    /// or cleanup may have removed its versions.
    pub fn snapshot_at(&self, position: Position, owner: impl Into<Arc<str>>) -> Snapshot {
        self.0.registry.open(Some(position), owner.into(), SnapshotScope::Position)
    }

    /// Up to `limit` of the open snapshots with the lowest positions, oldest first.
    pub fn oldest_snapshots(&self, limit: usize) -> Vec<OpenSnapshot> {
        self.0.registry.oldest(limit)
    }

    /// The positions that an open or a future snapshot may have.
    pub fn retained(&self) -> RetainedSnapshotPositions {
        self.0.registry.retained()
    }

    /// Removes every ended version that no open snapshot sees, like PostgreSQL's VACUUM. It works
    /// in short steps, and calls `pause` between them while it holds no lock that readers or
    /// commits need.
    pub fn clean(&self, mut pause: impl FnMut()) {
        let _cleaning = self.0.cleaning.lock();
        self.forget_unseen_attachments();
        let retained = self.retained();
        for table in self.tables() {
            let step = || {
                table.heap.read().prefetch_for_cleanup(&retained, CLEANUP_STEP_ITEMS);
                table.heap.write().clean(&retained, table.schema().key, CLEANUP_STEP_ITEMS)
            };
            while (0..STEPS_BETWEEN_PAUSES).all(|_| step()) {
                pause();
            }
        }
    }

    /// Counts the versions in all tables.
    pub fn version_counts(&self) -> VersionCounts {
        let retained = self.retained();
        let mut version_counts = VersionCounts::default();
        self.tables()
            .iter()
            .for_each(|table| table.heap.read().count(&retained, &mut version_counts));
        version_counts
    }

    /// The approximate memory that the tables and their secondary indexes use.
    pub fn size_bytes(&self) -> usize {
        self.tables().iter().map(|table| table.heap.read().size_bytes()).sum()
    }

    /// How many transactions are waiting for a lock.
    pub fn lock_waits(&self) -> usize {
        self.0.locks.read().wait_count()
    }

    /// The transactions whose locks `waiter` is waiting for, as in `pg_blocking_pids`.
    pub fn blockers(&self, waiter: LockOwner) -> Vec<LockOwner> {
        self.0.locks.read().awaited(waiter)
    }

    /// The committed table with this name.
    pub fn table(&self, name: &str) -> Option<Table> {
        self.0.catalogue.read().get(name).cloned()
    }

    /// Every committed table, by name.
    pub fn tables(&self) -> Vec<Table> {
        self.0.catalogue.read().values().cloned().collect()
    }

    /// Every committed table and the position of the last commit, read atomically.
    pub fn present(&self) -> (Vec<Table>, Position) {
        let catalogue = self.0.catalogue.read();
        (catalogue.values().cloned().collect(), self.position())
    }

    /// The search indexes as a snapshot sees them, by their tables' names.
    pub fn attachments_at(&self, snapshot: &Snapshot) -> BTreeMap<String, AttachedSearchIndex> {
        let position = snapshot.position();
        // An attachment is among the former ones before it leaves the catalogue.
        let catalogue = self.catalogue();
        let present = catalogue.iter().filter_map(|(name, it)| Some((name, it.attachment()?)));
        let former = self.former_attachments();
        let former = former.iter().filter(|it| position < it.until);
        let all = present.chain(former.map(|it| (&it.table, &it.attachment)));
        let seen = all.filter(|(_, attachment)| attachment.since <= position);
        seen.map(|(name, attachment)| (name.clone(), attachment.clone())).collect()
    }

    /// Commits `record` at the next position. Even an empty record uses a position. This fails only
    /// if the record is corrupt, and the database must not be used after that.
    pub fn apply(&self, record: &CommitRecord) -> Result<Position> {
        let _applying = self.0.applying.lock();
        let position = Position(self.position().0 + 1);
        PendingCommit::begin(self, record.clone(), position).publish()
    }

    /// Whether [`fill_index`](Self::fill_index) has work to do.
    pub fn has_index_to_fill(&self) -> bool {
        !self.0.unfilled_indexes.lock().is_empty()
    }

    /// Adds up to `rows` rows to a secondary index that a commit has created. Statements scan its
    /// table until it is complete. Returns whether this call finished with an index.
    pub fn fill_index(&self, rows: u32) -> bool {
        let is_finished = |(heap, column): &mut (Weak<Latch<Heap>>, usize)| {
            heap.upgrade().is_none_or(|heap| heap.write().fill_secondary(*column, rows))
        };
        self.0.unfilled_indexes.lock().pop_front_if(is_finished).is_some()
    }

    pub(crate) fn catalogue(&self) -> Arc<Catalogue> {
        self.0.catalogue.read().clone()
    }

    pub(crate) fn former_attachments(&self) -> MutexGuard<'_, Vec<FormerAttachment>> {
        self.0.former_attachments.lock()
    }

    pub(crate) fn forget_unseen_attachments(&self) {
        let retained = self.retained();
        self.former_attachments().retain(|it| {
            retained.first_from(it.attachment.since).unwrap_or(retained.present) < it.until
        });
    }

    pub(crate) fn publish(&self, position: Position) {
        self.0.registry.publish(position);
    }

    /// Publishes a catalogue and a position under one lock, so that readers see both or neither.
    pub(crate) fn install(&self, catalogue: Arc<Catalogue>, position: Position) {
        for table in catalogue.values() {
            self.0.last_table.fetch_max(table.id().0, Ordering::Relaxed);
            for index in table.indexes() {
                if !table.heap.read().has_secondary(index.column) {
                    table.heap.write().add_secondary(SecondaryIndex::unfilled(index.column));
                    let unfilled = (Arc::downgrade(&table.heap), index.column);
                    self.0.unfilled_indexes.lock().push_back(unfilled);
                }
            }
        }
        let mut current = self.0.catalogue.write();
        *current = catalogue;
        self.0.registry.publish(position);
    }

    /// The catalogue and a snapshot, read atomically.
    pub(crate) fn catalogue_and_snapshot(&self, owner: &str) -> (Arc<Catalogue>, Snapshot) {
        let catalogue = self.0.catalogue.read();
        (catalogue.clone(), self.snapshot(owner))
    }

    pub(crate) fn snapshot_with_scope(&self, scope: SnapshotScope, owner: Arc<str>) -> Snapshot {
        self.0.registry.open(None, owner, scope)
    }

    pub(crate) fn new_locks(&self) -> HeldLocks {
        let owner = LockOwner(self.0.last_owner.fetch_add(1, Ordering::Relaxed));
        HeldLocks::new(self.0.locks.clone(), owner)
    }

    pub(crate) fn new_table_id(&self) -> TableId {
        TableId(self.0.last_table.fetch_add(1, Ordering::Relaxed) + 1)
    }
}
