//! The background worker that holds the link. Each run of it is an incarnation.
//!
//! ```text
//!   backends ──► session: one each ──► the link ──► the shards
//!                   │
//!   nodes ─────► main thread: snapshots, tokens, pins, generations, the horizon
//!                   │
//!                feed log: the WAL, applied to the feed; checkpoints
//! ```
//!
//! Only the main thread calls PostgreSQL. The other threads belong to Tokio.

mod catalogue_handover;
mod catalogues;
pub mod checkpoint_file;
mod database;
mod epoch;
mod epoch_confirmation;
mod feed_log;
pub mod feed_replay;
mod fences;
pub mod frame_reader;
mod generations;
mod horizons;
mod index_names;
mod key_tables;
mod listings;
mod main_thread;
mod memory;
pub mod promotion;
mod rebuild_turns;
pub mod recovery_check;
mod search_snapshots;
mod session;
mod standbys;
mod unmarked_indexes;
pub mod wal_state;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use parking_lot::Mutex;
use snapdex_link::{Claimant, CommitFeed, HorizonLeases, Link, Transaction};
use snapdex_mvcc::Incarnation;
use snapdex_protocol::maintenance::CheckDisk;
use snapdex_protocol::record::Standing;
use snapdex_protocol::{Cluster, Network, Router, essential};
use snapdex_runtime::memory::MemoryBudget;
use snapdex_runtime::priority::Priority;
use snapdex_schema::ErrorKind;
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

use self::epoch::EpochKeeper;
use self::feed_log::DurableFeedLog;
use self::main_thread::{MainThread, MainThreadJob};
use self::promotion::Promotion;
use self::recovery_check::RecoveryCheck;
use self::wal_state::ClusterOwnership;
use crate::folder::Folder;
use crate::membership::{self, Membership, start_runtime};
use crate::pg::shared_memory::{self, RelaySharedCounters};
use crate::pg::{DatabaseId, Snapshot, transaction, worker};
use crate::waiver::Waiver;
use crate::xid::Xid;
use crate::{disk_space, run_marker, settings, spool, wire};

const MAX_THREADS: usize = 2;
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// A relay that fails is started again after a second.
const STARTS_PER_WAL_RELEASE: u32 = 5;
const READERS_TIMEOUT: Duration = Duration::from_millis(500);
const SEARCH_OBSTACLE_TIMEOUT: Duration = Duration::from_secs(10);

/// What the relay's threads share.
pub struct Relay {
    /// There is none while the relay waits for the epoch. No job is done until then.
    incarnation: OnceLock<Incarnation>,
    claimant: Claimant,
    shared: &'static RelaySharedCounters,
    runtime: Handle,
    /// Backends decide how large the answers to their searches are, so those have threads of their
    /// own.
    search_runtime: Handle,
    network: Network,
    feed: Arc<CommitFeed>,
    leases: HorizonLeases,
    /// There is one if this server was a standby.
    promotion: Mutex<Option<Promotion>>,
    waiver: watch::Sender<Option<Waiver>>,
    /// A command that gives a waiver is taken to show this too, until the map answers.
    is_map_silent: AtomicBool,
    /// The claimant learns of this only once the server's address is bound, which may be never.
    began_detached: bool,
    unsent_replies: MemoryBudget,
    /// There is one only if the incarnation has the epoch.
    link: OnceLock<Link>,
    /// The writers whose changes are durable, and whose outcomes the WAL has yet to tell.
    committing: Mutex<BTreeMap<Xid, Transaction>>,
    /// See [`feed_replay::FeedReplay::confirmed_writers`].
    confirmed_writers: Arc<Mutex<BTreeSet<Xid>>>,
    /// Held while a prepared transaction is sent again.
    resuming: tokio::sync::Mutex<()>,
    /// Held while a generation is created, so that it counts against its owner's next.
    creating: tokio::sync::Mutex<()>,
    jobs: mpsc::Sender<MainThreadJob>,
}

impl Relay {
    /// Backends are served only once it has begun.
    fn incarnation(&self) -> Incarnation {
        *self.incarnation.get().expect("the incarnation has begun")
    }

