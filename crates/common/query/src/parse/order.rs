//! The `order` of buckets.

use serde_json::Value;
use snapdex_schema::Result;

use super::field::ParseContext;
use crate::limits::MAX_KEYS;
use crate::options::descending;
use crate::{Aggregation, AggregationKind, MetricKind, Order, OrderBy, Spread};

/// The order that `items` ask for, or else `default`, made total by the buckets' keys.
pub fn parse(
    context: &ParseContext,
    items: &[Value],
    default: Option<Order>,
    subs: &[Aggregation],
) -> Result<Vec<Order>> {
    let mut order = Vec::new();
    for item in items {
        for (name, direction) in context.ordered_members("order", item)? {
            let by = match name.as_str() {
                "_key" => OrderBy::Key,
                "_count" => OrderBy::Count,
                path => match follow(context, path, subs) {
                    Some(by) => by,
                    None => refuse!(
                        "[order] cannot use [{path}]; name _count, _key or one figure of a \
                         sub-aggregation, such as revenue, prices.avg or in_stock>revenue"
                    ),
                },
            };
            order.push(Order { by, descending: descending("order", direction)? });
        }
    }
    if order.len() > MAX_KEYS {
        refuse!("[order] has {} keys, and the limit is {MAX_KEYS}", order.len());
    }
    if order.is_empty() {
        order.extend(default);
    }
    match order.iter().position(|key| key.by == OrderBy::Key) {
        Some(place) => order.truncate(place + 1),
        None => order.push(Order { by: OrderBy::Key, descending: false }),
    }
    Ok(order)
}

/// Follows a path such as `in_stock>prices.avg` down the sub-aggregations.
pub fn follow(context: &ParseContext, text: &str, mut subs: &[Aggregation]) -> Option<OrderBy> {
    let place_of = |name: &str, subs: &[Aggregation]| {
        subs.iter().position(|sub| match sub.name.split_once('#') {
            Some((_, untyped)) if context.typed_keys => untyped == name,
            _ => sub.name == name,
        })
    };
    let mut names = text.split('>');
    let last = names.next_back()?;
    let mut path = Vec::new();
    for name in names {
        let place = place_of(name, subs)?;
        subs[place].kind.has_one_bucket().then_some(())?;
        path.push(place);
        subs = &subs[place].subs;
    }
    let (place, figure) = place_of(last, subs).map(|place| (place, None)).or_else(|| {
        // Both a name and a figure, such as 99.9, may have dots.
        let (last, separator) = last.strip_suffix(']').map_or((last, '.'), |last| (last, '['));
        last.rmatch_indices(separator)
            .find_map(|(at, _)| Some((place_of(&last[..at], subs)?, Some(&last[at + 1..]))))
    })?;
    path.push(place);
    let figure = match (&subs[place].kind, figure) {
        (kind, None | Some("doc_count")) if kind.has_one_bucket() => None,
        (AggregationKind::Metric(metric), figure) => Some(figure_of(metric.kind, figure)?),
        (AggregationKind::Percentiles(it), None) if it.percents.len() == 1 => {
            Some(MetricKind::Percentile(0))
        }
        (AggregationKind::Percentiles(it), Some(percent)) => {
            let percent: f64 = percent.parse().ok()?;
            Some(MetricKind::Percentile(it.percents.iter().position(|&it| it == percent)?))
        }
        _ => return None,
    };
    Some(OrderBy::Sub { path, figure })
}

fn figure_of(metric: MetricKind, name: Option<&str>) -> Option<MetricKind> {
    if !matches!(metric, MetricKind::Stats | MetricKind::ExtendedStats { .. }) {
        return matches!(name, None | Some("value")).then_some(metric);
    }
    match (name?, metric) {
        ("count", _) => Some(MetricKind::ValueCount),
        ("min", _) => Some(MetricKind::Min),
        ("max", _) => Some(MetricKind::Max),
        ("avg", _) => Some(MetricKind::Avg),
        ("sum", _) => Some(MetricKind::Sum),
        (name, MetricKind::ExtendedStats { sigma }) => {
            Spread::named(name, sigma).map(MetricKind::Spread)
        }
        _ => None,
    }
}
