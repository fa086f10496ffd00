//! The columns that an index reads, and the fields that it makes of them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_analysis::Analysis;

use crate::joins::Joins;
use crate::{
    Column, ColumnId, ColumnType, Field, FieldId, FieldType, IndexVersions, Key, Nested, Origin,
    PrimaryKey, Row,
};

/// What an index holds, and how.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mapping {
    /// The primary key. Its columns may be mapped too.
    pub key: PrimaryKey,
    /// The columns that any field reads. A [`Row`] has a value for each, and `_source` shows them.
    pub columns: Vec<Column>,
    /// The fields. Those that the mapping's body does not list come last.
    pub fields: Vec<Field>,
    /// The places whose objects are children.
    pub nested: Vec<Nested>,
    /// The names of the objects in which OpenSearch would map members as it met them. A search for one
    /// that is not listed is refused, and never taken to find nothing.
    pub dynamic_objects: Vec<String>,
    /// Whether hits can carry `_source`.
    pub source: bool,
    /// The columns that `_source` never shows.
    pub hidden_columns: Vec<ColumnId>,
    /// The order of versions within a segment. It changes speed, never an answer.
    pub sort: Vec<IndexSort>,
    /// The analysers that fields and queries can name.
    pub analysis: Analysis,
    /// Whether it says that all its keywords and its key may ignore their columns' collations.
    pub is_bytewise: bool,
    /// What its generation was built with.
    pub versions: IndexVersions,
    /// In an index of a view, how its rows are made from those of the view's tables.
    pub joins: Option<Arc<Joins>>,
}

/// One key of the order within a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSort {
    /// A field with at most one value a row, and not `text`.
    pub field: FieldId,
    /// Whether the largest value comes first.
    pub descending: bool,
}

impl Mapping {
    /// A mapping with no sort. It decides where `_source` finds each column: in a field that holds it
    /// unchanged, or else in one that is added for the purpose.
    pub fn new(
        key: PrimaryKey,
        columns: Vec<Column>,
        mut fields: Vec<Field>,
        source: bool,
    ) -> Self {
        for (id, column) in (0..).map(ColumnId).zip(&columns) {
            let holders = fields.iter_mut().filter(|field| holds_unchanged(field, id, column));
            // A keyword's terms are stored anyway, whereas a text would be stored only for this.
            match holders.min_by_key(|field| field.kind == FieldType::Text) {
                Some(field) => field.is_source = true,
                None if source => fields.push(Field {
                    origins: vec![Origin::of(id)],
                    is_source: true,
                    ..Field::new(&column.name, FieldType::Source)
                }),
                None => {}
            }
        }
        let versions = IndexVersions::current(&columns, &fields);
        let mut mapping = Mapping {
            key,
            columns,
            fields,
            source,
            nested: Vec::new(),
            dynamic_objects: Vec::new(),
            hidden_columns: Vec::new(),
            sort: Vec::new(),
            analysis: Analysis::default(),
            is_bytewise: false,
            versions,
            joins: None,
        };
        mapping.add_ignored_field();
        mapping
    }

    /// Makes a mapping that an earlier release built into the one with which this release rebuilds it.
    pub fn make_current(&mut self) {
        self.add_ignored_field();
        self.versions = IndexVersions::current(&self.columns, &self.fields);
    }

    /// Whether this release can search a generation that has this mapping.
    pub fn is_current(&self) -> bool {
        self.versions == IndexVersions::current(&self.columns, &self.fields)
    }

    /// A mapping with `_source`, in which each field reads a column of its own name and type.
    pub fn plain(key: PrimaryKey, fields: impl IntoIterator<Item = Field>) -> Self {
        let with_column = |(id, field): (u16, Field)| {
            let column = Column::new(&field.name, ColumnType::of_field(field.kind));
            let column = Column { is_array: field.is_multi_valued, ..column };
            (column, Field { origins: vec![Origin::of(ColumnId(id))], is_source: false, ..field })
        };
        let (columns, fields) = (0..).zip(fields).map(with_column).unzip();
        Mapping::new(key, columns, fields, true)
    }

