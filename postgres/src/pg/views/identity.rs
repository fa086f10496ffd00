//! What the system catalogues say about an indexed view, as far as its index depends on it.

use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::{self, HeapTuple, Oid};

use super::TableProjection;
use crate::pg::dependencies::{Dependency, DependencyKind};
use crate::pg::system_catalogue::{dependencies, form, long_value, referenced, scan};
use crate::pg::table_identity::{
    self, PG_CONSTRAINT, PG_REWRITE, PG_REWRITE_TABLE_INDEX, ViewIdentity, renamed_labels,
    row_version,
};
use crate::pg::{Snapshot, TableId, TableIdentity};

/// The text search configuration `simple`. It is pinned, so `pg_depend` never mentions it.
const SIMPLE_CONFIGURATION: u32 = 3748;

/// Adds to a view's `own` identity that of all that its rows are made from.
pub fn view_identity(
    view: TableId,
    own: TableIdentity,
    tables: &[&TableProjection],
    snapshot: &Snapshot,
) -> TableIdentity {
    let mut columns = BTreeMap::<TableId, Vec<u16>>::new();
    for it in tables {
        columns.entry(it.table).or_default().extend(it.columns.iter().map(|it| it.column_index));
    }
    let identity = |(table, columns): (TableId, Vec<u16>)| {
        Some((table, TableIdentity::read(table, &columns, snapshot)?))
    };
    let is_unique = |it: &&TableProjection| {
        it.unique_columns.as_ref().is_none_or(|columns| has_unique_key(it.table, columns, snapshot))
    };
    let whole = tables.iter().filter(|it| it.reads_whole_row);
    let all = view_dependencies(view, tables, snapshot);
    let types = all.iter().filter(|it| it.kind == DependencyKind::Type);
    let labels = types.flat_map(|it| renamed_labels(it.id.into(), snapshot));
    let constraints = checked_constraints(named_objects(view, tables, snapshot), snapshot);
    let checksums = all.iter().filter_map(|it| it.checksum(snapshot));
    let identity = ViewIdentity {
        query: query_version(view, snapshot),
        tables: columns.into_iter().filter_map(identity).collect(),
        whole_rows: whole.flat_map(|it| table_identity::all_columns(it.table, snapshot)).collect(),
        has_unique_keys: tables.iter().all(is_unique),
        definitions: checksums.chain(constraints).map(Some).collect(),
        renamed_labels: Vec::from_iter(BTreeSet::from_iter(labels)),
    };
    let has_row_security =
        |table| table_identity::class(table, snapshot.0).is_some_and(|it| it.relrowsecurity);
    own.of_view(identity, view.selected_tables(snapshot).into_iter().any(has_row_security))
}

/// The functions, types and the like from which a view's index computes its values.
pub fn view_dependencies(
    view: TableId,
    tables: &[&TableProjection],
    snapshot: &Snapshot,
) -> BTreeSet<Dependency> {
    let mut used = named_objects(view, tables, snapshot);
    for constraint in checked_constraints(used.clone(), snapshot) {
        used.extend(Dependency::of(PG_CONSTRAINT.into(), constraint.into(), snapshot));
    }
    for table in tables {
        let columns = Vec::from_iter(table.columns.iter().map(|it| it.column_index));
        used.extend(Dependency::of_columns(table.table, &columns, snapshot));
    }
    Dependency::closure(used, snapshot)
}

/// The constraints of the domains that a view may cast to. They change no value, but a row on which such
/// a cast fails could not be deleted. PostgreSQL checks the domains of columns itself.
fn checked_constraints(named: Vec<Dependency>, snapshot: &Snapshot) -> Vec<u32> {
    Dependency::closure(named, snapshot).iter().flat_map(|it| it.constraints(snapshot)).collect()
}

/// The objects that a view's expressions name. The functions and types of unmapped columns are left out.
fn named_objects(
    view: TableId,
    tables: &[&TableProjection],
    snapshot: &Snapshot,
) -> Vec<Dependency> {
    use DependencyKind::{Function, TextSearchConfiguration, Type};
    let mut named = Dependency::of(PG_REWRITE.into(), rule_id(view, snapshot), snapshot);
    named.retain(|it| !matches!(it.kind, Function | Type));
    named.extend([
        TextSearchConfiguration.object(SIMPLE_CONFIGURATION),
        Type.object(pg_sys::TEXTOID),
    ]);
    for table in tables {
        named.extend(table.functions.iter().map(|&it| Function.object(it)));
        named.extend(table.types.iter().map(|&it| Type.object(it)));
    }
    named
}

