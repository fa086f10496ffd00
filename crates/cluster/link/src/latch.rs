//! A countdown latch that runs a function, on whichever thread counts it down last.

use std::sync::Arc;

use parking_lot::Mutex;

type LatchAction = Box<dyn FnOnce() + Send>;

/// If it is dropped before it reaches zero, the action never runs.
pub struct CountdownLatch(Mutex<(usize, Option<LatchAction>)>);

impl CountdownLatch {
    pub fn new(count: usize, action: impl FnOnce() + Send + 'static) -> Arc<CountdownLatch> {
        Arc::new(CountdownLatch(Mutex::new((count, Some(Box::new(action))))))
    }

    pub fn count_down(&self) {
        let mut state = self.0.lock();
        let (count, action) = &mut *state;
        *count -= 1;
        let due = action.take_if(|_| *count == 0);
        drop(state);
        if let Some(action) = due {
            action();
        }
    }
}
