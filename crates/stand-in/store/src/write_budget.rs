//! The memory that open transactions' changes may take between them.
//!
//! A transaction keeps its changes in memory until it commits. One that would take the total past
//! the limit is refused there and then, long before the machine runs out. Only whole units are
//! counted, so a small transaction touches nothing that is shared, and no bulk edit can get it
//! refused; the limit on sessions bounds what those take.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use snapdex_rows::Result;
use snapdex_schema::ErrorKind;

const UNIT_BYTES: usize = 64 << 10;
/// By default one part in this many. A commit needs as much again, and the tables the rest.
const MEMORY_DIVISOR: u64 = 4;

/// What all the transactions of a store may take.
pub struct WriteMemoryBudget {
    limit_units: usize,
    taken_units: AtomicUsize,
}

/// What one of them has taken, until this is dropped.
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

    pub fn empty_reservation(self: &Arc<Self>) -> WriteMemoryReservation {
        WriteMemoryReservation { write_budget: self.clone(), units: 0 }
    }
}

impl WriteMemoryReservation {
    /// Follows a transaction that has grown to `bytes`. If it is refused, it must roll back.
    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        let more = (bytes / UNIT_BYTES).saturating_sub(self.units);
        if more == 0 {
            return Ok(());
        }
        let WriteMemoryBudget { limit_units, taken_units } = &*self.write_budget;
        let add = |taken: usize| Some(taken + more).filter(|total| total <= limit_units);
        taken_units.try_update(Relaxed, Relaxed, add).map_err(|_| {
            ErrorKind::Overloaded.because(format!(
                "open transactions' changes may take {} MiB between them; commit fewer rows at a \
                 time, or try again when others have",
                (limit_units * UNIT_BYTES) >> 20
            ))
        })?;
        self.units += more;
        Ok(())
    }

    /// Follows a transaction that has rolled back to `bytes`.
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
