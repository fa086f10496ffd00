//! A function that a user or an extension has added.

use std::ffi::CString;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, Oid};

use super::node::Node;
use crate::pg::system_catalogue::{form, long_value, scan};

/// The languages `internal` and `c`, which only a superuser may use.
const COMPILED_LANGUAGES: [u32; 2] = [12, 13];

pub struct AddedFunction {
    pub is_compiled: bool,
    pub is_aggregate: bool,
    /// Whether it is one of `citext`'s. Before PostgreSQL 18 their bodies are strings, but those name
    /// nothing outside `pg_catalog`.
    pub is_of_citext: bool,
    /// The tree of its `RETURN` or `BEGIN ATOMIC`. A body that is a string has none.
    pub body: Option<Node>,
    /// The list of its arguments' defaults.
    pub defaults: Option<Node>,
    /// Its owner, if it is `SECURITY DEFINER`.
    pub runs_as: Option<Oid>,
}

impl AddedFunction {
    /// Returns `None` for one of PostgreSQL's own.
    pub fn read(id: Oid) -> Option<AddedFunction> {
        if id.to_u32() < pg_sys::FirstNormalObjectId {
            return None;
        }
        let catalogue = pg_sys::ProcedureRelationId;
        // SAFETY: the tuple is a row of `pg_proc`, in which both columns have printed trees.
        let read = |tuple| unsafe {
            let tree = |column| {
                let text = CString::new(long_value(catalogue, tuple, column)?).ok()?;
                Node::new(pg_sys::stringToNode(text.as_ptr()))
            };
            let row = form::<pg_sys::FormData_pg_proc>(tuple);
            let citext = pg_sys::get_extension_oid(c"citext".as_ptr(), true);
            Some(AddedFunction {
                is_compiled: COMPILED_LANGUAGES.contains(&(*row).prolang.to_u32()),
                is_aggregate: (*row).prokind as u8 == pg_sys::PROKIND_AGGREGATE,
                is_of_citext: citext != Oid::INVALID
                    && pg_sys::getExtensionOfObject(catalogue, id) == citext
                    && pg_sys::superuser_arg((*row).proowner),
                body: tree(pg_sys::Anum_pg_proc_prosqlbody),
                defaults: tree(pg_sys::Anum_pg_proc_proargdefaults),
                runs_as: (*row).prosecdef.then_some((*row).proowner),
            })
        };
        scan(catalogue, pg_sys::ProcedureOidIndexId, 1, id, null_mut(), read).pop()
    }
}
