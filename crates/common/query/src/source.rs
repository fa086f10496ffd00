//! `_source`: which columns and which members of JSON columns a request asks for, and the JSON text
//! of the values that a row carries in that form.

use std::borrow::Cow;
use std::sync::Arc;

use serde_json::Value as Json;
use snapdex_schema::{Column, ColumnId, ColumnType, Mapping, Result, Value, json, print_decimal};

use crate::iso_8601;
use crate::limits::MAX_SOURCE_NAMES;
use crate::options::{check_pattern, fits, text};

/// What is nested more deeply is not taken apart, but shown whole.
const MAX_FILTERED_DEPTH: usize = 128;

/// One column of a hit's `_source`.
#[derive(Clone, Debug, Hash)]
pub struct SourceColumn {
    /// The column.
    pub id: ColumnId,
    /// Set if the column is JSON, and only some of its members may be wanted.
    filter: Option<Arc<SourceFilter>>,
}

/// The patterns of `_source`.
#[derive(Debug, Hash)]
pub(crate) struct SourceFilter {
    includes: Vec<String>,
    excludes: Vec<String>,
    /// Whether some of the exclusions are the mapping's, which no depth may get round.
    has_hidden_members: bool,
}

/// Whether `path` names something inside the object called `name`.
pub(crate) fn leads_into(path: &str, name: &str) -> bool {
    path.strip_prefix(name).is_some_and(|rest| rest.starts_with('.'))
}

/// Reads a list of `includes` or `excludes`.
pub(crate) fn source_patterns(values: &[Json]) -> Result<Vec<&str>> {
    if values.len() > MAX_SOURCE_NAMES {
        refuse!("[_source] has {} names, and the limit is {MAX_SOURCE_NAMES}", values.len());
    }
    let patterns = values.iter().map(|value| text("_source", value));
    patterns.map(|pattern| pattern.and_then(|it| check_pattern(it).map(|()| it))).collect()
}

impl SourceColumn {
    pub(crate) fn is_whole(&self) -> bool {
        self.filter.is_none()
    }

    pub(crate) fn whole(id: ColumnId) -> Self {
        SourceColumn { id, filter: None }
    }

    /// What is wanted of the column's JSON text, if anything is. That of NULL is `null`.
    pub fn wanted<'a>(&self, name: &str, json: &'a str) -> Option<Cow<'a, str>> {
        self.filtered(name, json, false)
    }

    /// The same for a value inside the column, given its whole path.
    pub(crate) fn wanted_inside<'a>(&self, path: &str, json: &'a str) -> Option<Cow<'a, str>> {
        let above = || path.match_indices('.').map(|(dot, _)| &path[..dot]);
        let any_above = |test: fn(&SourceFilter, &str) -> bool| {
            self.filter.as_ref().is_some_and(|filter| above().any(|path| test(filter, path)))
        };
        self.filtered(path, json, any_above(SourceFilter::includes))
            .filter(|_| !any_above(SourceFilter::excludes))
    }

    fn filtered<'a>(
        &self,
        name: &str,
        json: &'a str,
        is_inside_included: bool,
    ) -> Option<Cow<'a, str>> {
        let Some(filter) = &self.filter else { return Some(json.into()) };
        filter.wanted(name, json.trim(), is_inside_included, 0)
    }
}

impl SourceFilter {
    pub fn new(includes: &[&str], excludes: &[&str]) -> Self {
        let owned = |patterns: &[&str]| patterns.iter().map(|&it| it.to_owned()).collect();
        SourceFilter {
            includes: owned(includes),
            excludes: owned(excludes),
            has_hidden_members: false,
        }
    }

    /// The same, less the members that a mapping hides.
    pub fn within(mut self, mapping: &Mapping) -> Self {
        for pattern in mapping.hidden_members() {
            // The second is for a member whose own name has dots.
            self.excludes.extend([pattern.to_owned(), format!("{pattern}.*")]);
            self.has_hidden_members = true;
        }
        self
    }

