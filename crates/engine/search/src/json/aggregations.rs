//! Each kind of aggregation's members, in the order of the specification.

use std::cell::RefCell;

use foldhash::HashMap;
use snapdex_query::{
    Aggregation, AggregationKind, Composite, Format, Histogram, MultiTerms, Ranges, Request, Terms,
    position_as_string,
};
use snapdex_schema::{FieldType, Mapping};

use super::metrics::{write_metric, write_percentiles};
use super::size_guard::SizeGuard;
use crate::histogram_steps::{key_of, key_text};
use crate::json_writer::{JsonWriter, metric_value_text, number_text};
use crate::messages::TopHits;
use crate::ordered_key::DecodedValue;
use crate::reduce::{AggregationReduceState, Bucket, PipedBucket, apply_pipelines};

/// The keys of histograms' steps, as a number and in its format. A histogram inside a thousand
/// buckets has the same ones in all of them.
type HistogramKeyCache = RefCell<HashMap<(*const Histogram, i128), (String, Option<String>)>>;

/// Writes the member `hits`.
type WriteHits<'a> = &'a dyn Fn(&mut JsonWriter, &TopHits, &Request);

/// What all the aggregations of a response are written with.
struct Shared<'a> {
    mapping: &'a Mapping,
    keys: HistogramKeyCache,
    guard: &'a SizeGuard<'a>,
    write_hits: WriteHits<'a>,
}

/// Writes a member for each aggregation.
pub(super) fn write_all(
    json: &mut JsonWriter,
    states: &[AggregationReduceState],
    aggregations: &[Aggregation],
    mapping: &Mapping,
    guard: &SizeGuard,
    write_hits: WriteHits,
) {
    write_level(
        json,
        states,
        aggregations,
        &Shared { mapping, keys: HistogramKeyCache::default(), guard, write_hits },
    );
}

fn write_level(
    json: &mut JsonWriter,
    states: &[AggregationReduceState],
    of: &[Aggregation],
    shared: &Shared,
) {
    for (state, aggregation) in states.iter().zip(of) {
        let writer = AggregationWriter { state, aggregation, mapping: shared.mapping, shared };
        json.name(&aggregation.name).object(|json| writer.write(json));
    }
}

/// Writes a value of a field. A number is printed by `print`, and is then written as the string
/// that `as_string` gives for it, if that gives one.
fn write_value(
    json: &mut JsonWriter,
    value: &DecodedValue,
    print: impl Fn(i128) -> String,
    as_string: impl Fn(&str) -> Option<String>,
) {
    match value {
        DecodedValue::Null => json.text("null"),
        DecodedValue::Text(text) => json.string(text),
        &DecodedValue::Number(number) => {
            let number = print(number);
            match as_string(&number) {
                Some(string) => json.string(&string),
                None => json.number(&number),
            }
        }
    }
}

/// One aggregation, in one bucket.
#[derive(Clone, Copy)]
struct AggregationWriter<'a> {
    state: &'a AggregationReduceState,
    aggregation: &'a Aggregation,
    mapping: &'a Mapping,
    shared: &'a Shared<'a>,
}

