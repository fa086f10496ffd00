//! Which generation serves each table, and which need its changes.
//!
//! This follows the catalogues, as of the main thread's latest snapshot. A generation captures from
//! before its backfill is scanned until no row names it and its builder has ended, or until its
//! table no longer has the identity that the row records.
//!
//! A new relay may be unable to read the catalogue, or to see a builder whose commit waits for a
//! standby. So it takes over every capture that the WAL lists, as a build that is committing. Sending
//! a generation too much is harmless, since it serves only once the catalogue has been checked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use snapdex_link::failed_build_error;
use snapdex_mvcc::{Generation, Position};
use snapdex_protocol::status::IndexedTable;
use snapdex_protocol::to_database::NO_GENERATION;
use snapdex_schema::{ErrorKind, Result};

use super::catalogues::{CatalogueCopy, Catalogues};
use super::index_names::IndexNames;
use super::wal_state::WalReplayState;
use crate::catalogue::IndexDescriptor;
use crate::error::{no_index, stale, too_early};
use crate::index_projection::IndexProjection;
use crate::pg::transaction::RoleId;
use crate::pg::{DatabaseId, ServerTable, TableId};
use crate::wal_record::Capture;
use crate::wire::{CaptureTarget, NewMapping};
use crate::xid::{PgSnapshot, Xid};

#[derive(Default)]
pub struct GenerationRegistry {
    served: BTreeMap<ServerTable, ServedIndex>,
    /// The tables whose rows are stale.
    stale: BTreeSet<ServerTable>,
    /// Those of them whose generations the cluster has lost.
    lost: BTreeMap<ServerTable, IndexProjection>,
    /// Those of them that are rebuilt automatically.
    to_rebuild: BTreeSet<ServerTable>,
    pub names: IndexNames,
    builds: Vec<PendingBuild>,
}

struct ServedIndex {
    descriptor: IndexDescriptor,
    /// The table's owner at the build.
    owner: RoleId,
}

/// A generation whose builder had not ended when the catalogue was last read, if it has been.
pub struct PendingBuild {
    builder: Xid,
    table: ServerTable,
    owner: RoleId,
    name: String,
    capture: CaptureTarget,
    backfill: BackfillSnapshot,
    stage: BuildStage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BuildStage {
    Open,
    /// It gets no more changes, so its builder can neither search it nor commit.
    Failed,
    /// Its builder has begun to commit, so it can no longer be failed.
    Committing,
}

/// What cleanup must keep for a build. A REPEATABLE READ builder may search at the backfill in
/// place of its own snapshot, which is older.
pub enum BackfillSnapshot {
    /// Its snapshot is yet to be mapped to the feed, and includes every commit up to `position`, and
    /// all with ids before `xmin`.
    After { position: Position, xmin: Xid },
    /// Its snapshot has this span.
    At(RangeInclusive<Position>),
    /// Its builder committed in an earlier incarnation, and searches no more.
    Released,
}

impl PendingBuild {
    pub fn new(
        generation: Generation,
        capture: &Capture,
        backfill: BackfillSnapshot,
        stage: BuildStage,
    ) -> PendingBuild {
        PendingBuild {
            builder: capture.builder,
            table: capture.server_table(),
            owner: capture.owner,
            name: capture.definition.name.clone(),
            capture: CaptureTarget { generation, projection: capture.projection.clone() },
            backfill,
            stage,
        }
    }
}

impl GenerationRegistry {
    /// Takes over from earlier incarnations, whose builders have all logged their commits, or have had
    /// their fences revoked and their generations `lost`.
    pub fn inherit(
        capturing: &BTreeMap<Generation, Capture>,
        lost: &BTreeMap<Generation, Capture>,
        latest: &PgSnapshot,
    ) -> GenerationRegistry {
        let builds = capturing.iter().map(|(&generation, it)| {
            PendingBuild::new(generation, it, BackfillSnapshot::Released, BuildStage::Committing)
        });
        let revoked = lost.iter().filter(|(_, it)| !latest.includes(it.builder));
        let revoked = revoked.map(|(&generation, it)| {
            PendingBuild::new(generation, it, BackfillSnapshot::Released, BuildStage::Failed)
        });
        GenerationRegistry {
            builds: builds.chain(revoked).collect(),
            lost: lost.values().map(|it| (it.server_table(), it.projection.clone())).collect(),
            ..GenerationRegistry::default()
        }
    }

