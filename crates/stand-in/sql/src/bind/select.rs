//! SELECT: its list of columns, and the clauses that refer to them.

use sqlparser::ast::{
    self, GroupByExpr, LimitClause, OrderByKind, OrderBySort, SelectItem, SetExpr,
};

use super::Binder;
use super::coerce::named_type;
use super::expr::{trim_function, without_aggregate};
use super::group::group;
use super::operator::unordered;
use super::scope::Scope;
use super::unwrap::{without_brackets, without_signs};
use crate::error::{self, Result, SqlState};
use crate::expr::{Expr, ExprKind};
use crate::plan::{Field, LockWaitPolicy, Query, QuerySource, SortKey};
use crate::syntax::{name, qualified_name};
use crate::value::{Type, TypeModifier};

/// The same limit as PostgreSQL's.
const MAX_COLUMNS: usize = 1664;

impl Binder<'_> {
    /// Binds a query. A column without a type of its own takes the type at the same ordinal in
    /// `hints`, or else is text.
    pub(super) fn query(&mut self, query: &ast::Query, hints: &[Field]) -> Result<Query> {
        let is_foreign = query.for_clause.is_some()
            || query.settings.is_some()
            || query.format_clause.is_some()
            || !query.pipe_operators.is_empty();
        error::refuse([(query.with.is_some(), "WITH"), (is_foreign, "this clause of SELECT")])?;
        let (source, fields) = match &*query.body {
            SetExpr::Select(select) => return self.select(select, query, hints),
            SetExpr::Values(values) => self.values(values)?,
            SetExpr::Query(inner) => {
                // PostgreSQL applies these clauses to the inner query, before its LIMIT.
                let is_merged = is_limited(inner) && has_last_clauses(query);
                error::refuse([(is_merged, "a clause after a LIMIT or OFFSET in brackets")])?;
                let inner = self.inner_query(inner, hints)?;
                let fields = inner.fields.clone();
                (QuerySource::Query(Box::new(inner)), fields)
            }
            _ => return Err(error::unsupported("UNION, INTERSECT or EXCEPT")),
        };
        error::refuse([(!query.locks.is_empty(), "FOR UPDATE after brackets or VALUES")])?;
        let scope = Scope::of(String::new(), fields.clone());
        let mut bound = Query::all_of(source, fields);
        self.last_clauses(&mut bound, query, &scope)?;
        // PostgreSQL would look for the columns of an expression in the inner query's source.
        if let (QuerySource::Query(_), Some(OrderByKind::Expressions(keys))) =
            (&bound.source, query.order_by.as_ref().map(|order| &order.kind))
        {
            for key in keys {
                let is_expression = named_output(&key.expr, &bound, "ORDER BY")?.is_none();
                error::refuse([(is_expression, "ORDER BY an expression after brackets")])?;
            }
        }
        check(&bound).map(|()| bound)
    }

    pub(super) fn inner_query(&mut self, query: &ast::Query, hints: &[Field]) -> Result<Query> {
        error::refuse([(!query.locks.is_empty(), "FOR UPDATE in a subquery")])?;
        self.nested(|binder| binder.query(query, hints))
    }

    fn select(
        &mut self,
        select: &ast::Select,
        query: &ast::Query,
        hints: &[Field],
    ) -> Result<Query> {
        let keys = group_keys(select)?;
        let (source, scope) = self.from(&select.from)?;
        let (outputs, fields) = self.columns(&select.projection, &scope, hints)?;
        let mut bound = Query {
            outputs,
            fields,
            filter: self.filter(select.selection.as_ref(), &scope)?,
            is_distinct: matches!(select.distinct, Some(ast::Distinct::Distinct)),
            ..Query::all_of(source, Vec::new())
        };
        let having = select.having.as_ref().map(|test| self.condition(test, &scope, "HAVING"));
        let having = having.transpose()?;
        self.last_clauses(&mut bound, query, &scope)?;
        let keys = keys.iter().map(|key| self.group_key(key, &bound, &scope));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        if !keys.is_empty() || having.is_some() || bound.outputs.iter().any(Expr::has_aggregate) {
            bound.grouping = Some(group(keys, &mut bound.outputs, having, &scope)?);
        }
        check(&bound).map(|()| bound)
    }

    /// The list after SELECT or RETURNING.
    pub(super) fn columns(
        &mut self,
        items: &[SelectItem],
        scope: &Scope,
        hints: &[Field],
    ) -> Result<(Vec<Expr>, Vec<Field>)> {
        use ast::SelectItemQualifiedWildcardKind::ObjectName;
        let mut columns = Vec::new();
        for item in items {
            let all = |relation| -> Result<Vec<_>> {
                Ok(scope.columns(relation)?.map(|(expr, field)| (expr, field.clone())).collect())
            };
            let hint = hints.get(columns.len()).map_or(Type::Text, |hint| hint.kind);
            match item {
                SelectItem::UnnamedExpr(expr) => {
                    columns.push(self.column(expr, None, scope, hint)?);
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    columns.push(self.column(expr, Some(name(alias)), scope, hint)?);
                }
                SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options)
                    if *options != ast::WildcardAdditionalOptions::default() =>
                {
                    return Err(error::unsupported("an option after *"));
                }
                SelectItem::Wildcard(_) if scope.field(0).is_none() => {
                    return Err(error::syntax("SELECT * with no tables specified is not valid"));
                }
                SelectItem::Wildcard(_) => columns.extend(all(None)?),
                SelectItem::QualifiedWildcard(ObjectName(relation), _) => {
                    columns.extend(all(qualified_name(relation).last().map(String::as_str))?);
                }
                _ => return Err(error::unsupported("this kind of column")),
            }
            check_width(columns.len())?;
        }
        Ok(columns.into_iter().unzip())
    }

    fn column(
        &mut self,
        written: &ast::Expr,
        alias: Option<String>,
        scope: &Scope,
        hint: Type,
    ) -> Result<(Expr, Field)> {
        let expr = self.expr(written, scope).and_then(|expr| self.resolve_unknown(expr, hint))?;
        let modifier = match expr.op {
            ExprKind::Column(ordinal) => {
                scope.field(ordinal).map_or(TypeModifier::None, |field| field.modifier)
            }
            ExprKind::Cast(modifier) => modifier,
            _ => TypeModifier::None,
        };
        let name = alias.unwrap_or_else(|| column_name(written));
        let field = Field { name, kind: expr.kind, modifier };
        Ok((expr, field))
    }

    /// ORDER BY, LIMIT and FOR UPDATE.
    fn last_clauses(&mut self, bound: &mut Query, query: &ast::Query, scope: &Scope) -> Result<()> {
        match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) => {
                keys.iter().try_for_each(|key| self.sort_key(key, bound, scope))?;
            }
            Some(OrderByKind::All(_)) => return Err(error::unsupported("ORDER BY ALL")),
            None => {}
        }
        let (mut limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(_) => return Err(error::syntax("write LIMIT count OFFSET start")),
        };
        if let Some(fetch) = &query.fetch {
            error::refuse([
                (fetch.with_ties || fetch.percent, "this form of FETCH"),
                (limit.is_some(), "FETCH together with LIMIT"),
            ])?;
            limit = fetch.quantity.as_ref();
            bound.limit = Some(Expr::constant(1, Type::Int8));
        }
        bound.limit = self.row_count(limit, "LIMIT")?.or(bound.limit.take());
        bound.offset = self.row_count(offset, "OFFSET")?;
        error::refuse([(query.locks.len() > 1, "more than one FOR UPDATE")])?;
        bound.locking = query.locks.first().map(|lock| wait_policy(lock, scope)).transpose()?;
        Ok(())
    }

    fn row_count(&mut self, count: Option<&ast::Expr>, clause: &str) -> Result<Option<Expr>> {
        let Some(count) = count else { return Ok(None) };
        let count = self.scalar(count, &Scope::default(), clause)?;
        self.require(count, Type::Int8, || format!("argument of {clause}")).map(Some)
    }

    fn sort_key(&mut self, key: &ast::OrderByExpr, bound: &mut Query, scope: &Scope) -> Result<()> {
        error::refuse([(matches!(key.options.sort, Some(OrderBySort::Using(_))), "USING")])?;
        let output = match named_output(&key.expr, bound, "ORDER BY")? {
            Some(output) => output,
            None => {
                let expr = self
                    .expr(&key.expr, scope)
                    .and_then(|it| self.resolve_unknown(it, Type::Text))?;
                expr.position_in(&bound.outputs)?.unwrap_or_else(|| {
                    bound.outputs.push(expr);
                    bound.outputs.len() - 1
                })
            }
        };
        let is_descending = matches!(key.options.sort, Some(OrderBySort::Desc));
        let nulls_first = key.options.nulls_first.unwrap_or(is_descending);
        bound.order.push(SortKey { output, is_descending, nulls_first });
        check_width(bound.order.len())
    }

    /// Unlike ORDER BY, GROUP BY resolves a name to an input column in preference to an output
    /// column.
    fn group_key(&mut self, key: &ast::Expr, bound: &Query, scope: &Scope) -> Result<Expr> {
        let key = without_brackets(key);
        let is_input = matches!(key, ast::Expr::Identifier(column) if scope.has(&name(column)));
        let key = match if is_input { None } else { named_output(key, bound, "GROUP BY")? } {
            Some(output) => self.copy(&bound.outputs[output])?,
            None => self.expr(key, scope).and_then(|key| self.resolve_unknown(key, Type::Text))?,
        };
        without_aggregate(key, "GROUP BY")
    }
}

