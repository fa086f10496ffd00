//! What each database's indexes are called, now and at every snapshot that may still be searched.
//!
//! A name, an alias or a pattern must mean the same indexes for as long as a pin or a token is open. So
//! each change is recorded with what it replaced, and a snapshot undoes those that it does not see.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use snapdex_relay::definition::{IndexName, Naming};
use snapdex_schema::{ErrorKind, Result};

use super::catalogues::CatalogueCopy;
use crate::catalogue::CatalogueRow;
use crate::pg::{DatabaseId, Snapshot, TableId, shared_memory, worker};
use crate::xid::{PgSnapshot, Xid};

pub type Listings = BTreeMap<DatabaseId, DatabaseListing>;

#[derive(Clone, Default)]
pub struct DatabaseListing {
    pub name: String,
    /// While its catalogue is unread, `indexes` are those that it had before, if any.
    pub is_read: bool,
    pub indexes: BTreeMap<TableId, Arc<ListedIndex>>,
}

#[derive(PartialEq)]
pub struct ListedIndex {
    pub name: IndexName,
    pub aliases: Vec<String>,
    pub has_row_security: bool,
    pub is_unbuilt: bool,
    /// Whether it has yet to be built under an `index_name` that it had in another database.
    pub has_borrowed_name: bool,
}

/// When a listing changed.
#[derive(Clone, Copy)]
pub enum Moment {
    Commit(Xid),
    /// No transaction is announced for a change to a database itself.
    Noticed(Instant),
}

#[derive(Default)]
pub struct ListingHistory {
    present: Listings,
    /// In the order of the changes.
    undo_log: Vec<(Moment, DatabaseId, Undo)>,
}

/// The changes from before this relay, which its history lacks. No snapshot is older than the shared
/// memory, so that is enough to bound them.
pub struct EarlierChanges {
    at_start: PgSnapshot,
    highest: Xid,
    /// Those that were still at their commits.
    committing: Vec<Xid>,
}

/// What a change to a database's listing has replaced.
struct Undo {
    /// There is none if the database was not listed.
    name: Option<String>,
    is_read: bool,
    /// Only those that have changed.
    indexes: Vec<(TableId, Option<Arc<ListedIndex>>)>,
}

impl ListingHistory {
    pub fn present(&self) -> &Listings {
        &self.present
    }

    /// Takes in a database's copy, which is `None` if it has been dropped. There is no `moment` if
    /// nothing has changed, and the copy has only been read.
    pub fn follow(&mut self, id: DatabaseId, copy: Option<&CatalogueCopy>, moment: Option<Moment>) {
        let former = self.present.remove(&id);
        let name = former.as_ref().map(|it| it.name.clone());
        let former = former.unwrap_or_default();
        let listing = copy.map(|copy| DatabaseListing::of(copy, &former));
        let none = BTreeMap::new();
        let indexes = listing.as_ref().map_or(&none, |it| &it.indexes);
        let changed = former.indexes.iter().filter(|&(table, it)| indexes.get(table) != Some(it));
        let changed = changed.map(|(&table, it)| (table, Some(it.clone())));
        let added = indexes.keys().filter(|table| !former.indexes.contains_key(table));
        let indexes = Vec::from_iter(changed.chain(added.map(|&table| (table, None))));
        let is_same = indexes.is_empty()
            && listing.as_ref().map(|it| (&it.name, it.is_read))
                == name.as_ref().map(|name| (name, former.is_read));
        if let Some(moment) = moment.filter(|_| !is_same) {
            self.undo_log.push((moment, id, Undo { name, is_read: former.is_read, indexes }));
        }
        self.present.extend(listing.map(|it| (id, it)));
    }

    /// The listings at a snapshot whose pin or token was `opened` then.
    pub fn at(&self, snapshot: &PgSnapshot, opened: Instant) -> Cow<'_, Listings> {
        let mut listings = Cow::Borrowed(&self.present);
        for (moment, id, undo) in self.undo_log.iter().rev() {
            let listing = match (*moment, &undo.name) {
                (Moment::Commit(xid), _) if snapshot.includes(xid) => continue,
                (Moment::Noticed(instant), _) if instant < opened => continue,
                (Moment::Commit(_), _) => listings.to_mut().get_mut(id),
                (Moment::Noticed(_), Some(name)) => {
                    let listing = listings.to_mut().entry(*id).or_default();
                    listing.name.clone_from(name);
                    Some(listing)
                }
                (Moment::Noticed(_), None) => {
                    listings.to_mut().remove(id);
                    None
                }
            };
            let Some(listing) = listing else { continue };
            listing.is_read = undo.is_read;
            for (table, index) in &undo.indexes {
                listing.indexes.remove(table);
                listing.indexes.extend(index.clone().map(|it| (*table, it)));
            }
        }
        listings
    }

    pub fn has_changes(&self) -> bool {
        !self.undo_log.is_empty()
    }

    /// Forgets the changes that every snapshot sees, if none has an earlier `xmin` or was `opened` earlier.
    pub fn forget_before(&mut self, xmin: Xid, opened: Instant) {
        self.undo_log.retain(|(moment, ..)| match *moment {
            Moment::Commit(xid) => xid >= xmin,
            Moment::Noticed(instant) => instant >= opened,
        });
    }
}

impl EarlierChanges {
    /// Call it once the relay reads the WAL.
    pub fn find() -> EarlierChanges {
        let highest = shared_memory::get().map(|it| it.highest_editor()).unwrap_or_default();
        // A transaction leaves this list only once it is visible, so the list is read first.
        let committing = shared_memory::catalogue_editors();
        let at_start = worker::in_transaction(|| Snapshot::executing().to_pg_snapshot());
        EarlierChanges { at_start, highest, committing }
    }

    /// Fails unless the snapshot includes all of them that `latest` does, so that its names can be told.
    pub fn expect_seen(&self, snapshot: &PgSnapshot, latest: &PgSnapshot) -> Result<()> {
        let later = (snapshot.xmax.0..=self.highest.0).map(Xid);
        let is_missed = |xid: Xid| {
            (xid <= self.highest && self.at_start.includes(xid))
                || (self.committing.contains(&xid) && latest.includes(xid))
        };
        if snapshot.running.iter().copied().chain(later).any(is_missed) {
            return Err(ErrorKind::SnapshotClosed.because(
                "this snapshot is too old for a token: it is from before the Snapdex relay started, \
                 and an index has changed since; begin the transaction again",
            ));
        }
        Ok(())
    }
}

impl DatabaseListing {
    fn of(copy: &CatalogueCopy, former: &DatabaseListing) -> DatabaseListing {
        let name = copy.database.name.clone();
        let listed = |row: &CatalogueRow| (row.table, Arc::new(ListedIndex::of(row, &name)));
        let indexes = match &copy.rows {
            Some(rows) => rows.values().map(listed).collect(),
            None => former.indexes.clone(),
        };
        DatabaseListing { name, is_read: copy.rows.is_some(), indexes }
    }
}

impl ListedIndex {
    fn of(row: &CatalogueRow, database: &str) -> ListedIndex {
        let definition = &row.definition;
        let is_unbuilt = row.generation.is_none();
        ListedIndex {
            name: definition.name.clone(),
            aliases: definition.aliases.clone(),
            has_row_security: definition.has_row_security,
            is_unbuilt,
            has_borrowed_name: is_unbuilt
                && definition.name.naming == Naming::Setting
                && row.built_in.as_deref() != Some(database),
        }
    }
}
