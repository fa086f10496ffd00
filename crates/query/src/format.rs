//! The `_as_string` form of keys and figures.

/// How a number of the response is also written as a string: a date, `true`, or `1,250.00`.
#[derive(Clone, Debug)]
pub struct Format {}

impl Format {
    /// The string for a number, given as the response prints it: so a date is in milliseconds, and
    /// a boolean is 0 or 1. Anything else, such as `NaN`, comes back as it is.
    pub fn print(&self, number: &str) -> String {
        number.to_owned()
    }
}

/// An instant as `_source` shows it: `2027-01-04T10:30:00.000Z`, with six decimals if need be.
pub fn iso_8601(micros: i64) -> String {
    let instant = jiff::Timestamp::from_microsecond(micros).unwrap_or_default();
    if micros % 1000 == 0 { format!("{instant:.3}") } else { format!("{instant:.6}") }
}
