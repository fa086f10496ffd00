//! Changes to what an index's values are computed from, such as an enum's labels.

use super::index_changes::IndexChanges;
use super::indexes::{live_generation, renew};
use super::partitions;
use crate::catalogue::{self, CatalogueRow, IndexDescriptor};
use crate::error::refuse;
use crate::pg::{LockMode, PartitionIdentity, Snapshot, Table};

/// Rebuilds an index if a label of an enum in it has been renamed. That changes the text of values
/// without a write, and takes no lock on the table.
pub(super) fn follow_enums(entry: &CatalogueRow) {
    let is_outdated = |entry: &CatalogueRow| entry.has_other_labels(&Snapshot::latest());
    if is_outdated(entry)
        && live_generation(entry).is_some()
        && let Some(table) = Table::open(entry.table, LockMode::Exclusive)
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

/// The generations whose tables this transaction has altered in a way that they did not follow. The
/// relay cannot see such a change until it commits.
pub fn outdated(index_changes: &IndexChanges) -> Vec<IndexDescriptor> {
    let snapshot = Snapshot::latest();
    let descriptors = catalogue::read(&snapshot).into_iter().filter_map(|entry| entry.descriptor);
    descriptors
        .filter(|it| it.is_locked() || partitions::are_locked(it, index_changes))
        .filter(|it| {
            it.identity_at(&snapshot) != Some(index_changes.expected_identity(it))
                || PartitionIdentity::read_all(it.table, &snapshot)
                    != index_changes.expected_partitions(it)
        })
        .collect()
}
