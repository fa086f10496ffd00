//! Queries: the compound ones, and those that take values as they are.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;
use snapdex_schema::{Column, ColumnType, FieldType, Mapping, Result};

use super::clauses::{self, RangeBounds, boolean_term, boosted, field_options, term, times};
use super::field::{ParseContext, ResolvedField};
use super::{full_text_queries, fuzziness, pattern_queries, query_string};
use super::{function_score, geo, key_filter, keyword_order, knn, names, nested, pinned};
use crate::derived_bodies::nested_members;
use crate::json::read_object;
use crate::limits::MAX_TERMS;
use crate::options::{
    JsonOptions, array, expect_no_null_within, finite, flag, list, object, single, text,
};
use crate::pattern::WildcardPart;
use crate::{Bool, ParseStep, Query, Scalar};

pub use super::clauses::constant;

/// A policy puts the dates of a `terms` under this name, since the field's format may name no instant.
const EPOCH_MILLIS: &str = "epoch_millis";

/// A query below boosts whose product is `boost`.
pub fn parse(context: &ParseContext, query: &Value, boost: f32) -> Result<Query> {
    (context.check)(ParseStep::Clause)?;
    context.clauses.spend(1)?;
    let (kind, body) = single("query", query)?;
    if context.rules.needs_whole_queries {
        expect_no_null_within(body)?;
    }
    let parsed = match names::split_off(kind, body)? {
        None => of_kind(context, kind, body, boost)?,
        Some((name, body)) => {
            let parsed = of_kind(context, kind, &body, boost)?;
            let named = (context.scope.get(), name, context.copy(&parsed)?);
            context.named_queries.borrow_mut().push(named);
            parsed
        }
    };
    // Where it is negated, a clause with no condition hides more rows, and not fewer.
    if context.is_of_key && !context.is_negated.get() {
        key_filter::expect_condition(kind, body, &parsed)?;
    }
    Ok(parsed)
}

fn of_kind(context: &ParseContext, kind: &str, body: &Value, boost: f32) -> Result<Query> {
    match kind {
        "match_all" => {
            Ok(constant(Query::All, boosted(JsonOptions::new(kind, body, "boost")?, boost)?))
        }
        "match_none" => JsonOptions::new(kind, body, "boost").map(|_| Query::None),
        "match" | "match_phrase" | "match_phrase_prefix" | "match_bool_prefix" => {
            full_text_queries::in_one_field(context, kind, body, boost)
        }
        "multi_match" => full_text_queries::in_many_fields(context, body, boost),
        "term" => one_term(context, body, boost),
        "prefix" | "wildcard" | "regexp" => pattern_queries::parse(context, kind, body, boost),
        "fuzzy" => fuzziness::parse(context, body, boost),
        "query_string" => query_string::classic::parse(context, body, boost),
        "simple_query_string" => query_string::simple::parse(context, body, boost),
        "terms" => terms(context, body, boost),
        "range" => range(context, body, boost),
        "bool" => boolean(context, body, boost),
        "geo_distance" | "geo_bounding_box" => geo::query(context, kind, body, boost),
        "function_score" => function_score::parse(context, body, boost, parse),
        "knn" => knn::parse(context, body, boost, parse),
        "nested" => nested::query(context, body, boost, parse),
        "dis_max" => dis_max(context, body, boost),
        "pinned" => pinned::parse(context, body, boost),
        "hybrid" => refuse!("[hybrid] must be the whole [query] of a search"),
        "boosting" => boosting(context, body, boost),
        "exists" => {
            let options = JsonOptions::new(kind, body, "field boost")?;
            let exists = clauses::exists(context, text("field", options.require("field")?)?)?;
            Ok(constant(key_filter::deliberate(context, exists), boosted(options, boost)?))
        }
        "ids" => {
            let options = JsonOptions::new(kind, body, "values boost")?;
            if context.rules.needs_whole_queries {
                options.require("values")?;
            }
            Ok(constant(ids(context, options.list("values"))?, boosted(options, boost)?))
        }
        "constant_score" => {
            let options = JsonOptions::new(kind, body, "filter boost")?;
            Ok(constant(filter(context, options.require("filter")?)?, boosted(options, boost)?))
        }
        "wrapper" => {
            let query = wrapped_query(body)?;
            if context.is_of_key {
                key_filter::expect_no_blanks(&query)?;
            }
            parse(context, &query, boost)
        }
        _ => refuse!("the query [{kind}] is not supported"),
    }
}

