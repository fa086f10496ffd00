//! The thread scheduler and the simulated clock.
//!
//! A thread runs until it waits for something, or sometimes until it wakes another. The next thread is
//! drawn at random from the runnable ones, so races have different outcomes with different seeds. Each time
//! slice takes a few microseconds of simulated time, however much work was done in it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;

use super::ids::{MachineId, PollerId, ProcessId, SocketId, ThreadId};
use super::run_permit::ThreadRunPermit;
use super::{CURRENT, ProcessState, SimulatedOs, exit, with};

const TURN_MICROS: std::ops::Range<u64> = 1..12;
/// A thread that wakes another gives way one time in this many,
const GIVES_WAY: u32 = 8;
/// and one time in this many of those, it is kept off its core for a long while.
const STALLS: u32 = 200;
const STALL_MICROS: std::ops::Range<u64> = 100..30_000;

/// What a thread can wait for, beside a time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaitCondition {
    Futex { address: usize },
    Poller(PollerId),
    End(ThreadId),
    Never,
}

/// What is to happen at some time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimerEvent {
    Timeout(ThreadId),
    Arrival(SocketId),
    PortFree(MachineId),
}

pub struct ThreadScheduler {
    all: Vec<Thread>,
    ready: Vec<ThreadId>,
    waiting: BTreeSet<(WaitCondition, ThreadId)>,
    alarms: BTreeSet<(Duration, TimerEvent)>,
    /// Those that have not ended, by the C library's handles.
    handles: BTreeMap<libc::pthread_t, ThreadId>,
}

struct Thread {
    process: ProcessId,
    permit: &'static ThreadRunPermit,
    wait: Option<(WaitCondition, Option<Duration>)>,
    was_woken: bool,
}

impl ThreadId {
    pub const FIRST: ThreadId = ThreadId(0);

    fn current() -> ThreadId {
        CURRENT.get().expect("this thread is simulated")
    }
}

/// Lets others run until `event` or `deadline`, and says whether it was the event.
pub fn wait(event: WaitCondition, deadline: Option<Duration>) -> bool {
    let me = ThreadId::current();
    let (mine, next) = with(|host| {
        let threads = &mut host.threads;
        threads.all[me.0].wait = Some((event, deadline));
        threads.waiting.insert((event, me));
        threads.alarms.extend(deadline.map(|deadline| (deadline, TimerEvent::Timeout(me))));
        (threads.all[me.0].permit, host.next_turn())
    });
    if !std::ptr::eq(mine, next) {
        next.give();
        mine.take();
    }
    with(|host| host.threads.all[me.0].was_woken)
}

pub fn sleep(time: Duration) {
    wait(WaitCondition::Never, Some(with(|host| host.now.saturating_add(time))));
}

/// What a real scheduler may do to a thread that has just made work for another.
pub fn maybe_give_way() {
    let pause = with(|host| match host.random.random_range(0..GIVES_WAY * STALLS) {
        0 if host.stalls_threads => Some(host.draw_micros(STALL_MICROS)),
        draw => (draw < STALLS).then_some(Duration::ZERO),
    });
    pause.into_iter().for_each(sleep);
}

/// Hands the run permit on for the last time.
pub fn end(handle: libc::pthread_t) {
    let next = with(|host| {
        host.threads.handles.remove(&handle);
        host.wake(WaitCondition::End(ThreadId::current()), usize::MAX);
        host.next_turn()
    });
    CURRENT.set(None);
    next.give();
}

impl ThreadScheduler {
    pub fn with_first(process: ProcessId) -> ThreadScheduler {
        let (all, ready, waiting, alarms, handles) = Default::default();
        let mut threads = ThreadScheduler { all, ready, waiting, alarms, handles };
        threads.add(process);
        threads.ready.clear();
        threads
    }

