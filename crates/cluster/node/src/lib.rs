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

mod cleanup_rounds;
mod coalesced_poll;
mod database;
mod database_status;
mod diagnosis;
mod executor;
mod feed_bookmark;
mod format7;
mod http;
mod leaderless_groups;
mod lease;
mod map;
mod memory;
mod metrics;
mod node;
mod placement;
mod problem_diagnosis;
mod public_indexes;
mod raft_group_helpers;
mod scoped_keys;
mod search;
mod shard_problems;
mod shards;
mod status;
mod witness;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::FutureExt;
use snapdex_consensus::Options;
use snapdex_disk::DiskMonitor;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::failure_detector::FailureDetector;
use snapdex_protocol::maintenance::VouchForSurvivors;
use snapdex_protocol::map::{NodeInfo, ReplicaGroup};
use snapdex_protocol::record::ReportStranded;
use snapdex_protocol::{
    Channel, Cluster, ClusterIdentity, DataFolder, Network, Router, ServerCertificate, Shutdown,
    bind,
};
use snapdex_runtime::priority::Priority;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::coalesced_poll::CoalescedPoll;
use crate::database::DatabaseClient;
use crate::database_status::StrandedServers;
pub use crate::diagnosis::DEFAULT_SLOW_SEARCH;
use crate::diagnosis::SearchMonitor;
use crate::executor::RequestExecutor;
pub use crate::feed_bookmark::BookmarkKeeper;
use crate::http::AccessControl;
pub use crate::http::WebOrigin;
use crate::map::{EpochCheck, MapVoter};
pub use crate::memory::{MIN_MEMORY_BYTES, MemoryShares};
use crate::node::Node;
use crate::scoped_keys::{KeyGatherer, KeyRing};
use crate::search::{Coordinator, SearchResources};
use crate::shards::{LocalReplicas, ReplicaResources};

/// What a node needs to start.
#[derive(Clone, Debug)]
pub struct Config {
    /// The cluster's members. A node that joins needs to list only itself.
    pub cluster: Cluster,
    /// The addresses of members that can describe the cluster, if `cluster` is incomplete.
    pub join: Vec<String>,
    /// Which of its nodes this is.
    pub name: String,
    /// Its failure domain.
    pub zone: Option<String>,
    /// Where it keeps its files.
    pub dir: PathBuf,
    /// The address to serve HTTP on.
    pub http: String,
    /// With a certificate, HTTP is served only over TLS.
    pub certificate: Option<ServerCertificate>,
    /// Whether searches need no key. It is refused unless `http` is a loopback address.
    pub is_open_on_loopback: bool,
    /// The other sites whose pages may search from a browser.
    pub cors_origins: Vec<WebOrigin>,
    /// The handlers with which the console edits the demo. Only `snapdex dev` gives any.
    pub demo_seller: Option<Box<axum::routing::MethodRouter>>,
    /// The address to serve peers on, if not the one at which they reach it.
    pub listen: Option<String>,
    /// The number of cores to use.
    pub cores: usize,
    /// The memory that it may take.
    pub memory: MemoryShares,
    /// How many HTTP connections may be open. Each takes a file descriptor.
    pub max_connections: usize,
    /// A search that takes this long is logged.
    pub slow_search: Duration,
    /// Running a clone of this has the node hand over its leadership, and finish its HTTP requests.
    pub shutdown: Shutdown,
    /// Whoever ends the process on purpose should first [close](BookmarkKeeper::close) a clone of this.
    pub bookmark: BookmarkKeeper,
}

/// A listening socket that is not yet registered with a runtime.
struct HttpListener {
    socket: std::net::TcpListener,
    access: AccessControl,
    max_connections: usize,
    demo_seller: Option<Box<axum::routing::MethodRouter>>,
}

