//! What the extension writes to the WAL. With PostgreSQL's own commit records, that makes the feed.

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Commit, Horizon};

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
}
