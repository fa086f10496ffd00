//! A query's matches in a segment, kept so that they need not be found again.
//!
//! What a query matches in a segment never changes. Only what is visible does. So the matches are
//! kept with the hidden docs among them, and each search strikes out those that its own view hides.
//!
//! That is done only for queries that test docs. A term's postings are such a list already.

use std::sync::Arc;

use snapdex_query::Query;
use snapdex_schema::{FieldType, Mapping, Result};
use snapdex_segment::{Part, PartId, View};

use super::kept::Kept;
use super::{Cache, CacheKey, key};
use crate::docs::{DocSet, LazyDocSet};
use crate::matching::{Census, Compiler, find, find_all};

/// A longer query is seldom asked twice, and would be most of its note.
const LONGEST_QUERY_BYTES: usize = 1024;

/// Finds the matches of one query, part by part.
pub(crate) struct Recall<'a> {
    query: &'a Query,
    cache: Cache<'a>,
    /// The query in full, and a hash of that, if its matches are to be kept.
    spelling: Option<(Arc<[u8]>, u64)>,
}

struct Note {
    part: PartId,
    spelling: Arc<[u8]>,
    docs: Kept,
}

impl<'a> Recall<'a> {
    pub fn new(query: &'a Query, mapping: &Mapping, cache: Cache<'a>) -> Self {
        let spelling = (cache.keeps && !is_listed(query, mapping)).then(|| {
            let mut spelling = CacheKey::default();
            spelling.add_query(query);
            spelling.0
        });
        let spelling = spelling.filter(|bytes| bytes.len() <= LONGEST_QUERY_BYTES);
        let spelling = spelling.map(|bytes| (Arc::from(&bytes[..]), key::hash(bytes)));
        Recall { query, cache, spelling }
    }

    /// The visible matches of a part.
    pub fn find(&self, part: Compiler, view: &View) -> Result<LazyDocSet> {
        if let Query::Word { field, word, .. } = self.query
            && let Some(postings) = part.postings(*field, word)
            && let Some(census) = Census::take(part, (*field, word), &postings, view, self.cache)?
        {
            return Ok(LazyDocSet::of_word(census, view));
        }
        self.list(part, view).map(LazyDocSet::from)
    }

    fn list(&self, part: Compiler, view: &View) -> Result<DocSet> {
        let (address, docs) = (view.part().address(), u64::from(part.reader.len()));
        // Where most docs are hidden, it is cheaper not to test them.
        let is_fit = matches!(view.part(), Part::Segment(_)) && 2 * view.count() >= docs;
        let Some((spelling, hash)) = self.spelling.as_ref().filter(|_| is_fit) else {
            return find(part.filter(self.query)?, view, part.deadline);
        };
        let place = |work| self.cache.place::<Note>((address, hash), work);
        let fits = |note: &Note| note.part.address() == address && note.spelling == *spelling;
        if let Some(note) = place(docs).and_then(|place| place.find(fits)) {
            part.deadline.spend(note.docs.size_bytes())?;
            return Ok(note.docs.visible(view));
        }
        let (filter, before) = (part.filter(self.query)?, part.deadline.spent());
        let mut matches = find_all(filter, part.reader.len(), part.deadline)?;
        if let Some(place) = place(part.deadline.spent() - before) {
            let docs = Kept::new(&matches);
            let heap_bytes = docs.size_bytes() + spelling.len();
            place.keep(
                Note { part: view.part().id(), spelling: spelling.clone(), docs },
                heap_bytes,
            );
        }
        matches.keep_visible(view);
        Ok(matches)
    }
}

/// Whether a query's matches are just those of some lists that every segment has.
fn is_listed(query: &Query, mapping: &Mapping) -> bool {
    match query {
        Query::All | Query::None | Query::Word { .. } | Query::Ids(_) => true,
        Query::Terms { field, values } => {
            let kind = mapping.field(*field).kind;
            values.len() == 1 && matches!(kind, FieldType::Text | FieldType::Keyword { .. })
        }
        Query::Range { .. } | Query::Exists(_) | Query::Phrase { .. } => false,
        Query::Constant { filter, .. } => is_listed(filter, mapping),
        Query::DisMax { queries, .. } => queries.iter().all(|it| is_listed(it, mapping)),
        Query::Bool(bool) => {
            let required: Vec<_> = bool.must.iter().chain(&bool.filter).collect();
            match (&required[..], bool.minimum_should_match) {
                _ if !bool.must_not.is_empty() => false,
                ([], 1) => bool.should.iter().all(|it| is_listed(it, mapping)),
                ([only], 0) => is_listed(only, mapping),
                _ => false,
            }
        }
    }
}
