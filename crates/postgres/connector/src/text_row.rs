//! Rows whose values are PostgreSQL's texts, in ISO dates, UTC and floats with all their digits.

use std::str::FromStr;

use jiff::civil::{Date, Time};
use snapdex_relay::sql_type::{DAY_MICROS, ReadResult, SqlType, date, wide_numeric};
use snapdex_relay::table::{MappedColumn, TableRow};
use snapdex_schema::{
    ColumnType, ErrorKind, GeoPoint, Result, Value, decimal_units, read_infinite_date,
};

const MALFORMED: &str = "a value that is not of its column's type";
/// The calendar repeats after 400 years, which have this many days.
const CYCLE_DAYS: i64 = 146_097;

/// A text or NULL for each column.
pub struct TextRow<'a, T>(pub &'a [Option<T>]);

impl<T: AsRef<[u8]>> TableRow for TextRow<'_, T> {
    fn value(&self, MappedColumn { column_index, kind }: MappedColumn) -> Result<Value> {
        let value = match self.0.get(usize::from(column_index)) {
            Some(Some(text)) => {
                str::from_utf8(text.as_ref()).map_or(Err(MALFORMED), |text| read(kind, text))
            }
            Some(None) => Ok(Value::Null),
            None => Err("a row that lacks one of its columns"),
        };
        value.map_err(|what| ErrorKind::Invalid.because(format!("an index cannot hold {what}")))
    }

    fn describe(&self) -> String {
        "a row".into()
    }
}

fn read(SqlType { element, is_array }: SqlType, text: &str) -> ReadResult {
    match is_array {
        true => Ok(snapdex_query::array_value(element, elements(element, text)?)),
        false => scalar(element, text),
    }
}

fn scalar(kind: ColumnType, text: &str) -> ReadResult {
    use ColumnType::*;
    Ok(match kind {
        BigInt | Integer | SmallInt => Value::Int(parse(text)?),
        Double => Value::Double(parse(text)?),
        Real => Value::Double(parse::<f32>(text)?.into()),
        Boolean => Value::Bool(text == "t"),
        Numeric { scale } => Value::Decimal(decimal_units(text, scale).ok_or(MALFORMED)?),
        WideNumeric => wide_numeric(text.into()),
        Text | Citext | Uuid | Enum | Inet | Cidr => Value::Text(text.into()),
        Char => Value::Text(kind.canonical(text.into())),
        Timestamptz | Timestamp | Date => match read_infinite_date(text) {
            Some(micros) => Value::Date(micros),
            None => date(micros_since_2000(text)?, i64::MAX, 1)?,
        },
        Json | Jsonb => Value::Json(text.into()),
        Point => {
            let (x, y) = text.trim_matches(['(', ')']).split_once(',').ok_or(MALFORMED)?;
            GeoPoint::column_value(parse(x)?, parse(y)?)
        }
        Vector { .. } => {
            let components = text.trim_matches(['[', ']']).split(',').map(|it| scalar(Real, it));
            snapdex_query::array_value(Real, components.collect::<ReadResult<Vec<_>>>()?)
        }
        Unsupported => return Err("a value of this type"),
    })
}

fn parse<T: FromStr>(text: &str) -> ReadResult<T> {
    text.parse().map_err(|_| MALFORMED)
}

/// Reads `0044-03-15 12:00:00.5+00 BC`, in which only the date is required. Its year may be beyond
/// the library's range, so it is moved by whole cycles of the calendar.
fn micros_since_2000(text: &str) -> ReadResult<i64> {
    let before_christ = text.strip_suffix(" BC");
    let text = before_christ.unwrap_or(text);
    let (day, time) = text.split_once(' ').unwrap_or((text, "00:00"));
    let time = time.strip_suffix("+00").unwrap_or(time);
    if time.contains(['+', '-']) {
        return Err(MALFORMED);
    }
    let mut parts = day.split('-');
    let mut part = || parts.next().unwrap_or_default();
    let year: i64 = parse(part())?;
    let years = if before_christ.is_some() { 1 - year } else { year } - 2000;
    let day = Date::new(2000 + years.rem_euclid(400) as i16, parse(part())?, parse(part())?);
    let instant = day.map_err(|_| MALFORMED)?.to_datetime(parse::<Time>(time)?);
    let in_cycle = instant.duration_since(jiff::civil::date(2000, 1, 1).into()).as_micros();
    let cycles = i128::from(years.div_euclid(400)) * i128::from(CYCLE_DAYS * DAY_MICROS);
    // The ends of the range stand for the infinities.
    Ok((cycles + in_cycle).clamp((i64::MIN + 1).into(), (i64::MAX - 1).into()) as i64)
}

/// Reads the elements of an array of any dimensions as one list.
fn elements(kind: ColumnType, text: &str) -> ReadResult<Vec<Value>> {
    // Its bounds come first, unless they begin at 1.
    let mut rest = &text[text.find('{').ok_or(MALFORMED)?..];
    let mut values = Vec::new();
    loop {
        rest = rest.trim_start_matches(['{', '}', ',']);
        if let Some(quoted) = rest.strip_prefix('"') {
            let mut letters = quoted.chars();
            let mut element = String::new();
            loop {
                match letters.next().ok_or(MALFORMED)? {
                    '"' => break,
                    '\\' => element.extend(letters.next()),
                    letter => element.push(letter),
                }
            }
            values.push(scalar(kind, &element)?);
            rest = letters.as_str();
        } else if let Some((bare, after)) = rest.split_once([',', '}']) {
            values.push(if bare == "NULL" { Value::Null } else { scalar(kind, bare)? });
            rest = after;
        } else {
            return if rest.is_empty() { Ok(values) } else { Err(MALFORMED) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrays_of_any_shape_are_one_list() {
        let texts = |text| read(SqlType { element: ColumnType::Text, is_array: true }, text);
        let expected = [Some("a"), None, Some("NULL"), Some(r#"{",\"#), Some(""), Some("é")];
        let expected = Value::Texts(expected.map(|it| it.map(String::from)).into());
        assert_eq!(texts(r#"[0:1][1:3]={{a,NULL,"NULL"},{"{\",\\","",é}}"#), Ok(expected));
        assert_eq!(texts("{}"), Ok(Value::Texts(Vec::new())));
        assert_eq!(texts(r#"{"a"#), Err(MALFORMED));
    }

    #[test]
    fn times_are_those_of_extract_epoch() {
        for (text, micros) in [
            ("1970-01-01 00:00:00.000001+00", 1),
            ("1969-12-31", -DAY_MICROS),
            ("0001-12-31 23:59:59 BC", -62_135_596_801_000_000),
            ("10000-01-01 00:00:00+00", 253_402_300_800_000_000),
            ("-infinity", Value::DATE_NEG_INFINITY),
        ] {
            assert_eq!(scalar(ColumnType::Timestamptz, text), Ok(Value::Date(micros)), "{text}");
        }
        for text in ["5874897-12-31", "2020-01-01 00:00:00+01", "01/02/2020"] {
            assert!(scalar(ColumnType::Date, text).is_err(), "{text}");
        }
    }
}
