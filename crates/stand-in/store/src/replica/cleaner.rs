//! Cleaning this store's own rows.
//!
//! It goes by this store's register of open snapshots, and not by the horizons in the log. Only
//! this store's readers can see its rows, and the register knows them all: pins, which every store
//! holds, a checkpoint being written, and the sessions of a leader, even of one that is deposed and
//! does not know it. So the oracle owes nothing to the reasoning that it is there to check.

use std::sync::Arc;
use std::time::{Duration, Instant};

use snapdex_mvcc::Position;
use snapdex_protocol::maintenance::{CLEANUP_ROUND, CleanupProgress};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout_at};

use super::ReplicatedState;

const INTERVAL: Duration = Duration::from_millis(500);

/// A step that took longer than this was waiting, not working.
const MAX_PAUSE: Duration = Duration::from_millis(1);

/// Runs the cleanups of one store, one at a time.
pub struct RowCleaner {
    state: Arc<ReplicatedState>,
    running: Arc<Mutex<()>>,
}

impl RowCleaner {
    pub fn new(state: Arc<ReplicatedState>) -> RowCleaner {
        RowCleaner { state, running: Arc::default() }
    }

    /// Cleans now and then, unless cleanup is off. It never ends.
    pub async fn run(&self) {
        loop {
            sleep(INTERVAL).await;
            if !self.state.cleanup().is_off {
                self.clean().await;
            }
        }
    }

    /// Cleans for an operator, once this store has applied the log `through` a position, and then
    /// waits for `shrinking` with what time is left.
    pub async fn clean_now(&self, through: Position, shrinking: impl Future) -> CleanupProgress {
        let until = tokio::time::Instant::now() + CLEANUP_ROUND;
        let cleaning = async {
            self.state.reaches_position(through).await;
            self.clean().await;
        };
        let done = timeout_at(until, cleaning).await.is_ok();
        // Under writes there is always another checkpoint to wait for, so this is not insisted on.
        let _ = timeout_at(until, shrinking).await;
        CleanupProgress {
            done,
            removable_versions: self.state.database().version_counts().removable,
        }
    }

    /// It rests for as long as it works, which leaves the tables' locks free half of the time.
    async fn clean(&self) {
        let running = self.running.clone().lock_owned().await;
        let database = self.state.database();
        let _ = spawn_blocking(move || {
            let (_running, mut working_since) = (running, Instant::now());
            database.clean(|| {
                std::thread::sleep(working_since.elapsed().min(MAX_PAUSE));
                working_since = Instant::now();
            });
            // Cleanups take turns on the threads that other work has left, which keeps them alive.
            snapdex_runtime::memory::flush_thread_cache();
        })
        .await;
    }
}
