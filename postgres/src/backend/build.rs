//! Building a generation while its table takes writes.
//!
//! ```text
//!   read the identity ─► start capturing ─► wait for the writers so far ─► snapshot B ─► backfill ─► catalogue
//! ```
//!
//! A writer that missed the start of the capture has ended by B, and so is in the backfill whole.
//! Any other sends all its changes, and the shards apply them on top unless B includes it. The
//! builder's own earlier changes go in the backfill, since they cannot be undone without undoing
//! the build.
//!
//! The caller's locks keep the identity as it is until the commit. Should anything get past them, the
//! index is stale from the start, because it has the identity from before its first change.
//!
//! A partitioned table's partitions, or a view's tables, are all scanned at B.
//!
//! A REPEATABLE READ builder goes on reading at a snapshot from before B. It *rewinds* the backfill:
//! it sends, as changes of its own that are never committed, whatever turns B's rows into those of
//! its snapshot. It then searches at B.

use std::cmp::Ordering;

use snapdex_link::RewindAllowance;
use snapdex_mvcc::{self as mvcc, Generation};
use snapdex_relay::definition::{IndexName, StoredDefinition};
use snapdex_schema::{IndexDefinition, Result};

use super::heap::{Heap, versions};
use super::index_changes::{BuiltGeneration, Rewind};
use super::session::BackendSession;
use super::{announcements, backfill, earlier_writers};
use crate::catalogue::{self, FeedId, IndexDescriptor, StoredRow};
use crate::error::too_early;
use crate::index_projection::IndexProjection;
use crate::pg::transaction::{self, Isolation};
use crate::pg::{BuildProgress, LockMode, PartitionIdentity, Snapshot, Table, Tid, command_locks};
use crate::wire::{Call, Change};

/// The inputs of a build. The caller's lock keeps other builds and every `ALTER` off the table
/// and its partitions.
pub struct IndexBuild<'a> {
    pub table: &'a Table,
    pub body: &'a str,
    pub index_name: IndexName,
    pub definition: IndexDefinition,
    pub projection: IndexProjection,
    /// The generation that it replaces.
    pub retired: Option<Generation>,
    /// The retired generation's definition, if this transaction has not written the table.
    pub predecessor: Option<&'a IndexDefinition>,
}

impl IndexBuild<'_> {
    pub fn run(self, session: &mut BackendSession) -> Result<()> {
        let IndexBuild { table, body, index_name, definition, projection, retired, predecessor } =
            self;
        let owner = table.id().owner().expect("the table is locked");
        let rows = catalogue::read(&Snapshot::latest());
        let is_superuser =
            match rows.iter().any(|it| it.table == table.id() && it.generation.is_some()) {
                true => transaction::is_superuser(),
                false => transaction::builds_as_superuser(owner),
            };
        let indexed = rows.into_iter().map(|row| row.table);
        let owned = indexed.filter(|other| other.owner() == Some(owner)).collect();
        transaction::next_command();
        let identity = projection.identity(table.id(), &Snapshot::latest());
        session.transaction.is_creating = true;
        let (generation, feed_id): (Generation, FeedId) =
            session.begin_writing()?.call(Call::Create {
                table: table.id(),
                definition: definition.clone(),
                projection: projection.clone(),
                owner,
                owned,
                is_superuser,
            })?;
        session.transaction.is_creating = false;
        session.transaction.index_changes.record_begun(generation);
        let progress = BuildProgress::start(table.id());
        let heaps = Heap::all(table, &projection);
        earlier_writers::wait(&heaps);
        command_locks::release_of(table.id());
        transaction::next_command();

        let snapshot = Snapshot::latest();
        let connection = session.connection()?;
        backfill::send(connection, &heaps, &snapshot, &definition, &progress)?;
        let scanned = snapshot.to_pg_snapshot();
        let (backfill, allowance) = connection.call(Call::CompleteBackfill(scanned.clone()))?;
        let mut inputs = heaps.iter().map(|heap| &heap.table).chain([table]);
        let blocks_writers = inputs.any(|input| input.id().is_locked(LockMode::Share));
        let is_served_meanwhile = retired.is_some() && !blocks_writers;
        // This can take longer than any one call may.
        let await_ready =
            || Call::AwaitReady(generation, is_served_meanwhile, crate::settings::timeout() / 4);
        while !connection.call::<bool>(await_ready())? {}
        let rebuilt_at = predecessor.map(|_| scanned.clone());
        let (rewind, rewind_refusal) = match Difference::find(table, &heaps, &snapshot, allowance) {
            Ok(None) => (None, None),
            Ok(Some(it)) => (Some(it.rewind(session, generation, backfill)?), None),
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
        heaps.iter().for_each(|heap| session.transaction.captured_counts.reset(heap.table.id()));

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
            partitions: PartitionIdentity::read_all(table.id(), &snapshot),
            repartitioned_by: None,
        };
        let is_secured = descriptor.identity.has_row_security;
        let stored = StoredDefinition::new(index_name, &descriptor.definition, is_secured);
        announcements::write_row(
            table.id(),
            Some((&StoredRow::built(table, stored, &descriptor), body)),
        );
        Ok(())
    }
}

