//! The table `snapdex.indexes`, which is the only record of which indexes a database has.
//!
//! Because it is a table, it commits and rolls back with the transaction that changed it. A row can
//! outlive its index, in a dump or a copy of the server. The row is then *stale*, and can only be
//! used to rebuild the index.

mod format8;
mod stored;
mod view_record;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::Generation;
use snapdex_relay::definition::StoredDefinition;
use snapdex_schema::IndexDefinition;

use self::stored::FORMAT;
pub use self::stored::{RowHeader, StoredRow};
pub use self::view_record::ViewRecord;
use crate::error::{no_index, raise, refuse};
use crate::index_projection::IndexProjection;
use crate::pg::{
    IndexesRow, IndexesTable, LockMode, PartitionIdentity, Partitions, Snapshot, TableId,
    TableIdentity, TableStorage, transaction,
};
use crate::xid::{PgSnapshot, Xid};

/// A random id for one unbroken run of the feed.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedId(pub u64);

/// A row of `snapdex.indexes`.
#[derive(Serialize, Deserialize)]
pub struct CatalogueRow {
    pub table: TableId,
    pub definition: StoredDefinition,
    /// The folder format of the release that last built it, unless that is not known.
    pub format: Option<u8>,
    /// The name that its database had then, unless that is not known.
    pub built_in: Option<String>,
    /// Missing if the row came from a dump or a template, cannot be read, or is of another release.
    pub descriptor: Option<IndexDescriptor>,
    /// The generation that it names, even if that is of another release. A row from a dump or a
    /// template names none.
    pub generation: Option<Generation>,
    /// The feed that the generation was built for.
    pub feed_id: Option<FeedId>,
}

/// What a transaction has done to a database's catalogue, or to the tables in it.
#[derive(Serialize, Deserialize)]
pub enum CatalogueChange {
    Rows {
        /// The tables that now have one of these [checked](CatalogueRow::checked) `rows`, or none.
        tables: BTreeSet<TableId>,
        rows: Vec<CatalogueRow>,
        /// Other tables' generations that no longer match them.
        outdated: BTreeSet<Generation>,
    },
    /// The whole catalogue must be read again.
    Unknown,
}

/// The generation that serves an index. Every release begins it with the same three members.
#[derive(Clone, Serialize, Deserialize)]
pub struct IndexDescriptor {
    pub feed_id: FeedId,
    pub table: TableId,
    pub generation: Generation,
    /// Snapshots that include this transaction have the index.
    pub builder: Xid,
    /// The backfill's snapshot, if the generation replaced a live one, and its builder had not
    /// written the table. It then has the rows of every snapshot that covers this.
    pub rebuilt_at: Option<PgSnapshot>,
    /// Whether it gives those snapshots the same answers as the one that it replaced.
    pub has_same_mapping: bool,
    pub definition: Arc<IndexDefinition>,
    pub projection: IndexProjection,
    /// The generation is exact only while the table has this identity.
    pub identity: TableIdentity,
    /// And only while it has these partitions.
    pub partitions: Partitions,
    /// The last transaction that has made rows come or go with a whole partition. PostgreSQL shows
    /// that to older snapshots too, and the generation does not.
    pub repartitioned_by: Option<Xid>,
}

impl CatalogueRow {
    /// Whether an earlier release built it, whose descriptors may not match an unchanged table.
    pub fn is_of_earlier_release(&self) -> bool {
        self.format.is_some_and(|it| it < FORMAT)
    }

    /// Whether it has a descriptor, and its table still has the identity and the partitions in that.
    pub fn matches_table(&self, snapshot: &Snapshot) -> bool {
        let descriptor = self.descriptor.as_ref();
        descriptor.is_some_and(|it| {
            it.identity_at(snapshot).as_ref() == Some(&it.identity)
                && PartitionIdentity::read_all(it.table, snapshot) == it.partitions
        })
    }

    /// Whether a label of an enum in the index has been renamed since its build.
    pub fn has_other_labels(&self, snapshot: &Snapshot) -> bool {
        let Some(old) = &self.descriptor else { return false };
        old.identity_at(snapshot).is_some_and(|it| it.renamed_labels != old.identity.renamed_labels)
    }

