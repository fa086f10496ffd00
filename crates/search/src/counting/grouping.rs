//! Sorting rows into groups by their values: for `terms`, histograms, `composite` and `cardinality`.
//!
//! A group is known across parts and shares by its [`Label`], which is dear to make for each row.
//! So within a part, rows are first told apart by a *code*, which is an ordinal or a number, and
//! only each code that turns up gets a label. A key of several fields has no code, and takes the
//! slow way.

use foldhash::HashMap;
use snapdex_query::{AggregationKind, Nulls, Order, Steps, Values};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{Doc, Ordinal, Reader};

use super::counts::{Counts, Window};
use crate::column::{Column, KeywordColumn};
use crate::deadline::Deadline;
use crate::docs::{DocSet, Rows};
use crate::label::Label;
use crate::round::malformed;
use crate::steps::Stepper;

/// How many codes are remembered at once.
const MAX_CODES: usize = 1 << 16;

/// How one aggregation labels rows.
pub(super) struct Grouping<'a> {
    sources: Vec<Source<'a>>,
    mapping: &'a Mapping,
    deadline: &'a Deadline,
}

/// One value of a label.
struct Source<'a> {
    values: &'a Values,
    rounding: Rounding<'a>,
    descending: bool,
    /// Where rows with no value go, if anywhere.
    nulls: Option<Nulls>,
}