    /// Queues a job for the main thread's next round. It runs even if the returned future is
    /// dropped.
    fn ask<T, F>(&self, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&mut MainThread) -> T + Send + 'static,
    {
        let (done, answer) = oneshot::channel();
        let _ = self.jobs.send(Box::new(move |main_thread| _ = done.send(job(main_thread))));
        async {
            match answer.await {
                Ok(answer) => answer,
                // The main thread has failed, so the process is ending.
                Err(_) => std::future::pending().await,
            }
        }
    }

    /// As [`Relay::ask`], for a job that gives out a snapshot to search at. It waits for a round in
    /// which the main thread knows which indexes are exact: those of a backend's database, or with
    /// `None`, those that the nodes may ask for.
    async fn grant<T, F>(&self, database: Option<DatabaseId>, job: F) -> snapdex_schema::Result<T>
    where
        T: Send + 'static,
        F: FnOnce(&mut MainThread) -> snapdex_schema::Result<T> + Send + 'static,
    {
        let is_ready = move |it: &MainThread| it.search_obstacle(database).is_none();
        let grant = move |it: &mut MainThread| match it.search_obstacle(database) {
            None => job(it),
            Some(obstacle) => Err(ErrorKind::Unavailable.because(obstacle)),
        };
        self.ask_when(is_ready, SEARCH_OBSTACLE_TIMEOUT, grant).await
    }

    /// As [`Relay::ask`], for a job that is better done with the catalogues, but can do without.
    async fn ask_after_readers<T, F>(&self, job: F) -> T
    where
        T: Send + 'static,
        F: FnOnce(&mut MainThread) -> T + Send + 'static,
    {
        self.ask_when(|it| !it.awaits_readers(), READERS_TIMEOUT, job).await
    }

