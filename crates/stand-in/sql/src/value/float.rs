//! PostgreSQL's text format of `real` and `double precision`.

use std::fmt::{self, LowerExp, Write};

use super::Type;
use crate::error::{self, Result};

pub(super) fn parse_float(text: &str, kind: Type) -> Result<f64> {
    let trimmed = text.trim_ascii();
    let parsed = match kind {
        Type::Float4 => trimmed.parse::<f32>().map(f64::from),
        _ => trimmed.parse(),
    };
    let value = parsed.map_err(|_| error::invalid_text(kind, text))?;
    let mut mantissa = trimmed.bytes().take_while(|byte| !matches!(byte, b'e' | b'E'));
    if (value == 0.0 || value.is_infinite()) && mantissa.any(|byte| matches!(byte, b'1'..=b'9')) {
        return Err(error::out_of_range(kind));
    }
    Ok(value)
}

/// Writes the shortest digits that parse back to `value`. It uses scientific notation if the
/// exponent is below -4, or at least `plain_digits`.
pub(super) fn write_float(
    value: impl LowerExp + fmt::Display,
    plain_digits: i32,
    out: &mut impl Write,
) -> fmt::Result {
    let scientific = format!("{value:e}");
    let (mantissa, exponent) = scientific.split_once('e').unwrap_or((&scientific, "0"));
    match exponent.parse::<i32>().unwrap_or(0) {
        exponent if (-4..plain_digits).contains(&exponent) => write!(out, "{value}"),
        exponent => write!(out, "{mantissa}e{exponent:+03}"),
    }
}
