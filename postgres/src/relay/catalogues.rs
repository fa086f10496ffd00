//! The relay's copy of each database's catalogue, as of the main thread's latest snapshot.
//!
//! A connection would keep its database from being dropped or copied, so the relay has none.
//!
//! ```text
//!   unread ── a worker reads all rows at some snapshot ──► read ◄─┐
//!      ▲                                                    │ └───┘ a commit announces some rows
//!      └──────────── a commit announces an unknown change ──┘
//! ```
//!
//! An announcement is in the WAL before its commit, which is on disk before any snapshot includes it.
//! So a copy that has been read never lags. None of this is durable, and each relay reads every
//! database again, since one may have changed while the library was not loaded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::catalogue_handover::{CatalogueHandover, QuietCount};
use super::listings::{EarlierChanges, ListingHistory, Moment};
use crate::catalogue::{CatalogueChange, CatalogueRow};
use crate::pg::database_worker::{DatabaseWorker, WorkerKind};
use crate::pg::wal::DecodedRecord;
use crate::pg::{Database, DatabaseId, ServerTable, TableId, transaction};
use crate::wal_record::WalRecord;
use crate::xid::{PgSnapshot, Xid};
use crate::{index_name, settings};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const READER_TIMEOUT: Duration = Duration::from_secs(30);

pub type CatalogueRows = BTreeMap<TableId, CatalogueRow>;

/// What the WAL has said about catalogues, and the copies do not have yet.
#[derive(Default)]
pub struct Announcements {
    uncommitted: BTreeMap<Xid, (DatabaseId, CatalogueChange)>,
    /// In the order of their commits.
    committed: Vec<(Xid, (DatabaseId, CatalogueChange))>,
    dropped_databases: Vec<DatabaseId>,
}

pub struct Catalogues {
    copies: BTreeMap<DatabaseId, CatalogueCopy>,
    pub listings: ListingHistory,
    pub earlier_changes: EarlierChanges,
    /// The databases whose copies have changed or gone since [`Catalogues::take_changed`].
    changed: BTreeSet<DatabaseId>,
    /// The databases that have been read, and whose `snapdex.keys` has yet to be looked at.
    pub newly_read: BTreeSet<DatabaseId>,
    /// The databases that are to be read.
    unread: BTreeMap<DatabaseId, UnreadDatabase>,
    /// Transactions that may have announced a change before this relay began to read the WAL. A
    /// reader cannot tell which database one is in, so it can be listed with several.
    unheard: BTreeSet<(Xid, DatabaseId)>,
    /// No transaction from this one on can have done that.
    first_heard: Xid,
    /// The one that `snapdex.database` names.
    pub default_database: Option<DatabaseId>,
    reader: Option<(DatabaseWorker, Instant)>,
    pub handover: CatalogueHandover,
}

pub struct CatalogueCopy {
    pub database: Database,
    /// There are none until it has been read.
    pub rows: Option<CatalogueRows>,
}

struct UnreadDatabase {
    /// The changes that have become visible meanwhile. A reader's snapshot may lack some.
    changes: Vec<(Xid, CatalogueChange)>,
    failures: u32,
    due: Instant,
}

impl Announcements {
    pub fn observe(&mut self, record: &DecodedRecord) {
        match record {
            DecodedRecord::Snapdex(WalRecord::CatalogueChanged(xid, database, change)) => {
                self.uncommitted.insert(*xid, (*database, CatalogueChange::decode(change)));
            }
            DecodedRecord::Committed(xid, _) => {
                self.committed.extend(self.uncommitted.remove_entry(xid))
            }
            DecodedRecord::DatabaseDropped(dropped) => {
                self.committed.retain(|(_, (database, _))| database != dropped);
                self.dropped_databases.push(*dropped);
            }
            // Ids can be used again after a crash.
            DecodedRecord::Started(_) => *self = Announcements::default(),
            _ => {}
        }
    }

    /// Whether the transaction will change a catalogue if it commits.
    pub fn has_announced(&self, xid: Xid) -> bool {
        self.uncommitted.contains_key(&xid)
    }

    /// The databases whose files have been removed since the last call.
    pub fn take_dropped_databases(&mut self) -> Vec<DatabaseId> {
        std::mem::take(&mut self.dropped_databases)
    }
}

impl Catalogues {
    /// Call it once the relay reads the WAL.
    pub fn new() -> Catalogues {
        Catalogues {
            copies: BTreeMap::new(),
            listings: ListingHistory::default(),
            earlier_changes: EarlierChanges::find(),
            changed: BTreeSet::new(),
            newly_read: BTreeSet::new(),
            unread: BTreeMap::new(),
            unheard: BTreeSet::new(),
            first_heard: transaction::next_xid(),
            default_database: None,
            reader: None,
            handover: CatalogueHandover::take_over(),
        }
    }

