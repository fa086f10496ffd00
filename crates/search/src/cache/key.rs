//! Which queries share their counts.
//!
//! Counts depend on what matches and not on how it scores, so boosts, constant scores and the order
//! of clauses are left out. The key is only a hash. Queries that collide get right answers still,
//! since counts are corrected by comparing the matches themselves.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use snapdex_query::Query;

/// A hash of what a query matches. Queries with the same one share their counts.
pub fn of_query(query: &Query) -> u64 {
    match query {
        Query::All => hash(0u8),
        Query::None => hash(1u8),
        Query::Terms { field, values } => hash((2u8, field, values)),
        Query::Range { field, range } => hash((3u8, field, &range.from, &range.to)),
        Query::Exists(field) => hash((4u8, field)),
        Query::Ids(keys) => hash((5u8, keys)),
        Query::Word { field, word, .. } => hash((6u8, field, word)),
        Query::Phrase { field, words, .. } => hash((7u8, field, words)),
        Query::Constant { filter, .. } => of_query(filter),
        Query::DisMax { queries, .. } => at_least(1, queries),
        Query::Bool(it) => {
            let forbidden = it.must_not.iter().map(|query| hash((8u8, of_query(query))));
            let enough = at_least(it.minimum_should_match, &it.should);
            let required = it.must.iter().chain(&it.filter).map(of_query);
            required.chain(forbidden).fold(enough, u64::wrapping_add)
        }
    }
}

fn at_least(least: usize, queries: &[Query]) -> u64 {
    match least {
        0 => 0,
        _ => hash((9u8, least, queries.iter().map(of_query).fold(0, u64::wrapping_add))),
    }
}

pub(super) fn hash(value: impl std::hash::Hash) -> u64 {
    FixedState::default().hash_one(value)
}