impl TableId {
    /// All the relations that a view selects from, even for unmapped columns. It needs no lock on the view.
    pub fn selected_tables(self, snapshot: &Snapshot) -> BTreeSet<TableId> {
        let all = dependencies(PG_REWRITE.into(), rule_id(self, snapshot), snapshot.0).into_iter();
        all.filter(|it| it.0 == pg_sys::RelationRelationId).map(|it| TableId(it.1.into())).collect()
    }
}

/// The table and the number of each column that a view's query names.
pub(super) fn selected_columns(view: TableId, snapshot: &Snapshot) -> BTreeSet<(TableId, i32)> {
    let all = referenced(PG_REWRITE.into(), rule_id(view, snapshot), b'n', snapshot.0).into_iter();
    let columns = all.filter(|it| it.0 == pg_sys::RelationRelationId);
    columns.map(|(_, table, number)| (TableId(table.into()), number)).collect()
}

/// The functions that a view's query calls, even through others, apart from PostgreSQL's own.
pub(super) fn called_functions(view: TableId, snapshot: &Snapshot) -> Vec<Dependency> {
    let named = Dependency::of(PG_REWRITE.into(), rule_id(view, snapshot), snapshot);
    let all = Dependency::closure(named, snapshot).into_iter();
    all.filter(|it| it.kind == DependencyKind::Function).collect()
}

/// Whether some of these columns are unique at every instant.
pub(super) fn has_unique_key(
    table: TableId,
    column_indexes: &BTreeSet<u16>,
    snapshot: &Snapshot,
) -> bool {
    // SAFETY: the tuple is a row of `pg_index`, whose `indkey` has at least `indnkeyatts` numbers.
    let read = |tuple| unsafe {
        let index = form::<pg_sys::FormData_pg_index>(tuple);
        let numbers = (&raw const (*index).indkey.values).cast::<i16>();
        let numbers = std::slice::from_raw_parts(numbers, (*index).indnkeyatts as usize);
        let is_given =
            |number: &i16| u16::try_from(number - 1).is_ok_and(|it| column_indexes.contains(&it));
        ((*index).indisunique
            && (*index).indimmediate
            && (*index).indisvalid
            && numbers.iter().all(is_given)
            && long_value(pg_sys::IndexRelationId, tuple, pg_sys::Anum_pg_index_indpred).is_none())
        .then_some(())
    };
    let (index, column) = (pg_sys::IndexIndrelidIndexId, pg_sys::Anum_pg_index_indrelid);
    !scan(pg_sys::IndexRelationId, index, column, table.oid(), snapshot.0, read).is_empty()
}

fn query_version(view: TableId, snapshot: &Snapshot) -> Option<u32> {
    const QUERY_COLUMN: u32 = 8;
    // SAFETY: the tuple is a row of `pg_rewrite`, and that column has a variable length.
    read_rule(view, snapshot, |tuple| unsafe {
        row_version(tuple, long_value(PG_REWRITE.into(), tuple, QUERY_COLUMN))
    })
}

fn rule_id(view: TableId, snapshot: &Snapshot) -> Oid {
    // SAFETY: a row of `pg_rewrite` begins with its OID.
    read_rule(view, snapshot, |tuple| unsafe { *form::<Oid>(tuple) }).unwrap_or_default()
}

/// Reads the row of `pg_rewrite` that has the view's query.
fn read_rule<T>(view: TableId, snapshot: &Snapshot, read: impl Fn(HeapTuple) -> T) -> Option<T> {
    /// The first columns of `pg_rewrite`.
    #[repr(C)]
    struct Rule {
        oid: Oid,
        name: pg_sys::NameData,
        table: Oid,
        event: u8,
    }
    const ON_SELECT: u8 = b'1';
    // SAFETY: the tuple is a row of `pg_rewrite`.
    let read = |tuple| (unsafe { (*form::<Rule>(tuple)).event } == ON_SELECT).then(|| read(tuple));
    scan(PG_REWRITE.into(), PG_REWRITE_TABLE_INDEX, 3, view.oid(), snapshot.0, read).pop()
}
