//! The table `snapdex.indexes`, which alone says which indexes there are.
//!
//! Being a table, it commits and rolls back with whatever changed it. A row can outlive the index
//! that it describes, in a dump or a copy of the server. It is then *stale*: good for rebuilding
//! the index, and for nothing else.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::Generation;
use snapdex_schema::IndexDefinition;

use crate::error::{no_index, raise, refuse};
use crate::pg::{Identity, IndexesTable, Snapshot, TableId, transaction};
use crate::shape::Shape;
use crate::xid::{PgSnapshot, Xid};

/// Tells one unbroken run of the feed from every other. It is drawn at random.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin(pub u64);

/// One row.
pub struct Entry {
    pub table: TableId,
    /// Missing if the row came from a dump, or cannot be read.
    pub descriptor: Option<Descriptor>,
}

/// The generation that serves an index.
#[derive(Clone, Serialize, Deserialize)]
pub struct Descriptor {
    pub origin: Origin,
    pub table: TableId,
    pub generation: Generation,
    /// Snapshots that include this transaction have the index.
    pub builder: Xid,
    /// If it took the place of one with the same mapping, so do those that cover this, its base.
    pub answers_since: Option<PgSnapshot>,
    pub definition: Arc<IndexDefinition>,
    pub shape: Shape,
    /// The generation is exact only while the table has this identity.
    pub identity: Identity,
}

impl Descriptor {
    /// The identity that its table has at `snapshot`, unless the table is gone.
    pub fn identity_at(&self, snapshot: &Snapshot) -> Option<Identity> {
        Identity::read(self.table, &self.shape.places(), snapshot)
    }

    /// Whether the generation shows the table as `seen` does. Places in the feed cannot tell, since
    /// the feed lacks what was done to the table before it had an index.
    pub fn answers(&self, seen: &PgSnapshot) -> bool {
        seen.includes(self.builder) || self.answers_since.as_ref().is_some_and(|it| seen.covers(it))
    }
}

/// One entry for each table that has a row at `snapshot`. Without the extension there are none.
pub fn read(snapshot: &Snapshot) -> Vec<Entry> {
    let mut entries = BTreeMap::<TableId, Entry>::new();
    for (table, bytes) in IndexesTable::with(|it| it.descriptors(snapshot)).unwrap_or_default() {
        let descriptor = postcard::from_bytes::<Descriptor>(&bytes).ok();
        // Restoring a dump can add rows beside the one that we wrote, which alone has a descriptor.
        if entries.get(&table).is_none_or(|other| other.descriptor.is_none()) {
            let descriptor = descriptor.filter(|it| it.table == table);
            entries.insert(table, Entry { table, descriptor });
        }
    }
    entries.into_values().collect()
}

/// The table's row as it is now. The caller's lock on the table keeps it so.
pub fn find(table: TableId) -> Option<Entry> {
    read(&Snapshot::latest()).into_iter().find(|entry| entry.table == table)
}

/// What `create_index` was given for the table. It can be megabytes long, so it is no part of an
/// [`Entry`]: the relay reads all of those every second, and so does every DDL command.
pub fn body(table: TableId) -> String {
    let body = IndexesTable::with(|it| it.body(table, &Snapshot::latest())).flatten();
    body.unwrap_or_else(|| raise(no_index(&table.name().unwrap_or_default())))
}

/// Replaces the table's row, or deletes it.
pub fn write(table: TableId, row: Option<(&str, &Descriptor)>) {
    transaction::expect_no_lazy_vacuum();
    let written = IndexesTable::with(|indexes| {
        indexes.delete(table);
        if let Some((body, descriptor)) = row {
            let bytes = postcard::to_stdvec(descriptor).expect("plain data always encodes");
            indexes.insert(table, &descriptor.definition.name, body, &bytes);
        }
    });
    if written.is_none() {
        refuse!(WRONG_STATE, "snapdex.indexes is missing or altered; create the extension again");
    }
}