/// What the body of a `wrapper` holds.
pub(crate) fn wrapped_query(body: &Value) -> Result<Value> {
    let encoded = text("query", JsonOptions::new("wrapper", body, "query")?.require("query")?)?;
    let json = BASE64_STANDARD.decode(encoded).ok().and_then(|it| String::from_utf8(it).ok());
    let Some(json) = json else { refuse!("[wrapper] needs JSON in Base64") };
    let query = Value::from(read_object(&json)?);
    // Each would get the whole limit on depth again.
    if query.to_string().contains(r#""wrapper":"#) {
        refuse!("[wrapper] cannot hold another");
    }
    Ok(query)
}

/// Parses a query whose score is not used.
pub fn filter(context: &ParseContext, query: &Value) -> Result<Query> {
    Ok(match parse(context, query, 1.0)? {
        Query::Constant { filter, .. } => *filter,
        query => query,
    })
}

fn boolean(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let known = "must? filter? should? must_not? minimum_should_match? boost adjust_pure_negative";
    let options = JsonOptions::new("bool", body, known)?;
    options.only("adjust_pure_negative", "true")?;
    if context.rules.needs_whole_queries {
        expect_alternatives(options)?;
    }
    let boost = boosted(options, boost)?;
    let scored = |name| -> Result<Vec<Query>> {
        options.list(name).iter().map(|query| parse(context, query, boost)).collect()
    };
    let unscored = |name| -> Result<Vec<Query>> {
        options.list(name).iter().map(|query| filter(context, query)).collect()
    };
    let mut clauses = Bool {
        must: scored("must")?,
        filter: unscored("filter")?,
        should: scored("should")?,
        must_not: context.negated(|| unscored("must_not"))?,
        minimum_should_match: 0,
    };
    if clauses.must.is_empty() && clauses.filter.is_empty() && clauses.should.is_empty() {
        if clauses.must_not.is_empty() {
            return Ok(constant(Query::All, boost));
        }
        // OpenSearch forgets `minimum_should_match` when there is only `must_not`.
        clauses.filter.push(Query::All);
        return Ok(Query::Bool(clauses));
    }
    clauses::with_minimum(clauses, options.read("minimum_should_match", text)?)
}

/// Refuses a `bool` that asks for one of its `should` and has none. OpenSearch takes it for every row.
fn expect_alternatives(options: JsonOptions) -> Result<()> {
    let minimum = options.read("minimum_should_match", text)?;
    let asks =
        options.get("should").is_some() || minimum.is_some_and(|it| !["0", "0%"].contains(&it));
    if asks && ["must", "filter", "should"].iter().all(|name| options.list(name).is_empty()) {
        refuse!(
            "[should] is empty, so it would hide no row; give it a query, or say [match_none] or \
             [match_all]"
        );
    }
    Ok(())
}

fn dis_max(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let options = JsonOptions::new("dis_max", body, "queries tie_breaker boost")?;
    let boost = boosted(options, boost)?;
    let queries = list(options.require("queries")?).iter().map(|it| parse(context, it, boost));
    Ok(clauses::dis_max(queries.collect::<Result<_>>()?, clauses::tie_breaker(options, 0.0)?))
}

