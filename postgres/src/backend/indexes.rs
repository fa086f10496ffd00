//! Creating, rebuilding and dropping indexes, and what commands on their tables do to them.
//!
//! There is no list of harmful commands. After any command, we describe again each indexed table
//! that the transaction has locked strongly enough to alter. If the index's body no longer fits it, the
//! command is refused. If the command rewrote the table, replaced its primary key, or changed a mapped
//! column's name or type, the index is rebuilt.
//!
//! None of this is needed for an answer to be right. If a command goes unnoticed here, the table no
//! longer has the [`TableIdentity`] that its index recorded, and the index is stale.

use snapdex_mvcc::Generation;
use snapdex_query::{InferredBody, merge_bodies};
use snapdex_schema::IndexDefinition;

use super::build::IndexBuild;
use super::build_locks::{lock_for_build, lock_inputs, prepare_partitions};
use super::connection;
use super::definitions::{self, SavedIndex};
use super::index_changes::IndexChanges;
use super::partitions::{self, Followed};
use super::redefinitions::follow_enums;
use super::{
    announcements, epoch_confirmation, expect_named, naming, record_catalogue_change,
    record_replaced, record_write, refuse_change, restores, stale_indexes, view_tables,
    with_session,
};
use crate::catalogue::{self, CatalogueRow, IndexDescriptor};
use crate::collation;
use crate::error::{OrRaise, no_index, raise, refuse};
use crate::index_name::in_database;
use crate::index_projection::{IndexProjection, Unindexable};
use crate::pg::triggers::{self, TriggerState};
use crate::pg::{
    self, ChangedRowCounts, LockMode, Snapshot, Table, TableId, TableIdentity, transaction, wal,
};
use crate::projection::{Projection, expect_known_exclusions, infer_mapping};
use crate::waiver::Waiver;
use crate::wal_record::WalRecord;
use crate::wire::Call;

pub fn create(name: &str, body: &str) {
    let id = find_own(name, "snapdex.create_index");
    connection::await_epoch().or_raise();
    let table = lock_for_build(id, name, |table| {
        expect_no_index(table);
        expect_known_exclusions(table, body).or_raise();
        describe(table, &infer_mapping(table, body).or_raise().body).1
    });
    build(&table, &announce(infer_mapping(&table, body).or_raise()), None, None);
}

/// Builds a new generation beside the old one. Only the old one's body is needed, so it may be
/// stale.
pub fn rebuild(name: &str, body: Option<&str>) {
    let id = find_own(name, "snapdex.rebuild_index");
    connection::await_epoch().or_raise();
    let is_touched = |id: TableId| id.is_locked(LockMode::Write) || ChangedRowCounts::has_any(id);
    let is_untouched = !with_parts(id).into_iter().any(is_touched);
    let entry = || catalogue::find(id).unwrap_or_else(|| raise(no_index(name)));
    let body = |table: &Table| match body {
        Some(body) => merged_body(table, SavedIndex::read(table, &entry()), body),
        None => InferredBody {
            body: checked_body(table, SavedIndex::read(table, &entry())),
            notices: Vec::new(),
        },
    };
    let table = lock_for_build(id, name, |table| {
        entry();
        describe(table, &body(table).body).1
    });
    let old = entry();
    let retired = live_generation(&old);
    let predecessor = old.descriptor.as_ref().filter(|_| is_untouched && retired.is_some());
    build(&table, &announce(body(&table)), retired, predecessor.map(|it| &*it.definition));
}

/// The body for a build that is given none. It must still mean the columns that it did.
fn checked_body(table: &Table, saved: SavedIndex) -> String {
    let described = restores::describe_if_unchanged(table, || describe(table, &saved.body).0);
    saved.definition.expect_no_new_columns(&described).or_raise();
    saved.body
}

/// The body for a build that is `given` one, which may leave the fields as they are.
fn merged_body(table: &Table, saved: SavedIndex, given: &str) -> InferredBody {
    let merged = merge_bodies(&saved.body, given).or_raise();
    expect_known_exclusions(table, given).or_raise();
    if !merged.keeps_fields {
        if restores::may_have_other_columns(table) {
            merged.expect_own_source().or_raise();
        }
        return infer_mapping(table, &merged.body).or_raise();
    }
    let body = merged.body;
    let described = restores::describe_if_unchanged(table, || describe(table, &body).0);
    saved.definition.expect_no_new_fields(&described).or_raise();
    InferredBody { body, notices: Vec::new() }
}

