//! Refusing writes to an indexed table that were not captured, whatever the reason.
//!
//! There are two cases. If the rows of our triggers in `pg_trigger` have changed, the table's
//! identity has changed for good, because their OIDs and `xmin`s never come back. The index is then
//! stale. If they have not, the writer can tell from them that the table may be indexed, and it
//! audits itself: before it commits, it compares the rows that it captured with the rows that
//! PostgreSQL counted as it stored them.
//!
//! The counts cannot tell an uncaptured insert and delete from an `ON CONFLICT` that lost a race.
//! So each statement also checks the executor's own copy of the triggers when it starts.

use super::capture::needs_changes;
use super::with_session;
use crate::catalogue;
use crate::error::{OrRaise, refuse};
use crate::pg::triggers::{self, TriggerState};
use crate::pg::{ChangedRowCounts, LockMode, PartitionIdentity, Snapshot, Table, TableId};

/// Fails if the committing transaction has changed an indexed table without capturing the change.
pub fn before_commit() {
    for id in ChangedRowCounts::written_tables() {
        if !triggers::are_in_catalogue(id) {
            continue;
        }
        // Logical replication writes without starting the executor, so check the triggers here too.
        let has_triggers = Table::open(id, LockMode::Held)
            .is_some_and(|table| triggers::state(&table) == TriggerState::Complete);
        if !has_triggers || !with_session(|session| session.transaction.captured_counts.has_all(id))
        {
            refuse_if_indexed(id);
        }
    }
}

/// Fails if the table is indexed. A statement is about to write it without our triggers.
pub fn without_triggers(id: TableId) {
    if triggers::are_in_catalogue(id) && !id.is_partitioned() {
        refuse_if_indexed(id);
    }
}

/// An index that is stale, or will be once this transaction commits, needs no changes.
fn refuse_if_indexed(id: TableId) {
    if with_session(|session| needs_changes(session, id)).or_raise() && !have_triggers_changed(id) {
        refuse!(
            WRONG_STATE,
            "cannot write \"{}\", because the changes would not reach its Snapdex index; call \
             snapdex.rebuild_index to repair its triggers",
            id.name().unwrap_or_default()
        );
    }
}

/// Whether the table's rows in `pg_trigger` differ from those that its index was built with.
fn have_triggers_changed(id: TableId) -> bool {
    let snapshot = Snapshot::latest();
    let Some(index) = catalogue::descriptor_at(id.root(), &snapshot) else { return false };
    if index.table == id {
        return index
            .identity_at(&snapshot)
            .is_some_and(|it| it.triggers != index.identity.triggers);
    }
    let found = PartitionIdentity::read_all(index.table, &snapshot);
    let expected = with_session(|it| it.transaction.index_changes.expected_partitions(&index));
    found.get(&id).map(|it| &it.triggers) != expected.get(&id).map(|it| &it.triggers)
}
