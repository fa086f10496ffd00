//! Operators: comparisons, membership, arithmetic and the connectives.

use sqlparser::ast::{self, BinaryOperator, InTarget, UnaryOperator};

use super::Binder;
use super::scope::Scope;
use crate::error::{self, Error, Result, SqlState};
use crate::expr::{ComparisonOperator, Expr, ExprKind};
use crate::function::ArithmeticOperator;
use crate::plan::{InitPlan, SubqueryKind};
use crate::value::{Type, Value};

impl Binder<'_> {
    pub(super) fn unary(&mut self, op: UnaryOperator, operand: Expr) -> Result<Expr> {
        match op {
            UnaryOperator::Not => {
                let operand = self.boolean(operand, "NOT")?;
                Ok(self.negate_if(true, operand))
            }
            UnaryOperator::Plus if operand.kind.is_number() => Ok(operand),
            _ => self.apply(&op.to_string(), vec![operand]),
        }
    }

    pub(super) fn binary(&mut self, op: &BinaryOperator, left: Expr, right: Expr) -> Result<Expr> {
        use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus, StringConcat};
        if let Some(comparison) = comparison(op) {
            return self.compare(ExprKind::Compare(comparison), left, right);
        }
        let arithmetic = match op {
            Plus => ArithmeticOperator::Add,
            Minus => ArithmeticOperator::Subtract,
            Multiply => ArithmeticOperator::Multiply,
            Divide => ArithmeticOperator::Divide,
            Modulo => ArithmeticOperator::Remainder,
            StringConcat => return self.concatenate(left, right),

            _ => return self.apply(&op.to_string(), vec![left, right]),
        };
        match operand_type(left.kind, right.kind).filter(|kind| kind.is_number()) {
            Some(kind) if !(kind.is_float() && arithmetic == ArithmeticOperator::Remainder) => {
                let args = vec![self.align(left, kind)?, self.align(right, kind)?];
                Ok(self.node(ExprKind::Arithmetic(arithmetic), args, kind))
            }
            _ => self.apply(&op.to_string(), vec![left, right]),
        }
    }

    /// A chain of ANDs or ORs becomes one node, so its length costs no depth.
    pub(super) fn connective(&mut self, mut chain: &ast::Expr, scope: &Scope) -> Result<Expr> {
        let is_and = matches!(chain, ast::Expr::BinaryOp { op: BinaryOperator::And, .. });
        let (link, op, word) = match is_and {
            true => (BinaryOperator::And, ExprKind::And, "AND"),
            false => (BinaryOperator::Or, ExprKind::Or, "OR"),
        };
        let mut terms = Vec::new();
        while let ast::Expr::BinaryOp { left, op, right } = chain
            && *op == link
        {
            terms.push(&**right);
            chain = left;
        }
        terms.push(chain);
        let terms = terms.into_iter().rev().map(|term| self.condition(term, scope, word));
        let terms = terms.collect::<Result<_>>()?;
        Ok(self.node(op, terms, Type::Bool))
    }

    pub(super) fn negate_if(&self, is_negated: bool, test: Expr) -> Expr {
        if is_negated { self.node(ExprKind::Not, vec![test], Type::Bool) } else { test }
    }

    pub(super) fn compare(&mut self, op: ExprKind, left: Expr, right: Expr) -> Result<Expr> {
        let kind = comparable(left.kind, right.kind)?;
        let args = vec![self.align(left, kind)?, self.align(right, kind)?];
        Ok(self.node(op, args, Type::Bool))
    }

    /// Like [`convert`](Self::convert), but adds no node where values need no change.
    fn align(&mut self, expr: Expr, kind: Type) -> Result<Expr> {
        if expr.kind.is_held_as(kind) { Ok(expr) } else { self.convert(expr, kind) }
    }

    pub(super) fn between(&mut self, value: Expr, low: Expr, high: Expr) -> Result<Expr> {
        let copy = self.copy(&value)?;
        let above = self.compare(ExprKind::Compare(ComparisonOperator::AtLeast), copy, low)?;
        let below = self.compare(ExprKind::Compare(ComparisonOperator::AtMost), value, high)?;
        Ok(self.node(ExprKind::And, vec![above, below], Type::Bool))
    }

    pub(super) fn within(&mut self, value: Expr, among: &InTarget, scope: &Scope) -> Result<Expr> {
        let array = match among {
            InTarget::Subquery(query) => self.subquery(query, SubqueryKind::Array)?,
            InTarget::List(items) => {
                let items = self.exprs(items, scope)?;
                let mut kinds = items.iter().map(|item| item.kind).filter(|k| *k != Type::Unknown);
                // PostgreSQL converts a list of constants to the common type, which may be `real`
                // although `=` would widen that.
                let is_real = items.len() > 1
                    && items.iter().all(Expr::is_fixed)
                    && kinds.clone().try_fold(value.kind, Type::common) == Some(Type::Float4);
                let kind =
                    if is_real { Type::Float4 } else { kinds.try_fold(value.kind, comparable)? };
                let kind = comparable(kind, kind)?;
                // With a column in the list, PostgreSQL compares each pair in its own type.
                let is_exact = |it: &Expr| it.kind.is_number() && !it.kind.is_float();
                let would_round = kind.is_float()
                    && is_exact(&value)
                    && items.iter().any(is_exact)
                    && !items.iter().all(Expr::is_fixed);
                error::refuse([(
                    would_round,
                    "IN with a column, and both floats and exact numbers,",
                )])?;
                let items = items.into_iter().map(|item| self.convert(item, kind));
                let items = items.collect::<Result<_>>()?;
                self.array(items)?
            }
            _ => return Err(error::unsupported("this form of IN")),
        };
        self.any(ComparisonOperator::Equal, value, array)
    }

    /// `ANY`, or else `ALL`, which is true if no comparison is false.
    pub(super) fn quantified(
        &mut self,
        is_all: bool,
        [left, right]: [&ast::Expr; 2],
        op: &BinaryOperator,
        scope: &Scope,
    ) -> Result<Expr> {
        let test = comparison(op).ok_or_else(|| error::unsupported(format!("{op} with ANY")))?;
        let value = self.expr(left, scope)?;
        let array = match right {
            ast::Expr::Subquery(query) => self.subquery(query, SubqueryKind::Array)?,
            _ => self.expr(right, scope)?,
        };
        let any = self.any(if is_all { test.negated() } else { test }, value, array)?;
        Ok(self.negate_if(is_all, any))
    }

    fn any(&mut self, comparison: ComparisonOperator, value: Expr, array: Expr) -> Result<Expr> {
        let no_array = || {
            SqlState::WRONG_OBJECT_TYPE.because("op ANY/ALL (array) requires array on right side")
        };
        let element = array.kind.element().or((array.kind == Type::Unknown).then_some(array.kind));
        let kind = comparable(value.kind, element.ok_or_else(no_array)?)?;
        let value = self.align(value, kind)?;
        let array = self.align(array, kind.array().ok_or_else(no_array)?)?;
        if comparison != ComparisonOperator::Equal || !array.is_fixed() {
            return Ok(self.node(ExprKind::Any(comparison), vec![value, array], Type::Bool));
        }
        let kind = array.kind;
        let sorted = match self.node(ExprKind::Sorted, vec![array], kind) {
            constant @ Expr { op: ExprKind::Constant(_), .. } => constant,
            sorted => self.add_init_plan(InitPlan::Value(sorted), kind),
        };
        Ok(self.node(ExprKind::Member, vec![value, sorted], Type::Bool))
    }

    /// `IS NULL`, or with a truth value, `IS TRUE` and `IS FALSE`.
    pub(super) fn is(&mut self, operand: Expr, truth: Option<bool>, is_not: bool) -> Result<Expr> {
        let operand = if truth.is_some() { self.boolean(operand, "IS")? } else { operand };
        let wanted = Expr::constant(Value::from(truth), operand.kind);
        Ok(self.negate_if(is_not, self.node(ExprKind::Same, vec![operand, wanted], Type::Bool)))
    }

    /// Binds `||`. If one operand is text, the other may be any scalar, and is converted to text.
    fn concatenate(&mut self, left: Expr, right: Expr) -> Result<Expr> {
        let kinds = [left.kind, right.kind];
        let is_merge = kinds.contains(&Type::Jsonb) && kinds.contains(&Type::Unknown);
        error::refuse([(is_merge, "joining values of jsonb")])?;
        let has_text = kinds.iter().any(|kind| kind.is_string() || *kind == Type::Unknown);
        if !has_text || kinds.iter().any(|kind| kind.element().is_some()) {
            return self.apply("||", vec![left, right]);
        }
        let args = vec![self.convert(left, Type::Text)?, self.convert(right, Type::Text)?];
        self.apply("||", args)
    }
}

