//! The `nested` query, the `nested` and `reverse_nested` aggregations, and a sort's `nested`.

use serde_json::Value;
use snapdex_schema::{NestedId, Result, Scope};

use super::clauses::boosted;
use super::field::{ParseContext, QueryParser};
use crate::options::{JsonOptions, choice, text};
use crate::{AggregationKind, ChildScoreMode, NestedQuery, Query};

pub fn query(
    context: &ParseContext,
    body: &Value,
    boost: f32,
    parse: QueryParser,
) -> Result<Query> {
    use ChildScoreMode::{Avg, Max, Min, Sum};
    let known = "path query score_mode ignore_unmapped inner_hits boost";
    let options = JsonOptions::new("nested", body, known)?;
    let modes =
        [("avg", Avg), ("sum", Sum), ("min", Min), ("max", Max), ("none", ChildScoreMode::None)];
    let score_mode = options.read("score_mode", |name, it| choice(name, it, &modes))?;
    let boost = boosted(options, boost)?;
    let of_children = options.require("query")?;
    let name = text("path", options.require("path")?)?;
    if options.flag("ignore_unmapped")? && context.mapping.find_path(name).is_none() {
        return context.expect_not_dynamic(name).map(|()| Query::None);
    }
    let path = path(context, options)?;
    let query = context.within(Some(path), || parse(context, of_children, boost))?;
    if let Some(inner_hits) = options.get("inner_hits") {
        context.inner_hits.borrow_mut().push((path, of_children.clone(), inner_hits.clone()));
    }
    Ok(Query::Nested(Box::new(NestedQuery { path, query, score_mode: score_mode.unwrap_or(Avg) })))
}

/// An aggregation that changes the scope, and the scope of its sub-aggregations.
pub fn aggregation(
    context: &ParseContext,
    kind: &str,
    body: &Value,
) -> Result<Option<(AggregationKind, Scope)>> {
    let options = || JsonOptions::new(kind, body, "path");
    Ok(match (kind, context.scope.get()) {
        ("nested", _) => {
            let path = path(context, options()?)?;
            Some((AggregationKind::Nested(path), Some(path)))
        }
        ("reverse_nested", None) => {
            refuse!("[reverse_nested] must be inside a [nested] aggregation")
        }
        ("reverse_nested", Some(_)) if options()?.get("path").is_some() => {
            refuse!("[reverse_nested] takes no [path], since no nested path lies inside another")
        }
        ("reverse_nested", Some(path)) => Some((AggregationKind::ReverseNested(path), None)),
        _ => None,
    })
}

/// The `path` among some options.
pub fn path(context: &ParseContext, options: JsonOptions) -> Result<NestedId> {
    context.expect_rows("nested")?;
    let name = text("path", options.require("path")?)?;
    let Some(path) = context.mapping.find_path(name) else {
        refuse!("the [path] [{name}] is not mapped as [nested]");
    };
    Ok(path)
}
