//! Rounds many dates to their histogram steps, with few calendar lookups.
//!
//! Time is cut into *cells* of 2^n microseconds, a little shorter than a step, so a cell nearly
//! always contains at most one boundary between steps. Once enough rows have fallen into a cell,
//! its boundary is looked up in the calendar and cached. From then on a shift and a comparison give
//! a row's step. Empty cells cost nothing, so one date in the year 9999 is just one more cell.
//!
//! Rows are often nearly in the order of their dates. Then a zone's bounds usually show that it is
//! all in one step, and its dates are not read at all.

use std::ops::Range;

use snapdex_query::{CalendarUnit, DateBucketing, DateInterval};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, NumericColumn, bounds_of};

use super::column_readers::ZoneMapBounds;
use super::part_scan::PartScanInfo;
use crate::histogram_steps::stretch_around;

/// Finding a cell's boundary in a calendar costs about as much as rounding this many dates.
const ROWS_BEFORE_RESOLVING: u32 = 12;
const INITIAL_CELLS: usize = 64;
const MAX_CELLS: usize = 1 << 16;
/// This many neighbours are rounded together if they are in one step.
const RUN_ROWS: usize = 32;
/// Marks a key that must be looked up in the calendar. No step has this key.
const UNKNOWN: i64 = i64::MAX;
const HOUR_MICROS: i64 = 3_600_000_000;

/// Turns dates into the keys of their steps.
pub(super) struct DateRounding<'a> {
    calendar: RoundingCalendar<'a>,
    /// A direct-mapped cache: a cell's place is given by the low bits of its number.
    cells: Vec<DateRoundingCacheEntry>,
    /// How many cells have taken the place of another since the cache last grew.
    evictions: usize,
    zones: ZoneMapBounds,
    dates: Vec<i64>,
}

struct RoundingCalendar<'a> {
    steps: &'a DateBucketing,
    /// A cell has `2^shift` microseconds.
    shift: u32,
    /// The length of every step, if they all have the same.
    step_micros: Option<i64>,
}

#[derive(Clone, Copy)]
struct DateRoundingCacheEntry {
    /// The cell's number: any of its dates, shifted right by `shift`.
    number: i64,
    boundary: i64,
    /// The keys of the dates before the boundary, and of the others.
    keys: [i64; 2],
    rows: u32,
}

impl<'a> DateRounding<'a> {
    pub fn new(steps: &'a DateBucketing) -> Self {
        DateRounding {
            calendar: RoundingCalendar::new(steps),
            cells: vec![DateRoundingCacheEntry::EMPTY; INITIAL_CELLS],
            evictions: 0,
            zones: ZoneMapBounds::default(),
            dates: Vec::new(),
        }
    }

    /// Forgets the cached keys.
    pub fn clear(&mut self) {
        self.cells = vec![DateRoundingCacheEntry::EMPTY; INITIAL_CELLS];
    }

    /// Replaces `keys` with the keys of some docs, none of which is NULL in the field. If it
    /// returns run lengths, `keys` has only one key for each run.
    pub fn read(
        &mut self,
        field: FieldId,
        docs: &[Doc],
        keys: &mut Vec<i64>,
        mut key_of: impl FnMut(i64) -> i64,
        scan: &PartScanInfo,
    ) -> Result<Option<Vec<u32>>> {
        let mut dates = std::mem::take(&mut self.dates);
        let stretches = self.stretches(field, docs, &mut key_of, scan)?;
        let unread =
            stretches.iter().filter(|(key, _)| key.is_none()).map(|(_, rows)| &docs[rows.clone()]);
        if stretches.is_empty() || 2 * unread.clone().map(<[_]>::len).sum::<usize>() > docs.len() {
            scan.reader.numbers(field).gather(docs, &mut dates)?;
            self.round(&dates, keys, key_of);
            self.dates = dates;
            return Ok(None);
        }
        // The zones that have several steps are read together, so that their cache misses overlap.
        let mut rounded = Vec::new();
        scan.reader.numbers(field).gather(&Vec::from_iter(unread).concat(), &mut dates)?;
        self.round(&dates, &mut rounded, key_of);
        self.dates = dates;

        keys.clear();
        let mut lengths = Vec::new();
        let mut push_run = |key: i64, len: usize| match lengths.last_mut() {
            Some(last) if keys.last() == Some(&key) => *last += len as u32,
            _ => {
                keys.push(key);
                lengths.push(len as u32);
            }
        };
        let mut rounded = &rounded[..];
        for (key, rows) in stretches {
            if let Some(key) = key {
                push_run(key, rows.len());
            } else {
                let own = rounded.split_off(..rows.len()).expect("these rows have been read");
                own.chunk_by(|a, b| a == b).for_each(|run| push_run(run[0], run.len()));
            }
        }
        Ok(Some(lengths))
    }

    /// Splits the rows into ranges, each with its key if the zone map shows that all its rows have
    /// the same one. The result is empty if the zone map is not worth reading.
    fn stretches(
        &mut self,
        field: FieldId,
        docs: &[Doc],
        key_of: &mut impl FnMut(i64) -> i64,
        scan: &PartScanInfo,
    ) -> Result<Vec<(Option<i64>, Range<usize>)>> {
        let mut stretches = Vec::new();
        if !self.zones.read(field, docs, scan)? {
            return Ok(stretches);
        }
        let mut start = 0;
        let mut push = |key, end: usize| {
            if start < end {
                stretches.push((key, std::mem::replace(&mut start, end)..end));
            }
        };
        let mut last_key = None;
        for place in 0..self.zones.zones.len() {
            let key = self.only_key(self.zones.least[place], self.zones.greatest[place], key_of);
            if key != last_key {
                let zone = self.zones.zones[place];
                push(last_key, docs.partition_point(|doc| doc.0 / NumericColumn::ZONE_DOCS < zone));
                last_key = key;
            }
        }
        push(last_key, docs.len());
        Ok(stretches)
    }

