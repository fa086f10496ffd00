//! What a generation reads from its table, as worked out from the system catalogues and the body.

mod merging;

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use snapdex_query::widen_fields;
use snapdex_relay::collation::{self, BYTEWISE};
use snapdex_relay::column_marks::other_key_error;
use snapdex_relay::definition::{IndexName, Naming, StoredDefinition};
use snapdex_relay::projection::{Projection, expect_known_exclusions, infer_mapping};
use snapdex_relay::sql_type::{built_in, of_extension};
use snapdex_relay::table::{Attribute, TableColumns};
use snapdex_schema::{Column, ColumnType, ErrorKind, IndexDefinition};

use crate::catalogue::{CatalogueRow, Fingerprint};
use crate::definition::{Amendments, Definition};
use crate::login::Session;
use crate::pgoutput::RelationColumn;
use crate::restored_columns::{Restored, Takeover, find_by_order};

const INDEX: &str = "
    SELECT snapdex.obstacle(relation), snapdex.origin(relation), snapdex.column_names(relation),
        (SELECT conkey FROM pg_constraint WHERE conrelid = relation AND contype = 'p'),
        ARRAY(SELECT member FROM snapdex.members(relation) WHERE class_kind = 'r'), snapdex.column_marks(relation),
        t.origin, t.columns
    FROM snapdex.requests() LEFT JOIN snapdex.takeovers t USING (id) WHERE relation = $1::oid";

const COLUMNS: &str = "
    SELECT attnum, attname::text, atttypid, atttypmod, attgenerated <> '', b.id, b.modifier, b.is_array,
        t.typtype = 'e', CASE t.typtype WHEN 'b' THEN t.typname::text ELSE '' END,
        (SELECT collname::text FROM pg_collation c WHERE c.oid = attcollation
            AND NOT (c.oid < 16384 AND collname = ANY ($2::text[] || 'default'::text)))
    FROM pg_attribute, snapdex.base_type(atttypid, atttypmod) b JOIN pg_type t ON t.oid = b.id
    WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum";

/// Where one generation's rows come from.
#[derive(Clone, Serialize, Deserialize)]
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
    /// Its `snapdex.column_marks`.
    marks: Vec<String>,
    origin: String,
    /// There is one if it has replaced the table that the definition was for.
    takeover: Option<Takeover>,
}

#[derive(Clone)]
struct TableColumn {
    attribute: Attribute,
    declared: RelationColumn,
    collation: Option<String>,
    is_generated: bool,
    /// Whether the index's definition has it.
    is_defined: bool,
}

impl Layout {
    /// Reads it in a transaction whose snapshot sees `row`, with the definition to accept once it is built.
    pub async fn read(
        session: &Session,
        row: &CatalogueRow,
    ) -> Result<(IndexDefinition, Layout, Definition)> {
        let index = session.query_one(INDEX, &[&row.table]).await?;
        if let Some(obstacle) = index.get::<_, Option<&str>>(0) {
            bail!("cannot index [{}], because {obstacle}", row.name);
        }
        let columns = session.query(COLUMNS, &[&row.table, &&BYTEWISE[..]]).await?;
        let table = Table {
            name: row.name.clone(),
            key: index.try_get::<_, Vec<i16>>(3)?.into_iter().map(column_index).collect(),
            columns: columns.iter().map(TableColumn::of).collect(),
            marks: index.get(5),
            origin: index.get(1),
            takeover: index
                .get::<_, Option<_>>(6)
                .map(|origin| Takeover { origin, columns: index.get(7) }),
        };
        let mut stored = Definition::read(session, row.table).await?;
        if stored.is_partial {
            let amendments = Amendments::read(session, row.table).await?;
            table.merge(&amendments, &mut stored, index.get(2))?;
        } else if !stored.is_accepted && stored.origin == table.origin {
            expect_known_exclusions(&table.as_defined(&stored)?, &stored.body)?;
        }
        let then = table.as_defined(&stored)?;
        // A new body must fit as it is.
        let widened = if stored.is_accepted { then.widened_body(&stored.body)? } else { None };
        let body = then.present_body(widened.as_ref().unwrap_or(&stored.body))?;
        let table = then.with_present_names();
        let (definition, projection) = Projection::parse(&table, &body)?;
        if let Some(conflict) = collation::conflict(&table, &definition.mapping) {
            bail!(ErrorKind::Invalid.because(conflict));
        }

        let read = Vec::from_iter(BTreeSet::from_iter(projection.column_indexes()));
        let columns = table.columns.iter().filter(|it| read.contains(&it.attribute.column_index));
        if let Some(generated) = columns.clone().find(|it| it.is_generated) {
            let name = &generated.declared.name;
            bail!(ErrorKind::Invalid.because(format!(
                "column [{name}] is generated, and only the extension can index such a column"
            )));
        }
        let layout = Layout {
            leaves: index.get(4),
            columns: columns.map(|it| it.declared.clone()).collect(),
            projection: projection
                .rearranged(|it| read.partition_point(|&other| other < it) as u16),
            fingerprint: row.fingerprint(&read),
        };
        stored.origin = table.origin;
        stored.present_columns = table.marks;
        stored.columns = vec![None; stored.present_columns.len()];
        let defined = then.columns.into_iter().filter(|it| it.is_defined).map(|it| it.attribute);
        for it in defined.filter(|it| read.contains(&it.column_index)) {
            stored.columns[usize::from(it.column_index)] = Some(it.column.name);
        }
        Ok((definition, layout, stored))
    }

