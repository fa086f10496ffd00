//! What a table keeps doing while its index is stale.
//!
//! No generation takes its changes. But a deposed primary must still acknowledge none of them, and a row
//! that the index could not hold must still be refused, or the rebuild would fail. Both rest on the
//! triggers, and on asking [`BackendSession::captures`] about each change.

use super::indexes::live_generation;
use super::session::BackendSession;
use super::{view_tables, with_session};
use crate::catalogue::{self, CatalogueRow};
use crate::error::OrRaise;
use crate::index_projection::IndexProjection;
use crate::pg::{self, Lock, LockMode, Snapshot, Table, TableId, transaction, triggers};
use crate::projection::HeapProjection;
use crate::wire::Call;

/// Makes the indexes that read a table stale, before `pg_surgery` changes its rows. No rollback undoes
/// either. They are rebuilt once the transaction has ended, since its lock keeps builds out until then.
pub fn before_surgery(table: TableId) {
    // `pg_surgery` itself refuses these calls.
    if transaction::is_standby() || !table.is_owned() || !pg::has_extension() {
        return;
    }
    Lock::on_table(table, LockMode::ShareUpdateExclusive).acquire();
    if triggers::are_in_catalogue(table) {
        let own = catalogue::find(table.root()).map(|it| it.table);
        for indexed in view_tables::views_of(table).into_iter().chain(own) {
            with_session(|it| it.connection()?.call::<()>(Call::Suspend(indexed, None))).or_raise();
        }
    }
}

/// Follows a command that may have made partitions come or go. The index's own list of them is no guide,
/// since it is no longer kept up.
pub fn follow_partitions(entry: &CatalogueRow) {
    let root = entry.table;
    if !(pg::has_reparented_tables() && root.is_partitioned() && triggers::are_in_catalogue(root)) {
        return;
    }
    let mut locked = root.with_partitions();
    locked.retain(|it| it.is_locked(LockMode::ShareUpdateExclusive));
    if locked.is_empty() || live_generation(entry).is_some() {
        return;
    }
    // Without a descriptor, the relay has not been asked yet.
    with_session(|session| session.captures(root)).or_raise();
    let is_new =
        |&id: &TableId| id.is_locked(LockMode::Exclusive) && !triggers::are_in_catalogue(id);
    for partition in
        locked.into_iter().filter(is_new).filter_map(|id| Table::open(id, LockMode::Held))
    {
        if !partition.id().is_partitioned() && partition.unsupported_storage_reason().is_none() {
            triggers::install(&partition);
            with_session(|session| check_rows(session, &partition)).or_raise();
        }
    }
}

fn check_rows(session: &mut BackendSession, partition: &Table) -> snapdex_schema::Result<()> {
    session.forget_captures();
    for capture in session.captures(partition.id())?.iter() {
        let IndexProjection::Table(projection) = &capture.projection else { continue };
        let snapshot = Snapshot::latest();
        let mut scan = partition.scan(&snapshot);
        while let Some(tuple) = scan.next() {
            projection.check(&tuple)?;
        }
    }
    Ok(())
}
