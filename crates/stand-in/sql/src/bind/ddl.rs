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
        let has_options = create.table_options != CreateTableOptions::None
            || create.on_commit.is_some()
            || create.on_cluster.is_some()
            || create.order_by.is_some()
            || create.comment.is_some()
            || create.hive_formats.is_some()
            || create.hive_distribution != ast::HiveDistributionStyle::NONE
            || create.sqlite_table_options != Default::default();
        error::refuse([
            (is_derived || create.inherits.is_some(), "making a table from another"),
            (is_partitioned, "a partitioned table"),
            (has_options, "a table option"),
        ])?;
        let mut keys = Vec::new();
        let columns = create.columns.iter().map(|column| self.table_column(column, &mut keys));
        let columns = columns.collect::<Result<Vec<_>>>()?;
        for constraint in &create.constraints {
            match constraint {
                TableConstraint::PrimaryKey(key) => {
                    check_key(key)?;
                    keys.push(only_column(&key.columns)?);
                }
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
        let defaults =
            written.options.iter().filter(|it| matches!(it.option, ColumnOption::Default(_)));
        if defaults.count() > 1 {
            return Err(error::syntax(format!(
                "multiple default values specified for column \"{}\"",
                column.name
            )));
        }
        for option in &written.options {
            match &option.option {
                ColumnOption::Null => {}
                ColumnOption::Collation(collation) if collation.to_string() == "\"C\"" => {}
                ColumnOption::NotNull => column.not_null = true,
                ColumnOption::PrimaryKey(key) => {
                    check_key(key)?;
                    keys.push(column.name.clone());
                }
                ColumnOption::Default(value) => {
                    column.default = self.default_text(value, &column)?
                }
                _ => return Err(error::unsupported("a constraint other than NOT NULL or a key")),
            }
        }
        if column.not_null
            && written.options.iter().any(|it| matches!(it.option, ColumnOption::Null))
        {
            return Err(error::syntax(format!(
                "conflicting NULL/NOT NULL declarations for column \"{}\"",
                column.name
            )));
        }
        Ok(column)
    }

    pub(super) fn create_index(&mut self, create: &ast::CreateIndex) -> Result<DdlStatement> {
        error::refuse([
            (!(create.index_options.is_empty() && create.alter_options.is_empty()), "this option"),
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
            name: create.name.as_ref().map(index_name).transpose()?,
            is_optional: create.if_not_exists,
        })
    }
}

pub(super) fn drop_tables(names: &[ast::ObjectName], is_optional: bool) -> Result<DdlStatement> {
    let names = names.iter().map(|name| table_name(&qualified_name(name)).map(str::to_owned));
    Ok(DdlStatement::DropTables { names: names.collect::<Result<_>>()?, is_optional })
}

fn index_name(written: &ast::ObjectName) -> Result<String> {
    let [name] = qualified_name(written)
        .try_into()
        .map_err(|_| error::syntax("the name of an index cannot be qualified"))?;
    Ok(name)
}

fn check_key(key: &ast::PrimaryKeyConstraint) -> Result<()> {
    let has_options = key.characteristics.is_some() || !key.index_options.is_empty();
    error::refuse([(has_options, "an option of a primary key")])
}

fn only_column(columns: &[ast::IndexColumn]) -> Result<String> {
    match columns {
        [only] if let ast::Expr::Identifier(column) = &only.column.expr => Ok(name(column)),
        _ => Err(error::unsupported("a key or index on anything but one column")),
    }
}
