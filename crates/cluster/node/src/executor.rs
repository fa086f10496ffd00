//! Runs requests on as few threads as can keep up with them.
//!
//! A request takes a few steps of about ten microseconds each, and waking a thread costs more than
//! one of them does. Tokio wakes another worker as soon as two tasks are ready, which spreads a light
//! load over every core and spends most of its CPU on the spreading.
//!
//! So the runtime for requests has few workers, which poll the sockets and the timers. Requests are
//! tasks of this executor, and wait in its one queue. Normally a single *runner*, which is a Tokio
//! task, takes them all in turn. Only when a task has waited for too long does a *helper* start, on a
//! thread of its own, and it stops when the queue is empty.
//!
//! While the runner polls a task, its worker reads no socket. So work that may take milliseconds must
//! say so with [`offload_if`], and is left to the helpers.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use async_task::{Runnable, ScheduleInfo, Task, WithInfo};
use parking_lot::{Mutex, MutexGuard};
use snapdex_runtime::priority::Priority;
use tokio::runtime::{Builder, Handle};

/// A worker reads the other nodes' requests and writes the replies, at about a tenth of the cost of
/// searching for them. It must stay well short of saturation, since a search waits for it several times.
const CORES_PER_WORKER: usize = 4;
/// How long a task may wait before a helper is started, and the least time between two such starts.
const MAX_WAIT: Duration = Duration::from_micros(500);
/// A request is charged only between its steps, and a step such as parsing the largest body can
/// allocate this much. So the memory for requests limits the helpers too.
const STEP_BYTES: usize = 64 << 20;

/// A body of this size takes a few hundred microseconds to parse.
pub const MAX_SMALL_BODY_BYTES: usize = 16 << 10;

thread_local! {
    static POLLER: Cell<PollerRole> = const { Cell::new(PollerRole::Other) };
}

/// Who is polling a task on this thread.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PollerRole {
    Runner,
    /// The runner, and the task has asked for a helper.
    RefusedRunner,
    Other,
}

/// Awaits `work`, but has a helper poll it whenever it `is_large`.
pub fn offload_if<F: Future>(
    is_large: impl Fn() -> bool,
    mut work: Pin<&mut F>,
) -> impl Future<Output = F::Output> {
    poll_fn(move |context| {
        if POLLER.get() == PollerRole::Other || !is_large() {
            return work.as_mut().poll(context);
        }
        // A task that wakes itself is scheduled again on this thread, as soon as it has returned.
        POLLER.set(PollerRole::RefusedRunner);
        context.waker().wake_by_ref();
        Poll::Pending
    })
}

/// The threads that read requests, send searches to other nodes and write responses. Clients decide
/// how much work that is, so it is kept off the threads that carry Raft's messages and commits.
#[derive(Clone)]
pub struct RequestExecutor(Arc<SharedExecutorState>);

struct SharedExecutorState {
    runtime: Handle,
    max_helpers: usize,
    state: Mutex<ExecutorState>,
}

struct ExecutorState {
    /// The tasks that are ready, each with the time at which it became so.
    queue: VecDeque<(Runnable, Instant)>,
    /// It is always true while the queue has tasks, so no task depends on a helper.
    has_runner: bool,
    /// The tasks that only helpers take. There is always a helper while it has any.
    large: VecDeque<Runnable>,
    helpers: usize,
    last_helper_start: Instant,
}

