//! Rows of `snapdex.indexes` as folder formats 6 to 8 stored them, and as their dumps have them.
//!
//! They have no header, so the definition is taken from the descriptor. These copies of its layout must
//! never change. Postcard encodes a struct as a tuple, so the members that are only skipped are tuples.

use serde::Deserialize;
use snapdex_relay::definition::{IndexName, Naming, StoredDefinition};
use snapdex_schema::IndexDefinition;

use super::stored::{RowHeader, head};
use crate::index_projection::IndexProjection;
use crate::pg::DatabaseId;

/// The feed, the table, the generation, its builder and its backfill's snapshot.
type Start = (u64, u32, snapdex_mvcc::Generation, u64, Option<(u64, u64, Vec<u64>)>);
/// OIDs, each with an `xmin`.
type Versions = Vec<(u32, u32)>;
/// Its number, name, type, type modifier and collation.
type Column = (i16, String, u32, i32, u32);
/// Its `xmin` in `pg_inherits`, its storage, `relhastriggers` and its triggers.
type Partition = (u32, Option<(u32, u32)>, bool, Versions);
/// Its query, tables, whole rows, unique keys, functions and labels.
type View = (Option<u32>, Vec<(u32, Identity)>, Vec<Column>, bool, Vec<Option<u32>>, Versions);

/// All of a descriptor of format 8 but its last member, which is the index's name.
#[derive(Deserialize)]
struct Descriptor {
    _start: (Start, bool),
    definition: IndexDefinition,
    _projection: IndexProjection,
    identity: Identity,
    _partitions: (Vec<(u32, Partition)>, Option<u64>),
}

#[derive(Deserialize)]
struct Identity {
    database: DatabaseId,
    _storage: (u32, u32),
    columns: Vec<Column>,
    _name_kind_and_persistence: (String, u8, u8),
    has_row_security: bool,
    _flags: (bool, bool),
    _key: (Vec<i16>, Option<u32>),
    _triggers_and_labels: (Versions, Versions),
    _view: Option<View>,
}

/// The header for a row with this name and these bytes, and the descriptor to go with it.
pub fn decode<'a>(name: &str, bytes: &'a [u8]) -> (RowHeader, &'a [u8]) {
    of_format8(bytes).unwrap_or_else(|| (of_earlier_format(name, bytes), bytes))
}

fn of_format8(bytes: &[u8]) -> Option<(RowHeader, &[u8])> {
    let (Descriptor { definition, identity, .. }, rest) = postcard::take_from_bytes(bytes).ok()?;
    // The identity followed the renames of a stale index's columns, and the mapping did not.
    let mut columns = Vec::from_iter(identity.columns.into_iter().map(|(_, name, ..)| name));
    columns.sort_unstable();
    let definition = StoredDefinition {
        name: postcard::from_bytes(rest).ok()?,
        aliases: definition.aliases,
        columns,
        has_row_security: identity.has_row_security,
    };
    let header = RowHeader::new(definition, Some(8), identity.database);
    Some((header, &bytes[..bytes.len() - rest.len()]))
}

/// In those an index had its table's name and no aliases, and no table with row-level security had one.
fn of_earlier_format(name: &str, bytes: &[u8]) -> RowHeader {
    let name = IndexName { text: name.into(), naming: Naming::Table };
    let of_format7 = postcard::from_bytes::<(Start, bool, IndexDefinition)>(bytes).map(|it| it.2);
    let of_format6 = |_| postcard::from_bytes::<(Start, IndexDefinition)>(bytes).map(|it| it.1);
    let definition = match of_format7.or_else(of_format6) {
        Ok(built) => StoredDefinition::new(name, &built, false),
        Err(_) => StoredDefinition {
            name,
            aliases: Vec::new(),
            columns: Vec::new(),
            has_row_security: false,
        },
    };
    RowHeader::new(definition, head(bytes).map(|_| 7), DatabaseId::current())
}
