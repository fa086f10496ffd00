//! The table `snapdex.indexes`, which alone says which indexes there are.
//!
//! Being a table, it commits and rolls back with whatever changed it. A row can outlive the index
//! that it describes, in a dump or a copy of the server. It is then *stale*: good for rebuilding
//! the index, and for nothing else.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::Generation;
use snapdex_schema::IndexDefinition;

use crate::pg::{IndexesTable, Snapshot, TableId};
use crate::shape::Shape;
use crate::xid::{PgSnapshot, Xid};

/// Tells one unbroken run of the feed from every other. It is drawn at random.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin(pub u64);

/// One row.
pub struct Entry {
    pub table: TableId,
    /// What `create_index` was given.
    pub body: String,
    /// Missing if it was written for another table's id, or cannot be read.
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
}

impl Descriptor {
    /// Whether the generation shows the table as `seen` does. Places in the feed cannot tell, since
    /// the feed lacks what was done to the table before it had an index.
    pub fn answers(&self, seen: &PgSnapshot) -> bool {
        seen.includes(self.builder) || self.answers_since.as_ref().is_some_and(|it| seen.covers(it))
    }
}

/// The rows that `snapshot` sees. Without the extension there are none.
pub fn read(snapshot: &Snapshot) -> Vec<Entry> {
    let entry = |(table, body, descriptor): (TableId, String, Vec<u8>)| {
        let descriptor = postcard::from_bytes::<Descriptor>(&descriptor).ok();
        Entry { table, body, descriptor: descriptor.filter(|it| it.table == table) }
    };
    IndexesTable::open().map_or(vec![], |it| it.rows(snapshot)).into_iter().map(entry).collect()
}

/// The table's row as it is now. The caller's lock on the table keeps it so.
pub fn find(table: TableId) -> Option<Entry> {
    read(&Snapshot::latest()).into_iter().find(|entry| entry.table == table)
}

/// Replaces the table's row, or deletes it.
pub fn write(table: TableId, row: Option<(&str, &Descriptor)>) {
    let indexes = IndexesTable::open().expect("its functions are running");
    indexes.delete(table);
    if let Some((body, descriptor)) = row {
        let bytes = postcard::to_stdvec(descriptor).expect("plain data always encodes");
        indexes.insert(table, &descriptor.definition.name, body, &bytes);
    }
}
