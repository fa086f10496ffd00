//! What the column `descriptor` of `snapdex.indexes` holds.
//!
//! ```text
//!   xmin │ header, in JSON │ the generation's descriptor, in postcard, if there is one
//! ```
//!
//! The header and the body are all that a rebuild needs. So the descriptor's layout can change at no
//! other cost than a rebuild.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::Generation;
use snapdex_relay::column_marks::{ColumnMarks, MarkedColumn};
use snapdex_relay::definition::{Naming, StoredDefinition};

use super::{FeedId, IndexDescriptor, ViewRecord, format8};
use crate::pg::{DatabaseId, IndexesRow, Table, TableId, transaction};

/// The folder format of the releases whose descriptors mean what ours do.
pub const FORMAT: u8 = 9;

/// Dumps have it, so a member that is added needs a default.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RowHeader {
    pub definition: StoredDefinition,
    /// The folder format of the release that last built the index, unless that is not known.
    pub format: Option<u8>,
    /// Where the row was written. A copy of a database has its template's rows, even with their `xmin`s.
    pub database: DatabaseId,
    /// The name of the database in which the index was last built, unless that is not known.
    pub built_in: Option<String>,
    /// The qualified name of a table that a restore has dropped, and has yet to create again.
    pub awaited_table: Option<String>,
    /// Whether the definition's names are known to mean this very relation's columns. Otherwise the
    /// relation has been made anew, and must match the marks or the record below before it is indexed.
    #[serde(default)]
    pub is_bound: bool,
    /// The marks of the definition's columns. A view has none, and nor has a dump of format 9 or earlier.
    #[serde(default)]
    pub marks: Option<ColumnMarks>,
    /// Those marks, in their columns' order. It is empty if an earlier release wrote the row.
    #[serde(default)]
    pub mark_order: Vec<u64>,
    /// The view as it last was while the row was bound to it.
    #[serde(default)]
    pub view: Option<ViewRecord>,
    /// Whether it has been kept through a restore of the extension, whose dump may bring other rows.
    pub is_provisional: bool,
}

/// A row without its body.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct StoredRow {
    pub header: RowHeader,
    descriptor: Vec<u8>,
    /// Whether the extension wrote it, and not SQL.
    pub is_own: bool,
}

impl StoredRow {
    /// The row of an index that has just been built.
    pub fn built(
        table: &Table,
        definition: StoredDefinition,
        descriptor: &IndexDescriptor,
    ) -> StoredRow {
        let mut header = RowHeader {
            built_in: Some(transaction::database_name()),
            ..RowHeader::new(definition, Some(FORMAT), DatabaseId::current())
        };
        header.record_marks(table, descriptor.projection.base_tables());
        let mut row = StoredRow { header, descriptor: Vec::new(), is_own: true };
        row.set_descriptor(descriptor);
        row
    }

    pub(super) fn decode(row: &IndexesRow) -> StoredRow {
        let mut values = serde_json::Deserializer::from_slice(&row.bytes).into_iter();
        let (header, descriptor) = match values.next() {
            Some(Ok(header)) => (header, &row.bytes[values.byte_offset()..]),
            _ => format8::decode(&row.name, &row.bytes),
        };
        let mut row = StoredRow { header, descriptor: descriptor.to_vec(), is_own: row.is_own };
        // Earlier releases lack that member. A row that has a descriptor has followed its relation ever
        // since the build, in this database or in the one that was dumped.
        row.header.is_bound |= !descriptor.is_empty();
        if row.is_copy() && row.header.definition.name.naming == Naming::Setting {
            row.header.definition.name.naming = Naming::SettingOfCopy;
        }
        row
    }

    /// The bytes that the extension writes for it in this database. Whatever generation a row from
    /// elsewhere names must not come to pass for ours.
    pub(super) fn encode(&self) -> Vec<u8> {
        let header = RowHeader { database: DatabaseId::current(), ..self.header.clone() };
        let mut bytes = serde_json::to_vec(&header).expect("plain data always encodes");
        bytes.extend(self.local_descriptor());
        bytes
    }

