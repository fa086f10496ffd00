//! What the tasks of one *tenure* share. A tenure lasts while the connector holds both the database's
//! lock and the cluster's epoch, and is one incarnation.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_link::{CommitFeed, HorizonLeases, Link, Transaction};
use snapdex_mvcc::{Commit, Generation, Horizon, Position};
use snapdex_protocol::status::{CleanupStatus, OpenSnapshot};
use snapdex_protocol::to_database::DatabaseError;
use snapdex_relay::backend_snapshots::BackendSnapshots;
use snapdex_relay::commit_order::CommitOrder;
use snapdex_relay::held_snapshots::HeldSnapshot;
use snapdex_relay::xid::Xid;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::catalogue::TableId;
use crate::definition::Definition;
use crate::generations::{BuiltGeneration, Generations};
use crate::hosts::OtherHosts;
use crate::installation::LockedServer;
use crate::key_table::KeyTable;
use crate::log::{Echo, LogHistory};
use crate::probe::{BarrierRequest, Probe, ProbeRequest};
use crate::replication::Lsn;
use crate::token_cipher::TokenKey;
use crate::tokens::{TokenMessage, Tokens};

/// A barrier follows if decoding has not reached flushed WAL within this time.
const BARRIER_DELAY: Duration = Duration::from_millis(5);

pub struct Tenure {
    pub server: LockedServer,
    pub token_key: TokenKey,
    pub link: Link,
    pub feed: Arc<CommitFeed>,
    pub leases: HorizonLeases,
    pub key_table: KeyTable,
    /// For upkeep and other short work, which must leave no transaction open.
    pub shared_session: crate::login::Session,
    pub state: Mutex<State>,
    /// It is raised after each change to the generations' captures.
    pub captures_version: AtomicU64,
    /// Tells the builder that the catalogue or the generations have changed.
    pub builds_wanted: Notify,
    /// Tells upkeep that a definition may have been accepted.
    pub definitions_changed: Notify,
    pub backfills: Semaphore,
    pub other_hosts: OtherHosts,
    /// How far the server has decoded the WAL.
    pub received: watch::Sender<Lsn>,
    /// How far it has taken effect in `state` and the feed.
    pub applied: watch::Sender<Lsn>,
    /// How often the horizon has been worked out.
    pub horizon_rounds: watch::Sender<u64>,
    pub steps: mpsc::Sender<Step>,
    pub probes: mpsc::Sender<ProbeRequest>,
    pub barriers: mpsc::Sender<BarrierRequest>,
    pub ended: CancellationToken,
}

/// Nothing in it is ahead of the log.
pub struct State {
    pub order: CommitOrder,
    /// The newest probe all of whose commits are in `order`.
    pub latest: Arc<Probe>,
    pub generations: Generations,
    /// The large transactions that are being streamed, with each table that they have changed.
    pub streamed: Vec<(Xid, u32)>,
    pub tokens: Tokens,
    pub backends: BackendSnapshots,
    pub horizon: Horizon,
    pub last_change: Position,
    pub is_cleanup_off: bool,
    /// The oldest snapshot that held back the last horizon.
    pub held_by: Option<OpenSnapshot>,
    pub history: LogHistory,
    pub echo: Option<Echo>,
    /// How far the WAL had been applied when the log last had no entry without an echo.
    pub resting_place: Lsn,
    pub last_checkpoint: u64,
    /// No replica needs the feed up to here.
    pub trimmed: Position,
    /// What an operator should know about the slot.
    pub warning: Option<String>,
}

/// One thing for the committer to log and apply.
pub enum Step {
    Commit(DecodedCommit),
    /// There is nothing more up to this position.
    Reached(Lsn),
    /// The permit is for its memory while it is queued.
    Token(Box<TokenMessage>, OwnedSemaphorePermit),
    Serve(TableId, BuiltGeneration, Box<Definition>),
    Retire(Generation, Retirement),
    Horizon(Horizon),
    SetCleanup {
        automatic: bool,
    },
    /// Shows that the session with the lock is still there.
    Heartbeat,
    /// Tells the caller that the earlier steps have taken effect.
    Notify(oneshot::Sender<()>),
}

