//! The relay's main thread. Only it may call PostgreSQL, so it owns all state that depends on
//! PostgreSQL.
//!
//! It runs the queued jobs in rounds:
//!
//! ```text
//!   take the jobs ─► take the latest snapshot ─► read the WAL ─► the catalogue ─► the jobs
//! ```
//!
//! A writer's commit is on disk before any snapshot includes it. So after the third step the feed
//! has every commit that the latest snapshot includes, and all that any job's own snapshot does.
//!
//! Every search and every commit depends on this thread, so it never queues for a lock. If it
//! cannot read the catalogue at once, it goes on with what it read last. Only if that is known to
//! be out of date do searches wait, and commits go on even then. A new relay has read nothing, so it
//! goes on with the captures that the WAL lists.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use snapdex_link::Link;
use snapdex_mvcc::{Generation, Incarnation, Snapshot};
use snapdex_protocol::record::Epoch;
use snapdex_protocol::status::OpenSnapshot;
use snapdex_protocol::to_database::SearchSnapshot;
use snapdex_relay::backend_snapshots::BackendSnapshots;
use snapdex_relay::commit_order::CommitOrder;
use snapdex_relay::held_snapshots::{HeldSnapshot, HeldSnapshots, SnapshotOwner};
use snapdex_relay::standbys::Standbys;
use snapdex_schema::Result;

use super::Relay;
use super::epoch::EpochKeeper;
use super::feed_log::DurableFeedLog;
use super::generations::GenerationRegistry;
use super::memory::MemoryWatchdog;
use super::recovery_check::RecoveryCheck;
use super::wal_state::{ClusterOwnership, WalReplayState};
use crate::catalogue::IndexDescriptor;
use crate::epoch_obstacle::EpochObstacle;
use crate::pg::{
    self, BackendTransaction, IndexesTable, InvalidatedTables, TableId, transaction, wal, worker,
};
use crate::wal_record::WalRecord;
use crate::xid::{PgSnapshot, Xid};
use crate::{catalogue, spool};

/// When no job is queued, the WAL is polled at the first interval while it grows, and otherwise at
/// the second.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(5);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// A job for the next round. Each has a caller that waits for it, which bounds their number.
pub type MainThreadJob = Box<dyn FnOnce(&mut MainThread) + Send>;

pub struct MainThread {
    pub relay: Arc<Relay>,
    pub log: DurableFeedLog,
    pub commit_order: CommitOrder,
    pub generations: GenerationRegistry,
    pub holds: HeldSnapshots,
    pub backends: BackendSnapshots,
    pub standbys: Standbys,
    /// The oldest snapshot that held back the last horizon.
    pub held_by: Option<OpenSnapshot>,
    pub latest: PgSnapshot,
    /// How many edits had ended before the snapshot with which the catalogue was last read.
    edits_read: Option<u64>,
    /// Whether to read the catalogue although no edit has been announced.
    wants_catalogue: bool,
    /// Whether some indexed table may have changed since its identity was last checked.
    must_verify: bool,
    /// Whether `generations` is up to date with the latest snapshot. No search is allowed
    /// otherwise.
    pub is_current: bool,
    /// Whether it holds the entries of the lock table that the next relay will need.
    has_lock_reserve: bool,
    /// The epoch under which this incarnation began.
    epoch: Option<Epoch>,
    /// No search is allowed while there is one.
    recovery_check: Option<RecoveryCheck>,
    /// The worker of the last automatic rebuild.
    pub rebuilder: Option<worker::Rebuilder>,
    /// The tables whose automatic rebuilds have been tried, and have not succeeded.
    pub tried_rebuilds: BTreeSet<TableId>,
}

