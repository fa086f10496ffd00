//! The versions of the code that an index's files and terms depend on.

use serde::{Deserialize, Serialize};

use crate::{Column, Field};

/// What a generation was built with. One with other versions than [`IndexVersions::current`] is never
/// opened, since it could miss rows. Its database treats it as lost, and so rebuilds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexVersions {
    /// The folder format in which a shard's segments, checkpoint or log last changed.
    pub storage: u32,
    /// The analysers' [`VERSION`](crate::analysis::VERSION).
    pub analysis: u32,
}

impl IndexVersions {
    /// Those with which this release builds such an index.
    pub fn current(columns: &[Column], fields: &[Field]) -> IndexVersions {
        // Formats 9 and 10 changed only the values of these fields, so other indexes need no rebuild.
        let last_change = |field: &Field| match field {
            _ if field.coerces(columns) => 10,
            _ if field.is_multi_valued && field.widens_reals(columns) => 9,
            _ => 8,
        };
        let storage = fields.iter().map(last_change).fold(8, u32::max);
        IndexVersions { storage, analysis: crate::analysis::VERSION }
    }
}
