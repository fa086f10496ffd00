//! A view's query as SQL, and the columns and functions that it uses. A restore changes every OID, and keeps these.

use std::collections::BTreeMap;
use std::ffi::CStr;

use pgrx::PgSqlErrorCode::ERRCODE_QUERY_CANCELED;
use pgrx::pg_sys;
use snapdex_protocol::stable_hash;
use snapdex_relay::column_marks::MarkedColumn;

use super::identity::{called_functions, selected_columns};
use super::node::Node;
use crate::pg::lock::unless_it_fails;
use crate::pg::{
    Dependency, Snapshot, Table, c_string, elements, string, transaction, without_keeping_locks,
};

/// With these, a text is the same, and means the same, in every session.
const SETTINGS: [(&CStr, &CStr); 9] = [
    (c"search_path", c"pg_catalog, pg_temp"),
    (c"datestyle", c"ISO"),
    (c"intervalstyle", c"postgres"),
    (c"extra_float_digits", c"3"),
    (c"array_nulls", c"on"),
    (c"timezone", c"GMT"),
    (c"bytea_output", c"hex"),
    (c"quote_all_identifiers", c"off"),
    (c"standard_conforming_strings", c"on"),
];

impl Table {
    /// It must be a view.
    pub fn query_text(&self) -> String {
        let query = self.view_query().expect("a view has a query").pointer::<pg_sys::Query>();
        // SAFETY: the query is our own copy, whose first targets are the view's columns.
        unsafe {
            // The query has the names that those had when it was given.
            let targets = elements::<pg_sys::TargetEntry>((*query).targetList);
            for (target, it) in targets.into_iter().zip(self.attributes()) {
                (*target).resname = pg_sys::pstrdup(c_string(&it.column.name).as_ptr());
            }
        }
        // SAFETY: it is a query.
        with_settings(|| unsafe { print(query) })
    }

    /// A digest of the body, the arguments' defaults and the strictness of each function that the view calls,
    /// by its qualified name. An index computes with none whose body is a string, so those are left out.
    pub fn function_bodies(&self) -> BTreeMap<String, u64> {
        // SAFETY: these take the OID of any function. Those called as from SQL return a text or NULL.
        let describe = |it: Dependency| unsafe {
            let id = pg_sys::Oid::from(it.id);
            let name = string(pg_sys::format_procedure_qualified(id))?;
            let print = |part| pgrx::direct_function_call::<Vec<u8>>(part, &[Some(id.into())]);
            let body = print(pg_sys::pg_get_function_sqlbody)?;
            let arguments = print(pg_sys::pg_get_function_arguments)?;
            let is_strict = vec![u8::from(pg_sys::func_strict(id))];
            Some((name, stable_hash(&[body, arguments, is_strict].join(&0))))
        };
        let functions = called_functions(self.id(), &Snapshot::latest());
        with_settings(|| functions.into_iter().filter_map(describe).collect())
    }

    /// The columns that the view reads anywhere in its query, sorted by their qualified names.
    pub fn read_columns(&self) -> Vec<MarkedColumn> {
        let named = selected_columns(self.id(), &Snapshot::latest());
        let variables = self.view_query().into_iter().flat_map(Node::variables);
        let reads_whole_rows = variables.into_iter().any(|it| it.varattno == 0);
        let columns_of = |table: &Table| {
            let columns = table.attributes().into_iter().zip(table.marked_columns());
            let read = columns.filter(|(it, _)| {
                reads_whole_rows || named.contains(&(table.id(), i32::from(it.column_index) + 1))
            });
            let table_name = table.id().qualified_name();
            Vec::from_iter(read.map(|(_, (name, mark))| (format!("{table_name}.{name}"), mark)))
        };
        let tables = self.base_tables().into_iter().filter_map(|id| Table::peek(id, columns_of));
        let mut all = with_settings(|| Vec::from_iter(tables.flatten()));
        all.sort_unstable();
        all
    }
}

/// Whether two results of [`Table::query_text`] are one query.
///
/// A dump has such a text, and the view that is made of it may print otherwise, as `BETWEEN` and `IN` do.
/// So both are read and printed again, which also covers the differences between PostgreSQL's versions.
pub fn is_same_query(one: &str, other: &str) -> bool {
    let settled = |text| reprint(&reprint(text)?);
    // One that names a missing function, say, is no view's query here.
    let compare = || with_settings(|| settled(one).is_some_and(|it| Some(it) == settled(other)));
    one == other || unless_it_fails(|code| code != ERRCODE_QUERY_CANCELED, compare) == Some(true)
}

fn reprint(text: &str) -> Option<String> {
    let text = c_string(text);
    // SAFETY: the parser returns a list of raw statements, and the text outlives their analysis.
    unsafe {
        let [statement] = elements::<pg_sys::RawStmt>(pg_sys::pg_parse_query(text.as_ptr()))[..]
        else {
            return None;
        };
        let (no_types, no_tables) = (std::ptr::null(), std::ptr::null_mut());
        let query =
            pg_sys::parse_analyze_fixedparams(statement, text.as_ptr(), no_types, 0, no_tables);
        Some(print(query))
    }
}

/// # Safety
/// It is a query that has been analysed.
unsafe fn print(query: *mut pg_sys::Query) -> String {
    // SAFETY: the caller guarantees this, and the result is a string.
    unsafe { string(pg_sys::pg_get_querydef(query, false)) }.unwrap_or_default()
}

/// Printing and parsing lock the query's tables, which only `work` needs.
fn with_settings<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: after an error, the abort ends the level.
    let level = unsafe { pg_sys::NewGUCNestLevel() };
    SETTINGS.iter().for_each(|(name, value)| transaction::set_for_level(name, value));
    let outcome = without_keeping_locks(work);
    // SAFETY: it is the level that was begun above.
    unsafe { pg_sys::AtEOXact_GUC(false, level) };
    outcome
}
