//! The `knn` query.

use serde_json::Value;
use snapdex_schema::{FieldType, Result, VectorSpace};

use super::clauses::boosted;
use super::field::{ParseContext, QueryParser};
use crate::limits::MAX_NEIGHBOURS;
use crate::options::{JsonOptions, array, count, finite, single, text};
use crate::{Expansion, Query, VectorQuery};

/// The last two tune an approximate search, which this never is.
const OPTIONS: &str =
    "vector k max_distance min_score filter boost ignore_unmapped method_parameters rescore";

pub fn parse(
    context: &ParseContext,
    body: &Value,
    boost: f32,
    parse_query: QueryParser,
) -> Result<Query> {
    let (name, body) = single("knn", body)?;
    let options = JsonOptions::new("knn", body, OPTIONS)?;
    if options.flag("ignore_unmapped")? && context.is_unmapped(name)? {
        return Ok(Query::None);
    }
    let field = context.field(name)?;
    let FieldType::Vector(kind) = field.kind else {
        refuse!("[knn] needs a knn_vector, and [{name}] is a {} field", field.kind.name())
    };
    let components = array("vector", options.require("vector")?)?;
    if components.len() != usize::from(kind.dimension) {
        refuse!(
            "[vector] has {} dimensions, and the field [{name}] has {}",
            components.len(),
            kind.dimension
        );
    }
    let read = |component| Ok(text("vector", component)?.parse().unwrap_or(f32::NAN));
    let vector = components.iter().map(read).collect::<Result<Vec<f32>>>()?;
    if !kind.holds(&vector) {
        refuse!("[vector] needs numbers that fit a float, and for [cosinesimil] one that is not 0");
    }
    let filter = context
        .without_inner_hits(|| options.read("filter", |_, it| parse_query(context, it, 1.0)))?;
    if filter.as_ref().is_some_and(Query::depends_on_other_rows) {
        refuse!(
            "the [filter] of [knn] cannot have a query that depends on other rows, such as a fuzzy one"
        );
    }
    if ["k", "max_distance", "min_score"].iter().filter_map(|name| options.get(name)).count() != 1 {
        refuse!("[knn] needs exactly one of [k], [max_distance] and [min_score]");
    }
    // OpenSearch takes it for the least product, and not for the negated product that is the distance.
    let sign = if kind.space == VectorSpace::InnerProduct { -1.0 } else { 1.0 };
    let mut query = VectorQuery {
        field: field.id,
        space: kind.space,
        vector: vector.into(),
        filter: filter.unwrap_or_default(),
        max_distance: options
            .read("max_distance", finite)?
            .map_or(f64::INFINITY, |it| sign * it + 0.0),
        min_score: options.read("min_score", finite)?.unwrap_or(0.0) as f32,
        boost: boosted(options, boost)?,
    };
    match options.read("k", count)? {
        None => Ok(Query::Vector(Box::new(query))),
        Some(k @ 1..=MAX_NEIGHBOURS) => {
            context.neighbours.spend(k)?;
            query.filter = context.within_hybrid_filter(query.filter)?;
            if query.filter.depends_on_other_rows() {
                refuse!("the [filter] of a [hybrid] with [knn] cannot depend on other rows");
            }
            Ok(Query::Expansion(Box::new(Expansion::Neighbours { query, k })))
        }
        Some(k) => refuse!("[k] must be from 1 to {MAX_NEIGHBOURS}, not {k}"),
    }
}
