//! PostgreSQL's sessions, as plain data.

use serde::{Deserialize, Serialize};

use crate::xid::Xid;

/// A role's OID.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoleId(pub u32);

/// A process in one of its transactions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackendTransaction {
    /// The process.
    pub pid: i32,
    /// The process's own number for it.
    pub transaction: u32,
}

/// Another process that is connected to this database.
pub struct BackendProcess {
    /// The process and its present transaction.
    pub backend: BackendTransaction,
    /// The least `xmin` of its snapshots, if it has any that it may still search at.
    pub xmin: Option<Xid>,
    /// If its transaction has one snapshot and will take no other: an id that was handed out after that.
    pub id_after_only_snapshot: Option<Xid>,
    /// Whether it is waiting in the lock manager.
    pub waits_for_lock: bool,
}
