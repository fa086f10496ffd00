//! Getting the cluster's epoch, and noticing its loss.
//!
//! A feed that has a live index is served only with the epoch. Until the map grants that, the relay
//! begins no incarnation, so no indexed table can be written, and backends learn why from shared
//! memory. An incarnation has one epoch or none, so the relay starts again whenever that changes.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use parking_lot::Mutex;
use snapdex_link::{Claimant, Role, Server};
use snapdex_mvcc::Incarnation;
use snapdex_protocol::record::{Epoch, Floor, FolderId, Standing, Succession};
use snapdex_schema::ErrorKind;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::feed_log::DurableFeedLog;
use super::promotion::Promotion;
use super::recovery_check::RecoveryCheck;
use super::unmarked_indexes::MarksWhileWaiting;
use super::wal_state::{ClusterOwnership, WalReplayState};
use crate::epoch_obstacle::EpochObstacle;
use crate::folder::{Attachment, Folder};
use crate::pg::shared_memory::RelaySharedCounters;
use crate::pg::{wal, worker};
use crate::settings;
use crate::succession::SuccessionFile;
use crate::waiver::{Waiver, may_have_rival, word_needed};
use crate::wal_record::WalRecord;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A feed that needs no epoch waits this long for one, to spare the relay a restart.
const OPTIONAL_GRANT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the relay lives on after a `detach`, so that its reply is sent.
const REPLY_DELAY: Duration = Duration::from_millis(200);
const LAST_FLOOR_TIMEOUT: Duration = Duration::from_millis(500);

/// What the claimant asks of the main thread.
enum LogRequest {
    Mark(oneshot::Sender<Floor>),
    Contains(Floor, oneshot::Sender<bool>),
    Detach { is_only_primary: bool, reply: oneshot::Sender<snapdex_schema::Result<()>> },
}

/// This server, as the claimant's threads see it.
pub struct PrimaryServer {
    folder: FolderId,
    succession: SuccessionFile,
    floor: Arc<Mutex<Option<Floor>>>,
    last_incarnation: AtomicU64,
    requests: mpsc::Sender<LogRequest>,
    /// Whether an attempt to listen at its address has failed, and none has succeeded.
    pub lacks_port: AtomicBool,
}

/// The main thread's end.
pub struct EpochKeeper {
    pub server: Arc<PrimaryServer>,
    claimant: Claimant,
    shared: &'static RelaySharedCounters,
    runtime: Handle,
    folder: Folder,
    requests: mpsc::Receiver<LogRequest>,
    /// How many requests for a takeover it has acted on.
    takeovers_begun: u64,
}

impl EpochKeeper {
    pub fn new(
        folder: Folder,
        log: &DurableFeedLog,
        claimant: Claimant,
        shared: &'static RelaySharedCounters,
        runtime: Handle,
    ) -> EpochKeeper {
        let (sender, requests) = mpsc::channel();
        let server = Arc::new(PrimaryServer {
            folder: folder.id,
            succession: SuccessionFile::open(folder.id),
            floor: log.floor.clone(),
            last_incarnation: log.wal_state.incarnation_start.incarnation.number().into(),
            requests: sender,
            lacks_port: AtomicBool::new(false),
        });
        let takeovers_begun = shared.takeovers_asked.load(SeqCst);
        EpochKeeper { server, claimant, shared, runtime, folder, requests, takeovers_begun }
    }

    /// The claimant's role, once the server listens at its address.
    pub fn role(&self) -> Role {
        if self.folder.attachment == Attachment::Detached { Role::Detached } else { Role::Primary }
    }

