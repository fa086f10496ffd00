//! The `format` of a `date` field, which requests use unless they give their own.

use jiff::tz::TimeZone;
use snapdex_schema::{Column, FieldType, Result, TIME_OF_DAY, read_date};

use crate::format::DateFormat;
use crate::options::{JsonOptions, text};

/// 2027-03-04T15:06:07Z, in which no part can pass for another.
const SAMPLE_SECONDS: i64 = 1_804_172_767;

pub fn read(
    name: &str,
    kind: FieldType,
    column: &Column,
    options: JsonOptions,
) -> Result<Option<String>> {
    let Some(format) = options.read("format", text)? else { return Ok(None) };
    if kind != FieldType::Date {
        refuse!("[format] of [{name}] is only for a date field");
    }
    DateFormat::new(Some(format), TimeZone::UTC)?;
    for layout in format.split("||").filter(|_| column.kind.is_json() && format != TIME_OF_DAY) {
        let printed =
            DateFormat::new(Some(layout), TimeZone::UTC)?.print(SAMPLE_SECONDS * 1_000_000);
        let rounded =
            [1, 60, 3600, 86_400].map(|unit| Some(SAMPLE_SECONDS / unit * unit * 1_000_000));
        if !rounded.contains(&read_date(&printed)) {
            refuse!(
                "[format] of [{name}] does not support [{layout}]: a date inside JSON must be in \
                 ISO 8601, with a T or a space, or in milliseconds"
            );
        }
    }
    Ok(Some(format.into()))
}