enum Rounding<'a> {
    None,
    ToStep(Stepper<'a>),
    ToKey(Stepper<'a>),
}

/// Room to count a part's ordinals in, which is all zeros between parts.
#[derive(Default)]
pub(super) struct Scratch {
    counts: Vec<u32>,
    seen: Vec<Ordinal>,
    block: Vec<Ordinal>,
}

impl<'a> Grouping<'a> {
    pub fn new(
        kind: &'a AggregationKind,
        mapping: &'a Mapping,
        deadline: &'a Deadline,
    ) -> Result<Self> {
        let stepper = |values: &Values, steps: &'a Steps| {
            Stepper::new(steps, mapping.field(values.field).kind)
        };
        let only = |values, rounding, order: &[Order]| {
            let descending = order.last().is_some_and(|by_key| by_key.descending);
            vec![Source { values, rounding, descending, nulls: None }]
        };
        let sources = match kind {
            AggregationKind::Metric(metric) => only(&metric.values, Rounding::None, &[]),
            AggregationKind::Terms(terms) => only(&terms.values, Rounding::None, &terms.order),
            AggregationKind::Histogram(histogram) => {
                let rounding = Rounding::ToStep(stepper(&histogram.values, &histogram.steps));
                only(&histogram.values, rounding, &histogram.order)
            }
            AggregationKind::Composite(composite) => (composite.sources.iter())
                .map(|source| Source {
                    values: &source.values,
                    rounding: (source.steps.as_ref()).map_or(Rounding::None, |steps| {
                        Rounding::ToKey(stepper(&source.values, steps))
                    }),
                    descending: source.descending,
                    nulls: source.missing_bucket,
                })
                .collect(),
            _ => return Err(malformed()),
        };
        Ok(Grouping { sources, mapping, deadline })
    }

    /// Adds each row to the count of each of its groups.
    pub fn count(&mut self, rows: &Rows, counts: &mut Counts, scratch: &mut Scratch) -> Result<()> {
        let (mapping, deadline) = (self.mapping, self.deadline);
        let [source @ Source { nulls: None, .. }] = &mut self.sources[..] else {
            return rows
                .parts()
                .try_for_each(|(view, docs)| self.each_label(&view.part().reader(), docs, counts));
        };
        let (mut numbers, descending) = (HashMap::<i128, u64>::default(), source.descending);
        let flush = |numbers: &mut HashMap<i128, u64>, counts: &mut Counts| {
            numbers
                .drain()
                .for_each(|(at, count)| counts.add(Label::of_number(at, descending), count));
        };
        for (view, docs) in rows.parts() {
            let reader = view.part().reader();
            match Column::open(source.values, mapping, &reader) {
                Column::Keywords(column) => {
                    scratch.count(&column, docs, deadline)?;
                    scratch.drain(&column, descending, counts, deadline)?;
                }
                column => docs.each_block(deadline, |docs| {
                    source
                        .each_code(&column, docs, |_, code| *numbers.entry(code).or_default() += 1);
                    if numbers.len() > MAX_CODES {
                        flush(&mut numbers, counts);
                    }
                    Ok(())
                })?,
            }
        }
        flush(&mut numbers, counts);
        Ok(())
    }

    /// The rows of each of some groups. It is `None` if a key of several fields would put rows in
    /// groups more than `most` times.
    pub fn split<'r>(
        &mut self,
        rows: &Rows<'r>,
        labels: &[Label],
        most: u64,
    ) -> Result<Option<Vec<Rows<'r>>>> {
        let places: HashMap<_, _> = labels.iter().zip(0..).collect();
        let mut groups: Vec<_> = labels.iter().map(|_| Rows::default()).collect();
        let (mapping, deadline) = (self.mapping, self.deadline);
        let [source @ Source { nulls: None, .. }] = &mut self.sources[..] else {
            let mut splitter = Splitter::new(&places, most);
            for (view, docs) in rows.parts() {
                self.each_label(&view.part().reader(), docs, &mut splitter)?;
                for (place, doc) in splitter.found.drain(..) {
                    groups[place].extend(view, &[doc]);
                }
            }
            return Ok((splitter.room > 0).then_some(groups));
        };
        let (mut known, descending) = (HashMap::default(), source.descending);
        for (view, docs) in rows.parts() {
            let reader = view.part().reader();
            let column = Column::open(source.values, mapping, &reader);
            docs.each_block(deadline, |docs| {
                source.each_code(&column, docs, |at, code| {
                    let look_up = || places.get(&label_of(&column, code, descending)).copied();
                    if let Some(place) = *known.entry(code).or_insert_with(look_up) {
                        groups[place].extend(view, &docs[at..=at]);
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

    /// Gives `sink` each combination of each doc's values that is in its window.
    fn each_label(&mut self, reader: &Reader, docs: &DocSet, sink: &mut impl Sink) -> Result<()> {
        let open = |source: &Source<'a>| Column::open(source.values, self.mapping, reader);
        let columns: Vec<_> = self.sources.iter().map(open).collect();
        let mut values = vec![Vec::new(); columns.len()];
        docs.each_block(self.deadline, |docs| {
            for &doc in docs {
                self.sources[0].labels(&columns[0], doc, &mut values[0]);
                let window = sink.window();
                if values[0].iter().all(|first| window.is_before(first) || window.is_after(first)) {
                    continue;
                }
                for at in 1..columns.len() {
                    self.sources[at].labels(&columns[at], doc, &mut values[at]);
                }
                if values.iter().all(|labels| !labels.is_empty()) {
                    combine(&values, &mut Label::default(), doc, sink, self.deadline)?;
                }
            }
            Ok(())
        })
    }
}

/// What takes the labels of a key of several fields.
trait Sink {
    fn window(&self) -> &Window;
    fn take(&mut self, label: &Label, doc: Doc);
}

impl Sink for Counts {
    fn window(&self) -> &Window {
        Counts::window(self)
    }

    fn take(&mut self, label: &Label, _: Doc) {
        self.add(label.clone(), 1);
    }
}

/// Finds the docs of some groups, until it runs out of room.
struct Splitter<'a> {
    places: &'a HashMap<&'a Label, usize>,
    window: Window,
    found: Vec<(usize, Doc)>,
    room: u64,
}

impl<'a> Splitter<'a> {
    fn new(places: &'a HashMap<&'a Label, usize>, most: u64) -> Self {
        let labels = || places.keys().copied();
        let window = Window { first: labels().min().cloned(), last: labels().max().cloned() };
        Splitter { places, window, found: Vec::new(), room: most + 1 }
    }
}

impl Sink for Splitter<'_> {
    fn window(&self) -> &Window {
        &self.window
    }

    fn take(&mut self, label: &Label, doc: Doc) {
        if let Some(&place) = self.places.get(label) {
            self.found.push((place, doc));
            self.room = self.room.saturating_sub(1);
            if self.room == 0 {
                self.window.last = Some(Label::default());
            }
        }
    }
}

/// Extends `label` by one of each list of values, in every way. The combinations of arrays can be
/// astronomically many, so they are tried in order, and only as far as the window reaches.
fn combine(
    values: &[Vec<Label>],
    label: &mut Label,
    doc: Doc,
    sink: &mut impl Sink,
    deadline: &Deadline,
) -> Result<()> {
    let Some((first, rest)) = values.split_first() else {
        sink.take(label, doc);
        return deadline.spend(1);
    };
    let size_bytes = label.bytes().len();
    for value in first {
        label.truncate(size_bytes);
        label.append(value);
        if sink.window().is_before(label) {
            break;
        }
        if !sink.window().is_after(label) {
            combine(rest, label, doc, sink, deadline)?;
        }
    }
    Ok(())
}

impl Source<'_> {
    /// Visits each code of each doc, with the doc's place in `docs`.
    #[inline]
    fn each_code(&mut self, column: &Column, docs: &[Doc], mut each: impl FnMut(usize, i128)) {
        match column {
            Column::Keywords(column) => column.each(docs, |at, ordinal| each(at, ordinal.0.into())),
            Column::Numbers(column) => column.each(docs, |at, number| {
                self.rounding.apply(number).into_iter().for_each(|code| each(at, code));
            }),
        }
    }

    /// Replaces `labels` with the doc's, in order.
    fn labels(&mut self, column: &Column, doc: Doc, labels: &mut Vec<Label>) {
        labels.clear();
        let mut push = |code| labels.push(label_of(column, code, self.descending));
        match column {
            Column::Keywords(column) => column.each(&[doc], |_, ordinal| push(ordinal.0.into())),
            Column::Numbers(column) => {
                if let Some(number) = column.get(doc) {
                    return self.rounding.apply(number).into_iter().for_each(push);
                }
            }
        }
        labels.sort_unstable();
        if let Some(nulls) = self.nulls.filter(|_| labels.is_empty()) {
            labels.push(Label::default());
            labels[0].push_null(nulls);
        }
    }
}

impl Rounding<'_> {
    #[inline]
    fn apply(&mut self, number: i128) -> Option<i128> {
        match self {
            Rounding::None => Some(number),
            Rounding::ToStep(stepper) => stepper.step(number),
            Rounding::ToKey(stepper) => stepper.step(number).map(|step| stepper.key(step)),
        }
    }
}

fn label_of(column: &Column, code: i128, descending: bool) -> Label {
    match column {
        Column::Numbers(_) => Label::of_number(code, descending),
        Column::Keywords(column) => Label::of_text(column.text(Ordinal(code as u32)), descending),
    }
}

impl Scratch {
    fn count(&mut self, column: &KeywordColumn, docs: &DocSet, deadline: &Deadline) -> Result<()> {
        if self.counts.len() <= column.ordinals() {
            self.counts = vec![0; column.ordinals() + 1];
        }
        docs.each_block(deadline, |docs| {
            column.gather(docs, &mut self.block);
            // Whether an ordinal is new is not predictable, so it is noted without a branch.
            let mut new = 0;
            for at in 0..self.block.len() {
                let ordinal = self.block[at];
                let count = &mut self.counts[slot(ordinal)];
                self.block[new] = ordinal;
                new += usize::from(*count == 0);
                *count += 1;
            }
            self.seen.extend_from_slice(&self.block[..new]);
            Ok(())
        })
    }

    fn drain(
        &mut self,
        column: &KeywordColumn,
        descending: bool,
        counts: &mut Counts,
        deadline: &Deadline,
    ) -> Result<()> {
        for ordinal in self.seen.drain(..) {
            let count = std::mem::take(&mut self.counts[slot(ordinal)]);
            counts.add(Label::of_text(column.text(ordinal), descending), count.into());
            deadline.spend(1)?;
        }
        Ok(())
    }
}

/// Where an ordinal is counted. [`Ordinal::NULL`] comes first.
#[inline]
fn slot(ordinal: Ordinal) -> usize {
    ordinal.0.wrapping_add(1) as usize
}
