//! An index's settings and mapping, already checked against its table.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Mapping;
use crate::format7::{self, Versioned};

/// Everything that `snapdex.create_index` was told. It never changes within a generation.
///
/// It is stored in many places, so it also decodes from its encoding in [`format7`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct IndexDefinition {
    /// The index's name, which is its table's.
    pub name: String,
    /// Its other names over HTTP, which other indexes may have too.
    pub aliases: Vec<String>,
    /// How many shards the rows are spread over.
    pub shards: u16,
    /// Copies of each shard beyond the first.
    pub replicas: u16,
    /// The column whose value picks the shard. It need not be mapped. Without one, the key's
    /// [routing value](crate::PrimaryKey::routing_value) does.
    pub routing_column: Option<String>,
    /// Whether nodes cache the counts of a query, and update them incrementally for later searches.
    pub caches_counts: bool,
    /// What is indexed.
    pub mapping: Mapping,
}

impl IndexDefinition {
    /// A Raft group can have 64 members, and a move needs room for one more than the copies.
    pub const MAX_REPLICAS: u16 = 62;

    /// How many copies each shard should have, given nodes enough. A definition that an earlier
    /// release accepted may ask for more than the limit.
    pub fn copies(&self) -> usize {
        usize::from(self.replicas.min(Self::MAX_REPLICAS)) + 1
    }

    /// The one column whose value picks the shard, unless a key of several columns does.
    pub fn routed_by(&self) -> Option<&str> {
        self.routing_column.as_deref().or(self.mapping.key.only_column())
    }
}

impl Versioned for IndexDefinition {
    /// The old encoding begins with the name, which is never empty.
    type Head = String;
    type Rest = format7::DefinitionAfterName;
    const MARKER: String = String::new();

    fn from_format7(name: String, rest: Self::Rest) -> Self {
        rest.upgrade(name)
    }

    fn serialize_current<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        IndexDefinition::serialize(self, serializer)
    }

    fn deserialize_current<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        IndexDefinition::deserialize(from)
    }
}

impl Serialize for IndexDefinition {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        format7::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for IndexDefinition {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        format7::deserialize(deserializer)
    }
}
