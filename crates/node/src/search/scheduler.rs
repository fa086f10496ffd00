//! The threads that searches run on, no more of them at once than there are cores.
//!
//! A search is ordinary blocking code, so it gives way by putting its thread to sleep, at one of the
//! points where it checks its [`Pace`], and another thread takes the core. A thread that finishes a
//! search takes the next itself, so a busy node wakes none. The [`Queue`] makes the decisions.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use snapdex_memory::{AllocationMeter, MemoryBudget, Reservation};
use snapdex_priority::Priority;
use snapdex_schema::{ErrorKind, Result};
use snapdex_search::Pace;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::loads::LoadReport;
use super::out_of_memory;
use super::queue::{Account, BENCH_PER_CORE, Queue, Ticket, Verdict};

/// How long a search runs before it may have to give way. A core stands idle while the next thread wakes,
/// so slices should be long. With one millisecond for each core, some slice still ends every millisecond.
const SLICE_PER_CORE: Duration = Duration::from_millis(1);
const MIN_SLICE: Duration = Duration::from_millis(2);
const MAX_SLICE: Duration = Duration::from_millis(8);
/// With this many searches asleep, no more give way.
const ASLEEP_PER_CORE: usize = BENCH_PER_CORE + 8;
/// How soon a search that is asleep notices that nobody wants it any more.
const NAP: Duration = Duration::from_millis(100);

/// Shares a node's cores among searches.
#[derive(Clone)]
pub struct Scheduler(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    slice: Duration,
    max_asleep: usize,
    threads: Handle,
    memory: MemoryBudget,
}

struct State {
    queue: Queue<Waiter>,
    asleep: usize,
}

enum Waiter {
    New(Job),
    Asleep(Arc<Signals>),
}

/// What gives a search its place in the queue.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    /// How long ago it began.
    pub age: Duration,
    /// Whether it is from a transaction that has written.
    pub is_writer: bool,
}

struct Job {
    account: Account,
    signals: Arc<Signals>,
    work: Box<dyn FnOnce(CorePermit) + Send>,
}

#[derive(Default)]
struct Signals {
    is_unwanted: AtomicBool,
    has_core: Condvar,
}

/// A running search's hold on its core.
pub struct CorePermit(Rc<Meter>);

struct Meter {
    scheduler: Scheduler,
    signals: Arc<Signals>,
    account: Cell<Account>,
    slice_began: Cell<Instant>,
    /// A search has its thread to itself from start to end, so the thread's allocations are its own.
    allocations: AllocationMeter,
    memory: RefCell<Reservation>,
}

/// Stops a search when its caller goes away.
struct CancelOnDrop(Arc<Signals>);

impl Scheduler {
    /// The threads come and go as they are needed, for as long as the process lasts.
    pub fn new(cores: usize, memory_bytes: usize) -> std::io::Result<Scheduler> {
        let max_asleep = ASLEEP_PER_CORE * cores;
        let mut builder = Builder::new_current_thread();
        builder.thread_name("search").thread_keep_alive(snapdex_memory::PERIOD);
        builder.on_thread_start(|| Priority::Search.adopt());
        builder.max_blocking_threads(max_asleep + (BENCH_PER_CORE + 2) * cores);
        let threads = Box::leak(Box::new(builder.build()?)).handle().clone();
        let state = Mutex::new(State { queue: Queue::new(cores, Instant::now()), asleep: 0 });
        let memory = MemoryBudget::new(memory_bytes);
        let slice = (SLICE_PER_CORE * cores as u32).clamp(MIN_SLICE, MAX_SLICE);
        Ok(Scheduler(Arc::new(Shared { state, slice, max_asleep, threads, memory })))
    }

    /// The budget that running searches are charged to.
    pub fn memory(&self) -> &MemoryBudget {
        &self.0.memory
    }

    /// How busy the cores are.
    pub fn load_report(&self) -> LoadReport {
        let (mut state, now) = (self.0.state.lock(), Instant::now());
        LoadReport { wait: state.queue.expected_wait(now), load: state.queue.load(now) }
    }

    /// Fails if no more searches should begin.
    pub fn admit(&self) -> Result<()> {
        if self.0.state.lock().queue.is_overloaded(Instant::now()) {
            return Err(
                ErrorKind::Overloaded.because("too many searches are waiting; try again shortly")
            );
        }
        Ok(())
    }

