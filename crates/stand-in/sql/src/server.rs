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

use crate::backends::{Backends, MAX_SESSIONS};
use crate::error::Result;
use crate::session::Session;
use crate::settings::Settings;
use crate::wire::{Connection, Greeting};
use crate::{Host, accounting, scheduling};

/// Beyond the sessions, there is room to turn clients away and to hear requests to cancel.
const MAX_CONNECTIONS: usize = 2 * MAX_SESSIONS;
const GREETING_TIMEOUT: Duration = Duration::from_secs(60);
/// Connections that have yet to greet. At this limit, the oldest is closed once it has had its grace.
const MAX_UNGREETED: usize = 1024;
const GREETING_GRACE: Duration = Duration::from_millis(500);
/// Accepting fails when the process is out of descriptors, which takes a while to change.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// What all the sessions of a server share.
pub struct Resources {
    /// The runtime for large statements. Its threads should have a low priority.
    pub background: Handle,
    /// The memory that sessions may hold, apart from their transactions' changes.
    pub memory: MemoryBudget,
}

impl Default for Resources {
    /// The current runtime, and no limit on memory.
    fn default() -> Resources {
        Resources { background: Handle::current(), memory: MemoryBudget::new(usize::MAX) }
    }
}

/// Serves clients until the future is dropped, which ends their sessions.
pub async fn serve(listener: TcpListener, host: Arc<dyn Host>, resources: Resources) {
    let backends = Arc::new(Backends::default());
    let mut connections = JoinSet::new();
    // For each recent connection, the end of its grace, and a channel that closes when it has greeted.
    // Dropping the channel before then closes the connection.
    let mut recent = VecDeque::<(Instant, oneshot::Receiver<()>)>::new();
    loop {
        if recent.len() >= MAX_UNGREETED
            && let Some((grace_end, greeted)) = recent.pop_front()
        {
            let _ = timeout_at(grace_end, greeted).await;
        }
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, _)) => {
                    let (ungreeted, greeted) = oneshot::channel();
                    recent.push_back((Instant::now() + GREETING_GRACE, greeted));
                    let session = attend(stream, ungreeted, host.clone(), backends.clone());
                    let session = Box::pin(accounting::charge_to(&resources.memory, session));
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

async fn attend(
    stream: TcpStream,
    ungreeted: oneshot::Sender<()>,
    host: Arc<dyn Host>,
    backends: Arc<Backends>,
) {
    let mut connection = Connection::new(stream);
    if let Err(error) = converse(&mut connection, ungreeted, &*host, &backends).await {
        connection.close_with(&error).await;
    }
}

async fn converse(
    connection: &mut Connection,
    mut ungreeted: oneshot::Sender<()>,
    host: &dyn Host,
    backends: &Arc<Backends>,
) -> Result<()> {
    let greeting = tokio::select! {
        biased;
        greeting = timeout(GREETING_TIMEOUT, Greeting::read(connection)) => {
            greeting.unwrap_or(Ok(Greeting::Silence))?
        }
        () = ungreeted.closed() => Greeting::Silence,
    };
    drop(ungreeted);
    match greeting {
        Greeting::Silence => Ok(()),
        Greeting::Cancel { pid, secret } => {
            backends.cancel(pid, secret);
            Ok(())
        }
        Greeting::Session { user, database, settings } => {
            let tenure = host.admit().await?;
            let settings = Settings::new(&user, &database, &settings)?;
            Session::new(connection, tenure, backends.join()?, settings).run().await
        }
    }
}
