//! Finds the step (the bucket interval) of a histogram that a value falls in.
//!
//! A step is identified by a number. For dates it is the start of the step. Otherwise it is the
//! double `n` of `docs/search.md`, from which both the bucket's key and the next step follow.

use std::ops::Range;

use jiff::Timestamp;
use snapdex_query::{DateBucketing, HistogramInterval, Scalar};
use snapdex_schema::FieldType;
use snapdex_segment::number_to_double;

use crate::metric_state::units_in_one;
use crate::ordered_key::{number_of, number_of_double};

/// The step of a number of a field's column, if it is in one.
pub(crate) fn step_of(steps: &HistogramInterval, field: FieldType, number: i128) -> Option<i128> {
    match *steps {
        HistogramInterval::Dates(ref dates) => Some(dates.floor(as_micros(number)).into()),
        HistogramInterval::Numbers { interval, offset } => {
            let value = match field == FieldType::Double {
                true => number_to_double(number as i64),
                false => number as f64 / units_in_one(field),
            };
            let step = ((value - offset) / interval).floor();
            (step * interval + offset).is_finite().then(|| number_of_double(step))
        }
    }
}

/// A range of time around `micros` that lies entirely in `step`. The range ends where the local
/// clock jumps, because a clock that goes back may cross into an earlier step.
pub(crate) fn stretch_around(dates: &DateBucketing, micros: i64, step: i64) -> Option<Range<i64>> {
    let shifted = micros.checked_sub(dates.offset_micros)?;
    let instant = Timestamp::from_microsecond(shifted).ok()?;
    let just_after = Timestamp::from_microsecond(shifted + 1).ok()?;
    let back = |jump: Timestamp| jump.as_microsecond().saturating_add(dates.offset_micros);
    let before = dates.zone.preceding(just_after).next().map(|jump| back(jump.timestamp()));
    let after = dates.zone.following(instant).next().map(|jump| back(jump.timestamp()));
    let stretch = step.max(before.unwrap_or(step))..dates.next(step).min(after.unwrap_or(i64::MAX));
    let is_in_step = |micros| dates.floor(micros) == step;
    (stretch.contains(&micros) && is_in_step(stretch.start) && is_in_step(stretch.end - 1))
        .then_some(stretch)
}

/// The step of one of `extended_bounds`.
pub(crate) fn step_of_bound(steps: &HistogramInterval, bound: &Scalar) -> Option<i128> {
    step_of(steps, FieldType::Double, number_of(bound))
}

/// The key of a step, as a column's number: a date, or a double.
pub(crate) fn key_of(steps: &HistogramInterval, step: i128) -> i128 {
    match *steps {
        HistogramInterval::Dates(_) => step,
        HistogramInterval::Numbers { interval, offset } => {
            number_of_double(number_to_double(step as i64) * interval + offset)
        }
    }
}

/// The step after this one, unless there is none.
pub(crate) fn next_step(steps: &HistogramInterval, step: i128) -> Option<i128> {
    let next = match steps {
        // The clamp keeps an invalid value from a peer from overflowing the calendar arithmetic.
        HistogramInterval::Dates(dates) => {
            dates.next(as_micros(step).clamp(-1 << 62, 1 << 62)).into()
        }
        HistogramInterval::Numbers { .. } => {
            let step = number_to_double(step as i64);
            number_of_double((step + 1.0).max(step.next_up()))
        }
    };
    (next > step).then_some(next)
}

/// The type in which a histogram's keys are printed.
pub(crate) fn key_type(steps: &HistogramInterval) -> FieldType {
    if let HistogramInterval::Dates(_) = steps { FieldType::Date } else { FieldType::Double }
}

fn as_micros(number: i128) -> i64 {
    number.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}