impl AggregationWriter<'_> {
    fn write(self, json: &mut JsonWriter) {
        if let Some(meta) = &self.aggregation.meta {
            json.name("meta").raw(meta);
        }
        let figure = |kind| self.state.metric_value(kind, self.aggregation, self.mapping);
        match &self.aggregation.kind {
            AggregationKind::Metric(metric) => write_metric(json, metric, self.mapping, &figure),
            AggregationKind::Percentiles(it) => write_percentiles(json, it, self.mapping, &figure),
            AggregationKind::TopHits(it) => {
                if let AggregationReduceState::Hits(Some(hits)) = self.state {
                    (self.shared.write_hits)(json, hits, &it.request);
                }
            }
            AggregationKind::MultiTerms(terms) => self.multi_terms(json, terms),
            AggregationKind::Filter(_)
            | AggregationKind::Global
            | AggregationKind::Nested(_)
            | AggregationKind::ReverseNested(_) => {
                self.state.buckets().iter().for_each(|bucket| self.contents(json, bucket));
            }
            AggregationKind::Filters(filters) => {
                let names =
                    filters.names.as_ref().map(|names| |at: usize, _: &_| names[at].clone());
                self.buckets(json, names, |_, _, _| {});
            }
            AggregationKind::Terms(terms) => self.terms(json, terms),
            AggregationKind::Ranges(ranges) => self.ranges(json, ranges),
            AggregationKind::Histogram(histogram) => self.histogram(json, histogram),
            AggregationKind::Composite(composite) => self.composite(json, composite),
        }
    }

    fn terms(self, json: &mut JsonWriter, terms: &Terms) {
        let field = self.mapping.field(terms.values.field).kind;
        self.other_counts(json);
        let mut buffer = Vec::new();
        let print = |number| number_text(number, field);
        self.buckets(json, UNNAMED, |json, _, bucket| {
            let key = || bucket.ordered_key.values().next().unwrap_or(DecodedValue::Null);
            match bucket.ordered_key.first_text(&mut buffer) {
                Some(text) => json.name("key").string(text),
                None => write_value(json.name("key"), &key(), print, |_| None),
            }
            if let Some(format) = &terms.format {
                write_value(json.name("key_as_string"), &key(), print, |it| Some(format.print(it)));
            }
            if terms.shows_errors {
                json.name("doc_count_error_upper_bound").text("0");
            }
        });
    }

    fn other_counts(self, json: &mut JsonWriter) {
        let others = if let AggregationReduceState::Selected { others, .. } = self.state {
            *others
        } else {
            0
        };
        json.name("doc_count_error_upper_bound").text("0");
        json.name("sum_other_doc_count").integer(others);
    }

    fn multi_terms(self, json: &mut JsonWriter, terms: &MultiTerms) {
        self.other_counts(json);
        self.buckets(json, UNNAMED, |json, _, bucket| {
            let mut strings = Vec::new();
            json.name("key").array(|json| {
                for (source, value) in terms.sources.iter().zip(bucket.ordered_key.values()) {
                    let field = self.mapping.field(source.values.field).kind;
                    let print = |number| number_text(number, field);
                    let string = match &value {
                        DecodedValue::Null => String::new(),
                        DecodedValue::Text(text) => text.clone(),
                        DecodedValue::Number(number) => source.as_string(&print(*number)),
                    };
                    match field == FieldType::Boolean {
                        true => json.text(&string),
                        false => write_value(json, &value, print, |_| {
                            source.format.as_ref().map(|_| string.clone())
                        }),
                    }
                    strings.push(string);
                }
            });
            json.name("key_as_string").string(&strings.join("|"));
            if terms.shows_errors {
                json.name("doc_count_error_upper_bound").text("0");
            }
        });
    }

    fn ranges(self, json: &mut JsonWriter, ranges: &Ranges) {
        let names = ranges.keyed.then_some(|at: usize, _: &_| ranges.buckets[at].key.clone());
        self.buckets(json, names, |json, at, _| {
            if !ranges.keyed {
                json.name("key").string(&ranges.buckets[at].key);
            }
            ranges.buckets[at].bounds.iter().for_each(|(name, bound)| json.name(name).raw(bound));
        });
    }

    fn histogram(self, json: &mut JsonWriter, histogram: &Histogram) {
        let step = |bucket: &Bucket| bucket.ordered_key.first_number().unwrap_or_default();
        let key = |step| key_text(&histogram.steps, key_of(&histogram.steps, step));
        let both = |key: String| (key.clone(), histogram.format.as_ref().map(|it| it.print(&key)));
        let name = |_: usize, bucket: &Bucket| histogram.bucket_name(&key(step(bucket)));
        self.buckets(json, histogram.keyed.then_some(name), |json, _, bucket| {
            let mut keys = self.shared.keys.borrow_mut();
            let step = step(bucket);
            let (number, string) = keys.entry((histogram, step)).or_insert_with(|| both(key(step)));
            if let Some(string) = string {
                json.name("key_as_string").string(string);
            }
            json.name("key").number(number);
        });
    }

    fn composite(self, json: &mut JsonWriter, composite: &Composite) {
        if let Some(last) = self.state.buckets().last() {
            json.name("after_key")
                .object(|json| self.composite_key(json, composite, last, position_as_string));
        }
        self.buckets(json, UNNAMED, |json, _, bucket| {
            let print = |number: &str, _, format: Option<&Format>| Some(format?.print(number));
            json.name("key").object(|json| self.composite_key(json, composite, bucket, print));
        });
    }

    fn composite_key(
        self,
        json: &mut JsonWriter,
        composite: &Composite,
        bucket: &Bucket,
        print: impl Fn(&str, FieldType, Option<&Format>) -> Option<String>,
    ) {
        for (source, value) in composite.sources.iter().zip(bucket.ordered_key.values()) {
            let field = self.mapping.field(source.values.field).kind;
            let text = |number| match &source.steps {
                Some(steps) => key_text(steps, number),
                None => number_text(number, field),
            };
            match (value, field, &source.format) {
                (DecodedValue::Number(flag), FieldType::Boolean, None) => {
                    json.name(&source.name).raw(flag != 0);
                }
                (value, ..) => {
                    let as_string = |number: &str| print(number, field, source.format.as_ref());
                    write_value(json.name(&source.name), &value, text, as_string);
                }
            }
        }
    }

    /// Writes `buckets`: an object if they have names, and an array if not. `head` writes what
    /// comes before a bucket's `doc_count`.
    fn buckets(
        self,
        json: &mut JsonWriter,
        names: Option<impl Fn(usize, &Bucket) -> String>,
        mut head: impl FnMut(&mut JsonWriter, usize, &Bucket),
    ) {
        let buckets = self.state.buckets();
        let piped = (!self.aggregation.pipelines.is_empty())
            .then(|| apply_pipelines(buckets, self.aggregation, self.mapping));
        let write_each = |json: &mut JsonWriter| {
            for shown in 0..piped.as_ref().map_or(buckets.len(), Vec::len) {
                let (at, bucket, sums) = match piped.as_ref().map(|it| &it[shown]) {
                    Some(PipedBucket { place, bucket, sums }) => (*place, *bucket, &sums[..]),
                    None => (shown, &buckets[shown], &[][..]),
                };
                if !self.shared.guard.allows(json.size_bytes()) {
                    break;
                }
                if let Some(name) = &names {
                    json.name(&name(at, bucket));
                }
                json.object(|json| {
                    head(json, at, bucket);
                    self.contents(json, bucket);
                    for (sum, value) in sums {
                        json.name(&sum.name).object(|json| {
                            sum.meta.iter().for_each(|meta| json.name("meta").raw(meta));
                            json.name("value").number(&metric_value_text(value, sum.kind));
                        });
                    }
                });
            }
        };
        match names {
            Some(_) => json.name("buckets").object(write_each),
            None => json.name("buckets").array(write_each),
        }
    }

    fn contents(self, json: &mut JsonWriter, bucket: &Bucket) {
        json.name("doc_count").integer(bucket.count);
        if !bucket.subs.is_empty() {
            write_level(json, &bucket.subs, &self.aggregation.subs, self.shared);
        }
    }
}

const UNNAMED: Option<fn(usize, &Bucket) -> String> = None;
