//! Keeps a store from running in a folder that it has left behind at an old address.
//!
//! Stores that move one at a time keep the cluster's id. So do their old folders and their backups,
//! and at the old addresses nothing shows them that they are out of date. They would form a second
//! database, which the nodes could not tell from the first. So a store asks the nodes where it is,
//! before it opens its log or announces itself. It also ends whenever a member shows it that it has
//! left its address.
//!
//! The refusal is saved in the folder. A supervisor would otherwise start the store again and again,
//! until those who know better happened to be down. Deleting that file is the operator's word that
//! the store is to be at this address again.

use std::path::Path;
use std::time::Duration;

use anyhow::{Error, Result, anyhow};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use snapdex_protocol::discovery::{LocateStore, NodeDiscovery};
use snapdex_protocol::{Cluster, Member, Network, write_atomically};
use tokio::time::{Instant, timeout_at};

use crate::replica::StoreReplica;

const FILE: &str = "superseded";
/// The database must not depend on the nodes, so it waits no longer than this for them.
const TIMEOUT: Duration = Duration::from_secs(3);
/// A node may have several addresses, and each attempt tries the next. A busy store may miss a handshake.
const ATTEMPTS: usize = 3;

/// Fails if the store `me` was found to be superseded at an earlier start in `dir`.
pub fn refuse_if_marked(dir: &Path, me: &Member) -> Result<()> {
    if dir.join(FILE).try_exists()? { Err(refusal(dir, me)) } else { Ok(()) }
}

/// Fails if the store `me` runs at another address, or the nodes know that it has left this one.
pub async fn refuse_if_running_elsewhere(
    dir: &Path,
    discovery: &NodeDiscovery,
    me: &Member,
) -> Result<()> {
    let cluster = discovery.network.cluster();
    tokio::select! {
        biased;
        error = wait(dir, cluster, me) => Err(error),
        found = find_elsewhere(discovery, me) => found.map_or(Ok(()), |address| {
            Err(mark(dir, cluster, me, &format!("{} was found to run at {address}", me.name)))
        }),
    }
}

/// Waits until the store `me` hears that it has left its address, and returns the error to end with.
pub async fn wait(dir: &Path, cluster: &Cluster, me: &Member) -> Error {
    let Some(moves) = cluster.identity.moves() else { return std::future::pending().await };
    moves.superseded().await;
    let destination = moves.later_address(me).unwrap_or_else(|| "another address".into());
    mark(dir, cluster, me, &format!("{} has left {} for {destination}", me.name, me.address))
}

/// Lets this store have a say in the stores' moves once it has the data. It returns only if the
/// Raft group stops before that.
pub async fn report_catching_up(cluster: Cluster, replica: StoreReplica) {
    let mut status = replica.group.status();
    while !replica.has_caught_up() {
        if status.changed().await.is_err() {
            return;
        }
    }
    if let Some(moves) = cluster.identity.moves() {
        moves.note_caught_up();
    }
    std::future::pending().await
}

fn mark(dir: &Path, cluster: &Cluster, me: &Member, finding: &str) -> Error {
    tracing::error!("{finding}");
    let marked = write_atomically(&dir.join(FILE), format!("{finding}\n").as_bytes());
    let moves = cluster.identity.moves();
    if let Err(error) = marked.and_then(|()| moves.map_or(Ok(()), |moves| moves.allow_return())) {
        tracing::warn!("cannot save that in {}: {error}", dir.display());
    }
    refusal(dir, me)
}

fn refusal(dir: &Path, me: &Member) -> Error {
    anyhow!(
        "this folder may be out of date, since {} of this cluster has run at another address. If \
         this is the folder to keep, stop that store for good, and then delete {}",
        me.name,
        dir.join(FILE).display()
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
