//! One replica of the stand-in database.
//!
//! ```text
//!   SQL sessions ──► transaction: one per SQL transaction ──► the link ──► the shards
//!                       │
//!   search nodes ──► leader: one per incarnation; captures, tokens, pins, horizons, proposals
//!                       │
//!                    replica: the Raft log, applied to tables, feed and pins; checkpoints
//! ```
//!
//! Every store is a replica. The elected store also runs a `Leader`, whose state is not replicated
//! and ends with its incarnation. `crates/stand-in/README.md` describes the steps of a commit.

mod index_descriptor;
mod leader;
mod low_disk;
mod memory_budgets;
mod replica;
mod roll_call;
mod server;
mod session_threads;
mod store;
mod table_budget;
mod transaction;
mod write_budget;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use snapdex_consensus::Options;
use snapdex_disk::DiskMonitor;
use snapdex_link::Claimant;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::failure_detector::FailureDetector;
use snapdex_protocol::maintenance::{AcceptLoss, ListAbandoned, VouchForSurvivors};
use snapdex_protocol::{
    Cluster, ClusterIdentity, DataFolder, Member, Network, Router, ServerCertificate, Shutdown,
    bind,
};
use tokio::net::TcpListener;

use crate::memory_budgets::MemoryBudgets;
use crate::replica::{StoreReplica, abandoned};
use crate::session_threads::SqlListener;
pub use crate::session_threads::workers;
use crate::store::Store;
use crate::table_budget::TableMemoryBudget;
use crate::write_budget::WriteMemoryBudget;

/// What a store needs to start.
#[derive(Clone, Debug)]
pub struct Config {
    /// The cluster's members.
    pub cluster: Cluster,
    /// Which of its stores this is.
    pub name: String,
    /// Where it keeps its files.
    pub dir: PathBuf,
    /// The address to serve SQL on.
    pub sql: String,
    /// With a certificate, sessions must use TLS.
    pub certificate: Option<ServerCertificate>,
    /// Whether sessions need no password. It is refused unless `sql` is a loopback address.
    pub is_open_on_loopback: bool,
    /// The address to listen on for peers, if it differs from the address that they connect to.
    pub listen: Option<String>,
    /// The memory for the committed tables. The default is half of the machine's.
    pub max_tables_bytes: Option<u64>,
    /// The memory for the changes of open transactions. The default is a quarter of the machine's.
    pub max_changes_bytes: Option<u64>,
    /// The memory for everything else that sessions hold. The default is an eighth of the
    /// machine's.
    pub session_memory_bytes: Option<u64>,
    /// Running a clone of this has the store hand over its leadership.
    pub shutdown: Shutdown,
}

/// Runs a store on a multi-threaded runtime, until a fatal error. It returns `Ok` if the process
/// should restart, because its disk failed and has recovered, or to set aside files of another
/// history.
pub async fn run(config: Config) -> Result<()> {
    let Config {
        cluster,
        name,
        dir,
        sql,
        certificate,
        is_open_on_loopback,
        listen,
        max_tables_bytes,
        max_changes_bytes,
        session_memory_bytes,
        shutdown,
    } = config;
    cluster.check().map_err(|problem| anyhow!(problem))?;
    let member = cluster.stores.iter().find(|store| store.name == name);
    let member = member.with_context(|| format!("{name} is not one of the cluster's stores"))?;
    let peer_listener = bind(listen.as_ref().unwrap_or(&member.address)).await?;
    let sql_listener =
        SqlListener::bind(&sql, cluster.secret.clone(), certificate, is_open_on_loopback).await?;
    let folder = DataFolder::claim(&dir, &cluster, &name)?;
    let identity = ClusterIdentity::open(folder.path(), &cluster, member);
    let cluster = Cluster { identity, ..cluster.clone() };
    let disk = DiskMonitor::new(&folder, &cluster, member.id(), &peer_listener)?;
    let memory = Arc::new(MemoryBudgets {
        tables: TableMemoryBudget::new(max_tables_bytes),
        changes: WriteMemoryBudget::new(max_changes_bytes),
        sessions: session_threads::memory_budget(session_memory_bytes),
    });
    let listeners = (peer_listener, sql_listener);
    disk.supervise(serve(&cluster, member, &folder, &disk, memory, listeners, shutdown)).await
}

