//! The threads that searches run on, no more of them at once than there are cores.
//!
//! A search is ordinary blocking code, so it yields by putting its thread to sleep, at one of the
//! points where it checks its [`YieldCheck`], and another thread takes the core. A thread that
//! finishes a search takes the next itself, so a busy node wakes none. The [`RunQueue`] makes the
//! decisions.
//!
//! A search also gives up its core while it waits for the disk. It may hold a lock then, so it does
//! not queue to get the core back, and for a moment more searches may run than there are cores.
//!
//! Waking a thread costs more than a trivial search does. So a new search that a running thread
//! should get to very soon waits for that thread, even though a core is free.
//!
//! The threads are our own, and not a runtime's, because each must be steered to a free core before
//! it is woken (see [`ThreadAffinity`]).

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use snapdex_runtime::memory::{AllocationMeter, MemoryBudget, Reservation};
use snapdex_runtime::priority::{Priority, ThreadAffinity};
use snapdex_schema::{ErrorKind, Result};
use snapdex_search::{ExecutionPhase, YieldCheck};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::node_loads::LoadReport;
use super::out_of_memory;
use super::run_queue::{CpuAccount, LONG_QUEUE_PER_CORE, QueueKey, RunQueue, TimeSliceOutcome};
use crate::diagnosis::{ExecutionClock, LeafTimings};

/// How long a search runs before it may have to give way. A core stands idle while the next thread wakes,
/// so slices should be long. With one millisecond for each core, some slice still ends every millisecond.
const SLICE_PER_CORE: Duration = Duration::from_millis(1);
const MIN_SLICE: Duration = Duration::from_millis(2);
const MAX_SLICE: Duration = Duration::from_millis(8);
/// With this many searches asleep, no more of them yield.
const ASLEEP_PER_CORE: usize = LONG_QUEUE_PER_CORE + 8;
/// A new search is expected to wait this long at most, to save a wake-up.
const MAX_EXPECTED_WAIT: Duration = Duration::from_micros(200);
/// If the search ahead turns out to be long, it is given a free core after this time.
const MAX_NEEDLESS_WAIT: Duration = Duration::from_micros(500);
/// How often a sleeping search checks whether it has been cancelled.
const CANCEL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    /// The search that this thread is running.
    static RUNNING: RefCell<Option<Rc<CorePermitState>>> = const { RefCell::new(None) };
}

/// Shares a node's cores among searches.
#[derive(Clone)]
pub struct Scheduler(Arc<SharedSchedulerState>);

struct SharedSchedulerState {
    state: Mutex<SchedulerState>,
    slice: Duration,
    max_asleep: usize,
    memory: MemoryBudget,
}

struct SchedulerState {
    queue: RunQueue<QueuedSearch>,
    asleep: usize,
    workers: Vec<Arc<SearchThread>>,
    /// The workers that have no job. The one that finished last is at the end, and is used first.
    idle: Vec<Arc<SearchThread>>,
}

enum QueuedSearch {
    New(SearchJob),
    Asleep(Arc<SearchThread>),
}

/// One search thread.
struct SearchThread {
    thread: Mutex<ThreadAffinity>,
    /// Its next job, if it has just been taken from the idle list.
    job: Mutex<Option<SearchJob>>,
    has_core: Condvar,
}

/// What determines a search's place in the queue.
#[derive(Clone, Copy, Default)]
pub struct SearchPriority {
    /// How long ago it began.
    pub age: Duration,
    /// Whether it is from a transaction that has written.
    pub is_writer: bool,
}

struct SearchJob {
    account: CpuAccount,
    is_cancelled: Arc<AtomicBool>,
    work: Box<dyn FnOnce(CorePermit) + Send>,
}

/// A running search's permission to use a core.
#[derive(Clone)]
pub struct CorePermit(Rc<CorePermitState>);

struct CorePermitState {
    scheduler: Scheduler,
    worker: Arc<SearchThread>,
    is_cancelled: Arc<AtomicBool>,
    account: Cell<CpuAccount>,
    slice_began: Cell<Instant>,
    clock: ExecutionClock,
    /// A search has its thread to itself from start to end, so the thread's allocations are its own.
    allocations: AllocationMeter,
    memory: RefCell<Reservation>,
}

/// Stops a search when its caller goes away.
struct CancelOnDrop(Arc<AtomicBool>);

impl Scheduler {
    /// The threads come and go as they are needed, for as long as the process lasts.
    pub fn new(cores: usize, memory_bytes: usize) -> std::io::Result<Scheduler> {
        let max_asleep = ASLEEP_PER_CORE * cores;
        let state = Mutex::new(SchedulerState {
            queue: RunQueue::new(cores, Instant::now()),
            asleep: 0,
            workers: Vec::new(),
            idle: Vec::new(),
        });
        let memory = MemoryBudget::new(memory_bytes);
        let slice = (SLICE_PER_CORE * cores as u32).clamp(MIN_SLICE, MAX_SLICE);
        Ok(Scheduler(Arc::new(SharedSchedulerState { state, slice, max_asleep, memory })))
    }

