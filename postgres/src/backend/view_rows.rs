//! Turning the rows of a view's table into versions and side records.

use std::sync::Arc;

use snapdex_link::MAX_ROW_BYTES;
use snapdex_schema::joins::{self, JoinKind, Joins, TableRow};
use snapdex_schema::{ErrorKind, Key, Result, Row, Value};

use crate::index_projection::{ViewProjection, ViewTable};
use crate::pg::views::TableRowReader;
use crate::pg::{Table, Tuple};
use crate::wire::Change;

/// Reads one use of a table in a view, for as long as the table stays locked.
pub struct ViewRows {
    view: Arc<ViewProjection>,
    id: joins::TableId,
    reader: TableRowReader,
}

/// A row, and its routing value if it is the root's.
type RoutedRow = (Option<Value>, TableRow);

impl ViewRows {
    pub fn new(table: &Table, view: &Arc<ViewProjection>, id: joins::TableId) -> ViewRows {
        let reader = TableRowReader::new(table, &view.tables[id.index()].rest);
        ViewRows { view: view.clone(), id, reader }
    }

    /// The view, and the table's place in it.
    pub fn source(&self) -> (Arc<ViewProjection>, joins::TableId) {
        (self.view.clone(), self.id)
    }

    pub fn is_parallel_safe(&self) -> bool {
        self.view.tables[self.id.index()].rest.is_parallel_safe()
    }

    /// What the cluster holds of a row. It holds nothing of one that can be in no document.
    pub fn version(&self, table: &Table, tuple: &Tuple) -> Result<Option<(Value, Row)>> {
        self.read(table, tuple)?.map_or(Ok(None), |row| self.encode(table, row))
    }

    /// The routing value and the key of that version.
    pub fn side_record(&self, table: &Table, tuple: &Tuple) -> Result<Option<(Value, Key)>> {
        Ok(self.read(table, tuple)?.and_then(|row| self.locate(row)))
    }

    /// What to send for a changed row. It is nothing if the view computes the same from both versions.
    pub fn changes(
        &self,
        table: &Table,
        old: Option<&Tuple>,
        new: Option<&Tuple>,
    ) -> Result<[Option<Change>; 2]> {
        let read = |tuple: Option<&Tuple>| tuple.map_or(Ok(None), |it| self.read(table, it));
        let (old, new) = (read(old)?, read(new)?);
        // Only their bytes tell 0.0 from -0.0.
        if old == new && postcard::to_stdvec(&old) == postcard::to_stdvec(&new) {
            return Ok([None, None]);
        }
        let version = new.map_or(Ok(None), |row| self.encode(table, row))?;
        Ok([
            old.and_then(|row| self.locate(row))
                .map(|(routing, key)| Change::SideRecord(routing, key)),
            version.map(|(routing, row)| Change::Version(routing, row)),
        ])
    }

    fn read(&self, table: &Table, tuple: &Tuple) -> Result<Option<RoutedRow>> {
        let ViewTable { key, .. } = &self.view.tables[self.id.index()];
        let join = self.view.joins().join(self.id);
        let is_optional = join.is_some_and(|it| matches!(it.kind, JoinKind::Left { .. }));
        let routing = join.is_none().then(|| key.routing(tuple)).transpose()?;
        Ok(self.reader.read(table, tuple, key.key(tuple)?, is_optional)?.map(|row| (routing, row)))
    }

    fn locate(&self, (own_routing, row): RoutedRow) -> Option<(Value, Key)> {
        let (routing, key) = self.view.joins().locate(&self.view.mapping, self.id, &row)?;
        Some((own_routing.unwrap_or(routing), key))
    }

    fn encode(&self, table: &Table, (own_routing, row): RoutedRow) -> Result<Option<(Value, Row)>> {
        match self.view.joins().encode(&self.view.mapping, self.id, &row)? {
            Some((_, stored)) if Joins::row_bytes(&stored) > MAX_ROW_BYTES => {
                Err(ErrorKind::Invalid.because(format!(
                    "a row of \"{}\" gives an indexed view more than {MAX_ROW_BYTES} bytes",
                    table.name()
                )))
            }
            stored => Ok(stored.map(|(routing, row)| (own_routing.unwrap_or(routing), row))),
        }
    }
}
