//! Parses dates, with date math.
//!
//! A date that omits its time of day, or is rounded to a unit, stands for a period of time. The
//! caller says which end of the period is meant.

use jiff::civil::DateTime;
use jiff::tz::{Offset, TimeZone, TimeZoneDatabase};
use jiff::{Span, Timestamp};

use super::calendar::{CYCLE_MICROS, MAX_MICROS, bring_near, end_of_gap};
use super::layout::{DateFormat, DateLayout, MONTHS, PatternToken, WEEKDAYS};
use super::{CalendarUnit, DateBucketing, DateInterval, iso_8601};
use crate::decimal::FlooredDecimal;
use crate::{ErrorKind, Result, read_infinite_date};

const MAX_DATE_BYTES: usize = 256;

/// Which end of a period of time is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// Its first microsecond.
    Down,
    /// Its last.
    Up,
}

/// The zone with this IANA name, or with an offset such as `+01:00`. Its rules are the
/// program's own, since nodes must agree and their hosts may not.
pub fn time_zone(name: &str) -> Result<TimeZone> {
    let offset = ["UTC", "GMT", "UT"].iter().find_map(|prefix| name.strip_prefix(prefix));
    let mut input = DateScanner(offset.unwrap_or(name));
    match input.offset() {
        Some(offset) if input.0.is_empty() => Ok(TimeZone::fixed(offset)),
        _ => match TimeZoneDatabase::bundled().get(name) {
            Ok(zone) if !zone.is_unknown() => Ok(zone),
            _ => Err(ErrorKind::Invalid.because(format!(
                "[time_zone] [{name}] is unknown; use a name or an offset like +01:00"
            ))),
        },
    }
}

impl DateFormat {
    /// The microseconds that `text` stands for, if it is a date.
    pub fn read(&self, text: &str, rounding: Rounding, now_micros: i64) -> Option<FlooredDecimal> {
        if text.len() > MAX_DATE_BYTES {
            return None;
        }
        let (anchor, math) = match (text.strip_prefix("now"), text.split_once("||")) {
            (Some(math), _) => (now_micros, math),
            (None, Some((date, math))) => {
                (self.read_plain(date, Rounding::Down)?.floor.try_into().ok()?, math)
            }
            (None, None) => return self.read_plain(text, rounding),
        };
        self.apply_date_math(anchor, DateScanner(math), rounding).map(FlooredDecimal::exactly)
    }

    /// The microseconds of a row's date, which has no date math.
    pub(crate) fn read_instant(&self, text: &str) -> Option<i128> {
        self.read_plain(text, Rounding::Down).map(|micros| micros.floor)
    }

    /// The microseconds that a JSON number stands for. They are given by the first layout that can
    /// read it, or else it is milliseconds. It is never a year of ISO 8601.
    pub fn read_number(&self, text: &str, rounding: Rounding) -> Option<FlooredDecimal> {
        let mut layouts = self.layouts.iter().filter(|it| !matches!(it, DateLayout::Iso));
        let by_layout = layouts.find_map(|layout| layout.read(text, &self.zone, rounding));
        by_layout.or_else(|| FlooredDecimal::read(text, 3))
    }

    /// The instant that a sort value or a part of an `after_key` names, if [`Self::print_position`]
    /// could have printed it.
    pub fn read_position(&self, text: &str) -> Option<i64> {
        let in_format = || self.read_plain(text, Rounding::Down).filter(|micros| micros.exact);
        read_iso_8601(text).or_else(|| in_format()?.floor.try_into().ok())
    }

    /// An instant in this format if that reads back as the same instant, and otherwise as `_source`
    /// shows it.
    pub fn print_position(&self, micros: i64) -> String {
        let printed = self.print(micros);
        if self.read_position(&printed) == Some(micros) { printed } else { iso_8601(micros) }
    }

    fn read_plain(&self, text: &str, rounding: Rounding) -> Option<FlooredDecimal> {
        let finite = self.layouts.iter().find_map(|layout| layout.read(text, &self.zone, rounding));
        finite.or_else(|| read_infinite_date(text).map(FlooredDecimal::exactly))
    }

    /// Applies steps such as `-1M+2d/w`.
    fn apply_date_math(
        &self,
        mut micros: i64,
        mut math: DateScanner,
        rounding: Rounding,
    ) -> Option<i64> {
        while let Some(operator) = math.next() {
            let amount = if operator == '/' { 1 } else { math.number(1, 9).unwrap_or(1) };
            let (span, interval) = math_unit(math.next()?, amount)?;
            let steps = DateBucketing { interval, zone: self.zone.clone(), offset_micros: 0 };
            micros = match (operator, rounding) {
                _ if !(-MAX_MICROS..=MAX_MICROS).contains(&micros) => return None,
                ('+', _) => self.add(micros, span)?,
                ('-', _) => self.add(micros, -span)?,
                ('/', Rounding::Down) => steps.floor(micros),
                ('/', Rounding::Up) => steps.last_instant(micros),
                _ => return None,
            };
        }
        Some(micros)
    }

