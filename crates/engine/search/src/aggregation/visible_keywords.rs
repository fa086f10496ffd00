//! The keywords that any visible row has, for a `terms` with a `min_doc_count` of 0.

use std::collections::BTreeSet;

use snapdex_query::{Scalar, Terms};
use snapdex_schema::Result;
use snapdex_segment::{Ordinal, Postings, View};

use super::group_filter::accepts_key;
use super::part_scan::AggregationContext;
use crate::ordered_key::OrderedKey;

/// Keywords are read from each part's dictionary, and only as far as the page goes.
pub(super) fn first_keywords(
    of: &Terms,
    after: Option<&OrderedKey>,
    limit: usize,
    context: AggregationContext,
) -> Result<Vec<OrderedKey>> {
    let field = of.values.field;
    let descending = of.order.last().is_some_and(|by_key| by_key.descending);
    let is_wanted = |key: &OrderedKey| {
        Some(key) > after && of.filter.as_ref().is_none_or(|it| accepts_key(it, key, false))
    };
    let mut ordered_keys = BTreeSet::new();
    let with_value = context.views.iter().map(|view| view.totals(field).map(|it| it.docs));
    if let Some(Scalar::Text(missing)) = &of.values.missing
        && with_value.sum::<Result<u64, _>>()? < context.views.iter().map(View::count).sum()
    {
        let ordered_key = OrderedKey::of_text(missing.as_bytes(), descending);
        ordered_keys.extend(Some(ordered_key).filter(is_wanted));
    }
    for view in context.views.iter().filter(|view| view.count() > 0) {
        let reader = view.part().reader();
        let terms = reader.terms(field);
        // In a segment, these places are in the order of the ordered keys.
        let ordinal = |place| Ordinal(if descending { terms.len() - 1 - place } else { place });
        let ordered_key =
            |place| terms.with_bytes(ordinal(place), |it| OrderedKey::of_text(it, descending));
        let mut places = 0..terms.len();
        if terms.is_sorted() && after.is_some() {
            let mut end = places.end;
            while places.start < end {
                let middle = places.start.midpoint(end);
                if Some(&ordered_key(middle)?) > after {
                    end = middle
                } else {
                    places.start = middle + 1
                }
            }
        }
        for place in places {
            context.deadline.spend(16)?;
            let ordered_key = ordered_key(place)?;
            context.deadline.spend_bytes(ordered_key.bytes().len())?;
            let is_beyond = ordered_keys.len() >= limit && ordered_keys.last() < Some(&ordered_key);
            if is_beyond && terms.is_sorted() {
                break;
            }
            if !is_beyond
                && is_wanted(&ordered_key)
                && !ordered_keys.contains(&ordered_key)
                && has_visible_doc(terms.postings(ordinal(place))?, view, context)?
            {
                ordered_keys.insert(ordered_key);
                if ordered_keys.len() > limit {
                    ordered_keys.pop_last();
                }
            }
        }
    }
    Ok(ordered_keys.into_iter().collect())
}

fn has_visible_doc(
    mut postings: Postings,
    view: &View,
    context: AggregationContext,
) -> Result<bool> {
    while postings.next_block() {
        context.deadline.spend(postings.docs().len())?;
        if postings.docs().iter().any(|&doc| view.contains(doc)) {
            return Ok(true);
        }
    }
    Ok(false)
}
