//! Building a generation while its table takes writes.
//!
//! ```text
//!   start capturing ─► wait for the writers so far ─► snapshot B ─► backfill ─► catalogue
//! ```
//!
//! A writer that missed the start of the capture has ended by B, and so is in the backfill whole.
//! Any other sends all its changes, and the shards apply them on top unless B includes it. The
//! builder's own earlier changes go in the backfill, since they cannot be undone without undoing
//! the build.
//!
//! The writers so far are found by their locks, and by their ids in the table's pages, because a
//! cursor that fails releases its locks. So that pass must follow the start of the capture. It also
//! checks for changes that this server has not made: see [`RunningTransactions`].
//!
//! A REPEATABLE READ builder goes on reading at a snapshot from before B. It *rewinds* the backfill:
//! it sends, as changes of its own that are never committed, whatever turns B's rows into those of
//! its snapshot. It then searches at B.

use std::cmp::Ordering;
use std::time::{Duration, Instant};

use snapdex_link::RewindAllowance;
use snapdex_mvcc::{self as mvcc, Generation};
use snapdex_schema::{IndexDefinition, PrimaryKey, Result};

use super::connection::Connection;
use super::index_changes::{BuiltGeneration, Rewind};
use super::session::BackendSession;
use crate::catalogue::{self, FeedId, IndexDescriptor};
use crate::error::refuse;
use crate::pg::transaction::{self, Isolation};
use crate::pg::{
    BuildProgress, PrimaryKeyCheck, RunningTransactions, Snapshot, Table, TableIdentity, Tid,
};
use crate::projection::Projection;
use crate::wire::{Call, Change, Request};

const NOTICE_INTERVAL: Duration = Duration::from_secs(1);

/// The inputs of a build. The caller's lock keeps other builds and every `ALTER` off the table.
pub struct IndexBuild<'a> {
    pub table: &'a Table,
    pub body: &'a str,
    pub definition: IndexDefinition,
    pub projection: Projection,
    /// The generation that it replaces.
    pub retired: Option<Generation>,
    /// The retired generation's definition, if this transaction has not written the table.
    pub predecessor: Option<&'a IndexDefinition>,
}

impl IndexBuild<'_> {
    pub fn run(self, session: &mut BackendSession) -> Result<()> {
        let IndexBuild { table, body, definition, projection, retired, predecessor } = self;
        let owner = table.id().owner().expect("the table is locked");
        let indexed = catalogue::read(&Snapshot::latest()).into_iter().map(|row| row.table);
        let owned = indexed.filter(|other| other.owner() == Some(owner)).collect();
        session.transaction.is_creating = true;
        let (generation, feed_id): (Generation, FeedId) =
            session.begin_writing()?.call(Call::Create {
                table: table.id(),
                definition: definition.clone(),
                projection: projection.clone(),
                owner,
                owned,
                is_superuser: transaction::is_superuser(),
            })?;
        session.transaction.is_creating = false;
        session.transaction.index_changes.record_begun(generation);
        let progress = BuildProgress::start(table.id());
        let running = RunningTransactions::find(table).unwrap_or_else(|change| {
            refuse!(
                DATA_CORRUPTED,
                "cannot index \"{}\", because its {change}; the table is newer than the WAL, as \
                 it can be in a plain copy of a running server, so restore a proper backup, or \
                 check its rows and copy them into a new table",
                table.name()
            );
        });
        table.id().wait_for_writers();
        running.wait();
        transaction::next_command();

        let snapshot = Snapshot::latest();
        let connection = session.connection()?;
        send_backfill(
            connection,
            table,
            &snapshot,
            &projection,
            &definition.mapping.key,
            &progress,
        )?;
        let scanned = snapshot.to_pg_snapshot();
        let (backfill, allowance) = connection.call(Call::CompleteBackfill(scanned.clone()))?;
        let rebuilt_at = predecessor.map(|_| scanned.clone());
        let (rewind, rewind_refusal) =
            match Difference::find(table, &projection, &snapshot, allowance) {
                Ok(None) => (None, None),
                Ok(Some(it)) => {
                    (Some(it.rewind(session, generation, table, &projection, backfill)?), None)
                }
                Err(refusal) => (None, Some(refusal)),
            };
        let name = definition.name.clone();
        let built = BuiltGeneration {
            generation,
            name,
            cid: snapshot.cid(),
            scanned,
            rewind,
            rewind_refusal,
        };
        session.transaction.index_changes.record(table.id(), retired, Some(built));
        session.transaction.captured_counts.reset(table.id());

        let identity = TableIdentity::read(table.id(), &projection.column_indexes(), &snapshot);
        let descriptor = IndexDescriptor {
            feed_id,
            table: table.id(),
            generation,
            builder: transaction::xid(),
            rebuilt_at,
            has_same_mapping: predecessor.is_some_and(|it| it.mapping == definition.mapping),
            definition: definition.into(),
            projection,
            identity: identity.expect("the table is locked"),
        };
        catalogue::write(table.id(), Some((body, &descriptor)));
        Ok(())
    }
}

