//! CREATE TABLE, CREATE INDEX and DROP TABLE.

use snapdex_rows::{Column, Schema};
use sqlparser::ast::{self, ColumnOption, CreateTableOptions, IndexType, TableConstraint};

use super::coerce::named_type;
use super::scope::no_column;
use super::{Binder, table_name};
use crate::error::{self, Result, SqlState};
use crate::plan::DdlStatement;
use crate::syntax::{name, qualified_name};

impl Binder<'_> {
    pub(super) fn create_table(&mut self, create: &ast::CreateTable) -> Result<DdlStatement> {
        let is_derived = create.query.is_some() || create.like.is_some() || create.clone.is_some();
        let is_partitioned = create.partition_by.is_some() || create.partition_of.is_some();
        error::refuse([
            (create.temporary, "a temporary table"),
            (create.or_replace, "CREATE OR REPLACE TABLE"),
            (is_derived || create.inherits.is_some(), "making a table from another"),
            (is_partitioned, "a partitioned table"),
            (create.table_options != CreateTableOptions::None, "a table option"),
        ])?;
        let mut keys = Vec::new();
        let columns = create.columns.iter().map(|column| self.table_column(column, &mut keys));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        for constraint in &create.constraints {
            match constraint {
                TableConstraint::PrimaryKey(key) => keys.push(only_column(&key.columns)?),
                _ => return Err(error::unsupported("a constraint other than the primary key")),
            }
        }
        let name = table_name(&qualified_name(&create.name))?.to_owned();
        let key = match &keys[..] {
            [] => return Err(error::unsupported("a table without a primary key")),
            [key] => columns.iter().position(|it| it.name == *key).ok_or_else(|| no_column(key))?,
            _ => {
                return Err(SqlState::INVALID_TABLE_DEFINITION.because(format!(
                    "multiple primary keys for table \"{name}\" are not allowed"
                )));
            }
        };
        let schema = Schema { name, columns, key };
        Ok(DdlStatement::CreateTable { schema, is_optional: create.if_not_exists })
    }

    fn table_column(&mut self, written: &ast::ColumnDef, keys: &mut Vec<String>) -> Result<Column> {
        let (kind, modifier) = named_type(&written.data_type)?;
        let unstorable = || error::unsupported(format!("a column of type {}", written.data_type));
        let mut column =
            Column::new(name(&written.name), kind.column(modifier).ok_or_else(unstorable)?);
        for option in &written.options {
            match &option.option {
                ColumnOption::Null => {}
                ColumnOption::Collation(collation) if collation.to_string() == "\"C\"" => {}
                ColumnOption::NotNull => column.not_null = true,
                ColumnOption::PrimaryKey(_) => keys.push(column.name.clone()),
                ColumnOption::Default(value) => column.default = Some(value.to_string()),
                _ => return Err(error::unsupported("a constraint other than NOT NULL or a key")),
            }
        }
        // A default is checked now, and must mean the same in every later statement.
        let parameters = self.parameters.take();
        self.default(&column)?;
        self.parameters = parameters;
        error::refuse([(!self.tables.is_empty(), "a subquery in a default")])?;
        self.init_plans.clear();
        Ok(column)
    }

    pub(super) fn create_index(&mut self, create: &ast::CreateIndex) -> Result<DdlStatement> {
        error::refuse([
            (create.unique, "a unique index"),
            (create.predicate.is_some(), "a partial index"),
            (
                !matches!(create.using, None | Some(IndexType::BTree | IndexType::Hash)),
                "this method",
            ),
        ])?;
        let (table, ordinal) = self.table(&qualified_name(&create.table_name))?;
        let column = only_column(&create.columns)?;
        Ok(DdlStatement::CreateIndex {
            table: ordinal,
            column: table.schema().find(&column).ok_or_else(|| no_column(&column))?,
            name: create.name.as_ref().map(|name| qualified_name(name).join(".")),
            is_optional: create.if_not_exists,
        })
    }
}

pub(super) fn drop_tables(names: &[ast::ObjectName], is_optional: bool) -> Result<DdlStatement> {
    let names = names.iter().map(|name| table_name(&qualified_name(name)).map(str::to_owned));
    Ok(DdlStatement::DropTables { names: names.collect::<Result<_>>()?, is_optional })
}

fn only_column(columns: &[ast::IndexColumn]) -> Result<String> {
    match columns {
        [only] if let ast::Expr::Identifier(column) = &only.column.expr => Ok(name(column)),
        _ => Err(error::unsupported("a key or index on anything but one column")),
    }
}
