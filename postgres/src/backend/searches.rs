//! Searching at the calling statement's snapshot, and exporting and importing snapshots as tokens.

use std::collections::BTreeSet;

use snapdex_link::Token;
use snapdex_mvcc::Generation;
use snapdex_query::limits::MAX_BODY_BYTES;
use snapdex_schema::{Error, ErrorKind, Result};

use super::announcements::has_redefinition;
use super::connection::{has_relay, shared, short_timeout};
use super::session::{BackendSession, TransactionState};
use super::{
    expect_named, own_indexes, redefinitions, row_security, standby_searches, with_session,
};
use crate::catalogue;
use crate::error::{OrRaise, no_index, raise, refuse, stale, too_early};
use crate::index_projection::{IndexProjection, Unindexable};
use crate::pg::started_queries::FinishedSearch;
use crate::pg::transaction::{self, Isolation};
use crate::pg::{
    self, ImportError, LockMode, PartitionIdentity, PlannedSearch, Snapshot, Table, TableId,
};
use crate::wire::{Call, NewMapping, Request, SearchTarget, StatementSnapshot};
use crate::xid::PgSnapshot;

/// The response's JSON.
pub fn search(name: &str, body: &str) -> String {
    search_table(&open_searched(name, body), name, body)
}

/// Locks the table that a search names, if the caller may search it.
pub(super) fn open_searched(name: &str, body: &str) -> Table {
    let id = TableId::find(name).unwrap_or_else(|| raise(no_index(name)));
    expect_readable(id, name);
    if transaction::must_declare_reads() {
        refuse!(
            NOT_SUPPORTED,
            "a search cannot be SERIALIZABLE, since PostgreSQL would not know what it read; use \
             REPEATABLE READ, or SERIALIZABLE READ ONLY DEFERRABLE"
        );
    }
    // The nodes would refuse it too, but only after it had taken up the relay's time and memory.
    if body.len() > MAX_BODY_BYTES {
        let reason =
            format!("the body has {} bytes, and the limit is {MAX_BODY_BYTES}", body.len());
        raise(ErrorKind::Invalid.because(reason));
    }
    let table = Table::open(id, LockMode::Read).unwrap_or_else(|| raise(no_index(name)));
    expect_named(id, name);
    expect_readable(id, name);
    table.expect_view_privileges();
    table
}

/// Searches the table that the caller has called `name`.
pub(super) fn search_table(table: &Table, name: &str, body: &str) -> String {
    let search = |body: &str| with_session(|session| ask(session, table, body));
    let response = row_security::search_visible_rows(table, body, search)
        .map_err(|error| explain_staleness(table, error))
        .or_raise();
    let snapshot = Snapshot::executing();
    if pg::started_queries::has_other_name(&snapshot, table.id(), name) {
        refuse_other_meaning(name);
    }
    pg::started_queries::note_meanings(&snapshot, table);
    pg::started_queries::search_has_run(&snapshot);
    response
}

fn refuse_other_meaning(name: &str) -> ! {
    pg::started_queries::forget_cached_plans();
    refuse!(
        UNDEFINED_TABLE,
        "could not search, because \"{name}\" was another table, or had other policies for this role, \
         when this statement was planned; try again"
    );
}

/// Says why a view's stale index cannot be rebuilt, if the view has a form that is refused.
fn explain_staleness(table: &Table, error: Error) -> Error {
    let name = table.name();
    if !table.is_view() || error.reason != stale(&name).reason {
        return error;
    }
    match IndexProjection::parse(table, &catalogue::body(table.id())) {
        Err(Unindexable::Relation(reason)) => error.kind.because(format!(
            "index [{name}] is stale, and cannot be rebuilt because its view {reason}"
        )),
        _ => error,
    }
}

/// Locks the table while its search is planned, and so before the statement takes its snapshot. A
/// search that has to wait for a command such as `TRUNCATE` then sees its outcome, and is not refused.
pub fn planning(search: &PlannedSearch) {
    let id = TableId::find(&search.table_name).filter(|id| id.may_select());
    let Some(table) = id.and_then(|id| Table::open(id, LockMode::Read)) else { return };
    search.resolve_to(table.id());
    for id in [table.id()].into_iter().chain(table.base_tables()) {
        _ = Table::open(id, LockMode::Read);
        search.depend_on(id);
    }
}

/// Check again once the table is locked, since the privilege can be revoked during the wait.
fn expect_readable(id: TableId, name: &str) {
    if !id.may_select() {
        refuse!(NO_PRIVILEGE, "permission denied for table {name}");
    }
}