/// Tells the caller what was inferred, and returns the body.
fn announce(inferred: InferredBody) -> String {
    inferred.notices.iter().for_each(|notice| pgrx::notice!("{notice}"));
    inferred.body
}

/// This needs neither the relay nor the cluster, so it is always a way to make a table writable.
pub fn drop(name: &str) {
    let id = find_own(name, "snapdex.drop_index");
    if id.is_view() {
        return drop_of_view(id, name);
    }
    // Writers may be waiting for the cluster, and readers would queue behind an exclusive lock.
    pg::outwait_long_readers(&id.with_partitions(), || {
        id.try_lock_after_writers();
        id.with_partitions().iter().all(|it| it.is_locked(LockMode::Exclusive))
    });
    let table = Table::open(id, LockMode::Exclusive).unwrap_or_else(|| raise(no_index(name)));
    expect_named(id, name);
    expect_owned(id, name);
    let is_in_a_view = !view_tables::views_of(id).is_empty();
    match catalogue::find(id) {
        Some(entry) if is_in_a_view => return forget(&entry),
        Some(entry) => forget(&entry),
        None if is_in_a_view => raise(no_index(name)),
        // A first build that failed has left its triggers.
        None if triggers::state(&table) != TriggerState::Absent && !table.is_partition() => {}
        None => raise(no_index(name)),
    }
    triggers::remove(&table);
    if id.is_partitioned() {
        table.heaps(LockMode::Exclusive).iter().for_each(triggers::remove);
    }
}

fn drop_of_view(id: TableId, name: &str) {
    let tables = || {
        let all = Table::peek(id, Table::base_tables).into_iter().flatten();
        view_tables::needed_only_by(id, all.filter(|it| it.is_owned()).collect())
    };
    tables().into_iter().for_each(TableId::wait_for_writers);
    let all = || tables().into_iter().chain([id]);
    pg::outwait_long_readers(&Vec::from_iter(all()), || false);
    pg::lock_together(all().map(|it| pg::Lock::on_table(it, LockMode::Exclusive)));
    expect_named(id, name);
    expect_owned(id, name);
    match catalogue::find(id) {
        Some(entry) => forget(&entry),
        // A first build that failed has left its triggers.
        None if !tables().is_empty() => {}
        None => raise(no_index(name)),
    }
    view_tables::remove_triggers(id, tables());
}

/// The table with its partitions, or the view with its tables.
pub(super) fn with_parts(id: TableId) -> Vec<TableId> {
    let tables = id.is_view().then(|| Table::peek(id, Table::base_tables)).flatten();
    id.with_partitions().into_iter().chain(tables.into_iter().flatten()).collect()
}

/// Makes an index stale at once, so that writes go on without the cluster. It takes no lock on the
/// table, and no rollback undoes it. The link has the index rebuilt.
pub fn suspend(name: &str) {
    let id = find_own(name, "snapdex.suspend_index");
    if catalogue::find(id).is_none() {
        raise(no_index(name));
    }
    connection::expect_relay();
    let waiver = epoch_confirmation::waiver_for_command().or_raise();
    with_session(|session| session.connection()?.call::<()>(Call::Suspend(id, waiver))).or_raise();
}

/// Makes every index stale, and begins a new feed that the cluster accepts regardless of earlier
/// feeds.
pub fn start_over() {
    if !transaction::is_superuser() {
        refuse!(NO_PRIVILEGE, "only a superuser may call snapdex.start_over");
    }
    connection::expect_relay();
    let waiver = epoch_confirmation::waiver_for_starting_over().or_raise();
    if let Err(error) = Waiver::save(waiver.max(Waiver::read())) {
        refuse!(IO_ERROR, "{error}");
    }
    let last = connection::shared().last_incarnation();
    // The relay exits when it reads this, even if it is waiting for the epoch.
    wal::flush(wal::write(&WalRecord::StartOver));
    connection::await_next_relay(last).or_raise();
}

/// A partitioned table or a partition is locked, and about to be emptied.
pub fn truncating(id: TableId) {
    if id.root() == id {
        record_replaced(id);
    } else if !is_replaced(id) {
        partitions::remove_with_partitions(id);
    }
}

