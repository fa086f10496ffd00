//! Keeping the best hits of a share, and of all shares.
//!
//! A hit's place in the order is its [`Label`]. Writing one means reading the doc's key, so it is
//! done only for docs whose first sort value is within reach: between `search_after` and the worst
//! hit that is still kept. Only the final few have their `_source` read.

use std::ops::RangeInclusive;

use snapdex_query::{Request, SortBy, SortKey};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{Doc, KeyRef, Keys, Reader, View};

use crate::column::Column;
use crate::deadline::Deadline;
use crate::label::{Label, number_of_double, numbers_between};
use crate::round::{Hit, Hits, malformed};
use crate::text::source_json;

/// The best hits so far.
pub(crate) struct Collector<'a> {
    request: &'a Request,
    total: u64,
    max_score: Option<f32>,
    kept: Vec<Candidate<'a>>,
    /// How many may be kept before the worst are dropped.
    room: usize,
    after: Option<Label>,
    worst: Option<Label>,
    /// If a doc's first sort value is a number outside this, it is no hit.
    reach: RangeInclusive<i128>,
}

struct Candidate<'a> {
    label: Label,
    view: &'a View,
    doc: Doc,
    score: f32,
}

/// Where the sort values of one part's docs come from.
pub(crate) struct SortColumns<'a, 'r> {
    view: &'a View,
    keys: Keys<'r>,
    /// One for each sort key that is a field.
    columns: Vec<Option<Column<'r>>>,
}

impl<'a: 'r, 'r> SortColumns<'a, 'r> {
    pub fn open(
        sort: &'a [SortKey],
        mapping: &Mapping,
        view: &'a View,
        reader: &'r Reader,
    ) -> Self {
        let columns = sort.iter().map(|key| match &key.by {
            SortBy::Field { values, .. } => Some(Column::open(values, mapping, reader)),
            SortBy::Score | SortBy::Id => None,
        });
        SortColumns { view, keys: reader.keys(), columns: columns.collect() }
    }
}

impl<'a> Collector<'a> {
    pub fn new(request: &'a Request) -> Self {
        let after = request.search_after.as_ref().map(|values| {
            let mut label = Label::default();
            for (key, value) in request.sort.iter().zip(values) {
                label.push_scalar(value.as_ref(), key.descending, key.nulls);
            }
            label
        });
        let mut collector = Collector {
            request,
            total: 0,
            max_score: None,
            kept: Vec::new(),
            room: 2 * wanted(request),
            after,
            worst: None,
            reach: i128::MIN..=i128::MAX,
        };
        collector.narrow_reach();
        collector
    }

    /// Counts matches towards the total.
    pub fn count(&mut self, matches: u64) {
        self.total += matches;
    }

    /// Considers a block of matches, with their scores.
    pub fn offer(&mut self, part: &SortColumns<'a, '_>, docs: &[Doc], scores: &[f32]) {
        if self.request.max_score {
            self.max_score = scores.iter().copied().chain(self.max_score).reduce(f32::max);
        }
        let first_key = &self.request.sort[0].by;
        let mut sift = |at: usize, first: Option<i128>| {
            if first.is_none_or(|number| self.reach.contains(&number)) {
                self.consider(part, docs[at], scores[at]);
            }
        };
        match (first_key, &part.columns[0]) {
            (SortBy::Score, _) => (scores.iter().enumerate())
                .for_each(|(at, &score)| sift(at, Some(number_of_double(score.into())))),
            (SortBy::Id, _) => docs.iter().enumerate().for_each(|(at, &doc)| {
                let KeyRef::Int(key) = part.keys.get(doc) else { return sift(at, None) };
                sift(at, Some(key.into()));
            }),
            (_, Some(Column::Numbers(column))) if column.is_full() => {
                column.each(docs, |at, number| sift(at, Some(number)));
            }
            (_, Some(Column::Numbers(column))) => {
                docs.iter().enumerate().for_each(|(at, &doc)| sift(at, column.get(doc)));
            }
            _ => (0..docs.len()).for_each(|at| sift(at, None)),
        }
    }