    /// Replaces `keys` with the key that `key_of` gives to the start of each date's step.
    pub fn round(
        &mut self,
        dates: &[i64],
        keys: &mut Vec<i64>,
        mut key_of: impl FnMut(i64) -> i64,
    ) {
        keys.resize(dates.len(), UNKNOWN);
        for (dates, keys) in dates.chunks(RUN_ROWS).zip(keys.chunks_mut(RUN_ROWS)) {
            let ends = [dates[0], dates[dates.len() - 1]];
            if ends[0].abs_diff(ends[1]) >> self.calendar.shift == 0
                && let Some((least, most)) = bounds_of(dates)
                && let Some(key) = self.only_key(least, most, &mut key_of)
            {
                keys.fill(key);
            } else if !round_in_cells(&self.cells, self.calendar.shift, dates, keys) {
                for (&date, key) in dates.iter().zip(keys).filter(|(_, key)| **key == UNKNOWN) {
                    *key = self.key_of(date, &mut key_of);
                }
            }
        }
    }

    #[inline]
    fn key_of(&mut self, date: i64, key_of: &mut impl FnMut(i64) -> i64) -> i64 {
        match key_in_cells(&self.cells, date >> self.calendar.shift, date) {
            UNKNOWN => self.ask_calendar(date, key_of),
            key => key,
        }
    }

    /// The key of all dates from `least` to `most`, if the cells show that they all have the same
    /// one.
    #[inline]
    fn only_key(
        &mut self,
        least: i64,
        most: i64,
        key_of: &mut impl FnMut(i64) -> i64,
    ) -> Option<i64> {
        let [first, last] = [least, most].map(|date| date >> self.calendar.shift);
        if least > most || last.abs_diff(first) > 1 {
            return None;
        }
        let key = self.key_of(least, key_of);
        // Each cell must have that key at both ends. A date in the other cell is before or after
        // this one's boundary, as the cell's own end is.
        let has_key = |cells: &[DateRoundingCacheEntry], number, date| {
            key_in_cells(cells, number, date) == key
        };
        let is_only = has_key(&self.cells, first, most)
            && (first == last
                || self.key_of(most, key_of) == key && has_key(&self.cells, last, least));
        is_only.then_some(key)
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
            *cell = DateRoundingCacheEntry { number, ..DateRoundingCacheEntry::EMPTY };
        }
        cell.ask_calendar(date, &self.calendar, key_of)
    }
}

/// Gives each date its key or else [`UNKNOWN`], and returns whether all are known.
#[inline(never)]
fn round_in_cells(
    cells: &[DateRoundingCacheEntry],
    shift: u32,
    dates: &[i64],
    keys: &mut [i64],
) -> bool {
    let mut are_known = true;
    for (key, &date) in keys.iter_mut().zip(dates) {
        *key = key_in_cells(cells, date >> shift, date);
        are_known &= *key != UNKNOWN;
    }
    are_known
}

/// The key of a date in the cell with this number. It is [`UNKNOWN`] unless that cell is resolved.
#[inline(always)]
fn key_in_cells(cells: &[DateRoundingCacheEntry], number: i64, date: i64) -> i64 {
    let cell = &cells[number as usize & (cells.len() - 1)];
    if cell.number == number { cell.key_of(date) } else { UNKNOWN }
}

impl DateRoundingCacheEntry {
    const EMPTY: DateRoundingCacheEntry =
        DateRoundingCacheEntry { number: 0, boundary: 0, keys: [UNKNOWN; 2], rows: 0 };

    #[inline(always)]
    fn key_of(&self, date: i64) -> i64 {
        self.keys[usize::from(date >= self.boundary)]
    }

    fn ask_calendar(
        &mut self,
        date: i64,
        calendar: &RoundingCalendar,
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

impl<'a> RoundingCalendar<'a> {
    fn new(steps: &'a DateBucketing) -> Self {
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
        RoundingCalendar { steps, shift: shortest_micros.max(1).ilog2(), step_micros }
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
fn boundary_between(steps: &DateBucketing, first: i64, last: i64) -> Option<(i64, [i64; 2])> {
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
            let steps = DateBucketing { interval, zone, offset_micros: offset_minutes * MINUTE };
            let calendar = RoundingCalendar::new(&steps);
            let mut resolved = 0;
            for date in minutes.iter().map(|minutes| CLOCKS_WENT_BACK + minutes * MINUTE) {
                let mut cell = DateRoundingCacheEntry { rows: ROWS_BEFORE_RESOLVING - 1, ..DateRoundingCacheEntry::EMPTY };
                cell.ask_calendar(date, &calendar, &mut |start| start);
                let key = cell.keys[usize::from(date >= cell.boundary)];
                prop_assert!(key == UNKNOWN || key == steps.floor(date));
                resolved += usize::from(key != UNKNOWN);
            }
            prop_assert!(resolved > 0);
        }
    }
}
