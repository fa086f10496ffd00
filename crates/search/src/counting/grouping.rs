//! Sorting rows into groups by their values: for `terms`, histograms, `composite` and `cardinality`.
//!
//! With one source, rows are told apart by their codes, and only each code that turns up gets a
//! label. A key of several values has no code, and takes the slow way.

use foldhash::HashMap;
use snapdex_query::AggregationKind;
use snapdex_schema::{FieldType, Mapping, Result};

use super::combinations::{Splitter, each_combination};
use super::counts::Counts;
use super::ordinals::OrdinalCounts;
use super::source::{Source, label_of};
use crate::column::Column;
use crate::deadline::Deadline;
use crate::docs::Rows;
use crate::label::{Label, numbers_between};

/// How many codes are remembered at once.
const MAX_CODES: usize = 1 << 16;
/// How many docs may be held for a `composite`'s buckets at once, beyond one for each row.
const SPARE_DOCS: u64 = 1 << 22;

/// How one aggregation labels rows.
pub(super) struct Grouping<'a> {
    sources: Vec<Source<'a>>,
    mapping: &'a Mapping,
    deadline: &'a Deadline,
}

impl<'a> Grouping<'a> {
    pub fn new(
        of: &'a AggregationKind,
        mapping: &'a Mapping,
        deadline: &'a Deadline,
    ) -> Result<Self> {
        Ok(Grouping { sources: Source::all(of, mapping)?, mapping, deadline })
    }

    /// Adds each row to the count of each of its groups.
    pub fn count(
        self,
        rows: &Rows,
        counts: &mut Counts,
        ordinals: &mut OrdinalCounts,
    ) -> Result<()> {
        let Grouping { mut sources, mapping, deadline } = self;
        let [source @ Source { nulls: None, .. }] = &mut sources[..] else {
            return each_combination(&mut sources, mapping, rows, deadline, counts);
        };
        let (mut numbers, descending) = (HashMap::default(), source.descending);
        for (view, docs) in rows.parts() {
            let reader = view.part().reader();
            let column = Column::open(source.values, mapping, &reader);
            if let Column::Keywords(column) = &column {
                let tally = ordinals.tally(column, docs, deadline)?;
                ordinals.label(column, &tally, descending, counts, deadline)?;
                continue;
            }
            docs.each_block(deadline, |docs| {
                let window = counts.window();
                let reach =
                    numbers_between(window.first.as_ref(), window.last.as_ref(), descending);
                source.each_code(&column, docs, |_, code| match reach.contains(&code) {
                    true => *numbers.entry(code).or_default() += 1,
                    false => counts.add_outside(1),
                });
                if numbers.len() > MAX_CODES {
                    drain(&mut numbers, descending, counts);
                }
                Ok(())
            })?;
        }
        drain(&mut numbers, descending, counts);
        Ok(())
    }

    /// Counts the `wanted` largest groups, any that tie with them, and perhaps others.
    pub fn count_largest(
        mut self,
        rows: &Rows,
        wanted: usize,
        ordinals: &mut OrdinalCounts,
    ) -> Result<Counts> {
        if let [source @ Source { nulls: None, .. }] = &mut self.sources[..]
            && !matches!(self.mapping.field(source.values.field).kind, FieldType::Keyword { .. })
        {
            return largest_numbers(source, self.mapping, rows, wanted, self.deadline);
        }
        let mut counts = Counts::of_all();
        self.count(rows, &mut counts, ordinals)?;
        Ok(counts)
    }

    /// The rows of each of some groups. It is `None` if that would take too much memory at once,
    /// which a single group never does.
    pub fn split<'r>(self, rows: &Rows<'r>, labels: &[Label]) -> Result<Option<Vec<Rows<'r>>>> {
        let Grouping { mut sources, mapping, deadline } = self;
        let [source @ Source { nulls: None, .. }] = &mut sources[..] else {
            let mut splitter = Splitter::new(labels, rows.len() + SPARE_DOCS);
            each_combination(&mut sources, mapping, rows, deadline, &mut splitter)?;
            return Ok(splitter.finish());
        };
        let places: HashMap<_, usize> = labels.iter().zip(0..).collect();
        let mut groups: Vec<_> = labels.iter().map(|_| Rows::default()).collect();
        let (mut known, descending) = (HashMap::default(), source.descending);
        for (view, docs) in rows.parts() {
            let reader = view.part().reader();
            let column = Column::open(source.values, mapping, &reader);
            docs.each_block(deadline, |docs| {
                source.each_code(&column, docs, |at, code| {
                    let look_up = || places.get(&label_of(&column, code, descending)).copied();
                    if let Some(place) = *known.entry(code).or_insert_with(look_up) {
                        groups[place].extend(view, &[docs[at]]);
                    }
                });
                if known.len() > MAX_CODES {
                    known.clear();
                }
                Ok(())
            })?;
            if matches!(column, Column::Keywords(_)) {
                known.clear();
            }
        }
        Ok(Some(groups))
    }
}

/// A number means the same in every part, so the largest groups are known before any has a label.
fn largest_numbers(
    source: &mut Source,
    mapping: &Mapping,
    rows: &Rows,
    wanted: usize,
    deadline: &Deadline,
) -> Result<Counts> {
    let mut numbers = HashMap::<i128, u64>::default();
    for (view, docs) in rows.parts() {
        let reader = view.part().reader();
        let column = Column::open(source.values, mapping, &reader);
        docs.each_block(deadline, |docs| {
            source.each_code(&column, docs, |_, code| *numbers.entry(code).or_default() += 1);
            Ok(())
        })?;
    }
    let (floor, mut counts) =
        (nth_largest(numbers.values().copied().collect(), wanted), Counts::of_all());
    for (number, count) in numbers {
        match count >= floor {
            true => counts.add(&Label::of_number(number, source.descending), count),
            false => counts.add_outside(count),
        }
    }
    Ok(counts)
}

/// The `n`-th largest of `counts`, from 1, or 0 if there are fewer.
fn nth_largest(mut counts: Vec<u64>, n: usize) -> u64 {
    match n.checked_sub(1).filter(|&at| at < counts.len()) {
        Some(at) => *counts.select_nth_unstable_by_key(at, |&count| std::cmp::Reverse(count)).1,
        None => 0,
    }
}

fn drain(numbers: &mut HashMap<i128, u64>, descending: bool, counts: &mut Counts) {
    counts.reserve(numbers.len());
    for (number, count) in numbers.drain() {
        counts.add(&Label::of_number(number, descending), count);
    }
}