/// A token for the calling statement's snapshot.
pub fn export() -> String {
    let token = with_session(|session| -> Result<Token> {
        let snapshot = Snapshot::executing();
        let view = view(session, &snapshot, None);
        let all = Vec::from_iter(catalogue::read(&snapshot).iter().map(|row| row.table));
        pg::started_queries::note_search(&snapshot, &all);
        session.transaction.captured_counts.expect_all_tables();
        let index_changes = &session.transaction.index_changes;
        let mut refused = Vec::new();
        if pg::has_altered_a_table() || has_redefinition() {
            refused.extend(redefinitions::outdated(index_changes).iter().map(|it| it.generation));
        }
        let partitions = &index_changes.partitions;
        let is_too_early = |&it: &_| !partitions.answers(it, &view.pg_snapshot, snapshot.cid());
        refused.extend(partitions.generations().into_iter().filter(is_too_early));
        let (own_indexes, own_drops) = own_indexes::at(&snapshot, index_changes, &refused);
        session.transaction.guard_token(&snapshot, view.pg_snapshot.xmin);
        let unseen = view.command;
        session.transaction.has_holds = true;
        let role = transaction::session_role();
        let backend = pg::current_backend();
        let export = Call::Export { view, backend, role, own_indexes, own_drops };
        let token = session.connection()?.call(export)?;
        session.transaction.tokens.push((unseen, token));
        Ok(token)
    });
    let token = token.or_raise();
    pg::started_queries::search_has_run(&Snapshot::executing());
    token.to_string()
}

/// `SET TRANSACTION SNAPSHOT`, with a token of either kind.
pub fn import(token: &str) {
    if transaction::isolation() != Isolation::RepeatableRead {
        refuse!(
            NOT_SUPPORTED,
            "a transaction that takes a token's snapshot must be REPEATABLE READ"
        );
    }
    let mut holder = None;
    let mut find = |session: &mut BackendSession| -> Result<(PgSnapshot, Option<i32>)> {
        session.transaction.has_holds = true;
        let connection = session.connection()?;
        holder = Some(connection.incarnation());
        connection.call(Call::Import(token.into(), pg::current_backend()))
    };
    match pg::import_snapshot(|| with_session(&mut find).or_raise()) {
        // A relay clears its incarnation before its slot lets `VACUUM` go on. So if it is still
        // serving now that our `xmin` is set, the snapshot's rows have been kept throughout.
        Ok(()) if shared().incarnation() != holder => raise(Token::not_open_error()),
        // This backend's own `xmin` now holds `VACUUM` back, so the relay need not.
        Ok(()) => with_session(|session| session.tell(&Request::Release)),
        Err(ImportError::ExporterEnded) => raise(Token::not_open_error()),
        Err(ImportError::RowsAreNotKept) => {
            refuse!(
                NOT_SUPPORTED,
                "cannot import a pin or a token while old_snapshot_threshold is set, because VACUUM \
                 may have removed its rows; set it to -1, and restart PostgreSQL"
            );
        }
        Err(ImportError::TooLate) => {
            refuse!(ACTIVE_TRANSACTION, "SET TRANSACTION SNAPSHOT must be called before any query");
        }
    }
}

/// Registers a snapshot that came from `pg_export_snapshot`, while its exporter still keeps it. It
/// may be `pg_dump`'s, which must not depend on the relay, so a failure is left for a search to
/// find.
pub fn imported() {
    let register =
        || Call::Register(Snapshot::of_transaction().to_pg_snapshot(), pg::current_backend());
    if has_relay() {
        let _ = with_session(|it| it.connection()?.call_within::<()>(register(), short_timeout()));
    } else if standby_searches::has_worker() {
        let _ = standby_searches::call::<()>(register());
    }
}

fn ask(session: &mut BackendSession, table: &Table, body: &str) -> Result<(Generation, String)> {
    let snapshot = Snapshot::executing();
    let tables = BTreeSet::from_iter(table.base_tables().into_iter().chain([table.id()]));
    let mut view = view(session, &snapshot, Some(&tables));
    pg::started_queries::note_search(&snapshot, &[table.id()]);
    if transaction::is_standby() {
        return standby_searches::ask(table, view, body);
    }
    // Without a strong lock or a redefinition, this transaction cannot have changed the identity.
    if (table.id().is_locked(LockMode::ShareUpdateExclusive)
        || has_redefinition()
        || (pg::has_altered_a_table() && (table.id().is_partitioned() || table.is_view())))
        && redefinitions::outdated(&session.transaction.index_changes)
            .iter()
            .any(|it| it.table == table.id())
    {
        return Err(stale(&table.name()));
    }
    tables.iter().for_each(|&it| session.transaction.captured_counts.expect_all(it));
    let target = match session.transaction.index_changes.of(table.id()) {
        None => {
            let new_mapping = new_mapping(&session.transaction, table.id(), &view.pg_snapshot);
            SearchTarget::Committed(table.id(), table.name(), new_mapping)
        }
        Some(edit) => {
            let built = edit.built.as_ref().ok_or_else(|| no_index(&table.name()))?;
            // A rewind and a later scan of a partition can both have ended one row.
            let partitions = &session.transaction.index_changes.partitions;
            if snapshot.cid() <= built.cid
                || !partitions.answers(built.generation, &view.pg_snapshot, snapshot.cid())
            {
                return Err(too_early(&built.name));
            }
            let Some(instead) = built.answers(&view.pg_snapshot, snapshot.cid()) else {
                return Err(built.rewind_refusal.clone().unwrap_or_else(|| too_early(&built.name)));
            };
            view.instead = instead.cloned();
            SearchTarget::Own(built.generation)
        }
    };
    let pg_snapshot = view.pg_snapshot.clone();
    let search = Call::Search { target, text_order: table.text_order(), view, body: body.into() };
    let (generation, response) = session.connection()?.search(search)?;
    if !session.transaction.index_changes.partitions.answers(
        generation,
        &pg_snapshot,
        snapshot.cid(),
    ) {
        return Err(too_early(&table.name()));
    }
    let answered = &mut session.transaction.answered;
    if answered.get(&table.id()).is_none_or(|(newest, _)| pg_snapshot.covers(newest)) {
        answered.insert(table.id(), (pg_snapshot, generation));
    }
    Ok((generation, response))
}

