//! The relay's first thread, which alone may call PostgreSQL, and so owns all that depends on it.
//!
//! It serves whoever is waiting in rounds:
//!
//! ```text
//!   take the jobs ─► take a snapshot, the *present* ─► read the WAL ─► the catalogue ─► the jobs
//! ```
//!
//! A writer's commit is on disk before any snapshot includes it. So after the third step the feed
//! has every commit that the present includes, and all that any job's own snapshot does.
//!
//! Every search and every commit depends on this thread, so it never queues for a lock. If it cannot
//! read the catalogue at once, it goes on with what it read last. Only if that is known to be out of
//! date do searches wait, and commits go on even then.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use snapdex_link::Link;
use snapdex_mvcc::{Generation, Snapshot};
use snapdex_protocol::status::OpenSnapshot;
use snapdex_protocol::to_database::SearchSnapshot;
use snapdex_schema::{ErrorKind, Result};

use super::Relay;
use super::backends::Backends;
use super::chronicle::Standing;
use super::generations::Generations;
use super::history::History;
use super::holds::{Hold, Holder, Holds};
use super::log::Log;
use crate::catalogue::Descriptor;
use crate::note::Note;
use crate::pg::{self, Backend, IndexesTable, Invalidated, transaction, wal, worker};
use crate::xid::{PgSnapshot, Xid};
use crate::{catalogue, spool};

/// With no job to do, the WAL is read this often while it grows, and otherwise that often.
const BUSY_PAUSE: Duration = Duration::from_millis(5);
const IDLE_PAUSE: Duration = Duration::from_millis(50);
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);

/// Something to do in the next round. Each has a caller that waits, which bounds their number.
pub type Job = Box<dyn FnOnce(&mut Clerk) + Send>;

pub struct Clerk {
    pub relay: Arc<Relay>,
    pub log: Log,
    pub history: History,
    pub generations: Generations,
    pub holds: Holds,
    pub backends: Backends,
    /// The oldest that held back the last horizon.
    pub held_by: Option<OpenSnapshot>,
    pub present: PgSnapshot,
    /// How many edits had ended before the snapshot with which the catalogue was last read.
    edits_read: Option<u64>,
    /// Whether to read the catalogue although no edit has been announced.
    wants_catalogue: bool,
    /// Whether some indexed table may have changed since its identity was last checked.
    must_verify: bool,
    /// Whether `generations` is true of the present. No search is granted otherwise.
    pub is_current: bool,
}

impl Clerk {
    /// Reads the catalogue, and starts the link if this server may have one.
    pub fn new(relay: Arc<Relay>, log: Log) -> Clerk {
        let history = History::new(
            log.chronicle.incarnation_start,
            log.chronicle.highest,
            transaction::has_committed,
        );
        let (generations, holds, backends, held_by, present) = Default::default();
        let mut clerk = Clerk {
            relay,
            log,
            history,
            generations,
            holds,
            backends,
            held_by,
            present,
            edits_read: None,
            wants_catalogue: false,
            must_verify: false,
            is_current: false,
        };
        clerk.round([]);
        // A link removes from the cluster whatever it is not told of.
        while !clerk.is_current {
            std::thread::sleep(IDLE_PAUSE);
            worker::attend_to_signals();
            clerk.round([]);
        }
        clerk.history.forget(Xid(0), &clerk.present);
        if clerk.log.chronicle.standing == Standing::Adopted {
            clerk.start_link();
        }
        clerk
    }

    pub fn run(mut self, jobs: &Receiver<Job>) -> ! {
        let mut pause = IDLE_PAUSE;
        let mut next_signals = Instant::now();
        let mut next_upkeep = Instant::now();
        loop {
            match jobs.recv_timeout(pause) {
                Ok(first) => {
                    self.round([first].into_iter().chain(jobs.try_iter()).collect::<Vec<_>>())
                }
                Err(_) => pause = if self.read_wal() { BUSY_PAUSE } else { IDLE_PAUSE },
            }
            let now = Instant::now();
            if now >= next_signals {
                worker::attend_to_signals();
                next_signals = now + BUSY_PAUSE;
            }
            if now >= next_upkeep {
                self.round([Box::new(Clerk::upkeep) as Job]);
                next_upkeep = now + UPKEEP_INTERVAL;
            }
        }
    }

    /// Durably logs a note, and applies it.
    pub fn note(&mut self, note: &Note) {
        wal::flush(wal::write(note));
        self.read_wal();
    }

    /// The place in the feed of a snapshot that was taken before this round.
    pub fn place(&self, seen: &PgSnapshot) -> Result<Snapshot> {
        self.history.place(seen, &self.present)
    }

    /// The same for a backend's snapshot, which is registered if it is that transaction's only one.
    pub fn place_for(&mut self, seen: &PgSnapshot, only_of: Option<Backend>) -> Result<Snapshot> {
        let placed = self.backends.place(seen).map_or_else(|| self.place(seen), Ok)?;
        only_of.inspect(|&backend| self.backends.register(backend, seen, &placed));
        Ok(placed)
    }

    /// Leave to search at the present.
    pub fn fresh(&self) -> Result<SearchSnapshot> {
        let snapshot = self.place(&self.present)?;
        let indexes = Arc::new(self.generations.entries(&self.present).collect());
        Ok(SearchSnapshot { snapshot, indexes, pinned_index: None })
    }

