//! The functions, types, operators and casts that users have added, as a snapshot sees them.

use pgrx::pg_sys::{self, Oid};

use crate::pg::string;
use crate::pg::system_catalogue::{form, long_value, scan, scan_by};
use crate::pg::table_identity::{PG_CAST, PG_CONSTRAINT, PG_CONSTRAINT_TYPE_INDEX};
use crate::pg::version::CONRELID_COLUMN;

/// The languages `internal` and `c`.
const COMPILED_LANGUAGES: [u32; 2] = [12, 13];

/// Its names are in lower case, and as they are written between double quotes.
pub struct Named {
    pub id: Oid,
    pub schema: String,
    pub name: String,
}

/// An operator, a cast or a row of `pg_amproc`, through which a function is called without its name.
pub struct Implicit {
    pub id: Oid,
    pub function: Oid,
    pub types: [Oid; 2],
    pub operator: Option<Named>,
}

/// Its texts are in lower case.
pub struct Function {
    pub language: Oid,
    pub body: String,
    pub settings: String,
    schema: Oid,
}

impl Function {
    pub fn read(id: Oid, snapshot: pg_sys::Snapshot) -> Option<Function> {
        let catalogue = pg_sys::ProcedureRelationId;
        // SAFETY: the tuple is a row of `pg_proc`, and both columns have a variable length.
        let read = |tuple| unsafe {
            let [body, settings] = [pg_sys::Anum_pg_proc_prosrc, pg_sys::Anum_pg_proc_proconfig]
                .map(|it| long_value(catalogue, tuple, it).unwrap_or_default())
                .map(|it| String::from_utf8_lossy(&it).to_lowercase());
            let it = form::<pg_sys::FormData_pg_proc>(tuple);
            Some(Function { language: (*it).prolang, body, settings, schema: (*it).pronamespace })
        };
        scan(catalogue, pg_sys::ProcedureOidIndexId, 1, id, snapshot, read).pop()
    }

    /// Whether its body is parsed only when it is called.
    pub fn has_text_body(&self) -> bool {
        !self.is_compiled() && !self.body.is_empty()
    }

    fn is_compiled(&self) -> bool {
        COMPILED_LANGUAGES.contains(&self.language.to_u32())
    }
}

/// Whether the object is not PostgreSQL's own.
pub fn is_added(id: Oid) -> bool {
    id.to_u32() >= pg_sys::FirstNormalObjectId
}

/// Those that an expression can call.
pub fn functions(snapshot: pg_sys::Snapshot) -> Vec<Named> {
    // SAFETY: the tuple is a row of `pg_proc`.
    let read = |tuple| unsafe {
        let it = form::<pg_sys::FormData_pg_proc>(tuple);
        named((*it).oid, (*it).pronamespace, &(*it).proname)
            .filter(|_| (*it).prorettype != pg_sys::TRIGGEROID)
    };
    scan_by(pg_sys::ProcedureRelationId, 0, &mut [], snapshot, read)
}

pub fn types(snapshot: pg_sys::Snapshot) -> Vec<Named> {
    let read = |tuple| {
        // SAFETY: the tuple is a row of `pg_type`.
        let it = unsafe { &*form::<pg_sys::FormData_pg_type>(tuple) };
        named(it.oid, it.typnamespace, &it.typname)
    };
    scan_by(pg_sys::TypeRelationId, 0, &mut [], snapshot, read)
}

/// It leaves out those with a compiled function, which extensions bring, or with a temporary one.
pub fn implicit_calls(snapshot: pg_sys::Snapshot) -> Vec<Implicit> {
    let operator = |tuple| {
        // SAFETY: the tuple is a row of `pg_operator`.
        let it = unsafe { &*form::<pg_sys::FormData_pg_operator>(tuple) };
        let operator = Some(named(it.oid, it.oprnamespace, &it.oprname)?);
        let types = [it.oprleft, it.oprright];
        Some(Implicit { id: it.oid, function: it.oprcode, types, operator })
    };
    let cast = |tuple| {
        // SAFETY: a row of `pg_cast` begins with these.
        let [id, source, target, function] = unsafe { *form::<[Oid; 4]>(tuple) };
        is_added(id).then_some(Implicit { id, function, types: [source, target], operator: None })
    };
    let support = |tuple| {
        // SAFETY: the tuple is a row of `pg_amproc`.
        let it = unsafe { &*form::<pg_sys::FormData_pg_amproc>(tuple) };
        let types = [it.amproclefttype, it.amprocrighttype];
        is_added(it.oid).then_some(Implicit {
            id: it.oid,
            function: it.amproc,
            types,
            operator: None,
        })
    };
    let mut all = scan_by(pg_sys::OperatorRelationId, 0, &mut [], snapshot, operator);
    all.extend(scan_by(PG_CAST.into(), 0, &mut [], snapshot, cast));
    all.extend(scan_by(pg_sys::AccessMethodProcedureRelationId, 0, &mut [], snapshot, support));
    all.retain(|it| {
        Function::read(it.function, snapshot).is_some_and(|function| {
            !is_added(it.function) || !(function.is_compiled() || is_temporary(function.schema))
        })
    });
    all
}

/// A type's array, its elements and its fields.
pub fn related_types(id: Oid, snapshot: pg_sys::Snapshot) -> Vec<Oid> {
    // SAFETY: the tuple is a row of `pg_attribute`.
    let field = |tuple| Some(unsafe { (*form::<pg_sys::FormData_pg_attribute>(tuple)).atttypid });
    let read = |tuple| {
        // SAFETY: the tuple is a row of `pg_type`.
        let it = unsafe { &*form::<pg_sys::FormData_pg_type>(tuple) };
        let index = pg_sys::AttributeRelidNumIndexId;
        let fields = scan(pg_sys::AttributeRelationId, index, 1, it.typrelid, snapshot, field);
        Some([fields, vec![it.typarray, it.typelem]].concat())
    };
    scan(pg_sys::TypeRelationId, pg_sys::TypeOidIndexId, 1, id, snapshot, read).concat()
}

pub fn constraints(domain: Oid, snapshot: pg_sys::Snapshot) -> Vec<Oid> {
    // SAFETY: a row of `pg_constraint` begins with its OID.
    let read = |tuple| Some(unsafe { *form::<Oid>(tuple) });
    let contypid = CONRELID_COLUMN + 1;
    scan(PG_CONSTRAINT.into(), PG_CONSTRAINT_TYPE_INDEX, contypid, domain, snapshot, read)
}

fn named(id: Oid, schema: Oid, name: &pg_sys::NameData) -> Option<Named> {
    if !is_added(id) || is_temporary(schema) {
        return None;
    }
    // SAFETY: each name is null or a string.
    let names =
        unsafe { [string(pg_sys::get_namespace_name(schema))?, string(name.data.as_ptr())?] };
    let [schema, name] = names.map(|it| it.to_lowercase().replace('"', "\"\""));
    Some(Named { id, schema, name })
}

fn is_temporary(schema: Oid) -> bool {
    // SAFETY: it only reads the catalogues.
    unsafe { pg_sys::isAnyTempNamespace(schema) }
}
