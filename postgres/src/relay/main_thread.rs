//! The relay's main thread. Only it may call PostgreSQL, so it owns all state that depends on
//! PostgreSQL.
//!
//! It runs the queued jobs in rounds:
//!
//! ```text
//!   take the jobs ─► take the latest snapshot ─► read the WAL ─► the catalogues ─► the jobs
//! ```
//!
//! A writer's commit is on disk before any snapshot includes it. So after the third step the feed
//! has every commit that the latest snapshot includes, and all that any job's own snapshot does.
//!
//! Every search and every commit depends on this thread, so it never queues for a lock. Until a
//! database's catalogue has been read, searches of it wait, and its commits go on with the captures
//! that the WAL lists.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use snapdex_link::Link;
use snapdex_mvcc::{Generation, Incarnation, Snapshot};
use snapdex_protocol::record::Epoch;
use snapdex_protocol::status::OpenSnapshot;
use snapdex_relay::backend_snapshots::BackendSnapshots;
use snapdex_relay::commit_order::CommitOrder;
use snapdex_relay::held_snapshots::{HeldSnapshots, ORPHANED_PIN_TIMEOUT};
use snapdex_relay::standbys::Standbys;
use snapdex_schema::Result;

use super::Relay;
use super::catalogues::Catalogues;
use super::epoch::EpochKeeper;
use super::feed_log::DurableFeedLog;
use super::generations::GenerationRegistry;
use super::index_names::IndexNames;
use super::key_tables::KeyTables;
use super::memory::MemoryWatchdog;
use super::rebuild_turns::RebuildTurns;
use super::recovery_check::RecoveryCheck;
use super::search_snapshots::SeenIndexes;
use super::unmarked_indexes::UnmarkedIndexes;
use super::wal_state::ClusterOwnership;
use crate::epoch_obstacle::EpochObstacle;
use crate::pg::{
    self, BackendTransaction, Database, DatabaseId, ServerTable, transaction, wal, worker,
};
use crate::spool;
use crate::wal_record::WalRecord;
use crate::xid::{PgSnapshot, Xid};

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
    pub catalogues: Catalogues,
    pub key_tables: KeyTables,
    pub unmarked_indexes: UnmarkedIndexes,
    /// The generations that have captured, and that the link has not been told to drop.
    linked: BTreeSet<Generation>,
    /// Whether `pg_database` may have changed since it was last read.
    must_list_databases: bool,
    /// Whether it holds the entries of the lock table that the next relay will need.
    has_lock_reserve: bool,
    /// The epoch under which this incarnation began.
    epoch: Option<Epoch>,
    /// No search is allowed while there is one.
    recovery_check: Option<RecoveryCheck>,
    pub rebuilds: RebuildTurns,
}

