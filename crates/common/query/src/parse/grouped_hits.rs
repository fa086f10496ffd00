//! `top_hits`, `collapse`, and the `inner_hits` of a `collapse` or a `nested` query.

use serde_json::Value;
use snapdex_schema::{FieldId, Result};

use super::field::ParseContext;
use super::{clauses, highlight, hit_members, hits, names, query};
use crate::limits::MAX_INNER_RESULT_WINDOW;
use crate::options::{JsonOptions, count, repeated, text};
use crate::{
    Aggregation, AggregationKind, BucketHits, Collapse, Composite, CompositeSource, HitField,
    NestedHits, Nulls, Query, Request, SortBy, SortKey, SortMode,
};

const OPTIONS: &str = "from size sort _source track_scores explain highlight";

pub fn top_hits(context: &ParseContext, body: &Value) -> Result<AggregationKind> {
    context.expect_rows("top_hits")?;
    let options = JsonOptions::among("top_hits", body, &[OPTIONS, hit_members::OPTIONS])?;
    let mut request = hits_request(context, options)?;
    // Here, as in OpenSearch, no sort but the default one shows scores unasked.
    request.scores = options.flag("track_scores")? || request.max_score && request.sort.len() == 1;
    request.max_score &= request.scores;
    Ok(of_buckets(request))
}

fn of_buckets(request: Request) -> AggregationKind {
    AggregationKind::TopHits(Box::new(BucketHits { request, is_global: false }))
}

fn hits_request(context: &ParseContext, options: JsonOptions) -> Result<Request> {
    let from = options.read("from", count)?.unwrap_or(0);
    let size = options.read("size", count)?.unwrap_or(3);
    if from + size > MAX_INNER_RESULT_WINDOW {
        refuse!(
            "[from] + [size] of a group's hits is {}, and the limit is {MAX_INNER_RESULT_WINDOW}",
            from + size
        );
    }
    let sort = hits::sort(context, options.list("sort"), None)?.keys;
    if sort.iter().any(|key| matches!(key.by, SortBy::Index(_))) {
        refuse!("a group's hits are all from one index, and cannot be sorted by [_index]");
    }
    let track_scores = options.flag("track_scores")?;
    let is_score = |key: &SortKey| matches!(key.by, SortBy::Score);
    let mut request = Request {
        query: clauses::constant(Query::All, 1.0),
        from,
        size,
        sort_values: !options.list("sort").is_empty(),
        scores: track_scores || sort.iter().any(is_score),
        max_score: size > 0 && (track_scores || is_score(&sort[0]) && sort[0].descending),
        sort,
        source: hits::source(context, options.get("_source"))?,
        explain: options.flag("explain")?,
        ..Request::default()
    };
    hit_members::add_to(&mut request, context, options)?;
    if let Some(value) = options.get("highlight") {
        request.set_highlight(context.mapping, highlight::parse(context, value)?);
    }
    Ok(request)
}

