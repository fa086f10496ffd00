//! The background worker that rebuilds an index which the cluster has lost.
//!
//! The relay runs one at a time, so each wait has a limit. After a failure the link decides when to
//! try again.

use std::time::Duration;

use super::indexes;
use crate::catalogue;
use crate::pg::{LockMode, Table, worker};

/// This is longer than the default `deadlock_timeout`, after which an autovacuum makes way.
const TABLE_LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// The worker's entry point.
pub fn run() {
    worker::rebuilder_main(|id, writer_timeout| {
        worker::set_lock_timeout(TABLE_LOCK_TIMEOUT);
        let Some(_table) = Table::open(id, LockMode::ShareUpdateExclusive) else { return };
        worker::set_lock_timeout(writer_timeout);
        // Somebody may have rebuilt or dropped the index meanwhile.
        if catalogue::find(id).is_some_and(|row| indexes::live_generation(&row).is_none()) {
            indexes::rebuild(&id.qualified_name(), None);
        }
    });
}
