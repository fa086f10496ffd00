//! From a body and a mapping to a [`Request`].

mod aggregation;
mod analysed_text;
mod clauses;
mod composite;
mod field;
mod full_text_queries;
mod function_score;
mod fuzziness;
mod geo;
mod grouped_hits;
mod highlight;
mod histogram;
mod hit_members;
mod hits;
pub mod key_filter;
mod keyword_order;
mod knn;
mod names;
mod nested;
mod order;
mod pattern_queries;
mod percentiles;
mod pinned;
mod pipeline;
mod query;
mod query_string;
mod ranges;
mod stages;
mod suggest;
mod terms;

use serde_json::Value;
use snapdex_schema::{Mapping, Result};

pub(crate) use self::field::BodyRules;
use self::field::ParseContext;
pub use self::keyword_order::RangedKeywords;
pub(crate) use self::query::wrapped_query;
use crate::hit_pages::KEYS_ONLY_MEMBER;
use crate::options::{JsonOptions, finite, flag};
use crate::sql_bodies::JSONB_MEMBER;
use crate::{Body, Query, Request, SortBy, zone_rules};

/// The aggregations are `null` if they come from the cache. A client's never are.
const MEMBERS: &str = "query post_filter size from sort search_after _source aggs? aggregations? \
    track_scores typed_keys pit timeout track_total_hits allow_partial_search_results \
    explain profile request_cache rest_total_hits_as_int stats min_score suggest highlight \
    restriction collapse rescore";

/// What the parser is about to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParseStep {
    /// Read one query or text, in a time that is proportional to its size.
    Clause,
    /// Compile a pattern, which can take long however short that is.
    Pattern,
}

impl Request {
    /// Binds a body to a mapping. Date math counts from `now_micros`.
    pub fn parse(body: &Body, mapping: &Mapping, now_micros: i64) -> Result<Request> {
        Request::parse_checked(body, mapping, now_micros, &|_| Ok(()))
    }

    /// The same, but `check` is called before each step, and stops it by failing.
    pub fn parse_checked(
        body: &Body,
        mapping: &Mapping,
        now_micros: i64,
        check: &dyn Fn(ParseStep) -> Result<()>,
    ) -> Result<Request> {
        let options = JsonOptions::checked(
            "_search",
            &body.members,
            &[MEMBERS, hit_members::OPTIONS, zone_rules::MEMBER, JSONB_MEMBER, KEYS_ONLY_MEMBER],
        )?;
        body.wants_profile()?;
        body.pit()?;
        body.timeout()?;
        let typed_keys = options.flag("typed_keys")?;
        let is_jsonb = options.flag(JSONB_MEMBER)?;
        let new_context = |needs_whole_queries| {
            let mut context = ParseContext::new(mapping, now_micros, typed_keys, check);
            context.zone_rules = body.get(zone_rules::MEMBER);
            context.rules = BodyRules { needs_whole_queries, is_jsonb };
            context
        };
        let context = &new_context(body.is_from_sql);
        // It has limits of its own, since the caller may not have written it.
        let of_restriction = new_context(true);

        let (from, size) = body.window()?;
        let sort = hits::sort(context, options.list("sort"), options.get("search_after"))?;
        if from > 0 && sort.after.is_some() {
            refuse!("[from] must be 0 with [search_after]");
        }
        let track_scores = options.flag("track_scores")?;
        let best_first = matches!(sort.keys[0].by, SortBy::Score) && sort.keys[0].descending;
        let min_scores = [
            options.read("min_score", finite)?,
            function_score::outermost_min_score(context, options.get("query"))?,
        ];
        if from > 0 || sort.after.is_some() {
            body.expect_fixed_depth()?;
        }
        let (query, stages) = options
            .read("query", |_, value| stages::top_query(context, value, size))?
            .unwrap_or_else(|| (default_query(body), None));
        let post_filter = options.read("post_filter", |_, value| query::filter(context, value))?;
        let stages =
            stages::with_rescorers(context, stages, options.list("rescore"), &sort.keys[0])?;
        let similarities = mapping.iter().map(|(id, field)| (id, field.options.bm25));
        let mut request = Request {
            query,
            post_filter,
            stages: stages.map(Box::new),
            rescoring_depth: 0,
            named_queries: names::take(context, None),
            nested_hits: grouped_hits::of_nested_queries(context)?,
            min_score: min_scores
                .into_iter()
                .flatten()
                .reduce(f64::max)
                .map(|it| it as f32)
                .filter(|&it| it > 0.0),
            restriction: options.read("restriction", |_, it| restriction(&of_restriction, it))?,
            similarities: similarities.filter(|&(_, it)| it != Default::default()).collect(),
            from,
            size,
            sort_values: !options.list("sort").is_empty(),
            scores: track_scores || sort.keys.iter().any(|key| matches!(key.by, SortBy::Score)),
            max_score: size > 0 && (track_scores || best_first),
            sort: sort.keys,
            search_after: sort.after,
            source: hits::source(context, options.get("_source"))?,
            highlight: Vec::new(),
            fetched: Vec::new(),
            collapse: None,
            explain: options.flag("explain")?,
            hit_members: Default::default(),
            is_total_a_number: body.is_total_a_number()?,
            aggregations: aggregation::of_body(context, body)?,
            suggest: options.read("suggest", |_, value| suggest::parse(context, value))?,
            uses_cache: options.read("request_cache", flag)?.unwrap_or(true),
            ranged_keywords: of_restriction.ranged_keywords.take(),
        };
        if options.flag(KEYS_ONLY_MEMBER)? {
            request.named_queries.clear();
            request.nested_hits.clear();
        }
        hit_members::add_to(&mut request, context, options)?;
        if let Some(value) = options.get("highlight") {
            request.set_highlight(mapping, highlight::parse(context, value)?);
        }
        grouped_hits::add_collapse(&mut request, context, options)?;
        request.ranged_keywords.append(context.ranged_keywords.take());
        Ok(request)
    }
}

fn default_query(body: &Body) -> Query {
    if body.only_suggests() { Query::None } else { query::constant(Query::All, 1.0) }
}

fn restriction(context: &ParseContext, value: &Value) -> Result<Query> {
    let restriction = query::filter(context, value)?;
    if restriction.depends_on_other_rows() {
        refuse!(
            "[restriction] cannot have a query that depends on other rows, such as a fuzzy one"
        );
    }
    Ok(restriction)
}