    /// Leave to search at a token's snapshot.
    pub fn resolve(&self, token: &str, keep_alive: Duration) -> Result<SearchSnapshot> {
        let Hold { seen, placed, holder, .. } = self.holds.find(token, keep_alive)?;
        let committed = self.generations.entries(seen);
        let (indexes, pinned_index) = match holder {
            Holder::Pin { index, .. } => (committed.collect(), Some(index.clone())),
            Holder::Importer { .. } => (committed.collect(), None),
            Holder::Transaction { own_indexes, own_drops, .. } => {
                let kept = committed.filter(|index| !own_drops.contains(&index.generation));
                (own_indexes.iter().cloned().chain(kept).collect(), None)
            }
        };
        Ok(SearchSnapshot { snapshot: placed.clone(), indexes: Arc::new(indexes), pinned_index })
    }

    /// Has the next round read the catalogue. A dump's rows come into it by `COPY`, unannounced.
    pub fn doubt_catalogue(&mut self) {
        self.wants_catalogue = true;
    }

    /// Keeps `VACUUM` away from what the pins can see. Call it before telling anybody of a new
    /// one.
    pub fn hold_vacuum(&self) {
        self.log.slot.hold(self.holds.xmin());
    }

    /// The link, for a build. The first takes the cluster over.
    pub fn adopt(&mut self, is_superuser: bool) -> Result<Link> {
        match self.log.chronicle.standing {
            Standing::Doubtful if !is_superuser => {
                return Err(ErrorKind::Unavailable.because(
                    "this database was restored or promoted, or lost its replication slot; a \
                     superuser must build the first index, which takes the search cluster over",
                ));
            }
            Standing::New | Standing::Doubtful => self.note(&Note::Adopted),
            Standing::Adopted => {}
        }
        Ok(self.start_link())
    }

    /// Stops capturing for generations, and removes them from the cluster.
    pub fn drop_generations(&mut self, unwanted: &[Generation]) {
        if unwanted.is_empty() {
            return;
        }
        // This is in the WAL before any commit that these generations miss.
        self.note(&Note::CaptureStopped(unwanted.to_vec()));
        if let Some(link) = self.relay.link.get() {
            unwanted.iter().for_each(|&generation| link.drop_generation(generation));
        }
        self.relay.shared.captures_changed();
    }

    fn start_link(&self) -> Link {
        let start = || {
            let (relay, _within) = (self.relay.clone(), self.relay.runtime.enter());
            let indexes =
                self.generations.served().iter().map(|it| (it.generation, it.definition.clone()));
            Link::start(
                relay.incarnation_start.incarnation,
                relay.clone(),
                relay.network.clone(),
                indexes,
            )
        };
        self.relay.link.get_or_init(start).clone()
    }

    fn round(&mut self, jobs: impl IntoIterator<Item = Job>) {
        let edits_ended = self.relay.shared.edits_ended();
        worker::in_transaction(|| {
            // These came when the transaction began or earlier, so the snapshot sees their causes.
            // Any that come while we take locks are left for the next round.
            self.must_verify |= Invalidated::take()
                .is_some_and(|changed| changed.any(|table| self.generations.serves(table)));
            let snapshot = pg::Snapshot::executing();
            self.present = snapshot.seen();
            self.read_wal();
            self.is_current = self.refresh_generations(&snapshot, edits_ended);
            jobs.into_iter().for_each(|job| job(self));
        });
    }

    /// Brings `generations` up to the present, and returns false if a lock is in the way of that.
    /// `edits_ended` was read before the snapshot was taken.
    fn refresh_generations(&mut self, snapshot: &pg::Snapshot, edits_ended: u64) -> bool {
        let must_read = self.edits_read != Some(self.relay.shared.edits_begun())
            || self.generations.awaits_catalogue(&self.present);
        let is_current = !must_read && !self.must_verify;
        if (is_current && !self.wants_catalogue) || !pg::try_lock_system_catalogues() {
            return is_current;
        }
        if (must_read || self.wants_catalogue) && IndexesTable::try_lock() {
            let chronicle = &self.log.chronicle;
            let is_unbroken = |it: &Descriptor| {
                it.origin == chronicle.origin && chronicle.capturing.contains_key(&it.generation)
            };
            self.generations.follow(catalogue::read(snapshot), &self.present, is_unbroken);
            self.edits_read = Some(edits_ended);
        } else if must_read {
            return false;
        }
        self.generations.verify(snapshot);
        self.wants_catalogue = false;
        self.must_verify = false;

        let capturing = self.log.chronicle.capturing.keys().copied();
        let unwanted: Vec<_> = capturing.filter(|&it| !self.generations.wants(it)).collect();
        self.drop_generations(&unwanted);
        true
    }

    fn read_wal(&mut self) -> bool {
        self.log.read(|record, xid| {
            self.history.push(record.position, xid);
            if let Some(writer) = self.relay.committing.lock().remove(&xid) {
                writer.disarm_abort();
            }
        })
    }

    fn upkeep(&mut self) {
        // These have ended, and the WAL has shown no commit. Dropping them tells the shards.
        self.relay.committing.lock().retain(|&xid, _| !self.present.includes(xid));
        spool::sweep(|xid| self.present.includes(xid));
        self.doubt_catalogue();
        self.holds.sweep();
        self.hold_vacuum();
        self.advance_horizon();
        self.log.keep_short(&self.relay.runtime);
    }
}
