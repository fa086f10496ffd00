//! Reading the same aggregations only once.
//!
//! An application has a few kinds of page, and asks for the same facets with every query. They are
//! most of the body, and reading them can cost as much as the search. So a node remembers them by
//! their exact text, as JSON and as last bound to a mapping. What depends on the time is not kept.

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

/// The aggregations of recent bodies. It starts afresh when it is full.
#[derive(Default)]
pub struct AggregationParseCache(RwLock<HashMap<Box<str>, Arc<CachedAggregations>>>);

/// The `aggs` of a body.
#[derive(Debug)]
pub(crate) struct CachedAggregations {
    pub text: Box<RawValue>,
    pub tree: Value,
    bound: Mutex<Option<Arc<BoundAggregations>>>,
}

/// Aggregations, and all that went into reading them.
#[derive(Debug)]
pub(crate) struct BoundAggregations {
    pub mapping: Mapping,
    pub typed_keys: bool,
    /// What they use of the request's allowance.
    pub clauses: usize,
    pub aggregations: Arc<[Aggregation]>,
}

impl AggregationParseCache {
    /// As [`Body::parse`].
    pub fn parse(&self, text: &str) -> Result<Body> {
        self.parse_if_usual(text).map_or_else(|| Body::parse(text), Ok)
    }

    /// Anything that is wrong is left for the plain way to describe.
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
