//! Turns the text of a value into a number of its field's type.
//!
//! A column of that type has only values that fit. JSON promises nothing, so its values are coerced as
//! OpenSearch coerces a document's, and what is still left over is [ignored](crate::Mapping::IGNORED).

use jiff::tz::TimeZone;

use crate::date::DateFormat;
use crate::decimal::FlooredDecimal;
use crate::scalar_text::{read_iso_8601, read_number, within_dates};
use crate::{Field, FieldType, Mapping, Number, read_infinite_date};

/// In a `date` field with this `format`, any time without a day is on the first day of 1970.
const TIME_OF_DAY: &str = "HH:mm:ss";

/// Reads the values of one field that is not a string.
pub(crate) enum NumberReader {
    /// Those of a column that has the field's type.
    Exact(FieldType),
    /// Numbers or booleans inside JSON.
    Coerced(FieldType),
    /// Dates inside JSON.
    Date(JsonDateReader),
}

/// Reads the dates inside JSON, for a field with some `format`.
pub struct JsonDateReader {
    format: DateFormat,
    is_time_of_day: bool,
}

impl NumberReader {
    pub(crate) fn new(mapping: &Mapping, field: &Field) -> Self {
        match field.kind {
            _ if !field.reads_json(&mapping.columns) => {
                NumberReader::Exact(field.read_as(&mapping.columns))
            }
            // The format was checked when the index was defined.
            FieldType::Date => JsonDateReader::new(field.options.format.as_deref())
                .map_or(NumberReader::Exact(field.kind), NumberReader::Date),
            kind => NumberReader::Coerced(kind),
        }
    }

    /// The number, unless the text does not fit the field or [stands for none](Self::is_null).
    pub(crate) fn read(&self, text: &str) -> Option<Number> {
        match self {
            NumberReader::Exact(kind) => read_number(text, *kind),
            NumberReader::Coerced(kind) => coerce(text.trim_ascii(), *kind),
            NumberReader::Date(dates) => dates.read(text).map(|it| Number::Exact(it.into())),
        }
    }

    /// As in OpenSearch, an empty string is no number, but it is a malformed date.
    pub(crate) fn is_null(&self, text: &str) -> bool {
        text.is_empty() && matches!(self, NumberReader::Coerced(_))
    }
}

impl JsonDateReader {
    /// It fails if the format is not supported.
    pub fn new(format: Option<&str>) -> crate::Result<Self> {
        let is_time_of_day = format == Some(TIME_OF_DAY);
        Ok(JsonDateReader { format: DateFormat::new(format, TimeZone::UTC)?, is_time_of_day })
    }

    /// The microseconds that a string, or the text of a number, stands for.
    pub fn read(&self, text: &str) -> Option<i64> {
        let text = text.trim_ascii();
        read_infinite_date(text).or_else(|| {
            within_dates(self.format.read_instant(text).or_else(|| self.unmistakable(text))?)
        })
    }

    /// A date that is not in the format, but can mean only one thing. PostgreSQL itself writes ISO 8601
    /// into JSON. Fewer than 12 digits may be seconds or `20270304`, and more may be `20270304150607`.
    fn unmistakable(&self, text: &str) -> Option<i128> {
        let is_millis = matches!(text.len(), 12 | 13) && text.bytes().all(|it| it.is_ascii_digit());
        match read_iso_8601(text) {
            None if is_millis => FlooredDecimal::read(text, 3).map(|it| it.floor),
            None if self.is_time_of_day => read_iso_8601(&format!("1970-01-01T{text}")),
            micros => micros,
        }
    }
}

