//! Which step of a histogram a value is in.
//!
//! A step is named by a number: for dates its start, and otherwise the double `n` of the
//! specification, from which both its key and the next step follow.
//!
//! Finding the month of an instant takes a calendar and a time zone, and is far dearer than
//! counting it. So stretches of time that are known to lie in one step are remembered.

use std::ops::{Range, RangeInclusive};

use jiff::Timestamp;
use snapdex_query::{DateSteps, Scalar, Steps};
use snapdex_schema::FieldType;
use snapdex_segment::number_to_double;

use crate::figures::units_in_one;
use crate::label::{number_of, number_of_double};

const MAX_STRETCHES: usize = 1024;

/// Rounds one field's numbers down to steps.
pub(crate) struct Stepper<'a> {
    steps: &'a Steps,
    /// `None` for a field of doubles.
    units_in_one: Option<f64>,
    /// Stretches of microseconds, in order, each with its step.
    stretches: Vec<(Range<i64>, i64)>,
}

impl<'a> Stepper<'a> {
    pub fn new(steps: &'a Steps, field: FieldType) -> Self {
        let units_in_one = (field != FieldType::Double).then(|| units_in_one(field));
        Stepper { steps, units_in_one, stretches: Vec::new() }
    }

    /// The step of a column's number, if it is in one.
    #[inline]
    pub fn step(&mut self, number: i128) -> Option<i128> {
        match (self.steps, self.units_in_one) {
            (Steps::Dates(dates), _) => Some(self.step_of_date(dates, as_micros(number)).into()),
            (steps, Some(units)) => step_of_double(steps, number as f64 / units),
            (steps, None) => step_of_double(steps, number_to_double(number as i64)),
        }
    }

    /// The steps that some numbers are in, each after the first of those numbers that it has. It is
    /// `None` if they are over `most`, or if some number is in no step, or in one out of order.
    pub fn starts(
        &mut self,
        numbers: RangeInclusive<i64>,
        most: usize,
    ) -> Option<Vec<(i64, i128)>> {
        let (mut starts, (mut start, last)) = (Vec::<(i64, i128)>::new(), numbers.into_inner());
        self.step(last.into())?;
        loop {
            let step = self.step(start.into())?;
            match starts.last() {
                Some(&(_, before)) if before == step => {}
                Some(&(_, before)) if before > step || starts.len() >= most => return None,
                _ => starts.push((start, step)),
            }
            match self.end_of_stretch(start..=last, step)? {
                end if end >= last => return Some(starts),
                end => start = end + 1,
            }
        }
    }

    /// How far some numbers are certain to stay in the step of the first.
    fn end_of_stretch(&mut self, numbers: RangeInclusive<i64>, step: i128) -> Option<i64> {
        let (mut inside, mut last) = numbers.into_inner();
        if let Steps::Dates(dates) = self.steps {
            return Some(stretch_around(dates, inside, as_micros(step))?.end - 1);
        }
        // Rounding never turns the order of two numbers round.
        while inside < last {
            let middle = inside.midpoint(last).max(inside + 1);
            match self.step(middle.into())? == step {
                true => inside = middle,
                false => last = middle - 1,
            }
        }
        Some(inside)
    }

    /// The key of a step.
    pub fn key(&self, step: i128) -> i128 {
        key_of(self.steps, step)
    }

    #[inline]
    fn step_of_date(&mut self, dates: &DateSteps, micros: i64) -> i64 {
        let place = self.stretches.partition_point(|(stretch, _)| stretch.end <= micros);
        match self.stretches.get(place) {
            Some((stretch, step)) if stretch.contains(&micros) => *step,
            _ => {
                let step = dates.floor(micros);
                if self.stretches.len() < MAX_STRETCHES
                    && let Some(stretch) = stretch_around(dates, micros, step)
                {
                    self.stretches.insert(place, (stretch, step));
                }
                step
            }
        }
    }
}

/// A stretch around `micros` that is all in its step. It stops where the local clock jumps, since
/// a clock that goes back may cross into an earlier step.
fn stretch_around(dates: &DateSteps, micros: i64, step: i64) -> Option<Range<i64>> {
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

fn step_of_double(steps: &Steps, value: f64) -> Option<i128> {
    let &Steps::Numbers { interval, offset } = steps else { return None };
    let step = ((value - offset) / interval).floor();
    (step * interval + offset).is_finite().then(|| number_of_double(step))
}

/// The step of one of `extended_bounds`.
pub(crate) fn step_of_bound(steps: &Steps, bound: &Scalar) -> Option<i128> {
    Stepper::new(steps, FieldType::Double).step(number_of(bound))
}

/// The key of a step, as a column's number: a date, or a double.
pub(crate) fn key_of(steps: &Steps, step: i128) -> i128 {
    match *steps {
        Steps::Dates(_) => step,
        Steps::Numbers { interval, offset } => {
            number_of_double(number_to_double(step as i64) * interval + offset)
        }
    }
}

/// The step after this one, unless there is none.
pub(crate) fn next_step(steps: &Steps, step: i128) -> Option<i128> {
    let next = match steps {
        // The bound keeps a peer's nonsense from overflowing the calendar's sums.
        Steps::Dates(dates) => dates.next(as_micros(step).clamp(-1 << 62, 1 << 62)).into(),
        Steps::Numbers { .. } => {
            let step = number_to_double(step as i64);
            number_of_double((step + 1.0).max(step.next_up()))
        }
    };
    (next > step).then_some(next)
}

/// The type in which a histogram's keys are printed.
pub(crate) fn key_type(steps: &Steps) -> FieldType {
    if let Steps::Dates(_) = steps { FieldType::Date } else { FieldType::Double }
}

fn as_micros(number: i128) -> i64 {
    number.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

#[cfg(test)]
mod tests {
    use jiff::tz::TimeZone;
    use proptest::prelude::*;
    use proptest::sample::select;
    use snapdex_query::{CalendarUnit, DateInterval};

    use super::*;

    const MINUTE: i64 = 60_000_000;
    /// At one minute past midnight on 28 October 1990, St John's went back to the day before.
    const CLOCKS_WENT_BACK: i64 = 657_081_060_000_000;

    proptest! {
        #[test]
        fn remembered_stretches_change_no_step(
            zone in select(vec!["UTC", "America/St_Johns", "Australia/Lord_Howe"]),
            interval in select(vec![
                DateInterval::Fixed(45 * MINUTE),
                DateInterval::Calendar(CalendarUnit::Day),
                DateInterval::Calendar(CalendarUnit::Month),
            ]),
            offset_minutes in select(vec![0, 90, -600]),
            minutes in prop::collection::vec(-2000..2000i64, 200),
        ) {
            let zone = TimeZone::get(zone).unwrap();
            let dates = DateSteps { interval, zone, offset_micros: offset_minutes * MINUTE };
            let steps = Steps::Dates(dates.clone());
            let mut stepper = Stepper::new(&steps, FieldType::Date);
            for micros in minutes.iter().map(|minutes| CLOCKS_WENT_BACK + minutes * MINUTE) {
                prop_assert_eq!(stepper.step(micros.into()), Some(dates.floor(micros).into()));
            }
            prop_assert!(!stepper.stretches.is_empty());
        }
    }
}
