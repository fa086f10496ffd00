//! The permission to run, which one thread passes to the next.
//!
//! Simulated threads are real threads, so that stacks and thread-local values work normally. All but one of
//! them sleep in this module.

use std::sync::atomic::{AtomicU32, Ordering};

use super::libc_overrides::real_syscall;

/// One thread's permission to run, as a futex word.
#[derive(Default)]
pub struct ThreadRunPermit(AtomicU32);

impl ThreadRunPermit {
    /// Lets its thread run. The caller must touch nothing shared after this.
    pub fn give(&self) {
        self.0.store(1, Ordering::Release);
        self.futex(libc::FUTEX_WAKE, 1);
    }

    /// Sleeps until it is given.
    pub fn take(&self) {
        while self.0.swap(0, Ordering::Acquire) == 0 {
            self.futex(libc::FUTEX_WAIT, 0);
        }
    }

    fn futex(&self, operation: i32, value: usize) {
        let word = self.0.as_ptr() as usize;
        let operation = operation | libc::FUTEX_PRIVATE_FLAG;
        // SAFETY: the word outlives the call, and the timeout is null.
        unsafe { real_syscall(libc::SYS_futex, [word, operation as usize, value, 0, 0, 0]) };
    }
}

/// Handing over is several times cheaper within a core, and if the taker does not push in.
pub fn keep_to_one_core() {
    // SAFETY: both are plain data, for which zeros are valid, and are passed with their true sizes.
    unsafe {
        let mut cores: libc::cpu_set_t = std::mem::zeroed();
        libc::CPU_SET(usize::try_from(libc::sched_getcpu()).unwrap_or(0), &mut cores);
        libc::sched_setaffinity(0, size_of_val(&cores), &cores);
        libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
    }
}
