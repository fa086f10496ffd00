//! Typed expressions, and their evaluation.
//!
//! Binding has already resolved every name, chosen every function, made every conversion explicit,
//! and limited the depth. So evaluation is a simple walk of the tree. All nodes have the same
//! shape, which keeps other walks short.

use std::borrow::Cow;
use std::cmp::Ordering;

use crate::error::{self, Result};
use crate::function::{ArithmeticOperator, Function, FunctionContext, Volatility};
use crate::scheduling::{LIST_ITEM_BYTES, MIN_COUNTED_BYTES, count_work};
use crate::value::{Type, TypeModifier, Value, collect_values};

#[derive(Clone)]
pub(crate) struct Expr {
    pub op: ExprKind,
    pub args: Vec<Expr>,
    pub kind: Type,
}

#[derive(Clone, PartialEq)]
pub(crate) enum ExprKind {
    Constant(Value),
    Column(usize),
    Parameter(usize),
    /// The result of an init plan, which was evaluated before the statement read any row.
    InitPlan(usize),
    Cast(TypeModifier),
    Arithmetic(ArithmeticOperator),
    Compare(ComparisonOperator),
    /// Compares a value with each item of an array, and is true if any comparison is.
    Any(ComparisonOperator),
    /// `= ANY` by binary search, in an array from [`ExprKind::Sorted`].
    Member,
    /// Sorts an array's items, and removes duplicates.
    Sorted,
    /// `IS NOT DISTINCT FROM`, of which `IS NULL` and `IS TRUE` are cases.
    Same,
    And,
    Or,
    Not,
    /// The arguments are pairs of a condition and a result, followed by the ELSE result.
    Case,
    Coalesce,
    /// `greatest` or `least`.
    Extreme(Ordering),
    Array,
    Call(&'static Function),
    /// The arguments are the aggregate's input and its filter. Binding replaces this node with a
    /// column.
    Aggregate(Aggregate),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ComparisonOperator {
    Equal,
    Unequal,
    Less,
    AtMost,
    Greater,
    AtLeast,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Aggregate {
    pub fold: AggregateFunction,
    pub is_distinct: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AggregateFunction {
    Count,
    Sum,
    Mean,
    Extreme(Ordering),
}

/// Everything that expressions can refer to, apart from the input row.
pub(crate) struct EvalContext {
    pub parameters: Vec<Value>,
    pub init_plans: Vec<Value>,
    pub context: FunctionContext,
}

impl ComparisonOperator {
    fn test(self, a: &Value, b: &Value) -> Result<Option<bool>> {
        if a.is_null() || b.is_null() {
            return Ok(None);
        }
        let order = a.compare(b)?;
        Ok(Some(match self {
            Self::Equal => order.is_eq(),
            Self::Unequal => order.is_ne(),
            Self::Less => order.is_lt(),
            Self::AtMost => order.is_le(),
            Self::Greater => order.is_gt(),
            Self::AtLeast => order.is_ge(),
        }))
    }

    pub fn negated(self) -> ComparisonOperator {
        match self {
            Self::Equal => Self::Unequal,
            Self::Unequal => Self::Equal,
            Self::Less => Self::AtLeast,
            Self::AtMost => Self::Greater,
            Self::Greater => Self::AtMost,
            Self::AtLeast => Self::Less,
        }
    }

    /// The same comparison, with its operands swapped.
    pub fn mirrored(self) -> ComparisonOperator {
        match self {
            Self::Equal | Self::Unequal => self,
            Self::Less => Self::Greater,
            Self::AtMost => Self::AtLeast,
            Self::Greater => Self::Less,
            Self::AtLeast => Self::AtMost,
        }
    }
}

/// Equal expressions can replace each other, so it is not enough that their constants are equal.
impl PartialEq for Expr {
    fn eq(&self, other: &Expr) -> bool {
        self.equals(other, &mut 0)
    }
}

impl Expr {
    pub fn leaf(op: ExprKind, kind: Type) -> Expr {
        Expr { op, args: Vec::new(), kind }
    }

    pub fn constant(value: impl Into<Value>, kind: Type) -> Expr {
        Expr::leaf(ExprKind::Constant(value.into()), kind)
    }

    /// Every node, this one first.
    pub fn nodes(&self) -> impl Iterator<Item = &Expr> {
        let mut next = Some(self);
        let mut rest = Vec::new();
        std::iter::from_fn(move || {
            let node = next.take().or_else(|| rest.pop())?;
            rest.extend(&node.args);
            Some(node)
        })
    }

    /// The index of the first of `list` that equals it. The search counts as work.
    pub fn position_in<'a>(
        &self,
        list: impl IntoIterator<Item = &'a Expr>,
    ) -> Result<Option<usize>> {
        let mut work_bytes = 0;
        let position = list.into_iter().position(|other| self.equals(other, &mut work_bytes));
        count_work(work_bytes).map(|()| position)
    }

    /// Compares two expressions, and adds the work of that to `work_bytes`.
    fn equals(&self, other: &Expr, work_bytes: &mut usize) -> bool {
        *work_bytes += LIST_ITEM_BYTES;
        let is_same_op = match (&self.op, &other.op) {
            (ExprKind::Constant(a), ExprKind::Constant(b)) => {
                *work_bytes += a.compared_bytes(b);
                a.is_identical(b)
            }
            (a, b) => a == b,
        };
        is_same_op
            && self.kind == other.kind
            && self.args.len() == other.args.len()
            && self.args.iter().zip(&other.args).all(|(a, b)| a.equals(b, work_bytes))
    }

    pub fn has_aggregate(&self) -> bool {
        self.nodes().any(|node| matches!(node.op, ExprKind::Aggregate(_)))
    }

    /// The volatility of this node alone, ignoring that of its arguments.
    pub fn volatility(&self) -> Volatility {
        let is_zoned = |kind: Type| kind.element().unwrap_or(kind) == Type::Timestamptz;
        match self.op {
            ExprKind::Call(function) => function.volatility,
            ExprKind::Column(_) | ExprKind::Aggregate(_) => Volatility::Volatile,
            ExprKind::Parameter(_) | ExprKind::InitPlan(_) => Volatility::Stable,
            ExprKind::Cast(_) if is_zoned(self.kind) || is_zoned(self.args[0].kind) => {
                Volatility::Stable
            }
            _ => Volatility::Immutable,
        }
    }

    /// Whether it has one value for all the rows of a statement.
    pub fn is_fixed(&self) -> bool {
        self.nodes().all(|node| node.volatility() != Volatility::Volatile)
    }

    /// Whether it is true: neither false nor NULL.
    pub fn holds(&self, row: &[Value], env: &EvalContext) -> Result<bool> {
        Ok(self.eval(row, env)?.truth() == Some(true))
    }

    /// Like [`eval`](Self::eval), but borrows a constant, column or parameter instead of copying
    /// it.
    fn operand<'a>(&'a self, row: &'a [Value], env: &'a EvalContext) -> Result<Cow<'a, Value>> {
        Ok(Cow::Borrowed(match &self.op {
            ExprKind::Constant(value) => value,
            ExprKind::Column(ordinal) => &row[*ordinal],
            ExprKind::Parameter(ordinal) => &env.parameters[*ordinal],
            ExprKind::InitPlan(ordinal) => &env.init_plans[*ordinal],
            _ => return self.eval(row, env).map(Cow::Owned),
        }))
    }

    pub fn eval(&self, row: &[Value], env: &EvalContext) -> Result<Value> {
        let arg = |ordinal: usize| self.args[ordinal].operand(row, env);
        let args = || self.args.iter().map(|arg| arg.eval(row, env));
        Ok(match &self.op {
            ExprKind::Constant(_)
            | ExprKind::Column(_)
            | ExprKind::Parameter(_)
            | ExprKind::InitPlan(_) => self.operand(row, env)?.into_owned(),
            ExprKind::Cast(modifier) => {
                let from = self.args[0].kind;
                let value = arg(0)?.into_owned();
                count_work(value.size_bytes())?;
                value.cast(from, self.kind, &env.context.zone)?.fit(*modifier)?
            }
            ExprKind::Arithmetic(operator) => operator.apply(&*arg(0)?, &*arg(1)?, self.kind)?,
            ExprKind::Compare(comparison) => comparison.test(&*arg(0)?, &*arg(1)?)?.into(),
            ExprKind::Any(comparison) => any(*comparison, &*arg(0)?, &*arg(1)?)?,
            ExprKind::Member => member(&*arg(0)?, &*arg(1)?)?.into(),
            ExprKind::Sorted => sorted(&*arg(0)?),
            ExprKind::Same => arg(0)?.compare(&*arg(1)?)?.is_eq().into(),
            ExprKind::And => connect(false, args())?,
            ExprKind::Or => connect(true, args())?,
            ExprKind::Not => arg(0)?.truth().map(|truth| !truth).into(),
            ExprKind::Case => case(&self.args, row, env)?,
            ExprKind::Coalesce => {
                args().find(|arg| !matches!(arg, Ok(Value::Null))).transpose()?.into()
            }
            ExprKind::Extreme(side) => {
                args().try_fold(Value::Null, |best, arg| extreme(*side, best, arg?))?
            }
            ExprKind::Array => eval_all(&self.args, row, env)?.into(),
            ExprKind::Call(function) => match eval_all(&self.args, row, env)? {
                args if function.is_strict && args.iter().any(Value::is_null) => Value::Null,
                args => (function.body)(&args, &env.context)?,
            },
            ExprKind::Aggregate(_) => return Err(error::unsupported("an aggregate in this place")),
        })
    }
}

pub(crate) fn eval_all(exprs: &[Expr], row: &[Value], env: &EvalContext) -> Result<Vec<Value>> {
    collect_values(exprs.iter().map(|expr| expr.eval(row, env)))
}

/// The lesser or the greater value, according to `side`. NULL is ignored.
pub(crate) fn extreme(side: Ordering, best: Value, next: Value) -> Result<Value> {
    let is_better = best.is_null() || (!next.is_null() && next.compare(&best)? == side);
    Ok(if is_better { next } else { best })
}

/// AND or OR: `decisive` if any term is, or else NULL if any term is.
fn connect(decisive: bool, terms: impl Iterator<Item = Result<Value>>) -> Result<Value> {
    let mut result = Value::Bool(!decisive);
    for term in terms {
        match term?.truth() {
            Some(truth) if truth == decisive => return Ok(decisive.into()),
            Some(_) => {}
            None => result = Value::Null,
        }
    }
    Ok(result)
}

fn any(comparison: ComparisonOperator, value: &Value, array: &Value) -> Result<Value> {
    // Comparisons of long values count for themselves. Those of short ones add up here.
    count_work(array.items().len() * (value.size_bytes().min(MIN_COUNTED_BYTES) / 8))?;
    let tests = array.items().iter().map(|item| Ok(comparison.test(value, item)?.into()));
    if array.is_null() { Ok(Value::Null) } else { connect(true, tests) }
}

fn member(value: &Value, sorted: &Value) -> Result<Option<bool>> {
    count_work(value.size_bytes())?;
    Ok(match sorted.items() {
        [] => (!sorted.is_null()).then_some(false),
        _ if value.is_null() => None,
        items if items.binary_search(value).is_ok() => Some(true),
        [.., last] => (!last.is_null()).then_some(false),
    })
}

fn sorted(array: &Value) -> Value {
    let mut items = array.items().to_vec();
    items.sort_unstable();
    items.dedup();
    (!array.is_null()).then_some(items).into()
}

fn case(args: &[Expr], row: &[Value], env: &EvalContext) -> Result<Value> {
    for arm in args.chunks(2) {
        match arm {
            [condition, _] if !condition.holds(row, env)? => {}
            [.., result] => return result.eval(row, env),
            [] => {}
        }
    }
    Ok(Value::Null)
}