    fn add(&self, micros: i64, span: Span) -> Option<i64> {
        let near = Timestamp::from_microsecond(micros).unwrap_or_else(|_| bring_near(micros).0);
        let sum = near.to_zoned_datetime(self.zone.clone()).checked_add(span).ok()?;
        Some(micros + (sum.timestamp().as_microsecond() - near.as_microsecond()))
    }
}

impl DateLayout {
    fn read(&self, text: &str, zone: &TimeZone, rounding: Rounding) -> Option<FlooredDecimal> {
        let mut input = DateScanner(text);
        let parts = match self {
            DateLayout::Epoch { digits } => return read_epoch(text, *digits, rounding),
            DateLayout::Iso => input.iso()?,
            DateLayout::Pattern(tokens) => input.pattern(tokens)?,
        };
        input.0.is_empty().then(|| parts.micros(zone, rounding))?
    }
}

/// Reads a number of units of `10^digits` microseconds. As in ISO 8601, a second without a fraction
/// stands for all of that second, and anything finer for one instant.
fn read_epoch(text: &str, digits: u8, rounding: Rounding) -> Option<FlooredDecimal> {
    let mut micros = FlooredDecimal::read(text, digits)?;
    let is_whole_second = digits == 6 && text.parse::<i64>().is_ok();
    if is_whole_second && rounding == Rounding::Up {
        micros.floor += 999_999;
    }
    Some(micros)
}

/// The instant for which [`iso_8601`] prints exactly this text, in a year of any length.
fn read_iso_8601(text: &str) -> Option<i64> {
    let (year, rest) = text.split_at(1 + text.get(1..)?.find('-')?);
    let year: i32 = year.parse().ok()?;
    let near: Timestamp = format!("{}{rest}", 2000 + year.rem_euclid(400)).parse().ok()?;
    let cycles = i128::from(year.div_euclid(400)) - 2000 / 400;
    let micros = i128::from(near.as_microsecond()) + cycles * i128::from(CYCLE_MICROS);
    micros.try_into().ok().filter(|&micros| iso_8601(micros) == text)
}

fn math_unit(letter: char, amount: i32) -> Option<(Span, DateInterval)> {
    use DateInterval::{Calendar, Clock};
    let span = Span::new();
    let (span, interval) = match letter {
        'y' => (span.try_years(amount), Calendar(CalendarUnit::Year)),
        'M' => (span.try_months(amount), Calendar(CalendarUnit::Month)),
        'w' => (span.try_weeks(amount), Calendar(CalendarUnit::Week)),
        'd' => (span.try_days(amount), Calendar(CalendarUnit::Day)),
        'h' | 'H' => (span.try_hours(amount), Clock(3_600_000_000)),
        'm' => (span.try_minutes(amount), Clock(60_000_000)),
        's' => (span.try_seconds(amount), Clock(1_000_000)),
        _ => return None,
    };
    Some((span.ok()?, interval))
}

/// The components that a date string gave.
#[derive(Default)]
struct DateParts {
    year: Option<i32>,
    month: Option<i32>,
    day: Option<i32>,
    hour: Option<i32>,
    afternoon: Option<bool>,
    minute: Option<i32>,
    second: Option<i32>,
    nanos: Option<i32>,
    offset: Option<Offset>,
}

impl DateParts {
    fn micros(self, zone: &TimeZone, rounding: Rounding) -> Option<FlooredDecimal> {
        let or_end = |part: Option<i32>, last| match rounding {
            Rounding::Down => part.unwrap_or(0),
            Rounding::Up => part.unwrap_or(last),
        };
        let hour = match (self.hour, self.afternoon) {
            (Some(hour), Some(afternoon)) => Some(hour % 12 + 12 * i32::from(afternoon)),
            (hour, _) => hour,
        };
        let nanos = or_end(self.nanos, 999_999_000);
        let clock = DateTime::new(
            self.year.unwrap_or(1970).try_into().ok()?,
            self.month.unwrap_or(1).try_into().ok()?,
            self.day.unwrap_or(1).try_into().ok()?,
            or_end(hour, 23).try_into().ok()?,
            or_end(self.minute, 59).try_into().ok()?,
            or_end(self.second, 59).try_into().ok()?,
            0,
        )
        .ok()?;
        // If the clock skipped the start or the end of a day, the day is cut off at the jump.
        let is_local_day = self.hour.is_none() && self.offset.is_none();
        if is_local_day && let Some(jump) = end_of_gap(zone, clock) {
            let is_up = rounding == Rounding::Up;
            return Some(FlooredDecimal::exactly(jump.as_microsecond() - i64::from(is_up)));
        }
        // By way of the offset, since the last day of 9999 has a clock time but no `Timestamp`.
        let offset = self.offset.unwrap_or_else(|| {
            use jiff::tz::AmbiguousOffset::{Fold, Gap, Unambiguous};
            match zone.to_ambiguous_timestamp(clock).offset() {
                Fold { after, .. } if self.hour.is_none() && rounding == Rounding::Up => after,
                Unambiguous { offset }
                | Gap { before: offset, .. }
                | Fold { before: offset, .. } => offset,
            }
        });
        let local = clock.duration_since(jiff::civil::date(1970, 1, 1).at(0, 0, 0, 0));
        let seconds = i128::from(local.as_secs()) - i128::from(offset.seconds());
        Some(FlooredDecimal {
            floor: seconds * 1_000_000 + i128::from(nanos / 1000),
            exact: nanos % 1000 == 0,
        })
    }
}

