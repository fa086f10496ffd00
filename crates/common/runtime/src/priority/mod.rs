//! Which of a process's threads get a core first.
//!
//! A commit passes through a dozen threads, each of which works for microseconds. Linux lets a thread
//! that wakes wait until the running one has had its slice, which it notices only at a tick. So on a
//! node that is busy with searches and merges, a commit spends most of its time waiting for a core.
//!
//! But since Linux 6.12 a thread that asks for short slices may interrupt one with longer ones, and
//! asking needs no privilege. So there are three lengths.
//!
//! A short slice gives a thread no larger share of a core. So searches, which can keep every core busy,
//! are also *nicer* than the threads that carry commits, and background work is nicer still. The
//! differences are small: niceness counts against other programs too, and seals must not starve.

mod affinity;

use std::io;
use std::time::Duration;

use tokio::sync::oneshot;

pub use self::affinity::ThreadAffinity;

/// The system's usual slice lies between these, at one to three milliseconds.
const SHORT_SLICE: Duration = Duration::from_micros(300);
const LONG_SLICE: Duration = Duration::from_millis(10);
/// A thread's share of a contended core halves with every three steps of niceness.
const SEARCH_NICENESS: i32 = 5;
const BACKGROUND_NICENESS: i32 = SEARCH_NICENESS + 3;

/// What a thread is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// It forwards messages, and much waits for it: the network and Raft.
    Urgent,
    /// A client waits for it: a statement or a replica.
    Ordinary,
    /// It executes searches, or merges that searches need. Those must not delay commits.
    Search,
    /// Nothing waits for it yet: a seal or a merge.
    Background,
}

impl Priority {
    /// Applies this priority to the current thread, and to threads that it starts. A thread cannot
    /// become less nice again. If the system refuses, nothing changes.
    pub fn adopt(self) {
        match self {
            Priority::Urgent => schedule(0, SHORT_SLICE),
            Priority::Ordinary => schedule(0, Duration::ZERO),
            Priority::Search => schedule(SEARCH_NICENESS, Duration::ZERO),
            Priority::Background => schedule(BACKGROUND_NICENESS, LONG_SLICE),
        }
    }
}

/// Runs `work` to completion on its own thread, even if the caller stops waiting. It fails if no
/// thread can be started, or if `work` panics.
pub async fn on_own_thread<T: Send + 'static>(
    name: &str,
    priority: Priority,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (reply, result) = oneshot::channel();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        priority.adopt();
        let _ = reply.send(work());
    })?;
    result.await.map_err(|_| io::Error::other(format!("the thread {name} failed as shown above")))
}

/// `niceness` is added to the process's own, which an operator may have set. A `slice` of zero
/// means the system's default.
#[cfg(target_os = "linux")]
fn schedule(niceness: i32, slice: Duration) {
    use std::sync::LazyLock;

    use nix::libc;

    // The first thread to get here still has the process's original niceness.
    static OF_PROCESS: LazyLock<i32> = LazyLock::new(|| {
        // SAFETY: it takes no pointer.
        unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) }
    });
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: *OF_PROCESS + niceness,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, and no more of it than the size that it states.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
fn schedule(_niceness: i32, _slice: Duration) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn niceness() -> i32 {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        stat.rsplit(") ").next().unwrap().split(' ').nth(16).unwrap().parse().unwrap()
    }

    #[tokio::test]
    async fn only_the_background_thread_is_nicer() {
        let before = niceness();
        let of_background = on_own_thread("test", Priority::Background, niceness).await.unwrap();
        assert!(of_background > before || before == 19);
        assert_eq!(niceness(), before);
    }

    #[tokio::test]
    async fn a_panic_is_an_error() {
        assert!(
            on_own_thread("test", Priority::Background, || panic!("on purpose")).await.is_err()
        );
    }
}
