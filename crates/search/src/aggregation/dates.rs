//! Finding the step of many dates without a calendar.
//!
//! Time is cut into cells of 2^n microseconds, a little shorter than a step, so that a cell nearly
//! always holds at most one boundary between steps. The calendar is asked about each cell that the
//! rows keep falling into, and from then on a shift and a comparison give a row's step. Cells that
//! no row falls into cost nothing, so one date in the year 9999 is just one more cell.

use snapdex_query::{CalendarUnit, DateInterval, DateSteps};
use snapdex_segment::vectorised;

use super::block::{BucketOrdinal, Runs};
use super::scan::Scan;
use super::table::GroupTable;
use crate::steps::stretch_around;

/// Finding a cell's boundary costs about as much as rounding this many dates.
const ROWS_BEFORE_RESOLVING: u32 = 12;
/// Beyond this many cells, all are forgotten.
const MAX_CELLS: usize = 1 << 18;
/// Stands for a key that the calendar must be asked for. No step has it as its key.
const UNKNOWN: i64 = i64::MAX;

/// Turns dates into the keys of their steps.
pub(super) struct DateRounding<'a> {
    steps: &'a DateSteps,
    shift: u32,
    table: GroupTable,
    /// By the ordinals of `table`.
    cells: Vec<Cell>,
    row_cells: Vec<i64>,
    row_ordinals: Vec<BucketOrdinal>,
    runs: Runs,
}

#[derive(Clone, Copy)]
struct Cell {
    boundary: i64,
    /// The keys of the dates before the boundary, and of the others.
    keys: [i64; 2],
    rows: u32,
}

impl<'a> DateRounding<'a> {
    pub fn new(steps: &'a DateSteps) -> Self {
        const HOUR_MICROS: i64 = 3_600_000_000;
        let shortest_step_micros = match steps.interval {
            DateInterval::Fixed(micros) | DateInterval::Clock(micros) => micros,
            DateInterval::Calendar(CalendarUnit::Day) => 23 * HOUR_MICROS,
            DateInterval::Calendar(CalendarUnit::Week) => 6 * 24 * HOUR_MICROS,
            DateInterval::Calendar(CalendarUnit::Month) => 27 * 24 * HOUR_MICROS,
            DateInterval::Calendar(CalendarUnit::Quarter) => 89 * 24 * HOUR_MICROS,
            DateInterval::Calendar(CalendarUnit::Year) => 364 * 24 * HOUR_MICROS,
        };
        DateRounding {
            steps,
            shift: shortest_step_micros.max(1).ilog2(),
            table: GroupTable::default(),
            cells: Vec::new(),
            row_cells: Vec::new(),
            row_ordinals: Vec::new(),
            runs: Runs::default(),
        }
    }

    /// Forgets the keys that it has been given.
    pub fn clear(&mut self) {
        self.table = GroupTable::default();
        self.cells.clear();
    }

    /// Replaces each date with the key that `key_of` gives to the start of its step.
    pub fn round(&mut self, dates: &mut [i64], mut key_of: impl FnMut(i64) -> i64, scan: &Scan) {
        if self.cells.len() > MAX_CELLS {
            self.clear();
        }
        self.row_cells.resize(dates.len(), 0);
        let shift = self.shift;
        vectorised(
            #[inline(always)]
            || {
                self.row_cells
                    .iter_mut()
                    .zip(&*dates)
                    .for_each(|(cell, date)| *cell = date >> shift)
            },
        );
        self.table.look_up(&self.row_cells, None, &mut self.row_ordinals, scan);
        self.cells.resize(self.table.len(), Cell { boundary: 0, keys: [UNKNOWN; 2], rows: 0 });

        let mut round_each = |dates: &mut [i64], ordinals: &[BucketOrdinal], cells: &mut [Cell]| {
            for (date, &ordinal) in dates.iter_mut().zip(ordinals) {
                let cell = &mut cells[ordinal as usize];
                *date = match cell.keys[usize::from(*date >= cell.boundary)] {
                    UNKNOWN => cell.ask_calendar(*date, self.steps, shift, &mut key_of),
                    key => key,
                };
            }
        };
        if !self.runs.find(&self.row_ordinals, None) {
            return round_each(dates, &self.row_ordinals, &mut self.cells);
        }
        for run in self.runs.iter() {
            // The first rows of a run resolve its cell, if that can be done.
            let ordinal = self.row_ordinals[run.start];
            let head = run.len().min(ROWS_BEFORE_RESOLVING as usize);
            let (head, rest) = dates[run.clone()].split_at_mut(head);
            round_each(head, &self.row_ordinals[run.clone()], &mut self.cells);
            match self.cells[ordinal as usize] {
                Cell { keys: [UNKNOWN, _], .. } => {
                    round_each(rest, &self.row_ordinals[run], &mut self.cells)
                }
                Cell { boundary, keys: [before, after], .. } => vectorised(
                    #[inline(always)]
                    || {
                        rest.iter_mut()
                            .for_each(|it| *it = if *it < boundary { before } else { after })
                    },
                ),
            }
        }
    }
}

impl Cell {
    /// The key of a date in this cell. It resolves the cell, once that is worth the trouble.
    #[cold]
    fn ask_calendar(
        &mut self,
        date: i64,
        steps: &DateSteps,
        shift: u32,
        key_of: &mut impl FnMut(i64) -> i64,
    ) -> i64 {
        self.rows = self.rows.saturating_add(1);
        let first = date >> shift << shift;
        let last = first | ((1 << shift) - 1);
        if self.rows == ROWS_BEFORE_RESOLVING
            && let Some((boundary, starts)) = boundary_between(steps, first, last)
        {
            self.boundary = boundary;
            self.keys = starts.map(&mut *key_of);
        }
        key_of(steps.floor(date))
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
            let shift = DateRounding::new(&steps).shift;
            let mut resolved = 0;
            for date in minutes.iter().map(|minutes| CLOCKS_WENT_BACK + minutes * MINUTE) {
                let rows = ROWS_BEFORE_RESOLVING - 1;
                let mut cell = Cell { boundary: 0, keys: [UNKNOWN; 2], rows };
                cell.ask_calendar(date, &steps, shift, &mut |start| start);
                let key = cell.keys[usize::from(date >= cell.boundary)];
                prop_assert!(key == UNKNOWN || key == steps.floor(date));
                resolved += usize::from(key != UNKNOWN);
            }
            prop_assert!(resolved > 0);
        }
    }
}
