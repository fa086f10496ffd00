//! Proves which groups come first by a metric, from each leaf's own first groups.
//!
//! Every group that some leaf reported gets its exact metrics in a second round. A group that no
//! leaf reported is no better, on any leaf, than the best group that the leaf omitted. That bounds
//! it:
//!
//! | metric | an unreported group is no better than |
//! |---|---|
//! | `min`, `max`, `avg` | the best of the leaves' best omitted groups |
//! | `sum`, `value_count` | the sum of those that are better than zero, or else the best of them |
//!
//! If the last selected group is clearly better than that bound, the selected groups are the first
//! of all.

use snapdex_query::{Aggregation, MetricKind};
use snapdex_schema::Mapping;
use snapdex_segment::number_to_double;

use super::state::Bucket;
use crate::exact_sum::nearest_double;
use crate::messages::{GroupResult, inline_metrics, ranking_key};
use crate::metric_state::MetricValue;

/// Metric values are compared as doubles, each of which has been rounded a few times. A lead of
/// this fraction is beyond what the roundings of a million leaves could add up to.
const RELATIVE_MARGIN: f64 = 1e-9;
/// Outside these magnitudes, a sum or a mean may have underflowed or overflowed.
const MIN_MAGNITUDE: f64 = 1e-200;
const MAX_MAGNITUDE: f64 = 1e200;

/// Whether `last` certainly comes before every group that no leaf reported.
pub(super) fn beats_omitted_groups(
    last: &Bucket,
    omitted_bounds: &[GroupResult],
    of: &Aggregation,
    mapping: &Mapping,
) -> Option<bool> {
    let key = ranking_key(of)?;
    let (place, kind) = key.metric?;
    let (sub, metric) = inline_metrics(of).nth(place)?;
    let field = mapping.field(metric.values.field).kind;
    // The greater score is the better.
    let score = |metric_value: MetricValue| {
        let value = match metric_value {
            MetricValue::Count(count) => count as f64,
            MetricValue::Exact(units) => nearest_double(&units, 0),
            MetricValue::Double(number) => number_to_double(number as i64),
        };
        (value.abs() < MAX_MAGNITUDE).then_some(if key.descending { value } else { -value })
    };
    let ours = score(last.subs.get(sub)?.metric_value(kind, &of.subs[sub], mapping)?)?;

    let mut best = f64::NEG_INFINITY;
    let mut gains = 0.0;
    for rest in omitted_bounds {
        // If the best omitted group's metric is `null`, all the leaf's other omitted groups have no
        // values either.
        if let Some(metric_value) = rest.metrics.get(place)?.get(kind, field) {
            let theirs = score(metric_value)?;
            best = best.max(theirs);
            gains += theirs.max(0.0);
        }
    }
    let bound = match kind {
        MetricKind::Sum | MetricKind::ValueCount if best > 0.0 => gains,
        MetricKind::Sum | MetricKind::ValueCount => best,
        MetricKind::Min | MetricKind::Max | MetricKind::Avg => best,
        // No bound is known, so the root must read all the groups.
        MetricKind::Cardinality
        | MetricKind::Stats
        | MetricKind::ExtendedStats { .. }
        | MetricKind::Spread(_)
        | MetricKind::Percentile(_) => return None,
    };
    Some(ours - RELATIVE_MARGIN * ours.abs() - MIN_MAGNITUDE > bound)
}