/// Rejects unsupported clauses, and returns the expressions after GROUP BY.
fn group_keys(select: &ast::Select) -> Result<&[ast::Expr]> {
    let is_foreign = select.qualify.is_some()
        || select.prewhere.is_some()
        || !(select.lateral_views.is_empty() && select.connect_by.is_empty())
        || !(select.cluster_by.is_empty() && select.distribute_by.is_empty())
        || !select.sort_by.is_empty()
        || select.top.is_some()
        || select.exclude.is_some()
        || select.value_table_mode.is_some();
    error::refuse([
        (matches!(select.distinct, Some(ast::Distinct::On(_))), "DISTINCT ON"),
        (select.into.is_some(), "SELECT INTO"),
        (!select.named_window.is_empty(), "WINDOW"),
        (is_foreign, "this clause of SELECT"),
    ])?;
    match &select.group_by {
        GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => {
            check_width(keys.len()).map(|()| &keys[..])
        }
        _ => Err(error::unsupported("this form of GROUP BY")),
    }
}

/// Whether a query has any of the clauses that may follow its body.
pub(super) fn has_last_clauses(query: &ast::Query) -> bool {
    query.order_by.is_some()
        || query.limit_clause.is_some()
        || query.fetch.is_some()
        || !query.locks.is_empty()
}

