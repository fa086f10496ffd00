//! Scalar functions, and the operators that are implemented as functions.
//!
//! Each is a row in a table: a name, the parameter and result types, and the implementation. A name
//! may be overloaded, and [`resolve`] chooses among the overloads much as PostgreSQL does.

mod collections;
mod numbers;
mod strings;
mod times;

use jiff::tz::TimeZone;

pub(crate) use numbers::ArithmeticOperator;

use crate::error::Result;
use crate::value::{Type, Value};

/// The polymorphic types, like PostgreSQL's `anyelement` and `anyarray`.
const ELEMENT: Type = Type::Unknown;
const ARRAY: Type = Type::Array(&ELEMENT);

/// The function that makes a search's body of a `jsonb`.
pub(crate) const SEARCH_BODY: &str = "snapdex.search_body";

/// The session state that a function can read.
#[derive(Clone)]
pub(crate) struct FunctionContext {
    pub zone: TimeZone,
    /// When the transaction began.
    pub began_micros: i64,
}

type FunctionBody = fn(&[Value], &FunctionContext) -> Result<Value>;

pub(crate) struct Function {
    name: &'static str,
    parameters: &'static [Type],
    returns: Type,
    pub volatility: Volatility,
    /// Whether any NULL argument makes the result NULL, without a call.
    pub is_strict: bool,
    pub body: FunctionBody,
}

/// How long the same arguments give the same result, as in PostgreSQL's volatility categories.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Volatility {
    /// For ever.
    Immutable,
    /// For one statement.
    Stable,
    Volatile,
}

/// A function, with its parameter and result types for one call.
pub(crate) struct ResolvedFunction {
    pub function: &'static Function,
    pub parameters: Vec<Type>,
    pub returns: Type,
}

const fn function(
    name: &'static str,
    parameters: &'static [Type],
    returns: Type,
    body: FunctionBody,
) -> Function {
    Function { name, parameters, returns, volatility: Volatility::Immutable, is_strict: true, body }
}

impl Function {
    const fn stable(self) -> Function {
        Function { volatility: Volatility::Stable, ..self }
    }

    const fn volatile(self) -> Function {
        Function { volatility: Volatility::Volatile, ..self }
    }

    const fn taking_nulls(self) -> Function {
        Function { is_strict: false, ..self }
    }

    fn instantiate(&'static self, arguments: &[Type]) -> Option<ResolvedFunction> {
        let mut element = Type::Unknown;
        for (parameter, argument) in self.parameters.iter().zip(arguments) {
            element = match *parameter {
                ELEMENT => element.common(*argument)?,
                ARRAY if *argument != Type::Unknown => element.common(argument.element()?)?,
                _ => element,
            };
        }
        let element = if element == Type::Unknown { Type::Text } else { element };
        let actual = |kind: &Type| match *kind {
            ELEMENT => Some(element),
            ARRAY => element.array(),
            kind => Some(kind),
        };
        let parameters: Vec<Type> = self.parameters.iter().map(actual).collect::<Option<_>>()?;
        let fits = arguments.iter().zip(&parameters).all(|(from, to)| from.widens_to(*to));
        fits.then_some(ResolvedFunction {
            function: self,
            parameters,
            returns: actual(&self.returns)?,
        })
    }
}

impl PartialEq for Function {
    fn eq(&self, other: &Function) -> bool {
        std::ptr::eq(self, other)
    }
}

/// Chooses the overload that needs the fewest conversions of its arguments. The first one wins a
/// tie.
pub(crate) fn resolve(name: &str, arguments: &[Type]) -> Option<ResolvedFunction> {
    let cost = |(from, to): (&Type, &Type)| match (*from, *to) {
        _ if from == to => 0,
        (Type::Unknown, _) if arguments.contains(to) => 0,
        (_, Type::Text | Type::Float8) => 1,
        _ => 2,
    };
    [numbers::FUNCTIONS, strings::FUNCTIONS, times::FUNCTIONS, collections::FUNCTIONS]
        .into_iter()
        .flatten()
        .filter(|function| function.name == name && function.parameters.len() == arguments.len())
        .filter_map(|function| function.instantiate(arguments))
        .min_by_key(|resolved| arguments.iter().zip(&resolved.parameters).map(cost).sum::<u32>())
}
