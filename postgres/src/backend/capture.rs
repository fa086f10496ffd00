//! Change capture: turning a row that has just been written into side records and versions.
//!
//! This runs before the statement goes on to anything else, while the row is locked. So changes
//! reach the shards in the order in which they were made, however statements nest, and there is
//! never a change that a search could see and the relay has not been told of. For the exceptions,
//! see [`super::uncaptured_rows`].

use snapdex_protocol::to_database::NO_GENERATION;
use snapdex_schema::Result;

use super::connection::await_deposition;
use super::session::BackendSession;
use super::view_rows::ViewRows;
use super::{announcements, partitions, redefinitions, with_session};
use crate::error::{OrRaise, refuse};
use crate::index_projection::{IndexProjection, ViewTable};
use crate::pg::triggers;
use crate::pg::{
    self, ChangedRow, CommandId, IndexesTable, LockMode, Table, TableId, Tid, Tuple, transaction,
};
use crate::projection::{HeapProjection, Projection};
use crate::wire::{CaptureTarget, Change};

/// Fails unless the changes of a statement that is about to write the table can be captured in
/// order, and will stay in the table.
pub fn before_writing(id: TableId) {
    let Some(table) = Table::open(id, LockMode::Held) else { return };
    guard_catalogue(&table);
    // Of the partitioned tables in a tree, only the topmost has our triggers.
    if !triggers::are_in_catalogue(if id.is_partitioned() { id.root() } else { id }) {
        return super::epoch_confirmation::note_target(id);
    }
    // The change could go to the old storage after that has been copied.
    if pg::is_moving_rows()
        && id.with_partitions().iter().any(|it| it.is_locked(LockMode::Exclusive))
    {
        refuse!(
            NOT_SUPPORTED,
            "cannot write \"{}\" while CLUSTER or VACUUM FULL moves its rows",
            table.name()
        );
    }
    with_session(|session| {
        session.transaction.captured_counts.watch(&table);
        for heap in session.transaction.captured_counts.lagging_heaps(id) {
            if needs_changes(session, heap).or_raise() {
                session.transaction.captured_counts.expect_all(heap);
            }
        }
    });
}

/// Fails if the table is the extension's, and the role that is about to change it is no superuser.
/// A forged row could give one table another's index, and `pg_write_all_data` needs no grant.
pub(super) fn guard_catalogue(table: &Table) {
    if pg::is_source_of_identity(table.id()) && transaction::is_superuser() {
        announcements::note_unknown_change();
    }
    let is_keys = pg::keys_table::is(table);
    if !is_keys && !IndexesTable::is(table) {
        return;
    }
    if !transaction::is_superuser() {
        refuse!(NO_PRIVILEGE, "only a superuser may write snapdex.{}", table.name());
    }
    if is_keys {
        return announcements::note_unknown_change();
    }
    // Deleting or changing a row drops its index, which a deposed primary must not go on serving.
    await_deposition().or_raise();
    announcements::note_unknown_change();
    super::restores::note_written_catalogue();
}

/// Captures a row that the executor has handed over.
pub fn from_executor(ChangedRow { table, cid, old, new }: ChangedRow) {
    with_session(|session| {
        let captures = session.captures(table.id())?;
        session.transaction.captured_counts.count(table.id(), old.is_some(), new.is_some());
        send(session, table, &captures, cid, old, new)
    })
    .or_raise();
}

/// Captures a row from the TIDs of its old and new versions.
pub fn stored(table: TableId, old: Option<Tid>, new: Option<Tid>) {
    let table = Table::open(table, LockMode::Held).expect("it is being written");
    let captures = with_session(|session| session.captures(table.id())).or_raise();
    with_session(|it| {
        it.transaction.captured_counts.count(table.id(), old.is_some(), new.is_some())
    });
    if !captures.is_empty() {
        let (old, ended_by) = old.map(|tid| table.ended(tid)).unzip();
        let (new, made_by) = new.map(|tid| table.made(tid)).unzip();
        // `COPY FREEZE` shows its rows to every snapshot. That follows a `TRUNCATE` or a rewrite,
        // whose new generation refuses older snapshots, or else a move, which keeps the generation.
        if new.as_ref().is_some_and(Tuple::is_frozen)
            && with_session(|session| session.transaction.index_changes.has_moved(table.id()))
        {
            refuse!(
                NOT_SUPPORTED,
                "cannot COPY FREEZE into \"{}\" after CLUSTER or SET TABLESPACE; leave FREEZE out",
                table.name()
            );
        }
        if new.as_ref().is_some_and(Tuple::is_frozen) && table.is_partition() {
            partitions::record_frozen_row(&captures);
        }
        let cid = made_by.or(ended_by).unwrap_or_default();
        with_session(|session| send(session, &table, &captures, cid, old, new)).or_raise();
    }
}

