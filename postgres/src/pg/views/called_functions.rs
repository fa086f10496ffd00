//! The functions that a view calls through other functions.
//!
//! PostgreSQL records no dependency for a body that is a string. So a function counts as called if the
//! sources of those that are called have its name, and its schema's. The latter can be relied on because
//! the search path is fixed. Finding too many costs only a needless rebuild.

use pgrx::pg_sys::{self, Oid};

use crate::pg::string;
use crate::pg::system_catalogue::{dependencies, form, long_value, scan, scan_by};

/// A function that is not PostgreSQL's own.
pub struct CalledFunction {
    pub id: Oid,
    /// Its schema and its name in lower case, if a source calls it by those.
    pub name: Option<[String; 2]>,
}

/// These functions, and all that they may call at any depth.
pub fn with_callees(
    functions: impl IntoIterator<Item = Oid>,
    snapshot: pg_sys::Snapshot,
) -> Vec<CalledFunction> {
    let by_id = |id| CalledFunction { id, name: None };
    let mut called = Vec::from_iter(functions.into_iter().map(by_id));
    let mut unnamed = if called.is_empty() { Vec::new() } else { added_functions(snapshot) };
    let mut sources = String::from("pg_catalog");
    let mut next = 0;
    while let Some(&CalledFunction { id, .. }) = called.get(next) {
        next += 1;
        for (class, id) in dependencies(pg_sys::ProcedureRelationId, id, snapshot) {
            if class == pg_sys::ProcedureRelationId && called.iter().all(|it| it.id != id) {
                called.push(by_id(id));
            }
        }
        sources = format!("{sources} {}", source_and_settings(id, snapshot));
        called.extend(unnamed.extract_if(.., |it| it.is_named_in(&sources)));
    }
    called
}

impl CalledFunction {
    fn is_named_in(&self, sources: &str) -> bool {
        let Some([schema, name]) = &self.name else { return false };
        let is_letter = |it: char| it.is_alphanumeric() || it == '_';
        let is_whole = |(at, _)| {
            !sources[..at].ends_with(is_letter)
                && !sources[at + name.len()..].starts_with(is_letter)
        };
        sources.match_indices(name).any(is_whole)
            && (sources.contains(schema) || sources.contains("$user"))
    }
}

fn added_functions(snapshot: pg_sys::Snapshot) -> Vec<CalledFunction> {
    // SAFETY: the tuple is a row of `pg_proc`, and each name is null or a string.
    let read = |tuple| unsafe {
        let function = form::<pg_sys::FormData_pg_proc>(tuple);
        let id = Some((*function).oid).filter(|it| it.to_u32() >= pg_sys::FirstNormalObjectId)?;
        let schema = string(pg_sys::get_namespace_name((*function).pronamespace))?;
        let name = string((*function).proname.data.as_ptr())?;
        Some(CalledFunction { id, name: Some([schema, name].map(|it| it.to_lowercase())) })
    };
    scan_by(pg_sys::ProcedureRelationId, 0, &mut [], snapshot, read)
}

/// In lower case. The settings may have a search path.
fn source_and_settings(function: Oid, snapshot: pg_sys::Snapshot) -> String {
    let catalogue = pg_sys::ProcedureRelationId;
    // SAFETY: the tuple is a row of `pg_proc`, and both columns have a variable length.
    let read = |tuple| unsafe {
        let columns = [pg_sys::Anum_pg_proc_prosrc, pg_sys::Anum_pg_proc_proconfig];
        Some(columns.map(|it| long_value(catalogue, tuple, it).unwrap_or_default()).join(&b' '))
    };
    let bytes = scan(catalogue, pg_sys::ProcedureOidIndexId, 1, function, snapshot, read).concat();
    String::from_utf8_lossy(&bytes).to_lowercase()
}