async fn serve(
    cluster: &Cluster,
    member: &Member,
    folder: &DataFolder,
    disk: &DiskMonitor,
    memory: Arc<MemoryBudgets>,
    (peer_listener, sql_listener): (TcpListener, SqlListener),
    shutdown: Shutdown,
) -> Result<()> {
    let sessions = session_threads::SessionThreads::start()?;
    // Clients control the size of search responses, so these are read on the sessions' threads and
    // not on Raft's.
    let network = Network::with_search_runtime(cluster, sessions.handle().clone());
    let directory = NodeDiscovery::open(folder.path(), network.clone());
    // A store with damaged files waits for its peers, which refuse it until the map has its address.
    let claimant = Claimant::new(directory.clone(), member.clone(), None);
    let (witness, known) = (claimant.clone(), directory.clone());
    let witness_routes = move |router| witness.routes(known.routes(router, None));
    disk.serve_while_damaged(witness_routes.clone());
    let mut parts = tokio::task::JoinSet::new();
    parts.spawn(directory.clone().run(member.clone()));
    parts.spawn(claimant.clone().keep_seat());

    // A change of leader ends every session, so leadership never moves back to a preferred member.
    let options = Options { return_to_preferred: false, ..Options::default() };
    abandoned::set_aside_if_asked(folder.path())?;
    let consensus = disk.open_log(&network, options).await?;
    let (replica, applying) =
        StoreReplica::join(folder.path(), disk, &network, &consensus, cluster).await?;
    folder.finish_migration()?;
    let low_disk_task =
        low_disk::handle_low_disk(member.id(), disk.clone(), replica.clone(), network.clone());
    let store = Store::new(
        member.id(),
        replica.clone(),
        directory.clone(),
        claimant.clone(),
        memory.clone(),
    );
    let store = Arc::new(store);
    let router = snapdex_link::routes(
        consensus.routes(witness_routes(Router::of(member.id()))),
        store.clone(),
        &claimant,
    );
    let router =
        router.request_with(&consensus, async |consensus, VouchForSurvivors| consensus.vouch());
    let router = router.request_with(&store, async |store, AcceptLoss| store.accept_loss().await);
    let files = (folder.path().to_owned(), replica.state.clone());
    let router = router.request_with(&files, async |(dir, state), ListAbandoned| {
        let found = abandoned::with_commits(&dir, &state.accepted_losses());
        found.map_err(|error| format!("cannot read {}: {error}", dir.display()))
    });
    let monitor = FailureDetector::new(member.id(), directory.clone());
    let monitored = store.clone();
    let leads_database = move || snapdex_link::Database::is_leading(&*monitored);
    let router = monitor.routes(disk.routes(router), leads_database);
    tracing::info!("{} serves SQL on {}", member.name, sql_listener.socket.local_addr()?);

    parts.spawn(router.serve(peer_listener, cluster));
    parts.spawn(consensus.clone().hand_over_at(shutdown));
    parts.spawn(monitor.run(consensus));
    parts.spawn(sessions.serve(sql_listener, store.clone(), memory.sessions.clone()));
    parts.spawn(low_disk_task);
    parts.spawn(claimant.run(Arc::new(replica.clone())));
    parts.spawn(snapdex_protocol::latency::log_stalls());
    parts.spawn(store.clone().run_cleanup());
    parts.spawn(store.clone().log_history());
    parts.spawn(store.lead_when_elected());
    tokio::select! {
        error = applying => Err(error),
        () = replica.group.found_foreign() => {
            tracing::error!(
                "this store's files are of another history than the one that goes on: they are \
                 from before a restore, say, or lack commits that another store has; it starts \
                 again without them, and copies a peer"
            );
            abandoned::set_aside_at_next_start(folder.path(), &replica.note_for_abandoning().await)?;
            Ok(())
        }
        ended = parts.join_next() => {
            ended.transpose()?;
            Err(anyhow!("the store's Raft group has stopped"))
        }
    }
}