    /// Runs a job in the first round that is ready for it, or else after `timeout`.
    async fn ask_when<T, F>(
        &self,
        is_ready: impl Fn(&MainThread) -> bool + Copy + Send + 'static,
        timeout: Duration,
        mut job: F,
    ) -> T
    where
        T: Send + 'static,
        F: FnOnce(&mut MainThread) -> T + Send + 'static,
    {
        let deadline = Instant::now() + timeout;
        loop {
            let attempt = move |it: &mut MainThread| {
                if is_ready(it) || Instant::now() >= deadline { Ok(job(it)) } else { Err(job) }
            };
            match self.ask(attempt).await {
                Ok(outcome) => return outcome,
                Err(not_run) => job = not_run,
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

/// The relay's main function. If it fails, PostgreSQL starts another relay.
pub fn run() {
    match settings::cluster().map(|cluster| serve(&cluster)) {
        Ok(Err(error)) => pgrx::error!("the Snapdex relay cannot start: {error}"),
        Err(settings::SettingsError::SecretFile(error)) => {
            pgrx::error!("the Snapdex relay cannot start: {error}")
        }
        // Only a restart can change the settings, so there is no point in trying again.
        Err(problem) => pgrx::warning!("Snapdex is idle: {problem}"),
    }
}

fn serve(cluster: &Cluster) -> Result<std::convert::Infallible, Box<dyn Error>> {
    // Every commit waits for these few threads, which compete with hundreds of backends.
    Priority::Urgent.adopt();
    let threads = std::thread::available_parallelism()
        .map_or(1, |cores| (cores.get() / 2).clamp(1, MAX_THREADS));
    let runtime = start_runtime("relay", threads)?;
    let search_runtime = start_runtime("relay-search", threads)?;
    let _within = runtime.enter();
    // It has a socket for each backend, and PostgreSQL has allowed for none of them.
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let _ = setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files);
    worker::install_signal_handlers();

    let shared = shared_memory::get().expect("the library was preloaded");
    // Whatever keeps relays from serving, such as a lock, must not fill the disk.
    if shared.count_start().is_multiple_of(STARTS_PER_WAL_RELEASE) {
        DurableFeedLog::release_wal()?;
    }
    worker::begin_relay();
    shared.set_incarnation(None);
    shared.set_obstacle(None);
    while shared.has_standby_worker.load(SeqCst) {
        std::thread::sleep(RETRY_DELAY);
        worker::handle_signals();
    }
    let overdue = fences::await_holders()?;
    let _ = std::fs::remove_file(wire::SOCKET);
    let backends = UnixListener::bind(wire::SOCKET)?;
    spool::make_folder()?;
    // The first checkpoint may need the room that ended transactions have taken. After a crash, the
    // id of one of them may not have been handed out again yet.
    let latest = worker::in_transaction(|| Snapshot::executing().to_pg_snapshot());
    spool::sweep(|xid| latest.includes(xid) || xid >= transaction::next_xid());
    let mut folder = Folder::open(&cluster.stores[0].address)?;
    let mut log = DurableFeedLog::open(&mut folder, shared)?;
    fences::revoke(&overdue, &mut log);
    let recovery_check = RecoveryCheck::due(shared, &mut log)?;
    if run_marker::is_copied()? {
        log.lose_every_index();
    }
    run_marker::write()?;

    let member = membership::open(cluster, search_runtime.clone(), shared.epoch());
    let mut keeper =
        EpochKeeper::new(folder, &log, member.claimant.clone(), shared, runtime.clone());
    let (jobs, queue) = mpsc::channel();
    let relay = Arc::new(Relay {
        incarnation: OnceLock::new(),
        claimant: member.claimant.clone(),
        shared,
        runtime: runtime.clone(),
        search_runtime,
        feed: log.feed.clone(),
        leases: HorizonLeases::inherit(
            &member.network.nodes(),
            log.wal_state.horizon.position(),
            Instant::now(),
        ),
        unsent_replies: MemoryBudget::new(memory::MAX_UNSENT_BYTES),
        network: member.network.clone(),
        link: OnceLock::new(),
        promotion: Mutex::default(),
        waiver: watch::Sender::new(Waiver::read()),
        is_map_silent: AtomicBool::new(false),
        began_detached: keeper.role() == snapdex_link::Role::Detached,
        committing: Mutex::default(),
        confirmed_writers: log.confirmed_writers.clone(),
        resuming: Default::default(),
        creating: Default::default(),
        jobs,
    });
    runtime.spawn(essential(serve_nodes(relay.clone(), member, &keeper)));
    shared.reset_starts();

    let epoch = keeper.begin_incarnation(&mut log, recovery_check.as_ref())?;
    let is_without_cluster =
        epoch.is_none() || log.wal_state.ownership != ClusterOwnership::Adopted;
    let is_refused = relay.claimant.standing() == Standing::NotEnrolled;
    relay.is_map_silent.store(is_without_cluster && !is_refused, SeqCst);
    let main_thread = MainThread::new(relay.clone(), log, recovery_check, epoch);
    *relay.promotion.lock() = Promotion::read();
    runtime.spawn(promotion::count_lost_commits(relay.clone()));
    runtime.spawn(relay.clone().watch_for_silence());
    runtime.spawn(relay.clone().end_waivers());
    let serving = relay.clone();
    runtime.spawn(essential(accept(backends, move |it| session::serve(serving.clone(), it))));
    shared.set_incarnation(Some(relay.incarnation()));
    pgrx::log!("the Snapdex relay serves as incarnation {}", relay.incarnation());
    main_thread.run(&queue, keeper)
}

/// Joins the cluster once the server's address can be bound. While that is taken, this may be a copy
/// that must not disturb its original.
fn serve_nodes(
    relay: Arc<Relay>,
    member: Membership,
    keeper: &EpochKeeper,
) -> impl Future<Output = ()> + use<> {
    let (server, role) = (keeper.server.clone(), keeper.role());
    let unbound = server.clone();
    let listening = membership::listen(&member.me, move || unbound.lacks_port.store(true, SeqCst));
    async move {
        let listener = listening.await;
        server.lacks_port.store(false, SeqCst);
        let router = relay.standby_routes(Router::of(member.me.id()));
        let router = router.request(async |CheckDisk| disk_space::report().await);
        member.claimant.set_role(role);
        member.serve(listener, router, relay, server).await
    }
}

/// Has a task `serve` each backend that connects.
pub async fn accept<F>(backends: UnixListener, serve: impl Fn(UnixStream) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    loop {
        match backends.accept().await {
            Ok((socket, _)) => _ = tokio::spawn(serve(socket)),
            Err(error) => {
                tracing::warn!("cannot take a backend's connection: {error}");
                tokio::time::sleep(100 * RETRY_DELAY).await;
            }
        }
    }
}
