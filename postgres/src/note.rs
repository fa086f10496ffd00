//! What the extension writes to the WAL. With PostgreSQL's own commit records, that makes the feed.

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Commit, Generation, Horizon};

use crate::pg::DatabaseId;
use crate::xid::Xid;

/// One record of ours.
#[derive(Serialize, Deserialize)]
pub enum Note {
    /// What the feed is to say if this transaction commits. It replaces any earlier note for it.
    IfCommitted(Xid, Option<Commit>),
    /// A relay has started, and no writer of an earlier one can commit any more.
    Incarnation {
        random: u64,
    },
    Horizon(Horizon),
    SetCleanup {
        automatic: bool,
    },
    /// This server speaks for the cluster from now on.
    Adopted,
    /// A superuser has given this feed up.
    StartOver,
    /// Changes to a table of this database are captured for a new generation from now on.
    CaptureStarted(Generation, DatabaseId),
    /// These generations hear of no more changes, and so must never serve again.
    CaptureStopped(Vec<Generation>),
}
