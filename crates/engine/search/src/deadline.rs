//! Lets a search stop at its deadline, or yield to other searches, without reading the clock for
//! every doc.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Instant;

use snapdex_schema::{ErrorKind, Result};

/// About how many docs or terms are handled between two checks.
const WORK_BETWEEN_CHECKS: usize = 8192;
/// Copying this many bytes is about as much work as handling one doc.
const BYTES_PER_WORK: usize = 64;

/// Decides whether a search may continue, like PostgreSQL's `CHECK_FOR_INTERRUPTS`. An [`Instant`]
/// lets it continue until that time.
pub trait YieldCheck: 'static {
    /// Fails if the search must stop. It may first block for a while, so the caller must not hold a
    /// lock.
    fn check(&self) -> Result<()>;

    /// Is told what the search does from now on, so that it can time that.
    fn enter(&self, _: ExecutionPhase) {}
}

/// A part of a leaf's work on a request.
#[derive(Clone, Copy)]
pub enum ExecutionPhase {
    /// Working out which versions the snapshot sees.
    Views,
    /// Matching, scoring, and reading the hits.
    Query,
    /// Aggregating, with any matching that only this needs.
    Aggregations,
    /// Printing and highlighting, if this is the only leaf.
    Response,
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

impl<T: YieldCheck> YieldCheck for Rc<T> {
    fn check(&self) -> Result<()> {
        T::check(self)
    }

    fn enter(&self, phase: ExecutionPhase) {
        T::enter(self, phase);
    }
}

/// Counts a search's work, and calls its [`YieldCheck`] after each fixed amount.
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

    /// Fails if the search must stop.
    pub fn check(&self) -> Result<()> {
        self.checked.set(self.spent());
        self.unchecked.set(0);
        self.yield_check.check()
    }

    pub fn enter(&self, phase: ExecutionPhase) {
        self.yield_check.enter(phase);
    }

    /// All the work so far.
    pub fn spent(&self) -> u64 {
        self.checked.get() + self.unchecked.get() as u64
    }

    /// Counts one step and `work` more units, and [checks](Self::check) if enough work has been
    /// done since the last check.
    #[inline]
    pub fn spend(&self, work: usize) -> Result<()> {
        self.unchecked.set(self.unchecked.get() + work + 1);
        if self.unchecked.get() < WORK_BETWEEN_CHECKS { Ok(()) } else { self.check() }
    }

    /// Like [`spend`](Self::spend), for a step that copies `size_bytes` bytes. One value may have
    /// megabytes.
    #[inline]
    pub fn spend_bytes(&self, size_bytes: usize) -> Result<()> {
        self.spend(size_bytes / BYTES_PER_WORK)
    }
}
