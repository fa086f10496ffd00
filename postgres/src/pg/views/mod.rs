//! Views: reading a query tree as joins that the cluster can make, and evaluating the rest.
//!
//! ```text
//!   query ─► clauses ─► join_order ─► reader, columns ─► Joins, for the cluster
//!                                                     └► a TableProjection for each table
//! ```

mod clauses;
mod columns;
mod evaluation;
mod function;
mod identity;
mod immutability;
mod join_order;
mod node;
mod privileges;
mod query_text;
mod reader;
mod row_arguments;
mod table_projection;
mod zone_abbreviations;

use std::collections::BTreeSet;

use pgrx::pg_sys;

pub use self::identity::{view_dependencies, view_identity};
pub(super) use self::node::Node;
pub use self::query_text::is_same_query;
pub use self::reader::ViewReader;
pub use self::table_projection::{TableProjection, TableRowReader};
use super::{Table, TableId};

/// The error says what a view does that an index cannot, as in "it has GROUP BY".
pub type ViewResult<T> = Result<T, String>;

impl TableId {
    pub fn is_view(self) -> bool {
        // SAFETY: it only reads the catalogues.
        unsafe { pg_sys::get_rel_relkind(self.oid()) as u8 == pg_sys::RELKIND_VIEW }
    }
}

impl Table {
    pub fn is_view(&self) -> bool {
        self.class().relkind as u8 == pg_sys::RELKIND_VIEW
    }

    /// The relations that it selects from, if it is a view.
    pub fn base_tables(&self) -> BTreeSet<TableId> {
        let nodes = self.view_query().map(Node::descendants).unwrap_or_default();
        nodes.into_iter().filter_map(Node::cast).flat_map(relations_of).collect()
    }

    /// A copy of its query. The relation cache frees the original whenever the view's rules change.
    pub(super) fn view_query(&self) -> Option<Node> {
        let has_query = self.is_view() && !self.relation().rd_rules.is_null();
        // SAFETY: it is an open view.
        has_query.then(|| unsafe {
            Node::new(pg_sys::copyObjectImpl(pg_sys::get_view_query(self.0).cast()))
        })?
    }
}

fn relations_of(query: &pg_sys::Query) -> impl Iterator<Item = TableId> {
    // SAFETY: a range table is a list of nodes.
    let entries = unsafe { Node::list(query.rtable) }.into_iter();
    let entries = entries.filter_map(Node::cast::<pg_sys::RangeTblEntry>);
    let relations = entries.filter(|it| it.rtekind == pg_sys::RTEKind::RTE_RELATION && it.inFromCl);
    relations.map(|it| TableId(it.relid.to_u32()))
}
