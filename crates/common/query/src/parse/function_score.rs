//! The `function_score` query.

use serde_json::Value;
use snapdex_schema::{FieldType, Result};

use super::clauses::{boosted, constant};
use super::field::{ParseContext, ResolvedField};
use super::geo;
use crate::hashing::{hash_text, mix};
use crate::options::{JsonOptions, choice, finite, object, text};
use crate::{
    BoostMode, Decay, DecayCurve, DecayOrigin, FieldValueFactor, FunctionKind, FunctionScore,
    Modifier, Query, RandomScore, Scalar, ScoreFunction, ScoreMode, SortMode, parse_duration,
};

const KINDS: &str = "field_value_factor? gauss? exp? linear? random_score?";
const OPTIONS: &str =
    "query? functions? score_mode? boost_mode? max_boost? min_score? boost? weight?";

/// Parses any query, below boosts with the given product.
type QueryParser = fn(&ParseContext, &Value, f32) -> Result<Query>;

pub fn parse(
    context: &ParseContext,
    body: &Value,
    boost: f32,
    parse_query: QueryParser,
) -> Result<Query> {
    let options = JsonOptions::among("function_score", body, &[OPTIONS, KINDS])?;
    if options.read("min_score", finite)? > Some(0.0) && !context.takes_min_score.take() {
        refuse!("[function_score] supports [min_score] only if it is the request's whole [query]");
    }
    // As in OpenSearch, boosts scale the query's score, and not the functions.
    let boost = boosted(options, boost)?;
    let query = options.read("query", |_, query| parse_query(context, query, boost))?;
    let query = query.unwrap_or_else(|| constant(Query::All, boost));

    let mut functions = Vec::from_iter(function(context, options, Query::All)?);
    if !functions.is_empty() && options.get("functions").is_some() {
        refuse!("[function_score] takes [functions] or a single function, not both");
    }
    for item in options.list("functions") {
        context.clauses.spend(1)?;
        let options = JsonOptions::among("functions", item, &["filter? weight?", KINDS])?;
        let filter = options.read("filter", |_, filter| {
            context.without_inner_hits(|| parse_query(context, filter, 1.0))
        })?;
        let filter = match filter {
            Some(Query::Constant { filter, .. }) if item["filter"].get("match_all").is_some() => {
                *filter
            }
            filter => filter.unwrap_or(Query::All),
        };
        match function(context, options, filter)? {
            Some(function) => functions.push(function),
            None => refuse!("each of [functions] needs a [weight] or a function"),
        }
    }
    let mut score_mode = options.read("score_mode", score_mode)?.unwrap_or(ScoreMode::Multiply);
    let boost_mode = options.read("boost_mode", boost_mode)?.unwrap_or(BoostMode::Multiply);
    let max_boost = options.read("max_boost", not_negative)?.unwrap_or(f32::MAX.into());
    match &functions[..] {
        _ if boost == 0.0 => return Ok(constant(query, 0.0)),
        [] => return Ok(query),
        // As in OpenSearch, so the weight counts even with `avg`.
        [ScoreFunction { filter: Query::All, .. }] => score_mode = ScoreMode::First,
        _ => {}
    }
    Ok(Query::FunctionScore(Box::new(FunctionScore {
        query,
        functions,
        score_mode,
        boost_mode,
        max_boost,
    })))
}

/// The `min_score` of a `function_score` that is a request's whole query, and is parsed next. It
/// means the same as the request's own.
pub fn outermost_min_score(context: &ParseContext, query: Option<&Value>) -> Result<Option<f64>> {
    let given = query.map(|query| &query["function_score"]["min_score"]).filter(|it| !it.is_null());
    let min_score = given.map(|given| finite("min_score", given)).transpose()?;
    context.takes_min_score.set(min_score > Some(0.0));
    Ok(min_score)
}

/// A query whose score is multiplied by the weight of each filter that a row passes.
pub fn weighted(query: Query, weights: [(Query, f32); 2]) -> Query {
    let function = |(filter, weight): (_, f32)| ScoreFunction {
        filter,
        weight: weight.into(),
        kind: FunctionKind::Weight,
    };
    Query::FunctionScore(Box::new(FunctionScore {
        query,
        functions: weights.map(function).into(),
        score_mode: ScoreMode::Multiply,
        boost_mode: BoostMode::Multiply,
        max_boost: f64::MAX,
    }))
}

fn score_mode(name: &str, value: &Value) -> Result<ScoreMode> {
    use ScoreMode::*;
    choice(
        name,
        value,
        &[
            ("multiply", Multiply),
            ("sum", Sum),
            ("avg", Avg),
            ("first", First),
            ("max", Max),
            ("min", Min),
        ],
    )
}

fn boost_mode(name: &str, value: &Value) -> Result<BoostMode> {
    use BoostMode::*;
    choice(
        name,
        value,
        &[
            ("multiply", Multiply),
            ("replace", Replace),
            ("sum", Sum),
            ("avg", Avg),
            ("max", Max),
            ("min", Min),
        ],
    )
}

/// A number that OpenSearch keeps in 32 bits.
fn float(name: &str, value: &Value) -> Result<f64> {
    Ok((finite(name, value)? as f32).clamp(f32::MIN, f32::MAX).into())
}

fn not_negative(name: &str, value: &Value) -> Result<f64> {
    match float(name, value)? {
        number @ 0.0.. => Ok(number + 0.0),
        _ => refuse!("[{name}] must not be negative"),
    }
}

