//! A cache of parsed aggregations.
//!
//! An application has a few kinds of page, and asks for the same facets with every query. They are
//! most of the body, and parsing them can cost as much as the search. So a node caches them by
//! their exact text, both as JSON and as last bound to a mapping. Aggregations that depend on the
//! current time are not cached.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use serde_json::Value;
use serde_json::value::RawValue;
use snapdex_schema::{Mapping, Result};

use crate::json::{read_member, read_object_around};
use crate::{Aggregation, Body};

const MAX_ENTRIES: usize = 256;
const MAX_TEXT_BYTES: usize = 8 << 10;

/// The parsed aggregations of recent bodies. The cache is cleared when it is full.
#[derive(Default)]
pub struct AggregationParseCache(RwLock<HashMap<Box<str>, Arc<CachedAggregations>>>);

/// The `aggs` of a body.
#[derive(Debug)]
pub(crate) struct CachedAggregations {
    pub text: Box<RawValue>,
    pub tree: Value,
    bound: Mutex<Option<Arc<BoundAggregations>>>,
}

/// Aggregations bound to a mapping, with every input that their parsing depended on.
#[derive(Debug)]
pub(crate) struct BoundAggregations {
    pub mapping: Mapping,
    pub typed_keys: bool,
    /// How many clauses they count towards the request's limit.
    pub clauses: usize,
    pub aggregations: Arc<[Aggregation]>,
}

impl AggregationParseCache {
    /// Like [`Body::parse`].
    pub fn parse(&self, text: &str) -> Result<Body> {
        self.parse_if_usual(text).map_or_else(|| Body::parse(text), Ok)
    }

    /// Returns `None` on any error, so that [`Body::parse`] reports it.
    fn parse_if_usual(&self, text: &str) -> Option<Body> {
        let (members, aggs) = read_object_around(text, &["aggs", "aggregations"])?;
        let known = match aggs {
            Some(aggs) => Some(self.find(aggs)?),
            None => None,
        };
        Some(Body { members, known })
    }

    fn find(&self, aggs: &RawValue) -> Option<Arc<CachedAggregations>> {
        let text = aggs.get();
        if let Some(known) = self.0.read().get(text) {
            return Some(known.clone());
        }
        // Date math begins with `now`, which an escape could hide.
        if text.len() > MAX_TEXT_BYTES || text.contains("now") || text.contains("\\u00") {
            return None;
        }
        let tree = read_member(text).filter(Value::is_object)?;
        let known =
            Arc::new(CachedAggregations { text: aggs.to_owned(), tree, bound: Mutex::default() });
        let mut entries = self.0.write();
        if entries.len() >= MAX_ENTRIES {
            entries.clear();
        }
        entries.insert(text.into(), known.clone());
        Some(known)
    }
}

impl CachedAggregations {
    pub fn bound_to(&self, mapping: &Mapping, typed_keys: bool) -> Option<Arc<BoundAggregations>> {
        let bound = self.bound.lock().clone()?;
        (bound.typed_keys == typed_keys && bound.mapping == *mapping).then_some(bound)
    }

    pub fn keep(&self, bound: BoundAggregations) {
        *self.bound.lock() = Some(Arc::new(bound));
    }
}

impl PartialEq for CachedAggregations {
    fn eq(&self, other: &CachedAggregations) -> bool {
        self.tree == other.tree
    }
}
