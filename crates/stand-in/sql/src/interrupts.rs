//! The cancel requests and the timeout of a statement.
//!
//! A session sees them between time slices. But one row can take many seconds, so they are also
//! checked wherever large work is counted.

use tokio::sync::watch;
use tokio::time::Instant;

use crate::error::{Error, Result, SqlState};

tokio::task_local! {
    static CURRENT: Interrupts;
}

#[derive(Clone)]
pub(crate) struct Interrupts {
    pub cancellations: watch::Receiver<()>,
    pub deadline: Option<Instant>,
}

impl Interrupts {
    /// Runs `work`, in which [`check_current`] checks these interrupts.
    pub fn watch<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }

    pub fn check(&self) -> Result<()> {
        self.check_not_cancelled()?;
        let is_late = self.deadline.is_some_and(|deadline| deadline <= Instant::now());
        if is_late { Err(cancelled("statement timeout")) } else { Ok(()) }
    }

    pub fn check_not_cancelled(&self) -> Result<()> {
        let is_cancelled = self.cancellations.has_changed().unwrap_or(false);
        if is_cancelled { Err(cancelled("user request")) } else { Ok(()) }
    }
}

/// Fails if a statement is running, and must stop.
pub(crate) fn check_current() -> Result<()> {
    CURRENT.try_with(Interrupts::check).unwrap_or(Ok(()))
}

fn cancelled(cause: &str) -> Error {
    SqlState::QUERY_CANCELED.because(format!("canceling statement due to {cause}"))
}
