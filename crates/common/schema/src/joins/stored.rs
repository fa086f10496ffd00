//! The rows of a view's tables as ordinary [`Row`]s, so that streams, tails and segments carry them
//! as they do any others.
//!
//! | part of the row | holds | example |
//! |---|---|---|
//! | key | the table and its primary key | `2:917` |
//! | `join_keys`, a keyword array | a term for each other key that joins compare | `2.0:45` |
//! | `row`, stored only | the table and the whole [`TableRow`] | |

use std::sync::{Arc, LazyLock};

use super::{Join, JoinKey, JoinKind, Joins, TableId, TableRow};
use crate::{
    Column, ColumnId, ColumnType, Document, ErrorKind, Field, FieldId, FieldType, IndexDefinition,
    Key, KeyType, Mapping, Origin, PrimaryKey, Result, Row, Value,
};

static STORED_MAPPING: LazyLock<Arc<Mapping>> = LazyLock::new(|| {
    let columns =
        vec![Column::array("join_keys", ColumnType::Text), Column::new("row", ColumnType::Json)];
    let terms = Field::new("join_keys", FieldType::Keyword).multi_valued();
    let fields = vec![Field { origins: vec![Origin::of(ColumnId(0))], ..terms }];
    Arc::new(Mapping::new(PrimaryKey::single("key", KeyType::Text), columns, fields, true))
});

/// What finds the stored rows of one table that have one value in one of their keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RowAddress {
    /// Their stored key.
    Key(Key),
    /// A term of [`Joins::JOIN_KEYS_FIELD`].
    Term(String),
}

impl RowAddress {
    /// The address of the root's row with this key.
    pub fn of_root(key: &Key) -> RowAddress {
        RowAddress::new(TableId::ROOT, JoinKey::Primary, key)
    }

    pub(super) fn new(table: TableId, which: JoinKey, key: &Key) -> RowAddress {
        match which {
            JoinKey::Primary => RowAddress::Key(stored_key(table, key)),
            JoinKey::Other(index) => RowAddress::Term(term(table, index, key)),
        }
    }
}

impl Joins {
    /// The field of [`Joins::stored_mapping`] in which rows are found by their other keys.
    pub const JOIN_KEYS_FIELD: FieldId = FieldId(0);
    /// The field whose text [`Joins::decode`] reads.
    pub const ROW_FIELD: FieldId = FieldId(1);
    /// The most that one document may hold, and the most that its rows may hold together.
    pub const MAX_DOCUMENT_BYTES: usize = 32 << 20;

