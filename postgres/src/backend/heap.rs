//! Reading all the rows of a table that has no partitions, or of one partition, for an index.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_schema::{Key, Result, Row, Value, joins};

use super::view_rows::ViewRows;
use crate::error::refuse;
use crate::index_projection::{IndexProjection, ViewProjection};
use crate::pg::{
    HeapScan, KeyCollector, KeyHasher, LockMode, PrimaryKeyCheck, ScannedKeys, Snapshot, Table,
    TableId, Tid, Tuple,
};
use crate::projection::{HeapProjection, Projection};

/// A table that stores rows of an index.
pub struct Heap {
    pub table: Table,
    /// Where the index's values are in those rows. For a view's table, it has only the key.
    pub projection: Projection,
    view_rows: Option<ViewRows>,
}

/// What another process needs to read a [`Heap`] in the same way.
#[derive(Clone, Serialize, Deserialize)]
pub struct HeapLayout {
    projection: Projection,
    in_view: Option<(Arc<ViewProjection>, joins::TableId)>,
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

    pub fn with_layout(table: Table, HeapLayout { projection, in_view }: HeapLayout) -> Heap {
        let view_rows = in_view.map(|(view, id)| ViewRows::new(&table, &view, id));
        Heap { table, projection, view_rows }
    }

    pub fn layout(&self) -> HeapLayout {
        let in_view = self.view_rows.as_ref().map(ViewRows::source);
        HeapLayout { projection: self.projection.clone(), in_view }
    }

    /// Whether a parallel worker may read its rows.
    pub fn is_parallel_safe(&self) -> bool {
        self.view_rows.as_ref().is_none_or(ViewRows::is_parallel_safe)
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

    /// Calls `visit` with the routing value and the contents of each row that `snapshot` sees. It
    /// then fails if the primary key has not kept them unique.
    pub fn read_rows(
        &self,
        snapshot: &Snapshot,
        visit: impl FnMut(Value, Row) -> Result<()>,
    ) -> Result<()> {
        let hasher = KeyHasher::random();
        let pages = 0..self.table.pages();
        let keys = self.read_pages(&mut self.table.scan(snapshot), pages, hasher, visit)?;
        self.expect_unique_keys(hasher, vec![keys]);
        Ok(())
    }

    /// The same for some pages only. It returns their keys for [`Heap::expect_unique_keys`].
    pub fn read_pages(
        &self,
        scan: &mut HeapScan,
        pages: Range<u32>,
        hasher: KeyHasher,
        mut visit: impl FnMut(Value, Row) -> Result<()>,
    ) -> Result<ScannedKeys> {
        scan.restart_at(pages.clone());
        let mut keys = KeyCollector::new(&self.table, pages, hasher);
        while let Some(tuple) = scan.next() {
            keys.add(&tuple, &self.projection.key(&tuple)?);
            if let Some((routing, row)) = self.version(&tuple)? {
                visit(routing, row)?;
            }
        }
        Ok(keys.finish())
    }

    /// Fails unless the primary key has each of the keys once. They are those of all the pages.
    pub fn expect_unique_keys(&self, hasher: KeyHasher, keys: Vec<ScannedKeys>) {
        let Heap { table, projection, .. } = self;
        let check = PrimaryKeyCheck::new(table, projection.key_columns(), hasher, keys);
        if let Some(damage) = check.find_damage() {
            refuse!(
                INDEX_CORRUPTED,
                "cannot index \"{}\", because its primary key {damage}; the table or one of its SQL \
                 indexes is damaged, so delete any repeated rows and REINDEX it",
                table.name()
            );
        }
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
