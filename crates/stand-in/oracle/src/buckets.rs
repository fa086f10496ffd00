//! Which buckets a row belongs in, and which empty ones lie between them.

use num_bigint::BigInt;
use snapdex_query::limits::{
    MAX_BUCKETS, MAX_RESULTS, histogram_key_too_long, too_many_combinations,
};
use snapdex_query::{
    AggregationKind, Composite, CompositeSource, ExactSteps, HistogramInterval, MultiTerms, Nulls,
    Scalar, ValuesSource,
};
use snapdex_schema::{Document, Error, ErrorKind, Result, Value};

use crate::calendar::step_start;
use crate::matching::RowMatcher;
use crate::values::{self, OrderedValue, distinct, is_within};

/// Names a bucket among those of one aggregation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BucketKey {
    /// Its place in the request.
    Place(usize),
    /// A term, or a histogram's [`step`].
    Value(Scalar),
    /// A composite's key.
    Parts(Vec<OrderedValue>),
    /// The key of a `multi_terms`.
    Tuple(Vec<Scalar>),
}

pub fn too_many() -> Error {
    ErrorKind::Invalid.because(format!(
        "the response would pass the limit of {MAX_BUCKETS} buckets, or of {MAX_RESULTS} \
         aggregations; ask for fewer, or page through them with [composite]"
    ))
}

/// The buckets of an aggregation that a row belongs in, each once.
pub fn of(matcher: &RowMatcher, kind: &AggregationKind) -> Result<Vec<BucketKey>> {
    fn places(belongs: impl Iterator<Item = bool>) -> Vec<BucketKey> {
        belongs
            .enumerate()
            .filter(|&(_, yes)| yes)
            .map(|(place, _)| BucketKey::Place(place))
            .collect()
    }
    let row = matcher.row;
    Ok(match kind {
        AggregationKind::Metric(_)
        | AggregationKind::Percentiles(_)
        | AggregationKind::TopHits(_)
        | AggregationKind::Global
        | AggregationKind::Nested(_)
        | AggregationKind::ReverseNested(_) => Vec::new(),
        AggregationKind::MultiTerms(terms) => tuples(row, terms)?,
        AggregationKind::Filter(query) => places([matcher.matches(query)].into_iter()),
        AggregationKind::Filters(filters) => {
            places(filters.queries.iter().map(|query| matcher.matches(query)))
        }
        AggregationKind::Ranges(ranges) => {
            let values = values::of(row, &ranges.values);
            let holds_any = |range| values.iter().any(|value| is_within(value, range));
            places(ranges.buckets.iter().map(|bucket| holds_any(&bucket.range)))
        }
        AggregationKind::Terms(terms) => distinct(values::of(row, &terms.values).into_iter())
            .into_iter()
            .map(BucketKey::Value)
            .collect(),
        AggregationKind::Histogram(histogram) => {
            distinct(steps_of(row, &histogram.values, &histogram.steps))
                .into_iter()
                .filter(|step| is_within(&key(&histogram.steps, step), &histogram.hard_bounds))
                .map(BucketKey::Value)
                .collect()
        }
        AggregationKind::Composite(composite) => combinations(row, composite),
    })
}

/// Every combination of a row's values.
fn tuples(row: &Document, terms: &MultiTerms) -> Result<Vec<BucketKey>> {
    let lists = terms.sources.iter().map(|it| distinct(values::of(row, &it.values).into_iter()));
    let lists: Vec<_> = lists.collect();
    match lists.iter().map(Vec::len).fold(1, usize::saturating_mul) {
        0 => return Ok(Vec::new()),
        1..=MAX_BUCKETS => {}
        _ => return Err(too_many_combinations()),
    }
    let mut tuples = vec![Vec::new()];
    for list in &lists {
        let longer = tuples.iter().flat_map(|tuple: &Vec<Scalar>| {
            list.iter().map(|value| Vec::from_iter(tuple.iter().chain([value]).cloned()))
        });
        tuples = longer.collect();
    }
    Ok(tuples.into_iter().map(BucketKey::Tuple).collect())
}

/// A row's first combinations of values after `after`. Its later ones cannot be on the page.
fn combinations(row: &Document, composite: &Composite) -> Vec<BucketKey> {
    let after = composite.sources.iter().zip(composite.after.clone().unwrap_or_default());
    let after: Vec<OrderedValue> = after.map(|(source, value)| ranked(source, value)).collect();
    let mut keys = vec![Vec::new()];
    for source in &composite.sources {
        let mut parts = parts(row, source);
        parts.sort();
        let longer = keys.iter().flat_map(|key: &Vec<OrderedValue>| {
            parts.iter().map(|part| Vec::from_iter(key.iter().chain([part]).cloned()))
        });
        // One more than the page is kept, since the start of `after` itself may lead to nothing.
        let not_before = longer.filter(|key| key[..] >= after[..key.len().min(after.len())]);
        keys = not_before.take(composite.size + 1).collect();
    }
    keys.into_iter().filter(|key| *key > after).map(BucketKey::Parts).collect()
}

