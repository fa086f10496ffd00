//! Functions and operators of dates, timestamps and intervals.

use jiff::tz::TimeZone;
use snapdex_rows::BigDecimal;

use super::{Function, function};
use crate::error::{Error, Result, SqlState};
use crate::value::Type::{self, Date, Float8, Int4, Numeric, Text, Timestamp, Timestamptz};
use crate::value::time::{self, DAY, HOUR, MINUTE, SECOND};
use crate::value::{Interval, Value};

const SPAN: Type = Type::Interval;
const YEAR_2000_SECONDS: i64 = 946_684_800;

pub(super) static FUNCTIONS: &[Function] = &[
    function("now", &[], Timestamptz, |_, at| Ok(at.began_micros.into())).stable(),
    function("clock_timestamp", &[], Timestamptz, |_, _| Ok(time::now().into())).volatile(),
    function("current_date", &[], Date, |_, at| {
        Value::Int(at.began_micros).cast(Timestamptz, Date, &at.zone)
    })
    .stable(),
    function("to_timestamp", &[Float8], Timestamptz, |x, _| {
        // PostgreSQL counts from 2000, which decides how the last digit is rounded.
        let micros = ((x[0].float() - YEAR_2000_SECONDS as f64) * 1e6).round_ties_even();
        let micros = (!micros.is_nan()).then_some(micros as i64);
        Ok(time::checked(micros.and_then(|it| it.checked_add(YEAR_2000_SECONDS * SECOND)))?.into())
    }),
    function("timezone", &[Text, Timestamptz], Timestamp, |x, _| {
        x[1].clone().cast(Timestamptz, Timestamp, &time::abbreviation_or_zone(x[0].text())?)
    }),
    function("timezone", &[Text, Timestamp], Timestamptz, |x, _| {
        x[1].clone().cast(Timestamp, Timestamptz, &time::abbreviation_or_zone(x[0].text())?)
    }),
    function("date_trunc", &[Text, Timestamptz], Timestamptz, |x, at| truncate(x, &at.zone))
        .stable(),
    function("date_trunc", &[Text, Timestamp], Timestamp, |x, _| truncate(x, &TimeZone::UTC)),
    function("date_trunc", &[Text, Timestamptz, Text], Timestamptz, |x, _| {
        truncate(x, &time::abbreviation_or_zone(x[2].text())?)
    }),
    function("extract", &[Text, Timestamptz], Numeric, |x, at| extract(x, &at.zone)).stable(),
    function("extract", &[Text, Timestamp], Numeric, |x, _| extract(x, &TimeZone::UTC)),
    function("extract", &[Text, Date], Numeric, |x, _| extract_from_date(x)),
    function("+", &[Date, Int4], Date, |x, _| add_days(x[0].int(), x[1].int())),
    function("-", &[Date, Int4], Date, |x, _| add_days(x[0].int(), -x[1].int())),
    function("-", &[Date, Date], Int4, |x, _| Ok(((x[0].int() - x[1].int()) / DAY).into())),
    function("+", &[Timestamp, SPAN], Timestamp, |x, _| add(x, &TimeZone::UTC)),
    function("-", &[Timestamp, SPAN], Timestamp, |x, _| subtract(x, &TimeZone::UTC)),
    function("+", &[Timestamptz, SPAN], Timestamptz, |x, at| add(x, &at.zone)).stable(),
    function("-", &[Timestamptz, SPAN], Timestamptz, |x, at| subtract(x, &at.zone)).stable(),
    function("-", &[Timestamp, Timestamp], SPAN, |x, _| difference(x)),
    function("-", &[Timestamptz, Timestamptz], SPAN, |x, _| difference(x)),
    function("+", &[SPAN, SPAN], SPAN, |x, _| Ok(x[0].interval().plus(x[1].interval())?.into())),
    function("-", &[SPAN, SPAN], SPAN, |x, _| {
        Ok(x[0].interval().plus(x[1].interval().negated()?)?.into())
    }),
    function("-", &[SPAN], SPAN, |x, _| Ok(x[0].interval().negated()?.into())),
    function("*", &[SPAN, Float8], SPAN, |x, _| Ok(x[0].interval().times(x[1].float())?.into())),
    function("*", &[Float8, SPAN], SPAN, |x, _| Ok(x[1].interval().times(x[0].float())?.into())),
];

