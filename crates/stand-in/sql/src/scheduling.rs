//! Keeping large work off the threads that serve short statements.
//!
//! A commit needs several time slices on the sessions' threads, and Tokio cannot preempt a task. (A
//! *time slice* is one poll of a session's future.) So there are two thread pools, as in a
//! multilevel feedback queue. A session starts in the *foreground*, and moves to the *background*,
//! whose threads have a low priority, when
//!
//! - it is about to do something large, such as parsing a long statement ([`prepare_for`]), or
//! - it has used a few milliseconds of CPU time, in long slices or with short waits between them.
//!
//! It moves back between two messages, once it has used little CPU time for a while.
//!
//! A session can move only where it awaits, and an expression may turn out to be large in the middle
//! of a row ([`count_work`]). The thread then hands its other sessions to a new thread, and finishes
//! the time slice by itself. Only a few threads may do that at once.
//!
//! Work is measured in bytes processed. Only its order of magnitude matters.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::sync::LazyLock;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use nix::time::{ClockId, clock_gettime};
use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::{block_in_place, coop};
use tokio_util::task::AbortOnDropHandle;

use crate::error::{Result, SqlState};
use crate::{interrupts, memory_accounting};

/// The maximum work of one time slice in the foreground. It takes up to about a millisecond.
pub(crate) const MAX_FOREGROUND_BYTES: usize = 256 << 10;
/// The maximum work of any time slice. Other large statements wait for it.
const MAX_SLICE_BYTES: usize = 1 << 30;
/// The work of looking at one item of a list, in a search that is linear.
pub(crate) const LIST_ITEM_BYTES: usize = 8;
/// Smaller amounts are not counted, so ordinary rows cost one comparison.
pub(crate) const MIN_COUNTED_BYTES: usize = 1 << 10;

/// A session's *usage* is a leaky bucket of CPU time. It drains by the time that the session waits,
/// divided by this. It does not drain while the session has only yielded.
const LEAK_RATIO: u32 = 10;
/// A wait includes the time in the queue for a thread. Without this limit, a crowd of heavy
/// sessions would all look light, because each would get only a small part of the CPU.
const MAX_LEAK_PER_WAIT: Duration = Duration::from_micros(500);
/// After a wait this long, a session's usage is reset.
const LONG_WAIT: Duration = Duration::from_secs(1);
const MAX_FOREGROUND_USAGE: Duration = Duration::from_millis(4);
const MAX_USAGE: Duration = Duration::from_millis(8);
/// At low usage, time slices are measured by the wall clock. It is cheap to read, but also counts
/// time when the thread was preempted. So a slice that is measured in that way adds at most this
/// much.
const MAX_ROUGH_USAGE: Duration = Duration::from_millis(1);

const WORKERS_PER_DETACHED_THREAD: usize = 8;
/// Tokio takes a worker's tasks back after `block_in_place`, unless a new thread has them by then.
const HANDOVER_TIME: Duration = Duration::from_millis(1);

/// The number of threads that are handing over their worker. When `block_in_place` returns, it takes
/// its worker back if no thread has that worker, even if another thread is just handing it over. So
/// a detached thread waits until this is zero, and holds the lock while `block_in_place` returns.
static HANDOVERS: Mutex<usize> = Mutex::new(0);
static HANDOVER_ENDED: Condvar = Condvar::new();