/// Replaces the index of a table that has just been emptied, or copied from an SQL index.
pub fn replaced(id: TableId) {
    if id.root() != id {
        return partition_replaced(id);
    }
    let table = Table::open(id, LockMode::Held).expect("its command has locked it");
    match catalogue::find(id) {
        Some(entry) => renew(&table, &entry),
        // A failed first build has left its triggers, which counted the rows that are now gone.
        None => {
            with_session(|session| session.transaction.captured_counts.reset(id));
            settle(id);
        }
    }
}

fn partition_replaced(id: TableId) {
    // A command that empties many partitions has followed them all after the first.
    if !partitions::is_up_to_date(id) {
        follow_partitions(id.root());
    }
    with_session(|session| session.transaction.captured_counts.reset(id));
}

fn has_locked_partitions(index: &IndexDescriptor) -> bool {
    with_session(|session| partitions::are_locked(index, &session.transaction.index_changes))
}

/// Follows a command that need not have locked the table itself.
fn follow_partitions(id: TableId) {
    if has_lost_partition_rows(id)
        && let Some(table) = Table::open(id, LockMode::ShareUpdateExclusive)
        && let Some(entry) = catalogue::find(id)
    {
        renew(&table, &entry);
    }
}

/// Follows what has been done to the table's partitions, and returns whether that takes a rebuild.
/// If the whole table is being replaced, that is left to the end of its command.
fn has_lost_partition_rows(id: TableId) -> bool {
    !is_replaced(id) && partitions::follow(id) == Followed::NeedsRebuild
        // An unfinished ALTER TABLE may have rewritten only some of the partitions.
        && !pg::is_nested_in_alteration()
}

/// Checks the indexed tables that a DDL command may just have changed.
pub fn altered() {
    restores::follow_new_table();
    for entry in catalogue::read(&Snapshot::latest()) {
        if entry.descriptor.as_ref().is_some_and(|it| it.projection.is_view()) {
            continue;
        }
        if pg::is_altering_an_enum() {
            follow_enums(&entry);
        } else if entry.table.is_locked(LockMode::ShareUpdateExclusive) {
            match Table::open(entry.table, LockMode::Held) {
                Some(table) => review(&table, &entry),
                None => forget(&entry),
            }
        } else if entry.descriptor.as_ref().is_some_and(has_locked_partitions) {
            follow_partitions(entry.table);
        }
        stale_indexes::follow_partitions(&entry);
    }
    pg::detached_tables().into_iter().for_each(partitions::after_detach);
}

/// Writes the committing transaction's moves and changes of partitions to the catalogue.
pub fn before_commit() {
    // Only `DETACH CONCURRENTLY` commits within such a command.
    if pg::is_altering_or_truncating() {
        transaction::next_command();
        let indexes =
            catalogue::read(&Snapshot::latest()).into_iter().filter_map(|it| it.descriptor);
        indexes.filter(has_locked_partitions).for_each(|index| follow_partitions(index.table));
    }
    let has_any = |it: &IndexChanges| it.has_moves() || it.partitions.has_any();
    if !with_session(|session| has_any(&session.transaction.index_changes)) {
        return;
    }
    for old in catalogue::read(&Snapshot::latest()).into_iter().filter_map(|it| it.descriptor) {
        with_session(|session| {
            let changes = &mut session.transaction.index_changes;
            let has_changed_rows = changes.partitions.has_changed_rows(old.generation);
            if has_changed_rows
                || changes.expected_identity(&old) != old.identity
                || changes.expected_partitions(&old) != old.partitions
            {
                changes.record_other();
                announcements::update_row(old.table, |index| {
                    index.identity = changes.expected_identity(index);
                    index.partitions = changes.expected_partitions(index);
                    if has_changed_rows {
                        index.repartitioned_by = Some(transaction::xid());
                    }
                });
            }
        });
    }
}

pub(super) fn update_row(old: &IndexDescriptor, identity: TableIdentity) {
    if identity != old.identity {
        record_catalogue_change();
        announcements::update_row(old.table, |index| index.identity = identity);
    }
}

