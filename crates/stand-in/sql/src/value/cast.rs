//! Converting a value from one type to another. [`Type::coercion_to`] defines which conversions are
//! allowed.

use jiff::tz::TimeZone;
use snapdex_rows::bigdecimal::BigDecimal;

use super::time::{self, DAY};
use super::{Type, TypeModifier, Value, collect_values, numeric};
use crate::error::{self, Result, SqlState};

impl Type {
    /// Whether a conversion to `target` leaves every value unchanged ("binary coercible").
    pub fn is_held_as(self, target: Type) -> bool {
        match (self, target) {
            (Type::Array(from), Type::Array(to)) => from.is_held_as(*to),
            (Type::Int2, Type::Int4) | (Type::Int2 | Type::Int4, Type::Int8) => true,
            (Type::Float4, Type::Float8) | (Type::Date, Type::Timestamp) => true,
            _ => self == target || (self.is_string() && target.is_string()),
        }
    }
}

impl Value {
    pub fn cast(self, from: Type, to: Type, zone: &TimeZone) -> Result<Value> {
        Ok(match (&self, to) {
            _ if self.is_null() || from.is_held_as(to) => self,
            (Value::Array(items), Type::Array(to)) => {
                let from = from.element().unwrap_or(from);
                let items = items.iter().map(|item| item.clone().cast(from, *to, zone));
                collect_values(items)?.into()
            }
            (Value::Text(text), _) if from == Type::Jsonb && to.is_number() => {
                Value::from(numeric::parse(text)?).cast(Type::Numeric, to, zone)?
            }
            (Value::Text(text), Type::Bool)
                if from == Type::Jsonb && !["true", "false"].contains(&text.as_str()) =>
            {
                return Err(SqlState::INVALID_PARAMETER_VALUE
                    .because("cannot cast this jsonb to type boolean"));
            }
            (Value::Text(text), _) => Value::parse(text, to, zone)?,
            (Value::Bool(value), Type::Int4) => Value::Int((*value).into()),
            (Value::Bool(value), _) => value.to_string().into(),
            (_, Type::Text | Type::Varchar) => self.to_text(from, zone).into(),
            (Value::Int(micros), _) if to.is_time() => cast_time(*micros, from, to, zone)?.into(),
            (Value::Int(value), Type::Bool) => Value::Bool(*value != 0),
            (Value::Int(value), Type::Numeric) => BigDecimal::from(*value).into(),
            (Value::Int(value), Type::Float4) => f64::from(*value as f32).into(),
            (Value::Int(value), Type::Float8) => (*value as f64).into(),
            (Value::Int(value), _) => Value::integer(Some(*value), to)?,
            (Value::Numeric(value), Type::Float4 | Type::Float8) => {
                numeric::to_float(value, to)?.into()
            }
            (Value::Numeric(value), _) => Value::integer(numeric::to_integer(value), to)?,
            (Value::Float(value), Type::Float4) => Value::real(*value, to)?,
            (Value::Float(value), Type::Numeric) => {
                numeric::from_float(*value, if from == Type::Float4 { 6 } else { 15 })?.into()
            }
            (Value::Float(value), _) => {
                let rounded = value.round_ties_even();
                let fits = (i64::MIN as f64..-(i64::MIN as f64)).contains(&rounded);
                Value::integer(fits.then_some(rounded as i64), to)?
            }
            _ => return Err(error::unsupported(format!("a cast from {from} to {to}"))),
        })
    }

    /// Rounds or truncates the value, as a cast to a type with `modifier` does.
    pub fn fit(self, modifier: TypeModifier) -> Result<Value> {
        Ok(match (&self, modifier) {
            (Value::Numeric(number), TypeModifier::Digits { precision, scale }) => {
                numeric::fit(number, precision, scale)?.into()
            }
            (Value::Text(text), TypeModifier::Length(chars)) => {
                text.chars().take(chars as usize).collect::<String>().into()
            }
            _ => self,
        })
    }

    /// Checks that the result of a calculation is in the range of the integer type `kind`.
    pub fn integer(value: Option<i64>, kind: Type) -> Result<Value> {
        let fits = |value: &i64| match kind {
            Type::Int2 => i16::try_from(*value).is_ok(),
            Type::Int4 => i32::try_from(*value).is_ok(),
            _ => true,
        };
        value.filter(fits).map(Value::Int).ok_or_else(|| error::out_of_range(kind))
    }

    /// Rounds to the precision of the float type `kind`. Fails on overflow or underflow.
    pub fn real(value: f64, kind: Type) -> Result<Value> {
        let rounded = if kind == Type::Float4 { f64::from(value as f32) } else { value };
        if rounded.is_infinite() != value.is_infinite() || (rounded == 0.0) != (value == 0.0) {
            return Err(error::out_of_range(kind));
        }
        Ok(Value::Float(rounded))
    }
}

fn cast_time(micros: i64, from: Type, to: Type, zone: &TimeZone) -> Result<i64> {
    let local = if from == Type::Timestamptz { time::to_local(micros, zone) } else { micros };
    match to {
        Type::Timestamptz => time::to_instant(local, zone),
        Type::Date => time::checked(Some(local - local.rem_euclid(DAY))),
        _ => time::checked(Some(local)),
    }
}
