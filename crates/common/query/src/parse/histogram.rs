//! The `histogram` and `date_histogram` aggregations, and their intervals.

use serde_json::Value;
use snapdex_schema::Result;

use super::field::{ParseContext, ResolvedField};
use super::order;
use crate::decimal::{FlooredDecimal, read_exactly};
use crate::limits::histogram_key_too_long;
use crate::options::{JsonOptions, count, finite, text};
use crate::{
    Aggregation, CalendarUnit, DateBucketing, DateInterval, ExactSteps, Histogram,
    HistogramInterval, Range, Scalar, parse_duration,
};

/// The options that [`steps`] reads for this kind of aggregation.
pub fn known(kind: &str) -> &'static str {
    match kind {
        "histogram" => "interval offset",
        _ => "calendar_interval fixed_interval interval offset time_zone",
    }
}

pub fn histogram(
    context: &ParseContext,
    kind: &str,
    body: &Value,
    subs: &[Aggregation],
) -> Result<Histogram> {
    let known = format!(
        "field missing format min_doc_count extended_bounds hard_bounds order keyed {}",
        known(kind)
    );
    let options = JsonOptions::new(kind, body, &known)?;
    let (field, values) = context.values(options)?;
    let steps = steps(kind, &field, options, None)?;
    let min_doc_count = options.read("min_doc_count", count)?.unwrap_or(0) as u64;
    let bounds = |name| -> Result<Bounds> {
        Ok(options
            .read(name, |name, value| bounds(name, &field, &steps, value))?
            .unwrap_or_default())
    };
    let extended = bounds("extended_bounds")?;
    let hard = bounds("hard_bounds")?;
    let is_in_order =
        |low: &Option<Scalar>, high: &Option<Scalar>| [low, high].into_iter().flatten().is_sorted();
    if !is_in_order(&hard[0], &extended[0]) || !is_in_order(&extended[1], &hard[1]) {
        refuse!("[extended_bounds] must lie within [hard_bounds]");
    }
    let extended_bounds =
        extended.map(|bound| match (&steps, bound.filter(|_| min_doc_count == 0)?) {
            // OpenSearch moves these bounds along with the steps.
            (HistogramInterval::Dates(steps), Scalar::Int(micros)) => {
                Some(Scalar::Int((micros as i64).saturating_add(steps.offset_micros).into()))
            }
            (_, bound) => Some(bound),
        });
    let hard_bounds = keys_within(&steps, hard, options.get("hard_bounds"))?;
    Ok(Histogram {
        values,
        steps,
        min_doc_count,
        extended_bounds,
        hard_bounds,
        order: order::parse(context, options.list("order"), None, subs)?,
        keyed: options.flag("keyed")?,
        format: field.format,
    })
}

/// `after` is a key that will be compared with the keys of these steps.
pub fn steps(
    kind: &str,
    field: &ResolvedField,
    options: JsonOptions,
    after: Option<&str>,
) -> Result<HistogramInterval> {
    if let ("date_histogram", Some(format)) = (kind, field.date_format()) {
        return Ok(HistogramInterval::Dates(DateBucketing {
            interval: date_interval(options)?,
            zone: format.zone.clone(),
            offset_micros: options.read("offset", date_offset_micros)?.unwrap_or(0),
        }));
    }
    field.must_be(kind == "histogram" && field.is_number(), kind)?;
    let interval = finite("interval", options.require("interval")?)?;
    if interval <= 0.0 {
        refuse!("[interval] must be above 0, not {interval}");
    }
    let offset = options.read("offset", finite)?.unwrap_or(0.0);
    if field.kind.is_double() {
        return Ok(HistogramInterval::Doubles { interval, offset });
    }
    exact_steps(field, options, after).map(HistogramInterval::Exact)
}

fn exact_steps(
    field: &ResolvedField,
    options: JsonOptions,
    after: Option<&str>,
) -> Result<ExactSteps> {
    let interval = text("interval", options.require("interval")?)?;
    let offset = options.read("offset", text)?.unwrap_or("0");
    let field_scale = field.kind.printed_scale();
    let numbers = [interval, offset].into_iter().chain(after).filter_map(read_exactly);
    let scale = numbers.map(|(_, scale)| scale).fold(field_scale, u8::max);
    let units = |name, given| match FlooredDecimal::read(given, scale) {
        Some(FlooredDecimal { floor, exact: true }) if floor.abs() <= ExactSteps::MAX_INTERVAL => {
            Ok(floor)
        }
        _ => refuse!("[{name}] [{given}] passes the limit of 37 digits, with {scale} decimals"),
    };
    Ok(ExactSteps {
        scale,
        units_per_field_unit: 10_i128.pow((scale - field_scale).into()),
        interval: units("interval", interval)?,
        offset: units("offset", offset)?,
    })
}

