//! The labels of enums, which can be added and renamed without a lock on any table.
//!
//! The server decodes a value by the name that its label had when the row was written. A label that
//! looks new may have been added, written and renamed since the last look. So `snapdex.cached` has
//! the writers that were open when each label was first seen as it is. If one of those writes anything
//! but a label that was seen before it began, its commit spoils the generation.

use std::collections::HashMap;

use anyhow::Result;
use snapdex_relay::projection::Projection;
use snapdex_relay::table::{MappedColumn, TableRow};
use snapdex_relay::xid::Xid;
use snapdex_schema::{ColumnType, Value};

use crate::catalogue::TableId;
use crate::layout::Layout;
use crate::login::Session;
use crate::pgoutput::Change;
use crate::text_row::TextRow;

/// The labels of the enums that one generation reads.
#[derive(Clone, Default)]
pub struct Labels {
    /// The declared type of each such column, in the projection's order.
    types: Vec<u32>,
    /// For each type and name, the writers that may know that label by another name.
    earlier_writers: HashMap<(u32, String), Vec<Xid>>,
    /// All of those, and whether each was open at a renaming.
    writers: HashMap<Xid, bool>,
}

impl Labels {
    /// It first brings `snapdex.cached` up to date.
    pub async fn read(session: &Session, table: TableId, layout: &Layout) -> Result<Labels> {
        let type_of = |it: MappedColumn| layout.columns[usize::from(it.column_index)].type_id;
        let types = enum_columns(&layout.projection).map(type_of).collect();
        let mut labels = Labels { types, ..Labels::default() };
        let record = "SELECT * FROM snapdex.record_cached($1, $2)";
        for row in session.query(record, &[&table, &labels.types]).await? {
            let writers = row.get::<_, Vec<i64>>(2).into_iter().map(|id| Xid(id as u64));
            for writer in writers.clone() {
                *labels.writers.entry(writer).or_default() |= row.get::<_, bool>(3);
            }
            labels.earlier_writers.insert((row.get(0), row.get(1)), writers.collect());
        }
        Ok(labels)
    }

    pub fn was_renamed_during(&self, writer: Xid) -> bool {
        self.writers.get(&writer) == Some(&true)
    }

    /// Whether the change, as `projection` reads it, may have a name that its label no longer has.
    pub fn may_be_outdated(&self, writer: Xid, projection: &Projection, change: &Change) -> bool {
        let is_current = |type_id, name| {
            self.earlier_writers.get(&(type_id, name)).is_some_and(|it| !it.contains(&writer))
        };
        let mut rows = [&change.old, &change.new].into_iter().flatten();
        self.writers.contains_key(&writer)
            && rows.any(|row| {
                enum_columns(projection).zip(&self.types).any(|(column, &type_id)| {
                    match TextRow(row).value(column) {
                        Ok(Value::Null) => false,
                        Ok(Value::Text(name)) => !is_current(type_id, name),
                        Ok(Value::Texts(names)) => {
                            names.into_iter().flatten().any(|name| !is_current(type_id, name))
                        }
                        _ => true,
                    }
                })
            })
    }
}

fn enum_columns(projection: &Projection) -> impl Iterator<Item = MappedColumn> {
    projection.all_columns().copied().filter(|it| it.kind.element == ColumnType::Enum)
}