/// A cursor over the rest of a date string.
struct DateScanner<'a>(&'a str);

impl DateScanner<'_> {
    fn iso(&mut self) -> Option<DateParts> {
        let mut parts = DateParts { year: Some(self.number(4, 4)?), ..DateParts::default() };
        let DateParts { month, day, hour, minute, second, .. } = &mut parts;
        for (separator, part) in
            [("-", month), ("-", day), ("T", hour), (":", minute), (":", second)]
        {
            if !self.skip(separator) {
                break;
            }
            *part = Some(self.number(2, 2)?);
        }
        if parts.second.is_some() && (self.skip(".") || self.skip(",")) {
            parts.nanos = Some(self.nanos()?);
        }
        if parts.hour.is_some() && !self.0.is_empty() {
            parts.offset = Some(self.offset()?);
        }
        Some(parts)
    }

    fn pattern(&mut self, tokens: &[PatternToken]) -> Option<DateParts> {
        use PatternToken::{Letter, Literal};
        let mut parts = DateParts::default();
        for &token in tokens {
            match token {
                Literal(c) => (self.next()? == c).then_some(())?,
                Letter('y' | 'u', 2) => parts.year = Some(2000 + self.number(2, 2)?),
                Letter('y' | 'u', width) => parts.year = Some(self.number(width, 4)?),
                Letter('M', width @ 3..) => parts.month = Some(1 + self.name(&MONTHS, width)?),
                Letter('M', width) => parts.month = Some(self.number(width, 2)?),
                Letter('d', width) => parts.day = Some(self.number(width, 2)?),
                Letter('E', width) => drop(self.name(&WEEKDAYS, width)?),
                Letter('H' | 'h', width) => parts.hour = Some(self.number(width, 2)?),
                Letter('a', _) => parts.afternoon = Some(self.name(&["AM", "PM"], 4)? == 1),
                Letter('m', width) => parts.minute = Some(self.number(width, 2)?),
                Letter('s', width) => parts.second = Some(self.number(width, 2)?),
                Letter('S', _) => parts.nanos = Some(self.nanos()?),
                Letter('X' | 'x' | 'Z', _) => parts.offset = Some(self.offset()?),
                Letter(..) => return None,
            }
        }
        Some(parts)
    }

    fn offset(&mut self) -> Option<Offset> {
        let sign = match self.next()? {
            'Z' => return Some(Offset::UTC),
            '+' => 1,
            '-' => -1,
            _ => return None,
        };
        let mut seconds = self.number(1, 2)? * 3600;
        for unit in [60, 1] {
            let part = if self.skip(":") { Some(self.number(2, 2)?) } else { self.number(2, 2) };
            seconds += unit * Some(part.unwrap_or(0)).filter(|&part| part < 60)?;
        }
        (seconds <= 18 * 3600).then(|| Offset::from_seconds(sign * seconds).ok())?
    }

    /// The place in `names` of the next word: all of it at width 4, and otherwise three letters.
    fn name(&mut self, names: &[&str], width: usize) -> Option<i32> {
        let mut names = (0..).zip(names);
        Some(names.find(|(_, name)| self.skip(if width == 4 { name } else { &name[..3] }))?.0)
    }

    fn nanos(&mut self) -> Option<i32> {
        let before = self.0.len();
        let fraction = self.number(1, 9)?;
        Some(fraction * 10_i32.pow(9 - (before - self.0.len()) as u32))
    }

    fn number(&mut self, min_digits: usize, max_digits: usize) -> Option<i32> {
        let length = self.0.bytes().take(max_digits).take_while(u8::is_ascii_digit).count();
        let (digits, rest) = (length >= min_digits).then(|| self.0.split_at(length))?;
        self.0 = rest;
        digits.parse().ok()
    }

    fn skip(&mut self, prefix: &str) -> bool {
        self.0.strip_prefix(prefix).map(|rest| self.0 = rest).is_some()
    }

    fn next(&mut self) -> Option<char> {
        let next = self.0.chars().next()?;
        self.0 = &self.0[next.len_utf8()..];
        Some(next)
    }
}