/// A new mapping may answer only at a snapshot that belongs to one statement, and only if no other
/// has answered there.
fn new_mapping(state: &TransactionState, table: TableId, pg_snapshot: &PgSnapshot) -> NewMapping {
    let is_shared = transaction::isolation() != Isolation::ReadCommitted && transaction::is_block();
    match state.answered.get(&table) {
        _ if is_shared || state.has_holds => NewMapping::Refused,
        Some((newest, generation)) if newest == pg_snapshot => NewMapping::OnlyOf(*generation),
        Some((newest, _)) if newest.covers(pg_snapshot) => NewMapping::Refused,
        _ => NewMapping::Allowed,
    }
}

/// What a snapshot sees of some tables, or of all if `tables` is `None`.
fn view(
    session: &mut BackendSession,
    snapshot: &Snapshot,
    tables: Option<&BTreeSet<TableId>>,
) -> StatementSnapshot {
    let is_asked = |changed: TableId| tables.is_none_or(|tables| tables.contains(&changed.root()));
    if session.transaction.concurrent_overwrites.seen_by(snapshot).any(is_asked) {
        raise(ErrorKind::Unavailable.because(
            "could not search, because this statement has changed a row that a concurrent \
             transaction had just changed; try again, or search in a statement of its own",
        ));
    }
    expect_planned_for(snapshot, is_asked);
    if session.transaction.index_changes.replaced().next().is_some() {
        refuse!(
            NOT_SUPPORTED,
            "a trigger cannot search while its command truncates or rewrites an indexed table"
        );
    }
    let (command, mut hidden) = session.transaction.commands.seen_by(snapshot.cid());
    let pg_snapshot = snapshot.to_pg_snapshot();
    let mut rewinds = Vec::new();
    for rewind in session.transaction.index_changes.rewinds() {
        match rewind.own == pg_snapshot {
            true => rewinds.push(rewind.command),
            false => hidden.insert(rewind.command),
        }
    }
    hidden.expect_short().or_raise();
    // A foreign key's action, and any trigger that it fires, can have a later one.
    let is_only = transaction::isolation() != Isolation::ReadCommitted
        && Snapshot::of_transaction().to_pg_snapshot() == pg_snapshot;
    StatementSnapshot {
        pg_snapshot,
        only_snapshot_of: is_only.then(pg::current_backend),
        instead: None,
        command,
        hidden,
        rewinds,
    }
}

fn expect_planned_for(snapshot: &Snapshot, is_asked: impl Fn(TableId) -> bool) {
    let misplanned = pg::started_queries::misplanned_tables(snapshot, is_asked).into_iter();
    if let Some(name) =
        misplanned.filter(|&it| pg::triggers::are_in_catalogue(it)).find_map(TableId::name)
    {
        raise(ErrorKind::NoIndex.because(format!(
            "could not search, because this statement was planned with other partitions or \
             constraints of \"{name}\" than its snapshot has; try again"
        )));
    }
}

/// Fails a statement whose SQL may have read other rows or values than its search had.
pub fn expect_agreement(search: FinishedSearch) {
    if search.has_other_meaning {
        refuse_other_meaning(&search.index.name().unwrap_or_default());
    }
    redefinitions::expect_not_overtaken(search.index, search.planned);
    if !search.has_late_notes {
        return;
    }
    let snapshot = Snapshot::executing();
    // A search has locked its table. A token has not, and is judged by the index when it is used.
    let is_locked = search.index.is_locked(LockMode::Read);
    let table = is_locked.then(|| Table::open(search.index, LockMode::Read)).flatten();
    let base_tables = table.as_ref().map(Table::base_tables).unwrap_or_default();
    expect_planned_for(&snapshot, |it| it == search.index || base_tables.contains(&it));
    let partitions = |at: &Snapshot| PartitionIdentity::read_all(search.index, at);
    // The function may have read the latest partitions. The index knows whether their rows differ.
    if let Some(table) = table.filter(|_| partitions(&snapshot) != partitions(&Snapshot::latest()))
    {
        with_session(|session| ask(session, &table, r#"{"query": {"match_none": {}}}"#)).or_raise();
    }
}
