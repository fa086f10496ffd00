//! The pieces that all kinds of query are made of: leaves, combinations and boosts.

use std::borrow::Cow;

use serde_json::{Value, json};
use snapdex_schema::{FieldId, FieldType, Result};

use super::field::{ParseContext, ResolvedField};
use crate::limits::MAX_BOOST;
use crate::options::{JsonOptions, finite, flag, text};
use crate::{Bool, ConstantScore, Query, Range, Scalar};

/// The best of some queries. See [`simplify`].
pub fn dis_max(queries: Vec<Query>, tie_breaker: f32) -> Query {
    match <[Query; 1]>::try_from(queries) {
        Ok([only]) => only,
        Err(queries) => Query::DisMax { queries, tie_breaker },
    }
}

/// Drops the alternatives that match nothing. It comes after `minimum_should_match` has been
/// applied, whose meaning must not depend on which fields could hold a text.
pub fn simplify(query: &mut Query) {
    query.children_mut().for_each(simplify);
    if let Query::DisMax { queries, .. } = query {
        queries.retain(|query| *query != Query::None);
        if queries.len() < 2 {
            *query = queries.pop().unwrap_or(Query::None);
        }
    }
}

pub fn tie_breaker(options: JsonOptions, default: f32) -> Result<f32> {
    let tie_breaker = options.read("tie_breaker", finite)?.unwrap_or(default.into());
    if !(0.0..=1.0).contains(&tie_breaker) {
        refuse!("[tie_breaker] must be from 0 to 1, not {tie_breaker}");
    }
    Ok(tie_breaker.abs() as f32)
}

/// The `term` query.
pub fn term(field: &ResolvedField, value: &Value, boost: f32) -> Result<Query> {
    if field.kind == FieldType::Text {
        return Ok(Query::Word {
            field: field.id,
            word: field.term(text(field.name, value)?)?,
            boost,
        });
    }
    if field.scores_booleans() {
        return Ok(boolean_term(field.id, flag(field.name, value)?, boost));
    }
    Ok(constant(equal(field, value)?, boost))
}

/// The rows that have one of the two values of a boolean, whichever kind of query asks for them.
pub fn boolean_term(field: FieldId, value: bool, boost: f32) -> Query {
    let filter = Box::new(Query::Terms { field, values: [Scalar::Int(value.into())].into() });
    Query::Constant { filter, score: ConstantScore::Boolean { field, value, boost } }
}

/// The rows that have this value. A date may stand for a period of time.
pub fn equal(field: &ResolvedField, value: &Value) -> Result<Query> {
    if field.kind == FieldType::Date {
        let range = Range { from: Some(field.at_least(value)?), to: field.above(value)? };
        if let (Some(Scalar::Int(from)), Some(Scalar::Int(to))) = (&range.from, &range.to)
            && from + 1 < *to
        {
            return Ok(Query::Range { field: field.id, range });
        }
    }
    let held = field.exactly(value)?;
    Ok(held.map_or(Query::None, |value| Query::Terms { field: field.id, values: [value].into() }))
}

/// The bounds of a `range`, as the request wrote them.
pub struct RangeBounds<'a> {
    pub gte: Option<&'a Value>,
    pub gt: Option<&'a Value>,
    pub lte: Option<&'a Value>,
    pub lt: Option<&'a Value>,
}

/// The `range` query.
pub fn range(field: &ResolvedField, bounds: RangeBounds, boost: f32) -> Result<Query> {
    let RangeBounds { gte, gt, lte, lt } = bounds;
    let at_least = |bound: Option<&Value>| bound.map(|value| field.at_least(value)).transpose();
    let above = |bound: Option<&Value>| bound.map(|value| field.above(value)).transpose();
    let gte = at_least(gte)?;
    let gt = above(gt)?;
    let lt = at_least(lt)?;
    let lte = above(lte)?;
    if gt == Some(None) {
        return Ok(Query::None);
    }
    let range =
        Range { from: gte.max(gt.flatten()), to: lt.into_iter().chain(lte.flatten()).min() };
    if field.scores_booleans() {
        let [has_false, has_true] = [0, 1].map(|value| range.contains(&Scalar::Int(value)));
        if has_false != has_true {
            return Ok(boolean_term(field.id, has_true, boost));
        }
    }
    let query = match &range {
        Range { from: None, to: None } => Query::Exists(field.id),
        Range { from: Some(from), to: Some(to) } if from >= to => Query::None,
        _ => Query::Range { field: field.id, range },
    };
    Ok(constant(query, boost))
}

