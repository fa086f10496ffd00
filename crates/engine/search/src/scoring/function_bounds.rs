//! Upper bounds on a `function_score` in each zone, from the zone maps of its functions' columns.
//!
//! Browsing by popularity or by age then reads only the zones that can hold a hit. A bound is
//! computed as a score is, in the same order, from the most that each function can give. Rounding
//! never reverses an order. Only logarithms and exponentials might, so those get a margin.

use std::ops::Range;

use snapdex_query::{DecayOrigin, FunctionKind, FunctionScore, Query, ScoreFunction, ScoreMode};
use snapdex_schema::{FieldId, Result};

use super::function_score::{boosted, double_reader};
use super::score_kind::ScoreKind;
use super::score_tiers::max_score;
use crate::matching::QueryCompiler;

/// `libm` is accurate to a few units of the last place, which is far less than this fraction.
const MARGIN: f64 = 1e-12;

/// A `function_score` whose scores can be bounded zone by zone.
pub(crate) struct FunctionBounds<'a> {
    of: &'a FunctionScore,
    /// The most that its query scores.
    own: f32,
}

impl<'a> FunctionBounds<'a> {
    /// It is `None` unless the scores are those of a `function_score` that reads a column, over a
    /// query whose scores are constants.
    pub fn of(query: &'a Query) -> Option<Self> {
        let of = if let ScoreKind::Sum { must: [only], should: [] } = ScoreKind::of(query) {
            return Self::of(only);
        } else if let Query::FunctionScore(of) = query {
            of
        } else {
            return None;
        };
        let own = max_score(&of.query, &[])?;
        // An average divides by the weights of the functions that apply, so it has no such bound.
        let is_fit = of.score_mode != ScoreMode::Avg
            && of
                .functions
                .iter()
                .any(|it| matches!(it.kind, FunctionKind::FieldValue(_) | FunctionKind::Decay(_)));
        is_fit.then_some(FunctionBounds { of, own })
    }

    /// For each of some zones, a score that none of its docs exceeds.
    pub fn in_zones(&self, zones: Range<u32>, part: QueryCompiler) -> Result<Vec<f32>> {
        let FunctionScore { score_mode, boost_mode, max_boost, .. } = *self.of;
        let mut factors = vec![f64::from(score_mode == ScoreMode::Multiply); zones.len()];
        // A doc to which no function applies has a factor of 1.
        let mut least_bound = 1.0;
        for function in &self.of.functions {
            part.deadline.spend(zones.len())?;
            let (values, always_applies) = max_values(function, zones.clone(), part)?;
            if always_applies && function.weight > 0.0 {
                least_bound = 0.0;
            }
            for (factor, value) in factors.iter_mut().zip(values) {
                let value = value * function.weight;
                *factor = match score_mode {
                    ScoreMode::Multiply if always_applies => *factor * value,
                    ScoreMode::Multiply => *factor * value.max(1.0),
                    ScoreMode::Sum => *factor + value,
                    ScoreMode::First | ScoreMode::Max | ScoreMode::Min => factor.max(value),
                    ScoreMode::Avg => unreachable!("an average has no bounds"),
                };
            }
        }
        // Infinity times 0 counts as `max_boost`, as it does in a score.
        let bound = |factor: f64| factor.min(max_boost).max(max_boost.min(least_bound));
        Ok(factors.into_iter().map(|it| boosted(self.own, bound(it), boost_mode)).collect())
    }
}

/// The most that a function gives in each zone, before its weight, and whether it is certain to apply
/// to every doc.
fn max_values(
    function: &ScoreFunction,
    zones: Range<u32>,
    part: QueryCompiler,
) -> Result<(Vec<f64>, bool)> {
    let is_unfiltered = matches!(function.filter, Query::All);
    let largest = FunctionScore::bounded(f64::INFINITY);
    let everywhere = |value| vec![value; zones.len()];
    let with_margin = |value: f64| value * (1.0 + MARGIN) + f64::MIN_POSITIVE;
    Ok(match &function.kind {
        FunctionKind::Weight | FunctionKind::Random(_) => (everywhere(1.0), is_unfiltered),
        FunctionKind::ByKey(_) => (everywhere(largest), false),
        FunctionKind::FieldValue(it) => {
            let Some(ranges) = value_ranges(it.field, zones.clone(), part)? else {
                return Ok((everywhere(largest), false));
            };
            let is_full = part.reader.numbers(it.field).is_full();
            let of_null = it.of(None).filter(|_| !is_full);
            let max = |range: Option<[f64; 2]>| {
                let of_values = range.map_or(0.0, |[least, most]| it.max_between(least, most));
                with_margin(of_values).max(of_null.unwrap_or(0.0))
            };
            (ranges.into_iter().map(max).collect(), is_unfiltered && (is_full || of_null.is_some()))
        }
        FunctionKind::Decay(decay) => {
            // A doc with no value is taken to be at the origin.
            let ranges = value_ranges(decay.field, zones.clone(), part)?
                .filter(|_| part.reader.numbers(decay.field).is_full());
            let (Some(ranges), DecayOrigin::Number(origin)) = (ranges, decay.origin) else {
                return Ok((everywhere(with_margin(1.0)), is_unfiltered));
            };
            let max = |range: Option<[f64; 2]>| {
                let finite = range.filter(|ends| ends.iter().all(|it| it.is_finite()));
                let distance = finite
                    .map_or(0.0, |[least, most]| (least - origin).max(origin - most).max(0.0));
                with_margin(decay.of(&mut [distance]))
            };
            (ranges.into_iter().map(max).collect(), is_unfiltered)
        }
    })
}

/// The least and the greatest value of each zone that has any, if the field's zone map gives them.
fn value_ranges(
    field: FieldId,
    zones: Range<u32>,
    part: QueryCompiler,
) -> Result<Option<Vec<Option<[f64; 2]>>>> {
    let column = part.reader.numbers(field);
    if part.mapping.field(field).is_multi_valued || !column.is_narrow() {
        return Ok(None);
    }
    let double = double_reader(part.mapping.field(field).kind);
    let range = |zone| {
        let (least, most) = column.zone_bounds(zone)?.into_inner();
        Ok((least <= most).then(|| [double(least), double(most)]))
    };
    zones.map(range).collect::<Result<_>>().map(Some)
}