    /// The field with this id.
    #[inline]
    pub fn field(&self, id: FieldId) -> &Field {
        &self.fields[id.index()]
    }

    /// The column with this id.
    #[inline]
    pub fn column(&self, id: ColumnId) -> &Column {
        &self.columns[id.index()]
    }

    /// Every field that a segment stores, with its id.
    pub fn iter(&self) -> impl Iterator<Item = (FieldId, &Field)> {
        (0..).map(FieldId).zip(&self.fields)
    }

    /// The fields that the mapping lists. A request can name these, and [`_ignored`](Self::IGNORED).
    pub fn searchable(&self) -> impl Iterator<Item = (FieldId, &Field)> {
        self.iter().filter(|(_, field)| field.kind != FieldType::Source && !field.lists_ignored())
    }

    /// The id of the field with this name.
    pub fn find(&self, name: &str) -> Option<FieldId> {
        let is_it = |field: &Field| field.name == name && field.kind != FieldType::Source;
        self.iter().find(|(_, field)| is_it(field)).map(|(id, _)| id)
    }

    /// The patterns for the members of JSON columns that `_source` never shows, such as `attrs.cost`.
    pub fn hidden_members(&self) -> impl Iterator<Item = &str> {
        self.fields.iter().filter(|it| it.is_hidden_member()).map(|it| it.name.as_str())
    }

    /// The key that a request means by this `_id`. A `char(n)` or an address may be spelt as SQL takes
    /// it if its column is mapped, since only then is its type known.
    pub fn parse_key(&self, id: &str) -> Option<Key> {
        use ColumnType::{Char, Cidr, Inet};
        self.key.parse_with(id, |name, text| {
            let is_it = |it: &&Column| matches!(it.kind, Char | Inet | Cidr) && it.name == name;
            let column = self.columns.iter().find(is_it);
            column.map_or(text.into(), |it| it.kind.canonical(text.into()).into())
        })
    }

    /// The field that a column is read back from. There is one if the mapping has `_source`.
    pub fn source_field(&self, column: ColumnId) -> Option<FieldId> {
        let is_it = |field: &Field| field.is_source && field.whole_column() == Some(column);
        // Most often each column has one field, so that their ids are the same.
        if self.fields.get(column.index()).is_some_and(is_it) {
            return Some(FieldId(column.0));
        }
        self.iter().find(|(_, field)| is_it(field)).map(|(id, _)| id)
    }

    /// Whether a text field keeps its text besides its words.
    pub fn stores_text(&self, field: FieldId) -> bool {
        self.source && self.field(field).is_source
    }

    /// The column that has exactly the values of a field, so that a value of one is a value of the other.
    pub fn column_equal_to(&self, field: FieldId) -> Option<&Column> {
        let field = self.field(field);
        let id = field.whole_column()?;
        Some(self.column(id)).filter(|column| holds_unchanged(field, id, column))
    }

    /// The fields that may refuse a row: vectors, and `scaled_float`s whose `numeric` columns do not
    /// limit their digits.
    pub fn inexact_fields(&self) -> impl Iterator<Item = &Field> {
        let is_unlimited =
            |origin: &Origin| self.column(origin.column).kind == ColumnType::WideNumeric;
        self.fields.iter().filter(move |field| match field.kind {
            FieldType::ScaledFloat { .. } => field.origins.iter().any(is_unlimited),
            kind => matches!(kind, FieldType::Vector(_)),
        })
    }

    /// Whether `row` has this mapping's type of key and a value of the right type for each column.
    pub fn fits(&self, row: &Row) -> bool {
        self.key.is_integer() == matches!(row.key, Key::Int(_))
            && row.values.len() == self.columns.len()
            && self.columns.iter().zip(&row.values).all(|(column, value)| column.holds(value))
    }
}

fn holds_unchanged(field: &Field, id: ColumnId, column: &Column) -> bool {
    field.whole_column() == Some(id)
        && field.is_multi_valued == column.is_array
        && column.is_recoverable_from(field.kind)
        && !field.options.changes_values()
}
