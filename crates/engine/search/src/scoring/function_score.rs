//! Applies the functions of a `function_score` to blocks of scores, a function at a time.

use snapdex_query::{
    BoostMode, DecayOrigin, FunctionKind, FunctionScore, ScoreFunction, ScoreMode,
};
use snapdex_schema::{FieldType, GeoPoint, Key, Result, Value};
use snapdex_segment::{Doc, KeyRef, number_to_double};

use crate::doc_numbers::DocNumbers;
use crate::matching::{Filter, QueryCompiler};
use crate::metric_state::units_in_one;

/// The functions, bound to one part. The docs must ascend from call to call.
pub(crate) struct FunctionScorer<'a> {
    functions: Vec<BoundFunction<'a>>,
    score_mode: ScoreMode,
    boost_mode: BoostMode,
    max_boost: f64,
    factors: Vec<Factor>,
}

pub(super) struct BoundFunction<'a> {
    filter: Filter<'a>,
    weight: f64,
    kind: FunctionKind,
    part: QueryCompiler<'a>,
}

/// What the functions so far have given one doc.
#[derive(Clone, Copy, Default)]
struct Factor {
    value: Option<f64>,
    weights: f64,
}

impl<'a> FunctionScorer<'a> {
    pub fn new(of: &FunctionScore, part: QueryCompiler<'a>) -> Result<Self> {
        let FunctionScore { score_mode, boost_mode, max_boost, .. } = *of;
        let functions =
            of.functions.iter().map(|it| BoundFunction::new(it, part)).collect::<Result<_>>()?;
        Ok(FunctionScorer { functions, score_mode, boost_mode, max_boost, factors: Vec::new() })
    }

    /// Changes the scores that the query gave some docs.
    pub fn apply(&mut self, docs: &[Doc], scores: &mut [f32]) -> Result<()> {
        self.factors.clear();
        self.factors.resize(docs.len(), Factor::default());
        for function in &mut self.functions {
            let weight = function.weight;
            function.each_value(docs, |place, value| {
                let factor = &mut self.factors[place];
                factor.weights += weight;
                factor.value = Some(factor.value.map_or(value, |so_far| match self.score_mode {
                    ScoreMode::Multiply => so_far * value,
                    ScoreMode::Sum | ScoreMode::Avg => so_far + value,
                    ScoreMode::First => so_far,
                    ScoreMode::Max => so_far.max(value),
                    ScoreMode::Min => so_far.min(value),
                }));
            })?;
        }
        for (score, &Factor { value, weights }) in scores.iter_mut().zip(&self.factors) {
            let factor = match (value, self.score_mode) {
                (Some(_), ScoreMode::Sum | ScoreMode::Avg) if weights == 0.0 => 1.0,
                (Some(sum), ScoreMode::Avg) => sum / weights,
                (value, _) => value.unwrap_or(1.0),
            };
            *score = boosted(*score, factor.min(self.max_boost), self.boost_mode);
        }
        Ok(())
    }
}

/// A query's score with a factor applied. It never falls if either rises.
#[inline]
pub(super) fn boosted(own: f32, factor: f64, mode: BoostMode) -> f32 {
    let own = f64::from(own);
    FunctionScore::bounded(match mode {
        BoostMode::Multiply => own * factor,
        BoostMode::Replace => factor,
        BoostMode::Sum => own + factor,
        BoostMode::Avg => (own + factor) / 2.0,
        BoostMode::Max => own.max(factor),
        BoostMode::Min => own.min(factor),
    }) as f32
}

impl<'a> BoundFunction<'a> {
    pub fn new(of: &ScoreFunction, part: QueryCompiler<'a>) -> Result<Self> {
        Ok(BoundFunction {
            filter: part.filter(&of.filter)?,
            weight: of.weight,
            kind: of.kind.clone(),
            part,
        })
    }

    /// Visits the places in `docs` of those that the function applies to, with its weighted value.
    #[inline]
    pub fn each_value(&mut self, docs: &[Doc], mut each: impl FnMut(usize, f64)) -> Result<()> {
        let QueryCompiler { mapping, reader, deadline, .. } = self.part;
        if self.filter.rules_out(docs) {
            return deadline.spend(0);
        }
        let mut places = Vec::with_capacity(docs.len());
        let passing;
        let docs = if let Filter::All = self.filter {
            places.extend(0..docs.len());
            docs
        } else {
            passing = self.filter.each_place(docs, |place| places.push(place), deadline)?;
            &passing
        };
        deadline.spend(docs.len())?;
        let mut places = places.into_iter();
        let mut give = |value: Option<f64>| {
            if let Some((place, value)) = places.next().zip(value) {
                each(place, value * self.weight);
            }
        };
        match &self.kind {
            FunctionKind::Weight => docs.iter().for_each(|_| give(Some(1.0))),
            FunctionKind::FieldValue(it) => {
                let double = double_reader(mapping.field(it.field).kind);
                DocNumbers::open(reader, it.field, deadline).for_each(docs, |numbers| {
                    give(it.of(numbers.first().map(|&least| double(least))))
                })?;
            }
            FunctionKind::Decay(decay) => {
                let double = double_reader(mapping.field(decay.field).kind);
                let distance = |&number: &i128| match decay.origin {
                    DecayOrigin::Number(origin) => (double(number) - origin).abs(),
                    DecayOrigin::Point(origin) => origin.metres_to(GeoPoint::decode(number as i64)),
                };
                DocNumbers::open(reader, decay.field, deadline).for_each(docs, |numbers| {
                    give(Some(match numbers {
                        [only] => decay.of(&mut [distance(only)]),
                        _ => decay.of(&mut Vec::from_iter(numbers.iter().map(distance))),
                    }));
                })?;
            }
            FunctionKind::ByKey(scores) => {
                reader.keys().with_each(docs, |key| {
                    give(scores.of(&match key {
                        KeyRef::Int(key) => Key::Int(key),
                        KeyRef::Text(key) => Key::Text(String::from_utf8_lossy(key).into_owned()),
                    }));
                })?;
            }
            FunctionKind::Random(random) => {
                reader.keys().with_each(docs, |key| {
                    give(Some(match key {
                        KeyRef::Int(key) => random.of_integer(key),
                        KeyRef::Text(key) => random.of_text(key),
                    }));
                })?;
            }
        }
        Ok(())
    }
}

/// Converts a column's numbers to doubles. A date becomes milliseconds.
pub(super) fn double_reader(field: FieldType) -> impl Fn(i128) -> f64 {
    let units_in_one = units_in_one(field);
    move |number| match i64::try_from(number) {
        Ok(number) if field.is_double() => number_to_double(number) + 0.0,
        Ok(units) => units as f64 / units_in_one,
        Err(_) => of_wide_units(number) / units_in_one,
    }
}

#[cold]
#[inline(never)]
fn of_wide_units(units: i128) -> f64 {
    if units == Value::DECIMAL_NAN { f64::NAN } else { units as f64 }
}