static DETACHED_THREADS: LazyLock<Semaphore> = LazyLock::new(|| {
    let workers = Handle::current().metrics().num_workers();
    Semaphore::new(workers.div_ceil(WORKERS_PER_DETACHED_THREAD))
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ThreadPool {
    Foreground,
    Background,
}

/// Why a time slice ended.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TimeSliceEndReason {
    /// The session could have gone on.
    Yielded,
    /// It waits for its client's next message.
    Idle,
    /// It waits for anything else, such as a lock or a commit.
    Waiting,
}

thread_local! {
    /// The pool of the session that is running on this thread, or `None` outside a time slice.
    static POOL: Cell<Option<ThreadPool>> = const { Cell::new(None) };
    static SLICE_BYTES: Cell<usize> = const { Cell::new(0) };
    /// Whether the session has met large work in this time slice.
    static IS_LARGE: Cell<bool> = const { Cell::new(false) };
    static PAUSE: Cell<TimeSliceEndReason> = const { Cell::new(TimeSliceEndReason::Waiting) };
    static DETACHED: RefCell<Option<SemaphorePermit<'static>>> = const { RefCell::new(None) };
}

/// Runs a session to its end, on the current runtime and on `background`.
pub(crate) async fn run(future: BoxFuture<'static, ()>, background: Handle) {
    let mut task = SessionTask::new(future);
    while task.run_in(ThreadPool::Foreground).await {
        let moved = async move { task.run_in(ThreadPool::Background).await.then_some(task) };
        match AbortOnDropHandle::new(background.spawn(moved)).await {
            Ok(Some(returned)) => task = returned,
            Ok(None) | Err(_) => return,
        }
    }
}

/// Ends the session's time slice.
pub(crate) async fn yield_now() {
    PAUSE.set(TimeSliceEndReason::Yielded);
    tokio::task::yield_now().await;
    // A `select!` may poll this again within the same time slice. Only the end of the slice resets
    // the pause.
    while POOL.get().is_some() && PAUSE.get() == TimeSliceEndReason::Yielded {
        tokio::task::yield_now().await;
    }
}

/// Counts work that is about to be done. It starts a new time slice if this one is full, and moves
/// to the background if the work is large.
pub(crate) async fn prepare_for(bytes: usize) {
    let total = SLICE_BYTES.get().saturating_add(bytes);
    if total <= MAX_FOREGROUND_BYTES {
        return SLICE_BYTES.set(total);
    }
    IS_LARGE.set(IS_LARGE.get() || bytes > MAX_FOREGROUND_BYTES);
    yield_now().await;
    SLICE_BYTES.set(bytes.min(MAX_FOREGROUND_BYTES));
}

/// Moves the session to the background. Blocking tasks that it then spawns also run there.
pub(crate) async fn move_to_background() {
    if POOL.get() == Some(ThreadPool::Foreground) {
        prepare_for(usize::MAX).await;
    }
}

/// Counts work at a point where the session cannot await. It fails if the time slice would exceed
/// [`MAX_SLICE_BYTES`] or the session's memory, or if the statement has been cancelled.
#[inline]
pub(crate) fn count_work(bytes: usize) -> Result<()> {
    if bytes < MIN_COUNTED_BYTES { Ok(()) } else { count_large_work(bytes) }
}

fn count_large_work(bytes: usize) -> Result<()> {
    let Some(pool) = POOL.get() else { return Ok(()) };
    interrupts::check_current()?;
    memory_accounting::charge_slice()?;
    let total = SLICE_BYTES.get().saturating_add(bytes);
    if total > MAX_SLICE_BYTES {
        return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.because(format!(
            "the expressions of one row may process at most {} GiB",
            MAX_SLICE_BYTES >> 30
        )));
    }
    SLICE_BYTES.set(total);
    if total > 2 * MAX_FOREGROUND_BYTES && pool == ThreadPool::Foreground && !IS_LARGE.replace(true)
    {
        detach();
    }
    Ok(())
}

/// Whether the session should yield before it does any more.
pub(crate) fn is_slice_full() -> bool {
    SLICE_BYTES.get() > MAX_FOREGROUND_BYTES
}

/// Runs `work` as one time slice on a blocking thread, so that [`count_work`] limits it there too.
/// Returns its result and the amount of work that it counted.
pub(crate) fn as_time_slice<T>(work: impl FnOnce() -> T) -> (T, usize) {
    let outer_pool = POOL.replace(Some(ThreadPool::Background));
    let outer_bytes = SLICE_BYTES.replace(0);
    let result = work();
    POOL.set(outer_pool);
    (result, SLICE_BYTES.replace(outer_bytes))
}

/// Waits for the client. That is the only point at which a session returns to the foreground.
pub(crate) async fn idle<F: Future>(waiting: F) -> F::Output {
    let mut waiting = std::pin::pin!(waiting);
    poll_fn(|context| {
        let poll = waiting.as_mut().poll(context);
        PAUSE.set(if poll.is_pending() {
            TimeSliceEndReason::Idle
        } else {
            TimeSliceEndReason::Waiting
        });
        poll
    })
    .await
}

/// Hands this thread's other tasks to a new thread, and waits for a permit to finish the time
/// slice.
fn detach() {
    if Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
        let permits = &*DETACHED_THREADS;
        *HANDOVERS.lock() += 1;
        let _no_handovers = block_in_place(|| {
            std::thread::sleep(HANDOVER_TIME);
            // A busy machine may need longer. Once a task has run, some other thread is a worker.
            let _ = futures::executor::block_on(tokio::spawn(async {}));
            *HANDOVERS.lock() -= 1;
            HANDOVER_ENDED.notify_all();

            DETACHED.set(futures::executor::block_on(permits.acquire()).ok());
            let mut handovers = HANDOVERS.lock();
            HANDOVER_ENDED.wait_while(&mut handovers, |count| *count > 0);
            handovers
        });
    }
}