    /// Whether it came with its database's template.
    pub fn is_copy(&self) -> bool {
        self.is_own && self.header.database != DatabaseId::current()
    }

    /// Whether an earlier release built it for this very table, and recorded less than a restore needs.
    pub fn lacks_marks(&self, table: TableId) -> bool {
        self.header.mark_order.is_empty()
            && self.header.view.is_none()
            && self.generation(table).is_some()
            && !self.header.definition.columns.is_empty()
            && table.name().is_some()
            && (!table.is_view() || self.descriptor(table).is_some())
    }

    /// The same definition, with no generation.
    pub fn unbuilt(self) -> StoredRow {
        StoredRow { descriptor: Vec::new(), ..self }
    }

    /// The generation that was built for the table, and its feed. Every release begins a descriptor so.
    pub fn generation(&self, table: TableId) -> Option<(FeedId, Generation)> {
        let (feed_id, own, generation) = head(self.local_descriptor())?;
        (own == table).then_some((feed_id, generation))
    }

    /// The generation that it had where it came from.
    pub(super) fn last_generation(&self) -> Option<Generation> {
        head(&self.descriptor).map(|(.., generation)| generation)
    }

    /// The table's descriptor, unless that has another layout or another release's segments.
    pub fn descriptor(&self, table: TableId) -> Option<IndexDescriptor> {
        let (it, rest) =
            postcard::take_from_bytes::<IndexDescriptor>(self.local_descriptor()).ok()?;
        (rest.is_empty() && it.table == table && it.definition.mapping.is_current()).then_some(it)
    }

    pub fn set_descriptor(&mut self, descriptor: &IndexDescriptor) {
        self.descriptor = postcard::to_stdvec(descriptor).expect("plain data always encodes");
    }

    fn local_descriptor(&self) -> &[u8] {
        if self.is_own && !self.is_copy() { &self.descriptor } else { &[] }
    }
}

impl RowHeader {
    pub(super) fn new(
        definition: StoredDefinition,
        format: Option<u8>,
        database: DatabaseId,
    ) -> Self {
        RowHeader {
            definition,
            format,
            database,
            built_in: None,
            awaited_table: None,
            is_bound: true,
            marks: None,
            mark_order: Vec::new(),
            view: None,
            is_provisional: false,
        }
    }

    /// Marks the table's columns, or those of the view's `base_tables`, and records what a restored
    /// relation must match. The caller has locked them all.
    pub fn record_marks(&mut self, table: &Table, base_tables: BTreeSet<TableId>) {
        if table.is_view() {
            base_tables.into_iter().for_each(|it| _ = Table::peek(it, Table::mark_columns));
            self.view = Some(ViewRecord::of(table));
        } else {
            let read = table.mark_columns().into_iter().filter(|it| self.definition.reads(&it.0));
            let marks = Vec::from_iter(read.filter_map(|(name, mark)| Some((name, mark?))));
            self.mark_order = marks.iter().map(|it| it.1).collect();
            self.marks = Some(marks.into_iter().collect());
        }
    }

    /// The mark that one of the definition's columns had.
    fn mark_of(&self, column: &str) -> Option<u64> {
        self.marks.as_ref()?.get(column).copied()
    }

    /// The definition's columns in the order that they had, or else in that of those `found`.
    pub fn recorded_columns(&self, found: &[MarkedColumn]) -> Vec<MarkedColumn> {
        let columns = self.definition.columns.iter().map(|it| (it.clone(), self.mark_of(it)));
        let mut columns = Vec::from_iter(columns);
        columns.sort_by_cached_key(|&(_, mark)| {
            let recorded = self.mark_order.iter().position(|&it| Some(it) == mark);
            (recorded, found.iter().position(|it| it.1 == mark))
        });
        columns
    }
}

pub(super) fn head(descriptor: &[u8]) -> Option<(FeedId, TableId, Generation)> {
    postcard::from_bytes(descriptor).ok()
}
