//! Takes JSON text apart, without building a tree. The text must be valid.
//!
//! A number keeps all its digits, and no depth of nesting can overflow the stack. A row's JSON must
//! be read here, because `serde_json`'s `Value` and `RawValue` give a meaning to some members' names.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeMap;

use serde::de::IgnoredAny;

/// An object's members. Of several with one name the last counts, as in PostgreSQL.
pub(crate) type Members<'a> = BTreeMap<Cow<'a, str>, MemberValue<'a>>;

/// The value of a member. It is taken apart only once, however many fields lie inside it.
#[derive(Clone, Debug)]
pub(crate) struct MemberValue<'a> {
    pub text: &'a str,
    objects: OnceCell<Vec<Members<'a>>>,
}

impl<'a> MemberValue<'a> {
    /// Its [`objects`].
    pub fn objects(&self) -> &[Members<'a>] {
        self.objects.get_or_init(|| objects(self.text))
    }
}

/// The values in a text, with nothing but white space and `separators` between them.
fn values<'a>(mut rest: &'a str, separators: &'static str) -> impl Iterator<Item = &'a str> {
    std::iter::from_fn(move || {
        rest =
            rest.trim_start_matches(|it: char| it.is_ascii_whitespace() || separators.contains(it));
        let mut values = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
        values.next()?.ok()?;
        let value;
        (value, rest) = rest.split_at(values.byte_offset());
        Some(value)
    })
}

/// The value itself, or the elements of an array and of all the arrays inside it.
pub(crate) fn elements(json: &str) -> impl Iterator<Item = &str> {
    values(json, "[],")
}

/// The items of an array. Anything else has none.
pub fn items(json: &str) -> impl Iterator<Item = &str> {
    values(json.trim_start().strip_prefix('[').unwrap_or_default(), ",")
}

/// The name, as a JSON string, and the value of each member of an object. Anything else has none.
pub fn members(json: &str) -> impl Iterator<Item = (&str, &str)> {
    let mut values = values(json.trim_start().strip_prefix('{').unwrap_or_default(), ":,");
    std::iter::from_fn(move || values.next().zip(values.next()))
}

/// The value of an object's first member with this name.
pub fn member<'a>(json: &'a str, name: &str) -> Option<&'a str> {
    members(json).find(|it| scalar_text(it.0).as_deref() == Some(name)).map(|it| it.1)
}

/// The [`members`] of an object, or the [`items`] of an array, which have no names. Of several members
/// with one name only the last is given, or a filter that dropped it would uncover an earlier one.
pub fn children(json: &str) -> impl Iterator<Item = (Option<&str>, &str)> {
    let last = object(json);
    let counts = move |&(name, value): &(&str, &str)| {
        scalar_text(name).is_none_or(|name| std::ptr::eq(last[&*name].text, value))
    };
    let members = members(json).filter(counts).map(|(name, value)| (Some(name), value));
    members.chain(items(json).map(|it| (None, it)))
}

/// The members of an object, by name.
pub(crate) fn object(json: &str) -> Members<'_> {
    let value = |text| MemberValue { text, objects: OnceCell::new() };
    members(json).filter_map(|(name, text)| Some((scalar_text(name)?, value(text)))).collect()
}

/// The members of each object among the [`elements`].
pub(crate) fn objects(json: &str) -> Vec<Members<'_>> {
    elements(json).filter(|element| element.starts_with('{')).map(object).collect()
}

/// Visits the values at a path. As in OpenSearch, `a.b` is found both in `{"a": {"b": 1}}` and
/// in `{"a.b": 1}`, and an array of objects has the values of them all.
pub(crate) fn visit<'a>(parents: &[Members<'a>], path: &str, each: &mut impl FnMut(&'a str)) {
    for members in parents {
        if let Some(value) = members.get(path) {
            each(value.text);
        }
        for (dot, _) in path.match_indices('.') {
            if let Some(inner) = members.get(&path[..dot]) {
                visit(inner.objects(), &path[dot + 1..], each);
            }
        }
    }
}

/// The contents of a string, or the text of a number or a boolean.
pub fn scalar_text(element: &str) -> Option<Cow<'_, str>> {
    match element.as_bytes().first()? {
        b'"' if !element.contains('\\') => element.get(1..element.len() - 1).map(Cow::Borrowed),
        b'"' => serde_json::from_str::<String>(element).ok().map(Cow::Owned),
        b'{' | b'n' => None,
        _ => Some(Cow::Borrowed(element)),
    }
}

#[test]
fn an_overridden_member_is_no_child() {
    let found = Vec::from_iter(children(r#"{"a": 1, "b": 2, "a": 3}"#));
    assert_eq!(found, [(Some(r#""b""#), "2"), (Some(r#""a""#), "3")]);
}

#[test]
fn an_object_that_has_been_taken_apart_gives_each_path_its_own_values() {
    let row = objects(r#"{"a": [{"b": {"c": 1, "d": 2}}, {"b.c": 3}], "a.b": {"d": 4}}"#);
    for (path, expected) in [("a.b.c", ["1", "3"]), ("a.b.d", ["2", "4"]), ("a.b.c", ["1", "3"])] {
        let mut found = Vec::new();
        visit(&row, path, &mut |value| found.push(value));
        assert_eq!(found, expected, "{path}");
    }
    assert!(row[0]["a"].objects()[0]["b"].objects.get().is_some(), "an inner object was not kept");
}
