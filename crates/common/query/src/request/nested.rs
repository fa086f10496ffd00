//! What a request asks of the children at a nested path.

use std::borrow::Cow;

use serde_json::json;
use snapdex_schema::{Mapping, NestedId};

use super::{Query, Request, SortMode, ValuesSource};

/// The rows that have a child which matches a query.
#[derive(Clone, Debug, PartialEq)]
pub struct NestedQuery {
    /// Where the children are.
    pub path: NestedId,
    /// It names only fields under the path.
    pub query: Query,
    /// How a row's score is made from those of its children that match.
    pub score_mode: ChildScoreMode,
}

/// How several children's scores become one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChildScoreMode {
    /// The row scores 0.
    None,
    /// Their sum in `f64`, in order, divided by their number.
    Avg,
    /// Their sum in `f64`, in order.
    Sum,
    /// The least.
    Min,
    /// The greatest.
    Max,
}

/// Sorts rows by the values of their children.
#[derive(Clone, Debug)]
pub struct NestedSort {
    /// Where the children are.
    pub path: NestedId,
    /// Only the children that match count.
    pub filter: Query,
    /// A field under the path. Its `missing` is for a row in which no such child has a value.
    pub values: ValuesSource,
    /// How all the values of those children become one.
    pub mode: SortMode,
}

/// The `inner_hits` of a `nested` query: the best children of each hit.
#[derive(Clone, Debug)]
pub struct NestedHits {
    /// Its member's name in a hit's `inner_hits`.
    pub name: String,
    /// Where the children are.
    pub path: NestedId,
    /// Which of them match, their order and number, and what each shows. Ties keep the row's order,
    /// and a sort by [`SortBy::Id`](super::SortBy::Id) is by that order.
    pub request: Request,
}

impl NestedHits {
    /// The `_source` of the child with this JSON text, unless it is to have none.
    pub fn source<'a>(&self, mapping: &Mapping, child: &'a str) -> Option<Cow<'a, str>> {
        let nested = mapping.path(self.path);
        let column = self.request.source.as_ref()?.iter().find(|it| it.id == nested.origin.column);
        Some(column.and_then(|it| it.wanted_inside(&nested.name, child)).unwrap_or("{}".into()))
    }

    /// The [fetched](Request::fetched) columns of a row that has only this child.
    pub fn fetched(&self, mapping: &Mapping, child: &str) -> String {
        let origin = &mapping.path(self.path).origin;
        let column = || json!(mapping.column(origin.column).name);
        match origin.path.as_str() {
            _ if self.request.fetched.is_empty() => String::new(),
            "" => format!("{{{}:{child}}}", column()),
            path => format!("{{{}:{{{}:{child}}}}}", column(), json!(path)),
        }
    }
}
