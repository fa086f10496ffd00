//! Estimating how much a commit will add to the tables' memory, before it is logged.

use std::collections::BTreeSet;

use super::Transaction;
use crate::catalogue::CatalogueChange;
use crate::heap::{INDEX_ENTRY_BYTES, VERSION_OVERHEAD_BYTES};
use crate::{ColumnType, Table};

/// What a commit will add to [`Database::size_bytes`](crate::Database::size_bytes), at most.
#[derive(Clone, Copy, Debug, Default)]
pub struct TableGrowth {
    /// The memory that it needs if the tables stay as they are until it is applied.
    pub bytes: usize,
    /// How many versions it makes or ends.
    pub versions: usize,
    /// How many secondary indexes it creates.
    pub indexes: usize,
    /// How many more tables and secondary indexes it creates than it drops.
    pub relations: usize,
}

impl TableGrowth {
    /// The further memory for one commit's versions in the other's indexes, when neither has been
    /// applied yet.
    pub fn bytes_shared_with(self, other: TableGrowth) -> usize {
        (self.versions * other.indexes + self.indexes * other.versions) * INDEX_ENTRY_BYTES
    }
}

impl Transaction {
    /// Whether committing it would add a row, a table or a secondary index.
    pub fn enlarges_tables(&self) -> bool {
        let adds = |definition: &CatalogueChange| {
            matches!(definition, CatalogueChange::Create(..) | CatalogueChange::AddIndex(_))
        };
        self.makes_rows() || self.definitions.iter().any(|(.., definition)| adds(definition))
    }

    /// What committing it would add to the tables' memory.
    pub fn growth(&self) -> TableGrowth {
        let mut growth = TableGrowth {
            bytes: self.definition_bytes,
            relations: self.added_relations(),
            ..TableGrowth::default()
        };
        let defined = self.definitions_by_table.keys();
        let written = self.written_tables().map(|table| &table.schema().name);
        let names: BTreeSet<_> = defined.chain(written).collect();
        for table in names.into_iter().filter_map(|name| self.table(name)) {
            // Several indexes on one column share their entries.
            let indexed: BTreeSet<_> = table.indexes().iter().map(|index| index.column).collect();
            let (new_indexes, old_versions) = {
                let heap = table.heap.read();
                let unbuilt = indexed.iter().filter(|column| heap.secondary(**column).is_none());
                (unbuilt.count(), heap.version_count())
            };
            growth.indexes += new_indexes;
            growth.bytes += new_indexes * old_versions * INDEX_ENTRY_BYTES;
            if let Some((_, own)) = self.writes.get(&table.id()) {
                let own = own.read();
                // A text key is stored twice, and may be nearly all of its row.
                let schema = table.schema();
                let copies =
                    if schema.columns[schema.key].kind == ColumnType::Text { 2 } else { 1 };
                growth.versions += own.len();
                growth.bytes += copies * own.created_bytes()
                    + own.len() * (VERSION_OVERHEAD_BYTES + indexed.len() * INDEX_ENTRY_BYTES);
            }
        }
        growth
    }

    fn added_relations(&self) -> usize {
        let count = |table: Option<Table>| table.map_or(0, |table| table.relation_count());
        let defined = || self.definitions_by_table.keys();
        let after: usize = defined().map(|name| count(self.table(name))).sum();
        after.saturating_sub(defined().map(|name| count(self.database.table(name))).sum())
    }
}
