//! How the log fails: once, and for the rest of the process's life.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use super::Disk;

impl Disk {
    /// Waits until the log has failed, and says why.
    pub async fn failure(&self) -> String {
        let mut failure = self.failure.subscribe();
        let reason = failure.wait_for(Option::is_some).await;
        reason.ok().and_then(|reason| reason.clone()).unwrap_or_default()
    }

    pub fn has_failed(&self) -> bool {
        self.failure.borrow().is_some()
    }

    /// Does `work`, unless the log has failed. The engine panics when an fsync fails.
    pub(super) fn attempt(&self, verb: &str, work: impl FnOnce() -> raft_engine::Result<()>) {
        if self.has_failed() {
            return;
        }
        match catch_unwind(AssertUnwindSafe(work)) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => self.fail(verb, &error.to_string()),
            Err(panic) => self.fail(verb, panic.downcast_ref::<String>().map_or("?", |why| why)),
        }
    }

    /// Raft cannot do without an entry, so this ends the thread that runs the groups.
    pub(super) fn fail_to_read(&self, problem: String) -> ! {
        self.doubt_entries();
        self.fail("read", &problem);
        resume_unwind(Box::new(problem))
    }

    fn fail(&self, verb: &str, problem: &str) {
        let reason = format!("cannot {verb} the Raft log in {}: {problem}", self.engine.path());
        self.failure.send_modify(|failure| _ = failure.get_or_insert(reason));
    }
}
