//! Writing dates.

use std::fmt::{self, Write};
use std::ops::Range;

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::{Offset, TimeZone};

use super::calendar::bring_near;
use super::layout::{DateFormat, DateLayout, MONTHS, PatternToken, WEEKDAYS};
use crate::decimal::print_trimmed;
use crate::print_infinite_date;

impl DateFormat {
    /// An instant in the first of its layouts.
    pub fn print(&self, micros: i64) -> String {
        if let Some(name) = print_infinite_date(micros) {
            return name.into();
        }
        match &self.layouts[0] {
            DateLayout::Iso => iso(micros, &self.zone),
            DateLayout::Epoch { digits } => print_trimmed(micros.into(), u32::from(*digits)),
            DateLayout::Pattern(tokens) => LocalDateTime::new(micros, &self.zone).print(tokens),
        }
    }
}

/// An instant as `_source` shows it: `2027-01-04T10:30:00.000Z`, with six decimals if need be.
pub fn iso_8601(micros: i64) -> String {
    let unusual = || print_infinite_date(micros).map(String::from);
    usual_iso(micros).or_else(unusual).unwrap_or_else(|| iso(micros, &TimeZone::UTC))
}

fn iso(micros: i64, zone: &TimeZone) -> String {
    use PatternToken::{Letter, Literal};
    LocalDateTime::new(micros, zone).print(&[
        Letter('y', 4),
        Literal('-'),
        Letter('M', 2),
        Literal('-'),
        Letter('d', 2),
        Literal('T'),
        Letter('H', 2),
        Literal(':'),
        Letter('m', 2),
        Literal(':'),
        Letter('s', 2),
        Literal('.'),
        Letter('S', if micros % 1000 == 0 { 3 } else { 6 }),
        Letter('X', 3),
    ])
}

/// Like [`iso`] in UTC, for a year of four digits. Every date in a hit's source is printed like
/// this.
fn usual_iso(micros: i64) -> Option<String> {
    let clock = Offset::UTC.to_datetime(Timestamp::from_microsecond(micros).ok()?);
    let mut text = *b"0000-00-00T00:00:00.000000Z";
    let mut put = |places: Range<usize>, mut number: u32| {
        for digit in text[places].iter_mut().rev() {
            (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
        }
    };
    put(0..4, clock.year().try_into().ok()?);
    let parts = [clock.month(), clock.day(), clock.hour(), clock.minute(), clock.second()];
    for (at, part) in (5..).step_by(3).zip(parts) {
        put(at..at + 2, part as u32);
    }
    put(20..26, micros.rem_euclid(1_000_000) as u32);
    let end = if micros % 1000 == 0 { 23 } else { 26 };
    text[end] = b'Z';
    String::from_utf8(text[..=end].into()).ok()
}

/// An instant on a local clock.
struct LocalDateTime {
    clock: DateTime,
    /// To be added to the clock's year.
    more_years: i64,
    offset_seconds: i32,
}

impl LocalDateTime {
    fn new(micros: i64, zone: &TimeZone) -> LocalDateTime {
        let (instant, more_years) = bring_near(micros);
        let offset = zone.to_offset(instant);
        LocalDateTime {
            clock: offset.to_datetime(instant),
            more_years,
            offset_seconds: offset.seconds(),
        }
    }

    fn print(&self, tokens: &[PatternToken]) -> String {
        let mut out = String::with_capacity(32);
        for &token in tokens {
            match token {
                PatternToken::Literal(c) => out.push(c),
                PatternToken::Letter(letter, width) => {
                    self.write(&mut out, letter, width).expect("a string takes any text");
                }
            }
        }
        out
    }

    fn write(&self, out: &mut String, letter: char, width: usize) -> fmt::Result {
        let clock = self.clock;
        let name = |name: &'static str| if width == 4 { name } else { &name[..3] };
        let quarter = (clock.month() + 2) / 3;
        let number: i32 = match letter {
            'y' | 'u' => return self.write_year(out, clock.year(), width),
            'Y' => return self.write_year(out, clock.iso_week_date().year(), width),
            'M' if width > 2 => return out.write_str(name(MONTHS[clock.month() as usize - 1])),
            'E' => {
                let day = clock.weekday().to_monday_zero_offset();
                return out.write_str(name(WEEKDAYS[day as usize]));
            }
            'Q' if width > 2 => return write!(out, "Q{quarter}"),
            'a' => return out.write_str(if clock.hour() < 12 { "AM" } else { "PM" }),
            'Q' => quarter.into(),
            'M' => clock.month().into(),
            'w' => clock.iso_week_date().week().into(),
            'D' => clock.day_of_year().into(),
            'd' => clock.day().into(),
            'H' => clock.hour().into(),
            'h' => ((clock.hour() + 11) % 12 + 1).into(),
            'm' => clock.minute().into(),
            's' => clock.second().into(),
            'S' => clock.subsec_nanosecond() / 10_i32.pow(9 - width as u32),
            _ => return self.write_offset(out, letter, width),
        };
        write_padded(out, number.unsigned_abs(), width)
    }

    fn write_year(&self, out: &mut String, year: i16, width: usize) -> fmt::Result {
        match i64::from(year) + self.more_years {
            year if width == 2 => write!(out, "{:02}", year.rem_euclid(100)),
            year @ 0..=9999 => write_padded(out, year as u32, width),
            year => write!(out, "{year:+05}"),
        }
    }

    fn write_offset(&self, out: &mut String, letter: char, width: usize) -> fmt::Result {
        let sign = if self.offset_seconds < 0 { '-' } else { '+' };
        let size = self.offset_seconds.abs();
        let hours = size / 3600;
        let minutes = size / 60 % 60;
        let seconds = size % 60;
        match (letter, width) {
            ('X', _) if size == 0 => out.write_char('Z'),
            ('X' | 'x', 1) if minutes == 0 => write!(out, "{sign}{hours:02}"),
            ('X' | 'x', 3) if seconds == 0 => write!(out, "{sign}{hours:02}:{minutes:02}"),
            ('X' | 'x', 3) => write!(out, "{sign}{hours:02}:{minutes:02}:{seconds:02}"),
            _ => write!(out, "{sign}{hours:02}{minutes:02}"),
        }
    }
}

/// As `{number:0width$}`, which is slow enough to show in the cost of a page of hits.
fn write_padded(out: &mut String, number: u32, width: usize) -> fmt::Result {
    let mut digits = itoa::Buffer::new();
    let digits = digits.format(number);
    out.extend(std::iter::repeat_n('0', width.saturating_sub(digits.len())));
    out.write_str(digits)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_usual_form_is_the_general_one(micros: i64, shift in 0..24, unit in 0..3_u32) {
            let micros = (micros >> shift) / 1000_i64.pow(unit) * 1000_i64.pow(unit);
            let general = iso(micros, &TimeZone::UTC);
            prop_assert_eq!(usual_iso(micros).unwrap_or(general.clone()), general);
            prop_assert!(shift < 8 || usual_iso(micros).is_some());
        }
    }
}