fn send_backfill(
    connection: &mut Connection,
    table: &Table,
    snapshot: &Snapshot,
    projection: &Projection,
    primary_key: &PrimaryKey,
    progress: &BuildProgress,
) -> Result<()> {
    let mut scan = table.scan(snapshot);
    let pages = u64::from(table.pages());
    let mut rows = 0;
    let mut next_notice = Instant::now() + NOTICE_INTERVAL;
    let mut keys = PrimaryKeyCheck::new(table, projection.key_columns());
    while let Some(tuple) = scan.next() {
        let row = projection.row(&tuple)?;
        keys.add(&tuple, &row.key);
        connection.queue(&Request::BackfillRow(projection.routing(&tuple)?, row));
        connection.flush_if_full()?;
        rows += 1;
        if rows % 256 == 0 {
            let expected = rows * pages / (u64::from(tuple.tuple_id().0) + 1);
            progress.scanned(rows, expected);
            if Instant::now() >= next_notice {
                progress.notify(rows, expected);
                next_notice = Instant::now() + NOTICE_INTERVAL;
            }
        }
    }
    if let Some(damage) = keys.find_damage(primary_key) {
        refuse!(
            INDEX_CORRUPTED,
            "cannot index \"{}\", because its primary key {damage}; the table or one of its SQL \
             indexes is damaged, so delete any repeated rows and REINDEX it",
            table.name()
        );
    }
    Ok(())
}

/// The versions in which a transaction's only snapshot differs from a later one that was scanned.
struct Difference {
    own: Snapshot,
    only_own: Vec<Tid>,
    only_scanned: Vec<Tid>,
}

impl Difference {
    /// Returns `None` if the transaction has no older snapshot. It fails if the allowance is too
    /// small, or the index cannot hold a row. The build itself needs neither.
    fn find(
        table: &Table,
        projection: &Projection,
        scanned: &Snapshot,
        mut allowance: RewindAllowance,
    ) -> Result<Option<Difference>> {
        if transaction::isolation() == Isolation::ReadCommitted {
            return Ok(None);
        }
        let own = Snapshot::of_transaction();
        // With two command ids, the snapshots would differ in the builder's own changes too.
        if own.to_pg_snapshot().covers(&scanned.to_pg_snapshot()) || own.cid() != scanned.cid() {
            return Ok(None);
        }
        let mut only_own = Vec::new();
        let mut only_scanned = Vec::new();
        // The two scans are merged, since each goes through the table in the order of its TIDs.
        let mut own_versions = versions(table, &own).peekable();
        let mut scanned_versions = versions(table, scanned).peekable();
        loop {
            let order = match (own_versions.peek(), scanned_versions.peek()) {
                (None, None) => break,
                (Some((first, _)), Some((second, _))) => first.cmp(second),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            match (
                own_versions.next_if(|_| order.is_le()),
                scanned_versions.next_if(|_| order.is_ge()),
            ) {
                (Some((_, tid)), None) => {
                    projection.check(&table.version(tid))?;
                    allowance.spend(None)?;
                    only_own.push(tid);
                }
                (None, Some((_, tid))) => {
                    allowance.spend(Some(&projection.key(&table.version(tid))?))?;
                    only_scanned.push(tid);
                }
                _ => {}
            }
        }
        drop((own_versions, scanned_versions));
        Ok(Some(Difference { own, only_own, only_scanned }))
    }

    /// Sends the changes that let the transaction search `backfill` in place of its own snapshot.
    fn rewind(
        self,
        session: &mut BackendSession,
        generation: Generation,
        table: &Table,
        projection: &Projection,
        backfill: mvcc::Snapshot,
    ) -> Result<Rewind> {
        let Difference { own, only_own, only_scanned } = self;
        let command =
            session.transaction.commands.stamp_rewind(own.cid(), transaction::subtransaction());
        for tuple in only_scanned.into_iter().map(|tid| table.version(tid)) {
            let side_record =
                Change::SideRecord(projection.routing(&tuple)?, projection.key(&tuple)?);
            session.send_stamped(generation, command, side_record)?;
        }
        for tuple in only_own.into_iter().map(|tid| table.version(tid)) {
            let version = Change::Version(projection.routing(&tuple)?, projection.row(&tuple)?);
            session.send_stamped(generation, command, version)?;
        }
        Ok(Rewind { own: own.to_pg_snapshot(), backfill, command })
    }
}

/// The versions that a snapshot sees, each with its TID in a form that can be compared.
fn versions<'a>(
    table: &'a Table,
    snapshot: &'a Snapshot,
) -> impl Iterator<Item = ((u32, u16), Tid)> {
    let mut scan = table.scan(snapshot);
    std::iter::from_fn(move || scan.next().map(|tuple| (tuple.tuple_id(), tuple.tid()))).fuse()
}
