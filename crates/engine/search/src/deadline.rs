//! Giving up in time, or giving way to other searches, without reading the clock for every doc.

use std::cell::Cell;
use std::time::Instant;

use snapdex_schema::{ErrorKind, Result};

/// About how many docs or terms are handled between two checks.
const WORK_BETWEEN_CHECKS: usize = 8192;
/// Copying this many bytes is about as much work as handling one doc.
const BYTES_PER_WORK: usize = 64;

/// Whoever decides when a share may work. An [`Instant`] lets it work until then.
pub trait YieldCheck: 'static {
    /// Fails if the share must stop. It may block for a while first, so the caller holds no lock.
    fn check(&self) -> Result<()>;
}

impl YieldCheck for Instant {
    fn check(&self) -> Result<()> {
        if Instant::now() < *self {
            return Ok(());
        }
        Err(ErrorKind::Unavailable
            .because("the search did not finish in time; narrow it, or raise its timeout"))
    }
}

/// Counts a share's work, and asks its [`YieldCheck`] now and then.
pub(crate) struct Deadline {
    yield_check: Box<dyn YieldCheck>,
    unchecked: Cell<usize>,
    checked: Cell<u64>,
}

impl Deadline {
    pub fn new(yield_check: impl YieldCheck) -> Self {
        Deadline {
            yield_check: Box::new(yield_check),
            unchecked: Cell::new(0),
            checked: Cell::new(0),
        }
    }

    /// Fails if the share must stop.
    pub fn check(&self) -> Result<()> {
        self.checked.set(self.spent());
        self.unchecked.set(0);
        self.yield_check.check()
    }

    /// All the work so far.
    pub fn spent(&self) -> u64 {
        self.checked.get() + self.unchecked.get() as u64
    }

    /// Notes one step and some more work, and [checks](Self::check) if enough has been done since
    /// the last time.
    #[inline]
    pub fn spend(&self, work: usize) -> Result<()> {
        self.unchecked.set(self.unchecked.get() + work + 1);
        if self.unchecked.get() < WORK_BETWEEN_CHECKS { Ok(()) } else { self.check() }
    }

    /// The same for a step that copies so many bytes. One value may have megabytes.
    #[inline]
    pub fn spend_bytes(&self, size_bytes: usize) -> Result<()> {
        self.spend(size_bytes / BYTES_PER_WORK)
    }
}