    /// The column, if any of it may be wanted.
    pub fn choose(self: &Arc<Self>, id: ColumnId, column: &Column) -> Option<SourceColumn> {
        let name = &column.name;
        let may_fit_inside = |pattern: &String| {
            let has_same_start = |(head, _): (&str, &str)| name.starts_with(head);
            leads_into(pattern, name) || pattern.split_once('*').is_some_and(has_same_start)
        };
        let reach_inside =
            |patterns: &[String]| column.kind.is_json() && patterns.iter().any(may_fit_inside);
        let is_filtered = match self.includes(name) {
            _ if self.excludes(name) => return None,
            true => reach_inside(&self.excludes),
            false => reach_inside(&self.includes).then_some(true)?,
        };
        Some(SourceColumn { id, filter: is_filtered.then(|| self.clone()) })
    }

    /// Whether the value at `path` is included, and not excluded.
    pub fn shows(&self, path: &str) -> bool {
        self.includes(path) && !self.excludes(path)
    }

    fn includes(&self, path: &str) -> bool {
        self.includes.is_empty() || self.includes.iter().any(|pattern| fits(pattern, path))
    }

    fn excludes(&self, path: &str) -> bool {
        self.excludes.iter().any(|pattern| fits(pattern, path))
    }

    /// What is wanted of the value at `path`, which is `depth` levels into its column.
    fn wanted<'a>(
        &self,
        path: &str,
        value: &'a str,
        is_inside_included: bool,
        depth: usize,
    ) -> Option<Cow<'a, str>> {
        if self.excludes(path) {
            return None;
        }
        let is_included = is_inside_included || self.includes(path);
        if !value.starts_with(['{', '[']) {
            return is_included.then_some(value.into());
        }
        if depth == MAX_FILTERED_DEPTH {
            return (!self.has_hidden_members).then_some(value.into());
        }
        let wanted = |path: &str, child| self.wanted(path, child, is_included, depth + 1);
        let kept = Vec::from_iter(json::children(value).filter_map(|(name, child)| {
            let Some(name) = name else { return wanted(path, child) };
            let path = format!("{path}.{}", json::scalar_text(name).unwrap_or_default());
            Some(format!("{name}:{}", wanted(&path, child)?).into())
        }));
        (is_included || !kept.is_empty())
            .then(|| [&value[..1], &kept.join(","), &value[value.len() - 1..]].concat().into())
    }
}

/// How a row carries an array with these elements.
pub fn array_value(kind: ColumnType, elements: impl IntoIterator<Item = Value>) -> Value {
    let elements = elements.into_iter();
    if kind.is_string() {
        let text = |element| if let Value::Text(text) = element { Some(text) } else { None };
        return Value::Texts(elements.map(text).collect());
    }
    let json = |element| match (element, kind) {
        (Value::Json(json), _) => json,
        (Value::Bool(flag), _) => flag.to_string(),
        (Value::Int(number), _) => number.to_string(),
        (Value::Double(number), ColumnType::Real) => real_json(number),
        (Value::Double(number), _) if number.is_finite() => format!("{number:?}"),
        (Value::Double(number), _) => not_finite_json(number),
        (Value::Decimal(Value::DECIMAL_NAN), _) => not_finite_json(f64::NAN),
        (Value::Decimal(units), ColumnType::Numeric { scale }) => print_decimal(units, scale),
        (Value::Date(micros), _) => format!(r#""{}""#, iso_8601(micros)),
        (Value::Null | Value::Decimal(_) | Value::Text(_) | Value::Texts(_), _) => "null".into(),
    };
    Value::Json(format!("[{}]", elements.map(json).collect::<Vec<_>>().join(",")))
}

/// A `real` with no more digits than it has.
pub fn real_json(number: f64) -> String {
    if number.is_finite() { format!("{:?}", number as f32) } else { not_finite_json(number) }
}

fn not_finite_json(number: f64) -> String {
    match number {
        f64::INFINITY => r#""Infinity""#.into(),
        f64::NEG_INFINITY => r#""-Infinity""#.into(),
        _ => r#""NaN""#.into(),
    }
}
