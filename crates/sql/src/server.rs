//! Accepting connections, and giving each a task.

use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::Host;
use crate::backends::{Backends, MAX_SESSIONS};
use crate::error::Result;
use crate::session::Session;
use crate::settings::Settings;
use crate::wire::{Connection, Greeting};

/// Beyond the sessions, there is room to turn clients away and to hear requests to cancel.
const MAX_CONNECTIONS: usize = 2 * MAX_SESSIONS;
const GREETING_TIMEOUT: Duration = Duration::from_secs(60);
/// Accepting fails when the process is out of descriptors, which takes a while to change.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Serves clients until the future is dropped, which ends their sessions.
pub async fn serve(listener: TcpListener, host: Arc<dyn Host>) {
    let backends = Arc::new(Backends::default());
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, _)) => {
                    connections.spawn(attend(stream, host.clone(), backends.clone()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a SQL connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
}

async fn attend(stream: TcpStream, host: Arc<dyn Host>, backends: Arc<Backends>) {
    let mut connection = Connection::new(stream);
    if let Err(error) = converse(&mut connection, &*host, &backends).await {
        connection.close_with(&error).await;
    }
}

async fn converse(
    connection: &mut Connection,
    host: &dyn Host,
    backends: &Arc<Backends>,
) -> Result<()> {
    let greeting = tokio::time::timeout(GREETING_TIMEOUT, Greeting::read(connection)).await;
    match greeting.unwrap_or(Ok(Greeting::Silence))? {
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
