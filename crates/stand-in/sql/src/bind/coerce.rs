//! Type coercion: converting expressions to the types that their contexts require.

use sqlparser::ast::{ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, TimezoneInfo};

use super::{Binder, catalogue_name};
use crate::error::{self, Result, SqlState};
use crate::expr::{Expr, ExprKind};
use crate::function::Volatility;
use crate::plan::Field;
use crate::value::{CoercionContext, Type, TypeModifier, Value};

impl Binder<'_> {
    /// Builds a node, with constant folding. An expression that would fail is not folded, so that
    /// it fails only if it is evaluated.
    pub(super) fn node(&self, op: ExprKind, args: Vec<Expr>, kind: Type) -> Expr {
        let node = Expr { op, args, kind };
        let is_certain = node.volatility() == Volatility::Immutable
            && node.args.iter().all(|arg| matches!(arg.op, ExprKind::Constant(_)));
        // Large results are not folded, because a short statement could fill a plan with huge
        // values.
        let limit_bytes = 1024 + node.args.iter().map(constant_bytes).sum::<usize>();
        match is_certain.then(|| node.eval(&[], &self.env)) {
            Some(Ok(value)) if value.size_bytes() <= limit_bytes => Expr::constant(value, kind),
            _ => node,
        }
    }

    /// Converts `expr` to the type `to`. The caller has checked that the conversion is allowed.
    pub(super) fn convert(&mut self, expr: Expr, to: Type) -> Result<Expr> {
        match (&expr.op, expr.kind) {
            (_, from) if from == to => Ok(expr),
            (ExprKind::Constant(Value::Null), _) => Ok(Expr::constant(Value::Null, to)),
            (ExprKind::Constant(text), Type::Unknown) => {
                Ok(Expr::constant(Value::parse(text.text(), to, &self.env.context.zone)?, to))
            }
            (&ExprKind::Parameter(ordinal), Type::Unknown) => self.infer(ordinal, to),
            _ => Ok(self.node(ExprKind::Cast(TypeModifier::None), vec![expr], to)),
        }
    }

    fn infer(&mut self, ordinal: usize, to: Type) -> Result<Expr> {
        let known = &mut self.parameters.get_or_insert_default()[ordinal];
        if ![Type::Unknown, to].contains(known) {
            return Err(SqlState::AMBIGUOUS_PARAMETER
                .because(format!("inconsistent types deduced for parameter ${}", ordinal + 1)));
        }
        *known = to;
        Ok(Expr::leaf(ExprKind::Parameter(ordinal), to))
    }

    /// Gives `expr` this type only if it has none.
    pub(super) fn resolve_unknown(&mut self, expr: Expr, kind: Type) -> Result<Expr> {
        if expr.kind == Type::Unknown { self.convert(expr, kind) } else { Ok(expr) }
    }

    pub(super) fn cast(&mut self, expr: Expr, to: Type, modifier: TypeModifier) -> Result<Expr> {
        if expr.kind.coercion_to(to).is_none() {
            return Err(
                SqlState::CANNOT_COERCE.because(format!("cannot cast type {} to {to}", expr.kind))
            );
        }
        let expr = self.convert(expr, to)?;
        Ok(match modifier {
            TypeModifier::None => expr,
            _ => Expr { op: ExprKind::Cast(modifier), args: vec![expr], kind: to },
        })
    }

    /// Converts a value that is to be stored in `column`.
    pub(super) fn assign(&mut self, expr: Expr, column: &Field) -> Result<Expr> {
        self.require(expr, column.kind, || format!("column \"{}\"", column.name))
    }

    pub(super) fn require(
        &mut self,
        expr: Expr,
        kind: Type,
        ordinal: impl Fn() -> String,
    ) -> Result<Expr> {
        if expr.kind.coercion_to(kind).is_none_or(|needs| needs == CoercionContext::Explicit) {
            let message =
                format!("{} is of type {kind} but expression is of type {}", ordinal(), expr.kind);
            return Err(SqlState::DATATYPE_MISMATCH.because(message));
        }
        self.convert(expr, kind)
    }

    /// Converts the alternatives of a `construct`, such as CASE, to one type.
    pub(super) fn unify(&mut self, exprs: Vec<Expr>, construct: &str) -> Result<(Vec<Expr>, Type)> {
        let kind = exprs.iter().try_fold(Type::Unknown, |kind, expr| {
            kind.common(expr.kind).ok_or_else(|| {
                let message =
                    format!("{construct} types {kind} and {} cannot be matched", expr.kind);
                SqlState::DATATYPE_MISMATCH.because(message)
            })
        })?;
        let kind = if kind == Type::Unknown { Type::Text } else { kind };
        let exprs = exprs.into_iter().map(|expr| self.convert(expr, kind));
        Ok((exprs.collect::<Result<_>>()?, kind))
    }
}

