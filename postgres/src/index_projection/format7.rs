//! Folder format 7 stored a table's [`Projection`] where there is now an [`IndexProjection`].

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use snapdex_schema::format7::{self, Versioned};

use super::IndexProjection;
use crate::projection::Projection;

impl Versioned for IndexProjection {
    type Head = <Projection as Versioned>::Head;
    type Rest = <Projection as Versioned>::Rest;
    const MARKER: Self::Head = Projection::MARKER;

    fn from_format7(head: Self::Head, rest: Self::Rest) -> Self {
        IndexProjection::Table(Projection::from_format7(head, rest))
    }

    fn serialize_current<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        IndexProjection::serialize(self, serializer)
    }

    fn deserialize_current<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        IndexProjection::deserialize(from)
    }
}

impl Serialize for IndexProjection {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        format7::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for IndexProjection {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        format7::deserialize(deserializer)
    }
}
