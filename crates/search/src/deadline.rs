//! Giving up in time, without reading the clock for every doc.

use std::cell::Cell;
use std::time::Instant;

use snapdex_schema::{ErrorKind, Result};

/// About how many docs or terms are handled between two readings of the clock.
const WORK_BETWEEN_CHECKS: usize = 8192;

/// When a share must stop working.
pub(crate) struct Deadline {
    at: Instant,
    unchecked: Cell<usize>,
}

impl Deadline {
    pub fn new(at: Instant) -> Self {
        Deadline { at, unchecked: Cell::new(0) }
    }

    /// Fails if the time is up.
    pub fn check(&self) -> Result<()> {
        self.unchecked.set(0);
        if Instant::now() < self.at {
            return Ok(());
        }
        Err(ErrorKind::Unavailable
            .because("the search did not finish in time; narrow it, or raise its timeout"))
    }

    /// Notes some work, and [checks](Self::check) if enough has been done since the last time.
    #[inline]
    pub fn spend(&self, work: usize) -> Result<()> {
        self.unchecked.set(self.unchecked.get() + work + 1);
        if self.unchecked.get() < WORK_BETWEEN_CHECKS { Ok(()) } else { self.check() }
    }
}
