//! What a [`Projection`] does with stored rows, apart from reading them.

pub use snapdex_relay::projection::{Projection, expect_known_exclusions, infer_mapping};
use snapdex_relay::table::{TableColumns, TableRow};
use snapdex_schema::{Result, Value};

use crate::pg::{self, Attribute, MappedColumn, Table, TableId, Tuple};

pub trait HeapProjection {
    /// The same columns of `table` in one of its heaps, which may have them in another order.
    fn for_heap(&self, table: TableId, heap: TableId) -> Projection;

    /// Whether the table's primary key has a new version, and no other live row with its key.
    fn has_unique_key(&self, table: &Table, old: Option<&Tuple>, new: &Tuple) -> Result<bool>;

    /// Whether an update left all that the index reads as it was.
    fn is_unchanged(&self, old: &Tuple, new: &Tuple) -> bool;

    /// Fails if the index could not hold the row, unless the table no longer has the index's columns.
    fn check(&self, tuple: &Tuple) -> Result<()>;
}

impl HeapProjection for Projection {
    fn for_heap(&self, table: TableId, heap: TableId) -> Projection {
        if heap == table {
            return self.clone();
        }
        // No table has that many columns, so reading a missing one is an error.
        self.rearranged(|index| table.column_index_in(heap, index).unwrap_or(u16::MAX))
    }

    fn has_unique_key(&self, table: &Table, old: Option<&Tuple>, new: &Tuple) -> Result<bool> {
        // A HOT update that keeps the key inherits the old version's entry in the B-tree.
        let has_same_key =
            |old: &Tuple| self.key_columns().iter().all(|&it| old.has_same_bytes(new, it));
        if new.is_heap_only() && old.is_some_and(has_same_key) {
            return Ok(true);
        }
        pg::is_only_row_with_key(table, new, self.key_columns())
    }

    fn is_unchanged(&self, old: &Tuple, new: &Tuple) -> bool {
        self.all_columns().all(|&column| old.has_same_bytes(new, column))
    }

    fn check(&self, tuple: &Tuple) -> Result<()> {
        if self.all_columns().all(|&column| tuple.has_column(column)) {
            self.routing(tuple)?;
            self.row(tuple)?;
        }
        Ok(())
    }
}

impl TableColumns for Table {
    fn name(&self) -> String {
        self.name()
    }

    fn attributes(&self) -> Vec<Attribute> {
        self.attributes()
    }

    fn key_column_indexes(&self) -> Vec<u16> {
        self.key_column_indexes()
    }

    fn declared_collation(&self, column_index: u16) -> Option<String> {
        self.declared_collation(column_index)
    }
}

impl TableRow for Tuple<'_> {
    fn value(&self, column: MappedColumn) -> Result<Value> {
        self.value(column)
    }

    fn describe(&self) -> String {
        let (page, offset) = self.tuple_id();
        format!("the row with the ctid ({page},{offset})")
    }
}