fn comparison(op: &BinaryOperator) -> Option<ComparisonOperator> {
    Some(match op {
        BinaryOperator::Eq => ComparisonOperator::Equal,
        BinaryOperator::NotEq => ComparisonOperator::Unequal,
        BinaryOperator::Lt => ComparisonOperator::Less,
        BinaryOperator::LtEq => ComparisonOperator::AtMost,
        BinaryOperator::Gt => ComparisonOperator::Greater,
        BinaryOperator::GtEq => ComparisonOperator::AtLeast,
        _ => return None,
    })
}

/// The type in which an operator works. A `real` stays one only beside another.
fn operand_type(left: Type, right: Type) -> Option<Type> {
    let is_real = |kind| matches!(kind, Type::Float4 | Type::Unknown);
    match left.common(right)? {
        Type::Float4 if !is_real(left) || !is_real(right) => Some(Type::Float8),
        Type::Unknown | Type::Varchar => Some(Type::Text),
        kind => Some(kind),
    }
}

fn comparable(left: Type, right: Type) -> Result<Type> {
    operand_type(left, right).filter(|kind| kind.is_ordered()).ok_or_else(|| {
        SqlState::UNDEFINED_FUNCTION
            .because(format!("operator does not exist: {left} cannot be compared with {right}"))
    })
}

pub(super) fn unordered(kind: Type) -> Error {
    SqlState::UNDEFINED_FUNCTION
        .because(format!("values of type {kind} cannot be sorted or grouped; cast them to text"))
}