fn parts(row: &Document, source: &CompositeSource) -> Vec<OrderedValue> {
    let values = distinct(values::of(row, &source.values).into_iter());
    if values.is_empty() && source.missing_bucket.is_some() {
        return vec![ranked(source, None)];
    }
    let keys = source.steps.as_ref().map_or(values, |steps| {
        distinct(steps_of(row, &source.values, steps).map(|step| key(steps, &step)))
    });
    keys.into_iter().map(|key| ranked(source, Some(key))).collect()
}

fn ranked(source: &CompositeSource, value: Option<Scalar>) -> OrderedValue {
    OrderedValue::new(value, source.descending, source.missing_bucket.unwrap_or(Nulls::Last))
}

fn steps_of(
    row: &Document,
    values: &ValuesSource,
    steps: &HistogramInterval,
) -> impl Iterator<Item = Scalar> {
    values::of(row, values).into_iter().filter_map(move |value| match (steps, value) {
        (HistogramInterval::Exact(_), Scalar::Int(Value::DECIMAL_NAN)) => None,
        (HistogramInterval::Exact(steps), Scalar::Int(units)) => {
            Some(exact_start(steps, BigInt::from(units) * steps.units_per_field_unit))
        }
        (_, value) => step(steps, &value),
    })
}

/// The step that holds a value in the units of the keys: its number `n` for doubles, and its start
/// otherwise.
pub fn step(steps: &HistogramInterval, value: &Scalar) -> Option<Scalar> {
    match (steps, value) {
        (HistogramInterval::Dates(steps), &Scalar::Int(micros)) => {
            Value::is_finite_date(micros as i64).then(|| Scalar::Int(step_start(steps, micros)))
        }
        (HistogramInterval::Exact(steps), &Scalar::Int(units)) => {
            Some(exact_start(steps, units.into()))
        }
        (&HistogramInterval::Doubles { interval, offset }, &Scalar::Double(value)) => {
            let n = ((value - offset) / interval).floor();
            (n * interval + offset).is_finite().then(|| Scalar::double(n))
        }
        _ => None,
    }
}

/// All starts beyond the limit on one side are the same, and [`check_key`] refuses them.
fn exact_start(steps: &ExactSteps, units: BigInt) -> Scalar {
    let past_start = ((&units - steps.offset) % steps.interval + steps.interval) % steps.interval;
    let beyond = BigInt::from(ExactSteps::MAX_KEY + 1);
    let start = (units - past_start).clamp(-&beyond, beyond);
    Scalar::Int(start.try_into().expect("the limit fits 128 bits"))
}

/// Refuses a bucket whose key is too long.
pub fn check_key(steps: &HistogramInterval, key: &Scalar) -> Result<()> {
    match (steps, key) {
        (HistogramInterval::Exact(_), Scalar::Int(key)) if key.abs() > ExactSteps::MAX_KEY => {
            Err(histogram_key_too_long())
        }
        _ => Ok(()),
    }
}

/// The key of a step's bucket.
pub fn key(steps: &HistogramInterval, step: &Scalar) -> Scalar {
    match (steps, step) {
        (HistogramInterval::Doubles { interval, offset }, Scalar::Double(n)) => {
            Scalar::double(n * interval + offset)
        }
        _ => step.clone(),
    }
}

/// The steps from `last` down to `first`.
pub fn between(steps: &HistogramInterval, first: &Scalar, last: &Scalar) -> Result<Vec<Scalar>> {
    let before = |step: &Scalar| match (steps, step) {
        _ if step <= first => None,
        (HistogramInterval::Dates(steps), Scalar::Int(start)) => {
            Some(Scalar::Int(step_start(steps, start - 1)))
        }
        (HistogramInterval::Exact(steps), Scalar::Int(start)) => {
            Some(Scalar::Int(start - steps.interval))
        }
        // Beyond 2^53, the whole numbers that are doubles lie further apart than 1.
        (_, Scalar::Double(n)) => Some(Scalar::double((n - 1.0).min(n.next_down()))),
        _ => None,
    };
    let all = std::iter::successors(Some(last.clone()), before).take(MAX_BUCKETS + 1);
    Some(all.collect::<Vec<_>>()).filter(|all| all.len() <= MAX_BUCKETS).ok_or_else(too_many)
}
