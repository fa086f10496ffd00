//! The store's interfaces to SQL sessions and to search nodes.
//!
//! Requests from both go to the [`Leader`], if this store has one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::{Mutex, RwLock};
use snapdex_consensus::Status;
use snapdex_link::{CommitFeed, FeedTrim};
use snapdex_mvcc::{Generation, Incarnation, Position};
use snapdex_protocol::maintenance::CleanupProgress;
use snapdex_protocol::status::{
    GroupReport, OpenSnapshot, PinStatus, RejoinObstacle, StoreReport, TableVersionCounts,
};
use snapdex_protocol::to_database::{
    DatabaseError, ExchangeBookmark, FeedBookmark, HorizonLease, LeaseReply, PinSnapshot,
    SearchSnapshot,
};
use snapdex_protocol::{MemberId, Network};
use snapdex_rows::{self as rows, SqlState, VersionCounts};
use snapdex_runtime::memory::MemoryBudget;

use crate::leader::{Leader, LeadershipLost, describe};
use crate::replica::{LogOperation, RowVersionCleaner, StoreReplica};
use crate::roll_call::RollCall;
use crate::table_budget::TableMemoryBudget;
use crate::transaction::StoreTransaction;
use crate::write_budget::WriteMemoryBudget;

/// The pause between two incarnations. It stops a Raft leader whose proposals all fail from
/// spinning.
const PAUSE_AFTER_LEADING: Duration = Duration::from_millis(20);

/// A report lists no more snapshots than this, oldest first.
const MAX_REPORTED_SNAPSHOTS: usize = 1000;

pub struct Store {
    me: MemberId,
    replica: StoreReplica,
    cleaner: RowVersionCleaner,
    network: Network,
    budgets: Arc<MemoryBudgets>,
    leader: RwLock<Option<Arc<Leader>>>,
    /// Whether any store is known to have served since this process started. If none has, the
    /// database may just have been restored.
    has_been_served: AtomicBool,
    acceptance: Mutex<LossAcceptance>,
    roll_call: RollCall,
}

/// An operator's decision to go on without lost commits, which was made while there was no leader
/// to log it. A restore is such a decision. Every store remembers it, since any may lead next. It
/// is spent once any leader has begun an incarnation.
#[derive(Clone, Copy, Default)]
enum LossAcceptance {
    #[default]
    None,
    Given,
    /// This was the first term with a leader afterwards.
    DueSince(u64),
}

/// How a store's memory is divided.
pub struct MemoryBudgets {
    pub tables: TableMemoryBudget,
    pub changes: Arc<WriteMemoryBudget>,
    pub sessions: MemoryBudget,
}

/// What SQL sessions use while this store leads.
struct StoreLeadership(Arc<Leader>, Arc<MemoryBudgets>);

/// Ends the store's incarnation when it is dropped, including on cancellation or a panic.
struct LeadershipGuard<'a>(&'a Store);

impl Store {
    pub fn new(
        me: MemberId,
        replica: StoreReplica,
        network: Network,
        budgets: Arc<MemoryBudgets>,
        roll_call: RollCall,
    ) -> Store {
        let cleaner = RowVersionCleaner::new(replica.state.clone());
        let (leader, has_been_served, acceptance) = Default::default();
        Store {
            me,
            replica,
            cleaner,
            network,
            budgets,
            leader,
            has_been_served,
            acceptance,
            roll_call,
        }
    }

    /// Cleans this store's rows, for ever.
    pub async fn run_cleanup(self: Arc<Self>) {
        self.cleaner.run().await;
    }

    /// Runs an incarnation whenever this store leads the Raft group.
    pub async fn lead_when_elected(self: Arc<Self>) {
        let mut status = self.replica.group.status();
        let term_led = |status: &Status| (status.leader == Some(self.me)).then_some(status.term);
        let is_elected = |status: &Status| {
            let follows = status.leader.is_some_and(|leader| leader != self.me);
            self.has_been_served.fetch_or(follows, Relaxed);
            self.acceptance.lock().follow(status);
            if status.leader.is_some() {
                self.roll_call.begin();
            }
            term_led(status).is_some()
        };
        let mut above = Incarnation::default();
        while let Ok(term) = status.wait_for(is_elected).await.map(|now| now.term) {
            tokio::select! {
                outranked = self.lead(term, above) => above = outranked.unwrap_or(above),
                _ = async { status.wait_for(|now| term_led(now) != Some(term)).await.is_ok() } => {}
            }
            tracing::info!("no longer leading");
            tokio::time::sleep(PAUSE_AFTER_LEADING).await;
        }
    }

    /// Records an operator's decision to go on without the commits that have been lost.
    pub async fn accept_loss(&self) {
        if self.replica.group.status().borrow().leader.is_none() {
            *self.acceptance.lock() = LossAcceptance::Given;
        }
        self.replica.group.accept_loss();
        if let Ok(leader) = self.leader() {
            leader.accept_loss().await;
        }
    }

