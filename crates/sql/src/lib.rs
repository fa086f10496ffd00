//! The stand-in database's SQL, sessions and PostgreSQL wire protocol.

mod host;

use std::sync::Arc;

pub use host::{Call, Escort, Host, Notices, Purpose, Tenure};
use tokio::net::TcpListener;

/// Serves clients until the future is dropped, which ends their sessions.
pub async fn serve(listener: TcpListener, host: Arc<dyn Host>) {
    loop {
        let _ = (listener.accept().await, host.admit().await);
    }
}
