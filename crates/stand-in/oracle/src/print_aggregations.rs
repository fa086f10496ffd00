//! Choosing, ordering and printing the buckets that have been counted.

use std::cell::Cell;
use std::collections::BTreeSet;

use snapdex_query::limits::{MAX_BUCKETS, MAX_RESULTS};
use snapdex_query::{
    Aggregation, AggregationKind, Composite, CompositeSource, Filters, Histogram, Metric,
    MetricKind, MultiTerms, Nulls, Order, OrderBy, Percentiles, Pipeline, Ranges, Scalar, Spread,
    Terms, ValuesSource, position_as_string,
};
use snapdex_schema::{FieldType, Mapping, Result};

use crate::TableRows;
use crate::aggregate::{AggregationState, Bucket};
use crate::buckets::{self, BucketKey, too_many};
use crate::hits::HitPrinter;
use crate::json::{self, JsonObject, NULL};
use crate::metric::{MetricState, MetricValue};
use crate::pipelines::{self, PrintedBucket};
use crate::table_statistics::TableStatistics;
use crate::values::OrderedValue;

pub struct AggregationPrinter<'a> {
    hits: &'a HitPrinter<'a>,
    mapping: &'a Mapping,
    statistics: &'a TableStatistics,
    rows: &'a dyn TableRows,
    buckets_left: Cell<usize>,
    results_left: Cell<usize>,
}

/// The buckets of one aggregation, the empty ones too.
struct BucketsByKey<'a> {
    subs: &'a [Aggregation],
    pipelines: &'a [Pipeline],
    state: &'a AggregationState,
    empty: Bucket,
}

impl<'a> AggregationPrinter<'a> {
    pub fn new(hits: &'a HitPrinter<'a>, rows: &'a dyn TableRows) -> Self {
        AggregationPrinter {
            hits,
            mapping: hits.mapping,
            statistics: hits.statistics,
            rows,
            buckets_left: Cell::new(MAX_BUCKETS),
            results_left: Cell::new(MAX_RESULTS),
        }
    }

    /// Adds a member to `out` for each of a bucket's sub-aggregations.
    pub fn subs(
        &self,
        out: JsonObject,
        subs: &[Aggregation],
        bucket: &Bucket,
    ) -> Result<JsonObject> {
        subs.iter().zip(&bucket.states).try_fold(out, |out, (sub, state)| {
            Ok(out.with(&sub.name, self.aggregation(sub, state)?))
        })
    }

    fn aggregation(
        &self,
        aggregation: &Aggregation,
        state: &AggregationState,
    ) -> Result<JsonObject> {
        take_one(&self.results_left)?;
        self.rows.may_continue()?;
        let out = JsonObject::default().with_some("meta", aggregation.meta.as_ref());
        let all = &BucketsByKey::new(aggregation, state);
        match &aggregation.kind {
            AggregationKind::Metric(metric) => Ok(self.metric(out, metric, &state.metric_state)),
            AggregationKind::Percentiles(it) => self.percentiles(out, it, &state.metric_state),
            AggregationKind::TopHits(it) => {
                (0..it.request.from + it.request.size)
                    .try_for_each(|_| take_one(&self.results_left))?;
                Ok(out.with("hits", self.hits.of_bucket(state.hits.clone(), it)))
            }
            AggregationKind::MultiTerms(terms) => self.multi_terms(out, terms, all),
            AggregationKind::Filter(_)
            | AggregationKind::Global
            | AggregationKind::Nested(_)
            | AggregationKind::ReverseNested(_) => {
                let bucket = all.get(&BucketKey::Place(0));
                self.subs(out.with("doc_count", bucket.count), all.subs, bucket)
            }
            AggregationKind::Filters(filters) => self.filters(out, filters, all),
            AggregationKind::Terms(terms) => self.terms(out, terms, all),
            AggregationKind::Ranges(ranges) => self.ranges(out, ranges, all),
            AggregationKind::Histogram(histogram) => self.histogram(out, histogram, all),
            AggregationKind::Composite(composite) => self.composite(out, composite, all),
        }
    }

