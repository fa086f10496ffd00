//! INSERT, UPDATE, DELETE and COPY.

use snapdex_rows::{Column, Schema, Table};
use sqlparser::ast::{self, AssignmentTarget, ConflictTarget, OnConflictAction, OnInsert, SetExpr};

use super::Binder;
use super::expr::without_aggregate;
use super::scope::{self, Scope, no_column};
use super::select::has_last_clauses;
use super::source::width;
use crate::error::{self, Result, SqlState};
use crate::expr::{Expr, ExprKind};
use crate::plan::{ConflictAction, CopyIn, Field, Query, QuerySource, Update, Write, WriteKind};
use crate::syntax::{self, name, qualified_name};

impl Binder<'_> {
    pub(super) fn insert(&mut self, insert: &ast::Insert) -> Result<Write> {
        let is_foreign = insert.or.is_some()
            || insert.overwrite
            || insert.output.is_some()
            || insert.ignore
            || insert.by_name
            || insert.priority.is_some()
            || insert.partitioned.is_some()
            || insert.insert_alias.is_some()
            || !(insert.after_columns.is_empty() && insert.assignments.is_empty());
        let (ast::TableObject::TableName(table), false) = (&insert.table, is_foreign) else {
            return Err(error::unsupported("this form of INSERT"));
        };
        let (table, ordinal) = self.table(&qualified_name(table))?;
        let schema = table.schema();
        let names: Vec<_> =
            insert.columns.iter().map(|name| qualified_name(name).join(".")).collect();
        let targets = targets(schema, &names)?;
        let query = match &insert.source {
            Some(query) => self.new_rows(query, schema, &targets)?,
            None => Query::all_of(QuerySource::Values(vec![Vec::new()]), Vec::new()),
        };
        check_width(query.fields.len(), targets.len())?;
        if query.fields.len() < names.len() {
            return Err(error::syntax("INSERT has more target columns than expressions"));
        }
        let row = self.whole_row(schema, &targets, &query.fields)?;
        let alias = insert.table_alias.as_ref().map(|alias| name(&alias.alias));
        let conflict = self.conflict(insert.on.as_ref(), schema, alias.clone())?;
        let change = WriteKind::Insert { query: Box::new(query), row, conflict };
        self.write(ordinal, change, &insert.returning, &Scope::of_table(schema, alias))
    }

    pub(super) fn update(&mut self, update: &ast::Update) -> Result<Write> {
        error::refuse([
            (update.from.is_some(), "UPDATE with FROM"),
            (update.limit.is_some() || !update.order_by.is_empty(), "UPDATE with LIMIT"),
            (update.or.is_some() || update.output.is_some(), "this form of UPDATE"),
        ])?;
        let (table, ordinal, scope) = self.target(std::slice::from_ref(&update.table))?;
        let filter = update.selection.as_ref();
        let change = self.assignments(&update.assignments, filter, table.schema(), &scope)?;
        self.write(ordinal, WriteKind::Update(change), &update.returning, &scope)
    }

    pub(super) fn delete(&mut self, delete: &ast::Delete) -> Result<Write> {
        error::refuse([
            (delete.using.is_some(), "DELETE with USING"),
            (delete.limit.is_some() || !delete.order_by.is_empty(), "DELETE with LIMIT"),
            (!delete.tables.is_empty() || delete.output.is_some(), "this form of DELETE"),
        ])?;
        let (ast::FromTable::WithFromKeyword(from) | ast::FromTable::WithoutKeyword(from)) =
            &delete.from;
        let (_, ordinal, scope) = self.target(from)?;
        let filter = self.filter(delete.selection.as_ref(), &scope)?;
        self.write(ordinal, WriteKind::Delete(filter), &delete.returning, &scope)
    }

    pub(super) fn copy_in(&mut self, copy: &syntax::CopyIn) -> Result<CopyIn> {
        let (table, ordinal) = self.table(&copy.table)?;
        let targets = targets(table.schema(), &copy.columns)?;
        let fields = target_fields(table.schema(), &targets);
        let row = self.whole_row(table.schema(), &targets, &fields)?;
        Ok(CopyIn { table: ordinal, format: copy.format.clone(), fields, row })
    }

    fn target(&mut self, from: &[ast::TableWithJoins]) -> Result<(Table, usize, Scope)> {
        if let (QuerySource::Table(ordinal), scope) = self.from(from)?
            && let Some(table) = self.transaction.table(&self.tables[ordinal].0)
            && table.id() == self.tables[ordinal].1
        {
            return Ok((table, ordinal, scope));
        }
        Err(SqlState::UNDEFINED_TABLE.because("there is no such table to change"))
    }

    fn write(
        &mut self,
        table: usize,
        change: WriteKind,
        returning: &Option<Vec<ast::SelectItem>>,
        scope: &Scope,
    ) -> Result<Write> {
        let (returning, fields) = self.columns(returning.as_deref().unwrap_or(&[]), scope, &[])?;
        let returning = returning.into_iter().map(|expr| without_aggregate(expr, "RETURNING"));
        Ok(Write { table, change, returning: returning.collect::<Result<_>>()?, fields })
    }

    /// The values in an INSERT's own list take their types from the columns that they go to.
    fn new_rows(
        &mut self,
        query: &ast::Query,
        schema: &Schema,
        targets: &[usize],
    ) -> Result<Query> {
        let mut fields = target_fields(schema, targets);
        let is_plain =
            query.with.is_none() && query.for_clause.is_none() && !has_last_clauses(query);
        if let (SetExpr::Query(inner), true) = (&*query.body, is_plain) {
            return self.nested(|binder| binder.new_rows(inner, schema, targets));
        }
        let (SetExpr::Values(values), true) = (&*query.body, is_plain) else {
            return self.inner_query(query, &fields);
        };
        check_width(width(values)?, targets.len())?;
        fields.truncate(width(values)?);
        let mut rows = Vec::with_capacity(values.rows.len());
        for row in &values.rows {
            let row = row.content.iter().zip(targets);
            let row = row
                .map(|(value, at)| self.new_value(value, &schema.columns[*at], &Scope::default()));
            rows.push(row.collect::<Result<_>>()?);
        }
        Ok(Query::all_of(QuerySource::Values(rows), fields))
    }

    /// Returns an expression for each column: the `given` value that targets it, or else its
    /// default.
    fn whole_row(
        &mut self,
        schema: &Schema,
        targets: &[usize],
        given: &[Field],
    ) -> Result<Vec<Expr>> {
        let value =
            |(ordinal, column)| match targets[..given.len()].iter().position(|at| *at == ordinal) {
                Some(at) => self.assign(
                    Expr::leaf(ExprKind::Column(at), given[at].kind),
                    &scope::field(column),
                ),
                None => self.default(column),
            };
        schema.columns.iter().enumerate().map(value).collect()
    }

    fn new_value(&mut self, value: &ast::Expr, column: &Column, scope: &Scope) -> Result<Expr> {
        if matches!(value, ast::Expr::Identifier(word)
            if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"))
        {
            return self.default(column);
        }
        let value = self.scalar(value, scope, "a new value")?;
        self.assign(value, &scope::field(column))
    }

    fn assignments(
        &mut self,
        written: &[ast::Assignment],
        filter: Option<&ast::Expr>,
        schema: &Schema,
        scope: &Scope,
    ) -> Result<Update> {
        // As in PostgreSQL, a parameter that is in both takes its type from the filter.
        let filter = self.filter(filter, scope)?;
        let mut assignments: Vec<(usize, Expr)> = Vec::new();
        for assignment in written {
            let (columns, values) = match (&assignment.target, &assignment.value) {
                (AssignmentTarget::ColumnName(column), value) => {
                    (std::slice::from_ref(column), std::slice::from_ref(value))
                }
                (AssignmentTarget::Tuple(columns), ast::Expr::Tuple(values))
                    if columns.len() == values.len() =>
                {
                    (&columns[..], &values[..])
                }
                _ => {
                    return Err(error::syntax("number of columns does not match number of values"));
                }
            };
            for (column, value) in columns.iter().zip(values) {
                let name = qualified_name(column).join(".");
                let ordinal = schema.find(&name).ok_or_else(|| no_column(&name))?;
                if assignments.iter().any(|(earlier, _)| *earlier == ordinal) {
                    return Err(error::syntax(format!(
                        "multiple assignments to column \"{name}\""
                    )));
                }
                assignments
                    .push((ordinal, self.new_value(value, &schema.columns[ordinal], scope)?));
            }
        }
        Ok(Update { assignments, filter })
    }

    fn conflict(
        &mut self,
        on: Option<&OnInsert>,
        schema: &Schema,
        alias: Option<String>,
    ) -> Result<ConflictAction> {
        let on = match on {
            None => return Ok(ConflictAction::Fail),
            Some(OnInsert::OnConflict(on)) => on,
            Some(_) => return Err(error::syntax("write ON CONFLICT")),
        };
        on.conflict_target.iter().try_for_each(|target| check_conflict_target(target, schema))?;
        let OnConflictAction::DoUpdate(update) = &on.action else {
            return Ok(ConflictAction::Skip);
        };
        if on.conflict_target.is_none() {
            return Err(error::syntax("ON CONFLICT DO UPDATE must name the primary key's column"));
        }
        let scope = Scope::of_table(schema, alias).followed_by("excluded", scope::fields(schema));
        self.assignments(&update.assignments, update.selection.as_ref(), schema, &scope)
            .map(ConflictAction::Update)
    }
}