    /// The budget that running searches are charged to.
    pub fn memory(&self) -> &MemoryBudget {
        &self.0.memory
    }

    /// How busy the cores are.
    pub fn load_report(&self) -> LoadReport {
        let mut state = self.0.state.lock();
        let now = Instant::now();
        LoadReport {
            wait: state.queue.expected_wait(now),
            load: state.queue.load(now),
            ..Default::default()
        }
    }

    /// Fails if no more searches should begin. Otherwise it returns how long one would wait for a core.
    pub fn admit(&self) -> Result<Duration> {
        let queue = &mut self.0.state.lock().queue;
        let now = Instant::now();
        if queue.is_overloaded(now) {
            return Err(
                ErrorKind::Overloaded.because("too many searches are waiting; try again shortly")
            );
        }
        Ok(queue.expected_wait(now))
    }

    /// Queues `work`, and runs it on a search thread. Dropping the future cancels it.
    pub async fn run<T: Send + 'static>(
        &self,
        SearchPriority { age, is_writer }: SearchPriority,
        work: impl FnOnce(CorePermit) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let cancel = CancelOnDrop(Arc::default());
        let (reply, mut result) = oneshot::channel();
        let now = Instant::now();
        let work = Box::new(move |permit| {
            let allocations = AllocationMeter::start();
            let output = work(permit);
            drop(reply.send((output, allocations.net_bytes())));
        });
        let mut job =
            SearchJob { account: CpuAccount::aged(age, now), is_cancelled: cancel.0.clone(), work };
        let is_deferred = {
            let mut state = self.0.state.lock();
            if is_writer {
                state.queue.boost(&mut job.account, now);
            }
            state.queue.join(job.account.due(), QueuedSearch::New(job), now);
            let is_deferred = state.queue.will_empty_within(MAX_EXPECTED_WAIT, now);
            if !is_deferred {
                self.dispatch(&mut state);
            }
            is_deferred
        };
        let prompt = if is_deferred {
            let waited = timeout(MAX_NEEDLESS_WAIT, &mut result).await;
            waited.inspect_err(|_| self.dispatch(&mut self.0.state.lock())).ok()
        } else {
            None
        };
        let outcome = match prompt {
            Some(outcome) => outcome,
            None => result.await,
        };
        let failed = |_| ErrorKind::Unavailable.because("the search failed; see the node's log");
        let (output, output_bytes) = outcome.map_err(failed)?;
        snapdex_runtime::memory::charge_received(output_bytes.try_into().unwrap_or(0));
        output
    }

    /// Gives any free cores to the searches whose turn it is.
    fn dispatch(&self, state: &mut SchedulerState) {
        while let Some(waiter) = state.queue.next() {
            self.hand_over(state, waiter);
        }
    }

    /// Wakes a thread for a search that the queue has given a core.
    fn hand_over(&self, state: &mut SchedulerState, waiter: QueuedSearch) {
        let worker = match waiter {
            QueuedSearch::Asleep(worker) => worker,
            QueuedSearch::New(job) => {
                let Some(worker) = state.idle.pop() else { return self.spawn(state, job) };
                *worker.job.lock() = Some(job);
                worker
            }
        };
        worker.thread.lock().avoid(state.busy_cores(&worker));
        worker.has_core.notify_one();
    }

    fn spawn(&self, state: &mut SchedulerState, job: SearchJob) {
        let account = job.account;
        let scheduler = self.clone();
        let builder = std::thread::Builder::new().name("search".into());
        if let Err(error) = builder.spawn(move || scheduler.work(job)) {
            // The job has been dropped, which fails its search.
            tracing::warn!("cannot start a thread for a search: {error}");
            state.queue.finish(&account, Duration::ZERO, Instant::now());
        }
    }

    /// The main loop of one search thread. It exits after being idle for a while, which frees its
    /// memory.
    fn work(&self, first_job: SearchJob) {
        Priority::Search.adopt();
        snapdex_segment::set_disk_wait_hook(wait_for_disk);
        let worker = Arc::new(SearchThread {
            thread: Mutex::new(ThreadAffinity::current()),
            job: Mutex::default(),
            has_core: Condvar::new(),
        });
        self.0.state.lock().workers.push(worker.clone());
        let mut next_job = Some(first_job);
        while let Some(job) = next_job {
            worker.thread.lock().start();
            let (account, last_slice) = self.execute(&worker, job);
            let mut state = self.0.state.lock();
            state.queue.finish(&account, last_slice, Instant::now());
            next_job = self.next_job(&mut state, &worker);
        }
    }

    /// Finds more work for a worker that has finished a job, or else retires it.
    fn next_job(
        &self,
        state: &mut MutexGuard<SchedulerState>,
        worker: &Arc<SearchThread>,
    ) -> Option<SearchJob> {
        let next = match state.queue.next() {
            Some(QueuedSearch::New(job)) => {
                // The kernel may have moved two busy threads to one core, and would leave them there.
                let core = worker.thread.lock().core();
                if state.busy_cores(worker).any(|other| Some(other) == core) {
                    worker.thread.lock().avoid(state.busy_cores(worker));
                }
                return Some(job);
            }
            next => next,
        };
        worker.thread.lock().stop();
        if let Some(asleep) = next {
            self.hand_over(state, asleep);
        }
        state.idle.push(worker.clone());
        let has_no_job = |_: &mut SchedulerState| worker.job.lock().is_none();
        worker.has_core.wait_while_for(state, has_no_job, snapdex_runtime::memory::FLUSH_INTERVAL);
        let job = worker.job.lock().take();
        if job.is_none() {
            state.idle.retain(|other| !Arc::ptr_eq(other, worker));
            state.workers.retain(|other| !Arc::ptr_eq(other, worker));
        }
        job
    }

    /// Runs a job to its end. Returns its account, and the time that has not been charged yet.
    fn execute(&self, worker: &Arc<SearchThread>, job: SearchJob) -> (CpuAccount, Duration) {
        let meter = Rc::new(CorePermitState {
            scheduler: self.clone(),
            worker: worker.clone(),
            is_cancelled: job.is_cancelled,
            account: Cell::new(job.account),
            slice_began: Cell::new(Instant::now()),
            clock: ExecutionClock::start(),
            allocations: AllocationMeter::start(),
            memory: RefCell::new(self.0.memory.empty_reservation()),
        });
        if !meter.is_cancelled.load(Relaxed) {
            RUNNING.set(Some(meter.clone()));
            let _ = catch_unwind(AssertUnwindSafe(|| (job.work)(CorePermit(meter.clone()))));
            RUNNING.take();
        }
        (meter.account.get(), meter.slice_began.get().elapsed())
    }
}

