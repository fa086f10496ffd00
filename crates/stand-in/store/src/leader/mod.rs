//! The leader's state for one incarnation. None of it is replicated.
//!
//! A newly elected store logs a new incarnation, and serves only after it has applied that entry.
//! By then it has applied every commit of earlier leaders, and none of their other proposals can
//! ever commit. If the outcome of any proposal becomes unknown, the incarnation ends with all its
//! sessions. The next incarnation's entry then decides the outcome.
//!
//! No client or node learns of a commit before the leader has applied it. So a leader that still
//! leads has applied everything that anyone has seen, and [`Leader::confirm`] does not need to wait
//! for the log.

mod change_capture;
mod epoch_confirmation;
mod horizons;
mod losses;
mod open_transactions;
mod overtaken_writers;
mod pins;
mod proposal_queue;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_consensus::WorkAtRisk;
use snapdex_link::{Claimant, Link, PinDeadlines, Token, is_orphaned_pin};
use snapdex_mvcc::{
    self as mvcc, Generation, Incarnation, IncarnationNonce, IncarnationStart, OwnChanges, Position,
};
use snapdex_planted_bugs::Bug;
use snapdex_protocol::Network;
use snapdex_protocol::latency::CommitStage;
use snapdex_protocol::record::{Epoch, FolderId, Standing};
use snapdex_protocol::to_database::{
    DatabaseError, IndexCatalogueEntry, NO_GENERATION, SearchSnapshot,
};
use snapdex_rows::{self as rows, Database, Snapshot, SqlState};
use snapdex_schema::ErrorKind;
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

pub use self::change_capture::{ChangeCapture, ChangeCaptureOwner, ChangeCaptureRegistry};
pub use self::epoch_confirmation::{Confirmation, begin_confirmation};
pub use self::horizons::describe;
use self::horizons::{HorizonHolders, HorizonManager};
pub use self::open_transactions::OpenTransactionGuard;
use self::open_transactions::OpenTransactions;
use self::overtaken_writers::OvertakenWriters;
use self::pins::PinManager;
use self::proposal_queue::ProposalQueue;
pub use self::proposal_queue::{ApplyNotifier, LeadershipLost};
use crate::index_descriptor::{IndexDescriptor, Projection, catalogue_entry, entries_at};
use crate::replica::{LogOperation, PinnedSnapshot, StoreReplica};

const WORK_REPORT_INTERVAL: Duration = Duration::from_millis(250);

/// The leading store, for one incarnation.
pub struct Leader {
    pub database: Database,
    pub link: Link,
    pub queue: ProposalQueue,
    pub captures: ChangeCaptureRegistry,
    pub overtaken_writers: OvertakenWriters,
    pub open_transactions: OpenTransactions,
    /// The tokens of open transactions.
    pub exports: Mutex<HashMap<Token, ExportedSnapshot>>,
    replica: StoreReplica,
    claimant: Claimant,
    term: u64,
    nonce: IncarnationNonce,
    deadlines: PinDeadlines,
    holders: HorizonHolders,
    last_writer: AtomicU64,
    /// Cancelled once the nodes have been looked at for signs of a loss.
    surveyed: CancellationToken,
    roll_call_ended: SetOnce<()>,
    ended: CancellationToken,
}

/// The snapshot behind a transaction's token, like one from `pg_export_snapshot`.
#[derive(Clone)]
pub struct ExportedSnapshot {
    pub snapshot: Snapshot,
    pub own: Option<OwnChanges>,
    /// The indexes that the transaction has created, which other transactions do not see yet.
    pub own_indexes: Vec<IndexCatalogueEntry>,
    /// The indexes that it has dropped, which other transactions still see.
    pub own_drops: Vec<String>,
}

impl Leader {
    /// Applies all that earlier terms have committed, and founds the database if that is nothing.
    pub async fn begin_term(replica: &StoreReplica, term: u64) -> Result<(), LeadershipLost> {
        replica.state.reaches(confirm(replica, term).await?).await;
        if replica.state.is_new() {
            let birth = FolderId(rand::random_range(1..u64::MAX));
            proposal_queue::log(replica, term, &[LogOperation::Found(birth)]).await?;
        }
        Ok(())
    }

