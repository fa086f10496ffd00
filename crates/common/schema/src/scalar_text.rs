//! Single values as text: read exactly into a field's type, and printed for a string field.

use std::net::IpAddr;

use jiff::civil::Time;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;
use jiff::{SignedDuration, civil};

use crate::decimal::FlooredDecimal;
use crate::{FieldType, Number, Value};

/// How far from 1970 a finite date may be: about 126,000 years, which leaves room to add to it.
pub const MAX_DATE_MICROS: i64 = 4_000_000_000_000_000_000;
/// 400 years.
const CYCLE_MICROS: i128 = 146_097 * 86_400_000_000;
const EPOCH: civil::DateTime = civil::datetime(1970, 1, 1, 0, 0, 0, 0);

/// The value of a numeric field that a text stands for, if the field can hold it.
pub(crate) fn read_number(text: &str, kind: FieldType) -> Option<Number> {
    let exact = match kind {
        FieldType::Double => return text.parse().ok().map(Number::Double),
        FieldType::Float => return text.parse().ok().map(|it: f32| Number::Double(it.into())),
        FieldType::Long | FieldType::Integer | FieldType::Short => {
            decimal_units(text, 0).filter(|&it| kind.holds_integer(it))
        }
        FieldType::ScaledFloat { scale, .. } => decimal_units(text, scale),
        FieldType::Boolean => {
            (0..).zip(["false", "true"]).find(|it| it.1.eq_ignore_ascii_case(text)).map(|it| it.0)
        }
        FieldType::Date => read_date(text).map(i128::from),
        FieldType::Text
        | FieldType::Keyword
        | FieldType::Source
        | FieldType::GeoPoint
        | FieldType::Vector(_) => None,
    };
    exact.map(Number::Exact)
}

/// A number such as `-12.5e3` in units of its `scale`th digit after the point, if it is a whole
/// number of those, of at most 38 digits, or if it is NaN.
pub fn decimal_units(text: &str, scale: u8) -> Option<i128> {
    if text == "NaN" {
        return Some(Value::DECIMAL_NAN);
    }
    let FlooredDecimal { floor, exact } = FlooredDecimal::read(text, scale)?;
    (exact && floor.abs() < 10_i128.pow(38)).then_some(floor)
}

/// The date that `infinity` or `-infinity` stands for.
pub fn read_infinite_date(text: &str) -> Option<i64> {
    let dates = [Value::DATE_INFINITY, Value::DATE_NEG_INFINITY];
    dates
        .into_iter()
        .find(|&it| print_infinite_date(it).is_some_and(|it| it.eq_ignore_ascii_case(text)))
}

/// The name of a date that is not finite.
#[inline]
pub fn print_infinite_date(micros: i64) -> Option<&'static str> {
    (!Value::is_finite_date(micros)).then_some(if micros > 0 { "infinity" } else { "-infinity" })
}

/// ISO 8601, in UTC unless it has an offset, or else milliseconds since 1970.
pub(crate) fn read_date(text: &str) -> Option<i64> {
    let micros = decimal_units(text, 3).or_else(|| read_iso_8601(text));
    micros.and_then(within_dates).or_else(|| read_infinite_date(text))
}

/// The microseconds, unless they are more than a finite date may have.
pub(crate) fn within_dates(micros: i128) -> Option<i64> {
    i64::try_from(micros).ok().filter(|it| it.unsigned_abs() <= MAX_DATE_MICROS as u64)
}

/// A day with or without a time, in any year, and in any spelling that PostgreSQL prints.
pub(crate) fn read_iso_8601(text: &str) -> Option<i128> {
    // The database knows more years than `jiff` does, but the calendar repeats every 400.
    let (year, rest) = text.split_at(1 + text.get(1..)?.find('-')?);
    let year: i32 = year.parse().ok().filter(|_| year.len() >= 4)?;
    let near = format!("{:04}{rest}", year.rem_euclid(400));
    let pieces = Pieces::parse(&near).ok()?;
    let local = pieces.date().to_datetime(pieces.time().unwrap_or(Time::midnight()));
    let offset = pieces.to_numeric_offset().unwrap_or(Offset::UTC);
    let since = local.duration_since(EPOCH) - SignedDuration::from_secs(offset.seconds().into());
    Some(since.as_nanos().div_euclid(1000) + i128::from(year.div_euclid(400)) * CYCLE_MICROS)
}

