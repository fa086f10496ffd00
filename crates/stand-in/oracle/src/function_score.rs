//! The score that a `function_score` gives one row.

use snapdex_query::{
    BoostMode, DecayOrigin, FunctionKind, FunctionScore, Scalar, ScoreFunction, ScoreMode,
};
use snapdex_schema::{Document, FieldId, Key, Value};

use crate::{geo, values};

/// `applied` has the value and the weight of each function that applies to the row.
pub fn score(of: &FunctionScore, query_score: f64, applied: &[(f64, f64)]) -> f32 {
    let values = applied.iter().map(|&(value, _)| value);
    let weights: f64 = applied.iter().map(|&(_, weight)| weight).sum();
    let factor = match of.score_mode {
        ScoreMode::Multiply => Some(values.product()),
        ScoreMode::Sum => (weights > 0.0).then(|| values.sum()),
        ScoreMode::Avg => (weights > 0.0).then(|| values.sum::<f64>() / weights),
        ScoreMode::First => values.reduce(|first, _| first),
        ScoreMode::Max => values.reduce(f64::max),
        ScoreMode::Min => values.reduce(f64::min),
    };
    let factor = factor.unwrap_or(1.0).min(of.max_boost);
    FunctionScore::bounded(match of.boost_mode {
        BoostMode::Multiply => query_score * factor,
        BoostMode::Replace => factor,
        BoostMode::Sum => query_score + factor,
        BoostMode::Avg => (query_score + factor) / 2.0,
        BoostMode::Max => query_score.max(factor),
        BoostMode::Min => query_score.min(factor),
    }) as f32
}

/// A function's value times its weight, for a row that passes its filter.
pub fn value(function: &ScoreFunction, row: &Document) -> Option<f64> {
    let value = match (&function.kind, &row.row.key) {
        (FunctionKind::Weight, _) => 1.0,
        (FunctionKind::FieldValue(it), _) => it.of(doubles(row, it.field).first().copied())?,
        (FunctionKind::Decay(decay), _) => decay.of(&mut match decay.origin {
            DecayOrigin::Number(origin) => {
                Vec::from_iter(doubles(row, decay.field).iter().map(|it| (it - origin).abs()))
            }
            DecayOrigin::Point(origin) => {
                Vec::from_iter(geo::points(row, decay.field).iter().map(|&it| origin.metres_to(it)))
            }
        }),
        (FunctionKind::ByKey(scores), key) => scores.of(key)?,
        (FunctionKind::Random(random), Key::Int(key)) => random.of_integer(*key),
        (FunctionKind::Random(random), Key::Text(key)) => random.of_text(key.as_bytes()),
    };
    Some(value * function.weight)
}

fn doubles(row: &Document, field: FieldId) -> Vec<f64> {
    let units_in_one = 10_u128.pow(row.mapping.field(field).kind.printed_scale().into()) as f64;
    let double = |value| match value {
        Scalar::Int(Value::DECIMAL_NAN) | Scalar::Text(_) => f64::NAN,
        Scalar::Int(units) => units as f64 / units_in_one,
        Scalar::Double(double) => double,
    };
    values::of_field(row, field).into_iter().map(double).collect()
}
