//! The time of one leaf request on its search thread.

use std::cell::Cell;
use std::time::{Duration, Instant};

use snapdex_search::ExecutionPhase;

use super::LeafTimings;

/// Divides that time among the engine's phases, and the waits that interrupt them.
pub struct ExecutionClock {
    began: Instant,
    phase: Cell<ExecutionPhase>,
    timings: Cell<LeafTimings>,
}

impl ExecutionClock {
    pub fn start() -> ExecutionClock {
        let phase = Cell::new(ExecutionPhase::Views);
        ExecutionClock { began: Instant::now(), phase, timings: Cell::default() }
    }

    pub fn add_disk_wait(&self, waited: Duration) {
        self.timings.update(|it| LeafTimings { disk: it.disk + waited, ..it });
    }

    pub fn add_core_wait(&self, waited: Duration) {
        self.timings.update(|it| LeafTimings { queue: it.queue + waited, ..it });
    }

    pub fn enter(&self, phase: ExecutionPhase) {
        self.timings.set(self.timings());
        self.phase.set(phase);
    }

    /// The timings until now. The current phase gets all that is not yet accounted for.
    pub fn timings(&self) -> LeafTimings {
        let mut timings = self.timings.get();
        let unaccounted = self.began.elapsed().saturating_sub(timings.total());
        timings.phases[self.phase.get() as usize] += unaccounted;
        timings
    }
}