fn coerce(text: &str, kind: FieldType) -> Option<Number> {
    match kind {
        FieldType::Boolean if text.is_empty() => Some(Number::Exact(0)),
        FieldType::Long | FieldType::Integer | FieldType::Short => {
            let number = FlooredDecimal::read(text, 0)?;
            let truncated = if number.floor < 0 { number.ceiling() } else { number.floor };
            kind.holds_integer(truncated).then_some(Number::Exact(truncated))
        }
        FieldType::ScaledFloat { scale, .. } => read_number(text, kind).or_else(|| {
            let tenths = FlooredDecimal::read(text, scale + 1)?.floor;
            (tenths.abs() < 10_i128.pow(38)).then(|| Number::Exact((tenths + 5).div_euclid(10)))
        }),
        // `Infinity` is a value, but a number that is too large for the type is not that value.
        _ => read_number(text, kind).filter(|number| {
            !matches!(number, Number::Double(it) if it.is_infinite())
                || !text.bytes().any(|it| it.is_ascii_digit())
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::date::iso_8601;

    #[test]
    fn numbers_and_booleans_are_coerced() {
        use FieldType::*;
        let price = ScaledFloat { scale: 2, scaling_factor: 100.0 };
        for (kind, text, units) in [
            (Long, "7.5", Some(7)),
            (Long, "-7.9", Some(-7)),
            (Long, "-0.5", Some(0)),
            (Long, "9007199254740993.5", Some(9_007_199_254_740_993)),
            (Long, "9223372036854775808", None),
            (Long, "NaN", None),
            (Integer, "1.25e1", Some(12)),
            (Integer, "true", None),
            (Short, "-32768", Some(-32768)),
            (Short, "32768", None),
            (price, "3.3000000000000003", Some(330)),
            (price, "2.9999999999999996", Some(300)),
            (price, "0.125", Some(13)),
            (price, "-0.125", Some(-12)),
            (price, "-0.1251", Some(-13)),
            (price, "1e-400", Some(0)),
            (price, "9e35", Some(9 * 10_i128.pow(37))),
            (price, "1e36", None),
            (price, "Infinity", None),
            (Boolean, "True", Some(1)),
            (Boolean, "", Some(0)),
            (Boolean, "1", None),
            (Float, "1e39", None),
            (Double, "-1e400", None),
        ] {
            assert_eq!(coerce(text, kind), units.map(Number::Exact), "{text}");
        }
        assert_eq!(coerce("-Infinity", Float), Some(Number::Double(f64::NEG_INFINITY)));
    }

    #[test]
    fn a_date_is_read_in_its_format_or_if_it_is_unmistakable() {
        let day = Some("2027-03-04T00:00:00.000Z");
        for (format, text, expected) in [
            (None, "1999", Some("1999-01-01T00:00:00.000Z")),
            (None, "1999-02", Some("1999-02-01T00:00:00.000Z")),
            (None, "86400000", Some("1970-01-02T00:00:00.000Z")),
            (None, "2027-03-04 01:00+01", day),
            (None, "+10000-01-01T00:00:00Z", Some("+10000-01-01T00:00:00.000Z")),
            (None, "-infinity", Some("-infinity")),
            (None, "9223372036854775.807", None),
            (None, "2027-02-30", None),
            (None, "now", None),
            (None, "2027-03-04||+1d", None),
            (Some("epoch_millis"), "1999", Some("1970-01-01T00:00:01.999Z")),
            (Some("epoch_second"), "1804118400", day),
            (Some("basic_date"), "20270304", day),
            (Some("dd/MM/yyyy||yyyy"), " 04/03/2027", day),
            (Some("yyyy-dd-MM"), "2027-04-03", day),
            (Some("dd/MM/yyyy"), "2027-03-04", day),
            (Some("date"), "1804118400000", day),
            (Some("date"), "1804118400", None),
            (Some("date"), "20270304", None),
            (Some("HH:mm:ss"), "06:30", Some("1970-01-01T06:30:00.000Z")),
        ] {
            let read = JsonDateReader::new(format).unwrap().read(text);
            assert_eq!(read.map(iso_8601).as_deref(), expected, "{text} as {format:?}");
        }
    }
}
