//! Arithmetic, and the functions of numbers. Nothing wraps or overflows silently.

use snapdex_rows::bigdecimal::RoundingMode::{self, Ceiling, Down, Floor, HalfUp};

use super::{Function, function};
use crate::error::{self, Error, Result, SqlState};
use crate::scheduling::count_work;
use crate::value::Type::{self, Float4, Float8, Int2, Int4, Int8, Numeric};
use crate::value::{Value, numeric};

/// Arithmetic on decimals takes time for each pair of their digits.
const DIGIT_PAIRS_PER_WORK_BYTE: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ArithmeticOperator {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

impl ArithmeticOperator {
    /// Both operands, and the result, are of `kind`.
    pub fn apply(self, a: &Value, b: &Value, kind: Type) -> Result<Value> {
        if kind == Numeric {
            count_work(a.size_bytes() * b.size_bytes() / DIGIT_PAIRS_PER_WORK_BYTE)?;
        }
        match (a, b) {
            (Value::Int(a), Value::Int(b)) => Value::integer(self.on_integers(*a, *b)?, kind),
            (Value::Float(a), Value::Float(b)) => Value::real(self.on_floats(*a, *b)?, kind),
            (Value::Numeric(a), Value::Numeric(b)) => Ok(Value::from(match self {
                Self::Add => numeric::add(a, b),
                Self::Subtract => numeric::add(a, &-b.as_ref()),
                Self::Multiply => numeric::multiply(a, b)?,
                Self::Divide => numeric::divide(a, b)?,
                Self::Remainder => numeric::remainder(a, b)?,
            })),
            _ => Ok(Value::Null),
        }
    }

    fn on_integers(self, a: i64, b: i64) -> Result<Option<i64>> {
        Ok(match self {
            Self::Add => a.checked_add(b),
            Self::Subtract => a.checked_sub(b),
            Self::Multiply => a.checked_mul(b),
            Self::Divide | Self::Remainder if b == 0 => return Err(error::division_by_zero()),
            Self::Divide => a.checked_div(b),
            Self::Remainder => Some(a.wrapping_rem(b)),
        })
    }

    fn on_floats(self, a: f64, b: f64) -> Result<f64> {
        let (result, may_be_zero) = match self {
            Self::Add => (a + b, true),
            Self::Subtract => (a - b, true),
            Self::Multiply => (a * b, a == 0.0 || b == 0.0),
            Self::Divide if b == 0.0 && !a.is_nan() => return Err(error::division_by_zero()),
            Self::Divide => (a / b, a == 0.0 || b.is_infinite()),
            Self::Remainder => (a % b, true),
        };
        let overflows = result.is_infinite() && a.is_finite() && b.is_finite();
        if overflows || (result == 0.0 && !may_be_zero) {
            return Err(error::out_of_range(Float8));
        }
        Ok(result)
    }
}

pub(super) static FUNCTIONS: &[Function] = &[
    function("-", &[Int2], Int2, |x, _| Value::integer(x[0].int().checked_neg(), Int2)),
    function("-", &[Int4], Int4, |x, _| Value::integer(x[0].int().checked_neg(), Int4)),
    function("-", &[Int8], Int8, |x, _| Value::integer(x[0].int().checked_neg(), Int8)),
    function("-", &[Numeric], Numeric, |x, _| Ok((-x[0].numeric()).into())),
    function("-", &[Float4], Float4, |x, _| Ok((-x[0].float()).into())),
    function("-", &[Float8], Float8, |x, _| Ok((-x[0].float()).into())),
    function("abs", &[Int2], Int2, |x, _| Value::integer(x[0].int().checked_abs(), Int2)),
    function("abs", &[Int4], Int4, |x, _| Value::integer(x[0].int().checked_abs(), Int4)),
    function("abs", &[Int8], Int8, |x, _| Value::integer(x[0].int().checked_abs(), Int8)),
    function("abs", &[Numeric], Numeric, |x, _| Ok(x[0].numeric().abs().into())),
    function("abs", &[Float4], Float4, |x, _| Ok(x[0].float().abs().into())),
    function("abs", &[Float8], Float8, |x, _| Ok(x[0].float().abs().into())),
    function("round", &[Numeric], Numeric, |x, _| round(x, HalfUp)),
    function("round", &[Numeric, Int4], Numeric, |x, _| round(x, HalfUp)),
    function("round", &[Float8], Float8, |x, _| Ok(x[0].float().round_ties_even().into())),
    function("trunc", &[Numeric], Numeric, |x, _| round(x, Down)),
    function("trunc", &[Numeric, Int4], Numeric, |x, _| round(x, Down)),
    function("trunc", &[Float8], Float8, |x, _| Ok(x[0].float().trunc().into())),
    function("floor", &[Numeric], Numeric, |x, _| round(x, Floor)),
    function("floor", &[Float8], Float8, |x, _| Ok(x[0].float().floor().into())),
    function("ceil", &[Numeric], Numeric, |x, _| round(x, Ceiling)),
    function("ceil", &[Float8], Float8, |x, _| Ok(x[0].float().ceil().into())),
    function("sqrt", &[Float8], Float8, |x, _| square_root(x[0].float())),
    function("power", &[Float8, Float8], Float8, |x, _| power(x[0].float(), x[1].float())),
    function("random", &[], Float8, |_, _| Ok(rand::random::<f64>().into())).volatile(),
];

fn round(arguments: &[Value], mode: RoundingMode) -> Result<Value> {
    let scale = arguments.get(1).map_or(0, Value::int);
    numeric::check_scale(scale)?;
    Ok(numeric::round(arguments[0].numeric(), scale, mode).into())
}

fn square_root(number: f64) -> Result<Value> {
    if number < 0.0 { Err(undefined_power(number, 0.5)) } else { Ok(number.sqrt().into()) }
}

fn power(base: f64, exponent: f64) -> Result<Value> {
    let is_complex = base < 0.0 && exponent.is_finite() && exponent.fract() != 0.0;
    if is_complex || (base == 0.0 && exponent < 0.0) {
        return Err(undefined_power(base, exponent));
    }
    let result = base.powf(exponent);
    let is_out_of_range = result.is_infinite() || (result == 0.0 && base != 0.0);
    if is_out_of_range && base.is_finite() && exponent.is_finite() {
        return Err(error::out_of_range(Float8));
    }
    Ok(result.into())
}

fn undefined_power(base: f64, exponent: f64) -> Error {
    SqlState::INVALID_ARGUMENT_FOR_POWER
        .because(format!("{base} raised to the power {exponent} is undefined"))
}
