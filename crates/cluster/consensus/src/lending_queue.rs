//! An input queue whose consumer lends its state to a producer while it is idle.
//!
//! Waking a thread takes longer than a turn of Raft does, and a commit needs four turns. So a
//! thread that brings input may process it itself, as in flat combining:
//!
//! ```text
//!   the owner:   ─ turn ─► next(): leaves the state, and sleeps ────────────► takes it back ─ turn ─
//!   a producer:                       push_quietly() ─ borrow(): one turn ─┘ if more is due
//! ```
//!
//! Whoever has the state takes the inputs from the front of the queue, so they are processed in order
//! and one turn at a time. A producer never waits for the state, and runs only one turn. Timers and
//! any backlog are left to the owner.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

const MAX_INPUTS_PER_TURN: usize = 4096;

pub struct LendingQueue<I, S> {
    shared: Mutex<Shared<I, S>>,
    wakeup: Condvar,
}

/// The state between two turns.
pub struct Idle<S> {
    pub state: S,
    /// When the owner must run a turn, even with no input.
    pub until: Instant,
    pub may_lend: bool,
}

struct Shared<I, S> {
    inputs: VecDeque<I>,
    /// Whether one of `inputs` is for the owner only.
    needs_owner: bool,
    /// There is none during a turn. An error is the panic of a borrower's turn.
    idle: Option<std::thread::Result<Idle<S>>>,
    /// When the owner will wake by itself, if ever.
    owner_wakes: Option<Instant>,
    is_closed: bool,
}

impl<I, S> LendingQueue<I, S> {
    pub fn new() -> Self {
        let shared = Shared {
            inputs: VecDeque::new(),
            needs_owner: false,
            idle: None,
            owner_wakes: None,
            is_closed: false,
        };
        LendingQueue { shared: Mutex::new(shared), wakeup: Condvar::new() }
    }

    /// Queues `input` for the owner.
    pub fn push(&self, input: I) {
        self.enqueue(input, true);
        self.wakeup.notify_one();
    }

    /// Queues `input`, and wakes nobody. It waits for the next turn, so call [`Self::borrow`] soon.
    pub fn push_quietly(&self, input: I) {
        self.enqueue(input, false);
    }

    fn enqueue(&self, input: I, needs_owner: bool) {
        let mut shared = self.shared.lock();
        if !shared.is_closed {
            shared.inputs.push_back(input);
            shared.needs_owner |= needs_owner;
        }
    }

    /// Has the queued inputs processed: by `turn` if the state can be borrowed, or else by the owner.
    pub fn borrow(&self, turn: impl FnOnce(S, Vec<I>) -> Idle<S>) {
        let mut shared = self.shared.lock();
        let is_wanted = !shared.inputs.is_empty() && !shared.needs_owner;
        if let Some(Ok(idle)) =
            shared.idle.take_if(|idle| is_wanted && idle.as_ref().is_ok_and(|it| it.may_lend))
        {
            let inputs = shared.take_inputs();
            drop(shared);
            let outcome = catch_unwind(AssertUnwindSafe(|| turn(idle.state, inputs)));
            shared = self.shared.lock();
            shared.idle = Some(outcome);
        }
        let must_wake = match &shared.idle {
            // Whoever has the state looks at the queue after its turn.
            None => false,
            Some(Ok(idle)) => {
                !shared.inputs.is_empty() || shared.owner_wakes.is_none_or(|at| idle.until < at)
            }
            Some(Err(_)) => true,
        };
        drop(shared);
        if must_wake {
            self.wakeup.notify_one();
        }
    }

    /// Leaves the state until the owner has a turn to run, and returns it with that turn's inputs.
    /// If a borrower's turn has panicked, that panic continues here.
    pub fn next(&self, idle: Idle<S>) -> (S, Vec<I>) {
        let mut shared = self.shared.lock();
        shared.idle = Some(Ok(idle));
        loop {
            match shared.idle.take() {
                Some(Ok(idle)) if !shared.inputs.is_empty() || idle.until <= Instant::now() => {
                    return (idle.state, shared.take_inputs());
                }
                Some(Ok(idle)) => {
                    let until = *shared.owner_wakes.insert(idle.until);
                    shared.idle = Some(Ok(idle));
                    self.wakeup.wait_until(&mut shared, until);
                }
                Some(Err(panic)) => resume_unwind(panic),
                None => {
                    shared.owner_wakes = None;
                    self.wakeup.wait(&mut shared);
                }
            }
        }
    }

