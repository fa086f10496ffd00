//! Accepting connections, and giving each a task.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use snapdex_runtime::memory::MemoryBudget;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::TlsAcceptor;

use crate::backends::{BackendRegistry, MAX_SESSIONS};
use crate::error::Result;
use crate::session::Session;
use crate::settings::Settings;
use crate::wire::{Connection, Password, StartupRequest};
use crate::{Host, memory_accounting, scheduling};

const MAX_CONNECTIONS: usize = 2 * MAX_SESSIONS;
/// One in this many connections is never a session, so that we can reject clients with an error,
/// and receive cancel requests. As many may be waiting to log in. Beyond that,
/// the oldest one is closed once its grace period is over.
const CONNECTIONS_PER_SPARE: usize = 8;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const STARTUP_GRACE: Duration = Duration::from_millis(500);
/// Accepting fails when the process is out of file descriptors, so an immediate retry is useless.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// What all the sessions of a server share.
pub struct SharedServerResources {
    /// The runtime for large statements. Its threads should have a low priority.
    pub background: Handle,
    /// The memory that sessions may hold, apart from their transactions' changes.
    pub memory: MemoryBudget,
    /// How many file descriptors the connections may use.
    pub max_files: usize,
    /// What clients must do before they are served.
    pub login: Arc<LoginPolicy>,
}

/// What a client must do before it is served. By default, anybody who can connect is.
#[derive(Default)]
pub struct LoginPolicy {
    /// If it is set, sessions must use TLS.
    pub tls: Option<TlsAcceptor>,
    /// What clients must prove.
    pub password: Option<Password>,
}

impl Default for SharedServerResources {
    /// The current runtime, no limit on memory or files, and no password.
    fn default() -> SharedServerResources {
        SharedServerResources {
            background: Handle::current(),
            memory: MemoryBudget::new(usize::MAX),
            max_files: usize::MAX,
            login: Arc::default(),
        }
    }
}

/// Serves clients until the future is dropped, which ends their sessions.
pub async fn serve(listener: TcpListener, host: Arc<dyn Host>, resources: SharedServerResources) {
    let max_connections = resources.max_files.min(MAX_CONNECTIONS);
    let spare_connections = max_connections.div_ceil(CONNECTIONS_PER_SPARE);
    let max_sessions = MAX_SESSIONS.min(max_connections - spare_connections);
    let backends = Arc::new(BackendRegistry::new(max_sessions));
    let mut connections = JoinSet::new();
    // For each recent connection: the end of its grace period, and a channel that closes when its
    // client has logged in. Dropping the receiver before then closes the connection.
    let mut recent = VecDeque::<(Instant, oneshot::Receiver<()>)>::new();
    loop {
        if recent.len() >= spare_connections
            && let Some((grace_end, startup_done)) = recent.pop_front()
        {
            let _ = timeout_at(grace_end, startup_done).await;
        }
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < max_connections => match accepted {
                Ok((stream, _)) => {
                    let (awaiting_startup, startup_done) = oneshot::channel();
                    recent.push_back((Instant::now() + STARTUP_GRACE, startup_done));
                    let login = resources.login.clone();
                    let session = serve_connection(stream, awaiting_startup, login, host.clone(), backends.clone());
                    let session = Box::pin(memory_accounting::charge_to(&resources.memory, session));
                    connections.spawn(scheduling::run(session, resources.background.clone()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a SQL connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    awaiting_startup: oneshot::Sender<()>,
    login: Arc<LoginPolicy>,
    host: Arc<dyn Host>,
    backends: Arc<BackendRegistry>,
) {
    let mut connection = Connection::new(stream);
    if let Err(error) =
        start_session(&mut connection, awaiting_startup, &login, &*host, &backends).await
    {
        connection.close_with(&error).await;
    }
}

async fn start_session(
    connection: &mut Connection,
    mut awaiting_startup: oneshot::Sender<()>,
    login: &LoginPolicy,
    host: &dyn Host,
    backends: &Arc<BackendRegistry>,
) -> Result<()> {
    let startup_request = tokio::select! {
        biased;
        startup_request = timeout(STARTUP_TIMEOUT, log_in(connection, login)) => {
            startup_request.unwrap_or(Ok(StartupRequest::Closed))?
        }
        () = awaiting_startup.closed() => StartupRequest::Closed,
    };
    drop(awaiting_startup);
    match startup_request {
        StartupRequest::Closed => Ok(()),
        StartupRequest::Cancel { pid, secret } => {
            backends.cancel(pid, secret);
            Ok(())
        }
        StartupRequest::Session { user, database, settings } => {
            let leadership = host.admit().await?;
            let settings = Settings::new(&user, &database, &settings)?;
            Session::new(connection, leadership, backends.join()?, settings).run().await
        }
    }
}

/// Reads the client's first message. If it asks for a session, the client must prove the password.
async fn log_in(connection: &mut Connection, login: &LoginPolicy) -> Result<StartupRequest> {
    let request = StartupRequest::read(connection, login.tls.as_ref()).await?;
    if let (StartupRequest::Session { user, .. }, Some(password)) = (&request, &login.password) {
        password.demand(connection, user).await?;
    }
    Ok(request)
}
