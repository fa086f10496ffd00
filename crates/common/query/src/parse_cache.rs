//! A cache of parsed aggregations.
//!
//! An application has a few kinds of page, and asks for the same facets with every query. They are
//! most of the body, and parsing them can cost as much as the search. So a node caches them by
//! their exact text, both as JSON and as last bound to a mapping. Aggregations that depend on the
//! current time are not cached.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;
use serde_json::Value;
use serde_json::value::RawValue;
use snapdex_schema::Result;

use crate::Body;
use crate::cached_aggregations::CachedAggregations;
use crate::json::{read_member, read_object_around};

const MAX_ENTRIES: usize = 256;
const MAX_TEXT_BYTES: usize = 8 << 10;

/// The parsed aggregations of recent bodies. The cache is cleared when it is full.
#[derive(Default)]
pub struct AggregationParseCache(RwLock<HashMap<Box<str>, Arc<CachedAggregations>>>);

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
        // The aggregations that were left unread are the only member that may be `null`.
        let nulls = members.values().filter(|it| it.is_null()).count();
        (nulls == usize::from(known.is_some())).then(|| Body { members, known, ..Body::default() })
    }

    fn find(&self, aggs: &RawValue) -> Option<Arc<CachedAggregations>> {
        let text = aggs.get();
        if let Some(known) = self.0.read().get(text) {
            return Some(known.clone());
        }
        // Date math begins with `now`, which an escape or a `wrapper` could hide. Functions of
        // scores use the time by default.
        if text.len() > MAX_TEXT_BYTES
            || ["now", "\\", "wrapper", "function_score"].iter().any(|it| text.contains(it))
        {
            return None;
        }
        let tree = read_member(text).filter(Value::is_object)?;
        let known = Arc::new(CachedAggregations::new(aggs, tree));
        let mut entries = self.0.write();
        if entries.len() >= MAX_ENTRIES {
            entries.clear();
        }
        entries.insert(text.into(), known.clone());
        Some(known)
    }
}