/// Runs `wait`, and lets another search have this thread's core meanwhile.
fn wait_for_disk(wait: &mut dyn FnMut()) {
    let Some(permit) = RUNNING.with_borrow(Clone::clone) else { return wait() };
    let began = Instant::now();
    permit.without_core(wait);
    permit.clock.add_disk_wait(began.elapsed());
}

impl SchedulerState {
    /// The cores on which workers other than `worker` are searching.
    fn busy_cores(&self, worker: &Arc<SearchThread>) -> impl Iterator<Item = usize> {
        let others = self.workers.iter().filter(move |other| !Arc::ptr_eq(other, worker));
        others.filter_map(|other| other.thread.lock().core())
    }
}

impl CorePermit {
    /// Where the time has gone since the search first had a core.
    pub fn timings(&self) -> LeafTimings {
        self.0.clock.timings()
    }
}

impl YieldCheck for CorePermit {
    fn enter(&self, phase: ExecutionPhase) {
        self.0.clock.enter(phase);
    }

    fn check(&self) -> Result<()> {
        let meter = &self.0;
        let held_bytes = meter.allocations.net_bytes().try_into().unwrap_or(0);
        meter.memory.borrow_mut().resize(held_bytes).map_err(out_of_memory)?;
        self.give_way()
    }
}

impl CorePermit {
    /// Runs `work` while another search has this one's core.
    pub fn without_core(&self, work: &mut dyn FnMut()) {
        self.0.without_core(work);
    }

    /// Like [`YieldCheck::check`], but charges the search for nothing.
    pub fn give_way(&self) -> Result<()> {
        let meter = &self.0;
        let is_wanted = || !meter.is_cancelled.load(Relaxed);
        let is_over = meter.slice_began.get().elapsed() >= meter.scheduler.0.slice;
        if is_over && is_wanted() {
            meter.end_slice()?;
        }
        if !is_wanted() {
            return Err(ErrorKind::Unavailable.because("the search is no longer wanted"));
        }
        Ok(())
    }
}

impl CorePermitState {
    /// The search is not charged for the wait, unless so many are asleep that it keeps its core.
    fn without_core(&self, wait: &mut dyn FnMut()) {
        let began = Instant::now();
        let mut state = self.scheduler.0.state.lock();
        if state.asleep >= self.scheduler.0.max_asleep {
            drop(state);
            return wait();
        }
        state.asleep += 1;
        state.queue.leave_core(began);
        self.worker.thread.lock().stop();
        self.scheduler.dispatch(&mut state);
        MutexGuard::unlocked(&mut state, wait);
        let now = Instant::now();
        state.queue.retake_core(now);
        state.asleep -= 1;
        drop(state);
        self.worker.thread.lock().start();
        self.slice_began.set(self.slice_began.get() + (now - began));
    }

