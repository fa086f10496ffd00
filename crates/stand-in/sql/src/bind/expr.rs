//! Binding expressions: reducing each syntactic form to the few operations of a plan.

use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, CastKind, CeilFloorKind, Subscript, TrimWhereField,
};

use super::Binder;
use super::coerce::named_type;
use super::scope::Scope;
use super::unwrap::without_signs;
use crate::error::{self, Result, SqlState};
use crate::expr::{ComparisonOperator, Expr, ExprKind};
use crate::plan::{InitPlan, SubqueryKind};
use crate::syntax::name;
use crate::value::{Type, TypeModifier, Value, numeric};

/// The wire protocol counts parameters in 16 bits.
const MAX_PARAMETERS: usize = u16::MAX as usize;

impl Binder<'_> {
    pub(super) fn expr(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Expr> {
        self.nested(|binder| binder.term(expr, scope))
    }

    pub(super) fn exprs<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e ast::Expr>,
        scope: &Scope,
    ) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.expr(expr, scope)).collect()
    }

    /// An expression in a `clause` that sees one row at a time.
    pub(super) fn scalar(&mut self, expr: &ast::Expr, scope: &Scope, clause: &str) -> Result<Expr> {
        without_aggregate(self.expr(expr, scope)?, clause)
    }

    pub(super) fn condition(&mut self, test: &ast::Expr, scope: &Scope, of: &str) -> Result<Expr> {
        let test = self.expr(test, scope)?;
        self.boolean(test, of)
    }

    pub(super) fn boolean(&mut self, test: Expr, of: &str) -> Result<Expr> {
        self.require(test, Type::Bool, || format!("argument of {of}"))
    }

    pub(super) fn filter(
        &mut self,
        test: Option<&ast::Expr>,
        scope: &Scope,
    ) -> Result<Option<Expr>> {
        test.map(|test| without_aggregate(self.condition(test, scope, "WHERE")?, "WHERE"))
            .transpose()
    }

    fn term(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Expr> {
        use ast::Expr as Sql;
        match expr {
            Sql::Identifier(column) => scope.column(None, &name(column)),
            Sql::CompoundIdentifier(parts) => match &parts[..] {
                [.., schema, relation, _] if name(schema) != "public" => {
                    Err(SqlState::UNDEFINED_TABLE.because(format!(
                        "invalid reference to FROM-clause entry for table \"{}\"",
                        name(relation)
                    )))
                }
                [.., relation, column] => scope.column(Some(&name(relation)), &name(column)),
                _ => Err(error::syntax("improper qualified name")),
            },
            Sql::Value(literal) => self.literal(&literal.value, ""),
            Sql::Nested(inner) => self.expr(inner, scope),
            Sql::UnaryOp { op, expr: operand } => match without_signs(expr) {
                (Sql::Value(literal), signs) if matches!(literal.value, ast::Value::Number(..)) => {
                    self.literal(&literal.value, if signs % 2 == 0 { "" } else { "-" })
                }
                _ => self.expr(operand, scope).and_then(|operand| self.unary(*op, operand)),
            },
            Sql::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => {
                self.connective(expr, scope)
            }
            Sql::BinaryOp { left, op, right } => {
                let left = self.expr(left, scope)?;
                let right = self.expr(right, scope)?;
                self.binary(op, left, right)
            }
            Sql::Cast {
                expr,
                data_type,
                format: None,
                kind: CastKind::Cast | CastKind::DoubleColon,
            } => self.typed(expr, data_type, scope),
            Sql::TypedString(typed) => {
                self.typed(&Sql::Value(typed.value.clone()), &typed.data_type, scope)
            }
            Sql::Array(array) => self.exprs(&array.elem, scope).and_then(|all| self.array(all)),
            Sql::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref(), scope)
            }
            Sql::Function(function) => self.function(function, scope),
            Sql::Subquery(query) => self.subquery(query, SubqueryKind::Scalar),
            _ => self.predicate(expr, scope),
        }
    }

    fn predicate(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Expr> {
        use ast::Expr as Sql;
        let mut is = |operand, truth, is_not| {
            self.expr(operand, scope).and_then(|operand| self.is(operand, truth, is_not))
        };
        let (test, is_negated) = match expr {
            Sql::IsNull(operand) => return is(operand, None, false),
            Sql::IsNotNull(operand) => return is(operand, None, true),
            Sql::IsUnknown(operand) | Sql::IsNotUnknown(operand) => {
                let operand = self.condition(operand, scope, "IS UNKNOWN")?;
                return self.is(operand, None, matches!(expr, Sql::IsNotUnknown(_)));
            }
            Sql::IsTrue(operand) => return is(operand, Some(true), false),
            Sql::IsNotTrue(operand) => return is(operand, Some(true), true),
            Sql::IsFalse(operand) => return is(operand, Some(false), false),
            Sql::IsNotFalse(operand) => return is(operand, Some(false), true),
            Sql::IsDistinctFrom(left, right) | Sql::IsNotDistinctFrom(left, right) => {
                let left = self.expr(left, scope)?;
                let right = self.expr(right, scope)?;
                (self.compare(ExprKind::Same, left, right), matches!(expr, Sql::IsDistinctFrom(..)))
            }
            Sql::In { expr, target, negated, global: false } => {
                (self.expr(expr, scope).and_then(|it| self.within(it, target, scope)), *negated)
            }
            Sql::Between { expr, negated, low, high } => {
                let value = self.expr(expr, scope)?;
                let low = self.expr(low, scope)?;
                let high = self.expr(high, scope)?;
                (self.between(value, low, high), *negated)
            }
            Sql::Like { negated, any: false, expr: text, pattern, escape_char }
            | Sql::ILike { negated, any: false, expr: text, pattern, escape_char } => {
                let args = [&**text, pattern].into_iter().chain(escape_char.as_deref());
                let args = self.exprs(args, scope)?;
                (self.like(args, matches!(expr, Sql::ILike { .. })), *negated)
            }
            Sql::AnyOp { left, compare_op, right, .. } | Sql::AllOp { left, compare_op, right } => {
                let is_all = matches!(expr, Sql::AllOp { .. });
                return self.quantified(is_all, [left, right], compare_op, scope);
            }
            Sql::Exists { subquery, negated } => {
                (self.subquery(subquery, SubqueryKind::Exists), *negated)
            }
            _ => return self.keyword_call(expr, scope),
        };
        Ok(self.negate_if(is_negated, test?))
    }

    /// The functions that have special syntax, with keywords or brackets.
    fn keyword_call(&mut self, expr: &ast::Expr, scope: &Scope) -> Result<Expr> {
        use ast::Expr as Sql;
        const WHOLE: CeilFloorKind = CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime);
        let word = |word: String| Sql::value(ast::Value::SingleQuotedString(word));
        let made;
        let (function, args): (_, Vec<&Sql>) = match expr {
            Sql::Floor { expr, field } if *field == WHOLE => ("floor", vec![expr]),
            Sql::Ceil { expr, field } if *field == WHOLE => ("ceil", vec![expr]),
            Sql::Position { expr, r#in } => ("strpos", vec![r#in, expr]),
            Sql::AtTimeZone { timestamp, time_zone } => ("timezone", vec![time_zone, timestamp]),
            Sql::Extract { field, expr, .. } => {
                made = word(field.to_string().replace('\'', ""));
                ("extract", vec![&made, expr])
            }
            Sql::Substring { expr, substring_from, substring_for, .. } => {
                made = Sql::value(ast::Value::Number("1".into(), false));
                let start = substring_from.as_deref().unwrap_or(&made);
                ("substr", [expr, start].into_iter().chain(substring_for.as_deref()).collect())
            }
            Sql::Trim { expr, trim_where, trim_what: None, trim_characters: None } => {
                (trim_function(trim_where), vec![expr])
            }
            Sql::CompoundFieldAccess { root, access_chain } => match (&**root, &access_chain[..]) {
                (_, [AccessExpr::Subscript(Subscript::Index { index })]) => {
                    ("[]", vec![root, index])
                }
                _ => return Err(error::unsupported("this form of subscript")),
            },
            Sql::Collate { expr, collation } if collation.to_string() == "\"C\"" => {
                let expr = self.expr(expr, scope)?;
                let kind = expr.kind.element().unwrap_or(expr.kind);
                if !kind.is_string() && kind != Type::Unknown {
                    return Err(SqlState::DATATYPE_MISMATCH
                        .because(format!("collations are not supported by type {}", expr.kind)));
                }
                return Ok(expr);
            }
            Sql::Interval(interval) => return self.interval(interval),
            _ => return Err(error::unsupported("this kind of expression")),
        };
        let args = self.exprs(args, scope)?;
        let is_pattern = matches!(expr, Sql::Substring { shorthand: false, .. })
            && args[1..].iter().all(|arg| arg.kind.widens_to(Type::Text));
        error::refuse([(
            is_pattern,
            "substring with a pattern, or with a position of unknown type,",
        )])?;
        self.apply(function, args)
    }

    fn literal(&mut self, literal: &ast::Value, sign: &str) -> Result<Expr> {
        use ast::Value as Sql;
        Ok(match literal {
            Sql::Null => Expr::constant(Value::Null, Type::Unknown),
            Sql::Boolean(value) => Expr::constant(*value, Type::Bool),
            Sql::Number(_, true) => {
                return Err(error::syntax("trailing junk after numeric literal"));
            }
            Sql::Number(digits, false) => {
                let number = format!("{sign}{digits}");
                match number.parse::<i64>() {
                    Ok(value) if i32::try_from(value).is_ok() => Expr::constant(value, Type::Int4),
                    Ok(value) => Expr::constant(value, Type::Int8),
                    Err(_) => Expr::constant(numeric::parse(&number)?, Type::Numeric),
                }
            }
            Sql::SingleQuotedString(text)
            | Sql::EscapedStringLiteral(text)
            | Sql::UnicodeStringLiteral(text)
            | Sql::DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => {
                Expr::constant(crate::value::utf8(text.as_bytes())?, Type::Unknown)
            }
            Sql::Placeholder(text) => self.parameter(text)?,
            _ => return Err(error::unsupported("this kind of literal")),
        })
    }

    fn parameter(&mut self, text: &str) -> Result<Expr> {
        let number = text.strip_prefix('$').and_then(|digits| digits.parse::<usize>().ok());
        let number =
            number.ok_or_else(|| error::syntax(format!("syntax error at or near \"{text}\"")))?;
        let (Some(known), 1..=MAX_PARAMETERS) = (&mut self.parameters, number) else {
            return Err(
                SqlState::UNDEFINED_PARAMETER.because(format!("there is no parameter {text}"))
            );
        };
        known.resize(known.len().max(number), Type::Unknown);
        Ok(Expr::leaf(ExprKind::Parameter(number - 1), known[number - 1]))
    }

    fn interval(&mut self, interval: &ast::Interval) -> Result<Expr> {
        let text = match (&*interval.value, &interval.last_field) {
            (ast::Expr::Value(literal), None) => literal.value.clone().into_string(),
            _ => None,
        };
        let text = text.ok_or_else(|| error::unsupported("this form of INTERVAL"))?;
        // A unit after the string also truncates the value, unless that is a whole number of units.
        let is_exact = match interval.leading_field {
            None | Some(ast::DateTimeField::Second) => true,
            Some(_) => text.trim_ascii().parse::<i64>().is_ok(),
        };
        let precision = interval.leading_precision.or(interval.fractional_seconds_precision);
        error::refuse([(!is_exact || precision.is_some(), "this form of INTERVAL")])?;
        let unit = interval.leading_field.as_ref().map(ToString::to_string).unwrap_or_default();
        self.convert(Expr::constant(format!("{text} {unit}"), Type::Unknown), Type::Interval)
    }

    fn typed(&mut self, expr: &ast::Expr, name: &ast::DataType, scope: &Scope) -> Result<Expr> {
        let (kind, modifier) = named_type(name)?;
        // A cast of ARRAY[…] gives its type to the items, which may be none.
        if let (ast::Expr::Array(array), Some(element)) = (expr, kind.element()) {
            let items = self.exprs(&array.elem, scope)?.into_iter();
            let items = items.map(|item| self.cast(item, element, TypeModifier::None));
            let items = items.collect::<Result<_>>()?;
            return Ok(self.node(ExprKind::Array, items, kind));
        }
        let expr = self.expr(expr, scope)?;
        self.cast(expr, kind, modifier)
    }

    pub(super) fn array(&mut self, items: Vec<Expr>) -> Result<Expr> {
        if items.is_empty() {
            return Err(SqlState::INDETERMINATE_DATATYPE
                .because("cannot determine type of empty array; write ARRAY[]::text[]"));
        }
        let (items, element) = self.unify(items, "ARRAY")?;
        Ok(self.node(ExprKind::Array, items, array_type(element)?))
    }

    fn like(&mut self, mut args: Vec<Expr>, ignores_case: bool) -> Result<Expr> {
        if ignores_case {
            let has_no_case = |escape: &Expr| {
                matches!(&escape.op, ExprKind::Constant(text)
                    if !text.text().contains(|c: char| c.is_ascii_alphabetic()))
            };
            let is_safe = args.get(2).is_none_or(has_no_case);
            error::refuse([(!is_safe, "ILIKE with an ESCAPE that may be a letter")])?;
            args = args
                .into_iter()
                .map(|arg| self.apply("lower", vec![arg]))
                .collect::<Result<_>>()?;
        }
        self.apply("~~", args)
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        arms: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
        scope: &Scope,
    ) -> Result<Expr> {
        let operand = operand.map(|operand| self.expr(operand, scope)).transpose()?;
        let operand = operand.map(|it| self.resolve_unknown(it, Type::Text)).transpose()?;
        let results = self.exprs(arms.iter().map(|arm| &arm.result).chain(otherwise), scope)?;
        let (results, kind) = self.unify(results, "CASE")?;
        let mut results = results.into_iter();
        let mut args = Vec::new();
        for arm in arms {
            let mut test = self.expr(&arm.condition, scope)?;
            if let Some(operand) = &operand {
                let operand = self.copy_operand(operand, "CASE")?;
                test = self.compare(ExprKind::Compare(ComparisonOperator::Equal), operand, test)?;
            }
            args.push(self.boolean(test, "CASE/WHEN")?);
            args.extend(results.next());
        }
        args.extend(results);
        Ok(self.node(ExprKind::Case, args, kind))
    }

    /// Binds a subquery. Correlated subqueries are not supported, so it runs once.
    pub(super) fn subquery(&mut self, query: &ast::Query, reduction: SubqueryKind) -> Result<Expr> {
        let query = self.inner_query(query, &[])?;
        let kind = match (reduction, &query.fields[..]) {
            (SubqueryKind::Exists, _) => Type::Bool,
            (SubqueryKind::Scalar, [field]) => field.kind,
            (SubqueryKind::Array, [field]) => array_type(field.kind)?,
            _ => return Err(error::syntax("subquery must return only one column")),
        };
        Ok(self.add_init_plan(InitPlan::Subquery(Box::new(query), reduction), kind))
    }
}

pub(super) fn trim_function(side: &Option<TrimWhereField>) -> &'static str {
    match side {
        Some(TrimWhereField::Leading) => "ltrim",
        Some(TrimWhereField::Trailing) => "rtrim",
        Some(TrimWhereField::Both) | None => "btrim",
    }
}

pub(super) fn without_aggregate(expr: Expr, clause: &str) -> Result<Expr> {
    if expr.has_aggregate() {
        return Err(SqlState::GROUPING_ERROR
            .because(format!("aggregate functions are not allowed in {clause}")));
    }
    Ok(expr)
}

fn array_type(element: Type) -> Result<Type> {
    element.array().ok_or_else(|| error::unsupported(format!("an array of {element}")))
}