impl RequestExecutor {
    /// Starts a runtime that lasts as long as the process.
    pub fn start(cores: usize, request_bytes: usize) -> std::io::Result<RequestExecutor> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(cores.div_ceil(CORES_PER_WORKER)).thread_name("request");
        let runtime = snapdex_runtime::memory::runtime(builder.enable_all(), Priority::Urgent)?;
        let runtime = Box::leak(Box::new(runtime)).handle().clone();
        let state = Mutex::new(ExecutorState {
            queue: VecDeque::new(),
            has_runner: false,
            large: VecDeque::new(),
            helpers: 0,
            last_helper_start: Instant::now(),
        });
        let max_helpers = cores.min((request_bytes / STEP_BYTES).max(2));
        Ok(RequestExecutor(Arc::new(SharedExecutorState { runtime, max_helpers, state })))
    }

    /// The runtime whose sockets and timers the tasks use.
    pub fn runtime(&self) -> &Handle {
        &self.0.runtime
    }

    /// Starts a task. Dropping the result stops it, and awaiting the result passes on its panic.
    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let executor = self.clone();
        let schedule = WithInfo(move |runnable, info| executor.schedule(runnable, info));
        let builder = async_task::Builder::new().propagate_panic(true);
        let (runnable, task) = builder.spawn(|()| work, schedule);
        runnable.schedule();
        task
    }

    fn schedule(&self, runnable: Runnable, info: ScheduleInfo) {
        let mut state = self.0.state.lock();
        if info.woken_while_running && POLLER.get() == PollerRole::RefusedRunner {
            state.large.push_back(runnable);
            return self.start_helper(state);
        }
        state.queue.push_back((runnable, Instant::now()));
        if std::mem::replace(&mut state.has_runner, true) {
            return self.start_helper_if_late(state);
        }
        drop(state);
        self.0.runtime.spawn(self.clone().drain(PollerRole::Runner));
    }

    /// Polls tasks as the runner or as a helper, until there are none for it.
    async fn drain(self, poller: PollerRole) {
        while let Some(runnable) = self.take(poller == PollerRole::Runner) {
            POLLER.set(poller);
            runnable.run();
            POLLER.set(PollerRole::Other);
            // Now and then this lets the worker poll its sockets.
            tokio::task::coop::consume_budget().await;
        }
    }

    /// The next task to poll. If there is none, the caller is counted as stopped under the same lock.
    fn take(&self, is_runner: bool) -> Option<Runnable> {
        let mut state = self.0.state.lock();
        let large = if is_runner { None } else { state.large.pop_front() };
        let next = large.or_else(|| state.queue.pop_front().map(|(runnable, _)| runnable));
        match next {
            Some(_) => self.start_helper_if_late(state),
            None if is_runner => state.has_runner = false,
            None => state.helpers -= 1,
        }
        next
    }

    fn start_helper_if_late(&self, state: MutexGuard<ExecutorState>) {
        if let Some(&(_, queued)) = state.queue.front()
            && queued.max(state.last_helper_start).elapsed() >= MAX_WAIT
        {
            self.start_helper(state);
        }
    }

    /// There are never more helpers than cores, or clients could take the cores from commits.
    fn start_helper(&self, mut state: MutexGuard<ExecutorState>) {
        if state.helpers < self.0.max_helpers {
            state.helpers += 1;
            state.last_helper_start = Instant::now();
            drop(state);
            let helping = self.clone().drain(PollerRole::Other);
            self.0.runtime.spawn_blocking(|| Handle::current().block_on(helping));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn tasks_that_wait_behind_a_busy_runner_get_a_helper() {
        let executor = RequestExecutor::start(1, usize::MAX).unwrap();
        let (release, released) = mpsc::channel();
        let mut blocked = executor.spawn(async move { released.recv().unwrap() });
        let releasing = executor.spawn(async move { release.send(7).unwrap() });
        // The queue is looked at whenever a task joins it.
        let number = loop {
            executor.spawn(async {}).detach();
            tokio::select! {
                number = &mut blocked => break number,
                () = tokio::time::sleep(MAX_WAIT) => {}
            }
        };
        assert_eq!(number, 7);
        releasing.await;
    }

    #[tokio::test]
    async fn large_work_stops_neither_other_tasks_nor_the_worker() {
        let executor = RequestExecutor::start(1, usize::MAX).unwrap();
        let (begin, begun) = oneshot::channel();
        let (release, released) = mpsc::channel();
        let large = executor.spawn(async move {
            let work = async move {
                begin.send(()).unwrap();
                released.recv().unwrap()
            };
            offload_if(|| true, std::pin::pin!(work)).await
        });
        begun.await.unwrap();
        // Only the worker can fire this timer.
        executor.spawn(async { tokio::time::sleep(MAX_WAIT).await }).await;
        release.send(7).unwrap();
        assert_eq!(large.await, 7);
    }

    #[tokio::test]
    async fn a_task_that_panics_or_is_dropped_does_not_stop_the_others() {
        let executor = RequestExecutor::start(1, usize::MAX).unwrap();
        let panicking = executor.spawn(async { panic!("on purpose") });
        assert!(std::panic::AssertUnwindSafe(panicking).catch_unwind().await.is_err());

        let (alive, ended) = oneshot::channel::<()>();
        drop(executor.spawn(async move {
            let _alive = alive;
            std::future::pending::<()>().await
        }));
        assert!(ended.await.is_err());

        let sleeping = executor.spawn(async { tokio::time::sleep(MAX_WAIT).await });
        sleeping.await;
    }
}
