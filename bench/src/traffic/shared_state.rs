//! The state that all kinds of traffic share.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde_json::Value;
use snapdex_larkspur::{Catalogue, Random};
use tokio::sync::{RwLock, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::commit_ledger::CommitLedger;
use super::row_chooser::RowChooser;
use super::writes::SessionPool;
use crate::check::AnswerChecker;
use crate::system::SystemUnderTest;

/// A request that takes longer than this has failed.
const TIMEOUT: Duration = Duration::from_secs(30);
const FAILURES_SHOWN: u64 = 10;

pub struct SharedTrafficState {
    pub system: Arc<dyn SystemUnderTest>,
    pub catalogue: Catalogue,
    /// How long a seller takes.
    pub minute: Duration,
    pub ranks: Mutex<RowChooser>,
    pub ledger: Option<Mutex<CommitLedger>>,
    pub sessions: SessionPool,
    /// Every transaction that may commit holds this lock shared, so holding it exclusively pauses all writes.
    pub gate: RwLock<()>,
    /// The short transactions a second of the present step, or of the last.
    pub write_rate: watch::Sender<f64>,
    pub evidence: AnswerChecker,
    pub notes: Mutex<RunMeasurements>,
    /// The traffic that outlasts steps, and the signal for it to end.
    pub tasks: TaskTracker,
    pub closing: CancellationToken,
    root: Random,
    forks: AtomicU64,
}

/// What is measured over the whole run.
#[derive(Default)]
pub struct RunMeasurements {
    pub report_millis: Vec<f64>,
    pub seller_search_millis: Vec<f64>,
    pub failures: u64,
    /// The part of the scenario that is being played, and a summary of each step so far.
    pub part: &'static str,
    pub steps: Vec<Value>,
    /// The hash of every search that has been sent.
    pub searches_sent: HashSet<u64, foldhash::fast::FixedState>,
}

impl SharedTrafficState {
    pub async fn open(
        system: Arc<dyn SystemUnderTest>,
        catalogue: Catalogue,
        seed: u64,
        minute: Duration,
        ranks: RowChooser,
    ) -> Result<SharedTrafficState> {
        Ok(SharedTrafficState {
            sessions: SessionPool::open(system.clone(), ranks.seat).await?,
            ranks: Mutex::new(ranks),
            ledger: None,
            evidence: AnswerChecker::new(system.is_peer()),
            system,
            catalogue,
            minute,
            gate: RwLock::default(),
            write_rate: watch::Sender::new(0.0),
            notes: Mutex::default(),
            tasks: TaskTracker::new(),
            closing: CancellationToken::new(),
            // The catalogue has the sequences of the seed itself.
            root: Random::new(!seed),
            forks: AtomicU64::new(0),
        })
    }

    /// Writes in the ledger, if one is kept.
    pub fn record<T>(&self, write: impl FnOnce(&mut CommitLedger) -> T) -> Option<T> {
        Some(write(&mut self.ledger.as_ref()?.lock()))
    }

    /// A random sequence that nobody else has had.
    pub fn random(&self) -> Random {
        self.root.fork(self.forks.fetch_add(1, Ordering::Relaxed))
    }

    /// Waits for `instant`, and says whether the run is still going.
    pub async fn is_open_at(&self, instant: Instant) -> bool {
        self.closing.run_until_cancelled(sleep_until(instant)).await.is_some()
    }

    /// What `request` returns, unless it fails or hangs.
    pub async fn attempt<T>(&self, request: impl Future<Output = Result<T>>) -> Option<T> {
        self.tolerate(timeout(TIMEOUT, request).await.context("no answer came").flatten())
    }

    /// Counts a failure. It is not a wrong answer, and overload causes some.
    pub fn tolerate<T>(&self, outcome: Result<T>) -> Option<T> {
        let count = |error: &anyhow::Error| {
            let mut notes = self.notes.lock();
            notes.failures += 1;
            if notes.failures <= FAILURES_SHOWN {
                eprintln!("a request failed: {error:#}");
            }
        };
        outcome.inspect_err(count).ok()
    }
}
