//! Keeps a store from starting in a folder that it has left behind, while it runs at another address.
//!
//! Stores that move one at a time keep the cluster's id. So do their old folders and their backups,
//! and at the old addresses nothing shows them that they are out of date. They would form a second
//! database, which the nodes could not tell from the first. So a store asks the nodes where it is,
//! before it opens its log or announces itself.
//!
//! The refusal is saved in the folder. A supervisor would otherwise start the store again and again,
//! until the live one happened to be down.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use snapdex_protocol::discovery::{LocateStore, NodeDiscovery};
use snapdex_protocol::{Member, Network, write_atomically};
use tokio::time::{Instant, timeout_at};

const FILE: &str = "superseded";
/// The database must not depend on the nodes, so it waits no longer than this for them.
const TIMEOUT: Duration = Duration::from_secs(3);
/// A node may have several addresses, and each attempt tries the next. A busy store may miss a handshake.
const ATTEMPTS: usize = 3;

/// Fails if the store `me` runs at another address, or was found to at an earlier start in `dir`.
pub async fn refuse_if_running_elsewhere(
    dir: &Path,
    discovery: &NodeDiscovery,
    me: &Member,
) -> Result<()> {
    let file = dir.join(FILE);
    if !file.try_exists()? {
        let Some(address) = find_elsewhere(discovery, me).await else { return Ok(()) };
        let finding = format!("{} was found to run at {address}", me.name);
        tracing::error!("{finding}");
        if let Err(error) = write_atomically(&file, format!("{finding}\n").as_bytes()) {
            tracing::warn!("cannot write {}: {error}", file.display());
        }
    }
    bail!(
        "this folder may be out of date, since {} of this cluster was found to run at another \
         address. If this is the folder to keep, stop that store for good, and then delete {}",
        me.name,
        file.display()
    )
}

/// The other address at which a store with this name and this cluster id answers, if a node knows one.
async fn find_elsewhere(discovery: &NodeDiscovery, me: &Member) -> Option<String> {
    let cluster = discovery.cluster();
    // An only store takes a new id when it moves.
    cluster.identity.id().filter(|_| cluster.stores.len() > 1)?;
    let deadline = Instant::now() + TIMEOUT;
    let ask = async |node: &Member| {
        for _ in 0..ATTEMPTS {
            if let Ok(address) = discovery.network.call(node.id(), &LocateStore(me.id())).await {
                return Some(address);
            }
        }
        None
    };
    let mut calls: FuturesUnordered<_> = cluster.nodes.iter().map(ask).collect();
    let mut answers = 0;
    while 2 * answers <= cluster.nodes.len() {
        let Some(address) = timeout_at(deadline, calls.next()).await.ok()?? else { continue };
        answers += 1;
        // The node may have heard from an earlier run, so only a handshake proves anything.
        let Some(address) = address.filter(|address| *address != me.address) else { continue };
        for _ in 0..ATTEMPTS {
            if Network::connect_at(&cluster, &address, Some(me.id())).await.is_ok() {
                return Some(address);
            }
        }
    }
    None
}