/// A number in the units of the keys of exact steps, rounded down.
pub fn exact_key(steps: &ExactSteps, name: &str, value: &Value) -> Result<FlooredDecimal> {
    let Some(key) = FlooredDecimal::read(text(name, value)?, steps.scale) else {
        refuse!("[{name}] must be a finite number, not [{value}]");
    };
    if key.floor.abs() > ExactSteps::MAX_KEY {
        return Err(histogram_key_too_long());
    }
    Ok(key)
}

fn date_interval(options: JsonOptions) -> Result<DateInterval> {
    let read = |name| options.read(name, text);
    match (read("calendar_interval")?, read("fixed_interval")?, read("interval")?) {
        (Some(name), None, None) => match calendar_interval(name) {
            Some(interval) => Ok(interval),
            None => refuse!(
                "[calendar_interval] must be one unit, such as day, month or 1y, not [{name}]; \
                 for several days or hours use [fixed_interval]"
            ),
        },
        (None, Some(length), None) => fixed_interval(length),
        (None, None, Some(old)) => calendar_interval(old).map_or_else(|| fixed_interval(old), Ok),
        _ => refuse!("[date_histogram] needs either [calendar_interval] or [fixed_interval]"),
    }
}

fn calendar_interval(name: &str) -> Option<DateInterval> {
    Some(match name {
        "second" | "1s" => DateInterval::Clock(1_000_000),
        "minute" | "1m" => DateInterval::Clock(60_000_000),
        "hour" | "1h" => DateInterval::Clock(3_600_000_000),
        "day" | "1d" => DateInterval::Calendar(CalendarUnit::Day),
        "week" | "1w" => DateInterval::Calendar(CalendarUnit::Week),
        "month" | "1M" => DateInterval::Calendar(CalendarUnit::Month),
        "quarter" | "1q" => DateInterval::Calendar(CalendarUnit::Quarter),
        "year" | "1y" => DateInterval::Calendar(CalendarUnit::Year),
        _ => return None,
    })
}

fn fixed_interval(length: &str) -> Result<DateInterval> {
    match parse_duration(length).map(|length| length.as_micros() as i64) {
        Ok(micros @ 1000..) => Ok(DateInterval::Fixed(micros)),
        _ => refuse!("[fixed_interval] must be a length such as 90m or 7d, not [{length}]"),
    }
}

fn date_offset_micros(name: &str, value: &Value) -> Result<i64> {
    let given = text(name, value)?;
    let length = given.strip_prefix(['+', '-']).unwrap_or(given);
    let unit = if value.is_number() { "ms" } else { "" };
    let micros = parse_duration(&format!("{length}{unit}"))?.as_micros() as i64;
    Ok(if given.starts_with('-') { -micros } else { micros })
}

/// `min` and `max`, rounded down to the units of the keys.
type Bounds = [Option<Scalar>; 2];

fn bounds(
    name: &str,
    field: &ResolvedField,
    steps: &HistogramInterval,
    value: &Value,
) -> Result<Bounds> {
    let options = JsonOptions::new(name, value, "min? max?")?;
    let bound = |name: &str, value| match steps {
        HistogramInterval::Exact(steps) => Ok(Scalar::Int(exact_key(steps, name, value)?.floor)),
        HistogramInterval::Doubles { .. } => finite(name, value).map(Scalar::double),
        HistogramInterval::Dates(_) => field.millis_or_formatted(value),
    };
    let bounds = [options.read("min", bound)?, options.read("max", bound)?];
    if !bounds.iter().flatten().is_sorted() {
        refuse!("[{name}] has a [min] above its [max]");
    }
    Ok(bounds)
}

/// The keys that `hard_bounds` keeps. As in OpenSearch, the bounds of numbers move with the offset
/// and include `max`, while those of dates are rounded to steps without it, and exclude `max`.
fn keys_within(
    steps: &HistogramInterval,
    [min, max]: Bounds,
    given: Option<&Value>,
) -> Result<Range> {
    let is_min_rounded = match (steps, given.and_then(|it| it.get("min"))) {
        (HistogramInterval::Exact(steps), Some(value)) if min.is_some() => {
            !exact_key(steps, "min", value)?.exact
        }
        _ => false,
    };
    let key = |bound: Scalar, is_just_above: bool| match (steps, bound) {
        (HistogramInterval::Exact(steps), Scalar::Int(units)) => {
            Scalar::Int(units + steps.offset + i128::from(is_just_above))
        }
        (HistogramInterval::Doubles { offset, .. }, Scalar::Double(bound)) => {
            Scalar::double(if is_just_above { (bound + offset).next_up() } else { bound + offset })
        }
        (HistogramInterval::Dates(steps), Scalar::Int(micros)) => {
            let steps = DateBucketing { offset_micros: 0, ..steps.clone() };
            Scalar::Int(steps.floor(micros as i64).into())
        }
        _ => unreachable!("a bound has the type of the keys"),
    };
    Ok(Range { from: min.map(|it| key(it, is_min_rounded)), to: max.map(|it| key(it, true)) })
}
