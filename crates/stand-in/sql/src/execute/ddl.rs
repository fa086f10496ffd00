//! Creating and dropping tables and indexes.

use snapdex_rows::{SecondaryIndexDefinition, Table};

use super::StatementExecutor;
use crate::error::{Result, SqlState};
use crate::plan::DdlStatement;

impl StatementExecutor<'_> {
    pub(super) async fn define(
        &mut self,
        definition: &DdlStatement,
        tables: &[Table],
    ) -> Result<()> {
        let transaction = &mut self.session_txn.transaction;
        let ignore_if_optional =
            |result: Result<()>, state: SqlState, is_optional: bool| match result {
                Err(error) if is_optional && error.state == state => {
                    let is_missing = state == SqlState::UNDEFINED_TABLE;
                    let state = if is_missing { SqlState::SUCCESSFUL_COMPLETION } else { state };
                    self.notices.send_as(state, format!("{error}, skipping"));
                    Ok(())
                }
                result => result,
            };
        match definition {
            DdlStatement::CreateTable { schema, is_optional } => {
                let created = transaction.create_table(schema.clone()).await;
                ignore_if_optional(created, SqlState::DUPLICATE_TABLE, *is_optional)
            }
            DdlStatement::DropTables { names, is_optional } => {
                for name in names {
                    let dropped = transaction.drop_table(name).await;
                    ignore_if_optional(dropped, SqlState::UNDEFINED_TABLE, *is_optional)?;
                }
                Ok(())
            }
            &DdlStatement::CreateIndex { table, column, ref name, is_optional } => {
                let schema = tables[table].schema();
                let stem = format!("{}_{}_idx", schema.name, schema.columns[column].name);
                let name = name.clone().unwrap_or_else(|| transaction.free_name(&stem));
                let index = SecondaryIndexDefinition { name, column };
                let created = transaction.create_index(&tables[table], index).await;
                ignore_if_optional(created, SqlState::DUPLICATE_TABLE, is_optional)
            }
        }
    }
}
