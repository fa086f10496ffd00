//! What a generation reads from its table, as worked out from the system catalogues and the body.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use snapdex_relay::collation::{self, BYTEWISE};
use snapdex_relay::projection::{Projection, infer_mapping};
use snapdex_relay::sql_type::{built_in, of_extension};
use snapdex_relay::table::{Attribute, TableColumns};
use snapdex_schema::{Column, ColumnType, IndexDefinition};

use crate::catalogue::{CatalogueRow, Fingerprint};
use crate::login::Session;
use crate::pgoutput::RelationColumn;

const INDEX: &str = "
    SELECT snapdex.obstacle(relation), body, CASE WHEN origin = snapdex.origin(relation) THEN columns END,
        (SELECT conkey FROM pg_constraint WHERE conrelid = relation AND contype = 'p'),
        ARRAY(SELECT member FROM snapdex.members(relation) WHERE class_kind = 'r')
    FROM snapdex.indexes WHERE relation = $1::oid";

const COLUMNS: &str = "
    SELECT attnum, attname::text, atttypid, atttypmod, attgenerated <> '', b.id, b.modifier, b.is_array,
        t.typtype = 'e', CASE t.typtype WHEN 'b' THEN t.typname::text ELSE '' END,
        (SELECT collname::text FROM pg_collation c WHERE c.oid = attcollation
            AND NOT (c.oid < 16384 AND collname = ANY ($2::text[] || 'default'::text)))
    FROM pg_attribute, snapdex.base_type(atttypid, atttypmod) b JOIN pg_type t ON t.oid = b.id
    WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum";

/// Where one generation's rows come from.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    /// The tables that hold them.
    pub leaves: Vec<u32>,
    pub columns: Vec<RelationColumn>,
    /// It reads a row that has just those columns.
    pub projection: Projection,
    pub fingerprint: Fingerprint,
}

#[derive(Clone)]
struct Table {
    name: String,
    key: Vec<u16>,
    columns: Vec<TableColumn>,
}

#[derive(Clone)]
struct TableColumn {
    attribute: Attribute,
    declared: RelationColumn,
    collation: Option<String>,
    is_generated: bool,
}

impl Layout {
    /// Reads it in a transaction whose snapshot sees `row`.
    pub async fn read(session: &Session, row: &CatalogueRow) -> Result<(IndexDefinition, Layout)> {
        let index = session.query_one(INDEX, &[&row.table]).await?;
        if let Some(obstacle) = index.get::<_, Option<&str>>(0) {
            bail!("cannot index [{}], because {obstacle}", row.name);
        }
        let columns = session.query(COLUMNS, &[&row.table, &&BYTEWISE[..]]).await?;
        let table = Table {
            name: row.name.clone(),
            key: index.try_get::<_, Vec<i16>>(3)?.into_iter().map(column_index).collect(),
            columns: columns.iter().map(TableColumn::of).collect(),
        };
        let body = table.present_body(index.get(1), index.get(2))?;
        let (definition, projection) = Projection::parse(&table, &body)?;
        if let Some(conflict) = collation::conflict(&table, &definition.mapping) {
            bail!(conflict);
        }

        let read = Vec::from_iter(BTreeSet::from_iter(projection.column_indexes()));
        let columns = table.columns.iter().filter(|it| read.contains(&it.attribute.column_index));
        if let Some(generated) = columns.clone().find(|it| it.is_generated) {
            let name = &generated.declared.name;
            bail!("column [{name}] is generated, and only the extension can index such a column");
        }
        let layout = Layout {
            leaves: index.get(4),
            columns: columns.map(|it| it.declared.clone()).collect(),
            projection: projection
                .rearranged(|it| read.partition_point(|&other| other < it) as u16),
            fingerprint: row.fingerprint(&read),
        };
        Ok((definition, layout))
    }

    /// The projection for rows in which `place` finds each column. Reading one that it does not find
    /// is an error.
    pub fn projection_by(&self, place: impl Fn(&RelationColumn) -> Option<usize>) -> Projection {
        let place = |index| place(&self.columns[usize::from(index)]);
        self.projection.rearranged(|index| place(index).map_or(u16::MAX, |at| at as u16))
    }
}

impl Table {
    /// What `body` means now, if the columns had the `former` names when it was given. Its mapping is
    /// inferred from the columns that the table had then, so a rebuild never exposes a later one.
    fn present_body(&self, body: &str, former: Option<Vec<String>>) -> Result<String> {
        let mut then = self.clone();
        if let Some(former) = former {
            then.columns.retain_mut(|TableColumn { attribute, .. }| {
                let name = former.get(usize::from(attribute.column_index));
                name.inspect(|name| attribute.column.name.clone_from(name)).is_some()
            });
        }
        let mut inferable = then.clone();
        inferable.columns.retain(|it| !it.is_generated);
        let mut body = infer_mapping(&inferable, body)?.body;

        // Columns may have swapped names, so each first gets one that no column can have.
        let is_renamed = |it: &TableColumn| it.attribute.column.name != it.declared.name;
        let renamed =
            Vec::from_iter((0..then.columns.len()).filter(|&at| is_renamed(&then.columns[at])));
        let spare = renamed.iter().map(|&at| (at, format!("c{at:064}")));
        let present = renamed.iter().map(|&at| (at, then.columns[at].declared.name.clone()));
        for (at, name) in Vec::from_iter(spare.chain(present)) {
            let (definition, _) = Projection::parse(&then, &body)?;
            let old = std::mem::replace(&mut then.columns[at].attribute.column.name, name.clone());
            let columns = Vec::from_iter(definition.mapping.columns.into_iter().map(|it| it.name));
            body = snapdex_query::rename_column(&body, &columns, &old, &name)
                .context("cannot follow the renaming of a column")?;
        }
        Ok(body)
    }
}

impl TableColumn {
    fn of(row: &tokio_postgres::Row) -> TableColumn {
        let name: String = row.get(1);
        let kind = match built_in(row.get(5), row.get(6)) {
            Some(kind) => kind,
            None if row.get(8) => ColumnType::Enum,
            None => of_extension(row.get::<_, &str>(9).as_bytes(), row.get(6)),
        };
        let column = Column { name: name.clone(), kind, is_array: row.get(7) };
        TableColumn {
            attribute: Attribute {
                column_index: column_index(row.get(0)),
                column,
                is_virtual: false,
            },
            declared: RelationColumn { name, type_id: row.get(2), modifier: row.get(3) },
            collation: row.get(10),
            is_generated: row.get(4),
        }
    }
}

fn column_index(attribute_number: i16) -> u16 {
    attribute_number as u16 - 1
}

impl TableColumns for Table {
    fn name(&self) -> String {
        self.name.clone()
    }

    fn attributes(&self) -> Vec<Attribute> {
        self.columns.iter().map(|it| it.attribute.clone()).collect()
    }

    fn key_column_indexes(&self) -> Vec<u16> {
        self.key.clone()
    }

    fn declared_collation(&self, column_index: u16) -> Option<String> {
        self.columns.iter().find(|it| it.attribute.column_index == column_index)?.collation.clone()
    }
}
