//! Date formats as OpenSearch names them, and Java's pattern letters.

use jiff::tz::TimeZone;

use crate::{ErrorKind, Result};

const MAX_FORMAT_BYTES: usize = 256;

pub(super) const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];

pub(super) const WEEKDAYS: [&str; 7] =
    ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];

/// The ways in which a date may be written, in one time zone.
#[derive(Clone, Debug)]
pub struct DateFormat {
    /// At least one. The first prints, and all are tried in reading.
    pub(super) layouts: Vec<DateLayout>,
    /// The zone of a date that gives no offset.
    pub zone: TimeZone,
}

#[derive(Clone, Debug)]
pub(super) enum DateLayout {
    /// ISO 8601, in which all after the year may be left out.
    Iso,
    /// A number since 1970, of units of `10^digits` microseconds.
    Epoch {
        digits: u8,
    },
    Pattern(Vec<PatternToken>),
}

#[derive(Clone, Copy, Debug)]
pub(super) enum PatternToken {
    Literal(char),
    /// A pattern letter, and how often it is repeated.
    Letter(char, usize),
}

impl DateFormat {
    /// The format that `names` spells out; by default ISO 8601, or else milliseconds.
    pub fn new(names: Option<&str>, zone: TimeZone) -> Result<DateFormat> {
        let layouts = match names {
            None => vec![DateLayout::Iso, DateLayout::Epoch { digits: 3 }],
            Some(names) if names.len() > MAX_FORMAT_BYTES => {
                let reason =
                    format!("[format] is longer than the limit of {MAX_FORMAT_BYTES} bytes");
                return Err(ErrorKind::Invalid.because(reason));
            }
            Some(names) => names.split("||").map(DateLayout::new).collect::<Result<_>>()?,
        };
        Ok(DateFormat { layouts, zone })
    }
}

impl DateLayout {
    fn new(name: &str) -> Result<DateLayout> {
        let pattern = match name.strip_prefix("strict_").unwrap_or(name) {
            "date_optional_time" | "date_optional_time_nanos" | "iso8601" => {
                return Ok(DateLayout::Iso);
            }
            "epoch_millis" => return Ok(DateLayout::Epoch { digits: 3 }),
            "epoch_second" => return Ok(DateLayout::Epoch { digits: 6 }),
            "basic_date" => "yyyyMMdd",
            "basic_date_time" => "yyyyMMdd'T'HHmmss.SSSXXX",
            "basic_date_time_no_millis" => "yyyyMMdd'T'HHmmssXXX",
            "hour" => "HH",
            "hour_minute" => "HH:mm",
            "hour_minute_second" => "HH:mm:ss",
            "ordinal_date" => "yyyy-DDD",
            "weekyear" => "YYYY",
            "weekyear_week" => "YYYY-'W'ww",
            "year" => "yyyy",
            "year_month" => "yyyy-MM",
            "date" | "year_month_day" => "yyyy-MM-dd",
            "date_hour" => "yyyy-MM-dd'T'HH",
            "date_hour_minute" => "yyyy-MM-dd'T'HH:mm",
            "date_hour_minute_second" => "yyyy-MM-dd'T'HH:mm:ss",
            "date_hour_minute_second_millis" | "date_hour_minute_second_fraction" => {
                "yyyy-MM-dd'T'HH:mm:ss.SSS"
            }
            "date_time" => "yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
            "date_time_no_millis" => "yyyy-MM-dd'T'HH:mm:ssXXX",
            _ => name,
        };
        match tokens(pattern) {
            Some(tokens) if !tokens.is_empty() => Ok(DateLayout::Pattern(tokens)),
            _ => {
                Err(ErrorKind::Invalid
                    .because(format!("the date [format] [{name}] is not supported")))
            }
        }
    }
}

fn tokens(pattern: &str) -> Option<Vec<PatternToken>> {
    let mut tokens = Vec::new();
    let mut chars = pattern.chars().peekable();
    let mut quoted = false;
    while let Some(c) = chars.next() {
        match c {
            '\'' if chars.next_if_eq(&'\'').is_some() => tokens.push(PatternToken::Literal(c)),
            '\'' => quoted = !quoted,
            _ if quoted || !(c.is_ascii_alphabetic() || "[]{}#".contains(c)) => {
                tokens.push(PatternToken::Literal(c));
            }
            _ => {
                let width = 1 + std::iter::from_fn(|| chars.next_if_eq(&c)).count();
                tokens.push((width <= widest(c)).then_some(PatternToken::Letter(c, width))?);
            }
        }
    }
    (!quoted).then_some(tokens)
}

/// How often a letter may be repeated: never, if it is not supported.
fn widest(letter: char) -> usize {
    match letter {
        'S' => 9,
        'y' | 'u' | 'Y' | 'M' | 'E' => 4,
        'D' | 'Q' | 'X' | 'x' | 'Z' => 3,
        'd' | 'w' | 'H' | 'h' | 'm' | 's' => 2,
        'a' => 1,
        _ => 0,
    }
}