    fn metric(&self, out: JsonObject, metric: &Metric, metric_state: &MetricState) -> JsonObject {
        use MetricKind::{Avg, ExtendedStats, Max, Min, Stats, Sum, ValueCount};
        let kind = self.kind(&metric.values);
        let print =
            |figure| metric_state.get(figure, kind).map_or(NULL.into(), |it| it.print(kind));
        let as_string = |figure| json::as_string(&print(figure), &metric.format);
        if !matches!(metric.kind, Stats | ExtendedStats { .. }) {
            let out = out.with("value", print(metric.kind));
            return out.with_some("value_as_string", as_string(metric.kind));
        }
        let four = [("min", Min), ("max", Max), ("avg", Avg), ("sum", Sum)];
        let mut out = out.with("count", print(ValueCount));
        for (name, figure) in four {
            out = out.with(name, print(figure));
        }
        for (name, figure) in four.into_iter().filter(|_| print(ValueCount) != "0") {
            out = out.with_some(&format!("{name}_as_string"), as_string(figure));
        }
        let ExtendedStats { sigma } = metric.kind else { return out };
        let numbers = |out: JsonObject, (name, it)| out.with(name, print(MetricKind::Spread(it)));
        let strings = |suffix: &'static str| {
            move |out: JsonObject, (name, it)| {
                out.with_some(&format!("{name}{suffix}"), as_string(MetricKind::Spread(it)))
            }
        };
        let bounds = Spread::bounds(sigma).into_iter();
        out = Spread::MEMBERS.into_iter().fold(out, numbers);
        out = out.with("std_deviation_bounds", bounds.clone().fold(JsonObject::default(), numbers));
        if metric.format.is_none() || print(ValueCount) == "0" {
            return out;
        }
        out = Spread::MEMBERS.into_iter().fold(out, strings("_as_string"));
        out.with("std_deviation_bounds_as_string", bounds.fold(JsonObject::default(), strings("")))
    }

    fn percentiles(
        &self,
        out: JsonObject,
        percentiles: &Percentiles,
        state: &MetricState,
    ) -> Result<JsonObject> {
        let mut by_key = JsonObject::default();
        let mut in_order = Vec::new();
        for (&percent, key) in percentiles.percents.iter().zip(percentiles.keys()) {
            take_one(&self.results_left)?;
            let value = state
                .percentile(percent)
                .map_or(NULL.into(), |it| it.print(self.kind(&percentiles.values)));
            let string = json::as_string(&value, &percentiles.format);
            by_key =
                by_key.with(&key, &value).with_some(&format!("{key}_as_string"), string.as_ref());
            let item = JsonObject::default().with("key", key).with("value", value);
            in_order.push(item.with_some("value_as_string", string));
        }
        Ok(out.with(
            "values",
            if percentiles.keyed { by_key.to_string() } else { json::array(in_order) },
        ))
    }

    fn multi_terms(
        &self,
        out: JsonObject,
        terms: &MultiTerms,
        all: &BucketsByKey,
    ) -> Result<JsonObject> {
        let mut ranked = Vec::new();
        for (bucket_key, bucket) in &all.state.buckets {
            self.rows.may_continue()?;
            if let BucketKey::Tuple(tuple) = bucket_key
                && bucket.count >= terms.min_doc_count
            {
                let key = || MetricValue::Tuple(tuple.clone());
                ranked.push((self.rank(all.subs, bucket, key, &terms.order), tuple, bucket.count));
            }
        }
        ranked.sort();
        ranked.truncate(terms.size);
        let counted: u64 = all.state.buckets.values().map(|bucket| bucket.count).sum();
        let shown: u64 = ranked.iter().map(|(.., count)| count).sum();

        let heads = ranked.into_iter().map(|(_, tuple, _)| {
            let parts = terms.sources.iter().zip(tuple).map(|(source, value)| {
                let kind = self.kind(&source.values);
                let printed = json::scalar(value, kind);
                if let Scalar::Text(text) = value {
                    return (printed, text.clone());
                }
                let string = source.as_string(printed.trim_matches('"'));
                match source.format {
                    None => (printed, string),
                    Some(_) if kind == FieldType::Boolean => (string.clone(), string),
                    Some(_) => (json::string(&string), string),
                }
            });
            let (key, strings): (Vec<_>, Vec<_>) = parts.unzip();
            let head = JsonObject::default()
                .with("key", json::array(key))
                .with("key_as_string", json::string(&strings.join("|")))
                .with_some("doc_count_error_upper_bound", terms.shows_errors.then_some(0));
            (BucketKey::Tuple(tuple.clone()), String::new(), head)
        });
        let out = out.with("doc_count_error_upper_bound", 0);
        self.buckets(out.with("sum_other_doc_count", counted - shown), all, false, heads)
    }

    fn filters(
        &self,
        out: JsonObject,
        filters: &Filters,
        all: &BucketsByKey,
    ) -> Result<JsonObject> {
        let heads = (0..filters.queries.len()).map(|place| {
            let name = filters.names.as_ref().map(|names| names[place].clone());
            (BucketKey::Place(place), name.unwrap_or_default(), JsonObject::default())
        });
        self.buckets(out, all, filters.names.is_some(), heads)
    }

    fn ranges(&self, out: JsonObject, ranges: &Ranges, all: &BucketsByKey) -> Result<JsonObject> {
        let heads = ranges.buckets.iter().enumerate().map(|(place, range)| {
            let key = (!ranges.keyed).then(|| json::string(&range.key));
            let head = JsonObject::default().with_some("key", key);
            let head = range.bounds.iter().fold(head, |head, (name, bound)| head.with(name, bound));
            (BucketKey::Place(place), range.key.clone(), head)
        });
        self.buckets(out, all, ranges.keyed, heads)
    }

    fn terms(&self, out: JsonObject, terms: &Terms, all: &BucketsByKey) -> Result<JsonObject> {
        let mut values: BTreeSet<&Scalar> = all.values().collect();
        if terms.min_doc_count == 0 {
            values.extend(self.statistics.all_values(&terms.values));
        }
        values.retain(|value| terms.filter.as_ref().is_none_or(|filter| filter.accepts(value)));
        let counted: u64 = values.iter().map(|value| all.of_value(value).count).sum();
        let mut values = self.ordered(all, values, terms.min_doc_count, &terms.order)?;
        values.truncate(terms.size);
        let shown: u64 = values.iter().map(|value| all.of_value(value).count).sum();

        let heads = values.into_iter().map(|value| {
            let key = json::scalar(value, self.kind(&terms.values));
            let head = JsonObject::default().with("key", &key);
            let head = head.with_some("key_as_string", json::as_string(&key, &terms.format));
            let head =
                head.with_some("doc_count_error_upper_bound", terms.shows_errors.then_some(0));
            (BucketKey::Value(value.clone()), String::new(), head)
        });
        let out = out.with("doc_count_error_upper_bound", 0);
        self.buckets(out.with("sum_other_doc_count", counted - shown), all, false, heads)
    }

    fn histogram(
        &self,
        out: JsonObject,
        histogram: &Histogram,
        all: &BucketsByKey,
    ) -> Result<JsonObject> {
        let Histogram { steps, format, extended_bounds, .. } = histogram;
        let kind = self.kind(&histogram.values);
        let [min, max] = extended_bounds.each_ref().map(|it| buckets::step(steps, it.as_ref()?));
        let mut found: BTreeSet<Scalar> = all.values().cloned().collect();
        let first = min.iter().chain(&found).min();
        let last = max.iter().chain(&found).max();
        if let (0, Some(first), Some(last)) = (histogram.min_doc_count, first, last) {
            found.extend(buckets::between(steps, first, last)?);
        }
        let ordered = self.ordered(all, &found, histogram.min_doc_count, &histogram.order)?;
        ordered.iter().try_for_each(|step| buckets::check_key(steps, step))?;

        let heads = ordered.into_iter().map(|step| {
            let key = json::key(&buckets::key(steps, step), kind, Some(steps));
            let head =
                JsonObject::default().with_some("key_as_string", json::as_string(&key, format));
            let name = histogram.bucket_name(&key);
            (BucketKey::Value(step.clone()), name, head.with("key", key))
        });
        self.buckets(out, all, histogram.keyed, heads)
    }

    fn composite(
        &self,
        out: JsonObject,
        composite: &Composite,
        all: &BucketsByKey,
    ) -> Result<JsonObject> {
        let key = |bucket_key: &BucketKey, is_position| {
            let BucketKey::Parts(parts) = bucket_key else { return JsonObject::default() };
            composite
                .sources
                .iter()
                .zip(parts)
                .fold(JsonObject::default(), |key, (source, part)| {
                    key.with(&source.name, self.part(source, part, is_position))
                })
        };
        let page = all.state.buckets.keys().take(composite.size);
        for bucket_key in page.clone() {
            let BucketKey::Parts(parts) = bucket_key else { continue };
            for (source, part) in composite.sources.iter().zip(parts) {
                if let (Some(steps), Some(key)) = (&source.steps, part.value()) {
                    buckets::check_key(steps, key)?;
                }
            }
        }
        let out = out.with_some("after_key", page.clone().next_back().map(|last| key(last, true)));
        let head = |bucket_key| JsonObject::default().with("key", key(bucket_key, false));
        self.buckets(
            out,
            all,
            false,
            page.map(|bucket_key| (bucket_key.clone(), String::new(), head(bucket_key))),
        )
    }

    fn part(&self, source: &CompositeSource, part: &OrderedValue, is_position: bool) -> String {
        match (part.value(), self.kind(&source.values)) {
            (None, _) => NULL.to_owned(),
            (Some(value), FieldType::Boolean) => (*value != Scalar::Int(0)).to_string(),
            (Some(value), kind) if is_position => {
                let printed = json::key(value, kind, source.steps.as_ref());
                let string = position_as_string(&printed, kind, source.format.as_ref());
                string.map_or(printed, |string| json::string(&string))
            }
            (Some(value), kind) => {
                let printed = json::key(value, kind, source.steps.as_ref());
                json::as_string(&printed, &source.format).unwrap_or(printed)
            }
        }
    }

    /// Adds `buckets` to `out`, given the label, name (if `keyed`) and first members of each.
    fn buckets(
        &self,
        out: JsonObject,
        all: &BucketsByKey,
        keyed: bool,
        heads: impl Iterator<Item = (BucketKey, String, JsonObject)>,
    ) -> Result<JsonObject> {
        let mut printed = Vec::new();
        for (key, name, head) in heads {
            take_one(&self.buckets_left)?;
            self.rows.may_continue()?;
            let bucket = all.get(&key);
            let json = self.subs(head.with("doc_count", bucket.count), all.subs, bucket)?;
            printed.push(PrintedBucket { key, name, count: bucket.count, json, sums: Vec::new() });
        }
        let figure = |key: &BucketKey, by: &OrderBy| {
            let OrderBy::Sub { path, figure } = by else { return None };
            self.metric_at(all.subs, all.get(key), path, *figure)
        };
        let mut by_name = JsonObject::default();
        let mut in_order = Vec::new();
        for PrintedBucket { name, json, .. } in pipelines::apply(all.pipelines, printed, figure) {
            if keyed {
                by_name = by_name.with(&name, json);
            } else {
                in_order.push(json);
            }
        }
        Ok(out.with("buckets", if keyed { by_name.to_string() } else { json::array(in_order) }))
    }

    /// The values whose buckets have enough rows, in order.
    fn ordered<'v>(
        &self,
        all: &BucketsByKey,
        values: impl IntoIterator<Item = &'v Scalar>,
        min_doc_count: u64,
        order: &[Order],
    ) -> Result<Vec<&'v Scalar>> {
        let mut ranked = Vec::new();
        for value in values.into_iter().filter(|value| all.of_value(value).count >= min_doc_count) {
            self.rows.may_continue()?;
            let key = || MetricValue::Value(value.clone());
            ranked.push((self.rank(all.subs, all.of_value(value), key, order), value));
        }
        ranked.sort_by(|(a, _), (b, _)| a.cmp(b));
        Ok(ranked.into_iter().map(|(_, value)| value).collect())
    }

    /// What a bucket is compared by.
    fn rank(
        &self,
        subs: &[Aggregation],
        bucket: &Bucket,
        key: impl Fn() -> MetricValue,
        order: &[Order],
    ) -> Vec<OrderedValue<MetricValue>> {
        let rank = |order: &Order| {
            let figure = match &order.by {
                OrderBy::Key => Some(key()),
                OrderBy::Count => Some(MetricValue::Count(bucket.count)),
                OrderBy::Sub { path, figure } => self.metric_at(subs, bucket, path, *figure),
            };
            OrderedValue::new(figure, order.descending, Nulls::Last)
        };
        order.iter().map(rank).collect()
    }

    fn metric_at(
        &self,
        subs: &[Aggregation],
        bucket: &Bucket,
        path: &[usize],
        figure: Option<MetricKind>,
    ) -> Option<MetricValue> {
        let Some((&place, rest)) = path.split_first() else {
            return Some(MetricValue::Count(bucket.count));
        };
        let sub = &subs[place];
        let state = &bucket.states[place];
        if let AggregationKind::Metric(metric) = &sub.kind {
            return state.metric_state.get(figure?, self.kind(&metric.values));
        }
        if let (AggregationKind::Percentiles(it), Some(MetricKind::Percentile(place))) =
            (&sub.kind, figure)
        {
            return state.metric_state.percentile(it.percents[place]);
        }
        self.metric_at(
            &sub.subs,
            BucketsByKey::new(sub, state).get(&BucketKey::Place(0)),
            rest,
            figure,
        )
    }

    fn kind(&self, values: &ValuesSource) -> FieldType {
        self.mapping.field(values.field).kind
    }
}

fn take_one(left: &Cell<usize>) -> Result<()> {
    left.set(left.get().checked_sub(1).ok_or_else(too_many)?);
    Ok(())
}

impl<'a> BucketsByKey<'a> {
    fn new(aggregation: &'a Aggregation, state: &'a AggregationState) -> Self {
        let Aggregation { subs, pipelines, .. } = aggregation;
        BucketsByKey { subs, pipelines, state, empty: Bucket::new(subs) }
    }

    fn get(&self, bucket_key: &BucketKey) -> &Bucket {
        self.state.buckets.get(bucket_key).unwrap_or(&self.empty)
    }

    fn of_value(&self, value: &Scalar) -> &Bucket {
        self.get(&BucketKey::Value(value.clone()))
    }

    /// The terms or steps that some row has.
    fn values(&self) -> impl Iterator<Item = &Scalar> {
        self.state.buckets.keys().filter_map(|bucket_key| match bucket_key {
            BucketKey::Value(value) => Some(value),
            BucketKey::Place(_) | BucketKey::Parts(_) | BucketKey::Tuple(_) => None,
        })
    }
}
