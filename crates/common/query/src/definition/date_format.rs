//! The `format` of a `date` field, in which JSON is read, and requests unless they give their own.

use jiff::tz::TimeZone;
use snapdex_schema::{Column, FieldType, JsonDateReader, Result};

use crate::format::DateFormat;
use crate::options::{JsonOptions, text};

/// 2027-03-04T15:06:07Z.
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
    for layout in format.split("||").filter(|_| column.kind.is_json()) {
        let printed =
            DateFormat::new(Some(layout), TimeZone::UTC)?.print(SAMPLE_SECONDS * 1_000_000);
        if JsonDateReader::new(Some(layout))?.read(&printed).is_none() {
            refuse!(
                "[format] of [{name}] does not support [{layout}]: a date inside JSON cannot be read \
                 by its week, its quarter or its day of the year"
            );
        }
    }
    Ok(Some(format.into()))
}
