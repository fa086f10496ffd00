//! Which generation serves each table, which are being built, and which tables need a build.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Generation, Position, Snapshot};
use snapdex_protocol::status::RebuildStatus;
use snapdex_protocol::to_database::{IndexCatalogueEntry, NO_GENERATION};
use snapdex_relay::xid::Xid;
use snapdex_schema::{Error, ErrorKind, IndexDefinition};

use crate::catalogue::{Catalogue, CatalogueRow, TableId};
use crate::definition::mapping_digest;
use crate::labels::Labels;
use crate::layout::Layout;

/// A search waits for a build that began less than this long ago, as that of a small table does after
/// `create_index` or `TRUNCATE`. Later ones are refused at once.
const AWAITED_BUILD_AGE: Duration = Duration::from_secs(5);

/// A generation that is sent its table's changes.
#[derive(Serialize, Deserialize)]
pub struct Capture {
    pub generation: Generation,
    pub definition: Arc<IndexDefinition>,
    pub layout: Layout,
    /// The [request](CatalogueRow::request) that it was built for.
    pub request: String,
    /// They are kept in a table of their own.
    #[serde(skip)]
    pub labels: Labels,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct BuiltGeneration {
    pub capture: Arc<Capture>,
    pub backfill: Snapshot,
}

#[derive(Default)]
pub struct Generations {
    /// A copy of what the log has.
    pub serving: BTreeMap<TableId, BuiltGeneration>,
    pub builds: BTreeMap<TableId, Build>,
    /// Each table as it was when its build failed or its generation was lost. Until it changes, the
    /// link decides when to try again.
    pub failures: BTreeMap<TableId, CatalogueRow>,
}

pub struct Build {
    pub began: Instant,
    /// There is one once the cluster has placed it, and until it is given up.
    pub capture: Option<Arc<Capture>>,
    /// The backfill's snapshot, once that has been taken.
    pub backfill: Option<Snapshot>,
    /// The oldest open transaction that it is waiting for.
    pub awaited_writer: Option<Xid>,
    /// Whose lock on the table it is waiting for. No search waits for it meanwhile.
    pub awaited_lock: Option<String>,
}

impl Build {
    pub fn new() -> Build {
        Build {
            began: Instant::now(),
            capture: None,
            backfill: None,
            awaited_writer: None,
            awaited_lock: None,
        }
    }
}

impl Generations {
    /// A build, for the task that runs it.
    pub fn build_mut(&mut self, table: TableId) -> &mut Build {
        self.builds.get_mut(&table).expect("only its own task ends a build")
    }

    /// Tells an operator which transactions have been holding builds up.
    pub fn waits(&self, latest: &Catalogue) -> impl Iterator<Item = String> {
        let slow = self.builds.iter().filter(|(_, it)| it.began.elapsed() >= AWAITED_BUILD_AGE);
        slow.filter_map(|(&table, build)| {
            let wait = match &build.awaited_lock {
                Some(holder) => format!("{holder} to release its table; see pg_locks"),
                None => format!(
                    "transaction {} to end; see backend_xid in pg_stat_activity, and pg_prepared_xacts",
                    build.awaited_writer?.0 as u32
                ),
            };
            Some(format!("the build of index [{}] waits for {wait}", latest.get(table)?.name))
        })
    }

    pub fn captures(&self) -> impl Iterator<Item = (TableId, &Arc<Capture>)> {
        let built = self.serving.iter().map(|(&table, it)| (table, &it.capture));
        built.chain(
            self.builds.iter().filter_map(|(&table, it)| Some((table, it.capture.as_ref()?))),
        )
    }

    /// Whether no generation is what the table's row asks for.
    pub fn needs_build(&self, row: &CatalogueRow) -> bool {
        self.serving.get(&row.table).is_none_or(|BuiltGeneration { capture, .. }| {
            capture.request != row.request || !row.matches(&capture.layout.fingerprint)
        })
    }

    /// Whether a build of the table should begin at once.
    pub fn is_due(&self, row: &CatalogueRow) -> bool {
        self.needs_build(row)
            && !self.builds.contains_key(&row.table)
            && self.failures.get(&row.table) != Some(row)
    }