    fn consider(&mut self, part: &SortColumns<'a, '_>, doc: Doc, score: f32) {
        let mut label = Label::default();
        let is_too_late = |label: &Label| self.worst.as_ref().is_some_and(|worst| label > worst);
        for (key, column) in self.request.sort.iter().zip(&part.columns) {
            match (&key.by, column) {
                (&SortBy::Field { largest, .. }, Some(column)) => {
                    push_value(&mut label, column, doc, largest, key);
                }
                (SortBy::Id, _) => push_key(&mut label, part.keys.get(doc), key.descending),
                _ => label.push_number(number_of_double(score.into()), key.descending),
            }
            if is_too_late(&label) {
                return;
            }
        }
        if self.after.as_ref().is_some_and(|after| label <= *after) {
            return;
        }
        push_key(&mut label, part.keys.get(doc), false);
        if !is_too_late(&label) {
            self.kept.push(Candidate { label, view: part.view, doc, score });
            if self.kept.len() >= self.room {
                self.drop_worst();
            }
        }
    }

    /// Keeps as many as are wanted, and any that tie with the last.
    fn drop_worst(&mut self) {
        if let Some(last) = wanted(self.request).checked_sub(1).filter(|&at| at < self.kept.len()) {
            let by_label = |a: &Candidate, b: &Candidate| a.label.cmp(&b.label);
            let worst = self.kept.select_nth_unstable_by(last, by_label).1.label.clone();
            self.kept.retain(|candidate| candidate.label <= worst);
            self.room = 2 * self.kept.len();
            self.worst = Some(worst);
            self.narrow_reach();
        }
    }

    fn narrow_reach(&mut self) {
        let descending = self.request.sort[0].descending;
        self.reach = numbers_between(self.after.as_ref(), self.worst.as_ref(), descending);
    }

    pub fn finish(mut self, mapping: &Mapping, deadline: &Deadline) -> Result<Hits> {
        self.drop_worst();
        let mut best = Vec::with_capacity(self.kept.len());
        for Candidate { label, view, doc, score } in self.kept {
            deadline.spend(64)?;
            let fields = self.request.source.as_deref();
            let source =
                fields.map(|fields| source_json(fields, mapping, &view.part().reader(), doc));
            best.push(Hit { label, score, source: source.unwrap_or_default() });
        }
        Ok(Hits { total: self.total, max_score: self.max_score, best })
    }
}

/// The page that the request asks for, out of every share's best.
pub(crate) fn merge(request: &Request, shares: impl Iterator<Item = Option<Hits>>) -> Result<Hits> {
    let mut all = Hits::default();
    for share in shares {
        let share = share.ok_or_else(malformed)?;
        all.total = all.total.saturating_add(share.total);
        all.max_score = all.max_score.into_iter().chain(share.max_score).reduce(f32::max);
        all.best.extend(share.best);
    }
    // Labels tie only if the snapshot sees a key twice, and even then it has just one answer.
    all.best.sort_unstable_by(|a, b| {
        (&a.label, &a.source, a.score.to_bits()).cmp(&(&b.label, &b.source, b.score.to_bits()))
    });
    all.best = all.best.into_iter().skip(request.from).take(request.size).collect();
    let is_sound = |hit: &Hit| hit.label.has_values(request.sort.len() + 1);
    if all.best.iter().all(is_sound) { Ok(all) } else { Err(malformed()) }
}

/// How many hits a share must supply, since the whole page may be its own.
pub(crate) fn wanted(request: &Request) -> usize {
    if request.size == 0 { 0 } else { request.from + request.size }
}

fn push_key(label: &mut Label, key: KeyRef, descending: bool) {
    match key {
        KeyRef::Int(key) => label.push_number(key.into(), descending),
        KeyRef::Text(key) => label.push_text(key, descending),
    }
}

fn push_value(label: &mut Label, column: &Column, doc: Doc, largest: bool, key: &SortKey) {
    match column {
        Column::Numbers(column) => match column.get(doc) {
            Some(number) => label.push_number(number, key.descending),
            None => label.push_null(key.nulls),
        },
        Column::Keywords(column) => {
            let mut chosen = None;
            column.each(&[doc], |_, ordinal| {
                let text = column.text(ordinal);
                if chosen.is_none_or(|chosen| (text > chosen) == largest) {
                    chosen = Some(text);
                }
            });
            match chosen {
                Some(text) => label.push_text(text, key.descending),
                None => label.push_null(key.nulls),
            }
        }
    }
}
