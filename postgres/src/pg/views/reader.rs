//! Turning the tables of a view's `SELECT`s into the cluster's joins.

use std::collections::BTreeMap;
use std::rc::Rc;

use snapdex_relay::table::TableColumns;
use snapdex_schema::joins::{self, Join, JoinKey, JoinKind, JoinedTable, Joins};
use snapdex_schema::{Column, Value};

use super::ViewResult;
use super::clauses::{FromTable, Place, Select};
use super::join_order::{JoinLink, JoinOrder, JoinStep, column_index};
use super::node::Node;
use super::table_projection::{TableProjection, TableRowReader};
use crate::pg::{Attribute, SqlType, Table};

/// Each table costs every write to it some work, and a build holds all of them locked.
const MAX_TABLES: usize = 64;

/// Reads a view. The subqueries of its columns are read only if those are mapped.
pub struct ViewReader<'a> {
    view: &'a Table,
    select: Rc<Select>,
    /// The indexes of the view's columns that are its root's primary key.
    key_column_indexes: Vec<u16>,
    pub(super) tables: Vec<UsedTable>,
    /// The tables of the `SELECT` that is being read, and of those around it.
    pub(super) ids: BTreeMap<Place, joins::TableId>,
}

pub(super) struct UsedTable {
    pub table: Rc<Table>,
    pub projection: TableProjection,
    pub join: Option<Join>,
    /// Whether it is left-joined, so that a row of NULLs stands in for a missing one.
    is_padded: bool,
}

impl<'a> ViewReader<'a> {
    /// Reads all but the view's columns.
    pub fn new(view: &'a Table) -> ViewResult<ViewReader<'a>> {
        if view.class().relpersistence as u8 != pgrx::pg_sys::RELPERSISTENCE_PERMANENT {
            return Err("is temporary".into());
        }
        let select = Rc::new(Select::read(view.view_query().ok_or("has no query")?, 0)?);
        let key_of = |from: &FromTable| {
            let find = |key| {
                let is_it =
                    |&it: &Node| column_index(it) == Some(key) && select.places(it) == [from.place];
                select.outputs.iter().position(is_it).map(|at| at as u16)
            };
            from.table.key_column_indexes().into_iter().map(find).collect::<Option<Vec<_>>>()
        };
        let order = select.join_order(|from| key_of(from).is_some()).ok_or_else(|| {
            format!("does not select the primary key of \"{}\"", select.tables[0].table.name())
        })??;
        let mut reader = ViewReader {
            view,
            select: select.clone(),
            key_column_indexes: key_of(order[0].from).expect("only such a table leads"),
            tables: Vec::new(),
            ids: BTreeMap::new(),
        };
        reader.add_tables(order)?;
        Ok(reader)
    }

    /// The name that the root's table has for the view's routing column.
    pub fn route_by(&mut self, name: &str) -> ViewResult<String> {
        let output = self.output(name);
        let is_of_root = matches!(self.select.places(output)[..], [it] if self.ids.get(&it) == Some(&joins::TableId::ROOT));
        let root = &mut self.tables[0];
        let is_it = |it: &Attribute| is_of_root && Some(it.column_index) == column_index(output);
        let Some(attribute) = root.table.attributes().into_iter().find(is_it) else {
            return Err(format!(
                "has a routing column that is no column of \"{}\"",
                root.table.name()
            ));
        };
        root.projection.columns.push(attribute.mapped());
        Ok(attribute.column.name)
    }

    fn output(&self, name: &str) -> Node {
        let at = self.view.attributes().iter().position(|it| it.column.name == name);
        self.select.outputs[at.expect("a definition names only the view's columns")]
    }

    /// How to make these columns of the view. The error names the column that is at fault.
    pub fn finish(mut self, columns: &[Column]) -> ViewResult<(Joins, Vec<TableProjection>)> {
        let select = self.select.clone();
        let read = |column: &Column| {
            let output = self.output(&column.name);
            let kind = SqlType { element: column.kind, is_array: column.is_array };
            self.column(&select, output, kind)
                .map_err(|problem| format!("has a column \"{}\" that {problem}", column.name))
        };
        let columns = columns.iter().map(read).collect::<ViewResult<_>>()?;
        self.tables.iter_mut().filter(|it| it.is_padded).try_for_each(UsedTable::evaluate_nulls)?;
        let split =
            |it: UsedTable| (JoinedTable { name: it.table.name(), join: it.join }, it.projection);
        let (tables, projections) = self.tables.into_iter().map(split).unzip();
        Ok((Joins { tables, columns }, projections))
    }

    /// Adds the tables of a `SELECT`, and returns the first. In a subquery, its join finds many rows.
    pub(super) fn add_tables(&mut self, order: JoinOrder) -> ViewResult<joins::TableId> {
        let first = joins::TableId(self.tables.len() as u16);
        for JoinStep { from, link, on, filters } in order {
            let id = joins::TableId(self.tables.len() as u16);
            if id.index() >= MAX_TABLES {
                return Err(format!("reads more than {MAX_TABLES} tables"));
            }
            let table = from.table.clone();
            let projection = TableProjection::new(&table, &on, &filters)?;
            let mut used =
                UsedTable { table, projection, join: None, is_padded: from.left_join.is_some() };
            let kind = if id == first { JoinKind::Many } else { JoinKind::Inner };
            used.join = link.map(|link| self.join(&mut used, link, kind)).transpose()?;
            self.ids.insert(from.place, id);
            self.tables.push(used);
        }
        Ok(first)
    }

    fn join(&mut self, own: &mut UsedTable, link: JoinLink, kind: JoinKind) -> ViewResult<Join> {
        let parent_id = self.ids[&link.parent];
        let parent = &mut self.tables[parent_id.index()];
        // The columns get the order of the primary key that they most likely are.
        let mut pairs = Vec::from_iter(link.own_key.into_iter().zip(link.parent_key));
        let rank = |table: &Table, node| {
            table.key_column_indexes().into_iter().position(|it| Some(it) == column_index(node))
        };
        if matches!(kind, JoinKind::Many) {
            pairs.sort_by_key(|pair| rank(&parent.table, pair.1));
        } else {
            pairs.sort_by_key(|pair| rank(&own.table, pair.0));
            own.projection.unique_columns = Some(link.fixed_columns);
        }
        let (own_key, parent_key): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
        Ok(Join {
            parent: parent_id,
            parent_key: parent.join_key(&parent_key, &link.only_if)?,
            own_key: own.join_key(&own_key, &[])?,
            kind,
        })
    }
}

/// The view as a table whose primary key is its root's.
impl TableColumns for ViewReader<'_> {
    fn name(&self) -> String {
        self.view.name()
    }