    /// Runs `work` in its turn. Dropping the future stops it.
    pub async fn run<T: Send + 'static>(
        &self,
        Standing { age, is_writer }: Standing,
        work: impl FnOnce(CorePermit) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (cancel, (reply, result)) = (CancelOnDrop(Arc::default()), oneshot::channel());
        let now = Instant::now();
        let work = Box::new(move |permit| {
            let allocations = AllocationMeter::start();
            let output = work(permit);
            drop(reply.send((output, allocations.net_bytes())));
        });
        let mut job = Job { account: Account::aged(age, now), signals: cancel.0.clone(), work };
        {
            let mut state = self.0.state.lock();
            if is_writer {
                state.queue.favour(&mut job.account, now);
            }
            state.queue.join(job.account.due(), Waiter::New(job), now);
            let next = state.next_job();
            drop(state);
            self.start(next);
        }
        let failed = |_| ErrorKind::Unavailable.because("the search failed; see the node's log");
        let (output, output_bytes) = result.await.map_err(failed)?;
        snapdex_memory::take_over(output_bytes.try_into().unwrap_or(0));
        output
    }

    fn start(&self, job: Option<Job>) {
        let Some(mut job) = job else { return };
        let scheduler = self.clone();
        self.0.threads.spawn_blocking(move || {
            while let Some(next) = scheduler.work_on(job) {
                job = next;
            }
        });
    }

    /// Returns the job that gets the core next, unless that has a thread of its own.
    fn work_on(&self, Job { account, signals, work }: Job) -> Option<Job> {
        let meter = Rc::new(Meter {
            scheduler: self.clone(),
            signals,
            account: Cell::new(account),
            slice_began: Cell::new(Instant::now()),
            allocations: AllocationMeter::start(),
            memory: RefCell::new(self.0.memory.empty_reservation()),
        });
        if !meter.signals.is_unwanted.load(Relaxed) {
            let _ = catch_unwind(AssertUnwindSafe(|| work(CorePermit(meter.clone()))));
        }
        let (now, mut state) = (Instant::now(), self.0.state.lock());
        state.queue.finish(&meter.account.get(), now - meter.slice_began.get(), now);
        state.next_job()
    }
}

impl State {
    /// Gives out a core, if one is free. A job that has not begun is returned, as it needs a thread.
    fn next_job(&mut self) -> Option<Job> {
        match self.queue.next()? {
            Waiter::New(job) => Some(job),
            Waiter::Asleep(signals) => {
                signals.has_core.notify_one();
                None
            }
        }
    }
}

impl Pace for CorePermit {
    fn check(&self) -> Result<()> {
        let meter = &self.0;
        let held_bytes = meter.allocations.net_bytes().try_into().unwrap_or(0);
        meter.memory.borrow_mut().resize(held_bytes).map_err(out_of_memory)?;
        let is_wanted = || !meter.signals.is_unwanted.load(Relaxed);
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

impl Meter {
    fn end_slice(&self) -> Result<()> {
        let (now, mut account) = (Instant::now(), self.account.get());
        let mut state = self.scheduler.0.state.lock();
        let may_wait = state.asleep < self.scheduler.0.max_asleep;
        let waiter = || Waiter::Asleep(self.signals.clone());
        let slice = now - self.slice_began.get();
        let verdict = state.queue.charge(&mut account, slice, may_wait, waiter, now);
        if let Ok(Verdict::Wait(ticket)) = verdict {
            state.asleep += 1;
            self.sleep(&mut state, ticket, &mut account);
            state.asleep -= 1;
        }
        self.account.set(account);
        self.slice_began.set(Instant::now());
        verdict.map(drop)
    }

    fn sleep(&self, state: &mut MutexGuard<State>, ticket: Ticket, account: &mut Account) {
        let next = state.next_job();
        MutexGuard::unlocked(state, || self.scheduler.start(next));
        while state.queue.is_waiting(ticket) {
            if self.signals.is_unwanted.load(Relaxed) {
                return state.queue.recall(ticket, account);
            }
            self.signals.has_core.wait_for(state, NAP);
        }
        account.resume(Instant::now());
    }
}

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.is_unwanted.store(true, Relaxed);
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
            while began.elapsed() < 3 * super::super::queue::LONG {
                permit.check()?;
            }
            let _ = alive.try_send(());
            loop {
                permit.check()?;
            }
        };
        scheduler.run(Standing::default(), work).await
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
            assert_eq!(scheduler.run(Standing::default(), move |_| Ok(number)).await, Ok(number));
        }
        drop((reports, alive));
        while signs.recv().await.is_some() {}

        // The one core and the one place are free again.
        let (alive, mut signs) = mpsc::channel(1);
        let report = tokio::spawn(endless(scheduler, alive));
        signs.recv().await.unwrap();
        report.abort();
    }

    #[tokio::test]
    async fn a_panic_costs_no_core() {
        let scheduler = Scheduler::new(1, usize::MAX).unwrap();
        assert!(scheduler.run::<()>(Standing::default(), |_| panic!("on purpose")).await.is_err());
        assert_eq!(scheduler.run(Standing::default(), |_| Ok(())).await, Ok(()));
    }
}
