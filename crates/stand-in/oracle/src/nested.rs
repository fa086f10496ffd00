//! What a row gets from its children.

use snapdex_query::ChildScoreMode;
use snapdex_schema::{Document, FieldId};

/// A row's score, given those of its matching children. There is at least one.
pub fn score(mode: ChildScoreMode, scores: &[f32]) -> f32 {
    let sum: f64 = scores.iter().copied().map(f64::from).sum();
    match mode {
        ChildScoreMode::None => 0.0,
        ChildScoreMode::Sum => sum as f32,
        ChildScoreMode::Avg => (sum / scores.len() as f64) as f32,
        ChildScoreMode::Min => scores.iter().copied().fold(f32::INFINITY, f32::min),
        ChildScoreMode::Max => scores.iter().copied().fold(0.0, f32::max),
    }
}

/// What has values in a field: the row itself, or each of its children.
pub fn holders<'a>(row: &Document<'a>, field: FieldId) -> Vec<Document<'a>> {
    match row.mapping.field(field).scope {
        Some(path) => row.children(path).collect(),
        None => vec![Document::new(row.mapping, row.row)],
    }
}
