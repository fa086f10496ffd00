//! Where each value of a group's label comes from.
//!
//! A group is known across parts and shares by its [`Label`], which is dear to make for each row.
//! Within a part, a *code* serves as well: a keyword's ordinal, or a number once it is rounded.

use snapdex_query::{AggregationKind, CompositeSource, Nulls, Order, Steps, Values};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{Doc, Ordinal};

use crate::column::Column;
use crate::label::Label;
use crate::round::malformed;
use crate::steps::Stepper;

/// One value of a label.
pub(super) struct Source<'a> {
    pub values: &'a Values,
    pub descending: bool,
    /// Where rows with no value go, if anywhere.
    pub nulls: Option<Nulls>,
    rounding: Rounding<'a>,
}

enum Rounding<'a> {
    None,
    ToStep(Stepper<'a>),
    ToKey(Stepper<'a>),
}

impl<'a> Source<'a> {
    /// The sources of an aggregation's labels, of which there is at least one.
    pub fn all(kind: &'a AggregationKind, mapping: &Mapping) -> Result<Vec<Self>> {
        let stepper =
            |of: &Values, steps: &'a Steps| Stepper::new(steps, mapping.field(of.field).kind);
        let only = |values, rounding, order: &[Order]| {
            let descending = order.last().is_some_and(|by_key| by_key.descending);
            vec![Source { values, rounding, descending, nulls: None }]
        };
        let of_composite = |source: &'a CompositeSource| {
            let stepper = source.steps.as_ref().map(|steps| stepper(&source.values, steps));
            Source {
                values: &source.values,
                rounding: stepper.map_or(Rounding::None, Rounding::ToKey),
                descending: source.descending,
                nulls: source.missing_bucket,
            }
        };
        Ok(match kind {
            AggregationKind::Metric(metric) => only(&metric.values, Rounding::None, &[]),
            AggregationKind::Terms(terms) => only(&terms.values, Rounding::None, &terms.order),
            AggregationKind::Histogram(it) => {
                only(&it.values, Rounding::ToStep(stepper(&it.values, &it.steps)), &it.order)
            }
            AggregationKind::Composite(it) => it.sources.iter().map(of_composite).collect(),
            _ => return Err(malformed()),
        })
    }

    /// Visits each code of each doc, with the doc's place in `docs`.
    #[inline]
    pub fn each_code(&mut self, column: &Column, docs: &[Doc], mut each: impl FnMut(usize, i128)) {
        match column {
            Column::Keywords(column) => column.each(docs, |at, ordinal| each(at, ordinal.0.into())),
            Column::Numbers(column) => column.each(docs, |at, number| {
                self.rounding.apply(number).into_iter().for_each(|code| each(at, code));
            }),
        }
    }

    /// Replaces `labels` with the doc's, in order.
    pub fn labels(&mut self, column: &Column, doc: Doc, labels: &mut Vec<Label>) {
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

pub(super) fn label_of(column: &Column, code: i128, descending: bool) -> Label {
    match column {
        Column::Numbers(_) => Label::of_number(code, descending),
        Column::Keywords(column) => Label::of_text(column.text(Ordinal(code as u32)), descending),
    }
}
