//! What the database gives a node to search with: a snapshot, and the indexes that exist at it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Generation, Position, Snapshot};
use snapdex_schema::{Error, ErrorKind, Result, TextOrder};

/// The generation of a stale index. No cluster has it.
pub const NO_GENERATION: Generation = Generation::new(0, 0);

/// An open snapshot, with the indexes that may be searched at it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchSnapshot {
    /// The snapshot.
    pub snapshot: Snapshot,
    /// The indexes that it sees, with the names and the aliases that they had then.
    pub indexes: Arc<Vec<IndexCatalogueEntry>>,
    /// For a pin, the index that it names.
    pub pinned_index: Option<String>,
    /// The present name of each index that has been renamed since, with its name in `indexes`.
    pub later_names: BTreeMap<String, String>,
    /// The names in `indexes` that a request may not give, because the SQL of the token's transaction
    /// no longer takes them for those tables.
    pub lost_names: Vec<String>,
    /// A database whose catalogue cannot be read, so that `indexes` may lack some names and aliases.
    pub unread_database: Option<String>,
}

/// An index, as the database knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexCatalogueEntry {
    /// Its name.
    pub name: String,
    /// Its aliases, even while it is stale.
    pub aliases: Vec<String>,
    /// The generation that serves it, or [`NO_GENERATION`].
    pub generation: Generation,
    /// The index does not exist in snapshots before this position.
    pub since: Position,
    /// A later snapshot at which to search this index, because it shows the same rows. A
    /// transaction's token needs one for an index that the transaction built after taking its
    /// snapshot.
    pub instead: Option<Box<Snapshot>>,
    /// What a snapshot before `since` is told, if the transaction built the index and could not
    /// rewind it to that snapshot, or if the index has been [dropped](Self::dropped).
    pub rewind_refusal: Option<Box<Error>>,
    /// Whether its table has row-level security, which only a search in SQL can obey.
    pub has_row_security: bool,
    /// How SQL orders its table's texts.
    pub text_order: TextOrder,
}

impl IndexCatalogueEntry {
    /// An index that a snapshot has, and that has been dropped since. It stays in that snapshot's list,
    /// so that a search of an alias or a pattern is refused, and does not pass over it.
    pub fn dropped(name: String, aliases: Vec<String>) -> IndexCatalogueEntry {
        let reason =
            format!("no such index [{name}]: it was dropped after this snapshot was taken");
        IndexCatalogueEntry {
            name,
            aliases,
            generation: NO_GENERATION,
            since: Position(u64::MAX),
            instead: None,
            rewind_refusal: Some(Box::new(ErrorKind::NoIndex.because(reason))),
            has_row_security: false,
            text_order: TextOrder::Bytes,
        }
    }

    /// Whether nothing serves it until it has been rebuilt.
    pub fn is_stale(&self) -> bool {
        self.generation == NO_GENERATION && self.rewind_refusal.is_none()
    }

    /// The error for a search of it, if it is stale.
    pub fn stale_error(&self) -> Error {
        ErrorKind::Unavailable.because(format!(
            "index [{}] is stale and needs a rebuild; see in `snapdex status` whether one is under \
             way, or run `snapdex rebuild`",
            self.name
        ))
    }
}

impl SearchSnapshot {
    /// A snapshot that is no pin, with all its indexes.
    pub fn new(snapshot: Snapshot, indexes: Arc<Vec<IndexCatalogueEntry>>) -> SearchSnapshot {
        SearchSnapshot {
            snapshot,
            indexes,
            pinned_index: None,
            later_names: BTreeMap::new(),
            lost_names: Vec::new(),
            unread_database: None,
        }
    }

    /// Fails if a request may not give this name.
    pub fn expect_not_lost(&self, name: &str) -> Result<()> {
        if self.lost_names.iter().all(|it| it != name) {
            return Ok(());
        }
        Err(ErrorKind::NoIndex.because(format!(
            "index [{name}] has been renamed since this snapshot was taken; give its present name, \
             or begin again"
        )))
    }

    /// Fails if an index may have a name or an alias that is not listed.
    pub fn expect_all_names(&self) -> Result<()> {
        let Some(database) = &self.unread_database else { return Ok(()) };
        Err(ErrorKind::Unavailable.because(format!(
            "the names of the indexes in the database \"{database}\" are not known, because its \
             catalogue cannot be read; see `snapdex status`, or name each index in full"
        )))
    }

    /// The snapshot at which to search one of its generations.
    pub fn into_snapshot(self, generation: Generation) -> Snapshot {
        let entry = self.indexes.iter().find(|entry| entry.generation == generation);
        match entry.and_then(|entry| entry.instead.clone()) {
            Some(later) => {
                Snapshot { position: later.position, running: later.running, ..self.snapshot }
            }
            None => self.snapshot,
        }
    }

    /// The name of the index that a generation serves. Its definition has the name from its build.
    pub fn name_of(&self, generation: Generation) -> Option<&str> {
        self.indexes.iter().find(|it| it.generation == generation).map(|it| it.name.as_str())
    }

    /// The generation that serves the index `name` at this snapshot.
    pub fn generation(&self, name: &str) -> Result<Generation> {
        match self.indexes.iter().find(|entry| entry.name == name) {
            Some(entry) if entry.is_stale() => Err(entry.stale_error()),
            Some(entry) if entry.since <= self.snapshot.position => Ok(entry.generation),
            Some(IndexCatalogueEntry { rewind_refusal: Some(refusal), .. }) => {
                Err(Error::clone(refusal))
            }
            Some(_) => Err(ErrorKind::NoIndex
                .because(format!("index [{name}] was created after this snapshot was taken"))),
            None => Err(ErrorKind::NoIndex.because(format!("no such index [{name}]"))),
        }
    }
}
