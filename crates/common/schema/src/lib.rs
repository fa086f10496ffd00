//! Index definitions, rows, text analysis and user-facing errors.
//!
//! These are plain data, shared by the database's side and the cluster's.

mod definition;
mod error;
mod row;

pub use definition::{
    Field, FieldId, FieldStorage, FieldType, IndexDefinition, IndexSort, KeyType, Mapping,
};
pub use error::{Error, ErrorKind, Result};
pub use row::{Key, Row, Value};
pub use snapdex_analysis as analysis;