    fn attributes(&self) -> Vec<Attribute> {
        self.view.attributes()
    }

    fn key_column_indexes(&self) -> Vec<u16> {
        self.key_column_indexes.clone()
    }

    fn declared_collation(&self, column_index: u16) -> Option<String> {
        self.view.declared_collation(column_index)
    }
}

impl UsedTable {
    fn join_key(&mut self, columns: &[Node], only_if: &[Node]) -> ViewResult<JoinKey> {
        let primary = self.table.key_column_indexes().into_iter().map(Some);
        if only_if.is_empty() && columns.iter().map(|&it| column_index(it)).eq(primary) {
            return Ok(JoinKey::Primary);
        }
        self.projection.add_join_key(&self.table, columns, only_if).map(JoinKey::Other)
    }

    /// Finds out what a left join makes of a missing row. If the `WHERE` drops that, it is an inner join.
    fn evaluate_nulls(&mut self) -> ViewResult<()> {
        let reader = TableRowReader::new(&self.table, &self.projection);
        let Some((join_keys, if_missing)) = reader.read_nulls(&self.table).map_err(unfit)? else {
            return Ok(());
        };
        if self.projection.reads_whole_row {
            let name = self.table.name();
            return Err(format!(
                "reads a whole row of \"{name}\" in a LEFT JOIN; use a subquery instead"
            ));
        }
        if join_keys.iter().any(Option::is_some) {
            return Err(format!(
                "joins by an expression that is not NULL when the LEFT JOIN finds no row of \"{}\"",
                self.table.name()
            ));
        }
        self.make_optional(if_missing);
        Ok(())
    }

    pub fn make_optional(&mut self, if_missing: Vec<Value>) {
        self.join.as_mut().expect("it is not the root").kind = JoinKind::Left { if_missing };
    }
}

pub(super) fn unfit(error: snapdex_schema::Error) -> String {
    format!("has a constant that does not fit: {}", error.reason)
}
