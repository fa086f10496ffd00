//! The snapshots that the nodes are given, each with the indexes that it sees.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use snapdex_mvcc::{Generation, Position, Snapshot};
use snapdex_protocol::to_database::{IndexCatalogueEntry, NO_GENERATION, SearchSnapshot};
use snapdex_relay::held_snapshots::{HeldSnapshot, SnapshotOwner};
use snapdex_schema::{ErrorKind, Result, TextOrder};

use super::catalogues::Catalogues;
use super::generations::GenerationRegistry;
use super::index_names::IndexNames;
use super::listings::Listings;
use super::main_thread::MainThread;
use crate::index_name::qualify;
use crate::pg::{self, ServerTable};
use crate::xid::PgSnapshot;

/// The indexes as one snapshot knows them.
pub struct SeenIndexes<'a> {
    generations: &'a GenerationRegistry,
    catalogues: &'a Catalogues,
    pg_snapshot: &'a PgSnapshot,
    listings: Cow<'a, Listings>,
    /// There are none if they are today's.
    former_names: Option<IndexNames>,
}

impl MainThread {
    /// The latest snapshot, with the indexes that it sees.
    pub fn fresh(&self) -> Result<SearchSnapshot> {
        let seen =
            SeenIndexes::at(&self.latest, Instant::now(), &self.generations, &self.catalogues);
        Ok(self.with_indexes(self.to_feed_snapshot(&self.latest)?, &seen))
    }

    /// A token's snapshot, with the indexes that it sees.
    pub fn resolve(&self, token: &str, keep_alive: Duration) -> Result<SearchSnapshot> {
        let HeldSnapshot { pg_snapshot, feed_snapshot, holder, since } =
            self.holds.find(token, keep_alive)?;
        let seen = SeenIndexes::at(pg_snapshot, *since, &self.generations, &self.catalogues);
        let mut at = self.with_indexes(feed_snapshot.clone(), &seen);
        match holder {
            SnapshotOwner::Pin { index, .. } => at.pinned_index = Some(index.clone()),
            SnapshotOwner::Importer { .. } => {}
            SnapshotOwner::Transaction { own_indexes, own_drops, .. } => {
                let indexes = Arc::make_mut(&mut at.indexes);
                // The transaction's SQL goes by today's names, whatever its snapshot.
                indexes
                    .iter_mut()
                    .filter(|it| seen.has_changed_hands(&it.name))
                    .for_each(refuse_as_ambiguous);
                add_own_changes(indexes, own_indexes, own_drops);
                note_lost_names(&mut at, own_indexes);
            }
        }
        Ok(at)
    }

    /// Forgets the former names that no snapshot can ask for.
    pub fn forget_former_names(&mut self) {
        let listings = &mut self.catalogues.listings;
        if listings.has_changes() {
            // A transaction can take its token long after its snapshot.
            let processes = pg::processes(&listings.present().keys().copied().collect());
            let held = self.holds.iter().map(|hold| hold.pg_snapshot.xmin);
            let xmins = processes.iter().filter_map(|it| it.xmin).chain(held);
            let opened = self.holds.iter().map(|hold| hold.since).fold(Instant::now(), Ord::min);
            listings.forget_before(xmins.fold(self.latest.xmin, Ord::min), opened);
        }
    }

    fn with_indexes(&self, snapshot: Snapshot, seen: &SeenIndexes) -> SearchSnapshot {
        let mut unread = seen.listings.iter().filter(|(_, listing)| !listing.is_read);
        let unread = unread.find(|&(&id, _)| self.log.wal_state.has_generations(id));
        SearchSnapshot {
            unread_database: unread.map(|(_, listing)| listing.name.clone()),
            later_names: seen.later_names(),
            ..SearchSnapshot::new(snapshot, seen.entries().into())
        }
    }
}

/// Applies what a token's transaction has done, and not committed. An entry in `own` whose generation is
/// among the `drops` was not built by the transaction: it only says what has become of that generation.
fn add_own_changes(
    indexes: &mut Vec<IndexCatalogueEntry>,
    own: &[IndexCatalogueEntry],
    drops: &[Generation],
) {
    let (altered, built): (Vec<_>, Vec<_>) =
        own.iter().partition(|it| drops.contains(&it.generation));
    let is_built = |name: &str| built.iter().any(|it| it.name == name);
    indexes.retain_mut(|index| {
        if altered.iter().any(|it| it.name == index.name && it.generation != index.generation)
            && !index.is_stale()
        {
            refuse_as_ambiguous(index);
        }
        let Some(altered) = altered.iter().find(|it| it.generation == index.generation) else {
            return !drops.contains(&index.generation) && !is_built(&index.name);
        };
        index.since = index.since.max(altered.since);
        index.has_row_security |= altered.has_row_security;
        if is_built(&index.name) {
            index.name.clone_from(&altered.name);
        }
        true
    });
    indexes.splice(..0, built.into_iter().cloned());
}

