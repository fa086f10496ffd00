//! Finding the step of many dates without a calendar.
//!
//! Time is cut into cells of 2^n microseconds, a little shorter than a step, so that a cell nearly
//! always holds at most one boundary between steps. The calendar is asked about each cell that the
//! rows keep falling into, and from then on a shift and a comparison give a row's step. Cells that
//! no row falls into cost nothing, so one date in the year 9999 is just one more cell.
//!
//! Rows are often nearly in the order of their dates. Then a zone's bounds usually show that it is
//! all in one step, and its dates are not read at all.

use snapdex_query::{CalendarUnit, DateInterval, DateSteps};
use snapdex_schema::FieldId;
use snapdex_segment::{Doc, Numbers, bounds_of};

use super::columns::ZoneBounds;
use super::scan::Scan;
use crate::steps::stretch_around;

/// Finding a cell's boundary in a calendar costs about as much as rounding this many dates.
const ROWS_BEFORE_RESOLVING: u32 = 12;
const INITIAL_CELLS: usize = 64;
const MAX_CELLS: usize = 1 << 16;
/// This many neighbours are rounded together if they are in one step.
const RUN_ROWS: usize = 64;
/// Stands for a key that the calendar must be asked for. No step has it as its key.
const UNKNOWN: i64 = i64::MAX;
const HOUR_MICROS: i64 = 3_600_000_000;

/// Turns dates into the keys of their steps.
pub(super) struct DateRounding<'a> {
    calendar: Calendar<'a>,
    /// A direct-mapped cache: a cell's place is given by the low bits of its number.
    cells: Vec<Cell>,
    /// How many cells have taken the place of another since the cache last grew.
    evictions: usize,
    zones: ZoneBounds,
    dates: Vec<i64>,
}

struct Calendar<'a> {
    steps: &'a DateSteps,
    /// A cell has `2^shift` microseconds.
    shift: u32,
    /// The length of every step, if they all have the same.
    step_micros: Option<i64>,
}

#[derive(Clone, Copy)]
struct Cell {
    /// What its dates are when they have been shifted.
    number: i64,
    boundary: i64,
    /// The keys of the dates before the boundary, and of the others.
    keys: [i64; 2],
    rows: u32,
}

impl<'a> DateRounding<'a> {
    pub fn new(steps: &'a DateSteps) -> Self {
        DateRounding {
            calendar: Calendar::new(steps),
            cells: vec![Cell::EMPTY; INITIAL_CELLS],
            evictions: 0,
            zones: ZoneBounds::default(),
            dates: Vec::new(),
        }
    }

    /// Forgets the keys that it has been given.
    pub fn clear(&mut self) {
        self.cells = vec![Cell::EMPTY; INITIAL_CELLS];
    }

    /// Replaces `keys` with those of some docs, none of which is NULL in the field.
    pub fn read(
        &mut self,
        field: FieldId,
        docs: &[Doc],
        keys: &mut Vec<i64>,
        mut key_of: impl FnMut(i64) -> i64,
        scan: &Scan,
    ) {
        let column = scan.reader.numbers(field);
        if !self.zones.read(field, docs, scan) {
            column.gather(docs, keys);
            return self.round(keys, key_of);
        }
        keys.clear();
        let ends = bounds_of(&self.zones.least).zip(bounds_of(&self.zones.greatest));
        if let Some(key) = ends.and_then(|((least, _), (_, most))| self.only_key(least, most)) {
            return keys.resize(docs.len(), key);
        }
        let mut place = 0;
        while keys.len() < docs.len() {
            // Neighbouring zones go together if they are in the same step, or if all must be read.
            let ZoneBounds { zones, least, greatest } = &self.zones;
            let key_at = |place: usize| self.only_key(least[place], greatest[place]);
            let key = key_at(place);
            place =
                (place + 1..zones.len()).find(|&next| key_at(next) != key).unwrap_or(zones.len());
            let is_before =
                |doc: &Doc| zones.get(place).is_none_or(|&end| doc.0 / Numbers::ZONE_DOCS < end);
            let end = docs.partition_point(is_before);
            if let Some(key) = key {
                keys.resize(end, key);
            } else {
                let mut dates = std::mem::take(&mut self.dates);
                column.gather(&docs[keys.len()..end], &mut dates);
                self.round(&mut dates, &mut key_of);
                keys.extend_from_slice(&dates);
                self.dates = dates;
            }
        }
    }

