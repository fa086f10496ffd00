//! A search node.
//!
//! ```text
//!   http ──► search ──► shards ──► one driver a replica ◄── its Raft log ◄── the link
//!              │           ▲                            ◄── the feed     ◄─┐
//!              │          map: which replicas to hold                      │
//!              └──────────────────► database: snapshots, tokens, pins ─────┘
//! ```
//!
//! A node decides nothing about transactions. It keeps what the database's link sends, asks the
//! database what a snapshot is, and answers only from replicas that prove they have reached it.

mod database;
mod group;
mod http;
mod lease;
mod map;
mod metrics;
mod node;
mod search;
mod shards;
mod status;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use futures::{FutureExt, TryFutureExt};
use snapdex_consensus::Options;
use snapdex_disk::Disk;
use snapdex_protocol::upkeep::Vouch;
use snapdex_protocol::{Cluster, Folder, MapCopy, MemberId, Network, Router, bind};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::database::Database;
use crate::map::MapMember;
use crate::node::Node;
use crate::search::Coordinator;
use crate::shards::Shards;

/// What a node needs to start.
#[derive(Clone, Debug)]
pub struct Config {
    /// The cluster's members.
    pub cluster: Cluster,
    /// Which of its nodes this is.
    pub name: String,
    /// Where it keeps its files.
    pub dir: PathBuf,
    /// The address to serve HTTP on.
    pub http: String,
    /// The address to serve peers on, if not the one at which they reach it.
    pub listen: Option<String>,
}

/// Runs a node, on a multi-threaded runtime, until something fails that it cannot work around. It
/// returns `Ok` when the process should start again, because its disk failed and has recovered.
pub async fn run(config: Config) -> Result<()> {
    let Config { cluster, name, dir, http, listen } = config;
    cluster.check().map_err(|problem| anyhow!(problem))?;
    let member = cluster.nodes.iter().find(|node| node.name == name);
    let member = member.with_context(|| format!("{name} is not one of the cluster's nodes"))?;
    let me = member.id();
    let peer_listener = bind(listen.as_ref().unwrap_or(&member.address)).await?;
    let http_listener = bind(&http).await?;
    let folder = Folder::claim(&dir, &cluster, &name)?;
    let disk = Disk::new(&folder, &cluster, me, &peer_listener)?;
    disk.supervise(serve(cluster, name, &folder, &disk, peer_listener, http_listener)).await
}

async fn serve(
    cluster: Cluster,
    name: String,
    folder: &Folder,
    disk: &Disk,
    peer_listener: TcpListener,
    http_listener: TcpListener,
) -> Result<()> {
    let me = MemberId::of(&name);
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let network = Network::new(&cluster);
    let database = Database::new(network.clone());
    let consensus = disk.open_log(&network, Options::default()).await?;
    let map = MapCopy::default();
    let joined = cluster
        .map_members()
        .contains(&me)
        .then(|| MapMember::join(folder.path(), disk, &consensus, network.clone(), map.clone()));
    let (map_member, applying_map) = joined.transpose()?.unzip();

    let shards_dir = folder.path().join("shards");
    let shards = Arc::new(Shards::new(
        shards_dir,
        me,
        disk.clone(),
        consensus.clone(),
        database.clone(),
        cores,
    ));
    let metrics = metrics::Metrics::default();
    let coordinator = Arc::new(Coordinator::new(
        me,
        network.clone(),
        database.clone(),
        map.subscribe(),
        shards.clone(),
        cores,
        &metrics,
    )?);
    let node = Arc::new(Node { name, map_member, shards: shards.clone(), coordinator, metrics });
    tracing::info!("{} serves HTTP on {}", node.name, http_listener.local_addr()?);

    let mut parts = tokio::task::JoinSet::<Result<()>>::new();
    let router = node.routes(consensus.routes(Router::of(me)));
    let router = router.request_with(&consensus, async |consensus, Vouch| consensus.vouch());
    let router = disk.routes(router);
    let replicas = replica_runtime(cores)?;
    let (following_map, following_feed) = (map.subscribe(), node.clone());
    parts.spawn(router.serve(peer_listener, &cluster).map(Ok));
    parts.spawn(http::serve(node, http_listener).err_into());
    parts.spawn(async move { shards.follow(following_map, replicas.handle()).await });
    parts.spawn(async move {
        let Node { shards, coordinator, metrics, .. } = &*following_feed;
        tokio::join!(
            shards.feed.follow(&database, metrics),
            coordinator.in_flight.renew(me, &database, &shards.cleanup),
            coordinator.tell_when_busy(),
            map.follow(&network)
        );
        Ok(())
    });
    if let Some(applying_map) = applying_map {
        parts.spawn(disk.clone().outlive(applying_map));
    }
    parts.join_next().await.context("the node has nothing to do")??
}

/// The threads that replicas run on. They last as long as the process.
fn replica_runtime(cores: usize) -> Result<&'static Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(cores.clamp(2, 8)).thread_name("replica").enable_time();
    Ok(Box::leak(Box::new(snapdex_memory::runtime(&mut builder)?)))
}