/// The rows with a value in a field, in any that fits a pattern, or in any of an object's.
pub fn exists(context: &ParseContext, name: &str) -> Result<Query> {
    let fields = match context.members(name)? {
        _ if name == "_id" => return Ok(Query::All),
        _ if context.is_empty_ignored_list(name) => return Ok(Query::None),
        members if members.is_empty() => context.fitting(name)?,
        members => members,
    };
    if let [only] = fields[..] {
        return Ok(Query::Exists(only));
    }
    context.clauses.spend(fields.len())?;
    Ok(Query::any_of(fields.into_iter().map(Query::Exists).collect()))
}

/// The rows that `filter` matches, all with one score.
pub fn constant(filter: Query, score: f32) -> Query {
    match filter {
        Query::None => Query::None,
        filter => Query::Constant { filter: Box::new(filter), score: ConstantScore::Given(score) },
    }
}

/// Completes boolean clauses with their `minimum_should_match`.
pub fn with_minimum(mut clauses: Bool, minimum: Option<&str>) -> Result<Query> {
    let nothing_required = clauses.must.is_empty() && clauses.filter.is_empty();
    clauses.minimum_should_match =
        minimum_of(clauses.should.len(), minimum)?.max(nothing_required.into());
    let possible = clauses.minimum_should_match <= clauses.should.len();
    Ok(if possible { Query::Bool(clauses) } else { Query::None })
}

/// How many of `optional` clauses a rule such as `2`, `-25%` or `2<-1 6<50%` asks for.
pub fn minimum_of(optional: usize, rule: Option<&str>) -> Result<usize> {
    let Some(rule) = rule else { return Ok(0) };
    let optional = optional as i64;
    let plain = |rule: &str| {
        let number = rule.strip_suffix('%').unwrap_or(rule).parse::<i32>().ok().map(i64::from)?;
        let size = if rule.ends_with('%') { optional * number / 100 } else { number };
        Some(if number < 0 { optional + size } else { size })
    };
    let minimum = if rule.contains('<') {
        let rule = rule.split('<').map(str::trim).collect::<Vec<_>>().join("<");
        rule.split_whitespace().try_fold(optional, |minimum, condition| {
            let (above, then) = condition.split_once('<')?;
            let above = above.parse::<i64>().ok()?;
            let then = plain(then)?;
            Some(if optional > above { then } else { minimum })
        })
    } else {
        plain(rule.trim())
    };
    let Some(minimum) = minimum else {
        refuse!("[minimum_should_match] cannot be [{rule}]; use a form like 2, -1, 75% or 3<90%");
    };
    Ok(minimum.max(0) as usize)
}

/// The boost from above, times the one in these options.
pub fn boosted(options: JsonOptions, above: f32) -> Result<f32> {
    times(above, options.read("boost", finite)?.unwrap_or(1.0))
}

pub fn times(above: f32, boost: f64) -> Result<f32> {
    let product = above * boost as f32;
    if boost < 0.0 || !(0.0..=MAX_BOOST).contains(&product) {
        refuse!("a [boost] must not be negative, and the limit on their product is {MAX_BOOST:e}");
    }
    Ok(product.abs())
}

/// The options under a field's name, where a bare value is short for `{main: value}`.
pub fn field_options<'a>(body: &'a Value, main: &str) -> Cow<'a, Value> {
    if body.is_object() { Cow::Borrowed(body) } else { Cow::Owned(json!({main: body})) }
}