/// Whether a query, or one that it only puts in brackets, returns just some of its rows.
fn is_limited(query: &ast::Query) -> bool {
    let mut levels = std::iter::successors(Some(query), |query| match &*query.body {
        SetExpr::Query(inner) => Some(inner),
        _ => None,
    });
    levels.any(|query| query.limit_clause.is_some() || query.fetch.is_some())
}

fn wait_policy(lock: &ast::LockClause, scope: &Scope) -> Result<LockWaitPolicy> {
    if let Some(relation) = &lock.of {
        scope.columns(Some(&qualified_name(relation).join("."))).map(drop)?;
    }
    error::refuse([(lock.lock_type != ast::LockType::Update, "FOR SHARE")])?;
    Ok(match lock.nonblock {
        None => LockWaitPolicy::Wait,
        Some(ast::NonBlock::Nowait) => LockWaitPolicy::Fail,
        Some(ast::NonBlock::SkipLocked) => LockWaitPolicy::Skip,
    })
}

pub(super) fn check_width(columns: usize) -> Result<()> {
    if columns > MAX_COLUMNS {
        return Err(SqlState::TOO_MANY_COLUMNS
            .because(format!("target lists can have at most {MAX_COLUMNS} entries")));
    }
    Ok(())
}

fn check(query: &Query) -> Result<()> {
    if query.is_distinct && query.outputs.len() > query.fields.len() {
        return Err(SqlState::INVALID_COLUMN_REFERENCE
            .because("for SELECT DISTINCT, ORDER BY expressions must appear in select list"));
    }
    let sorted = query.order.iter().map(|key| &query.outputs[key.output]);
    let mut compared = sorted.chain(query.outputs.iter().filter(|_| query.is_distinct));
    if let Some(expr) = compared.find(|expr| !expr.kind.is_ordered()) {
        return Err(unordered(expr.kind));
    }
    let merges_rows = query.is_distinct || query.grouping.is_some();
    let reads_query = matches!(query.source, QuerySource::Query(_));
    let is_unlockable = query.locking.is_some() && (merges_rows || reads_query);
    error::refuse([(is_unlockable, "FOR UPDATE with DISTINCT, grouping or a subquery")])
}

