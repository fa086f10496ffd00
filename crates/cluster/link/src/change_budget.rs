//! The budget for the changes that replicas hold for open writers.
//!
//! A replica keeps an entry on its heap for every change until the writer ends, even if the change
//! has been rolled back. It must apply whatever is in its log, so only the link can refuse one.
//! Replicas move, and one node may have every shard. So all writers together get the budget of the
//! smallest node.
//!
//! Only whole units are counted. So a small transaction never touches the shared counter, and cannot
//! fail because of another's bulk edit.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use snapdex_mvcc::Change;
use snapdex_schema::{ErrorKind, Key, Result};

const UNIT_BYTES: u64 = 64 << 10;
/// What a replica holds for a change, apart from the text of a side record's key.
const CHANGE_BYTES: u64 = 64;

pub struct ChangeBudget {
    nodes_limit_bytes: AtomicU64,
    database_limit_bytes: AtomicU64,
    taken_units: AtomicU64,
}

/// One writer's part of the budget. Dropping it returns the memory.
pub struct ChangeReservation {
    budget: Arc<ChangeBudget>,
    bytes: u64,
    pub may_be_refused: bool,
    /// Whether the budget had no room for its last change.
    pub was_refused: bool,
}

/// What a builder may spend on rewinding a backfill to its own, older snapshot: half of the budget
/// that is free. It may never search, so it leaves room for its own writes and those of others. See
/// `docs/visibility.md`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RewindAllowance {
    bytes: u64,
}

impl ChangeBudget {
    pub fn unlimited() -> Arc<Self> {
        Arc::new(ChangeBudget {
            nodes_limit_bytes: AtomicU64::new(u64::MAX),
            database_limit_bytes: AtomicU64::new(u64::MAX),
            taken_units: AtomicU64::new(0),
        })
    }

    /// Takes the budgets of the nodes that have answered a poll, if any have.
    pub fn follow_nodes(&self, limits_bytes: impl Iterator<Item = u64>) {
        limits_bytes.min().inspect(|&least| self.nodes_limit_bytes.store(least, Relaxed));
    }

    pub fn set_database_limit(&self, bytes: u64) {
        self.database_limit_bytes.store(bytes, Relaxed);
    }

    pub fn empty_reservation(self: &Arc<Self>) -> ChangeReservation {
        ChangeReservation {
            budget: self.clone(),
            bytes: 0,
            may_be_refused: true,
            was_refused: false,
        }
    }

    pub fn rewind_allowance(&self) -> RewindAllowance {
        let (limit_bytes, _) = self.limit();
        let free_bytes = limit_bytes.saturating_sub(self.taken_units.load(Relaxed) * UNIT_BYTES);
        RewindAllowance { bytes: (free_bytes / 2).max(UNIT_BYTES - 1) }
    }

    /// The limit in bytes, and the setting that it comes from.
    fn limit(&self) -> (u64, &'static str) {
        Ord::min(
            (self.nodes_limit_bytes.load(Relaxed), "--change-memory on every node"),
            (self.database_limit_bytes.load(Relaxed), "--max-changes"),
        )
    }

    fn take(&self, units: u64, may_be_refused: bool) -> Result<()> {
        let (limit_bytes, setting) = self.limit();
        let fits = |total: &u64| !may_be_refused || *total <= limit_bytes / UNIT_BYTES;
        let add = |taken: u64| Some(taken + units).filter(fits);
        self.taken_units.try_update(Relaxed, Relaxed, add).map(drop).map_err(|_| {
            ErrorKind::Overloaded.because(format!(
                "open transactions' changes to indexed tables, including those that were rolled \
                 back to a savepoint, may take {} MiB of a search node; commit fewer rows at a \
                 time, try again when other transactions have finished, or raise {setting}",
                limit_bytes >> 20
            ))
        })
    }
}

impl ChangeReservation {
    /// Makes room for one more change. A refusal changes nothing.
    pub fn add(&mut self, change: &Change) -> Result<()> {
        let ended = if let Change::SideRecord(_, key) = change { Some(key) } else { None };
        let bytes = self.bytes + change_bytes(ended);
        let units = bytes / UNIT_BYTES - self.bytes / UNIT_BYTES;
        let taken = if units > 0 { self.budget.take(units, self.may_be_refused) } else { Ok(()) };
        self.was_refused = taken.is_err();
        taken?;
        self.bytes = bytes;
        Ok(())
    }
}

impl RewindAllowance {
    /// Counts a version, or a side record with the key that it has `ended`.
    pub fn spend(&mut self, ended: Option<&Key>) -> Result<()> {
        self.bytes = self.bytes.checked_sub(change_bytes(ended)).ok_or_else(|| {
            ErrorKind::Overloaded.because(
                "the search nodes have no room for the rows that changed between this \
                 transaction's snapshot and its build of the index; commit before searching, try \
                 again, or raise --change-memory on every node",
            )
        })?;
        Ok(())
    }
}

fn change_bytes(ended: Option<&Key>) -> u64 {
    match ended {
        Some(Key::Text(key)) => CHANGE_BYTES + key.len() as u64,
        _ => CHANGE_BYTES,
    }
}

impl Drop for ChangeReservation {
    fn drop(&mut self) {
        if self.bytes >= UNIT_BYTES {
            self.budget.taken_units.fetch_sub(self.bytes / UNIT_BYTES, Relaxed);
        }
    }
}
