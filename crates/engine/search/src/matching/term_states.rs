//! The ordinals of a query's terms in one part, like Lucene's `TermStates`.
//!
//! A scored term is needed for matching, for counting its docs and for scoring. Looking it up is a
//! chain of cache misses, so it is looked up only once. For the same reason, the docs of a prefix
//! are kept from matching until scoring.

use std::cell::RefCell;
use std::sync::Arc;

use foldhash::HashMap;
use smallvec::SmallVec;
use snapdex_query::Range;
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Ordinal, Part, PartReader, TermDictionary};

use crate::doc_set::DocSet;

/// About how many lookups are made together.
const LOOKUPS_PER_BATCH: usize = 32;
/// Up to this many terms, a binary search is quicker than building a hash table.
const MAX_TERMS_TO_SEARCH: usize = 8;
/// The docs of this many ranges of terms are kept for a part. Each takes about a bit for each doc.
const MAX_KEPT_RANGES: usize = 4;

/// The place of each of many terms in their list.
pub(crate) struct TermPlaces<'a>(HashMap<(FieldId, &'a str), usize>);

impl<'a> TermPlaces<'a> {
    /// `None` if the terms are too few to need it.
    pub fn of(terms: &[(FieldId, &'a str)]) -> Option<Self> {
        (terms.len() > MAX_TERMS_TO_SEARCH)
            .then(|| TermPlaces(terms.iter().copied().zip(0..).collect()))
    }
}

/// Some terms, and their ordinals in one part.
#[derive(Default)]
pub(crate) struct TermStates<'a> {
    /// Ascending.
    terms: &'a [(FieldId, &'a str)],
    places: Option<&'a TermPlaces<'a>>,
    pub lookups: PartLookups,
}

/// What has been looked up in one part. Unlike [`TermStates`], it does not borrow the terms.
#[derive(Clone, Default)]
pub(crate) struct PartLookups {
    ordinals: SmallVec<[Option<Ordinal>; 4]>,
    ranges: RefCell<Vec<Arc<(FieldId, Range, DocSet)>>>,
}

impl PartLookups {
    /// About how much memory its sets of docs take.
    pub fn held_bytes(&self) -> usize {
        self.ranges.borrow().iter().map(|it| it.2.size_bytes()).sum()
    }
}

impl<'a> TermStates<'a> {
    /// Rebuilds the states from their terms and saved lookups.
    pub fn from_lookups(
        terms: &'a [(FieldId, &'a str)],
        places: Option<&'a TermPlaces<'a>>,
        lookups: &PartLookups,
    ) -> Self {
        TermStates { terms, places, lookups: lookups.clone() }
    }

    /// The states for each of some parts, in order. Looking terms up in many parts at once overlaps
    /// the cache misses.
    pub fn of_each<'p>(
        terms: &'a [(FieldId, &'a str)],
        places: Option<&'a TermPlaces<'a>>,
        parts: impl Iterator<Item = &'p Part>,
    ) -> Result<Vec<Self>> {
        let parts: Vec<_> = parts.collect();
        let at_once = LOOKUPS_PER_BATCH.div_ceil(terms.len().max(1));
        let mut all_term_states = Vec::with_capacity(parts.len());
        for parts in parts.chunks(at_once) {
            let readers: Vec<_> = parts.iter().map(|part| part.reader()).collect();
            let sought = readers
                .iter()
                .flat_map(|reader| terms.iter().map(|&(field, term)| (reader.terms(field), term)));
            let mut found = TermDictionary::find_all(&sought.collect::<Vec<_>>())?.into_iter();
            let next = |_| {
                let ordinals = found.by_ref().take(terms.len()).collect();
                TermStates {
                    terms,
                    places,
                    lookups: PartLookups { ordinals, ranges: RefCell::default() },
                }
            };
            all_term_states.extend(parts.iter().map(next));
        }
        Ok(all_term_states)
    }

    /// The ordinal of any term of the part.
    pub fn find(&self, reader: &PartReader, field: FieldId, term: &str) -> Result<Option<Ordinal>> {
        // Terms are short and mostly differ at once, so a loop is quicker than a call of `memcmp`.
        let order =
            |it: &(FieldId, &str)| it.0.cmp(&field).then_with(|| it.1.bytes().cmp(term.bytes()));
        let place = match self.places {
            Some(places) => places.0.get(&(field, term)).copied(),
            None => self.terms.binary_search_by(order).ok(),
        };
        Ok(match place {
            Some(place) => self.lookups.ordinals[place],
            None => reader.terms(field).find(term)?,
        })
    }

    /// The docs, visible or not, that have a term in a range. They are `read` unless they were kept.
    pub fn docs_in_range(
        &self,
        field: FieldId,
        range: &Range,
        read: impl FnOnce() -> Result<DocSet>,
    ) -> Result<DocSet> {
        let mut kept = self.lookups.ranges.borrow_mut();
        if let Some(found) = kept.iter().find(|it| it.0 == field && it.1 == *range) {
            return Ok(found.2.clone());
        }
        let docs = read()?;
        if kept.len() < MAX_KEPT_RANGES {
            kept.push(Arc::new((field, range.clone(), docs.clone())));
        }
        Ok(docs)
    }
}
