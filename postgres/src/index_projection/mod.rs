//! Where an index's values come from: the columns of one table, or the tables of a view.

mod format7;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::json;
use snapdex_schema::joins::{self, Expression, Joins};
use snapdex_schema::{Error, IndexDefinition, Mapping};

use crate::collation;
use crate::pg::views::{TableProjection, ViewReader, view_dependencies, view_identity};
use crate::pg::{Dependency, LockMode, Snapshot, Table, TableId, TableIdentity};
use crate::projection::Projection;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum IndexProjection {
    Table(Projection),
    View(Arc<ViewProjection>),
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct ViewProjection {
    pub view: TableId,
    /// It has the view's joins.
    pub mapping: Mapping,
    /// The view's own columns that the index reads.
    column_indexes: Vec<u16>,
    /// One for each table of the joins.
    pub tables: Vec<ViewTable>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct ViewTable {
    /// The table's primary key, and for the root its routing column.
    pub key: Projection,
    pub rest: TableProjection,
}

/// Why a table or a view cannot have an index.
pub enum Unindexable {
    /// What follows "because it".
    Relation(String),
    Collation(String),
    Unowned(String),
    Body(Error),
}

impl From<Error> for Unindexable {
    fn from(error: Error) -> Self {
        Unindexable::Body(error)
    }
}

impl IndexProjection {
    /// Reads the body of `create_index`.
    pub fn parse(table: &Table, body: &str) -> Result<(IndexDefinition, Self), Unindexable> {
        let (definition, projection) = if table.is_view() {
            ViewProjection::parse(table, body).map(|(it, view)| (it, Self::View(view.into())))?
        } else if let Some(reason) = table.unsupported_reason() {
            return Err(Unindexable::Relation(reason.into()));
        } else {
            Projection::parse(table, body).map(|(it, columns)| (it, Self::Table(columns)))?
        };
        match collation::conflict(table, &definition.mapping) {
            Some(conflict) => Err(Unindexable::Collation(conflict)),
            None => Ok((definition, projection)),
        }
    }

    pub fn is_view(&self) -> bool {
        matches!(self, IndexProjection::View(_))
    }

    /// The tables that it reads, if it is a view's.
    pub fn base_tables(&self) -> BTreeSet<TableId> {
        match self {
            IndexProjection::Table(_) => BTreeSet::new(),
            IndexProjection::View(view) => view.tables.iter().map(|it| it.rest.table).collect(),
        }
    }

    /// Whether the table is one of those.
    pub fn has_base_table(&self, table: TableId) -> bool {
        matches!(self, IndexProjection::View(view) if view.uses_of(table).next().is_some())
    }

    /// Whether the relation is one of those, or the view itself.
    pub fn depends_on(&self, relation: TableId) -> bool {
        self.has_base_table(relation)
            || matches!(self, IndexProjection::View(it) if it.view == relation)
    }

    /// The identity that its table or view has at `snapshot`, unless that is gone.
    pub fn identity(&self, table: TableId, snapshot: &Snapshot) -> Option<TableIdentity> {
        match self {
            IndexProjection::Table(it) => {
                TableIdentity::read(table, &it.column_indexes(), snapshot)
            }
            IndexProjection::View(view) => {
                let own = TableIdentity::read(table, &view.column_indexes, snapshot)?;
                Some(view_identity(table, own, &view.table_projections(), snapshot))
            }
        }
    }

    /// The enums, functions and the like from which its values are computed.
    pub fn dependencies(&self, table: TableId, snapshot: &Snapshot) -> BTreeSet<Dependency> {
        match self {
            IndexProjection::Table(it) => {
                let types = Dependency::of_columns(table, &it.column_indexes(), snapshot);
                // No change to another type alters a stored value.
                let all = Dependency::closure(types, snapshot).into_iter();
                all.filter(|it| it.is_enum(snapshot)).collect()
            }
            IndexProjection::View(view) => {
                view_dependencies(table, &view.table_projections(), snapshot)
            }
        }
    }

    /// The name by which the mapping knows a column of the table, or of the view's root.
    pub fn name_in<'a>(&self, mapping: &'a Mapping, column_index: u16) -> Option<&'a str> {
        let view = match self {
            IndexProjection::Table(it) => return it.name_in(mapping, column_index),
            IndexProjection::View(view) => view,
        };
        let root = &view.tables[0];
        let is_it = |expression: &Expression| {
            matches!(expression, Expression::Value(it) if it.table == joins::TableId::ROOT
                && root.rest.column_of_value(it.index) == Some(column_index))
        };
        let mapped = view.joins().columns.iter().position(is_it);
        mapped
            .map(|at| mapping.columns[at].name.as_str())
            .or(root.key.name_in(mapping, column_index))
    }
}

impl ViewProjection {
    fn parse(view: &Table, body: &str) -> Result<(IndexDefinition, Self), Unindexable> {
        // The view's expressions run as its tables' owners, even while it is being read.
        if let Some(table) = view.base_tables().into_iter().find(|&it| !view.has_owner_of(it)) {
            let name = table.name().unwrap_or_default();
            return Err(Unindexable::Unowned(format!("the view's owner does not own \"{name}\"")));
        }
        let mut reader = ViewReader::new(view).map_err(Unindexable::Relation)?;
        let (mut definition, own) = Projection::parse(&reader, body)?;
        let routing = definition.routing_column.as_deref().map(|name| reader.route_by(name));
        let mut routing = routing.transpose().map_err(Unindexable::Relation)?;
        let mapping = &mut definition.mapping;
        let (joins, tables) = reader.finish(&mapping.columns).map_err(Unindexable::Relation)?;
        joins.validate(mapping)?;
        mapping.joins = Some(joins.into());

        let with_key = |rest: TableProjection| {
            let table = Table::open(rest.table, LockMode::Held).expect("it has been read");
            let settings = routing.take().map_or(json!({}), |name| json!({"routing_column": name}));
            let body = json!({"settings": settings, "mappings": {"properties": {}}});
            Ok(ViewTable { key: Projection::parse(&table, &body.to_string())?.1, rest })
        };
        let tables = tables.into_iter().map(with_key).collect::<Result<_, Error>>()?;
        let view = ViewProjection {
            view: view.id(),
            mapping: mapping.clone(),
            column_indexes: own.column_indexes(),
            tables,
        };
        Ok((definition, view))
    }

    fn table_projections(&self) -> Vec<&TableProjection> {
        self.tables.iter().map(|it| &it.rest).collect()
    }

    pub fn joins(&self) -> &Joins {
        self.mapping.joins.as_ref().expect("it is a view's")
    }

    /// Where its joins have the table.
    pub fn uses_of(&self, table: TableId) -> impl Iterator<Item = joins::TableId> {
        let all = (0..).map(joins::TableId).zip(&self.tables);
        all.filter(move |(_, it)| it.rest.table == table).map(|(id, _)| id)
    }
}
