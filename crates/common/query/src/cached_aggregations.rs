//! An entry of the [cache of parsed aggregations](crate::AggregationParseCache).

use std::sync::Arc;

use parking_lot::Mutex;
use serde_json::Value;
use serde_json::value::RawValue;
use snapdex_schema::Mapping;

use crate::parse::BodyRules;
use crate::{Aggregation, RangedKeywords};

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
    pub rules: BodyRules,
    /// How many clauses they count towards the request's limit.
    pub clauses: usize,
    pub ranged_keywords: RangedKeywords,
    pub aggregations: Arc<[Aggregation]>,
}

impl CachedAggregations {
    pub fn new(text: &RawValue, tree: Value) -> Self {
        CachedAggregations { text: text.to_owned(), tree, bound: Mutex::default() }
    }

    pub fn bound_to(
        &self,
        mapping: &Mapping,
        typed_keys: bool,
        rules: BodyRules,
    ) -> Option<Arc<BoundAggregations>> {
        let bound = self.bound.lock().clone()?;
        (bound.typed_keys == typed_keys && bound.rules == rules && bound.mapping == *mapping)
            .then_some(bound)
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
