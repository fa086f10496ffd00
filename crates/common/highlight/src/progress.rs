//! Counts the work and the memory of finding matches, so that a search can stop it in time.

use std::cell::Cell;

use snapdex_schema::Result;

/// A step is about one comparison of a token with a pattern.
const STEPS_BETWEEN_CHECKS: usize = 4096;

/// The work on one field of one hit.
pub struct Progress<'a> {
    check: &'a dyn Fn(usize) -> Result<()>,
    unchecked_steps: Cell<usize>,
    held_bytes: Cell<usize>,
}

impl<'a> Progress<'a> {
    /// It begins with a check, since a response may have very many short fields.
    pub fn begin(check: &'a dyn Fn(usize) -> Result<()>) -> Result<Self> {
        check(0).map(|()| Progress { check, unchecked_steps: 0.into(), held_bytes: 0.into() })
    }

    pub fn hold(&self, size_bytes: usize) {
        self.held_bytes.update(|it| it + size_bytes);
    }

    /// Fails if the work must stop.
    pub fn spend(&self, steps: usize) -> Result<()> {
        self.unchecked_steps.update(|it| it + steps + 1);
        if self.unchecked_steps.get() < STEPS_BETWEEN_CHECKS {
            return Ok(());
        }
        self.unchecked_steps.set(0);
        (self.check)(self.held_bytes.get())
    }
}
