//! `hybrid` and `rescore`.

use serde_json::Value;
use snapdex_schema::Result;

use super::field::ParseContext;
use super::query;
use crate::limits::{MAX_RESULT_WINDOW, MAX_STAGED_QUERIES};
use crate::options::{JsonOptions, choice, count, finite, single};
use crate::{BoostMode, Expansion, Query, Rescorer, SortBy, SortKey, Stages};

/// A request's query, and its stages if that is a `hybrid`.
pub fn top_query(
    context: &ParseContext,
    value: &Value,
    size: usize,
) -> Result<(Query, Option<Stages>)> {
    let ("hybrid", body) = single("query", value)? else {
        return Ok((query::parse(context, value, 1.0)?, None));
    };
    let options = JsonOptions::new("hybrid", body, "queries pagination_depth filter")?;
    let given = options.list("queries");
    if !(1..=MAX_STAGED_QUERIES).contains(&given.len()) {
        refuse!("[hybrid] needs from 1 to {MAX_STAGED_QUERIES} [queries]");
    }
    let filter = options.read("filter", |_, it| query::filter(context, it))?;
    context.hybrid_filter.replace(filter);
    let clause = |value| match query::parse(context, value, 1.0)? {
        // It has chosen its neighbours among the rows that pass the filter.
        Query::Expansion(it) if matches!(*it, Expansion::Neighbours { .. }) => {
            Ok(Query::Expansion(it))
        }
        query => context.within_hybrid_filter(query),
    };
    let queries = given.iter().map(clause).collect::<Result<Vec<_>>>()?;
    context.hybrid_filter.take();
    let depth = match options.read("pagination_depth", count)? {
        Some(depth @ 1..=MAX_RESULT_WINDOW) => depth,
        Some(_) => refuse!("[pagination_depth] must be from 1 to {MAX_RESULT_WINDOW}"),
        None => size,
    };
    Ok((Query::any_of(queries.clone()), Some(Stages::Hybrid { queries, depth })))
}

/// The stages of a request, given those of its query and the items of its `rescore`.
pub fn with_rescorers(
    context: &ParseContext,
    of_query: Option<Stages>,
    items: &[Value],
    first_sort_key: &SortKey,
) -> Result<Option<Stages>> {
    if items.is_empty() {
        return Ok(of_query);
    }
    if of_query.is_some() {
        refuse!("[rescore] is not supported with [hybrid]");
    }
    if !matches!(first_sort_key, SortKey { by: SortBy::Score, descending: true, .. }) {
        refuse!("with [rescore], a [sort] must begin with [_score], descending");
    }
    if items.len() > MAX_STAGED_QUERIES {
        refuse!("[rescore] has {} items, and the limit is {MAX_STAGED_QUERIES}", items.len());
    }
    let rescorers = items.iter().map(|item| rescorer(context, item));
    Ok(Some(Stages::Rescore(rescorers.collect::<Result<_>>()?)))
}

fn rescorer(context: &ParseContext, item: &Value) -> Result<Rescorer> {
    use BoostMode::{Avg, Max, Min, Multiply, Sum};
    let options = JsonOptions::new("rescore", item, "window_size query")?;
    let window = options.read("window_size", count)?.unwrap_or(10);
    if window > MAX_RESULT_WINDOW {
        refuse!("[window_size] is {window}, and the limit is {MAX_RESULT_WINDOW}");
    }
    let known = "rescore_query query_weight rescore_query_weight score_mode";
    let options = JsonOptions::new("rescore", options.require("query")?, known)?;
    let weight = |name| {
        let weight = options.read(name, finite)?.unwrap_or(1.0) as f32;
        if !(0.0..=f32::MAX).contains(&weight) {
            refuse!("[{name}] must fit a float, and must not be negative");
        }
        Ok(weight.abs())
    };
    let modes = [("total", Sum), ("multiply", Multiply), ("avg", Avg), ("max", Max), ("min", Min)];
    let given = options.require("rescore_query")?;
    Ok(Rescorer {
        window,
        query: context.without_inner_hits(|| query::parse(context, given, 1.0))?,
        query_weight: weight("query_weight")?,
        rescore_weight: weight("rescore_query_weight")?,
        mode: options.read("score_mode", |name, it| choice(name, it, &modes))?.unwrap_or(Sum),
    })
}
