//! Marks the words of a hit that its query matched, as OpenSearch's unified highlighter does.
//!
//! A hit's text is analysed again, so the index stores no offsets. The result depends only on the
//! request and that one row: patterns are tried on the row's own terms, and are never expanded.

mod clauses;
mod fragments;
mod matches;
mod phrases;
mod progress;
mod text;

use snapdex_query::{HighlightedField, Query, Request};
use snapdex_schema::{Mapping, PrintedRow, Result};

use crate::clauses::Clauses;

const UNCHECKED_BYTES: usize = 1024;

/// Highlights the hits of one request.
pub struct Highlighter<'a> {
    mapping: &'a Mapping,
    fields: Vec<(&'a HighlightedField, Clauses<'a>)>,
}

impl<'a> Highlighter<'a> {
    /// It costs nothing if the request highlights no field. `searched` is the whole search's query,
    /// before it was rewritten.
    pub fn new(request: &'a Request, searched: &'a Query, mapping: &'a Mapping) -> Self {
        let with_clauses = |field: &'a HighlightedField| {
            let only = field.options.requires_field_match.then_some(field.id);
            let clauses = Clauses::of(field.options.query.as_deref().unwrap_or(searched), only);
            (!clauses.is_empty() || field.options.no_match_size > 0).then_some((field, clauses))
        };
        Highlighter { mapping, fields: request.highlight.iter().filter_map(with_clauses).collect() }
    }

    /// The name and the fragments of each field that has any. `fetched` is the JSON of the hit's
    /// [fetched](Request::fetched) columns. `check` is now and then given the bytes that the
    /// work needs, and stops it by failing.
    pub fn fragments(
        &self,
        fetched: &str,
        check: &dyn Fn(usize) -> Result<()>,
    ) -> Result<Vec<(&'a str, Vec<String>)>> {
        let mut found = Vec::new();
        if self.fields.is_empty() {
            return Ok(found);
        }
        let row = PrintedRow::new(self.mapping, fetched);
        let mut size_bytes = 0;
        for (HighlightedField { id, options }, clauses) in &self.fields {
            let texts = row.texts(*id);
            let matches = matches::find(&texts, clauses, self.mapping, *id, options, check)?;
            size_bytes += matches.len() * (options.pre_tag.len() + options.post_tag.len());
            size_bytes += texts.iter().map(|text| text.len()).sum::<usize>();
            if size_bytes > UNCHECKED_BYTES {
                check(size_bytes)?;
            }
            let fragments = fragments::best(&texts, &matches, options);
            if !fragments.is_empty() {
                found.push((self.mapping.field(*id).name.as_str(), fragments));
            }
        }
        Ok(found)
    }
}
