//! The id of an entry in a log.

use serde::{Deserialize, Serialize};

/// No honest term or index comes near this, and sums of smaller ones cannot overflow.
pub const MAX_NUMBER: u64 = 1 << 62;

/// An entry's term and index. Ids are ordered as Raft orders logs by their last entries.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogId {
    /// The term of the leader that logged it.
    pub term: u64,
    /// Its place in the log.
    pub index: u64,
}

impl LogId {
    /// Whether this can be the last entry of a log in `term`. Only the empty log ends at term or
    /// index 0.
    pub fn fits(self, term: u64) -> bool {
        self.term <= term && self.index < MAX_NUMBER && (self.term == 0) == (self.index == 0)
    }
}