    /// Replaces each date with the key that `key_of` gives to the start of its step.
    pub fn round(&mut self, dates: &mut [i64], mut key_of: impl FnMut(i64) -> i64) {
        for run in dates.chunks_mut(RUN_ROWS) {
            if self.only_key(run[0], run[0].max(run[run.len() - 1])).is_some()
                && let Some(key) =
                    bounds_of(run).and_then(|(least, most)| self.only_key(least, most))
            {
                run.fill(key);
                continue;
            }
            let mut rest = run;
            while let Some(row) = round_until_unknown(&self.cells, self.calendar.shift, rest) {
                rest[row] = self.ask_calendar(rest[row], &mut key_of);
                rest = &mut rest[row + 1..];
            }
        }
    }

    /// The key of all dates from `least` to `most`, if the cells show that they have but one.
    #[inline]
    fn only_key(&self, least: i64, most: i64) -> Option<i64> {
        let [first, last] = [least, most].map(|date| date >> self.calendar.shift);
        let keys_in = |number: i64| {
            let cell = &self.cells[number as usize & (self.cells.len() - 1)];
            // A date in the other cell is before or after this one's boundary, as it should be.
            (cell.number == number).then(|| [least, most].map(|date| cell.key_of(date)))
        };
        if least > most || last.abs_diff(first) > 1 {
            return None;
        }
        let keys = keys_in(first)?;
        (keys[0] == keys[1] && keys[0] != UNKNOWN && keys_in(last)? == keys).then_some(keys[0])
    }

    /// The key of a date whose cell is not resolved. It resolves the cell, once that is worth it.
    #[cold]
    fn ask_calendar(&mut self, date: i64, key_of: &mut impl FnMut(i64) -> i64) -> i64 {
        let number = date >> self.calendar.shift;
        if self.evictions > self.cells.len() / 16 && self.cells.len() < MAX_CELLS {
            // Each cell is copied to all the places that it might now have.
            self.cells = self.cells.repeat(4);
            self.evictions = 0;
        }
        let last_place = self.cells.len() - 1;
        let cell = &mut self.cells[number as usize & last_place];
        if cell.number != number {
            let is_at_home = (cell.number ^ number) as usize & last_place == 0;
            self.evictions += usize::from(is_at_home && cell.rows > 0);
            *cell = Cell { number, ..Cell::EMPTY };
        }
        cell.ask_calendar(date, &self.calendar, key_of)
    }
}

/// Replaces dates with their keys, and stops at the first whose cell is not resolved.
#[inline(never)]
fn round_until_unknown(cells: &[Cell], shift: u32, dates: &mut [i64]) -> Option<usize> {
    let last_place = cells.len().checked_sub(1)?;
    for (row, date) in dates.iter_mut().enumerate() {
        let number = *date >> shift;
        let cell = &cells[number as usize & last_place];
        let key = cell.key_of(*date);
        if cell.number != number || key == UNKNOWN {
            return Some(row);
        }
        *date = key;
    }
    None
}

impl Cell {
    const EMPTY: Cell = Cell { number: 0, boundary: 0, keys: [UNKNOWN; 2], rows: 0 };

    #[inline(always)]
    fn key_of(&self, date: i64) -> i64 {
        self.keys[usize::from(date >= self.boundary)]
    }