/// The ordinals of the named columns, or of all if none is named.
fn targets(schema: &Schema, names: &[String]) -> Result<Vec<usize>> {
    let mut ordinals = Vec::new();
    for name in names {
        let ordinal = schema.find(name).ok_or_else(|| no_column(name))?;
        if ordinals.contains(&ordinal) {
            return Err(SqlState::DUPLICATE_COLUMN
                .because(format!("column \"{name}\" specified more than once")));
        }
        ordinals.push(ordinal);
    }
    Ok(if names.is_empty() { (0..schema.columns.len()).collect() } else { ordinals })
}

fn target_fields(schema: &Schema, targets: &[usize]) -> Vec<Field> {
    targets.iter().map(|ordinal| scope::field(&schema.columns[*ordinal])).collect()
}

fn check_width(values: usize, targets: usize) -> Result<()> {
    if values > targets {
        return Err(error::syntax("INSERT has more expressions than target columns"));
    }
    Ok(())
}

/// The primary key is the only constraint that a row can conflict with.
fn check_conflict_target(target: &ConflictTarget, schema: &Schema) -> Result<()> {
    match target {
        ConflictTarget::Columns { columns, predicate } => {
            error::refuse([(predicate.is_some(), "a partial index")])?;
            if targets(schema, &columns.iter().map(name).collect::<Vec<_>>())? != [schema.key] {
                return Err(SqlState::INVALID_COLUMN_REFERENCE.because(
                    "there is no unique or exclusion constraint matching the ON CONFLICT \
                     specification",
                ));
            }
        }
        ConflictTarget::OnConstraint(constraint) => {
            if qualified_name(constraint) != [format!("{}_pkey", schema.name)] {
                return Err(SqlState::UNDEFINED_OBJECT
                    .because(format!("constraint \"{constraint}\" does not exist")));
            }
        }
    }
    Ok(())
}
