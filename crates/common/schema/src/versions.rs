//! The versions of the code that an index's files and terms depend on.

use serde::{Deserialize, Serialize};

/// What a generation was built with. One with other versions than [`IndexVersions::CURRENT`] is never
/// opened, since it could miss rows. Its database treats it as lost, and so rebuilds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexVersions {
    /// The folder format in which a shard's segments, checkpoint or log last changed.
    pub storage: u32,
    /// The analysers' [`VERSION`](crate::analysis::VERSION).
    pub analysis: u32,
}

impl IndexVersions {
    /// Those of this release.
    pub const CURRENT: IndexVersions =
        IndexVersions { storage: 8, analysis: crate::analysis::VERSION };
}