    /// The projection for rows in which `place` finds each column. Reading one that it does not find
    /// is an error.
    pub fn projection_by(&self, place: impl Fn(&RelationColumn) -> Option<usize>) -> Projection {
        let place = |index| place(&self.columns[usize::from(index)]);
        self.projection.rearranged(|index| place(index).map_or(u16::MAX, |at| at as u16))
    }
}

impl Table {
    /// The table with only the columns that the definition may read, by the names that its body uses.
    /// A column that has joined the primary key since is there too, but is never inferred.
    fn as_defined(&self, stored: &Definition) -> Result<Table> {
        let is_restored = stored.origin != self.origin;
        let takeover =
            self.takeover.as_ref().filter(|it| is_restored && it.origin != stored.origin);
        let places = match takeover {
            Some(it) => stored.find_after(it, &self.find_own(&it.origin, &it.columns)),
            None if is_restored && !stored.has_marks() => stored.find_by_names(
                &Vec::from_iter(self.columns.iter().map(|it| &*it.declared.name)),
                |one, other| self.may_be_swapped([one, other], &stored.body),
            ),
            None => self.find_own(&stored.origin, &stored.present_columns),
        };
        let mut then = self.clone();
        let mut doubtful = Vec::new();
        for (index, (name, place)) in stored.columns.iter().zip(&places).enumerate() {
            match (name, *place) {
                (Some(name), Restored::At(place)) => {
                    then.columns[place].attribute.column.name.clone_from(name);
                    then.columns[place].is_defined = true;
                }
                (Some(name), Restored::Doubtful(difference)) => {
                    doubtful.push((stored.last_name(index).unwrap_or(name), difference))
                }
                _ => {}
            }
        }
        let is_new_to_key = |&(place, it): &(usize, &TableColumn)| {
            let index = places.iter().position(|&it| it == Restored::At(place));
            self.key.contains(&it.attribute.column_index)
                && !it.is_defined
                && !index.is_some_and(|it| stored.had_in_key(it))
        };
        let new_to_key = then.columns.iter().enumerate().find(is_new_to_key);
        let other_key = new_to_key.map(|(_, it)| other_key_error(&it.declared.name));
        then.columns.retain(|it| it.is_defined || self.key.contains(&it.attribute.column_index));

        // A request that has yet to be built lists all the columns, and its body may do without these.
        if let Some((name, difference)) = doubtful.first()
            && (stored.is_accepted
                || infer_mapping(&then, &stored.body)?.body != stored.body
                || Projection::parse(&then, &stored.body).is_err())
        {
            bail!(difference.error(name));
        }
        match other_key {
            Some(error) if takeover.is_some() => bail!(error),
            _ => Ok(then),
        }
    }

    /// What has become of the columns that were `recorded` of this very table, when it had that `origin`.
    fn find_own(&self, origin: &str, recorded: &[String]) -> Vec<Restored> {
        if origin != self.origin {
            return find_by_order(recorded, &self.marks);
        }
        let by_number = |index| {
            let place = self.columns.iter().position(|it| it.attribute.column_index == index);
            place.map_or(Restored::Dropped, Restored::At)
        };
        (0..recorded.len() as u16).map(by_number).collect()
    }

    /// Whether `body` could have been built if each of these columns then had the other's name.
    fn may_be_swapped(&self, names: [&str; 2], body: &str) -> bool {
        let mut swapped = self.clone();
        for TableColumn { attribute, .. } in &mut swapped.columns {
            if let Some(at) = names.iter().position(|&it| it == attribute.column.name) {
                attribute.column.name = names[1 - at].into();
            }
        }
        infer_mapping(&swapped, body).is_ok_and(|it| Projection::parse(&swapped, &it.body).is_ok())
    }

    /// The body with wider fields, if a column has outgrown its own.
    fn widened_body(&self, body: &str) -> Result<Option<String>> {
        let columns = Vec::from_iter(self.columns.iter().map(|it| it.attribute.column.clone()));
        Ok(widen_fields(body, &columns)?)
    }

    /// What `body` means by the columns' present names, with its mapping inferred.
    fn present_body(&self, body: &str) -> Result<String> {
        let mut inferable = self.clone();
        inferable.columns.retain(|it| it.is_defined && !it.is_generated);
        let body = infer_mapping(&inferable, body)?.body;
        let (definition, _) = Projection::parse(self, &body)?;
        let name = IndexName { text: self.name.clone(), naming: Naming::Table };
        let names = self.columns.iter().map(|it| (&*it.attribute.column.name, &*it.declared.name));
        StoredDefinition::new(name, &definition, false)
            .rename_columns(&body, &Vec::from_iter(names))
            .context("cannot follow the renaming of a column")
    }

    fn with_present_names(&self) -> Table {
        let mut table = self.clone();
        for TableColumn { attribute, declared, .. } in &mut table.columns {
            attribute.column.name.clone_from(&declared.name);
        }
        table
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
            is_defined: false,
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
