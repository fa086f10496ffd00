//! `interval`: months, days and microseconds, kept apart because the length of a month or a day
//! depends on the time that it is added to.

use std::fmt;

use jiff::Span;
use jiff::tz::TimeZone;

use super::time::{self, DAY, HOUR, MINUTE, SECOND};
use crate::error::{self, Error, Result, SqlState};

const DAYS_IN_MONTH: f64 = 30.0;

#[derive(Clone, Copy, Debug, Default)]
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
        while let Some(word) = words.next() {
            sum = match word {
                "ago" if words.peek().is_none() => sum.negated()?,
                _ if word.contains(':') => sum.plus(Self::clock(word).ok_or_else(malformed)?)?,
                _ => {
                    let (count, unit) =
                        word.split_at(word.find(char::is_alphabetic).unwrap_or(word.len()));
                    let unit = if unit.is_empty() { words.next().unwrap_or("s") } else { unit };
                    let unit = Self::unit(unit).ok_or_else(malformed)?;
                    sum.plus(Self::quantity(count.parse().map_err(|_| malformed())?, unit)?)?
                }
            };
        }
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
        let minutes = minutes.parse::<u8>().ok().filter(|minutes| *minutes < 60)?;
        let seconds =
            seconds.parse::<f64>().ok().filter(|seconds| (0.0..61.0).contains(seconds))?;
        let rest = i64::from(minutes) * MINUTE + (seconds * 1e6).round_ties_even() as i64;
        let micros = i64::from(hours.parse::<u32>().ok()?).checked_mul(HOUR)?.checked_add(rest)?;
        let sign = if text.starts_with('-') { -1 } else { 1 };
        Some(Interval { micros: sign * micros, ..Interval::default() })
    }

    /// `count` of a unit. A fraction of a year is rounded to whole months.
    fn quantity(count: f64, unit: Interval) -> Result<Interval> {
        let is_exact = (count * unit.micros as f64).abs() < 2_f64.powi(53);
        error::refuse([(!is_exact, "a quantity of over 285 years in hours or smaller units")])?;
        match unit.months {
            12 => Interval { months: 1, ..unit }.times((count * 12.0).round_ties_even()),
            _ => unit.times(count),
        }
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

    /// A fraction of a month becomes days, and a fraction of a day microseconds.
    pub fn times(self, factor: f64) -> Result<Interval> {
        let months = f64::from(self.months) * factor;
        let days = f64::from(self.days) * factor + months.fract() * DAYS_IN_MONTH;
        let micros = (self.micros as f64 * factor + days.fract() * DAY as f64).round_ties_even();
        let fits = months.abs().max(days.abs()) < i32::MAX.into() && micros.abs() < i64::MAX as f64;
        fits.then_some(Interval { months: months as i32, days: days as i32, micros: micros as i64 })
            .ok_or_else(overflow)
    }

    /// Adds the interval to `instant`. Months and days are added to the local time in `zone`, and
    /// microseconds are added as elapsed time.
    pub fn after(self, mut instant: i64, zone: &TimeZone) -> Result<i64> {
        if (self.months, self.days) != (0, 0) {
            let start = time::to_civil(time::to_local(instant, zone));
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

fn overflow() -> Error {
    SqlState::DATETIME_FIELD_OVERFLOW.because("interval out of range")
}
