//! Projections as folder format 7 stored them, in the catalogue, the WAL and the relay's checkpoint.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use snapdex_schema::ColumnType;
use snapdex_schema::format7::{self, Versioned};

use super::Projection;
use crate::sql_type::SqlType;
use crate::table::MappedColumn;

/// An old projection, after the index of its key's column.
#[derive(Deserialize)]
pub struct ProjectionAfterKeyIndex {
    key_kind: OldColumnKind,
    routing: (u16, OldColumnKind),
    fields: Vec<(u16, OldColumnKind)>,
}

#[derive(Clone, Copy, Deserialize)]
enum OldColumnKind {
    BigInt,
    Integer,
    SmallInt,
    Double,
    Numeric { scale: u8 },
    Text,
    Boolean,
    Timestamptz,
    TextArray,
}

fn upgrade((column_index, kind): (u16, OldColumnKind)) -> MappedColumn {
    let element = match kind {
        OldColumnKind::BigInt => ColumnType::BigInt,
        OldColumnKind::Integer => ColumnType::Integer,
        OldColumnKind::SmallInt => ColumnType::SmallInt,
        OldColumnKind::Double => ColumnType::Double,
        OldColumnKind::Numeric { scale } => ColumnType::Numeric { scale },
        OldColumnKind::Text | OldColumnKind::TextArray => ColumnType::Text,
        OldColumnKind::Boolean => ColumnType::Boolean,
        OldColumnKind::Timestamptz => ColumnType::Timestamptz,
    };
    let is_array = matches!(kind, OldColumnKind::TextArray);
    MappedColumn { column_index, kind: SqlType { element, is_array } }
}

impl Versioned for Projection {
    /// The old encoding begins with a column's index, and a table has at most 1,600 columns.
    type Head = u16;
    type Rest = ProjectionAfterKeyIndex;
    const MARKER: u16 = u16::MAX;

    fn from_format7(key_index: u16, rest: Self::Rest) -> Self {
        Projection {
            key: vec![upgrade((key_index, rest.key_kind))],
            routing: Some(upgrade(rest.routing)),
            columns: rest.fields.into_iter().map(upgrade).collect(),
            strict_mapping: None,
        }
    }

    fn serialize_current<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Projection::serialize(self, serializer)
    }

    fn deserialize_current<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Projection::deserialize(from)
    }
}

impl Serialize for Projection {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        format7::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Projection {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        format7::deserialize(deserializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_encodings_decode() {
        let old: Projection =
            postcard::from_bytes(b"\x01\x00\x02\x05\x02\x03\x04\x02\x04\x08").unwrap();
        let column = |column_index, element, is_array| MappedColumn {
            column_index,
            kind: SqlType { element, is_array },
        };
        let expected = Projection {
            key: vec![column(1, ColumnType::BigInt, false)],
            routing: Some(column(2, ColumnType::Text, false)),
            columns: vec![
                column(3, ColumnType::Numeric { scale: 2 }, false),
                column(4, ColumnType::Text, true),
            ],
            strict_mapping: None,
        };
        let new: Projection =
            postcard::from_bytes(&postcard::to_stdvec(&expected).unwrap()).unwrap();
        assert!(old == expected && new == expected);
    }
}