impl MainThread {
    /// Reads the catalogue if it can, and starts the link if this server holds an `epoch`.
    pub fn new(
        relay: Arc<Relay>,
        mut log: DurableFeedLog,
        recovery_check: Option<RecoveryCheck>,
        epoch: Option<Epoch>,
    ) -> MainThread {
        let latest = worker::in_transaction(|| pg::Snapshot::executing().to_pg_snapshot());
        log.wal_state.record_visible(&latest);
        let commit_order = CommitOrder::new(
            log.wal_state.incarnation_start,
            log.wal_state.highest_visible,
            log.wal_state.unseen_commits.clone(),
            transaction::has_committed,
        )
        .starting_at(log.wal_state.head());
        let is_promoted = log.wal_state.incarnation_start.fork(log.wal_state.head()).is_some();
        let generations =
            GenerationRegistry::inherit(&log.wal_state.capturing, &log.wal_state.lost);
        let mut main_thread = MainThread {
            recovery_check,
            epoch,
            relay,
            log,
            commit_order,
            generations,
            holds: HeldSnapshots::new(pg::is_running),
            backends: BackendSnapshots::default(),
            standbys: Standbys::new(Instant::now(), is_promoted),
            held_by: None,
            latest,
            edits_read: None,
            wants_catalogue: false,
            must_verify: false,
            is_current: false,
            has_lock_reserve: false,
            rebuilder: None,
            tried_rebuilds: BTreeSet::new(),
        };
        main_thread.drop_unwanted_generations();
        main_thread.mark_outdated_stale();
        main_thread.round([]);
        main_thread.commit_order.forget(Xid(0), &main_thread.latest);
        let incarnation = main_thread.log.wal_state.incarnation_start.incarnation;
        if epoch.is_some() {
            main_thread.start_link(incarnation);
        }
        main_thread.relay.incarnation.get_or_init(|| incarnation);
        main_thread
    }

    pub fn run(mut self, jobs: &Receiver<MainThreadJob>, mut keeper: EpochKeeper) -> ! {
        let memory = MemoryWatchdog::start();
        let mut pause = IDLE_POLL_INTERVAL;
        let mut next_signals = Instant::now();
        let mut next_maintenance = Instant::now();
        loop {
            match jobs.recv_timeout(pause) {
                Ok(first) => {
                    self.round([first].into_iter().chain(jobs.try_iter()).collect::<Vec<_>>())
                }
                Err(_) => {
                    pause = if self.read_wal() { BUSY_POLL_INTERVAL } else { IDLE_POLL_INTERVAL }
                }
            }
            let now = Instant::now();
            if now >= next_signals {
                worker::handle_signals();
                memory.check();
                keeper.maintain(&mut self.log, self.epoch);
                let keeps_wal = self.recovery_check.as_ref().is_some_and(RecoveryCheck::keeps_wal);
                self.log.maintain(&self.relay.runtime, keeps_wal);
                next_signals = now + BUSY_POLL_INTERVAL;
            }
            if now >= next_maintenance {
                self.round([Box::new(MainThread::maintain) as MainThreadJob]);
                next_maintenance = now + MAINTENANCE_INTERVAL;
            }
        }
    }

    /// Durably logs a Snapdex record, and applies it.
    pub fn write_record(&mut self, write_record: &WalRecord) {
        wal::flush(wal::write(write_record));
        self.read_wal();
    }

    /// Maps a PostgreSQL snapshot that was taken before this round to a snapshot of the feed.
    pub fn to_feed_snapshot(&self, pg_snapshot: &PgSnapshot) -> Result<Snapshot> {
        self.commit_order.to_feed_snapshot(pg_snapshot, &self.latest)
    }

    /// The same for a backend's snapshot, which is registered if it is that transaction's only one.
    pub fn map_backend_snapshot(
        &mut self,
        pg_snapshot: &PgSnapshot,
        only_snapshot_of: Option<BackendTransaction>,
    ) -> Result<Snapshot> {
        let feed_snapshot = self
            .backends
            .to_feed_snapshot(pg_snapshot)
            .map_or_else(|| self.to_feed_snapshot(pg_snapshot), Ok)?;
        only_snapshot_of
            .inspect(|&backend| self.backends.register(backend, pg_snapshot, &feed_snapshot));
        Ok(feed_snapshot)
    }

