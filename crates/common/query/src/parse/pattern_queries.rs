//! The queries for terms that fit a pattern: `prefix`, `wildcard`, `regexp`, and `term` in any case.

use serde_json::Value;
use snapdex_schema::Result;

use super::clauses::{boosted, constant, field_options};
use super::field::{ParseContext, ResolvedField};
use crate::options::{JsonOptions, choice, single, text};
use crate::pattern::{RegexpFlags, WildcardPart, wildcard_parts};
use crate::{Query, Range, Scalar, TermPattern, past_prefix};

/// `prefix`, `wildcard` and `regexp`.
pub fn parse(context: &ParseContext, kind: &str, body: &Value, boost: f32) -> Result<Query> {
    let (name, body) = single(kind, body)?;
    let body = field_options(body, "value");
    let own = match kind {
        "wildcard" => "wildcard",
        "regexp" => "flags? max_determinized_states",
        _ => "",
    };
    let options = JsonOptions::among(kind, &body, &["value boost case_insensitive rewrite?", own])?;
    check_rewrite(options)?;
    let value = text(kind, options.get("wildcard").map_or_else(|| options.require("value"), Ok)?)?;
    let any_case = options.flag("case_insensitive")?;
    let field = context.field(name)?;
    field.must_be(field.is_string(), kind)?;
    let filter = match kind {
        "prefix" => {
            let parts = [WildcardPart::Text(value.to_owned()), WildcardPart::AnyText];
            wildcard(context, &field, parts.into(), any_case)?
        }
        "wildcard" => wildcard(context, &field, wildcard_parts(value), any_case)?,
        _ => {
            let flags = RegexpFlags::parse(options.read("flags", text)?.unwrap_or_default())?;
            let regexp = field.term(value)?;
            matching(context, &field, || TermPattern::regexp_with(&regexp, flags, any_case))?
        }
    };
    Ok(constant(filter, boosted(options, boost)?))
}

/// Accepts the values of `rewrite` that give every match the same score.
pub fn check_rewrite(options: JsonOptions) -> Result<()> {
    let methods = [("constant_score", ()), ("constant_score_boolean", ())];
    options.read("rewrite", |name, value| choice(name, value, &methods)).map(drop)
}

/// The rows with a term that consists of these parts.
pub fn wildcard(
    context: &ParseContext,
    field: &ResolvedField,
    mut parts: Vec<WildcardPart>,
    any_case: bool,
) -> Result<Query> {
    field.must_have_terms("wildcard")?;
    if let [WildcardPart::Text(start), WildcardPart::AnyText] = &parts[..]
        && !any_case
    {
        return prefix(field, start);
    }
    for part in &mut parts {
        if let WildcardPart::Text(text) = part {
            *text = field.term(text)?;
        }
    }
    matching(context, field, || TermPattern::wildcard(&parts, any_case))
}

/// The rows with a term that starts so.
pub fn prefix(field: &ResolvedField, start: &str) -> Result<Query> {
    field.must_have_terms("prefix")?;
    let start = field.term(start)?;
    let range =
        Range { to: past_prefix(&start).map(Scalar::Text), from: Some(Scalar::Text(start)) };
    Ok(Query::Range { field: field.id, range })
}

/// The rows with a term that matches.
pub fn matching(
    context: &ParseContext,
    field: &ResolvedField,
    compile: impl FnOnce() -> Result<TermPattern>,
) -> Result<Query> {
    Ok(Query::Pattern { field: field.id, pattern: context.pattern(compile)? })
}
