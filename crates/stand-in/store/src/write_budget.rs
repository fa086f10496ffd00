//! The memory budget for the uncommitted changes of all transactions.
//!
//! A transaction keeps its changes in memory until it commits. A statement that would take the
//! total past the limit fails at once, long before the machine runs out of memory. Only whole units
//! are counted. So a small transaction never touches the shared counter, and cannot fail because of
//! another's bulk edit. The limit on sessions bounds the memory of small transactions.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use snapdex_rows::Result;
use snapdex_schema::ErrorKind;

const UNIT_BYTES: usize = 64 << 10;
/// The default budget is the machine's memory divided by this. A commit needs as much again, and
/// the tables need the rest.
const MEMORY_DIVISOR: u64 = 4;

/// The memory that the changes of all open transactions may use.
pub struct WriteMemoryBudget {
    limit_units: usize,
    taken_units: AtomicUsize,
}

/// One transaction's part of the budget. Dropping it returns the memory.
pub struct WriteMemoryReservation {
    write_budget: Arc<WriteMemoryBudget>,
    units: usize,
}

impl WriteMemoryBudget {
    pub fn new(limit_bytes: Option<u64>) -> Arc<WriteMemoryBudget> {
        let limit_bytes = limit_bytes
            .unwrap_or_else(|| snapdex_runtime::memory::machine_bytes() / MEMORY_DIVISOR);
        let limit_units = limit_bytes as usize / UNIT_BYTES;
        Arc::new(WriteMemoryBudget { limit_units, taken_units: AtomicUsize::new(0) })
    }

    pub fn limit_bytes(&self) -> u64 {
        (self.limit_units * UNIT_BYTES) as u64
    }

    pub fn empty_reservation(self: &Arc<Self>) -> WriteMemoryReservation {
        WriteMemoryReservation { write_budget: self.clone(), units: 0 }
    }
}

impl WriteMemoryReservation {
    /// Grows the reservation to `bytes`. If this fails, the transaction must roll back.
    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        let more = (bytes / UNIT_BYTES).saturating_sub(self.units);
        if more == 0 {
            return Ok(());
        }
        let WriteMemoryBudget { limit_units, taken_units } = &*self.write_budget;
        let add = |taken: usize| Some(taken + more).filter(|total| total <= limit_units);
        taken_units.try_update(Relaxed, Relaxed, add).map_err(|_| {
            ErrorKind::Overloaded.because(format!(
                "open transactions' changes may take {} MiB in total; commit fewer rows at a \
                 time, or try again when other transactions have finished",
                (limit_units * UNIT_BYTES) >> 20
            ))
        })?;
        self.units += more;
        Ok(())
    }

    /// Shrinks the reservation to `bytes`, after a rollback.
    pub fn shrink_to(&mut self, bytes: usize) {
        let fewer = self.units.saturating_sub(bytes / UNIT_BYTES);
        if fewer > 0 {
            self.write_budget.taken_units.fetch_sub(fewer, Relaxed);
            self.units -= fewer;
        }
    }
}

impl Drop for WriteMemoryReservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
