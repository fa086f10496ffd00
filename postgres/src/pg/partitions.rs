//! Partitioned tables: which partitions they have, and what an index depends on in each.
//!
//! A partition that `DETACH CONCURRENTLY` has marked is no longer one, since queries leave it out.

use std::collections::BTreeMap;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, HeapTuple, Oid};
use serde::{Deserialize, Serialize};

use super::system_catalogue::{form, scan};
use super::table_identity::{
    self, PG_INHERITS, PG_INHERITS_CHILD_INDEX, PG_INHERITS_PARENT_INDEX, TableStorage,
};
use super::{LockMode, Snapshot, Table, TableId, version};

/// A table's partitions at every level.
pub type Partitions = BTreeMap<TableId, PartitionIdentity>;

/// Everything about a partition that must stay the same for its table's index to stay exact.
/// PostgreSQL keeps its columns and its key like those of the table for as long as it is attached.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PartitionIdentity {
    /// The `xmin` of its row in `pg_inherits`, which gives away that it was detached for a while.
    attached_by: u32,
    /// It has none if it is partitioned itself.
    pub storage: Option<TableStorage>,
    has_triggers: bool,
    pub triggers: Vec<(u32, u32)>,
}

/// A row of `pg_inherits`.
#[repr(C)]
struct Inherits {
    child: Oid,
    parent: Oid,
    number: i32,
    is_detach_pending: bool,
}

impl PartitionIdentity {
    /// Those of all the table's partitions at `snapshot`. It needs no lock on any of them.
    pub fn read_all(table: TableId, snapshot: &Snapshot) -> Partitions {
        let mut partitions = Partitions::new();
        let is_partitioned = |class: &pg_sys::FormData_pg_class| {
            class.relkind as u8 == pg_sys::RELKIND_PARTITIONED_TABLE
        };
        let root = table_identity::class(table, snapshot.0).filter(is_partitioned);
        let mut parents = Vec::from_iter(root.map(|_| table));
        while let Some(parent) = parents.pop() {
            for (child, attached_by) in children(parent, snapshot.0) {
                let Some(class) = table_identity::class(child, snapshot.0) else { continue };
                let is_leaf = !is_partitioned(&class);
                if !is_leaf {
                    parents.push(child);
                }
                let identity = PartitionIdentity {
                    attached_by,
                    storage: is_leaf.then(|| TableStorage::of(&class)),
                    has_triggers: is_leaf && class.relhastriggers,
                    triggers: table_identity::triggers(child, snapshot),
                };
                partitions.insert(child, identity);
            }
        }
        partitions
    }
}

impl TableId {
    pub fn is_partitioned(self) -> bool {
        // SAFETY: it only reads the catalogues.
        unsafe { pg_sys::get_rel_relkind(self.oid()) as u8 == pg_sys::RELKIND_PARTITIONED_TABLE }
    }

    /// The topmost table that it is a partition of, or else itself.
    pub fn root(self) -> TableId {
        // SAFETY: it only reads the catalogues.
        if !unsafe { pg_sys::get_rel_relispartition(self.oid()) } {
            return self;
        }
        let read = |tuple| {
            // SAFETY: the tuple is a row of `pg_inherits`.
            let row = unsafe { &*form::<Inherits>(tuple) };
            (!row.is_detach_pending).then(|| TableId(row.parent.to_u32()))
        };
        let mut parents =
            scan(PG_INHERITS.into(), PG_INHERITS_CHILD_INDEX, 1, self.oid(), null_mut(), read);
        parents.pop().map_or(self, TableId::root)
    }

    /// Whether `DETACH CONCURRENTLY` has marked it or a table above it. Older snapshots still take it for
    /// a partition.
    pub fn is_being_detached(self) -> bool {
        // SAFETY: it only reads the catalogues.
        unsafe { pg_sys::get_rel_relispartition(self.root().oid()) }
    }

    /// Itself, and then its partitions at every level, each after its parent. It takes no locks.
    pub fn with_partitions(self) -> Vec<TableId> {
        let mut all = vec![self];
        if self.is_partitioned() {
            all.extend(children(self, null_mut()).iter().flat_map(|it| it.0.with_partitions()));
        }
        all
    }

    /// The index of the partition's column that is this table's `column_index`.
    pub fn column_index_in(self, partition: TableId, column_index: u16) -> Option<u16> {
        // SAFETY: these only read the catalogues. The name is null or our own copy.
        unsafe {
            let name = pg_sys::get_attname(self.oid(), column_index as i16 + 1, true);
            let number = (!name.is_null()).then(|| pg_sys::get_attnum(partition.oid(), name))?;
            pg_sys::pfree(name.cast());
            u16::try_from(number - 1).ok()
        }
    }

    /// Makes every session forget what it knows of the table, once this transaction has committed.
    pub fn invalidate(self) {
        // SAFETY: it raises an error if there is no such table.
        unsafe { pg_sys::CacheInvalidateRelcacheByRelid(self.oid()) }
    }
}

impl Table {
    /// Opens the tables that store its rows: its leaf partitions, or else itself. It locks each
    /// level before it reads the next, so a lock that keeps `ALTER TABLE` out keeps the list true.
    pub fn heaps(&self, lock: LockMode) -> Vec<Table> {
        if !self.id().is_partitioned() {
            return Vec::from_iter(Table::open(self.id(), lock));
        }
        let children = children(self.id(), null_mut()).into_iter();
        children.filter_map(|it| Table::open(it.0, lock)).flat_map(|it| it.heaps(lock)).collect()
    }
}

/// The partitions that are directly below a table at `snapshot`.
pub(super) fn own_partitions(table: TableId, snapshot: &Snapshot) -> impl Iterator<Item = TableId> {
    children(table, snapshot.0).into_iter().map(|(child, _)| child)
}

/// A table's own partitions in the order in which PostgreSQL locks them, each with the `xmin` of its
/// row in `pg_inherits`.
fn children(parent: TableId, snapshot: pg_sys::Snapshot) -> Vec<(TableId, u32)> {
    // SAFETY: the tuple is a row of `pg_inherits`. Freezing it leaves its raw `xmin` as it was.
    let read = |tuple: HeapTuple| unsafe {
        let row = &*form::<Inherits>(tuple);
        let xmin = version::raw_xmin((*tuple).t_data);
        (!row.is_detach_pending).then(|| (TableId(row.child.to_u32()), xmin.into()))
    };
    let index = PG_INHERITS_PARENT_INDEX;
    let mut children = scan(PG_INHERITS.into(), index, 2, parent.oid(), snapshot, read);
    children.sort_unstable();
    children
}
