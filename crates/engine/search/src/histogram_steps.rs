//! Finds the step (the bucket interval) of a histogram that a value falls in.
//!
//! A step is identified by a number. For dates it is the start of the step. Otherwise it is the
//! `n` of `query/README.md`, from which both the bucket's key and the next step follow: an integer
//! for integers and decimals, and a double for doubles.

use std::ops::Range;

use jiff::Timestamp;
use snapdex_query::limits::histogram_key_too_long;
use snapdex_query::{
    AggregationKind, DateBucketing, ExactSteps, Histogram, HistogramInterval, Scalar,
};
use snapdex_schema::{FieldType, Result, Value};
use snapdex_segment::number_to_double;

use crate::aggregation_shape::key_fields;
use crate::json_writer::number_text;
use crate::ordered_key::{DecodedValue, OrderedKey, number_of, number_of_double};

/// This and its negative are both the step and the key of all values whose true keys are too long.
/// [`check_keys`] refuses them.
const TOO_LONG: i128 = i128::MAX;

/// The step of a number of a field's column, unless it is infinite or NaN.
pub(crate) fn step_of(steps: &HistogramInterval, number: i128) -> Option<i128> {
    match *steps {
        HistogramInterval::Dates(_) if !Value::is_finite_date(as_micros(number)) => None,
        HistogramInterval::Exact(_) if number == Value::DECIMAL_NAN => None,
        HistogramInterval::Dates(ref dates) => Some(dates.floor(as_micros(number)).into()),
        HistogramInterval::Exact(ref steps) => {
            Some(exact_step(steps, number.saturating_mul(steps.units_per_field_unit)))
        }
        HistogramInterval::Doubles { interval, offset } => {
            let step = ((number_to_double(number as i64) - offset) / interval).floor();
            (step * interval + offset).is_finite().then(|| number_of_double(step))
        }
    }
}

fn exact_step(steps: &ExactSteps, units: i128) -> i128 {
    let step = units.saturating_sub(steps.offset).div_euclid(steps.interval);
    let key = exact_key(steps, step);
    if key.abs() == TOO_LONG { key } else { step }
}

fn exact_key(steps: &ExactSteps, step: i128) -> i128 {
    let key = step.saturating_mul(steps.interval).saturating_add(steps.offset);
    if key.unsigned_abs() > ExactSteps::MAX_KEY as u128 { key.signum() * TOO_LONG } else { key }
}

/// Refuses the buckets of an aggregation if one of their keys is too long to compute.
pub(crate) fn check_keys<'a>(
    kind: &AggregationKind,
    keys: impl Iterator<Item = &'a OrderedKey> + Clone,
) -> Result<()> {
    for (place, field) in key_fields(kind).iter().enumerate() {
        let is_too_long = |key: &OrderedKey| matches!(key.values().nth(place), Some(DecodedValue::Number(it)) if it.unsigned_abs() == TOO_LONG as u128);
        if matches!(field.steps, Some(HistogramInterval::Exact(_))) && keys.clone().any(is_too_long)
        {
            return Err(histogram_key_too_long());
        }
    }
    Ok(())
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
    match steps {
        HistogramInterval::Exact(steps) => Some(exact_step(steps, number_of(bound))),
        HistogramInterval::Doubles { .. } | HistogramInterval::Dates(_) => {
            step_of(steps, number_of(bound))
        }
    }
}

/// The key of a step, as an integer that orders as the keys do.
pub(crate) fn key_of(steps: &HistogramInterval, step: i128) -> i128 {
    match *steps {
        HistogramInterval::Dates(_) => step,
        HistogramInterval::Exact(ref steps) => exact_key(steps, step),
        HistogramInterval::Doubles { interval, offset } => {
            number_of_double(number_to_double(step as i64) * interval + offset)
        }
    }
}

pub(crate) fn is_within_hard_bounds(histogram: &Histogram, step: i128) -> bool {
    let key = key_of(&histogram.steps, step);
    histogram.hard_bounds.from.as_ref().is_none_or(|from| number_of(from) <= key)
        && histogram.hard_bounds.to.as_ref().is_none_or(|to| key < number_of(to))
}

/// The step after this one, unless there is none.
pub(crate) fn next_step(steps: &HistogramInterval, step: i128) -> Option<i128> {
    let next = match steps {
        // The clamp keeps an invalid value from a peer from overflowing the calendar arithmetic.
        HistogramInterval::Dates(dates) => {
            dates.next(as_micros(step).clamp(-1 << 62, 1 << 62)).into()
        }
        HistogramInterval::Exact(_) => step.saturating_add(1),
        HistogramInterval::Doubles { .. } => {
            let step = number_to_double(step as i64);
            number_of_double((step + 1.0).max(step.next_up()))
        }
    };
    (next > step).then_some(next)
}

/// A key as the response prints it.
pub(crate) fn key_text(steps: &HistogramInterval, key: i128) -> String {
    match steps {
        HistogramInterval::Dates(_) => number_text(key, FieldType::Date),
        HistogramInterval::Exact(steps) => steps.print_key(key),
        HistogramInterval::Doubles { .. } => number_text(key, FieldType::Double),
    }
}

fn as_micros(number: i128) -> i64 {
    number.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}
