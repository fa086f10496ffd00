//! Changes to what an index's values are computed from, such as an enum's labels.

use snapdex_mvcc::Generation;

use super::announcements::{self, has_redefinition};
use super::index_changes::IndexChanges;
use super::indexes::{live_generation, renew};
use super::{partitions, with_session_if_free};
use crate::catalogue::{self, CatalogueRow, IndexDescriptor};
use crate::error::refuse;
use crate::pg::redefinition_notices::PlanTime;
use crate::pg::{LockMode, PartitionIdentity, Snapshot, Table, TableId, started_queries};

/// Records that the running command changes a function, a type or the like.
pub fn record() {
    announcements::note_redefinition();
    // The compiled expressions may have a function's former body in them.
    with_session_if_free(|session| session.transaction.view_rows.clear());
}

/// Fails if this transaction would compute other values for a view's generation than its builder did,
/// as it can if the event trigger is off. It might undo the redefinition before its commit is checked.
pub(super) fn expect_same_dependencies(generation: Generation) {
    if !has_redefinition() {
        return;
    }
    let snapshot = Snapshot::latest();
    for row in catalogue::read(&snapshot) {
        if let Some(index) = row.descriptor.filter(|it| it.generation == generation)
            && index
                .identity_at(&snapshot)
                .is_some_and(|it| !it.has_dependencies_of(&index.identity))
        {
            refuse!(
                WRONG_STATE,
                "index [{}] has not followed this transaction's change to a function or a type; call \
                 snapdex.rebuild_index or commit before writing its tables",
                index.definition.name
            );
        }
    }
}

/// Fails a statement whose SQL may have had other labels or functions than its search of an index.
pub fn expect_not_overtaken(table: TableId, planned: PlanTime) {
    let builder = || catalogue::descriptor_at(table, &Snapshot::latest()).map(|it| it.builder);
    if planned.is_overtaken(table, builder) {
        started_queries::forget_cached_plans();
        refuse!(
            UNDEFINED_TABLE,
            "could not search, because a label or a function of \"{}\" has changed since this \
             statement was planned; try again",
            table.name().unwrap_or_default()
        );
    }
}

/// Rebuilds an index if a label of an enum in it has been renamed. That changes the text of values
/// without a write, and takes no lock on the table.
pub(super) fn follow_enums(entry: &CatalogueRow) {
    let is_outdated = |entry: &CatalogueRow| entry.has_other_labels(&Snapshot::latest());
    if is_outdated(entry)
        && live_generation(entry).is_some()
        && let Some(table) = Table::open(entry.table, LockMode::ShareUpdateExclusive)
        && let Some(entry) = catalogue::find(entry.table).filter(is_outdated)
    {
        if table.is_in_use() {
            refuse!(
                NOT_SUPPORTED,
                "cannot alter the enum while \"{}\", whose index holds it, is in use",
                table.name()
            );
        }
        renew(&table, &entry);
    }
}

/// The generations whose inputs this transaction has altered in a way that they did not follow. The
/// relay cannot see such a change until it commits.
pub fn outdated(index_changes: &IndexChanges) -> Vec<IndexDescriptor> {
    let snapshot = Snapshot::latest();
    let descriptors = catalogue::read(&snapshot).into_iter().filter_map(|entry| entry.descriptor);
    descriptors
        .filter(|it| {
            has_redefinition() || it.is_locked() || partitions::are_locked(it, index_changes)
        })
        .filter(|it| {
            it.identity_at(&snapshot) != Some(index_changes.expected_identity(it))
                || PartitionIdentity::read_all(it.table, &snapshot)
                    != index_changes.expected_partitions(it)
        })
        .collect()
}