    /// Logs why this store waits for an operator, and when the database has gone back in time.
    pub async fn log_history(self: Arc<Self>) {
        let mut status = self.replica.group.status();
        let mut before = Status::default();
        loop {
            let now = *status.borrow_and_update();
            if let Some(obstacle) = now.obstacle.filter(|_| now.obstacle != before.obstacle) {
                tracing::error!("{}", obstacle.advice_for_stores());
            }
            if now.went_back && !before.went_back {
                tracing::warn!(
                    "every store's folder is a copy, or an operator has accepted a loss: the \
                     database goes on from the latest log, and ANY LATER COMMITS ARE GONE"
                );
            }
            before = now;
            if status.changed().await.is_err() {
                return;
            }
        }
    }

    /// Runs one incarnation. If it must give way to one with a higher number, the result says above
    /// which.
    async fn lead(
        self: &Arc<Self>,
        term: u64,
        above: Incarnation,
    ) -> Result<Incarnation, LeadershipLost> {
        let replica = self.replica.clone();
        let network = self.network.clone();
        let accepted = self.acceptance.lock().due_since();
        let leader =
            Leader::begin_incarnation(replica, term, above, accepted, network, self.clone());
        let leader = Arc::new(leader.await?);
        let _guard = LeadershipGuard(self);
        self.budgets.tables.forget_size();
        leader.link.limit_changes(self.budgets.changes.limit_bytes());
        *self.leader.write() = Some(leader.clone());
        let calling_roll = async {
            self.roll_call.wait().await;
            leader.end_roll_call();
            std::future::pending().await
        };
        tokio::select! {
            () = leader.run() => Err(LeadershipLost),
            later = leader.outranked() => Ok(later),
            never = calling_roll => never,
        }
    }

    fn leader(&self) -> Result<Arc<Leader>, LeadershipLost> {
        self.leader.read().clone().filter(|leader| !leader.has_ended()).ok_or(LeadershipLost)
    }

    /// The error for a client that connects while this store does not lead.
    fn not_leader_error(&self) -> rows::Error {
        let Status { leader, obstacle, .. } = *self.replica.group.status().borrow();
        if let Some(obstacle) = obstacle {
            return SqlState::CANNOT_CONNECT_NOW.because(obstacle.advice_for_stores());
        }
        SqlState::CANNOT_CONNECT_NOW.because(match leader {
            Some(leader) if leader == self.me => "this store is taking over; try again".into(),
            Some(leader) => {
                let name = self.network.name_of(leader);
                format!("this store does not lead the database; connect to {name}")
            }
            None => "the stores have no leader just now; try again".into(),
        })
    }

    fn open_snapshots(&self) -> Vec<OpenSnapshot> {
        let open = self.leader().map(|it| it.database.oldest_snapshots(MAX_REPORTED_SNAPSHOTS));
        open.unwrap_or_default().into_iter().map(describe).collect()
    }
}

impl LossAcceptance {
    fn follow(&mut self, status: &Status) {
        let is_given = matches!((*self, status.went_back), (Self::Given, _) | (Self::None, true));
        if is_given && status.leader.is_some() {
            *self = Self::DueSince(status.term);
        }
    }

    fn due_since(&self) -> Option<u64> {
        match *self {
            Self::DueSince(term) => Some(term),
            Self::None | Self::Given => None,
        }
    }
}

impl Drop for LeadershipGuard<'_> {
    fn drop(&mut self) {
        let leader = self.0.leader.write().take();
        leader.inspect(|leader| _ = leader.end());
    }
}

#[async_trait]
impl snapdex_sql::Host for Store {
    async fn admit(&self) -> rows::Result<Arc<dyn snapdex_sql::Leadership>> {
        // A restored database may have to begin another incarnation, which would end the session.
        if !self.has_been_served.load(Relaxed) {
            let leader = self.leader().map_err(|_| self.not_leader_error())?;
            leader.surveyed().await.map_err(|_| self.not_leader_error())?;
            self.has_been_served.store(true, Relaxed);
        }
        // A leader that is cut off from the majority must not accept sessions. The client should
        // try the new leader instead.
        match self.leader() {
            Ok(leader) if leader.confirm().await.is_ok() => {
                Ok(Arc::new(StoreLeadership(leader, self.budgets.clone())))
            }
            _ => Err(self.not_leader_error()),
        }
    }
}

#[async_trait]
impl snapdex_sql::Leadership for StoreLeadership {
    fn database(&self) -> &rows::Database {
        &self.0.database
    }

    async fn ended(&self) -> rows::Error {
        self.0.ended().await;
        LeadershipLost.into()
    }

    fn hooks(&self) -> Box<dyn snapdex_sql::TransactionHooks> {
        Box::new(StoreTransaction::new(self.0.clone(), self.1.clone()))
    }
}

#[async_trait]
impl snapdex_link::Database for Store {
    fn is_leading(&self) -> bool {
        self.leader().is_ok()
    }