    /// Why no snapshot may be searched just now, if so.
    pub fn search_obstacle(&self) -> Option<&'static str> {
        if !self.is_current {
            Some(
                "an indexed table may have changed, and a lock on snapdex.indexes or a system \
                 catalogue, or a full lock table, keeps the Snapdex relay from checking it; see \
                 pg_locks",
            )
        } else if self.recovery_check.is_some() {
            Some(
                "PostgreSQL has recovered from a crash, and the Snapdex relay is still checking \
                 that no indexed table is newer than the WAL; try again",
            )
        } else {
            None
        }
    }

    /// The latest snapshot, with the indexes that it sees.
    pub fn fresh(&self) -> Result<SearchSnapshot> {
        let snapshot = self.to_feed_snapshot(&self.latest)?;
        let indexes = Arc::new(self.generations.entries(&self.latest).collect());
        Ok(SearchSnapshot { snapshot, indexes, pinned_index: None })
    }

    /// A token's snapshot, with the indexes that it sees.
    pub fn resolve(&self, token: &str, keep_alive: Duration) -> Result<SearchSnapshot> {
        let HeldSnapshot { pg_snapshot, feed_snapshot, holder, .. } =
            self.holds.find(token, keep_alive)?;
        let committed = self.generations.entries(pg_snapshot);
        let (indexes, pinned_index) = match holder {
            SnapshotOwner::Pin { index, .. } => (committed.collect(), Some(index.clone())),
            SnapshotOwner::Importer { .. } => (committed.collect(), None),
            SnapshotOwner::Transaction { own_indexes, own_drops, .. } => {
                let kept = committed.filter(|index| !own_drops.contains(&index.generation));
                (own_indexes.iter().cloned().chain(kept).collect(), None)
            }
        };
        Ok(SearchSnapshot {
            snapshot: feed_snapshot.clone(),
            indexes: Arc::new(indexes),
            pinned_index,
        })
    }

    /// Makes the next round read the catalogue. A dump's rows come into it by `COPY`, unannounced.
    pub fn request_catalogue_read(&mut self) {
        self.wants_catalogue = true;
    }

    /// Keeps `VACUUM` away from what the pins can see. Call it before telling anybody of a new
    /// one.
    pub fn hold_vacuum(&self) {
        self.log.slot.hold(self.holds.xmin());
    }

    /// Returns the link for a build. From the first on, the feed is served only with the epoch.
    pub fn link_for_build(&mut self) -> Result<Link> {
        let Some(link) = self.relay.link.get().cloned() else {
            return Err(self.relay.shared.obstacle().unwrap_or(EpochObstacle::Claiming).error());
        };
        if self.log.wal_state.ownership != ClusterOwnership::Adopted {
            self.write_record(&WalRecord::Adopted);
        }
        Ok(link)
    }

    /// Stops capturing for generations, and removes them from the cluster.
    pub fn drop_generations(&mut self, unwanted: &[Generation]) {
        if unwanted.is_empty() {
            return;
        }
        // This is in the WAL before any commit that these generations miss.
        self.write_record(&WalRecord::CaptureStopped(unwanted.to_vec()));
        if let Some(link) = self.relay.link.get() {
            unwanted.iter().for_each(|&generation| link.drop_generation(generation));
        }
        self.relay.shared.captures_changed();
    }

    /// Makes the index stale that `generation` serves, and then lets commits go on without it.
    pub fn mark_stale(&mut self, generation: Generation) {
        if self.generations.mark_stale(generation, &self.latest) {
            self.write_record(&WalRecord::Lost(generation));
            self.drop_generations(&[generation]);
        }
    }

    /// Has the indexes that another release built rebuilt.
    fn mark_outdated_stale(&mut self) {
        let capturing = self.log.wal_state.capturing.iter();
        let outdated = capturing.filter(|(_, it)| !it.definition.mapping.is_current());
        for generation in Vec::from_iter(outdated.map(|(&generation, _)| generation)) {
            self.mark_stale(generation);
        }
    }

    fn start_link(&self, incarnation: Incarnation) {
        let _within = self.relay.runtime.enter();
        // A link removes from the cluster whatever it is not told of.
        let capturing = self.log.wal_state.capturing.iter();
        let indexes = capturing.map(|(&generation, it)| (generation, it.definition.clone()));
        let link = Link::start(incarnation, self.relay.clone(), &self.relay.claimant, indexes);
        self.relay.link.get_or_init(|| link);
    }

    fn round(&mut self, jobs: impl IntoIterator<Item = MainThreadJob>) {
        let edits_ended = self.relay.shared.edits_ended();
        worker::in_transaction(|| {
            // These came when the transaction began or earlier, so the snapshot sees their causes.
            // Any that come while we take locks are left for the next round.
            self.must_verify |= InvalidatedTables::take()
                .is_some_and(|changed| changed.any(|table| self.generations.serves(table)));
            let snapshot = pg::Snapshot::executing();
            self.latest = snapshot.to_pg_snapshot();
            self.read_wal();
            self.is_current = self.refresh_generations(&snapshot, edits_ended);
            self.advance_recovery_check();
            jobs.into_iter().for_each(|job| job(self));
        });
    }

    /// Brings `generations` up to the latest snapshot, and returns false if a lock is in the way of
    /// that. `edits_ended` was read before the snapshot was taken.
    fn refresh_generations(&mut self, snapshot: &pg::Snapshot, edits_ended: u64) -> bool {
        // The catalogue must be read again if a change to it has reached its commit since the last
        // read, or if a builder has ended. Identities must be checked after any invalidation.
        let must_read = self.edits_read != Some(self.relay.shared.edits_begun())
            || self.generations.awaits_catalogue(&self.latest);
        let is_current = !must_read && !self.must_verify;
        if (is_current && !self.wants_catalogue) || !pg::try_lock_system_catalogues() {
            return is_current;
        }
        if (must_read || self.wants_catalogue) && IndexesTable::try_lock() {
            let WalReplayState { feed_id, capturing, lost, .. } = &mut self.log.wal_state;
            let has_every_change = |it: &IndexDescriptor| {
                it.feed_id == *feed_id && capturing.contains_key(&it.generation)
            };
            self.generations.follow(
                catalogue::read(snapshot),
                &self.latest,
                *feed_id,
                has_every_change,
                lost,
            );
            self.edits_read = Some(edits_ended);
        } else if must_read {
            return false;
        }
        self.generations.verify(snapshot);
        self.wants_catalogue = false;
        self.must_verify = false;
        self.drop_unwanted_generations();
        true
    }

    fn advance_recovery_check(&mut self) {
        let Some(check) = self.recovery_check.as_mut().filter(|_| self.is_current) else { return };
        if !check.has_begun() {
            check.begin(self.generations.served(), &self.relay.runtime);
        } else if let Some(failures) = check.failures(&self.log.slot) {
            failures.into_iter().for_each(|generation| self.mark_stale(generation));
            self.recovery_check.take().into_iter().for_each(RecoveryCheck::finish);
        }
    }

    /// Generations that were dropped or have become stale stop capturing, for good.
    fn drop_unwanted_generations(&mut self) {
        let capturing = self.log.wal_state.capturing.keys().copied();
        let unwanted: Vec<_> = capturing.filter(|&it| !self.generations.wants(it)).collect();
        self.drop_generations(&unwanted);
    }

    fn read_wal(&mut self) -> bool {
        self.log.read(|record, xid| {
            self.commit_order.push(record.position, xid);
            if let Some(writer) = self.relay.committing.lock().remove(&xid) {
                writer.disarm_abort();
            }
        })
    }

    fn maintain(&mut self) {
        // These have ended, and the WAL has shown no commit. Dropping them tells the shards.
        self.relay.committing.lock().retain(|&xid, _| !self.latest.includes(xid));
        self.log.wal_state.record_visible(&self.latest);
        self.log.unfinished().forget_before(self.latest.xmin);
        spool::sweep(|xid| self.latest.includes(xid));
        if self.relay.link.get().is_some_and(Link::is_out_of_generations) {
            pgrx::error!("the Snapdex relay starts again, because it has used up its generations");
        }
        self.has_lock_reserve = self.has_lock_reserve || pg::try_reserve_locks();
        self.request_catalogue_read();
        self.holds.sweep();
        self.hold_vacuum();
        self.advance_horizon();
    }
}
