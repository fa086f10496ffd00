//! The allocator, memory budgets and shares, and returning free memory to the system.
//!
//! jemalloc returns free pages to the system by itself. But each thread also has a cache of free
//! blocks, which shrinks only while that thread allocates. So every long-lived thread must call
//! [`flush_thread_cache`] regularly. Threads with their own loop call it there, and the workers of
//! a [`runtime`] are woken to call it.

mod allocator;
mod budget;
mod share;

use std::io;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use crate::priority::Priority;
use nix::sys::prctl;
use nix::time::{ClockId, clock_gettime};
use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Handle, Runtime};

pub use self::allocator::{
    AllocationMeter, Allocator, charge_received, flush_thread_cache, release_free_pages, uncharged,
};
pub use self::budget::{BudgetExceeded, MemoryBudget, Reservation};
pub use self::share::{Charge, MemoryShare};

/// How often a thread should flush its allocator cache.
pub const FLUSH_INTERVAL: Duration = Duration::from_secs(2);
/// A runtime is idle if all its workers together were busy for less than this in half a period.
const IDLE_WORK: Duration = Duration::from_millis(100);
/// A process is quiet if it used less CPU time than this in half a period.
const QUIET_CPU_TIME: Duration = Duration::from_millis(500);
/// The longest that a worker waits at the barrier for the others.
const BARRIER_TIMEOUT: Duration = Duration::from_millis(10);

/// The machine's memory, or less if a container or a service manager has set a limit.
pub fn machine_bytes() -> u64 {
    let machine = nix::sys::sysinfo::sysinfo().map_or(u64::MAX, |info| info.ram_total());
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = limit_files(&groups).filter_map(|file| std::fs::read_to_string(file).ok());
    limits.filter_map(|limit| limit.trim().parse().ok()).fold(machine, u64::min)
}

/// The memory that this process has resident.
pub fn resident_bytes() -> io::Result<usize> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let size = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    let kibibytes = size.and_then(|size| size.trim().parse::<usize>().ok());
    Ok(kibibytes.ok_or(io::ErrorKind::InvalidData)? << 10)
}

/// The files with the memory limits of some control groups, of either version, and of their ancestors.
fn limit_files(groups: &str) -> impl Iterator<Item = String> {
    let groups =
        groups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(':')? {
            ("", path) => Some(("", path, "memory.max")),
            ("memory", path) => Some(("/memory", path, "memory.limit_in_bytes")),
            _ => None,
        });
    groups.flat_map(|(hierarchy, path, file)| {
        let groups = Path::new(path).ancestors();
        groups.map(move |group| format!("/sys/fs/cgroup{hierarchy}{}", group.join(file).display()))
    })
}

/// Builds a runtime that lasts as long as the process. Its workers flush their allocator caches
/// when it is idle, and its blocking threads exit soon, which has the same effect.
///
/// Use it only in servers. It turns huge pages off while the process is quiet, and a child process
/// would inherit that.
pub fn runtime(builder: &mut Builder, priority: Priority) -> io::Result<Runtime> {
    builder.on_thread_start(move || priority.adopt());
    let runtime = builder.thread_keep_alive(FLUSH_INTERVAL).build()?;
    start_cache_flusher(runtime.handle().clone())?;
    Ok(runtime)
}

/// Starts the thread that wakes idle workers, so that they flush their allocator caches.
fn start_cache_flusher(runtime: Handle) -> io::Result<()> {
    let flushing = move || {
        loop {
            // Waking the workers is work too, and must not be counted.
            std::thread::sleep(FLUSH_INTERVAL / 2);
            let earlier = time_worked(&runtime);
            let earlier_cpu = process_cpu_time();
            std::thread::sleep(FLUSH_INTERVAL / 2);
            let is_quiet = process_cpu_time().saturating_sub(earlier_cpu) < QUIET_CPU_TIME;
            allow_huge_pages(!is_quiet);
            if time_worked(&runtime).saturating_sub(earlier) < IDLE_WORK {
                on_each_worker(&runtime, flush_thread_cache, BARRIER_TIMEOUT);
            }
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(flushing).map(drop)
}

/// The kernel turns any 2 MiB with a single resident page back into a huge page, which would undo
/// what a quiet process has given back. If huge pages were off when the process began, they stay off.
fn allow_huge_pages(allow: bool) {
    static WERE_OFF: LazyLock<bool> = LazyLock::new(|| prctl::get_thp_disable().unwrap_or(true));
    if !*WERE_OFF {
        let _ = prctl::set_thp_disable(!allow);
    }
}

fn process_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).map_or(Duration::ZERO, Duration::from)
}

fn time_worked(runtime: &Handle) -> Duration {
    let metrics = runtime.metrics();
    (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker)).sum()
}

/// Runs `work` on every worker. Tokio cannot send a task to a given worker. So this spawns one task
/// per worker, and each blocks its worker at a barrier until all have begun or `max_wait` has
/// passed.
fn on_each_worker(runtime: &Handle, work: impl Fn() + Clone + Send + 'static, max_wait: Duration) {
    let workers = runtime.metrics().num_workers();
    let barrier = Arc::new((Mutex::new(workers), Condvar::new()));
    let until = std::time::Instant::now() + max_wait;
    for _ in 0..workers {
        let barrier = barrier.clone();
        let work = work.clone();
        runtime.spawn(async move {
            let mut absent = barrier.0.lock();
            *absent -= 1;
            if *absent == 0 {
                barrier.1.notify_all();
            }
            barrier.1.wait_while_until(&mut absent, |absent| *absent > 0, until);
            drop(absent);
            work();
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn a_limit_is_looked_for_in_each_memory_group_and_its_ancestors() {
        let files: Vec<_> = limit_files("5:cpu:/a\n4:memory:/b\n0::/c\n").collect();
        let expected = [
            "memory/b/memory.limit_in_bytes",
            "memory/memory.limit_in_bytes",
            "c/memory.max",
            "memory.max",
        ];
        assert_eq!(files, expected.map(|file| format!("/sys/fs/cgroup/{file}")));
    }

    #[test]
    fn every_worker_is_reached() {
        let runtime = Builder::new_multi_thread().worker_threads(8).build().unwrap();
        let (report, reports) = std::sync::mpsc::channel();
        let work = move || report.send(std::thread::current().id()).unwrap();
        on_each_worker(runtime.handle(), work, Duration::from_secs(60));
        assert_eq!(reports.iter().collect::<HashSet<_>>().len(), 8);
    }
}
