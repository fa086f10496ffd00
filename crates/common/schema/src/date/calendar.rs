//! Rounds instants down to days, months and so on, in a time zone.
//!
//! Rounding uses the local clock. Where that clock jumps, a local time may happen twice or not at
//! all. The start of a step (a bucket) must still be a single instant, at or before every instant
//! in the step.

use jiff::Timestamp;
use jiff::civil::{Date, DateTime};
use jiff::tz::{AmbiguousOffset, TimeZone};

/// Instants are clamped to this distance from 1970, which leaves room to add steps.
pub(crate) const MAX_MICROS: i64 = crate::MAX_DATE_MICROS;

/// How a `date_histogram` cuts time into steps.
#[derive(Clone, Debug)]
pub struct DateBucketing {
    /// The length of a step.
    pub interval: DateInterval,
    /// The time zone of the steps.
    pub zone: TimeZone,
    /// How much later than the round time each step starts.
    pub offset_micros: i64,
}

/// The length of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateInterval {
    /// A positive number of microseconds on the local clock, counted from 1970. If the clock skips
    /// the start of a step, the step starts where the clock lands.
    Fixed(i64),
    /// A calendar second, minute or hour, in microseconds. It is like `Fixed`, except that a step
    /// whose start was skipped is part of the one before.
    Clock(i64),
    /// From one local midnight to another.
    Calendar(CalendarUnit),
}

/// The intervals whose length varies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CalendarUnit {
    /// A day.
    Day,
    /// A week, from Monday.
    Week,
    /// A month.
    Month,
    /// Three months, from January, April, July or October.
    Quarter,
    /// A year.
    Year,
}

impl DateBucketing {
    /// The start of the step that holds this instant.
    pub fn floor(&self, micros: i64) -> i64 {
        let micros = micros.saturating_sub(self.offset_micros).clamp(-MAX_MICROS, MAX_MICROS);
        let start = match self.interval {
            DateInterval::Fixed(step_micros) | DateInterval::Clock(step_micros) => {
                self.floor_fixed(micros, step_micros)
            }
            DateInterval::Calendar(unit) => self.floor_calendar(micros, unit),
        };
        start + self.offset_micros
    }

    /// The start of the step after the one that starts at `start`.
    pub fn next(&self, start: i64) -> i64 {
        const DAY: i64 = 86_400_000_000;
        let stride = match self.interval {
            DateInterval::Fixed(step_micros) | DateInterval::Clock(step_micros) => step_micros,
            DateInterval::Calendar(CalendarUnit::Day) => DAY,
            DateInterval::Calendar(CalendarUnit::Week) => 7 * DAY,
            DateInterval::Calendar(CalendarUnit::Month) => 31 * DAY,
            DateInterval::Calendar(CalendarUnit::Quarter) => 92 * DAY,
            DateInterval::Calendar(CalendarUnit::Year) => 366 * DAY,
        };
        let later = (1..=4).map(|n| self.floor(start + n * stride)).find(|&next| next > start);
        let Some(mut next) = later else { return i64::MAX };
        // Where the clock changed, a short step may lie in between.
        loop {
            match self.floor(next - 1) {
                earlier if earlier > start && earlier < next => next = earlier,
                _ => return next,
            }
        }
    }

    /// The last instant of the step that holds this one.
    pub(crate) fn last_instant(&self, micros: i64) -> i64 {
        let before_next = self.next(self.floor(micros)) - 1;
        let DateInterval::Calendar(_) = self.interval else { return before_next };
        // If the clock went back over midnight, the end of the day came twice.
        let (near, _) = bring_near(before_next);
        let again = self.zone.to_ambiguous_timestamp(self.zone.to_datetime(near)).later();
        before_next
            .saturating_add(again.map_or(0, |it| it.as_microsecond() - near.as_microsecond()))
    }

    /// The last instant, up to `micros`, at which the local clock reached a multiple of the step.
    fn floor_fixed(&self, mut micros: i64, step_micros: i64) -> i64 {
        let counts_skips = matches!(self.interval, DateInterval::Fixed(_));
        loop {
            let ahead = self.utc_offset_micros(micros);
            let start = micros - (micros + ahead).rem_euclid(step_micros);
            let skips = |change| start + ahead >= change + self.utc_offset_micros(change - 1);
            let change = self.zone.preceding(instant(micros + 1)).next();
            match change.map(|change| change.timestamp().as_microsecond()) {
                Some(change) if change > start && counts_skips && skips(change) => return change,
                Some(change) if change > start => micros = change - 1,
                _ => return start,
            }
        }
    }

    fn floor_calendar(&self, micros: i64, unit: CalendarUnit) -> i64 {
        let (near, _) = bring_near(micros);
        let date = self.zone.to_datetime(near).date();
        let first = match unit {
            CalendarUnit::Day => Ok(date),
            CalendarUnit::Week => {
                date.checked_sub(jiff::Span::new().days(date.weekday().to_monday_zero_offset()))
            }
            CalendarUnit::Month => Ok(date.first_of_month()),
            CalendarUnit::Quarter => Date::new(date.year(), (date.month() - 1) / 3 * 3 + 1, 1),
            CalendarUnit::Year => Ok(date.first_of_year()),
        };
        first
            .map(|first| first.at(0, 0, 0, 0))
            .and_then(|midnight| {
                end_of_gap(&self.zone, midnight)
                    .map_or_else(|| self.zone.to_timestamp(midnight), Ok)
            })
            .map_or(micros, |start| start.as_microsecond() + (micros - near.as_microsecond()))
    }

    fn utc_offset_micros(&self, micros: i64) -> i64 {
        i64::from(self.zone.to_offset(instant(micros)).seconds()) * 1_000_000
    }
}

/// The instant at which the local clock jumped over this time, if it did.
pub(crate) fn end_of_gap(zone: &TimeZone, clock: DateTime) -> Option<Timestamp> {
    let AmbiguousOffset::Gap { after, .. } = zone.to_ambiguous_timestamp(clock).offset() else {
        return None;
    };
    let before_jump = after.to_timestamp(clock).ok()?;
    Some(zone.following(before_jump).next()?.timestamp())
}

/// The calendar repeats after these 400 years.
pub(crate) const CYCLE_MICROS: i64 = 146_097 * 86_400_000_000;

/// An instant with the same day and time, and how many years earlier it is. The database knows
/// more years than `jiff` does, but the calendar repeats every 400.
pub(crate) fn bring_near(micros: i64) -> (Timestamp, i64) {
    // Stay within ten cycles, not one, so that a future date does not get the zone's historical
    // rules.
    let cycles = micros / CYCLE_MICROS - (micros / CYCLE_MICROS).clamp(-10, 10);
    (instant(micros - cycles * CYCLE_MICROS), cycles * 400)
}

fn instant(micros: i64) -> Timestamp {
    let nearest = if micros < 0 { Timestamp::MIN } else { Timestamp::MAX };
    Timestamp::from_microsecond(micros).unwrap_or(nearest)
}