    /// A thread that is ready to run.
    pub fn add(&mut self, process: ProcessId) -> (ThreadId, &'static ThreadRunPermit) {
        let thread = ThreadId(self.all.len());
        let permit = &*Box::leak(Box::default());
        self.all.push(Thread { process, permit, wait: None, was_woken: false });
        self.ready.push(thread);
        (thread, permit)
    }

    pub fn give_newest_to(&mut self, process: ProcessId) {
        self.all.last_mut().expect("there is a first thread").process = process;
    }

    /// Moves every thread of `from` but the caller's.
    pub fn give_others_to(&mut self, from: ProcessId, to: ProcessId) {
        self.all.iter_mut().filter(|it| it.process == from).for_each(|it| it.process = to);
        self.all[ThreadId::current().0].process = from;
    }

    pub fn set_handle(&mut self, thread: ThreadId, handle: libc::pthread_t) {
        self.handles.insert(handle, thread);
    }

    /// The thread with this handle, unless it has ended.
    pub fn find(&self, handle: libc::pthread_t) -> Option<ThreadId> {
        self.handles.get(&handle).copied()
    }

    pub fn make_ready(&mut self, thread: ThreadId) {
        self.ready.push(thread);
    }

    pub fn set_alarm(&mut self, at: Duration, alarm: TimerEvent) {
        self.alarms.insert((at, alarm));
    }

    fn end_wait(&mut self, thread: ThreadId, was_woken: bool) {
        let Some((event, deadline)) = self.all[thread.0].wait.take() else { return };
        self.waiting.remove(&(event, thread));
        deadline.map(|deadline| self.alarms.remove(&(deadline, TimerEvent::Timeout(thread))));
        self.all[thread.0].was_woken = was_woken;
        self.ready.push(thread);
    }
}

impl SimulatedOs {
    pub(super) fn current_process(&self) -> ProcessId {
        self.threads.all[ThreadId::current().0].process
    }

    /// Wakes up to `most` live threads that wait for `event`, and returns how many there were.
    pub(super) fn wake(&mut self, event: WaitCondition, most: usize) -> usize {
        let waiters = (event, ThreadId(0))..=(event, ThreadId(usize::MAX));
        let mut woken = 0;
        while woken < most
            && let Some(&(_, thread)) = self.threads.waiting.range(waiters.clone()).next()
        {
            self.threads.end_wait(thread, true);
            woken += usize::from(!matches!(self.life_of(thread), ProcessState::Dead));
        }
        woken
    }

    fn life_of(&mut self, thread: ThreadId) -> &mut ProcessState {
        &mut self.processes[self.threads.all[thread.0].process.0].life
    }

    fn next_turn(&mut self) -> &'static ThreadRunPermit {
        let turn = self.draw_micros(TURN_MICROS);
        self.now += turn;
        loop {
            self.ring_alarms();
            let drawn = self.random.random_range(0..self.threads.ready.len());
            let thread = self.threads.ready.swap_remove(drawn);
            match self.life_of(thread) {
                ProcessState::Running => {
                    self.imprint(thread.0 as u64 ^ self.now.as_nanos() as u64);
                    return self.threads.all[thread.0].permit;
                }
                ProcessState::Paused(held) => held.push(thread),
                ProcessState::Dead => {}
            }
        }
    }

    /// Rings those that are due, and then later ones until some thread is ready.
    fn ring_alarms(&mut self) {
        while let Some(&(at, alarm)) = self.threads.alarms.first()
            && (at <= self.now || self.threads.ready.is_empty())
        {
            self.threads.alarms.pop_first();
            self.now = self.now.max(at);
            match alarm {
                TimerEvent::Timeout(thread) => self.threads.end_wait(thread, false),
                TimerEvent::Arrival(from) => self.carry(from),
                TimerEvent::PortFree(machine) => self.send_from_port(machine),
            }
        }
        if self.threads.ready.is_empty() {
            eprintln!("FAILED: every thread waits for ever");
            exit(1);
        }
    }
}