/// Whether some generation that outlives the running command needs the table's changes.
pub(super) fn needs_changes(session: &mut BackendSession, table: TableId) -> Result<bool> {
    let captures = session.captures(table)?;
    let index_changes = &session.transaction.index_changes;
    Ok(!index_changes.is_replaced(table)
        && captures
            .iter()
            .filter(|capture| capture.generation != NO_GENERATION)
            .any(|capture| index_changes.retired().all(|it| it != capture.generation)))
}

/// An insert has no `old`, a delete has no `new`, and an update has both.
fn send(
    session: &mut BackendSession,
    table: &Table,
    captures: &[CaptureTarget],
    cid: CommandId,
    old: Option<Tuple>,
    new: Option<Tuple>,
) -> Result<()> {
    if let Some(inserter) = old.as_ref().and_then(Tuple::concurrent_inserter) {
        session.transaction.concurrent_overwrites.record(table.id(), inserter, cid);
    }
    for &CaptureTarget { generation, ref projection } in captures {
        let index_changes = &session.transaction.index_changes;
        let (old, new) = (old.as_ref(), new.as_ref());
        match projection {
            _ if index_changes.retired().any(|it| it == generation) => {}
            // A row that a lost index could not hold would make its rebuild fail. That does not matter
            // if this transaction has dropped or replaced the index.
            IndexProjection::Table(projection) if generation == NO_GENERATION => {
                if let Some(new) = new.filter(|_| index_changes.of(table.id().root()).is_none()) {
                    projection.check(new)?;
                }
            }
            IndexProjection::View(view) if generation == NO_GENERATION => {
                if let Some(new) = new.filter(|_| index_changes.of(view.view).is_none()) {
                    session.transaction.stale_views.check(view, table, old, new)?;
                }
            }
            IndexProjection::Table(projection) => {
                expect_unique_key(session, table, projection, old, new)?;
                if old.zip(new).is_some_and(|(old, new)| projection.is_unchanged(old, new)) {
                    continue;
                }
                if let Some(old) = old {
                    let change = Change::SideRecord(projection.routing(old)?, projection.key(old)?);
                    session.send(generation, cid, change)?;
                }
                if let Some(new) = new {
                    let change = Change::Version(projection.routing(new)?, projection.row(new)?);
                    session.send(generation, cid, change)?;
                }
            }
            IndexProjection::View(view) => {
                for id in view.uses_of(table.id()) {
                    let ViewTable { key, rest } = &view.tables[id.index()];
                    expect_unique_key(session, table, key, old, new)?;
                    if old.zip(new).is_some_and(|(old, new)| rest.is_unchanged(old, new)) {
                        continue;
                    }
                    let rows = session.transaction.view_rows.entry((generation, id));
                    let rows = rows.or_insert_with(|| {
                        redefinitions::expect_same_dependencies(generation);
                        ViewRows::new(table, view, id)
                    });
                    for change in rows.changes(table, old, new)?.into_iter().flatten() {
                        session.send(generation, cid, change)?;
                    }
                }
            }
        }
    }
    Ok(())
}

/// A side record names a row by its key, which must therefore be unique at every instant. The primary key
/// can be missing or switched off for a while, so we check the outcome of the write itself. A table that is
/// being replaced will be scanned anyway.
fn expect_unique_key(
    session: &BackendSession,
    table: &Table,
    projection: &Projection,
    old: Option<&Tuple>,
    new: Option<&Tuple>,
) -> Result<()> {
    if let Some(new) = new
        && !session.transaction.index_changes.is_replaced(table.id())
        && !projection.has_unique_key(table, old, new)?
    {
        refuse!(
            NOT_SUPPORTED,
            "cannot write \"{}\" while its primary key is missing or not enforced",
            table.name()
        );
    }
    Ok(())
}
