//! Functions and operators of arrays and JSON.

use super::strings::check_size;
use super::{ARRAY, ELEMENT, Function, function};
use crate::error::Result;
use crate::value::Type::{self, Bool, Int4, Json, Jsonb, Text};
use crate::value::{Value, json};

const PATH: Type = Type::TEXT_ARRAY;

pub(super) static FUNCTIONS: &[Function] = &[
    function("cardinality", &[ARRAY], Int4, |x, _| Ok((x[0].items().len() as i64).into())),
    function("array_length", &[ARRAY, Int4], Int4, |x, _| {
        let length = x[0].items().len() as i64;
        Ok((length > 0 && x[1].int() == 1).then_some(length).into())
    }),
    function("[]", &[ARRAY, Int4], ELEMENT, |x, _| {
        let ordinal = usize::try_from(x[1].int() - 1).ok();
        Ok(ordinal.and_then(|ordinal| x[0].items().get(ordinal).cloned()).into())
    }),
    function("@>", &[ARRAY, ARRAY], Bool, |x, _| Ok(found(&x[1], &x[0]).all(|is| is).into())),
    function("<@", &[ARRAY, ARRAY], Bool, |x, _| Ok(found(&x[0], &x[1]).all(|is| is).into())),
    function("&&", &[ARRAY, ARRAY], Bool, |x, _| Ok(found(&x[0], &x[1]).any(|is| is).into())),
    function("||", &[ARRAY, ARRAY], ARRAY, |x, _| match x {
        [Value::Null, Value::Null] => Ok(Value::Null),
        _ => join(x[0].items(), x[1].items()),
    })
    .taking_nulls(),
    function("||", &[ARRAY, ELEMENT], ARRAY, |x, _| join(x[0].items(), &x[1..])).taking_nulls(),
    function("||", &[ELEMENT, ARRAY], ARRAY, |x, _| join(&x[..1], x[1].items())).taking_nulls(),
    function("array_append", &[ARRAY, ELEMENT], ARRAY, |x, _| join(x[0].items(), &x[1..]))
        .taking_nulls(),
    function("array_remove", &[ARRAY, ELEMENT], ARRAY, |x, _| {
        let rest = x[0].items().iter().filter(|item| **item != x[1]).cloned();
        Ok((!x[0].is_null()).then(|| rest.collect::<Vec<_>>()).into())
    })
    .taking_nulls(),
    function(super::SEARCH_BODY, &[Jsonb], Text, |x, _| {
        Ok(snapdex_query::mark_as_jsonb(x[0].text()).into())
    }),
    function("->", &[Json, Text], Json, |x, _| Ok(child(x)?.into())),
    function("->", &[Json, Int4], Json, |x, _| Ok(child(x)?.into())),
    function("->", &[Jsonb, Text], Jsonb, |x, _| Ok(child(x)?.into())),
    function("->", &[Jsonb, Int4], Jsonb, |x, _| Ok(jsonb_child(x).into())),
    function("->>", &[Json, Text], Text, |x, _| Ok(child(x)?.map(json::unquote).into())),
    function("->>", &[Json, Int4], Text, |x, _| Ok(child(x)?.map(json::unquote).into())),
    function("->>", &[Jsonb, Text], Text, |x, _| Ok(child(x)?.map(json::unquote).into())),
    function("->>", &[Jsonb, Int4], Text, |x, _| Ok(jsonb_child(x).map(json::unquote).into())),
    function("#>", &[Json, PATH], Json, |x, _| Ok(descendant(x)?.into())),
    function("#>", &[Jsonb, PATH], Jsonb, |x, _| Ok(descendant(x)?.into())),
    function("#>>", &[Json, PATH], Text, |x, _| Ok(descendant(x)?.map(json::unquote).into())),
    function("#>>", &[Jsonb, PATH], Text, |x, _| Ok(descendant(x)?.map(json::unquote).into())),
];

/// Whether each of `wanted` is in `array`. NULL never is.
fn found<'a>(wanted: &'a Value, array: &'a Value) -> impl Iterator<Item = bool> + 'a {
    let mut sorted: Vec<&Value> = array.items().iter().collect();
    sorted.sort_unstable();
    wanted.items().iter().map(move |item| !item.is_null() && sorted.binary_search(&item).is_ok())
}

fn join(first: &[Value], second: &[Value]) -> Result<Value> {
    check_size(first.iter().chain(second).map(Value::size_bytes).sum())?;
    Ok([first, second].concat().into())
}

fn child(x: &[Value]) -> Result<Option<&str>> {
    json::check_escapes(x[0].text())?;
    Ok(json::child(x[0].text(), &x[1]))
}

fn jsonb_child(x: &[Value]) -> Option<&str> {
    json::jsonb_child(x[0].text(), &x[1])
}

fn descendant(x: &[Value]) -> Result<Option<&str>> {
    json::check_escapes(x[0].text())?;
    json::descendant(x[0].text(), x[1].items())
}