    fn ask_calendar(
        &mut self,
        date: i64,
        calendar: &Calendar,
        key_of: &mut impl FnMut(i64) -> i64,
    ) -> i64 {
        self.rows = self.rows.saturating_add(1);
        let first = date >> calendar.shift << calendar.shift;
        let last = first | ((1 << calendar.shift) - 1);
        let found = calendar.regular_boundary(first, last).or_else(|| {
            (self.rows == ROWS_BEFORE_RESOLVING)
                .then(|| boundary_between(calendar.steps, first, last))?
        });
        let Some((boundary, starts)) = found else { return key_of(calendar.steps.floor(date)) };
        self.boundary = boundary;
        self.keys = starts.map(key_of);
        self.key_of(date)
    }
}

impl<'a> Calendar<'a> {
    fn new(steps: &'a DateSteps) -> Self {
        let (shortest_micros, usual_micros) = match steps.interval {
            DateInterval::Fixed(micros) | DateInterval::Clock(micros) => (micros, Some(micros)),
            DateInterval::Calendar(CalendarUnit::Day) => (23 * HOUR_MICROS, Some(24 * HOUR_MICROS)),
            DateInterval::Calendar(CalendarUnit::Week) => {
                (6 * 24 * HOUR_MICROS, Some(7 * 24 * HOUR_MICROS))
            }
            DateInterval::Calendar(CalendarUnit::Month) => (27 * 24 * HOUR_MICROS, None),
            DateInterval::Calendar(CalendarUnit::Quarter) => (89 * 24 * HOUR_MICROS, None),
            DateInterval::Calendar(CalendarUnit::Year) => (364 * 24 * HOUR_MICROS, None),
        };
        let step_micros = usual_micros.filter(|_| steps.zone.to_fixed_offset().is_ok());
        Calendar { steps, shift: shortest_micros.max(1).ilog2(), step_micros }
    }

    /// As [`boundary_between`], by arithmetic, if all steps have the same length.
    fn regular_boundary(&self, first: i64, last: i64) -> Option<(i64, [i64; 2])> {
        /// Far beyond this, dates are no longer told apart.
        const MAX_MICROS: u64 = 1 << 60;
        let is_near =
            [first, last, self.steps.offset_micros].iter().all(|it| it.unsigned_abs() < MAX_MICROS);
        let step_micros = self.step_micros.filter(|_| is_near)?;
        let start = self.steps.floor(last);
        Some(if start <= first {
            (first, [start; 2])
        } else {
            (start, [start - step_micros, start])
        })
    }
}

/// Where the step changes from `first` to `last`, and the steps before and after. It is `None` if
/// it changes more than once, as it may where the clock jumps.
fn boundary_between(steps: &DateSteps, first: i64, last: i64) -> Option<(i64, [i64; 2])> {
    let mut starts = [steps.floor(first); 2];
    let mut boundary = None;
    let mut date = first;
    // A long cell may have several jumps of the clock, each of which ends a stretch.
    for _ in 0..16 {
        date = stretch_around(steps, date, starts[1])?.end;
        if date > last {
            return Some((boundary.unwrap_or(first), starts));
        }
        let start = steps.floor(date);
        if start != starts[1] && boundary.replace(date).is_some() {
            return None;
        }
        starts[1] = start;
    }
    None
}

#[cfg(test)]
mod tests {
    use jiff::tz::TimeZone;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    const MINUTE: i64 = 60_000_000;
    /// At one minute past midnight on 28 October 1990, St John's went back to the day before.
    const CLOCKS_WENT_BACK: i64 = 657_081_060_000_000;

    proptest! {
        #[test]
        fn resolved_cells_change_no_step(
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
            let steps = DateSteps { interval, zone, offset_micros: offset_minutes * MINUTE };
            let calendar = Calendar::new(&steps);
            let mut resolved = 0;
            for date in minutes.iter().map(|minutes| CLOCKS_WENT_BACK + minutes * MINUTE) {
                let mut cell = Cell { rows: ROWS_BEFORE_RESOLVING - 1, ..Cell::EMPTY };
                cell.ask_calendar(date, &calendar, &mut |start| start);
                let key = cell.keys[usize::from(date >= cell.boundary)];
                prop_assert!(key == UNKNOWN || key == steps.floor(date));
                resolved += usize::from(key != UNKNOWN);
            }
            prop_assert!(resolved > 0);
        }
    }
}
