//! Following the commands that add partitions to an indexed table, or take them away.
//!
//! One generation has the rows of all partitions. A partition that comes is sent to it as a version
//! for each row, and one that goes as a side record for each. These are ordinary changes of the
//! transaction, so they commit and roll back with it.
//!
//! ```text
//!   CREATE, ATTACH        added when the command ends
//!   DETACH                removed when the command ends
//!   DETACH CONCURRENTLY   removed when its first transaction commits, as queries then leave it out
//!   DROP                  removed before anything is deleted
//!   TRUNCATE              removed before, and added again afterwards
//! ```
//!
//! Whatever else has happened to a partition's rows when a command ends, the index is rebuilt. So
//! it is if the nodes could not hold that many changes. If a command goes unnoticed, the partitions
//! no longer have the identities that the index recorded, and it is stale.

use snapdex_link::RewindAllowance;
use snapdex_mvcc::Generation;
use snapdex_schema::Result;

use super::heap::{self, Heap};
use super::index_changes::IndexChanges;
use super::partition_changes::{PartitionChange, PartitionScan};
use super::session::BackendSession;
use super::{earlier_writers, refuse_change, with_session};
use crate::catalogue::{self, IndexDescriptor};
use crate::error::OrRaise;
use crate::pg::transaction::{self, Isolation};
use crate::pg::triggers::{self, TriggerState};
use crate::pg::{LockMode, PartitionIdentity, Partitions, Snapshot, Table, TableId};
use crate::wire::{Call, CaptureTarget, Change};
use crate::xid::PgSnapshot;