    /// The databases in which some builder has ended since they were last followed.
    pub fn with_ended_builders(&self, latest: &PgSnapshot) -> impl Iterator<Item = DatabaseId> {
        let ended = self.builds.iter().filter(|build| latest.includes(build.builder));
        ended.map(|build| build.table.database)
    }

    /// Applies a database's catalogue as `latest` sees it. There is no `copy` if it has been dropped.
    /// Only a generation that has received every change can serve. It forgets the lost generations
    /// that no row names, once their builders have ended.
    pub fn follow(
        &mut self,
        database: DatabaseId,
        copy: Option<&CatalogueCopy>,
        latest: &PgSnapshot,
        WalReplayState { feed_id, capturing, lost, .. }: &mut WalReplayState,
    ) {
        self.served.retain(|table, _| table.database != database);
        self.stale.retain(|table| table.database != database);
        self.lost.retain(|table, _| table.database != database);
        self.to_rebuild.retain(|table| table.database != database);
        self.builds.retain(|it| it.table.database != database || !latest.includes(it.builder));
        let mut own_lost: BTreeMap<_, _> =
            lost.extract_if(.., |_, it| it.database == database).collect();
        let Some(copy) = copy else { return };
        // Such a builder may yet commit, and its index must then be able to hold every row.
        for (generation, capture) in own_lost.extract_if(.., |_, it| !latest.includes(it.builder)) {
            self.lost.insert(capture.server_table(), capture.projection.clone());
            lost.insert(generation, capture);
        }
        for (&table, row) in copy.rows.iter().flatten() {
            let table = ServerTable { database, table };
            if let Some(descriptor) = row.descriptor.as_ref().filter(|it| it.feed_id == *feed_id)
                && let Some(capture) = capturing.get(&descriptor.generation)
                && capture.server_table() == table
            {
                let descriptor = descriptor.clone();
                self.served.insert(table, ServedIndex { descriptor, owner: capture.owner });
                continue;
            }
            self.stale.insert(table);
            if let Some((generation, capture)) =
                row.generation.and_then(|it| own_lost.remove_entry(&it))
            {
                self.lost.insert(table, capture.projection.clone());
                lost.insert(generation, capture);
            }
            if self.lost.contains_key(&table)
                || row.feed_id != Some(*feed_id)
                || row.is_of_earlier_release()
            {
                self.to_rebuild.insert(table);
            }
        }
    }

    /// The generations of a database that serve, or are being built.
    pub fn of_database(&self, database: DatabaseId) -> Vec<Generation> {
        self.wanted().filter(|(table, _)| table.database == database).map(|it| it.1).collect()
    }

    /// Gives up a generation that the cluster has lost, and returns whether there was one whose
    /// builder has ended.
    pub fn mark_stale(&mut self, generation: Generation, latest: &PgSnapshot) -> bool {
        let has_ended = |build: &mut PendingBuild| {
            build.capture.generation == generation
                && build.stage == BuildStage::Committing
                && latest.includes(build.builder)
        };
        let is_lost =
            |_: &ServerTable, it: &mut ServedIndex| it.descriptor.generation == generation;
        if let Some((table, it)) = self.served.extract_if(.., is_lost).next() {
            self.lost.insert(table, it.descriptor.projection);
        } else if let Some(build) = self.builds.extract_if(.., has_ended).next() {
            self.lost.insert(build.table, build.capture.projection);
        } else {
            return false;
        }
        true
    }

    /// The tables whose indexes the cluster has lost, or that are from an earlier feed or release, a dump
    /// or a template, with those indexes' names. Only these are rebuilt automatically.
    pub fn to_rebuild(&self) -> BTreeMap<ServerTable, String> {
        let due = self.names.by_table().into_iter().filter(|it| self.to_rebuild.contains(&it.0));
        due.map(|(table, name)| (table, name.clone())).collect()
    }