/// The versions in which a transaction's only snapshot differs from a later one that was scanned.
struct Difference<'a> {
    own: Snapshot,
    only_own: Vec<(&'a Heap, Tid)>,
    only_scanned: Vec<(&'a Heap, Tid)>,
}

impl<'a> Difference<'a> {
    /// Returns `None` if the transaction has no older snapshot. It fails if the allowance is too
    /// small, the index cannot hold a row, or that snapshot has a partition that was not scanned. None of
    /// those stops the build itself.
    fn find(
        table: &Table,
        heaps: &'a [Heap],
        scanned: &Snapshot,
        mut allowance: RewindAllowance,
    ) -> Result<Option<Difference<'a>>> {
        if transaction::isolation() == Isolation::ReadCommitted {
            return Ok(None);
        }
        let own = Snapshot::of_transaction();
        // With two command ids, the snapshots would differ in the builder's own changes too.
        if own.to_pg_snapshot().covers(&scanned.to_pg_snapshot()) || own.cid() != scanned.cid() {
            return Ok(None);
        }
        if PartitionIdentity::read_all(table.id(), &own).keys().any(|it| it.is_being_detached()) {
            return Err(too_early(&table.name()));
        }
        let mut difference = Difference { own, only_own: Vec::new(), only_scanned: Vec::new() };
        for heap in heaps {
            difference.add(heap, scanned, &mut allowance)?;
        }
        Ok(Some(difference))
    }

    fn add(
        &mut self,
        heap: &'a Heap,
        scanned: &Snapshot,
        allowance: &mut RewindAllowance,
    ) -> Result<()> {
        let Difference { own, only_own, only_scanned } = self;
        let table = &heap.table;
        // The two scans are merged, since each goes through the table in the order of its TIDs.
        let mut own_versions = versions(table, own).peekable();
        let mut scanned_versions = versions(table, scanned).peekable();
        loop {
            let order = match (own_versions.peek(), scanned_versions.peek()) {
                (None, None) => return Ok(()),
                (Some((first, _)), Some((second, _))) => first.cmp(second),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            match (
                own_versions.next_if(|_| order.is_le()),
                scanned_versions.next_if(|_| order.is_ge()),
            ) {
                (Some((_, tid)), None) => {
                    heap.version(&table.version(tid))?;
                    allowance.spend(None)?;
                    only_own.push((heap, tid));
                }
                (None, Some((_, tid))) => {
                    let ended = heap.side_record(&table.version(tid))?;
                    allowance.spend(ended.as_ref().map(|(_, key)| key))?;
                    only_scanned.push((heap, tid));
                }
                _ => {}
            }
        }
    }

    /// Sends the changes that let the transaction search `backfill` in place of its own snapshot.
    fn rewind(
        self,
        session: &mut BackendSession,
        generation: Generation,
        backfill: mvcc::Snapshot,
    ) -> Result<Rewind> {
        let Difference { own, only_own, only_scanned } = self;
        let command =
            session.transaction.commands.stamp_rewind(own.cid(), transaction::subtransaction());
        for (heap, tid) in only_scanned {
            if let Some((routing, key)) = heap.side_record(&heap.table.version(tid))? {
                session.send_stamped(generation, command, Change::SideRecord(routing, key))?;
            }
        }
        for (heap, tid) in only_own {
            if let Some((routing, row)) = heap.version(&heap.table.version(tid))? {
                session.send_stamped(generation, command, Change::Version(routing, row))?;
            }
        }
        Ok(Rewind { own: own.to_pg_snapshot(), backfill, command })
    }
}
