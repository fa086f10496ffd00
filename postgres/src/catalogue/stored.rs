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
use snapdex_relay::column_marks::ColumnMarks;
use snapdex_relay::column_places::{Rename, renames_after_build};
use snapdex_relay::definition::{Naming, StoredDefinition};

use super::{FeedId, IndexDescriptor, format8};
use crate::index_projection::IndexProjection;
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
    /// The marks of the definition's columns. A view has none, and nor has an earlier release's dump.
    /// `awaited_columns`, `renames` and `doubtful_column` are only for those.
    #[serde(default)]
    pub marks: Option<ColumnMarks>,
    /// For a view, the marks of its tables' columns from which the mapped ones are computed.
    #[serde(default)]
    pub input_marks: Option<BTreeSet<u64>>,
    /// The columns of the table that a restore dropped, until one has come back whose columns fit.
    pub awaited_columns: Vec<String>,
    /// Each renaming of a column that the index read, until that column is dropped.
    #[serde(default)]
    pub renames: Vec<Rename>,
    /// A column whose name may mean another in the restored table.
    pub doubtful_column: Option<String>,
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
        let columns = table.attributes();
        let name_at =
            |place| Some(columns.iter().find(|it| it.column_index == place)?.column.name.clone());
        let renames = super::stored(table.id()).map(|(former, _)| {
            let is_restored = former.generation(table.id()).is_none();
            renames_after_build(&former.header.renames, is_restored, name_at)
        });
        let mut header = RowHeader {
            built_in: Some(transaction::database_name()),
            renames: renames.unwrap_or_default(),
            ..RowHeader::new(definition, Some(FORMAT), DatabaseId::current())
        };
        header.record_marks(table);
        header.record_input_marks(&descriptor.projection);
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

    /// Whether an earlier release built it for this very table, so that its names can be trusted.
    pub fn lacks_marks(&self, table: TableId) -> bool {
        self.header.marks.is_none()
            && self.header.input_marks.is_none()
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
            marks: None,
            input_marks: None,
            awaited_columns: Vec::new(),
            renames: Vec::new(),
            doubtful_column: None,
            is_provisional: false,
        }
    }

    /// Marks the table's columns, and records the marks of those that the definition names.
    pub fn record_marks(&mut self, table: &Table) {
        if !table.is_view() {
            let mut marks = table.mark_columns();
            marks.retain(|column, _| self.definition.reads(column));
            self.marks = Some(marks);
            self.renames.clear();
        }
    }

    /// The same for a view's tables, which the caller has locked.
    pub fn record_input_marks(&mut self, projection: &IndexProjection) {
        let marks = projection.input_marks(Table::mark_columns).into_iter().filter_map(|it| it.1);
        self.input_marks = projection.is_view().then(|| marks.collect());
    }
}

pub(super) fn head(descriptor: &[u8]) -> Option<(FeedId, TableId, Generation)> {
    postcard::from_bytes(descriptor).ok()
}