/// Runs a node, on a multi-threaded runtime, until something fails that it cannot work around. It
/// returns `Ok` when the process should start again, because its disk failed and has recovered.
pub async fn run(config: Config) -> Result<()> {
    let Config {
        mut cluster,
        join,
        name,
        zone,
        dir,
        http,
        certificate,
        is_open_on_loopback,
        cors_origins,
        demo_seller,
        listen,
        cores,
        memory,
        max_connections,
        slow_search,
        shutdown,
        bookmark,
    } = config;
    let member = cluster.nodes.iter().find(|node| node.name == name);
    let member = member.with_context(|| format!("{name} is not one of the cluster's nodes"))?;
    let info = NodeInfo { member: member.clone(), zone };
    let peer_listener = bind(listen.as_ref().unwrap_or(&member.address)).await?;
    let http_listener = bind(&http).await?.into_std()?;
    let mut access = AccessControl::new(
        &cluster.secret,
        &http,
        http_listener.local_addr()?,
        is_open_on_loopback,
        cors_origins,
    )?;
    access.tls = certificate.map(ServerCertificate::into_acceptor);
    let folder = DataFolder::claim(&dir, &cluster, &name)?;
    format7::migrate(&folder)?;
    cluster.identity = ClusterIdentity::open(folder.path(), &cluster, &info.member);
    // A roster may list two nodes at one address, if one of them is dead, so it is not checked.
    if join.is_empty() {
        cluster.check().map_err(|problem| anyhow!(problem))?;
    } else {
        cluster = map::discover_cluster(folder.path(), &cluster, &info.member, &join).await;
    }
    let disk = DiskMonitor::new(&folder, &cluster, info.member.id(), &peer_listener)?;
    let resources = NodeResources { cores, memory, slow_search, shutdown, bookmark };
    let max_connections = max_connections.min(memory.max_connections());
    let http = HttpListener { socket: http_listener, access, max_connections, demo_seller };
    disk.supervise(serve(cluster, info, resources, &folder, &disk, peer_listener, http)).await
}

/// What a node is given by its machine and its process.
struct NodeResources {
    cores: usize,
    memory: MemoryShares,
    slow_search: Duration,
    shutdown: Shutdown,
    bookmark: BookmarkKeeper,
}