    /// Drops the queued inputs, and all later ones.
    pub fn close(&self) {
        let mut shared = self.shared.lock();
        shared.is_closed = true;
        let inputs = std::mem::take(&mut shared.inputs);
        // Dropping an input may push another.
        drop(shared);
        drop(inputs);
    }
}

impl<I, S> Shared<I, S> {
    fn take_inputs(&mut self) -> Vec<I> {
        let count = self.inputs.len().min(MAX_INPUTS_PER_TURN);
        self.needs_owner &= count < self.inputs.len();
        self.inputs.drain(..count).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::thread::{scope, yield_now};
    use std::time::Duration;

    use super::*;

    /// Its state is the inputs so far.
    type Queue = LendingQueue<usize, Vec<usize>>;

    fn turn(mut state: Vec<usize>, inputs: Vec<usize>) -> Idle<Vec<usize>> {
        state.extend(inputs);
        Idle { state, until: Instant::now() + Duration::from_secs(3600), may_lend: true }
    }

    /// What the owner wakes with, if `produce` runs while it sleeps.
    fn owner_after(
        may_lend: bool,
        produce: impl FnOnce(&Queue),
    ) -> std::thread::Result<(Vec<usize>, Vec<usize>)> {
        let queue = Queue::new();
        scope(|threads| {
            let owner = threads.spawn(|| queue.next(Idle { may_lend, ..turn(vec![], vec![]) }));
            while queue.shared.lock().idle.is_none() {
                yield_now();
            }
            queue.push_quietly(1);
            produce(&queue);
            owner.join()
        })
    }

    #[test]
    fn a_producer_takes_its_own_input_but_not_the_owners() {
        let woken = owner_after(true, |queue| {
            queue.borrow(turn);
            queue.push(2);
            queue.borrow(turn);
        });
        assert_eq!(woken.unwrap(), (vec![1], vec![2]));
    }

    #[test]
    fn an_owner_that_does_not_lend_is_woken() {
        assert_eq!(owner_after(false, |queue| queue.borrow(turn)).unwrap(), (vec![], vec![1]));
    }

    #[test]
    fn input_during_a_borrowed_turn_goes_to_the_owner() {
        let woken = owner_after(true, |queue| {
            queue.borrow(|state, inputs| {
                queue.push_quietly(2);
                queue.borrow(turn);
                turn(state, inputs)
            })
        });
        assert_eq!(woken.unwrap(), (vec![1], vec![2]));
    }

    #[test]
    fn the_owner_keeps_a_timer_that_a_borrower_set() {
        let hurried = |state, inputs| Idle { until: Instant::now(), ..turn(state, inputs) };
        assert_eq!(owner_after(true, |queue| queue.borrow(hurried)).unwrap(), (vec![1], vec![]));
    }

    #[test]
    fn a_borrowers_panic_ends_the_owner() {
        assert!(owner_after(true, |queue| queue.borrow(|_, _| panic!("on purpose"))).is_err());
    }

    #[test]
    fn racing_producers_lose_nothing_and_keep_their_order() {
        const PRODUCERS: usize = 4;
        const INPUTS: usize = 40_000;
        let queue = &Queue::new();
        let mut idle = turn(vec![], vec![]);
        let of = |producer| (producer..INPUTS).step_by(PRODUCERS);
        let taken = scope(|threads| {
            for producer in 0..PRODUCERS {
                threads.spawn(move || {
                    for input in of(producer) {
                        queue.push_quietly(input);
                        queue.borrow(|state, inputs| {
                            let idle = turn(state, inputs);
                            let is_last = idle.state.len() == INPUTS;
                            Idle {
                                until: if is_last { Instant::now() } else { idle.until },
                                ..idle
                            }
                        });
                    }
                });
            }
            while idle.state.len() < INPUTS {
                let (state, inputs) = queue.next(idle);
                idle = turn(state, inputs);
            }
            idle.state
        });
        for producer in 0..PRODUCERS {
            assert!(taken.iter().copied().filter(|it| it % PRODUCERS == producer).eq(of(producer)));
        }
    }
}