    /// The row as the relay needs it: without its descriptor unless that matches its table, and not at
    /// all if the table is gone.
    pub fn checked(mut self, snapshot: &Snapshot) -> Option<CatalogueRow> {
        if !self.matches_table(snapshot) {
            self.table.name()?;
            self.descriptor = None;
        }
        Some(self)
    }
}

impl CatalogueChange {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data always encodes")
    }

    /// The WAL may have one from another release, whose descriptors are different.
    pub fn decode(bytes: &[u8]) -> CatalogueChange {
        postcard::from_bytes(bytes).unwrap_or(CatalogueChange::Unknown)
    }
}

impl IndexDescriptor {
    /// The identity that its table has at `snapshot`, unless the table is gone.
    pub fn identity_at(&self, snapshot: &Snapshot) -> Option<TableIdentity> {
        self.projection.identity(self.table, snapshot)
    }

    /// Whether this transaction may have altered its table, or its view or one of that's tables.
    pub fn is_locked(&self) -> bool {
        let selected =
            self.projection.is_view().then(|| self.table.selected_tables(&Snapshot::latest()));
        let tables =
            self.projection.base_tables().into_iter().chain(selected.into_iter().flatten());
        let mut all = tables.chain([self.table]);
        all.any(|it| it.is_locked(LockMode::ShareUpdateExclusive))
    }

    /// Where its table's rows are.
    pub fn storages(&self) -> impl Iterator<Item = TableStorage> {
        let own =
            Vec::from_iter(self.identity.clone().storages_mut(self.table).iter().map(|it| *it.1));
        own.into_iter().chain(self.partitions.values().filter_map(|partition| partition.storage))
    }

    /// Whether the generation shows the table as `pg_snapshot` does. Positions in the feed cannot
    /// tell, since the feed lacks what was done to the table before it had an index.
    pub fn answers(&self, pg_snapshot: &PgSnapshot) -> bool {
        (pg_snapshot.includes(self.builder) && self.has_partitions_of(pg_snapshot))
            || (self.has_same_mapping && self.has_rows_before_commit(pg_snapshot))
    }

    /// Whether it has the rows of a snapshot that does not include its builder.
    pub fn has_rows_before_commit(&self, pg_snapshot: &PgSnapshot) -> bool {
        self.rebuilt_at.as_ref().is_some_and(|it| pg_snapshot.covers(it))
            && self.has_partitions_of(pg_snapshot)
    }

    fn has_partitions_of(&self, pg_snapshot: &PgSnapshot) -> bool {
        self.repartitioned_by.is_none_or(|xid| pg_snapshot.includes(xid))
    }
}

/// One entry for each table that has a row at `snapshot`. Without the extension there are none.
pub fn read(snapshot: &Snapshot) -> Vec<CatalogueRow> {
    let mut by_table = BTreeMap::<TableId, Vec<IndexesRow>>::new();
    for row in IndexesTable::with(|it| it.rows(snapshot)).unwrap_or_default() {
        if let Some(table) = row.table {
            by_table.entry(table).or_default().push(row);
        }
    }
    let entry = |(table, rows): (TableId, Vec<IndexesRow>)| {
        let row = rows.iter().map(StoredRow::decode).min_by_key(precedence)?;
        let descriptor = row.descriptor(table);
        let (feed_id, generation) = row.generation(table).unzip();
        let RowHeader { definition, format, built_in, .. } = row.header;
        Some(CatalogueRow { table, definition, format, built_in, descriptor, generation, feed_id })
    };
    by_table.into_iter().filter_map(entry).collect()
}

/// The tables whose rows [lack marks](StoredRow::lacks_marks) at `snapshot`.
pub fn unmarked(snapshot: &Snapshot) -> Vec<TableId> {
    let rows = IndexesTable::with(|it| it.rows(snapshot)).unwrap_or_default();
    let table = |row: &IndexesRow| row.table.filter(|&it| StoredRow::decode(row).lacks_marks(it));
    rows.iter().filter_map(table).collect()
}

/// Of several rows for one table, the least counts. That is the one that the extension wrote, or else
/// the one of the latest build.
fn precedence(row: &StoredRow) -> Reverse<(bool, Option<Generation>)> {
    Reverse((row.is_own, row.last_generation()))
}

