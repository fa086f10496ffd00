//! Finds the values at a path in JSON text, without building a tree.
//!
//! A number keeps all its digits, and no depth of nesting can overflow the stack.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde_json::value::RawValue;

/// An object's members. Of several with one name the last counts, as in PostgreSQL.
pub(crate) type Members<'a> = BTreeMap<String, &'a RawValue>;

/// The value itself, or the elements of an array and of all the arrays inside it.
pub(crate) fn elements(json: &str) -> impl Iterator<Item = &str> {
    let mut rest = json;
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches(['[', ']', ',', ' ', '\t', '\n', '\r']);
        let mut values = serde_json::Deserializer::from_str(rest).into_iter::<&RawValue>();
        let element = values.next()?.ok()?.get();
        rest = &rest[values.byte_offset()..];
        Some(element)
    })
}

/// The members of each object among the [`elements`].
pub(crate) fn objects(json: &str) -> Vec<Members<'_>> {
    elements(json).filter_map(|element| serde_json::from_str(element).ok()).collect()
}

/// Visits the values at a path. As in OpenSearch, `a.b` is found both in `{"a": {"b": 1}}` and
/// in `{"a.b": 1}`, and an array of objects has the values of them all.
pub(crate) fn visit<'a>(parents: &[Members<'a>], path: &str, each: &mut impl FnMut(&'a str)) {
    for members in parents {
        if let Some(value) = members.get(path) {
            each(value.get());
        }
        for (dot, _) in path.match_indices('.') {
            if let Some(inner) = members.get(&path[..dot]) {
                visit(&objects(inner.get()), &path[dot + 1..], each);
            }
        }
    }
}

/// The contents of a string, or the text of a number or a boolean.
pub(crate) fn scalar_text(element: &str) -> Option<Cow<'_, str>> {
    match element.as_bytes().first()? {
        b'"' if !element.contains('\\') => element.get(1..element.len() - 1).map(Cow::Borrowed),
        b'"' => serde_json::from_str::<String>(element).ok().map(Cow::Owned),
        b'{' | b'n' => None,
        _ => Some(Cow::Borrowed(element)),
    }
}
