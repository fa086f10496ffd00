//! Rows that a view gives to functions in C.
//!
//! Such a function may call itself immutable, and yet print any field, as `hstore(record)` does. One that
//! returns the row may also read any field from text, as `populate_record` does.

use pgrx::pg_sys::{self, NodeTag, Oid};

use super::ViewResult;
use super::immutability::has_fixed_json;
use super::node::Node;
use crate::pg::{Snapshot, TableId, table_identity};

/// Their text can have the day before or after the month, or be a word such as `now`.
const TIMES: [Oid; 5] = [
    pg_sys::DATEOID,
    pg_sys::TIMEOID,
    pg_sys::TIMETZOID,
    pg_sys::TIMESTAMPOID,
    pg_sys::TIMESTAMPTZOID,
];

/// Fails if the call could print or read a field in a way that no evaluation fixes.
pub fn expect_fixed_fields(name: &str, call: Node, arguments: &[Node]) -> ViewResult<()> {
    // SAFETY: it only reads the catalogues.
    for row in arguments.iter().filter(|it| unsafe { pg_sys::type_is_rowtype(it.type_id()) }) {
        let parts = if row.tag() == NodeTag::T_RowExpr { row.children() } else { vec![*row] };
        for field in parts.iter().flat_map(|it| scalar_types(it.type_id())) {
            let problem = if field != pg_sys::INTERVALOID && !has_fixed_json(field) {
                "a field such as money or regclass, whose text depends on a locale or a name"
            } else if call.type_id() == row.type_id() && TIMES.contains(&field) {
                "a date or a time, which it may read as DateStyle says"
            } else {
                continue;
            };
            return Err(format!("gives {name}() a row with {problem}; pass only the other fields"));
        }
    }
    Ok(())
}

/// The types within any domains, rows, arrays and ranges.
fn scalar_types(id: Oid) -> Vec<Oid> {
    // SAFETY: these only read the catalogues.
    unsafe {
        let base = pg_sys::getBaseType(id);
        let relation = TableId(pg_sys::get_typ_typrelid(base).into());
        let fields = table_identity::all_columns(relation, &Snapshot::latest());
        let mut inner = Vec::from_iter(fields.iter().map(|it| Oid::from(it.type_oid)));
        inner.extend([pg_sys::get_element_type(base), pg_sys::get_range_subtype(base)]);
        inner.retain(|&it| it != Oid::INVALID);
        if inner.is_empty() {
            vec![base]
        } else {
            inner.into_iter().flat_map(scalar_types).collect()
        }
    }
}
