//! The ordinals of a query's terms in one part, like Lucene's `TermStates`.
//!
//! A scored term is needed for matching, for counting its docs and for scoring. Looking it up is a
//! chain of cache misses, so it is looked up only once.

use smallvec::SmallVec;
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Ordinal, Part, PartReader, TermDictionary};

/// About how many lookups are made together.
const LOOKUPS_PER_BATCH: usize = 32;

/// Some terms, and their ordinals in one part.
#[derive(Default)]
pub(crate) struct TermStates<'a> {
    /// Ascending.
    terms: &'a [(FieldId, &'a str)],
    pub ordinals: TermOrdinals,
}

/// The ordinals alone. Unlike [`TermStates`], they do not borrow the terms.
pub(crate) type TermOrdinals = SmallVec<[Option<Ordinal>; 4]>;

impl<'a> TermStates<'a> {
    /// Rebuilds the states from their terms and saved ordinals.
    pub fn from_ordinals(terms: &'a [(FieldId, &'a str)], ordinals: &TermOrdinals) -> Self {
        TermStates { terms, ordinals: ordinals.clone() }
    }

    /// The states for each of some parts, in order. Looking terms up in many parts at once overlaps
    /// the cache misses.
    pub fn of_each<'p>(
        terms: &'a [(FieldId, &'a str)],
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
            let next =
                |_| TermStates { terms, ordinals: found.by_ref().take(terms.len()).collect() };
            all_term_states.extend(parts.iter().map(next));
        }
        Ok(all_term_states)
    }

    /// The ordinal of any term of the part.
    pub fn find(&self, reader: &PartReader, field: FieldId, term: &str) -> Result<Option<Ordinal>> {
        // Terms are short and mostly differ at once, so a loop is quicker than a call of `memcmp`.
        let order =
            |it: &(FieldId, &str)| it.0.cmp(&field).then_with(|| it.1.bytes().cmp(term.bytes()));
        Ok(match self.terms.binary_search_by(order) {
            Ok(place) => self.ordinals[place],
            Err(_) => reader.terms(field).find(term)?,
        })
    }
}
