//! Definitions as folder formats 6 and 7 stored them.
//!
//! Definitions lie inside other records: the stand-in's log, the cluster map, PostgreSQL's catalogue
//! and its WAL, which cannot be rewritten. So today's encoding begins with a marker that the old one
//! never does, and one decoder reads both.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{self, DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Field, FieldType, IndexDefinition, IndexSort, IndexVersions, KeyType, Mapping, PrimaryKey,
};

const VERSIONS: IndexVersions = IndexVersions { storage: 7, analysis: 0 };

/// A type whose postcard encoding has changed since format 7.
pub trait Versioned: Sized {
    /// The first member of the old encoding.
    type Head: PartialEq + Serialize + DeserializeOwned;
    /// Its other members.
    type Rest: DeserializeOwned;
    /// A value that the first member never had.
    const MARKER: Self::Head;

    /// Converts what the old encoding held.
    fn from_format7(head: Self::Head, rest: Self::Rest) -> Self;
    /// Writes what follows the marker.
    fn serialize_current<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error>;
    /// Reads what follows the marker.
    fn deserialize_current<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error>;
}

/// Writes the marker and today's encoding.
pub fn serialize<T: Versioned, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    #[serde(bound = "")]
    struct Current<'a, T: Versioned>(#[serde(serialize_with = "T::serialize_current")] &'a T);

    (T::MARKER, Current(value)).serialize(to)
}

/// Reads either encoding.
pub fn deserialize<'de, T: Versioned, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    #[derive(Deserialize)]
    #[serde(bound = "")]
    struct Current<T: Versioned>(#[serde(deserialize_with = "T::deserialize_current")] T);

    struct Either<T>(PhantomData<T>);

    impl<'de, T: Versioned> Visitor<'de> for Either<T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("a first member, and the rest")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut members: A) -> Result<T, A::Error> {
            let value = match members.next_element::<T::Head>()? {
                Some(head) if head == T::MARKER => members.next_element()?.map(|Current(it)| it),
                Some(head) => members.next_element()?.map(|rest| T::from_format7(head, rest)),
                None => None,
            };
            value.ok_or_else(|| de::Error::invalid_length(1, &self))
        }
    }

    from.deserialize_tuple(2, Either(PhantomData))
}

/// An old definition, after its name.
#[derive(Deserialize)]
pub struct DefinitionAfterName {
    shards: u16,
    replicas: u16,
    routing_column: String,
    caches_counts: bool,
    key_column: String,
    key_type: OldKeyType,
    fields: Vec<(String, OldFieldType)>,
    source: bool,
    sort: Vec<IndexSort>,
}

#[derive(Deserialize)]
enum OldKeyType {
    Int,
    Text,
}

#[derive(Deserialize)]
enum OldFieldType {
    Text,
    Keyword { array: bool },
    Long,
    Integer,
    Double,
    ScaledFloat { scale: u8, scaling_factor: f64 },
    Boolean,
    Date,
}

impl DefinitionAfterName {
    /// Each field had a column of its own, so rows and field ids keep their meaning.
    pub(crate) fn upgrade(self, name: String) -> IndexDefinition {
        let key_type = match self.key_type {
            OldKeyType::Int => KeyType::Int,
            OldKeyType::Text => KeyType::Text,
        };
        let routing_column = Some(self.routing_column).filter(|it| *it != self.key_column);
        let fields = self.fields.into_iter().map(|(name, kind)| kind.upgrade(name));
        let mapping = Mapping::plain(PrimaryKey::single(self.key_column, key_type), fields);
        IndexDefinition {
            name,
            shards: self.shards,
            replicas: self.replicas,
            routing_column,
            aliases: Vec::new(),
            caches_counts: self.caches_counts,
            mapping: Mapping {
                source: self.source,
                sort: self.sort,
                versions: VERSIONS,
                ..mapping
            },
        }
    }
}

impl OldFieldType {
    fn upgrade(self, name: String) -> Field {
        let is_multi_valued = matches!(self, OldFieldType::Keyword { array: true });
        let kind = match self {
            OldFieldType::Text => FieldType::Text,
            OldFieldType::Keyword { .. } => FieldType::Keyword,
            OldFieldType::Long => FieldType::Long,
            OldFieldType::Integer => FieldType::Integer,
            OldFieldType::Double => FieldType::Double,
            OldFieldType::ScaledFloat { scale, scaling_factor } => {
                FieldType::ScaledFloat { scale, scaling_factor }
            }
            OldFieldType::Boolean => FieldType::Boolean,
            OldFieldType::Date => FieldType::Date,
        };
        Field { is_multi_valued, ..Field::new(name, kind) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FieldId;

    #[test]
    fn both_encodings_decode_inside_another_record() {
        let old = b"\x07\x04shop\x03\x02\x02id\x01\x02id\x01\x03\x04tags\x01\x01\x01n\x02\
            \x05price\x05\x02\0\0\0\0\0\0\x59\x40\x00\x01\x01\x01\x09";
        let fields = [
            Field::new("tags", FieldType::Keyword).multi_valued(),
            Field::new("n", FieldType::Long),
            Field::new("price", FieldType::ScaledFloat { scale: 2, scaling_factor: 100.0 }),
        ];
        let mapping = Mapping::plain(PrimaryKey::single("id", KeyType::Text), fields);
        let sort = vec![IndexSort { field: FieldId(1), descending: true }];
        let definition = IndexDefinition {
            name: "shop".into(),
            shards: 3,
            replicas: 2,
            routing_column: None,
            aliases: Vec::new(),
            caches_counts: true,
            mapping: Mapping { source: false, sort, versions: VERSIONS, ..mapping },
        };
        let record = (7_u8, definition, 9_u8);
        let new = postcard::to_stdvec(&record).unwrap();
        for bytes in [old.as_slice(), &new] {
            assert_eq!(postcard::from_bytes::<(u8, IndexDefinition, u8)>(bytes).unwrap(), record);
        }
    }
}