impl MainThread {
    /// Takes over the captures that the WAL lists, and starts the link if this server holds an `epoch`.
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
        // Those have no generations to inherit, and a later database may have the OID of one.
        log.announcements.take_dropped_databases();
        let generations =
            GenerationRegistry::inherit(&log.wal_state.capturing, &log.wal_state.lost, &latest);
        let mut main_thread = MainThread {
            linked: log.wal_state.capturing.keys().copied().collect(),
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
            catalogues: Catalogues::new(),
            key_tables: KeyTables::default(),
            unmarked_indexes: UnmarkedIndexes::default(),
            must_list_databases: true,
            has_lock_reserve: false,
            rebuilds: RebuildTurns::default(),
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
                if self.run_catalogue_readers() {
                    pause = BUSY_POLL_INTERVAL;
                }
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
        self.linked.extend(self.log.wal_state.capturing.keys());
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

    /// Why no snapshot may be searched just now, if so: in a backend's database, or by the nodes.
    pub fn search_obstacle(&self, database: Option<DatabaseId>) -> Option<&'static str> {
        let is_unread = match database {
            Some(database) => !self.catalogues.is_read(database),
            None => {
                self.catalogues.default_database.is_some_and(|it| self.catalogues.is_due(it))
                    || self.awaits_readers()
            }
        };
        if is_unread {
            Some(
                "an indexed table may have changed, and a lock on snapdex.indexes or a system \
                 catalogue, a full lock table or the lack of a free worker keeps the Snapdex relay \
                 from checking it; see pg_locks and max_worker_processes",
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

    /// Whether a database that is known to have indexes is about to be read. If none has a generation,
    /// as after a promotion, any may have stale indexes.
    pub fn awaits_readers(&self) -> bool {
        let wal_state = &self.log.wal_state;
        self.catalogues.awaited().any(|database| {
            wal_state.capturing.is_empty()
                || wal_state.has_generations(database)
                || self.catalogues.default_database == Some(database)
        })
    }

    /// The databases whose backends may search.
    pub fn searched_databases(&self) -> BTreeSet<DatabaseId> {
        let indexed = self.log.wal_state.indexed_databases();
        indexed.chain(self.catalogues.default_database).collect()
    }

    pub fn has_read_searched_databases(&self) -> bool {
        self.log.wal_state.indexed_databases().all(|it| self.catalogues.is_read(it))
            && self.catalogues.default_database.is_none_or(|it| !self.catalogues.is_due(it))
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
        self.linked.retain(|generation| !unwanted.contains(generation));
        self.relay.shared.captures_changed();
    }

    /// Makes the index stale that `generation` serves, and then lets commits go on without it.
    pub fn mark_stale(&mut self, generation: Generation) {
        if self.generations.mark_stale(generation, &self.latest) {
            self.write_record(&WalRecord::Lost(generation));
            self.drop_generations(&[generation]);
            let database = self.log.wal_state.lost.get(&generation).map(|it| it.database);
            if let Some(database) = database.filter(|&it| self.catalogues.is_read(it)) {
                self.follow_catalogue(database);
            }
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
        let handover = self.catalogues.handover.due();
        worker::in_transaction(|| {
            // This was heard when the transaction began or earlier, so the snapshot sees its cause.
            self.must_list_databases |= pg::have_databases_changed();
            let snapshot = pg::Snapshot::executing();
            self.latest = snapshot.to_pg_snapshot();
            self.read_wal();
            self.refresh_databases(&snapshot);
            self.refresh_generations();
            handover.inspect(|&it| {
                self.catalogues.hand_over(it, &self.latest, &self.log.announcements)
            });
            self.advance_recovery_check();
            jobs.into_iter().for_each(|job| job(self));
        });
    }

    fn refresh_databases(&mut self, snapshot: &pg::Snapshot) {
        for database in self.log.announcements.take_dropped_databases() {
            // The WAL's state has forgotten these by itself, but the link has not.
            self.drop_generations(&self.generations.of_database(database));
            self.catalogues.forget(database);
            self.follow_catalogue(database);
            // It may only have moved to another tablespace.
            self.must_list_databases = true;
        }
        if self.must_list_databases
            && let Some(databases) = Database::try_list(snapshot)
        {
            self.catalogues.list(databases, self.log.wal_state.indexed_databases().collect());
            self.must_list_databases = false;
        }
    }

    /// Brings `generations` up to the latest snapshot, in the databases that have been read.
    pub fn refresh_generations(&mut self) {
        self.catalogues.follow(&mut self.log.announcements, &self.latest);
        let mut changed = self.catalogues.take_changed();
        let with_ended_builders = self.generations.with_ended_builders(&self.latest);
        changed.extend(with_ended_builders.filter(|&it| self.catalogues.is_read(it)));
        if !changed.is_empty() {
            self.generations.names = IndexNames::of(self.catalogues.listings.present());
            changed.into_iter().for_each(|database| self.follow_catalogue(database));
            self.drop_unwanted_generations();
        }
    }

    /// A database that is yet to be read keeps its generations, and one that is gone loses them.
    fn follow_catalogue(&mut self, database: DatabaseId) {
        let copy = self.catalogues.get(database);
        if copy.is_none_or(|copy| copy.rows.is_some()) {
            self.generations.follow(database, copy, &self.latest, &mut self.log.wal_state);
        }
        // A restore has got further, so its next attempt need not wait for the failures so far.
        if let Some((copy, link)) = copy.zip(self.relay.link.get()) {
            let unbuilt = copy.rows.iter().flatten().filter(|(_, row)| row.generation.is_none());
            let names = self.generations.names.by_table();
            let names =
                unbuilt.filter_map(|(&table, _)| names.get(&ServerTable { database, table }));
            names.for_each(|name| link.reset_rebuild_delay(name));
        }
    }

    /// Returns whether one is running.
    fn run_catalogue_readers(&mut self) -> bool {
        self.catalogues.run_readers(|database| self.log.wal_state.has_generations(database))
    }

    fn advance_recovery_check(&mut self) {
        let is_ready = self.recovery_check.is_some() && self.has_read_searched_databases();
        let Some(check) = self.recovery_check.as_mut().filter(|_| is_ready) else { return };
        if !check.has_begun() {
            let with_database = |(id, index)| Some((&self.catalogues.get(id)?.database, index));
            check.begin(self.generations.served().filter_map(with_database), &self.relay.runtime);
        } else if let Some(failures) = check.failures(&self.log.slot) {
            failures.into_iter().for_each(|generation| self.mark_stale(generation));
            self.recovery_check.take().into_iter().for_each(RecoveryCheck::finish);
        }
    }

    /// Generations that were dropped or have become stale stop capturing, for good.
    fn drop_unwanted_generations(&mut self) {
        let capturing = self.log.wal_state.capturing.keys().copied();
        let wanted: BTreeSet<_> = self.generations.wanted().map(|(_, it)| it).collect();
        let unwanted: Vec<_> = capturing.filter(|it| !wanted.contains(it)).collect();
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
        self.unmarked_indexes.run_marker(self.relay.shared, |it| self.catalogues.get(it).is_some());
        for (_, served) in self.generations.served() {
            let index = self.relay.link.get().and_then(|link| link.index(served.generation));
            index.inspect(|it| it.raise_replicas(served.definition.replicas));
        }
        // These have ended, and the WAL has shown no commit. Dropping them tells the shards.
        self.relay.committing.lock().retain(|&xid, _| !self.latest.includes(xid));
        self.log.wal_state.record_visible(&self.latest);
        self.log.unfinished().forget_before(self.latest.xmin);
        spool::sweep(|xid| self.latest.includes(xid));
        if self.relay.link.get().is_some_and(Link::is_out_of_generations) {
            pgrx::error!("the Snapdex relay starts again, because it has used up its generations");
        }
        // The WAL's state forgets a dropped database's generations by itself, at any read.
        let capturing = &self.log.wal_state.capturing;
        let forgotten = self.linked.iter().filter(|it| !capturing.contains_key(it));
        self.drop_generations(&Vec::from_iter(forgotten.copied()));
        self.has_lock_reserve = self.has_lock_reserve || pg::try_reserve_locks();
        self.holds.release_orphaned_pins(ORPHANED_PIN_TIMEOUT, |_, hold| {
            SeenIndexes::at(&hold.pg_snapshot, hold.since, &self.generations, &self.catalogues)
                .entries()
        });
        self.holds.sweep();
        self.forget_former_names();
        self.hold_vacuum();
        self.advance_horizon();
    }
}