/// Adds the `collapse` among some options to their request, which must be otherwise complete.
pub fn add_collapse(
    request: &mut Request,
    context: &ParseContext,
    options: JsonOptions,
) -> Result<()> {
    let Some(body) = options.get("collapse") else { return Ok(()) };
    let options =
        JsonOptions::new("collapse", body, "field inner_hits max_concurrent_group_searches")?;
    let (field, values) = context.values(options)?;
    if context.is_ignored_list(field.name) {
        refuse!("[collapse] does not work on [{}]", field.name);
    }
    if request.search_after.is_some() && !is_sorted_by_group(context, &request.sort, field.id) {
        refuse!(
            "[collapse] with [search_after] needs a [sort] by [{}] alone, with no value as \
             [missing], and with the [mode] [min] if a row can have several values",
            field.name
        );
    }
    let mut subs = Vec::<Aggregation>::new();
    for item in options.list("inner_hits") {
        let sub = inner_hits(context, item, field.name)?;
        let of_children = request.nested_hits.iter().map(|it| &it.name);
        if subs.iter().map(|it| &it.name).chain(of_children).any(|name| *name == sub.name) {
            refuse!("two [inner_hits] have the [name] [{}]", sub.name);
        }
        subs.push(sub);
    }
    let source = CompositeSource {
        name: String::new(),
        values: values.clone(),
        steps: None,
        descending: false,
        missing_bucket: Some(Nulls::Last),
        format: None,
    };
    let kind = AggregationKind::Composite(Composite {
        sources: vec![source],
        size: request.size.max(1),
        after: None,
    });
    let by = SortBy::Field { values, mode: SortMode::Min };
    request.collapse = Some(Box::new(Collapse {
        key: SortKey { by, descending: false, nulls: Nulls::Last, format: None },
        inner_hits: (!subs.is_empty()).then(|| Aggregation {
            name: String::new(),
            meta: None,
            kind,
            subs,
            pipelines: Vec::new(),
        }),
    }));
    request.fetch(context.mapping, field.id);
    let shown = &mut request.hit_members.fields;
    if let Err(place) = shown.binary_search_by_key(&field.id, |it| it.id) {
        shown.insert(place, HitField { id: field.id, is_sorted: true, format: field.format });
    }
    Ok(())
}

/// Whether the rows of a group all have one sort value, which no other group has. Only then are the
/// rows after a hit those of the groups after it.
fn is_sorted_by_group(context: &ParseContext, sort: &[SortKey], field: FieldId) -> bool {
    let [SortKey { by: SortBy::Field { values, mode }, .. }] = sort else { return false };
    values.field == field
        && values.missing.is_none()
        && (*mode == SortMode::Min || !context.mapping.field(field).is_multi_valued)
}

fn inner_hits(context: &ParseContext, body: &Value, field: &str) -> Result<Aggregation> {
    context.aggregations.spend(1)?;
    let known = &[OPTIONS, hit_members::OPTIONS, "name collapse ignore_unmapped"];
    let options = JsonOptions::among("inner_hits", body, known)?;
    let mut request = hits_request(context, options)?;
    add_collapse(&mut request, context, options)?;
    if request.inner_hits().is_some() {
        refuse!("the [collapse] of [inner_hits] cannot have [inner_hits] itself");
    }
    let name = repeated("name", options.read("name", text)?.unwrap_or(field))?.to_owned();
    Ok(Aggregation {
        name,
        meta: None,
        kind: of_buckets(request),
        subs: Vec::new(),
        pipelines: Vec::new(),
    })
}

/// The `inner_hits` of the `nested` queries that have been parsed so far.
pub fn of_nested_queries(context: &ParseContext) -> Result<Vec<NestedHits>> {
    let asked = context.inner_hits.take();
    let mut all = Vec::<NestedHits>::new();
    for (place, item @ (path, of_children, body)) in asked.iter().enumerate() {
        // A `boosting` reads its query twice.
        if asked[..place].contains(item) {
            continue;
        }
        context.aggregations.spend(1)?;
        let known = &[OPTIONS, hit_members::OPTIONS, "name ignore_unmapped"];
        let options = JsonOptions::among("inner_hits", body, known)?;
        let name = options.read("name", text)?.unwrap_or(&context.mapping.path(*path).name);
        if all.iter().any(|earlier| earlier.name == name) {
            refuse!("two [inner_hits] have the [name] [{name}]");
        }
        // The boosts above the children's query do not count here.
        let query = context.within(Some(*path), || query::parse(context, of_children, 1.0))?;
        let named_queries = names::take(context, Some(*path));
        let request = context.within(Some(*path), || hits_request(context, options))?;
        // Names in a sort's filter or in a highlight's query are not shown.
        context.named_queries.take();
        // As in OpenSearch, no sort but the default one shows scores.
        let scores =
            matches!(request.sort[..], [SortKey { by: SortBy::Score, descending: true, .. }]);
        let max_score = (scores || options.flag("track_scores")?) && request.size > 0;
        let request = Request { query, named_queries, scores, max_score, ..request };
        all.push(NestedHits { name: repeated("name", name)?.to_owned(), path: *path, request });
    }
    Ok(all)
}