/// A session's future, and the state that decides which pool it runs in.
struct SessionTask {
    future: BoxFuture<'static, ()>,
    usage: Duration,
    last_slice_end: Instant,
    /// `is_large` and `pause` are from the end of the last time slice.
    is_large: bool,
    pause: TimeSliceEndReason,
}

/// Clears the thread's state at the end of a time slice, even after a panic.
struct TimeSliceGuard;

impl SessionTask {
    fn new(future: BoxFuture<'static, ()>) -> SessionTask {
        let last_slice_end = Instant::now();
        SessionTask {
            future,
            usage: Duration::ZERO,
            last_slice_end,
            is_large: false,
            pause: TimeSliceEndReason::Waiting,
        }
    }

    /// Returns true when the session should move to the other pool, and false when it has ended.
    async fn run_in(&mut self, pool: ThreadPool) -> bool {
        // The first time slice always runs, so that the session's wakers are registered for this
        // task.
        let mut may_move = false;
        poll_fn(|context| {
            let now = Instant::now();
            let leak = match now - self.last_slice_end {
                _ if self.pause == TimeSliceEndReason::Yielded => Duration::ZERO,
                wait if wait >= LONG_WAIT => MAX_USAGE,
                wait => (wait / LEAK_RATIO).min(MAX_LEAK_PER_WAIT),
            };
            self.usage = self.usage.saturating_sub(leak);
            self.last_slice_end = now;
            let should_move = match pool {
                ThreadPool::Foreground => self.is_large || self.usage > MAX_FOREGROUND_USAGE,
                ThreadPool::Background => {
                    self.pause == TimeSliceEndReason::Idle && self.usage.is_zero()
                }
            };
            if std::mem::replace(&mut may_move, true) && should_move {
                return Poll::Ready(true);
            }
            self.run_slice(pool, now, context).map(|()| false)
        })
        .await
    }

    fn run_slice(&mut self, pool: ThreadPool, began: Instant, context: &mut Context) -> Poll<()> {
        let cpu_time_before = (self.usage >= MAX_ROUGH_USAGE / 2).then(thread_cpu_time);
        let _slice = TimeSliceGuard;
        POOL.set(Some(pool));
        let poll = self.future.as_mut().poll(context);
        self.is_large = IS_LARGE.get();
        self.pause =
            if coop::has_budget_remaining() { PAUSE.get() } else { TimeSliceEndReason::Yielded };
        self.last_slice_end = Instant::now();
        let used = match cpu_time_before {
            Some(before) => thread_cpu_time().saturating_sub(before),
            None => (self.last_slice_end - began).min(MAX_ROUGH_USAGE),
        };
        // A session that has met large work stays in the background for its next message too.
        let least = if self.is_large { MAX_FOREGROUND_USAGE } else { Duration::ZERO };
        self.usage = (self.usage + used).clamp(least, MAX_USAGE);
        poll
    }
}

