//! Which indexes a request over HTTP means: names, aliases and patterns, joined by commas.
//!
//! They are looked up in the catalogue that comes with the request's snapshot. An index that they
//! select is searched, or the request fails. One that is stale, or has been dropped since, is never
//! passed over.
//!
//! To a scoped key, patterns fit only the indexes that it opens. Naming any other is forbidden, whether
//! it exists or not.

use std::collections::BTreeSet;

use serde_json::Value;
use snapdex_mvcc::Generation;
use snapdex_protocol::map::ScopedKey;
use snapdex_protocol::to_database::{IndexCatalogueEntry, SearchSnapshot};
use snapdex_query::{check_pattern, fits, read_object};
use snapdex_schema::{Error, ErrorKind, Result};

/// The names and patterns of one request.
const MAX_NAMES: usize = 1024;

/// The indexes that a request names.
#[derive(Clone, Copy)]
pub struct IndexSelector<'a> {
    /// Without any, a pin means its own indexes, and any other snapshot all.
    pub names: Option<&'a str>,
    /// `ignore_unavailable`: whether a name may be that of no index.
    pub ignores_missing: bool,
    /// `allow_no_indices`: whether a pattern may fit no index.
    pub allows_none: bool,
    /// Whether some index must be selected, whatever the request allows.
    pub needs_one: bool,
    /// Whether the caller may see the rows that row-level security hides.
    pub bypasses_row_security: bool,
    /// The caller's key, if it has a scope.
    pub key: Option<&'a ScopedKey>,
}

impl<'a> IndexSelector<'a> {
    /// The same request's selector for other names, all of which must exist.
    pub fn of(self, names: &'a str) -> IndexSelector<'a> {
        IndexSelector { names: Some(names), ignores_missing: false, needs_one: true, ..self }
    }

    /// The query that a row must match for the caller to see it.
    pub fn filter(self) -> Result<Option<Value>> {
        let text = self.key.and_then(|key| key.filter.as_deref());
        Ok(text.map(read_object).transpose()?.map(Value::from))
    }

    /// Whether the caller's key opens the index of this name.
    fn opens(self, at: &SearchSnapshot, index: &str) -> bool {
        let Some(key) = self.key else { return true };
        let entry = at.indexes.iter().find(|entry| entry.name == index);
        let covers = |it: &String| entry.map_or(fits(it, index), |entry| is_named(at, entry, it));
        key.indexes.iter().any(covers)
    }

    /// Fails unless the caller's key opens all that one name stands for.
    fn expect_to_open(self, at: &SearchSnapshot, name: &str) -> Result<()> {
        let is_open = self.key.is_none()
            || self.opens(at, name)
            || (named(at, name).next().is_some() && named(at, name).all(|it| self.opens(at, it)));
        if is_open { Ok(()) } else { Err(not_opened(name)) }
    }

    /// The selected indexes, by name, with the generations that serve them.
    pub fn generations(self, at: &SearchSnapshot) -> Result<Vec<(&str, Generation)>> {
        self.select(at)?.into_iter().map(|name| Ok((name, self.generation(at, name)?))).collect()
    }

    /// The generation of one index. Every request over HTTP gets its generations here.
    pub fn generation(self, at: &SearchSnapshot, index: &str) -> Result<Generation> {
        if !self.opens(at, index) {
            return Err(not_opened(index));
        }
        let is_secured =
            |entry: &IndexCatalogueEntry| entry.has_row_security && entry.name == index;
        if !self.bypasses_row_security && at.indexes.iter().any(is_secured) {
            return Err(ErrorKind::Forbidden.because(format!(
                "index [{index}] needs the admin key, because its table has row-level security; \
                 snapdex.search in SQL obeys the caller's policies"
            )));
        }
        at.generation(index)
    }

    /// The names of the selected indexes, in order.
    pub fn select(self, at: &SearchSnapshot) -> Result<Vec<&str>> {
        let names = self.names.or(at.pinned_index.as_deref()).map(|it| self.name_then(at, it));
        // A table's name may have any character.
        if let Some(entry) = at.indexes.iter().find(|entry| Some(entry.name.as_str()) == names) {
            self.expect_to_open(at, &entry.name)?;
            self.names.map_or(Ok(()), |given| at.expect_not_lost(given))?;
            return Ok(vec![&entry.name]);
        }
        let names = names.unwrap_or("*");
        if names.split(',').nth(MAX_NAMES).is_some() {
            return Err(ErrorKind::Invalid.because(format!("name at most {MAX_NAMES} indexes")));
        }
        let mut selected = BTreeSet::new();
        let mut follows_pattern = false;
        for name in names.split(',').map(|name| if name == "_all" { "*" } else { name }) {
            check_pattern(name)?;
            let is_date_math = name.trim_start_matches('-').starts_with('<') && name.ends_with('>');
            if is_date_math && named(at, name).next().is_none() {
                let reason = "date math in an index's name is not supported; spell the name out";
                return Err(ErrorKind::Invalid.because(reason));
            }
            if name.contains('*') || named(at, name).next().is_none() {
                at.expect_all_names()?;
            }
            match name.strip_prefix('-').filter(|_| follows_pattern) {
                Some(excluded) => named(at, excluded).for_each(|it| _ = selected.remove(it)),
                None if name.contains('*') => {
                    if !self.allows_none && !named(at, name).any(|it| self.opens(at, it)) {
                        return Err(no_such_index(name));
                    }
                    selected.extend(named(at, name));
                }
                None => {
                    self.expect_to_open(at, name)?;
                    at.expect_not_lost(name)?;
                    if named(at, name).next().is_none() && !self.ignores_missing {
                        return Err(no_such_index(name));
                    }
                    selected.extend(named(at, name));
                }
            }
            follows_pattern |= name.contains('*');
        }
        selected.retain(|index| self.opens(at, index));
        if selected.is_empty() && (self.needs_one || !self.allows_none) {
            return Err(no_such_index(names));
        }
        Ok(selected.into_iter().collect())
    }

    /// An index that has been renamed since the snapshot also answers to its present name, if a request
    /// for just that name would otherwise fail.
    fn name_then<'n>(self, at: &'n SearchSnapshot, name: &'n str) -> &'n str {
        let would_fail = || {
            !self.ignores_missing && !name.contains([',', '*']) && named(at, name).next().is_none()
        };
        at.later_names.get(name).filter(|_| would_fail()).map_or(name, String::as_str)
    }
}

/// The indexes that one name or pattern stands for.
fn named<'s>(at: &'s SearchSnapshot, name: &str) -> impl Iterator<Item = &'s str> {
    at.indexes
        .iter()
        .filter(move |entry| is_named(at, entry, name))
        .map(|entry| entry.name.as_str())
}

/// Whether a name or a pattern stands for an index. An index's own name hides an alias.
fn is_named(at: &SearchSnapshot, entry: &IndexCatalogueEntry, name: &str) -> bool {
    let is_index = |name: &str| at.indexes.iter().any(|entry| entry.name == name);
    fits(name, &entry.name) || entry.aliases.iter().any(|it| fits(name, it) && !is_index(it))
}

fn not_opened(name: &str) -> Error {
    ErrorKind::Forbidden.because(format!("this key does not open [{name}]"))
}

fn no_such_index(name: &str) -> Error {
    ErrorKind::NoIndex.because(format!("no such index [{name}]"))
}
