//! Index definitions, rows, text analysis and user-facing errors.
//!
//! These are plain data, shared by the database's side and the cluster's. Three things are kept
//! apart:
//!
//! ```text
//!   Column, ColumnType   ──►   Field, FieldType   ──►   FieldStorage
//!   what a row carries,        what a request           how a segment
//!   and `_source` shows        names, and its type      holds the values
//! ```
//!
//! Several fields may read one column, and one field several. A [`Document`] makes a field's values
//! from a [`Row`].

mod coercion;
mod column;
pub mod date;
pub mod decimal;
mod definition;
mod document;
mod error;
mod field;
mod field_analysis;
pub mod format7;
mod geo_point;
mod ignored;
mod indexing_cost;
pub mod joins;
pub mod json;
mod key;
mod mapping;
mod nested;
pub mod packing;
mod printed_row;
mod row;
mod scalar_text;
mod text_order;
mod vector;
mod versions;

pub use coercion::JsonDateReader;
pub use column::{Column, ColumnId, ColumnType};
pub use definition::IndexDefinition;
pub use document::{Document, FieldValues, Number};
pub use error::{Error, ErrorKind, Result};
pub use field::{Bm25Parameters, Field, FieldId, FieldOptions, FieldStorage, FieldType, Origin};
pub use geo_point::GeoPoint;
pub use key::{Key, KeyType, PrimaryKey};
pub use mapping::{IndexSort, Mapping};
pub use nested::{Nested, NestedId, Scope};
pub use printed_row::PrintedRow;
pub use row::{Row, Value};
pub use scalar_text::{
    MAX_DATE_MICROS, decimal_units, print_decimal, print_infinite_date, read_infinite_date,
};
pub use snapdex_analysis as analysis;
pub use text_order::TextOrder;
pub use vector::{VectorSpace, VectorType};
pub use versions::IndexVersions;
