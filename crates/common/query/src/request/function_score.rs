//! `function_score`: a query's scores, combined with functions of each row's values.
//!
//! Everything is computed in `f64`, and rounded to `f32` at the end. Logarithms and exponentials are
//! `libm`'s, which gives the same bits on every processor.

use std::sync::Arc;

use snapdex_schema::{FieldId, GeoPoint, Key};

use super::{Query, SortMode};
use crate::hashing::{hash_text, mix};

/// The rows that `query` matches, with other scores.
#[derive(Clone, Debug, PartialEq)]
pub struct FunctionScore {
    /// The query.
    pub query: Query,
    /// The functions, of which there is at least one.
    pub functions: Vec<ScoreFunction>,
    /// How the values of the functions that apply to a row become its factor. With none, that is 1.
    pub score_mode: ScoreMode,
    /// How the query's score and the factor become the score.
    pub boost_mode: BoostMode,
    /// The most that a factor counts as.
    pub max_boost: f64,
}

/// One function.
#[derive(Clone, Debug, PartialEq)]
pub struct ScoreFunction {
    /// The rows that it applies to.
    pub filter: Query,
    /// What its value is multiplied by.
    pub weight: f64,
    /// Its value.
    pub kind: FunctionKind,
}

/// The kinds of [`ScoreFunction`].
#[derive(Clone, Debug, PartialEq)]
pub enum FunctionKind {
    /// 1.
    Weight,
    /// A function of a row's least value.
    FieldValue(FieldValueFactor),
    /// A function of the distance of a row's values from an origin.
    Decay(Decay),
    /// A hash of the primary key.
    Random(RandomScore),
    /// What an earlier [stage](super::Stages) has given the primary key.
    ByKey(KeyScores),
}

/// A score for each of some keys, which are ascending and distinct.
#[derive(Clone, Debug, PartialEq)]
pub struct KeyScores(Arc<[(Key, f32)]>);

impl KeyScores {
    /// A key that is repeated has its first score.
    pub(crate) fn new(scores: impl Iterator<Item = (Key, f32)>) -> Self {
        let mut scores = Vec::from_iter(scores);
        scores.sort_by(|a, b| a.0.cmp(&b.0));
        scores.dedup_by(|a, b| a.0 == b.0);
        KeyScores(scores.into())
    }

    /// The rows with these keys.
    pub(crate) fn ids(&self) -> Query {
        let keys = Vec::from_iter(self.0.iter().map(|(key, _)| key.clone()));
        if keys.is_empty() { Query::None } else { Query::Ids(keys.into()) }
    }

    /// The score of a key, if it has one.
    pub fn of(&self, key: &Key) -> Option<f64> {
        let place = self.0.binary_search_by(|(other, _)| other.cmp(key)).ok()?;
        Some(FunctionScore::bounded(self.0[place].1.into()))
    }
}

/// `modifier(factor * value)`.
#[derive(Clone, Debug, PartialEq)]
pub struct FieldValueFactor {
    /// A field of numbers, dates or booleans.
    pub field: FieldId,
    pub(crate) factor: f64,
    pub(crate) modifier: Modifier,
    pub(crate) missing: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Modifier {
    None,
    /// The common logarithm, after adding this.
    Log(f64),
    /// The natural one.
    Ln(f64),
    Square,
    Sqrt,
    Reciprocal,
}

/// 1 within `offset` of the origin, and `decay` at `scale` beyond that.
#[derive(Clone, Debug, PartialEq)]
pub struct Decay {
    /// A field of numbers, dates or points.
    pub field: FieldId,
    /// Where distances are measured from.
    pub origin: DecayOrigin,
    pub(crate) offset: f64,
    pub(crate) scale: f64,
    pub(crate) curve: DecayCurve,
    pub(crate) mode: SortMode,
}

/// The origin of a [`Decay`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DecayOrigin {
    /// A number, or a date in milliseconds.
    Number(f64),
    /// A point, from which distances are in metres.
    Point(GeoPoint),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum DecayCurve {
    Gauss { ln_decay: f64 },
    Exp { ln_decay: f64 },
    Linear { decay: f64 },
}

/// A number from 0 up to 1, which depends only on a seed and on the row's primary key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RandomScore {
    pub(crate) seed: u64,
}

/// The choices of `score_mode`.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "they have OpenSearch's names")]
pub enum ScoreMode {
    Multiply,
    Sum,
    Avg,
    First,
    Max,
    Min,
}

/// The choices of `boost_mode`.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "they have OpenSearch's names")]
pub enum BoostMode {
    Multiply,
    Replace,
    Sum,
    Avg,
    Max,
    Min,
}

impl FunctionScore {
    /// A function's value or a score, made fit to be one: not negative or NaN, and small enough that
    /// no sum of a request's clauses overflows.
    #[inline]
    pub fn bounded(value: f64) -> f64 {
        if value > 0.0 { value.min(1e35) } else { 0.0 }
    }
}

impl FieldValueFactor {
    /// Its value. It does not apply to a row without one, unless it has a `missing`.
    #[inline]
    pub fn of(&self, value: Option<f64>) -> Option<f64> {
        let value = value.or(self.missing)? * self.factor;
        Some(FunctionScore::bounded(match self.modifier {
            Modifier::None => value,
            Modifier::Log(added) => libm::log10(value + added),
            Modifier::Ln(added) => libm::log(value + added),
            Modifier::Square => value * value,
            Modifier::Sqrt => value.sqrt(),
            Modifier::Reciprocal => 1.0 / value,
        }))
    }

    /// The most that it gives any value in a range, but for the rounding of a logarithm.
    pub fn max_between(&self, least: f64, most: f64) -> f64 {
        let [a, b] = [least, most].map(|it| it * self.factor);
        let has_pole = self.modifier == Modifier::Reciprocal && a.min(b) <= 0.0 && a.max(b) >= 0.0;
        if has_pole || !a.is_finite() || !b.is_finite() {
            return FunctionScore::bounded(f64::INFINITY);
        }
        // Each modifier is monotonic or convex, so its maximum is at an end.
        [least, most].into_iter().flat_map(|it| self.of(Some(it))).fold(0.0, f64::max)
    }
}

impl Decay {
    /// Its value for a row whose values are at these distances, which it overwrites.
    #[inline]
    pub fn of(&self, distances: &mut [f64]) -> f64 {
        distances.iter_mut().for_each(|it| *it = (*it - self.offset).max(0.0));
        let scales = self.mode.reduce(distances).unwrap_or(0.0) / self.scale;
        match self.curve {
            DecayCurve::Gauss { ln_decay } => libm::exp(ln_decay * scales * scales),
            DecayCurve::Exp { ln_decay } => libm::exp(ln_decay * scales),
            DecayCurve::Linear { decay } => (1.0 - (1.0 - decay) * scales).max(0.0),
        }
    }
}

impl RandomScore {
    /// Its value for an integer key.
    #[inline]
    pub fn of_integer(self, key: i64) -> f64 {
        (mix(mix(key as u64) ^ self.seed) >> 40) as f64 / f64::from(1 << 24)
    }

    /// Its value for any other key, as that is stored.
    #[inline]
    pub fn of_text(self, key: &[u8]) -> f64 {
        self.of_integer(hash_text(key).into())
    }
}
