//! The extension's own WAL records. Together with PostgreSQL's commit records, they determine the
//! feed.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_link::FeedTrim;
use snapdex_mvcc::{Commit, Generation, Horizon, Incarnation};
use snapdex_schema::IndexDefinition;

use crate::index_projection::IndexProjection;
use crate::pg::transaction::RoleId;
use crate::pg::{DatabaseId, ServerTable, TableId};
use crate::xid::Xid;

/// A WAL record that the extension writes.
#[derive(Serialize, Deserialize)]
pub enum WalRecord {
    /// The feed's record for this transaction, if it commits. It replaces any earlier one for it.
    IfCommitted(Xid, Option<Commit>),
    /// A relay has started, and no writer of an earlier one can commit any more. Its number is
    /// higher than the last one's, and than that of `above`.
    Incarnation {
        random: u64,
        above: Incarnation,
    },
    Horizon(Horizon),
    SetCleanup {
        automatic: bool,
    },
    /// This feed has had an index, so from now on it is served only with the epoch.
    Adopted,
    /// A superuser has given this feed up.
    StartOver,
    /// Changes to a table are captured for a new generation from now on.
    CaptureStarted(Generation, Capture),
    /// These generations get no more changes, and so must never serve again.
    CaptureStopped(Vec<Generation>),
    /// The checkpoint with this nonce was made from the WAL before here.
    Checkpoint {
        nonce: u64,
    },
    /// The cluster has lost this generation, so its index is to be rebuilt.
    Lost(Generation),
    /// It is logged every second while the WAL grows or a standby streams.
    Heartbeat {
        /// The nonce of this run of the WAL, if it has one. A new nonce begins a run.
        nonce: Option<u64>,
        /// Since 1970.
        time: Duration,
    },
    /// As [`WalRecord::Incarnation`], for the first one of a promoted standby.
    Promotion {
        random: u64,
        above: Incarnation,
    },
    /// The primary has trimmed its feed, so standbys may do the same.
    Trim(FeedTrim),
    /// A part of the file of a transaction that is being prepared, for standbys.
    Spooled {
        xid: Xid,
        offset: u64,
        bytes: Vec<u8>,
    },
    /// An encoded [`CatalogueChange`](crate::catalogue::CatalogueChange), if this transaction commits.
    CatalogueChanged(Xid, DatabaseId, Vec<u8>),
}

/// All that a relay must know to send a generation its changes, without reading any catalogue.
#[derive(Clone, Serialize, Deserialize)]
pub struct Capture {
    pub database: DatabaseId,
    pub table: TableId,
    /// The table's owner at the build.
    pub owner: RoleId,
    pub builder: Xid,
    pub definition: Arc<IndexDefinition>,
    pub projection: IndexProjection,
}

impl Capture {
    pub fn server_table(&self) -> ServerTable {
        ServerTable { database: self.database, table: self.table }
    }
}
