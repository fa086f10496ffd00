//! What a search is likely to cost, judged by earlier searches. No answer depends on it.
//!
//! Applications make their searches from a few templates, and the template decides most of the
//! cost. So costs are remembered by a request's *shape*, much as `pg_stat_statements` groups
//! statements. A value can matter too, such as a very common word, so the same query with the same
//! shape is looked up first.

use std::hash::{BuildHasher, Hash, Hasher};
use std::mem::discriminant;
use std::time::Duration;

use foldhash::quality::FixedState;
use quick_cache::sync::Cache;
use snapdex_mvcc::Generation;
use snapdex_query::{Aggregation, AggregationKind, Query, Request};
use snapdex_search::query_key;

const MAX_SHAPES: usize = 1024;
const MAX_QUERIES: usize = 4096;
/// A shape's cost is a moving average over about this many searches.
const SHAPE_MEMORY: u32 = 8;

/// The hashes under which a search's cost is remembered.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SearchFingerprint {
    pub shape: u64,
    pub query: u64,
}

/// The time for which recent searches kept a core of their busiest leaf.
pub struct CostEstimates {
    by_shape: Cache<u64, Duration>,
    by_query: Cache<SearchFingerprint, Duration>,
}

impl SearchFingerprint {
    pub fn of(generation: Generation, request: &Request) -> SearchFingerprint {
        let mut shape = FixedState::default().build_hasher();
        let window = (request.from + request.size).checked_ilog2();
        (generation, window, request.highlight.len(), request.uses_cache).hash(&mut shape);
        (request.collapse.is_some(), request.suggest.is_some(), request.stages.is_some())
            .hash(&mut shape);
        request.sort.iter().for_each(|key| discriminant(&key.by).hash(&mut shape));
        hash_query(&request.query, &mut shape);
        hash_aggregations(&request.aggregations, &mut shape);
        SearchFingerprint { shape: shape.finish(), query: query_key(&request.query) }
    }
}

fn hash_query(query: &Query, shape: &mut impl Hasher) {
    discriminant(query).hash(shape);
    query.children().for_each(|child| hash_query(child, shape));
}

fn hash_aggregations(aggregations: &[Aggregation], shape: &mut impl Hasher) {
    for Aggregation { name, kind, subs, .. } in aggregations {
        (name, discriminant(kind), subs.len()).hash(shape);
        if let AggregationKind::Terms(terms) = kind {
            (terms.values.field, terms.size.checked_ilog2()).hash(shape);
        }
        hash_aggregations(subs, shape);
    }
}

impl CostEstimates {
    pub fn new() -> CostEstimates {
        CostEstimates { by_shape: Cache::new(MAX_SHAPES), by_query: Cache::new(MAX_QUERIES) }
    }

    pub fn get(&self, search: SearchFingerprint) -> Option<Duration> {
        self.by_query.get(&search).or_else(|| self.by_shape.get(&search.shape))
    }

    pub fn record(&self, search: SearchFingerprint, cost: Duration) {
        let before = self.by_shape.get(&search.shape).unwrap_or(cost);
        self.by_shape.insert(search.shape, (before * (SHAPE_MEMORY - 1) + cost) / SHAPE_MEMORY);
        self.by_query.insert(search, cost);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use snapdex_query::Body;
    use snapdex_schema::{Field, FieldType, KeyType, Mapping, PrimaryKey};

    use super::*;

    fn facet(word: &str, field: &str, size: u32) -> SearchFingerprint {
        let fields = ["tag", "brand", "seller"].map(|name| Field::new(name, FieldType::Keyword));
        let mapping = Mapping::plain(PrimaryKey::single("id", KeyType::Int), fields);
        let aggs = json!({"top": {"terms": {"field": field, "size": size}}});
        let body = json!({"query": {"term": {"tag": word}}, "aggs": aggs}).to_string();
        let request = Request::parse(&Body::parse(&body).unwrap(), &mapping, 0).unwrap();
        SearchFingerprint::of(Generation(1), &request)
    }

    #[test]
    fn a_search_is_judged_by_its_own_past_or_else_by_its_template() {
        let estimates = CostEstimates::new();
        let millis = |fingerprint| estimates.get(fingerprint).map(|cost| cost.as_millis());
        estimates.record(facet("rare", "brand", 10), Duration::from_millis(1));
        estimates.record(facet("common", "brand", 10), Duration::from_millis(81));
        let words = ["rare", "common", "new"].map(|word| millis(facet(word, "brand", 10)));
        assert_eq!(words, [Some(1), Some(81), Some(11)]);
        assert_eq!(millis(facet("rare", "seller", 10)), None);
        assert_eq!(millis(facet("rare", "brand", 10_000)), None);
    }
}
