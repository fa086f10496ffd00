//! The catalogue of tables.
//!
//! As in PostgreSQL, a statement sees the latest catalogue, whatever its snapshot. A [`Table`] is
//! immutable: a [`CatalogueChange`] returns a new one that shares the same rows. So a transaction
//! sees its own DDL by applying its changes to the committed table, with the same code that commits
//! them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::heap::Heap;
use crate::latch::Latch;
use crate::{Position, Schema};

/// The committed tables, by name.
pub(crate) type Catalogue = BTreeMap<String, Table>;

/// Distinguishes a table from an earlier table with the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u64);

/// A handle on a table, cheap to clone.
#[derive(Clone)]
pub struct Table {
    pub(crate) metadata: Arc<TableMetadata>,
    pub(crate) heap: Arc<Latch<Heap>>,
}

/// Everything about a table except its rows.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TableMetadata {
    pub id: TableId,
    pub schema: Arc<Schema>,
    pub created: Position,
    pub indexes: Vec<SecondaryIndexDefinition>,
    pub attachment: Option<AttachedSearchIndex>,
}

/// A secondary index, as defined by `CREATE INDEX`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecondaryIndexDefinition {
    /// Its name, which is unique among tables and indexes.
    pub name: String,
    /// The ordinal of its column.
    pub column: usize,
}

/// The search index of a table. This crate treats it as opaque bytes that commits attach and
/// detach.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachedSearchIndex {
    /// The host's encoded description of the index.
    pub descriptor: Bytes,
    /// The commit that attached it. To the attaching transaction itself, this is position 0.
    pub since: Position,
}

/// A search index that has been replaced or dropped. It is kept while an open snapshot sees it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FormerAttachment {
    pub table: String,
    pub attachment: AttachedSearchIndex,
    /// The commit that ended it.
    pub until: Position,
}

/// A DDL change to one table. The table's name is stored beside it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum CatalogueChange {
    Create(TableId, Arc<Schema>),
    Drop,
    AddIndex(SecondaryIndexDefinition),
    Attach(Option<Bytes>),
}

impl Table {
    /// Its id.
    pub fn id(&self) -> TableId {
        self.metadata.id
    }

    /// Its name and columns.
    pub fn schema(&self) -> &Schema {
        &self.metadata.schema
    }

    /// Its secondary indexes.
    pub fn indexes(&self) -> &[SecondaryIndexDefinition] {
        &self.metadata.indexes
    }

    /// The approximate memory that this handle has to itself, if its transaction has created or altered
    /// the table. Each lookup of such a table makes a new handle.
    pub fn handle_bytes(&self) -> usize {
        let indexes = self.indexes().iter().map(|index| size_of_val(index) + index.name.len());
        size_of::<Heap>() + size_of::<TableMetadata>() + indexes.sum::<usize>()
    }

    /// One for itself, and one for each secondary index.
    pub fn relation_count(&self) -> usize {
        1 + self.indexes().len()
    }

    /// Its own name, and those of its secondary indexes.
    pub(crate) fn relation_names(&self) -> impl Iterator<Item = &str> {
        let indexes = self.indexes().iter().map(|index| index.name.as_str());
        std::iter::once(self.schema().name.as_str()).chain(indexes)
    }

    /// Its search index.
    pub fn attachment(&self) -> Option<&AttachedSearchIndex> {
        self.metadata.attachment.as_ref()
    }

    /// The last commit that changed its rows. All snapshots at or after it see the same rows.
    pub fn last_written(&self) -> Position {
        self.heap.read().last_written
    }

    /// How many committed rows it has now.
    pub fn live_rows(&self) -> u64 {
        self.heap.read().live()
    }

    /// Whether one of its committed secondary indexes is [not filled yet](crate::Database::fill_index).
    pub fn has_unfilled_index(&self) -> bool {
        let heap = self.heap.read();
        self.indexes().iter().any(|index| heap.secondary(index.column).is_none())
    }

    pub(crate) fn new(metadata: TableMetadata) -> Table {
        let heap = Arc::new(Latch::new(Heap::new(&metadata.schema)));
        Table { metadata: Arc::new(metadata), heap }
    }

    /// Builds the secondary indexes of a table that has just been loaded, and that nobody else uses.
    pub(crate) fn build_indexes(&self) {
        for SecondaryIndexDefinition { column, .. } in self.indexes() {
            if !self.heap.read().has_secondary(*column) {
                let secondary = self.heap.read().build_secondary(*column);
                self.heap.write().add_secondary(secondary);
            }
        }
    }
}

impl CatalogueChange {
    /// The approximate memory that it uses, with the name of its table.
    pub fn size_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 256;
        OVERHEAD_BYTES
            + match self {
                CatalogueChange::Create(_, schema) => schema.size_bytes(),
                CatalogueChange::Attach(descriptor) => descriptor.as_ref().map_or(0, Bytes::len),
                CatalogueChange::Drop | CatalogueChange::AddIndex(_) => 0,
            }
    }

    /// Whether its outcome is the same, whatever changes came before it.
    pub fn replaces_table(&self) -> bool {
        matches!(self, CatalogueChange::Create(..) | CatalogueChange::Drop)
    }

    /// Returns `table` as it is after this change commits at `position`.
    pub fn apply(&self, table: Option<Table>, position: Position) -> Option<Table> {
        let amend = |change: &dyn Fn(&mut TableMetadata)| {
            let mut table = table?;
            change(Arc::make_mut(&mut table.metadata));
            Some(table)
        };
        match self {
            CatalogueChange::Create(id, schema) => Some(Table::new(TableMetadata {
                id: *id,
                schema: schema.clone(),
                created: position,
                indexes: Vec::new(),
                attachment: None,
            })),
            CatalogueChange::Drop => None,
            CatalogueChange::AddIndex(index) => amend(&|table| table.indexes.push(index.clone())),
            CatalogueChange::Attach(descriptor) => amend(&|table| {
                table.attachment = descriptor
                    .clone()
                    .map(|descriptor| AttachedSearchIndex { descriptor, since: position });
            }),
        }
    }
}
