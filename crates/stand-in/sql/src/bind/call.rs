//! Binding calls of aggregates, conditional expressions, session functions and scalar functions.

use std::cmp::Ordering;

use sqlparser::ast::{self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::expr::without_aggregate;
use super::scope::Scope;
use super::{Binder, catalogue_name};
use crate::error::{self, Error, Result, SqlState};
use crate::expr::{Aggregate, AggregateFunction, ComparisonOperator, Expr, ExprKind};
use crate::function;
use crate::plan::{InitPlan, SessionFunction, SubqueryKind};
use crate::value::{Type, Value};

const SESSION_FUNCTIONS: [(&str, SessionFunction, &[Type]); 11] = [
    ("snapdex.create_index", SessionFunction::CreateIndex, &[Type::Text, Type::Text]),
    ("snapdex.drop_index", SessionFunction::DropIndex, &[Type::Text]),
    ("snapdex.rebuild_index", SessionFunction::RebuildIndex, &[Type::Text]),
    ("snapdex.rebuild_index", SessionFunction::RebuildIndex, &[Type::Text, Type::Text]),
    ("snapdex.search", SessionFunction::Search, &[Type::Text, Type::Text]),
    ("snapdex.scan", SessionFunction::Scan, &[Type::Text, Type::Text]),
    ("snapdex.snapshot", SessionFunction::Snapshot, &[]),
    ("pg_sleep", SessionFunction::Sleep, &[Type::Float8]),
    ("current_setting", SessionFunction::Setting, &[Type::Text]),
    ("pg_backend_pid", SessionFunction::BackendPid, &[]),
    ("pg_blocking_pids", SessionFunction::BlockingPids, &[Type::Int4]),
];

impl SessionFunction {
    pub(super) fn returns(self) -> Type {
        match self {
            SessionFunction::CreateIndex
            | SessionFunction::DropIndex
            | SessionFunction::RebuildIndex
            | SessionFunction::Sleep => Type::Void,
            SessionFunction::Search | SessionFunction::Scan => Type::Json,
            SessionFunction::Snapshot | SessionFunction::Setting => Type::Text,
            SessionFunction::BackendPid => Type::Int4,
            SessionFunction::BlockingPids => Type::Array(&Type::Int4),
        }
    }
}

impl Binder<'_> {
    pub(super) fn function(&mut self, call: &ast::Function, scope: &Scope) -> Result<Expr> {
        let name = catalogue_name(&call.name);
        let (args, is_distinct, has_clauses) = match &call.args {
            FunctionArguments::None => (&[][..], false, false),
            FunctionArguments::List(list) => (
                &list.args[..],
                list.duplicate_treatment == Some(DuplicateTreatment::Distinct),
                !list.clauses.is_empty(),
            ),
            FunctionArguments::Subquery(query) if name == "array" => {
                return self.subquery(query, SubqueryKind::Array);
            }
            FunctionArguments::Subquery(_) => {
                return Err(error::syntax("a subquery needs brackets"));
            }
        };
        error::refuse([
            (call.over.is_some() || call.null_treatment.is_some(), "a window function"),
            (!matches!(call.parameters, FunctionArguments::None), "a second list of arguments"),
            (has_clauses || !call.within_group.is_empty(), "an ordered aggregate"),
            (matches!(&*name, "generate_series" | "unnest"), "a set of rows outside FROM"),
        ])?;
        let args = match args {
            [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)] if name == "count" => {
                vec![Expr::constant(true, Type::Bool)]
            }
            _ => self.arguments(args, scope)?,
        };
        if let Some(fold) = fold(&name) {
            let filter = match &call.filter {
                Some(filter) => self.condition(filter, scope, "FILTER")?,
                None => Expr::constant(true, Type::Bool),
            };
            return self.aggregate(&name, Aggregate { fold, is_distinct }, args, filter);
        }
        if is_distinct || call.filter.is_some() {
            return Err(
                SqlState::WRONG_OBJECT_TYPE.because(format!("{name} is not an aggregate function"))
            );
        }
        self.scalar_call(&name, args)
    }

    pub(super) fn arguments(&mut self, args: &[FunctionArg], scope: &Scope) -> Result<Vec<Expr>> {
        let argument = |arg: &FunctionArg| match arg {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => self.expr(expr, scope),
            _ => Err(error::unsupported("a named or * argument")),
        };
        args.iter().map(argument).collect()
    }

    pub(super) fn scalar_call(&mut self, name: &str, mut args: Vec<Expr>) -> Result<Expr> {
        let named = SESSION_FUNCTIONS.iter().filter(|(known, ..)| *known == name);
        let best = named.min_by_key(|(.., parameters)| parameters.len() != args.len());
        if let Some((_, session_function, parameters)) = best {
            return self.session_function(name, *session_function, parameters, args);
        }
        let op = match (name, args.len()) {
            ("coalesce", 1..) => ExprKind::Coalesce,
            ("greatest", 1..) => ExprKind::Extreme(Ordering::Greater),
            ("least", 1..) => ExprKind::Extreme(Ordering::Less),
            ("nullif", 2) => return self.null_if(args.remove(0), args.remove(0)),
            ("mod", 2) => {
                return self.binary(&ast::BinaryOperator::Modulo, args.remove(0), args.remove(0));
            }
            ("pg_typeof", 1) => return Ok(Expr::constant(args[0].kind.to_string(), Type::Text)),
            ("date_part", _) => {
                // Unlike `extract`, it takes a date for the timestamp of its midnight.
                if let Some(date) = args.pop_if(|last| last.kind == Type::Date) {
                    args.push(self.convert(date, Type::Timestamp)?);
                }
                return self.apply("extract", args).and_then(|it| self.convert(it, Type::Float8));
            }
            ("current_user" | "session_user", 0) => return self.setting("session_authorization"),
            ("current_database", 0) => return self.setting("database"),
            ("current_timestamp" | "transaction_timestamp", _) => return self.apply("now", args),
            ("char_length" | "character_length", _) => return self.apply("length", args),
            ("ceiling", _) => return self.apply("ceil", args),
            _ => return self.apply(name, args),
        };
        let (args, kind) = self.unify(args, &name.to_uppercase())?;
        Ok(self.node(op, args, kind))
    }

    /// Binds a call of a built-in function or operator.
    pub(super) fn apply(&mut self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        let kinds: Vec<Type> = args.iter().map(|arg| arg.kind).collect();
        let resolved = function::resolve(name, &kinds).ok_or_else(|| undefined(name, &args))?;
        let args = args.into_iter().zip(resolved.parameters).map(|(arg, to)| self.convert(arg, to));
        let args = args.collect::<Result<_>>()?;
        Ok(self.node(ExprKind::Call(resolved.function), args, resolved.returns))
    }

    fn null_if(&mut self, value: Expr, unwanted: Expr) -> Result<Expr> {
        let value = self.resolve_unknown(value, unwanted.kind)?;
        let value = self.resolve_unknown(value, Type::Text)?;
        // The result has the type that the left operand of PostgreSQL's `=` would have.
        let kind = match (value.kind, unwanted.kind) {
            (Type::Varchar, _) => Type::Text,
            (own, Type::Numeric) if own.is_integer() => Type::Numeric,
            (own, other) if own.is_number() && !own.is_float() && other.is_float() => Type::Float8,
            (own, _) => own,
        };
        let value = self.convert(value, kind)?;
        let copy = self.copy_operand(&value, "nullif")?;
        let test = self.compare(ExprKind::Compare(ComparisonOperator::Equal), copy, unwanted)?;
        Ok(self.node(ExprKind::Case, vec![test, Expr::constant(Value::Null, kind), value], kind))
    }

    fn setting(&mut self, name: &str) -> Result<Expr> {
        self.scalar_call("current_setting", vec![Expr::constant(name, Type::Text)])
    }

    fn session_function(
        &mut self,
        name: &str,
        session_function: SessionFunction,
        parameters: &[Type],
        mut args: Vec<Expr>,
    ) -> Result<Expr> {
        // A driver may well send a request's body as JSON.
        let fits = |(arg, to): (&Expr, &Type)| {
            arg.kind.widens_to(*to)
                || (matches!(arg.kind, Type::Json | Type::Jsonb) && to.is_string())
        };
        if args.len() != parameters.len() || !args.iter().zip(parameters).all(fits) {
            return Err(undefined(name, &args));
        }
        if !args.iter().all(Expr::is_fixed) {
            return Err(error::unsupported(format!("calling {name} for each row")));
        }
        if matches!(session_function, SessionFunction::Search | SessionFunction::Scan)
            && let Some(body) = args.pop_if(|body| body.kind == Type::Jsonb)
        {
            args.push(self.apply(function::SEARCH_BODY, vec![body])?);
        }
        let args = args.into_iter().zip(parameters).map(|(arg, to)| self.convert(arg, *to));
        let args = args.collect::<Result<_>>()?;
        Ok(self.add_init_plan(InitPlan::Call(session_function, args), session_function.returns()))
    }

    fn aggregate(
        &mut self,
        name: &str,
        aggregate: Aggregate,
        mut args: Vec<Expr>,
        filter: Expr,
    ) -> Result<Expr> {
        let [Expr { kind: argument, .. }] = args[..] else { return Err(undefined(name, &args)) };
        let kind = match (aggregate.fold, argument) {
            (_, kind) if aggregate.is_distinct && !kind.is_ordered() => None,
            (AggregateFunction::Count, _) => Some(Type::Int8),
            (AggregateFunction::Sum, Type::Int2 | Type::Int4) => Some(Type::Int8),
            (AggregateFunction::Sum, Type::Float4) => Some(Type::Float4),
            (AggregateFunction::Sum | AggregateFunction::Mean, kind) if kind.is_float() => {
                Some(Type::Float8)
            }
            (AggregateFunction::Sum | AggregateFunction::Mean, kind) => {
                kind.is_number().then_some(Type::Numeric)
            }
            (AggregateFunction::Extreme(_), kind)
                if name.starts_with("bool") != (kind == Type::Bool) =>
            {
                None
            }
            (AggregateFunction::Extreme(_), Type::Unknown | Type::Varchar) => Some(Type::Text),
            (AggregateFunction::Extreme(_), kind) => kind.is_ordered().then_some(kind),
        };
        let kind = kind.ok_or_else(|| undefined(name, &args))?;
        let argument = self.resolve_unknown(args.remove(0), Type::Text)?;
        let args = vec![
            without_aggregate(argument, "an aggregate")?,
            without_aggregate(filter, "FILTER")?,
        ];
        Ok(Expr { op: ExprKind::Aggregate(aggregate), args, kind })
    }
}

fn fold(name: &str) -> Option<AggregateFunction> {
    Some(match name {
        "count" => AggregateFunction::Count,
        "sum" => AggregateFunction::Sum,
        "avg" => AggregateFunction::Mean,
        "min" | "bool_and" => AggregateFunction::Extreme(Ordering::Less),
        "max" | "bool_or" => AggregateFunction::Extreme(Ordering::Greater),
        _ => return None,
    })
}

pub(super) fn undefined(name: &str, args: &[Expr]) -> Error {
    let kinds: Vec<String> = args.iter().map(|arg| arg.kind.to_string()).collect();
    SqlState::UNDEFINED_FUNCTION.because(match &kinds[..] {
        [left, right] if !name.starts_with(char::is_alphabetic) => {
            format!("operator does not exist: {left} {name} {right}")
        }
        _ => format!("function {name}({}) does not exist", kinds.join(", ")),
    })
}