fn review(table: &Table, entry: &CatalogueRow) {
    // A table that is being restored from a dump has its row, and no index to spoil.
    let trigger_state = triggers::state(table);
    // Another extension that takes a table over is not refused, since it may do so within an INSERT.
    // The index is stale from the moment that a row can be elsewhere.
    let is_followed = trigger_state != TriggerState::Absent && !table.is_taken_over();
    let Some(old) = entry.descriptor.as_ref().filter(|_| is_followed) else {
        definitions::follow_columns(table.id(), &entry.definition);
        return settle(table.id());
    };
    if restores::has_dropped_key(table) {
        retire(entry);
        return restores::suspend(table.id());
    }
    let found = old.identity_at(&Snapshot::latest()).expect("the table is locked");
    let mut expected =
        with_session(|session| session.transaction.index_changes.expected_identity(old));
    let is_rewritten = found.storage != expected.storage;
    if is_replaced(table.id()) && !is_rewritten {
        // This command was run by the one that is rewriting the table, which has yet to finish.
        return;
    }
    // A build checks the new key's B-tree. An unfinished ALTER TABLE may have changed the columns
    // and not yet the rows, so the build must wait for its end.
    let has_new_key =
        found.key_constraint != expected.key_constraint && !pg::is_nested_in_alteration();
    // The table must still be indexable, and the index's body must still mean the same columns.
    // After a rewrite the columns may differ, because the index is rebuilt anyway.
    let mut saved = SavedIndex::read(table, entry);
    let has_renamed_columns = saved.follow_columns(&old.identity, &found);
    let problem = match (table.unsupported_reason(), Projection::parse(table, &saved.body)) {
        (Some(unsupported_reason), _) => format!("the table then {unsupported_reason}"),
        _ if trigger_state == TriggerState::Partial => {
            "it needs all its triggers, always enabled".into()
        }
        (_, Err(error)) => error.reason,
        (_, Ok((it, _))) if let Some(conflict) = collation::conflict(table, &it.mapping) => {
            conflict
        }
        (_, Ok((it, _))) if let Err(error) = saved.definition.expect_no_new_columns(&it) => {
            error.reason
        }
        (_, Ok(_)) if has_renamed_columns => {
            if table.is_in_use() || pg::is_nested_in_alteration() {
                "a column cannot be renamed while a statement or a cursor uses its table".into()
            } else {
                return follow_renamed_columns(table, entry, saved, found);
            }
        }
        (_, Ok(_)) if is_rewritten || has_lost_partition_rows(table.id()) => {
            return renew(table, entry);
        }
        (_, Ok((definition, projection)))
            if IndexDefinition { name: old.definition.name.clone(), ..definition.clone() }
                == *old.definition
                && IndexProjection::Table(projection.clone()) == old.projection =>
        {
            if has_new_key {
                return renew(table, entry);
            }
            // A column may have another type that is stored in the same way, as `varchar` and
            // `text` are. Any other difference remains, and makes the index stale.
            expected.columns = found.columns;
            expected.name = found.name;
            expected.has_row_security = found.has_row_security;
            return update_row(old, expected);
        }
        _ => {
            definitions::expect_no_dropped_column(table.id(), &entry.definition);
            let can_rebuild = table.id().is_locked(LockMode::Exclusive)
                && !table.is_in_use()
                && !pg::is_nested_in_alteration();
            // A stale generation's mapping says nothing about the next one's.
            if can_rebuild || live_generation(entry).is_none() {
                return renew(table, entry);
            }
            "the table's key or a mapped column would change".into()
        }
    };
    refuse_change(old, &problem);
}

/// Rebuilds an index from a body that has the new names. A stale one only gets the body.
pub(super) fn follow_renamed_columns(
    table: &Table,
    entry: &CatalogueRow,
    saved: SavedIndex,
    found: TableIdentity,
) {
    match (live_generation(entry), entry.descriptor.clone()) {
        (None, Some(mut stale)) => {
            stale.identity.columns = found.columns;
            announcements::amend_row(entry.table, |row, body| {
                row.set_descriptor(&stale);
                row.header.definition.columns = saved.definition.columns;
                // A view's record is renewed when it is needed, since its tables may not be locked.
                if !table.is_view() {
                    row.header.record_marks(table, Default::default());
                }
                *body = saved.body;
            });
        }
        (retired, _) => {
            prepare_partitions(table);
            build(table, &checked_body(table, saved), retired, None);
        }
    }
    settle(table.id());
}

pub(super) fn is_replaced(table: TableId) -> bool {
    with_session(|session| session.transaction.index_changes.is_replaced(table))
}

