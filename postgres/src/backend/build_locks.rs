//! The locks and the triggers that a build needs.

use super::indexes::{expect_owned, is_replaced, with_parts};
use super::{expect_named, trigger_installer, view_tables, with_session};
use crate::error::{OrRaise, refuse};
use crate::index_projection::IndexProjection;
use crate::pg::{self, Dependency, Lock, LockMode, Table, TableId, triggers};

/// Locks the table for a build, with its triggers in place. It must pass `check` before anything is
/// done to it, and again once it is locked.
pub fn lock_for_build(id: TableId, name: &str, check: impl Fn(&Table) -> IndexProjection) -> Table {
    let projection = Table::peek(id, |table| {
        let projection = check(table);
        for partition in id.with_partitions().into_iter().skip(1) {
            Table::peek(partition, |partition| expect_supported_partition(table, partition));
        }
        projection
    });
    with_session(|session| session.connection().map(|_| ())).or_raise();
    match projection.filter(IndexProjection::is_view) {
        Some(view) => view_tables::install_triggers(&view.base_tables()),
        None => trigger_installer::install_triggers(id),
    }
    let table = Table::open(id, LockMode::ShareUpdateExclusive).unwrap_or_else(|| {
        refuse!(UNDEFINED_TABLE, "the table has just been dropped");
    });
    expect_named(id, name);
    expect_owned(id, name);
    let is_exclusive = || with_parts(id).iter().any(|it| it.is_locked(LockMode::Exclusive));
    if is_replaced(id) || (pg::is_altering_or_truncating() && is_exclusive()) {
        // Its rows may still be the old ones, even if its columns already have their new types.
        refuse!(
            NOT_SUPPORTED,
            "cannot build an index while a command alters or truncates its table"
        );
    }
    if table.is_view() {
        check(&table);
        return table;
    }
    // A row that is yet to be captured would be in the backfill, and then be sent again.
    with_session(|session| session.transaction.captured_counts.expect_all_before_build(&table));
    check(&table);
    triggers::install(&table);
    prepare_partitions(&table);
    table
}

/// Keeps all that the index reads as it is, until the transaction ends. The caller must then read the
/// `projection` again, since a function may have been replaced during the wait.
pub fn lock_inputs(table: &Table, projection: impl FnOnce() -> IndexProjection) {
    let projection = projection();
    let id = table.id();
    let base_tables = projection.base_tables();
    pg::lock_together(&base_tables, LockMode::ShareUpdateExclusive);
    let dependencies = Dependency::lock_all(|snapshot| projection.dependencies(id, snapshot));
    if dependencies.into_iter().any(Dependency::is_uncommitted) {
        // Other writers would compute the former values until the commit. A reader could do so even
        // afterwards, since only a new lock makes it refresh its caches and plans.
        let all = id.with_partitions().into_iter().chain(base_tables.clone()).collect();
        // Readers that wait for one of the view's tables have locked the view, and will get a new lock.
        let may_have_readers = !base_tables.iter().any(|it| it.is_locked(LockMode::Exclusive));
        let mode = |it| match it == id && may_have_readers {
            true => LockMode::Exclusive,
            false => LockMode::ShareRowExclusive,
        };
        pg::lock_each_together(&all, mode);
        all.into_iter().for_each(TableId::keep_locks);
    }
    base_tables.iter().chain([&id]).for_each(|&it| Lock::of_builder(it).acquire());
    view_tables::prepare(&base_tables);
}

/// Locks the table's partitions for a build, with their triggers in place.
pub fn prepare_partitions(table: &Table) {
    if table.id().is_partitioned() {
        for partition in table.heaps(LockMode::ShareUpdateExclusive) {
            expect_supported_partition(table, &partition);
            // The counts of a partition that has just been emptied are reset by the build.
            if partition.is_in_use() && !is_replaced(table.id()) && partition.pages() > 0 {
                with_session(|it| {
                    it.transaction.captured_counts.expect_all_before_build(&partition)
                });
            }
            triggers::install(&partition);
        }
    }
}

fn expect_supported_partition(table: &Table, partition: &Table) {
    if let Some(reason) = partition.unsupported_storage_reason() {
        refuse!(
            NOT_SUPPORTED,
            "cannot index \"{}\", because its partition \"{}\" {reason}",
            table.name(),
            partition.name()
        );
    }
}