fn function(
    context: &ParseContext,
    options: JsonOptions,
    filter: Query,
) -> Result<Option<ScoreFunction>> {
    let weight = options.read("weight", not_negative)?;
    let names = KINDS.split(' ').map(|name| name.trim_end_matches('?'));
    let given = names.filter_map(|name| Some((name, options.get(name)?)));
    let kind = match Vec::from_iter(given)[..] {
        [] if weight.is_none() => return Ok(None),
        [] => FunctionKind::Weight,
        [("field_value_factor", body)] => {
            FunctionKind::FieldValue(field_value_factor(context, body)?)
        }
        [("random_score", body)] => FunctionKind::Random(random_score(context, body)?),
        [(curve, body)] => FunctionKind::Decay(decay(context, curve, body)?),
        [(one, _), (other, _), ..] => refuse!("[{one}] and [{other}] must be separate [functions]"),
    };
    Ok(Some(ScoreFunction { filter, weight: weight.unwrap_or(1.0), kind }))
}

fn field_value_factor(context: &ParseContext, body: &Value) -> Result<FieldValueFactor> {
    use Modifier::{Ln, Log, Reciprocal, Sqrt, Square};
    let options = JsonOptions::new("field_value_factor", body, "field factor? modifier? missing?")?;
    let field = context.field(text("field", options.require("field")?)?)?;
    field.must_be(
        field.is_number() || matches!(field.kind, FieldType::Date | FieldType::Boolean),
        "field_value_factor",
    )?;
    let modifiers = [
        ("none", Modifier::None),
        ("log", Log(0.0)),
        ("log1p", Log(1.0)),
        ("log2p", Log(2.0)),
        ("ln", Ln(0.0)),
        ("ln1p", Ln(1.0)),
        ("ln2p", Ln(2.0)),
        ("square", Square),
        ("sqrt", Sqrt),
        ("reciprocal", Reciprocal),
    ];
    let modifier = options.read("modifier", |name, value| choice(name, value, &modifiers))?;
    Ok(FieldValueFactor {
        field: field.id,
        factor: options.read("factor", float)?.unwrap_or(1.0),
        modifier: modifier.unwrap_or(Modifier::None),
        missing: options.read("missing", finite)?,
    })
}

fn random_score(context: &ParseContext, body: &Value) -> Result<RandomScore> {
    context.expect_rows("random_score")?;
    let options = JsonOptions::new("random_score", body, "seed? field?")?;
    // OpenSearch needs a field that tells rows apart. The primary key always does.
    if let Some(name) = options.read("field", text)?.filter(|&it| it != "_seq_no" && it != "_id") {
        context.field(name)?;
    }
    let seed = options.read("seed", text)?.map(|seed| hash_text(seed.as_bytes()).into());
    Ok(RandomScore { seed: mix(seed.unwrap_or(context.now_micros) as u64) })
}

fn decay(context: &ParseContext, curve: &str, body: &Value) -> Result<Decay> {
    use SortMode::{Avg, Max, Median, Min, Sum};
    let fields = object(curve, body)?.iter().filter(|(name, _)| *name != "multi_value_mode");
    let [(name, options)] = Vec::from_iter(fields)[..] else {
        refuse!("[{curve}] needs one field")
    };
    let options = JsonOptions::new(curve, options, "origin scale offset decay")?;
    let field = context.field(name)?;
    field.must_be(
        field.is_number() || matches!(field.kind, FieldType::Date | FieldType::GeoPoint),
        curve,
    )?;
    let distance = |name: &str, value: &Value| match field.kind {
        FieldType::GeoPoint => geo::metres(name, value),
        FieldType::Date => Ok(parse_duration(text(name, value)?)?.as_micros() as f64 / 1e3),
        _ => finite(name, value),
    };
    let scale = distance("scale", options.require("scale")?)?;
    let offset = options.read("offset", distance)?.unwrap_or(0.0);
    let decay = options.read("decay", finite)?.unwrap_or(0.5);
    if !(scale > 0.0 && scale.is_finite() && offset >= 0.0 && decay > 0.0 && decay < 1.0) {
        refuse!(
            "[{curve}] needs a [scale] above 0, an [offset] from 0, and a [decay] between 0 and 1"
        );
    }
    let modes = [("min", Min), ("max", Max), ("sum", Sum), ("avg", Avg), ("median", Median)];
    let mode = body.get("multi_value_mode").map(|mode| choice("multi_value_mode", mode, &modes));
    let ln_decay = libm::log(decay);
    Ok(Decay {
        field: field.id,
        origin: origin(&field, options)?,
        offset,
        scale,
        curve: match curve {
            "gauss" => DecayCurve::Gauss { ln_decay },
            "exp" => DecayCurve::Exp { ln_decay },
            _ => DecayCurve::Linear { decay },
        },
        mode: mode.transpose()?.unwrap_or(Min),
    })
}

fn origin(field: &ResolvedField, options: JsonOptions) -> Result<DecayOrigin> {
    match field.kind {
        FieldType::GeoPoint => {
            geo::point("origin", options.require("origin")?).map(DecayOrigin::Point)
        }
        FieldType::Date => match field.at_least(options.get("origin").unwrap_or(&"now".into()))? {
            Scalar::Int(micros) => Ok(DecayOrigin::Number(micros as f64 / 1e3)),
            _ => unreachable!("a date is a number of microseconds"),
        },
        _ => finite("origin", options.require("origin")?).map(DecayOrigin::Number),
    }
}
