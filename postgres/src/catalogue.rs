//! The table `snapdex.indexes`, which is the only record of which indexes a database has.
//!
//! Because it is a table, it commits and rolls back with the transaction that changed it. A row can
//! outlive its index, in a dump or a copy of the server. The row is then *stale*, and can only be
//! used to rebuild the index.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::Generation;
use snapdex_schema::IndexDefinition;

use crate::error::{no_index, raise, refuse};
use crate::index_name::{IndexName, Naming};
use crate::index_projection::IndexProjection;
use crate::pg::{
    DatabaseId, IndexesTable, LockMode, PartitionIdentity, Partitions, Snapshot, StoredDescriptor,
    TableId, TableIdentity, TableStorage, transaction,
};
use crate::xid::{PgSnapshot, Xid};

/// A random id for one unbroken run of the feed.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedId(pub u64);

/// A row of `snapdex.indexes`.
#[derive(Serialize, Deserialize)]
pub struct CatalogueRow {
    pub table: TableId,
    pub name: IndexName,
    /// They outlast the descriptor, so that a search of an alias does not pass over a stale index.
    pub aliases: Vec<String>,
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
    /// A rename changes this. The definition keeps the name that the index had at its build.
    pub name: IndexName,
}

impl CatalogueRow {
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
    /// The names of the mapped columns.
    pub fn columns(&self) -> Vec<String> {
        self.definition.mapping.columns.iter().map(|it| it.name.clone()).collect()
    }

    /// The identity that its table has at `snapshot`, unless the table is gone.
    pub fn identity_at(&self, snapshot: &Snapshot) -> Option<TableIdentity> {
        self.projection.identity(self.table, snapshot)
    }

    /// Whether this transaction may have altered its table, or its view or one of that's tables.
    pub fn is_locked(&self) -> bool {
        let mut all = self.projection.base_tables().into_iter().chain([self.table]);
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
    let mut entries = BTreeMap::<TableId, CatalogueRow>::new();
    for (table, text, stored) in
        IndexesTable::with(|it| it.descriptors(snapshot)).unwrap_or_default()
    {
        let (StoredDescriptor::Own(bytes) | StoredDescriptor::Dumped(bytes)) = &stored;
        let is_dumped = matches!(stored, StoredDescriptor::Dumped(_));
        let descriptor = postcard::from_bytes::<IndexDescriptor>(bytes).ok();
        // Restoring a dump can add rows beside the one that we wrote, which alone names this table.
        if entries.get(&table).is_none_or(|other| other.generation.is_none()) {
            let head = postcard::from_bytes::<(FeedId, TableId, Generation)>(bytes).ok();
            // A copy of a database has its template's rows, even with their `xmin`s.
            let is_copy =
                descriptor.as_ref().is_some_and(|it| it.identity.database != DatabaseId::current());
            let aliases =
                descriptor.as_ref().map_or(Vec::new(), |it| it.definition.aliases.clone());
            let head = head.filter(|head| head.1 == table && !is_copy && !is_dumped);
            let (feed_id, generation) = head.map(|head| (head.0, head.2)).unzip();
            let descriptor =
                descriptor.filter(|it| head.is_some() && it.definition.mapping.is_current());
            let naming = descriptor.as_ref().map_or(Naming::Table, |it| it.name.naming);
            let name = IndexName { text, naming };
            entries.insert(
                table,
                CatalogueRow { table, name, aliases, descriptor, generation, feed_id },
            );
        }
    }
    entries.into_values().collect()
}

/// The table's row as it is now. The caller's lock on the table keeps it so.
pub fn find(table: TableId) -> Option<CatalogueRow> {
    read(&Snapshot::latest()).into_iter().find(|entry| entry.table == table)
}

/// The descriptor in the table's row at `snapshot`.
pub fn descriptor_at(table: TableId, snapshot: &Snapshot) -> Option<IndexDescriptor> {
    read(snapshot).into_iter().find(|entry| entry.table == table)?.descriptor
}

/// What the table's index was when it was dumped, if it has been restored and is yet to be built.
pub fn dumped_descriptor(table: TableId) -> Option<IndexDescriptor> {
    let rows = IndexesTable::with(|it| it.descriptors(&Snapshot::latest()))?;
    let mut last = None;
    for (.., stored) in rows.into_iter().filter(|row| row.0 == table) {
        let StoredDescriptor::Dumped(bytes) = stored else { return None };
        last = postcard::from_bytes(&bytes).ok();
    }
    last
}

/// Changes the descriptor in the table's row. A transaction that has locked only a partition may do
/// so too, so this takes a lock of the row's own, and reads the row again.
pub fn update(table: TableId, change: impl FnOnce(&mut IndexDescriptor)) {
    IndexesTable::lock_row(table);
    if let Some(mut descriptor) = descriptor_at(table, &Snapshot::latest()) {
        change(&mut descriptor);
        write(table, Some((&body(table), &descriptor)), StoredDescriptor::Own);
    }
}

/// What `create_index` was given for the table. It can be megabytes long, so it is no part of an
/// [`CatalogueRow`]: every DDL command reads all of those.
pub fn body(table: TableId) -> String {
    let body = IndexesTable::with(|it| it.body(table, &Snapshot::latest())).flatten();
    body.unwrap_or_else(|| raise(no_index(&table.name().unwrap_or_default())))
}

/// Replaces the table's row by one with this body and descriptor, or deletes it. The caller must
/// have that announced to the relay.
pub fn write(
    table: TableId,
    row: Option<(&str, &IndexDescriptor)>,
    stored_as: fn(Vec<u8>) -> StoredDescriptor,
) {
    transaction::expect_no_lazy_vacuum();
    let written = IndexesTable::with_write_lock(|indexes| {
        indexes.delete(table);
        if let Some((body, descriptor)) = row {
            let encoded = postcard::to_stdvec(descriptor).expect("plain data always encodes");
            indexes.insert(table, &descriptor.name.text, body, stored_as(encoded));
        }
    });
    if written.is_none() {
        refuse!(WRONG_STATE, "snapdex.indexes is missing or altered; create the extension again");
    }
}
