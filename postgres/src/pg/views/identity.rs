//! What the system catalogues say about an indexed view, as far as its index depends on it.

use std::collections::{BTreeMap, BTreeSet};

use pgrx::pg_sys::{self, HeapTuple, Oid};

use super::TableProjection;
use super::reachable::Reachable;
use crate::pg::system_catalogue::{form, long_value, scan};
use crate::pg::table_identity::{
    self, PG_REWRITE, PG_REWRITE_TABLE_INDEX, ViewIdentity, renamed_labels,
};
use crate::pg::{Snapshot, TableId, TableIdentity, version};

/// The identity of all that a view's rows are made from.
pub fn view_identity(
    view: TableId,
    tables: &[&TableProjection],
    snapshot: &Snapshot,
) -> ViewIdentity {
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
    let all_columns = Vec::from_iter(0..pg_sys::MaxHeapAttributeNumber as u16);
    let Reachable { mut functions, mut types, others, .. } = Reachable::of(tables, snapshot);
    functions.sort_by_key(|(id, _)| id.to_u32());
    let functions = functions.iter().map(|(id, name)| function_checksum(*id, name, snapshot));
    types.extend(tables.iter().flat_map(|it| &it.types));
    let labels = types.into_iter().flat_map(|it| renamed_labels(it.into(), snapshot));
    ViewIdentity {
        query: query_version(view, snapshot),
        tables: columns.into_iter().filter_map(identity).collect(),
        whole_rows: whole
            .flat_map(|it| table_identity::columns(it.table, &all_columns, snapshot))
            .collect(),
        has_unique_keys: tables.iter().all(is_unique),
        definitions: functions.chain(others.into_iter().map(Some)).collect(),
        renamed_labels: Vec::from_iter(BTreeSet::from_iter(labels)),
    }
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

/// The `xmin` of the rule that has the view's query.
fn query_version(view: TableId, snapshot: &Snapshot) -> Option<u32> {
    /// The first columns of `pg_rewrite`.
    #[repr(C)]
    struct Rule {
        oid: Oid,
        name: pg_sys::NameData,
        table: Oid,
        event: u8,
    }
    const ON_SELECT: u8 = b'1';
    // SAFETY: the tuple is a row of `pg_rewrite`. Freezing it leaves its raw `xmin` as it was.
    let read = |tuple: HeapTuple| unsafe {
        ((*form::<Rule>(tuple)).event == ON_SELECT)
            .then(|| version::raw_xmin((*tuple).t_data).into())
    };
    scan(PG_REWRITE.into(), PG_REWRITE_TABLE_INDEX, 3, view.oid(), snapshot.0, read).pop()
}

/// A checksum of all that decides what a function returns. A `GRANT` would change its `xmin`.
fn function_checksum(id: Oid, name: &Option<[String; 2]>, snapshot: &Snapshot) -> Option<u32> {
    let catalogue = pg_sys::ProcedureRelationId;
    // SAFETY: the tuple is a row of `pg_proc`, and each of those columns has a variable length.
    let read = |tuple| unsafe {
        let function = form::<pg_sys::FormData_pg_proc>(tuple);
        let mut sum = crc32fast::Hasher::new();
        sum.update(&[(*function).provolatile as u8, (*function).proisstrict.into()]);
        name.iter().flatten().for_each(|name| sum.update(name.as_bytes()));
        for column in pg_sys::Anum_pg_proc_proargdefaults..=pg_sys::Anum_pg_proc_proconfig {
            sum.update(&long_value(catalogue, tuple, column).unwrap_or_default());
        }
        Some(sum.finalize())
    };
    scan(catalogue, pg_sys::ProcedureOidIndexId, 1, id, snapshot.0, read).pop()
}
