//! Keeps connections from and to [superseded](crate::identity::moves) stores from being used.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use crate::identity::moves::StoreMoves;
use crate::{Cluster, Member, Network, Peer};

/// A node must be able to serve without the others, so it waits no longer than this for them.
const NODES_TIMEOUT: Duration = Duration::from_secs(1);
/// It waits this long for the rest, once most have answered.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(100);
/// A call may fail with an attempt to connect that began before this member had its id, and a busy
/// callee may miss a handshake.
const ATTEMPTS: usize = 2;

/// Merges what the other `nodes` know. This one may have been down, cut off or emptied while the stores
/// moved, and what it reaches at their old addresses would not tell it.
pub async fn ask_nodes(moves: &StoreMoves, nodes: &[Peer]) {
    let ask = async |node: &Peer| {
        for _ in 0..ATTEMPTS {
            if let Ok(Some(reply)) = node.call(&moves.offer()).await {
                moves.hear(&reply);
                return true;
            }
        }
        false
    };
    let mut calls: FuturesUnordered<_> = nodes.iter().map(ask).collect();
    let mut deadline = Instant::now() + NODES_TIMEOUT;
    let mut answers = 0;
    while let Ok(Some(has_answered)) = timeout_at(deadline, calls.next()).await {
        answers += usize::from(has_answered);
        if 2 * answers >= nodes.len() {
            deadline = deadline.min(Instant::now() + MINORITY_TIMEOUT);
        }
    }
}

/// Exchanges records with the member `name` at `address`, and fails if either side is superseded. It
/// returns that member, at the address that it takes for its own.
pub async fn exchange(
    cluster: &Cluster,
    moves: &StoreMoves,
    name: &str,
    address: &str,
) -> io::Result<Member> {
    let reply = Network::call_at(cluster, address, &moves.offer()).await?;
    let reply = reply.filter(|reply| reply.member.name == name);
    let reply = reply.ok_or_else(|| io::Error::other("the address is now another member's"))?;
    moves.hear(&reply);
    if moves.admits(&reply.member) { Ok(reply.member) } else { Err(superseded()) }
}

/// Keeps a store that arrives at an address from unseating one that runs. It returns once that is settled.
pub async fn look_for_predecessors(cluster: &Cluster) {
    let Some(moves) = cluster.identity.moves() else { return };
    // Until then every call is refused, which would pass for silence.
    if cluster.identity.id().is_none() {
        cluster.identity.clone().changed_from(None).await;
    }
    let call = |predecessor: Member| async move {
        for _ in 0..ATTEMPTS {
            let reply = Network::call_at(cluster, &predecessor.address, &moves.offer()).await;
            if let Ok(reply) = reply {
                return reply.filter(|reply| reply.member.name == predecessor.name);
            }
        }
        None
    };
    moves.look_for_predecessors(call).await;
}

/// Why a connection was refused or ended.
pub fn superseded() -> io::Error {
    let reason =
        "a store runs at an address that it has left, so it may be a backup or an old folder";
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
