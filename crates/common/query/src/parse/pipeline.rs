//! `bucket_sort` and `cumulative_sum`.

use serde_json::{Value, json};
use snapdex_schema::{FieldId, FieldType, Result};

use super::clauses::field_options;
use super::field::ParseContext;
use super::keyword_order::check_bucket_keys;
use super::order;
use crate::limits::MAX_KEYS;
use crate::options::{JsonOptions, choice, count, descending, object, repeated, text};
use crate::{
    Aggregation, AggregationKind, BucketSort, BucketSortBy, CumulativeSum, MetricKind, OrderBy,
    Pipeline,
};

const SORT: &str = "bucket_sort";
const SUM: &str = "cumulative_sum";

/// The type of an aggregation, if it is a pipeline.
pub fn kind_of(aggregation: &Value) -> Option<&'static str> {
    aggregation.as_object()?.keys().find_map(|key| [SORT, SUM].into_iter().find(|it| it == key))
}

/// The pipelines among the `aggs` of a parent, in the order in which they run.
pub fn parse(
    context: &ParseContext,
    parent: Option<&AggregationKind>,
    subs: &[Aggregation],
    aggs: Option<&Value>,
) -> Result<Vec<Pipeline>> {
    let named = aggs.and_then(Value::as_object).into_iter().flatten();
    let asked = Vec::from_iter(named.filter_map(|(name, it)| Some((&**name, kind_of(it)?, it))));
    if asked.len() > MAX_KEYS {
        refuse!("an aggregation has {} pipelines, and the limit is {MAX_KEYS}", asked.len());
    }
    let mut parser = PipelineParser { context, subs, asked: &asked, sums: vec![], steps: vec![] };
    for &(name, kind, value) in &asked {
        use AggregationKind::{Composite, Filters, Histogram, MultiTerms, Ranges, Terms};
        context.aggregations.spend(1)?;
        let options = JsonOptions::among(name, value, &[kind, "meta"])?;
        match (kind, parent) {
            (SUM, Some(Histogram(_))) => _ = parser.sum(name, value)?,
            (SUM, _) => refuse!("the [{SUM}] [{name}] must be inside a histogram"),
            (_, Some(Terms(it))) => {
                parser.sort(options.require(SORT)?, Some(&[it.values.field]))?
            }
            (_, Some(MultiTerms(it))) => {
                let fields = Vec::from_iter(it.sources.iter().map(|it| it.values.field));
                parser.sort(options.require(SORT)?, Some(&fields))?;
            }
            (_, Some(Histogram(_))) => parser.sort(options.require(SORT)?, Some(&[]))?,
            (_, Some(Filters(_) | Ranges(_) | Composite(_))) => {
                parser.sort(options.require(SORT)?, None)?;
            }
            _ => refuse!("the [{SORT}] [{name}] must be inside an aggregation that has [buckets]"),
        }
    }
    if depends_on_order(&parser.steps) {
        let remedy = "pass the body as json or text";
        context.rules.expect_written_order("an aggregation's pipelines", remedy)?;
    }
    Ok(parser.steps)
}

/// Sums do not affect each other, and one that a sort names runs before it wherever it was written.
fn depends_on_order(steps: &[Pipeline]) -> bool {
    let sorts = Vec::from_iter(steps.iter().filter_map(|step| match step {
        Pipeline::BucketSort(sort) => Some(sort),
        Pipeline::CumulativeSum(_) => None,
    }));
    let [sort] = sorts[..] else { return sorts.len() > 1 };
    let is_named =
        |sum| sort.keys.iter().any(|it| matches!(it.0, BucketSortBy::Sum(it) if it == sum));
    !(0..steps.len() - 1).all(is_named)
}

struct PipelineParser<'a, 'c> {
    context: &'a ParseContext<'c>,
    subs: &'a [Aggregation],
    /// The name, the type and the JSON of each pipeline.
    asked: &'a [(&'a str, &'static str, &'a Value)],
    /// The names of the cumulative sums among the steps.
    sums: Vec<&'a str>,
    steps: Vec<Pipeline>,
}

