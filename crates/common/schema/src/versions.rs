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
        // Format 9 changed only the values of these fields, so other indexes need no rebuild.
        let has_changed = |field: &Field| field.is_multi_valued && field.widens_reals(columns);
        let storage = if fields.iter().any(has_changed) { 9 } else { 8 };
        IndexVersions { storage, analysis: crate::analysis::VERSION }
    }
}
