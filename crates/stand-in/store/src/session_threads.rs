//! The threads that SQL sessions run on.
//!
//! They are separate from the threads that talk to peers and write the log. A commit passes through
//! about six tasks on those threads, and each of these tasks serves every session. If they shared
//! the sessions' threads, each would queue behind a burst of statements, which would make the next
//! burst larger.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use snapdex_protocol::latency::CommitStage;
use snapdex_protocol::{Credential, Secret, ServerCertificate, bind};
use snapdex_runtime::memory::MemoryBudget;
use snapdex_runtime::open_files::OpenFileShares;
use snapdex_runtime::priority::Priority;
use snapdex_sql::{Host, LoginPolicy, MAX_SESSIONS, Password, SharedServerResources};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::{Instant, sleep_until};

/// The longest that shutdown waits for a running scan.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const CORES_PER_WORKER: usize = 4;
const QUEUE_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// The runtimes of the sessions. Dropping this ends the sessions.
pub struct SessionThreads {
    /// The runtime for short statements, and the one for large statements.
    runtimes: Option<[Runtime; 2]>,
}

/// The SQL port.
pub struct SqlListener {
    pub socket: TcpListener,
    login: LoginPolicy,
}

impl SqlListener {
    pub async fn bind(
        address: &str,
        secret: Secret,
        certificate: Option<ServerCertificate>,
        is_open_on_loopback: bool,
    ) -> Result<Self> {
        let socket = bind(address).await?;
        ensure!(
            !is_open_on_loopback || socket.local_addr()?.ip().to_canonical().is_loopback(),
            "--open-on-loopback would let anybody run SQL at {address}, which is not a loopback \
             address; leave the flag out, and give clients the password"
        );
        let password = || Password::new(move || secret.derive_all(Credential::SqlPassword));
        let password = (!is_open_on_loopback).then(password);
        let tls = certificate.map(ServerCertificate::into_acceptor);
        Ok(SqlListener { socket, login: LoginPolicy { tls, password } })
    }
}

/// The memory that sessions may hold. By default it is an eighth of the machine's.
pub fn memory_budget(limit_bytes: Option<u64>) -> MemoryBudget {
    MemoryBudget::new(
        limit_bytes.unwrap_or_else(|| snapdex_runtime::memory::machine_bytes() / 8) as usize
    )
}

/// The number of worker threads for the runtime that calls [`run`](crate::run). Sessions have their
/// own threads.
pub fn workers() -> usize {
    (cores() / CORES_PER_WORKER).clamp(2, 4)
}

/// Statements arrive in bursts. Some cores are left for the threads that sessions are about to wait
/// for: the network's, Raft's, and the one that applies commits.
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
            // A worker that meets large work hands its tasks to one of the blocking threads, so
            // these must not run out.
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
    pub async fn serve(self, listener: SqlListener, host: Arc<dyn Host>, memory: MemoryBudget) {
        let resources = SharedServerResources {
            background: self.runtimes()[1].handle().clone(),
            memory,
            login: listener.login.into(),
            max_files: OpenFileShares::current().clients,
        };
        self.handle().spawn(sample_queue());
        let _ = self.handle().spawn(snapdex_sql::serve(listener.socket, host, resources)).await;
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
        for runtime in self.runtimes.take().into_iter().flatten() {
            shut_down(runtime, thread::Builder::new());
        }
    }
}

/// Waits for `runtime` on a `helper` thread, since Tokio does not allow that on a thread of another
/// runtime. It does not wait if no thread can be started, as while the process is replacing itself.
fn shut_down(runtime: Runtime, helper: thread::Builder) {
    let mut runtime = Some(runtime);
    thread::scope(|scope| {
        let wait = || runtime.take().map(|runtime| runtime.shutdown_timeout(SHUTDOWN_TIMEOUT));
        let _ = helper.spawn_scoped(scope, wait);
    });
    if let Some(runtime) = runtime {
        runtime.shutdown_background();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_runtime_shuts_down_although_no_thread_can_be_started() {
        let impossible = || thread::Builder::new().stack_size(1 << 60);
        assert!(impossible().spawn(|| ()).is_err());
        shut_down(Builder::new_multi_thread().worker_threads(1).build().unwrap(), impossible());
    }
}