async fn serve(
    cluster: Cluster,
    info: NodeInfo,
    NodeResources { cores, memory, slow_search, shutdown, bookmark }: NodeResources,
    folder: &DataFolder,
    disk: &DiskMonitor,
    peer_listener: TcpListener,
    http: HttpListener,
) -> Result<()> {
    let me = info.member.id();
    let name = info.member.name.clone();
    let executor = RequestExecutor::start(cores, memory.request_bytes)?;
    let requests = &executor.runtime().clone();
    let network = Network::with_search_runtime(&cluster, requests.clone());
    let discovery = NodeDiscovery::open(folder.path(), network.clone());
    let options =
        Options { has_witness: true, memory_bytes: memory.log_bytes, ..Options::default() };
    map::note_if_copied(folder.path());
    let consensus = disk.open_log(&network, options).await?;
    let map_voter =
        MapVoter::new(folder.path(), me, disk.clone(), consensus.clone(), discovery.clone());
    let map_voter = Arc::new(map_voter);
    let (epochs, _rounds) = EpochCheck::start(map_voter.clone(), cores, requests, Channel::Search);
    let (commit_epochs, _commit_rounds) = EpochCheck::start(
        map_voter.clone(),
        cores,
        &tokio::runtime::Handle::current(),
        Channel::Control,
    );
    let database = DatabaseClient::new(me, network.clone(), epochs.clone(), requests);
    let witness = witness::Witness::start(database.clone(), network.clone());

    let shards_dir = folder.path().join("shards");
    let shards = Arc::new(LocalReplicas::new(
        shards_dir,
        me,
        disk.clone(),
        consensus.clone(),
        network.clone(),
        database.clone(),
        ReplicaResources::new(cores, &memory, disk),
    ));
    let metrics = metrics::Metrics::new(shards.feed.time.clone());
    let coordinator = Arc::new(Coordinator::new(
        me,
        network.clone(),
        database.clone(),
        discovery.map.subscribe(),
        shards.clone(),
        SearchResources { cores, memory, slow_search },
        &metrics,
    )?);
    memory::governor::start(memory, coordinator.resizable_memory())?;
    let stranded = StrandedServers::default();
    let polled = (discovery.clone(), stranded.clone());
    let status = CoalescedPoll::start(move || {
        let (discovery, stranded) = polled.clone();
        async move { status::gather(&discovery, &stranded, me).await }
    });
    let polled = network.clone();
    let store_metrics = CoalescedPoll::start(move || metrics::fetch_from_stores(polled.clone()));
    let key_gatherer = KeyGatherer::new(map_voter.clone(), database.clone());
    let node = Arc::new(Node {
        keys: KeyRing::new(discovery.clone(), database.clone()),
        name,
        http_address: http.socket.local_addr()?,
        discovery: discovery.clone(),
        map_voter,
        commit_epochs,
        search_epochs: epochs,
        shards: shards.clone(),
        coordinator,
        executor: executor.clone(),
        gzip_encoders: tokio::sync::Semaphore::new(cores),
        memory,
        searches: SearchMonitor::new(metrics.searches.clone(), slow_search, network.clone()),
        shutdown: shutdown.clone(),
        metrics,
        status,
        store_metrics,
        cleanup: cleanup_rounds::start_cleanup_rounds(discovery.clone(), network.clone()),
    });
    tracing::info!("{} serves HTTP on {}", node.name, node.http_address);

    let mut parts = tokio::task::JoinSet::<Result<()>>::new();
    let router =
        node.routes(consensus.routes(discovery.routes(Router::of(me), Some(info.clone()))));
    let witnesses = node.map_voter.witnesses.clone();
    let vouched = (consensus.clone(), witnesses.clone());
    let router = router
        .request_with(&vouched, async |(consensus, witnesses), VouchForSurvivors| {
            consensus.vouch();
            witnesses.vouch();
        })
        .message(move |announcement| witnesses.note_announcement(announcement))
        .request_with(&stranded, async |stranded, ReportStranded(address)| stranded.note(address));
    let router = key_gatherer.routes(node.map_voter.folder_routes(router));
    parts.spawn(key_gatherer.run().map(Ok));
    let router = disk.routes(router).with_search_runtime(requests.clone());
    let detector = FailureDetector::new(me, discovery.clone());
    let router = detector.routes(router, || false);
    let replicas = replica_runtime(cores, &memory)?;
    let following_map = discovery.saved.clone();
    let following_feed = node.clone();
    let opening = node.clone();
    let keeping = node.clone();
    let freeing = node.clone();
    let refounding = node.clone();
    let bookmark_path = folder.path().join(feed_bookmark::FILE);
    parts.spawn(bookmark.keep(bookmark_path, database.clone(), shards.feed.cursor()).map(Ok));
    parts.spawn(router.serve(peer_listener, &cluster).map(Ok));
    let serving_http = async move {
        http::serve(
            node,
            TcpListener::from_std(http.socket)?,
            http.access,
            http.max_connections,
            http.demo_seller,
        )
        .await;
        Ok(())
    };
    parts.spawn(executor.spawn(serving_http));
    parts.spawn(async move {
        opening.map_voter.check_map_if_alone(|group| group != ReplicaGroup::Map).await;
        shards.follow(&following_map, &witness, replicas.handle()).await
    });
    parts.spawn(async move {
        let Node { shards, coordinator, metrics, .. } = &*following_feed;
        tokio::join!(
            shards.feed.follow(&database, metrics),
            coordinator.lease.renew(me, &database, &shards.cleanup),
            coordinator.run_background_tasks(),
        );
        Ok(())
    });
    parts.spawn(async move {
        freeing.shards.start_over_when_stuck(&freeing.discovery.saved).await;
        Ok(())
    });
    parts.spawn(disk.clone().run_component(async move { keeping.map_voter.follow().await }));
    parts.spawn(discovery.clone().run(info.member.clone()).map(Ok));
    parts.spawn(snapdex_protocol::latency::log_stalls().map(Ok));
    parts.spawn(consensus.clone().hand_over_at(shutdown).map(Ok));
    parts.spawn(detector.run(consensus).map(Ok));
    parts.spawn(async move {
        tokio::join!(
            map::bootstrap_if_new(&discovery, &refounding.map_voter.witnesses, me),
            refounding.map_voter.witnesses.remember_told_stores(&discovery.saved),
            refounding.map_voter.remember_folder(),
            refounding.map_voter.keep_looking_for_forgotten_failover(),
            refounding.map_voter.refound_when_stuck(),
            refounding.map_voter.give_way_when_split(),
            map::stay_registered(&discovery, &info),
        );
        Ok(())
    });
    parts.join_next().await.context("the node has nothing to do")??
}

/// The threads that replicas run on. They last as long as the process.
fn replica_runtime(cores: usize, memory: &MemoryShares) -> Result<&'static Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(cores.clamp(2, 8)).thread_name("replica").enable_time();
    builder.max_blocking_threads(memory.max_blocking_threads());
    Ok(Box::leak(Box::new(snapdex_runtime::memory::runtime(&mut builder, Priority::Ordinary)?)))
}