    pub fn get(&self, database: DatabaseId) -> Option<&CatalogueCopy> {
        self.copies.get(&database)
    }

    pub fn is_read(&self, database: DatabaseId) -> bool {
        self.get(database).is_some_and(|copy| copy.rows.is_some())
    }

    /// What a table's index is called over HTTP.
    pub fn index_name(&self, table: ServerTable) -> Option<String> {
        let copy = self.get(table.database)?;
        let name = &copy.rows.as_ref()?.get(&table.table)?.definition.name;
        Some(index_name::in_database(name, &copy.database.name))
    }

    /// A database other than `own` in which an index has this alias over HTTP.
    pub fn other_with_alias(&self, name: &str, own: DatabaseId) -> Option<DatabaseId> {
        let has_it = |copy: &&CatalogueCopy| {
            let mut aliases =
                copy.rows.iter().flatten().flat_map(|(_, row)| &row.definition.aliases);
            aliases.any(|alias| index_name::qualify(&copy.database.name, alias) == name)
        };
        self.copies.values().filter(has_it).map(|copy| copy.database.id).find(|&id| id != own)
    }

    /// Whether it is to be read.
    pub fn is_due(&self, database: DatabaseId) -> bool {
        self.unread.contains_key(&database)
    }

    /// The databases that are about to be read, as far as is known. No attempt has failed yet.
    pub fn awaited(&self) -> impl Iterator<Item = DatabaseId> {
        self.unread.iter().filter(|(_, unread)| unread.failures == 0).map(|(&id, _)| id)
    }

    pub fn take_changed(&mut self) -> BTreeSet<DatabaseId> {
        std::mem::take(&mut self.changed)
    }

    /// Takes in the rows of `pg_database`. One that allows no connections is read only if it is
    /// among the `indexed`, which have generations.
    pub fn list(&mut self, databases: Vec<Database>, indexed: BTreeSet<DatabaseId>) {
        let default_name = settings::database();
        self.default_database = databases.iter().find(|it| it.name == default_name).map(|it| it.id);
        let mut former = std::mem::take(&mut self.copies);
        for database in databases {
            let id = database.id;
            let copy = former.remove(&id);
            let has_changed = copy.as_ref().is_none_or(|copy| copy.database != database);
            let rows = copy.and_then(|copy| copy.rows);
            if rows.is_none() && (database.allows_connections || indexed.contains(&id)) {
                self.unread.entry(id).or_default();
            }
            self.copies.insert(id, CatalogueCopy { database, rows });
            if has_changed {
                self.note_change(id, Some(Moment::Noticed(Instant::now())));
            }
        }
        let gone = former.into_keys().chain(indexed).filter(|id| !self.copies.contains_key(id));
        Vec::from_iter(gone).into_iter().for_each(|id| self.forget(id));
    }

    /// Applies the announcements of the transactions that `latest` includes. The WAL must have been
    /// read since that was taken.
    pub fn follow(&mut self, announcements: &mut Announcements, latest: &PgSnapshot) {
        announcements.uncommitted.retain(|&xid, _| !latest.includes(xid));
        let visible = announcements.committed.extract_if(.., |(xid, _)| latest.includes(*xid));
        for (xid, (database, change)) in visible {
            self.unheard.retain(|(other, _)| *other != xid);
            self.apply(database, xid, change);
        }
        let ended: Vec<_> = self.unheard.extract_if(.., |&(xid, _)| latest.includes(xid)).collect();
        for (xid, database) in ended {
            self.apply(database, xid, CatalogueChange::Unknown);
        }
    }

    /// Takes in all the rows that a reader saw at `snapshot`, while `committing` were at their commits.
    pub fn complete(
        &mut self,
        database: DatabaseId,
        rows: CatalogueRows,
        snapshot: &PgSnapshot,
        committing: Vec<Xid>,
    ) {
        let Some(copy) = self.copies.get_mut(&database) else { return };
        let Some(unread) = self.unread.remove(&database) else { return };
        self.handover.inherited.remove(&database);
        copy.rows = Some(rows);
        self.newly_read.insert(database);
        // Of several changes, the reader shows only the outcome. A snapshot between them cannot be told
        // its indexes.
        let last_read = unread.changes.iter().rfind(|it| snapshot.includes(it.0));
        self.note_change(database, last_read.map(|it| Moment::Commit(it.0)));
        let is_unheard = |&xid: &Xid| xid < self.first_heard && !snapshot.includes(xid);
        self.unheard.extend(committing.into_iter().filter(is_unheard).map(|xid| (xid, database)));
        for (xid, change) in unread.changes.into_iter().filter(|it| !snapshot.includes(it.0)) {
            self.apply(database, xid, change);
        }
    }

