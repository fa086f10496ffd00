//! The store's interfaces to SQL sessions and to search nodes.
//!
//! Requests from both go to the [`Leader`], if this store has one.

mod leadership;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use snapdex_consensus::Status;
use snapdex_link::{Claimant, CommitFeed, FeedTrim, Token};
use snapdex_mvcc::{Generation, Position};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::maintenance::CleanupProgress;
use snapdex_protocol::status::{
    GroupReport, OpenSnapshot, PinStatus, RejoinObstacle, StoreReport, TableVersionCounts,
};
use snapdex_protocol::to_database::{
    DatabaseError, ExchangeBookmark, FeedBookmark, HorizonLease, LeaseReply, PinSnapshot,
    SearchSnapshot, SpendFirstScrollId,
};
use snapdex_protocol::{MemberId, Network};
use snapdex_rows::{self as rows, SqlState, VersionCounts};

use self::leadership::Leadership;
use crate::leader::{Leader, LeadershipLost, describe};
use crate::memory_budgets::MemoryBudgets;
use crate::replica::{LogOperation, RowVersionCleaner, StoreReplica};
use crate::roll_call::RollCall;
use crate::transaction::StoreTransaction;

/// A report lists no more snapshots than this, oldest first.
const MAX_REPORTED_SNAPSHOTS: usize = 1000;

pub struct Store {
    me: MemberId,
    replica: StoreReplica,
    cleaner: RowVersionCleaner,
    network: Network,
    budgets: Arc<MemoryBudgets>,
    leadership: Leadership,
}

/// What SQL sessions use while this store leads.
struct StoreLeadership(Arc<Leader>, Arc<MemoryBudgets>);

impl Store {
    pub fn new(
        me: MemberId,
        replica: StoreReplica,
        discovery: NodeDiscovery,
        claimant: Claimant,
        budgets: Arc<MemoryBudgets>,
    ) -> Store {
        let cleaner = RowVersionCleaner::new(replica.state.clone());
        let network = discovery.network.clone();
        let leadership = Leadership::new(claimant, RollCall::new(discovery));
        Store { me, replica, cleaner, network, budgets, leadership }
    }

    /// Cleans this store's rows, for ever.
    pub async fn run_cleanup(self: Arc<Self>) {
        self.cleaner.run().await;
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

    fn leader(&self) -> Result<Arc<Leader>, LeadershipLost> {
        self.leadership.leader()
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

#[async_trait]
impl snapdex_sql::Host for Store {
    async fn admit(&self) -> rows::Result<Arc<dyn snapdex_sql::Leadership>> {
        // The nodes' replicas may show that commits are missing.
        if !self.leadership.has_been_served.load(Relaxed) {
            let leader = self.leader().map_err(|_| self.not_leader_error())?;
            leader.surveyed().await.map_err(|_| self.not_leader_error())?;
            self.leadership.has_been_served.store(true, Relaxed);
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
        leader.fresh().await?;
        Ok(leader.pins().pin(request).await?.to_string())
    }

    async fn unpin(&self, tokens: &[String]) -> Result<(), DatabaseError> {
        self.leader()?.pins().unpin(tokens).await
    }

    async fn spend_first_scroll_id(
        &self,
        request: SpendFirstScrollId,
    ) -> Result<bool, DatabaseError> {
        let leader = self.leader()?;
        leader.confirm().await?;
        Ok(leader.pins().deadlines.spend_first_scroll_id(request)?)
    }

    async fn list_pins(&self) -> Result<Vec<PinStatus>, DatabaseError> {
        let leader = self.leader()?;
        leader.confirm().await?;
        Ok(leader.pins().list())
    }

    async fn pin_tokens(&self) -> Result<Vec<Token>, DatabaseError> {
        Ok(self.leader()?.pins().deadlines.tokens())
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
        self.leadership.roll_call.note_checked(node);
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
            tables: Vec::new(),
            group: GroupReport { leading, voting, obstacle, ..group },
            present: self.leader().ok().map(|leader| leader.present()),
            snapshots: self.open_snapshots(),
            cleanup: self.leader().ok().map(|leader| leader.horizons().status()),
            builds: self.leader().map(|leader| leader.link.builds()).unwrap_or_default(),
            rebuilds: self.leader().map_or(Vec::new(), |leader| leader.link.rebuilds()),
            versions: TableVersionCounts { live, pinned, removable },
            lock_waits: self.leader().map_or(0, |leader| leader.database.lock_waits() as u64),
            awaits_catalogue: false,
            outage: None,
            replication: Default::default(),
            warnings: Vec::from_iter(self.leadership.takeover_error()),
        }
    }
}
