//! The locks and the triggers that a build needs.
//!
//! One rule holds for a build, for a rebuild within a command, and for one after a redefinition:
//!
//! - It takes all its locks [together](pg::lock_together), before it has any other. For a command that
//!   locks a table exclusively, that is before the command begins, and includes the command's own lock.
//! - None of them keeps a reader out. A statement that a redefinition has overtaken is refused instead:
//!   see [`pg::redefinition_notices`].
//! - They keep writers out only where a writer would compute former values, or could not be waited for.

use std::collections::BTreeSet;

use super::announcements::has_redefinition;
use super::indexes::{expect_owned, is_replaced, live_generation, with_parts};
use super::{expect_named, trigger_installer, view_tables, with_session};
use crate::catalogue;
use crate::error::{OrRaise, refuse};
use crate::index_projection::IndexProjection;
use crate::pg::{self, Dependency, Lock, LockMode, Snapshot, Table, TableId, triggers};

/// Locks the table for a build, with its triggers in place. It must pass `check` before anything is
/// done to it, and again once it is locked.
pub fn lock_for_build(id: TableId, name: &str, check: impl Fn(&Table) -> IndexProjection) -> Table {
    let look = |table: &Table| {
        let projection = check(table);
        for partition in id.with_partitions().into_iter().skip(1) {
            Table::peek(partition, |partition| expect_supported_partition(table, partition));
        }
        projection
    };
    let projection = pg::without_keeping_locks(|| Table::peek(id, look));
    with_session(|session| session.connection().map(|_| ())).or_raise();
    if let Some(projection) = projection {
        match projection.is_view() {
            true => view_tables::install_triggers(&projection.base_tables()),
            false => trigger_installer::install_triggers(id),
        }
        pg::lock_together(BuildInputs::of(id, &projection).locks());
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
    let mut inputs = BuildInputs::of(id, &projection);
    loop {
        pg::lock_together(inputs.locks());
        // A redefinition that we waited for may have brought in more objects.
        let locked = std::mem::replace(&mut inputs, BuildInputs::of(id, &projection));
        if inputs.dependencies.is_subset(&locked.dependencies) {
            break;
        }
    }
    if inputs.is_redefined() {
        pg::redefinition_notices::send(id);
        inputs.tables.iter().for_each(|it| it.invalidate());
    }
    let base_tables = projection.base_tables();
    base_tables.iter().chain([&id]).for_each(|&it| Lock::of_builder(it).acquire());
    view_tables::prepare(&base_tables);
}

/// Takes the locks for all the rebuilds that a redefinition is about to cause.
pub fn lock_redefined_indexes() {
    if !has_redefinition() {
        return;
    }
    let snapshot = Snapshot::latest();
    let mut locks = Vec::new();
    for entry in catalogue::read(&snapshot) {
        if let Some(index) = &entry.descriptor
            && index
                .identity_at(&snapshot)
                .is_some_and(|it| !it.has_dependencies_of(&index.identity))
            && live_generation(&entry).is_some()
        {
            locks.extend(BuildInputs::of(index.table, &index.projection).locks());
        }
    }
    pg::lock_together(locks);
}

/// The locks for each indexed view that a command may rebuild, given the tables or views that it will lock
/// exclusively. The rebuild could not wait for the writers of the other tables, who may need those. So
/// they are kept out until its capture has begun.
pub fn for_command(exclusive: &[TableId]) -> Vec<(TableId, Lock)> {
    let mut all = Vec::new();
    for index in catalogue::read(&Snapshot::latest()).into_iter().filter_map(|it| it.descriptor) {
        if exclusive.iter().any(|&it| index.projection.depends_on(it)) {
            let tables = index.projection.base_tables().into_iter();
            let mut locks = BuildInputs::of(index.table, &index.projection).locks();
            locks.extend(tables.map(|it| Lock::on_table(it, LockMode::Share)));
            all.extend(locks.into_iter().map(|lock| (index.table, lock)));
        }
    }
    all
}

/// All that must stay as it is from the start of a build until its commit.
struct BuildInputs {
    /// The table with its partitions, or the view with its tables.
    tables: Vec<TableId>,
    dependencies: BTreeSet<Dependency>,
}

impl BuildInputs {
    fn of(id: TableId, projection: &IndexProjection) -> BuildInputs {
        BuildInputs {
            tables: id.with_partitions().into_iter().chain(projection.base_tables()).collect(),
            dependencies: projection.dependencies(id, &Snapshot::latest()),
        }
    }

    /// Whether other transactions would compute other values than this one, until it commits.
    fn is_redefined(&self) -> bool {
        self.dependencies.iter().any(|it| it.is_uncommitted())
    }

    fn locks(&self) -> Vec<Lock> {
        let mode = match self.is_redefined() {
            true => LockMode::ShareRowExclusive,
            false => LockMode::ShareUpdateExclusive,
        };
        let tables = self.tables.iter().map(|&it| Lock::on_table(it, mode));
        tables.chain(self.dependencies.iter().map(|it| it.lock(LockMode::Share))).collect()
    }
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
