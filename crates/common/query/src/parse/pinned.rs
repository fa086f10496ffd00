//! The `pinned` query: a `dis_max` of the organic query and of a huge score for each id.

use std::slice::from_ref;

use serde_json::Value;
use snapdex_schema::Result;

use super::clauses::{boosted, constant};
use super::field::ParseContext;
use super::query;
use crate::limits::MAX_CLAUSES;
use crate::options::{JsonOptions, list};
use crate::request::{combined, weight};
use crate::{BoostMode, ConstantScore, Expansion, Query};

/// Boosts and BM25 cannot reach it, and a `function_score` around it has room to multiply it.
const MAX_ORGANIC_SCORE: f32 = (1_u128 << 100) as f32;

pub fn parse(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let options = JsonOptions::new("pinned", body, "ids organic boost")?;
    context.expect_rows("pinned")?;
    let ids = list(options.require("ids")?);
    context.clauses.spend(ids.len())?;
    let mut organic = query::parse(context, options.require("organic")?, boosted(options, boost)?)?;
    if may_outscore_pins(&organic) {
        organic = combined(organic, BoostMode::Min, vec![weight(MAX_ORGANIC_SCORE.into())]);
    }
    let mut queries = vec![organic];
    for (place, id) in ids.iter().enumerate() {
        let score = MAX_ORGANIC_SCORE * (1.0 + (ids.len() - place) as f32 / MAX_CLAUSES as f32);
        queries.push(constant(query::ids(context, from_ref(id))?, score));
    }
    Ok(Query::DisMax { queries, tie_breaker: 0.0 })
}

/// A cap turns pruning off, so only these queries get one.
fn may_outscore_pins(query: &Query) -> bool {
    match query {
        Query::FunctionScore(_) | Query::Vector(_) | Query::Nested(_) => true,
        Query::Expansion(it) => matches!(**it, Expansion::Neighbours { .. }),
        Query::Constant { score: ConstantScore::Given(score), .. } => *score > MAX_ORGANIC_SCORE,
        Query::Bool(it) => it.must.iter().chain(&it.should).any(may_outscore_pins),
        _ => query.children().any(may_outscore_pins),
    }
}
