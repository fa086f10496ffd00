//! How a database orders the texts of an indexed table.

use serde::{Deserialize, Serialize};

/// The order that SQL gives a table's texts where they declare no collation.
///
/// The database sends it with each search. It is no part of a [`Mapping`](crate::Mapping), since it
/// changes nothing that an index stores, and so must not need a rebuild.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TextOrder {
    /// That of their bytes, which an index has too.
    #[default]
    Bytes,
    /// That of a language.
    Language {
        /// The columns that declare a collation. One that does not order by bytes cannot be indexed
        /// unless the mapping accepts the difference.
        except: Vec<String>,
    },
}

impl TextOrder {
    /// The order in a database whose default collation is bytewise or not.
    pub fn new(is_bytewise: bool, declaring_columns: impl Iterator<Item = String>) -> TextOrder {
        match is_bytewise {
            true => TextOrder::Bytes,
            false => TextOrder::Language { except: declaring_columns.collect() },
        }
    }

    /// Whether the texts in this column take a language's order from the database.
    pub fn is_of_language(&self, column: &str) -> bool {
        matches!(self, TextOrder::Language { except } if except.iter().all(|it| it != column))
    }
}