    /// The mapping of the stored rows, which is the same for every view.
    pub fn stored_mapping() -> &'static Arc<Mapping> {
        &STORED_MAPPING
    }

    /// The routing value and the key under which the cluster holds a row. It does not hold one that
    /// can make no difference to any document. The row's values are not read.
    pub fn locate(
        &self,
        mapping: &Mapping,
        table: TableId,
        row: &TableRow,
    ) -> Option<(Value, Key)> {
        let join = self.join(table);
        if !row.passes && !matches!(join, Some(Join { kind: JoinKind::Left { .. }, .. })) {
            return None;
        }
        let joined_by = row.join_key(join.map_or(JoinKey::Primary, |join| join.own_key))?;
        let routing = match self.has_root_key(table) {
            true => mapping.key.routing_value(joined_by),
            false => Value::Null,
        };
        Some((routing, stored_key(table, &row.key)))
    }

    /// The routing value and the stored form of a row, if the cluster [holds](Self::locate) it. It
    /// fails if a document of `mapping` could not hold the row's values.
    pub fn encode(
        &self,
        mapping: &Mapping,
        table: TableId,
        row: &TableRow,
    ) -> Result<Option<(Value, Row)>> {
        let Some((routing, key)) = self.locate(mapping, table, row) else { return Ok(None) };
        if row.passes {
            self.expect_fit(mapping, table, row)?;
        }
        let keys = (0..).zip(&row.join_keys);
        let terms = keys.filter_map(|(index, key)| Some(term(table, index, key.as_ref()?)));
        let bytes = postcard::to_stdvec(&(table, row)).expect("a row can be encoded");
        // Only texts are stored, so each byte becomes the character with its number.
        let text = bytes.into_iter().map(char::from).collect();
        let values = vec![Value::Texts(terms.map(Some).collect()), Value::Json(text)];
        Ok(Some((routing, Row { key, values })))
    }

    /// Reads the text of [`Joins::ROW_FIELD`].
    pub fn decode(text: &str) -> Option<(TableId, TableRow)> {
        let mut bytes = Vec::with_capacity(text.len());
        bytes.extend(text.chars().map(|it| it as u8));
        postcard::from_bytes(&bytes).ok()
    }

    /// The name of a stored row's table, and a document that has only what that row gives it.
    pub fn document_of_one_row(&self, stored: &Row) -> Option<(&str, Row)> {
        let Value::Json(text) = stored.values.last()? else { return None };
        let (table, row) = Joins::decode(text)?;
        let name = &self.tables.get(table.index())?.name;
        Some((name, Row { values: self.values_from_one_row(table, &row), key: row.key }))
    }

    /// The size of the row in that text, in which each byte beyond ASCII takes two.
    pub fn decoded_bytes(text: &str) -> usize {
        text.chars().count()
    }

    /// The same, for the whole stored form of a row.
    pub fn row_bytes(stored: &Row) -> usize {
        match stored.values.last() {
            Some(Value::Json(text)) => Joins::decoded_bytes(text),
            _ => stored.size_bytes(),
        }
    }

    /// The table of the row with this stored key.
    pub fn table_of(key: &Key) -> Option<TableId> {
        let Key::Text(key) = key else { return None };
        key.split_once(':')?.0.parse().ok().map(TableId)
    }

    /// The address of the rows of its parent table that `row` is joined to.
    pub fn parents_of(&self, table: TableId, row: &TableRow) -> Option<RowAddress> {
        let join = self.join(table)?;
        Some(RowAddress::new(join.parent, join.parent_key, row.join_key(join.own_key)?))
    }

    /// Whether each of the table's rows names the one root that it belongs to.
    fn has_root_key(&self, table: TableId) -> bool {
        self.join(table)
            .is_none_or(|join| (join.parent, join.parent_key) == (TableId::ROOT, JoinKey::Primary))
    }

    fn expect_fit(&self, mapping: &Mapping, table: TableId, row: &TableRow) -> Result<()> {
        let values = self.values_from_one_row(table, row);
        let fits = mapping.columns.iter().zip(&values).all(|(column, value)| column.holds(value));
        if !fits || !self.fits_elements(table, row) {
            let name = &self.tables[table.index()].name;
            return Err(
                ErrorKind::Invalid.because(format!("a row of [{name}] does not fit the mapping"))
            );
        }
        Document::new(mapping, &Row { key: row.key.clone(), values }).expect_exact()
    }
}

impl IndexDefinition {
    /// The mapping of the rows in its streams.
    pub fn stream_mapping(&self) -> &Mapping {
        if self.mapping.joins.is_some() { Joins::stored_mapping() } else { &self.mapping }
    }

    /// The size of a row of its streams, as it counts against the limit on rows.
    pub fn row_bytes(&self, row: &Row) -> usize {
        if self.mapping.joins.is_some() { Joins::row_bytes(row) } else { row.size_bytes() }
    }

    /// Whether the row with this key in its streams may be joined to a root in any shard.
    pub fn is_in_every_shard(&self, key: &Key) -> bool {
        let Some(joins) = &self.mapping.joins else { return false };
        let is_routed_by_key = self.routed_by() == self.mapping.key.only_column();
        Joins::table_of(key).is_some_and(|table| {
            table != TableId::ROOT && !(is_routed_by_key && joins.has_root_key(table))
        })
    }
}

fn stored_key(TableId(table): TableId, key: &Key) -> Key {
    Key::Text(format!("{table}:{key}"))
}

fn term(TableId(table): TableId, index: u16, key: &Key) -> String {
    format!("{table}.{index}:{key}")
}