    /// Waits for the epoch, unless the feed can do without, and then begins an incarnation.
    pub fn begin_incarnation(
        &mut self,
        log: &mut DurableFeedLog,
        recovery_check: Option<&RecoveryCheck>,
    ) -> io::Result<Option<Epoch>> {
        let began = Instant::now();
        let is_promoted = Promotion::pending().is_some();
        let is_successor = match log.wal_state.ownership {
            ClusterOwnership::Adopted => is_promoted || !log.wal_state.has_begun(),
            _ => is_promoted && Waiver::read().is_none(),
        };
        self.shared.must_depose_primary.store(is_successor, SeqCst);
        let mut marks = MarksWhileWaiting::new();
        let epoch = loop {
            worker::handle_signals();
            marks.step(self.shared);
            log.read(|_, _| {});
            log.maintain(&self.runtime, recovery_check.is_some_and(RecoveryCheck::keeps_wal));
            let obstacle = match self.step(log)? {
                Ok(epoch) => break Some(epoch),
                Err(obstacle) => obstacle,
            };
            // Backends give up when they see an obstacle, unless they can connect.
            let can_serve = (!is_successor || obstacle.needs_operator())
                && can_serve_despite(obstacle, &log.wal_state);
            self.shared.set_obstacle((!can_serve).then_some(obstacle));
            if can_serve {
                if obstacle != EpochObstacle::Claiming || began.elapsed() >= OPTIONAL_GRANT_TIMEOUT
                {
                    break None;
                }
            } else if is_successor
                && !obstacle.needs_operator()
                && settings::is_only_primary()
                && settings::takeover_wait().is_some_and(|wait| began.elapsed() >= wait)
            {
                pgrx::warning!(
                    "snapdex.takeover_wait has passed, so writes go on without the cluster"
                );
                Waiver::save(Some(Waiver::UntilRefused))?;
                start_over();
            }
            std::thread::sleep(POLL_INTERVAL);
        };
        self.shared.set_obstacle(None);
        if self.role() == Role::Detached {
            pgrx::warning!("{}", EpochObstacle::Detached.error().reason);
        }
        log.begin_incarnation(epoch)?;
        self.shared.must_depose_primary.store(false, SeqCst);
        let incarnation = log.wal_state.incarnation_start.incarnation;
        self.server.last_incarnation.store(incarnation.number(), SeqCst);
        if epoch.is_some() {
            let (claimant, runtime) = (self.claimant.clone(), self.runtime.clone());
            worker::before_exit(move || {
                let (done, raised) = mpsc::channel();
                runtime.spawn(async move { done.send(claimant.raise_floor().await.is_ok()) });
                _ = raised.recv_timeout(LAST_FLOOR_TIMEOUT);
            });
        }
        Ok(epoch)
    }

    /// Serves the claimant, and ends the relay if `served` is no longer the server's epoch.
    pub fn maintain(&mut self, log: &mut DurableFeedLog, served: Option<Epoch>) {
        match self.step(log) {
            Ok(Ok(held)) if Some(held) == served => {}
            Ok(Err(obstacle))
                if served.is_none() && can_serve_despite(obstacle, &log.wal_state) =>
            {
                self.shared.set_obstacle(Some(obstacle))
            }
            Ok(Ok(_)) => pgrx::error!("the Snapdex relay starts again, under a new epoch"),
            Ok(Err(_)) => pgrx::error!("the Snapdex relay starts again, having no epoch"),
            Err(error) => pgrx::error!("the Snapdex relay cannot go on: {error}"),
        }
    }

    /// Does what the claimant and the backends have asked, and returns the server's standing.
    fn step(&mut self, log: &mut DurableFeedLog) -> io::Result<Result<Epoch, EpochObstacle>> {
        while let Ok(request) = self.requests.try_recv() {
            self.serve(request, log)?;
        }
        let standing = self.claimant.standing();
        let succession = &self.server.succession;
        if let Some(epoch) = standing.epoch() {
            succession.set(Succession::After(self.folder.id, epoch))?;
        } else if succession.is_replaced_in(&self.claimant.discovery().map.get().record) {
            succession.set(Succession::Replaced)?;
        }
        let outcome = match standing {
            Standing::Holds(epoch) => Ok(epoch),
            _ if succession.get() == Succession::Replaced => Err(EpochObstacle::Replaced),
            _ if self.server.lacks_port.load(SeqCst) => Err(EpochObstacle::NoPort),
            // A restored backup asks only for a build, and that refusal changes nothing for it.
            Standing::NotEnrolled if self.role() == Role::Detached => Err(EpochObstacle::Detached),
            _ => Err(EpochObstacle::of(standing).expect("it does not hold the epoch")),
        };
        let is_refused =
            matches!(outcome, Err(EpochObstacle::NotEnrolled | EpochObstacle::Replaced));
        if is_refused && Waiver::read() == Some(Waiver::UntilRefused) {
            Waiver::save(None)?;
            pgrx::error!(
                "the Snapdex relay starts again, since the cluster follows another server"
            );
        }
        if outcome.is_ok() && self.folder.attachment != Attachment::Attached {
            self.folder.update(|it| it.attachment = Attachment::Attached)?;
        }
        self.shared.last_nonce.store(log.floor.lock().map_or(0, |floor| floor.nonce), SeqCst);
        self.shared.set_epoch(outcome.ok());
        let asked = self.shared.takeovers_asked.load(SeqCst);
        if std::mem::replace(&mut self.takeovers_begun, asked) < asked && outcome.is_err() {
            self.take_over(asked);
        }
        Ok(outcome)
    }

