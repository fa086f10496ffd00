//! The start of the step that holds an instant.
//!
//! The `query` crate computes this too, for the index. This version is written independently, so
//! that each checks the other.

use jiff::Timestamp;
use jiff::civil::{Date, Weekday};
use jiff::tz::TimeZone;
use snapdex_query::{CalendarUnit, DateBucketing, DateInterval};

const REACH_MICROS: i128 = 4 * 10_i128.pow(18);
/// After 400 years the calendar repeats.
const CYCLE_MICROS: i64 = 146_097 * 86_400_000_000;

pub fn step_start(steps: &DateBucketing, micros: i128) -> i128 {
    let offset = i128::from(steps.offset_micros);
    let micros = (micros - offset).clamp(-REACH_MICROS, REACH_MICROS) as i64;
    let start = match steps.interval {
        DateInterval::Fixed(length) => {
            let round = last_round_time(&steps.zone, micros, length);
            last_skip(&steps.zone, round, micros, length).unwrap_or(round)
        }
        DateInterval::Clock(length) => last_round_time(&steps.zone, micros, length),
        DateInterval::Calendar(unit) => first_midnight(&steps.zone, micros, unit),
    };
    i128::from(start) + offset
}

/// A *round time* is an instant at which the local clock shows a multiple of `length`. For each UTC
/// offset that the zone has used recently, this tries the last few round times, and takes the
/// latest at which that offset was in force.
fn last_round_time(zone: &TimeZone, micros: i64, length: i64) -> i64 {
    const TRIES: i64 = 4;
    let ahead = |micros| ahead_micros(zone, micros);
    let changes = zone.following(instant(micros - TRIES * length));
    let changes = changes.map(|change| change.timestamp().as_microsecond());
    let clocks = changes.take_while(|&change| change <= micros).map(|change| ahead(change - 1));
    let round_times = clocks.chain([ahead(micros)]).flat_map(|clock| {
        let latest = (micros + clock).div_euclid(length) * length - clock;
        (0..TRIES).map(move |back| latest - back * length).filter(move |&time| ahead(time) == clock)
    });
    round_times.max().unwrap_or(micros)
}

/// The last moment after `from`, and up to `to`, at which the clock jumped over a round time.
fn last_skip(zone: &TimeZone, from: i64, to: i64, length: i64) -> Option<i64> {
    let number = |micros| (micros + ahead_micros(zone, micros)).div_euclid(length);
    let changes = zone.following(instant(from)).map(|change| change.timestamp().as_microsecond());
    changes.take_while(|&change| change <= to).filter(|&at| number(at) > number(at - 1)).last()
}

fn ahead_micros(zone: &TimeZone, micros: i64) -> i64 {
    i64::from(zone.to_offset(instant(micros)).seconds()) * 1_000_000
}

fn first_midnight(zone: &TimeZone, micros: i64, unit: CalendarUnit) -> i64 {
    if micros.abs() > 15 * CYCLE_MICROS {
        let cycle = micros.signum() * CYCLE_MICROS;
        return first_midnight(zone, micros - cycle, unit) + cycle;
    }
    let is_first = |date: &Date| match unit {
        CalendarUnit::Day => true,
        CalendarUnit::Week => date.weekday() == Weekday::Monday,
        CalendarUnit::Month => date.day() == 1,
        CalendarUnit::Quarter => date.day() == 1 && date.month() % 3 == 1,
        CalendarUnit::Year => date.day() == 1 && date.month() == 1,
    };
    let today = zone.to_datetime(instant(micros)).date();
    std::iter::successors(Some(today), |date| date.yesterday().ok())
        .find(is_first)
        .and_then(|date| first_instant(zone, date))
        .map_or(micros, |midnight| midnight.as_microsecond())
}

/// A date's first midnight, or the jump of the clock that skipped it.
fn first_instant(zone: &TimeZone, date: Date) -> Option<Timestamp> {
    let midnight = zone.to_ambiguous_timestamp(date.into());
    let earlier = midnight.earlier().ok()?;
    if zone.to_datetime(earlier) == midnight.datetime() {
        return Some(earlier);
    }
    zone.following(earlier).next().map(|jump| jump.timestamp())
}

fn instant(micros: i64) -> Timestamp {
    let nearest = if micros < 0 { Timestamp::MIN } else { Timestamp::MAX };
    Timestamp::from_microsecond(micros).unwrap_or(nearest)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: i64 = 60_000_000;

    #[test]
    fn a_day_whose_midnight_was_in_the_middle_of_a_gap_begins_at_its_end() {
        // The clock went from 23:30 to 00:30.
        let jump = "1919-03-31T04:30Z".parse::<Timestamp>().unwrap().as_microsecond();
        let interval = DateInterval::Calendar(CalendarUnit::Day);
        let zone = TimeZone::get("America/Toronto").unwrap();
        let steps = DateBucketing { interval, zone, offset_micros: 0 };
        assert_eq!(step_start(&steps, (jump + MINUTE).into()), jump.into());
        assert_eq!(steps.floor(jump + MINUTE), jump);
    }

    #[test]
    fn the_parser_agrees_wherever_a_clock_jumps() {
        let fixed =
            [45, 60, 90, 300, 720, 1440].map(|minutes| DateInterval::Fixed(minutes * MINUTE));
        let others = [DateInterval::Clock(60 * MINUTE), DateInterval::Calendar(CalendarUnit::Day)];
        for name in ["America/Havana", "America/Santiago", "Australia/Lord_Howe", "Pacific/Apia"] {
            let zone = TimeZone::get(name).unwrap();
            let jumps = zone.following("2011-01-01T00:00Z".parse().unwrap()).take(6);
            let jumps: Vec<_> = jumps.map(|jump| jump.timestamp().as_microsecond()).collect();
            let around = |jump| (-100..100).map(move |quarters| jump + quarters * 15 * MINUTE);
            for interval in fixed.into_iter().chain(others) {
                let steps = DateBucketing { interval, zone: zone.clone(), offset_micros: 0 };
                for micros in jumps.iter().flat_map(around) {
                    let start = step_start(&steps, micros.into());
                    assert_eq!(start, steps.floor(micros).into(), "{name} {interval:?} {micros}");
                }
            }
        }
    }
}
