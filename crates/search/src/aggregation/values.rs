//! The values that any visible row has, for a `terms` with a `min_doc_count` of 0.

use std::collections::BTreeSet;

use foldhash::HashMap;
use snapdex_query::{Aggregation, AggregationKind, Scalar, Terms};
use snapdex_schema::{FieldType, Result};
use snapdex_segment::{Ordinal, Postings, View};

use super::page::PageCollector;
use super::plan::Context;
use super::scan::Pass;
use crate::docs::Rows;
use crate::label::Label;

/// Lists one aggregation's values. It remembers the lists, since many buckets may want the same.
pub(super) struct VisibleValues<'a> {
    of: &'a Aggregation,
    terms: &'a Terms,
    lists: HashMap<(Option<Label>, usize), Vec<Label>>,
}

impl<'a> VisibleValues<'a> {
    pub fn if_wanted(of: &'a Aggregation) -> Option<Self> {
        let AggregationKind::Terms(terms) = &of.kind else { return None };
        (terms.min_doc_count == 0).then(|| VisibleValues { of, terms, lists: HashMap::default() })
    }

    /// The labels of the first `limit` values after one, in order.
    pub fn first(
        &mut self,
        after: Option<&Label>,
        limit: usize,
        context: Context,
    ) -> Result<&[Label]> {
        let key = (after.cloned(), limit);
        if !self.lists.contains_key(&key) {
            let field = context.mapping.field(self.terms.values.field).kind;
            let labels = if let FieldType::Keyword { .. } = field {
                self.first_keywords(after, limit, context)?
            } else {
                self.first_numbers(after, limit, context)?
            };
            self.lists.insert(key.clone(), labels);
        }
        Ok(&self.lists[&key])
    }

    /// Numbers have no dictionary, so all the visible rows are read.
    fn first_numbers(
        &self,
        after: Option<&Label>,
        limit: usize,
        context: Context,
    ) -> Result<Vec<Label>> {
        let mut rows = Rows::default();
        context.views.iter().for_each(|view| rows.add_visible(view));
        let mut collector = PageCollector::of_labels(self.of, after.cloned(), limit, context)?;
        Pass::new(context, &[], 1).collect(&rows, &mut [&mut collector])?;
        collector.into_labels(context)
    }

    /// Keywords are read from each part's dictionary, and only as far as the page goes.
    fn first_keywords(
        &self,
        after: Option<&Label>,
        limit: usize,
        context: Context,
    ) -> Result<Vec<Label>> {
        let field = self.terms.values.field;
        let descending = self.terms.order.last().is_some_and(|by_key| by_key.descending);
        let mut labels = BTreeSet::new();
        if let Some(Scalar::Text(missing)) = &self.terms.values.missing
            && context.views.iter().any(|view| view.totals(field).docs < view.count())
        {
            let label = Label::of_text(missing.as_bytes(), descending);
            labels.extend(Some(label).filter(|label| Some(label) > after));
        }
        for view in context.views.iter().filter(|view| view.count() > 0) {
            let reader = view.part().reader();
            let terms = reader.terms(field);
            // In a segment, these places are in the order of the labels.
            let ordinal = |place| Ordinal(if descending { terms.len() - 1 - place } else { place });
            let label = |place| Label::of_text(terms.bytes(ordinal(place)), descending);
            let mut places = 0..terms.len();
            if terms.is_sorted() && after.is_some() {
                let mut end = places.end;
                while places.start < end {
                    let middle = places.start.midpoint(end);
                    if Some(&label(middle)) > after {
                        end = middle
                    } else {
                        places.start = middle + 1
                    }
                }
            }
            for place in places {
                context.deadline.spend(16)?;
                let label = label(place);
                context.deadline.spend_bytes(label.bytes().len())?;
                let is_beyond = labels.len() >= limit && labels.last() < Some(&label);
                if is_beyond && terms.is_sorted() {
                    break;
                }
                if !is_beyond
                    && Some(&label) > after
                    && !labels.contains(&label)
                    && has_visible_doc(terms.postings(ordinal(place)), view, context)?
                {
                    labels.insert(label);
                    if labels.len() > limit {
                        labels.pop_last();
                    }
                }
            }
        }
        Ok(labels.into_iter().collect())
    }
}

fn has_visible_doc(mut postings: Postings, view: &View, context: Context) -> Result<bool> {
    while postings.next_block() {
        context.deadline.spend(postings.docs().len())?;
        if postings.docs().iter().any(|&doc| view.contains(doc)) {
            return Ok(true);
        }
    }
    Ok(false)
}