/// The date and time in UTC, if the year is from 1 to 9999.
pub(crate) fn civil_time(micros: i64) -> Option<civil::DateTime> {
    EPOCH.checked_add(SignedDuration::from_micros(micros)).ok().filter(|it| it.year() > 0)
}

/// A number of units, with all its `scale` digits after the point.
pub fn print_decimal(units: i128, scale: u8) -> String {
    if units == Value::DECIMAL_NAN {
        return "NaN".into();
    }
    let scale = usize::from(scale);
    let digits = format!("{:01$}", units.unsigned_abs(), scale + 1);
    let (whole, fraction) = digits.split_at(digits.len() - scale);
    let sign = if units < 0 { "-" } else { "" };
    format!("{sign}{whole}{}{fraction}", if scale == 0 { "" } else { "." })
}

/// Like PostgreSQL, it takes capitals, braces, and any hyphens or none.
pub(crate) fn read_uuid(text: &str) -> Option<u128> {
    let bare = text.strip_prefix('{').and_then(|it| it.strip_suffix('}')).unwrap_or(text);
    let mut digits = bare.chars().filter(|&it| it != '-').map(|it| it.to_digit(16));
    let is_whole = digits.clone().count() == 32;
    digits.try_fold(0_u128, |all, digit| Some(all << 4 | u128::from(digit?))).filter(|_| is_whole)
}

/// An address as PostgreSQL prints it. Only a `cidr` shows a mask that covers all of it.
pub(crate) fn respell_address(text: &str, is_cidr: bool) -> Option<String> {
    let (host, bits) = text.split_once('/').map_or((text, None), |(host, bits)| (host, Some(bits)));
    let address = host.parse().ok().or_else(|| read_loose_ipv4(host, bits))?;
    let all_bits = if address.is_ipv4() { 32 } else { 128 };
    let bits = bits.map_or(Ok(all_bits), str::parse::<u8>).ok()?;
    let host = match address {
        // PostgreSQL still writes these in the deprecated form, as `::10.0.0.1`.
        IpAddr::V6(it) if (1 << 16..1 << 32).contains(&it.to_bits()) => {
            format!("::{}", it.to_ipv4()?)
        }
        _ => address.to_string(),
    };
    Some(if bits == all_bits && !is_cidr { host } else { format!("{host}/{bits}") })
}

/// PostgreSQL takes decimal octets with leading zeros, and needs none beyond those that the mask covers.
fn read_loose_ipv4(host: &str, bits: Option<&str>) -> Option<IpAddr> {
    let given = host.split('.').map(|octet| octet.parse().ok()).collect::<Option<Vec<u8>>>()?;
    let needed = bits.map_or(Ok(32), str::parse::<usize>).ok()? / 8;
    let mut octets = [0; 4];
    octets.get_mut(..given.len())?.copy_from_slice(&given);
    (given.len() >= needed).then(|| octets.into())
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
            ("NaN", 2, Some(Value::DECIMAL_NAN)),
            ("Infinity", 2, None),
            ("", 2, None),
        ] {
            assert_eq!(decimal_units(text, scale), units, "{text}");
        }
        assert_eq!([1250, -7].map(|units| print_decimal(units, 2)), ["12.50", "-0.07"]);
    }

    #[test]
    fn addresses_are_spelt_as_postgresql_prints_them() {
        for (given, inet, cidr) in [
            ("10.0.0.1/32", "10.0.0.1", "10.0.0.1/32"),
            ("10.0.0.0/8", "10.0.0.0/8", "10.0.0.0/8"),
            ("2001:0DB8:0:0::1", "2001:db8::1", "2001:db8::1/128"),
            ("::a00:1", "::10.0.0.1", "::10.0.0.1/128"),
        ] {
            assert_eq!([false, true].map(|it| respell_address(given, it).unwrap()), [inet, cidr]);
        }
    }

    #[test]
    fn dates_are_read_in_the_usual_spellings() {
        for text in ["1970-01-02", "1970-01-02 00:00", "1970-01-02T01:00:00+01:00", "86400000"] {
            assert_eq!(read_date(text), Some(86_400_000_000), "{text}");
        }
        assert_eq!(read_date("+10000-01-01T00:00:00.000Z"), Some(253_402_300_800_000_000));
        assert_eq!(read_date("-0001-12-31T00:00:00.000Z"), Some(-62_167_305_600_000_000));
        assert_eq!(read_date("-infinity"), Some(Value::DATE_NEG_INFINITY));
        assert_eq!(read_date("tomorrow"), None);
    }
}
