//! Dates and timestamps, all as microseconds since 1970.
//!
//! A `timestamptz` is an *instant*. A `timestamp` is a *local* time: the reading of a wall clock,
//! counted as if that clock were in UTC. A `date` is the local time at which its day begins. Only
//! the years 1 to 9999 exist, and only ISO 8601 is read.

use std::fmt::{self, Write};
use std::ops::Range;
use std::str::FromStr;

use jiff::civil::{Date, DateTime, Time, date};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, Timestamp};

use super::Type;
use crate::error::{self, Result, SqlState};

pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;

const EPOCH: DateTime = date(1970, 1, 1).at(0, 0, 0, 0);
const YEARS_1_TO_9999: Range<i64> = -719_162 * DAY..2_932_897 * DAY;

pub(crate) fn now() -> i64 {
    Timestamp::now().as_microsecond()
}

/// Checks that the result of a calculation is in the supported range of years.
pub(crate) fn checked(micros: Option<i64>) -> Result<i64> {
    micros.filter(|micros| YEARS_1_TO_9999.contains(micros)).ok_or_else(|| {
        SqlState::DATETIME_FIELD_OVERFLOW.because("timestamp out of range: the years are 1 to 9999")
    })
}

pub(crate) fn to_civil(local: i64) -> DateTime {
    EPOCH.saturating_add(SignedDuration::from_micros(local))
}

pub(crate) fn from_civil(civil: DateTime) -> i64 {
    civil.duration_since(EPOCH).as_micros() as i64
}

pub(crate) fn to_local(instant: i64, zone: &TimeZone) -> i64 {
    let instant_or_last = Timestamp::from_microsecond(instant).unwrap_or(Timestamp::MAX);
    instant + i64::from(zone.to_offset(instant_or_last).seconds()) * SECOND
}

/// Like [`to_local`], for a calculation. Its calendar has only the supported years.
pub(crate) fn to_checked_local(instant: i64, zone: &TimeZone) -> Result<i64> {
    checked(Some(to_local(instant, zone)))
}

/// Converts a local time to an instant. If a daylight-saving change skips or repeats that local
/// time, the later instant is chosen.
pub(crate) fn to_instant(local: i64, zone: &TimeZone) -> Result<i64> {
    let offset = match zone.to_ambiguous_timestamp(to_civil(local)).offset() {
        AmbiguousOffset::Unambiguous { offset } => offset,
        AmbiguousOffset::Gap { before, .. } => before,
        AmbiguousOffset::Fold { after, .. } => after,
    };
    checked(local.checked_sub(i64::from(offset.seconds()) * SECOND))
}

/// Finds a zone by its name, or by an offset which, as in POSIX, counts westwards: `UTC-05:30`.
pub(crate) fn zone(name: &str) -> Result<TimeZone> {
    let posix = || {
        let bracketed = name.strip_prefix('<').and_then(|rest| rest.split_once('>'));
        let unnamed = bracketed.map_or(name, |(_, offset)| offset);
        let offset = unnamed.trim_start_matches(|c: char| c.is_ascii_alphabetic());
        // Here `+0530` would be 530 hours.
        let is_packed = !offset.contains(':') && offset.len() > "+05".len();
        let seconds = parse_offset(offset).filter(|seconds| !is_packed && seconds % 60 == 0)?;
        Some(TimeZone::fixed(Offset::from_seconds(-seconds).ok()?))
    };
    TimeZoneDatabase::bundled()
        .get(name)
        .ok()
        .filter(|zone| !zone.is_unknown())
        .or_else(posix)
        .ok_or_else(|| {
            SqlState::INVALID_PARAMETER_VALUE
                .because(format!("time zone \"{name}\" not recognized"))
        })
}

