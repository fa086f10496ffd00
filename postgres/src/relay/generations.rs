//! Which generation serves each table, and which need its changes.
//!
//! This follows the catalogue, as of the main thread's latest snapshot. A generation captures from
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
use snapdex_protocol::to_database::{IndexCatalogueEntry, NO_GENERATION};
use snapdex_schema::{ErrorKind, Result};

use crate::catalogue::{CatalogueRow, FeedId, IndexDescriptor};
use crate::error::{no_index, stale, too_early};
use crate::pg::transaction::RoleId;
use crate::pg::{DatabaseId, PartitionIdentity, Snapshot, TableId};
use crate::projection::Projection;
use crate::wal_record::Capture;
use crate::wire::{CaptureTarget, NewMapping};
use crate::xid::{PgSnapshot, Xid};

#[derive(Default)]
pub struct GenerationRegistry {
    served: Vec<IndexDescriptor>,
    /// The tables whose rows are stale, with their names.
    stale: Vec<(TableId, String)>,
    /// Those of them whose generations the cluster has lost.
    lost: BTreeMap<TableId, Projection>,
    /// Those of them that were built for an earlier feed, as before a promotion.
    of_earlier_feeds: BTreeSet<TableId>,
    builds: Vec<PendingBuild>,
}

/// A generation whose builder had not ended when the catalogue was last read, if it has been.
pub struct PendingBuild {
    builder: Xid,
    table: TableId,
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
            table: capture.table,
            owner: capture.owner,
            name: capture.definition.name.clone(),
            capture: CaptureTarget { generation, projection: capture.projection.clone() },
            backfill,
            stage,
        }
    }
}

impl GenerationRegistry {
    /// Takes over from earlier incarnations, whose builders have all logged their commits.
    pub fn inherit(
        capturing: &BTreeMap<Generation, Capture>,
        lost: &BTreeMap<Generation, Capture>,
    ) -> GenerationRegistry {
        let is_ours = |capture: &Capture| capture.database == DatabaseId::current();
        let builds = capturing.iter().filter(|(_, it)| is_ours(it)).map(|(&generation, it)| {
            PendingBuild::new(generation, it, BackfillSnapshot::Released, BuildStage::Committing)
        });
        let lost = lost.values().filter(|it| is_ours(it));
        GenerationRegistry {
            builds: builds.collect(),
            lost: lost.map(|it| (it.table, it.projection.clone())).collect(),
            ..GenerationRegistry::default()
        }
    }

    /// Whether some builder has ended, so that the catalogue must be read again.
    pub fn awaits_catalogue(&self, latest: &PgSnapshot) -> bool {
        self.builds.iter().any(|build| latest.includes(build.builder))
    }

    /// Applies the catalogue as `latest` sees it. Only a generation that `has_every_change`, having
    /// received every change, can serve. Call [`GenerationRegistry::verify`] before using the
    /// result. It forgets those of the `lost` generations that no row names.
    pub fn follow(
        &mut self,
        entries: Vec<CatalogueRow>,
        latest: &PgSnapshot,
        feed_id: FeedId,
        has_every_change: impl Fn(&IndexDescriptor) -> bool,
        lost: &mut BTreeMap<Generation, Capture>,
    ) {
        let earlier = entries.iter().filter(|it| it.feed_id.is_some_and(|it| it != feed_id));
        self.of_earlier_feeds = earlier.map(|it| it.table).collect();
        (self.lost, *lost) = entries
            .iter()
            .filter_map(|entry| lost.remove_entry(&entry.generation?))
            .map(|(generation, it)| ((it.table, it.projection.clone()), (generation, it)))
            .unzip();
        self.served.clear();
        self.stale.clear();
        self.builds.retain(|build| !latest.includes(build.builder));
        for CatalogueRow { table, descriptor, .. } in entries {
            match descriptor.filter(&has_every_change) {
                Some(descriptor) => self.served.push(descriptor),
                None => self.stale.extend(table.name().map(|name| (table, name))),
            }
        }
    }

    /// Calls every index stale whose table, at `snapshot`, is not the one that it was built for.
    pub fn verify(&mut self, snapshot: &Snapshot) {
        let differs = |it: &mut IndexDescriptor| {
            it.identity_at(snapshot).as_ref() != Some(&it.identity)
                || PartitionIdentity::read_all(it.table, snapshot) != it.partitions
        };
        for IndexDescriptor { table, .. } in self.served.extract_if(.., differs) {
            self.stale.extend(table.name().map(|name| (table, name)));
        }
    }