pub struct DecodedCommit {
    pub xid: Xid,
    pub end: Lsn,
    pub writer: Transaction,
    /// It is filled in once the changes are durable.
    pub record: Option<Commit>,
    /// The generations that could not follow it.
    pub spoiled: Vec<(Generation, Retirement)>,
}

/// Why a generation is given up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Retirement {
    /// Its table has changed, so another is built at once.
    TableChanged,
    /// Another may well fail too, so the link decides when to try.
    Failed,
    /// The same, unless its build has been completed.
    BuildFailed,
}

/// The tenure is over.
#[derive(Debug, thiserror::Error)]
#[error("the connector has lost its connection to the database")]
pub struct Ended;

impl From<Ended> for DatabaseError {
    fn from(Ended: Ended) -> DatabaseError {
        DatabaseError::NotLeading
    }
}

impl Tenure {
    /// Runs a task until it or the tenure ends.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(snapdex_protocol::essential(
            self.ended.clone().run_until_cancelled_owned(task),
        ));
    }

    async fn unless_ended<T>(&self, work: impl Future<Output = Option<T>>) -> Result<T, Ended> {
        self.ended.run_until_cancelled(work).await.flatten().ok_or(Ended)
    }

    /// Logs and applies a step.
    pub async fn commit(&self, step: Step) -> Result<(), Ended> {
        let (notify, done) = oneshot::channel();
        self.unless_ended(async {
            self.steps.send(step).await.ok()?;
            self.steps.send(Step::Notify(notify)).await.ok()?;
            done.await.ok()
        })
        .await
    }

    pub async fn probe(&self, locks: Vec<i32>) -> Result<Arc<Probe>, Ended> {
        let (reply, probe) = oneshot::channel();
        self.unless_ended(async {
            self.probes.send((locks, reply)).await.ok()?;
            probe.await.ok()
        })
        .await
    }

    /// Commits a barrier, and returns a position within it.
    pub async fn barrier(&self) -> Result<Lsn, Ended> {
        let (reply, position) = oneshot::channel();
        self.unless_ended(async {
            self.barriers.send(reply).await.ok()?;
            position.await.ok()
        })
        .await
    }

    pub async fn wait_until_applied(&self, position: Lsn) -> Result<(), Ended> {
        self.unless_ended(reach(&self.applied, position)).await
    }

    /// Probes the server, and waits until `state` has all that had happened by then.
    pub async fn catch_up(&self, locks: Vec<i32>) -> Result<Arc<Probe>, Ended> {
        let probe = self.probe(locks).await?;
        let received = || reach(&self.received, probe.inserted);
        if probe.flushed < probe.inserted || timeout(BARRIER_DELAY, received()).await.is_err() {
            tokio::select! {
                biased;
                _ = received() => {}
                outcome = self.barrier() => outcome.map(drop)?,
            }
        }
        self.wait_until_applied(probe.inserted).await?;
        let mut state = self.state.lock();
        if probe.number > state.latest.number {
            if !Arc::ptr_eq(&probe.catalogue, &state.latest.catalogue) {
                self.builds_wanted.notify_one();
            }
            state.latest = probe.clone();
        }
        Ok(probe)
    }
}

async fn reach(progress: &watch::Sender<Lsn>, position: Lsn) -> Option<()> {
    progress.subscribe().wait_for(|&reached| reached >= position).await.ok().map(drop)
}

impl State {
    /// The latest snapshot includes every commit up to here, and so will every later snapshot.
    pub fn settled(&self) -> Position {
        self.order.settled(&self.latest.snapshot)
    }

    /// The tokens, pins and backends that hold snapshots, as an operator sees them.
    pub fn open_snapshots(&self) -> impl Iterator<Item = OpenSnapshot> {
        self.tokens.holds.iter().map(HeldSnapshot::describe).chain(self.backends.describe())
    }

    pub fn cleanup_status(&self, feed: &CommitFeed) -> CleanupStatus {
        CleanupStatus {
            automatic: !self.is_cleanup_off,
            horizon: self.horizon.position(),
            held_by: self.held_by.clone(),
            feed_records: feed.records_after(Position(0)) as u64,
        }
    }
}