/// Whether an index could be brought up to date with its table's partitions.
#[derive(PartialEq, Eq)]
pub enum Followed {
    Yes,
    NeedsRebuild,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Direction {
    Adding,
    Removing,
}

/// Whether this transaction may have altered any of the index's partitions.
pub fn are_locked(descriptor: &IndexDescriptor, index_changes: &IndexChanges) -> bool {
    index_changes.partitions.generations().contains(&descriptor.generation)
        || descriptor.partitions.keys().any(|it| it.is_locked(LockMode::ShareUpdateExclusive))
}

/// Sends the table's index the partitions that this transaction has made come and go.
pub fn follow(table: TableId) -> Followed {
    if !table.is_partitioned() {
        return Followed::Yes;
    }
    // Other transactions may commit changes to other partitions, so one snapshot must show both.
    let snapshot = Snapshot::latest();
    let Some(index) = catalogue::descriptor_at(table, &snapshot) else { return Followed::Yes };
    let found = PartitionIdentity::read_all(table, &snapshot);
    let expected = expected(&index);
    for &id in found.keys().filter(|it| it.is_locked(LockMode::ShareUpdateExclusive)) {
        expect_supported(&index, id, expected.contains_key(&id));
    }
    let is_abandoned = is_abandoned(&index);
    if (found == expected && !is_abandoned) || !is_live(&index) {
        return Followed::Yes;
    }
    let removed = || expected.iter().filter(|(id, _)| !found.contains_key(id));
    // Even a rebuild needs this, since other sessions take them for partitions until the commit.
    if removed().filter(|(id, _)| shut_out_writers(**id)).count() > 0 {
        // They may have been truncated or moved during the wait.
        return follow(table);
    }
    let has_changed = |(id, identity)| found.get(id).is_some_and(|it| it != identity);
    if is_abandoned || expected.iter().any(has_changed) {
        return Followed::NeedsRebuild;
    }

    for (&id, identity) in removed() {
        if remove(&index, id, identity) == Followed::NeedsRebuild {
            return Followed::NeedsRebuild;
        }
    }
    let added = Vec::from_iter(found.into_keys().filter(|id| !expected.contains_key(id)));
    for &id in added.iter().filter(|id| !id.is_partitioned()) {
        let partition = Table::open(id, LockMode::ShareRowExclusive).expect("it is attached");
        triggers::install(&partition);
        if send_rows(&index, partition, Direction::Adding) == Followed::NeedsRebuild {
            return Followed::NeedsRebuild;
        }
    }
    let mut with_triggers = PartitionIdentity::read_all(table, &Snapshot::latest());
    for (id, identity) in added.iter().filter_map(|id| with_triggers.remove_entry(id)) {
        record(index.generation, PartitionChange::Added(id, identity));
    }
    Followed::Yes
}

/// Whether the index has the rows that the partition has now, or there is no index.
pub fn is_up_to_date(partition: TableId) -> bool {
    let index = catalogue::descriptor_at(partition.root(), &Snapshot::latest());
    let storage = Table::open(partition, LockMode::Held).map(|it| it.storage());
    index.is_none_or(|index| {
        !is_abandoned(&index)
            && expected(&index).get(&partition).is_some_and(|it| it.storage == storage)
    })
}

/// Removes the partitions among and within these tables, which are locked and about to be dropped.
pub fn before_drop(tables: &[TableId]) {
    for &table in tables.iter().filter(|it| !tables.contains(&it.root())) {
        remove_with_partitions(table);
    }
}

/// Removes a partition that is locked, and whose rows are about to go, with its own partitions.
pub fn remove_with_partitions(partition: TableId) {
    let Some(entry) = catalogue::find(partition.root()) else { return };
    // Even without a descriptor, the commit must be confirmed.
    if entry.descriptor.is_none() && triggers::are_in_catalogue(entry.table) {
        with_session(|session| session.captures(entry.table)).or_raise();
    }
    let Some(index) = entry.descriptor.filter(is_live) else { return };
    let expected = expected(&index);
    for (&id, identity) in
        partition.with_partitions().iter().filter_map(|id| expected.get_key_value(id))
    {
        if remove(&index, id, identity) == Followed::NeedsRebuild {
            return record(index.generation, PartitionChange::Abandoned);
        }
    }
}

/// Takes our triggers off a table that is no longer a partition, and off its own partitions.
pub fn after_detach(table: TableId) {
    for id in table.with_partitions().into_iter().filter(|&id| triggers::are_in_catalogue(id)) {
        if catalogue::find(id.root()).is_none() {
            Table::open(id, LockMode::Exclusive).inspect(triggers::remove);
        }
    }
}

/// Records that `COPY FREEZE` has put a row in a partition, which shows it to older snapshots too.
pub fn record_frozen_row(captures: &[CaptureTarget]) {
    with_session(|session| {
        let changes = &mut session.transaction.index_changes.partitions;
        for &CaptureTarget { generation, .. } in captures {
            if !changes.has_changed_rows(generation) {
                let own = Snapshot::executing();
                let scan = PartitionScan {
                    cid: own.cid(),
                    snapshot: own.to_pg_snapshot(),
                    equivalent: None,
                };
                changes.record(generation, PartitionChange::Scanned(scan));
            }
        }
    });
}

fn expected(index: &IndexDescriptor) -> Partitions {
    with_session(|session| session.transaction.index_changes.expected_partitions(index))
}

fn is_abandoned(index: &IndexDescriptor) -> bool {
    with_session(|it| it.transaction.index_changes.partitions.has_abandoned(index.generation))
}

fn expect_supported(index: &IndexDescriptor, id: TableId, is_indexed: bool) {
    let Some(partition) = Table::open(id, LockMode::Held) else { return };
    if let Some(reason) = partition.unsupported_storage_reason() {
        refuse_change(index, &format!("its partition \"{}\" {reason}", partition.name()));
    }
    if is_indexed && !id.is_partitioned() && triggers::state(&partition) == TriggerState::Partial {
        refuse_change(index, "it needs all its triggers, always enabled");
    }
}

/// Whether the index is not stale. The relay is asked afresh, so that it checks the partitions
/// first. Every difference that is left is then this transaction's own work.
fn is_live(index: &IndexDescriptor) -> bool {
    with_session(BackendSession::forget_captures);
    let captures = with_session(|session| session.captures(index.table)).or_raise();
    captures.iter().any(|capture| capture.generation == index.generation)
}

fn record(generation: Generation, change: PartitionChange) {
    with_session(|session| {
        session.transaction.index_changes.partitions.record(generation, change);
        session.forget_captures();
    });
}

/// Makes a partition's writers wait for the commit, and then ask again where their changes go. Only
/// `DETACH CONCURRENTLY` has not locked it. Returns whether it took a lock.
fn shut_out_writers(partition: TableId) -> bool {
    if partition.is_locked(LockMode::ShareRowExclusive) {
        return false;
    }
    // Unlike the wait for the lock, this one holds up no new writer.
    partition.wait_for_writers();
    Table::open(partition, LockMode::ShareRowExclusive)
        .inspect(|_| partition.invalidate())
        .is_some()
}

fn remove(index: &IndexDescriptor, id: TableId, identity: &PartitionIdentity) -> Followed {
    if identity.storage.is_some() {
        let partition = Table::open(id, LockMode::ShareRowExclusive);
        let Some(partition) = partition.filter(|it| Some(it.storage()) == identity.storage) else {
            return Followed::NeedsRebuild;
        };
        if send_rows(index, partition, Direction::Removing) == Followed::NeedsRebuild {
            return Followed::NeedsRebuild;
        }
    }
    record(index.generation, PartitionChange::Removed(id));
    Followed::Yes
}

/// Sends a change for each row of a partition whose lock keeps writers out.
fn send_rows(index: &IndexDescriptor, partition: Table, direction: Direction) -> Followed {
    let id = partition.id();
    id.keep_locks();
    let heap = Heap::new(index.table, partition, &index.projection);
    if direction == Direction::Adding {
        with_session(|session| session.transaction.captured_counts.reset(id));
    } else if !with_session(|session| session.transaction.captured_counts.has_all(id)) {
        return Followed::NeedsRebuild;
    }
    // No snapshot sees a row in it, so none need be refused, unless an older one can still add rows.
    if heap.table.pages() == 0 && !id.is_being_detached() {
        return Followed::Yes;
    }
    earlier_writers::wait(std::slice::from_ref(&heap));
    let cid = transaction::use_command();
    let snapshot = Snapshot::latest();
    let send = |session: &mut BackendSession| {
        if !fits(session, &heap, &snapshot, direction)? {
            return Ok(Followed::NeedsRebuild);
        }
        let mut send = |change| session.send(index.generation, cid, change);
        if direction == Direction::Adding {
            heap.read_rows(&snapshot, |routing, row| send(Change::Version(routing, row)))?;
        } else {
            let Heap { table, projection, .. } = &heap;
            let mut scan = table.scan(&snapshot);
            while let Some(tuple) = scan.next() {
                send(Change::SideRecord(projection.routing(&tuple)?, projection.key(&tuple)?))?;
            }
        }
        Ok(Followed::Yes)
    };
    let followed = with_session(send).or_raise();
    let equivalent = equivalent_own_snapshot(&heap.table, &snapshot);
    let scan = PartitionScan { cid, snapshot: snapshot.to_pg_snapshot(), equivalent };
    record(index.generation, PartitionChange::Scanned(scan));
    transaction::next_command();
    followed
}

/// Whether the nodes can hold a change for each row, and still have room for other writers.
fn fits(
    session: &mut BackendSession,
    heap: &Heap,
    snapshot: &Snapshot,
    direction: Direction,
) -> Result<bool> {
    let mut allowance: RewindAllowance = session.connection()?.call(Call::Allowance)?;
    let mut scan = heap.table.scan(snapshot);
    while let Some(tuple) = scan.next() {
        let ended = (direction == Direction::Removing).then(|| heap.projection.key(&tuple));
        if allowance.spend(ended.transpose()?.as_ref()).is_err() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The transaction's only snapshot, if it has one, and that sees the same versions as `scanned`.
fn equivalent_own_snapshot(table: &Table, scanned: &Snapshot) -> Option<PgSnapshot> {
    let own =
        (transaction::isolation() != Isolation::ReadCommitted).then(Snapshot::of_transaction)?;
    let pg_snapshot = own.to_pg_snapshot();
    (pg_snapshot.covers(&scanned.to_pg_snapshot())
        || heap::versions(table, &own)
            .map(|it| it.0)
            .eq(heap::versions(table, scanned).map(|it| it.0)))
    .then_some(pg_snapshot)
}
