//! `interval`: months, days and microseconds, kept apart because the length of a month or a day
//! depends on the time that it is added to.

use std::fmt;

use jiff::Span;
use jiff::tz::TimeZone;

use super::time::{self, DAY, HOUR, MINUTE, SECOND};
use crate::error::{self, Error, Result, SqlState};

const DAYS_IN_MONTH: f64 = 30.0;
const SECONDS_IN_DAY: f64 = 86_400.0;

/// The units that a time such as `1:02` stands for.
const CLOCK_UNITS: [Interval; 5] =
    [of_micros(HOUR), of_micros(MINUTE), of_micros(SECOND), of_micros(1000), of_micros(1)];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    /// Parses quantities with units, and an optional time: `1 day -2 hours`, `3 mons 04:05:06 ago`.
    pub fn parse(text: &str) -> Result<Interval> {
        let malformed = || {
            SqlState::INVALID_DATETIME_FORMAT
                .because(format!("invalid input syntax for type interval: \"{text}\""))
        };
        let lower = text.to_ascii_lowercase();
        let mut words = lower.split_ascii_whitespace().peekable();
        words.peek().ok_or_else(malformed)?;
        let mut sum = Interval::default();
        let mut used_units = Vec::new();
        let mut has_clock = false;
        let mut has_fraction = false;
        while let Some(word) = words.next() {
            let (part, units): (_, &[Interval]) = match word {
                "ago" if words.peek().is_none() && !used_units.is_empty() => {
                    sum = sum.negated()?;
                    break;
                }
                _ if word.contains(':') => {
                    has_clock = true;
                    (Self::clock(word).ok_or_else(malformed)?, &CLOCK_UNITS)
                }
                _ => {
                    let (count, unit) =
                        word.split_at(word.find(char::is_alphabetic).unwrap_or(word.len()));
                    if count.ends_with('.') && !unit.is_empty() {
                        return Err(malformed());
                    }
                    let unit = if unit.is_empty() { words.next().unwrap_or("s") } else { unit };
                    let unit = Self::unit(unit).ok_or_else(malformed)?;
                    let (whole, fraction) = split_count(count).ok_or_else(malformed)?;
                    has_fraction |= fraction != 0.0;
                    let part = Self::quantity(whole, fraction, unit)?;
                    // A fraction of a second stands for the smaller units too.
                    let is_split_second = unit.micros == SECOND && fraction != 0.0;
                    (part, if is_split_second { &CLOCK_UNITS[2..] } else { &[unit] })
                }
            };
            if units.iter().any(|unit| used_units.contains(unit)) {
                return Err(malformed());
            }
            used_units.extend_from_slice(units);
            sum = sum.plus(part)?;
        }
        error::refuse([(
            has_clock && has_fraction,
            "an interval with both a fraction and a time",
        )])?;
        Ok(sum)
    }

    /// Parses `1:02` or `1:02:03.5`. With a fraction, two parts are minutes and seconds.
    fn clock(text: &str) -> Option<Interval> {
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        let [hours, minutes, seconds] = match unsigned.splitn(3, ':').collect::<Vec<_>>()[..] {
            [minutes, seconds] if seconds.contains('.') => ["0", minutes, seconds],
            [hours, minutes] => [hours, minutes, "0"],
            [hours, minutes, seconds] => [hours, minutes, seconds],
            _ => return None,
        };
        let minutes = time::unsigned::<u8>(minutes).filter(|minutes| *minutes < 60)?;
        let (seconds, fraction) = split_count(seconds)
            .filter(|(whole, _)| *whole <= 60.0 && !seconds.starts_with(['+', '-']))?;
        let rest = i64::from(minutes) * MINUTE
            + seconds as i64 * SECOND
            + (fraction * 1e6).round_ties_even() as i64;
        let micros =
            i64::from(time::unsigned::<u32>(hours)?).checked_mul(HOUR)?.checked_add(rest)?;
        let sign = if text.starts_with('-') { -1 } else { 1 };
        Some(Interval { micros: sign * micros, ..Interval::default() })
    }

    /// A number of a unit. A fraction of a year is rounded to whole months. Any other is passed down
    /// to days and microseconds, and half a microsecond is dropped.
    fn quantity(whole: f64, fraction: f64, unit: Interval) -> Result<Interval> {
        let is_exact = (whole * unit.micros as f64).abs() < 2_f64.powi(53);
        error::refuse([(!is_exact, "a quantity of over 285 years in hours or smaller units")])?;
        let mut rest = Interval::default();
        if unit.months == 12 {
            rest.months = (fraction * 12.0).round_ties_even() as i32;
        } else {
            let days = fraction * (f64::from(unit.months) * DAYS_IN_MONTH + f64::from(unit.days));
            let micros = days.fract() * DAY as f64 + fraction * unit.micros as f64;
            rest.days = days as i32;
            rest.micros = (micros.abs() - 0.5).ceil().copysign(micros) as i64;
        }
        unit.times(whole)?.plus(rest)
    }

    fn unit(name: &str) -> Option<Interval> {
        let (months, days, micros) = match name {
            "year" | "years" | "y" => (12, 0, 0),
            "month" | "months" | "mon" | "mons" => (1, 0, 0),
            "week" | "weeks" | "w" => (0, 7, 0),
            "day" | "days" | "d" => (0, 1, 0),
            "hour" | "hours" | "h" => (0, 0, HOUR),
            "minute" | "minutes" | "min" | "mins" | "m" => (0, 0, MINUTE),
            "second" | "seconds" | "sec" | "secs" | "s" => (0, 0, SECOND),
            "millisecond" | "milliseconds" | "ms" => (0, 0, 1000),
            "microsecond" | "microseconds" | "us" => (0, 0, 1),
            _ => return None,
        };
        Some(Interval { months, days, micros })
    }

    pub fn between(earlier: i64, later: i64) -> Interval {
        let micros = later - earlier;
        Interval { months: 0, days: (micros / DAY) as i32, micros: micros % DAY }
    }

    /// The length that is used to compare intervals. A month counts as 30 days.
    pub fn nominal_micros(self) -> i128 {
        let days = i128::from(self.months) * DAYS_IN_MONTH as i128 + i128::from(self.days);
        days * i128::from(DAY) + i128::from(self.micros)
    }

    pub fn plus(self, other: Interval) -> Result<Interval> {
        Ok(Interval {
            months: self.months.checked_add(other.months).ok_or_else(overflow)?,
            days: self.days.checked_add(other.days).ok_or_else(overflow)?,
            micros: self.micros.checked_add(other.micros).ok_or_else(overflow)?,
        })
    }

    pub fn negated(self) -> Result<Interval> {
        Ok(Interval {
            months: self.months.checked_neg().ok_or_else(overflow)?,
            days: self.days.checked_neg().ok_or_else(overflow)?,
            micros: self.micros.checked_neg().ok_or_else(overflow)?,
        })
    }

    /// A fraction of a month becomes days, and a fraction of a day seconds. As in PostgreSQL, both
    /// are rounded to six decimals.
    pub fn times(self, factor: f64) -> Result<Interval> {
        let months = f64::from(self.months) * factor;
        let days = f64::from(self.days) * factor;
        let rounded = |number: f64| (number * 1e6).round_ties_even() / 1e6;
        let more_days = rounded(months.fract() * DAYS_IN_MONTH);
        let seconds = rounded((days.fract() + more_days - more_days.trunc()) * SECONDS_IN_DAY);
        let days = days.trunc() + more_days.trunc() + (seconds / SECONDS_IN_DAY).trunc();
        let more_micros = seconds % SECONDS_IN_DAY * 1e6;
        let micros = (self.micros as f64 * factor + more_micros).round_ties_even();
        let fits = months.abs().max(days.abs()) < i32::MAX.into() && micros.abs() < i64::MAX as f64;
        fits.then_some(Interval { months: months as i32, days: days as i32, micros: micros as i64 })
            .ok_or_else(overflow)
    }

    /// Adds the interval to `instant`. Months and days are added to the local time in `zone`, and
    /// microseconds are added as elapsed time.
    pub fn after(self, mut instant: i64, zone: &TimeZone) -> Result<i64> {
        if (self.months, self.days) != (0, 0) {
            let start = time::to_civil(time::to_checked_local(instant, zone)?);
            let month = Span::new().try_months(self.months).and_then(|by| start.checked_add(by));
            let days = i64::from(self.days).checked_mul(DAY);
            let local = month.ok().and_then(|month| time::from_civil(month).checked_add(days?));
            instant = time::to_instant(time::checked(local)?, zone)?;
        }
        time::checked(instant.checked_add(self.micros))
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts = [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")];
        let mut space = "";
        let mut plus = "";
        for (count, unit) in counts.into_iter().filter(|(count, _)| *count != 0) {
            let sign = if count > 0 { plus } else { "" };
            write!(f, "{space}{sign}{count} {unit}{}", if count == 1 { "" } else { "s" })?;
            space = " ";
            plus = if count < 0 { "+" } else { "" };
        }
        if self.micros == 0 && !space.is_empty() {
            return Ok(());
        }
        write!(f, "{space}{}", if self.micros < 0 { "-" } else { plus })?;
        time::write_clock(self.micros.unsigned_abs(), f)
    }
}

const fn of_micros(micros: i64) -> Interval {
    Interval { months: 0, days: 0, micros }
}

/// The whole part and the fraction of a number such as `-1.5`. They are read apart, so that neither
/// costs the other any precision.
fn split_count(text: &str) -> Option<(f64, f64)> {
    let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let is_number = digits.contains(|c: char| c.is_ascii_digit())
        && whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    let sign = if text.starts_with('-') { -1.0 } else { 1.0 };
    let read = |text: String| Some(sign * text.parse::<f64>().ok().filter(|_| is_number)?);
    read(format!("0{whole}")).zip(read(format!("0.{fraction}")))
}

fn overflow() -> Error {
    SqlState::DATETIME_FIELD_OVERFLOW.because("interval out of range")
}
