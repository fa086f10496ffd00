//! The aggregation tree, and its simpler kinds.

use std::sync::Arc;

use serde_json::{Map, Value};
use snapdex_schema::{FieldType, Mapping, Result};

use super::field::ParseContext;
use super::{
    composite, grouped_hits, histogram, nested, percentiles, pipeline, query, ranges, terms,
};
use crate::cached_aggregations::BoundAggregations;
use crate::options::{JsonOptions, finite, flag, member, object, repeated, text};
use crate::{Aggregation, AggregationKind, Body, Bool, Filters, Metric, MetricKind, Query};

/// The aggregations of a body.
pub fn of_body(context: &ParseContext, body: &Body) -> Result<Arc<[Aggregation]>> {
    let aggs = body.known.as_ref().map(|known| &known.tree).or(aggs_of(&body.members));
    pipeline::parse(context, None, &[], aggs)?;
    let Some(known) = &body.known else { return top_level(below(context, &body.members)?) };
    let ParseContext { mapping, typed_keys, clauses, ranged_keywords, .. } = context;
    if let Some(bound) = known.bound_to(mapping, *typed_keys, context.rules) {
        ranged_keywords.borrow_mut().append(bound.ranged_keywords.clone());
        return clauses.spend(bound.clauses).map(|()| bound.aggregations.clone());
    }
    let before = clauses.used();
    let ranged_before = ranged_keywords.take();
    let aggregations = top_level(each_named(context, &known.tree)?)?;
    known.keep(BoundAggregations {
        mapping: Mapping::clone(mapping),
        typed_keys: *typed_keys,
        rules: context.rules,
        clauses: clauses.used() - before,
        ranged_keywords: ranged_keywords.borrow().clone(),
        aggregations: aggregations.clone(),
    });
    ranged_keywords.borrow_mut().append(ranged_before);
    Ok(aggregations)
}

fn top_level(aggregations: Vec<Aggregation>) -> Result<Arc<[Aggregation]>> {
    let mut unchecked: Vec<&Aggregation> = aggregations.iter().flat_map(|top| &top.subs).collect();
    while let Some(sub) = unchecked.pop() {
        if let AggregationKind::Composite(_) = sub.kind {
            refuse!("the [composite] aggregation [{}] must be at the top level", sub.name);
        }
        if let AggregationKind::Global = sub.kind {
            refuse!("the [global] aggregation [{}] must be at the top level", sub.name);
        }
        if let Some(meta) = &sub.meta {
            repeated("meta", &meta.to_string())?;
        }
        unchecked.extend(&sub.subs);
    }
    Ok(aggregations.into())
}

fn aggs_of(parent: &Map<String, Value>) -> Option<&Value> {
    member(parent, "aggs").or(member(parent, "aggregations"))
}

fn below(context: &ParseContext, parent: &Map<String, Value>) -> Result<Vec<Aggregation>> {
    match (parent.get("aggs"), parent.get("aggregations")) {
        (Some(_), Some(_)) => refuse!("give [aggs] or [aggregations], not both"),
        (Some(named), None) | (None, Some(named)) => each_named(context, named),
        (None, None) => Ok(Vec::new()),
    }
}

fn each_named(context: &ParseContext, named: &Value) -> Result<Vec<Aggregation>> {
    let named = object("aggs", named)?;
    let of_rows = named.iter().filter(|(_, value)| pipeline::kind_of(value).is_none());
    of_rows.map(|(name, value)| aggregation(context, name, value)).collect()
}

fn aggregation(context: &ParseContext, name: &str, value: &Value) -> Result<Aggregation> {
    context.aggregations.spend(1)?;
    if repeated("aggregation name", name)?.is_empty() || name.contains(['[', ']', '>']) {
        refuse!("the aggregation name [{name}] must not be empty, or have [, ] or >");
    }
    let members = object(name, value)?;
    let mut kinds =
        members.iter().filter(|(key, _)| !matches!(key.as_str(), "aggs" | "aggregations" | "meta"));
    let (kind_name, body) = match (kinds.next(), kinds.next()) {
        (Some(kind), None) => kind,
        (Some((one, _)), Some((other, _))) => {
            refuse!("the aggregation [{name}] must have one type, and has [{one}] and [{other}]")
        }
        (None, _) => refuse!("the aggregation [{name}] needs a type, such as [terms]"),
    };
    let (kind, mut subs) = match nested::aggregation(context, kind_name, body)? {
        Some((kind, scope)) => (kind, context.within(scope, || below(context, members))?),
        None => {
            let subs = below(context, members)?;
            (kind(context, kind_name, body, &subs)?, subs)
        }
    };
    if let AggregationKind::Global = kind {
        mark_as_global(&mut subs);
    }
    if matches!(
        kind,
        AggregationKind::Metric(_) | AggregationKind::Percentiles(_) | AggregationKind::TopHits(_)
    ) && !subs.is_empty()
    {
        refuse!("the [{kind_name}] aggregation [{name}] cannot have sub-aggregations");
    }
    let meta = members.get("meta").map(|meta| object("meta", meta).map(|_| meta.clone()));
    let name = match &kind {
        _ if !context.typed_keys => name.to_owned(),
        AggregationKind::Terms(terms) => match context.mapping.field(terms.values.field).kind {
            FieldType::Keyword => format!("sterms#{name}"),
            FieldType::Double | FieldType::Float | FieldType::ScaledFloat { .. } => {
                format!("dterms#{name}")
            }
            _ => format!("lterms#{name}"),
        },
        AggregationKind::Percentiles(_) if body["hdr"].is_null() => {
            format!("tdigest_percentiles#{name}")
        }
        AggregationKind::Percentiles(_) => format!("hdr_percentiles#{name}"),
        _ => format!("{kind_name}#{name}"),
    };
    let pipelines = pipeline::parse(context, Some(&kind), &subs, aggs_of(members))?;
    Ok(Aggregation { name, meta: meta.transpose()?, kind, subs, pipelines })
}

