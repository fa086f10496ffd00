//! `numeric`: exact decimals that keep the digits PostgreSQL would show.
//!
//! A decimal's scale is part of its text (1.50 is not printed as 1.5), so every operation sets the
//! scale of its result explicitly. The scale is never negative. NaN and infinity are not supported.

use std::cmp::Ordering;
use std::num::IntErrorKind::{NegOverflow, PosOverflow};

use bytes::{BufMut, BytesMut};
use snapdex_rows::bigdecimal::num_bigint::{BigInt, Sign};
use snapdex_rows::bigdecimal::{BigDecimal, RoundingMode, Signed, ToPrimitive, Zero};

use super::float::parse_float;
use super::{Type, take};
use crate::error::{self, Error, Result, SqlState};

/// The maximum number of digits on either side of the decimal point.
const MAX_DIGITS: i64 = 1000;
/// The minimum number of significant digits in a quotient.
const QUOTIENT_DIGITS: i64 = 16;
/// The wire format, and the rule for a quotient's scale, count in groups of this many digits.
const GROUP_DIGITS: i64 = 4;
const NEGATIVE: u16 = 0x4000;

pub(crate) fn parse(text: &str) -> Result<BigDecimal> {
    let trimmed = text.trim_ascii();
    let unsigned = trimmed.strip_prefix(['+', '-']).unwrap_or(trimmed);
    if ["nan", "inf", "infinity"].iter().any(|word| unsigned.eq_ignore_ascii_case(word)) {
        return Err(not_finite());
    }
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let is_number = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    let exponent = match exponent.parse::<i32>().map_err(|error| *error.kind()) {
        Ok(exponent) if is_number => exponent,
        Err(PosOverflow | NegOverflow) if is_number => return Err(overflow()),
        _ => return Err(error::invalid_text("numeric", text)),
    };
    let scale = fraction.len() as i64 - i64::from(exponent);
    if digits.len() as i64 > 2 * MAX_DIGITS || scale.abs() > MAX_DIGITS {
        return Err(overflow());
    }
    let units: BigInt = digits.parse().map_err(|_| error::invalid_text("numeric", text))?;
    bounded(BigDecimal::new(if trimmed.starts_with('-') { -units } else { units }, scale))
}

/// Converts a float, keeping the number of significant `digits` that its type guarantees.
pub(crate) fn from_float(float: f64, digits: usize) -> Result<BigDecimal> {
    bounded(parse(&format!("{float:.*e}", digits - 1))?.normalized())
}

pub(crate) fn to_float(number: &BigDecimal, kind: Type) -> Result<f64> {
    let (units, scale) = number.as_bigint_and_scale();
    parse_float(&format!("{units}e{}", -scale), kind)
}

pub(crate) fn to_integer(number: &BigDecimal) -> Option<i64> {
    round(number, 0, RoundingMode::HalfUp).to_i64()
}

/// The library compares numbers of different scales digit by digit, which is slow for long ones.
pub(crate) fn compare(a: &BigDecimal, b: &BigDecimal) -> Ordering {
    let is_short = |number: &BigDecimal| number.as_bigint_and_scale().0.bits() <= 128;
    if a.fractional_digit_count() == b.fractional_digit_count() || (is_short(a) && is_short(b)) {
        return a.cmp(b);
    }
    let (a, b, _) = aligned(a, b);
    a.cmp(&b)
}

pub(crate) fn add(a: &BigDecimal, b: &BigDecimal) -> BigDecimal {
    let (a, b, scale) = aligned(a, b);
    BigDecimal::new(a + b, scale)
}

pub(crate) fn multiply(a: &BigDecimal, b: &BigDecimal) -> Result<BigDecimal> {
    let (a, a_scale) = a.as_bigint_and_scale();
    let (b, b_scale) = b.as_bigint_and_scale();
    check_scale(a_scale + b_scale)?;
    bounded(BigDecimal::new(a.as_ref() * b.as_ref(), a_scale + b_scale))
}

pub(crate) fn divide(a: &BigDecimal, b: &BigDecimal) -> Result<BigDecimal> {
    if b.is_zero() {
        return Err(error::division_by_zero());
    }
    let (a_weight, a_groups) = groups(a);
    let (b_weight, b_groups) = groups(b);
    let weight = a_weight - b_weight - i64::from(a_groups.first() <= b_groups.first());
    let (dividend, divisor, shown) = aligned(a, b);
    let scale = (QUOTIENT_DIGITS - weight * GROUP_DIGITS).max(shown).min(MAX_DIGITS);
    let quotient = dividend * BigInt::from(10).pow(scale as u32 + 1) / divisor;
    bounded(round(&BigDecimal::new(quotient, scale + 1), scale, RoundingMode::HalfUp))
}

