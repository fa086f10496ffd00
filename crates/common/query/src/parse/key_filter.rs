//! Refuses the filter of a scoped key if a clause of it hides no row by accident.
//!
//! Programs make such filters, say with a `should` for each of a user's tenants, and query builders
//! leave out whatever is empty. In a search, what is left then matches every row. In a key, only
//! `match_all` may say that.

use serde_json::Value;
use snapdex_schema::{Mapping, Result};

use super::field::ParseContext;
use crate::{Query, Range, Scalar};

/// Fails unless the filter suits an index, and each of its clauses has a condition there.
pub fn check(filter: &Value, mapping: &Mapping, now_micros: i64) -> Result<()> {
    let mut context = ParseContext::new(mapping, now_micros, false, &|_| Ok(()));
    context.is_of_key = true;
    super::restriction(&context, filter).map(drop)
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
    let unscored = if let Query::Constant { filter, .. } = parsed { filter } else { parsed };
    let has_condition = match (kind, unscored) {
        ("match_all" | "constant_score" | "dis_max" | "boosting" | "wrapper", _) => true,
        // With only `must_not`, the minimum for a `should` that has been left out is ignored.
        ("bool", _) => {
            ["must", "filter", "should"].into_iter().any(has)
                || (has("must_not") && !has("minimum_should_match"))
        }
        ("function_score", _) => has("query"),
        ("range", Query::Exists(_)) => false,
        ("prefix" | "wildcard", Query::Pattern { pattern, .. }) => !pattern.matches(""),
        _ => !matches_any_value(unscored),
    };
    if !has_condition {
        refuse!(
            "a [{kind}] in the key's filter has no condition, so it would hide no row; issue a key \
             whose filter gives it one, or says [match_none] or [match_all]"
        );
    }
    Ok(())
}

fn matches_any_value(query: &Query) -> bool {
    match query {
        Query::All => true,
        Query::Range { range: Range { from: Some(Scalar::Text(from)), to: None }, .. } => {
            from.is_empty()
        }
        Query::Constant { .. } | Query::DisMax { .. } => query.children().any(matches_any_value),
        Query::Bool(it) => {
            it.must.iter().chain(&it.filter).all(matches_any_value)
                && it.must_not.iter().all(|it| *it == Query::None)
                && it.should.iter().filter(|it| matches_any_value(it)).count()
                    >= it.minimum_should_match
        }
        _ => false,
    }
}
