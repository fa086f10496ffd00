//! Tells a slot that the server can never read on from one whose connection was lost.
//!
//! A row may be too large to print, the WAL may be gone after `pg_resetwal` or a restore, or it may be
//! from a time without the publication. The server then fails at the same place on every connection,
//! and only a new slot gets past it. That costs a rebuild of every index.

use crate::replication::{Lsn, ServerError};

const MAX_FAILURES: u32 = 3;

/// The beginnings of the SQLSTATEs that say nothing about the WAL: connections, logins, deadlocks,
/// privileges, resources, a slot that is in use, lock timeouts, and an operator's intervention.
const PASSING: [&str; 8] = ["08", "28", "40", "42501", "53", "55006", "55P03", "57"];

/// How often the server has failed to decode what follows one position.
#[derive(Default)]
pub struct DecodingFailures {
    from: Option<Lsn>,
    count: u32,
}

impl DecodingFailures {
    /// Takes the error that ended a tenure which began to decode at `from`.
    pub fn record(&mut self, from: Option<Lsn>, error: &anyhow::Error) {
        let Some(ServerError { sqlstate, .. }) = error.downcast_ref() else { return };
        if !PASSING.iter().any(|it| sqlstate.starts_with(it)) {
            let earlier = if self.from == from { self.count } else { 0 };
            *self = DecodingFailures { from, count: earlier + 1 };
        }
    }

    pub fn is_stuck_at(&self, decoded: Option<Lsn>) -> bool {
        self.from == decoded && self.count >= MAX_FAILURES
    }
}