    fn end_slice(&self) -> Result<()> {
        let now = Instant::now();
        let mut account = self.account.get();
        let mut state = self.scheduler.0.state.lock();
        let may_wait = state.asleep < self.scheduler.0.max_asleep;
        let waiter = || QueuedSearch::Asleep(self.worker.clone());
        let slice = now - self.slice_began.get();
        let slice_outcome = state.queue.charge(&mut account, slice, may_wait, waiter, now);
        if let Ok(TimeSliceOutcome::Wait(key)) = slice_outcome {
            state.asleep += 1;
            self.sleep(&mut state, key, &mut account);
            self.clock.add_core_wait(now.elapsed());
            state.asleep -= 1;
        }
        drop(state);
        self.worker.thread.lock().start();
        self.account.set(account);
        self.slice_began.set(Instant::now());
        slice_outcome.map(drop)
    }

    fn sleep(
        &self,
        state: &mut MutexGuard<SchedulerState>,
        key: QueueKey,
        account: &mut CpuAccount,
    ) {
        self.worker.thread.lock().stop();
        self.scheduler.dispatch(state);
        while state.queue.is_waiting(key) {
            if self.is_cancelled.load(Relaxed) {
                return state.queue.remove_cancelled(key, account);
            }
            self.worker.has_core.wait_for(state, CANCEL_CHECK_INTERVAL);
        }
        account.resume(Instant::now());
    }
}

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    /// Works until it is stopped, and drops `alive` then.
    async fn endless(scheduler: Scheduler, alive: mpsc::Sender<()>) -> Result<()> {
        let work = move |permit: CorePermit| {
            let began = Instant::now();
            while began.elapsed() < 3 * super::super::run_queue::LONG {
                permit.check()?;
            }
            let _ = alive.try_send(());
            loop {
                permit.check()?;
            }
        };
        scheduler.run(SearchPriority::default(), work).await
    }

    #[tokio::test]
    async fn endless_searches_give_way_and_end_when_they_are_dropped() {
        let (scheduler, (alive, mut signs)) =
            (Scheduler::new(1, usize::MAX).unwrap(), mpsc::channel(8));
        let mut reports = tokio::task::JoinSet::new();
        for _ in 0..3 {
            reports.spawn(endless(scheduler.clone(), alive.clone()));
        }
        signs.recv().await.unwrap();
        for number in 0..20 {
            assert_eq!(
                scheduler.run(SearchPriority::default(), move |_| Ok(number)).await,
                Ok(number)
            );
        }
        drop((reports, alive));
        while signs.recv().await.is_some() {}

        // The only core and the only long slot are free again.
        let (alive, mut signs) = mpsc::channel(1);
        let report = tokio::spawn(endless(scheduler, alive));
        signs.recv().await.unwrap();
        report.abort();
    }

    #[tokio::test]
    async fn a_search_that_waited_for_a_running_thread_gets_a_free_core_if_that_one_is_stuck() {
        let scheduler = Scheduler::new(2, usize::MAX).unwrap();
        let (release, released) = std::sync::mpsc::channel();
        let stuck = scheduler.run(SearchPriority::default(), move |_| Ok(released.recv().unwrap()));
        let releasing =
            scheduler.run(SearchPriority::default(), move |_| Ok(release.send(7).is_ok()));
        assert_eq!(tokio::join!(biased; stuck, releasing), (Ok(7), Ok(true)));
    }

    #[tokio::test]
    async fn a_search_that_waits_for_the_disk_lets_another_have_its_core() {
        let scheduler = Scheduler::new(1, usize::MAX).unwrap();
        for _ in 0..2 {
            let (release, released) = std::sync::mpsc::channel();
            let reading = scheduler.run(SearchPriority::default(), move |_| {
                let mut read = None;
                wait_for_disk(&mut || read = released.recv_timeout(Duration::from_secs(60)).ok());
                Ok(read)
            });
            let releasing =
                scheduler.run(SearchPriority::default(), move |_| Ok(release.send(7).is_ok()));
            assert_eq!(tokio::join!(biased; reading, releasing), (Ok(Some(7)), Ok(true)));
        }
    }

    #[tokio::test]
    async fn a_panic_costs_no_core() {
        let scheduler = Scheduler::new(1, usize::MAX).unwrap();
        assert!(
            scheduler.run::<()>(SearchPriority::default(), |_| panic!("on purpose")).await.is_err()
        );
        assert_eq!(scheduler.run(SearchPriority::default(), |_| Ok(())).await, Ok(()));
    }
}