/// Like [`zone`], but an abbreviation is a fixed offset, even if a zone has the same name.
/// PostgreSQL reads zones in this way everywhere except in the setting `TimeZone`.
pub(crate) fn abbreviation_or_zone(name: &str) -> Result<TimeZone> {
    const HOURS: [(&str, i8); 8] = [
        ("Z", 0),
        ("WET", 0),
        ("CET", 1),
        ("MET", 1),
        ("EET", 2),
        ("EST", -5),
        ("MST", -7),
        ("HST", -10),
    ];
    match HOURS.iter().find(|(abbreviation, _)| abbreviation.eq_ignore_ascii_case(name)) {
        Some((_, hours)) => Ok(TimeZone::fixed(Offset::constant(*hours))),
        None => zone(name),
    }
}

/// Whether the text after a time is a word and an offset, such as `PM+03`, and the word may be
/// something other than a zone's name.
fn is_word_and_offset(text: &str) -> bool {
    let (word, offset) = text.split_at(text.bytes().take_while(u8::is_ascii_alphabetic).count());
    parse_offset(offset).is_some() && !["UTC", "GMT"].iter().any(|it| it.eq_ignore_ascii_case(word))
}

/// Reads `+05`, `-0530` or `+05:30:10` as seconds.
fn parse_offset(text: &str) -> Option<i32> {
    let digits = text.strip_prefix(['+', '-'])?;
    let number = |text: &str| unsigned::<u8>(text).map(i32::from);
    let mut parts = digits.split(':');
    let (hours, minutes, seconds) = match parts.next()? {
        packed if packed.len() > 2 => {
            let (hours, minutes) = packed.split_at_checked(packed.len() - 2)?;
            (number(hours)?, number(minutes)?, 0)
        }
        hours => (
            number(hours)?,
            parts.next().map_or(Some(0), number)?,
            parts.next().map_or(Some(0), number)?,
        ),
    };
    let sign = if text.starts_with('-') { -1 } else { 1 };
    (hours < 16 && minutes < 60 && seconds < 60 && parts.next().is_none())
        .then_some(sign * (hours * 3600 + minutes * 60 + seconds))
}

/// A number that is written with digits alone.
pub(super) fn unsigned<T: FromStr>(text: &str) -> Option<T> {
    text.parse().ok().filter(|_| !text.starts_with('+'))
}

/// The fields of a timestamp's text, before their ranges are checked.
struct TimestampFields<'a> {
    date: [i32; 3],
    clock: [i32; 3],
    micros: i64,
    zone: &'a str,
}

impl TimestampFields<'_> {
    fn read(mut rest: &str) -> Option<TimestampFields<'_>> {
        let text = &mut rest;
        let date = match take_digits(text) {
            packed if packed.len() == 8 => [&packed[..4], &packed[4..6], &packed[6..]],
            year if year.len() >= 4 => {
                let separator = if text.starts_with('/') { '/' } else { '-' };
                let mut part = || after(text, separator).filter(|digits| digits.len() <= 2);
                [year, part()?, part()?]
            }
            _ => return None,
        };
        let date = [date[0].parse().ok()?, date[1].parse().ok()?, date[2].parse().ok()?];
        let mut clock = [0; 3];
        let mut micros = 0;
        let mut timed = text.trim_start_matches(' ');
        timed = timed.strip_prefix(['T', 't']).unwrap_or(timed).trim_start_matches(' ');
        if timed.starts_with(|c: char| c.is_ascii_digit()) {
            clock[0] = take_digits(&mut timed).parse().ok()?;
            clock[1] = after(&mut timed, ':')?.parse().ok()?;
            // PostgreSQL would take `12:30.5` for minutes and seconds.
            if let Some(seconds) = after(&mut timed, ':') {
                clock[2] = seconds.parse().ok()?;
                micros = after(&mut timed, '.').map_or(Some(0), fraction_micros)?;
            }
            rest = timed;
        } else if !(["", "Z", "z"].contains(&rest) || rest.starts_with([' ', '+'])) {
            return None;
        }
        Some(TimestampFields { date, clock, micros, zone: rest.trim_ascii() })
    }

    fn day(&self) -> Option<i64> {
        let [year, month, day] = self.date;
        let day = Date::new(year.try_into().ok()?, month.try_into().ok()?, day.try_into().ok()?);
        Some(from_civil(day.ok()?.to_datetime(Time::midnight())))
    }

    fn time_of_day(&self) -> Option<i64> {
        let [hour, minute, second] = self.clock.map(i64::from);
        let micros = hour * HOUR + minute * MINUTE + second * SECOND + self.micros;
        (minute < 60 && second <= 60 && micros <= DAY).then_some(micros)
    }
}