    fn serve(&mut self, request: LogRequest, log: &mut DurableFeedLog) -> io::Result<()> {
        match request {
            LogRequest::Mark(reply) => {
                let floor = log.mark()?;
                // The server may be promoted next, after a start as a standby.
                let mut history = log.history.clone();
                history.record_nonce(floor.nonce, floor.position);
                self.folder.update(|it| it.history = history)?;
                *log.floor.lock() = Some(floor);
                _ = reply.send(floor);
            }
            LogRequest::Contains(floor, reply) => _ = reply.send(log.contains(floor)),
            LogRequest::Detach { is_only_primary, reply } => {
                let outcome = self.detach(is_only_primary);
                let is_detached = outcome.is_ok();
                _ = reply.send(outcome);
                if is_detached {
                    std::thread::sleep(REPLY_DELAY);
                    pgrx::error!("the Snapdex relay starts again, having been told to detach");
                }
            }
        }
        Ok(())
    }

    /// Gives the feed up. The caller then ends the relay. The server goes on claiming, since only its
    /// grant ends the old primary's epoch.
    fn detach(&mut self, is_only_primary: bool) -> snapdex_schema::Result<()> {
        let map = self.claimant.discovery().saved.get();
        let waiver = match self.shared.obstacle().filter(|it| it.needs_operator()) {
            Some(refusal) => Waiver::after_refusal(refusal, is_only_primary)?,
            None => Waiver::of_command(is_only_primary, may_have_rival(&map, &settings::address()))
                .ok_or_else(|| word_needed("this one cannot reach the search cluster's map"))?,
        };
        Waiver::save(Some(waiver)).map_err(|it| ErrorKind::Unavailable.because(it.to_string()))?;
        start_over();
        self.shared.set_incarnation(None);
        self.shared.set_epoch(None);
        self.shared.set_obstacle(None);
        Ok(())
    }

    /// The map agrees only if it reaches this very process at the holder's address.
    fn take_over(&self, request: u64) {
        let (claimant, shared) = (self.claimant.clone(), self.shared);
        let is_detached = self.role() == Role::Detached;
        self.runtime.spawn(async move {
            if claimant.standing() == Standing::Detached {
                claimant.set_role(Role::Primary);
            }
            if let Err(error) = claimant.take_over().await {
                tracing::warn!("a build cannot take the search cluster over: {}", error.reason);
                if is_detached && claimant.standing().epoch().is_none() {
                    claimant.set_role(Role::Detached);
                }
                shared.takeovers_refused.fetch_max(request, SeqCst);
            }
        });
    }
}

/// Whether backends can be served without the epoch, because no shard needs their changes. Each commit
/// must still be confirmed, or be covered by a [`Waiver`].
fn can_serve_despite(obstacle: EpochObstacle, feed: &WalReplayState) -> bool {
    match obstacle {
        EpochObstacle::Replaced => false,
        EpochObstacle::Claiming if feed.capturing.is_empty() => true,
        _ => feed.ownership != ClusterOwnership::Adopted,
    }
}

/// Ends the feed. The relay exits when it reads this, and in the next one every index is stale.
fn start_over() {
    wal::flush(wal::write(&WalRecord::StartOver));
}

impl PrimaryServer {
    async fn ask<T>(&self, request: impl FnOnce(oneshot::Sender<T>) -> LogRequest) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.requests.send(request(reply)).ok()?;
        answer.await.ok()
    }
}

#[async_trait]
impl Server for PrimaryServer {
    async fn folder(&self) -> Option<FolderId> {
        Some(self.folder)
    }

    async fn mark(&self) -> Option<Floor> {
        self.ask(LogRequest::Mark).await
    }

    async fn floor(&self) -> Option<Floor> {
        *self.floor.lock()
    }

    async fn contains(&self, floor: Floor) -> Option<bool> {
        self.ask(|reply| LogRequest::Contains(floor, reply)).await
    }

    fn last_incarnation(&self) -> Incarnation {
        Incarnation::new(self.last_incarnation.load(SeqCst), 0)
    }

    fn succession(&self) -> Succession {
        self.succession.get()
    }

    fn is_apart(&self) -> bool {
        Waiver::read() == Some(Waiver::Apart)
    }

    async fn detach(&self, is_only_primary: bool) -> snapdex_schema::Result<()> {
        let detached = self.ask(|reply| LogRequest::Detach { is_only_primary, reply }).await;
        detached.unwrap_or_else(|| Err(ErrorKind::Unavailable.because("the relay has stopped")))
    }
}
