//! `?filter_path=`, which cuts a response down to some of its members.
//!
//! The response is walked as text, since a tree of it would take many times its size.

use indexmap::IndexMap;
use serde_json::value::RawValue;
use snapdex_query::fits;
use snapdex_query::limits::MAX_DEPTH;
use snapdex_schema::{ErrorKind, Result};

const MAX_BYTES: usize = 4096;

/// Paths such as `hits.hits._id`, `**.key` and `-took`, joined by commas.
pub struct FilterPath(String);

/// What is left of each path that has matched so far.
struct OpenPaths<'a>(Vec<&'a [&'a str]>);

impl FilterPath {
    pub fn new(paths: String) -> Result<FilterPath> {
        if paths.len() > MAX_BYTES {
            let reason = format!("[filter_path] is over the limit of {MAX_BYTES} bytes");
            return Err(ErrorKind::Invalid.because(reason));
        }
        Ok(FilterPath(paths))
    }

    /// What the paths leave of a JSON object or array.
    pub fn apply(&self, json: &str) -> Result<String> {
        // `\.` is a dot within a name.
        let escaped = self.0.replace("\\.", "\0");
        let paths = escaped.split(',').map(str::trim).filter(|path| !path.is_empty());
        let (excludes, includes): (Vec<_>, Vec<_>) = paths.partition(|path| path.starts_with('-'));
        let excludes = excludes.iter().map(|path| &path[1..]).collect();
        let mut json = json.to_owned();
        for (paths, are_wanted) in [(excludes, false), (includes, true)] {
            if !paths.is_empty() && !json.is_empty() {
                json = filter(&json, &paths, are_wanted)?;
            }
        }
        Ok(if json.is_empty() { "{}".into() } else { json })
    }
}

fn filter(json: &str, paths: &[&str], are_wanted: bool) -> Result<String> {
    let split = |path: &&str| Vec::from_iter(path.split('.').map(|name| name.replace('\0', ".")));
    let paths: Vec<_> = paths.iter().map(split).collect();
    let paths: Vec<Vec<_>> =
        paths.iter().map(|it| it.iter().map(String::as_str).collect()).collect();
    let mut kept = String::new();
    copy(json, &OpenPaths(paths.iter().map(Vec::as_slice).collect()), are_wanted, 0, &mut kept)?;
    Ok(kept)
}

/// Appends what is wanted of a value that no path ends at, and says whether that was anything.
fn copy(
    json: &str,
    paths: &OpenPaths,
    are_wanted: bool,
    depth: usize,
    kept: &mut String,
) -> Result<bool> {
    const VALID: &str = "a response is JSON";
    if depth > MAX_DEPTH {
        let reason = format!("[filter_path] cannot look more than {MAX_DEPTH} levels deep");
        return Err(ErrorKind::Invalid.because(reason));
    }
    let (items, close): (Vec<(Option<String>, &RawValue)>, _) = match json.as_bytes()[0] {
        b'{' if !paths.0.is_empty() => {
            // Of the JSON that PostgreSQL takes, only a name with half a surrogate pair fails.
            let members: IndexMap<String, &RawValue> =
                serde_json::from_str(json).map_err(|it| {
                    ErrorKind::Invalid.because(format!("[filter_path] cannot read a name: {it}"))
                })?;
            (members.into_iter().map(|(name, value)| (Some(name), value)).collect(), '}')
        }
        b'[' if !paths.0.is_empty() => {
            let elements: Vec<&RawValue> = serde_json::from_str(json).expect(VALID);
            (elements.into_iter().map(|value| (None, value)).collect(), ']')
        }
        _ => {
            kept.push_str(if are_wanted { "" } else { json });
            return Ok(!are_wanted);
        }
    };
    let start = kept.len();
    for (name, value) in items {
        let before = kept.len();
        kept.push_str(if before == start { &json[..1] } else { "," });
        let inside = name.as_ref().map(|name| paths.enter(name));
        if let Some(name) = name {
            kept.push_str(&format!("{}:", serde_json::Value::from(name)));
        }
        let is_kept = if inside.as_ref().is_some_and(OpenPaths::has_ended) {
            kept.push_str(if are_wanted { value.get() } else { "" });
            are_wanted
        } else {
            copy(value.get(), inside.as_ref().unwrap_or(paths), are_wanted, depth + 1, kept)?
        };
        if !is_kept {
            kept.truncate(before);
        }
    }
    let has_items = kept.len() > start;
    kept.extend(has_items.then_some(close));
    Ok(has_items)
}

impl OpenPaths<'_> {
    /// The paths inside the member with this name.
    fn enter(&self, name: &str) -> Self {
        let mut inside = Vec::new();
        for &path in &self.0 {
            let any_depth = path.iter().take_while(|&&it| it == "**").count();
            match &path[any_depth..] {
                [] => inside.push(&[][..]),
                [pattern, rest @ ..] => inside.extend(fits(pattern, name).then_some(rest)),
            }
            inside.extend((any_depth > 0).then_some(path));
        }
        inside.sort_unstable_by_key(|path| (path.as_ptr(), path.len()));
        inside.dedup_by_key(|path| (path.as_ptr(), path.len()));
        OpenPaths(inside)
    }

    fn has_ended(&self) -> bool {
        self.0.iter().any(|path| path.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filtered(paths: &str, json: &str) -> Result<String> {
        FilterPath::new(paths.into())?.apply(json)
    }

    #[test]
    fn numbers_keep_their_digits_and_names_their_escapes() {
        let json = r#"{"a": [{"b\"": 1.50, "c": 2}, 3], "d.e": 1e400}"#;
        assert_eq!(filtered(r#"a.b*,d\.e"#, json).unwrap(), r#"{"a":[{"b\"":1.50}],"d.e":1e400}"#);
    }

    #[test]
    fn deep_nesting_is_copied_or_refused() {
        let json = format!(r#"{{"a":{}1{},"b":1}}"#, "[".repeat(100_000), "]".repeat(100_000));
        assert_eq!(filtered("-b", &json).unwrap(), json.replace(r#","b":1"#, ""));
        assert!(filtered("**.b", &json).unwrap_err().reason.contains("64 levels"));
    }
}