fn constant_bytes(expr: &Expr) -> usize {
    if let ExprKind::Constant(value) = &expr.op { value.size_bytes() } else { 0 }
}

/// The type that a statement names.
pub(super) fn named_type(name: &DataType) -> Result<(Type, TypeModifier)> {
    use DataType as Sql;
    use TimezoneInfo::{Tz, WithTimeZone};
    let kind = match name {
        Sql::Numeric(digits) | Sql::Decimal(digits) | Sql::Dec(digits) => {
            return Ok((Type::Numeric, numeric_modifier(digits)?));
        }
        Sql::Varchar(Some(CharacterLength::IntegerLength {
            length: chars @ 1..=10_485_760,
            ..
        })) => {
            return Ok((Type::Varchar, TypeModifier::Length(*chars as u32)));
        }
        Sql::Bool | Sql::Boolean => Type::Bool,
        Sql::SmallInt(None) | Sql::Int2(None) => Type::Int2,
        Sql::Int(None) | Sql::Integer(None) | Sql::Int4(None) => Type::Int4,
        Sql::BigInt(None) | Sql::Int8(None) => Type::Int8,
        Sql::Real | Sql::Float4 => Type::Float4,
        Sql::DoublePrecision | Sql::Float8 | Sql::Float(ExactNumberInfo::None) => Type::Float8,
        Sql::Text => Type::Text,
        Sql::Varchar(None) | Sql::CharacterVarying(None) => Type::Varchar,
        Sql::Date => Type::Date,
        Sql::Timestamp(None | Some(6), Tz | WithTimeZone) => Type::Timestamptz,
        Sql::Timestamp(None | Some(6), _) => Type::Timestamp,
        Sql::Interval { fields: None, precision: None } => Type::Interval,
        Sql::JSON => Type::Json,
        Sql::JSONB => Type::Jsonb,
        Sql::Array(
            ArrayElemTypeDef::SquareBracket(element, _) | ArrayElemTypeDef::Qualified(element, _),
        ) => array_of(element)?,
        Sql::Custom(name, modifiers) if modifiers.is_empty() => catalogued(&catalogue_name(name))?,
        Sql::Array(_) => return Err(error::unsupported("this spelling of an array type")),
        // The name is not printed, since it may be nested too deeply for the stack.
        _ => return Err(error::unsupported("this type")),
    };
    Ok((kind, TypeModifier::None))
}

fn catalogued(name: &str) -> Result<Type> {
    error::refuse([(name.ends_with("serial"), "a serial column")])?;
    Type::from_catalogue_name(name).ok_or_else(|| {
        SqlState::UNDEFINED_OBJECT.because(format!("type \"{name}\" does not exist"))
    })
}

fn array_of(element: &DataType) -> Result<Type> {
    let plain = match element {
        DataType::Array(_) => None,
        _ => Some(named_type(element)?).filter(|(_, modifier)| *modifier == TypeModifier::None),
    };
    plain.and_then(|(kind, _)| kind.array()).ok_or_else(|| error::unsupported("this array type"))
}

fn numeric_modifier(digits: &ExactNumberInfo) -> Result<TypeModifier> {
    match *digits {
        ExactNumberInfo::None => Ok(TypeModifier::None),
        ExactNumberInfo::Precision(precision) => {
            numeric_modifier(&ExactNumberInfo::PrecisionAndScale(precision, 0))
        }
        ExactNumberInfo::PrecisionAndScale(precision @ 1..=1000, scale @ 0..=1000) => {
            Ok(TypeModifier::Digits { precision: precision as u16, scale: scale as u16 })
        }
        _ => Err(SqlState::INVALID_PARAMETER_VALUE
            .because("a numeric's precision must be from 1 to 1000, and its scale from 0")),
    }
}
