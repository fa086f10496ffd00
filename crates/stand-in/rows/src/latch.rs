//! Latches: the locks that guard shared structures for a few microseconds at a time.
//!
//! Every statement takes several latches. An ordinary lock spins for only nanoseconds, and then
//! puts the thread to sleep. Waking up takes hundreds of microseconds on a busy machine, and
//! meanwhile all the other sessions of that thread wait too. So a latch spins for longer than it is
//! usually held, and sleeps only if its holder is doing long work or has been preempted.

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

/// This many spins take a few tens of microseconds.
const MAX_SPINS: usize = 1000;

/// A reader-writer lock that spins before it sleeps.
#[derive(Default)]
pub(crate) struct Latch<T>(RwLock<T>);

impl<T> Latch<T> {
    pub fn new(value: T) -> Self {
        Latch(RwLock::new(value))
    }

    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        spin(|| self.0.try_read()).unwrap_or_else(|| self.0.read())
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        self.write_without_sleeping().unwrap_or_else(|| self.0.write())
    }

    /// Returns `None` where [`Latch::write`] would sleep. It does not block readers while it spins.
    pub fn write_without_sleeping(&self) -> Option<RwLockWriteGuard<'_, T>> {
        // A failed attempt would take the cache line from the holder, so the state is read first
        // (test-and-test-and-set).
        spin(|| if self.0.is_locked() { None } else { self.0.try_write() })
    }
}

fn spin<G>(try_lock: impl Fn() -> Option<G>) -> Option<G> {
    for _ in 0..MAX_SPINS {
        if let Some(guard) = try_lock() {
            return Some(guard);
        }
        std::hint::spin_loop();
    }
    None
}