    /// Begins an incarnation in `term`, and in `epoch` if there is one. Nothing more is logged
    /// until [`Leader::run`], except an operator's acceptance of a loss that has been due since
    /// the term `accepted_since`.
    pub async fn begin_incarnation(
        replica: StoreReplica,
        term: u64,
        epoch: Option<Epoch>,
        accepted_since: Option<u64>,
        network: Network,
        claimant: Claimant,
        for_nodes: Arc<dyn snapdex_link::Database>,
    ) -> Result<Leader, LeadershipLost> {
        let above = Incarnation::before_epoch(epoch.map_or(0, |epoch| epoch.number));
        let mut operations = vec![LogOperation::IncarnationAbove { random: rand::random(), above }];
        // Once another leader has served, the acceptance could cover a loss that came after it.
        if accepted_since.is_some_and(|since| since > replica.state.loss().settled_in_term) {
            // They share an entry, since the incarnation spends the other stores' acceptances.
            operations.push(LogOperation::AcceptLoss { term });
        }
        proposal_queue::log(&replica, term, &operations).await?;
        let IncarnationStart { incarnation, nonce, .. } = replica.state.incarnation_start();
        let database = replica.state.database();
        let tables = database.tables();
        // If we had lost leadership since our entry, the state just read could be a later leader's.
        confirm(&replica, term).await?;
        let indexed = || {
            let all = tables.iter().filter_map(|table| Some((table, IndexDescriptor::of(table)?)));
            all.filter(|(_, index)| index.generation != NO_GENERATION)
        };
        let indexes = indexed().map(|(_, index)| (index.generation, index.definition));
        let outdated = indexed().filter(|(_, index)| !index.definition.mapping.is_current());
        let outdated = outdated.map(|(table, _)| table.schema().name.clone()).collect();
        let leader = Leader {
            database,
            holders: HorizonHolders::inherit(&network, &replica.state),
            link: Link::start(incarnation, for_nodes, &claimant, indexes),
            queue: ProposalQueue::new(),
            captures: ChangeCaptureRegistry::default(),
            overtaken_writers: OvertakenWriters::default(),
            open_transactions: OpenTransactions::default(),
            exports: Mutex::default(),
            deadlines: pins::restart_clocks(&replica.state, &outdated),
            replica,
            claimant,
            term,
            nonce,
            last_writer: AtomicU64::new(0),
            surveyed: CancellationToken::new(),
            roll_call_ended: SetOnce::new(),
            ended: CancellationToken::new(),
        };
        for (table, IndexDescriptor { generation, definition, .. }) in indexed() {
            let index = leader.link.index(generation).expect("the link was started with it");
            let projection = Projection::new(table.schema(), &definition);
            let projection = projection.expect("it was checked when the index was created");
            let capture = ChangeCapture { table: table.id(), index, projection };
            leader.captures.start(Arc::new(capture), ChangeCaptureOwner::Table);
        }
        tracing::info!("leading, as incarnation {incarnation}");
        Ok(leader)
    }

    /// Logs what is queued, expires pins, moves the horizon and watches for losses, until the incarnation ends.
    pub async fn run(&self) {
        let pins = self.pins();
        let horizons = self.horizons();
        tokio::select! {
            LeadershipLost = self.queue.drain(&self.replica, self.term, || self.confirm_epoch()) => {}
            LeadershipLost = pins.expire(|pin| self.is_orphaned(pin)) => {}
            LeadershipLost = horizons.run() => {}
            () = self.watch_for_losses() => {}
            () = self.report_work_at_risk() => {}
            () = self.ended() => {}
        }
    }

    /// Keeps Raft told of what a transfer of leadership would abort.
    async fn report_work_at_risk(&self) {
        loop {
            self.replica.group.set_work_at_risk(WorkAtRisk {
                has_build: self.captures.has_build(),
                oldest_transaction: self.open_transactions.greatest_age(),
            });
            tokio::time::sleep(WORK_REPORT_INTERVAL).await;
        }
    }