fn take_digits<'a>(text: &mut &'a str) -> &'a str {
    let digits;
    (digits, *text) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    digits
}

fn after<'a>(text: &mut &'a str, separator: char) -> Option<&'a str> {
    *text = text.strip_prefix(separator)?;
    Some(take_digits(text))
}

fn fraction_micros(digits: &str) -> Option<i64> {
    if digits.len() <= 6 {
        return Some(digits.parse::<i64>().ok()? * 10_i64.pow(6 - digits.len() as u32));
    }
    Some((format!("0.{digits}").parse::<f64>().ok()? * 1e6).round_ties_even() as i64)
}

/// Reads a value of `kind`. An instant that names no zone of its own is in `session_zone`.
pub(crate) fn parse(text: &str, kind: Type, session_zone: &TimeZone) -> Result<i64> {
    let malformed = || {
        let message = format!("invalid input syntax for type {kind}: \"{text}\"");
        SqlState::INVALID_DATETIME_FORMAT.because(message)
    };
    let Some(fields) = TimestampFields::read(text.trim_ascii()) else {
        return match text.trim_ascii().to_ascii_lowercase().as_str() {
            "epoch" => Ok(0),
            "now" => Err(error::unsupported("the string 'now' in place of now()")),
            "infinity" | "-infinity" => Err(error::unsupported("an infinite timestamp")),
            _ => Err(malformed()),
        };
    };
    let (day, time_of_day) = fields.day().zip(fields.time_of_day()).ok_or_else(|| {
        SqlState::DATETIME_FIELD_OVERFLOW
            .because(format!("date/time field value out of range: \"{text}\""))
    })?;
    let local = day + time_of_day;
    let instant = match parse_offset(fields.zone) {
        Some(seconds) => checked(Some(local - i64::from(seconds) * SECOND)),
        None if fields.zone.is_empty() => to_instant(local, session_zone),
        None if fields.zone == "Z" => checked(Some(local)),
        None if fields.zone.starts_with('<') => return Err(malformed()),
        None if is_word_and_offset(fields.zone) => {
            return Err(error::unsupported(format!("\"{}\" after a time", fields.zone)));
        }
        None => to_instant(local, &abbreviation_or_zone(fields.zone).map_err(|_| malformed())?),
    };
    match kind {
        Type::Date => checked(Some(day)),
        Type::Timestamp => checked(Some(local)),
        _ => instant,
    }
}

pub(crate) fn write(micros: i64, kind: Type, zone: &TimeZone, out: &mut impl Write) -> fmt::Result {
    let local = if kind == Type::Timestamptz { to_local(micros, zone) } else { micros };
    let local = checked(Some(local)).unwrap_or(micros);
    write!(out, "{}", to_civil(local).date())?;
    if kind == Type::Date {
        return Ok(());
    }
    out.write_char(' ')?;
    write_clock(local.rem_euclid(DAY).unsigned_abs(), out)?;
    if kind == Type::Timestamp {
        return Ok(());
    }
    let seconds = (local - micros).abs() / SECOND;
    write!(out, "{}{:02}", if local < micros { '-' } else { '+' }, seconds / 3600)?;
    match (seconds / 60 % 60, seconds % 60) {
        (0, 0) => Ok(()),
        (minutes, 0) => write!(out, ":{minutes:02}"),
        (minutes, seconds) => write!(out, ":{minutes:02}:{seconds:02}"),
    }
}

/// Writes `04:05:06.7`.
pub(super) fn write_clock(micros: u64, out: &mut impl Write) -> fmt::Result {
    let seconds = micros / 1_000_000;
    let mut fraction = micros % 1_000_000;
    let mut width = 6;
    write!(out, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
    if fraction == 0 {
        return Ok(());
    }
    while fraction.is_multiple_of(10) {
        fraction /= 10;
        width -= 1;
    }
    write!(out, ".{fraction:0width$}")
}
