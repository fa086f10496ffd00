//! What a query reads from: a table, a list of values, a series, an array or another query.

use sqlparser::ast::{self, TableFactor};

use super::call::undefined;
use super::expr::without_aggregate;
use super::scope::{self, Scope};
use super::select::check_width;
use super::{Binder, catalogue_name};
use crate::error::{self, Result, SqlState};
use crate::expr::Expr;
use crate::plan::{Field, QuerySource};
use crate::syntax::{name, qualified_name};
use crate::value::Type;

impl Binder<'_> {
    pub(super) fn from(&mut self, from: &[ast::TableWithJoins]) -> Result<(QuerySource, Scope)> {
        let relation = match from {
            [] => return Ok((QuerySource::Values(vec![Vec::new()]), Scope::default())),
            [only] if only.joins.is_empty() => &only.relation,
            _ => return Err(error::unsupported("a join")),
        };
        error::refuse([(has_foreign_options(relation), "this option in FROM")])?;
        match relation {
            TableFactor::Table { name, alias, args: None, .. } => {
                let (table, ordinal) = self.table(&qualified_name(name))?;
                let schema = table.schema();
                let mut scope = aliased(&schema.name, scope::fields(schema), alias)?;
                scope.key = Some(schema.key);
                Ok((QuerySource::Table(ordinal), scope))
            }
            TableFactor::Table { name, alias, args: Some(args), .. } => {
                let args = self.arguments(&args.args, &Scope::default())?;
                self.row_function(&catalogue_name(name), args, alias)
            }
            TableFactor::UNNEST { alias, array_exprs, with_ordinality: false, .. } => {
                let args = self.exprs(array_exprs, &Scope::default())?;
                self.row_function("unnest", args, alias)
            }
            TableFactor::Derived { subquery, alias, sample: None, .. } => {
                let query = self.inner_query(subquery, &[])?;
                let scope = aliased("", query.fields.clone(), alias)?;
                Ok((QuerySource::Query(Box::new(query)), scope))
            }
            _ => Err(error::unsupported("this kind of FROM")),
        }
    }

    fn row_function(
        &mut self,
        function: &str,
        mut args: Vec<Expr>,
        alias: &Option<ast::TableAlias>,
    ) -> Result<(QuerySource, Scope)> {
        let integer = args.iter().try_fold(Type::Int4, |kind, arg| kind.common(arg.kind));
        let element = args.first().and_then(|array| array.kind.element());
        let (source, kind) = match (function, args.len(), integer, element) {
            ("generate_series", 2 | 3, Some(kind @ (Type::Int4 | Type::Int8)), _) => {
                args.resize(3, Expr::constant(1, kind));
                let args = args.into_iter().map(|arg| self.convert(arg, kind));
                (QuerySource::Series(args.collect::<Result<_>>()?), kind)
            }
            ("unnest", 1, _, Some(kind)) => (QuerySource::Unnest(args.remove(0)), kind),
            ("generate_series" | "unnest", ..) => return Err(undefined(function, &args)),
            _ => {
                let value = without_aggregate(self.scalar_call(function, args)?, "FROM")?;
                let kind = value.kind;
                (QuerySource::Values(vec![vec![value]]), kind)
            }
        };
        let function = function.rsplit('.').next().unwrap_or(function);
        let column = alias.as_ref().map_or(function.into(), |alias| name(&alias.name));
        Ok((source, aliased(function, vec![Field::new(column, kind)], alias)?))
    }

    /// A VALUES list whose columns take their types from their own values.
    pub(super) fn values(&mut self, values: &ast::Values) -> Result<(QuerySource, Vec<Field>)> {
        check_width(width(values)?)?;
        let mut rows = vec![Vec::new(); values.rows.len()];
        let mut fields = Vec::new();
        for ordinal in 0..width(values)? {
            let column = values.rows.iter().map(|row| &row.content[ordinal]);
            let column = column.map(|value| self.scalar(value, &Scope::default(), "VALUES"));
            let column = column.collect::<Result<_>>()?;
            let (column, kind) = self.unify(column, "VALUES")?;
            rows.iter_mut().zip(column).for_each(|(row, value)| row.push(value));
            fields.push(Field::new(format!("column{}", ordinal + 1), kind));
        }
        Ok((QuerySource::Values(rows), fields))
    }
}

/// Whether a source has an option from another dialect, such as `WITH (UPDLOCK)`.
fn has_foreign_options(relation: &TableFactor) -> bool {
    match relation {
        TableFactor::Table {
            args,
            with_hints,
            version,
            with_ordinality,
            partitions,
            json_path,
            sample,
            index_directives,
            name: _,
            alias: _,
            inheritance: _,
        } => {
            !(with_hints.is_empty() && partitions.is_empty() && index_directives.is_empty())
                || version.is_some()
                || json_path.is_some()
                || sample.is_some()
                || *with_ordinality
                || args.as_ref().is_some_and(|args| args.settings.is_some())
        }
        TableFactor::UNNEST { with_offset, .. } => *with_offset,
        _ => false,
    }
}

pub(super) fn width(values: &ast::Values) -> Result<usize> {
    let width = values.rows.first().map_or(0, |row| row.content.len());
    if values.rows.iter().any(|row| row.content.len() != width) {
        return Err(error::syntax("VALUES lists must all be the same length"));
    }
    Ok(width)
}

fn aliased(
    own_name: &str,
    mut fields: Vec<Field>,
    alias: &Option<ast::TableAlias>,
) -> Result<Scope> {
    let Some(alias) = alias else { return Ok(Scope::of(own_name.into(), fields)) };
    let has_types = alias.columns.iter().any(|column| column.data_type.is_some());
    error::refuse([(has_types, "a type in a list of aliases")])?;
    if alias.columns.len() > fields.len() {
        return Err(SqlState::INVALID_COLUMN_REFERENCE.because(format!(
            "\"{}\" has only {} columns",
            alias.name,
            fields.len()
        )));
    }
    for (field, column) in fields.iter_mut().zip(&alias.columns) {
        field.name = name(&column.name);
    }
    Ok(Scope::of(name(&alias.name), fields))
}