    /// Starts a reader if one is due, and returns whether one is running. The databases that are
    /// `urgent` come first.
    pub fn run_readers(&mut self, is_urgent: impl Fn(DatabaseId) -> bool) -> bool {
        if let Some((reader, started)) = &mut self.reader {
            if reader.is_running() && started.elapsed() < READER_TIMEOUT {
                return true;
            }
            // A database that became unread after its reader had started has not failed.
            let unread = self.unread.get_mut(&reader.database);
            unread.into_iter().filter(|it| it.due <= *started).for_each(UnreadDatabase::fail);
            self.reader = None;
        }
        self.fall_back_on_inherited();
        let now = Instant::now();
        let due = self.unread.iter_mut().filter(|(_, unread)| unread.due <= now);
        let next = due.min_by_key(|&(&id, ref unread)| {
            (unread.failures, Some(id) != self.default_database, !is_urgent(id))
        });
        if let Some((&database, unread)) = next {
            match DatabaseWorker::start(WorkerKind::CatalogueReader, database, &[]) {
                Ok(reader) => self.reader = Some((reader, now)),
                Err(_) => unread.fail(),
            }
        }
        self.reader.is_some()
    }

    /// Uses the last relay's copies of the databases whose readers have failed.
    fn fall_back_on_inherited(&mut self) {
        let has_failed = |id: &_, _: &mut _| self.unread.get(id).is_some_and(|it| it.failures > 0);
        for (database, rows) in Vec::from_iter(self.handover.inherited.extract_if(.., has_failed)) {
            self.complete(database, rows, &self.handover.inherited_at.clone(), Vec::new());
        }
    }

    /// Saves the copies for the next relay, unless a prepared transaction may yet change one.
    pub fn hand_over(
        &mut self,
        count: QuietCount,
        latest: &PgSnapshot,
        announcements: &Announcements,
    ) {
        let Announcements { uncommitted, committed, .. } = announcements;
        if uncommitted.is_empty() && committed.is_empty() && self.unheard.is_empty() {
            let read = self.copies.iter().filter_map(|(&id, copy)| Some((id, copy.rows.as_ref()?)));
            self.handover.save(count, latest, read.collect());
        }
    }

    fn apply(&mut self, database: DatabaseId, xid: Xid, change: CatalogueChange) {
        // A new relay also reads announcements that the last one has applied.
        if !self.handover.inherited_at.includes(xid) {
            self.handover.inherited.remove(&database);
        }
        // The reader of a database that is yet to be listed will see the change.
        let Some(copy) = self.copies.get_mut(&database) else { return };
        match (&mut copy.rows, change) {
            (Some(known), CatalogueChange::Rows { tables, rows, outdated }) => {
                for row in known.values_mut() {
                    row.descriptor.take_if(|it| outdated.contains(&it.generation));
                }
                known.retain(|table, _| !tables.contains(table));
                known.extend(rows.into_iter().map(|row| (row.table, row)));
            }
            (_, change) => {
                copy.rows = None;
                self.unread.entry(database).or_default().changes.push((xid, change));
            }
        }
        self.note_change(database, Some(Moment::Commit(xid)));
    }

    pub fn forget(&mut self, database: DatabaseId) {
        self.handover.inherited.remove(&database);
        self.copies.remove(&database);
        self.unread.remove(&database);
        self.note_change(database, Some(Moment::Noticed(Instant::now())));
    }

    fn note_change(&mut self, database: DatabaseId, moment: Option<Moment>) {
        self.changed.insert(database);
        self.handover.has_changes = true;
        self.listings.follow(database, self.copies.get(&database), moment);
    }
}

impl Default for UnreadDatabase {
    fn default() -> UnreadDatabase {
        UnreadDatabase { changes: Vec::new(), failures: 0, due: Instant::now() }
    }
}

impl UnreadDatabase {
    fn fail(&mut self) {
        let delay = FIRST_RETRY_DELAY.saturating_mul(2_u32.saturating_pow(self.failures));
        self.due = Instant::now() + delay.min(MAX_RETRY_DELAY);
        self.failures = self.failures.saturating_add(1);
    }
}