fn kind(
    context: &ParseContext,
    kind: &str,
    body: &Value,
    subs: &[Aggregation],
) -> Result<AggregationKind> {
    let metric = |figures| metric(context, kind, figures, body).map(AggregationKind::Metric);
    match kind {
        "value_count" => metric(MetricKind::ValueCount),
        "cardinality" => metric(MetricKind::Cardinality),
        "sum" => metric(MetricKind::Sum),
        "min" => metric(MetricKind::Min),
        "max" => metric(MetricKind::Max),
        "avg" => metric(MetricKind::Avg),
        "stats" => metric(MetricKind::Stats),
        "extended_stats" => metric(MetricKind::ExtendedStats { sigma: sigma(&body["sigma"])? }),
        "percentiles" => percentiles::parse(context, body).map(AggregationKind::Percentiles),
        "top_hits" => grouped_hits::top_hits(context, body),
        "global" => JsonOptions::new(kind, body, "").map(|_| AggregationKind::Global),
        "missing" => missing(context, body).map(AggregationKind::Filter),
        "filter" => query::filter(context, body).map(AggregationKind::Filter),
        "filters" => filters(context, body).map(AggregationKind::Filters),
        "terms" => terms::of_one_field(context, body, subs).map(AggregationKind::Terms),
        "multi_terms" => {
            terms::of_several_fields(context, body, subs).map(AggregationKind::MultiTerms)
        }
        "range" | "date_range" => ranges::parse(context, kind, body).map(AggregationKind::Ranges),
        "histogram" | "date_histogram" => {
            histogram::histogram(context, kind, body, subs).map(AggregationKind::Histogram)
        }
        "composite" => composite::parse(context, body).map(AggregationKind::Composite),
        _ => refuse!("the aggregation type [{kind}] is not supported"),
    }
}

fn metric(context: &ParseContext, name: &str, kind: MetricKind, body: &Value) -> Result<Metric> {
    let known = match kind {
        MetricKind::Cardinality => "field missing precision_threshold execution_hint",
        MetricKind::ExtendedStats { .. } => "field missing format time_zone sigma",
        _ => "field missing format time_zone",
    };
    let (field, values) = context.values(JsonOptions::new(name, body, known)?)?;
    let counts = matches!(kind, MetricKind::ValueCount | MetricKind::Cardinality);
    field.must_be(counts || !field.is_string(), name)?;
    Ok(Metric { kind, values, format: field.format.filter(|_| !counts) })
}

fn mark_as_global(aggregations: &mut [Aggregation]) {
    for Aggregation { kind, subs, .. } in aggregations {
        if let AggregationKind::TopHits(hits) = kind {
            hits.is_global = true;
        }
        mark_as_global(subs);
    }
}

fn sigma(given: &Value) -> Result<f64> {
    let sigma = if given.is_null() { 2.0 } else { finite("sigma", given)? };
    if sigma < 0.0 {
        refuse!("[sigma] must not be negative");
    }
    Ok(sigma)
}

/// The rows that have no value.
fn missing(context: &ParseContext, body: &Value) -> Result<Query> {
    let (_, values) = context.values(JsonOptions::new("missing", body, "field missing")?)?;
    let must_not =
        vec![if values.missing.is_some() { Query::All } else { Query::Exists(values.field) }];
    Ok(Query::Bool(Bool { filter: vec![Query::All], must_not, ..Bool::default() }))
}

fn filters(context: &ParseContext, body: &Value) -> Result<Filters> {
    let options = JsonOptions::new("filters", body, "filters other_bucket other_bucket_key")?;
    let (mut names, queries): (Option<Vec<String>>, Vec<&Value>) =
        match options.require("filters")? {
            Value::Array(queries) => (None, queries.iter().collect()),
            named => {
                let mut named: Vec<_> = object("filters", named)?.iter().collect();
                named.sort_by_key(|&(name, _)| name);
                let (names, queries) =
                    named.into_iter().map(|(name, query)| (name.clone(), query)).unzip();
                (Some(names), queries)
            }
        };
    if queries.is_empty() {
        refuse!("[filters] must not be empty");
    }
    let queries = queries.into_iter().map(|query| query::filter(context, query));
    let mut queries = queries.collect::<Result<Vec<_>>>()?;

    let other_key = options.read("other_bucket_key", text)?;
    if options.read("other_bucket", flag)?.unwrap_or(other_key.is_some()) {
        let others =
            Bool { filter: vec![Query::All], must_not: queries.clone(), ..Bool::default() };
        queries.push(Query::Bool(others));
        if let Some(names) = &mut names {
            let other_key = other_key.unwrap_or("_other_").to_owned();
            if names.contains(&other_key) {
                refuse!("[other_bucket_key] [{other_key}] is also the name of a filter");
            }
            names.push(other_key);
        }
    }
    for name in names.iter().flatten() {
        repeated("filter name", name)?;
    }
    Ok(Filters { queries, names })
}