/// Every match gets the lower of its two possible scores, and a second clause adds the difference.
/// The two boosts add up to the higher one, so the bounds that prune a search stay tight.
fn boosting(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let options = JsonOptions::new("boosting", body, "positive negative negative_boost boost")?;
    let boost = boosted(options, boost)?;
    let factor = finite("negative_boost", options.require("negative_boost")?)?;
    if ignores_boosts(options.require("positive")?) {
        let positive = parse(context, options.require("positive")?, 1.0)?;
        let negative = filter(context, options.require("negative")?)?;
        return Ok(function_score::weighted(
            positive,
            [(Query::All, boost), (negative, times(1.0, factor)?)],
        ));
    }
    context.boosting_bytes.spend(options.require("positive")?.to_string().len())?;
    let positive = |factor| -> Result<Bool> {
        let must = vec![parse(context, options.require("positive")?, times(boost, factor)?)?];
        Ok(Bool { must, ..Bool::default() })
    };
    let lower = positive(factor.min(1.0))?;
    let mut difference = positive((1.0 - factor).abs())?;
    let mut lower_rows = filter(context, options.require("negative")?)?;
    if factor >= 1.0 {
        // As a `filter`, its words would be highlighted.
        let must_not = vec![lower_rows];
        lower_rows = Query::Bool(Bool { filter: vec![Query::All], must_not, ..Bool::default() });
    }
    difference.must_not.push(lower_rows);
    Ok(Query::Bool(Bool { should: vec![Query::Bool(difference)], ..lower }))
}

/// Whether a query has a score at any depth that boosts do not scale: a function's or a pin's.
fn ignores_boosts(query: &Value) -> bool {
    nested_members([query]).any(|(name, body)| match name.as_str() {
        "function_score" => true,
        "pinned" => body.get("organic").is_some(),
        "wrapper" => wrapped_query(body).is_ok_and(|it| ignores_boosts(&it)),
        _ => false,
    })
}

fn one_term(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let (name, body) = single("term", body)?;
    let body = field_options(body, "value");
    let options = JsonOptions::new("term", &body, "value boost case_insensitive")?;
    let value = options.require("value")?;
    let boost = boosted(options, boost)?;
    if name == "_id" {
        options.only("case_insensitive", "false")?;
        return Ok(constant(ids(context, list(value))?, boost));
    }
    if context.is_empty_ignored_list(name) {
        return Ok(Query::None);
    }
    let field = context.field(name)?;
    if !options.flag("case_insensitive")? {
        return term(&field, value, boost);
    }
    field.must_have_terms("case_insensitive")?;
    let whole = vec![WildcardPart::Text(text(name, value)?.to_owned())];
    Ok(constant(pattern_queries::wildcard(context, &field, whole, true)?, boost))
}

fn terms(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let members = object("terms", body)?;
    let is_field = |&(name, value): &(&String, &Value)| name != "boost" || value.is_array();
    let Some((name, values)) = members.iter().find(is_field) else {
        refuse!("[terms] needs a field and its values");
    };
    let mut others = members.clone();
    others.shift_remove(name);
    let boost = boosted(JsonOptions::of("terms", &others, "boost")?, boost)?;
    if let Some(instants) = values.get(EPOCH_MILLIS) {
        JsonOptions::new("terms", values, EPOCH_MILLIS)?;
        let instants = array(EPOCH_MILLIS, instants)?;
        check_count("terms", instants)?;
        let field = context.in_format(name, EPOCH_MILLIS)?;
        field.must_be(field.kind == FieldType::Date, EPOCH_MILLIS)?;
        return Ok(constant(any_date(context, &field, instants)?, boost));
    }
    let values = array(name, values)?;
    if name == "_id" {
        return Ok(constant(ids(context, values)?, boost));
    }
    check_count("terms", values)?;
    if context.is_empty_ignored_list(name) {
        return Ok(Query::None);
    }
    let field = context.field(name)?;
    if field.kind == FieldType::Date {
        return Ok(constant(any_date(context, &field, values)?, boost));
    }
    let held = values.iter().filter_map(|value| field.exactly(value).transpose());
    let values = sorted(held.collect::<Result<_>>()?);
    if values.is_empty() {
        return Ok(Query::None);
    }
    if let [only] = &values[..]
        && field.scores_booleans()
    {
        return Ok(boolean_term(field.id, *only == Scalar::Int(1), boost));
    }
    Ok(constant(Query::Terms { field: field.id, values }, boost))
}

