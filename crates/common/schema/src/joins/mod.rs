//! How the documents of an index of a view are made from the rows of several tables.
//!
//! The tables form a tree. Each row of its *root* makes one document, unless a join or a condition
//! drops it:
//!
//! ```text
//!   listings ─┬─ inner ── sellers ── left ── countries
//!             ├─ many ─── variants
//!             └─ many ─── listing_tags ── inner ── tags
//! ```
//!
//! The database evaluates every SQL expression, each on one table's row, and sends the results as a
//! [`TableRow`]. The cluster only joins: see `assemble`. `stored` says how the rows travel and are
//! kept.

mod assemble;
mod stored;
#[cfg(test)]
mod tests;
mod validate;

use serde::{Deserialize, Serialize};

pub use self::assemble::{AmbiguousJoin, RowFinder};
pub use self::stored::RowAddress;
use crate::{Key, Value};

/// The tables of a view, and what its columns take from them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Joins {
    /// The root, and then each table after its parent. A table that is joined twice is here twice.
    pub tables: Vec<JoinedTable>,
    /// One for each column of the mapping, in its order.
    pub columns: Vec<Expression>,
}

/// A table's index in [`Joins::tables`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u16);

/// One use of a table in a view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinedTable {
    /// Its name, for messages.
    pub name: String,
    /// Only the root has none.
    pub join: Option<Join>,
}

/// Pairs each row of a parent table with the rows whose `own_key` equals its `parent_key`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    /// The table that is one step nearer to the root.
    pub parent: TableId,
    /// The parent's side of the equality.
    pub parent_key: JoinKey,
    /// This table's side.
    pub own_key: JoinKey,
    /// What becomes of the rows that are found.
    pub kind: JoinKind,
}

/// One of the keys of a [`TableRow`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKey {
    /// Its primary key.
    Primary,
    /// The one with this index in [`TableRow::join_keys`].
    Other(u16),
}

/// The kinds of join. Only `Many` may find several rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JoinKind {
    /// A parent that finds no row is dropped.
    Inner,
    /// A parent that finds no row is kept.
    Left {
        /// The table's values then: its expressions on a row of NULLs.
        if_missing: Vec<Value>,
    },
    /// The rows make the elements of an [`ArrayExpression`].
    Many,
}

/// How a value of a document is made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Expression {
    /// A value of one row, as it is.
    Value(ValueRef),
    /// A JSON object, whose members are each [`Value::Json`] or NULL.
    Object(Vec<(String, Expression)>),
    /// An array.
    Array(Box<ArrayExpression>),
}

/// One of a table's [values](TableRow::values).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueRef {
    /// The table.
    pub table: TableId,
    /// The value's index.
    pub index: u16,
}

/// An array with an element for each row of a subquery.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArrayExpression {
    /// The subquery's first table, whose join is [`JoinKind::Many`].
    pub table: TableId,
    /// Each element.
    pub element: Expression,
    /// The elements' order. Ties are in the order of the table's primary key.
    pub order: Vec<ArrayOrder>,
    /// Whether an element that equals the one before it is left out.
    pub is_distinct: bool,
    /// Whether it makes [`Value::Json`] of JSON elements, and not [`Value::Texts`] of texts.
    pub is_json: bool,
    /// The result if there are no rows.
    pub if_empty: Value,
}

/// One key of an array's order. Texts compare bytewise.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ArrayOrder {
    /// What is compared.
    pub value: ValueRef,
    /// Whether the largest comes first.
    pub descending: bool,
    /// Whether NULLs come first.
    pub nulls_first: bool,
}

/// All that a view needs of one row of one of its tables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableRow {
    /// The table's primary key.
    pub key: Key,
    /// The other keys that joins compare. One that has a NULL column is `None`, and equals nothing.
    pub join_keys: Vec<Option<Key>>,
    /// The results of the view's expressions on this row.
    pub values: Vec<Value>,
    /// Whether the `WHERE` accepts it. If not, it drops each document or element that it is joined to.
    pub passes: bool,
}

impl TableId {
    /// The table whose key is the documents' key.
    pub const ROOT: TableId = TableId(0);

    /// The id as an array index.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl Joins {
    /// How a table is joined to its parent, unless it is the root.
    pub fn join(&self, table: TableId) -> Option<&Join> {
        self.tables.get(table.index())?.join.as_ref()
    }

    /// The tables whose parent is `parent`.
    fn joined_to(&self, parent: TableId) -> impl Iterator<Item = (TableId, &Join)> {
        let joins = (0..).map(TableId).zip(&self.tables);
        joins.filter_map(move |(id, it)| {
            Some((id, it.join.as_ref().filter(|it| it.parent == parent)?))
        })
    }
}

/// Compares the encodings, so that a default of NaN equals itself.
impl PartialEq for Joins {
    fn eq(&self, other: &Self) -> bool {
        postcard::to_stdvec(self) == postcard::to_stdvec(other)
    }
}

impl Expression {
    /// Whether it has an array of a subquery's rows.
    pub fn gathers_rows(&self) -> bool {
        match self {
            Expression::Value(_) => false,
            Expression::Object(members) => members.iter().any(|(_, it)| it.gathers_rows()),
            Expression::Array(_) => true,
        }
    }
}

impl TableRow {
    fn join_key(&self, which: JoinKey) -> Option<&Key> {
        match which {
            JoinKey::Primary => Some(&self.key),
            JoinKey::Other(index) => self.join_keys.get(usize::from(index))?.as_ref(),
        }
    }
}
