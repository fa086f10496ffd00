//! Groups whose key has several values, as a `composite`'s may.
//!
//! A row is in a group for each combination of its values, and sixteen arrays have astronomically
//! many. So a row's combinations are tried in the order of their labels, and only as far as the
//! window of labels that still matter.

use foldhash::HashMap;
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{Doc, View};

use super::counts::{Counts, Window};
use super::source::Source;
use crate::column::Column;
use crate::deadline::Deadline;
use crate::docs::Rows;
use crate::label::Label;

/// What takes the combinations.
pub(super) trait Sink<'r> {
    fn window(&self) -> &Window;
    fn take(&mut self, label: &Label, view: &'r View, doc: Doc);
}

impl<'r> Sink<'r> for Counts {
    fn window(&self) -> &Window {
        Counts::window(self)
    }

    fn take(&mut self, label: &Label, _: &'r View, _: Doc) {
        self.add(label, 1);
    }
}

/// Collects the rows of some groups, until it has run out of room.
pub(super) struct Splitter<'a, 'r> {
    places: HashMap<&'a Label, usize>,
    groups: Vec<Rows<'r>>,
    window: Window,
    room_docs: Option<u64>,
}

impl<'a, 'r> Splitter<'a, 'r> {
    pub fn new(labels: &'a [Label], room_docs: u64) -> Self {
        Splitter {
            places: labels.iter().zip(0..).collect(),
            groups: labels.iter().map(|_| Rows::default()).collect(),
            window: Window {
                first: labels.iter().min().cloned(),
                last: labels.iter().max().cloned(),
            },
            room_docs: Some(room_docs),
        }
    }

    /// The rows of each group, if there was room for them.
    pub fn finish(self) -> Option<Vec<Rows<'r>>> {
        self.room_docs.map(|_| self.groups)
    }
}

impl<'r> Sink<'r> for Splitter<'_, 'r> {
    fn window(&self) -> &Window {
        &self.window
    }

    fn take(&mut self, label: &Label, view: &'r View, doc: Doc) {
        if let Some(&place) = self.places.get(label) {
            self.groups[place].extend(view, &[doc]);
            self.room_docs = self.room_docs.and_then(|room| room.checked_sub(1));
            if self.room_docs.is_none() {
                self.window.last = Some(Label::default());
            }
        }
    }
}

/// Gives `sink` each combination of each row's values that is in its window.
pub(super) fn each_combination<'r>(
    sources: &mut [Source],
    mapping: &Mapping,
    rows: &Rows<'r>,
    deadline: &Deadline,
    sink: &mut impl Sink<'r>,
) -> Result<()> {
    let mut values = vec![Vec::new(); sources.len()];
    for (view, docs) in rows.parts() {
        let reader = view.part().reader();
        let columns: Vec<_> =
            sources.iter().map(|source| Column::open(source.values, mapping, &reader)).collect();
        let mut visit = |&doc: &Doc| {
            for (at, (source, column)) in sources.iter_mut().zip(&columns).enumerate() {
                source.labels(column, doc, &mut values[at]);
                // Most rows are ruled out by their first value.
                if values[at].iter().all(|value| at == 0 && sink.window().excludes(value)) {
                    return Ok(());
                }
            }
            combine(&values, &mut Label::default(), (view, doc), sink, deadline)
        };
        docs.each_block(deadline, |docs| docs.iter().try_for_each(&mut visit))?;
    }
    Ok(())
}

/// Extends `label` by one of each list of values, in every way.
fn combine<'r>(
    values: &[Vec<Label>],
    label: &mut Label,
    row: (&'r View, Doc),
    sink: &mut impl Sink<'r>,
    deadline: &Deadline,
) -> Result<()> {
    let Some((first, rest)) = values.split_first() else {
        sink.take(label, row.0, row.1);
        return deadline.spend(1);
    };
    let size_bytes = label.bytes().len();
    for value in first {
        label.truncate(size_bytes);
        label.append(value);
        if !sink.window().excludes(label) {
            combine(rest, label, row, sink, deadline)?;
        }
    }
    Ok(())
}