    /// The generation for a snapshot that sees the table as `seen`, and its backfill's snapshot if
    /// that has been taken. The replicas make a search wait until the backfill is complete.
    pub fn answering(
        &self,
        seen: &CatalogueRow,
        latest: &Catalogue,
    ) -> Option<(&Arc<Capture>, Option<&Snapshot>)> {
        // SQL reads a table by the latest catalogues, whatever its snapshot.
        let rows = [seen, latest.get(seen.table)?];
        let built = self.serving.get(&seen.table).map(|it| (&it.capture, Some(&it.backfill)));
        let building = self.awaited_build(seen.table);
        let building = building.and_then(|it| Some((it.capture.as_ref()?, it.backfill.as_ref())));
        let mut candidates = built.into_iter().chain(building);
        candidates.find(|(it, _)| rows.iter().all(|row| row.matches(&it.layout.fingerprint)))
    }

    /// Whether the table has no generation with a backfill's snapshot, but should have one in a moment.
    pub fn is_imminent(&self, table: TableId, latest: &Catalogue, patience: Duration) -> bool {
        latest.get(table).is_some_and(|row| {
            let is_young =
                self.awaited_build(table).is_some_and(|it| it.began.elapsed() < patience);
            self.answering(row, latest).and_then(|it| it.1).is_none()
                && (is_young || self.is_due(row))
        })
    }

    /// The builds that the link has not scheduled.
    pub fn first_attempts(&self, latest: &Catalogue) -> impl Iterator<Item = RebuildStatus> {
        let tables = self.builds.keys().filter(|table| !self.failures.contains_key(table));
        tables.filter_map(|&table| latest.get(table)).map(|row| RebuildStatus {
            index: row.name.clone(),
            starts_in_seconds: None,
            last_error: None,
        })
    }

    fn awaited_build(&self, table: TableId) -> Option<&Build> {
        let build = self.builds.get(&table).filter(|it| it.began.elapsed() < AWAITED_BUILD_AGE);
        build.filter(|it| it.awaited_lock.is_none() && !self.failures.contains_key(&table))
    }

    /// One of the indexes that `snapshot` sees, as the nodes receive it. Unless the snapshot
    /// `is_single_use`, it must always give the same answer, and so gets only the mapping that it sees.
    pub fn entry(
        &self,
        seen: &CatalogueRow,
        latest: &Catalogue,
        snapshot: &Snapshot,
        is_single_use: bool,
    ) -> IndexCatalogueEntry {
        let name = seen.name.clone();
        let Some(present) = latest.get(seen.table) else {
            return IndexCatalogueEntry::dropped(name, seen.aliases.clone());
        };
        let answering = self.answering(seen, latest);
        let is_covered = answering.and_then(|it| it.1).is_none_or(|it| snapshot.covers(it));
        let remapped =
            answering.filter(|(it, _)| !is_single_use && !it.has_mapping_of(seen, present));
        let refusal = remapped.map(|(it, _)| match self.is_serving(it.generation) {
            true => ErrorKind::NoIndex.because(format!(
                "index [{name}] was built with another mapping after this snapshot was taken"
            )),
            false => being_built(&name),
        });
        // The index is no longer stale, so trying this snapshot again cannot help.
        let successor = self.answering(present, latest).map(|(it, _)| it.generation);
        let successor =
            successor.filter(|&it| answering.is_none() && !is_single_use && self.is_serving(it));
        let refusal = refusal.or(successor.map(|_| {
            ErrorKind::NoIndex.because(format!(
                "index [{name}] was built for another version of its table than this snapshot sees; take a new one"
            ))
        }));
        IndexCatalogueEntry {
            name,
            aliases: seen.aliases.clone(),
            generation: answering
                .map(|(it, _)| it.generation)
                .or(successor)
                .unwrap_or(NO_GENERATION),
            since: Position(if is_covered && refusal.is_none() { 0 } else { u64::MAX }),
            instead: None,
            rewind_refusal: refusal.map(Box::new),
            has_row_security: false,
            text_order: seen.text_order(),
        }
    }

    pub fn is_serving(&self, generation: Generation) -> bool {
        self.serving.values().any(|it| it.capture.generation == generation)
    }
}

impl Capture {
    fn has_mapping_of(&self, seen: &CatalogueRow, latest: &CatalogueRow) -> bool {
        // One from an earlier release has no definition if that had a later request, and serves until that is built.
        let is_inherited = seen.accepted_request.is_none()
            && latest.accepted_request.is_none()
            && self.request != latest.request;
        is_inherited
            || self.request == *seen.accepted_request.as_ref().unwrap_or(&seen.request)
            || seen.accepted_mapping == Some(mapping_digest(&self.definition))
    }
}

pub fn being_built(name: &str) -> Error {
    ErrorKind::Unavailable.because(format!("index [{name}] is stale, and being built; try again"))
}
