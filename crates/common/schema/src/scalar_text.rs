//! Single values as text: read from JSON into a field's type, and printed for a string field.

use jiff::civil::Time;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;
use jiff::{SignedDuration, Timestamp, civil};

use crate::{FieldType, Number};

const EPOCH: civil::DateTime = civil::datetime(1970, 1, 1, 0, 0, 0, 0);

/// The value of a numeric field that a text stands for, if the field can hold it.
pub(crate) fn read_number(text: &str, kind: FieldType) -> Option<Number> {
    let integer =
        |most: i64| decimal_units(text, 0).filter(|it| ((!most).into()..=most.into()).contains(it));
    let exact = match kind {
        FieldType::Double => return text.parse().ok().map(Number::Double),
        FieldType::Long => integer(i64::MAX),
        FieldType::Integer => integer(i32::MAX.into()),
        FieldType::ScaledFloat { scale, .. } => decimal_units(text, scale),
        FieldType::Boolean => text.parse::<bool>().ok().map(i128::from),
        FieldType::Date => read_date(text).map(i128::from),
        FieldType::Text | FieldType::Keyword | FieldType::Source => None,
    };
    exact.map(Number::Exact)
}

/// A number such as `-12.5e3` in units of its `scale`th digit after the point, if it is a whole
/// number of those, of at most 38 digits.
pub fn decimal_units(text: &str, scale: u8) -> Option<i128> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let unsigned = mantissa.strip_prefix(['-', '+']).unwrap_or(mantissa);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = [whole, fraction].concat();
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let exponent = i64::from(exponent.parse::<i32>().ok()?);
    let significant = digits.trim_end_matches('0');
    if significant.is_empty() {
        return Some(0);
    }
    let zeros = whole.len() as i64 - significant.len() as i64 + exponent + i64::from(scale);
    let size = significant.parse::<i128>().ok()?;
    let size = size.checked_mul(10_i128.checked_pow(zeros.try_into().ok()?)?)?;
    (size < 10_i128.pow(38)).then_some(if mantissa.starts_with('-') { -size } else { size })
}

/// ISO 8601, in UTC unless it has an offset, or else milliseconds since 1970.
fn read_date(text: &str) -> Option<i64> {
    if let Some(micros) = decimal_units(text, 3) {
        return Timestamp::from_microsecond(micros.try_into().ok()?)
            .ok()
            .map(|it| it.as_microsecond());
    }
    let pieces = Pieces::parse(text).ok()?;
    let local = pieces.date().to_datetime(pieces.time().unwrap_or(Time::midnight()));
    let offset = pieces.to_numeric_offset().unwrap_or(Offset::UTC);
    let since = local.duration_since(EPOCH) - SignedDuration::from_secs(offset.seconds().into());
    since.as_nanos().div_euclid(1000).try_into().ok()
}

/// A number of units, with all its `scale` digits after the point.
pub(crate) fn print_decimal(units: i128, scale: u8) -> String {
    let scale = usize::from(scale);
    let digits = format!("{:01$}", units.unsigned_abs(), scale + 1);
    let (whole, fraction) = digits.split_at(digits.len() - scale);
    let sign = if units < 0 { "-" } else { "" };
    format!("{sign}{whole}{}{fraction}", if scale == 0 { "" } else { "." })
}

pub(crate) fn print_uuid(uuid: u128) -> String {
    let hex = format!("{uuid:032x}");
    [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decimals_are_scaled_exactly_or_not_at_all() {
        for (text, scale, units) in [
            ("12.5", 2, Some(1250)),
            ("-0.07", 2, Some(-7)),
            ("300", 0, Some(300)),
            ("1.2500", 2, Some(125)),
            ("15e-1", 1, Some(15)),
            ("-0.000", 0, Some(0)),
            ("0.125", 2, None),
            ("1e38", 0, None),
            ("1e-400", 2, None),
            ("NaN", 2, None),
            ("", 2, None),
        ] {
            assert_eq!(decimal_units(text, scale), units, "{text}");
        }
        assert_eq!([1250, -7].map(|units| print_decimal(units, 2)), ["12.50", "-0.07"]);
    }

    #[test]
    fn dates_are_read_in_the_usual_spellings() {
        for text in ["1970-01-02", "1970-01-02 00:00", "1970-01-02T01:00:00+01:00", "86400000"] {
            assert_eq!(read_date(text), Some(86_400_000_000), "{text}");
        }
        assert_eq!(read_date("tomorrow"), None);
    }
}
