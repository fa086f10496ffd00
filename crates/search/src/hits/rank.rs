//! One integer for each doc that orders as the docs do, but for ties.
//!
//! A lower rank is surely a better hit. Equal ranks say nothing, so a rank is free to lose detail:
//! it is only the first sort value that can differ, only a text's first eight bytes, and a NULL
//! shares its rank with the extreme number.

use std::ops::RangeInclusive;

use snapdex_query::{Nulls, Query, Request, Scalar, SortBy, SortKey};
use snapdex_segment::{Doc, KeyRef, View, number_to_double};

use super::values::{SortValues, chosen_text};
use crate::column::Column;
use crate::label::{number_of, number_of_double};

/// What breaks every tie.
const BY_KEY: &SortKey =
    &SortKey { by: SortBy::Id, descending: false, nulls: Nulls::Last, format: None };

/// How a request's docs are ranked.
#[derive(Clone, Copy)]
pub(super) struct Ranking<'a> {
    key: &'a SortKey,
    /// The key's place in the request's order.
    place: usize,
    /// Whether docs that tie by that key are in the order of their primary keys.
    pub is_last: bool,
}

impl<'a> Ranking<'a> {
    pub fn of(request: &'a Request) -> Self {
        // A page that begins after some score may begin before every doc, or after.
        let scores_tie = request.search_after.is_none() && has_one_score(&request.query);
        let can_differ = |key: &SortKey| !(scores_tie && matches!(key.by, SortBy::Score));
        let place = request.sort.iter().position(can_differ).unwrap_or(request.sort.len());
        let is_by_key = |key: &SortKey| matches!(key.by, SortBy::Id) && !key.descending;
        let is_last = request.sort.get(place + 1).is_none_or(is_by_key);
        Ranking { key: request.sort.get(place).unwrap_or(BY_KEY), place, is_last }
    }

    /// Replaces `ranks` with those of `docs`.
    pub fn rank(self, part: &SortValues, docs: &[Doc], scores: &[f32], ranks: &mut Vec<i64>) {
        ranks.clear();
        match (&self.key.by, self.column(part)) {
            (SortBy::Score, _) => ranks.extend(scores.iter().map(|&score| self.of_score(score))),
            (_, Some(Column::Numbers(column))) if column.gather(docs, ranks) => {
                ranks.iter_mut().for_each(|number| *number = self.turn(*number));
            }
            (_, Some(Column::Numbers(column))) => {
                ranks.clear();
                ranks.extend(docs.iter().map(|&doc| self.of_number(column.get(doc))));
            }
            (_, Some(Column::Keywords(column))) => {
                let texts = docs.iter().map(|&doc| chosen_text(column, doc, self.key));
                ranks.extend(texts.map(|text| self.of_number(text.map(head))));
            }
            (_, None) => ranks.extend(docs.iter().map(|&doc| match part.keys.get(doc) {
                KeyRef::Int(key) => self.turn(key),
                KeyRef::Text(key) => self.of_number(Some(head(key))),
            })),
        }
    }

    /// The best and the worst rank that a zone's docs could have, if the part keeps such bounds.
    #[inline]
    pub fn of_zone(self, part: &SortValues, zone: u32) -> Option<RangeInclusive<i64>> {
        let [a, b, c] = match (&self.key.by, self.column(part)) {
            (_, Some(Column::Numbers(column))) => column.extremes(zone),
            (SortBy::Id, _) => {
                let [least, most] = part.keys.zone_bounds(zone)?.map(|key| Some(key.into()));
                [least, most, most]
            }
            _ => return None,
        }
        .map(|number| self.of_number(number));
        Some(a.min(b).min(c)..=a.max(b).max(c))
    }

    /// The column that ranks come from, if they come from one.
    pub fn column<'p, 'c>(self, part: &'p SortValues<'c>) -> Option<&'p Column<'c>> {
        part.columns.get(self.place)?.as_ref()
    }

    /// Whether all docs of this rank have the same value.
    #[inline]
    pub fn is_exact(self, part: &SortValues, rank: i64) -> bool {
        let is_number = matches!(self.key.by, SortBy::Score)
            || matches!(self.column(part), Some(Column::Numbers(_)));
        is_number && rank != i64::MIN && rank != i64::MAX
    }

    /// Whether at least `wanted` of so many visible docs have a value, and come before all that lack it.
    pub fn has_values_first(self, view: &View, docs: u64, wanted: usize) -> bool {
        let SortBy::Field { values, .. } = &self.key.by else { return false };
        let nulls = view.count() - view.totals(values.field).docs;
        let are_last = values.missing.is_none() && matches!(self.key.nulls, Nulls::Last);
        nulls == 0 || are_last && docs >= nulls + wanted as u64
    }

    /// The rank of a value of `search_after`.
    pub fn of_scalar(self, value: Option<&Scalar>) -> i64 {
        self.of_number(value.map(|value| match value {
            Scalar::Text(text) => head(text.as_bytes()),
            number => number_of(number),
        }))
    }

    #[inline]
    pub fn of_number(self, number: Option<i128>) -> i64 {
        match (number, self.key.nulls) {
            (Some(number), _) => self.turn(number.clamp(i64::MIN.into(), i64::MAX.into()) as i64),
            (None, Nulls::First) => i64::MIN,
            (None, Nulls::Last) => i64::MAX,
        }
    }

    /// Whether the highest score has the best rank.
    pub fn is_by_best_score(self) -> bool {
        matches!(self.key.by, SortBy::Score) && self.key.descending
    }

    /// The score that has a rank, if that is so.
    pub fn score_of(rank: i64) -> f32 {
        number_to_double(!rank) as f32
    }

    #[inline]
    pub fn of_score(self, score: f32) -> i64 {
        self.turn(number_of_double(score.into()) as i64)
    }

    #[inline]
    fn turn(self, number: i64) -> i64 {
        if self.key.descending { !number } else { number }
    }
}

/// A text's first bytes, as a number.
fn head(text: &[u8]) -> i128 {
    let (mut head, len) = ([0; 8], text.len().min(8));
    head[..len].copy_from_slice(&text[..len]);
    (i64::from_be_bytes(head) ^ i64::MIN).into()
}

/// Whether it is certain that all matches score the same.
pub(super) fn has_one_score(query: &Query) -> bool {
    match query {
        Query::Word { .. } | Query::Phrase { .. } | Query::DisMax { .. } => false,
        Query::Bool(bool) => bool.should.is_empty() && bool.must.iter().all(has_one_score),
        Query::All
        | Query::None
        | Query::Terms { .. }
        | Query::Range { .. }
        | Query::Exists(_)
        | Query::Ids(_)
        | Query::Constant { .. } => true,
    }
}