/// The table's row as it is now. The caller's lock on the table keeps it so.
pub fn find(table: TableId) -> Option<CatalogueRow> {
    read(&Snapshot::latest()).into_iter().find(|entry| entry.table == table)
}

/// The descriptor in the table's row at `snapshot`.
pub fn descriptor_at(table: TableId, snapshot: &Snapshot) -> Option<IndexDescriptor> {
    read(snapshot).into_iter().find(|entry| entry.table == table)?.descriptor
}

/// Changes the table's row and its body. A transaction that has locked only a partition may do so too,
/// so this takes a lock of the row's own, and reads the row again.
pub fn amend(table: TableId, change: impl FnOnce(&mut StoredRow, &mut String)) {
    IndexesTable::lock_row(table);
    if let Some((mut row, mut body)) = stored(table) {
        change(&mut row, &mut body);
        write(table, Some((&row, &body)));
    }
}

/// The same for the descriptor in it.
pub fn update(table: TableId, change: impl FnOnce(&mut IndexDescriptor)) {
    amend(table, |row, _| {
        if let Some(mut descriptor) = row.descriptor(table) {
            change(&mut descriptor);
            row.set_descriptor(&descriptor);
        }
    });
}

/// What `create_index` was given for the table. It can be megabytes long, so it is no part of an
/// [`CatalogueRow`]: every DDL command reads all of those.
pub fn body(table: TableId) -> String {
    stored(table).unwrap_or_else(|| raise(no_index(&table.name().unwrap_or_default()))).1
}

/// The table's row as it is now, with its body.
pub fn stored(table: TableId) -> Option<(StoredRow, String)> {
    with_bodies(Some(table), |_| true).into_iter().min_by_key(|it| precedence(&it.0))
}

/// The same of the rows that SQL has added.
pub fn loaded(table: TableId) -> Option<(StoredRow, String)> {
    let rows = with_bodies(Some(table), |row| !row.is_own);
    rows.into_iter().min_by_key(|it| precedence(&it.0))
}

/// Deletes some of the rows that await their tables, and returns them with their bodies.
pub fn take_awaiting(is_wanted: impl Fn(&RowHeader) -> bool) -> Vec<(StoredRow, String)> {
    let is_wanted = |row: &IndexesRow| row.is_own && is_wanted(&StoredRow::decode(row).header);
    let rows = with_bodies(None, is_wanted);
    if !rows.is_empty() {
        with_write_lock(|indexes| indexes.delete(None, is_wanted));
    }
    rows
}

pub fn add_awaiting(row: &StoredRow, body: &str) {
    with_write_lock(|it| it.insert(None, &row.header.definition.name.text, body, &row.encode()));
}

/// Deletes the rows that this transaction has added otherwise than through the extension.
pub fn discard_loaded() {
    let is_loaded = |row: &IndexesRow| row.is_uncommitted && !row.is_own;
    with_write_lock(|indexes| {
        let loaded = indexes.rows(&Snapshot::latest()).into_iter().filter(is_loaded);
        loaded.for_each(|row| indexes.delete(row.table, is_loaded));
    });
}

fn with_bodies(
    table: Option<TableId>,
    is_wanted: impl Fn(&IndexesRow) -> bool,
) -> Vec<(StoredRow, String)> {
    let rows = IndexesTable::with(|it| it.rows_of(table, is_wanted));
    rows.into_iter().flatten().map(|(row, body)| (StoredRow::decode(&row), body)).collect()
}

/// Replaces the table's row by this one with its body, or deletes it. The caller must have that
/// announced to the relay.
pub fn write(table: TableId, row: Option<(&StoredRow, &str)>) {
    IndexesTable::lock_row(table);
    with_write_lock(|indexes| {
        indexes.delete(Some(table), |_| true);
        if let Some((row, body)) = row {
            indexes.insert(Some(table), &row.header.definition.name.text, body, &row.encode());
        }
    });
}

fn with_write_lock(work: impl FnOnce(&IndexesTable)) {
    transaction::expect_no_lazy_vacuum();
    if IndexesTable::with_write_lock(work).is_none() {
        refuse!(WRONG_STATE, "snapdex.indexes is missing or altered; create the extension again");
    }
}
