//! Creating and dropping tables and indexes.

use snapdex_rows::{Index, Table};

use super::Execution;
use super::lock::within;
use crate::error::{Result, SqlState};
use crate::plan::Definition;

impl Execution<'_> {
    pub(super) async fn define(&mut self, definition: &Definition, tables: &[Table]) -> Result<()> {
        let transaction = &mut self.work.transaction;
        let timeout = self.settings.lock_timeout;
        let excuse = |result: Result<()>, state: SqlState, is_optional: bool| match result {
            Err(error) if is_optional && error.state == state => {
                let is_missing = state == SqlState::UNDEFINED_TABLE;
                let state = if is_missing { SqlState::SUCCESSFUL_COMPLETION } else { state };
                self.notices.send_as(state, format!("{error}, skipping"));
                Ok(())
            }
            result => result,
        };
        match definition {
            Definition::CreateTable { schema, is_optional } => {
                let created = within(timeout, transaction.create_table(schema.clone())).await;
                excuse(created, SqlState::DUPLICATE_TABLE, *is_optional)
            }
            Definition::DropTables { names, is_optional } => {
                for name in names {
                    let dropped = within(timeout, transaction.drop_table(name)).await;
                    excuse(dropped, SqlState::UNDEFINED_TABLE, *is_optional)?;
                }
                Ok(())
            }
            &Definition::CreateIndex { table, column, ref name, is_optional } => {
                let schema = tables[table].schema();
                let stem = format!("{}_{}_idx", schema.name, schema.columns[column].name);
                let mut names =
                    std::iter::once(stem.clone()).chain((1..).map(|n| format!("{stem}{n}")));
                let name = name.clone().or_else(|| names.find(|it| !transaction.name_is_taken(it)));
                let index = Index { name: name.unwrap_or_default(), column };
                let created =
                    within(timeout, transaction.create_index(&tables[table], index)).await;
                excuse(created, SqlState::DUPLICATE_TABLE, is_optional)
            }
        }
    }
}