    /// Gives up a generation that the cluster has lost, and returns whether there was one whose
    /// builder has ended.
    pub fn mark_stale(&mut self, generation: Generation, latest: &PgSnapshot) -> bool {
        let has_ended = |build: &mut PendingBuild| {
            build.capture.generation == generation
                && build.stage == BuildStage::Committing
                && latest.includes(build.builder)
        };
        if let Some(it) = self.served.extract_if(.., |it| it.generation == generation).next() {
            self.stale.push((it.table, it.definition.name.clone()));
            self.lost.insert(it.table, it.projection);
        } else if let Some(build) = self.builds.extract_if(.., has_ended).next() {
            self.lost.insert(build.table, build.capture.projection);
        } else {
            return false;
        }
        true
    }

    /// The tables whose indexes the cluster has lost or that are of an earlier feed, with their
    /// names. Only these are rebuilt automatically.
    pub fn lost(&self) -> impl Iterator<Item = &(TableId, String)> {
        self.stale.iter().filter(|(table, _)| {
            self.lost.contains_key(table) || self.of_earlier_feeds.contains(table)
        })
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

    pub fn served(&self) -> impl Iterator<Item = &IndexDescriptor> {
        self.served.iter()
    }

    pub fn serves(&self, table: TableId) -> bool {
        self.served.iter().any(|it| it.table == table || it.partitions.contains_key(&table))
    }

    /// The names of the indexes of these tables, and of those that are being built for `owner`.
    pub fn names_of(&self, owner: RoleId, tables: &[TableId]) -> Vec<String> {
        let served = self.served.iter().filter(|it| tables.contains(&it.table));
        let builds = self.builds.iter().filter(|build| build.owner == owner);
        served.map(|it| &it.definition.name).chain(builds.map(|it| &it.name)).cloned().collect()
    }

    /// Starts capturing for a build, unless another table's index has its name.
    pub fn begin(&mut self, build: PendingBuild) -> Result<()> {
        let is_rival = |other: &PendingBuild| {
            other.name == build.name && other.table != build.table && other.builder != build.builder
        };
        if self.builds.iter().any(is_rival) {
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

    pub fn captures(&self, table: TableId) -> Vec<CaptureTarget> {
        let served = self.served.iter().filter(|it| it.table == table);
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
        table: TableId,
        name: &str,
        pg_snapshot: &PgSnapshot,
        new_mapping: NewMapping,
    ) -> Result<Generation> {
        let may_stand_in = |it: &IndexDescriptor| {
            [NewMapping::Allowed, NewMapping::OnlyOf(it.generation)].contains(&new_mapping)
                && it.has_rows_before_commit(pg_snapshot)
        };
        match self.served.iter().find(|it| it.table == table) {
            Some(it) if it.answers(pg_snapshot) || may_stand_in(it) => Ok(it.generation),
            Some(_) => Err(too_early(name)),
            None if self.stale.iter().any(|(it, _)| *it == table) => Err(stale(name)),
            None => Err(no_index(name)),
        }
    }

    /// The indexes, as the nodes receive them with a snapshot.
    pub fn entries(&self, pg_snapshot: &PgSnapshot) -> impl Iterator<Item = IndexCatalogueEntry> {
        let served = self.served.iter().map(|it| IndexCatalogueEntry {
            name: it.definition.name.clone(),
            aliases: it.definition.aliases.clone(),
            generation: it.generation,
            since: Position(if it.answers(pg_snapshot) { 0 } else { u64::MAX }),
            instead: None,
            rewind_refusal: None,
        });
        let stale = |(_, name): &(_, String)| IndexCatalogueEntry {
            name: name.clone(),
            aliases: Vec::new(),
            generation: NO_GENERATION,
            since: Position(0),
            instead: None,
            rewind_refusal: None,
        };
        served.chain(self.stale.iter().map(stale))
    }

    /// Whether the generation serves a table, or is being built.
    pub fn wants(&self, generation: Generation) -> bool {
        self.served.iter().any(|it| it.generation == generation)
            || self.builds.iter().any(|build| build.capture.generation == generation)
    }
}