    /// Fails the build of `generation`, and returns whether there was one that could still fail.
    pub fn fail_build(&mut self, generation: Generation) -> bool {
        let mut open = self.builds.iter_mut().filter(|build| build.stage == BuildStage::Open);
        let build = open.find(|build| build.capture.generation == generation);
        build.map(|build| build.stage = BuildStage::Failed).is_some()
    }

    /// Fails if `builder` has a build that has failed. Otherwise its generations have been sent
    /// every commit so far.
    pub fn expect_no_failed_build(&self, builder: Xid) -> Result<()> {
        let mut own = self.builds.iter().filter(|build| build.builder == builder);
        let failed = own.find(|build| build.stage == BuildStage::Failed);
        failed.map_or(Ok(()), |build| Err(failed_build_error(&build.name)))
    }

    /// The same, and none of its builds can fail from now on.
    pub fn begin_commit(&mut self, builder: Xid) -> Result<()> {
        self.expect_no_failed_build(builder)?;
        let own = self.builds.iter_mut().filter(|build| build.builder == builder);
        own.for_each(|build| build.stage = BuildStage::Committing);
        Ok(())
    }

    pub fn served(&self) -> impl Iterator<Item = (DatabaseId, &IndexDescriptor)> {
        self.served.iter().map(|(table, it)| (table.database, &it.descriptor))
    }

    /// The names that the indexes of `owner` were built under, given its `tables` in one database.
    pub fn names_of(&self, owner: RoleId, database: DatabaseId, tables: &[TableId]) -> Vec<String> {
        let served = self.served.iter().filter(|(table, it)| match table.database == database {
            true => tables.contains(&table.table),
            false => it.owner == owner,
        });
        let served = served.map(|(_, it)| &it.descriptor.definition.name);
        let builds = self.builds.iter().filter(|build| build.owner == owner);
        served.chain(builds.map(|it| &it.name)).cloned().collect()
    }

    /// A database other than `own` that has or builds an index with this name.
    pub fn other_database_with(&self, name: &str, own: DatabaseId) -> Option<DatabaseId> {
        let builds = self.builds.iter().filter(|it| it.name == name).map(|it| it.table);
        self.names.tables(name).chain(builds).map(|it| it.database).find(|&it| it != own)
    }

    /// Starts capturing for a build, unless another table's index has its name.
    pub fn begin(&mut self, build: PendingBuild) -> Result<()> {
        let is_rival = |other: &PendingBuild| {
            other.name == build.name && other.table != build.table && other.builder != build.builder
        };
        let is_taken = self.other_database_with(&build.name, build.table.database).is_some()
            && self.names.tables(&build.name).all(|table| table != build.table);
        if is_taken || self.builds.iter().any(is_rival) {
            return Err(ErrorKind::Invalid
                .because(format!("another table's index [{}] is being built", build.name)));
        }
        self.builds.push(build);
        Ok(())
    }

    /// Records where a build's backfill is in the feed.
    pub fn set_backfill_span(&mut self, generation: Generation, span: RangeInclusive<Position>) {
        if let Some(build) = self.builds.iter_mut().find(|it| it.capture.generation == generation) {
            build.backfill = BackfillSnapshot::At(span);
        }
    }

    /// Cleanup must keep everything from this position on, for the backfills that are being
    /// scanned.
    pub fn floor(&self) -> Option<Position> {
        let floor = |build: &PendingBuild| match build.backfill {
            BackfillSnapshot::After { position, .. } => Some(position),
            BackfillSnapshot::At(_) | BackfillSnapshot::Released => None,
        };
        self.builds.iter().filter_map(floor).min()
    }

