//! The threads that SQL sessions run on.
//!
//! They are apart from the threads that talk to peers and fill the log. A commit passes through half
//! a dozen tasks there, each of which serves every session. Among the sessions' own tasks each would
//! queue behind a burst of statements, and the next burst would be the larger for it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use snapdex_protocol::latency::CommitStage;
use snapdex_runtime::memory::MemoryBudget;
use snapdex_runtime::priority::Priority;
use snapdex_sql::{Host, MAX_SESSIONS, ServerResources};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::{Instant, sleep_until};

/// A scan that is under way is not waited for longer than this.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const CORES_PER_WORKER: usize = 4;
const QUEUE_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// Ends the sessions when it is dropped.
pub struct SessionThreads {
    /// The runtime for short statements, and the one for large statements.
    runtimes: Option<[Runtime; 2]>,
}

/// The memory that sessions may hold. By default it is an eighth of the machine's.
pub fn memory_budget(limit_bytes: Option<u64>) -> MemoryBudget {
    MemoryBudget::new(
        limit_bytes.unwrap_or_else(|| snapdex_runtime::memory::machine_bytes() / 8) as usize
    )
}

/// How many workers the runtime that is given to [`run`](crate::run) needs. Sessions have others.
pub fn workers() -> usize {
    (cores() / CORES_PER_WORKER).clamp(2, 4)
}

/// Statements come in bursts. If sessions had every core, the threads that they are about to wait for
/// would have none during a burst: the network's, Raft's and the one that applies commits.
fn session_workers() -> usize {
    cores().saturating_sub(workers() + 1).max(cores().min(3))
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl SessionThreads {
    pub fn start() -> io::Result<SessionThreads> {
        let runtime = |name, priority: Priority| {
            let mut builder = Builder::new_multi_thread();
            // If these ran out, a worker that meets large work could not hand its tasks over.
            builder.worker_threads(session_workers()).max_blocking_threads(2 * MAX_SESSIONS);
            snapdex_runtime::memory::runtime(builder.thread_name(name).enable_all(), priority)
        };
        let foreground = runtime("session", Priority::Ordinary)?;
        let background = runtime("large-session", Priority::Background)?;
        Ok(SessionThreads { runtimes: Some([foreground, background]) })
    }

    fn runtimes(&self) -> &[Runtime; 2] {
        self.runtimes.as_ref().expect("the runtimes are taken only on drop")
    }

    pub fn handle(&self) -> &Handle {
        self.runtimes()[0].handle()
    }

    /// Serves SQL until the future is dropped.
    pub async fn serve(self, listener: TcpListener, host: Arc<dyn Host>, memory: MemoryBudget) {
        let resources = ServerResources { background: self.runtimes()[1].handle().clone(), memory };
        self.handle().spawn(sample_queue());
        let _ = self.handle().spawn(snapdex_sql::serve(listener, host, resources)).await;
    }
}

/// Measures how late a timer's task runs. A session whose socket has become readable is woken in the
/// same way, and so waits as long. Timers are up to a millisecond late by themselves.
async fn sample_queue() {
    loop {
        let due = Instant::now() + QUEUE_SAMPLE_INTERVAL;
        sleep_until(due).await;
        CommitStage::SessionQueue.record(due.elapsed());
    }
}

impl Drop for SessionThreads {
    fn drop(&mut self) {
        // One runtime may not be waited for on a thread of another.
        for runtime in self.runtimes.take().into_iter().flatten() {
            let _ = std::thread::spawn(|| runtime.shutdown_timeout(SHUTDOWN_TIMEOUT)).join();
        }
    }
}
