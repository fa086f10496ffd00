//! `?filter_path=`, which cuts a response down to some of its members.
//!
//! The response is walked as text, since a tree of it would take many times its size.

use snapdex_query::fits;
use snapdex_query::limits::MAX_DEPTH;
use snapdex_schema::json::{children, scalar_text};
use snapdex_schema::{ErrorKind, Result};

use crate::search::Deadline;

/// After reading or comparing about this many bytes, filtering lets other requests run.
const BYTES_PER_WAIT: usize = 1 << 18;
const MAX_BYTES: usize = 4096;

/// Paths such as `hits.hits._id`, `**.key` and `-took`, joined by commas.
#[derive(Clone)]
pub struct FilterPath(String);

/// What is left of each path that has matched so far.
struct OpenPaths<'a>(Vec<&'a [&'a str]>);

/// One pass over a response.
struct Filtering {
    /// Whether the paths say what to keep, or what to leave out.
    are_wanted: bool,
    kept: String,
    deadline: Deadline,
    bytes_since_wait: usize,
}

impl FilterPath {
    pub fn new(paths: String) -> Result<FilterPath> {
        if paths.len() > MAX_BYTES {
            let reason = format!("[filter_path] is over the limit of {MAX_BYTES} bytes");
            return Err(ErrorKind::Invalid.because(reason));
        }
        Ok(FilterPath(paths))
    }

    /// What the paths leave of a JSON object or array.
    pub async fn apply(&self, mut json: String, deadline: Deadline) -> Result<String> {
        // `\.` is a dot within a name.
        let escaped = self.0.replace("\\.", "\0");
        let paths = escaped.split(',').map(str::trim).filter(|path| !path.is_empty());
        let (excludes, includes): (Vec<_>, Vec<_>) = paths.partition(|path| path.starts_with('-'));
        let excludes = excludes.iter().map(|path| &path[1..]).collect();
        for (paths, are_wanted) in [(excludes, false), (includes, true)] {
            if !paths.is_empty() && !json.is_empty() {
                let pass =
                    Filtering { are_wanted, kept: String::new(), deadline, bytes_since_wait: 0 };
                json = pass.run(&json, &paths).await?;
            }
        }
        Ok(if json.is_empty() { "{}".into() } else { json })
    }
}

impl Filtering {
    async fn run(mut self, json: &str, paths: &[&str]) -> Result<String> {
        let split =
            |path: &&str| Vec::from_iter(path.split('.').map(|name| name.replace('\0', ".")));
        let paths: Vec<_> = paths.iter().map(split).collect();
        let paths: Vec<Vec<_>> =
            paths.iter().map(|it| it.iter().map(String::as_str).collect()).collect();
        let paths = OpenPaths(paths.iter().map(Vec::as_slice).collect());
        self.copy(json, &paths, 0).await?;
        Ok(self.kept)
    }

    /// Appends what is wanted of a value that no path ends at, and says whether that was anything.
    async fn copy(&mut self, json: &str, paths: &OpenPaths<'_>, depth: usize) -> Result<bool> {
        if depth > MAX_DEPTH {
            let reason = format!("[filter_path] cannot look more than {MAX_DEPTH} levels deep");
            return Err(ErrorKind::Invalid.because(reason));
        }
        if paths.0.is_empty() || !json.starts_with(['{', '[']) {
            return Ok(self.keep_if(!self.are_wanted, json));
        }
        let start = self.kept.len();
        for (name, value) in children(json) {
            self.spend(value.len() + paths.0.len() * name.map_or(0, str::len)).await?;
            let before = self.kept.len();
            self.kept.push_str(if before == start { &json[..1] } else { "," });
            self.kept.extend(name.into_iter().flat_map(|name| [name, ":"]));
            let inside = name.map(|name| paths.enter(&scalar_text(name).unwrap_or_default()));
            let is_kept = if inside.as_ref().is_some_and(OpenPaths::has_ended) {
                self.keep_if(self.are_wanted, value)
            } else {
                Box::pin(self.copy(value, inside.as_ref().unwrap_or(paths), depth + 1)).await?
            };
            if !is_kept {
                self.kept.truncate(before);
            }
        }
        Ok(self.keep_if(self.kept.len() > start, &json[json.len() - 1..]))
    }

    fn keep_if(&mut self, is_kept: bool, text: &str) -> bool {
        self.kept.extend(is_kept.then_some(text));
        is_kept
    }

    /// Only at a wait is the memory budget checked, or a request stopped whose client has left.
    async fn spend(&mut self, bytes: usize) -> Result<()> {
        self.bytes_since_wait += bytes;
        if self.bytes_since_wait >= BYTES_PER_WAIT {
            self.bytes_since_wait = 0;
            if self.deadline.has_passed() {
                return Err(self.deadline.missed("[filter_path] could not be applied"));
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }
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
    use std::time::Duration;

    use super::*;

    fn filtered(paths: &str, json: &str) -> Result<String> {
        within(Duration::MAX, paths, json)
    }

    #[tokio::main(flavor = "current_thread")]
    async fn within(timeout: Duration, paths: &str, json: &str) -> Result<String> {
        FilterPath::new(paths.into())?.apply(json.into(), Deadline::after(Some(timeout))).await
    }

    #[test]
    fn many_paths_are_stopped_at_the_deadline() {
        let json = format!("[{}]", [r#"{"name":1}"#; 1000].join(","));
        let late = within(Duration::ZERO, &["**.*z*"; 500].join(","), &json);
        assert_eq!(late.unwrap_err().kind, ErrorKind::Unavailable);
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
