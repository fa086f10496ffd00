//! Reads the [`OrderedKey`]s of hits, by which those of different parts and shards are compared.

use snapdex_query::{Nulls, SortBy, SortKey};
use snapdex_schema::Result;
use snapdex_segment::Doc;

use super::sort_column::SortColumn;
use super::sort_value::SortValue;
use crate::matching::QueryCompiler;
use crate::ordered_key::OrderedKey;

/// The primary key breaks every tie.
pub(super) const BY_PRIMARY_KEY: &SortKey =
    &SortKey { by: SortBy::Id, descending: false, nulls: Nulls::Last, format: None };

/// The ordered keys of some docs of one part: their values for `sort`, and then their primary keys.
pub(super) fn ordered_keys(
    sort: &[SortKey],
    part: QueryCompiler,
    docs: &[Doc],
    scores: &[f32],
) -> Result<Vec<OrderedKey>> {
    ordered_keys_by(sort.iter().chain([BY_PRIMARY_KEY]), part, docs, scores)
}

/// The same, of just these sort keys.
pub(crate) fn ordered_keys_by<'k>(
    sort_keys: impl IntoIterator<Item = &'k SortKey>,
    part: QueryCompiler,
    docs: &[Doc],
    scores: &[f32],
) -> Result<Vec<OrderedKey>> {
    let mut ordered_keys = vec![OrderedKey::default(); docs.len()];
    // Reading a column at a time lets the cache misses of different docs overlap.
    let mut values = Vec::with_capacity(docs.len());
    for sort_key in sort_keys {
        match SortColumn::open(sort_key, part)? {
            Some(column) => {
                if column.is_primary_key() {
                    part.reader.prefetch_keys_of(docs.iter().copied())?;
                }
                for &doc in docs {
                    values.push(column.value(doc)?);
                }
            }
            None => values.extend(scores.iter().map(|&score| SortValue::of_score(score))),
        }
        for (ordered_key, value) in ordered_keys.iter_mut().zip(values.drain(..)) {
            match value {
                SortValue::Null => ordered_key.push_null(sort_key.nulls),
                SortValue::Number(number) => ordered_key.push_number(number, sort_key.descending),
                SortValue::Text(text) => {
                    part.deadline.spend_bytes(text.len())?;
                    ordered_key.push_text(&text, sort_key.descending);
                }
            }
        }
    }
    Ok(ordered_keys)
}