/// The output that `key` names by its number or its bare name, if it does.
fn named_output(key: &ast::Expr, query: &Query, clause: &str) -> Result<Option<usize>> {
    let (key, signs) = without_signs(key);
    match key {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) => {
            let ordinal = digits.parse::<usize>().ok().and_then(|number| number.checked_sub(1));
            ordinal
                .filter(|ordinal| *ordinal < query.fields.len() && signs % 2 == 0)
                .map(Some)
                .ok_or_else(|| {
                    let sign = if signs % 2 == 0 { "" } else { "-" };
                    SqlState::INVALID_COLUMN_REFERENCE
                        .because(format!("{clause} position {sign}{digits} is not in select list"))
                })
        }
        ast::Expr::Value(literal) if !matches!(literal.value, ast::Value::Placeholder(_)) => {
            Err(error::syntax(format!("non-integer constant in {clause}")))
        }
        ast::Expr::Identifier(ident) if signs == 0 => {
            let wanted = name(ident);
            let mut found = (0..query.fields.len()).filter(|at| query.fields[*at].name == wanted);
            let Some(first) = found.next() else { return Ok(None) };
            for other in found {
                if query.outputs[first].position_in([&query.outputs[other]])?.is_none() {
                    return Err(SqlState::AMBIGUOUS_COLUMN
                        .because(format!("{clause} \"{wanted}\" is ambiguous")));
                }
            }
            Ok(Some(first))
        }
        _ => Ok(None),
    }
}

/// PostgreSQL's name for a result column without an alias: the column or function that it comes
/// from, or else its outermost cast or CASE.
fn column_name(mut expr: &ast::Expr) -> String {
    use ast::Expr as Sql;
    let type_name = |name| named_type(name).ok().map(|(kind, _)| kind.catalogue_name());
    let mut fallback = None;
    loop {
        let (inner, own): (Option<&Sql>, _) = match expr {
            Sql::Identifier(ident) => return name(ident),
            Sql::CompoundIdentifier(parts) => return parts.last().map(name).unwrap_or_default(),
            Sql::Function(call) => return qualified_name(&call.name).pop().unwrap_or_default(),
            Sql::Floor { .. } => return "floor".into(),
            Sql::Ceil { .. } => return "ceil".into(),
            Sql::Position { .. } => return "position".into(),
            Sql::AtTimeZone { .. } => return "timezone".into(),
            Sql::Extract { .. } => return "extract".into(),
            Sql::Substring { shorthand: true, .. } => return "substr".into(),
            Sql::Substring { .. } => return "substring".into(),
            Sql::Trim { trim_where, .. } => return trim_function(trim_where).into(),
            Sql::Array(_) => return "array".into(),
            Sql::Exists { negated: false, .. } => return "exists".into(),
            Sql::Subquery(query) => match query.body.as_select().and_then(|s| s.projection.first())
            {
                Some(SelectItem::ExprWithAlias { alias, .. }) => return name(alias),
                Some(SelectItem::UnnamedExpr(inner)) => (Some(inner), None),
                _ => (None, None),
            },
            Sql::Nested(inner)
            | Sql::Collate { expr: inner, .. }
            | Sql::CompoundFieldAccess { root: inner, .. } => (Some(inner), None),
            Sql::Cast { expr, data_type, .. } => (Some(expr), type_name(data_type)),
            Sql::TypedString(typed) => (None, type_name(&typed.data_type)),
            Sql::Interval(_) => (None, Some("interval")),
            Sql::Case { else_result, .. } => (else_result.as_deref(), Some("case")),
            _ => (None, None),
        };
        fallback = fallback.or(own);
        match inner {
            Some(inner) => expr = inner,
            None => return fallback.unwrap_or("?column?").into(),
        }
    }
}
