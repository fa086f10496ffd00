//! Failure of the log. It is permanent until the process restarts.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Weak};

use tokio::sync::watch;

use super::LogStore;

/// A handle on the log's failure state. A failed log acknowledges nothing and every group abstains,
/// so the process should restart once its disk works. The handle does not keep the log open.
#[derive(Clone)]
pub struct LogFailure(Weak<watch::Sender<Option<String>>>);

impl LogFailure {
    /// Waits until the log fails, and returns the reason. Returns `None` if the log is closed
    /// first.
    pub async fn wait(&self) -> Option<String> {
        let mut reason = self.0.upgrade()?.subscribe();
        reason.wait_for(Option::is_some).await.ok()?.clone()
    }

    /// Marks the log as failed, unless it has failed already.
    pub fn set(&self, reason: String) {
        if let Some(failure) = self.0.upgrade() {
            failure.send_modify(|failure| _ = failure.get_or_insert(reason));
        }
    }

    pub(crate) fn is_set(&self) -> bool {
        self.0.upgrade().is_some_and(|failure| failure.borrow().is_some())
    }
}

impl LogStore {
    pub fn failure(&self) -> LogFailure {
        LogFailure(Arc::downgrade(&self.failure))
    }

    /// Runs `work`, unless the log has failed. An error or a panic (a failed fsync) marks the log
    /// as failed.
    pub(super) fn attempt(&self, verb: &str, work: impl FnOnce() -> raft_engine::Result<()>) {
        if self.failure().is_set() {
            return;
        }
        match catch_unwind(AssertUnwindSafe(work)) {
            Ok(Ok(())) => {}
            Ok(Err(raft_engine::Error::Io(error))) => self.fail(verb, &error.to_string()),
            Ok(Err(error)) => self.fail(verb, &error.to_string()),
            Err(panic) => self.fail(verb, panic.downcast_ref::<String>().map_or("?", |why| why)),
        }
    }

    /// Raft cannot continue without an entry, so this ends the driver's thread.
    pub(super) fn fail_to_read(&self, problem: String) -> ! {
        self.verify_at_next_start();
        self.fail("read", &problem);
        resume_unwind(Box::new(problem))
    }

    fn fail(&self, verb: &str, problem: &str) {
        let log = self.engine.path();
        self.failure().set(format!("cannot {verb} the Raft log in {log}: {problem}"));
    }
}