/// Keeps a token from answering to the former name of a table that has been renamed, by anybody. Its
/// transaction's SQL may take that name for a table without an index, of which the relay knows nothing.
fn note_lost_names(at: &mut SearchSnapshot, own: &[IndexCatalogueEntry]) {
    for renamed in own {
        if let Some(former) = at.name_of(renamed.generation).filter(|&it| it != renamed.name) {
            at.later_names.insert(renamed.name.clone(), former.into());
        }
    }
    let is_own = |name: &str| {
        own.iter().any(|it| it.name == name && at.name_of(it.generation) == Some(name))
    };
    at.lost_names = at.later_names.values().filter(|it| !is_own(it)).cloned().collect();
}

fn refuse_as_ambiguous(index: &mut IndexCatalogueEntry) {
    let name = &index.name;
    let reason = format!(
        "[{name}] has become another table's name since this snapshot was taken; begin again"
    );
    index.since = Position(u64::MAX);
    index.rewind_refusal = Some(Box::new(ErrorKind::NoIndex.because(reason)));
}

impl<'a> SeenIndexes<'a> {
    /// Those of a snapshot whose pin or token was `opened` then.
    pub fn at(
        pg_snapshot: &'a PgSnapshot,
        opened: Instant,
        generations: &'a GenerationRegistry,
        catalogues: &'a Catalogues,
    ) -> SeenIndexes<'a> {
        let listings = catalogues.listings.at(pg_snapshot, opened);
        let former_names = matches!(listings, Cow::Owned(_)).then(|| IndexNames::of(&listings));
        SeenIndexes { generations, catalogues, pg_snapshot, listings, former_names }
    }

    /// The indexes, as the nodes receive them. Those of a database that cannot be read count as stale,
    /// so that it holds up no other.
    pub fn entries(&self) -> Vec<IndexCatalogueEntry> {
        let is_unlisted = |(table, name): &(ServerTable, &String)| {
            self.listings.get(&table.database).is_some_and(|it| !it.is_read)
                && self.names().tables(name).next().is_none()
        };
        let unlisted =
            self.generations.build_names().filter(is_unlisted).map(|(_, name)| (name, None));
        self.names().iter().chain(unlisted).map(|(name, table)| self.entry(name, table)).collect()
    }

    fn entry(&self, name: &str, table: Option<ServerTable>) -> IndexCatalogueEntry {
        let listed = |it: ServerTable| &self.listings[&it.database].indexes[&it.table];
        // They have their database's name before them too, or a copy would have its template's.
        let aliases_of = |it: ServerTable| {
            listed(it)
                .aliases
                .iter()
                .map(move |alias| qualify(&self.listings[&it.database].name, alias))
        };
        let meant = self.names().tables(name).filter(|&it| table.is_none_or(|table| table == it));
        let aliases = meant.flat_map(aliases_of).collect();
        let is_gone = |it: ServerTable| {
            let present = self.catalogues.listings.present().get(&it.database);
            present.is_none_or(|listing| !listing.indexes.contains_key(&it.table))
        };
        if table.is_some_and(is_gone) {
            return IndexCatalogueEntry::dropped(name.into(), aliases);
        }
        let is_read = |it: &ServerTable| {
            self.catalogues.is_read(it.database) && self.listings[&it.database].is_read
        };
        let served = table.filter(is_read).and_then(|it| self.generations.descriptor(it));
        let answers = served.is_none_or(|it| it.answers(self.pg_snapshot));
        // The rows that a policy hid at the snapshot stay hidden, even if it has been lifted since.
        let had_row_security = table.is_some_and(|it| listed(it).has_row_security);
        let database = table.and_then(|it| self.catalogues.get(it.database));
        let text_order = served.zip(database).map_or(TextOrder::Bytes, |(served, copy)| {
            served.identity.text_order(copy.database.is_bytewise)
        });
        IndexCatalogueEntry {
            name: name.into(),
            aliases,
            generation: served.map_or(NO_GENERATION, |it| it.generation),
            since: Position(if answers { 0 } else { u64::MAX }),
            instead: None,
            rewind_refusal: None,
            has_row_security: served
                .is_some_and(|it| it.identity.has_row_security || had_row_security),
            text_order,
        }
    }

    /// The present name of each index that has been renamed since, with the one that it had.
    fn later_names(&self) -> BTreeMap<String, String> {
        let Some(former) = self.former_names.as_ref() else { return BTreeMap::new() };
        let present = self.generations.names.by_table();
        let both = former.iter().filter_map(|(name, table)| Some((*present.get(&table?)?, name)));
        both.filter(|(now, then)| now != then)
            .map(|(now, then)| (now.clone(), then.clone()))
            .collect()
    }

    /// Whether a name now means another table than it did.
    fn has_changed_hands(&self, name: &str) -> bool {
        let now = self.generations.names.tables(name).next();
        now.is_some() && now != self.names().tables(name).next()
    }

    fn names(&self) -> &IndexNames {
        self.former_names.as_ref().unwrap_or(&self.generations.names)
    }
}
