//! The `format` option: how dates and numbers are written as strings, and read back.

mod layout;
mod number;
mod print;
mod read;

use jiff::tz::TimeZone;
pub(crate) use layout::DateFormat;
pub(crate) use number::{NumberFormat, java_double};
pub(crate) use read::{Rounding, time_zone};

use crate::decimal::FlooredDecimal;

/// How a number of the response is also written as a string: a date, `true`, or `1,250.00`.
#[derive(Clone, Debug)]
pub struct Format(pub(crate) FormatKind);

#[derive(Clone, Debug)]
pub(crate) enum FormatKind {
    Boolean,
    Date(DateFormat),
    Number(NumberFormat),
}

impl Format {
    /// The string for a number, given as the response prints it: so a date is in milliseconds, and
    /// a boolean is 0 or 1. Anything else, such as `NaN`, comes back as it is.
    pub fn print(&self, number: &str) -> String {
        let printed = match &self.0 {
            FormatKind::Boolean => {
                FlooredDecimal::read(number, 0).map(|units| (units.ceiling() != 0).to_string())
            }
            FormatKind::Date(format) => FlooredDecimal::read(number, 3)
                .and_then(|micros| i64::try_from(micros.floor).ok())
                .map(|micros| format.print(micros)),
            FormatKind::Number(format) => format.print(number),
        };
        printed.unwrap_or_else(|| number.to_owned())
    }
}

/// An instant as `_source` shows it: `2027-01-04T10:30:00.000Z`, with six decimals if need be.
pub fn iso_8601(micros: i64) -> String {
    print::usual_iso(micros).unwrap_or_else(|| print::iso(micros, &TimeZone::UTC))
}