    /// No backfill that is yet to be mapped to the feed has an earlier `xmin`. Its builder does not
    /// hold that back if it has registered an older snapshot.
    pub fn xmin(&self) -> Option<Xid> {
        let xmin = |build: &PendingBuild| match build.backfill {
            BackfillSnapshot::After { xmin, .. } => Some(xmin),
            BackfillSnapshot::At(_) | BackfillSnapshot::Released => None,
        };
        self.builds.iter().filter_map(xmin).min()
    }

    /// The spans of the other backfills whose builders are still open.
    pub fn spans(&self) -> impl Iterator<Item = RangeInclusive<Position>> {
        self.builds.iter().filter_map(|build| match &build.backfill {
            BackfillSnapshot::After { .. } | BackfillSnapshot::Released => None,
            BackfillSnapshot::At(span) => Some(span.clone()),
        })
    }

    /// Forgets a build that its transaction has rolled back.
    pub fn abandon(&mut self, generation: Generation) {
        self.builds.retain(|build| build.capture.generation != generation);
    }

    /// As [`GenerationRegistry::captures`], and also those of the views that read the table.
    pub fn captures_with_views(&self, table: ServerTable) -> Vec<CaptureTarget> {
        let served = self.served.iter().map(|(view, it)| (view, &it.descriptor.projection));
        let builds = self.builds.iter().map(|it| (&it.table, &it.capture.projection));
        let all = served.chain(&self.lost).chain(builds);
        let readers = all
            .filter(|(view, it)| view.database == table.database && it.has_base_table(table.table));
        let indexed: BTreeSet<_> = readers.map(|(&view, _)| view).chain([table]).collect();
        indexed.into_iter().flat_map(|it| self.captures(it)).collect()
    }

    pub fn captures(&self, table: ServerTable) -> Vec<CaptureTarget> {
        let served = self.descriptor(table).into_iter();
        let served = served.map(|it| CaptureTarget {
            generation: it.generation,
            projection: it.projection.clone(),
        });
        let builds = self
            .builds
            .iter()
            .filter(|build| build.table == table && build.stage != BuildStage::Failed);
        let lost = self.lost.get(&table).map(|projection| CaptureTarget {
            generation: NO_GENERATION,
            projection: projection.clone(),
        });
        served.chain(lost).chain(builds.map(|build| build.capture.clone())).collect()
    }

    /// The generation that shows `table` as a statement sees it.
    pub fn serving(
        &self,
        table: ServerTable,
        name: &str,
        pg_snapshot: &PgSnapshot,
        new_mapping: NewMapping,
    ) -> Result<Generation> {
        let may_stand_in = |it: &IndexDescriptor| {
            [NewMapping::Allowed, NewMapping::OnlyOf(it.generation)].contains(&new_mapping)
                && it.has_rows_before_commit(pg_snapshot)
        };
        match self.descriptor(table) {
            Some(it) if it.answers(pg_snapshot) || may_stand_in(it) => Ok(it.generation),
            Some(_) => Err(too_early(name)),
            None if self.stale.contains(&table) => Err(stale(name)),
            None => Err(no_index(name)),
        }
    }

    /// The table of each build, and the name under which that began.
    pub fn build_names(&self) -> impl Iterator<Item = (ServerTable, &String)> {
        self.builds.iter().map(|it| (it.table, &it.name))
    }

    /// The table that each name means.
    pub fn tables(&self, catalogues: &Catalogues) -> Vec<IndexedTable> {
        let describe = |(index, table): (&String, Option<ServerTable>)| {
            let database = catalogues.get(table?.database)?.database.name.clone();
            Some(IndexedTable { index: index.clone(), database, oid: table?.table.0 })
        };
        self.names.iter().filter_map(describe).collect()
    }

    /// The generations that serve a table, or are being built.
    pub fn wanted(&self) -> impl Iterator<Item = (ServerTable, Generation)> {
        let served = self.served.iter().map(|(&table, it)| (table, it.descriptor.generation));
        served.chain(self.builds.iter().map(|build| (build.table, build.capture.generation)))
    }

    pub fn descriptor(&self, table: ServerTable) -> Option<&IndexDescriptor> {
        self.served.get(&table).map(|it| &it.descriptor)
    }
}