pub(crate) fn remainder(a: &BigDecimal, b: &BigDecimal) -> Result<BigDecimal> {
    if b.is_zero() {
        return Err(error::division_by_zero());
    }
    let (a, b, scale) = aligned(a, b);
    Ok(BigDecimal::new(a % b, scale))
}

/// Fails if a result would have more decimals than can be kept. PostgreSQL keeps more.
pub(crate) fn check_scale(scale: i64) -> Result<()> {
    if scale > MAX_DIGITS { Err(overflow()) } else { Ok(()) }
}

/// Rounds to `scale` digits after the point, or before it if `scale` is negative.
pub(crate) fn round(number: &BigDecimal, scale: i64, mode: RoundingMode) -> BigDecimal {
    let scale = scale.clamp(-MAX_DIGITS, MAX_DIGITS);
    number.with_scale_round(scale, mode).with_scale(scale.max(0))
}

/// The number as `numeric(precision, scale)` holds it.
pub(crate) fn fit(number: &BigDecimal, precision: u16, scale: u16) -> Result<BigDecimal> {
    let rounded = round(number, scale.into(), RoundingMode::HalfUp);
    if rounded.digits() > precision.into() {
        return Err(SqlState::NUMERIC_VALUE_OUT_OF_RANGE.because(format!(
            "numeric field overflow: numeric({precision},{scale}) holds less than 10^{}",
            precision.saturating_sub(scale)
        )));
    }
    Ok(rounded)
}

/// Returns both numbers as integers with a common scale, and that scale.
fn aligned(a: &BigDecimal, b: &BigDecimal) -> (BigInt, BigInt, i64) {
    let scale = a.fractional_digit_count().max(b.fractional_digit_count());
    let units = |number: &BigDecimal| number.with_scale(scale).into_bigint_and_scale().0;
    (units(a), units(b), scale)
}

fn bounded(number: BigDecimal) -> Result<BigDecimal> {
    let scale = number.fractional_digit_count();
    match scale {
        _ if number.digits() as i64 - scale > MAX_DIGITS => Err(overflow()),
        0..=MAX_DIGITS => Ok(number),
        _ => Ok(round(&number, scale.max(0), RoundingMode::HalfUp)),
    }
}

/// Returns the weight (the power of the first digit) and the digits in base 10,000, without leading
/// or trailing zeros.
fn groups(number: &BigDecimal) -> (i64, Vec<u16>) {
    let fraction_groups = (number.fractional_digit_count() + GROUP_DIGITS - 1) / GROUP_DIGITS;
    let (units, _) = number.with_scale(fraction_groups * GROUP_DIGITS).into_bigint_and_scale();
    if units.is_zero() {
        return (0, Vec::new());
    }
    let (_, digits) = units.to_radix_be(10);
    let group = |digits: &[u8]| digits.iter().fold(0, |sum, digit| sum * 10 + u16::from(*digit));
    let mut groups: Vec<u16> = digits.rchunks(GROUP_DIGITS as usize).rev().map(group).collect();
    let weight = groups.len() as i64 - fraction_groups - 1;
    while groups.pop_if(|group| *group == 0).is_some() {}
    (weight, groups)
}

pub(crate) fn write_binary(number: &BigDecimal, out: &mut BytesMut) {
    let (weight, groups) = groups(number);
    out.put_u16(groups.len() as u16);
    out.put_i16(weight as i16);
    out.put_u16(if number.is_negative() { NEGATIVE } else { 0 });
    out.put_u16(number.fractional_digit_count() as u16);
    groups.into_iter().for_each(|group| out.put_u16(group));
}

pub(crate) fn read_binary(bytes: &mut &[u8]) -> Result<BigDecimal> {
    let count = i64::from(u16::from_be_bytes(take(bytes)?));
    let weight = i64::from(i16::from_be_bytes(take(bytes)?));
    let sign = match u16::from_be_bytes(take(bytes)?) {
        0 => Sign::Plus,
        NEGATIVE => Sign::Minus,
        _ => return Err(not_finite()),
    };
    let scale = i64::from(u16::from_be_bytes(take(bytes)?));
    if count.max(weight.abs()).max(scale) > MAX_DIGITS {
        return Err(overflow());
    }
    let mut units = BigInt::zero();
    for _ in 0..count {
        units = units * 10_000 + u16::from_be_bytes(take(bytes)?);
    }
    let units = if sign == Sign::Minus { -units } else { units };
    bounded(BigDecimal::new(units, (count - weight - 1) * GROUP_DIGITS).with_scale(scale))
}

fn overflow() -> Error {
    SqlState::NUMERIC_VALUE_OUT_OF_RANGE
        .because(format!("value overflows numeric's {MAX_DIGITS} digits"))
}

fn not_finite() -> Error {
    error::unsupported("NaN or infinity as a numeric")
}
