//! Which fields of a hit are highlighted, and how.

use std::sync::Arc;

use snapdex_schema::FieldId;

use super::Query;

/// A `text` or `keyword` field whose matches are marked in each hit.
#[derive(Clone, Debug)]
pub struct HighlightedField {
    /// The field.
    pub id: FieldId,
    /// Its own options, over those for all fields.
    pub options: HighlightOptions,
}

/// How a field is highlighted. Sizes are in UTF-16 units.
#[derive(Clone, Debug)]
pub struct HighlightOptions {
    /// What is marked, if not the search's query. Its expansions are never rewritten.
    pub query: Option<Arc<Query>>,
    /// Whether only the clauses on this field count.
    pub requires_field_match: bool,
    /// What comes before a match.
    pub pre_tag: Arc<str>,
    /// What comes after it.
    pub post_tag: Arc<str>,
    /// Whether the row's text is escaped.
    pub escapes_html: bool,
    /// Whether a fragment loses the spaces at its ends.
    pub trims: bool,
    /// Where fragments are cut.
    pub bounds: FragmentBounds,
    /// Only this many of the best fragments are shown.
    pub max_fragments: usize,
    /// Whether the best comes first. Otherwise they are in the text's order.
    pub is_by_score: bool,
    /// How much of the field's start is shown if nothing in it matches.
    pub no_match_size: usize,
    /// Tokens that start after this are not looked at.
    pub max_offset: usize,
}

/// What a fragment holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FragmentBounds {
    /// One whole value.
    Value,
    /// Sentences up to about this size. At 0 it is one sentence of any size.
    Sentences(usize),
    /// One word.
    Word,
}
