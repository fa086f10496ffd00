//! This server as a member of the cluster: what the relay and a standby's worker both set up.

use std::io;
use std::path::Path;
use std::time::Duration;

use snapdex_protocol::record::Epoch;
use snapdex_protocol::{Cluster, Member, bind};
pub use snapdex_relay::membership::Membership;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};

use crate::{folder, settings};

const BIND_INTERVAL: Duration = Duration::from_millis(50);

/// `kept` is a grant that an earlier process of this postmaster had.
pub fn open(cluster: &Cluster, search_runtime: Handle, kept: Option<Epoch>) -> Membership {
    Membership::open(Path::new(folder::DIR), cluster, search_runtime, kept)
}

/// Waits until the server's address can be bound, and calls `failed` at each failure.
pub fn listen<F: FnMut() + Send>(
    me: &Member,
    mut failed: F,
) -> impl Future<Output = TcpListener> + Send + use<F> {
    let address = settings::listen().unwrap_or(me.address.clone());
    async move {
        let mut last_error = None;
        loop {
            match bind(&address).await {
                Ok(listener) => return listener,
                Err(error) if last_error.replace(error.to_string()).is_none() => {
                    tracing::warn!("Snapdex {error}; see snapdex.store and snapdex.listen");
                }
                Err(_) => failed(),
            }
            tokio::time::sleep(BIND_INTERVAL).await;
        }
    }
}

/// Starts threads that are never shut down, as that could wait for the main thread. Call it before
/// PostgreSQL's signals are unblocked.
pub fn start_runtime(name: &str, threads: usize) -> io::Result<Handle> {
    let _ = tracing_subscriber::fmt().with_writer(io::stderr).with_target(false).try_init();
    let mut builder = Builder::new_multi_thread();
    let runtime = builder.worker_threads(threads).thread_name(name).enable_all().build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}