    /// Has the cluster follow this database, if that is another one at the address of the one that
    /// it followed. The new epoch ends this incarnation.
    pub async fn take_over_for_build(&self) -> rows::Result<()> {
        match self.claimant.standing() {
            Standing::NotEnrolled => {}
            Standing::LacksFloor => return self.expect_no_loss().await,
            _ => return Ok(()),
        }
        let taken = self.claimant.take_over().await;
        taken.map_err(|error| ErrorKind::Unavailable.because(error.to_string()))?;
        Err(self.end().into())
    }

    /// Waits until the nodes have been looked at for signs of a loss.
    pub async fn surveyed(&self) -> Result<(), LeadershipLost> {
        self.ended.run_until_cancelled(self.surveyed.cancelled()).await.ok_or(LeadershipLost)
    }

    /// Ends the incarnation.
    pub fn end(&self) -> LeadershipLost {
        self.ended.cancel();
        self.queue.close();
        self.link.stop();
        LeadershipLost
    }

    pub async fn ended(&self) {
        // Polling a cancellation token locks it, so every session polls its own child token.
        self.ended.child_token().cancelled().await;
    }

    pub fn has_ended(&self) -> bool {
        self.ended.is_cancelled()
    }

    /// Confirms that no later incarnation had committed anything when this was called. It uses a
    /// round of heartbeats that starts after the call, as in Raft's ReadIndex (section 6.4 of
    /// Ongaro's dissertation, "Consensus: Bridging Theory and Practice").
    pub async fn confirm(&self) -> Result<(), LeadershipLost> {
        match confirm(&self.replica, self.term).await {
            Ok(_) if !self.has_ended() => Ok(()),
            _ => Err(self.end()),
        }
    }

    /// Begins to confirm that no other server had been granted the epoch when this was called.
    pub fn confirm_epoch(&self) -> Confirmation {
        let link = self.link.clone();
        begin_confirmation(async move { link.confirm_epoch().await })
    }

    /// Makes the large commit of `writer` take effect, once this store has written its rows.
    pub async fn publish(&self, writer: u64) -> Result<(), LeadershipLost> {
        self.replica.state.publish(writer, |operation| self.queue.push(operation)).await
    }

    /// Makes visible all large commits that have been queued.
    pub async fn publish_queued(&self) -> Result<(), LeadershipLost> {
        self.replica.state.publish_queued(|operation| self.queue.push(operation)).await
    }

    /// Waits until the secondary indexes of the table with this name can be used.
    pub async fn has_filled_indexes(&self, table: &str) {
        self.replica.state.has_filled_indexes(table).await;
    }

    /// Whether the stores are so low on disk space that no row may be added.
    pub fn is_low_on_disk(&self) -> bool {
        self.replica.is_low_on_disk.load(Ordering::Relaxed)
    }

    /// An id that no other writer of this incarnation has.
    pub fn new_writer(&self) -> u64 {
        self.last_writer.fetch_add(1, Ordering::Relaxed) + 1
    }

    /// Drops the generations that are no longer needed. After the incarnation has ended we cannot
    /// tell which those are, so the next leader drops them.
    pub fn sweep_generations(&self, finished: Option<Generation>) {
        if !self.has_ended() {
            self.captures.sweep(finished, &self.database, &self.link);
        }
    }

    /// Makes the index stale that `generation` serves, and then lets commits go on without it.
    pub async fn mark_stale(&self, generation: Generation) -> Result<(), LeadershipLost> {
        if self.indexes().any(|index| index.generation == generation) {
            self.queue.push(LogOperation::MarkStale(generation)).await?;
            self.sweep_generations(None);
        }
        Ok(())
    }

