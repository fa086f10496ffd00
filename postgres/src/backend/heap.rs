//! Reading all the rows of a table that has no partitions, or of one partition, for an index.

use snapdex_schema::{Key, Result, Row, Value, joins};

use super::view_rows::ViewRows;
use crate::error::refuse;
use crate::index_projection::IndexProjection;
use crate::pg::{
    LockMode, PrimaryKeyCheck, RunningTransactions, Snapshot, Table, TableId, Tid, Tuple,
};
use crate::projection::{HeapProjection, Projection};

/// A table that stores rows of an index.
pub struct Heap {
    pub table: Table,
    /// Where the index's values are in those rows. For a view's table, it has only the key.
    pub projection: Projection,
    view_rows: Option<ViewRows>,
}

impl Heap {
    /// All that a build reads, in order. A view's root comes last, since it is joined as it arrives.
    pub fn all(indexed: &Table, projection: &IndexProjection) -> Vec<Heap> {
        let IndexProjection::View(view) = projection else {
            let heaps = indexed.heaps(LockMode::ShareUpdateExclusive).into_iter();
            return heaps.map(|heap| Heap::new(indexed.id(), heap, projection)).collect();
        };
        let heap = |at: usize| {
            let table =
                Table::open(view.tables[at].rest.table, LockMode::Held).expect("it is locked");
            let view_rows = Some(ViewRows::new(&table, view, joins::TableId(at as u16)));
            Heap { table, projection: view.tables[at].key.clone(), view_rows }
        };
        (0..view.tables.len()).rev().map(heap).collect()
    }

    /// `table` is the `indexed` one, whose `projection` is given, or is one of its partitions.
    pub fn new(indexed: TableId, table: Table, projection: &IndexProjection) -> Heap {
        let IndexProjection::Table(projection) = projection else {
            unreachable!("a view has no rows")
        };
        let projection = projection.for_heap(indexed, table.id());
        let key = projection.key_columns().iter().map(|column| column.column_index);
        if !key.eq(table.key_column_indexes()) {
            refuse!(
                NOT_SUPPORTED,
                "cannot index the partition \"{}\", because its primary key is not its table's",
                table.name()
            );
        }
        Heap { table, projection, view_rows: None }
    }

    /// The routing value and the contents of one of its rows, unless the index leaves that out.
    pub fn version(&self, tuple: &Tuple) -> Result<Option<(Value, Row)>> {
        match &self.view_rows {
            Some(rows) => rows.version(&self.table, tuple),
            None => Ok(Some((self.projection.routing(tuple)?, self.projection.row(tuple)?))),
        }
    }

    /// The routing value and the key of that version.
    pub fn side_record(&self, tuple: &Tuple) -> Result<Option<(Value, Key)>> {
        match &self.view_rows {
            Some(rows) => rows.side_record(&self.table, tuple),
            None => Ok(Some((self.projection.routing(tuple)?, self.projection.key(tuple)?))),
        }
    }

    /// Waits for the other transactions that have written it so far. They are found by their locks,
    /// and by their ids in its pages, because a cursor that fails releases its locks. That pass also
    /// checks for changes that this server has not made: see [`RunningTransactions`].
    pub fn wait_for_writers(&self) {
        let running = RunningTransactions::find(&self.table).unwrap_or_else(|change| {
            refuse!(
                DATA_CORRUPTED,
                "cannot index \"{}\", because its {change}; the table is newer than the WAL, as \
                 it can be in a plain copy of a running server, so restore a proper backup, or \
                 check its rows and copy them into a new table",
                self.table.name()
            );
        });
        self.table.id().wait_for_writers();
        running.wait();
    }

    /// Calls `visit` with the page, the routing value and the contents of each row that `snapshot`
    /// sees. It then fails if the primary key has not kept them unique.
    pub fn read_rows(
        &self,
        snapshot: &Snapshot,
        mut visit: impl FnMut(u32, Value, Row) -> Result<()>,
    ) -> Result<()> {
        let Heap { table, projection, .. } = self;
        let mut scan = table.scan(snapshot);
        let mut keys = PrimaryKeyCheck::new(table, projection.key_columns());
        while let Some(tuple) = scan.next() {
            keys.add(&tuple, &projection.key(&tuple)?);
            if let Some((routing, row)) = self.version(&tuple)? {
                visit(tuple.tuple_id().0, routing, row)?;
            }
        }
        if let Some(damage) = keys.find_damage() {
            refuse!(
                INDEX_CORRUPTED,
                "cannot index \"{}\", because its primary key {damage}; the table or one of its SQL \
                 indexes is damaged, so delete any repeated rows and REINDEX it",
                table.name()
            );
        }
        Ok(())
    }
}

/// The versions that a snapshot sees, each with its TID in a form that can be compared.
pub fn versions<'a>(
    table: &'a Table,
    snapshot: &'a Snapshot,
) -> impl Iterator<Item = ((u32, u16), Tid)> {
    let mut scan = table.scan(snapshot);
    std::iter::from_fn(move || scan.next().map(|tuple| (tuple.tuple_id(), tuple.tid()))).fuse()
}