impl<'a> PipelineParser<'a, '_> {
    /// Adds a cumulative sum unless a sort has needed it already, and returns its place.
    fn sum(&mut self, name: &'a str, value: &Value) -> Result<usize> {
        if let Some(place) = self.sums.iter().position(|it| *it == name) {
            return Ok(place);
        }
        let options = JsonOptions::new(SUM, &value[SUM], "buckets_path")?;
        let path = match options.list("buckets_path") {
            [path] => text("buckets_path", path)?,
            _ => refuse!("[{SUM}] needs one [buckets_path]"),
        };
        let of = self.figure("buckets_path", path)?;
        let meta = value.get("meta");
        if let Some(meta) = meta {
            object("meta", meta)?;
            repeated("meta", &meta.to_string())?;
        }
        let prefix = if self.context.typed_keys { "simple_value#" } else { "" };
        self.steps.push(Pipeline::CumulativeSum(CumulativeSum {
            name: format!("{prefix}{}", repeated("aggregation name", name)?),
            meta: meta.cloned(),
            kind: self.type_of(&of),
            of,
        }));
        self.sums.push(name);
        Ok(self.sums.len() - 1)
    }

    /// `key_fields` are those whose values are the parent's keys. It is `None` if the keys have no order.
    fn sort(&mut self, body: &Value, key_fields: Option<&[FieldId]>) -> Result<()> {
        let options = JsonOptions::new(SORT, body, "sort from size gap_policy")?;
        let no_options = json!({});
        let mut named = Vec::new();
        for item in options.list("sort") {
            match item {
                Value::String(name) => named.push((name, &no_options)),
                item => named.extend(self.context.ordered_members("sort", item)?),
            }
        }
        if named.len() > MAX_KEYS {
            refuse!("[sort] has {} keys, and the limit is {MAX_KEYS}", named.len());
        }
        let mut keys = Vec::new();
        for (path, options) in named {
            let options = field_options(options, "order");
            let order = JsonOptions::new(SORT, &options, "order")?.read("order", descending)?;
            let is_named = |name| path == name || path.strip_suffix(".value") == Some(name);
            let by = match self.asked.iter().find(|it| it.1 == SUM && is_named(it.0)) {
                Some(&(name, _, value)) => BucketSortBy::Sum(self.sum(name, value)?),
                None if path != "_key" => BucketSortBy::Figure(self.figure(SORT, path)?),
                None if let Some(fields) = key_fields => {
                    let fields = fields.iter().copied();
                    check_bucket_keys(self.context, fields, keys.len(), order == Some(true))?;
                    BucketSortBy::Figure(OrderBy::Key)
                }
                None => refuse!("[{SORT}] can use [_key] only inside terms or a histogram"),
            };
            keys.push((by, order.unwrap_or(false)));
        }
        let policies = [("skip", false), ("insert_zeros", true)];
        let inserts_zeros = options.read("gap_policy", |name, it| choice(name, it, &policies))?;
        let from = options.read("from", count)?.unwrap_or(0);
        let size = options.read("size", count)?.unwrap_or(usize::MAX);
        if size == 0 {
            refuse!("the [size] of [{SORT}] must be at least 1");
        }
        let inserts_zeros = inserts_zeros.unwrap_or(false);
        self.steps.push(Pipeline::BucketSort(BucketSort { keys, inserts_zeros, from, size }));
        Ok(())
    }

    fn figure(&self, owner: &str, path: &str) -> Result<OrderBy> {
        let found = match path.strip_suffix("_count").and_then(|it| it.strip_suffix(['>', '.'])) {
            _ if path == "_count" => Some(OrderBy::Count),
            Some(bucket) => order::follow(self.context, bucket, self.subs)
                .filter(|it| matches!(it, OrderBy::Sub { figure: None, .. })),
            None => order::follow(self.context, path, self.subs),
        };
        let Some(found) = found else {
            refuse!(
                "[{owner}] cannot use [{path}]; name _count or one figure of a sub-aggregation, \
                 such as revenue, prices.avg or in_stock>revenue"
            )
        };
        Ok(found)
    }

    fn type_of(&self, figure: &OrderBy) -> FieldType {
        let OrderBy::Sub { path, figure: Some(figure) } = figure else { return FieldType::Long };
        let end = path[1..].iter().fold(&self.subs[path[0]], |sub, &place| &sub.subs[place]);
        let values = match (figure, &end.kind) {
            (MetricKind::ValueCount | MetricKind::Cardinality, _) => return FieldType::Long,
            (MetricKind::Avg | MetricKind::Spread(_), _) => return FieldType::Double,
            (_, AggregationKind::Metric(it)) => &it.values,
            (_, AggregationKind::Percentiles(it)) => &it.values,
            _ => unreachable!("only these have figures"),
        };
        self.context.mapping.field(values.field).kind
    }
}