fn add_days(date: i64, days: i64) -> Result<Value> {
    Ok(time::checked(days.checked_mul(DAY).and_then(|micros| date.checked_add(micros)))?.into())
}

fn add(x: &[Value], zone: &TimeZone) -> Result<Value> {
    Ok(x[1].interval().after(x[0].int(), zone)?.into())
}

fn subtract(x: &[Value], zone: &TimeZone) -> Result<Value> {
    Ok(x[1].interval().negated()?.after(x[0].int(), zone)?.into())
}

fn difference(x: &[Value]) -> Result<Value> {
    Ok(Interval::between(x[1].int(), x[0].int()).into())
}

fn truncate(x: &[Value], zone: &TimeZone) -> Result<Value> {
    let unit = x[0].text().to_ascii_lowercase();
    let instant = x[1].int();
    let local = time::to_checked_local(instant, zone)?;
    // Within a day the offset stays, so that an hour which the clocks repeat is two buckets.
    let keeping_offset = |micros: i64| Ok((instant - local.rem_euclid(micros)).into());
    let date = time::to_civil(local).date();
    let midnight = local - local.rem_euclid(DAY);
    let first_of = |month| time::from_civil(jiff::civil::date(date.year(), month, 1).into());
    let start = match singular(&unit) {
        "microsecond" => return keeping_offset(1),
        "millisecond" => return keeping_offset(1000),
        "second" => return keeping_offset(SECOND),
        "minute" => return keeping_offset(MINUTE),
        "hour" => return keeping_offset(HOUR),
        "day" => midnight,
        "week" => midnight - i64::from(date.weekday().to_monday_zero_offset()) * DAY,
        "month" => first_of(date.month()),
        "quarter" => first_of((date.month() - 1) / 3 * 3 + 1),
        "year" => first_of(1),
        _ => return Err(unknown_unit(&unit)),
    };
    Ok(time::to_instant(start, zone)?.into())
}

fn extract(x: &[Value], zone: &TimeZone) -> Result<Value> {
    let unit = x[0].text().to_ascii_lowercase();
    let instant = x[1].int();
    let local = time::to_checked_local(instant, zone)?;
    let civil = time::to_civil(local);
    let (units, scale): (i64, _) = match singular(&unit) {
        "epoch" => (instant, 6),
        "microsecond" => (local.rem_euclid(MINUTE), 0),
        "millisecond" => (local.rem_euclid(MINUTE), 3),
        "second" => (local.rem_euclid(MINUTE), 6),
        "minute" => (civil.minute().into(), 0),
        "hour" => (civil.hour().into(), 0),
        "day" => (civil.day().into(), 0),
        "dow" => (civil.weekday().to_sunday_zero_offset().into(), 0),
        "isodow" => (civil.weekday().to_monday_one_offset().into(), 0),
        "doy" => (civil.day_of_year().into(), 0),
        "week" => (civil.iso_week_date().week().into(), 0),
        "month" => (civil.month().into(), 0),
        "quarter" => (((civil.month() + 2) / 3).into(), 0),
        "year" => (civil.year().into(), 0),
        _ => return Err(unknown_unit(&unit)),
    };
    Ok(BigDecimal::new(units.into(), scale).into())
}

fn extract_from_date(x: &[Value]) -> Result<Value> {
    let unit = x[0].text().to_ascii_lowercase();
    match singular(&unit) {
        "epoch" => Ok(BigDecimal::from(x[1].int() / SECOND).into()),
        "microsecond" | "millisecond" | "second" | "minute" | "hour" => {
            Err(SqlState::FEATURE_NOT_SUPPORTED
                .because(format!("unit \"{unit}\" not supported for type date")))
        }
        _ => extract(x, &TimeZone::UTC),
    }
}

fn singular(unit: &str) -> &str {
    let has_plural = |it: &&str| !["epoch", "dow", "isodow", "doy", "quarter"].contains(it);
    unit.strip_suffix('s').filter(has_plural).unwrap_or(unit)
}

fn unknown_unit(unit: &str) -> Error {
    SqlState::INVALID_PARAMETER_VALUE.because(format!("unit \"{unit}\" not recognized"))
}
