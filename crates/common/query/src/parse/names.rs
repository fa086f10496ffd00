//! `_name`, which any query may have.

use std::collections::BTreeMap;

use serde_json::Value;
use snapdex_schema::{Result, Scope};

use super::field::ParseContext;
use crate::Query;
use crate::options::{repeated, text};

const NAME: &str = "_name";

/// If a query's body has `_name`, that name, and the body without it.
pub fn split_off(kind: &str, body: &Value) -> Result<Option<(String, Value)>> {
    let is_under_field = matches!(
        kind,
        "match" | "match_phrase" | "match_phrase_prefix" | "match_bool_prefix" | "term" | "range"
    ) || matches!(kind, "prefix" | "wildcard" | "regexp" | "fuzzy" | "knn");
    let members = body.as_object();
    let options = match is_under_field {
        true => members.and_then(|it| it.values().next()?.as_object()),
        false => members,
    };
    // In a `terms`, an array is the values of a field.
    let name = options.and_then(|it| it.iter().find(|(key, it)| *key == NAME && !it.is_array()));
    let Some((_, name)) = name else { return Ok(None) };
    let name = repeated(NAME, text(NAME, name)?)?;
    let mut rest = body.clone();
    let options = match is_under_field {
        true => rest.as_object_mut().and_then(|it| it.values_mut().next()?.as_object_mut()),
        false => rest.as_object_mut(),
    };
    options.expect("it has the name").shift_remove(NAME);
    Ok(Some((name.to_owned(), rest)))
}

/// Forgets the named queries so far, and returns those of one scope in the order of their names. As
/// in OpenSearch, the last of those with one name counts.
pub fn take(context: &ParseContext, scope: Scope) -> Vec<(String, Query)> {
    let in_scope = context.named_queries.take().into_iter().filter(|it| it.0 == scope);
    let mut by_name = BTreeMap::new();
    by_name.extend(in_scope.map(|(_, name, query)| (name, query)));
    by_name.into_iter().collect()
}
