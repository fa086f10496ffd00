//! The members of the aggregations that have no buckets.

use snapdex_query::{Format, Metric, MetricKind, Percentiles, Spread};
use snapdex_schema::{FieldType, Mapping};

use crate::json_writer::{JsonWriter, metric_value_text};
use crate::metric_state::MetricValue;

/// Gives one figure of a complete aggregation. `None` is `null`.
type Figures<'a> = &'a dyn Fn(MetricKind) -> Option<MetricValue>;

struct FigureWriter<'a> {
    figures: Figures<'a>,
    field: FieldType,
    format: Option<&'a Format>,
}

pub(super) fn write_metric(
    json: &mut JsonWriter,
    metric: &Metric,
    mapping: &Mapping,
    figures: Figures,
) {
    use MetricKind::{Avg, ExtendedStats, Max, Min, Stats, Sum, ValueCount};
    let is_stats = matches!(metric.kind, Stats | ExtendedStats { .. });
    let members = match is_stats {
        true => &[("count", ValueCount), ("min", Min), ("max", Max), ("avg", Avg), ("sum", Sum)],
        false => &[("value", metric.kind)][..],
    };
    let is_empty = is_stats && figures(ValueCount) == Some(MetricValue::Count(0));
    let format = metric.format.as_ref().filter(|_| !is_empty);
    let writer = FigureWriter { figures, field: mapping.field(metric.values.field).kind, format };
    writer.numbers(json, members);
    writer.strings(json, members, "_as_string");

    let ExtendedStats { sigma } = metric.kind else { return };
    let members = &Spread::MEMBERS.map(|(name, it)| (name, MetricKind::Spread(it)));
    let bounds = &Spread::bounds(sigma).map(|(name, it)| (name, MetricKind::Spread(it)));
    writer.numbers(json, members);
    json.name("std_deviation_bounds").object(|json| writer.numbers(json, bounds));
    if format.is_some() {
        writer.strings(json, members, "_as_string");
        json.name("std_deviation_bounds_as_string").object(|json| writer.strings(json, bounds, ""));
    }
}

pub(super) fn write_percentiles(
    json: &mut JsonWriter,
    of: &Percentiles,
    mapping: &Mapping,
    figures: Figures,
) {
    let writer = FigureWriter {
        figures,
        field: mapping.field(of.values.field).kind,
        format: of.format.as_ref(),
    };
    let write = |json: &mut JsonWriter, name: &str, place| {
        let member = &[(name, MetricKind::Percentile(place))];
        writer.numbers(json, member);
        writer.strings(json, member, "_as_string");
    };
    let keys = of.keys().enumerate();
    if of.keyed {
        return json
            .name("values")
            .object(|json| keys.for_each(|(place, key)| write(json, &key, place)));
    }
    json.name("values").array(|json| {
        for (place, key) in keys {
            json.object(|json| {
                json.name("key").text(&key);
                write(json, "value", place);
            });
        }
    });
}

impl FigureWriter<'_> {
    fn numbers(&self, json: &mut JsonWriter, members: &[(&str, MetricKind)]) {
        for &(name, kind) in members {
            match (self.figures)(kind) {
                Some(value) => json.name(name).number(&metric_value_text(&value, self.field)),
                None => json.name(name).text("null"),
            }
        }
    }

    /// Writes the figures in the format, if there is one, except for counts and nulls.
    fn strings(&self, json: &mut JsonWriter, members: &[(&str, MetricKind)], suffix: &str) {
        let Some(format) = self.format else { return };
        for &(name, kind) in members {
            if let Some(value @ (MetricValue::Exact(_) | MetricValue::Double(_))) =
                (self.figures)(kind)
            {
                let text = format.print(&metric_value_text(&value, self.field));
                json.name(&format!("{name}{suffix}")).string(&text);
            }
        }
    }
}
