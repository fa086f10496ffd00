//! A request's deadline, and the error that it gets when it times out.

use std::time::Duration;

use snapdex_schema::{Error, ErrorKind, Result};
use tokio::time::{Instant, timeout_at};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// When a request began, and how long it may take.
#[derive(Clone, Copy)]
pub struct Deadline {
    began: Instant,
    timeout: Duration,
    /// How much of the timeout had gone before it began.
    spent: Duration,
}

impl Deadline {
    /// A deadline `timeout` from now, or the default.
    pub fn after(timeout: Option<Duration>) -> Self {
        let timeout = timeout.unwrap_or(DEFAULT_TIMEOUT).min(MAX_TIMEOUT);
        Deadline { began: Instant::now(), timeout, spent: Duration::ZERO }
    }

    /// The same for one of several searches, which has already waited `spent` for its turn.
    pub fn having_spent(self, spent: Duration) -> Self {
        Deadline { spent, ..self }
    }

    /// The deadline of a request that began `age` ago on another node, and has `remaining` to go.
    pub fn resume(age: Duration, remaining: Duration) -> Self {
        let now = Instant::now();
        let began = now.checked_sub(age).unwrap_or(now);
        Deadline {
            began,
            timeout: (now - began) + remaining.min(MAX_TIMEOUT),
            spent: Duration::ZERO,
        }
    }

    pub fn remaining(self) -> Duration {
        self.instant().duration_since(Instant::now())
    }

    pub fn instant(self) -> Instant {
        self.began + self.timeout.saturating_sub(self.spent)
    }

    pub fn has_passed(self) -> bool {
        Instant::now() >= self.instant()
    }

    /// How long ago the request began.
    pub fn age(self) -> Duration {
        self.began.elapsed()
    }

    /// Waits for the database to answer `call`.
    pub async fn database<T>(self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let late = |_| self.missed("the database has no leader that could confirm a snapshot");
        timeout_at(self.instant(), call).await.map_err(late)?
    }

    /// The error for a request that has timed out.
    pub fn missed(self, problem: &str) -> Error {
        ErrorKind::Unavailable.because(format!(
            "{problem} within {:?}; try again, or run `snapdex status` to see what is down",
            self.timeout
        ))
    }
}
