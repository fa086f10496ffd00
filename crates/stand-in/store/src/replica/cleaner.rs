//! Cleanup of this store's own rows.
//!
//! It uses this store's registry of open snapshots, and not the horizons in the log. Only this
//! store's readers see its rows, and the registry lists them all: the pins, a checkpoint that is
//! being written, and the sessions of a leader, even one that has lost leadership without knowing
//! it. So the oracle does not depend on the horizon logic that it is meant to check.

use std::sync::Arc;
use std::time::{Duration, Instant};

use snapdex_mvcc::Position;
use snapdex_protocol::maintenance::{CLEANUP_ROUND, CleanupProgress};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout_at};

use super::ReplicatedState;

const INTERVAL: Duration = Duration::from_millis(500);

/// The longest pause. A step that took longer than this was waiting, and not working.
const MAX_PAUSE: Duration = Duration::from_millis(1);

/// Runs the cleanups of one store, one at a time.
pub struct RowVersionCleaner {
    state: Arc<ReplicatedState>,
    running: Arc<Mutex<()>>,
}

impl RowVersionCleaner {
    pub fn new(state: Arc<ReplicatedState>) -> RowVersionCleaner {
        RowVersionCleaner { state, running: Arc::default() }
    }

    /// Cleans periodically, unless cleanup is off. It never returns.
    pub async fn run(&self) {
        loop {
            sleep(INTERVAL).await;
            if !self.state.cleanup().is_off {
                self.clean().await;
            }
        }
    }

    /// Runs an operator's cleanup, once this store has applied the log `through` a position. It
    /// then waits for `shrinking` for the time that remains.
    pub async fn clean_now(&self, through: Position, shrinking: impl Future) -> CleanupProgress {
        let until = tokio::time::Instant::now() + CLEANUP_ROUND;
        let cleaning = async {
            self.state.reaches_position(through).await;
            self.clean().await;
        };
        let done = timeout_at(until, cleaning).await.is_ok();
        // Under writes there is always another checkpoint to wait for, so a timeout here is not a
        // failure.
        let _ = timeout_at(until, shrinking).await;
        CleanupProgress {
            is_stuck: false,
            done,
            removable_versions: self.state.database().version_counts().removable,
        }
    }

    /// Pauses for as long as it works, which leaves the tables' latches free half of the time.
    async fn clean(&self) {
        let running = self.running.clone().lock_owned().await;
        let database = self.state.database();
        let _ = spawn_blocking(move || {
            let _running = running;
            let mut working_since = Instant::now();
            database.clean(|| {
                std::thread::sleep(working_since.elapsed().min(MAX_PAUSE));
                working_since = Instant::now();
            });
            // Regular cleanups keep the blocking threads alive, so these never free their cached
            // memory by exiting.
            snapdex_runtime::memory::flush_thread_cache();
        })
        .await;
    }
}
