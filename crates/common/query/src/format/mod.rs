//! The `format` option: how dates and numbers are written as strings, and read back.

mod number;

pub(crate) use number::{NumberFormat, java_number};
pub(crate) use snapdex_schema::date::{DateFormat, Rounding, time_zone};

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
            FormatKind::Date(format) => micros_of(number).map(|micros| format.print(micros)),
            FormatKind::Number(format) => format.print(number),
        };
        printed.unwrap_or_else(|| number.to_owned())
    }

    /// Like [`print`](Self::print), for a *position*: a sort value or a part of an `after_key`, which
    /// the request for the next page sends back. It always reads back as the same value, or pages
    /// would repeat or skip rows. It is `None` if that needs the number itself.
    pub fn print_position(&self, number: &str) -> Option<String> {
        match &self.0 {
            FormatKind::Boolean => Some(self.print(number)),
            FormatKind::Date(format) => micros_of(number).map(|it| format.print_position(it)),
            FormatKind::Number(format) => format.print_exactly(number),
        }
    }
}

fn micros_of(millis: &str) -> Option<i64> {
    FlooredDecimal::read(millis, 3)?.floor.try_into().ok()
}
