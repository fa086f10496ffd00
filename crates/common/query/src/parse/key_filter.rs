//! Refuses the filter of a scoped key if it hides no row by accident.
//!
//! Programs make such filters, say with a `should` for each of a user's tenants, and query builders
//! leave out whatever is empty. In a search, what is left then matches every row. In a key, only
//! `match_all` may say that, so no other clause may lack a condition.
//!
//! An empty name in a pattern or a bound leaves a test that any value passes. That opens every tenant
//! even beside another condition, so whoever means it must say `exists`.

use serde_json::Value;
use snapdex_schema::{Mapping, Result};

use super::field::ParseContext;
use crate::options::text;
use crate::{ParseStep, Query, RangedKeywords, Scalar};

/// A pattern that asks only for some length is not taken to pass any value.
const SAMPLE_CHARS: [usize; 2] = [1, 300];

/// Fails unless the filter suits an index, and hides rows there or says that it does not. `check` is
/// called before each step, and stops it by failing.
pub fn check(
    filter: &Value,
    mapping: &Mapping,
    now_micros: i64,
    check: &dyn Fn(ParseStep) -> Result<()>,
) -> Result<RangedKeywords> {
    let mut context = ParseContext::new(mapping, now_micros, false, check);
    context.is_of_key = true;
    context.rules.needs_whole_queries = true;
    let parsed = super::restriction(&context, filter)?;
    if lets_in_any_value(&parsed, false) {
        refuse!(
            "any value passes a clause of the key's filter, so it would hide no row that has one; issue \
             a key whose filter names some values, or says [exists] or [match_all]"
        );
    }
    Ok(context.ranged_keywords.take())
}

/// What an `exists` is parsed to. It says what it means, so in a key's filter, which is parsed only to be
/// judged, some other condition stands for it.
pub(super) fn deliberate(context: &ParseContext, exists: Query) -> Query {
    if context.is_of_key { Query::Ids([].into()) } else { exists }
}

/// Refuses a `null` or an empty clause, which needs no mapping to be seen.
pub fn expect_no_blanks(filter: &Value) -> Result<()> {
    expect_no_blanks_in("filter", filter)
}

fn expect_no_blanks_in(name: &str, value: &Value) -> Result<()> {
    let is_blank = match value {
        Value::Array(items) => items.is_empty() && ["must", "filter", "should"].contains(&name),
        Value::Object(members) => {
            members.is_empty() && !["match_all", "match_none"].contains(&name)
        }
        _ => value.is_null(),
    };
    match value {
        _ if is_blank => refuse!(
            "[{name}] is null or empty in the key's filter, so it would hide no row; give it a value, \
             or leave it out"
        ),
        Value::Array(items) => items.iter().try_for_each(|item| expect_no_blanks_in(name, item)),
        Value::Object(members) => members.iter().try_for_each(|it| expect_no_blanks_in(it.0, it.1)),
        _ => Ok(()),
    }
}

/// Judges one clause by what it was parsed to. Those inside it have been judged already.
pub(super) fn expect_condition(kind: &str, body: &Value, parsed: &Query) -> Result<()> {
    let has = |name| body.get(name).is_some_and(|it| it.as_array().is_none_or(|it| !it.is_empty()));
    let has_condition = match kind {
        "match_all" | "constant_score" | "dis_max" | "boosting" | "wrapper" | "nested" => true,
        // With only `must_not`, the minimum for a `should` that has been left out is ignored.
        "bool" => {
            let is_zero = |minimum| matches!(text(kind, minimum), Ok("0" | "0%"));
            ["must", "filter", "should"].into_iter().any(has)
                || (has("must_not") && body.get("minimum_should_match").is_none_or(is_zero))
        }
        "function_score" => has("query"),
        _ => truth(parsed) != Some(true),
    };
    if !has_condition {
        refuse!(
            "a [{kind}] in the key's filter has no condition, so it would hide no row; issue a key \
             whose filter gives it one, or says [match_none] or [match_all]"
        );
    }
    Ok(())
}

/// Whether a query matches, unless that depends on the row.
fn truth(query: &Query) -> Option<bool> {
    match query {
        Query::All => Some(true),
        Query::None => Some(false),
        Query::Constant { filter, .. } => truth(filter),
        Query::FunctionScore(it) => truth(&it.query),
        Query::Nested(it) => truth(&it.query),
        Query::DisMax { queries, .. } => at_least(1, queries.iter().map(truth)),
        Query::Bool(it) => {
            let mut required = Vec::from_iter(it.must.iter().chain(&it.filter).map(truth));
            required.extend(it.must_not.iter().map(|it| truth(it).map(|matches| !matches)));
            required.push(at_least(it.minimum_should_match, it.should.iter().map(truth)));
            at_least(required.len(), required)
        }
        _ => None,
    }
}

fn at_least(needed: usize, truths: impl IntoIterator<Item = Option<bool>>) -> Option<bool> {
    let possible = Vec::from_iter(truths.into_iter().filter(|&it| it != Some(false)));
    let certain = possible.iter().flatten().count();
    (certain >= needed || possible.len() < needed).then_some(certain >= needed)
}

/// Whether it has a test that any value passes, other than one that excludes rows.
fn lets_in_any_value(query: &Query, is_negated: bool) -> bool {
    let within = |query: &Query| lets_in_any_value(query, is_negated);
    match query {
        Query::Constant { filter, .. } => within(filter),
        Query::FunctionScore(it) => within(&it.query),
        Query::Nested(it) => within(&it.query),
        Query::DisMax { queries, .. } => queries.iter().any(within),
        Query::Bool(it) => {
            it.must.iter().chain(&it.filter).chain(&it.should).any(within)
                || it.must_not.iter().any(|it| lets_in_any_value(it, !is_negated))
        }
        _ => !is_negated && passes_any_value(query),
    }
}

/// It tries a short and a long text of each character that names are made of. Unlike a proof, that
/// also finds `.+`, and a range from the empty text up to some last character, or to a run of `z`.
fn passes_any_value(leaf: &Query) -> bool {
    let mut samples =
        ('!'..='z').flat_map(|it| SAMPLE_CHARS.map(|chars| it.to_string().repeat(chars)));
    match leaf {
        Query::Exists(_) => true,
        Query::Pattern { pattern, .. } => samples.all(|it| pattern.matches(&it)),
        Query::Range { range, .. } => {
            range.from.iter().chain(&range.to).all(|bound| matches!(bound, Scalar::Text(_)))
                && samples
                    .filter(|it| !it.starts_with('z') || range.from.is_none())
                    .all(|it| range.contains(&Scalar::Text(it)))
        }
        _ => false,
    }
}