/// Rebuilds the index of a table that is locked. A stale index stays stale.
pub(super) fn renew(table: &Table, entry: &CatalogueRow) {
    if let Some(retired) = live_generation(entry).filter(|_| !table.is_taken_over()) {
        prepare_partitions(table);
        build(table, &checked_body(table, SavedIndex::read(table, entry)), Some(retired), None);
    }
    settle(table.id());
}

/// Records that the table's index has been rebuilt for the running command, or does not need to be.
pub(super) fn settle(table: TableId) {
    with_session(|session| {
        // Any command can come here for a stale index, even while a row has yet to be captured.
        for replaced in session.transaction.index_changes.settle(table) {
            session.transaction.captured_counts.reset(replaced);
        }
    });
}

fn build(
    table: &Table,
    body: &str,
    retired: Option<Generation>,
    predecessor: Option<&IndexDefinition>,
) {
    lock_inputs(table, || describe(table, body).1);
    let (mut definition, projection) = describe(table, body);
    let index_name = naming::choose(table, body);
    definition.name = in_database(&index_name, &transaction::database_name());
    let build =
        IndexBuild { table, body, index_name, predecessor, definition, projection, retired };
    with_session(|session| build.run(session)).or_raise();
    // The relay refuses a name in this database only while it is being built, and another such build
    // may have committed since the name was chosen.
    let rows = catalogue::read(&Snapshot::latest());
    let own = rows.iter().find(|it| it.table == table.id()).expect("it has just been written");
    if rows.iter().any(|it| {
        it.table != own.table
            && it.definition.name == own.definition.name
            && it.table.name().is_some()
    }) {
        refuse!(
            DUPLICATE_TABLE,
            "another table has just got an index [{}]; try again",
            own.definition.name.text
        );
    }
}

pub(super) fn forget(entry: &CatalogueRow) {
    retire(entry);
    restores::keep_dropped(entry.table);
    announcements::write_row(entry.table, None);
}

/// Records that no generation serves the table any more.
pub(super) fn retire(entry: &CatalogueRow) {
    let retired = entry.descriptor.as_ref().map(|descriptor| descriptor.generation);
    with_session(|session| session.transaction.index_changes.record(entry.table, retired, None));
    settle(entry.table);
}

/// The entry's generation, unless it is stale.
pub(super) fn live_generation(entry: &CatalogueRow) -> Option<Generation> {
    let generation = entry.descriptor.as_ref()?.generation;
    let captures = with_session(|session| session.captures(entry.table)).or_raise();
    captures.iter().any(|capture| capture.generation == generation).then_some(generation)
}

fn expect_no_index(table: &Table) {
    if let Some(row) = catalogue::find(table.id()) {
        let name = row.definition.name.text;
        refuse!(
            DUPLICATE_TABLE,
            "index [{name}] already exists; call snapdex.rebuild_index to replace it"
        );
    }
}

fn describe(table: &Table, body: &str) -> (IndexDefinition, IndexProjection) {
    let name = table.name();
    match IndexProjection::parse(table, body) {
        Err(Unindexable::Unowned(reason)) => {
            refuse!(NO_PRIVILEGE, "cannot index \"{name}\": {reason}");
        }
        Err(Unindexable::Relation(reason)) => {
            refuse!(NOT_SUPPORTED, "cannot index \"{name}\", because it {reason}");
        }
        _ if !transaction::has_unicode() => {
            refuse!(NOT_SUPPORTED, "only a database in UTF-8 can be indexed");
        }
        Err(Unindexable::Collation(conflict)) => {
            refuse!(NOT_SUPPORTED, "cannot index \"{name}\": {conflict}");
        }
        Err(Unindexable::Body(error)) => raise(error),
        Ok(described) => described,
    }
}

pub(super) fn find_own(name: &str, function: &str) -> TableId {
    transaction::expect_writable(function);
    record_write();
    let Some(id) = TableId::find(name) else {
        refuse!(UNDEFINED_TABLE, "relation \"{name}\" does not exist");
    };
    expect_owned(id, name);
    id
}

/// Check again once the table is locked, since it can change hands during the wait.
pub(super) fn expect_owned(id: TableId, name: &str) {
    if !id.is_owned() {
        refuse!(NO_PRIVILEGE, "must be owner of table {name}");
    }
}