    fn feed(&self) -> &CommitFeed {
        &self.replica.state.feed
    }

    fn link(&self) -> Option<snapdex_link::Link> {
        Some(self.leader().ok()?.link.clone())
    }

    async fn fresh(&self) -> Result<SearchSnapshot, DatabaseError> {
        Ok(self.leader()?.fresh().await?)
    }

    async fn resolve(
        &self,
        token: &str,
        keep_alive: Option<Duration>,
    ) -> Result<SearchSnapshot, DatabaseError> {
        Ok(self.leader()?.resolve(token, keep_alive.unwrap_or_default()).await?.1)
    }

    async fn pin(&self, request: PinSnapshot) -> Result<String, DatabaseError> {
        let leader = self.leader()?;
        leader.fresh().await?.generation(&request.index)?;
        Ok(leader.pins().pin(request).await?.to_string())
    }

    async fn unpin(&self, tokens: &[String]) -> Result<(), DatabaseError> {
        self.leader()?.pins().unpin(tokens).await
    }

    async fn list_pins(&self) -> Result<Vec<PinStatus>, DatabaseError> {
        let leader = self.leader()?;
        leader.confirm().await?;
        Ok(leader.pins().list())
    }

    async fn release_pin(&self, id: u64) -> Result<(), DatabaseError> {
        self.leader()?.pins().release(id).await
    }

    async fn renew(&self, lease: HorizonLease) -> Result<LeaseReply, DatabaseError> {
        Ok(self.leader()?.horizons().renew(lease))
    }

    async fn exchange_bookmark(
        &self,
        ExchangeBookmark { node, bookmark }: ExchangeBookmark,
    ) -> Result<Option<FeedBookmark>, DatabaseError> {
        let leader = self.leader()?;
        let cluster = self.network.cluster().identity.id();
        // A disk from a copy of the cluster, or from before it was loaded again, has another id. One
        // from before the database moved still counts, since the stores may have moved in stale folders.
        let bookmark = bookmark.filter(|bookmark| {
            cluster.zip(bookmark.cluster).is_some_and(|(ours, theirs)| ours.continues(theirs))
        });
        if let Some(bookmark) = &bookmark {
            leader.check_bookmark(bookmark).await?;
        }
        self.roll_call.note_checked(node);
        Ok(leader.next_bookmark(cluster, bookmark.as_ref()).await?)
    }

    async fn settle_horizon(&self) -> Result<Position, DatabaseError> {
        let leader = self.leader()?;
        leader.confirm().await?;
        Ok(leader.horizons().settle().await?)
    }

    async fn set_cleanup(&self, automatic: bool) -> Result<(), DatabaseError> {
        Ok(self.leader()?.queue.push(LogOperation::SetCleanup { automatic }).await?)
    }

    async fn clean_up(&self, through: Position) -> CleanupProgress {
        self.cleaner.clean_now(through, self.replica.shrink()).await
    }

    async fn trim_feed(&self, trim: FeedTrim) {
        if let Ok(leader) = self.leader() {
            let _ = leader.queue.push(LogOperation::TrimFeed(trim)).await;
        }
    }

    async fn fail_build(&self, generation: Generation) {
        if let Ok(leader) = self.leader() {
            leader.captures.fail_build(generation, &leader.link);
        }
    }

    async fn mark_stale(&self, generation: Generation) {
        if let Ok(leader) = self.leader() {
            let _ = leader.mark_stale(generation).await;
        }
    }

    async fn indexes_to_rebuild(&self) -> Vec<String> {
        let Ok(leader) = self.leader() else { return Vec::new() };
        leader.indexes().filter(|index| index.is_stale()).map(|index| index.name).collect()
    }

    async fn rebuild(&self, index: &str) -> Result<(), String> {
        let rebuilding = async {
            Box::new(StoreTransaction::new(self.leader()?, self.budgets.clone()))
                .rebuild_stale_index(index)
                .await
        };
        rebuilding.await.map_err(|error| error.message)
    }

    async fn describe(&self) -> StoreReport {
        let group = self.replica.group.report().await;
        let VersionCounts { live, pinned, removable } =
            self.replica.state.database().version_counts();
        let leading = group.leading && self.is_leading();
        let is_refusing = leading && self.replica.state.loss().are_commits_missing;
        let obstacle = group.obstacle.or(is_refusing.then_some(RejoinObstacle::CommitsMissing));
        let voting = self.replica.has_caught_up();
        StoreReport {
            group: GroupReport { leading, voting, obstacle, ..group },
            present: self.leader().ok().map(|leader| leader.present()),
            snapshots: self.open_snapshots(),
            cleanup: self.leader().ok().map(|leader| leader.horizons().status()),
            rebuilds: self.leader().map_or(Vec::new(), |leader| leader.link.rebuilds()),
            versions: TableVersionCounts { live, pinned, removable },
            lock_waits: self.leader().map_or(0, |leader| leader.database.lock_waits() as u64),
            awaits_catalogue: false,
        }
    }
}
