//! Keeping busy threads on different cores.
//!
//! Some kernels, above all in virtual machines, prefer to wake a thread on a core that is already awake,
//! even though others are idle. That suits threads that run for microseconds. But a search then waits
//! for milliseconds behind another, and a saturated node was measured to be a fifth idle.
//!
//! So before a thread is woken, the cores on which its fellows are working are taken out of its affinity
//! mask. The kernel still chooses among the rest. As soon as the thread runs it gets its full mask back,
//! so nothing stays pinned, and processes that share a machine do not get in each other's way.

use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::{Pid, getpid, gettid};

/// The CPU affinity of one thread, in a group of threads that should not share cores.
pub struct ThreadAffinity {
    id: Pid,
    /// The core that it last reported, unless it is asleep.
    core: Option<usize>,
    /// The affinity mask to restore.
    full_mask: Option<CpuSet>,
}

impl ThreadAffinity {
    /// The calling thread.
    pub fn current() -> ThreadAffinity {
        ThreadAffinity { id: gettid(), core: None, full_mask: None }
    }

    /// The core that it is working on.
    pub fn core(&self) -> Option<usize> {
        self.core
    }

    /// Keeps it off `busy_cores` when it next wakes. If that would leave no core, or the system refuses,
    /// it wakes wherever the kernel likes.
    pub fn avoid(&mut self, busy_cores: impl Iterator<Item = usize>) {
        let mut busy_cores = busy_cores.peekable();
        if busy_cores.peek().is_none() {
            return;
        }
        // The mask is read each time, because an operator may change it while the process runs.
        let Ok(full_mask) = sched_getaffinity(getpid()) else { return };
        let mut mask = full_mask;
        busy_cores.for_each(|core| _ = mask.unset(core));
        if mask != full_mask && sched_setaffinity(self.id, &mask).is_ok() {
            self.full_mask = Some(full_mask);
        }
    }

    /// Records that it is working. Only the thread itself may call this.
    pub fn start(&mut self) {
        if let Some(full_mask) = self.full_mask.take() {
            let _ = sched_setaffinity(self.id, &full_mask);
        }
        self.core = sched_getcpu().ok();
    }

    /// Records that it is about to sleep.
    pub fn stop(&mut self) {
        self.core = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_avoids_busy_cores_only_until_it_starts() {
        let mut thread = ThreadAffinity::current();
        let cores = || {
            let mask = sched_getaffinity(gettid()).unwrap();
            (0..CpuSet::count()).filter(|&core| mask.is_set(core).unwrap()).collect::<Vec<_>>()
        };
        let all = cores();
        thread.avoid(all.iter().copied());
        assert_eq!(cores(), all);
        thread.avoid(all[1..].iter().copied());
        assert_eq!(cores(), all[..1]);
        thread.start();
        assert_eq!(cores(), all);
    }
}