/// A date may stand for a whole day or second, and is then a clause of its own.
fn any_date(context: &ParseContext, field: &ResolvedField, dates: &[Value]) -> Result<Query> {
    let mut instants = Vec::new();
    let mut should = Vec::new();
    for date in dates {
        match clauses::equal(field, date)? {
            Query::Terms { values, .. } => instants.extend_from_slice(&values),
            stretch => should.push(stretch),
        }
    }
    context.clauses.spend(should.len())?;
    if !instants.is_empty() {
        should.push(Query::Terms { field: field.id, values: sorted(instants) });
    }
    clauses::with_minimum(Bool { should, ..Bool::default() }, None)
}

pub fn ids(context: &ParseContext, values: &[Value]) -> Result<Query> {
    context.expect_rows("_id")?;
    check_count("ids", values)?;
    if let Some(name) = caseless_key_field(context.mapping).filter(|_| !values.is_empty()) {
        let field = context.field(name)?;
        let terms = values.iter().filter_map(|value| field.exactly(value).transpose());
        return Ok(Query::Terms { field: field.id, values: sorted(terms.collect::<Result<_>>()?) });
    }
    let mut keys = Vec::new();
    for value in values {
        keys.extend(context.mapping.parse_key(text("_id", value)?));
    }
    Ok(if keys.is_empty() { Query::None } else { Query::Ids(sorted(keys)) })
}

/// The name of a keyword that has the whole key in lower case, if the key is a `citext`.
fn caseless_key_field(mapping: &Mapping) -> Option<&str> {
    let key = mapping.key.only_column().filter(|_| !mapping.key.is_integer())?;
    let is_key = |it: &Column| it.kind == ColumnType::Citext && it.name == key;
    let (_, field) = mapping.searchable().find(|(_, field)| {
        field.whole_column().is_some_and(|it| is_key(mapping.column(it)))
            && field.options.normalizer.as_deref() == Some("lowercase")
            && field.options.ignore_above.is_none()
    })?;
    Some(&field.name)
}

fn range(context: &ParseContext, body: &Value, boost: f32) -> Result<Query> {
    let (name, body) = single("range", body)?;
    let known = "gt? gte? lt? lte? from? to? include_lower include_upper format time_zone boost";
    let options = JsonOptions::new("range", body, known)?;
    let field = context.formatted(name, options)?;
    let boost = boosted(options, boost)?;
    let (gte, gt) = bounds(options, ["gte", "gt", "from", "include_lower"])?;
    let (lte, lt) = bounds(options, ["lte", "lt", "to", "include_upper"])?;
    let bounds = RangeBounds { gte, gt, lte, lt };
    keyword_order::check_range(context, field.id, &bounds)?;
    clauses::range(&field, bounds, boost)
}

type RangeBound<'a> = Option<&'a Value>;

/// The closed and the open bound at one end of a range. Java's clients write a bound in an older
/// way, as a value and a flag that says whether it is included.
fn bounds<'a>(
    options: JsonOptions<'a>,
    names: [&str; 4],
) -> Result<(RangeBound<'a>, RangeBound<'a>)> {
    let [closed, open, old, included] = names;
    match (options.get(closed), options.get(open), options.get(old), options.read(included, flag)?)
    {
        (closed, open, None, None) => Ok((closed, open)),
        (None, None, bound, Some(false)) => Ok((None, bound)),
        (None, None, bound, _) => Ok((bound, None)),
        _ => refuse!("[range] takes [{closed}] or [{open}], or else [{old}] and [{included}]"),
    }
}

fn check_count(kind: &str, values: &[Value]) -> Result<()> {
    if values.len() > MAX_TERMS {
        refuse!("[{kind}] has {} values, and the limit is {MAX_TERMS}", values.len());
    }
    Ok(())
}

fn sorted<T: Ord>(mut items: Vec<T>) -> Arc<[T]> {
    items.sort_unstable();
    items.dedup();
    items.into()
}