impl Drop for TimeSliceGuard {
    fn drop(&mut self) {
        POOL.set(None);
        SLICE_BYTES.set(0);
        PAUSE.set(TimeSliceEndReason::Waiting);
        if IS_LARGE.replace(false) {
            DETACHED.set(None);
        }
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map_or(Duration::ZERO, Duration::from)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
    use std::sync::{Barrier, mpsc};

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::runtime::{Builder, Runtime};
    use tokio::sync::oneshot;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(120);

    static BACKGROUND: LazyLock<Runtime> = LazyLock::new(|| {
        Builder::new_multi_thread().worker_threads(1).enable_time().build().unwrap()
    });

    /// Returns the pool whose runtime is really running the session, and checks that `POOL` agrees.
    fn pool() -> ThreadPool {
        let is_background = Handle::current().id() == BACKGROUND.handle().id();
        let pool = if is_background { ThreadPool::Background } else { ThreadPool::Foreground };
        assert_eq!(POOL.get(), Some(pool));
        pool
    }

    async fn as_session(future: impl Future<Output = ()> + Send + 'static) {
        let (done, is_done) = oneshot::channel();
        let future = future.map(|()| done.send(()).unwrap());
        tokio::spawn(run(future.boxed(), BACKGROUND.handle().clone()));
        let outcome = tokio::time::timeout(2 * TIMEOUT, is_done).await;
        outcome.expect("the session did not finish").expect("the session panicked");
    }

    /// Blocks the thread until a new task has run on `runtime`.
    fn block_until_another_task_runs(runtime: &Handle) {
        let (sender, receiver) = mpsc::channel();
        runtime.spawn(async move { sender.send(()) });
        receiver.recv_timeout(TIMEOUT).expect("a session kept the only worker");
    }

    #[tokio::test]
    async fn large_work_moves_a_session_until_it_has_been_idle() {
        as_session(async {
            assert_eq!(pool(), ThreadPool::Foreground);
            prepare_for(MAX_FOREGROUND_BYTES + 1).await;
            // A wait within a statement does not bring it back, however long that is.
            tokio::time::sleep(LONG_WAIT).await;
            assert_eq!(pool(), ThreadPool::Background);
            while pool() == ThreadPool::Background {
                idle(tokio::time::sleep(LONG_WAIT)).await;
            }
        })
        .await;
    }

    #[tokio::test]
    async fn use_of_cpu_time_moves_a_session() {
        as_session(async {
            // The slices are short and far apart, as they are for one of many heavy sessions.
            for _ in 0..10 {
                let began = thread_cpu_time();
                while thread_cpu_time() - began < MAX_ROUGH_USAGE {}
                tokio::spawn(async { std::thread::sleep(2 * LEAK_RATIO * MAX_ROUGH_USAGE) });
                yield_now().await;
            }
            assert_eq!(pool(), ThreadPool::Background);
        })
        .await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn large_expressions_run_one_at_a_time_and_leave_the_only_worker_free() {
        static IS_RUNNING: AtomicBool = AtomicBool::new(false);
        let session = || async {
            count_work(4 * MAX_FOREGROUND_BYTES).unwrap();
            assert!(!IS_RUNNING.swap(true, SeqCst), "two large expressions ran at once");
            // The session blocks its thread until another task has run.
            let (sender, receiver) = std::sync::mpsc::channel();
            tokio::spawn(tokio::time::sleep(10 * HANDOVER_TIME).map(move |()| sender.send(())));
            receiver.recv_timeout(TIMEOUT).expect("the session kept the only worker");
            IS_RUNNING.store(false, SeqCst);
        };
        for _ in 0..5 {
            join_all((0..4).map(|_| as_session(session()))).await;
        }
    }

    #[tokio::test]
    async fn long_statements_leave_the_only_foreground_thread_free() {
        let session = |foreground: Handle| async move {
            for _ in 0..10 {
                let began = thread_cpu_time();
                while thread_cpu_time() - began < MAX_ROUGH_USAGE {}
                yield_now().await;
            }
            // The statement has proved long, so none of its later slices may use the foreground.
            for _ in 0..10 {
                block_until_another_task_runs(&foreground);
                yield_now().await;
            }
        };
        join_all((0..6).map(|_| as_session(session(Handle::current())))).await;
    }

    /// The first session has the permit, and the second waits for it. The first finishes while the
    /// third is handing over the only worker. The second must not take that worker.
    #[test]
    fn a_detached_thread_does_not_take_the_worker_that_another_is_handing_over() {
        // A pause makes the race likely. Correct code passes however long it really lasts.
        const RACE_WINDOW: Duration = Duration::from_millis(200);
        static STARTED_THREADS: AtomicUsize = AtomicUsize::new(0);
        static THIRD_HANDOVER: Barrier = Barrier::new(2);
        let on_thread_start = || {
            // The worker has the first thread, and each handover starts another.
            if STARTED_THREADS.fetch_add(1, SeqCst) == 3 {
                THIRD_HANDOVER.wait();
                std::thread::sleep(RACE_WINDOW);
            }
        };
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).enable_time().on_thread_start(on_thread_start);
        builder.build().unwrap().block_on(async {
            let (has_permit, first_has_permit) = oneshot::channel();
            let first = tokio::spawn(as_session(async {
                count_work(4 * MAX_FOREGROUND_BYTES).unwrap();
                has_permit.send(()).unwrap();
                THIRD_HANDOVER.wait();
                // As if the thread were preempted at the end of the slice. Otherwise it would
                // become the worker itself.
                DETACHED.set(None);
                std::thread::sleep(RACE_WINDOW);
            }));
            first_has_permit.await.unwrap();
            let session = || async {
                count_work(4 * MAX_FOREGROUND_BYTES).unwrap();
                block_until_another_task_runs(&Handle::current());
            };
            let second = tokio::spawn(as_session(session()));
            tokio::time::sleep(RACE_WINDOW).await;
            as_session(session()).await;
            second.await.unwrap();
            first.await.unwrap();
        });
    }
}