    pub fn pins(&self) -> PinManager<'_> {
        PinManager { deadlines: &self.deadlines, state: &self.replica.state, queue: &self.queue }
    }

    fn is_orphaned(&self, PinnedSnapshot { snapshot, details }: &PinnedSnapshot) -> bool {
        let indexes = entries_at(&self.database, snapshot).into();
        let at = SearchSnapshot::new(self.sign(snapshot.position(), None), indexes);
        is_orphaned_pin(&details.index, &at)
    }

    pub fn horizons(&self) -> HorizonManager<'_> {
        HorizonManager { holders: &self.holders, state: &self.replica.state, queue: &self.queue }
    }

    /// The snapshot at `position` in the form that nodes use, with this incarnation's nonce.
    pub fn sign(&self, position: rows::Position, own: Option<OwnChanges>) -> mvcc::Snapshot {
        let position = Position(position.0);
        mvcc::Snapshot { position, running: None, own, nonce: self.nonce }
    }

    /// Returns a search snapshot at the last commit, after confirming leadership.
    pub async fn fresh(&self) -> Result<SearchSnapshot, LeadershipLost> {
        // As in Raft's ReadIndex, the position is read before the confirmation. It includes every
        // commit acknowledged before this call, and the feed has time to reach it on the nodes
        // during the round.
        let present = self.present();
        if !Bug::DeposedLeaderGrants.is_planted() {
            self.confirm().await?;
        }
        Ok(present)
    }

    /// A search snapshot at this store's last commit. It may be stale, since leadership is not
    /// confirmed.
    pub fn present(&self) -> SearchSnapshot {
        // The tables and the position are read atomically. Otherwise the position could be after
        // the drop of a listed index, which no longer receives commits.
        let (tables, position) = self.database.present();
        let indexes = Arc::new(tables.iter().filter_map(catalogue_entry).collect());
        SearchSnapshot::new(self.sign(position, None), indexes)
    }

    /// Looks up the snapshot behind a transaction's token or a pin's token.
    pub async fn resolve(
        &self,
        token: &str,
        keep_alive: Duration,
    ) -> Result<(Snapshot, SearchSnapshot), DatabaseError> {
        self.confirm().await?;
        let token = Token::parse(token).ok_or_else(Token::not_open_error)?;
        let export = self.exports.lock().get(&token).cloned();
        let (ExportedSnapshot { snapshot, own, own_indexes, own_drops }, pinned_index) =
            match export {
                Some(export) => (export, None),
                None => {
                    let pin = self.pins().find(token, keep_alive).await?;

                    let export = ExportedSnapshot {
                        snapshot: pin.snapshot,
                        own: None,
                        own_indexes: Vec::new(),
                        own_drops: Vec::new(),
                    };
                    (export, Some(pin.details.index))
                }
            };
        let mut committed = entries_at(&self.database, &snapshot);
        let replaced = || own_drops.iter().chain(own_indexes.iter().map(|it| &it.name));
        committed.retain(|index| replaced().all(|name| *name != index.name));
        let indexes = Arc::new(own_indexes.into_iter().chain(committed).collect());
        let at = self.sign(snapshot.position(), own);
        Ok((snapshot, SearchSnapshot { pinned_index, ..SearchSnapshot::new(at, indexes) }))
    }

    /// The committed indexes.
    pub fn indexes(&self) -> impl Iterator<Item = IndexCatalogueEntry> {
        self.database.tables().into_iter().filter_map(|table| catalogue_entry(&table))
    }
}

/// Returns an index that covers everything which had been committed when it was called.
async fn confirm(replica: &StoreReplica, term: u64) -> Result<u64, LeadershipLost> {
    match CommitStage::Confirm.time(replica.group.read_index()).await {
        Ok(confirmed) if confirmed.term == term => Ok(confirmed.index),
        _ => Err(LeadershipLost),
    }
}

impl Drop for Leader {
    fn drop(&mut self) {
        self.end();
    }
}

impl From<LeadershipLost> for DatabaseError {
    fn from(LeadershipLost: LeadershipLost) -> DatabaseError {
        DatabaseError::NotLeading
    }
}

impl From<LeadershipLost> for rows::Error {
    fn from(LeadershipLost: LeadershipLost) -> rows::Error {
        SqlState("57P01").because("this store no longer leads the database; connect again")
    }
}
